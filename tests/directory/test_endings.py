"""Access can be ended while its record's home is lost, and given again once the home is back."""

import dataclasses
import itertools

import pytest

from simulation.fleet.fleet import PASSWORD
from skerry.directory import claims, revocations, ticks
from skerry.directory.editor import Editor
from skerry.directory.ending_editor import HOME_PATIENCE_S
from skerry.directory.placement import hex_id_in, home_of
from skerry.mapper import replace
from skerry.models.directory import User
from skerry.models.endings import Ending
from skerry.runtime.errors import Forbidden

HOME, HERE, TOKENS = "region-03", "site-001", "/identity/v3/auth/tokens"
SITES = [HERE, "site-004"]


@pytest.fixture
def fleet(make_fleet):
    fleet = make_fleet(sites=6, regions=3, replicas=1)
    topology = fleet.leader(HERE).program.homes.topology
    names = (f"thief-{number}" for number in itertools.count())
    fleet.name = next(name for name in names if home_of(topology, name).name == HOME)
    fleet.thief = fleet.new_tenant(fleet.name)
    fleet.user_id = fleet.admin.get(f"/identity/v3/users?name={fleet.name}").json["users"][0]["id"]
    fleet.user = f"/identity/v3/users/{fleet.user_id}"
    fleet.project = f"/identity/v3/projects/{fleet.thief.project_id}"
    fleet.role = f"{fleet.project}/users/{fleet.user_id}/roles/member"
    fleet.world.run_for(10)
    return fleet


def lose_home(fleet, how="dead"):
    for node in fleet.nodes(HOME):
        node.kill() if how == "dead" else fleet.cut(node.identity.site)


def bring_home_back(fleet):
    fleet.heal()
    for node in fleet.nodes(HOME):
        if not node.running:
            node.start()
    fleet.world.run_for(30)


def statuses(fleet, client, sites=SITES):
    fleet.world.run_for(5)
    return {client.at(site).list(f"availability_zone={site}").status for site in sites}


def log_in(fleet):
    user = {"id": fleet.user_id, "password": PASSWORD}
    identity = {"methods": ["password"], "password": {"user": user}}
    scope = {"project": {"id": fleet.thief.project_id}}
    return fleet.anonymous.post(TOKENS, {"auth": {"identity": identity, "scope": scope}})


def enable(fleet, kind, is_enabled):
    return fleet.admin.request("PATCH", getattr(fleet, kind), {kind: {"enabled": is_enabled}})


def revoke(by, client):
    return by.request("DELETE", TOKENS, headers={"x-subject-token": client.token})


CHANGES = {
    "user": lambda fleet, gives: enable(fleet, "user", gives),
    "project": lambda fleet, gives: enable(fleet, "project", gives),
    "role": lambda fleet, gives: fleet.admin.request("PUT" if gives else "DELETE", fleet.role),
}


@pytest.mark.parametrize("how", ["dead", "cut"])
@pytest.mark.parametrize("what", CHANGES)
def test_access_ends_without_its_home_and_no_old_token_returns_with_it(fleet, what, how):
    lose_home(fleet, how)
    CHANGES[what](fleet, False).expect(200, 204)
    assert statuses(fleet, fleet.thief) == {401}
    log_in(fleet).expect(401)
    if what == "role":
        fleet.admin.get(fleet.role).expect(404)
        assigned = fleet.admin.get(f"/identity/v3/role_assignments?user.id={fleet.user_id}")
        assert assigned.json["role_assignments"] == []
    else:
        assert not fleet.admin.get(getattr(fleet, what)).json[what]["enabled"]
        for query in ("enabled=false", f"enabled=false&name={fleet.name}"):
            listed = fleet.admin.get(f"/identity/v3/{what}s?{query}").json[f"{what}s"]
            assert [row["name"] for row in listed] == [fleet.name]
    CHANGES[what](fleet, True).expect(503)
    bring_home_back(fleet)
    log_in(fleet).expect(401)
    CHANGES[what](fleet, True).expect(200, 204)
    fresh = fleet.anonymous.login(fleet.name, PASSWORD, fleet.name)
    assert statuses(fleet, fresh, fleet.sites) == {200}
    assert statuses(fleet, fleet.thief, fleet.sites) == {401}


@pytest.mark.parametrize("what", CHANGES)
@pytest.mark.parametrize("hears_trustees", [False, True])
def test_a_home_that_hears_late_of_an_ending_does_not_undo_what_was_given_since(
    fleet, monkeypatch, what, hears_trustees
):
    if not hears_trustees:
        monkeypatch.setattr("skerry.directory.marks.is_genuine", lambda *_: False)
    lose_home(fleet, "cut")
    CHANGES[what](fleet, False).expect(200, 204)
    fleet.heal()
    names = [[node.name for node in fleet.nodes(region)] for region in fleet.regions]
    fleet.world.internet.partition(names[0] + names[1], names[2])
    fleet.world.run_for(20)
    CHANGES[what](fleet, True).expect(200, 204)
    assert bool(fleet.leader(HOME).program.homes.local.query(Ending).first()) == hears_trustees
    bring_home_back(fleet)
    log_in(fleet).expect(201)
    assert statuses(fleet, fleet.thief, fleet.sites) == {401}


@pytest.mark.parametrize("by", ["admin", "thief"])
def test_one_token_is_revoked_without_its_home(fleet, by):
    other = fleet.anonymous.login(fleet.name, PASSWORD, fleet.name)
    lose_home(fleet)
    revoke(getattr(fleet, by), fleet.thief).expect(204)
    assert (statuses(fleet, fleet.thief), statuses(fleet, other)) == ({401}, {200})
    bring_home_back(fleet)
    assert statuses(fleet, fleet.thief, fleet.sites) == {401}
    assert statuses(fleet, other, fleet.sites) == {200}


def test_too_many_revocations_end_all_of_the_users_tokens_and_refuse_none(fleet, monkeypatch):
    monkeypatch.setattr(revocations, "MAX_REVOCATIONS_PER_USER", 2)
    logins = [fleet.anonymous.login(fleet.name, PASSWORD, fleet.name) for _ in range(3)]
    lose_home(fleet)
    for login in logins:
        assert statuses(fleet, fleet.thief) == {200}
        revoke(login, login).expect(204)
    assert statuses(fleet, fleet.thief) == {401}
    bring_home_back(fleet)
    assert statuses(fleet, logins[-1]) == {401}
    log_in(fleet).expect(201)


def test_a_credential_and_then_its_user_are_deleted_without_their_home(fleet):
    path = f"{fleet.user}/application_credentials"
    made = fleet.thief.post(path, {"application_credential": {"name": "ci"}}).expect(201).json
    secret = {name: made["application_credential"][name] for name in ("id", "secret")}
    identity = {"methods": ["application_credential"], "application_credential": secret}
    fleet.world.run_for(5)
    lose_home(fleet)
    fleet.anonymous.post(TOKENS, {"auth": {"identity": identity}}).expect(201)
    fleet.thief.request("DELETE", f"{path}/{secret['id']}").expect(204)
    fleet.anonymous.post(TOKENS, {"auth": {"identity": identity}}).expect(401)
    assert fleet.thief.get(path).json["application_credentials"] == []
    fleet.admin.request("DELETE", fleet.user).expect(204)
    fleet.admin.get(fleet.user).expect(404)
    assert statuses(fleet, fleet.thief) == {401}
    bring_home_back(fleet)
    assert fleet.leader(HOME).program.homes.local.get(User, fleet.user_id) is None


def test_a_change_that_does_more_than_end_access_needs_its_home(fleet):
    lose_home(fleet)
    fleet.admin.request("PATCH", fleet.user, {"user": {"enabled": False, "name": "x"}}).expect(503)
    fleet.admin.request("DELETE", fleet.project).expect(503)
    assert statuses(fleet, fleet.thief) == {200}


@pytest.mark.parametrize(
    ("kind", "effect"), [("user", "disable"), ("user", "end tokens"), ("revocation", "revoke")]
)
def test_a_site_ends_nobodys_access_with_another_tenants_token(fleet, kind, effect):
    node = fleet.leader(HERE)
    homes = node.program.homes
    ending_id = hex_id_in(homes, homes.topology.group("region-01"))
    ending = Ending(id=ending_id, kind=kind, subject_id=fleet.user_id, effect=effect)
    with pytest.raises(Forbidden):
        node.run(Editor(homes).create(fleet.tenant.token, ending))


@pytest.mark.parametrize(("lost", "status"), [("reader", 201), ("member", 403)])
def test_a_user_who_loses_one_role_without_its_home_logs_in_with_the_other(fleet, lost, status):
    roles = fleet.role.removesuffix("member")
    fleet.admin.put(f"{roles}reader").expect(204)
    old = fleet.anonymous.login(fleet.name, PASSWORD, fleet.name)
    server = old.boot(1, HERE)
    lose_home(fleet)
    fleet.admin.delete(roles + lost).expect(204)
    fresh = fleet.anonymous.login(fleet.name, PASSWORD, fleet.name)
    assert (statuses(fleet, old), statuses(fleet, fresh)) == ({401}, {200})
    fresh.put(f"/compute/v2.1/servers/{server}/tags/mine").expect(status)
    bring_home_back(fleet)
    assert statuses(fleet, old) == {401}
    log_in(fleet).expect(201)


def test_a_token_that_0_6_0_signed_under_a_fast_clock_ends_with_its_role(fleet, monkeypatch):
    roles = fleet.role.removesuffix("member")
    fleet.admin.put(f"{roles}reader").expect(204)
    client = fleet.anonymous.login(fleet.name, PASSWORD, fleet.name)
    old = replace(claims.parse(client.token).claims, proof=None, withdrawals=30)
    client = dataclasses.replace(client, token=fleet[old.signer].program.tokens.sign(old))
    lose_home(fleet)
    fleet.admin.delete(fleet.role).expect(204)
    # Once a site has a tick, it refuses such a token whether or not the role has ended.
    monkeypatch.setattr(ticks, "has_begun", lambda _: False)
    assert statuses(fleet, client) == {401}


def test_a_user_who_was_deleted_without_its_home_cannot_be_changed(fleet):
    lose_home(fleet)
    fleet.admin.delete(fleet.user).expect(204)
    fleet.admin.delete(fleet.user).expect(404)
    enable(fleet, "user", False).expect(404)


@pytest.mark.parametrize("what", CHANGES)
def test_access_that_is_given_again_at_once_through_another_site_stays(fleet, what):
    for node in fleet.nodes(HOME):
        node.pause()
        fleet.world.after(HOME_PATIENCE_S + 0.2, node.resume)
    CHANGES[what](fleet, False).expect(200, 204)
    fleet.admin = fleet.admin.at("site-006")
    CHANGES[what](fleet, True).expect(200, 204)
    bring_home_back(fleet)
    log_in(fleet).expect(201)
