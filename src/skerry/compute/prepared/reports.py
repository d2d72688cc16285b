"""A busy leader has its workers, or else its followers, rehearse its agents' reports.

A script comes only from the leader's own worker, or as the answer to its own call, so an agent has
no way to send one.
"""

import asyncio
import math
from collections.abc import Callable
from itertools import count

from skerry.compute.agents.protocol import Report
from skerry.mapper import Homes
from skerry.net.rpc import Method
from skerry.net.topology import Identity
from skerry.runtime.errors import SkerryError

# A follower that takes longer, or is of 0.6.0, is left alone for a while.
ANSWER_WITHIN_S, LONGER_FOR_EACH_S, LEFT_ALONE_S = 0.15, 0.0005, 2.0
# About a millisecond's work, after which a node sees to its log and its clients.
REPORTS_A_TURN = 8
REPORTS_A_WORKER = 32
HOLD_S = 2.0

# The revision that the copy should have first, and the reports. Each gets a script.
Asked = tuple[int, list[Report]]
REHEARSE: Method[Asked, list[bytes]] = Method("compute.rehearse_reports", Asked, list[bytes])
# A worker brings its node the number and scripts of its last job, and waits for the next.
Done = tuple[int, list[bytes]]
Job = tuple[int, Asked]
NEXT_JOB: Method[Done, Job] = Method("compute.next_rehearsal", Done, Job)
_NO_JOB: Job = 0, (0, [])


def _patience_s(reports: list[Report]) -> float:
    """Batches grow as a leader's turns get long, which is when it can least afford to give up."""
    return ANSWER_WITHIN_S + len(reports) * LONGER_FOR_EACH_S


class Rehearsers:
    def __init__(self, homes: Homes, prepare: Callable[[Report], bytes]) -> None:
        self._homes, self._prepare = homes, prepare
        self._rpc, self._now = homes.rpc, homes.runtime.clock.monotonic
        self._failed_at: dict[str, float] = {}
        self._numbers = count(1)
        self._idle_workers: dict[asyncio.Future[Job], None] = {}
        self._jobs: dict[int, asyncio.Future[list[bytes]]] = {}
        if homes.is_worker:
            homes.runtime.spawn(self._work_for_the_node(), "rehearse reports")
        homes.rpc.serve(REHEARSE, self._serve_leader, homes.rpc.own_group)
        homes.rpc.serve(NEXT_JOB, self._serve_worker, lambda peer: peer == homes.rpc.identity)

    async def scripts_for(self, reports: list[Report]) -> list[bytes]:
        """At the leader. Each is empty if nobody has made one in time."""
        homes, rpc, since = self._homes, self._rpc, self._now() - LEFT_ALONE_S
        if self._idle_workers:
            return await self._at_workers(homes.local.revision, reports)
        others = (name for name in homes.topology.names_in(homes.group) if name != rpc.name)
        rested = (name for name in others if self._failed_at.get(name, -math.inf) < since)
        if able := list(filter(rpc.is_connected, rested)):
            name, asked = able[next(self._numbers) % len(able)], (homes.local.revision, reports)
            try:
                return await rpc.call(name, REHEARSE, asked, _patience_s(reports))
            except SkerryError:
                self._failed_at[name] = self._now()
        return [b""] * len(reports)

    async def _serve_leader(self, _: Identity, asked: Asked) -> list[bytes]:
        return await (self._at_workers if self._idle_workers else self._here)(*asked)

    async def _here(self, revision: int, reports: list[Report]) -> list[bytes]:
        if self._homes.local.revision < revision:
            await self._homes.sync(HOLD_S)
        scripts: list[bytes] = []
        each_turn = REPORTS_A_WORKER if self._homes.is_worker else REPORTS_A_TURN
        for start in range(0, len(reports), each_turn):
            if start:
                await asyncio.sleep(0)
            scripts += map(self._prepare, reports[start : start + each_turn])
        return scripts

    async def _at_workers(self, revision: int, reports: list[Report]) -> list[bytes]:
        size = max(REPORTS_A_WORKER, math.ceil(len(reports) / len(self._idle_workers)))
        shares = {next(self._numbers): reports[i : i + size] for i in range(0, len(reports), size)}
        for worker, (number, share) in zip(list(self._idle_workers), shares.items(), strict=False):
            del self._idle_workers[worker]
            worker.set_result((number, (revision, share)))
            self._jobs[number] = worker.get_loop().create_future()
        if shares:
            await asyncio.wait(
                [self._jobs[number] for number in shares], timeout=_patience_s(reports)
            )
        scripts = []
        for number, share in shares.items():
            job = self._jobs.pop(number)
            scripts += (job.done() and job.result()) or [b""] * len(share)
        return scripts

    async def _serve_worker(self, _: Identity, done: Done) -> Job:
        if job := self._jobs.get(done[0]):
            job.set_result(done[1])
        worker: asyncio.Future[Job] = asyncio.get_running_loop().create_future()
        self._idle_workers[worker] = None
        try:
            await asyncio.wait([worker], timeout=HOLD_S)
        finally:
            self._idle_workers.pop(worker, None)
        return worker.result() if worker.done() else _NO_JOB

    async def _work_for_the_node(self) -> None:
        number, scripts = 0, list[bytes]()
        while True:
            done, number, scripts = (number, scripts), 0, []
            try:
                number, asked = await self._rpc.call(self._rpc.name, NEXT_JOB, done, 2 * HOLD_S)
                scripts = await self._here(*asked)
            except SkerryError:
                await asyncio.sleep(ANSWER_WITHIN_S)
