"""A worker's reading of what its node posts (`herald.py`).

The board is read after a wait has begun. Its last post then has all that the node had applied, and
any later round is asked for after that. No clock is part of either argument. One only decides when
to give up on the board, and to ask the node.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from contextvars import Context
from typing import NamedTuple

import msgspec

from skerry.native import Ring
from skerry.node.workers.messages import Condition, Post
from skerry.runtime import Runtime
from skerry.runtime.errors import Refused
from skerry.store.lending import Borrower, Piece

Then = Callable[[Refused | None], None]
# Each with its deadline.
Waiters = list[tuple[float, Then]]

# A busy worker is awake anyway, and waking it would cost the node a system call.
LOOK_EVERY_S = 0.001
PATIENCE_S = 0.1
# Enough to cover a question to the node and its answer, which closes the gap before them.
MAX_EARLY_PIECES = 256

_decode = msgspec.msgpack.Decoder(Post).decode


class _Wait(NamedTuple):
    waiters: Waiters
    since: float
    told: int
    # 0 if they need no quorum.
    round: int


class Board:
    def __init__(
        self,
        runtime: Runtime,
        posts: Ring,
        borrower: Borrower,
        release: Callable[[Waiters, Condition, float], None],
        ask_node: Callable[[Waiters, bool], None],
    ) -> None:
        """`release` is also told from when a quorum confirmed, and `ask_node` whether one must."""
        # How many of the node's messages to all workers have arrived.
        self.heard = 0
        # Since the worker last reported them.
        self.waits = 0
        self._now, self._posts, self._borrower = runtime.clock.monotonic, posts, borrower
        self._release, self._ask_node, self._crash = release, ask_node, runtime.crash
        self._loop, self._context = asyncio.get_running_loop(), Context()
        self._latest: Post | None = None
        self._pieces: deque[Piece] = deque(maxlen=MAX_EARLY_PIECES)
        # By whether they need a quorum.
        self._new: tuple[Waiters, Waiters] = [], []
        self._waits: list[_Wait] = []
        self._is_due = self._has_timer = False

    def wait(self, then: Then, timeout_s: float, needs_quorum: bool) -> None:
        self._new[needs_quorum].append((self._now() + timeout_s, then))
        self.waits += 1
        if not self._is_due:
            self._is_due = True
            self._loop.call_soon(self._look, context=self._context)

    def _look_again(self) -> None:
        self._has_timer = False
        self._look()

    def _look(self) -> None:
        try:
            self._end_waits()
        except Exception as error:
            self._crash(error)

    def _end_waits(self) -> None:
        new, self._new, self._is_due = self._new, ([], []), False
        waits, self._waits, now = self._waits, [], self._now()
        post = self._read(now)
        for needs_quorum, waiters in enumerate(new):
            if waiters and post:
                waits.append(_Wait(waiters, now, post.told, (post.begun + 1) * needs_quorum))
            elif waiters:
                self._ask_node(waiters, bool(needs_quorum))
        for wait in waits:
            if post and wait.round <= post.confirmed and wait.told <= self.heard:
                self._release(wait.waiters, post.condition, wait.since if wait.round else -math.inf)
            elif post and now - wait.since < PATIENCE_S:
                self._waits.append(wait)
            else:
                self._ask_node(wait.waiters, bool(wait.round))
        if self._waits and not self._has_timer:
            self._has_timer = True
            self._loop.call_later(LOOK_EVERY_S, self._look_again, context=self._context)

    def _read(self, now: float) -> Post | None:
        """The last post, if the node is posting and the copy is now level with that."""
        pieces, take = self._pieces, self._borrower.take_if_next
        if (posted := self._posts.read()) is None:
            self._latest = None
        for self._latest in map(_decode, posted or ()):
            pieces.append(self._latest.piece)
        while pieces and take(pieces[0]):
            pieces.popleft()
        post = self._latest
        is_usable = post and now - post.confirmed_from < PATIENCE_S
        return post if post and is_usable and self._borrower.has(post.piece) else None
