"""One simulated process on a machine of its own, through all of its lives."""

import asyncio
import random
from collections.abc import Callable, Coroutine
from typing import TYPE_CHECKING, Any, Generic, TypeVar

from simulation.world.cores import Core, Meter, Thread
from simulation.world.disk import Drive, SimulatedBootMemory, SimulatedDisk
from simulation.world.loop import Loop
from simulation.world.network import SimulatedNetwork
from skerry.net.topology import Identity
from skerry.runtime import Runtime
from skerry.runtime.strain import Strain

if TYPE_CHECKING:
    from simulation.world.world import World

T = TypeVar("T")

EPOCH_S = 1_800_000_000.0
LONGEST_OFFLOAD_S = 0.002


class ProcessDied(ConnectionError):
    """The process died before it finished the work, which may or may not have had its effect."""


class Pending(Generic[T]):
    """Work that was begun inside a process, seen from outside it."""

    def __init__(self, process: "Process") -> None:
        self.process, world = process, process.world
        self.began_at = world.now
        self.ended_at: float | None = None
        self.error: BaseException | None = None
        self._value: Any = None
        self._world = world
        self._then: Callable[[Pending[T]], None] | None = None

    @property
    def done(self) -> bool:
        return self.ended_at is not None

    def result(self, within_s: float = 60.0) -> T:
        """Run the world until the work ends, and return or raise its outcome."""
        if not self.done:
            self._world.run_until(lambda: self.done, within_s, "the work to end")
        if self.error is not None:
            raise self.error
        return self._value  # type: ignore[no-any-return]

    def then(self, callback: "Callable[[Pending[T]], None]") -> None:
        """Have the world call `callback`, outside every process, when the work ends."""
        self._then = callback
        if self.done:
            self._world.after(0.0, callback, self)

    def end(self, value: Any, error: BaseException | None) -> None:
        self._value, self.error, self.ended_at = value, error, self._world.now
        if self._then is not None:
            self._world.after(0.0, self._then, self)


class _Clock:
    def __init__(self, process: "Process") -> None:
        self.monotonic = process.loop.time
        self._machine = process.parent or process

    def wall(self) -> float:
        return EPOCH_S + self._machine.world.now + self._machine.wall_skew_s


class _StrictRuntime(Runtime):
    def report_bug(self, error: BaseException, doing: str) -> None:
        """Production goes on after an internal error, but a simulation has found what it seeks."""
        error.add_note(f"in {doing}")
        self.crash(error)


class Process:
    """`main` runs at each start. What it returns is `program`, until the process dies."""

    loop: Loop
    runtime: Runtime
    network: SimulatedNetwork
    disk: SimulatedDisk

    def __init__(
        self,
        world: "World",
        identity: Identity,
        main: "Callable[[Process], Coroutine[Any, Any, Any]] | None",
    ) -> None:
        self.world, self.identity, self.name = world, identity, identity.name
        self.main = main
        self.program: Any = None
        # A child shares its parent's clocks, and dies with it.
        self.parent: Process | None = None
        self.children: list[Process] = []
        self.drive = Drive(world.random_for(f"drive {self.name}"))
        self.boot_memory = SimulatedBootMemory()
        self.wall_skew_s = 0.0
        self.clock_rate = 1.0
        self.lives = 0
        self.resumed_at = 0.0
        self.running = False
        # While this is set, nothing starts it.
        self.is_out_of_service = False
        # Called inside the process whenever it has run, which is the only time that it changes.
        self.after_step: Callable[[Process], None] | None = None
        self._chance = world.random_for(f"process {self.name}")
        self._pending: dict[Pending[Any], None] = {}

    def __repr__(self) -> str:
        return f"<process {self.name}>"

    @property
    def paused(self) -> bool:
        return self.running and self.loop.paused

    def start(self) -> "Process":
        if self.running or self.is_out_of_service:
            return self
        world = self.world
        self.running = True
        self.lives += 1
        pace = (
            self.parent.pace if self.parent else (self._chance.uniform(0, 10_000), self.clock_rate)
        )
        self.pace, self.loop = pace, (loop := Loop(world.timeline, self._crash, *pace))
        loop.owner = self.name
        loop.after_step = self._stepped
        chance = random.Random(self._chance.getrandbits(64))

        def crash(error: BaseException) -> None:
            if loop.alive:
                self._crash(error)

        def offload(work: Callable[..., T], /, *arguments: Any) -> asyncio.Future[T]:
            future = loop.create_future()
            loop.after(chance.random() * LONGEST_OFFLOAD_S, _work, future, work, arguments)
            return future

        self.runtime = _StrictRuntime(_Clock(self), chance, chance.randbytes, offload, crash)
        self.runtime.strain = Strain(lambda: loop.core_time)
        self.network = SimulatedNetwork(world.internet, self.identity, loop)
        self.disk = SimulatedDisk(self.drive, loop)
        if self.name in world.internet.unpowered:
            world.internet.unpowered.remove(self.name)
            world.internet.retransmit()
        if self.main is not None:
            loop.create_task(self._run_main(self.main))
        return self

    def kill(self) -> None:
        """SIGKILL: peers see the connections close. The page cache and boot memory survive."""
        self._die(silently=False)

    def power_off(self) -> None:
        """Peers hear nothing, unsynced writes are lost or torn, and boot memory is gone."""
        self._die(silently=True)
        self.world.internet.unpowered.add(self.name)
        self.drive.lose_power()
        self.boot_memory = SimulatedBootMemory()

    def pause(self) -> None:
        if self.running:
            self.loop.paused = True

    def resume(self) -> None:
        if self.paused:
            self.resumed_at = self.world.now
            self.loop.resume(timers_first=self._chance.random() < 0.5)

    def stutter(self, stopped_s: float, running_s: float) -> Callable[[], None]:
        """Let it run only in snatches, as on a machine that swaps. Returns what ends that."""
        loop, is_over = self.loop, False

        def step(is_stopping: bool) -> None:
            if loop.alive and not is_over:
                (self.pause if is_stopping else self.resume)()
                self.world.after(stopped_s if is_stopping else running_s, step, not is_stopping)

        def end() -> None:
            nonlocal is_over
            is_over = True
            self.resume()

        step(is_stopping=True)
        return end

    def run_on(self, core: Core | Meter | None) -> None:
        """Make its work take time for the rest of this life. A meter gives it a core of its own."""
        loop = self.loop
        if loop.thread:
            loop.thread.leave()
        if isinstance(core, Meter):
            core = Core(self.world.timeline, core)
        loop.thread = core and Thread(core, loop, self.runtime.charges)
        loop.after(0.0, lambda: None)

    def begin(self, work: Coroutine[Any, Any, T]) -> Pending[T]:
        """Start a coroutine inside this process, without letting time pass."""
        pending: Pending[T] = Pending(self)
        if not self.running:
            work.close()
            pending.end(None, ConnectionRefusedError(f"{self.name} is not running"))
            return pending

        def finish(task: asyncio.Task[T]) -> None:
            del self._pending[pending]
            error = asyncio.CancelledError() if task.cancelled() else task.exception()
            pending.end(None if error else task.result(), error)

        self._pending[pending] = None
        self.loop.create_task(work).add_done_callback(finish)
        return pending

    def run(self, work: Coroutine[Any, Any, T], within_s: float = 60.0) -> T:
        """Run the world until a coroutine inside this process ends."""
        return self.begin(work).result(within_s)

    def call(self, function: Callable[..., T], *arguments: Any) -> T:
        """Call a plain function that needs this process's event loop."""

        async def work() -> T:
            return function(*arguments)

        return self.run(work())

    async def _run_main(self, main: "Callable[[Process], Coroutine[Any, Any, Any]]") -> None:
        runtime = self.runtime
        try:
            self.program = await main(self)
        except Exception as error:
            runtime.crash(error)

    def _stepped(self) -> None:
        if self.after_step is not None:
            self.after_step(self)

    def _crash(self, error: BaseException) -> None:
        self.kill()
        self.world.on_crash(self, error)

    def _die(self, *, silently: bool) -> None:
        if not self.running:
            return
        self.running = False
        self.program = None
        for child in list(self.children):
            child.kill()
        self.network.disconnect(silently=silently)
        # The dying process keeps the old object, so that its `finally` blocks write nowhere.
        self.boot_memory = self.boot_memory.copy()
        self.loop.die()
        pending, self._pending = self._pending, {}
        for work in pending:
            work.end(None, ProcessDied(f"{self.name} died"))


def _work(future: asyncio.Future[T], work: Callable[..., T], arguments: tuple[Any, ...]) -> None:
    if not future.done():
        try:
            future.set_result(work(*arguments))
        except Exception as error:
            future.set_exception(error)
