"""Runs short pieces of work on tasks that are kept, since making a task costs more than most do."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

MAX_IDLE = 64

Work = Coroutine[Any, Any, None]


class Workers:
    def __init__(self, spawn: Callable[[Work], object]) -> None:
        self._spawn = spawn
        self._idle: list[asyncio.Future[Work]] = []

    def run(self, work: Work) -> None:
        while self._idle:
            if not (worker := self._idle.pop()).done():
                return worker.set_result(work)
        self._spawn(self._work_on(work))

    async def _work_on(self, work: Work) -> None:
        loop = asyncio.get_running_loop()
        while True:
            await work
            if len(self._idle) >= MAX_IDLE:
                return
            self._idle.append(loop.create_future())
            work = await self._idle[-1]
