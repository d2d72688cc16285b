import pytest

from simulation.fleet.fleet import PASSWORD


@pytest.mark.parametrize("was_locked", [False, True])
def test_an_admins_lock_is_an_admins_whichever_project_the_token_is_for(fleet, was_locked):
    tenant, admin = fleet.tenant, fleet.admin
    role = f"/identity/v3/projects/{tenant.project_id}/users/{admin.user_id}/roles/admin"
    admin.put(role).expect(204)
    server_id = tenant.boot()
    if was_locked:
        tenant.act(server_id, "lock").expect(202)
    admin.login("admin", PASSWORD, "demo").act(server_id, "lock").expect(202)
    tenant.act(server_id, "unlock").expect(403)
    tenant.destroy(server_id).expect(409)
