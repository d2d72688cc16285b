"""A region forgets old deletions, in its own log and in its copies of the others.

It waits for nobody: `log.py` explains how a group that was away for longer catches up.
"""

import asyncio
from contextlib import suppress
from functools import partial

from skerry.directory import log, marks
from skerry.mapper import Homes, Transaction
from skerry.mapper.large_tables import resumable
from skerry.models.directory import LogEntry, LogPosition
from skerry.runtime.errors import SkerryError

# A deletion is kept for one to two rounds, so that only a long cut costs a list of survivors.
ROUND_S = 900.0


class Trimmer:
    def __init__(self, homes: Homes) -> None:
        self._homes = homes
        homes.while_leading(self._run)

    async def _run(self) -> None:
        while True:
            earlier = self._homes.local.query(LogPosition).all()
            await asyncio.sleep(ROUND_S)
            for position in earlier:
                with suppress(SkerryError):
                    await self._trim(position.origin, position.settled)

    async def _trim(self, origin: int, up_to: int) -> None:
        homes = self._homes
        old = homes.local.query(LogEntry).where(origin=origin, sequence__lte=up_to)
        steps = (e if e.body is None and e.kind in log.KINDS else None for e in resumable(old))
        deletions = await homes.runtime.long_work.collect("directory", steps)
        for start in range(0, len(deletions), log.MAX_BATCH_ENTRIES):
            await homes.write_now(
                partial(_drop, homes, deletions[start : start + log.MAX_BATCH_ENTRIES])
            )


def _drop(homes: Homes, deletions: list[LogEntry], tx: Transaction) -> None:
    for entry in deletions:
        if tx.get(LogEntry, entry.kind, entry.key) == entry:
            tx.delete(entry)
    last = deletions[-1]
    log.note_trim(tx, last.origin, floor=last.sequence, forgotten=last.sequence)
    marks.forget(homes.rpc.network, tx, deletions)
