"""A site that a restored region did without, and that holds changes which the region forgot.

Whatever a region logs after a restore comes with its `Gaps`. A site whose copy ends in a gap that
names it sets its later records aside before it reads on, so its copy is never held up. The region
fetches them (`stragglers.py`), and the site drops them once no such gap names it.

A site that runs 0.5.0 would set nothing aside, so it gets no more of that log until it is upgraded.
"""

from collections.abc import Iterator

import msgspec

from skerry.directory import log, stamps
from skerry.directory.log import Cursor, LogBatch
from skerry.mapper import Procedure, Reader, Transaction, encode_record, replace
from skerry.models.directory import Deletion, EarlyEntry
from skerry.models.restores import Gap, Gaps, SetAside, SetAsideEntry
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


def must_wait(reader: Reader, site: str, cursor: Cursor) -> bool:
    """At a region: whether the reader would drop changes that no other group holds."""
    gaps = () if cursor.sets_aside else stamps.open_gaps(reader, cursor.origin)
    return any(gap.awaits(site, cursor.sequence) for gap in gaps)


def is_due(reader: Reader, site: str, batch: LogBatch) -> bool:
    through = _through(reader, batch.origin)
    return any(gap.awaits(site, through) for gap in (batch.gaps.gaps if batch.gaps else ()))


def prepare_for(tx: Transaction, topology: Topology, site: str, batch: LogBatch) -> bool:
    """Whether the batch may be applied. If not, there is more to do when it comes again."""
    if (news := log.later_gaps(tx, batch)) is None:
        return True
    origin, through = batch.origin, _through(tx, batch.origin)
    for kept in tx.query(SetAside).where(origin=origin).all():
        is_wanted = any(gap.awaits(site, kept.through) for gap in news.gaps)
        if not (is_wanted and (kept.is_whole or kept.through == through)):
            tx.put(replace(kept, is_whole=False))
            for old in tx.while_room(_entries(tx, kept, 0)):
                tx.delete(old)
            if _entries(tx, kept, 0):
                return False
            tx.delete(kept)
    return not is_due(tx, site, batch) or _fill(tx, topology, news)


def how_far(reader: Reader, inquiry: Inquiry) -> int:
    """The sequence that it had come to; 0 if it has nothing that the region lacks."""
    kept = _asked_for(reader, inquiry)
    return kept.through if kept else 0


def read(reader: Reader, inquiry: Inquiry) -> Page:
    if (kept := _asked_for(reader, inquiry)) is None:
        raise Unavailable("This site has nothing set aside.")
    entries, room_bytes = [], log.MAX_BATCH_BYTES
    for entry in _entries(reader, kept, inquiry.after):
        entries.append(entry)
        if (room_bytes := room_bytes - len(entry.body)) <= 0:
            break
    return Page(entries, None if entries else kept)


def _asked_for(reader: Reader, inquiry: Inquiry) -> SetAside | None:
    """The latest in that gap. It knows the gaps of any earlier one."""
    if inquiry.gap.covers(_through(reader, inquiry.origin)):
        raise Unavailable("This site has yet to hear of the restore.")
    kept = reader.query(SetAside).where(origin=inquiry.origin)
    found = [each for each in kept if each.is_whole and inquiry.gap.covers(each.through)]
    return found[-1] if found else None


def _through(reader: Reader, origin: int) -> int:
    held = log.position(reader, origin)
    return max(held.sequence, held.previewed)


def _fill(tx: Transaction, topology: Topology, news: Gaps) -> bool:
    origin, through = news.origin, _through(tx, news.origin)
    reached = min(gap.reached for gap in news.gaps if gap.covers(through))
    records, gaps = list(log.homed_in(topology, tx, origin)), stamps.open_gaps(tx, origin)
    rest = [
        record
        for record in (*records, *(() if gaps else _deleted_early(tx, origin)))
        if record.sequence > reached and not tx.row(SetAsideEntry, origin, through, record.sequence)
    ]
    place = {"origin": origin, "through": through}
    for record in tx.while_room(rest):
        kind, body = record.schema.name, encode_record(record)
        tx.put(SetAsideEntry(**place, sequence=record.sequence, kind=kind, body=body))
    if rest and not tx.row(SetAsideEntry, origin, through, rest[-1].sequence):
        tx.put(SetAside(origin=origin, through=through))
        return False
    kept = SetAside(
        origin=origin,
        through=through,
        is_whole=True,
        settled=log.position(tx, origin).settled,
        gaps=gaps,
        survivors=tuple(map(log.tag_of_record, records)),
    )
    tx.put(kept)
    return True


def deletion_in(entry: EarlyEntry) -> Deletion | None:
    if entry.body is None and (kind := log.KINDS.get(entry.kind)) and stamps.is_stamped(kind):
        at = entry.sequence
        deletion = stamps.deletion_of(kind, log.entry_key(entry), ((stamps.WHOLE, at),))
        return replace(deletion, sequence=at)
    return None


def _deleted_early(reader: Reader, origin: int) -> Iterator[Deletion]:
    return filter(None, map(deletion_in, reader.query(EarlyEntry).where(origin=origin)))


def _entries(reader: Reader, kept: SetAside, after: int) -> list[SetAsideEntry]:
    own = reader.query(SetAsideEntry).where(origin=kept.origin, through=kept.through)
    return own.where(sequence__gt=after).limit(log.MAX_BATCH_ENTRIES).all()
