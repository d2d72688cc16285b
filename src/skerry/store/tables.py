"""A group's keys: the applied state, and on the leader the writes still in flight above it.

One sorted index holds every key that has an applied value or a write in flight, so a scan never
merges anything: it walks the index, looks each key up, and skips those with no value.
"""

import random
from bisect import bisect_left
from collections.abc import Iterator
from itertools import islice
from weakref import ref

from skerry.native import Draft, KeyIndex, Layers
from skerry.store.outcomes import Decided
from skerry.store.snapshot import chunks_of

KeyWrites = dict[bytes, bytes | None]
# No table has an empty name, so this key is nobody else's.
RESTORED_AT = b"\0restored_at"
# How far revisions are ahead of the log's indexes, since an accepted loss made them leap.
REVISION_LEAD = b"\0revision_lead"
# "RESTORED_AT REVISION", as they were before the group last went back, until a service deletes it.
# Whoever restores a state that is known to be the newest there is puts only its revision here.
WENT_BACK_FROM = b"\0went_back_from"
# Another state can be stored under this prefix, in many entries. Once `STAGED_WHOLE` is there too,
# it takes the place of the present one at the next loss, all at once.
STAGED, STAGED_WHOLE = b"\0staged/", b"\0staged_whole"
# A key starts with its table's name.
PAST_EVERY_KEY = b"\xff"
KEYS_A_STEP = 64


def unstaged(values: dict[bytes, bytes]) -> dict[bytes, bytes]:
    """The state that follows an entry which has begun a new epoch."""
    if STAGED_WHOLE not in values:
        return values
    staged = {key[len(STAGED) :]: values[key] for key in values if key.startswith(STAGED)}
    return staged | {key: values[key] for key in (RESTORED_AT, REVISION_LEAD)}


class Frozen:
    """The applied state at one revision: the present one, with each later write taken back.

    A key that had a value then is in the index or in `_written`, at every later moment.
    """

    def __init__(self, tables: "Tables") -> None:
        self.revision, self.restored_at = tables.revision, tables.restored_at
        self._layers, self._index, self.size = tables.layers, tables.index, tables.layers.size
        self._before: KeyWrites = {}
        self._written = KeyIndex(())

    def get(self, key: bytes) -> bytes | None:
        return self._before[key] if key in self._before else self._layers.get(key)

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

    def chunks(self) -> Iterator[dict[bytes, bytes]]:
        """Every pair, in no order, at a small part of the cost of `scan`."""
        start, rewritten = b"", list[bytes]()
        while start != PAST_EVERY_KEY:
            chunk = next(chunks_of(self._layers.scan(start, PAST_EVERY_KEY, False)), {})
            end = next(reversed(chunk)) + b"\0" if chunk else PAST_EVERY_KEY
            for key in self._written.between(start, end, False):
                chunk.pop(key, None)
                rewritten.append(key)
            start = end
            if chunk:
                yield chunk
        pairs = ((key, self._before[key]) for key in rewritten)
        yield from chunks_of((key, value) for key, value in pairs if value is not None)

    def keep_from(self, writes: KeyWrites) -> None:
        for key in writes:
            if key not in self._before:
                self._before[key] = self._layers.get(key)
                self._written.add(key)

    def amend(self, writes: KeyWrites) -> None:
        """Show these as applied, in this view only."""
        for key, value in writes.items():
            self.size += (value is not None) - (self.get(key) is not None)
            self._before[key] = value
            self._written.add(key)


class Tables:
    """Serves as the view of applied state, for the replica's whole life."""

    def __init__(self, values: dict[bytes, bytes], applied: int) -> None:
        self._frozen: set[ref[Frozen]] = set()
        self.load(values, applied)

    def load(self, values: dict[bytes, bytes], applied: int) -> None:
        self.adopt(Layers(values), applied)

    def adopt(self, layers: Layers, applied: int) -> None:
        self._frozen.clear()  # They keep the former layers, which nothing changes any more.
        self.revision_lead = int(layers.get(REVISION_LEAD) or 0)
        self.revision = applied + self.revision_lead
        self.layers = layers
        self.index, self.in_flight, self.get = layers.index, layers.in_flight, layers.get
        self.restored_at = int(layers.get(RESTORED_AT) or 0)

    def scan(
        self, start: bytes, end: bytes, reverse: bool = False
    ) -> Iterator[tuple[bytes, bytes]]:
        return self.layers.scan(start, end, reverse)

    def copy(self) -> dict[bytes, bytes]:
        """It takes one step, however large the state is."""
        return dict(self.scan(b"", PAST_EVERY_KEY))

    def frozen(self) -> Frozen:
        self._frozen.add(ref(frozen := Frozen(self), self._frozen.discard))
        return frozen

    def begin(self, index: int, now_ms: int, chance: random.Random) -> "Transaction":
        tx = Transaction(self.layers, index + self.revision_lead)
        tx.restored_at, tx.now_ms, tx.random = self.restored_at, now_ms, chance
        return tx

    def apply(self, revision: int, writes: KeyWrites) -> None:
        if self._frozen:
            for reference in list(self._frozen):
                if frozen := reference():
                    frozen.keep_from(writes)
        self.layers.apply(revision, writes)

    def discard_in_flight(self) -> None:
        self.layers.discard_in_flight()


class Transaction(Draft):
    restored_at: int
    now_ms: int
    random: random.Random
    was_postponed = has_long_turn = False
    # Set by a party's transaction.
    party: Decided | None = None
    # The keys that are in the index and have no value, as of so many edits.
    _deleted: tuple[int, list[bytes]] = (-1, [])

    def scan(
        self, start: bytes, end: bytes, reverse: bool = False
    ) -> Iterator[tuple[bytes, bytes]]:
        return self.between(start, end, reverse)

    def part(self) -> "Transaction":
        """A step that can be taken back by itself. It ends with its `abort`, or with `absorb`."""
        part = Transaction(self.layers, self.revision)
        part.restored_at, part.now_ms, part.random = self.restored_at, self.now_ms, self.random
        return part

    def count(self, start: bytes, end: bytes) -> int:
        layers, (edits, deleted) = self.layers, self._deleted
        if edits != self.edits:
            deleted = sorted(key for key, (_, value) in layers.in_flight.items() if value is None)
            self._deleted = self.edits, deleted
        hidden = bisect_left(deleted, end) - bisect_left(deleted, start)
        return layers.index.count(start, end) - hidden
