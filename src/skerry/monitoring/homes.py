"""What the doctor says about the regions as homes: lost ones, stalled moves and uneven shares."""

from collections.abc import Collection, Iterator, Mapping

from skerry.directory.moves.heir import Standing
from skerry.monitoring.troubles import Trouble
from skerry.net.slots import Slots
from skerry.net.topology import Topology


def home_troubles(
    topology: Topology, standings: Mapping[str, Standing], silent: Collection[str]
) -> Iterator[Trouble]:
    regions = topology.possible_homes()
    # Only all the regions together can say that a restore has undone a move.
    known = [] if all(region.name in standings for region in regions) else topology.slots.moves
    moves = {*known, *(move for each in standings.values() for move in each.moves)}
    table = Slots(topology.slots.founders, moves)
    for home in filter(None, map(topology.find, sorted(table.homes()))):
        for name in standings if home.retired else ():
            message = f"A restore has given projects and users back to the retired {home.name}."
            yield Trouble("critical", "rehoming", name, message)
    for site in topology.sites():
        if (region := topology.find(site.region)) and region.retired:
            yield Trouble(
                "critical", "no_region", site.name, f"It is in the retired {region.name}."
            )
    for name in (region.name for region in regions):
        held = len(table.of(name))
        if any(name in each.fenced for each in standings.values()):
            message = "It was declared lost, and is not retired yet."
            yield Trouble("critical", "rehoming", name, message)
        elif name in silent and held and standings:
            message = f"It is the home of {held / table.count:.0%} of all projects and users."
            yield Trouble("critical", "home_down", name, message)
        elif name in standings and not held:
            yield Trouble("warning", "no_share", name, "It is the home of no project or user.")
        for heir, slots in table.leaving(name).items():
            cause = standings[heir].obstacle if heir in standings else ""
            message = f"{len(slots)} of its slots take no change until {heir} has them. {cause}"
            yield Trouble("critical", "moving", name, message.strip())
