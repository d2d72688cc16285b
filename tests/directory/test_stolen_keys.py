"""How far a thief gets with what is in one cabinet, before anybody has revoked it."""

import pytest

from skerry.directory import claims as token_format
from skerry.mapper import Procedure, replace
from skerry.models.directory import User
from skerry.models.quota import Rights
from skerry.models.size import Size
from tests.directory.test_trust import forged

STOLEN = "site-004"


@pytest.mark.xfail(strict=True, reason="One site's token key acts as any tenant at every site")
def test_a_sites_token_key_deletes_no_server_elsewhere(wide):
    server_id = wide.tenant.boot(1, "site-001")
    forged(wide, STOLEN, wide.tenant).destroy(server_id).expect(401, 403)


@pytest.mark.xfail(strict=True, reason="The key of one node of a region is an admin's everywhere")
def test_one_region_nodes_key_makes_no_admin(wide):
    node = wide.followers("region-02")[0]
    claims = replace(token_format.parse(wide.admin.token).claims, signer=node.name)
    token = node.program.tokens.sign(claims)
    wide.anonymous.get("/identity/v3/users", {"X-Auth-Token": token}).expect(401, 403)


@pytest.mark.xfail(strict=True, reason="Every site holds the admin's password hash")
def test_a_sites_copy_lets_nobody_guess_at_the_admins_password(wide):
    wide.world.run_for(5)
    node = wide.leader(STOLEN)
    admin = node.program.homes.local.get(User, wide.admin.user_id)
    assert admin.password is None


@pytest.mark.xfail(strict=True, reason="Whoever controls one site can forge any project's quota")
def test_rights_that_a_site_makes_up_launch_nothing_elsewhere(wide):
    tenant = wide.new_tenant("small", cores=2)
    tenant.at(STOLEN).boot(1, STOLEN)
    homes, forge = wide.leader(STOLEN).program.homes, Procedure("forge", None, None)

    def pay_itself(tx, _):
        rights = tx.get(Rights, tenant.project_id)
        tx.put(replace(rights, traded=rights.traded + Size(100, 100, 102_400)))

    homes.serve_write(forge, pay_itself, homes.rpc.own_group)
    wide.leader(STOLEN).run(homes.write(STOLEN, forge, None))
    tenant.at(STOLEN).boot(1, STOLEN)
    wide.world.run_for(10)
    tenant.at("site-001").launch(2, "site-001").expect(403)
