"""One site gets several times the launches and status calls that its cores can serve.

A simulated request costs much even when it is refused, so only real processes show the rates.
"""

import pytest

from simulation.fleet import COMPUTE
from simulation.world.cores import CallMeter
from skerry.api.porter import NEW_FOR_S
from tests.overload.loads import refused, share, since, steadily, took_s

SITE, CALL_S = "site-001", 10e-6
# What it serves in full, with eight status calls for each launch.
LAUNCHES_PER_S, TIMES, SECONDS = 60, 5, 8


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_launches_keep_their_share_and_the_site_recovers(make_fleet, seed):
    fleet = make_fleet(seed, sites=1, hosts=40, host_vcpus=64, host_ram_mb=1 << 20)
    world, nodes = fleet.world, fleet.nodes(SITE)
    tenants = [fleet.new_tenant(name, instances=-1, cores=-1, ram=-1) for name in "abcd"]
    paths = {tenant: f"{COMPUTE}/servers/{tenant.boot()}" for tenant in tenants}
    world.run_for(NEW_FOR_S)
    for node in nodes:
        node.run_on(CallMeter(CALL_S, world.random_for(node.name)))

    def load(times):
        def launch(chance):
            return chance.choice(tenants).at(chance.choice(nodes)).begin_launch(1, SITE)

        def read(chance):
            tenant = chance.choice(tenants)
            return tenant.at(chance.choice(nodes)).begin("GET", paths[tenant])

        began, rate = world.now, times * LAUNCHES_PER_S
        calls = steadily(world, rate, SECONDS, launch), steadily(world, 8 * rate, SECONDS, read)
        world.run_for(SECONDS)
        return [since(each, began + SECONDS / 2) for each in calls]

    before, (launches, reads), after = load(1), load(TIMES), load(0.5)
    assert refused(launches) and refused(reads)
    assert share(launches, 202) > share(reads, 200) / 2 and share(launches, 202, 429) == 1
    assert took_s(refused(launches + reads), 50) < 1
    assert all(share(calls, 200, 202) == 1 for calls in (*before, *after))
