"""While a home is silent, its keepers pass on the confirmed changes that others lack.

It may have died just after an answer, before its feed ran. They pass on only what a region has
signed (`signed_batches.py`). They hold back what is not confirmed, as a further copy of that would
pass for a confirmation, though a restore may have looked there already (`confirming.py`).
"""

import asyncio
from collections import Counter
from collections.abc import Callable
from contextlib import suppress

from skerry.directory import log, signed_batches
from skerry.directory.copied import keepers_of
from skerry.directory.copy import STEP_TIMEOUT_S, Copy
from skerry.directory.log import Cursor, LogBatch
from skerry.directory.nearby import abandon
from skerry.mapper import Homes, Procedure, Reader, replace
from skerry.models.directory import SignedBatch
from skerry.net.rpc import any_node
from skerry.net.topology import Group
from skerry.runtime.errors import SkerryError

ASK_EVERY_S = 0.5
CALLS_A_KEEPER_PER_S = 100
"""From all sites together, and as many from all regions. A larger fleet asks less often."""
HOMES_PER_S = 6
"""A cut group hears no home at all."""
BATCHES_AT_ONCE = 100

_PASS_ON = Procedure[Cursor, list[SignedBatch]]("directory.pass_on", Cursor, list[SignedBatch])


class PassingOn:
    def __init__(self, homes: Homes, copy: Copy) -> None:
        self._homes, self._copy = homes, copy
        self._followed_to = Counter[str]()
        self._is_site = homes.topology.group(homes.group).kind == "site"
        if self._is_site:
            homes.serve_read(_PASS_ON, self._confirmed_past, any_node)

    async def ask_while(self, silent: Callable[[], list[Group]]) -> None:
        """Ask the keepers of each silent home in turn, until there is none."""
        homes, topology, runtime = self._homes, self._homes.topology, self._homes.runtime
        asking, turns = dict[tuple[str, str], asyncio.Task[None]](), dict[str, float]()
        try:
            while unheard := silent():
                askers = len(topology.served_sites() if self._is_site else topology.regions())
                every_s = max(askers / CALLS_A_KEEPER_PER_S, len(unheard) / HOMES_PER_S)
                for home in unheard:
                    turn = turns[home.name] if home.name in turns else runtime.random.random()
                    is_due, turns[home.name] = divmod(turn + ASK_EVERY_S / every_s, 1)
                    housing = topology.group(home.name).housing if is_due else ()
                    for keeper in sorted(keepers_of(topology, housing) - {homes.group}):
                        if (pair := (home.name, keeper)) not in asking or asking[pair].done():
                            asking[pair] = runtime.spawn(self._take(home, keeper), "ask a keeper")
                await asyncio.sleep(ASK_EVERY_S)
        finally:
            abandon(asking.values())

    async def _take(self, home: Group, keeper: str) -> None:
        homes, asked = self._homes, None
        with suppress(SkerryError):
            while (cursor := self._cursor(home)) != asked:
                rows = await homes.read(keeper, _PASS_ON, asked := cursor, STEP_TIMEOUT_S)
                if not (batches := self._usable(home, rows[:BATCHES_AT_ONCE])):
                    return
                await self._copy.store(batches)
                await homes.sync(STEP_TIMEOUT_S)
                ends = (batch.settled or 0 for batch in batches)
                self._followed_to[home.name] = max(self._followed_to[home.name], *ends)

    def _cursor(self, home: Group) -> Cursor:
        """A copy cannot settle short of its horizon, which may be many answers away."""
        cursor = Cursor.at(self._homes.local, home.number)
        ahead = max(cursor.sequence - self._followed_to[home.name], 0)
        return replace(cursor, unsettled=min(cursor.unsettled, ahead))

    def _usable(self, home: Group, rows: list[SignedBatch]) -> list[LogBatch]:
        """Those that are genuine, as far as they follow this copy and each other with no gap."""
        cursor, batches = self._cursor(home), list[LogBatch]()
        sequence, settled = cursor.sequence, cursor.settled
        is_keeper = self._homes.group in self._homes.topology.group(home.name).housing
        for row in rows:
            if (found := signed_batches.opened(self._homes, row)) is None:
                break
            batch, signature = found
            if batch.origin != home.number or signature.since > settled or batch.after > sequence:
                break
            batches.append(replace(batch, signature=signature) if is_keeper else batch)
            settled = max(settled, batch.settled or 0)
            sequence = max(sequence, settled, *(entry.sequence for entry in batch.entries[-1:]))
        return batches

    def _confirmed_past(self, reader: Reader, cursor: Cursor) -> list[SignedBatch]:
        """Nothing of a former home, as all of its log ends up marked as confirmed."""
        topology, origin = self._homes.topology, cursor.origin
        held, home = log.position(reader, origin), topology.region_by_number(origin)
        if not (cursor.is_behind(held) and home and home.name in topology.slots.homes()):
            return []
        if log.trimmed_to(reader, origin) > cursor.settled:
            return []
        rows, room_bytes = list[SignedBatch](), log.MAX_BATCH_BYTES
        for row in reader.query(SignedBatch).where(origin=origin, settled__gte=cursor.settled):
            if row.settled > cursor.settled or row.sequence > cursor.sequence:
                room_bytes -= signed_batches.size_of(row)
                is_full = len(rows) == BATCHES_AT_ONCE or (rows and room_bytes < 0)
                has_gap = not rows and row.since > cursor.settled
                if is_full or has_gap or row.horizon > held.confirmed:
                    break
                rows.append(row)
        return rows
