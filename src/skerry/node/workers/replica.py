"""A worker's copy of its node's replica, which stands in for the replica itself.

Whoever waits here is told only after an answer to a question that left after the wait began, and
only once the copy holds all that the node had applied when it answered. So a worker never knows
less than its node did when a request arrived, however long either of them was frozen. The board
of a very busy node does the same with no question.
"""

import asyncio
import math
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any, NoReturn

from skerry.native import Ring
from skerry.node.workers.board import Board, Then, Waiters
from skerry.node.workers.line import Line
from skerry.node.workers.messages import Condition, Follow, Lent
from skerry.runtime import Runtime
from skerry.runtime.errands import TIMEOUT_S
from skerry.runtime.errors import Refused, Unavailable
from skerry.store.compaction import TRIM_EVERY_S
from skerry.store.feeds import Notify
from skerry.store.interface import AppliedView, Change
from skerry.store.lending import Borrower
from skerry.store.waiting import settle


class BorrowedReplica:
    is_leader = is_recovering = follows_blackout = False
    working_since = math.inf
    last_written = format = 0
    unbroken_s = 0.0

    def __init__(
        self, runtime: Runtime, line: Line, posts: Ring, on_news: Callable[[Condition], None]
    ) -> None:
        self.leader: str | None = None
        self.is_stuck, self._is_served, self.synced_from = False, False, -math.inf
        self.has_standing = self.is_level = self.has_stalled = self.is_in_doubt = False
        self._now, self._line, self._borrower = runtime.clock.monotonic, line, Borrower()
        self._machine = self._borrower.machine
        self.board = Board(runtime, posts, self._borrower, self._release, self._ask_node)
        self._on_news = on_news
        self._to_level: Waiters = []
        self._to_confirm: Waiters = []
        # By the question's number: when a confirmation was asked for, if one was, and who waits.
        self._asked: dict[int, tuple[float, Waiters]] = {}
        self._number = self._revision_at_last_trim = 0
        self._trim_at = -math.inf
        line.before_sending = self._ask

    @property
    def view(self) -> AppliedView:
        return self._machine.tables

    def after_level(self, then: Then, timeout_s: float) -> None:
        """Like `after_sync`, but for what the node has applied. It needs no quorum."""
        self.board.wait(then, timeout_s, needs_quorum=False)

    def after_sync(self, then: Then, timeout_s: float) -> None:
        self.board.wait(then, timeout_s, needs_quorum=True)

    def after_heard(self, then: Then, timeout_s: float) -> None:
        """Once the node has read all that was sent to it so far. That too levels the copy."""
        self._ask_node([(self._now() + timeout_s, then)], needs_quorum=False)

    async def sync(self, timeout_s: float) -> None:
        confirmed: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self.after_sync(partial(settle, confirmed), timeout_s)
        await confirmed

    def was_deleted(self, prefix: bytes, key: bytes) -> bool:
        return self._machine.feeds.was_deleted(prefix, key, self.view.revision) and self._is_served

    def watch(self, prefix: bytes, notify: Notify) -> None:
        self._machine.feeds.watch(prefix, notify, self.view.revision)

    def changes(self, prefix: bytes, after_revision: int) -> list[Change] | None:
        return self._machine.feeds.since(prefix, after_revision, self.view.revision)

    def before_leading(self, convert: Callable[[Any], None]) -> None:
        """A worker never leads."""

    def hold_reads_after_blackouts(self) -> None:
        """Its node does."""

    def while_leading(self, work: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """A worker never leads."""

    def _not_for_a_worker(self, *_: Any, **__: Any) -> NoReturn:
        raise AssertionError("only a node may do this")

    status = hand_over = withdraw = admit_loss = write_now = on_resuming = _not_for_a_worker
    keep_receipts = stop_cleanly = _not_for_a_worker
    take_blackouts_for_losses = _not_for_a_worker

    def take(self, lent: Lent) -> None:
        confirmed_from, waiters = self._asked.pop(lent.number)
        if lent.piece:
            self._borrower.take(lent.piece)
        if lent.piece and lent.piece.is_level:
            return self._release(waiters, lent.condition, confirmed_from)
        self._note(lent.condition)
        self._is_served = False
        if lent.failure:
            for _, then in waiters:
                failure = lent.failure.unpack()
                then(failure if isinstance(failure, Refused) else _no_answer())
        else:
            self._to_level += waiters
            self._line.flush()

    def _note(self, condition: Condition) -> None:
        self.leader, self.is_stuck = condition.leader, condition.is_stuck
        self.has_standing, self._is_served = condition.has_standing, condition.is_served
        self.has_stalled, self.is_in_doubt = condition.has_stalled, condition.is_in_doubt
        self.is_level = condition.is_level
        self._on_news(condition)

    def _release(self, waiters: Waiters, condition: Condition, confirmed_from: float) -> None:
        self._note(condition)
        self.synced_from = max(self.synced_from, confirmed_from)
        for _, then in waiters:
            then(None)

    def _ask_node(self, waiters: Waiters, needs_quorum: bool) -> None:
        (self._to_confirm if needs_quorum else self._to_level).extend(waiters)
        self._line.wake()

    def tidy(self, now: float) -> None:
        """Ends the waits that are late, and keeps an idle copy near its node."""
        for _, waiters in list(self._asked.values()):
            late = [then for deadline, then in waiters if deadline <= now]
            waiters[:] = [waiter for waiter in waiters if waiter[0] > now]
            for then in late:
                then(_no_answer())
        if not self._asked:
            self.after_heard(lambda _: None, TIMEOUT_S)
        if now >= self._trim_at:
            self._machine.feeds.trim(self._revision_at_last_trim)
            self._trim_at, self._revision_at_last_trim = now + TRIM_EVERY_S, self.view.revision

    def _ask(self) -> None:
        place = self._borrower.place
        if self._to_level:
            self._number += 1
            self._asked[self._number], self._to_level = (-math.inf, self._to_level), []
            self._line.send(Follow(self._number, place, None))
        if waiters := self._to_confirm:
            self._number += 1
            now, self._to_confirm = self._now(), []
            self._asked[self._number] = now, waiters
            within_s = max(deadline for deadline, _ in waiters) - now
            self._line.send(Follow(self._number, place, within_s))


def _no_answer() -> Unavailable:
    return Unavailable("This node could not confirm its state in time. Nothing was done.")
