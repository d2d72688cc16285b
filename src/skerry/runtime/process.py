"""A process's clock, randomness, threads and background tasks."""

import asyncio
import logging
import os
import secrets
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine
from contextvars import Context
from dataclasses import dataclass, field
from functools import cached_property
from random import Random
from typing import Any, Protocol, TypeVar

from skerry.native import SteadyClock
from skerry.runtime.charges import Charges
from skerry.runtime.commons import Commons
from skerry.runtime.long_work import LongWork
from skerry.runtime.strain import Strain, kernels_core_time

T = TypeVar("T")
log = logging.getLogger(__name__)


class Clock(Protocol):
    def monotonic(self) -> float:
        """Seconds that only rise, at a steady rate, also while the process is paused."""

    def wall(self) -> float:
        """Unix seconds. They may jump, so safety never depends on them."""


class Offload(Protocol):
    def __call__(self, work: Callable[..., T], /, *arguments: Any) -> Awaitable[T]: ...


@dataclass
class Runtime:
    clock: Clock
    random: Random
    secret_bytes: Callable[[int], bytes]
    offload: Offload
    crash: Callable[[BaseException], None]
    counts: Counter[str] = field(default_factory=Counter)
    gauges: dict[str, Callable[[], float]] = field(default_factory=dict)
    strain: Strain = field(default_factory=Strain)
    # Only in an API worker.
    commons: Commons | None = None
    _tasks: dict[asyncio.Task[Any], None] = field(default_factory=dict)

    @cached_property
    def long_work(self) -> LongWork:
        return LongWork(self.clock.monotonic)

    @cached_property
    def charges(self) -> Charges:
        return Charges(self.clock.monotonic, self.counts)

    def spawn(self, work: Coroutine[Any, Any, T], name: str) -> asyncio.Task[T]:
        """Run background work. Its failure ends the process, which is safer than going on."""
        task = asyncio.get_running_loop().create_task(work, name=name, context=Context())
        self._tasks[task] = None
        task.add_done_callback(self._reap)
        return task

    async def stop(self) -> None:
        tasks = list(self._tasks)
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def report_bug(self, error: BaseException, doing: str) -> None:
        """Record an unexpected failure of one request; the process goes on."""
        self.counts["internal_errors"] += 1
        log.error("unexpected failure in %s", doing, exc_info=error)

    def _reap(self, task: asyncio.Task[Any]) -> None:
        del self._tasks[task]
        if not task.cancelled() and (error := task.exception()):
            error.add_note(f"in background task {task.get_name()}")
            self.crash(error)


class SystemClock(SteadyClock):
    """The hardware's own rate, which no time daemon slews, plus any time spent suspended.

    chrony runs Linux's other monotonic clocks up to 8.3% fast or slow, which would falsify ages.
    """

    wall = staticmethod(time.time)


def _in_thread(work: Callable[..., T], /, *arguments: Any) -> Awaitable[T]:
    return asyncio.get_running_loop().run_in_executor(None, work, *arguments)


def _exit(error: BaseException) -> None:
    log.critical("stopping after a failure", exc_info=error)
    logging.shutdown()
    os._exit(os.EX_SOFTWARE)


def real_runtime() -> Runtime:
    strain = Strain(kernels_core_time())
    return Runtime(SystemClock(), Random(), secrets.token_bytes, _in_thread, _exit, strain=strain)
