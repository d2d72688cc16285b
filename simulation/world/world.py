"""Processes, the network between them and the time that they share, all from one seed."""

import asyncio
import logging
import random
from collections.abc import Callable, Coroutine
from typing import Any, Self

from simulation.world.loop import Timeline
from simulation.world.network import Internet
from simulation.world.process import Process
from skerry.net.topology import Identity


class TimedOut(AssertionError):
    """A condition did not come true in the virtual time allowed."""


class World:
    def __init__(self, seed: int | str = 0) -> None:
        self.seed = seed
        self.timeline = Timeline()
        self.after = self.timeline.after
        self.internet = Internet(self.timeline, self.random_for("network"))
        self.processes: dict[str, Process] = {}
        # By default a process's unexpected exception is raised to whoever runs the world.
        self.on_crash: Callable[[Process, BaseException], None] = self.fail_with_crash
        self._failure: BaseException | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def now(self) -> float:
        return self.timeline.now

    @property
    def digest(self) -> tuple[int, int, int]:
        """Equal for two runs only if they took the same steps and sent the same bytes."""
        return self.timeline.steps, self.internet.frames, self.internet.digest

    def random_for(self, purpose: str) -> random.Random:
        """An independent stream, so that one part's draws do not shift another's."""
        return random.Random(f"{self.seed} {purpose}")

    def add(
        self,
        identity: Identity,
        main: Callable[[Process], Coroutine[Any, Any, Any]] | None = None,
    ) -> Process:
        """A new machine, whose process is not yet started."""
        process = self.processes[identity.name] = Process(self, identity, main)
        return process

    def run_for(self, duration_s: float) -> None:
        self.try_until(lambda: False, duration_s)

    def run_until(
        self, condition: Callable[[], object], within_s: float = 60.0, what: str = "a condition"
    ) -> None:
        if not self.try_until(condition, within_s):
            raise TimedOut(f"waited {within_s:g} s for {what}, until {self.now:.3f}")

    def try_until(self, condition: Callable[[], object], within_s: float) -> bool:
        """Step until the condition holds, asking after every step."""
        assert asyncio._get_running_loop() is None, "only code outside every process runs the world"
        until, step = self.now + within_s, self.timeline.step
        while not condition():
            stepped = step(until)
            if self._failure is not None:
                failure, self._failure = self._failure, None
                raise failure
            if stepped is None:
                return bool(condition())
        return True

    def fail_with_crash(self, process: Process, error: BaseException) -> None:
        error.add_note(f"{process.name} crashed at {self.now:.6f}, with seed {self.seed}")
        self._failure = self._failure or error

    def log_handler(self) -> logging.Handler:
        """Prints each record with the virtual time and the process that wrote it."""

        def stamp(record: logging.LogRecord) -> bool:
            record.now = self.now
            record.who = getattr(asyncio._get_running_loop(), "owner", "world")
            return True

        handler = logging.StreamHandler()
        handler.addFilter(stamp)
        handler.setFormatter(logging.Formatter("%(now)11.6f %(who)-18s %(message)s"))
        return handler

    def close(self) -> None:
        for process in self.processes.values():
            process.kill()
