"""A node that is no longer a member, and keeps running, does not serve its frozen directory."""

import pytest

from simulation.fleet import COMPUTE, Fleet, Layout
from simulation.fleet.desk import Desk
from simulation.fleet.fleet import PASSWORD
from skerry.node.repair import removal, replicas
from tests.operations.simulated import Office

SITE = "site-002"


@pytest.mark.parametrize("how", ["removed", "revoked"])
def test_it_refuses_a_user_who_is_deleted_afterwards(world, how):
    fleet = Fleet(world, Layout(replicas=5))
    with Desk.opened(fleet, on_restore=None) as desk:
        office = Office(fleet, desk)
        node = fleet.followers(SITE)[0]
        if how == "removed":
            office.run(replicas.remove, node.name)
        else:
            office.run(removal.revoke, [desk.register.machine(node.name)])
        fleet.admin.delete(f"/identity/v3/users/{fleet.tenant.user_id}").expect(204)
        world.run_for(5)
        user = fleet.tenant.at(node)
        asked = [user.begin("GET", f"{COMPUTE}/{path}") for path in ("flavors", "servers")]
        asked.append(user.begin_login("demo", PASSWORD, "demo"))
        assert {pending.result().status for pending in asked} <= {401, 503}
