"""A copy that has missed deletions learns which records survive, a page at a time.

A page is a range of the store's keys, so it is true by itself, whichever source sends the next.
The reader drops its other records in that range that are as old as the missed deletions
(journal/design/swept-in-pages.md).
"""

from collections import defaultdict
from collections.abc import Iterator
from hashlib import blake2b
from itertools import islice

import msgspec

from skerry.directory import log
from skerry.directory.log import LAST_KEY, Cursor, LogBatch, Span
from skerry.directory.placement import origin_of
from skerry.directory.procedures import Address, Casualty
from skerry.mapper import Homes, Reader, replace
from skerry.mapper.large_tables import resumable
from skerry.models.directory import DirectoryRecord, Mark
from skerry.models.moves import Handover
from skerry.net.topology import Topology

PAGE_RECORDS, PAGES_A_POLL = 1000, 10

_Survivor = tuple[list[int], int, bytes]
"""Its origins, its tag and its key in the store."""


def read_log(topology: Topology, reader: Reader, cursors: list[Cursor]) -> list[LogBatch]:
    """At a region: what it has past these cursors, with the survivors that they need."""
    return with_survivors(topology, reader, cursors, log.read(reader, cursors))


def with_survivors(
    topology: Topology,
    reader: Reader,
    cursors: list[Cursor],
    batches: list[LogBatch],
) -> list[LogBatch]:
    """One page serves every log, as their records lie mixed."""
    swept_to = {each.origin: each.swept_to for each in cursors if each.sequence != log.END}
    starts = {
        batch.origin: swept_to[batch.origin]
        for batch in batches
        if 0 < batch.floor <= (batch.settled or 0)
        and swept_to.get(batch.origin, LAST_KEY) != LAST_KEY
    }
    if not starts:
        return batches
    start = min(each or b"" for each in starts.values())
    rest = Span(start, LAST_KEY, list(log.KINDS))
    begun = [
        replace(batch, survivors=_doomed(reader, batch.origin), span=rest)
        if batch.origin in starts
        else batch
        for batch in batches
    ]
    found = list(islice(_survivors(topology, reader, rest), PAGE_RECORDS))
    return _with_more(reader, begun, found, PAGE_RECORDS)


def _doomed(reader: Reader, origin: int) -> list[int]:
    """At their home, the records that are gone but whose deletions are not confirmed."""
    queued = log.queued(reader, origin) if reader.row(Mark, origin) else ()
    return [tag_of(each.kind, each.key) for each in queued if each.body is None]


async def lengthened(homes: Homes, batches: list[LogBatch]) -> list[LogBatch]:
    """Fill a page that was just read to a batch's worth, in slices, which saves round trips."""
    span = next((batch.span for batch in batches if batch.span), None)
    if span is None or span.end == LAST_KEY:
        return batches
    reader = Reader(homes.replica.view.frozen(), homes.rpc.identity)
    rest = _survivors(homes.topology, reader, Span(span.end, LAST_KEY, span.kinds))
    size = (PAGES_A_POLL - 1) * PAGE_RECORDS
    more = await homes.runtime.long_work.collect("survivors", islice(rest, size))
    return _with_more(reader, batches, more, size)


def _survivors(topology: Topology, reader: Reader, span: Span) -> Iterator[_Survivor]:
    for record in records_in(reader, span):
        yield _origins_of(topology, record), _tag_of(record), record.schema.key_of(record)


def _with_more(
    reader: Reader, batches: list[LogBatch], found: list[_Survivor], most: int
) -> list[LogBatch]:
    """Those that are unfinished come last, as a reader pauses after a last one that is settled."""
    end, tags = found[-1][2] if len(found) == most else LAST_KEY, defaultdict[int, list[int]](list)
    for origins, tag, _ in found:
        for origin in origins:
            tags[origin].append(tag)

    def extended(batch: LogBatch) -> LogBatch:
        if batch.span is None or batch.survivors is None:
            return batch
        settled = log.position(reader, batch.origin).settled if end == LAST_KEY else None
        survivors, span = batch.survivors + tags[batch.origin], replace(batch.span, end=end)
        return replace(batch, settled=settled, survivors=survivors, span=span)

    return sorted(map(extended, batches), key=lambda b: b.settled is None and not b.previewed)


async def casualties(homes: Homes, pages: list[LogBatch]) -> list[Casualty]:
    """This copy's records that those pages show to be deleted."""

    def steps(span: Span) -> Iterator[Casualty | None]:
        known = {p.origin: (p.floor, set(p.survivors or ())) for p in pages if p.span == span}
        for record in records_in(homes.local, span):
            floor, survivors = known.get(origin_of(homes.topology, record), (-1, set()))
            is_gone = record.sequence <= floor and _tag_of(record) not in survivors
            yield (
                Casualty(Address(record.schema.name, log.key_of(record)), floor)
                if is_gone
                else None
            )

    spans = [page.span for page in pages if page.span]
    distinct = (span for place, span in enumerate(spans) if spans.index(span) == place)
    found = (step for span in distinct for step in steps(span))
    return await homes.runtime.long_work.collect("sweep", found)


def everything() -> Span:
    return Span(b"", LAST_KEY, list(log.KINDS))


def records_in(reader: Reader, span: Span) -> Iterator[DirectoryRecord]:
    """In the store's order. It may be paused."""
    for name in sorted(log.KINDS.keys() & span.kinds):
        yield from resumable(reader.query(log.KINDS[name]).stored_in(span.start, span.end))


def _origins_of(topology: Topology, record: DirectoryRecord) -> list[int]:
    """Its former homes too, as the reader may not have heard that it has moved."""
    slots = topology.slots
    if not slots.moves or isinstance(record, Handover):
        return [origin_of(topology, record)]
    regions = map(topology.find, slots.every_home(slots.slot_of(log.key_of(record)[0])))
    return [region.number for region in regions if region]


def _tag_of(record: DirectoryRecord) -> int:
    return tag_of(record.schema.name, msgspec.msgpack.encode(log.key_of(record)))


def tag_of(kind: str, packed_key: bytes) -> int:
    return int.from_bytes(blake2b(kind.encode() + packed_key, digest_size=8).digest())
