"""No site holds what a guess at an admin's chosen password needs, and a cut site still serves."""

import hashlib

import pytest

from simulation.fleet import COMPUTE, PASSWORD
from skerry.directory.placement import home_of
from skerry.identity import passwords, sign_in
from skerry.identity.passwords import Passwords, is_random
from skerry.models.directory import User
from skerry.store.operations import download_backup
from tests.api.identity.test_trusts import new_trust
from tests.directory.test_ended_access import restore
from tests.directory.test_endings_outlive_their_home import kill
from tests.directory.test_late_changes import BOUND_S, V3, local

NAME, CHOSEN, SITE = "chosen", "correct horse battery staple", "site-004"


@pytest.fixture
def salts(monkeypatch):
    """By password, as its last hash was made."""
    made, hash_ = {}, Passwords.hash

    async def noted(self, password, *rest, **more):
        made[password] = (stored := await hash_(self, password, *rest, **more)).salt
        return stored

    monkeypatch.setattr(Passwords, "hash", noted)
    return made


@pytest.fixture
def fleet(make_fleet, salts):
    fleet = make_fleet(sites=8, regions=2, replicas=1, hosts=1)
    fleet.world.run_for(3)
    return fleet


def make_user(fleet, role=None, password=CHOSEN):
    made = fleet.admin.post(f"{V3}/users", {"user": {"name": NAME, "password": password}})
    user_id = made.expect(201).json["user"]["id"]
    if role:
        fleet.admin.put(role_of(fleet, user_id, role)).expect(204)
    return user_id


def role_of(fleet, user_id, role):
    return f"{V3}/projects/{fleet.tenant.project_id}/users/{user_id}/roles/{role}"


def log_in(fleet, site=SITE, password=CHOSEN):
    return fleet.anonymous.at(site).begin_login(NAME, password, "demo").result()


def sites_that_store(fleet, secret):
    views = {site: fleet.leader(site).program.homes.replica.view for site in fleet.sites}
    return [s for s, view in views.items() if any(secret in v for _, v in view.scan(b"", b"\xff"))]


def can_guess(fleet, user_id, password=CHOSEN):
    stored = local(fleet, SITE).get(User, user_id).password
    guess = hashlib.scrypt(password.encode(), salt=stored.salt, n=1 << stored.cost, r=8, p=1)
    return guess[:32] == stored.digest


def test_no_site_is_ever_sent_a_new_admins_salt(fleet, salts):
    user_id = make_user(fleet)
    assert not can_guess_later(fleet, user_id)
    fleet.admin.put(role_of(fleet, user_id, "admin")).expect(204)
    token = log_in(fleet).expect(201).headers["x-subject-token"]
    log_in(fleet, password="a guess").expect(401)
    assert not can_guess_later(fleet, user_id)
    assert sites_that_store(fleet, salts[CHOSEN]) == []
    fleet.cut(SITE)
    fleet.anonymous.at(SITE).get(f"{V3}/users", {"x-auth-token": token}).expect(200)


def can_guess_later(fleet, user_id, password=CHOSEN):
    fleet.world.run_for(BOUND_S)
    return can_guess(fleet, user_id, password)


def test_a_members_password_is_hidden_while_it_is_an_admins(fleet, salts):
    user_id = make_user(fleet, "member")
    log_in(fleet).expect(201)
    assert can_guess_later(fleet, user_id)
    member = fleet.anonymous.login(NAME, CHOSEN, "demo")
    assert sites_that_store(fleet, salts[CHOSEN]) == fleet.sites

    fleet.admin.put(role := role_of(fleet, user_id, "admin")).expect(204)
    assert not can_guess_later(fleet, user_id)
    assert sites_that_store(fleet, salts[CHOSEN]) == []
    member.at(SITE).get(f"{COMPUTE}/flavors").expect(200)

    fleet.admin.delete(role).expect(204)
    fleet.world.run_for(BOUND_S)
    fleet.cut(SITE)
    log_in(fleet).expect(201)


@pytest.mark.parametrize("by", ["an admin", "the user"])
def test_an_admins_next_password_is_hidden_too(fleet, salts, by):
    user = f"{V3}/users/{(user_id := make_user(fleet, 'admin'))}"
    if by == "an admin":
        fleet.admin.request("PATCH", user, {"user": {"password": "next"}}).expect(200)
    else:
        for original, status in (("a guess", 401), (CHOSEN, 204)):
            change = {"user": {"original_password": original, "password": "next"}}
            fleet.anonymous.at(SITE).post(f"{user}/password", change).expect(status)
    assert not can_guess_later(fleet, user_id, "next")
    assert sites_that_store(fleet, salts["next"]) == []
    assert [log_in(fleet, password=each).status for each in (CHOSEN, "next")] == [401, 201]


def test_so_is_that_of_an_admins_trustee(fleet):
    user_id = make_user(fleet, "member")
    assert can_guess_later(fleet, user_id)
    new_trust(fleet.admin, fleet.anonymous.login(NAME, CHOSEN, "demo"), "admin")
    assert not can_guess_later(fleet, user_id)


def test_a_node_that_is_behind_does_not_blame_the_regions(fleet, monkeypatch):
    make_user(fleet, "admin")
    fleet.world.run_for(BOUND_S)
    fleet.cut(SITE)
    monkeypatch.setattr("skerry.runtime.strain.Strain.is_behind", lambda *_: True)
    assert b"too busy" in log_in(fleet).expect(429).body


def test_a_cut_site_refuses_only_that_password(fleet):
    user_id = make_user(fleet, "admin")
    admin = fleet.anonymous.login(NAME, CHOSEN, "demo")
    made = admin.post(
        f"{V3}/users/{user_id}/application_credentials", {"application_credential": {"name": "cut"}}
    )
    credential = {
        key: made.expect(201).json["application_credential"][key] for key in ("id", "secret")
    }
    fleet.world.run_for(BOUND_S)
    fleet.cut(SITE)
    assert b"Only a region" in log_in(fleet).expect(503).body
    identity = {"methods": ["application_credential"], "application_credential": credential}
    fleet.anonymous.at(SITE).post(f"{V3}/auth/tokens", {"auth": {"identity": identity}}).expect(201)
    for name in ("admin", "demo"):
        fleet.anonymous.at(SITE).login(name, PASSWORD, name)


def test_another_region_checks_it_while_its_home_is_dead(make_fleet):
    fleet = make_fleet(sites=6, regions=6, replicas=1, region_replicas=1, index_nodes=1, hosts=1)
    fleet.world.run_for(3)
    user_id = make_user(fleet, "admin")
    fleet.world.run_for(BOUND_S)
    kill(fleet, home_of(fleet.operator.program.topology, user_id).name)
    assert {log_in(fleet, site).status for site in fleet.sites} == {201}


def test_it_outlives_a_restore_of_the_only_region(make_fleet):
    fleet = make_fleet(sites=4, replicas=1, hosts=1)
    fleet.world.run_for(3)
    operator = fleet.operator
    backup = operator.run(download_backup(operator.runtime, operator.program.rpc, "region-01"))
    user_id = make_user(fleet, "admin")
    restore(fleet, "region-01", backup)
    fleet.world.run_for(20)
    log_in(fleet).expect(201)
    assert not can_guess(fleet, user_id)


def test_a_random_password_of_an_earlier_release_is_opened_by_its_next_login(fleet, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(passwords, "is_random", lambda _: False)
        user_id = make_user(fleet, "admin", PASSWORD)
    assert not can_guess_later(fleet, user_id, PASSWORD)
    log_in(fleet, password=PASSWORD).expect(201)
    fleet.world.run_for(BOUND_S)
    fleet.cut(SITE)
    log_in(fleet, password=PASSWORD).expect(201)


def test_a_site_passes_on_only_a_few_guesses_at_once(fleet):
    make_user(fleet, "admin")
    fleet.world.run_for(BOUND_S)
    for node in fleet.nodes("region-01"):
        node.pause()
    fleet.world.after(1, lambda: [node.resume() for node in fleet.nodes("region-01")])
    guesses = [fleet.anonymous.at(SITE).begin_login(NAME, f"guess {n}", "demo") for n in range(30)]
    statuses = [each.result().status for each in guesses]
    assert statuses.count(429) >= 30 - sign_in.HIDDEN_CHECKS_A_USER and 401 in statuses


@pytest.mark.parametrize(
    "password", [CHOSEN, "0" * 64, "deadbeef" * 4, PASSWORD[:31], PASSWORD + "\n"]
)
def test_these_do_not_pass_for_random(password):
    assert not is_random(password)
