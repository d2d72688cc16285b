"""One API worker: the node's own API code, run on a copy of its replica.

A request first waits until the copy is level with the node. That brings every revocation, every
change to the directory and every note of a forwarded write that this endpoint has answered for, so
a client cannot tell which process it has reached. A glance waits only for its confirmed read, which
also levels the copy. While the node may not answer from its own copy, it is passed every request.
"""

import asyncio
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Protocol

import msgspec

from skerry.api.compute import serial_consoles
from skerry.api.compute.ages import states_an_age
from skerry.api.errors import error_response
from skerry.api.gateway import GRACE_S, out_of_time
from skerry.api.messages import Request, Respond, Response
from skerry.api.request_reader import IMAGE_FILE
from skerry.api.unread_refusals import made_plain
from skerry.listing.endpoint.forwarded import Note
from skerry.mapper import Homes
from skerry.monitoring.audit.entries import Entry
from skerry.monitoring.audit.shelves import Series
from skerry.net.topology import Topology
from skerry.node.wiring import start_worker_services
from skerry.node.workers import messages
from skerry.node.workers.line import Line, Pipe
from skerry.node.workers.referrals import LISTS, Referrals
from skerry.node.workers.relay import Questions, RelayedRpc, RelayedStore
from skerry.node.workers.replica import BorrowedReplica
from skerry.runtime import Runtime
from skerry.runtime.errands import TIMEOUT_S, errand
from skerry.runtime.errors import Refused, SkerryError, Unavailable
from skerry.store.waiting import settle

# Logins need the signing key and one count of wrong passwords, and /fleet and /healthz speak of
# the node itself. So all but these are passed to the node.
WORKERS_PATHS = ("/compute/", "/image/", "/network/", "/volume/")
# The least time between batches. Each costs the node about as much as one status call would.
PACE_S = 0.002
REPORT_EVERY_S = 0.25
# Up to this, holding an answer is no different from the time that it takes to reach its client.
MAX_HELD_S = 0.02
# By then every request has had its answer, and the clients are better off at another node.
NODE_SILENT_S = TIMEOUT_S + 2 * GRACE_S
LOAD_TIMEOUT_S = 60.0
_NOT_LEVEL = "This node cannot confirm its copy of the directory. Nothing was done. Try again."

_decode = msgspec.msgpack.Decoder(list[messages.ToWorker]).decode
_encode_json = msgspec.json.Encoder().encode


class Clients(Protocol):
    """A process's connections with clients."""

    def count_active(self) -> int: ...

    def shed(self, connections: float) -> None: ...

    async def drain(self, is_hurried: bool, spares_transfers: bool) -> None: ...


class Worker:
    def __init__(
        self, runtime: Runtime, pipe: Pipe, cpu_s: Callable[[], float], end: Callable[[], None]
    ) -> None:
        """`end` ends the process at once, which is always safe."""
        self._runtime, self._now, self._cpu_s, self._end = (
            runtime,
            runtime.clock.monotonic,
            cpu_s,
            end,
        )
        self._is_short_handed = False
        runtime.charges.is_short_handed = lambda: self._is_short_handed
        self._line = line = Line(runtime.clock, pipe, PACE_S)
        assert runtime.commons is not None
        self._commons = runtime.commons
        self._replica = BorrowedReplica(runtime, line, runtime.commons.board, self._note)
        self._questions = Questions(runtime.clock, line)
        self._welcome: asyncio.Future[messages.Welcome] = asyncio.get_running_loop().create_future()
        self._clients: Clients | None = None
        self._referrals: Referrals | None = None
        self._early: list[messages.ToWorker] = []
        self._passed_on: dict[int, tuple[float, Request, Respond]] = {}
        self._have_noted: set[str] = set()
        self._passed_count = self._roll_call = 0
        self._reported_cpu_s, self._heard_at = 0.0, self._now()
        self._leaves: set[tuple[bool, bool]] = set()
        pipe.start(self._receive, end)
        runtime.spawn(self._keep_in_touch(), "keep in touch with the node")

    async def start(self, clients: Clients, before_serving: Callable[[str], None]) -> None:
        """Copy the replica, and tell the node to send clients. The callback is given its name."""
        welcome, loaded = await self._welcome, asyncio.get_running_loop().create_future()
        self._replica.after_level(partial(settle, loaded), LOAD_TIMEOUT_S)
        await loaded
        rpc = RelayedRpc(self._runtime, welcome.identity, Topology(welcome.groups), self._questions)
        store = RelayedStore(self._replica, self._questions)
        self.services, self.api = start_worker_services(Homes(rpc, store, is_worker=True))
        self.api.usual_way = self._refer_or_serve
        standing = self.services.tokens.copy.standing
        self.api.may_glance = lambda: self._replica.has_standing
        standing.is_node_level = lambda: self._replica.is_level
        self.api.after_level = self._replica.after_level
        self.services.listing.forwarded.on_added = self._share_note
        self.services.monitoring.trail.hand_on = self._share_entry
        rpc.door.expect_relief()
        before_serving(welcome.identity.name)
        self._clients = clients
        for message in self._early:
            self._obey(message, clients)
        self._early.clear()
        self._report()

    def handle(self, request: Request, respond: Respond) -> None:
        self.api.handle(request, respond)

    def leave(self, is_hurried: bool = True, spares_transfers: bool = False) -> None:
        async def drain_and_end() -> None:
            if self._clients:
                self._report()
                await self._clients.drain(is_hurried, spares_transfers)
                self._report()
            self._replica.after_heard(lambda _: self._end(), GRACE_S)

        if (is_hurried, spares_transfers) not in self._leaves:
            self._leaves.add((is_hurried, spares_transfers))
            self._runtime.spawn(drain_and_end(), "leave")

    def _refer_or_serve(self, request: Request, respond: Respond, began_at: float) -> None:
        if self._referrals and request.method == "GET" and request.path in LISTS:
            project_id = not request.body and self.api.project_of(request.headers)
            if project_id and self._referrals.refer(project_id, request, respond, began_at):
                return
        self._serve_once_level(request, respond, began_at)

    def _serve_once_level(self, request: Request, respond: Respond, began_at: float) -> None:
        if request.path.startswith(WORKERS_PATHS):
            left_s = began_at + TIMEOUT_S - self._now()
            self._replica.after_level(partial(self._begin, request, respond, began_at), left_s)
        else:
            self._pass_on(request, respond, began_at)

    def _begin(
        self, request: Request, respond: Respond, began_at: float, failure: Refused | None
    ) -> None:
        if failure:
            return respond(_refusal(failure, request))
        # A websocket cannot be passed on, and the server's site judges its secret.
        if not self._replica.has_standing and not request.path.startswith(serial_consoles.PATH):
            if IMAGE_FILE.match(request.path):  # Its data cannot be passed on.
                return respond(_refusal(Unavailable(_NOT_LEVEL), request))
            return self._pass_on(request, respond, began_at)
        self.api.serve(request, partial(self._finish, request, respond, began_at), began_at)

    def _finish(
        self, request: Request, respond: Respond, began_at: float, response: Response
    ) -> None:
        if request.id in self._have_noted:
            # The client's next call may reach another process, so the node must have the note.
            self._have_noted.remove(request.id)
            left_s = began_at + TIMEOUT_S + GRACE_S - self._now()
            self._replica.after_heard(lambda _: respond(response), left_s)
        else:
            respond(response)

    def _pass_on(self, request: Request, respond: Respond, began_at: float) -> None:
        self._passed_count += 1
        self._passed_on[self._passed_count] = began_at + TIMEOUT_S + GRACE_S, request, respond
        self._line.send(messages.Handle(self._passed_count, began_at, messages.as_sent(request)))

    def _pass_back(
        self,
        deadline: float,
        request: Request,
        respond: Respond,
        response: Response,
        made_at: float,
    ) -> None:
        """An answer that has waited here is older than it says, so it is asked for again."""
        now, is_read = self._now(), request.method in ("GET", "HEAD")
        if not (is_read and now - made_at > MAX_HELD_S and states_an_age(response)):
            respond(response)
        elif now < deadline - TIMEOUT_S / 2:
            self._pass_on(request, respond, deadline - TIMEOUT_S - GRACE_S)
        else:
            respond(_refusal(out_of_time(request), request))

    def _share_note(self, note: Note) -> None:
        self._line.send(messages.Noted(note))
        if request_id := errand.get().request_id:
            self._have_noted.add(request_id)

    def _share_entry(self, series: Series, entry: Entry) -> None:
        self._line.send(messages.Audited(series, _encode_json(entry)))

    def _note(self, condition: messages.Condition) -> None:
        self._runtime.charges.note_leader(condition.leader)
        self._is_short_handed = condition.is_short_handed

    def _receive(self, frame: bytes) -> None:
        self._heard_at = self._now()
        try:
            for message in _decode(frame):
                if isinstance(message, messages.Lent):
                    self._replica.take(message)
                elif isinstance(message, messages.Answer):
                    self._questions.take(message)
                elif isinstance(message, messages.Welcome):
                    self._welcome.set_result(message)
                elif self._clients:
                    self._obey(message, self._clients)
                else:
                    self._early.append(message)
        except Exception as error:
            self._runtime.crash(error)

    def _obey(self, message: messages.ToWorker, clients: Clients) -> None:
        match message:
            case messages.Handled(number, response, made_at):
                if waiting := self._passed_on.pop(number, None):
                    self._pass_back(*waiting, response, made_at)
            case messages.Noted(note):
                self.services.listing.forwarded.put(note)
            case messages.Mapped(group):
                self.services.homes.topology.put(group)
            case messages.Told(count):
                self._replica.board.heard = count
            case messages.Crew(desk, desks):
                self._referrals = self._referrals or Referrals(
                    self._runtime, self._commons, desk, self._serve_once_level
                )
                self._referrals.join(desks)
            case messages.AuditIn(directory):
                self.services.monitoring.trail.keep_in(Path(directory))
            case messages.RollCall(number):
                self._roll_call = number
                self._report()
            case messages.Shed(connections):
                clients.shed(connections)
            case messages.Leave():
                # A node that is stopping kills it soon after.
                self.leave(message.is_hurried, spares_transfers=True)

    async def _keep_in_touch(self) -> None:
        while True:
            await self._runtime.strain.sleep(self._now, REPORT_EVERY_S)
            now = self._now()
            self._replica.tidy(now)
            self._questions.tidy(now)
            for number, (deadline, request, respond) in list(self._passed_on.items()):
                if deadline <= now:
                    del self._passed_on[number]
                    respond(_refusal(out_of_time(request), request))
            if now - self._heard_at > NODE_SILENT_S:
                return self._end()
            self._report()

    def _report(self) -> None:
        if clients := self._clients:
            cpu_s, before_s = self._cpu_s(), self._reported_cpu_s
            self._reported_cpu_s = cpu_s
            counted = self.services.monitoring.meter.take(cpu_s - before_s)
            active, is_leaving, board = (
                clients.count_active(),
                bool(self._leaves),
                self._replica.board,
            )
            waits, board.waits = board.waits, 0
            self._line.send(messages.Report(counted, active, waits, is_leaving, self._roll_call))


def _refusal(error: SkerryError, request: Request) -> Response:
    response = error_response(error, request.path)
    response.headers["X-OpenStack-Request-Id"] = request.id
    return made_plain(request, response)
