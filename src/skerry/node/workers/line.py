"""Messages between a node and one worker, in order and in batches."""

import asyncio
import math
from collections.abc import Callable
from contextvars import Context
from typing import Any, Protocol

import msgspec

from skerry.runtime import Clock

encode = msgspec.msgpack.Encoder().encode


class Pipe(Protocol):
    """Carries whole frames of any size, in order, until either process ends."""

    @property
    def backlog_bytes(self) -> int: ...

    def start(self, on_frame: Callable[[bytes], None], on_close: Callable[[], None]) -> None: ...

    def send(self, frame: bytes) -> None: ...


class Line:
    def __init__(self, clock: Clock, pipe: Pipe, pace_s: float = 0.0) -> None:
        """Batches leave at least `pace_s` apart, which bounds what the other end spends on them."""
        self.before_sending: Callable[[], None] = lambda: None
        self._now, self._pipe, self._pace_s = clock.monotonic, pipe, pace_s
        self._loop, self._context = asyncio.get_running_loop(), Context()
        self._batch: list[msgspec.Raw] = []
        self._sent_at, self._is_due = -math.inf, False

    def send(self, message: Any) -> None:
        self._batch.append(msgspec.Raw(encode(message)))
        if not self._is_due:
            self.wake()

    def wake(self) -> None:
        if not self._is_due:
            self._is_due = True
            if self._pace_s and (wait_s := self._sent_at + self._pace_s - self._now()) > 0:
                self._loop.call_later(wait_s, self.flush, context=self._context)
            else:
                self._loop.call_soon(self.flush, context=self._context)

    def flush(self) -> None:
        self.before_sending()
        batch, self._batch, self._is_due = self._batch, [], False
        if batch:
            self._sent_at = self._now()
            self._pipe.send(encode(batch))
