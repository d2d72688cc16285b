"""Runs each piece of work in a process of its own, which takes its memory with it when it ends."""

import multiprocessing
import signal
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from itertools import islice
from multiprocessing.connection import Connection, wait
from multiprocessing.process import BaseProcess
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


@dataclass(frozen=True)
class Died:
    """The process ended without a result."""

    exit_code: int

    def __str__(self) -> str:
        if self.exit_code < 0:
            return f"its process was ended by {signal.Signals(-self.exit_code).name}"
        return f"its process exited with {self.exit_code}"


def in_forks(
    work: Callable[[Item], Result], items: Iterable[Item], jobs: int
) -> Iterator[tuple[Item, Result | Died]]:
    """In the order in which they end. Closing the iterator kills those that still run."""
    context, waiting = multiprocessing.get_context("fork"), iter(items)
    running: dict[Connection, tuple[Item, BaseProcess]] = {}
    try:
        while True:
            for item in islice(waiting, jobs - len(running)):
                reading, writing = context.Pipe(duplex=False)
                with writing:
                    process = context.Process(target=_send, args=(work, item, writing))
                    process.start()
                running[reading] = item, process
            if not running:
                return
            for reading in wait(running):
                item, process = running.pop(reading)
                yield item, _receive(reading, process)
    finally:
        for _, process in running.values():
            process.kill()
        for reading, (_, process) in running.items():
            process.join()
            reading.close()


def _send(work: Callable[[Item], Result], item: Item, writing: Connection) -> None:
    writing.send(work(item))


def _receive(reading: Connection, process: BaseProcess) -> object:
    try:
        return reading.recv()
    except (EOFError, OSError):
        process.join()
        return Died(process.exitcode)
    finally:
        process.join()
        reading.close()
