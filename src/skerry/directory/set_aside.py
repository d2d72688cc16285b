"""A site that a restored region did without, and that holds changes which the region forgot.

The first thing that such a region logs is a `Gap`. A site that it names sets its later records
aside before it reads on, so its copy is never held up. The region fetches them (`stragglers.py`),
and logs a gap that names nobody once it wants no more.
"""

import msgspec

from skerry.directory import log
from skerry.directory.log import LogBatch
from skerry.mapper import Procedure, Reader, Transaction
from skerry.models.restores import Gap, SetAside, SetAsideEntry
from skerry.net.topology import Topology
from skerry.runtime.errors import Unavailable


class Page(msgspec.Struct, frozen=True):
    entries: list[SetAsideEntry]
    last: SetAside | None = None
    """Set on the last page."""


class Inquiry(msgspec.Struct, frozen=True):
    origin: int
    gap: Gap
    after: int


HOW_FAR = Procedure[Inquiry, int]("directory.how_far_set_aside", Inquiry, int)
READ = Procedure[Inquiry, Page]("directory.read_set_aside", Inquiry, Page)


def prepare_for(tx: Transaction, topology: Topology, site: str, batch: LogBatch) -> bool:
    """Whether the batch may be applied. If not, there is more to do when it comes again."""
    gaps = (e for e in log.news(tx, batch) if e.kind == log.GAP and e.body)
    if (entry := next(gaps, None)) is None:
        return True
    gap, origin = msgspec.msgpack.decode(entry.body or b"", type=Gap), batch.origin
    kept = tx.get(SetAside, origin)
    if kept and (kept.floor != gap.floor or site not in gap.sites):
        for old in tx.while_room(_entries(tx, origin, 0)):
            tx.delete(old)
        if _entries(tx, origin, 0):
            return False
        tx.delete(kept)
    return site not in gap.sites or not _is_in(tx, origin, gap) or _fill(tx, topology, origin, gap)


def how_far(reader: Reader, inquiry: Inquiry) -> int:
    """The sequence that it had come to; 0 if it has nothing that the region lacks."""
    kept = reader.get(SetAside, inquiry.origin)
    if kept and kept.floor == inquiry.gap.floor and kept.through:
        return kept.through
    if _is_in(reader, inquiry.origin, inquiry.gap):
        raise Unavailable("This site has yet to hear of the restore.")
    return 0


def read(reader: Reader, inquiry: Inquiry) -> Page:
    if not how_far(reader, inquiry):
        raise Unavailable("This site has nothing set aside.")
    entries, room_bytes = [], log.MAX_BATCH_BYTES
    for entry in _entries(reader, inquiry.origin, inquiry.after):
        entries.append(entry)
        if (room_bytes := room_bytes - len(entry.body)) <= 0:
            break
    return Page(entries, None if entries else reader.get(SetAside, inquiry.origin))


def _is_in(reader: Reader, origin: int, gap: Gap) -> bool:
    held = log.position(reader, origin)
    return gap.reached < max(held.sequence, held.previewed) <= gap.floor


def _fill(tx: Transaction, topology: Topology, origin: int, gap: Gap) -> bool:
    records = list(log.homed_in(topology, tx, origin))
    later = (r for r in records if r.sequence > gap.reached)
    rest = [r for r in later if not tx.row(SetAsideEntry, origin, r.sequence)]
    for record in tx.while_room(rest):
        kind, body = record.schema.name, tx.row(type(record), *log.key_of(record)) or b""
        tx.put(SetAsideEntry(origin=origin, sequence=record.sequence, kind=kind, body=body))
    if rest and not tx.row(SetAsideEntry, origin, rest[-1].sequence):
        tx.put(SetAside(origin=origin, floor=gap.floor))
        return False
    held, tags = log.position(tx, origin), tuple(map(log.tag_of_record, records))
    through = max(held.sequence, held.previewed)
    tx.put(
        SetAside(
            origin=origin, floor=gap.floor, through=through, settled=held.settled, survivors=tags
        )
    )
    return True


def _entries(reader: Reader, origin: int, after: int) -> list[SetAsideEntry]:
    later = reader.query(SetAsideEntry).where(origin=origin, sequence__gt=after)
    return later.limit(log.MAX_BATCH_ENTRIES).all()
