"""A query's conditions on an index's rows, with cheap tests that spare decoding most of them.

The cheap tests look at bytes. They may let a wrong row through but never rule out a right one.
"""

import re
from collections.abc import Callable, Generator, Iterable
from operator import attrgetter

from skerry.listing import rows
from skerry.listing.copies.shelf import rows_by, summary
from skerry.listing.query import ListQuery
from skerry.mapper.conditions import Pattern, compile_re2
from skerry.models.servers import Server
from skerry.native import Block

# RE2 usually takes a few nanoseconds a byte, but at worst 10 for each step of the pattern. So this
# many bytes times steps can take 5 ms, and a block that needs more is tested a row at a time.
MAX_BYTE_STEPS = 500_000

# These would behave differently on a block's labels, which are many names on separate lines.
_NEEDS_WHOLE_TEXT = (b"\\A", b"\\z", b"(?")
_SPELLED_OUT = re.compile(rb"\^?((?:[0-9]|\\\.)+)\$?")
_READERS = {field: attrgetter(field) for field in ListQuery.looked_up}


class Filters:
    """Raises Invalid."""

    def __init__(self, query: ListQuery) -> None:
        conditions = query.conditions()
        self._tests = [condition.test() for condition in conditions]
        patterns: dict[str, Pattern] = {
            c.field: c.value for c in conditions if c.how.endswith("matches")
        }
        self._name = name = patterns.get("name")
        self._name_in_lines = None
        self._wholes = {
            field: _spellings(each.literal.decode()) for field, each in patterns.items()
        }
        self._wholes |= {c.field: {c.value} for c in conditions if c.how == "contains"}
        if name and name.steps and not any(mark in name.literal for mark in _NEEDS_WHOLE_TEXT):
            self._name_in_lines = compile_re2(b"(?m)" + name.literal, "name")
        self._statuses = [rows.status_label(status) for status in query.status__in]
        self._look_ups = [
            (_READERS[c.field], c.value if c.how == "in" else (c.value,))
            for c in conditions
            if c.field in _READERS
        ]
        # A text that a field must equal occurs in the row's bytes, unless the field is derived.
        equal = [c.value for c in conditions if c.how == "eq" and c.field != "reservation_id"]
        self._needles = [
            v.encode()
            for v in (*equal, query.name__contains, *query.tags__has_all)
            if isinstance(v, str)
        ]
        self._address_in_row = _unanchored(patterns.get("addresses"))
        self.is_empty = not conditions
        self._reads_labels = bool(name or self._statuses)
        # Whether a search skips what it does not want a block at a time, from its first use.
        self.is_quick = len(conditions) == bool(name) + bool(self._statuses)

    def admit(self, server: Server) -> bool:
        return all(test(server) for test in self._tests)

    def is_sought(self, server: Server) -> bool:
        """Of one that it admits: neither "db.eu2" nor "db-eu" settles a search for "db.eu"."""
        if not self._wholes:
            return True  # Its rows may be rendered.
        held = {"name": (server.name,), "addresses": server.addresses}
        return all(whole.intersection(held[field]) for field, whole in self._wholes.items())

    def candidates(
        self, block: Block, take: Callable[[int], list[rows.Row]]
    ) -> Generator[None, None, Iterable[rows.Row]]:
        """The rows that `take` gives of the block, less many that cannot match. Long work."""
        if self._reads_labels and not self._may_admit_labels(summary(block, _labels)):
            return ()
        chosen: set[rows.Row] | None = None
        for read, values in self._look_ups:
            by_value = yield from rows_by(block, read)
            listed = {row for value in values for row in by_value.get(value, ())}
            if not (chosen := listed if chosen is None else chosen & listed):
                return ()
        found: Iterable[rows.Row] = take(block.count)
        if chosen:
            found = filter(chosen.__contains__, found)
        for needle in self._needles:
            found = [row for row in found if row.find(needle) >= 0]
        return list(filter(self._address_in_row, found) if self._address_in_row else found)

    def admit_row(self, row: rows.Row) -> bool:
        if self._reads_labels and not self._may_admit_labels(rows.label_of(row)):
            return False
        return self.is_empty or self.admit(rows.unpack(row))

    def _may_admit_labels(self, labels: bytes) -> bool:
        if self._statuses and not any(status in labels for status in self._statuses):
            return False
        if self._name is None or self._name.literal in labels:
            return True
        if self._name_in_lines is None or len(labels) * self._name.steps > MAX_BYTE_STEPS:
            return self._name.steps > 0
        return bool(self._name_in_lines.search(labels))


def _spellings(pattern: str) -> set[str]:
    """The one text that a client may mean by it. Some anchor it, and some escape it too."""
    inner = pattern.removeprefix("^").removesuffix("$")
    return {pattern, inner, re.sub(r"\\(\W)", r"\1", inner)}


def _unanchored(address: Pattern | None) -> Callable[[bytes], object] | None:
    """If each choice in the pattern spells out part of an address, a match has one in its bytes."""
    choices = (
        [_SPELLED_OUT.fullmatch(each) for each in address.literal.split(b"|")] if address else []
    )
    if not (choices and all(choices)):
        return None
    return re.compile(b"|".join(choice[1] for choice in choices if choice)).search


def _labels(held: list[rows.Row]) -> bytes:
    return b"".join(map(rows.label_of, held))
