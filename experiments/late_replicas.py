"""What a launch's tail gains if its commit goes on sooner without a late replica, in the simulator.

    python -m experiments.late_replicas --seconds 60 --stops-ms 10 30 100

Each node of one site is stopped for a fifth of the time, as a machine's host would stop it: by
itself, or all three together. See journal/design/late-replicas.md.
"""

import argparse
from itertools import product
from unittest.mock import patch

from simulation.fleet import Fleet, Layout
from simulation.world import World
from skerry.store import timing
from tests.overload.loads import steadily, took_s

SITE, STOPPED_SHARE, LAUNCHES_PER_S = "site-001", 0.2, 20
WAYS = {
    "50 ms": {},
    "5 ms": {"laggard_s": 0.005},
    "a majority": {"awaits_all": False},
}


def keep_stopping(world, nodes, stop_s):
    chance = world.random_for(f"stops of {nodes[0].name}")

    def step(is_stopping):
        for node in nodes:
            node.pause() if is_stopping else node.resume()
        mean_s = stop_s if is_stopping else stop_s * (1 - STOPPED_SHARE) / STOPPED_SHARE
        world.after(chance.expovariate(1 / mean_s), step, not is_stopping)

    step(is_stopping=False)


def measure(seed, seconds, stop_s, who, changes):
    paced = timing.SITE._replace(**changes)
    with patch.object(timing.Timing, "_replace", lambda *_, **__: paced), World(seed) as world:
        fleet = Fleet(
            world,
            Layout(sites=1, hosts=8, host_vcpus=4096, host_ram_mb=1 << 24, host_disk_gb=1 << 20),
        ).start()
        tenant = fleet.new_tenant("web", instances=-1, cores=-1, ram=-1)
        tenant.boot(site=SITE)
        world.run_for(15)
        nodes, followers = fleet.nodes(SITE), fleet.followers(SITE)
        stopped = {"each": [[n] for n in nodes], "together": [nodes], "a follower": [followers[:1]]}
        for some in stopped[who]:
            keep_stopping(world, some, stop_s)
        clients = [tenant.at(node) for node in nodes]
        calls = steadily(world, LAUNCHES_PER_S, seconds, lambda c: c.choice(clients).begin_launch())
        whole = 0
        for _ in range(seconds):
            world.run_for(1)
            whole += len(nodes[0].program.homes.replica.status().in_sync or ()) == len(nodes)
        world.run_until(lambda: all(call.done for call in calls))
        assert {call.result().status for call in calls} == {202}
        return [1000 * took_s(calls, percentile) for percentile in (50, 90, 99)], whole / seconds


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--stops-ms", type=float, nargs="+", default=[10, 30, 100])
    parser.add_argument("--who", nargs="+", default=["each", "together", "a follower"])
    parser.add_argument("--seed", type=int, default=1)
    given = parser.parse_args()
    for who, stop_ms, way in product(given.who, given.stops_ms, WAYS):
        took_ms, whole = measure(given.seed, given.seconds, stop_ms / 1000, who, WAYS[way])
        times = "; ".join(f"{ms:.0f}" for ms in took_ms)
        print(
            f"{who}, {stop_ms:g} ms, waits {way}: {times} ms; all in sync {whole:.0%}", flush=True
        )
