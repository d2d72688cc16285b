from simulation.fleet import COMPUTE
from simulation.fleet.desk import Desk
from simulation.fleet.fleet import Fleet
from simulation.fleet.layout import Layout, member
from skerry.operator.install.inventory import Machine
from skerry.operator.repair import replicas

REGION, ADDED = "region-01", "region-01/node-4"


def test_a_site_that_was_cut_while_its_region_took_a_new_node_for_leader_catches_up(world):
    fleet = Fleet(world, Layout(sites=4))
    with Desk.opened(fleet, on_restore=None) as desk:
        run, crew = fleet.start().operator.run, desk.crew(print)
        fleet.cut("site-004")
        world.run_for(10)
        run(replicas.add(crew, Machine(ADDED, "region", "site-001", member(ADDED, "").lan)))
        desk.enrol(crew, ADDED).start()
        run(replicas.promote(crew, ADDED))
        run(crew.publish())
        run(replicas.hand_over(crew, REGION, ADDED))
        flavor = {"id": "7", "name": "later", "vcpus": 1, "ram": 1, "disk": 1}
        fleet.admin.post(f"{COMPUTE}/flavors", {"flavor": flavor}).expect(200)

        fleet.heal()
        world.run_for(10)
        assert b"later" in fleet.admin.at("site-004").get(f"{COMPUTE}/flavors").expect(200).body
