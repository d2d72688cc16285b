"""What a large fleet's way through the regions' doors costs a launch, in the simulator.

    python -m experiments.far_detour --sites 40 --regions 10 --seconds 40 --seed 1

A small fleet is made to link as a large one does, with 1% loss. Computing is free
(journal/design/fewer-links.md).
"""

import argparse
import re
from collections import defaultdict
from unittest.mock import patch

from simulation.fleet import Fleet, Layout
from simulation.world import World
from simulation.world.network import End, Weather
from skerry.net import mesh

# A site's most peers, and whether datagrams pass.
VARIANTS = {"joined": (10**6, True), "doors": (0, True), "doors, no UDP": (0, False)}
TENANTS, SITES_A_TENANT, LAUNCHES_PER_S, MEAN_LIFE_S = 10, 6, 30, 4
# Of a tenant's mean use. It is tight, so that many launches wait for rights.
HEADROOM, FAR_SHARE = 2.5, 0.3
LOSSY, CLEAR = Weather(retransmit=0.01), Weather()
transmit = End._transmit


def transmit_losing_only_on_the_wan(end: End, frame: bytes | None) -> None:
    internet = end.owner.internet
    weather = internet.weather
    internet.weather = CLEAR if end.peer.site in ("", end.owner.identity.site) else weather
    transmit(end, frame)
    internet.weather = weather


def measure(options: argparse.Namespace, has_udp: bool) -> dict[str, list[float]]:
    times = defaultdict(list)
    with World(options.seed) as world:
        layout = Layout(options.sites, options.regions, hosts=4, geography=options.seed)
        fleet, chance = Fleet(world, layout).start(), world.random_for("load")
        sites = list(fleet.sites)
        world.internet.sites_without_udp = set() if has_udp else set(sites)
        limit = round(HEADROOM * LAUNCHES_PER_S * MEAN_LIFE_S / TENANTS)
        tenants = [
            (fleet.new_tenant(f"t{n}", instances=limit, cores=limit), sites_of)
            for n in range(TENANTS)
            for sites_of in [chance.sample(sites, min(SITES_A_TENANT, len(sites)))]
        ]
        world.run_for(options.settle)
        world.internet.weather = LOSSY
        timed_from = world.now + options.seconds / 4

        def launch(tenant, site: str, entry: str, life_s: float) -> None:
            def note(call) -> None:
                reply, took_ms = call.result(), 1000 * (call.ended_at - call.began_at)
                if reply.status == 202:
                    world.after(life_s, tenant.at(site).begin_destroy, reply.id)
                if call.began_at < timed_from:
                    return
                rights = re.search(r"rights;dur=([\d.]+)", reply.headers.get("server-timing", ""))
                if reply.status != 202:
                    times[f"refused with {reply.status}"].append(took_ms)
                elif entry != site:
                    times["through another site"].append(took_ms)
                else:
                    times["at its own site"].append(took_ms)
                    if rights and float(rights[1]):
                        times["at its own site, after a wait for rights"].append(took_ms)

            tenant.at(entry).begin_launch(1, site).then(note)

        at_s = 0.0
        while (at_s := at_s + chance.expovariate(LAUNCHES_PER_S)) < 1.25 * options.seconds:
            tenant, own = chance.choice(tenants)
            site = chance.choice(sites if chance.random() < 0.02 else own)
            entry = chance.choice(sites) if chance.random() < FAR_SHARE else site
            world.after(at_s, launch, tenant, site, entry, chance.expovariate(1 / MEAN_LIFE_S))
        world.run_for(at_s + 3)
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {
        "sites": 40,
        "regions": 10,
        "seconds": 40,
        "settle": 20,
        "seed": 1,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=list(VARIANTS))
    options = parser.parse_args()
    End._transmit = transmit_losing_only_on_the_wan
    print("| Links | Launches | Count | Mean ms | p50 | p90 | p99 |")
    for variant in options.variants:
        peers, has_udp = VARIANTS[variant]
        with patch.object(mesh, "MAX_PEERS", peers):
            for kind, times in sorted(measure(options, has_udp).items()):
                ranked = sorted(times)
                cells = (
                    sum(times) / len(times),
                    *(ranked[len(times) * p // 100] for p in (50, 90, 99)),
                )
                print(f"| {variant} | {kind} | {len(times)} |", *(f"{ms:.0f} |" for ms in cells))


if __name__ == "__main__":
    main()
