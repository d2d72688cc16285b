"""Between a node of this release and one of 0.8.0.

That one polls each home. It has no gate, and confirms a change by counting the groups that have it.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from skerry.directory import log
from skerry.directory.beat import BEAT_S, Cursors, FeedSource
from skerry.directory.keepers import keepers_of
from skerry.directory.log import Cursor, LogBatch
from skerry.directory.nearby import LOOK_TIMEOUT_S, abandon, few_of, first_answer
from skerry.directory.procedures import COPY_NOW, READ_LOG
from skerry.directory.stamps import Stamp, Stamps, moment_of
from skerry.mapper import Homes, Lagging, Procedure, Reader
from skerry.models.formats import V0_9, fleet_uses
from skerry.net.rpc import HEDGE_AFTER_S, Method, any_node, regions
from skerry.net.topology import Group, Identity
from skerry.runtime.errands import time_left
from skerry.runtime.errors import Elsewhere, SkerryError, unless_older

STALE_S = 4.0
"""Such a region asks a home again only once its stamp is 2.5 s old."""
READ_TIMEOUT_S = 12.0
PAUSE_S, REGIONS_AFTER_S = 0.02, 1.0
SITES_HURRIED = 100

_POLL = Method[list[Cursor], list[LogBatch]]("directory.poll", list[Cursor], list[LogBatch])
_ENDS = Method[None, dict[str, list[Stamp]]]("directory.ends", None, dict[str, list[Stamp]])
_UNHEARD = Method[str, None]("directory.unheard", str, None)
SPREAD = Method[None, None]("directory.spread", None, None, has_older_way=True)
# It takes how far the log is copied, and gives the last sequence that a restore may have undone.
CONFIRM = Procedure[int, int]("directory.confirm", int, int)


def serve(homes: Homes, source: FeedSource, stamps: Stamps) -> None:
    async def poll(peer: Identity, cursors: list[Cursor]) -> list[LogBatch]:
        answer = await source.answer(peer, source.held_until_next_beat(cursors))
        return answer.unpacked() if answer else []

    async def ends(_peer: Identity, _: None) -> dict[str, list[Stamp]]:
        if not homes.is_leader:
            raise Elsewhere(f"{homes.rpc.name} does not lead its region.", hint=homes.leader)
        told = stamps.told()
        return {home.name: told.get(home.number, []) for home in homes.topology.homes()}

    homes.rpc.serve(_POLL, poll, any_node)
    homes.rpc.serve(_ENDS, ends, any_node)


def ignore_warnings(homes: Homes) -> None:
    """A site that has the beat sees from its stamps which homes are unheard."""
    homes.rpc.receive(_UNHEARD, lambda *_: None, regions)


async def warn_sites(homes: Homes, late: Callable[[], list[Group]]) -> None:
    """Such a site goes around its region only when it is told to."""
    while (unheard := late()) and not fleet_uses(homes.local, V0_9):
        for name in homes.topology.nodes_of_sites_in(homes.group):
            for home in unheard:
                homes.rpc.send(name, _UNHEARD, home.name)
        await asyncio.sleep(BEAT_S)


async def fetch_stamps(homes: Homes, region: str, stamps: Stamps) -> None:
    asked_at = homes.runtime.clock.monotonic()
    told = await homes.rpc.call_group(region, _ENDS, None, LOOK_TIMEOUT_S, HEDGE_AFTER_S)
    stamps.note(
        (home.number, (moment_of(asked_at, 0, ago_s), end))
        for home in homes.topology.regions()
        for ago_s, end in told.get(home.name, ())
    )


async def read(
    homes: Homes, region: str, cursors: Cursors, stamps: Stamps
) -> tuple[list[LogBatch], frozenset[int]]:
    """In place of a beat's answer, with the logs that have recent stamps."""
    now, origin = homes.runtime.clock.monotonic, homes.topology.group(region).number
    asked_at = now()
    batches = await homes.read(region, READ_LOG, [*cursors.values()], READ_TIMEOUT_S)
    if origin in cursors and (not batches or batches[-1].settled is not None):
        ends = (batch.settled or 0 for batch in batches if batch.origin == origin)
        stamps.note([(origin, (asked_at, max([cursors[origin].settled, *ends])))])
    if not batches or batches[-1].settled is not None:
        await asyncio.sleep(BEAT_S / 2)
    if cursors.keys() - {origin}:
        await fetch_stamps(homes, region, stamps)
    return batches, frozenset(o for o in cursors if stamps.latest(o)[0] > now() - STALE_S)


def hold_for_editor(homes: Homes, reader: Reader, cursors: list[Cursor]) -> None:
    """At a home. Such a node expects to read the change that it has just made."""
    origin = homes.topology.group(homes.group).number
    is_older = any(
        c.origin == origin and not c.knows_gate and c.sequence != log.END for c in cursors
    )
    if is_older and log.position(reader, origin).sequence < log.end_of(reader, origin):
        raise Lagging(f"{homes.group} awaits its trustees.", partial(asyncio.sleep, PAUSE_S))


async def hurry_sites(homes: Homes, within_s: float) -> None:
    """After a change that may end access. Such a site cannot read a deposit if the regions fail."""

    async def hurry(site: str) -> None:
        with suppress(SkerryError):
            await homes.rpc.call_group(site, COPY_NOW, homes.group, within_s, HEDGE_AFTER_S)

    if not fleet_uses(homes.local, V0_9):
        sites = homes.topology.served_around(homes.group)[:SITES_HURRIED]
        await asyncio.gather(*(hurry(s) for s in sites if not homes.rpc.is_out_of_reach(s)))


async def confirm(homes: Homes, home: str, ends_access: bool) -> int:
    """For a home with no gate: half of its keepers must copy its log, or else another region."""
    call, left_s = homes.rpc.call_group, time_left(homes.runtime.clock)
    keepers = sorted(keepers_of(topology := homes.topology, topology.group(home).housing))

    async def copy_at(group: str) -> int:
        while True:
            with suppress(SkerryError):
                return await call(group, COPY_NOW, home, left_s, REGIONS_AFTER_S)
            await asyncio.sleep(10 * PAUSE_S)

    async def at_keepers() -> int:
        asked = [asyncio.ensure_future(copy_at(site)) for site in keepers]
        try:
            answers = asyncio.as_completed(asked)
            return min([await next(answers) for _ in keepers[::2]])
        finally:
            abandon(asked)

    others = [r.name for r in topology.nearest(home, topology.regions()) if r.name != home]
    ways = [at_keepers] * bool(keepers) + [partial(copy_at, r) for r in few_of(homes, others)]
    copied = await first_answer(ways, left_s, REGIONS_AFTER_S) if ways else log.END
    if ends_access:
        with unless_older():
            await call(home, SPREAD, None, time_left(homes.runtime.clock), REGIONS_AFTER_S)
    return await homes.write(home, CONFIRM, copied)
