"""A busy site loses its leader, and the other two have room for all of its clients."""

from collections import Counter
from itertools import count

import pytest

from simulation.fleet import COMPUTE
from simulation.world.cores import CallMeter
from skerry.runtime.charges import Charges, Ticket
from tests.overload.loads import steadily

SITE, LAUNCHES_PER_S, SECONDS = "site-001", 60, 14
FREEZE_AT_S, KILL_AT_S = 2.0, 3.2


@pytest.mark.parametrize("is_short_handed", [False, True])
def test_a_full_core_paces_a_large_project_only_while_its_group_is_whole(is_short_handed):
    charges = Charges(count(0, 0.03).__next__, Counter())
    charges.is_short_handed = lambda: is_short_handed
    for _ in range(50):
        charges.charge(Ticket("large", False, 0.0), 0.034)
        charges.charge(None, 0.028)
    assert charges.is_dear("large", share=2) != is_short_handed


@pytest.mark.slow
@pytest.mark.parametrize("call_s", [8e-6, 9.5e-6])
@pytest.mark.parametrize("seed", range(2))
def test_nobody_is_refused(make_fleet, seed, call_s):
    fleet = make_fleet(seed, sites=1, hosts=40)
    world, leader, others = fleet.world, fleet.leader(SITE), fleet.followers(SITE)
    tenants = [fleet.new_tenant(name, instances=-1, cores=-1, ram=-1) for name in "abcd"]
    paths = {tenant: f"{COMPUTE}/servers/{tenant.boot()}" for tenant in tenants}
    for node in fleet.nodes(SITE):
        node.run_on(CallMeter(call_s, world.random_for(node.name)))
    deletes = []

    def any_tenant(chance):
        return chance.choices(tenants, [12, 6, 4, 3])[0]

    def launch(chance):
        client = any_tenant(chance).at(chance.choice(others))

        def delete(made):
            if made.result().status == 202:
                deletes.append(client.begin_destroy(made.result().id))

        call = client.begin_launch(1, SITE)
        call.then(lambda made: world.after(chance.expovariate(1), delete, made))
        return call

    def read(chance):
        return (tenant := any_tenant(chance)).at(chance.choice(others)).begin("GET", paths[tenant])

    launches = steadily(world, LAUNCHES_PER_S, SECONDS, launch)
    reads = steadily(world, 4 * LAUNCHES_PER_S, SECONDS, read)
    world.after(FREEZE_AT_S, leader.pause)
    world.after(KILL_AT_S, leader.kill)
    world.run_for(SECONDS - 3)
    before_s = [node.loop.core_time.ran_s for node in others]
    world.run_for(3)
    busy = max(n.loop.core_time.ran_s - s for n, s in zip(others, before_s, strict=True)) / 3
    world.run_for(10)
    assert 0.6 < busy < 0.97
    assert all(call.result().status < 300 for call in launches + reads + deletes)
