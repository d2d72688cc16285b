"""Roughly how much each site has idle, for each project, in eight bytes a holder.

Only a site speaks of itself, and its later word replaces its earlier. So news may come twice, or
in any order.
"""

import math
import struct
from array import array
from bisect import bisect_left
from collections import deque
from functools import lru_cache
from itertools import islice
from zlib import crc32

import msgspec
from msgspec.structs import astuple

from skerry.models.size import Size

# A project's key, and its level.
CHANGE = struct.Struct("!IH")
MOST_SITES, MOST_STAMP = 2**16, 2**32
# Several times what 50,000 projects need. They bound what a faulty site can make others keep.
MOST_ROWS, MOST_ENTRIES = 300_000, 4_000_000
# A holder that has emptied is remembered for a while, in case older news of it is still to come.
EMPTIED_KEPT = 8192

# By key, the entries: a site's number, a stamp and a level, in 16, 32 and 16 bits.
Page = list[tuple[int, list[int]]]


class Bulletin(msgspec.Struct, array_like=True, gc=False):
    """Some of one site's levels."""

    site: int
    stamp: int
    """About the second in which it was made."""
    changes: bytes


def key_of(project_id: str) -> int:
    """Two projects may share one, and then ask some holders in vain."""
    return crc32(project_id.encode())


def level_of(size: Size) -> int:
    """Each unit's nearest power of two, in five bits."""
    a, b, c = (min(31, 1 + round(math.log2(n))) if n > 0 else 0 for n in astuple(size))
    return a << 10 | b << 5 | c


@lru_cache(4096)
def size_of(level: int) -> Size:
    return Size(*(1 << (level >> shift & 31) >> 1 for shift in (10, 5, 0)))


def unpack(entry: int) -> tuple[int, int, int]:
    return entry >> 48, entry >> 16 & 0xFFFF_FFFF, entry & 0xFFFF


class IdleMap:
    def __init__(self) -> None:
        self._rows: dict[int, array[int]] = {}
        self._emptied: deque[tuple[int, int]] = deque()
        self.entries = 0

    def holders(self, key: int) -> list[tuple[int, Size]]:
        """By their sites' numbers."""
        return [(e >> 48, size_of(e & 0xFFFF)) for e in self._rows.get(key, ()) if e & 0xFFFF]

    def get(self, key: int, site: int) -> tuple[int, int]:
        """The stamp and the level."""
        row = self._rows.get(key, ())
        at = bisect_left(row, site << 48)
        return unpack(row[at])[1:] if at < len(row) and row[at] >> 48 == site else (0, 0)

    def put(self, key: int, site: int, stamp: int, level: int) -> bool:
        """True if it was news."""
        is_sound = 0 <= site < MOST_SITES and 0 <= stamp < MOST_STAMP
        if not is_sound or (key not in self._rows and len(self._rows) >= MOST_ROWS):
            return False
        row = self._rows.get(key) or self._rows.setdefault(key, array("Q"))
        at, entry = bisect_left(row, site << 48), site << 48 | stamp << 16 | level
        if at < len(row) and row[at] >> 48 == site:
            if entry <= row[at]:
                return False
            row[at] = entry
        elif self.entries < MOST_ENTRIES:
            row.insert(at, entry)
            self.entries += 1
        else:
            return False
        if not level:
            self._emptied.append((key, entry))
            if len(self._emptied) > EMPTIED_KEPT:
                self._forget(*self._emptied.popleft())
        return True

    def hear(self, bulletin: Bulletin) -> bool:
        """True if any of it was news."""
        site, stamp, changes = bulletin.site, bulletin.stamp, CHANGE.iter_unpack(bulletin.changes)
        return sum(self.put(key, site, stamp, level) for key, level in changes) > 0

    def page(self, start: int, rows: int) -> Page:
        return [(key, row.tolist()) for key, row in islice(self._rows.items(), start, start + rows)]

    def _forget(self, key: int, entry: int) -> None:
        if (row := self._rows.get(key)) and entry in row:
            row.remove(entry)
            self.entries -= 1
            if not row:
                del self._rows[key]
