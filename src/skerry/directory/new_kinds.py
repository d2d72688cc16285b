"""The kinds of record that a leader of 0.6.0 moves past without storing them.

For these, a copy counts only as far as it was last whole (`LogPosition.whole_to`). Past that, a
site confirms no change of one, and its lack of one tells a restored region nothing
(journal/bugs/old-leader-passed-sets-over.md).
"""

from skerry.directory import log, passed_over, rereading
from skerry.directory.log import LogBatch
from skerry.directory.procedures import may_read
from skerry.mapper import Homes, Procedure, Reader, Transaction, replace
from skerry.models.directory import DirectoryRecord, LogEntry, LogPosition, Tick
from skerry.runtime.errors import OTHER_VERSION, Unavailable

KINDS: tuple[type[DirectoryRecord], ...] = (*passed_over.KINDS, *rereading.KINDS)
_NAMES = frozenset(kind.schema.name for kind in KINDS)

_ANY_UNCONFIRMED = Procedure[int, bool]("directory.new_kinds_after", int, bool)


def serve_new_kinds(homes: Homes) -> None:
    """For region nodes. No client is told of a tick, so it holds up no later change."""
    origin, names = homes.topology.group(homes.group).number, _NAMES - {Tick.schema.name}

    def any_unconfirmed(reader: Reader, after: int) -> bool:
        after = max(after, log.position(reader, origin).confirmed)
        later = reader.query(LogEntry).where(origin=origin, sequence__gt=after)
        return any(entry.kind in names for entry in later)

    homes.serve_read(_ANY_UNCONFIRMED, any_unconfirmed, may_read)


async def can_confirm(homes: Homes, group: str, home: str, held: LogPosition) -> bool:
    """Whether a group that holds so much of that home's log could give back all that is new."""
    if held.is_whole or homes.topology.group(group).kind == "region":
        return True
    try:
        return not await homes.read(home, _ANY_UNCONFIRMED, held.whole_to)
    except Unavailable as error:
        if OTHER_VERSION in error.message:
            return True  # A home of 0.6.0 changes no such record.
        raise


def only(batch: LogBatch, whole_to: int) -> LogBatch:
    """What a site's batch proves about these kinds."""
    return replace(_part(batch, is_new=True), floor=whole_to)


def without(batch: LogBatch) -> LogBatch:
    """The rest. It follows any position, as the batch before may have ended in a new kind."""
    return replace(_part(batch, is_new=False), after=0)


def newer(reader: Reader, entries: list[LogEntry]) -> list[LogEntry]:
    """At a region: those that follow what its log has of their records."""

    def is_newer(entry: LogEntry) -> bool:
        logged = reader.get(LogEntry, entry.kind, entry.key)
        return not (logged and logged.sequence >= entry.sequence)

    return [entry for entry in entries if is_newer(entry) and not log.is_superseded(reader, entry)]


def merge(entries: list[LogEntry], tx: Transaction) -> None:
    for entry in newer(tx, entries):
        log.store_record(tx, entry)
        tx.put(entry)


def _part(batch: LogBatch, is_new: bool) -> LogBatch:
    entries = [entry for entry in batch.entries if (entry.kind in _NAMES) == is_new]
    if span := batch.span:
        span = replace(span, kinds=[name for name in span.kinds if (name in _NAMES) == is_new])
    return replace(batch, entries=entries, span=span)
