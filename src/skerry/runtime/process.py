"""A process's clock, randomness, threads and background tasks."""

import asyncio
import logging
import os
import secrets
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from contextlib import contextmanager
from contextvars import Context
from dataclasses import dataclass, field
from functools import cached_property
from random import Random
from typing import Any, Protocol, TypeVar, TypeVarTuple

from skerry.native import SteadyClock
from skerry.runtime.backoff import Backoff
from skerry.runtime.beat import Beat
from skerry.runtime.charges import Charges
from skerry.runtime.commons import Commons
from skerry.runtime.errors import SkerryError, TooLarge
from skerry.runtime.failed_jobs import FailedJobs
from skerry.runtime.long_work import LongWork
from skerry.runtime.strain import Strain, kernels_core_time

T = TypeVar("T")
Ts = TypeVarTuple("Ts")
log = logging.getLogger(__name__)

FIRST_RETRY_S, LAST_RETRY_S = 1.0, 30.0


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
    # Set by a replica. Its process must not end for a job, as the next leader would meet the same
    # data and end too. Any other process costs no vote, and mends its jobs by starting again.
    outlives_jobs: bool = False
    # Each with whether it is vital.
    _tasks: dict[asyncio.Task[Any], bool] = field(default_factory=dict)

    @cached_property
    def failed_jobs(self) -> FailedJobs:
        return FailedJobs(self.clock.monotonic)

    @cached_property
    def beat(self) -> Beat:
        return Beat(self.clock.monotonic)

    @cached_property
    def long_work(self) -> LongWork:
        return LongWork(self.clock.monotonic)

    @cached_property
    def charges(self) -> Charges:
        return Charges(self.clock.monotonic, self.counts)

    def spawn(
        self, work: Coroutine[Any, Any, T], name: str, *, is_vital: bool = False
    ) -> asyncio.Task[T]:
        """Run background work once. A loop, or anything else that must get done, uses `keep`.

        Only the store's work is vital: its failure ends a node, whose state is then in doubt.
        """
        task = asyncio.get_running_loop().create_task(work, name=name, context=Context())
        self._tasks[task] = is_vital
        task.add_done_callback(self._reap)
        return task

    def keep(
        self, name: str, work: Callable[[*Ts], Awaitable[T]], *arguments: *Ts
    ) -> asyncio.Task[T]:
        """Run background work, and after a failure begin it again, until it returns."""

        async def attempts() -> T:
            backoff = Backoff(self.random, FIRST_RETRY_S, LAST_RETRY_S)
            while True:
                began_at = self.clock.monotonic()
                try:
                    return await work(*arguments)
                except Exception as error:
                    self._report_job(name, error, is_tried_again=True)
                if task.cancelling():  # It failed while it was being cancelled.
                    raise asyncio.CancelledError
                if self.clock.monotonic() - began_at > LAST_RETRY_S:
                    backoff.reset()
                await backoff.pause()

        task = self.spawn(attempts(), name)
        return task

    @contextmanager
    def isolated(self, name: str) -> Iterator[None]:
        """For one item of a job that comes round again: its failure holds up no other item.

        A refusal is to be expected, unless it is for size, which no later round can mend.
        """
        try:
            yield
        except Exception as error:
            if isinstance(error, TooLarge) or not isinstance(error, SkerryError):
                self._report_job(name, error, is_tried_again=True)

    async def stop(self) -> None:
        tasks = list(self._tasks)
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def report_bug(self, error: BaseException, doing: str) -> None:
        """Record an unexpected failure of one request; the process goes on."""
        self.counts["internal_errors"] += 1
        log.error("unexpected failure in %s", doing, exc_info=error)

    def _report_job(self, name: str, error: BaseException, is_tried_again: bool) -> None:
        self.failed_jobs.note(name, error, is_tried_again)
        self.report_bug(error, f"background task {name}")

    def _reap(self, task: asyncio.Task[Any]) -> None:
        is_vital = self._tasks.pop(task)
        if task.cancelled() or (error := task.exception()) is None:
            return
        if self.outlives_jobs and not is_vital:
            return self._report_job(task.get_name(), error, is_tried_again=False)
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
