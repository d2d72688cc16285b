"""The fleet overview through regions, against one call from the endpoint to every site."""

import argparse
import asyncio
from pathlib import Path

from simulation.fleet import Fleet, Layout
from simulation.world import World
from skerry.monitoring.doctor import diagnose
from skerry.monitoring.overview import GROUP_TIMEOUT_S
from skerry.monitoring.reports import Ask, ask_group

LOOKS = 4
LOOK_EVERY_S = 2.0


def compare(fleet: Fleet, case: str, sites: tuple[str, str]) -> None:
    def through_regions() -> int:
        seen = fleet.admin.at(sites[0]).get("/fleet/v1").expect(200).json["sites"]
        return sum(site["state"] in ("ok", "degraded") for site in seen)

    async def ask_every_site() -> int:
        homes, ask = fleet.endpoint(sites[1]).program.homes, Ask(fleet.admin.token)
        asked = (ask_group(homes, site, ask, GROUP_TIMEOUT_S) for site in fleet.sites)
        answers = await asyncio.gather(*asked, return_exceptions=True)
        return sum(not isinstance(answer, Exception) for answer in answers)

    ways = {
        "through regions": through_regions,
        "every site": lambda: fleet.endpoint(sites[1]).run(ask_every_site()),
    }
    for site, (way, look) in zip(sites, ways.items(), strict=True):
        counts = fleet.endpoint(site).runtime.counts
        opened, results = counts["connections_opened"], []
        for _ in range(LOOKS):
            began = fleet.world.now
            heard = look()
            results.append(f"{fleet.world.now - began:.2f} s ({heard})")
            fleet.world.run_for(LOOK_EVERY_S)
        opened = counts["connections_opened"] - opened
        print(f"{case}, {way}: {', '.join(results)}; {opened} new connections", flush=True)

    began = fleet.world.now
    groups = list(fleet.groups.values())
    diagnosis = fleet.operator.run(diagnose(fleet.operator.program, groups))
    took_s = fleet.world.now - began
    print(f"{case}, doctor: {took_s:.1f} s, {len(diagnosis.troubles)} problems", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=300)
    parser.add_argument("--save", type=Path, help="write the last overview's JSON here")
    options = parser.parse_args()
    with World(seed=1) as world:
        layout = Layout(sites=options.sites, regions=max(1, options.sites // 20))
        fleet = Fleet(world, layout).start()
        world.run_for(3)
        compare(fleet, "all well", ("site-005", "site-006"))
        fleet.cut(*fleet.sites[9::20])
        world.run_for(7)
        compare(fleet, "5% cut", ("site-007", "site-008"))
        if options.save:
            options.save.write_bytes(fleet.admin.get("/fleet/v1").body)


if __name__ == "__main__":
    main()
