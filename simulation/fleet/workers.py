"""A node's API workers, each a simulated process on the node's machine."""

import asyncio
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from mmap import MAP_PRIVATE, mmap

from simulation.world import Process
from skerry.api.messages import Request, Respond, Response
from skerry.net.topology import Identity
from skerry.node.wiring import SiteNode
from skerry.node.workers.pool import Pool
from skerry.node.workers.worker import Worker
from skerry.runtime.commons import MAIL_BYTES, Commons

MOST_WORKERS = 4
# So little that a run fills it.
COMMONS_BYTES = MAIL_BYTES + (512 << 10)
HEALTHY_DELAY_S = 0.0002
DRAIN_STEP_S = 0.25


class PipeEnd:
    """What was sent before a process died still arrives, and then the pipe closes."""

    backlog_bytes = 0
    other: "PipeEnd"

    def __init__(self, process: Process, worker: "WorkerProcess") -> None:
        self._loop, self._world, self._worker = process.loop, process.world, worker
        self._free_at = 0.0
        self._waiting: list[bytes | None] | None = []

    def start(self, on_frame: Callable[[bytes], None], on_close: Callable[[], None]) -> None:
        self._on_frame, self._on_close = on_frame, on_close
        waiting, self._waiting = self._waiting, None
        for frame in waiting:
            self._arrive(frame)

    def send(self, frame: bytes | None) -> None:
        now = self._world.now
        delay_s = self._worker.chance.uniform(0, self._worker.delay_s)
        self._free_at = max(self._free_at + 1e-9, now + delay_s)
        self.other._loop.after(self._free_at - now, self.other._arrive, frame)

    def kill(self) -> None:
        self._world.after(0.0, self._worker.kill)

    def _arrive(self, frame: bytes | None) -> None:
        if self._waiting is not None:
            self._waiting.append(frame)
        elif frame is None:
            self._on_close()
        else:
            self._on_frame(frame)


class Door:
    """Stands for a process's connections, of which the simulator has none."""

    def __init__(self) -> None:
        self.answering = 0
        self.connections = self.to_shed = 0

    def count_active(self) -> int:
        return self.connections

    def shed(self, connections: float) -> None:
        self.to_shed = connections

    async def drain(self, is_hurried: bool, spares_transfers: bool) -> None:
        await asyncio.sleep(DRAIN_STEP_S)
        while self.answering:
            await asyncio.sleep(DRAIN_STEP_S)


class Processor:
    """Computation takes no simulated time, so a test says what share of a core is in use."""

    def __init__(self, process: Process, share: float) -> None:
        self.share, self._world = share, process.world
        self._used_s, self._read_at = 0.0, process.world.now

    def used_s(self) -> float:
        self._used_s += self.share * (self._world.now - self._read_at)
        self._read_at = self._world.now
        return self._used_s


class WorkerProcess(Process):
    """`delay_s` is the longest that a message to or from its node takes."""

    def __init__(self, node: Process, name: str, share: float, memory: mmap) -> None:
        super().__init__(node.world, Identity("worker", node.identity.site, name), _run_worker)
        self.parent, self.chance = node, node.world.random_for(f"pipe {name}")
        self.delay_s, self.door, self.processor = HEALTHY_DELAY_S, Door(), Processor(self, share)
        self.memory = memory
        node.children.append(self.start())
        self.own_end, self.nodes_end = PipeEnd(self, self), PipeEnd(node, self)
        self.own_end.other, self.nodes_end.other = self.nodes_end, self.own_end

    def handle(self, request: Request, respond: Respond) -> None:
        def finish(response: Response) -> None:
            self.door.answering -= 1
            respond(response)

        self.door.answering += 1
        self.program.handle(request, finish)

    def _die(self, *, silently: bool) -> None:
        if self.running:
            self.parent.children.remove(self)
            self.own_end.send(None)
        super()._die(silently=silently)


async def _run_worker(process: WorkerProcess) -> Worker:
    process.runtime.commons = Commons(process.memory)
    worker = Worker(
        process.runtime, process.own_end, process.processor.used_s, process.own_end.kill
    )
    await worker.start(process.door, lambda _: None)
    return worker


class Crew:
    """The workers of one life of a site's node."""

    def __init__(self, process: Process, node: SiteNode, wanted: int) -> None:
        # Busy enough to be kept, and not to call for more.
        self.worker_share = 0.5
        self.refusal: OSError | None = None
        self.door, self.processor = Door(), Processor(process, 0.0)
        self.cpu_s, self._process, self._started = self.processor.used_s, process, 0
        self._chance = process.world.random_for(f"clients of {process.name} {process.lives}")
        self.pool = Pool(node, self, self.door)
        self.pool.want(wanted)

    @property
    def serving(self) -> list[WorkerProcess]:
        ends = [seat.child for seat in self.pool.seats if seat.takes_clients]
        return [child for child in self._process.children if child.nodes_end in ends]

    def any_process(self) -> Process:
        """Where a client's connection happens to be."""
        serving = self.serving
        return (
            self._chance.choice([self._process, *serving, *serving]) if serving else self._process
        )

    def most_workers(self) -> int:
        return MOST_WORKERS

    @contextmanager
    def sharing(self) -> Iterator[Commons]:
        self._memory = mmap(-1, COMMONS_BYTES, MAP_PRIVATE)
        yield Commons(self._memory)

    async def start(self) -> PipeEnd:
        if self.refusal:
            raise self.refusal
        self._started += 1
        name = f"{self._process.name}/worker-{self._process.lives}.{self._started}"
        return WorkerProcess(self._process, name, self.worker_share, self._memory).nodes_end
