"""A site's nodes each have a fiftieth of a core, and far more work than fits it."""

import pytest

from simulation.world.cores import CallMeter, Core
from tests.overload.loads import refused, share, steadily, took_s

SITE, CALL_S, RIVALS = "site-001", 2e-6, 50
LAUNCHES_PER_S, STARVED_S = 50, 20


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(1, 4))
def test_it_builds_no_queue_finishes_what_it_accepts_and_recovers(make_fleet, seed):
    fleet = make_fleet(seed, sites=1, hosts=40)
    world, nodes = fleet.world, fleet.nodes(SITE)
    tenant = fleet.new_tenant("web", instances=-1, cores=-1, ram=-1)
    old = [tenant.launch(1, SITE).expect(202).id for _ in range(400)]
    world.run_for(10)
    cores = [Core(world.timeline, CallMeter(CALL_S, world.random_for(n.name))) for n in nodes]
    for node, core in zip(nodes, cores, strict=True):
        core.runnable += RIVALS
        node.run_on(core)

    def launch(chance):
        return tenant.at(chance.choice(nodes)).begin_launch(1, SITE)

    def delete(chance):
        return tenant.at(chance.choice(nodes)).begin_destroy(old.pop())

    launches = steadily(world, LAUNCHES_PER_S, STARVED_S, launch)
    deletes = steadily(world, 15, STARVED_S, delete)
    world.run_for(STARVED_S)
    for core in cores:
        core.runnable -= RIVALS
    world.run_for(5)
    later = steadily(world, LAUNCHES_PER_S, 1, launch)
    world.run_for(3)
    assert refused(launches) and share(launches, 202)
    assert took_s(launches + deletes, 50) < 3
    assert share(later, 202) == 1
    for call in launches:
        if call.result().status == 202:
            tenant.wait_for(call.result().id, "ACTIVE", within_s=1)
    world.run_for(10)
    for node in nodes:
        assert node.runtime.strain.window.is_open and not node.runtime.strain.window.unfinished
