"""When a site forgets an idempotency key.

A key lasts while one of its servers exists, and ten minutes past its last deletion or repeat. An
entry site keeps a key's route for as long as the one site that it leads to keeps the key. So only
that site is ever asked, and a cut site holds up no key but its own.

Age is measured on the leader's monotonic clock, so a step of the wall clock or a change of leader
can make forgetting late, but never early.
"""

import asyncio
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import islice

from skerry.mapper import Homes, Procedure, Reader, Record, Transaction
from skerry.mapper.large_tables import resumable
from skerry.models.servers import KeyReminder, LaunchKey, LaunchRoute, Server
from skerry.net.rpc import any_node
from skerry.runtime.errors import SkerryError

# Ten minutes are promised; the rest covers a repeat's way back, and clocks that run fast.
KEY_LIFE_S = 630.0
# Sweeps cost a launch less than an index by age would. More of them would free memory sooner.
SWEEPS_A_LIFE = 3
ROWS_AT_ONCE = 200
# A sweep holds no more rows than this in memory.
ROWS_A_ROUND = 5000

Row = LaunchKey | LaunchRoute
Named = tuple[str, str]

# For each project and key, whether this site remembers a launch with it.
KEYS_HELD: Procedure[list[Named], list[bool]] = Procedure(
    "compute.keys_held", list[Named], list[bool]
)


class KeyLife:
    """For site nodes."""

    def __init__(self, homes: Homes) -> None:
        self._homes, self._clock = homes, homes.runtime.clock
        homes.serve_read(KEYS_HELD, _keys_held, any_node)
        homes.while_leading(partial(self._sweep_for_ever, LaunchKey))
        homes.while_leading(partial(self._sweep_for_ever, LaunchRoute))
        clear_away(homes, KeyReminder)

    async def _sweep_for_ever(self, kind: type[Row]) -> None:
        idle_since: dict[int, float] = {}
        while True:
            await asyncio.sleep(KEY_LIFE_S / SWEEPS_A_LIFE)
            idle_since = await self._sweep(kind, idle_since)

    async def _sweep(self, kind: type[Row], idle_before: dict[int, float]) -> dict[int, float]:
        """Returns when each row was first seen with no server here, by its revision.

        A transaction writes one key at most, and a repeat gives it a new revision.
        """
        homes, idle_since, silent = self._homes, dict[int, float](), set[str]()

        def if_expired(row: Row) -> Row | None:
            now, since = self._clock.monotonic(), idle_before.get(row.revision)
            if since is None and _has_servers(homes.local, row):
                return None
            since = idle_since[row.revision] = now if since is None else since
            return row if now - since >= KEY_LIFE_S else None

        rows: Iterator[Row] = resumable(homes.local.query(kind))
        while some := await homes.runtime.long_work.collect("keys", islice(rows, ROWS_A_ROUND)):
            by_home: defaultdict[str, list[Row]] = defaultdict(list)
            for row in await homes.runtime.long_work.collect("keys", map(if_expired, some)):
                by_home[row.sent_to].append(row)
            due = [home for home in by_home if home not in silent]
            heard = await asyncio.gather(*(self._forget(home, by_home[home]) for home in due))
            silent.update(home for home, was_heard in zip(due, heard, strict=True) if not was_heard)
        return idle_since

    async def _forget(self, home: str, rows: list[Row]) -> bool:
        """Those that `home`, to which they were sent, no longer holds. False if it is silent."""
        homes = self._homes
        site = homes.topology.find(home)
        try:
            for start in range(0, len(rows), ROWS_AT_ONCE):
                some = rows[start : start + ROWS_AT_ONCE]
                if home and not (site and site.retired):
                    held = await homes.read(home, KEYS_HELD, [(r.project_id, r.key) for r in some])
                    some = [row for row, is_held in zip(some, held, strict=True) if not is_held]
                if some:
                    await homes.write_now(partial(_drop_unchanged, some))
        except SkerryError:
            return False
        return True


def clear_away(homes: Homes, kind: type[Record]) -> None:
    """Delete the rows that 0.4.0 kept in this group, and that nothing reads any more."""

    def drop_some(tx: Transaction) -> None:
        for row in tx.query(kind).limit(ROWS_AT_ONCE).all():
            tx.delete(row)

    async def clear() -> None:
        while homes.local.query(kind).first():
            with suppress(SkerryError):
                await homes.write_now(drop_some)
            await asyncio.sleep(0.05)

    homes.while_leading(clear)


def _has_servers(reader: Reader, row: Row) -> bool:
    return isinstance(row, LaunchKey) and any(reader.row(Server, i) for i in row.server_ids)


def _keys_held(reader: Reader, named: list[Named]) -> list[bool]:
    found = (reader.get(LaunchKey, project_id, key) for project_id, key in named)
    return [bool(seen and seen.server_ids) for seen in found]


def _drop_unchanged(rows: Sequence[Row], tx: Transaction) -> None:
    for row in rows:
        if tx.get(type(row), row.project_id, row.key) == row:
            tx.delete(row)
