"""Tenants' records that a group passed over while a node of 0.6.0 led it.

Unlike those of `passed_over.py`, they are many, may be large, and can be deleted. So a new leader
reads only their versions from a region's log, a page at a time, and then those that differ. With
both sorts stored, it notes that the copy is whole again.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from contextlib import suppress
from functools import partial
from itertools import islice

import msgspec

from skerry.directory import log, passed_over
from skerry.directory.nearby import other_regions, unfenced
from skerry.directory.placement import home_position
from skerry.mapper import Homes, Procedure, Reader, Transaction, replace
from skerry.mapper.large_tables import resumable
from skerry.models.directory import DirectoryRecord, LogEntry, LogPosition
from skerry.models.endings import Ending
from skerry.models.kept_room import RoomReserve
from skerry.models.plans import NetworkNames
from skerry.models.server_sets import ServerSet
from skerry.net.rpc import any_node
from skerry.net.topology import Topology
from skerry.runtime.batches import until_full
from skerry.runtime.errors import SkerryError, Unavailable

KINDS: tuple[type[DirectoryRecord], ...] = (Ending, NetworkNames, RoomReserve, ServerSet)
PAGE_TIMEOUT_S, RETRY_S, LONGEST_RETRY_S = 5.0, 2.0, 30.0
LOOK_EVERY_S = 0.1

# A kind's name, and a key as the log packs it.
_Address = tuple[str, bytes]


class _Ask(msgspec.Struct, frozen=True, array_like=True):
    held: list[LogPosition]
    after: _Address = ("", b"")
    # These are sent whole. With none, the entries past `after` are, with their bodies emptied.
    wanted: list[_Address] = []


class _Page(msgspec.Struct, frozen=True, array_like=True):
    entries: list[LogEntry]
    is_last: bool
    # By origin, how far the source's logs were settled, but for those in which it is behind.
    settled: dict[int, int]


_REREAD = Procedure[_Ask, _Page]("directory.reread", _Ask, _Page)


def reread_when_elected(homes: Homes) -> None:
    if homes.rpc.identity.role == "region":
        homes.serve_read(_REREAD, partial(_page, homes.topology), any_node)
        passed_over.serve_passed_over(homes)
    homes.while_leading(partial(_run, homes))


async def _run(homes: Homes) -> None:
    if not _in_doubt(homes):
        return
    await passed_over.fetch(homes)
    now, ends = homes.runtime.clock.monotonic, dict[int, int]()
    due_at, pause_s = now(), RETRY_S
    while held := _in_doubt(homes):
        if now() >= due_at and (unread := [each for each in held if each.origin not in ends]):
            with suppress(SkerryError):
                ends |= await _reread(homes, unread)
            due_at, pause_s = now() + pause_s, min(2 * pause_s, LONGEST_RETRY_S)
        if _caught_up(homes.local, ends):
            with suppress(SkerryError):
                await homes.write_now(partial(_note_whole, ends))
        await asyncio.sleep(LOOK_EVERY_S)


def _in_doubt(homes: Homes) -> list[LogPosition]:
    followed = {region.number for region in unfenced(homes.local, homes.topology.regions())}
    return [p for p in homes.local.query(LogPosition) if p.origin in followed and not p.is_whole]


def _caught_up(reader: Reader, ends: dict[int, int]) -> list[LogPosition]:
    """A record that had changed again by that end of the source's log comes with the feed."""
    held = (log.position(reader, origin) for origin in ends)
    return [each for each in held if not each.is_whole and each.settled >= ends[each.origin]]


def _note_whole(ends: dict[int, int], tx: Transaction) -> None:
    for held in _caught_up(tx, ends):
        tx.put(log.as_whole(held))


async def _reread(homes: Homes, held: list[LogPosition]) -> dict[int, int]:
    """Returns the sources' ends of the logs for which every page could speak."""
    ends = {each.origin: 0 for each in held}

    async def read(ask: _Ask) -> _Page:
        nonlocal ends
        page = await _read(homes, ask)
        ends = {o: max(end, page.settled[o]) for o, end in ends.items() if o in page.settled}
        return page

    wanted = await _differing(homes, held, read)
    while wanted:
        page = await read(_Ask(held, wanted=wanted[: log.MAX_BATCH_ENTRIES]))
        if any(_is_newer(homes.local, entry) for entry in page.entries):
            await homes.write_now(partial(_store, page))
        del wanted[: len(page.entries)]
    return ends


async def _differing(
    homes: Homes, held: list[LogPosition], read: Callable[[_Ask], Awaitable[_Page]]
) -> list[_Address]:
    is_newer, ask = dict[_Address, bool](), _Ask(held)
    while True:
        page = await read(ask)
        is_newer |= {(e.kind, e.key): _is_newer(homes.local, e) for e in page.entries}
        if page.is_last:
            break
        ask = _Ask(held, next(reversed(is_newer)))

    def if_unlisted(record: DirectoryRecord) -> _Address | None:
        address = record.schema.name, msgspec.msgpack.encode(log.key_of(record))
        return None if address in is_newer else address

    records = (record for kind in KINDS for record in resumable(homes.local.query(kind)))
    unlisted = await homes.runtime.long_work.collect("directory", map(if_unlisted, records))
    return [*filter(is_newer.get, is_newer), *unlisted]


async def _read(homes: Homes, ask: _Ask) -> _Page:
    if homes.rpc.identity.role == "region":
        await asyncio.sleep(0)
        return _page(homes.topology, homes.local, ask)
    for region in other_regions(homes):  # In turn, so that a thin link carries each page once.
        with suppress(SkerryError):
            return await homes.read(region, _REREAD, ask, PAGE_TIMEOUT_S)
    raise Unavailable("No region could answer for the directory.")


def _page(topology: Topology, reader: Reader, ask: _Ask) -> _Page:
    ends = ((each, log.position(reader, each.origin).settled) for each in ask.held)
    settled = {each.origin: end for each, end in ends if end >= each.reach}
    if log.is_restoring(reader) or not settled:
        raise Unavailable("This region is behind the group that asks.")
    if ask.wanted:
        whole = (_last_change(topology, reader, *address) for address in ask.wanted)
        return _Page(list(until_full(whole, _size, log.MAX_BATCH_BYTES)), True, settled)
    rest = _entries_after(reader, *ask.after)
    some = list(until_full(islice(rest, log.MAX_BATCH_ENTRIES), _size))
    versions = [replace(entry, body=entry.body and b"") for entry in some]
    return _Page(versions, next(rest, None) is None, settled)


def _entries_after(reader: Reader, kind: str, key: bytes) -> Iterator[LogEntry]:
    for name in sorted(each.schema.name for each in KINDS if each.schema.name >= kind):
        yield from reader.query(LogEntry).where(kind=name, key__gt=key if name == kind else b"")


def _last_change(topology: Topology, reader: Reader, kind: str, key: bytes) -> LogEntry:
    """A deletion that was trimmed is given the sequence of the last trim, as in a sweep."""
    if entry := reader.get(LogEntry, kind, key):
        return entry
    gone = LogEntry(kind=kind, key=key, origin=0, sequence=0, body=None)
    home = home_position(topology, reader, (fields := log.entry_key(gone))[0])
    if reader.row(log.KINDS[kind], *fields):
        return gone
    floor = min(home.settled, log.trimmed_to(reader, home.origin))
    return replace(gone, origin=home.origin, sequence=floor)


def _size(entry: LogEntry) -> int:
    return len(entry.body or b"")


def _is_newer(reader: Reader, entry: LogEntry) -> bool:
    """Not if it lies ahead, as it then comes in its turn."""
    held = reader.get(log.KINDS[entry.kind], *log.entry_key(entry))
    if held is None and entry.body is None:
        return False
    version, reach = held.sequence if held else 0, log.position(reader, entry.origin).reach
    return version < entry.sequence <= reach and not log.is_outdated(reader, entry)


def _store(page: _Page, tx: Transaction) -> None:
    """Only into a copy that has nothing under way, and knows no deletion that the page did not."""
    for entry in page.entries:
        if entry.origin in page.settled and _is_newer(tx, entry):
            held = log.position(tx, entry.origin)
            is_level = held.settled == held.reach <= page.settled[entry.origin]
            if not is_level:
                raise Unavailable("The copy has moved since that page was read.")
            if entry.sequence > held.confirmed and tx.peer.role == "site":
                log.keep_former(tx, entry)
            log.store_record(tx, entry)
