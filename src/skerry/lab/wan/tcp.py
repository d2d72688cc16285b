"""When bytes written to a TCP connection would arrive over a path with delay and loss.

Loopback loses nothing, so the relay works out what a loss would have cost Linux's TCP and holds
the bytes for that long. Bytes leave a flow in the order they entered it: a late segment holds up
all that follow. There is no I/O here, and times are seconds on any one clock.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

SEGMENT_BYTES = 1448
INITIAL_WINDOW = 10
LARGEST_WINDOW = 2048
# CUBIC, in the range of small windows where it keeps pace with Reno.
KEPT_AFTER_LOSS = 0.7
GROWTH_A_ROUND_TRIP = 0.53
RTO_FLOOR_S = 0.2
RTO_CEILING_S = 120.0
SYN_TIMEOUT_S = 1.0
# RACK declares a segment lost a quarter of a round trip after its acknowledgement was due.
REORDER_FACTOR = 1.25


@dataclass(slots=True)
class Delivery:
    due: float
    data: bytes


@dataclass(slots=True)
class _Hole:
    """A lost segment whose repair a later segment can still bring forward."""

    delivery: Delivery
    sent: float
    resent: float
    by_timeout: bool


def handshake_s(round_trip_s: float, loss: float, chance: Callable[[], float]) -> float:
    """How long connect() takes. A lost SYN or SYN-ACK costs a second, doubling each time."""
    total, timeout = round_trip_s, SYN_TIMEOUT_S
    while chance() < loss or chance() < loss:
        total += timeout
        timeout = min(2 * timeout, RTO_CEILING_S)
    return total


class Flow:
    """One direction of a connection."""

    __slots__ = (
        "_acks",
        "_chance",
        "_holes",
        "_last_sent",
        "_loss",
        "_most_in_flight",
        "_recovered",
        "_round_ends",
        "_round_trip",
        "_threshold",
        "_window",
        "deliveries",
        "lost_segments",
        "timeout_s",
    )

    def __init__(
        self, round_trip_s: float, loss: float, chance: Callable[[], float], opens: float
    ) -> None:
        self.deliveries: deque[Delivery] = deque()
        self.lost_segments = 0
        self.timeout_s = round_trip_s + RTO_FLOOR_S
        self._round_trip = round_trip_s
        self._loss = loss
        self._chance = chance
        self._last_sent = opens
        self._acks: deque[float] = deque()
        self._holes: list[_Hole] = []
        self._window = float(INITIAL_WINDOW)
        self._threshold = float(LARGEST_WINDOW)
        self._recovered = self._round_ends = 0.0
        self._most_in_flight = 0

    def send(self, now: float, data: bytes) -> None:
        """Queue `data`, or the end of the stream if it is empty. Earlier bytes may move up."""
        if now - self._last_sent > self.timeout_s and self._window > INITIAL_WINDOW:
            self._window = INITIAL_WINDOW
        if self._last_sent > now and data and self.deliveries:
            # The last segment is still waiting for the window, so it can take more.
            last = self.deliveries[-1]
            room = SEGMENT_BYTES - len(last.data)
            last.data, data = last.data + data[:room], data[room:]
            if not data:
                return
        if len(data) <= SEGMENT_BYTES:
            self._send_segment(now, data)
            return
        for start in range(0, len(data), SEGMENT_BYTES):
            self._send_segment(now, data[start : start + SEGMENT_BYTES])

    def resume(self, now: float) -> None:
        """A retransmission got through after an outage: send the backlog from a window of one."""
        backlog = self.deliveries
        self.deliveries = deque()
        self._acks.clear()
        self._holes.clear()
        self._last_sent = now
        self._threshold = max(self._window * KEPT_AFTER_LOSS, 2)
        self._window = 1
        self.send(now, b"".join(delivery.data for delivery in backlog))
        if len(backlog) > 1 and not backlog[-1].data:
            self.send(now, b"")

    def _send_segment(self, now: float, data: bytes) -> None:
        if self._holes:
            self._forget_repaired_holes(max(now, self._last_sent))
        sent = self._wait_for_window(now)
        delivery = Delivery(sent + self._round_trip / 2, data)
        self.deliveries.append(delivery)
        if self._chance() < self._loss:
            self._lose(delivery, sent)
        elif self._holes:
            self._expose_holes(sent)

    def _wait_for_window(self, now: float) -> float:
        sent = now if now > self._last_sent else self._last_sent
        acks = self._acks
        while acks and (acks[0] <= sent or len(acks) + 1 > self._window):
            # As in Linux, the window grows only while the sender makes use of it.
            if self._window < self._threshold:
                if 2 * self._most_in_flight > self._window:
                    self._window += 1
            elif self._most_in_flight + 2 > self._window < LARGEST_WINDOW:
                self._window += GROWTH_A_ROUND_TRIP / self._window
            acknowledged = acks.popleft()
            if acknowledged > sent:
                sent = acknowledged
        acks.append(sent + self._round_trip)
        if len(acks) >= self._most_in_flight or sent >= self._round_ends:
            self._most_in_flight, self._round_ends = len(acks), acks[-1]
        self._last_sent = sent
        return sent

    def _lose(self, delivery: Delivery, sent: float) -> None:
        self.lost_segments += 1
        # With others in flight a tail loss probe follows two round trips on. Alone, only the
        # retransmission timeout can help.
        probe_s = 2 * self._round_trip
        by_timeout = len(self._acks) == 1 or probe_s >= self.timeout_s
        wait = self.timeout_s if by_timeout else probe_s
        self._holes.append(_Hole(delivery, sent, sent + wait, by_timeout))
        delivery.due += wait
        backoff = self.timeout_s
        while self._chance() < self._loss:
            backoff = min(2 * backoff, RTO_CEILING_S)
            delivery.due += backoff
        if sent >= self._recovered:
            self._recovered = sent + self._round_trip
            self._threshold = self._window = max(self._window * KEPT_AFTER_LOSS, 2)

    def _forget_repaired_holes(self, now: float) -> None:
        if any(hole.by_timeout and hole.resent <= now for hole in self._holes):
            self._window = 2  # One after the timeout, and one for the retransmission's ack.
        self._holes = [hole for hole in self._holes if hole.resent > now]

    def _expose_holes(self, sent: float) -> None:
        """The acknowledgement of a later segment shows the sender what is missing."""
        for hole in self._holes:
            noticed = max(sent + self._round_trip, hole.sent + REORDER_FACTOR * self._round_trip)
            if noticed < hole.resent:
                hole.delivery.due -= hole.resent - noticed
        self._holes.clear()
