"""A change is confirmed only once a restore of its home is sure to find it.

That takes half of the sites where the home's nodes stand, or else one other region. A restore waits
for most of those sites, and for every other region (`taking_back.py`).
"""

import asyncio
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress
from functools import partial

from skerry.directory.log import END, Cursor, confirm_own, position
from skerry.directory.nearby import abandon, few_of, first_answer
from skerry.directory.new_kinds import can_confirm
from skerry.directory.procedures import CONFIRM, CONFIRMED, COPY_NOW, POSITION, READ_LOG
from skerry.mapper import Homes
from skerry.mapper.ages import some_of
from skerry.models.directory import LogPosition, ReplacedEntry
from skerry.net.topology import Group, Topology
from skerry.runtime.errands import time_left
from skerry.runtime.errors import OTHER_VERSION, OutcomeUnknown, SkerryError

ASK_EVERY_S, WATCH_AFTER_S = 0.2, 0.5
TELL_FOR_S = 3.0
SLOW_AFTER_S = 1.0
"""Then another node of that group is asked. The regions come second, as two may be lost at once."""


def could_hide_a_change(topology: Topology, region: Group, heard: Collection[str]) -> set[str]:
    """The other sites, if they may be all that hold a confirmed change."""
    suspects = set[str]()
    for housing in (region.housing, *region.former_housings):
        keepers = keepers_of(topology, housing)
        if 2 * len(missing := keepers.difference(heard)) >= len(keepers):
            suspects |= missing
    return suspects


def keepers_of(topology: Topology, housing: Collection[str]) -> set[str]:
    sites = filter(None, map(topology.find, housing))
    return {site.name for site in sites if topology.may_have_served(site)}


def confirm_own_log(homes: Homes) -> None:
    """A home notes how far its log is copied, and its feed tells the sites (`unconfirmed.py`).

    It hurries nobody, as a client's change would have to wait for the end of that round.
    """
    home = homes.topology.group(homes.group)
    origin, has_moved = home.number, asyncio.Event()

    async def run() -> None:
        while True:
            has_moved.clear()
            held = position(homes.local, origin)
            is_in_doubt = held.unconfirmed_after is not None
            if not (is_in_doubt or homes.local.query(ReplacedEntry).first()):
                await has_moved.wait()
                continue
            with suppress(SkerryError):
                if is_in_doubt:
                    until_held = partial(_until_held, homes, home, held.sequence)
                    await _await_holders(homes, homes.group, until_held)
                await homes.write_now(partial(confirm_own, origin=origin, copied=held.sequence))
            await asyncio.sleep(ASK_EVERY_S)

    homes.watch(LogPosition, lambda _: has_moved.set())
    homes.while_leading(run)


async def await_copy(homes: Homes, region: str) -> int:
    """Wait until enough groups hold all that the region has logged, and return how far that is.

    That proves nothing if it has been restored meanwhile, which `tell_home` then finds out.
    """
    copy_at = partial(_copy_at, homes, homes.topology.group(region))
    return await _await_holders(homes, region, copy_at)


async def tell_home(homes: Homes, region: str, copied: int) -> int:
    """Before a client is told, as the holders may fail before the home has counted them itself.

    Returns the last sequence that a restore of the home may have undone.
    """
    try:
        return await homes.write(region, CONFIRM, copied)
    except SkerryError as error:
        if OTHER_VERSION in error.message:
            return 0  # A home of 0.6.0 holds nothing back, and the operator restores none.
        raise


def tell_keepers(homes: Homes, region: str, confirmed: int) -> None:
    """They speak for a home that dies before its feed has run. Nobody waits for this."""

    async def tell(keeper: str) -> None:
        with suppress(SkerryError):
            word = region, confirmed
            await homes.rpc.call_group(keeper, CONFIRMED, word, TELL_FOR_S, SLOW_AFTER_S)

    keepers = keepers_of(homes.topology, homes.topology.group(region).housing)
    for keeper in sorted(keepers):
        homes.runtime.spawn(tell(keeper), f"tell {keeper} what is confirmed")


async def _await_holders(homes: Homes, region: str, ask: Callable[[str], Awaitable[int]]) -> int:
    topology, clock, home = homes.topology, homes.runtime.clock, homes.topology.group(region)
    keepers, holders = keepers_of(topology, home.housing), dict[str, int]()
    others = [other for other in topology.regions() if other.is_enrolled and other.name != region]

    async def copy_at(group: str) -> int:
        while True:
            with suppress(SkerryError):
                holders[group] = await ask(group)
                return holders[group]
            await asyncio.sleep(ASK_EVERY_S)

    async def at_the_sites() -> int:
        asked = [asyncio.ensure_future(copy_at(site)) for site in sorted(keepers)]
        try:
            while 2 * len(keepers & holders.keys()) < len(keepers):
                running = [each for each in asked if not each.done()]
                await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
        finally:
            abandon(asked)
        return min(holders.values())

    async def at_a_region() -> int:
        await asyncio.sleep(SLOW_AFTER_S if keepers else 0)
        few = few_of(homes, [each.name for each in topology.nearest(region, others)])
        return await first_answer([partial(copy_at, name) for name in few], time_left(clock))

    ways = [at_the_sites] * bool(keepers) + [at_a_region] * bool(others)
    try:
        return await first_answer(ways, time_left(clock) - ASK_EVERY_S) if ways else END
    except SkerryError:
        silent = sorted(keepers - holders.keys()) or [other.name for other in others]
        raise OutcomeUnknown(
            f"{region} has recorded the change, and it takes effect by itself. But it has yet to "
            f"reach {some_of(silent)}, so a restore of {region} could undo it.",
            sites=[region],
        ) from None


async def _until_held(homes: Homes, home: Group, end: int, group: str) -> int:
    while True:
        held = await homes.read(group, POSITION, home.number)
        if held.settled >= end and await can_confirm(homes, group, home.name, held):
            return end
        await asyncio.sleep(ASK_EVERY_S)


async def _copy_at(homes: Homes, home: Group, group: str) -> int:
    async def watch() -> int:
        """A node of 0.6.0 cannot be hurried."""
        await asyncio.sleep(WATCH_AFTER_S)
        ends = await homes.read(home.name, READ_LOG, [Cursor(home.number, END, END)])
        end = max((batch.settled or 0 for batch in ends), default=0)
        return await _until_held(homes, home, end, group)

    async def hurry() -> int:
        return await homes.rpc.call_group(group, COPY_NOW, home.name, left_s, SLOW_AFTER_S)

    left_s = time_left(homes.runtime.clock)
    return await first_answer([hurry, watch], left_s)
