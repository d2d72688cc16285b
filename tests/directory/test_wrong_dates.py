"""Wall clocks that are days wrong. Where a token must end by counted time, that time passes."""

import pytest

from simulation.fleet import COMPUTE, PASSWORD
from skerry.api.identity.views import timestamp
from skerry.directory import ticks
from skerry.identity import sign_in
from skerry.identity.sign_in import ELEVATED_TOKEN_LIFE_S, TOKEN_LIFE_S
from skerry.models.directory import Revocation
from tests.directory.test_stolen_keys import credential_login
from tests.directory.test_trust import exchange

FLAVORS = f"{COMPUTE}/flavors"
DAY_S, SITE = 86_400, "site-004"
LIFE_S, TICK_S = 120, 10


def set_clocks(fleet, skew_s, groups=None):
    for group in groups or fleet.groups:
        for node in fleet.nodes(group):
            node.wall_skew_s = skew_s


def log_in(fleet):
    return fleet.anonymous.login("leaver", PASSWORD, "leaver")


def log_in_and_out(fleet):
    client = log_in(fleet)
    client.delete("/identity/v3/auth/tokens", {"X-Subject-Token": client.token}).expect(204)
    return client


@pytest.fixture
def fleet(make_fleet):
    fleet = make_fleet(sites=3, hosts=1)
    fleet.new_tenant("leaver")
    return fleet


@pytest.fixture
def brief(monkeypatch):
    """Tokens last two minutes. Name it before `fleet`."""
    for module in (sign_in, ticks):
        monkeypatch.setattr(module, "TOKEN_LIFE_S", LIFE_S)
    monkeypatch.setattr(ticks, "TICK_S", TICK_S)


def statuses(fleet, *clients):
    return {client.at(site).get(FLAVORS).status for client in clients for site in fleet.sites}


def test_a_logout_under_a_wrong_date_brings_no_revoked_token_back(fleet):
    first = log_in_and_out(fleet)
    set_clocks(fleet, 2 * DAY_S)
    log_in_and_out(fleet)
    set_clocks(fleet, 0)
    fleet.world.run_for(5)
    for site in fleet.sites:
        first.at(site).get(FLAVORS).expect(401)


@pytest.mark.parametrize(
    ("passed_s", "skew_s", "left"),
    [
        (LIFE_S + 3 * TICK_S, 0, 2),
        (LIFE_S - TICK_S, 2 * DAY_S, 2),
        (LIFE_S + 3 * TICK_S, 2 * DAY_S, 1),
    ],
)
def test_a_revocation_goes_once_both_clocks_call_it_old(brief, fleet, passed_s, skew_s, left):
    log_in_and_out(fleet)
    fleet.world.run_for(passed_s)
    set_clocks(fleet, skew_s)
    log_in_and_out(fleet)
    fleet.world.run_for(1)
    assert fleet.leader("region-01").program.homes.local.query(Revocation).count() == left


@pytest.mark.parametrize("later_s", [0, DAY_S, -3 * DAY_S])
@pytest.mark.parametrize("fast", [["site-001"], ["region-01", "site-001"], None], ids=str)
def test_a_token_lasts_its_life_whatever_any_clock_shows(brief, fleet, fast, later_s):
    set_clocks(fleet, 2 * DAY_S, fast)
    fleet.world.run_for(130)
    client = log_in(fleet)
    job = credential_login(client)()
    fleet.world.run_for(LIFE_S - TICK_S)
    child = client.logged_in(exchange(client, "leaver").expect(201))
    set_clocks(fleet, later_s)
    assert statuses(fleet, client, child, job) == {200}
    fleet.world.run_for(2 * TICK_S + 5)
    assert statuses(fleet, client, child, job) == {401}


def test_so_does_an_admins_that_a_fast_region_signed(brief, fleet, monkeypatch):
    monkeypatch.setattr(sign_in, "ELEVATED_TOKEN_LIFE_S", LIFE_S // 2)
    set_clocks(fleet, 2 * DAY_S, ["region-01"])
    admin = fleet.anonymous.login("admin", PASSWORD, "admin")
    fleet.world.run_for(LIFE_S / 2 - TICK_S)
    assert statuses(fleet, admin) == {200}
    fleet.world.run_for(2 * TICK_S + 5)
    assert statuses(fleet, admin) == {401}


def test_time_is_counted_though_no_leader_lasts_a_tick(brief, fleet):
    set_clocks(fleet, 2 * DAY_S, ["site-001"])
    client, ends_at = log_in(fleet), fleet.world.now + LIFE_S + 4 * TICK_S
    set_clocks(fleet, 0)
    while fleet.world.now < ends_at:
        leader = fleet.leader("region-01")
        assert leader.run(leader.program.homes.replica.hand_over())
        fleet.world.run_for(TICK_S / 2)
    assert statuses(fleet, client) == {401}


def test_a_long_cut_ends_no_token_early_there_and_its_tokens_end_at_the_heal(brief, make_fleet):
    fleet = make_fleet(sites=4, hosts=1)
    fleet.new_tenant("leaver")
    fleet.world.run_for(5)
    fleet.cut(SITE)
    fleet.world.run_for(2 * LIFE_S)
    client = fleet.anonymous.at(SITE).login("leaver", PASSWORD, "leaver")
    fleet.world.run_for(LIFE_S / 2)
    client.get(FLAVORS).expect(200)
    fleet.heal()
    fleet.world.run_for(20)
    assert statuses(fleet, client) == {401}
    assert statuses(fleet, client.login("leaver", PASSWORD, "leaver")) == {200}


@pytest.mark.parametrize("is_cut", [False, True])
@pytest.mark.parametrize("skew_s", [3600, 2 * DAY_S])
def test_a_site_that_is_ahead_serves_its_tokens_for_their_life(make_fleet, skew_s, is_cut):
    fleet = make_fleet(sites=4, hosts=1, workers=1)
    fleet.new_tenant("leaver").boot(1, SITE)
    fleet.world.run_for(10)
    if is_cut:
        fleet.cut(SITE)
    set_clocks(fleet, skew_s, [SITE])
    fleet.world.run_for(130)
    client = fleet.anonymous.at(SITE).login("leaver", PASSWORD, "leaver")
    for node in fleet.nodes(SITE):
        client.at(node).get(FLAVORS).expect(200)
        for worker in fleet.workers(node):
            worker.call(worker.program.services.tokens.check, client.token)
    client.launch(1, SITE).expect(202)
    set_clocks(fleet, TOKEN_LIFE_S - 300, ["site-001", "region-01"])
    client.at("site-001").get(FLAVORS).expect(200)
    set_clocks(fleet, skew_s + TOKEN_LIFE_S + 1, [SITE])
    client.get(FLAVORS).expect(401)


@pytest.mark.parametrize("restarted", [2, 3])
def test_a_cut_site_that_is_ahead_accepts_its_tokens_after_a_restart(make_fleet, restarted):
    fleet = make_fleet(sites=4, hosts=1)
    fleet.new_tenant("leaver")
    set_clocks(fleet, 14 * 3600, [SITE])
    fleet.world.run_for(130)
    client = fleet.anonymous.at(SITE).login("leaver", PASSWORD, "leaver")
    fleet.cut(SITE)
    for node in fleet.nodes(SITE)[:restarted]:
        node.kill()
        node.start()
    fleet.world.run_for(30)
    for node in fleet.nodes(SITE):
        client.at(node).get(FLAVORS).expect(200)


def test_a_site_whose_clocks_are_ahead_by_different_amounts_accepts_its_own_tokens(fleet):
    fleet.world.run_for(10)
    nodes = fleet.nodes("site-001")
    for number, node in enumerate(nodes):
        node.wall_skew_s = DAY_S + 600 * number
    for signer in nodes:
        client = fleet.anonymous.at(signer).login("leaver", PASSWORD, "leaver")
        for node in nodes:
            client.at(node).get(FLAVORS).expect(200)


@pytest.mark.parametrize("slow_s", [3600, DAY_S])
@pytest.mark.parametrize("name", ["leaver", "admin"])
@pytest.mark.parametrize("method", ["token", "application_credential"])
def test_slow_witnesses_let_no_token_outlive_what_it_came_from(fleet, method, name, slow_s):
    left_s, life_s = 300, ELEVATED_TOKEN_LIFE_S if name == "admin" else TOKEN_LIFE_S
    if method == "token":
        set_clocks(fleet, left_s - life_s)
        parent = fleet.anonymous.login(name, PASSWORD, name)
        set_clocks(fleet, 0)
        proof, scope = {"id": parent.token}, {"scope": {"project": {"id": parent.project_id}}}
    else:
        owner = fleet.anonymous.login(name, PASSWORD, name)
        ends = timestamp(int(fleet.leader("region-01").runtime.clock.wall()) + left_s)
        path = f"/identity/v3/users/{owner.user_id}/application_credentials"
        made = owner.post(path, {method: {"name": "brief", "expires_at": ends}}).expect(201).json
        proof, scope = {key: made[method][key] for key in ("id", "secret")}, {}
    set_clocks(fleet, -slow_s, ["region-01"])
    fleet.world.run_for(200)
    if name == "admin":
        fleet.cut("site-001")  # Or a slow clock would sign, at the region.
    login = {"auth": {"identity": {"methods": [method], method: proof}, **scope}}
    reply = fleet.anonymous.post("/identity/v3/auth/tokens", login).expect(201)
    client = fleet.anonymous.logged_in(reply)
    client.get(FLAVORS).expect(200)
    fleet.world.run_for(110)
    for site in ["site-001"] if name == "admin" else ["site-001", "site-002", "site-003"]:
        client.at(site).get(FLAVORS).expect(401)


@pytest.mark.parametrize("wrong", ["region-01", "site-001"])
def test_an_admins_login_blames_the_clocks_that_end_its_token_at_once(fleet, wrong):
    fleet.world.run_for(10)
    set_clocks(fleet, DAY_S if wrong == "site-001" else -DAY_S, [wrong])
    user = {"name": "admin", "domain": {"id": "default"}, "password": PASSWORD}
    login = {"auth": {"identity": {"methods": ["password"], "password": {"user": user}}}}
    reply = fleet.anonymous.at("site-001").post("/identity/v3/auth/tokens", login)
    assert b"clock" in reply.expect(503).body


def test_an_admin_logs_in_by_the_next_region_if_the_nearest_is_slow(make_fleet):
    fleet = make_fleet(sites=6, regions=2, hosts=1)
    set_clocks(fleet, -DAY_S, ["region-01"])
    client = fleet.anonymous.at("site-001").login("admin", PASSWORD, "admin")
    client.at("site-002").get(FLAVORS).expect(200)


def test_a_revoked_token_that_was_signed_ahead_returns_under_no_later_date(brief, fleet):
    set_clocks(fleet, 3 * DAY_S, ["site-001"])
    client = log_in(fleet)
    set_clocks(fleet, 0)
    client.delete("/identity/v3/auth/tokens", {"X-Subject-Token": client.token}).expect(204)
    for _ in range(4):
        fleet.world.run_for(LIFE_S / 2)
        set_clocks(fleet, 5 * DAY_S)
        log_in_and_out(fleet)
        set_clocks(fleet, -DAY_S)
        assert statuses(fleet, client) == {401}
