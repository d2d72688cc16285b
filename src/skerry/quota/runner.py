"""Runs a group's side of the protocol at its leader.

Each step is a transaction, and its notes follow the commit. A step that writes nothing and sends
only advice needs none. The party is made anew for each spell of leadership, so a deposed leader's
memory decides nothing.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextvars import Context
from functools import partial
from itertools import islice
from typing import Generic, TypeVar

from skerry.mapper import UNCONFIRMED, Homes, Parked, Postponed, RecordChange, Transaction
from skerry.models.directory import Project
from skerry.quota.mail import Mail
from skerry.quota.notes import ASKING, Envelope, Report, gives_rights
from skerry.quota.step import Party, Step

P = TypeVar("P", bound=Party)
OVERLOAD_RETRY_S = 0.1
# Few enough that heartbeats and launches get their turns in between.
STEPS_A_TURN, MOST_STEPS_A_TURN = 8, 128
# A note that no launch waits for may wait this long to share another transaction's commit.
SHARE_WITHIN_S = 0.04


class Runner(Generic[P]):
    def __init__(
        self,
        homes: Homes,
        make_party: Callable[[], P],
        await_record: Callable[[str, Parked], None] | None = None,
        hold: Callable[[str, Callable[[], None]], None] | None = None,
    ) -> None:
        """`await_record` holds notes that come before their project's record.

        `hold` is given a project, and the function that sends a committed step's notes.
        """
        self._await_record, self._hold = await_record, hold
        self._homes, self._runtime, self._make_party = homes, homes.runtime, make_party
        self._party: P | None = None
        self._timers: dict[str, tuple[float, asyncio.TimerHandle]] = {}
        self._due: dict[str, None] = {}
        self._mail = Mail(homes, self._next_turn)
        self.lag_s = self._mail.lag_s
        self._is_turn_due = False
        homes.watch(Project, self._note_deletions)

    @property
    def party(self) -> P:
        """Also right after an election, when a transaction may run before `lead` has started."""
        if self._party is None:
            self._party = self._make_party()
        return self._party

    async def lead(self, take_up: Callable[[], Awaitable[None]]) -> None:
        """`take_up` finds whatever an earlier leader left unfinished."""
        try:
            await take_up()
            await asyncio.Event().wait()
        finally:
            for _, timer in self._timers.values():
                timer.cancel()
            self._party, self._timers, self._due = None, {}, {}

    def wake_by(self, project_id: str, at: float = -math.inf) -> None:
        """No later than that, and not before the running transaction is over."""
        delay_s = at - self._runtime.clock.monotonic()
        if delay_s <= 0:
            self._due[project_id] = None
            return self._next_turn()
        if (timer := self._timers.get(project_id)) is None or at < timer[0]:
            if timer:
                timer[1].cancel()
            # Event loops round to a millisecond, and an early wake would be wasted.
            ring = asyncio.get_running_loop().call_later(delay_s + 0.001, self._ring, project_id)
            self._timers[project_id] = at, ring

    def run_soon(self, project_id: str, work: Callable[[Step], None]) -> None:
        """Apart from the request that is being served, whose turn and deadline it must not use."""
        asyncio.get_running_loop().call_soon(self._run, project_id, work, context=Context())

    def follow_up(self, step: Step) -> None:
        """For a step that ends a transaction which other code commits."""

        def post(commit: asyncio.Future[None]) -> None:
            if not commit.cancelled() and commit.exception() is None:
                self._send(step)

        def confirm() -> None:
            # Under the same leader, an entry that commits proves that all before it have.
            if self._party is party:
                self._homes.write_now(lambda _: None).add_done_callback(post)

        party = self.party
        for project_id, at in step.wakes.items():
            self._set_timer(project_id, at)
        if step.mail:
            asyncio.get_running_loop().call_soon(confirm)

    def _send(self, step: Step) -> None:
        if step.mail and self._homes.rpc.is_alone():
            # It may have been decided just before the parent fell silent. Its total is sent again.
            for _, envelope, _ in step.mail:
                envelope.notes = [note for note in envelope.notes if not gives_rights(note)]
        if self._hold and step.mail:
            _, envelope, _ = step.mail[0]
            self._hold(envelope.project_id, partial(self._mail.send, step.mail))
        else:
            self._mail.send(step.mail)

    def _ring(self, project_id: str) -> None:
        del self._timers[project_id]
        self.wake_by(project_id)

    def _set_timer(self, project_id: str, at: float | None) -> None:
        timer = self._timers.get(project_id)
        if timer and timer[0] != at:
            self._timers.pop(project_id)[1].cancel()
        if at is not None:
            self.wake_by(project_id, at)

    def _note_deletions(self, changes: list[RecordChange[Project]] | None) -> None:
        for change in changes if changes and self._homes.is_leader else ():
            if change.stored.after is None and (project := change.before):
                self.wake_by(project.id)

    def _next_turn(self) -> None:
        """All that comes up in one turn of the event loop shares one commit."""
        if not self._is_turn_due:
            self._is_turn_due = True
            asyncio.get_running_loop().call_soon(self._take_turn)

    def _take_turn(self) -> None:
        self._is_turn_due = False
        # A busy loop's turns are long, and a fixed number in each would never catch up.
        steps = min(STEPS_A_TURN + (self._mail.unread + len(self._due)) // 2, MOST_STEPS_A_TURN)
        for sender, envelope, is_urgent in self._mail.take(steps):
            work = partial(self._hear, sender, envelope)
            if is_urgent or all(isinstance(note, Report) for note in envelope.notes):
                self._run(envelope.project_id, work)
            else:
                self._start(work, SHARE_WITHIN_S)
        for project_id in list(islice(self._due, steps)):
            del self._due[project_id]
            self._wake(project_id)
        if self._due or self._mail.unread:
            self._next_turn()

    def _hear(self, sender: str, envelope: Envelope, step: Step) -> None:
        if self._await_record and step.tx.row(Project, envelope.project_id) is None:
            raise Postponed(partial(self._await_record, envelope.project_id))
        if self._homes.rpc.is_alone():
            # It cannot pay, so the others must find it silent, and choose another centre or depot.
            envelope.notes = [note for note in envelope.notes if not isinstance(note, ASKING)]
        self.party.receive(step, sender, envelope)

    def _wake(self, project_id: str) -> None:
        self._run(project_id, lambda step: self.party.wake(step, project_id))

    def _run(self, project_id: str, work: Callable[[Step], None]) -> None:
        """Run a step, then the launches that it frees, with nothing else in between."""
        commit, steps = self._start(work)
        if steps:
            self._resume(steps[0])
        elif self._homes.is_leader and commit.done() and commit.exception():
            # The store is busy or handing over, and nothing else would wake this project.
            self.wake_by(project_id, self._runtime.clock.monotonic() + OVERLOAD_RETRY_S)

    def _start(
        self, work: Callable[[Step], None], within_s: float = 0.0
    ) -> tuple[asyncio.Future[object], list[Step]]:
        steps: list[Step] = []

        def transaction(tx: Transaction) -> object:
            step = Step(tx, self._runtime.clock.monotonic())
            work(step)
            steps.append(step)
            for project_id, at in step.wakes.items():
                self._set_timer(project_id, at)
            for project_id in step.resumes if within_s or tx.was_postponed else ():
                self.wake_by(project_id)
            return None if step.must_commit else UNCONFIRMED

        def finish(commit: asyncio.Future[object]) -> None:
            if not commit.cancelled() and commit.exception() is None and steps:
                self._send(steps[0])

        commit = self._homes.write_soon(transaction, within_s)
        commit.add_done_callback(finish)
        return commit, steps

    def _resume(self, step: Step) -> None:
        for project_id, idle in step.resumes.items():
            self.party.resume(project_id, idle)
            self._wake(project_id)
