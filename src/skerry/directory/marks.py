"""A home deposits its log with a signed mark, so that any one trustee can prove what is confirmed.

The mark has digests of a few of the log's tails, each several times as long as the next. A reader
takes the shortest that reaches back to its cursor. The longest is the whole log, which also says
which records have survived a trim or a restore (journal/design/directory-at-the-trustees.md).
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import islice
from typing import TYPE_CHECKING

import msgspec
from msgspec.structs import astuple

from skerry.directory import log, sweeping
from skerry.directory.log import Cursor, LogBatch
from skerry.mapper import Homes, Reader, Transaction, replace
from skerry.mapper.large_tables import resumable
from skerry.models.directory import LogEntry, Mark, OwnEntry, Tail
from skerry.net.link import Network
from skerry.net.signatures import signer_of
from skerry.net.topology import Group, group_of
from skerry.recovery.deposits.seals import Digest, Rows

if TYPE_CHECKING:
    from skerry.directory.copy import Copy

SHORTEST_TAIL_BYTES, TAIL_RATIO = 4 << 10, 16
ENTRIES_A_STEP = 150


def begin_again(tx: Transaction, origin: int, since: int, is_whole: bool) -> Mark:
    """Its log has nothing up to that sequence. Older rows stay until later ones replace them."""
    old, tails = tx.get(Mark, origin), (Tail(since, astuple(Digest())),)
    floor, is_whole = old.floor if old else 0, is_whole and old is not None
    return tx.put(
        Mark(origin=origin, through=since, floor=floor, forgotten=0, tails=tails, is_whole=is_whole)
    )


def is_behind(network: Network, reader: Reader, origin: int) -> bool:
    mark = reader.get(Mark, origin)
    if mark is None or mark.through < log.position(reader, origin).sequence or not mark.is_whole:
        return True
    return mark.credential != network.credential and not log.is_restoring(reader)


def catch_up(network: Network, tx: Transaction, origin: int) -> bool:
    """A step for the entries that did not pass the gate. True once the mark is level."""
    mark = tx.get(Mark, origin) or begin_again(tx, origin, 0, is_whole=False)
    entries = list(a_step_of(log.entries_after(tx, origin, mark.through)))
    for entry in entries:
        tx.put(OwnEntry(sequence=entry.sequence, kind=entry.kind, key=entry.key, body=entry.body))
    mark = _with(tx, mark, entries)
    old = tx.query(OwnEntry).where(sequence__lte=mark.tails[0].since).limit(ENTRIES_A_STEP).all()
    if not (is_level := not any(islice(log.entries_after(tx, origin, mark.through), 1))):
        old = []
    for row in old:
        tx.delete(row)
    if is_level and not old:
        _sign(network, tx, replace(mark, through=log.position(tx, origin).sequence, is_whole=True))
        return True
    tx.put(replace(mark, credential=b"", proof=b""))
    return False


def publish(network: Network, tx: Transaction, origin: int, confirmed: list[OwnEntry]) -> None:
    """The first entries of the queue enter the log. The mark must be level."""
    entries, mark = [log.as_logged(origin, each) for each in confirmed], tx.get(Mark, origin)
    assert mark and mark.through == log.position(tx, origin).sequence
    for entry in entries:
        log.publish(tx, entry)
    _sign(network, tx, _with(tx, mark, entries))


def forget(network: Network, tx: Transaction, trimmed: list[LogEntry]) -> None:
    if (mark := tx.get(Mark, trimmed[0].origin)) is None:
        return
    marked = (tx.get(OwnEntry, e.sequence) for e in trimmed if e.sequence <= mark.through)
    mark = _without(tx, mark, list(filter(None, marked)))
    # One that is not signed may be half made, and must stay so.
    _sign(network, tx, mark) if mark.proof else tx.put(mark)


def _with(tx: Transaction, mark: Mark, entries: list[LogEntry]) -> Mark:
    if not entries:
        return mark
    latest = {(each.kind, each.key): each.sequence for each in entries}
    replaced = [
        row
        for (kind, key), sequence in latest.items()
        for row in tx.query(OwnEntry).where(kind=kind, key=key)
        if row.sequence < sequence
    ]
    mark = _without(tx, mark, replaced)
    added = Digest().after(rows_of(e for e in entries if latest[e.kind, e.key] == e.sequence))
    tails = [Tail(t.since, astuple(Digest(*t.digest).joined(added))) for t in mark.tails]
    floor = max([mark.floor, *(each.sequence for each in entries if each.kind == log.PURGE)])
    through = entries[-1].sequence
    return replace(mark, through=through, floor=floor, tails=_thinned(tails, through))


def _without(tx: Transaction, mark: Mark, rows: list[OwnEntry]) -> Mark:
    def lessened(tail: Tail) -> Tail:
        gone = rows_of(row for row in rows if tail.since < row.sequence <= mark.through)
        return Tail(tail.since, astuple(Digest(*tail.digest).after((), gone)))

    for row in rows:
        tx.delete(row)
    return replace(mark, tails=tuple(map(lessened, mark.tails))) if rows else mark


def _thinned(tails: list[Tail], through: int) -> tuple[Tail, ...]:
    def size(place: int) -> int:
        return Digest(*tails[place].digest).size

    if size(-1) >= SHORTEST_TAIL_BYTES:
        for place in range(len(tails) - 2, 0, -1):
            if size(place - 1) <= TAIL_RATIO * max(size(place + 1), SHORTEST_TAIL_BYTES):
                del tails[place]
        tails.append(Tail(through, astuple(Digest())))
    return tuple(tails)


def _sign(network: Network, tx: Transaction, mark: Mark) -> None:
    """Not during a restore, whose log is confirmed only at its end."""
    trim = log.trim_of(tx, mark.origin)
    mark = replace(mark, floor=max(mark.floor, trim.floor), forgotten=log.forgotten_in(trim))
    if log.is_restoring(tx):
        tx.put(replace(mark, credential=b"", proof=b""))
    else:
        proof = network.key.sign(_statement(mark))
        tx.put(replace(mark, credential=network.credential, proof=proof))


def _statement(mark: Mark) -> bytes:
    said = "skerry mark", mark.origin, mark.through, mark.floor, mark.forgotten, mark.tails
    return msgspec.msgpack.encode(said)


def is_genuine(homes: Homes, mark: Mark, home: Group) -> bool:
    """Whether a present node of that home signed it."""
    signer = signer_of(homes.rpc.network, mark.credential, mark.proof, _statement(mark))
    if signer is None or signer.role != "region" or not homes.topology.admits(signer):
        return False
    return (group_of(signer.name), mark.origin) == (home.name, home.number)


def floor_for(mark: Mark, cursor: Cursor) -> int:
    """0 if that reader can lack no deletion that the log has lost."""
    floor = max(mark.floor, cursor.floor if cursor.floor <= mark.through else 0)
    return floor if floor > cursor.settled else 0


def tail_for(mark: Mark, cursor: Cursor) -> Tail:
    known_to = 0 if floor_for(mark, cursor) else cursor.settled
    return next((tail for tail in reversed(mark.tails) if tail.since <= known_to), mark.tails[0])


def rows_of(entries: Iterable[LogEntry | OwnEntry]) -> Rows:
    encode = msgspec.msgpack.encode
    return [(encode((e.sequence, e.kind, e.key, e.body is None)), e.body or b"") for e in entries]


async def take(
    homes: Homes,
    copy: "Copy",
    mark: Mark,
    rows: Iterable[OwnEntry],
    adopts: bool = False,
    cursor: Cursor | None = None,
) -> None:
    """Copy a deposited log: all of its rows, in order, or else the tail for that cursor.

    A restore or an heir also takes the rows past the mark, as a later mark may have been shown.
    """
    origin, cursor = mark.origin, cursor or Cursor.at(homes.local, mark.origin)
    if not mark.is_whole:
        return
    steps = (log.as_logged(origin, row) for row in rows)
    entries = await homes.runtime.long_work.collect("directory", steps)
    end = max(mark.through, entries[-1].sequence if entries else 0)
    if end <= cursor.settled:
        return
    purges = (each.sequence for each in entries if each.kind == log.PURGE)
    floor = floor_for(replace(mark, floor=max([mark.floor, *purges]), through=end), cursor)
    batch = LogBatch(origin, 0, [], None, floor, horizon=end, forgotten=mark.forgotten)
    fresh = iter([each for each in entries if each.sequence > cursor.settled])
    while some := list(a_step_of(fresh)):
        await copy.store([replace(batch, entries=some)], adopts)
    if floor:
        survivors = await homes.runtime.long_work.collect("directory", _survivors(entries))
        batch = replace(batch, survivors=survivors, span=sweeping.everything())
    await copy.store([replace(batch, settled=end)], adopts)
    await homes.sync()


async def take_own(homes: Homes, copy: "Copy") -> None:
    """At a restored region, whose rows are now the trustees'."""
    if mark := homes.local.get(Mark, homes.topology.group(homes.group).number):
        await take(homes, copy, mark, resumable(homes.local.query(OwnEntry)))


def _survivors(entries: Sequence[LogEntry]) -> Iterator[int | None]:
    seen = set[tuple[str, bytes]]()
    for each in reversed(entries):
        is_live = each.body is not None and (each.kind, each.key) not in seen
        seen.add((each.kind, each.key))
        yield sweeping.tag_of(each.kind, each.key) if is_live else None


def a_step_of(entries: Iterable[log.E]) -> Iterator[log.E]:
    return log.a_batch_of(islice(entries, ENTRIES_A_STEP))
