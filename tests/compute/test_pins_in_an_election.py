"""Losing a region's leader costs an affinity group's first launch time, and no refusal."""

from simulation.fleet.client import COMPUTE


def test_a_first_member_waits_for_its_region_to_replace_a_deaf_leader(fleet):
    tenant, world = fleet.tenant.at("site-001"), fleet.world
    body = {"server_group": {"name": "together", "policy": "affinity"}}
    for _ in range(6):
        group = tenant.post(f"{COMPUTE}/os-server-groups", body).json["server_group"]["id"]
        world.internet.block(world.processes, [fleet.leader("region-01").name])
        tenant.launch(group=group).expect(202)
        fleet.heal()
        world.run_for(10)
