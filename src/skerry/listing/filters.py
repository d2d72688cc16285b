"""A query's conditions on an index's rows, with cheap tests that spare decoding most of them.

The cheap tests look at bytes. They may let a wrong row through but never rule out a right one.
"""

from collections.abc import Iterable

from skerry.listing import rows
from skerry.listing.query import ListQuery
from skerry.listing.shelf import Block
from skerry.mapper.conditions import Pattern, compile_re2
from skerry.models.servers import Server

# RE2 usually takes a few nanoseconds a byte, but at worst about this long for each step of the
# pattern. Costs only decide how often a search lets other work run.
PATTERN_US_PER_BYTE_STEP = 0.01
MAX_BLOCK_PATTERN_US = 5000
READ_US = 1
DECODE_US = 4
ADDRESS_BYTES = len("255.255.255.255")

# These would behave differently on a block's labels, which are many names on separate lines.
_NEEDS_WHOLE_TEXT = (b"\\A", b"\\z", b"(?")


class Filters:
    """Raises Invalid."""

    def __init__(self, query: ListQuery) -> None:
        conditions = query.conditions()
        self._tests = [condition.test() for condition in conditions]
        patterns: dict[str, Pattern] = {c.field: c.value for c in conditions if c.how == "matches"}
        self._name = name = patterns.get("name")
        self._name_in_lines = None
        if name and name.steps and not any(mark in name.literal for mark in _NEEDS_WHOLE_TEXT):
            self._name_in_lines = compile_re2(b"(?m)" + name.literal, "name")
        steps = patterns["address"].steps if "address" in patterns else 0
        self._decode_us = DECODE_US + ADDRESS_BYTES * steps * PATTERN_US_PER_BYTE_STEP
        self._statuses = [rows.status_label(status) for status in query.status__in]
        # A text that a field must equal occurs in the row's bytes, unless the field is derived.
        equal = [c.value for c in conditions if c.how == "eq" and c.field != "reservation_id"]
        self._needles = [v.encode() for v in (*equal, *query.tags__has_all) if isinstance(v, str)]
        self.is_empty = not conditions
        self._reads_labels = bool(name or self._statuses)
        # Whether a search skips what it does not want a block at a time.
        self.is_quick = len(conditions) == bool(name) + bool(self._statuses)
        self.spent_us = 0.0

    def admit(self, server: Server) -> bool:
        return all(test(server) for test in self._tests)

    def is_sought(self, server: Server) -> bool:
        """Of one that it admits: a search for the name "web" is not settled by "web-2"."""
        return self._name is None or self._name.matches_whole(server.name)

    def candidates(self, block: Block, after: bytes | None, descending: bool) -> Iterable[rows.Row]:
        """The block's rows past a position, less many that cannot match."""
        if self._reads_labels:
            self.spent_us += 0 if block.labels else len(block.rows) * READ_US
            if not self._may_admit_labels(block.joined_labels()):
                return ()
        found: Iterable[rows.Row] = block.rows_past(after, descending)
        for needle in self._needles:
            self.spent_us += len(block.rows) * READ_US
            if not (found := [row for row in found if row.find(needle) >= 0]):
                break
        return found

    def admit_row(self, row: rows.Row) -> bool:
        self.spent_us += READ_US
        if self._reads_labels and not self._may_admit_labels(rows.label_of(row)):
            return False
        self.spent_us += self._decode_us + len(row) / 100
        return self.admit(rows.unpack(row))

    def _may_admit_labels(self, labels: bytes) -> bool:
        self.spent_us += 1 + len(labels) / 2000
        if self._statuses and not any(status in labels for status in self._statuses):
            return False
        if self._name is None:
            return True
        cost_us = len(labels) * self._name.steps * PATTERN_US_PER_BYTE_STEP
        self.spent_us += min(cost_us, MAX_BLOCK_PATTERN_US)
        if self._name.literal in labels:
            return True
        if self._name_in_lines is None or cost_us > MAX_BLOCK_PATTERN_US:
            return self._name.steps > 0
        return bool(self._name_in_lines.search(labels))
