import dataclasses
from datetime import UTC, datetime

import pytest

from simulation.fleet import COMPUTE
from simulation.fleet.fleet import PASSWORD
from skerry.directory import rules
from skerry.directory.claims import parse
from skerry.mapper import replace

V3 = "/identity/v3"
TRUSTS, TOKENS = f"{V3}/OS-TRUST/trusts", f"{V3}/auth/tokens"


@pytest.fixture
def heat(fleet):
    return fleet.new_tenant("heat")


def entrust(trustor, trustee, role="member", **fields):
    trust = {"trustor_user_id": trustor.user_id, "trustee_user_id": trustee.user_id}
    trust |= {"project_id": trustor.project_id, "roles": [{"name": role}], "impersonation": True}
    return trustor.post(TRUSTS, {"trust": trust | fields})


def new_trust(*arguments, **fields):
    return entrust(*arguments, **fields).expect(201).json["trust"]["id"]


def log_in(trustee, trust_id, method="password"):
    identity = {"methods": [method], "token": {"id": trustee.token}}
    identity["password"] = {"user": {"id": trustee.user_id, "password": PASSWORD}}
    scope = {"OS-TRUST:trust": {"id": trust_id}}
    return trustee.post(TOKENS, {"auth": {"identity": identity, "scope": scope}})


def deputy_of(trustee, trust_id, method="password"):
    return trustee.logged_in(log_in(trustee, trust_id, method).expect(201))


def status_of(client):
    return client.get(f"{COMPUTE}/servers").status


@pytest.mark.parametrize("method", ["password", "token"])
@pytest.mark.parametrize("impersonation", [True, False])
def test_a_trustee_acts_in_the_trustors_project_at_any_site(fleet, heat, method, impersonation):
    trust_id = new_trust(fleet.tenant, heat, impersonation=impersonation)
    login = log_in(heat.at("site-003"), trust_id, method).expect(201)
    assert login.json["token"]["OS-TRUST:trust"]["trustee_user"] == {"id": heat.user_id}
    deputy = heat.logged_in(login)
    server = fleet.tenant.show(deputy.boot(site="site-002")).server
    assert server["user_id"] == (fleet.tenant if impersonation else heat).user_id
    deputy.delete(TOKENS, {"x-subject-token": deputy.token}).expect(204)
    assert [status_of(each) for each in (deputy, heat, fleet.tenant)] == [401, 200, 200]


def test_a_trust_gives_only_its_role_to_only_its_trustee_and_leads_to_nothing_more(fleet, heat):
    tenant, stranger = fleet.tenant, fleet.new_tenant("stranger")
    trust_id, other_id = new_trust(tenant, heat, "reader"), new_trust(tenant, heat)
    log_in(stranger, trust_id).expect(403)
    log_in(tenant, trust_id).expect(403)
    heat.delete(f"{TRUSTS}/{trust_id}").expect(403)
    deputy, credentials = (
        deputy_of(heat, trust_id),
        f"{V3}/users/{tenant.user_id}/application_credentials",
    )
    deputy.launch().expect(403)
    log_in(deputy, other_id, "token").expect(401)
    entrust(deputy, stranger, "reader").expect(403)
    deputy.post(credentials, {"application_credential": {"name": "a"}}).expect(403)
    deputy.delete(f"{TRUSTS}/{other_id}").expect(403)
    assert tenant.get(credentials).json["application_credentials"] == []
    tenant.delete(f"{credentials}/{trust_id}").expect(404)
    deputy.delete(f"{TRUSTS}/{trust_id}").expect(204)
    listed = heat.get(f"{TRUSTS}?trustee_user_id={heat.user_id}").expect(200).json["trusts"]
    assert [trust["id"] for trust in listed] == [other_id]
    stranger.get(f"{TRUSTS}?trustee_user_id={heat.user_id}").expect(403)


@pytest.mark.parametrize(
    "lost", ["trust", "role", "trustor", "trustee", "password", "login", "time"]
)
def test_a_trusts_token_ends_with_whatever_it_rests_on(fleet, heat, lost):
    tenant, admin = fleet.tenant, fleet.admin
    soon = datetime.fromtimestamp(fleet.leader("site-001").runtime.clock.wall() + 30, UTC)
    trust_id = new_trust(tenant, heat, expires_at=soon.isoformat())
    deputy = deputy_of(heat, trust_id, "token").at("site-002")
    assert status_of(deputy) == 200

    def change(user, **fields):
        admin.request("PATCH", f"{V3}/users/{user.user_id}", {"user": fields}).expect(200)

    grant = f"{V3}/projects/{tenant.project_id}/users/{tenant.user_id}/roles/member"
    {
        "trust": lambda: tenant.delete(f"{TRUSTS}/{trust_id}").expect(204),
        "role": lambda: (admin.delete(grant).expect(204), admin.put(grant)),
        "trustor": lambda: change(tenant, enabled=False),
        "trustee": lambda: (change(heat, enabled=False), change(heat, enabled=True)),
        "password": lambda: change(heat, password="another password"),
        "login": lambda: heat.delete(TOKENS, {"x-subject-token": heat.token}).expect(204),
        "time": lambda: fleet.world.run_for(30),
    }[lost]()
    fleet.world.run_for(5)
    assert status_of(deputy) == 401
    log_in(heat, trust_id, "token").expect(401, 404)


def test_a_stolen_site_key_cannot_turn_a_login_into_a_trusts_token(fleet, heat):
    stranger = parse(fleet.new_tenant("stranger").token).claims
    real = parse(deputy_of(heat, new_trust(fleet.tenant, heat, impersonation=False)).token).claims
    own_login = {name: getattr(stranger, name) for name in ("proof", "audit_ids", "expires_at_s")}
    own_name = replace(real.trustee, id=stranger.user_id, sequence=stranger.user_sequence)
    sign = fleet[real.signer].program.tokens.sign
    statuses = [
        status_of(dataclasses.replace(heat, token=sign(claims)))
        for claims in (
            real,
            replace(real, **own_login),
            replace(real, **own_login, trustee=own_name),
            replace(real, trustee=replace(real.trustee, is_the_caller=False)),
            replace(real, trustee=None),
            replace(real, credential_id=None),
            replace(stranger, trustee=real.trustee),
        )
    ]
    assert statuses == [200] + [401] * 6


def test_an_admins_trust_is_an_admins_at_every_site(fleet, heat):
    deputy = deputy_of(heat, new_trust(fleet.admin, heat, "admin"))
    deputy.at("site-002").get(f"{V3}/users").expect(200)


def test_a_bad_trust_is_refused_and_not_made(fleet, heat):
    tenant = fleet.tenant
    for status, fields in (
        (403, {"role": "admin"}),
        (404, {"role": "heat_stack_owner"}),
        (403, {"roles": []}),
        (403, {"trustor_user_id": heat.user_id}),
        (403, {"project_id": heat.project_id}),
        (404, {"trustee_user_id": "0" * 32}),
        (400, {"expires_at": "2001-01-01T00:00:00Z"}),
        (400, {"remaining_uses": 1}),
        (400, {"allow_redelegation": True}),
    ):
        entrust(tenant, heat, **fields).expect(status)
    assert fleet.admin.get(TRUSTS).json["trusts"] == []


def unscoped(client):
    user = {"id": client.user_id, "password": PASSWORD}
    auth = {"identity": {"methods": ["password"], "password": {"user": user}}, "scope": "unscoped"}
    token = client.post(TOKENS, {"auth": auth}).expect(201).headers["x-subject-token"]
    return dataclasses.replace(client, token=token)


def test_a_trustee_can_exchange_a_new_token_for_an_admins_trust(fleet, heat):
    new_trust(fleet.tenant, heat)
    ordinary = unscoped(heat)
    trust_id = new_trust(fleet.admin, heat, "admin")
    deputy = deputy_of(unscoped(heat), trust_id, "token")
    deputy.at("site-003").get(f"{COMPUTE}/os-hypervisors").expect(200)
    log_in(ordinary, trust_id, "token").expect(401)
    fleet.admin.delete(f"{TRUSTS}/{trust_id}").expect(204)
    assert not parse(unscoped(heat).token).claims.elevated


def soon(fleet):
    now_s = parse(unscoped(fleet.tenant).token).claims.issued_at_s
    return datetime.fromtimestamp(now_s + 20, UTC).isoformat()


@pytest.mark.parametrize("expires", [False, True])
def test_only_a_dead_trust_gives_way_at_the_limit(fleet, heat, monkeypatch, expires):
    monkeypatch.setattr(rules, "MAX_TRUSTS_PER_USER", 3)
    tenant, gone = fleet.tenant, fleet.new_tenant("gone")
    live = {new_trust(tenant, heat)}
    for _ in range(2):
        new_trust(tenant, gone, expires_at=soon(fleet) if expires else None)
    fleet.admin.request("PATCH", f"{V3}/users/{gone.user_id}", {"user": {"enabled": False}}).expect(
        200
    )
    entrust(tenant, heat).expect(403)
    if not expires:
        fleet.admin.delete(f"{V3}/users/{gone.user_id}").expect(204)
    fleet.world.run_for(30)
    live |= {new_trust(tenant, heat) for _ in range(2)}
    entrust(tenant, heat).expect(403)
    listed = tenant.get(f"{TRUSTS}?trustor_user_id={tenant.user_id}").json["trusts"]
    assert {trust["id"] for trust in listed} == live


def test_an_expired_application_credential_gives_way_too(fleet, monkeypatch):
    monkeypatch.setattr(rules, "MAX_CREDENTIALS_PER_USER", 1)

    def make(name, **fields):
        path = f"{V3}/users/{fleet.tenant.user_id}/application_credentials"
        return fleet.tenant.post(path, {"application_credential": {"name": name, **fields}})

    make("first", expires_at=soon(fleet)).expect(201)
    make("second").expect(403)
    fleet.world.run_for(30)
    make("second").expect(201)
    make("third").expect(403)
