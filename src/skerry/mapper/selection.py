"""One page of a query across the fleet, as it travels to whoever holds the rows.

A cursor is a position in the order, not a reference to a row or to any node's state, so it outlives
its row and works at every endpoint. Such a record's `id` is a UUID that begins with the time of its
creation. It breaks ties, and in the default order it is the whole position.
"""

import base64
from collections.abc import Iterable
from functools import lru_cache
from operator import attrgetter
from typing import Any, ClassVar, TypeVar

import msgspec

from skerry.mapper.conditions import Condition
from skerry.mapper.schema import Record
from skerry.runtime.errors import Invalid

MAX_PAGE_ROWS = 1000
# A name of 255 four-byte characters and every other key, in base64, with room to spare.
MAX_CURSOR_CHARS = 4096
ID_BYTES = 16
BY_ID = ("created_at", "id")

_INVERTED = bytes(range(255, -1, -1))
T = TypeVar("T")


class Selection(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A subclass has a field for each condition that its index answers, named as in `where`."""

    kind: ClassVar[type[Record]]
    # The condition that chooses a range of the index. The others are tested on its rows.
    indexed_by: ClassVar[str]
    sort_keys: ClassVar[tuple[str, ...]]

    # Keys, with commas between. One that starts with "-" runs against the first.
    sort: str = "created_at"
    descending: bool = True
    limit: int = MAX_PAGE_ROWS
    # An earlier page's cursor, or the id of its last row.
    marker: str | None = None
    # Raise Unavailable rather than answer without a site.
    complete: bool = False
    # With a condition on the time of change, list deleted rows too.
    with_deleted: bool = False

    @classmethod
    def condition_names(cls) -> tuple[str, ...]:
        return cls.__struct_fields__[len(Selection.__struct_fields__) :]

    def conditions(self) -> list[Condition]:
        """Those that are set, less the one that the index answers. Raises Invalid."""
        values = {name: getattr(self, name) for name in self.condition_names()}
        del values[self.indexed_by]
        return [Condition.parse(*pair) for pair in values.items() if pair[1] not in (None, ())]

    @property
    def is_by_id(self) -> bool:
        return self.sort in BY_ID

    def has_known_order(self) -> bool:
        keys = self.sort.replace(",-", ",").split(",")
        return len(set(keys).intersection(self.sort_keys)) == len(keys)

    def position(self, record: Any) -> bytes:
        return position_of(record, self.sort)

    def is_past(self, position: bytes, other: bytes | None) -> bool:
        """Whether `position` comes after `other`. Everything comes after None."""
        return other is None or (position < other if self.descending else position > other)

    def cursor_at(self, position: bytes) -> str:
        if self.is_by_id:
            text = position.hex()
            return f"{text[:8]}-{text[8:12]}-{text[12:16]}-{text[16:20]}-{text[20:]}"
        return f"{self.sort}.{base64.urlsafe_b64encode(position).decode().rstrip('=')}"

    def cursor_after(self, record: Any) -> str:
        return self.cursor_at(self.position(record))

    def cursor_past_all(self) -> str:
        """Outside the default order. No key begins with 255, and no id is all zeros."""
        return self.cursor_at(bytes([0 if self.descending else 255]) * (ID_BYTES + 1))

    def position_at(self, cursor: str) -> bytes:
        text = cursor.partition(".")[2]
        try:
            if self.is_by_id:
                position = id_bytes(cursor)
            else:
                position = base64.b64decode(text + "=" * (-len(text) % 4), b"-_", validate=True)
        except ValueError:
            position = b""
        fits = len(position) == ID_BYTES if self.is_by_id else len(position) > ID_BYTES
        if fits and len(cursor) <= MAX_CURSOR_CHARS and cursor == self.cursor_at(position):
            return position
        raise Invalid(
            f"The marker {cursor[:100]!r} is neither an id nor a position in a list sorted by "
            f"{self.sort}. Use the link to the next page, or start again without a marker."
        )

    def cut(self, rows: list[T], ends: Iterable[bytes]) -> tuple[list[T], str | None]:
        """The first page of rows from several sources, and the cursor of the next.

        A source that stopped early vouches for nothing past its end, so the page stops there at the
        latest, and the next page misses nothing.
        """
        # An id's text sorts as its bytes do, and is already at hand.
        rows.sort(key=attrgetter("id") if self.is_by_id else self.position, reverse=self.descending)
        del rows[self.limit :]
        end = (max if self.descending else min)(ends, default=None)
        while end and rows and self.is_past(self.position(rows[-1]), end):
            rows.pop()
        end = self.position(rows[-1]) if len(rows) == self.limit else end
        return rows, self.cursor_at(end) if end else None


def id_bytes(record_id: str) -> bytes:
    return bytes.fromhex(record_id.replace("-", ""))


def position_of(record: Any, sort: str) -> bytes:
    """Bytes that compare as the records do. In the default order it reads only the id."""
    position = id_bytes(record.id)
    for field, is_against in _keys_from_last(sort):
        value = getattr(record, field)
        key = (value + 2**64).to_bytes(9) if type(value) is int else (value or "").encode() + b"\0"
        position = (key.translate(_INVERTED) if is_against else key) + position
    return position


@lru_cache(maxsize=64)
def _keys_from_last(sort: str) -> list[tuple[str, bool]]:
    keys = [] if sort in BY_ID else sort.split(",")
    return [(key.removeprefix("-"), key[0] == "-") for key in reversed(keys)]
