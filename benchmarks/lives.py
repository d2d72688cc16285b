"""What a server's life (launch, report, delete, report) costs a busy site's leader.

    python -m benchmarks.lives [--per-s 2000] [--agent-a-host] [--profile]

The fleet is the production code in the simulator, where work takes the CPU time that it really
used; sockets, TLS and disks are left out. Calls enter at a follower, as they do at an API worker.
"""

import argparse
import cProfile
import gc
import pstats
from functools import partial

from benchmarks.cpu_meter import CpuMeter
from benchmarks.floods import is_served, p99_ms
from simulation.fleet import Fleet, Layout
from simulation.world import World
from skerry.agent.agent import Agent
from skerry.agent.fake import FakeHypervisor, Faults
from skerry.agent.identity import DirectoryIdentity
from skerry.net.rpc import Rpc
from skerry.net.topology import Identity, Topology
from tests.api.things import SITE

TENANTS = 50
LIFE_S = 0.5


def run(fleet, tenants, per_s, seconds, life_s=LIFE_S):
    world, followers, launches, deletes = fleet.world, fleet.followers(SITE), [], []

    def launch(number):
        tenant = tenants[number % len(tenants)].at(followers[number % len(followers)])
        launches.append(call := tenant.begin_launch(2, SITE, networks="auto"))
        world.after(life_s, lambda: deletes.append(tenant.begin_destroy(call.result().id)))

    for number in range(round(per_s * seconds)):
        world.after(number / per_s, launch, number)
    world.run_for(seconds + life_s + 0.2)
    assert len(deletes) == len(launches) and all(map(is_served, launches + deletes))
    return launches


def give_each_host_an_agent(fleet, with_disks=False):
    async def run_agent(spec, process):
        rpc = Rpc(process.runtime, process.network, Topology(fleet.groups.values()))
        # With no identity, as the site knows these hosts by the shared agent's directory.
        nameless = DirectoryIdentity(process.runtime, None)
        disk = process.disk if with_disks else None
        return Agent(rpc, FakeHypervisor([spec], None, Faults()), disk, nameless)

    fleet.agent(SITE).kill()
    for spec in fleet.layout.host_specs(SITE):
        fleet.world.add(Identity("agent", SITE, spec.name), partial(run_agent, spec)).start()
    fleet.wait_until_serving()


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--per-s", type=int, default=2000, help="lives a second")
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--agent-a-host", action="store_true", help="in place of one for the site")
    parser.add_argument("--boot-ms", type=int, default=0, help="that a guest takes to boot")
    parser.add_argument("--life-s", type=float, default=LIFE_S, help="from launch to delete")
    parser.add_argument("--profile", action="store_true", help="of the leader; work takes no time")
    options = parser.parse_args()
    hosts = {"hosts": 400, "host_vcpus": 144, "host_ram_mb": 589_824, "host_disk_gb": 4000}
    with World(seed=1) as world:
        gc.disable()
        fleet = Fleet(world, Layout(sites=1, boot_ms=options.boot_ms, **hosts)).start()
        if options.agent_a_host:
            give_each_host_an_agent(fleet, with_disks=True)
        limits = {"instances": 10**5, "cores": 10**6, "ram": 10**9}
        tenants = [fleet.new_tenant(f"tenant-{n}", **limits) for n in range(TENANTS)]
        run(fleet, tenants, options.per_s, 2)
        leader = fleet.leader(SITE)
        counts = leader.runtime.counts.copy()
        if options.profile:
            profile, wake = cProfile.Profile(), leader.loop.wake
            leader.loop.wake = lambda callback: profile.runcall(wake, callback)
            run(fleet, tenants, options.per_s, options.seconds, options.life_s)
            for order in ("cumulative", "tottime"):
                pstats.Stats(profile).strip_dirs().sort_stats(order).print_stats(60)
            return
        leader.run_on(CpuMeter())
        launches = run(fleet, tenants, options.per_s, options.seconds, options.life_s)
        syncs = leader.runtime.counts["store_syncs"] - counts["store_syncs"]
        print(
            f"{1e6 * leader.loop.core_time.ran_s / len(launches):.0f} us of the leader and "
            f"{syncs / len(launches):.2f} syncs a life; launch p99 {p99_ms(launches):.1f} ms"
        )


if __name__ == "__main__":
    main()
