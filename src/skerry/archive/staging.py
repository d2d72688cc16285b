"""Putting a replayed state in the place of a group's own, all at once (`store/tables.py`)."""

from collections.abc import Callable, Iterable
from functools import partial
from typing import NamedTuple

from skerry.mapper import Homes, Transaction
from skerry.runtime.batches import until_full
from skerry.store.interface import Writes
from skerry.store.tables import PAST_EVERY_KEY, STAGED, STAGED_WHOLE, WENT_BACK_FROM

ENTRY_BYTES = 256 << 10
_CARRIED = b"\0carried"

Values = dict[bytes, bytes]


class Return(NamedTuple):
    """How a group has come by its state, after it went back."""

    # The last revision of that state, and the restore that it followed.
    reached: int
    # None if it is known to be the newest that there is.
    restored_at: int | None
    # What the leader that staged it has passed on.
    carried: bytes | None


class Staging:
    def __init__(self, homes: Homes, begin: Callable[[Transaction, Return | None], None]) -> None:
        """`begin` runs before a leader's first transaction, and gets each `Return` once."""
        self._homes, self._begin = homes, begin
        # At the leader: all is staged, so any further write would be dropped.
        self.is_whole = False
        homes.replica.before_leading(self._before_leading)

    def _before_leading(self, writes: Writes) -> None:
        found = None
        if came_from := writes.get(WENT_BACK_FROM):
            *restored_at, reached = map(int, came_from.split())
            found = Return(reached, next(iter(restored_at), None), writes.get(_CARRIED))
            for key in (WENT_BACK_FROM, _CARRIED, STAGED_WHOLE):
                writes.delete(key)
        self.is_whole = bool(writes.get(STAGED_WHOLE))
        self._begin(self._homes.transaction_of(writes), found)

    async def clear(self) -> None:
        """What an earlier try has left."""
        while await self._homes.replica.write_now(_unstage_some):
            pass
        self.is_whole = False

    async def stage(
        self, revision: int, values: Values, finish: Callable[[Transaction], tuple[Values, bytes]]
    ) -> None:
        """`finish` runs in the last transaction. It gives rows to replace, and bytes to carry."""
        rest = (pair for pair in values.items() if not pair[0].startswith(b"\0"))
        while batch := list(until_full(rest, lambda pair: sum(map(len, pair)), ENTRY_BYTES)):
            await self._homes.replica.write_now(partial(_stage_some, batch))

        def end(writes: Writes) -> None:
            rows, carried = finish(self._homes.transaction_of(writes))
            rows |= {WENT_BACK_FROM: b"%d" % revision, _CARRIED: carried}
            _stage_some(rows.items(), writes)
            writes.put(STAGED_WHOLE, b"1")
            self.is_whole = True

        await self._homes.replica.write_now(end)

    def swap(self) -> None:
        """This leader's term ends, and the next begins a new epoch with the staged state."""
        self._homes.replica.admit_loss("an archive is ahead of it, and is replayed")


def _stage_some(pairs: Iterable[tuple[bytes, bytes]], writes: Writes) -> None:
    for key, value in pairs:
        writes.put(STAGED + key, value)


def _unstage_some(writes: Writes) -> bool:
    left = writes.scan(STAGED, STAGED + PAST_EVERY_KEY)
    keys = [key for key, _ in until_full(left, lambda pair: len(pair[0]), ENTRY_BYTES)]
    for key in (STAGED_WHOLE, *keys) if keys else ():
        writes.delete(key)
    return bool(keys)
