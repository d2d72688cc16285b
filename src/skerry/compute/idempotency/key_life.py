"""When a site forgets an idempotency key.

A key lasts while one of its servers exists, and ten minutes past its last deletion or repeat. An
entry site keeps a key's route, and a region its claim, for as long as the one site that it leads to
keeps the key. So only that site is ever asked, and a cut site holds up no key but its own.

Age is measured on the leader's monotonic clock, so a step of the wall clock or a change of leader
can make forgetting late, but never early.
"""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from functools import partial

from skerry.compute.site.settings import require_all_known
from skerry.mapper import Homes, Procedure, Reader, Transaction
from skerry.models.servers import KeyClaim, LaunchKey, LaunchRoute, Server
from skerry.net.rpc import any_node
from skerry.runtime.errors import SkerryError

# Ten minutes are promised; the rest covers a repeat's way back, and clocks that run fast.
KEY_LIFE_S = 630.0
# Sweeps cost a launch less than an index by age would. More of them would free memory sooner.
SWEEPS_A_LIFE = 3
# A step takes about a millisecond, so a busy leader's sweep has a few percent of its core.
ROWS_A_STEP, REST_S = 300, 0.03

Row = LaunchKey | LaunchRoute | KeyClaim
Named = tuple[str, str]
# By project, key and revision. A repeat gives its key a new revision, and so a new life.
IdleSince = dict[tuple[str, str, int], float]

# For each project and key, whether this site remembers a launch with it.
KEYS_HELD: Procedure[list[Named], list[bool]] = Procedure(
    "compute.keys_held", list[Named], list[bool]
)


class KeyLife:
    def __init__(self, homes: Homes) -> None:
        self._homes, self._clock = homes, homes.runtime.clock
        if homes.rpc.identity.role == "region":
            homes.while_leading(partial(self._sweep_for_ever, KeyClaim))
            return
        homes.serve_read(KEYS_HELD, partial(_keys_held, homes.site), any_node)
        homes.while_leading(partial(self._sweep_for_ever, LaunchKey))
        homes.while_leading(partial(self._sweep_for_ever, LaunchRoute))

    async def _sweep_for_ever(self, kind: type[Row]) -> None:
        idle_since: IdleSince = {}
        while True:
            await asyncio.sleep(KEY_LIFE_S / SWEEPS_A_LIFE)
            idle_since = await self._sweep(kind, idle_since)

    async def _sweep(self, kind: type[Row], idle_before: IdleSince) -> IdleSince:
        """Returns when each row was first seen with no server here."""
        local, idle_since, silent = self._homes.local, IdleSince(), set[str]()
        cursor = None
        while True:
            rows, cursor = local.query(kind).page(ROWS_A_STEP, cursor)
            now, expired = self._clock.monotonic(), defaultdict[str, list[Row]](list)
            for row in rows:
                version = row.project_id, row.key, row.revision
                with self._homes.runtime.isolated("sweep launch keys"):
                    if version in idle_before or not _has_servers(local, row):
                        since = idle_since[version] = idle_before.get(version, now)
                        if now - since >= KEY_LIFE_S and row.sent_to not in silent:
                            expired[row.sent_to].append(row)
            await asyncio.gather(*(self._forget(*each, silent) for each in expired.items()))
            if cursor is None:
                return idle_since
            await asyncio.sleep(REST_S)

    async def _forget(self, home: str, rows: list[Row], silent: set[str]) -> None:
        """Those that `home`, to which they were sent, no longer holds."""
        homes = self._homes
        site = homes.topology.find(home)
        try:
            if home and not (site and site.retired):
                held = await homes.read(home, KEYS_HELD, [(r.project_id, r.key) for r in rows])
                rows = [row for row, is_held in zip(rows, held, strict=True) if not is_held]
            if rows:
                await homes.write_now(partial(_drop_unchanged, rows))
        except SkerryError:
            silent.add(home)


def _has_servers(reader: Reader, row: Row) -> bool:
    ids = row.server_ids if isinstance(row, LaunchKey) else ()
    return any(reader.row(Server, each) for each in ids)


def _keys_held(site: str, reader: Reader, named: list[Named]) -> list[bool]:
    require_all_known(reader, site)
    found = (reader.get(LaunchKey, project_id, key) for project_id, key in named)
    return [bool(seen and seen.server_ids) for seen in found]


def _drop_unchanged(rows: Sequence[Row], tx: Transaction) -> None:
    for row in rows:
        if tx.get(type(row), *row.schema.primary.values(row)) == row and not _has_servers(tx, row):
            tx.delete(row)
