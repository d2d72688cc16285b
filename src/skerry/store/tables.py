"""A group's keys: the applied state, and on the leader the writes still in flight above it.

One sorted index holds every key that has an applied value or a write in flight, so a scan never
merges anything: it walks the index, looks each key up, and skips those with no value.
"""

import random
from bisect import bisect_left
from collections.abc import Iterable, Iterator
from itertools import islice
from weakref import WeakSet

from sortedcontainers import SortedList

KeyWrites = dict[bytes, bytes | None]
# No table has an empty name, so this key is nobody else's.
RESTORED_AT = b"\0restored_at"
# How far revisions are ahead of the log's indexes, since an accepted loss made them leap.
REVISION_LEAD = b"\0revision_lead"
MAX_UNSORTED_KEYS = 512
KEYS_A_STEP = 64
_HALF_OPEN = (True, False)


class KeyIndex:
    """Sorts new keys only when a scan needs them, or in bulk: most are gone again before either."""

    def __init__(self, keys: Iterable[bytes]) -> None:
        self._sorted = SortedList(keys)
        self.unsorted: set[bytes] = set()

    def remove(self, key: bytes) -> None:
        if key in self.unsorted:
            self.unsorted.remove(key)
        else:
            self._sorted.remove(key)

    def sort(self) -> None:
        for key in self.unsorted:
            self._sorted.add(key)
        self.unsorted.clear()

    def between(self, start: bytes, end: bytes, reverse: bool) -> Iterator[bytes]:
        if self.unsorted:
            self.sort()
        return self._sorted.irange(start, end, _HALF_OPEN, reverse)

    def count(self, start: bytes, end: bytes) -> int:
        self.sort()
        return self._sorted.bisect_left(end) - self._sorted.bisect_left(start)


class Frozen:
    """The applied state at one revision: the present one, with each later write taken back.

    A key that had a value then is in the index or in `_written`, at every later moment.
    """

    def __init__(self, tables: "Tables") -> None:
        self.revision, self.restored_at = tables.revision, tables.restored_at
        self._values, self._index = tables.values, tables.index
        self._before: KeyWrites = {}
        self._written = KeyIndex(())

    def get(self, key: bytes) -> bytes | None:
        return self._before[key] if key in self._before else self._values.get(key)

    def scan(
        self, start: bytes, end: bytes, reverse: bool = False
    ) -> Iterator[tuple[bytes, bytes]]:
        """Entries may be applied between any two pairs."""
        while True:
            sources = (index.between(start, end, reverse) for index in (self._index, self._written))
            found = {key for source in sources for key in islice(source, KEYS_A_STEP)}
            if not (keys := sorted(found, reverse=reverse)[:KEYS_A_STEP]):
                return
            for key in keys:
                if (value := self.get(key)) is not None:
                    yield key, value
            start, end = (start, keys[-1]) if reverse else (keys[-1] + b"\0", end)

    def keep_from(self, writes: KeyWrites) -> None:
        for key in writes:
            if key not in self._before:
                self._before[key] = self._values.get(key)
                self._written.unsorted.add(key)

    def detach(self) -> None:
        self._values = self._values.copy()


class Tables:
    """Serves as the view of applied state, for the replica's whole life."""

    def __init__(self, values: dict[bytes, bytes], applied: int) -> None:
        self._frozen: WeakSet[Frozen] = WeakSet()
        self.load(values, applied)

    def load(self, values: dict[bytes, bytes], applied: int) -> None:
        while self._frozen:
            self._frozen.pop().detach()
        self.revision_lead = int(values.get(REVISION_LEAD, 0))
        self.values, self.revision = values, applied + self.revision_lead
        self.index = KeyIndex(values)
        self.in_flight: dict[bytes, tuple[int, bytes | None]] = {}
        self.get = values.get
        self.restored_at = int(values.get(RESTORED_AT, 0))

    def scan(
        self, start: bytes, end: bytes, reverse: bool = False
    ) -> Iterator[tuple[bytes, bytes]]:
        get = self.get
        for key in self.index.between(start, end, reverse):
            if (value := get(key)) is not None:
                yield key, value

    def frozen(self) -> Frozen:
        self._frozen.add(frozen := Frozen(self))
        return frozen

    def apply(self, revision: int, writes: KeyWrites) -> None:
        values, in_flight = self.values, self.in_flight
        for frozen in self._frozen or ():
            frozen.keep_from(writes)
        for key, value in writes.items():
            newest = in_flight.get(key)
            if newest is not None and newest[0] == revision:
                del in_flight[key]
            if value is not None:
                if newest is None and key not in values:
                    self.index.unsorted.add(key)
                values[key] = value
            elif (values.pop(key, None) is not None or newest) and key not in in_flight:
                self.index.remove(key)
        if len(self.index.unsorted) > MAX_UNSORTED_KEYS:
            self.index.sort()

    def discard_in_flight(self) -> None:
        for key in self.in_flight:
            if key not in self.values:
                self.index.remove(key)
        self.in_flight.clear()


class Transaction:
    """Writes straight into the in-flight layer, and remembers how to take that back."""

    __slots__ = (
        "_deleted",
        "_tables",
        "_undo",
        "has_long_turn",
        "now_ms",
        "random",
        "revision",
        "was_postponed",
        "writes",
    )

    def __init__(self, tables: Tables, index: int, now_ms: int, chance: random.Random) -> None:
        self.revision, self.now_ms, self.random = index + tables.revision_lead, now_ms, chance
        self.was_postponed = self.has_long_turn = False
        # The keys that are in the index and have no value, once `count` has needed them.
        self._deleted: list[bytes] | None = None
        self.writes: KeyWrites = {}
        self._tables = tables
        self._undo: dict[bytes, tuple[int, bytes | None]] = {}

    @property
    def restored_at(self) -> int:
        return self._tables.restored_at

    def get(self, key: bytes) -> bytes | None:
        newest = self._tables.in_flight.get(key)
        return self._tables.get(key) if newest is None else newest[1]

    def scan(
        self, start: bytes, end: bytes, reverse: bool = False
    ) -> Iterator[tuple[bytes, bytes]]:
        for key in self._tables.index.between(start, end, reverse):
            if (value := self.get(key)) is not None:
                yield key, value

    def count(self, start: bytes, end: bytes) -> int:
        tables, deleted = self._tables, self._deleted
        if deleted is None:
            gone = (key for key, (_, value) in tables.in_flight.items() if value is None)
            deleted = self._deleted = sorted(gone)
        hidden = bisect_left(deleted, end) - bisect_left(deleted, start)
        return tables.index.count(start, end) - hidden

    def put(self, key: bytes, value: bytes | None) -> None:
        tables, self._deleted = self._tables, None
        newest = tables.in_flight.get(key)
        if newest is None:
            if key not in tables.values:
                tables.index.unsorted.add(key)
        elif key not in self.writes:
            self._undo[key] = newest
        tables.in_flight[key] = self.revision, value
        self.writes[key] = value

    def delete(self, key: bytes) -> None:
        if self.get(key) is not None:
            self.put(key, None)

    def abort(self) -> None:
        tables = self._tables
        for key in self.writes:
            if key in self._undo:
                tables.in_flight[key] = self._undo[key]
            else:
                del tables.in_flight[key]
                if key not in tables.values:
                    tables.index.remove(key)
        self.writes.clear()
