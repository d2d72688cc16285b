"""A transaction's run on a copy of the state, which it leaves as it was."""

import random
from collections.abc import Iterator

import msgspec

from skerry.runtime.release import VERSION
from skerry.store.interface import View
from skerry.store.prepared.blanks import Blank, BlankTime, NeedsLeader
from skerry.store.prepared.script import Acts, Pieces, Script, Tally

RELEASE = VERSION.encode()
MARK_SECRET_BYTES = 11
# A longer one would cost the leader more to read than it saves.
MAX_SCRIPT_BYTES = 16 << 10
MOST_ROWS_A_SCAN = 4
# MessagePack encodes an earlier time in fewer bytes.
EARLIEST_MS = 1 << 32

_encode = msgspec.msgpack.Encoder().encode


class Marks:
    """What one process's blanks look like. No client can know, and no text has the byte 0xc1."""

    def __init__(self, secret: bytes) -> None:
        self.time, self.revision = b"\xc1" + secret[:5], b"\x7f\xc1" + secret[5:]
        self.id = self.time.hex("-", -4).encode()
        self.time_number, self.revision_number = map(int.from_bytes, (self.time, self.revision))
        self.cut = _encode(self.revision_number)

    def are_in(self, data: bytes) -> bool:
        return self.time in data or self.id in data or self.revision in data


class Rehearsal:
    """It stands in for the leader's `Writes`."""

    was_postponed = has_long_turn = False

    def __init__(self, view: View, marks: Marks, chance: random.Random) -> None:
        self._view, self.marks, self.random = view, marks, chance
        self.restored_at = view.restored_at
        self.revision, self.now_ms = Blank(marks.revision_number), BlankTime(marks.time_number)
        self.revision.least, self.now_ms.least = view.revision + 1, EARLIEST_MS
        self.reads: dict[bytes, bytes | None] = {}
        self.writes: dict[bytes, bytes | None] = {}
        self._empty_ranges: list[tuple[bytes, bytes]] = []

    def get(self, key: bytes) -> bytes | None:
        if key in self.writes:
            return self.writes[key]
        value = self.reads[key] = self._view.get(key)
        return value

    def scan(
        self, start: bytes, end: bytes, reverse: bool = False
    ) -> Iterator[tuple[bytes, bytes]]:
        """As far as it is followed, it is so many reads with empty ranges between them."""
        if any(start <= key < end for key in self.writes):
            raise NeedsLeader("a scan of its own writes")
        for passed, (key, value) in enumerate(self._view.scan(start, end, reverse)):
            if passed == MOST_ROWS_A_SCAN:
                raise NeedsLeader("a long scan")
            self._empty_ranges.append((key + b"\0", end) if reverse else (start, key))
            start, end = (start, key) if reverse else (key + b"\0", end)
            self.reads[key] = value
            yield key, value
        self._empty_ranges.append((start, end))

    def count(self, start: bytes, end: bytes) -> int:
        return len(list(self.scan(start, end)))

    def put(self, key: bytes, value: bytes) -> None:
        self.writes[key] = value

    def delete(self, key: bytes) -> None:
        if self.get(key) is not None:
            self.writes[key] = None

    def pieces_of(self, value: bytes) -> Pieces:
        return value.split(self.marks.cut)

    def script(self, argument: bytes, tallies: list[Tally], result: bytes, rest: bytes) -> bytes:
        """Each tally takes the place of its row's read and write."""
        marks, reads = self.marks, self.reads
        if marks.are_in(b"".join(filter(None, (argument, *reads.values())))):
            raise NeedsLeader("a mark that no blank has made")
        writes = {k: None if v is None else v.split(marks.cut) for k, v in self.writes.items()}
        for tally in tallies:
            del reads[tally.key]
            writes.pop(tally.key, None)
        acts = _encode(
            Acts(reads, self._empty_ranges, tallies, writes, self.pieces_of(result), rest)
        )
        if len(acts) > MAX_SCRIPT_BYTES or marks.revision in acts:
            raise NeedsLeader("too long a script, or a revision outside any row")
        bounds = self.restored_at, self.revision.least, self.now_ms.least
        places = _places(marks.time, acts), _places(marks.id, acts)
        return _encode(Script(RELEASE, *bounds, *places, acts))


def _places(mark: bytes, data: bytes) -> list[int]:
    places, place = [], data.find(mark)
    while place >= 0:
        places.append(place)
        place = data.find(mark, place + len(mark))
    return places
