"""What the map of idle rights costs a site, and how old its news is, in fleets of several sizes.

It runs the real announcers at the fleet's whole rate of changes, and one site hears them all. The
time to spread comes from the real gossip of every site, with fewer bulletins and no network.

    PYTHONPATH=. python experiments/quota/map_costs.py
"""

import argparse
import asyncio
import time
from itertools import accumulate
from random import Random
from statistics import fmean, quantiles
from types import SimpleNamespace

from fleet import Fleet

from simulation import fleet as simulated
from simulation.world import World
from skerry.lab.bench.family import draw_geography
from skerry.lab.bench.workload import pick, zipf
from skerry.models.size import Size
from skerry.net.channel import encode
from skerry.net.topology import Topology
from skerry.quota.idle.announcer import Announcer, pause_after
from skerry.quota.idle.gossip import SETTLE_S, Gossip
from skerry.quota.idle.map import IdleMap, key_of
from skerry.quota.policy import Policy

ONE, EPOCH_S, STEP = Size(1, 2, 4096), 1_800_000_000, Policy().map_step


def announce(sites: int, options) -> dict[str, float]:
    chance, heard = Random(options.seed), IdleMap()
    announcers = [Announcer(number, IdleMap(), STEP) for number in range(sites)]
    heat = list(accumulate(chance.lognormvariate(0, 0.7) for _ in announcers))
    projects = list(accumulate(zipf(5000 if sites <= 300 else 50_000, 0.5)))
    free_at, since = [0.0] * sites, [{} for _ in announcers]
    sent, cpu_s, waits_s = 0, 0.0, []
    for tick in range(int(options.seconds / SETTLE_S)):
        now = tick * SETTLE_S
        for site, announcer in enumerate(announcers):
            if announcer.due and now >= free_at[site]:
                bulletin, began = announcer.bulletin(EPOCH_S + now), time.thread_time()
                heard.hear(bulletin)
                cpu_s, sent = cpu_s + time.thread_time() - began, sent + len(encode(bulletin))
                free_at[site] = now + pause_after(bulletin, sites)
                waits_s += [
                    now - since[site].pop(key) for key in since[site].keys() - announcer.due.keys()
                ]
        for _ in range(int(options.changes * SETTLE_S)):
            site, project = pick(range(sites), heat, chance), str(pick(projects, projects, chance))
            announcers[site].note(project, ONE * 4 ** chance.randrange(8))
            since[site].setdefault(key_of(project), now)
    waits_s += [options.seconds - at for waiting in since for at in waiting.values()]
    return {
        "kB/s heard": sent / options.seconds / 1000,
        "CPU ms/s to hear": 1000 * cpu_s / options.seconds,
        "s to announce, mean": fmean(waits_s),
        "p95": quantiles(waits_s, n=20)[-1],
    }


async def spread(topology: Topology, runtime, chance: Random) -> dict[str, float]:
    handlers, gossips = {}, {}

    def join(name: str) -> None:
        async def call_group(site, method, request, *_):
            await asyncio.sleep((20 + topology.distance_ms(name, site)) / 1000)
            return await handlers[site, method.name](SimpleNamespace(name=name), request)

        def serve(method, handler, _allow):
            handlers[name, method.name] = handler

        rpc = SimpleNamespace(serve=serve, call_group=call_group)
        homes = SimpleNamespace(group=name, runtime=runtime, topology=topology, rpc=rpc)
        homes.while_leading = lambda work: runtime.spawn(work(), "lead")
        gossips[name] = Gossip(homes, STEP)

    for site in topology.sites():
        join(site.name)
    everyone, awaited, took_s = list(gossips.values()), [], []
    for tick in range(300):
        await asyncio.sleep(0.2)
        chance.choice(everyone).announce(str(tick), ONE)
        awaited += [(tick, chance.choice(everyone)) for _ in range(10 * (50 < tick < 120))]
        for pair in [(t, gossip) for t, gossip in awaited if gossip.map.holders(key_of(str(t)))]:
            took_s.append(0.2 * (tick - pair[0]) - SETTLE_S)
            awaited.remove(pair)
    assert not awaited
    return {"s to spread, mean": fmean(took_s), "longest": max(took_s)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", nargs="+", type=int, default=[300, 1000, 5000])
    parser.add_argument("--changes", type=float, default=1000, help="a second, in the whole fleet")
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    for sites in options.sites:
        with World(seed=options.seed) as world:
            process = simulated.Fleet(world, simulated.Layout(3, 1)).start().operator
            topology = Topology(Fleet(draw_geography(sites, options.seed)).groups)
            times = process.run(spread(topology, process.runtime, Random(options.seed)), 100)
        row = announce(sites, options) | times
        print(f"{sites} sites:", "; ".join(f"{name} {value:.1f}" for name, value in row.items()))


if __name__ == "__main__":
    main()
