"""The entries after a base, in memory, and how much of them the disk has.

base.index <= commit <= last, and a committed entry never changes. Terms never fall along a log.
"""

import math
from bisect import bisect_left
from itertools import accumulate
from operator import attrgetter

from skerry.store.messages import Base, Config, Entry, Position

MAX_BATCH_BYTES = 1 << 20
ENTRY_OVERHEAD_BYTES = 120
_CONFIG, _DATA = attrgetter("config"), attrgetter("data")


class BrokenInvariant(AssertionError):
    """Going on could give a wrong answer, so the replica must stop."""


class Log:
    def __init__(self, base: Base) -> None:
        self.handed = base.index  # Given to the disk, perhaps not yet synced.
        self.durable = base.index
        self.restart_at(base)

    def restart_at(self, base: Base) -> None:
        self.base = base
        self.last = self.commit = base.index
        self.last_term = base.term
        self._entries: list[Entry] = []
        # A running total of their sizes: before the first, and after each.
        self._totals = [0]
        self._configs = [(base.index, base.config)]

    @property
    def size_bytes(self) -> int:
        return self._totals[-1] - self._totals[0]

    @property
    def position(self) -> Position:
        return self.last_term, self.last

    @property
    def config(self) -> Config:
        """The newest members in the log. They are in force even before they are committed."""
        return self._configs[-1][1]

    @property
    def config_is_committed(self) -> bool:
        return self._configs[-1][0] <= self.commit

    @property
    def committed_position(self) -> Position:
        return self.term_at(self.commit), self.commit

    def entry(self, index: int) -> Entry:
        return self._entries[index - self.base.index - 1]

    def term_at(self, index: int) -> int:
        offset = index - self.base.index
        return self._entries[offset - 1].term if offset else self.base.term

    def has(self, index: int, term: int) -> bool:
        """Whether the log agrees up to here with a leader's, as its committed part always does."""
        return index < self.base.index or (index <= self.last and self.term_at(index) == term)

    def is_contradicted(self, after: int, after_term: int, entries: list[Entry]) -> bool:
        """Whether this piece of another log cannot share its history with what is committed."""
        if after > self.commit:
            return False
        if after == self.commit:
            return self.term_at(after) != after_term
        terms = [after_term, *(entry.term for entry in entries[: self.commit - after])]
        return any(
            term > self.base.term if index < self.base.index else term != self.term_at(index)
            for index, term in enumerate(terms, after)
        )

    def base_at(self, index: int) -> Base:
        config = next(config for at, config in reversed(self._configs) if at <= index)
        return Base(index, self.term_at(index), config)

    def entries_after(self, index: int) -> list[Entry]:
        return self._entries[index - self.base.index :]

    def between(self, after: int, through: int) -> list[Entry]:
        return self._entries[after - self.base.index : through - self.base.index]

    def batch_after(self, index: int, most_bytes: float = math.inf) -> tuple[list[Entry], int]:
        """As many entries as suit one message, and their size."""
        totals, start = self._totals, index - self.base.index
        if (end := len(self._entries)) <= start:
            return [], 0
        size = totals[end] - totals[start]
        if size > MAX_BATCH_BYTES or size > most_bytes:
            end = bisect_left(totals, totals[start] + min(most_bytes, MAX_BATCH_BYTES), start, end)
            size = totals[end] - totals[start]
        return self._entries[start:end], size

    def append(self, entry: Entry) -> None:
        self._entries.append(entry)
        self._totals.append(self._totals[-1] + len(entry.data) + ENTRY_OVERHEAD_BYTES)
        self.last += 1
        self.last_term = entry.term
        if entry.config is not None:
            self._configs.append((self.last, entry.config))

    def merge(self, after: int, entries: list[Entry], commit: int) -> int:
        """Take another log's entries after a shared one. Returns how far the two now agree."""
        end = after + len(entries)
        if after < self.last:
            while after < end and self.has(after + 1, entries[after - end].term):
                after += 1
            entries = entries[after - end :] if after < end else []
            if entries and after < self.last:
                self.truncate(after)
        if len(entries) == 1:
            self.append(entries[0])
        elif entries:
            self._extend(entries)
        if commit > self.commit:
            self.commit = commit if commit < end else max(end, self.commit)
        return end

    def _extend(self, entries: list[Entry]) -> None:
        if any(map(_CONFIG, entries)):
            numbered = enumerate(entries, self.last + 1)
            self._configs += [(at, entry.config) for at, entry in numbered if entry.config]
        sizes = map(ENTRY_OVERHEAD_BYTES.__add__, map(len, map(_DATA, entries)))
        self._totals += accumulate(sizes, initial=self._totals.pop())
        self._entries += entries
        self.last += len(entries)
        self.last_term = entries[-1].term

    def discard_for(self, base: Base) -> None:
        """Keep nothing, as a snapshot that ends at `base` takes the place of all of it."""
        kept = min(self.commit, base.index)
        self.handed, self.durable = min(self.handed, kept), min(self.durable, kept)
        self.restart_at(base)

    def truncate(self, last: int) -> None:
        if last < self.commit:
            raise BrokenInvariant(f"Entry {last + 1} is committed, so it cannot be replaced.")
        kept = last - self.base.index
        del self._entries[kept:], self._totals[kept + 1 :]
        self.last, self.last_term = last, self.term_at(last)
        self.handed, self.durable = min(self.handed, last), min(self.durable, last)
        self._configs = [(at, config) for at, config in self._configs if at <= last]

    def forget_through(self, index: int) -> None:
        """Free the memory of entries that are applied and on disk."""
        if index > self.base.index:
            base = self.base_at(index)
            gone = index - self.base.index
            del self._entries[:gone], self._totals[:gone]
            self.base = base
            self._configs = [(index, base.config), *(c for c in self._configs if c[0] > index)]
