"""Bodies that are too large to hold, and answers that take as long as their client does."""

import asyncio
from collections.abc import AsyncGenerator, Awaitable, Callable
from typing import Protocol

from skerry.api.errors import HttpRefusal
from skerry.api.messages import Response

# The connection stops reading once this much waits for the handler.
MAX_HELD_BYTES = 256 << 10
SILENCE_S = 30.0


class Inflow:
    """A request's body, as it arrives. It ends with an error unless all of it came."""

    def __init__(self) -> None:
        self.received = 0
        # Called whenever the handler waits for more.
        self.on_demand: Callable[[], None] = lambda: None
        self._held, self._has_news = bytearray(), asyncio.Event()
        self._has_ended = False
        self._failure: HttpRefusal | None = None

    @property
    def is_full(self) -> bool:
        return len(self._held) >= MAX_HELD_BYTES

    def put(self, part: bytes) -> None:
        self._held += part
        self.received += len(part)
        self._has_news.set()

    def end(self, failure: HttpRefusal | None = None) -> None:
        self._has_ended, self._failure = True, failure
        self._has_news.set()

    def __aiter__(self) -> "Inflow":
        return self

    async def __anext__(self) -> bytes:
        while not (self._held or self._has_ended):
            self._has_news.clear()
            self.on_demand()
            try:
                async with asyncio.timeout(SILENCE_S):
                    await self._has_news.wait()
            except TimeoutError:
                message = f"No more of the body came for {SILENCE_S:g} s. Nothing was stored."
                raise HttpRefusal(408, message) from None
        if self._failure:
            raise self._failure
        if not self._held:
            raise StopAsyncIteration
        part, self._held = bytes(self._held), bytearray()
        return part


class Unhurried(Response, kw_only=True):
    """A handler's word that the true answer comes from `finish`, which has no deadline or turn."""

    finish: Callable[[], Awaitable[Response]]


class Outflow(Response, kw_only=True):
    """Its `body` is only the start. If the rest fails, the connection ends short of `length`."""

    length: int
    rest: AsyncGenerator[bytes, None]


class Occupant(Protocol):
    """Whatever has one of a server's connections."""

    @property
    def project_id(self) -> str: ...

    def worth(self) -> tuple[bool, float]:
        """Whether it is in use, and when it last was. The least is dropped first."""

    def expire(self, now: float) -> None: ...

    def close_if_idle(self) -> None: ...

    def drop(self) -> None: ...


class Successor(Occupant, Protocol):
    def take_over(self, transport: asyncio.Transport, on_lost: Callable[[], None]) -> None:
        """It writes the reply itself. The transport may be closed already."""


class Switch(Response, kw_only=True):
    """A handler's word that the connection speaks another protocol from now on."""

    successor: Successor
