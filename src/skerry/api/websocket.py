"""A websocket as a stream of bytes. wsproto speaks the protocol, and this bounds its cost."""

import asyncio
from collections.abc import Callable

from wsproto import ConnectionType, WSConnection, events
from wsproto.connection import ConnectionState
from wsproto.frame_protocol import CloseReason
from wsproto.utilities import RemoteProtocolError

from skerry.api.errors import HttpRefusal
from skerry.api.messages import Request
from skerry.api.request_reader import OFFERED_UPGRADE
from skerry.compute.serial.end import PACE_S, STALL_S, Closed

PING_AFTER_S, SILENCE_S, LINGER_S = 20.0, 120.0, 5.0
# It parses no further while this much waits to be read.
MAX_HELD_BYTES = 16 << 10
FRAMES_A_TURN = 64
_GONE = "The client has closed the console."


class WebSocket(asyncio.Protocol):
    stall = f"The client has read nothing for {STALL_S:g} s."

    def __init__(self, request: Request) -> None:
        """Refuses a request that is no websocket's handshake."""
        self.project_id = ""
        self._wire, self._loop = WSConnection(ConnectionType.SERVER), asyncio.get_running_loop()
        self._acceptance = self._accept(request)
        self._transport: asyncio.Transport | None = None
        self._held, self._is_writable, self._has_ended = bytearray(), True, False
        self._changed = asyncio.Event()
        self._heard_at = self._loop.time()
        self._frames, self._is_resting = 0, False
        # The client's close frame. It is answered once all that came before it has been passed on.
        self._farewell: events.CloseConnection | None = None

    def _accept(self, request: Request) -> bytes:
        if request.method != "GET" or OFFERED_UPGRADE not in request.headers:
            raise HttpRefusal(426, "This URL needs a websocket client.", {"Upgrade": "websocket"})
        headers = request.headers | {"upgrade": request.headers[OFFERED_UPGRADE]}
        names = ["host", "connection", "upgrade"]
        names += (f"sec-websocket-{name}" for name in ("key", "version", "protocol"))
        lines = [(name, headers[name]) for name in names if name in headers]
        try:
            if "host" not in headers or not all(v.isascii() and v.isprintable() for _, v in lines):
                raise ValueError("A header is missing, or is not plain text")
            encoded = [(name.encode(), value.strip().encode()) for name, value in lines]
            self._wire.initiate_upgrade_connection(encoded, "/")
        except (RemoteProtocolError, ValueError) as error:
            message = f"Malformed websocket handshake: {error}."
            raise HttpRefusal(400, message, {"Sec-WebSocket-Version": "13"}) from None
        offer = next(self._wire.events())
        assert isinstance(offer, events.Request)
        # Nova's clients ask for this one.
        subprotocol = "binary" if "binary" in offer.subprotocols else None
        return self._wire.send(events.AcceptConnection(subprotocol))

    def take_over(self, transport: asyncio.Transport, on_lost: Callable[[], None]) -> None:
        self._transport, self._on_lost = transport, on_lost
        if transport.is_closing() or self._has_ended:
            transport.abort()
            return self.connection_lost(None)
        transport.set_protocol(self)
        transport.write(self._acceptance)
        transport.resume_reading()
        self._wake()

    async def read(self, most: int) -> bytes:
        while not self._held:
            if self._farewell:
                self.close(self._farewell.reason or "", self._farewell.code)
            if self._has_ended:
                raise Closed(_GONE)
            await self._changed.wait()
        piece = bytes(self._held[:most])
        del self._held[:most]
        return piece

    async def write(self, data: bytes) -> None:
        while not (self._has_ended or (self._transport and self._is_writable)):
            await self._changed.wait()
        self._send(events.BytesMessage(data))

    def close(self, reason: str, code: int = CloseReason.NORMAL_CLOSURE) -> None:
        """It reads on until the client agrees, as closing with input unread would lose this."""
        self._send(events.CloseConnection(code, reason))
        self._end()
        if self._farewell and self._transport:
            self._transport.close()

    def worth(self) -> tuple[bool, float]:
        return True, self._heard_at

    def expire(self, now: float) -> None:
        silent_s = now - self._heard_at
        if self._has_ended:
            if silent_s > LINGER_S:
                self.drop()
        elif silent_s > SILENCE_S:
            self.close(f"The client has answered no ping for {SILENCE_S:g} s.")
        elif silent_s > PING_AFTER_S and self._is_writable:
            self._send(events.Ping())

    def close_if_idle(self) -> None:
        self.close("This endpoint's process is ending. Ask for a new URL.", CloseReason.GOING_AWAY)

    def drop(self) -> None:
        assert self._transport is not None
        self._on_lost()
        self._transport.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self._on_lost()
        self._end()

    def pause_writing(self) -> None:
        self._is_writable = False

    def resume_writing(self) -> None:
        self._is_writable = True
        self._wake()

    def data_received(self, data: bytes) -> None:
        if self._wire.state is not ConnectionState.CLOSED and not self._farewell:
            self._wire.receive_data(data)
            if not self._is_resting:
                self._parse()

    def _parse(self) -> None:
        """One read can hold tens of thousands of frames, so it rests after every few."""
        transport = self._transport
        assert transport is not None
        while not (transport.is_closing() or self._farewell):
            is_full = len(self._held) >= MAX_HELD_BYTES and not self._has_ended
            if is_full or self._frames >= FRAMES_A_TURN:
                if not self._is_resting:
                    transport.pause_reading()
                self._frames, self._is_resting = 0, True
                self._loop.call_later(PACE_S, self._parse)
                return
            if (event := next(self._wire.events(), None)) is None:
                if self._is_resting:
                    self._is_resting = False
                    transport.resume_reading()
                return
            self._frames += 1
            self._take(event)

    def _take(self, event: events.Event) -> None:
        if isinstance(event, events.CloseConnection):
            self._farewell = event
            self._wake()
            # wsproto reports a malformed frame in the same way.
            if self._wire.state is not ConnectionState.REMOTE_CLOSING:
                self.close(event.reason or "", event.code)
        elif not self._has_ended:
            self._heard_at = self._loop.time()
            if isinstance(event, events.Message):
                self._held += event.data.encode() if isinstance(event.data, str) else event.data
                self._wake()
            elif isinstance(event, events.Ping) and self._is_writable:
                self._send(event.response())

    def _send(self, event: events.Event) -> None:
        if self._farewell and not isinstance(event, events.CloseConnection):
            return
        if self._transport and not (self._has_ended or self._transport.is_closing()):
            self._transport.write(self._wire.send(event))

    def _end(self) -> None:
        if not self._has_ended:
            self._has_ended, self._heard_at = True, self._loop.time()
            self._wake()

    def _wake(self) -> None:
        self._changed.set()
        self._changed.clear()
