"""What ends a token's life, and what the keys of one site cannot do."""

from dataclasses import replace as with_fields

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.fleet import PASSWORD
from simulation.fleet.layout import member
from skerry.directory import claims as token_format
from skerry.directory.editor import Editor
from skerry.directory.membership import Memberships
from skerry.directory.placement import home_of
from skerry.identity import sign_in
from skerry.mapper import replace
from skerry.models.directory import ApplicationCredential, Project, User
from skerry.net.topology import Group
from skerry.runtime.errors import Conflict, Forbidden, Invalid, Unauthenticated

V3 = "/identity/v3"
FLAVORS = f"{COMPUTE}/flavors"
BOUND_S = 5.0


def forged(fleet, site, victim, **changes):
    """The victim's token as that site could make it, with its own key."""
    node = fleet.leader(site)
    claims = replace(token_format.parse(victim.token).claims, signer=node.name, **changes)
    return with_fields(victim, token=node.program.tokens.sign(claims))


def exchange(client, project):
    identity = {"methods": ["token"], "token": {"id": client.token}}
    auth = {"identity": identity, "scope": {"project": {"name": project}}}
    return client.post(f"{V3}/auth/tokens", {"auth": auth})


def patch(admin, path, body):
    admin.request("PATCH", f"{V3}/{path}", body).expect(200)


def test_each_way_to_void_a_token_works_at_once_there_and_soon_everywhere(wide):
    admin = wide.admin
    new_password = {"user": {"original_password": PASSWORD, "password": "new"}}
    ways = {
        "revoke": lambda t: t.delete(f"{V3}/auth/tokens", {"X-Subject-Token": t.token}),
        "own-password": lambda t: t.post(f"{V3}/users/{t.user_id}/password", new_password),
        "reset": lambda t: patch(admin, f"users/{t.user_id}", {"user": {"password": "new"}}),
        "user-off": lambda t: patch(admin, f"users/{t.user_id}", {"user": {"enabled": False}}),
        "user-gone": lambda t: admin.delete(f"{V3}/users/{t.user_id}"),
        "project-gone": lambda t: admin.delete(f"{V3}/projects/{t.project_id}"),
        "project-off": lambda t: patch(
            admin, f"projects/{t.project_id}", {"project": {"enabled": False}}
        ),
        "role-gone": lambda t: admin.delete(
            f"{V3}/projects/{t.project_id}/users/{t.user_id}/roles/member"
        ),
    }
    tenants = {name: wide.new_tenant(name) for name in ways}
    for name, tenant in tenants.items():
        for site in ("site-001", "site-008"):
            tenant.at(site).get(FLAVORS).expect(200)
        ways[name](tenant)
        assert tenant.get(FLAVORS).status == 401, name
    wide.world.run_for(BOUND_S)
    assert {tenant.at("site-008").get(FLAVORS).status for tenant in tenants.values()} == {401}
    wide.tenant.at("site-008").get(FLAVORS).expect(200)


def test_a_voided_token_stays_void_when_the_right_comes_back(fleet):
    tenant, admin = fleet.tenant, fleet.admin
    role = f"{V3}/projects/{tenant.project_id}/users/{tenant.user_id}/roles/member"
    admin.delete(role).expect(204)
    admin.put(role).expect(204)
    tenant.get(FLAVORS).expect(401)
    again = tenant.login("demo", PASSWORD, "demo")
    patch(admin, f"users/{tenant.user_id}", {"user": {"name": "renamed"}})
    again.get(FLAVORS).expect(200)
    for enabled in (False, True):
        patch(admin, f"users/{tenant.user_id}", {"user": {"enabled": enabled}})
    again.get(FLAVORS).expect(401)


def test_a_cut_site_learns_of_a_revocation_when_it_heals(wide):
    tenant = wide.tenant
    wide.world.run_for(BOUND_S)
    wide.cut("site-004")
    tenant.delete(f"{V3}/auth/tokens", {"X-Subject-Token": tenant.token}).expect(204)
    wide.world.run_for(BOUND_S)
    tenant.at("site-004").get(FLAVORS).expect(200)
    wide.heal()
    wide.world.run_for(10)
    tenant.at("site-004").get(FLAVORS).expect(401)


def test_a_token_outlasts_a_clock_step_of_an_hour_but_does_expire(fleet):
    node = fleet.endpoint("site-002")
    for skew_s, status in ((3600, 200), (-3600, 200), (sign_in.TOKEN_LIFE_S + 1, 401)):
        node.wall_skew_s = skew_s
        fleet.tenant.at(node).get(FLAVORS).expect(status)


@pytest.mark.parametrize("site", ["site-004", "site-003"], ids=["plain", "hosts-a-region-replica"])
def test_an_admin_token_from_a_cut_site_is_good_only_there(wide, site):
    wide.world.run_for(BOUND_S)
    wide.cut(site)
    local = wide.anonymous.at(site).login("admin", PASSWORD, "admin")
    local.get(f"{V3}/users").expect(200)
    wide.heal()
    wide.world.run_for(10)
    local.at("site-002").get(f"{V3}/users").expect(401)
    local.post(f"{V3}/projects", {"project": {"name": "x"}}).expect(401)
    exchange(local, "admin").expect(401)
    local.login("admin", PASSWORD, "admin").at("site-002").get(f"{V3}/users").expect(200)


def test_a_sites_key_and_copy_lead_to_no_admin_rights_elsewhere(wide):
    wide.world.run_for(BOUND_S)
    rogue = wide.leader("site-004")
    homes, admin = rogue.program.homes, wide.admin
    credentials = f"{V3}/users/{admin.user_id}/application_credentials"
    made = admin.at(rogue).post(credentials, {"application_credential": {"name": "real"}})
    real = homes.local.get(ApplicationCredential, made.json["application_credential"]["id"])

    for elevated in (True, False):
        forged(wide, "site-004", admin, elevated=elevated).get(f"{V3}/users").expect(401)

    as_member = forged(wide, "site-004", admin, role="member", elevated=False)
    as_member.get(FLAVORS).expect(200)
    exchange(as_member, "admin").expect(401)

    editor = Editor(homes)
    own_hash = rogue.run(rogue.program.identity.passwords.hash("mine"))
    for token in (None, as_member.token):
        with pytest.raises(Forbidden):
            rogue.run(editor.create(token, Project(id="x", name="x")))
        with pytest.raises(Forbidden):
            rogue.run(
                editor.update(
                    token, User, (admin.user_id,), lambda u: replace(u, password=own_hash)
                )
            )
    with pytest.raises(Invalid):
        rogue.run(
            editor.update(
                as_member.token, type(real), (real.id,), lambda c: replace(c, secret=own_hash)
            )
        )
    with pytest.raises(Forbidden):
        caller = rogue.program.tokens.check(as_member.token)
        rogue.run(rogue.program.identity.credentials.create(caller, name="x", role="admin"))

    stored = homes.local.get(User, admin.user_id).password
    for secret in (stored.digest.hex(), stored.digest.decode("latin-1"), ""):
        login = sign_in.Login("password", admin.user_id, secret, admin.project_id)
        request = sign_in._Countersign(login, token_format.parse(admin.token).claims)
        with pytest.raises(Unauthenticated):
            rogue.run(homes.rpc.call_group("region-01", sign_in._COUNTERSIGN, request, 5))
        change = sign_in._NewPassword(admin.user_id, secret, own_hash)
        home = home_of(homes.topology, admin.user_id).name
        with pytest.raises(Unauthenticated):
            rogue.run(homes.rpc.call_group(home, sign_in._CHANGE_PASSWORD, change, 5))


def test_retiring_a_site_voids_its_tokens_and_cannot_be_undone(wide):
    from_there = wide.anonymous.at("site-004").login("demo", PASSWORD, "demo").at("site-008")
    from_there.get(FLAVORS).expect(200)
    memberships = Memberships(wide.operator.program)
    wide.operator.run(memberships.put(None, replace(wide.groups["site-004"], retired=True)))
    wide.world.run_for(BOUND_S)
    from_there.get(FLAVORS).expect(401)
    with pytest.raises(Conflict):
        wide.operator.run(memberships.put(None, wide.groups["site-004"]))


def test_a_new_site_enters_every_map_and_survives_a_restart(fleet):
    site = Group("site-009", "site", 9, "region-01", (member("site-009/node-1", "site-009"),))
    memberships = Memberships(fleet.operator.program)
    fleet.operator.run(memberships.put(None, site))
    for number in (1, 9):
        twin = Group("twin", "site", number, "region-01", ())
        with pytest.raises(Conflict):
            fleet.operator.run(memberships.put(None, twin))
    fleet.world.run_for(BOUND_S)
    for node in fleet.nodes("site-002"):
        node.kill()
        node.start()
    fleet.wait_until_serving()
    fleet.world.run_for(1)
    for group in fleet.groups:
        assert [n.program.homes.topology.find(site.name) for n in fleet.nodes(group)] == [site] * 3


def test_a_token_from_an_unknown_signer_is_refused_once_its_home_has_been_asked(fleet):
    claims = replace(token_format.parse(fleet.tenant.token).claims, signer="site-999/node-1")
    stranger = with_fields(fleet.tenant, token=fleet.leader("site-001").program.tokens.sign(claims))
    stranger.get(FLAVORS).expect(401)
