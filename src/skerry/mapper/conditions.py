"""What `where(field__test=value)` means, at a home and across the fleet.

Patterns run on RE2, in time linear in the text, so none can stall a node.
"""

import operator
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple, Self

from skerry.runtime.errors import Invalid

MAX_PATTERN_CHARS = 255
MAX_PATTERN_STEPS = 600
MAX_PATTERN_MEMORY_BYTES = 256 << 10
MAX_VALUES = 64

_SPECIAL = frozenset("\\^$.|?*+()[]{}")
# How each is written in a plan, and what makes a test of a field's value from the wanted one.
_TESTS: dict[str, tuple[str, Callable[[Any], Callable[[Any], Any]]]] = {
    "eq": ("=", lambda wanted: partial(operator.eq, wanted)),
    "gt": (">", lambda bound: partial(operator.lt, bound)),
    "gte": (">=", lambda bound: partial(operator.le, bound)),
    "lt": ("<", lambda bound: partial(operator.gt, bound)),
    "lte": ("<=", lambda bound: partial(operator.ge, bound)),
    "in": ("in", lambda wanted: partial(operator.contains, wanted)),
    "matches": ("matches", lambda pattern: pattern.matches),
    "any_matches": ("has a match of", lambda pattern: lambda all: any(map(pattern.matches, all))),
    "contains": ("contains", lambda wanted: lambda value: wanted in value),
    "has_all": ("has all of", lambda wanted: set(wanted).issubset),
    "has_any": ("has any of", lambda wanted: set(wanted).intersection),
    "lacks_all": ("lacks all of", lambda wanted: set(wanted).isdisjoint),
    "lacks_any": ("lacks any of", lambda wanted: set(wanted).difference),
}


class Condition(NamedTuple):
    field: str
    how: str
    value: Any

    @classmethod
    def parse(cls, name: str, value: Any) -> Self:
        """`flavor__id` is a field of a field. Raises Invalid for a value that is too costly."""
        field, _, how = name.rpartition("__")
        if not field or how not in _TESTS:
            field, how = name, "eq"
        if isinstance(value, tuple) and len(value) > MAX_VALUES:
            raise Invalid(f"The {field} filter has over {MAX_VALUES} values.")
        value = Pattern(value, field) if how.endswith("matches") else value
        return cls(field.replace("__", "."), how, value)

    def test(self) -> Callable[[Any], object]:
        read, holds = operator.attrgetter(self.field), _TESTS[self.how][1](self.value)
        return lambda record: holds(read(record))

    def __str__(self) -> str:
        return f"{self.field} {_TESTS[self.how][0]} {self.value!r}"


class Pattern:
    """Matches a value that contains the text, literally or as a regular expression.

    Clients look a server up by sending its name unescaped, so "a+b" must find "a+b". So must "c++",
    which Nova takes as a pattern, though RE2 cannot.
    """

    def __init__(self, text: str, field: str) -> None:
        if len(text) > MAX_PATTERN_CHARS:
            raise Invalid(f"The {field} filter is over {MAX_PATTERN_CHARS} characters long.")
        self.literal = text.encode()
        self._compiled = None if _SPECIAL.isdisjoint(text) else compile_re2(self.literal, field)
        self.steps: int = self._compiled.programsize if self._compiled else 0

    def matches(self, value: str | None) -> bool:
        if value is None:
            return False
        text = value.encode()
        return self.literal in text or bool(self._compiled and self._compiled.search(text))

    def __repr__(self) -> str:
        return repr(self.literal.decode())


def compile_re2(pattern: bytes, field: str) -> Any:
    """None if it repeats a repeat, and so can only be plain text."""
    import re2  # Most nodes never see a pattern, and are spared its memory.

    options = re2.Options()
    options.max_mem = MAX_PATTERN_MEMORY_BYTES
    options.log_errors, options.never_capture = False, True
    try:
        compiled = re2.compile(pattern, options)
    except re2.error as error:
        reason = error.args[0]
        reason = reason.decode(errors="replace") if isinstance(reason, bytes) else reason
        if reason.startswith("bad repetition operator"):
            return None
        raise Invalid(f"The {field} filter is not a valid RE2 pattern: {reason}.") from None
    if compiled.programsize > MAX_PATTERN_STEPS:
        raise Invalid(f"The {field} filter is too complex. Use fewer or smaller repeats.")
    return compiled
