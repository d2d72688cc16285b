"""A process that carries connections and datagrams between sites, late by what the WAN would cost.

Nothing is delivered before its time, and nothing crosses a cut: not data, not the end of a stream
and not a reset. The loop is bare epoll and one heap, because a relay's own lateness would be
measured as the fleet's. Delay runs from the kernel's stamp of a message's arrival, so reading late
costs nothing. Writing late does, and the relay counts and reports it.
"""

import contextlib
import heapq
import itertools
import random
import resource
import select
import socket
import struct
import sys
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

from skerry.lab.geography import round_trip_ms
from skerry.lab.wan.routes import (
    LATENESS_BUCKETS,
    LATENESS_STEP_MS,
    Place,
    RelayReport,
    Route,
    Wan,
)
from skerry.lab.wan.tcp import RTO_CEILING_S, SYN_TIMEOUT_S, Flow, handshake_s

READ_BYTES = 64 * 1024
BUFFERED_BYTES = 4 * 1024 * 1024
BACKLOG = 1024
# Kept for the relay's own files, and to accept a connection in order to refuse it.
SPARE_DESCRIPTORS = 32
# Linux gives up on unacknowledged data after 15 retransmissions, and on a SYN after 6.
GIVE_UP_S = 924.0
GIVE_UP_CONNECTING_S = 127.0
SHORTEST_NAP_S = 0.0007
# Well under the shortest one-way delay, so whatever arrives during a nap is not yet due.
LONGEST_NAP_S = 0.004
# Arrivals are stamped by the wall clock. Any longer, and that was set or the socket was held back.
LONGEST_CREDIBLE_WAIT_S = 1.0
_SO_TIMESTAMPNS = 35
_STAMP = struct.Struct("ll")
_STAMP_SPACE = socket.CMSG_SPACE(_STAMP.size)
_BUCKETS_PER_S = 1000 / LATENESS_STEP_MS
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)
_UDP = socket.SOCK_DGRAM | socket.SOCK_NONBLOCK
_IN, _OUT, _BROKEN = select.EPOLLIN, select.EPOLLOUT, select.EPOLLERR | select.EPOLLHUP


class _End:
    """One socket of a relayed connection, and the flow of what was read from it."""

    __slots__ = (
        "buffered",
        "closed",
        "ended",
        "events",
        "finished",
        "flow",
        "one_way_s",
        "other",
        "sent_bytes",
        "site",
        "sock",
        "stalled",
        "timer",
        "unwritten",
    )
    other: "_End"

    def __init__(self, site: str, flow: Flow, one_way_s: float) -> None:
        self.site = site
        self.flow = flow
        self.one_way_s = one_way_s
        self.sock: socket.socket | None = None
        self.events = 0
        self.buffered = 0  # Read from this end, and not yet taken by the other.
        self.sent_bytes = 0
        self.unwritten = b""  # Due at this end, whose socket is full.
        self.timer = 0.0
        self.stalled = False  # The flow waits for a handshake or a retransmission.
        self.ended = False  # This end has sent its FIN,
        self.finished = False  # and the other end has been given it.
        self.closed = False


class _Datagram(NamedTuple):
    data: bytes
    site: str
    route: Route


class Relay:
    def __init__(self, shard: int, shards: int) -> None:
        self._shard, self._shards = shard, shards
        self._poller = select.epoll()
        self._ends: dict[int, _End] = {}
        self._callbacks: dict[int, Callable[[], None]] = {}
        self._listeners: dict[tuple[str, int], socket.socket] = {}
        self._ports: dict[tuple[str, int], socket.socket] = {}
        self._outlet = socket.socket(type=_UDP)
        self._timers: list[tuple[float, int, Callable[[Any, float], None], Any]] = []
        self._order = itertools.count()
        self._by_ip: dict[str, Place] = {}
        self._by_name: dict[str, Place] = {}
        self._cut: frozenset[str] = frozenset()
        self._loss = 0.0
        self._chance: Callable[[], float] = random.random
        self._opened = self._messages = self._lost_segments = self._turned_away = 0
        self._descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[0] - SPARE_DESCRIPTORS
        self._connecting = 0  # Each will need one more descriptor.
        self._sent_by_site: Counter[str] = Counter()
        self._late = [0] * LATENESS_BUCKETS

    def configure(self, wan: Wan) -> None:
        """Cuts apply at once, and loss to connections opened from now on."""
        if not self._by_name:
            self._chance = random.Random(f"loss {wan.seed} {self._shard}").random
        self._by_ip = {place.source_ip: place for place in wan.places}
        self._by_name = {place.name: place for place in wan.places}
        self._cut = frozenset(wan.cut)
        self._loss = wan.loss_percent / 100
        for route in wan.routes[self._shard :: self._shards]:
            if route.listen not in self._listeners:
                listener = socket.create_server(route.listen, backlog=BACKLOG)
                listener.setblocking(False)
                self._listeners[route.listen] = listener
                self.when_readable(listener, partial(self._accept, listener, route))
                self._ports[route.listen] = port = socket.socket(type=_UDP)
                port.bind(route.listen)
                port.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
                self.when_readable(port, partial(self._read_datagrams, port, route))

    def when_readable(self, sock: socket.socket, callback: Callable[[], None]) -> None:
        self._callbacks[sock.fileno()] = callback
        self._poller.register(sock, _IN)

    def report(self) -> RelayReport:
        sent, lost = self._sent_by_site.copy(), self._lost_segments
        for end in self._ends.values():
            sent[end.site] += end.sent_bytes
            lost += end.flow.lost_segments
        return RelayReport(
            connections=len(self._ends) // 2,
            opened=self._opened,
            messages=self._messages,
            bytes=sent.total(),
            lost_segments=lost,
            late={bucket: count for bucket, count in enumerate(self._late) if count},
            sent_by_site=dict(sent),
            turned_away=self._turned_away,
        )

    def run(self) -> None:
        clock, timers, ends, poll = time.monotonic, self._timers, self._ends, self._poller.poll
        now = clock()
        while True:
            wait = timers[0][0] - now if timers else RTO_CEILING_S
            if wait > LONGEST_NAP_S:
                ready = poll(wait - LONGEST_NAP_S / 2)  # It counts in whole milliseconds.
            else:
                # The usual path under load: one wake-up serves several reads and deliveries.
                if wait > 0:
                    time.sleep(max(wait, SHORTEST_NAP_S))
                ready = poll(0)
            now = clock()
            for fd, events in ready:
                end = ends.get(fd)
                if end is None:
                    if fd in self._callbacks:
                        self._callbacks[fd]()
                elif events == _IN:
                    self._read(end, now)
                else:
                    self._unusual_event(end, events, now)
            now = clock()
            # A fixed horizon, so that a relay that is behind still gets back to its sockets.
            horizon = now
            while timers and timers[0][0] <= horizon:
                due, _, action, end = heapq.heappop(timers)
                action(end, due)
                now = clock()

    def _at(self, due: float, action: Callable[[_End, float], None], end: _End) -> None:
        heapq.heappush(self._timers, (due, next(self._order), action, end))

    def _is_cut(self, end: _End) -> bool:
        return self._are_apart(end.site, end.other.site)

    def _are_apart(self, site: str, other: str) -> bool:
        return site != other and (site in self._cut or other in self._cut)

    def _path(self, source_ip: str, route: Route) -> tuple[str, float, float]:
        """The caller's site, the round trip and the loss."""
        there = self._by_name[route.site]
        # A caller from any other address, such as an operator, stands at the site that it calls.
        if (here := self._by_ip.get(source_ip, there)) is there:
            return here.name, 0.0, 0.0
        return here.name, round_trip_ms(here.position, there.position) / 1000, self._loss

    def _read_datagrams(self, port: socket.socket, route: Route) -> None:
        for _ in range(BACKLOG):
            try:
                data, stamps, _, (source_ip, _) = port.recvmsg(READ_BYTES, _STAMP_SPACE)
            except OSError:
                return
            site, round_trip, loss = self._path(source_ip, route)
            self._messages += 1
            self._sent_by_site[site] += len(data)
            if self._chance() < loss:
                self._lost_segments += 1
            elif not self._are_apart(site, route.site):
                due = _arrival(stamps, time.monotonic()) + round_trip / 2
                timer = due, next(self._order), self._deliver_datagram, _Datagram(data, site, route)
                heapq.heappush(self._timers, timer)

    def _deliver_datagram(self, datagram: _Datagram, due: float) -> None:
        if not self._are_apart(datagram.site, datagram.route.site):
            self._note_lateness(time.monotonic() - due)
            with contextlib.suppress(OSError):
                self._outlet.sendto(datagram.data, datagram.route.target)

    def _note_lateness(self, late_s: float) -> None:
        self._late[min(int(late_s * _BUCKETS_PER_S), LATENESS_BUCKETS - 1)] += 1

    def _accept(self, listener: socket.socket, route: Route) -> None:
        """Takes all that wait: one a turn would leave a late relay with only abandoned ones."""
        for _ in range(BACKLOG):
            try:
                sock, (source_ip, _) = listener.accept()
            except OSError:
                return
            if len(self._ends) + self._connecting + 2 * len(self._listeners) < self._descriptors:
                self._open(sock, source_ip, route)
            else:
                self._turn_away(sock)

    def _turn_away(self, sock: socket.socket) -> None:
        if not self._turned_away:
            print("Out of descriptors: refusing connections. Use more --relays.", file=sys.stderr)
        self._turned_away += 1
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
        sock.close()

    def _open(self, sock: socket.socket, source_ip: str, route: Route) -> None:
        now = time.monotonic()
        site, round_trip, loss = self._path(source_ip, route)
        opens = now + handshake_s(round_trip, loss, self._chance)
        caller = _End(site, Flow(round_trip, loss, self._chance, opens), round_trip / 2)
        callee = _End(route.site, Flow(round_trip, loss, self._chance, opens), round_trip / 2)
        caller.other, callee.other = callee, caller
        caller.stalled = True
        self._adopt(caller, sock)
        self._opened += 1
        self._connecting += 1
        connect = partial(self._connect, route.target, now, SYN_TIMEOUT_S)
        self._at(opens - round_trip / 2, connect, caller)

    def _connect(
        self, target: tuple[str, int], began: float, timeout_s: float, caller: _End, now: float
    ) -> None:
        """The SYN reaches the callee, unless it is lost in a cut and has to be sent again."""
        if self._is_cut(caller) or caller.closed:
            if caller.ended or caller.closed or now - began > GIVE_UP_CONNECTING_S:
                self._connecting -= 1
                self._close(caller, reset=True)
            else:
                self._at(
                    now + timeout_s, partial(self._connect, target, began, 2 * timeout_s), caller
                )
            return
        self._connecting -= 1
        sock = socket.socket()
        sock.setblocking(False)
        sock.connect_ex(target)  # A refusal arrives as an event, like any other reset.
        self._adopt(caller.other, sock)
        caller.stalled = False
        if timeout_s > SYN_TIMEOUT_S and caller.flow.deliveries:
            caller.flow.resume(now + caller.one_way_s)
        self._schedule(caller)

    def _adopt(self, end: _End, sock: socket.socket) -> None:
        sock.setblocking(False)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sock.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
        end.sock = sock
        self._ends[sock.fileno()] = end
        self._watch(end)

    def _watch(self, end: _End) -> None:
        if end.sock is None:
            return
        events = _OUT if end.unwritten else 0
        if not end.ended and end.buffered < BUFFERED_BYTES:
            events |= _IN
        if events == end.events:
            return
        # Unregistering, as epoll reports a hang-up over and over whatever it is asked for.
        if not events:
            self._poller.unregister(end.sock)
        elif end.events:
            self._poller.modify(end.sock, events)
        else:
            self._poller.register(end.sock, events)
        end.events = events

    def _unusual_event(self, end: _End, events: int, now: float) -> None:
        if end.unwritten and events & (_OUT | _BROKEN):
            data, end.unwritten = end.unwritten, b""
            self._write(end, data)
            self._watch(end)
            self._schedule(end.other)
        if end.sock is not None and end.events & _IN and events & (_IN | _BROKEN):
            self._read(end, now)

    def _read(self, end: _End, now: float) -> None:
        assert end.sock is not None
        try:
            data, stamps, _, _ = end.sock.recvmsg(READ_BYTES, _STAMP_SPACE)
        except BlockingIOError:
            return
        except OSError:
            self._broken(end)
            return
        now = _arrival(stamps, now)
        self._messages += 1
        end.sent_bytes += len(data)
        end.buffered += len(data)
        end.flow.send(now, data)
        if not data or end.buffered >= BUFFERED_BYTES:
            end.ended = not data
            self._watch(end)
        self._schedule(end)

    def _schedule(self, end: _End) -> None:
        if end.flow.deliveries and not end.stalled:
            due = end.flow.deliveries[0].due
            if not end.timer or due < end.timer:
                end.timer = due
                heapq.heappush(self._timers, (due, next(self._order), self._deliver, end))

    def _deliver(self, end: _End, due: float) -> None:
        if due != end.timer:
            return
        end.timer = 0.0
        deliveries, other = end.flow.deliveries, end.other
        if not deliveries or other.unwritten:
            return
        if self._cut and self._is_cut(end):
            end.stalled = True
            timeout_s = end.flow.timeout_s
            retransmit = partial(self._retransmit, due, timeout_s)
            self._at(due - end.one_way_s + timeout_s, retransmit, end)
            return
        if other.sock is None:
            # The far kernel no longer knows this connection, and answers with a reset.
            end.stalled = True
            self._at(due + end.one_way_s, self._reset, end)
            return
        now = time.monotonic()
        self._note_lateness(now - due)
        data = deliveries.popleft().data
        if not data:
            self._finish(end)
            return
        if deliveries and deliveries[0].due <= now:
            parts = [data]
            while deliveries and deliveries[0].due <= now and deliveries[0].data:
                parts.append(deliveries.popleft().data)
            data = b"".join(parts)
        self._write(other, data)
        if deliveries:
            deliveries[0].due = max(deliveries[0].due, due)
            self._schedule(end)

    def _write(self, end: _End, data: bytes) -> None:
        assert end.sock is not None
        try:
            written = end.sock.send(data)
        except BlockingIOError:
            written = 0
        except OSError:
            self._broken(end)
            return
        source = end.other
        source.buffered -= written
        if not source.events & _IN:
            self._watch(source)
        if written < len(data):
            end.unwritten = data[written:]
            self._watch(end)

    def _retransmit(self, began: float, timeout_s: float, end: _End, now: float) -> None:
        """Exponential backoff, which is why a connection stays dead for a while after a heal."""
        if not end.flow.deliveries:
            return
        if not self._is_cut(end):
            end.stalled = False
            end.flow.resume(now)
            self._schedule(end)
        elif now - began > GIVE_UP_S:
            end.flow.deliveries.clear()
            self._close(end, reset=True)
        else:
            timeout_s = min(2 * timeout_s, RTO_CEILING_S)
            self._at(now + timeout_s, partial(self._retransmit, began, timeout_s), end)

    def _finish(self, end: _End) -> None:
        end.finished = True
        other = end.other
        if other.finished or end.closed:
            self._close(end)
            self._close(other)
        elif other.sock is not None:
            with contextlib.suppress(OSError):
                other.sock.shutdown(socket.SHUT_WR)

    def _broken(self, end: _End) -> None:
        """The program at this end reset the connection. Its reset follows what is on the wire."""
        self._close(end)
        if end.stalled:
            end.flow.deliveries.clear()
        self._at(time.monotonic() + end.one_way_s, self._reset, end.other)

    def _reset(self, end: _End, _now: float) -> None:
        if self._is_cut(end):
            # A reset is never sent again. This end finds out when it next gets something through.
            end.other.flow.deliveries.clear()
            if not end.ended:
                end.stalled = False
                self._schedule(end)
                return
        self._close(end, reset=True)
        end.flow.deliveries.clear()

    def _close(self, end: _End, *, reset: bool = False) -> None:
        end.closed = True
        sock, end.sock = end.sock, None
        if sock is None:
            return
        del self._ends[sock.fileno()]
        self._sent_by_site[end.site] += end.sent_bytes
        self._lost_segments += end.flow.lost_segments
        end.unwritten, end.events = b"", 0
        if reset:
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
        sock.close()


def _arrival(stamps: list[tuple[int, int, bytes]], now: float) -> float:
    if stamps:
        seconds, nanoseconds = _STAMP.unpack(stamps[0][2])
        waited: float = time.time() - seconds - nanoseconds / 1e9
        if 0 < waited < LONGEST_CREDIBLE_WAIT_S:
            return time.monotonic() - waited
    return now
