"""How many workers a site's node runs, and which of them takes a connection.

A quiet node runs none, and sets no timer for them. It goes by the processor time that it is given
and not by how late it runs, since more processes cannot help a machine that has none to spare.
"""

import asyncio
import logging
import math
from contextlib import AbstractContextManager, ExitStack
from functools import partial
from typing import Protocol

from skerry.api.messages import Request, Respond
from skerry.api.server import DRAIN_TIMEOUT_S
from skerry.listing.endpoint.forwarded import Note
from skerry.net.topology import Group
from skerry.node.wiring import SiteNode
from skerry.node.workers import messages
from skerry.node.workers.herald import Herald
from skerry.node.workers.seat import Child, Seat, condition_of
from skerry.node.workers.worker import WORKERS_PATHS, Clients
from skerry.runtime.charges import ROOM_SHARED
from skerry.runtime.commons import DESKS, Commons
from skerry.runtime.workers import Workers
from skerry.store.lending import Lender
from skerry.store.replica import Replica

REVIEW_EVERY_S = 0.5
# A node without workers looks at its use of the processor after this many requests.
REQUESTS_A_LOOK = 100
# Shares of one core. Past the first, a node's queue begins to show in its answers.
BUSY_SHARE = 0.6
# A node that is this full cannot tell how much more is waiting, so it goes by its clients' number.
SURGE_SHARE, SURGE_S, SURGE_CONNECTIONS, CONNECTIONS_A_WORKER = 0.8, 0.15, 150, 32
# Each worker repeats every change and makes its node's batches smaller, so few and full is cheaper.
# One that paces a large project stays at ROOM_SHARED, and that must still call for another.
FULL_SHARE = ROOM_SHARED - 0.02
EASY_SHARE = 0.6
QUIET_SHARE = 0.15
SPARE_FOR_S, QUIET_FOR_S = 5.0, 30.0
# Of all workers, for a level or confirmed copy. Past this, posts cost the node less than answers.
POSTING_WAITS_PER_S = 500
# A worker that is this much busier than the mean gives up some of its connections.
UNEVEN_SHARE = 0.1
# Counted in reviews, so that a node which was frozen itself does not blame its workers.
SILENT_REVIEWS = 4
STARTING_REVIEWS = 60
MAX_BACKLOG_BYTES = 256 << 20
LONGEST_PAUSE_S = 60.0
LEAVE_TIMEOUT_S = DRAIN_TIMEOUT_S + 1.0

log = logging.getLogger(__name__)


class Spawner(Protocol):
    def most_workers(self) -> int: ...

    def cpu_s(self) -> float:
        """Of the node's event loop."""

    def sharing(self) -> AbstractContextManager[Commons]:
        """Fresh memory, for the node and the workers that start meanwhile. Raises OSError."""

    async def start(self) -> Child:
        """Raises OSError."""


class Pool:
    def __init__(self, node: SiteNode, spawner: Spawner, clients: Clients) -> None:
        self.seats: list[Seat] = []
        self.wanted, self.posting_waits_per_s = 0, POSTING_WAITS_PER_S
        self._node, self._spawner, self._clients = node, spawner, clients
        self._runtime = runtime = node.homes.runtime
        self._now, self._handle = runtime.clock.monotonic, node.api.handle
        assert isinstance(node.homes.replica, Replica)
        self._lender = Lender(runtime.clock, node.homes.replica)
        self._tasks = Workers(lambda work: runtime.spawn(work, "serve workers"))
        self._requests, self._looked = 0, (self._now(), spawner.cpu_s())
        self._glanced = self._looked
        self._needed_at = self._start_at = -math.inf
        self._pause_s = 0.0
        self._herald: Herald | None = None
        self._sharing = ExitStack()
        self._is_reviewing = self._is_closed = False
        node.listing.forwarded.on_added = lambda note: self._share_note(None, note)
        node.homes.topology.watch(self._tell_of)
        node.monitoring.meter.hear_workers = node.monitoring.trail.hear_workers = self._call_roll
        runtime.gauges["api_workers"] = lambda: sum(seat.takes_clients for seat in self.seats)

    def handle(self, request: Request, respond: Respond) -> None:
        """For the requests that come to the node itself."""
        self._requests += request.path.startswith(WORKERS_PATHS)
        if self._requests >= REQUESTS_A_LOOK:
            self._look()
        self._handle(request, respond)

    def choose(self) -> Seat | None:
        """Who takes a new connection. None leaves it to the node."""
        seats = [seat for seat in self.seats if seat.takes_clients and seat.silent_reviews <= 1]
        if not seats:
            return None
        each = (sum(s.cpu_share for s in seats) or 1) / (sum(s.connections for s in seats) or 1)
        chosen = min(seats, key=lambda seat: seat.cpu_share + seat.connections * each)
        chosen.connections += 1
        return chosen

    def want(self, count: int) -> None:
        if self._is_closed:
            return
        count = min(count, self._spawner.most_workers())
        if count != self.wanted:
            log.info("API workers: %d, from %d", count, self.wanted)
        self.wanted, self._needed_at = count, self._now()
        if count and not self._is_reviewing:
            self._is_reviewing = True
            self._runtime.keep("review the workers", self._review_while_needed)

    async def close(self) -> None:
        """Let every worker answer what it has begun, and end."""
        self.want(0)
        self._is_closed = True
        for seat in self.seats:
            seat.dismiss(is_hurried=True)
        ends_at = self._now() + LEAVE_TIMEOUT_S
        while self.seats and self._now() < ends_at:
            await asyncio.sleep(REVIEW_EVERY_S / 10)
        for seat in self.seats:
            seat.child.kill()

    def _look(self) -> None:
        now, cpu_s, self._requests = self._now(), self._spawner.cpu_s(), 0
        if (span_s := now - self._glanced[0]) >= SURGE_S:
            share, self._glanced = (cpu_s - self._glanced[1]) / span_s, (now, cpu_s)
            connections = self._clients.count_active()
            is_alone = not any(seat.is_ready for seat in self.seats)
            if is_alone and share > SURGE_SHARE and connections >= SURGE_CONNECTIONS:
                self._call_for(connections // CONNECTIONS_A_WORKER)
        if (span_s := now - self._looked[0]) >= REVIEW_EVERY_S:
            share, self._looked = (cpu_s - self._looked[1]) / span_s, (now, cpu_s)
            if not self.wanted and share > BUSY_SHARE:
                self._call_for(2)
        self._relieve()

    def _call_for(self, count: int) -> None:
        before = self.wanted
        self.want(max(count, before))
        if self.wanted and not before:
            self._node.homes.rpc.door.expect_relief()

    async def _review_while_needed(self) -> None:
        while self.wanted or self.seats:
            serving = [seat for seat in self.seats if seat.takes_clients]
            self._end_the_silent()
            self._resize(serving)
            self._relieve()
            self._spread(serving)
            await self._staff()
            # On a crowded machine, the first take several times as long as usual to start.
            if self.seats and not (self._pause_s or any(seat.is_ready for seat in self.seats)):
                self._node.homes.rpc.door.expect_relief()
            is_very_busy = sum(seat.waits_per_s for seat in serving) >= self.posting_waits_per_s
            self._post(is_very_busy)
            self._share_projects(is_very_busy)
            await asyncio.sleep(REVIEW_EVERY_S)
        self._clients.shed(0)
        self._post(False)
        self._sharing.close()
        self._is_reviewing, self._herald = False, None

    def _end_the_silent(self) -> None:
        for seat in self.seats:
            seat.silent_reviews += 1
            is_silent = seat.silent_reviews > (
                SILENT_REVIEWS if seat.is_ready else STARTING_REVIEWS
            )
            if is_silent or seat.child.backlog_bytes > MAX_BACKLOG_BYTES:
                log.warning("ending an API worker that has stopped answering")
                seat.child.kill()

    def _resize(self, serving: list[Seat]) -> None:
        used = sum(seat.cpu_share for seat in serving)
        enough = math.ceil(used / EASY_SHARE) if used > QUIET_SHARE else 0
        if len(serving) == self.wanted and used > FULL_SHARE * self.wanted:
            self.want(min(enough, 2 * self.wanted))
        elif enough >= self.wanted:
            self._needed_at = self._now()
        elif self._now() - self._needed_at > (SPARE_FOR_S if enough else QUIET_FOR_S):
            self.want(enough)

    def _relieve(self) -> None:
        is_relieved = any(seat.takes_clients and seat.silent_reviews <= 1 for seat in self.seats)
        self._clients.shed(math.inf if is_relieved else 0)

    def _spread(self, serving: list[Seat]) -> None:
        """A client that is told "Connection: close" comes back, and `choose` places it anew."""
        mean = sum(seat.cpu_share for seat in serving) / (len(serving) or 1)
        for seat in serving:
            if (excess := seat.cpu_share - mean) > UNEVEN_SHARE:
                # Half of what would even it out, since its share shows the effect only later.
                count = round(seat.connections * excess / seat.cpu_share / 2)
                seat.line.send(messages.Shed(count))

    async def _staff(self) -> None:
        staying = [seat for seat in self.seats if not seat.is_leaving]
        for seat in staying[self.wanted :]:
            seat.dismiss(is_hurried=False)
        # Each keeps its memory until its last idle connection ends.
        for seat in [seat for seat in self.seats if seat.is_leaving][
            self._spawner.most_workers() :
        ]:
            seat.dismiss(is_hurried=True)
        for _ in range(self.wanted - len(staying)):
            # Even a hurried one stays for as long as its uploads and downloads do.
            is_crowded = (
                sum(seat.is_leaving for seat in self.seats) > 2 * self._spawner.most_workers()
            )
            if self._now() < self._start_at or self._is_closed or is_crowded:
                return
            try:
                self._herald = self._herald or self._share_memory()
                child = await self._spawner.start()
            except OSError as error:
                log.warning("cannot start an API worker: %s", error)
                return self._pause_starts()
            self._runtime.counts["api_workers_started"] += 1
            seat = Seat(
                self._node, self._lender, self._tasks, child, self._share_note, self._forget
            )
            if directory := self._node.monitoring.trail.directory:
                seat.line.send(messages.AuditIn(str(directory)))
            seat.line.send(messages.Told(self._herald.told))
            self.seats.append(seat)

    def _share_memory(self) -> Herald:
        board = self._sharing.enter_context(self._spawner.sharing()).board
        return Herald(self._runtime, self._lender, board, partial(condition_of, self._node))

    def _post(self, is_wanted: bool) -> None:
        if self._herald:
            self._herald.want(is_wanted)

    def _share_projects(self, is_wanted: bool) -> None:
        """A worker keeps its desk until it has ended, as a mailbox can have only one writer."""
        crew = [s for s in self.seats if is_wanted and s.takes_clients and s.silent_reviews <= 1]
        free = sorted(set(range(DESKS)) - {seat.desk for seat in self.seats})
        for seat, desk in zip((s for s in crew if s.desk is None), free, strict=False):
            seat.desk = desk
        desks = [seat.desk for seat in crew if seat.desk is not None]
        for seat in self.seats:
            if seat.desk is not None:
                seat.line.send(messages.Crew(seat.desk, desks if len(desks) > 1 else []))

    def _forget(self, seat: Seat) -> None:
        self.seats.remove(seat)
        if not seat.is_leaving:
            log.warning("an API worker has ended; its clients must connect again")
            self._runtime.counts["api_workers_lost"] += 1
            if seat.is_ready:
                self._pause_s = 0.0
            else:
                self._pause_starts()

    def _pause_starts(self) -> None:
        self._pause_s = min(2 * self._pause_s or REVIEW_EVERY_S, LONGEST_PAUSE_S)
        self._start_at = self._now() + self._pause_s

    def _share_note(self, source: Seat | None, note: Note) -> None:
        if source:
            self._node.listing.forwarded.put(note)
        self._tell(messages.Noted(note), but=source)

    def _tell_of(self, changed: list[Group]) -> None:
        for group in changed:
            self._tell(messages.Mapped(group))

    def _tell(self, message: messages.ToWorker, but: Seat | None = None) -> None:
        if herald := self._herald:
            herald.note_told()
            for seat in self.seats:
                if seat is not but:
                    seat.line.send(message)
                seat.line.send(messages.Told(herald.told))

    async def _call_roll(self) -> None:
        if calls := [seat.call_roll() for seat in self.seats if seat.is_ready]:
            await asyncio.wait(calls, timeout=REVIEW_EVERY_S)
