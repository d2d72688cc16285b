"""What a region of 0.6.0 may have left half done when it was upgraded."""

from collections.abc import Iterable
from functools import partial

from msgspec import Struct

from skerry.directory import log
from skerry.directory.placement import home_of
from skerry.mapper import Homes, Reader, Record, model
from skerry.mapper.ages import some_of
from skerry.models.directory import Tick
from skerry.net.topology import Topology


@model("vouch_check", home="region", key=("origin",))
class VouchCheck(Record, kw_only=True, frozen=True):
    """While it was open, the region was asking the fleet whether a vouch had been mistaken."""

    origin: int
    term: int
    restored_at: int
    sequence: int
    written: int
    is_open: bool


class Gap(Struct, frozen=True):
    sites: tuple[str, ...]


@model("directory_gaps", home="any", key=("origin",))
class Gaps(Record, kw_only=True, frozen=True):
    """The sites that a restore did without, and that may hold confirmed changes which it lost."""

    origin: int
    sequence: int
    gaps: tuple[Gap, ...]


def unfinished_restore(region: str, sites: list[str]) -> str:
    return (
        f"0.6.0 restored {region} without {some_of(sites)}, and only that release can take back "
        "what was confirmed there. With 0.6.0, wait for those sites to return, or run `skerry "
        f"group take-back {region} --give-up SITE`. Then upgrade."
    )


def stranded_sites(topology: Topology, copies: Iterable[Gaps | None]) -> list[str]:
    """Those that the latest of these copies of one region's gaps still awaits."""
    latest = max(filter(None, copies), key=lambda held: held.sequence, default=None)
    awaited = {site for gap in latest.gaps for site in gap.sites} if latest else ()
    return [site.name for site in topology.sites() if site.name in awaited]


def has_outlived_old_endpoints(reader: Reader, topology: Topology, origin: int) -> bool:
    """One of 0.6.0 confirmed a change that only its own site held. Ticks begin after them."""
    ticks = (tick for tick in reader.query(Tick) if home_of(topology, tick.id).number == origin)
    settled = log.position(reader, origin).settled
    return bool(topology.slots.moves) or any(tick.sequence <= settled for tick in ticks)


def migrate_region(homes: Homes) -> None:
    homes.while_leading(partial(_migrate, homes, homes.topology.group(homes.group).number))


async def _migrate(homes: Homes, origin: int) -> None:
    local = homes.local
    check, held = local.get(VouchCheck, origin), local.get(Gaps, origin)
    # If it has gone back since, its search for its changes names those sites (`taking_back.py`).
    is_of_this_epoch = held and held.revision > local.restored_at
    if is_of_this_epoch and (sites := stranded_sites(homes.topology, [held])):
        return homes.replica.withdraw(unfinished_restore(homes.group, sites))
    if check and check.is_open and check.restored_at == local.restored_at:
        homes.replica.admit_loss("an earlier release had yet to check a vouch")
