"""Records that a group passed over while a node of 0.6.0 led it, as that knew no such kind.

The group's copy has moved past them, so no feed sends them again. But every region's log keeps
entries of all kinds. So each new leader reads these few from a region, and stores what it lacks.
"""

import asyncio
from contextlib import suppress
from functools import partial

from skerry.directory import log
from skerry.directory.nearby import LOOK_TIMEOUT_S, first_answer, other_regions, unfenced
from skerry.mapper import Homes, Procedure, Reader, Transaction
from skerry.models.directory import LogEntry, LogPosition, QuotaClass, Tick
from skerry.models.moves import Handover
from skerry.net.rpc import any_node
from skerry.runtime.errors import SkerryError, Unavailable

KINDS = (Tick, QuotaClass, Handover)
"""None of their records is ever deleted."""
RETRY_S = 2.0

_LOGGED = Procedure[list[LogPosition], list[LogEntry]](
    "directory.passed_over", list[LogPosition], list[LogEntry]
)


def serve_passed_over(homes: Homes) -> None:
    homes.serve_read(_LOGGED, _logged, any_node)


async def fetch(homes: Homes) -> None:
    while True:
        with suppress(SkerryError):
            return await _store(homes, await _latest_entries(homes))
        await asyncio.sleep(RETRY_S)


async def _store(homes: Homes, entries: list[LogEntry]) -> None:
    def put(tx: Transaction) -> None:
        for entry in _missing(tx, entries):
            if entry.body is not None:
                log.store_record(tx, entry)

    if _missing(homes.local, entries):
        await homes.write_now(put)


async def _latest_entries(homes: Homes) -> list[LogEntry]:
    if _is_region(homes):
        return _logged(homes.local, [])
    followed = {region.number for region in unfenced(homes.local, homes.topology.regions())}
    if not (held := [each for each in homes.local.query(LogPosition) if each.origin in followed]):
        return []
    asks = [partial(homes.read, r, _LOGGED, held, LOOK_TIMEOUT_S) for r in other_regions(homes)]
    return await first_answer(asks, LOOK_TIMEOUT_S)


def _logged(reader: Reader, held: list[LogPosition]) -> list[LogEntry]:
    if any(log.position(reader, each.origin).sequence < each.reach for each in held):
        raise Unavailable("This region is behind the site that asks.")
    of_kinds = (reader.query(LogEntry).where(kind=kind.schema.name) for kind in KINDS)
    return [entry for found in of_kinds for entry in found if not _is_undone(reader, entry)]


def _missing(reader: Reader, entries: list[LogEntry]) -> list[LogEntry]:
    """Not those that lie ahead, which come in their turn."""

    def is_missing(entry: LogEntry) -> bool:
        if (kind := log.KINDS.get(entry.kind)) not in KINDS or kind is None:
            return False
        held = reader.get(kind, *log.entry_key(entry))
        reach = log.position(reader, entry.origin).reach
        return (held.sequence if held else 0) < entry.sequence <= reach

    return [entry for entry in entries if is_missing(entry) and not _is_undone(reader, entry)]


def _is_undone(reader: Reader, entry: LogEntry) -> bool:
    """By an earlier restore of its home, as far as this group keeps a log."""
    return any(
        purge.origin == entry.origin and entry.sequence <= int(log.entry_key(purge)[0])
        for purge in reader.query(LogEntry).where(kind=log.PURGE)
    )


def _is_region(homes: Homes) -> bool:
    return homes.rpc.identity.role == "region"
