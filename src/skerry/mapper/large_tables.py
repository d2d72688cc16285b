"""Reading tables that are too large for one turn of the event loop."""

import asyncio
from collections.abc import Callable, Hashable, Iterator
from typing import Any, Generic, TypeVar

from skerry.mapper.homes import Homes, RecordChange
from skerry.mapper.query import Query
from skerry.mapper.schema import Record
from skerry.store.interface import Lagging

R = TypeVar("R", bound=Record)

ROWS_A_STEP = 50
MOST_CHANGES_AT_ONCE = 500


def resumable(query: Query[R]) -> Iterator[R]:
    """Its rows, with awaits allowed between them. One that keeps its place comes exactly once."""
    rows, cursor = query.page(ROWS_A_STEP)
    yield from rows
    while cursor is not None:
        rows, cursor = query.page(ROWS_A_STEP, cursor)
        yield from rows


class LocalIndex(Generic[R]):
    """An index in this process's memory, built at its first use and then kept by the table's feed.

    Nothing is stored, so it also covers rows that were written by a release without it.
    """

    def __init__(self, homes: Homes, kind: type[R], value_of: Callable[[R], Hashable]) -> None:
        """A record whose value is None is left out."""
        self._homes, self._kind, self._value_of = homes, kind, value_of
        self._keys: dict[Hashable, dict[tuple[Any, ...], None]] = {}
        self._revision = -1
        self._updating = asyncio.Lock()

    async def find(self, value: Hashable) -> Iterator[R]:
        """The records that have had this value from before the call on, and maybe newer ones."""
        await self._catch_up()
        return self._having(value)

    def find_at_once(self, value: Hashable) -> Iterator[R]:
        """In a transaction or a read, which is run again if the index must first catch up."""
        changes = self._homes.changes(self._kind, self._revision)
        if changes is None or len(changes) > MOST_CHANGES_AT_ONCE or self._updating.locked():
            raise Lagging(f"{self._homes.group} is building an index. Try again.", self._catch_up)
        for change in changes:
            self._move(change)
        self._revision = self._homes.local.revision
        return self._having(value)

    async def _catch_up(self) -> None:
        homes, kind = self._homes, self._kind
        async with self._updating:
            while (changes := homes.changes(kind, self._revision)) is None:
                self._keys, self._revision = {}, -1
                await self._update(map(self._add, resumable(homes.local.query(kind))))
            await self._update(map(self._move, changes))

    def _having(self, value: Hashable) -> Iterator[R]:
        local = self._homes.local
        found = (local.get(self._kind, *key) for key in list(self._keys.get(value, ())))
        return (record for record in found if record and self._value_of(record) == value)

    async def _update(self, steps: Iterator[None]) -> None:
        revision = self._homes.local.revision
        await self._homes.runtime.long_work.collect(self._kind.schema.name, steps)
        self._revision = revision

    def _add(self, record: R) -> None:
        if (value := self._value_of(record)) is not None:
            self._keys.setdefault(value, {})[record.schema.primary.values(record)] = None

    def _move(self, change: RecordChange[R]) -> None:
        if old := change.before:
            self._keys.get(self._value_of(old), {}).pop(old.schema.primary.values(old), None)
        if new := change.after:
            self._add(new)
