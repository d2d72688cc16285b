"""Puts the gateway on a socket: HTTP/1.1, with every size and wait bounded."""

import asyncio
import logging
import math
import socket
import ssl
import time
import uuid
from collections import Counter
from collections.abc import Callable
from contextlib import aclosing, suppress
from contextvars import Context
from email.utils import formatdate
from functools import lru_cache
from http import HTTPStatus
from itertools import count
from typing import cast

from skerry.api import compression
from skerry.api.errors import HttpRefusal, fault_response
from skerry.api.holdings import Holdings
from skerry.api.messages import Request, Respond, Response
from skerry.api.porter import Porter
from skerry.api.request_reader import (
    CLOSES,
    MAX_PIPELINED,
    STAYS_OPEN,
    Arrival,
    KnownHeads,
    RequestReader,
    with_key,
)
from skerry.api.streams import Inflow, Occupant, Outflow, Successor, Switch
from skerry.api.unread_refusals import made_plain
from skerry.api.unread_time import UnreadTime
from skerry.directory import Caller
from skerry.net.handshakes import HandshakeQueue
from skerry.net.listener import Listener, Lobby, share_of_files
from skerry.runtime.errands import TIMEOUT_S
from skerry.runtime.errors import SkerryError

# It responds exactly once, either before it returns or later.
Handle = Callable[[Request, Respond], None]
# Whose request has these headers; empty for a stranger's.
ProjectOf = Callable[[dict[str, str]], str]

# The number of connections bounds what smaller requests take, and most requests are smaller.
UNCOUNTED_BYTES = 8 << 10
PIECE_BYTES = 64 << 10
# The kernel would otherwise keep megabytes for each client that does not read.
KERNEL_UNSENT_BYTES = 128 << 10
# Linux's number. A Python that was built against old headers, as conda's is, lacks the name.
TCP_NOTSENT_LOWAT = 25
MAX_CONNECTIONS = 4096
HANDSHAKES_A_TURN = 2
REQUEST_TIMEOUT_S = 10.0
STALL_TIMEOUT_S = 30.0
IDLE_TIMEOUT_S = 300.0
SWEEP_EVERY_S = 5.0
# Outlasts a request that has just begun.
DRAIN_TIMEOUT_S = TIMEOUT_S + 1.5
DRAIN_SILENCE_S = 1.5
DRAIN_STEP_S = 0.25
_HOLDS_TOO_MUCH = (
    "This node holds too many unread replies or unanswered requests for this project. "
    "Nothing was done. Try again shortly."
)
# With less, a change that has waited would likely end with its outcome unknown.
LEAST_TIME_LEFT_S = 1.0
_WAITED_TOO_LONG = (
    "This request waited too long for the node, or behind others on its connection. "
    "Nothing was done. Try again."
)
_STATUS_LINES = {int(s): f"HTTP/1.1 {int(s)} {s.phrase}\r\n" for s in HTTPStatus}

log = logging.getLogger(__name__)


async def serve_http(
    handle: Handle, address: str, base_url: str, tls: ssl.SSLContext | None = None
) -> "HttpServer":
    server = HttpServer(handle, base_url, tls)
    server.listen(address)
    return server


class HttpServer:
    """`tls` may be replaced, and then holds for each new connection."""

    def __init__(
        self,
        handle: Handle,
        base_url: str,
        tls: ssl.SSLContext | None = None,
        project_of: ProjectOf = lambda _: "",
    ) -> None:
        self.handle, self.tls, self._base_url = handle, tls, base_url
        # It is offered each new connection, and returns True if another process has taken it.
        self.give_away: Callable[[socket.socket], bool] = lambda _: False
        self._connections = _Connections(project_of)
        self._handshakes = HandshakeQueue(HANDSHAKES_A_TURN)
        self._listener: Listener | None = None
        self._most_unready = share_of_files(MAX_CONNECTIONS, 4)
        self._adopting = Lobby(self._welcome, self._most_unready)

    def listen(self, address: str) -> None:
        self._listener = Listener(address, self._welcome, self._most_unready)
        self.sockets = self._listener.sockets

    def employ(self, porter: Porter) -> None:
        self._connections.porter = porter

    def adopt(self, plain: socket.socket) -> None:
        """Serve a connection that another process has accepted."""
        if self._adopting.is_full:
            self._adopting.make_way(0.0)
        self._adopting.admit(plain)

    def count_active(self) -> int:
        """How many connections have had an answer since the last count."""
        connections = self._connections
        active, connections.active = connections.active, 0
        connections.counts_made += 1
        return active

    def shed(self, connections: float) -> None:
        """End this many connections, each with an answer that tells its client so."""
        self._connections.to_shed = connections

    def close(self) -> None:
        if self._listener:
            self._listener.close()

    async def _welcome(self, plain: socket.socket) -> None:
        with suppress(OSError), plain:
            if not self.give_away(plain) and (not self.tls or await self._handshakes.wait(plain)):
                plain.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, KERNEL_UNSENT_BYTES)
                await self._connections.loop.connect_accepted_socket(
                    lambda: _Connection(self.handle, self._base_url, self._connections),
                    socket.socket(fileno=plain.detach()),
                    ssl=self.tls,
                    ssl_handshake_timeout=REQUEST_TIMEOUT_S if self.tls else None,
                )

    async def drain(self, is_hurried: bool = True, spares_transfers: bool = False) -> None:
        """Refuse new connections, and end the open ones without leaving a request unanswered.

        Closing an idle connection races with its client's next request. So busy clients are told
        by their answers. In a hurry, idle connections are closed once every client has fallen
        silent. Otherwise they expire as they always do. An upload or a download may take any time,
        and is given up only in a hurry, without `spares_transfers`.
        """
        self.close()
        connections = self._connections
        connections.is_draining, connections.told_at = True, connections.loop.time()
        within_s = DRAIN_TIMEOUT_S if is_hurried else IDLE_TIMEOUT_S + 4 * SWEEP_EVERY_S
        for steps_left in count(round(within_s / DRAIN_STEP_S) - 1, -1):
            await asyncio.sleep(DRAIN_STEP_S)
            is_silent = connections.loop.time() - connections.told_at >= DRAIN_SILENCE_S
            # A websocket never expires, so it is told just before the end.
            if (is_hurried and is_silent) or steps_left <= 1:
                for connection in list(connections.open):
                    connection.close_if_idle()
            if not (connections.open or self._adopting):
                return
            if steps_left <= 0 and is_hurried and not spares_transfers:
                return


class _Connections:
    """What all connections share. That includes a timer, as one costs more than a request."""

    def __init__(self, project_of: ProjectOf) -> None:
        self.loop = asyncio.get_running_loop()
        self.open: set[Occupant] = set()
        self.holdings, self.project_of = Holdings(), project_of
        self.known_heads: KnownHeads = {}
        self.unread_time = UnreadTime()
        self.porter: Porter | None = None
        self.is_draining = False
        self.told_at = self.to_shed = 0.0
        self.active = self.counts_made = 0
        self._most = share_of_files(MAX_CONNECTIONS, 2)
        self._sweep()

    def add(self, connection: "_Connection") -> None:
        self.open.add(connection)
        if len(self.open) > self._most:
            self._make_way()

    def _make_way(self) -> None:
        """The projects with the most connections lose some, the longest idle first."""
        seen: Counter[str] = Counter()
        ranks = {}
        for connection in sorted(self.open, key=lambda each: each.worth(), reverse=True):
            seen[project_id := connection.project_id] += 1
            ranks[connection] = seen[project_id]
        for connection in sorted(ranks, key=ranks.__getitem__)[-(self._most // 16 or 1) :]:
            connection.drop()

    def _sweep(self) -> None:
        now = self.loop.time()
        for connection in list(self.open):
            connection.expire(now)
        self.loop.call_later(SWEEP_EVERY_S, self._sweep)


class _Connection(asyncio.Protocol):
    """It answers one request at a time. It reads only a few more meanwhile, to date them."""

    def __init__(self, handle: Handle, base_url: str, connections: _Connections) -> None:
        self._handle, self._connections = handle, connections
        self._reader = RequestReader(base_url, connections.known_heads)
        self._waiting_since = connections.loop.time()
        # At most one of these is set: a request is with the gateway, or its reply is leaving.
        self._serving: Arrival | None = None
        self._sending: Arrival | None = None
        self._reply, self._sent = b"", 0
        self._is_writable, self._is_paused, self._has_hung_up = True, False, False
        # Since when it has wanted to read. What lay unread before that was held up on purpose.
        self._reading_since = -math.inf
        self._is_new, self._has_refused_upload = True, False
        self._caller: Caller | None = None
        self._holder, self._held = "", 0
        self._counted_in = -1
        # While a download is being answered: its task, and what that waits for before it writes.
        self._pouring: tuple[asyncio.Task[None], asyncio.Event] | None = None

    @property
    def project_id(self) -> str:
        caller = (self._serving and self._serving.request.authenticated) or self._caller
        return caller.project_id if caller else ""

    def worth(self) -> tuple[bool, float]:
        return self._serving is not None, self._waiting_since

    def expire(self, now: float) -> None:
        waited_s, reader = now - self._waiting_since, self._reader
        if self._serving:
            return  # It is owed an answer, and its handler bounds each wait for the client.
        if reader.size and reader.is_open and not self._sending:
            if waited_s > REQUEST_TIMEOUT_S:
                message = f"A request must arrive within {REQUEST_TIMEOUT_S:g} s."
                reader.refuse(HttpRefusal(408, message))
                self._answer_next()
        elif waited_s > (
            STALL_TIMEOUT_S if self._sending or not reader.is_open else IDLE_TIMEOUT_S
        ):
            self.drop()

    def close_if_idle(self) -> None:
        is_receiving = self._reader.size and self._reader.is_open
        is_sending = self._sending or self._transport.get_write_buffer_size()
        if not (self._serving or is_receiving or is_sending):
            self._connections.open.discard(self)
            self._transport.close()

    def drop(self) -> None:
        self._connections.open.discard(self)
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(high=1)
        self._connections.add(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._connections.open.discard(self)
        self._reader.close()
        self._sending, self._reply = None, b""
        if self._pouring:
            self._pouring[1].set()
        self._hold()

    def eof_received(self) -> bool:
        # A client may close its half and still wait for the answer.
        self._reader.end_input()
        self._has_hung_up = True
        is_answering = bool(self._serving or self._sending)
        return is_answering and not self._transport.get_extra_info("sslcontext")

    def pause_writing(self) -> None:
        self._is_writable = False

    def resume_writing(self) -> None:
        self._is_writable, self._waiting_since = True, self._connections.loop.time()
        # A client that is slow to read uses up no deadline.
        for arrival in self._reader.arrivals:
            arrival.queued_at = self._waiting_since
        if self._pouring:
            self._pouring[1].set()
        # A transport may call this from within a write.
        self._connections.loop.call_soon(self._send_on)

    def data_received(self, data: bytes) -> None:
        reader = self._reader
        if not reader.is_open:
            # Most clients read no refusal before they have sent all, however long that takes.
            if self._has_refused_upload:
                self._waiting_since = self._connections.loop.time()
            return
        is_answering = self._serving or self._sending
        if not (reader.size or is_answering):
            self._waiting_since = self._connections.loop.time()
            porter = self._connections.porter
            if porter and porter.door.is_shutting and self._is_turned_away(data, porter):
                return
        is_large = reader.size + len(data) > UNCOUNTED_BYTES
        reader.feed(data)
        if reader.inflow:
            is_large = False
            self._pace_upload(reader.inflow)
        if is_large and not self._hold():
            # Those that wait have not begun, so one refusal speaks for them all.
            reader.arrivals.clear()
            reader.refuse(HttpRefusal(429, _HOLDS_TOO_MUCH))
            self._hold()
        if unread_s := self._connections.unread_time.of(self._transport, self._is_new):
            self._date(max(self._connections.loop.time() - unread_s, self._reading_since))
        self._is_new = False
        if is_answering or len(reader.arrivals) > 1:
            self._queue()
        if not is_answering:
            self._answer_next()

    def _is_turned_away(self, data: bytes, porter: Porter) -> bool:
        """Only a read that is one whole request, with header lines that have been parsed before."""
        connections = self._connections
        head, end, body = data.partition(b"\r\n\r\n")
        line, _, lines = head.partition(b"\r\n")
        known = connections.known_heads.get(lines) or with_key(connections.known_heads, lines)
        if not (end and known and known[1] == len(body) and self._is_writable):
            return False
        if connections.to_shed or connections.is_draining:
            return False
        if reply := porter.turn_away(line, known[0]):
            self._transport.write(reply)
        return reply is not None

    def _pace_upload(self, inflow: Inflow) -> None:
        inflow.on_demand, self._waiting_since = self._ask_for_more, self._connections.loop.time()
        if inflow.is_full:
            self._is_paused = True
            self._transport.pause_reading()

    def _date(self, came_at: float) -> None:
        for arrival in self._reader.arrivals:
            arrival.queued_at = arrival.queued_at or came_at

    def _queue(self) -> None:
        reader = self._reader
        self._date(self._connections.loop.time())
        size = reader.size + sum(arrival.size for arrival in reader.arrivals)
        if size > UNCOUNTED_BYTES or len(reader.arrivals) >= MAX_PIPELINED // 2:
            self._is_paused = True
            self._transport.pause_reading()

    def _hold(self) -> bool:
        """Bring the count of its bytes up to date. False if its project has no room for them."""
        reader, holdings = self._reader, self._connections.holdings
        arrivals = [*filter(None, (self._serving, self._sending)), *reader.arrivals]
        holdings.add(self._holder, -self._held)
        self._held = reader.size + sum(arrival.size for arrival in arrivals) + len(self._reply)
        if not self._held:
            return True
        headers = arrivals[0].request.headers if arrivals else reader.headers
        self._holder = self._connections.project_of(headers)
        has_room = holdings.has_room(self._holder, self._held)
        holdings.add(self._holder, self._held)
        return has_room

    def _answer_next(self) -> None:
        reader = self._reader
        if reader.arrivals:
            self._serving = arrival = reader.arrivals.popleft()
            if arrival.refusal:
                return self._respond(arrival.refusal)
            if arrival.queued_at is not None:
                arrival.request.waited_s = self._connections.loop.time() - arrival.queued_at
            if arrival.request.waited_s > TIMEOUT_S - LEAST_TIME_LEFT_S:
                self._respond(_refusal(503, _WAITED_TOO_LONG, arrival.request))
            else:
                self._handle(arrival.request, self._respond)
            return
        self._ask_for_more()

    def _ask_for_more(self) -> None:
        if self._reader.wants_continue:
            self._reader.wants_continue = False
            self._transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        self._read_again()

    def _read_again(self) -> None:
        if self._is_paused:
            self._is_paused, self._waiting_since = False, self._connections.loop.time()
            self._reading_since = self._waiting_since
            self._transport.resume_reading()

    def _respond(self, response: Response) -> None:
        arrival, connections, reader = self._serving, self._connections, self._reader
        assert arrival is not None
        if type(response) is Outflow:
            pouring = self._pour(arrival, response, may_write := asyncio.Event())
            self._pouring = connections.loop.create_task(pouring, context=Context()), may_write
            return
        if type(response) is Switch:
            return self._switch(response.successor)
        request, self._serving = arrival.request, None
        if request.inflow:
            self._waiting_since = connections.loop.time()
            if reader.inflow is request.inflow or not reader.is_open:
                reader.end_input()
                arrival.refusal, arrival.persistence = response, CLOSES
                self._has_refused_upload = True
        self._caller = request.authenticated or self._caller
        if self._transport.is_closing():
            self._hold()
            return
        is_unwanted = connections.is_draining or connections.to_shed
        if is_unwanted and not (reader.arrivals or reader.size):
            arrival.persistence, connections.told_at = CLOSES, connections.loop.time()
            connections.to_shed = max(connections.to_shed - 1, 0)
        elif self._counted_in != connections.counts_made:
            self._counted_in = connections.counts_made
            connections.active += 1
        if len(response.body) >= compression.SMALLEST_BYTES:
            compression.compress(request, response)
        reply = _as_bytes(response, arrival)
        if len(reply) <= UNCOUNTED_BYTES and self._is_writable:
            self._transport.write(reply)
            is_done = self._is_writable and reader.is_open and not self._held
            if is_done and arrival.persistence is STAYS_OPEN:
                if reader.arrivals or reader.size or self._is_paused:
                    self._answer_next()
                return
            reply = b""
        self._sending, self._reply, self._sent = arrival, reply, 0
        # A change has been made by now, but a read may still be refused.
        is_large_read = len(reply) > UNCOUNTED_BYTES and request.method == "GET"
        if is_large_read and connections.holdings.total and not self._hold():
            self._reply = _as_bytes(_refusal(429, _HOLDS_TOO_MUCH, request), arrival)
        self._send_on()

    def _switch(self, successor: Successor) -> None:
        occupants, self._serving = self._connections.open, None
        if self._has_hung_up or not self._is_writable:
            self.drop()
        self.connection_lost(None)
        occupants.add(successor)
        successor.take_over(self._transport, lambda: occupants.discard(successor))

    async def _pour(self, arrival: Arrival, outflow: Outflow, may_write: asyncio.Event) -> None:
        transport, is_whole = self._transport, False
        if self._connections.is_draining:
            arrival.persistence = CLOSES
        piece = memoryview(_as_bytes(outflow, arrival))
        try:
            async with aclosing(outflow.rest) as rest:
                while piece and not transport.is_closing():
                    may_write.clear()
                    transport.write(piece[:PIECE_BYTES])
                    self._waiting_since = self._connections.loop.time()
                    if not self._is_writable:
                        await asyncio.wait_for(may_write.wait(), STALL_TIMEOUT_S)
                    if not (piece := piece[PIECE_BYTES:]) and arrival.request.method != "HEAD":
                        piece = memoryview(await anext(rest, b""))
                is_whole = not piece
        except (SkerryError, TimeoutError) as error:
            log.info(
                "%s was broken off: %s", arrival.request.id, str(error) or "its client stalled"
            )
        finally:
            self._serving, self._pouring = None, None
            self._hold()
            if is_whole:
                self._sending, self._reply, self._sent = arrival, b"", 0
                self._send_on()
            else:
                self.drop()

    def _send_on(self) -> None:
        """A piece at a time, or TLS would copy it all into buffers that nobody counts."""
        arrival, transport, reply = self._sending, self._transport, self._reply
        if arrival is None:
            return
        while self._is_writable and self._sent < len(reply) and not transport.is_closing():
            start, self._sent = self._sent, self._sent + PIECE_BYTES
            transport.write(reply[start : self._sent])
        if transport.is_closing():
            return
        if not self._is_writable:
            was_held = self._held >= len(reply)
            if not (self._hold() or was_held):
                self.drop()
            return
        self._sending, self._reply, reader = None, b"", self._reader
        if self._held:
            self._hold()
        can_end_half = transport.can_write_eof()
        if arrival.refusal and not self._has_hung_up and (can_end_half or arrival.request.inflow):
            # Closing with input unread would reset the connection and lose the refusal.
            if can_end_half:
                transport.write_eof()
            self._read_again()
        elif arrival.persistence is CLOSES or not (reader.is_open or reader.arrivals):
            reader.arrivals.clear()
            reader.is_open = False
            transport.close()
        else:
            self._answer_next()


def _refusal(status: int, message: str, request: Request) -> Response:
    refusal = fault_response(status, message, request.path)
    refusal.headers["X-OpenStack-Request-Id"] = request.id or f"req-{uuid.uuid4()}"
    return made_plain(request, refusal)


@lru_cache(maxsize=1)
def _date(second: float) -> str:
    return formatdate(second, usegmt=True)


def _as_bytes(response: Response, arrival: Arrival) -> bytes:
    status, body = response.status, response.body
    headers = {"Date": _date(time.time() // 1), **response.headers}
    if status not in (204, 304):
        length = response.length if type(response) is Outflow else len(body)
        headers["Content-Type"], headers["Content-Length"] = response.content_type, f"{length}"
    # A value may hold a user's text, which must not start a new line.
    if not "".join(headers.values()).isprintable():
        headers = {name: v if v.isprintable() else ascii(v) for name, v in headers.items()}
    lines = "\r\n".join(map(": ".join, headers.items()))
    head = f"{_STATUS_LINES[status]}{lines}\r\n{arrival.persistence}\r\n".encode()
    return head if arrival.request.method == "HEAD" else head + body
