"""Runs the load in several processes, in step. Each has tenants, or a slice of one."""

import gc
import math
import multiprocessing
import signal
import time
from collections.abc import Callable, Sequence
from multiprocessing.connection import Connection, wait
from typing import Any, Protocol

import uvloop

from skerry.lab.bench.workload import Tenant
from skerry.runtime.errors import PackedError, SkerryError, Unavailable

# A collection holds up every call of its process, and the load makes next to no cycles.
GC_THRESHOLDS = (100_000, 20, 100)


class Stepper(Protocol):
    """Has an async method for each step, and calls `advance` as it makes progress."""

    advance: Callable[[], None]


class Shares:
    def __init__(self, drivers: Sequence[Stepper]) -> None:
        context = multiprocessing.get_context("fork")
        self._progress = context.RawArray("q", len(drivers))
        self._pipes: list[Connection] = []
        self._processes = []
        for number, driver in enumerate(drivers):
            ours, theirs = context.Pipe()
            process = context.Process(
                target=self._serve, args=(driver, number, theirs), daemon=True
            )
            process.start()
            theirs.close()
            self._pipes.append(ours)
            self._processes.append(process)
        self.pids = [process.pid or 0 for process in self._processes]

    def do(self, step: str, on_tick: Callable[[int], None], *arguments: Any) -> list[Any]:
        """Have every share run one of its driver's steps; `on_tick` gets their summed progress."""
        self._progress[:] = [0] * len(self._progress)
        for pipe in self._pipes:
            pipe.send((step, arguments))
        while len(ready := wait(self._pipes, timeout=0.2)) < len(self._pipes):
            time.sleep(0.2 if ready else 0)
            on_tick(sum(self._progress))
        try:
            results = [pipe.recv() for pipe in self._pipes]
        except EOFError:
            raise Unavailable("A process of the load stopped unexpectedly.") from None
        for result in results:
            if isinstance(result, PackedError):
                raise result.unpack()
        return results

    def close(self) -> None:
        for process in self._processes:
            process.kill()

    def _serve(self, driver: Stepper, number: int, pipe: Connection) -> None:
        def advance() -> None:
            self._progress[number] += 1

        signal.signal(signal.SIGINT, signal.SIG_IGN)
        for other in self._pipes:
            other.close()
        driver.advance = advance
        gc.set_threshold(*GC_THRESHOLDS)
        loop = uvloop.new_event_loop()
        while True:
            step, arguments = pipe.recv()
            try:
                pipe.send(loop.run_until_complete(getattr(driver, step)(*arguments)))
            except SkerryError as error:
                pipe.send(PackedError.of(error))


def divide(tenants: list[Tenant], count: int) -> list[list[Tenant]]:
    shares: list[list[Tenant]] = [[] for _ in range(min(count, len(tenants)))]
    loads = [0.0] * len(shares)
    for tenant in tenants:
        lightest = loads.index(min(loads))
        shares[lightest].append(tenant)
        loads[lightest] += tenant.share
    return shares


def spread(shares: list[list[Tenant]], most: float) -> list[list[Tenant]]:
    """Slices each tenant that is alone in its share and sends more than that part of the load."""
    result: list[list[Tenant]] = []
    for share in shares:
        count = math.ceil(share[0].share / most) if len(share) == 1 else 1
        result += [[part] for part in share[0].sliced(count)] if count > 1 else [share]
    return result
