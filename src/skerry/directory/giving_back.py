"""A site gives a restored region its log back.

It keeps no log, but its records are one whose deletions have all been trimmed.
"""

import asyncio
from bisect import bisect_right
from functools import partial
from itertools import islice, starmap
from operator import itemgetter
from typing import NamedTuple

import msgspec

from skerry.directory import log, sweeping
from skerry.directory.log import Cursor, LogBatch
from skerry.directory.placement import origin_of
from skerry.mapper import Homes, Lagging, Reader, replace
from skerry.models.directory import LogEntry, LogPosition

_Place = tuple[int, str, log.Key]


class _Order(NamedTuple):
    """The records after a sequence, while the copy stays at that position."""

    held: LogPosition
    after: int
    places: asyncio.Task[list[_Place]]


class CopyAsLog:
    def __init__(self, homes: Homes) -> None:
        self._homes = homes
        self._orders: dict[int, _Order] = {}

    def read(self, reader: Reader, cursors: list[Cursor]) -> list[LogBatch]:
        topology, batches = self._homes.topology, [self._batch(reader, c) for c in cursors[:1]]
        return sweeping.with_survivors(topology, reader, cursors, batches)

    def _batch(self, reader: Reader, cursor: Cursor) -> LogBatch:
        origin, held = cursor.origin, log.position(reader, cursor.origin)
        places = self._places(held, cursor.sequence)
        first = bisect_right(places, cursor.sequence, key=itemgetter(0))

        def entry_at(sequence: int, kind: str, key: log.Key) -> LogEntry:
            packed, body = msgspec.msgpack.encode(key), reader.row(log.KINDS[kind], *key)
            return LogEntry(kind=kind, key=packed, origin=origin, sequence=sequence, body=body)

        entries = list(log.a_batch_of(starmap(entry_at, islice(places, first, None))))
        batch = replace(log.begin_batch(held, cursor, held.settled), entries=entries)
        return batch if first + len(entries) < len(places) else replace(batch, settled=held.settled)

    def _places(self, held: LogPosition, after: int) -> list[_Place]:
        order = self._orders.get(held.origin)
        if order is None or order.held != held or order.after > after:
            task = self._homes.runtime.keep("order a region's records", self._sort, held, after)
            order = self._orders[held.origin] = _Order(held, after, task)
        if not order.places.done():
            wait = partial(asyncio.wait, [order.places])
            raise Lagging(f"{self._homes.group} is putting its copy in order.", wait)
        return order.places.result()

    async def _sort(self, held: LogPosition, after: int) -> list[_Place]:
        """Without what came early: that would take the region past entries that this site lacks."""
        homes = self._homes
        steps = (
            (record.sequence, record.schema.name, log.key_of(record))
            if after < record.sequence <= held.sequence
            and origin_of(homes.topology, record) == held.origin
            else None
            for record in sweeping.records_in(homes.local, sweeping.everything())
        )
        return await homes.runtime.long_work.sorted("directory", steps, lambda place: place)
