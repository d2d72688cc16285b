"""A region that is declared lost may still run, so its heir first has the others shut it out.

What a region decides counts only once its trustees have stored it. A fenced site stores nothing
more for it. The heir
fences as many groups as a restore must hear from, and reads each one's copy only afterwards. So it
finds all that has ever counted, and nothing else ever will. It then waits until that region can
answer no read either (`lease.py`).
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from skerry.directory import marks
from skerry.directory.copy import STEP_TIMEOUT_S, Copy
from skerry.directory.home import require_restored
from skerry.directory.lease import OUTLASTED_S
from skerry.directory.nearby import unfenced
from skerry.directory.taking_back import GROUPS_AT_ONCE, Search, Word
from skerry.mapper import Homes, Procedure, Transaction
from skerry.mapper.ages import some_of
from skerry.models.directory import Mark, OwnEntry
from skerry.models.moves import Fence, Inheritance
from skerry.models.recovery import Deposit
from skerry.net.rpc import regions
from skerry.net.topology import group_of
from skerry.recovery import Found, tenure
from skerry.recovery.deposits.seals import if_sealed
from skerry.recovery.deposits.taking_back import NO_COPY, Source, best_source, read_copy
from skerry.recovery.deposits.trustee import held_for
from skerry.runtime.errors import Conflict, SkerryError, Unavailable

# A site answers with what it holds for each of those regions.
_FENCE = Procedure[list[Fence], list[Deposit]]("moves.fence", list[Fence], list[Deposit])


def serve_fences(homes: Homes) -> None:
    homes.serve_write(_FENCE, partial(_fence, homes), regions)


def _fence(homes: Homes, tx: Transaction, fences: list[Fence]) -> list[Deposit]:
    heir = group_of(tx.peer.name)
    if tx.row(Fence, heir):
        raise Conflict(f"{heir} was itself declared lost.")
    for fence in fences:
        tx.put(fence)
    if homes.rpc.identity.role == "site":
        return [held_for(tx, fence.region) for fence in fences]
    # Its own log must be whole, as it may say that some of those slots have come here.
    require_restored(tx)
    rival = tenure.inheritance_in(tx, homes.group)
    if rival and heir != homes.group:
        if rival.is_logged:
            raise Unavailable(f"{homes.group} is ending a move.")
        tx.delete(rival)
    return []


async def seize(
    homes: Homes, copy: Copy, order: Inheritance, pause: Callable[[str], Awaitable[None]]
) -> dict[str, Found | None]:
    """Take the lost regions' logs. Returns the best copy of each one's deposits, if any."""
    topology, turns = homes.topology, asyncio.Semaphore(GROUPS_AT_ONCE)
    lost = [topology.group(name) for name in order.lost]
    fences = [Fence(region=each.name, origin=each.number, term=order.term) for each in lost]
    searches = [Search(homes, copy, region) for region in lost]
    shown: dict[str, list[Deposit]] = {}

    async def fence(name: str) -> None:
        with suppress(SkerryError):
            async with turns:
                heads = await homes.write(name, _FENCE, fences, STEP_TIMEOUT_S)
            shown[name] = [if_sealed(homes.rpc.network, head.region, head) for head in heads]

    async def read(source: Source) -> Found | None:
        """A site that withholds its rows counts as silent, and one that alters them as empty."""
        heads = shown.pop(source.site, [])
        with suppress(SkerryError):
            # A retired region's slots have had an heir, whose decisions its copies do not show.
            is_latest = source.is_latest and not topology.group(source.head.region).retired
            found = await read_copy(homes, source._replace(is_latest=is_latest))
            shown[source.site] = heads if found else []
            return found
        return None

    await homes.write(homes.group, _FENCE, fences)
    while True:
        skipped = {homes.group, *order.given_up}
        groups = unfenced(homes.local, topology.possible_homes()) + topology.enrolled_sites()
        asked = {group.name: group for group in groups if group.name not in skipped}
        await asyncio.gather(*map(fence, sorted(asked.keys() - shown.keys())))
        silent = asked.keys() - shown.keys()
        awaited = {name for name in silent if asked[name].kind == "region"}
        fenced = [group for name, group in asked.items() if name in shown]
        rounds = [await s.take_over(fenced, Word(order.given_up, order.trusted)) for s in searches]
        awaited.update(*(each.silent for each in rounds))
        sources = {name: best_source(_copies_of(name, shown), not silent) for name in order.lost}
        awaited |= set() if all(at and at.is_latest for at in sources.values()) else silent
        # Their logs may have told of more sites.
        awaited |= {site.name for site in topology.enrolled_sites()} - skipped - asked.keys()
        if not awaited and (doubts := [each for each in rounds if each.doubted]):
            await pause(doubts[0].obstacle)
            continue
        if not awaited:
            copies = {name: await read(at) if at else None for name, at in sources.items()}
            if all(copies[name] or not at for name, at in sources.items()):
                for region in lost:
                    held = copies[region.name] or NO_COPY
                    for mark in held.records(Mark):
                        await marks.take(homes, copy, mark, held.records(OwnEntry), adopts=True)
                await asyncio.sleep(OUTLASTED_S)
                return copies
            awaited = {at.site for at in sources.values() if at}
        await pause(
            f"It needs more of {some_of(sorted(awaited))} to answer. Name any region that is lost "
            "too, and give --give-up SITE for a site that is gone for good."
        )


def _copies_of(region: str, shown: dict[str, list[Deposit]]) -> dict[str, Deposit]:
    return {site: held for site, each in shown.items() for held in each if held.region == region}
