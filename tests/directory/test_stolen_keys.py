"""How far a thief gets with what is in one cabinet, before anybody has revoked it."""

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from simulation.fleet import PASSWORD
from skerry.directory import claims as token_format
from skerry.identity import proofs
from skerry.mapper import Procedure, replace
from skerry.models.directory import User
from skerry.models.quota import Rights
from skerry.models.size import Size
from skerry.monitoring.doctor import diagnose
from tests.directory.test_trust import FLAVORS, V3, exchange, forged

STOLEN = "site-004"
FAR_AHEAD = 2**60


def claims_of(client):
    return token_format.parse(client.token).claims


def credential_login(owner, **fields):
    path = f"{V3}/users/{owner.user_id}/application_credentials"
    body = {"application_credential": {"name": "job", **fields}}
    made = owner.post(path, body).expect(201).json["application_credential"]
    secret = {key: made[key] for key in ("id", "secret")}
    identity = {"methods": ["application_credential"], "application_credential": secret}
    return lambda at=owner: at.logged_in(
        at.post(f"{V3}/auth/tokens", {"auth": {"identity": identity}}).expect(201)
    )


def proof_from_the_disk(wide, victim):
    """Signed and vouched for with the stored digest, which is all that a disk has of a password."""
    stored = wide.leader(STOLEN).program.homes.local.get(User, victim.user_id).password
    claims, key = claims_of(victim), Ed25519PrivateKey.from_private_bytes(stored.digest)
    return proofs.signed(claims, claims.proof, replace(stored, login_key=b""), key).proof


@pytest.mark.parametrize("entry", ["site-001", STOLEN])
@pytest.mark.parametrize("ahead", [False, True], ids=["honest sequences", "sequences ahead"])
@pytest.mark.parametrize("has", ["no proof", "another's proof", "the disk", "its own account"])
def test_a_sites_token_key_deletes_no_server(wide, has, ahead, entry):
    """The thief has no live token of the owner's, which it could simply have used."""
    owner, thief = wide.tenant, wide.new_tenant("thief")
    server_id = owner.boot(1, entry)
    wide.world.run_for(5)
    if has == "its own account":
        seen = FAR_AHEAD if ahead else claims_of(owner).project_sequence
        scope = {"project_id": owner.project_id, "project_sequence": seen, "versions": None}
        client = forged(wide, STOLEN, thief, **scope)
    else:
        proof = {
            "no proof": None,
            "another's proof": claims_of(thief).proof,
            "the disk": proof_from_the_disk(wide, owner),
        }[has]
        seen = FAR_AHEAD if ahead else claims_of(owner).user_sequence
        client = forged(wide, STOLEN, owner, proof=proof, user_sequence=seen)
    client.at(entry).destroy(server_id).expect(401)
    owner.show(server_id).expect(200)


@pytest.mark.parametrize("has", ["no proof", "a member's login", "the admin's login as a member"])
def test_one_region_nodes_key_makes_no_admin(wide, has):
    admin, tenant = wide.admin, wide.tenant
    admin.put(f"{V3}/projects/{tenant.project_id}/users/{admin.user_id}/roles/member").expect(204)
    as_admin = {"role": "admin", "elevated": True}
    if has == "no proof":
        client = forged(wide, "region-02", admin, proof=None)
    elif has == "a member's login":
        client = forged(wide, "region-02", tenant, **as_admin)
    else:
        member = admin.login("admin", PASSWORD, "demo")
        client = forged(wide, "region-02", member, project_id=admin.project_id, **as_admin)
    client.get(f"{V3}/users").expect(401)


def test_a_key_and_a_live_token_make_nothing_wider_or_longer(wide):
    tenant, other = wide.tenant, wide.new_tenant("other")
    role = f"{V3}/projects/{other.project_id}/users/{tenant.user_id}/roles/member"
    wide.admin.put(role).expect(204)
    job, child = credential_login(tenant, roles=[{"name": "reader"}])(), exchange(tenant, "demo")
    child = tenant.logged_in(child.expect(201))
    for client in (job, child):
        claims = claims_of(client)
        forged(wide, STOLEN, client).get(FLAVORS).expect(200)
        for changes in (
            {"expires_at_s": claims.proof.ends_s + 1},
            {"proof": replace(claims.proof, last_tick=claims.proof.last_tick + 1)},
            {"proof": replace(claims.proof, home_sequence=FAR_AHEAD)},
            {"audit_ids": ("not-revoked",)},
            {"user_sequence": FAR_AHEAD},
        ):
            forged(wide, STOLEN, client, **changes).get(FLAVORS).expect(401)
    for changes in ({"role": "member"}, {"credential_id": None}, {"project_id": other.project_id}):
        forged(wide, STOLEN, job, **changes).get(FLAVORS).expect(401)


@pytest.mark.parametrize("loses", ["its role", "its project"])
def test_a_sequence_from_the_future_outlasts_no_loss_of_access(wide, loses):
    tenant, project = wide.tenant, f"{V3}/projects/{wide.tenant.project_id}"
    client = forged(wide, STOLEN, tenant, project_sequence=FAR_AHEAD, versions=None)
    client.get(FLAVORS).expect(200)
    if loses == "its role":
        wide.admin.delete(f"{project}/users/{tenant.user_id}/roles/member").expect(204)
    else:
        wide.admin.request("PATCH", project, {"project": {"enabled": False}}).expect(200)
    client.get(FLAVORS).expect(401)


def test_the_doctor_finds_rights_that_a_site_made_up(wide):
    tenant = wide.new_tenant("small", cores=2)
    tenant.at(STOLEN).boot(1, STOLEN)
    homes, forge = wide.leader(STOLEN).program.homes, Procedure("forge", None, None)

    def overspent():
        found = wide.operator.run(diagnose(wide.operator.program, list(wide.groups.values())))
        return [trouble.subject for trouble in found.troubles if trouble.kind == "overspent"]

    def pay_itself(tx, _):
        rights = tx.get(Rights, tenant.project_id)
        tx.put(replace(rights, traded=rights.traded + Size(100, 100, 102_400)))

    homes.serve_write(forge, pay_itself, homes.rpc.own_group)
    wide.leader(STOLEN).run(homes.write(STOLEN, forge, None))
    tenant.at(STOLEN).boot(1, STOLEN)
    wide.world.run_for(10)
    assert not overspent()
    tenant.at("site-001").boot(2, "site-001")
    assert overspent() == [tenant.project_id]
