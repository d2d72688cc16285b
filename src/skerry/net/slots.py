"""Which region is the home of each hash slot: a founding one, until a move says otherwise."""

import math
import zlib
from collections.abc import Iterable, Sequence

import msgspec

# Enough for a few hundred regions. Drawing an id in a given slot takes as many tries.
LEAST_SLOTS = 1024


def slot_among(count: int, text: str) -> int:
    return zlib.crc32(text.encode()) % count


class Move(msgspec.Struct, frozen=True, array_like=True):
    """Slots pass to the region `heir`. Of two moves of one slot, the higher term is the later."""

    term: int
    heir: str
    slots: tuple[int, ...]
    # Until then their old home has only stopped deciding, and its log still has their records.
    is_done: bool
    # The regions that were declared lost. These are all the slots that they had.
    lost: tuple[str, ...] = ()


class Slots:
    def __init__(self, founders: Sequence[str], moves: Iterable[Move] = ()) -> None:
        self.founders, self.moves = founders, sorted(moves, key=lambda m: (m.term, m.is_done))
        # With a multiple of their number, each founder begins with `crc32 % len(founders)`.
        self.count = len(founders) * math.ceil(LEAST_SLOTS / max(len(founders), 1))
        self.lost = {name for move in self.moves for name in move.lost}
        self._done: dict[int, list[Move]] = {}
        self._begun: dict[int, Move] = {}
        for move in self.moves:
            for slot in move.slots:
                self._begun[slot] = move
                if move.is_done:
                    self._done.setdefault(slot, []).append(self._begun.pop(slot))
        self._homes = frozenset(map(self.home, range(self.count)) if self._done else founders)

    def slot_of(self, text: str) -> int:
        return slot_among(self.count, text)

    def nudged(self, drawn: str, slots: set[int]) -> str:
        """That id, with its last eight hex digits counted up until it falls in one of the slots."""
        head, number = drawn[:-8], int(drawn[-8:], 16)
        so_far = zlib.crc32(head.encode())
        while zlib.crc32(b"%08x" % number, so_far) % self.count not in slots:
            number = (number + 1) % 2**32
        return f"{head}{number:08x}"

    def home(self, slot: int) -> str:
        done = self._done.get(slot)
        return done[-1].heir if done else self.founders[slot % len(self.founders)]

    def term(self, slot: int) -> int:
        done = self._done.get(slot)
        return done[-1].term if done else 0

    def every_home(self, slot: int) -> set[str]:
        """The present one, the former ones, and the next if it is moving."""
        heirs = (move.heir for move in (*self._done.get(slot, ()), self._begun.get(slot)) if move)
        return {self.founders[slot % len(self.founders)], *heirs}

    def of(self, *regions: str) -> list[int]:
        return [slot for slot in range(self.count) if self.home(slot) in regions]

    def homes(self) -> frozenset[str]:
        return self._homes

    def is_moving(self, slot: int) -> bool:
        return slot in self._begun

    def leaving(self, *regions: str) -> dict[str, list[int]]:
        """Their slots whose moves have begun, by heir."""
        found: dict[str, list[int]] = {}
        for slot, move in self._begun.items():
            if self.home(slot) in regions:
                found.setdefault(move.heir, []).append(slot)
        return found
