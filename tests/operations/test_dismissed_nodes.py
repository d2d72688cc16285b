"""A node that is no longer a member, and keeps running, does not serve its frozen directory."""

import pytest

from simulation.fleet import COMPUTE, Fleet, Layout
from simulation.fleet.desk import Desk
from simulation.fleet.fleet import PASSWORD
from skerry.operator.install.inventory import Machine
from skerry.operator.repair import removal, replicas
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


def test_hosts_leave_a_leader_that_is_revoked(make_office):
    office = make_office(sites=2)
    leader, agent = office.fleet.leader(SITE), office.fleet.agent(SITE).program._rpc
    office.run(removal.revoke, [office.desk.register.machine(leader.name)])
    office.world.run_for(1)
    assert not (agent.topology.admits(leader.identity) or agent.is_connected(leader.name))


def test_a_site_goes_on_when_a_node_and_its_witnesses_are_revoked_together(make_office):
    office = make_office(sites=2, hosts=4)
    fleet, server_id = office.fleet, office.fleet.tenant.boot(site=SITE)
    office.world.run_for(3)
    leader, revoked = fleet.leader(SITE), (fleet.followers(SITE)[0], fleet.agent(SITE))
    with office.desk.register.transaction():
        office.desk.enrolled(Machine(revoked[1].name, "agent", SITE))
    assert leader.program.homes.replica.status().witnesses
    office.run(removal.revoke, [office.desk.register.machine(each.name) for each in revoked])
    renamed = {"server": {"name": "renamed"}}
    fleet.tenant.at(leader).put(f"{COMPUTE}/servers/{server_id}", renamed).expect(200)
