"""A query's filters, as one exact test on a server and cheaper tests that come before it.

The cheap tests look at bytes. They may let a wrong row through but never rule out a right one.
Patterns run on RE2, in time linear in the text, so none can stall a node.
"""

from collections.abc import Callable, Iterable
from operator import attrgetter
from typing import Any

from skerry.listing import rows
from skerry.listing.query import ListQuery
from skerry.listing.shelf import Block
from skerry.models.servers import Server
from skerry.runtime.errors import Invalid

MAX_PATTERN_CHARS = 255
MAX_PATTERN_STEPS = 600
MAX_PATTERN_MEMORY_BYTES = 256 << 10
MAX_FILTER_VALUES = 64
# RE2 usually takes a few nanoseconds a byte, but at worst about this long for each step of the
# pattern. Costs only decide how often a search lets other work run.
PATTERN_US_PER_BYTE_STEP = 0.01
MAX_BLOCK_PATTERN_US = 5000
READ_US = 1
DECODE_US = 4

Test = Callable[[Server], bool]
_SPECIAL = frozenset("\\^$.|?*+()[]{}")
# These would behave differently on a block's labels, which are many names on separate lines.
_NEEDS_WHOLE_TEXT = ("\\A", "\\z", "(?")


class Pattern:
    """Matches a value that contains the text, literally or as a regular expression.

    Clients look a server up by sending its name unescaped, so "a+b" must find "a+b".
    """

    def __init__(self, text: str, filter_name: str) -> None:
        if len(text) > MAX_PATTERN_CHARS:
            raise Invalid(f"The {filter_name} filter is over {MAX_PATTERN_CHARS} characters long.")
        self.steps = 0
        self._literal = text.encode()
        self._in_value = self._in_lines = None
        if not _SPECIAL.isdisjoint(text):
            self._in_value = _compile(self._literal, filter_name)
            self.steps = self._in_value.programsize
            if not any(mark in text for mark in _NEEDS_WHOLE_TEXT):
                self._in_lines = _compile(b"(?m)" + self._literal, filter_name)

    def matches(self, value: str | None) -> bool:
        if value is None:
            return False
        text = value.encode()
        return self._literal in text or bool(self._in_value and self._in_value.search(text))

    def matches_whole(self, value: str) -> bool:
        text = value.encode()
        return self._literal == text or bool(self._in_value and self._in_value.fullmatch(text))

    def may_match(self, lines: bytes) -> bool:
        if self._literal in lines:
            return True
        if self._in_lines is None:
            return self._in_value is not None
        return self.cost_us(lines) > MAX_BLOCK_PATTERN_US or bool(self._in_lines.search(lines))

    def cost_us(self, text: bytes) -> float:
        return len(text) * self.steps * PATTERN_US_PER_BYTE_STEP


def _compile(pattern: bytes, filter_name: str) -> Any:
    import re2  # Most nodes never see a pattern, and are spared its memory.

    options = re2.Options()
    options.max_mem, options.log_errors, options.never_capture = (
        MAX_PATTERN_MEMORY_BYTES,
        False,
        True,
    )
    try:
        compiled = re2.compile(pattern, options)
    except re2.error as error:
        reason = error.args[0]
        reason = reason.decode(errors="replace") if isinstance(reason, bytes) else reason
        raise Invalid(f"The {filter_name} filter is not a valid RE2 pattern: {reason}.") from None
    if compiled.programsize > MAX_PATTERN_STEPS:
        raise Invalid(f"The {filter_name} filter is too complex. Use fewer or smaller repeats.")
    return compiled


class Filters:
    """Everything in a query but its project, which chooses the shelf. Raises Invalid."""

    def __init__(self, query: ListQuery) -> None:
        for name in ("statuses", "tags", "tags_any", "not_tags", "not_tags_any"):
            if len(getattr(query, name)) > MAX_FILTER_VALUES:
                raise Invalid(f"The {name} filter has over {MAX_FILTER_VALUES} values.")
        self._name = None if query.name is None else Pattern(query.name, "name")
        self._ip = None if query.ip is None else Pattern(query.ip, "ip")
        self._statuses = [rows.status_label(status) for status in query.statuses]
        verbatim = _verbatim_values(query)
        self._needles = [value.encode() for value in (*verbatim.values(), *query.tags)]
        self._tests = [_equals(field, value) for field, value in verbatim.items()]
        self._tests += _other_tests(query, self._name, self._ip)
        self.is_empty = not self._tests
        self._reads_labels = bool(self._name or self._statuses)
        # Whether a search skips what it does not want a block at a time.
        self.is_quick = len(self._tests) == bool(self._name) + bool(self._statuses)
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
        self.spent_us += DECODE_US + len(row) / 100
        if self._ip:
            self.spent_us += self._ip.cost_us(b"255.255.255.255")
        return self.admit(rows.unpack(row))

    def _may_admit_labels(self, labels: bytes) -> bool:
        self.spent_us += 1 + len(labels) / 2000
        if self._statuses and not any(status in labels for status in self._statuses):
            return False
        if self._name is None:
            return True
        self.spent_us += min(self._name.cost_us(labels), MAX_BLOCK_PATTERN_US)
        return self._name.may_match(labels)


def _verbatim_values(query: ListQuery) -> dict[str, str]:
    """The fields that must equal a text, which then occurs in the row's bytes."""
    wanted = {
        "site": query.site,
        "flavor.id": query.flavor_id,
        "image_id": query.image_id,
        "host": query.host,
        "user_id": query.user_id,
        "key_name": query.key_name,
        "group_id": query.server_group_id,
    }
    return {field: value for field, value in wanted.items() if value is not None}


def _equals(field: str, value: object) -> Test:
    read = attrgetter(field)
    return lambda server: bool(read(server) == value)


def _other_tests(query: ListQuery, name: Pattern | None, ip: Pattern | None) -> list[Test]:
    tests: list[Test] = []
    if name:
        tests.append(lambda server: name.matches(server.name))
    if ip:
        tests.append(lambda server: ip.matches(server.address))
    if query.statuses:
        tests.append(lambda server: server.status in query.statuses)
    if query.reservation_id is not None:
        tests.append(_equals("reservation_id", query.reservation_id))
    if query.locked is not None:
        tests.append(_equals("locked", query.locked))
    if query.tags:
        tests.append(lambda server: set(query.tags).issubset(server.tags))
    if query.tags_any:
        tests.append(lambda server: not set(query.tags_any).isdisjoint(server.tags))
    if query.not_tags:
        tests.append(lambda server: not set(query.not_tags).issubset(server.tags))
    if query.not_tags_any:
        tests.append(lambda server: set(query.not_tags_any).isdisjoint(server.tags))
    if (since := query.changes_since_ms) is not None:
        tests.append(lambda server: server.updated_at >= since)
    if (before := query.changes_before_ms) is not None:
        tests.append(lambda server: server.updated_at <= before)
    return tests
