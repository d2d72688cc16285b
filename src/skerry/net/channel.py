"""Calls and messages over one link, and the probing that notices its silent death.

A call fails with Unavailable only if its frame was never handed to a link. After that, anything
but an answer is OutcomeUnknown.

Slow is not dead. A link that misses its probe is set aside: its calls end, but it stays open for a
while, and its next frame puts it back in use at no cost (see journal/design/collapse.md).
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import Annotated, Any, Generic, TypeVar

import msgspec

from skerry.net.link import MAX_FRAME_BYTES, Link
from skerry.net.link_clock import LinkClock, Seconds, Term
from skerry.net.packing import MAX_PACKED_FRAME_BYTES, Packer, expanded, squeezed, unpack
from skerry.net.page_window import PageWindow
from skerry.net.topology import Identity
from skerry.runtime import Clock
from skerry.runtime.charges import ticket
from skerry.runtime.errors import (
    OutcomeUnknown,
    Overloaded,
    PackedError,
    SkerryError,
    TooLarge,
    Unavailable,
)
from skerry.runtime.release import FORMAT, V0_9

Request = TypeVar("Request")
Reply = TypeVar("Reply")

Payer = tuple[Annotated[str, msgspec.Meta(max_length=255)], bool]

CALL, REPLY, ERROR, MESSAGE, PROBE, ALIVE, CLOCK, PACK, SQUEEZED = range(9)
MAX_BACKLOG_BYTES = 32 << 20
# Larger frames are sent once. TCP mends a loss sooner when more packets follow it.
MAX_TWIN_BYTES = 8192
# A larger one keeps the slowest link busy for half a second.
LARGE_FRAME_BYTES = 32 << 10
# Three round trips on the slowest link. A peer that is silent for longer may be in trouble.
PATIENCE_S = 1.0
# A little less, so that a hedge does not follow the first attempt into a silent peer.
DOUBT_S = 0.8 * PATIENCE_S
# Outlasts two retransmissions in a row on the slowest link.
PROBE_TIMEOUT_S = 3 * PATIENCE_S
# A call that may take longer is a long poll, which is silent by design.
LONG_WAIT_S = 10.0
SET_ASIDE_FOR_S = 30.0
IDLE_CLOSE_S = 300.0
KEEP_ALIVE_S = 0.8 * IDLE_CLOSE_S


class Method(Generic[Request, Reply]):
    """A typed name for a call. A one-way message has None as its reply type.

    `may_shed` marks a site's call on behalf of a client, which a strained node may refuse.
    Somebody is waiting for such a call, so `call_group` also treats it as urgent.
    A call that `is_bulk` keeps off the link that carries everything else, if there is another.
    One that `may_detour` goes to a member of the same group through a third, if the store says so.
    One that `is_page` only reads, and its answer may be held back or refused to spare a full link.
    A group call of one that `has_older_way` ends with OTHER_VERSION at the first member that lacks
    it. Any other waits for a member that has it. One that `is_steady` goes to a few members without
    end, so a region's node dials those and spares their doors.
    """

    def __init__(
        self,
        name: str,
        request: type[Request] | Any,
        reply: type[Reply] | Any,
        may_shed: bool = False,
        is_bulk: bool = False,
        may_detour: bool = False,
        is_page: bool = False,
        has_older_way: bool = False,
        is_steady: bool = False,
    ) -> None:
        self.name, self.may_shed, self.is_bulk = name, may_shed, is_bulk
        self.may_detour, self.is_page, self.has_older_way = may_detour, is_page, has_older_way
        self.is_steady = is_steady
        self.decode_request: Callable[[Any], Request] = msgspec.msgpack.Decoder(request).decode
        self.decode_reply: Callable[[Any], Reply] = msgspec.msgpack.Decoder(reply).decode


class Envelope(msgspec.Struct, array_like=True, gc=False):
    kind: int
    call_id: int
    method: str
    body: msgspec.Raw
    term: Term | None = None
    # The same on both copies of a call that is sent over two links, and on no other call.
    twin: int = 0
    # The neighbour for whom the sender passes this call on.
    origin: Identity | None = None
    # The project that the call is charged to, and whether it serves a delete.
    payer: Payer | None = None
    # Of a call or a clock's reading: the latest that its sender's release knows.
    format: int = 0


encode = msgspec.msgpack.Encoder().encode
_decode_envelope = msgspec.msgpack.Decoder(Envelope).decode
_decode_error = msgspec.msgpack.Decoder(PackedError).decode
_decode_seconds = msgspec.msgpack.Decoder(Seconds).decode
PING, PONG = encode((PROBE, 0, "", None)), encode((ALIVE, 0, "", None))
# The first probe between two sites, which also says that its sender reads packs. 0.4.0 does not.
GREETING = encode((PROBE, 0, "", True))
# The answer to that. It says that a probe's number comes back as a receipt. 0.6.0 gives none.
WELCOME = encode((ALIVE, 0, "", True))
MALFORMED = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)


def answer_frame(call_id: int, kind: int, body: Any) -> bytes:
    frame = encode((kind, call_id, "", body))
    if len(frame) > MAX_FRAME_BYTES:
        error = OutcomeUnknown(f"An answer of {len(frame)} bytes is too large to send.")
        frame = encode((ERROR, call_id, "", PackedError.of(error)))
    return frame


class Lane(msgspec.Struct):
    """The short way in for one kind of message, which this peer is always allowed to send."""

    head: bytes
    decode: Callable[[bytes], Any]
    run: Callable[[Identity, Any], None]
    crash: Callable[[BaseException], None]


def head_of(method: Method[Any, None]) -> bytes:
    """What comes before the body in each frame of such a message."""
    return encode((MESSAGE, 0, method.name, msgspec.Raw()))


class Call(Generic[Reply]):
    """One attempt. Cancelling `answer` withdraws it if it has not been sent."""

    def __init__(
        self, call_id: int, target: str, method: Method[Any, Reply], request: Any, timeout_s: float
    ) -> None:
        loop = asyncio.get_running_loop()
        self.id, self.target, self.method, self.request = call_id, target, method, request
        # What goes on the wire under this name, and to whom; a detour changes both.
        self.name, self.next_hop = method.name, target
        self.timeout_s = timeout_s
        # For a call with effects: none of them may begin later, however late it arrives.
        self.deadline = math.inf
        self.sent_at = -math.inf
        # Whether it may wait a moment to share a packet.
        self.may_wait = True
        self.is_sent = self.is_urgent = False
        self.origin: Identity | None = None
        self.ticket = ticket.get()
        self.channels: tuple[Channel, ...] = ()
        self.refusals = 0
        self.answer: asyncio.Future[Reply] = loop.create_future()
        # A group call waits on this, for whichever of its attempts ends first.
        self.alert: asyncio.Future[None] | None = None
        self._timer: asyncio.TimerHandle | None = None

    @property
    def is_carried(self) -> bool:
        return self.next_hop != self.target

    def arm_timeout(self) -> None:
        if not self.answer.done():
            self._timer = self.answer.get_loop().call_later(self.timeout_s, self.give_up)

    def give_up(self, reason: str = "did not answer in time") -> None:
        kind = OutcomeUnknown if self.is_sent else Unavailable
        self.fail(kind(f"{self.target} {reason}."))

    def give_up_if_unheld(self, reason: str) -> None:
        if not any(self.id in channel.calls for channel in self.channels):
            self.give_up(reason)

    def succeed(self, reply: Reply) -> None:
        self.forget()
        if not self.answer.done():
            self.answer.set_result(reply)

    def fail(self, error: Exception) -> None:
        self.forget()
        if not self.answer.done():
            self.answer.set_exception(error)
            self.answer.exception()  # An abandoned attempt's failure is no news.

    def forget(self) -> None:
        if self._timer:
            self._timer.cancel()
        if self.alert and not self.alert.done():
            self.alert.set_result(None)
        for channel in self.channels:
            channel.calls.pop(self.id, None)


class Channel:
    def __init__(
        self,
        link: Link,
        clock: Clock,
        on_request: Callable[["Channel", Envelope, float], None],
        on_change: Callable[["Channel"], None],
    ) -> None:
        """`on_request` is also given the request's deadline, by this process's clock.

        `on_change` is told when it closes, is set aside, or is back in use.
        """
        self.link = link
        self.peer = link.peer
        self.calls: dict[int, Call[Any]] = {}
        self.serving = 0
        self.lane: Lane | None = None
        self.closed = self.is_set_aside = False
        # Whether this end dialled it, and whether it keeps it open even while it is idle.
        self.is_own = self.is_kept = False
        self.idle_close_s = IDLE_CLOSE_S
        # `check` has nothing to do before then. Most of a node's links are idle most of the time.
        self.check_at = -math.inf
        self._clock = clock
        self._on_request, self._on_change = on_request, on_change
        self._heard_at = self._quiet_since = clock.monotonic()
        self._link_clock = LinkClock(link.began_at, self._heard_at)
        self._doubt_at = self._probe_at = self._dead_at = math.inf
        # What the last probe took, or any quicker answer since. At first, what the handshake took.
        self.round_trip_s = self._heard_at - link.began_at
        self._probed_at: float | None = None
        self._packer: Packer | None = None
        # A message is compressed if it crosses the WAN to a peer that can read that.
        self._crosses_wan = self._may_squeeze = False
        # Only between sites.
        self.pages: PageWindow | None = None
        self.large_frames_at: deque[float] = deque(maxlen=2)

    def start(self, is_far: bool = False, crosses_wan: bool = False) -> None:
        self.link.start(self._receive, self.close)
        if crosses_wan:
            self._crosses_wan, self._link_clock.tell_at = True, self._heard_at
        self._tell_if_due(self._heard_at)
        if is_far:
            self._probed_at = self._heard_at
            self.link.send(GREETING)

    def send(self, frame: bytes, may_wait: bool = True) -> None:
        if self._packer:
            self._packer.send(frame, self.round_trip_s, may_wait)
        else:
            self.link.send(frame)

    def call(self, call: Call[Any], twin: int = 0) -> None:
        now = self._clock.monotonic()
        term = None if call.deadline == math.inf else self._link_clock.term_for(call.deadline, now)
        payer = call.ticket and (call.ticket.project_id, call.ticket.is_delete)
        frame = encode(
            (CALL, call.id, call.name, call.request, term, twin, call.origin, payer, FORMAT)
        )
        if len(frame) > MAX_FRAME_BYTES:
            return call.fail(TooLarge(f"A request of {len(frame)} bytes is too large to send."))
        if self.link.backlog_bytes > MAX_BACKLOG_BYTES:
            return call.fail(Overloaded(f"The link to {call.target} is full. Try again later."))
        call.channels, call.is_sent, call.sent_at = (*call.channels, self), True, now
        self.calls[call.id], self.check_at = call, now
        if call.timeout_s <= LONG_WAIT_S and self._doubt_at == math.inf:
            self._doubt_at, self._probe_at = now + DOUBT_S, min(self._probe_at, now + PATIENCE_S)
        elif self._probe_at == math.inf:
            self._probe_at = now + LONG_WAIT_S / 2
        self.send(frame, call.may_wait)

    def message(self, name: str, body: Any) -> None:
        if self.link.backlog_bytes <= MAX_BACKLOG_BYTES:
            if self._probe_at == math.inf:
                self.check_at = now = self._clock.monotonic()
                self._probe_at = now + PATIENCE_S
            frame = encode((MESSAGE, 0, name, body))
            if self._may_squeeze and len(frame) > MAX_PACKED_FRAME_BYTES:
                frame = squeezed(frame, SQUEEZED)
            self.link.send(frame)

    def answer(self, frame: bytes) -> None:
        if self.link.backlog_bytes > 2 * MAX_BACKLOG_BYTES:
            self.close()
        self.send(frame)

    def check(self, now: float, excused_s: float) -> None:
        """Probe a link that should have spoken, and close one that is dead or long idle.

        `excused_s` of its silence may be this process's own fault.
        """
        if self._heard_at > self._quiet_since:
            self._quiet_since = min(now, self._heard_at + PATIENCE_S)
        if excused_s and self.is_silent and not self.is_set_aside:
            self._dead_at = min(self._dead_at + excused_s, now + PROBE_TIMEOUT_S)
        quiet_s = now - self._quiet_since
        idle_close_s = IDLE_CLOSE_S if self.is_kept else self.idle_close_s
        if now >= self._dead_at + SET_ASIDE_FOR_S or quiet_s > idle_close_s:
            self.close()
        elif now >= self._dead_at:
            self.set_aside()
        elif (
            now >= self._probe_at
            or (self.calls and quiet_s >= LONG_WAIT_S / 2)
            or (self.is_kept and quiet_s >= KEEP_ALIVE_S)
        ):
            self._probe(now)
        elif not self.calls and self._probe_at == self._dead_at == math.inf:
            self.check_at = self._quiet_since + min(KEEP_ALIVE_S, idle_close_s)

    def set_aside(self) -> None:
        if not self.is_set_aside:
            self.is_set_aside = True
            self._probe(now := self._clock.monotonic())
            self._dead_at = self.check_at = now
            self._end_calls("fell silent before it answered")

    @property
    def is_silent(self) -> bool:
        """Whether a probe is waiting for its answer."""
        return self._dead_at != math.inf

    @property
    def is_overdue(self) -> bool:
        """Whether it has said nothing for a while since it was called or probed."""
        return self._doubt_at != math.inf and self._clock.monotonic() >= self._doubt_at

    @property
    def has_just_spoken(self) -> bool:
        return self.has_spoken_within(DOUBT_S / 2)

    def has_spoken_within(self, seconds: float) -> bool:
        return self._clock.monotonic() - self._heard_at < seconds

    def close(self) -> None:
        if not self.closed:
            self.closed = True
            if self._packer:
                self._packer.flush()
            self.link.close()
            self._end_calls("lost its connection before it answered")

    def _probe(self, now: float) -> None:
        if not self.is_silent:
            self._dead_at, self._doubt_at = (
                now + PROBE_TIMEOUT_S,
                min(self._doubt_at, now + DOUBT_S),
            )
            self._probed_at = now
            self.link.send(PING)

    def _ask_for_receipt(self, number: int) -> None:
        self.send(encode((PROBE, number, "", None)), may_wait=False)

    def _tell_if_due(self, now: float) -> None:
        if now >= self._link_clock.tell_at:
            reading = msgspec.Raw(encode(self._link_clock.tell(now)))
            self.link.send(encode(Envelope(CLOCK, 0, "", reading, format=FORMAT)))

    def _end_calls(self, reason: str) -> None:
        self._on_change(self)
        calls, self.calls = self.calls, {}
        for call in calls.values():
            call.give_up_if_unheld(reason)

    def _take_error(self, call: Call[Any], error: SkerryError) -> None:
        """The other copy of a call with effects may yet be served, until it is refused too."""
        call.refusals += 1
        is_final = call.deadline == math.inf or call.refusals == len(call.channels)
        if is_final or isinstance(error, OutcomeUnknown):
            return call.fail(error)
        del self.calls[call.id]
        call.give_up_if_unheld("answered only one copy of the request")

    def _receive_pack(self, kind: int, body: msgspec.Raw) -> None:
        try:
            frames = unpack(body) if kind == PACK else [expanded(body)]
        except MALFORMED:
            return self.close()
        for frame in frames:
            if not self.closed:
                self._receive(frame, is_packed=True)

    def _receive(self, frame: bytes, is_packed: bool = False) -> None:
        self._heard_at = now = self._clock.monotonic()
        self._doubt_at = self._probe_at = self._dead_at = math.inf
        if len(frame) > LARGE_FRAME_BYTES and not is_packed:
            self.large_frames_at.append(now)
        if self.is_set_aside:
            self.is_set_aside = False
            self._on_change(self)
        if (lane := self.lane) and frame.startswith(lane.head) and now < self._link_clock.tell_at:
            try:
                message = lane.decode(frame[len(lane.head) :])
            except MALFORMED:
                self.lane = None
            else:
                try:
                    return lane.run(self.peer, message)
                except Exception as error:
                    return lane.crash(error)
        try:
            envelope = _decode_envelope(frame)
        except MALFORMED:
            return self.close()
        kind, term, link_clock = envelope.kind, envelope.term, self._link_clock
        deadline = math.inf if term is None else link_clock.deadline_of(term, now)
        # Only in reply to a frame, so that an idle link stays silent.
        self._tell_if_due(now)
        if kind in (MESSAGE, CALL):
            self._on_request(self, envelope, deadline)
        elif kind in (REPLY, ERROR) and (call := self.calls.get(envelope.call_id)):
            if now - call.sent_at < self.round_trip_s:
                self.round_trip_s = now - call.sent_at
            try:
                if kind == REPLY:
                    call.succeed(call.method.decode_reply(envelope.body))
                else:
                    self._take_error(call, _decode_error(envelope.body).unpack())
            except (*MALFORMED, TypeError) as error:
                call.give_up(f"sent an answer that this version cannot read ({error})")
        elif kind == CLOCK:
            self._may_squeeze = self._crosses_wan and envelope.format >= V0_9
            with suppress(*MALFORMED):
                link_clock.hear(_decode_seconds(envelope.body), now)
        elif kind == PROBE:
            if frame == GREETING and not self._packer:
                self._packer = Packer(self.link, self._clock, PACK)
                self.link.send(WELCOME)
            else:
                self.link.send(encode((ALIVE, envelope.call_id, "", None)))
        elif kind == ALIVE and envelope.call_id and self.pages:
            self.pages.take_receipt(envelope.call_id)
        elif kind == ALIVE and self._probed_at is not None:
            self.round_trip_s, self._probed_at = now - self._probed_at, None
            if frame == WELCOME and not self.pages:
                ends = self._clock.monotonic, self.send, self._ask_for_receipt
                self.pages = PageWindow(*ends, self.round_trip_s)
            link_clock.note_trip(self.round_trip_s, now)
            self._tell_if_due(now)
        elif kind in (PACK, SQUEEZED) and not is_packed:
            self._receive_pack(kind, envelope.body)
