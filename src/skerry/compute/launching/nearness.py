"""Which sites lie within a round trip of another, and how many servers of a flavor fit at each."""

import asyncio
from collections.abc import Sequence

from msgspec import Struct

from skerry.compute.launching.canvass import Canvass, Question, Room
from skerry.mapper import Homes
from skerry.models.directory import Project
from skerry.net.topology import Topology

# So many of the nearest sites are asked directly. Their regions speak for the others.
NEAR_SITES = 7


class SiteRoom(Struct, frozen=True):
    name: str
    region: str
    round_trip_ms: float | None
    # None if the site did not answer, or was not asked.
    fits: int | None


def project_sites(homes: Homes, project_id: str) -> list[str]:
    """Those that an admin has named for it, and that serve. With none, every site is its own."""
    project = homes.local.get(Project, project_id)
    if not (project and project.sites):
        return []
    served = {site.name for site in homes.topology.served_sites()}
    return [name for name in project.sites if name in served]


def first_choices(own: list[str], hinted: Sequence[str]) -> list[str]:
    """A project that has its own sites takes no hint at another."""
    return list(dict.fromkeys([*filter(own.__contains__, hinted), *own] if own else hinted))


def sites_near(topology: Topology, origin: str, within_ms: float | None) -> list[str]:
    """The nearest first. One whose round trip is not known is within no bound."""
    names = sorted(
        (site.name for site in topology.served_sites()),
        key=lambda name: topology.round_trip_ms(origin, name),
    )
    if within_ms is None:
        return names
    known = ((name, _known_round_trip_ms(topology, origin, name)) for name in names)
    return [name for name, ms in known if ms is not None and ms <= within_ms]


async def room_near(
    homes: Homes,
    sites: Canvass,
    regions: Canvass,
    origin: str,
    names: list[str],
    question: Question | None,
) -> list[SiteRoom]:
    """This site is always asked directly, so that it shows its own room during a cut."""
    topology, room = homes.topology, Room()
    if question is not None:
        direct = names if len(names) <= NEAR_SITES else [n for n in names if n == homes.site]
        far = dict.fromkeys(topology.group(name).region for name in names if name not in direct)
        asked = [sites.ask(name, question) for name in direct]
        asked += [regions.ask(region, question) for region in far]
        for answer in asked:
            room |= await asyncio.shield(answer)
    return [
        SiteRoom(
            name,
            topology.group(name).region,
            _known_round_trip_ms(topology, origin, name),
            room.get(name),
        )
        for name in names
    ]


def _known_round_trip_ms(topology: Topology, one: str, other: str) -> float | None:
    is_known = one == other or (topology.group(one).position and topology.group(other).position)
    return round(topology.round_trip_ms(one, other), 1) if is_known else None
