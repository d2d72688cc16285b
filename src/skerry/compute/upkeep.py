"""The leader's slow chores: finishing fences, and confirming forgotten resizes.

Age is measured on this process's monotonic clock, from when it first saw the record. So a step of
the wall clock or a change of leader can make a chore late, but never early.
"""

import asyncio
from contextlib import suppress
from functools import partial

from skerry.compute import history, hosts
from skerry.compute.claims import host_named
from skerry.compute.lifecycle import STEPS
from skerry.compute.progress import Progress
from skerry.compute.settings import settings_of
from skerry.mapper import Homes, Transaction
from skerry.models.hosts import Host
from skerry.models.servers import PastAction, Server, UnconfirmedResize
from skerry.runtime.errors import SkerryError

ROUND_S = 10.0


class Upkeep:
    def __init__(self, homes: Homes, progress: Progress) -> None:
        self._homes, self._progress = homes, progress
        self._clock = homes.runtime.clock
        self._first_seen: dict[tuple[str, int], float] = {}
        homes.while_leading(self._run)

    async def _run(self) -> None:
        while True:
            await asyncio.sleep(ROUND_S)
            with suppress(SkerryError):
                await self._finish_fences()
                await self._confirm_resizes()

    async def _finish_fences(self) -> None:
        homes = self._homes
        for name in [host.name for host in homes.local.query(Host) if host.fenced and host.guests]:
            write_off = partial(hosts.write_off_tasks, progress=self._progress, name=name)
            while hosts.awaiting_fenced(homes.local, name):
                await homes.write_now(write_off)

    async def _confirm_resizes(self) -> None:
        now, local = self._clock.monotonic(), self._homes.local
        waiting = [(row.server_id, row.revision) for row in local.query(UnconfirmedResize)]
        self._first_seen = {resize: self._first_seen.get(resize, now) for resize in waiting}
        window_s = settings_of(local, self._homes.site).confirm_resize_after_s
        for resize, since in self._first_seen.items():
            if window_s and now - since >= window_s:
                await self._homes.write_now(partial(self._confirm, *resize))

    def _confirm(self, server_id: str, revision: int, tx: Transaction) -> None:
        waiting, server = tx.get(UnconfirmedResize, server_id), tx.get(Server, server_id)
        if server is None or server.host is None or waiting is None:
            return
        if waiting.revision == revision and not host_named(tx, server.host).fenced:
            by_nobody = PastAction(STEPS["confirm"].action, "", "", "", tx.now_ms)
            history.record(tx, server, by_nobody)
            self._progress.save(tx, self._progress.confirm(tx, server))
