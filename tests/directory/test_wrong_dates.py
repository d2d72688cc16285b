"""Wall clocks that are days ahead for a moment."""

import pytest

from simulation.fleet import COMPUTE, PASSWORD
from skerry.api.identity.views import timestamp
from skerry.directory import ageing
from skerry.directory.sign_in import ELEVATED_TOKEN_LIFE_S, TOKEN_LIFE_S
from skerry.models.directory import Revocation

FLAVORS = f"{COMPUTE}/flavors"
DAY_S, SITE = 86_400, "site-004"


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


def test_a_logout_under_a_wrong_date_brings_no_revoked_token_back(fleet):
    first = log_in_and_out(fleet)
    set_clocks(fleet, 2 * DAY_S)
    log_in_and_out(fleet)
    set_clocks(fleet, 0)
    fleet.world.run_for(5)
    for site in fleet.sites:
        first.at(site).get(FLAVORS).expect(401)


@pytest.mark.parametrize(("skew_s", "left"), [(0, 3), (2 * DAY_S, 2)])
def test_a_revocation_goes_once_both_clocks_call_it_old(fleet, monkeypatch, skew_s, left):
    monkeypatch.setattr(ageing, "AGE_S", 10)
    log_in_and_out(fleet)
    for skew in (0, skew_s):
        fleet.world.run_for(11)
        set_clocks(fleet, skew)
        log_in_and_out(fleet)
    fleet.world.run_for(1)
    assert fleet.leader("region-01").program.homes.local.query(Revocation).count() == left


def test_a_token_signed_under_a_wrong_date_lasts_no_longer_than_others(fleet):
    set_clocks(fleet, 2 * DAY_S)
    client = log_in(fleet)
    set_clocks(fleet, DAY_S)
    client.get(FLAVORS).expect(401)


@pytest.mark.parametrize("is_cut", [False, True])
@pytest.mark.parametrize("skew_s", [3600, 2 * DAY_S])
def test_a_site_that_is_ahead_serves_tokens_that_end_in_time(make_fleet, skew_s, is_cut):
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
    for later_s, status in ((TOKEN_LIFE_S - 300, 200), (TOKEN_LIFE_S, 401), (2 * DAY_S, 401)):
        set_clocks(fleet, later_s, ["site-001", "region-01"])
        fleet.world.run_for(130)
        client.at("site-001").get(FLAVORS).expect(status)
    set_clocks(fleet, skew_s + TOKEN_LIFE_S + 1, [SITE])
    client.get(FLAVORS).expect(401)


@pytest.mark.parametrize(
    "restarted",
    [
        2,
        pytest.param(
            3,
            marks=pytest.mark.xfail(
                strict=True, reason="journal/bugs/fast-site-forgets-its-lead.md"
            ),
        ),
    ],
)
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


def test_any_regions_node_that_is_ahead_signs_an_admins_token_that_ends_in_time(fleet):
    fleet.world.run_for(10)
    for node in fleet.nodes("region-01"):
        ends_by = node.runtime.clock.wall() + ELEVATED_TOKEN_LIFE_S + 5
        node.wall_skew_s = 2 * DAY_S
        caller = node.run(node.program.directory.sign_in.with_password("admin", PASSWORD, "admin"))
        assert caller.claims.expires_at_s <= ends_by


@pytest.mark.xfail(strict=True, reason="journal/bugs/revoked-token-returns-after-clock-jump.md")
def test_nor_does_one_last_longer_once_the_witnesses_agree_on_the_wrong_date(fleet):
    set_clocks(fleet, 2 * DAY_S)
    fleet.world.run_for(130)
    client = log_in(fleet)
    set_clocks(fleet, DAY_S)
    client.get(FLAVORS).expect(401)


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


def sign_ahead(fleet):
    fleet.world.run_for(10)
    set_clocks(fleet, 3 * DAY_S, ["site-001"])
    client = log_in(fleet)
    set_clocks(fleet, 0)
    return client


def slow_the_witnesses(fleet, later_s):
    set_clocks(fleet, later_s)
    fleet.world.run_for(200)
    set_clocks(fleet, later_s - 3 * DAY_S, ["region-01"])
    fleet.world.run_for(200)


@pytest.mark.xfail(strict=True, reason="journal/bugs/revoked-token-returns-after-clock-jump.md")
def test_slow_witnesses_do_not_prolong_a_token_that_was_signed_ahead(fleet):
    client = sign_ahead(fleet)
    slow_the_witnesses(fleet, TOKEN_LIFE_S + 60)
    client.at("site-002").get(FLAVORS).expect(401)


def test_nor_do_they_bring_it_back_once_it_is_revoked(fleet, monkeypatch):
    monkeypatch.setattr(ageing, "AGE_S", 10)
    client = sign_ahead(fleet)
    client.delete("/identity/v3/auth/tokens", {"X-Subject-Token": client.token}).expect(204)
    for later_s in (0, 2 * DAY_S):
        fleet.world.run_for(11)
        set_clocks(fleet, later_s)
        log_in_and_out(fleet)
    slow_the_witnesses(fleet, 2 * DAY_S)
    client.at("site-002").get(FLAVORS).expect(401)
