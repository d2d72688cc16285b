"""The feed between a node that has the beat and one of 0.8.0, which polls each home."""

import asyncio
from collections.abc import Callable

from skerry.directory.beat import BEAT_S, Cursors, FeedSource
from skerry.directory.log import Cursor, LogBatch
from skerry.directory.nearby import LOOK_TIMEOUT_S
from skerry.directory.procedures import READ_LOG
from skerry.directory.stamps import Stamp, Stamps, moment_of
from skerry.mapper import Homes
from skerry.models.formats import V0_9, fleet_uses
from skerry.net.rpc import HEDGE_AFTER_S, Method, any_node, regions
from skerry.net.topology import Group, Identity
from skerry.runtime.errors import Elsewhere

STALE_S = 4.0
"""Such a region asks a home again only once its stamp is 2.5 s old."""
READ_TIMEOUT_S = 12.0

_POLL = Method[list[Cursor], list[LogBatch]]("directory.poll", list[Cursor], list[LogBatch])
_ENDS = Method[None, dict[str, list[Stamp]]]("directory.ends", None, dict[str, list[Stamp]])
_UNHEARD = Method[str, None]("directory.unheard", str, None)


def serve(homes: Homes, source: FeedSource, stamps: Stamps) -> None:
    async def poll(peer: Identity, cursors: list[Cursor]) -> list[LogBatch]:
        answer = await source.answer(peer, source.held_until_next_beat(cursors))
        return answer.batches if answer else []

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
