"""Answering agents' exchanges: each is held until its hosts have news, and answers are paced.

An instruction is news only once it has passed the archives' gate. Their pieces ride on the answers.
"""

import asyncio
import math
from collections.abc import Callable, Mapping

from skerry.archive.gate import Gate
from skerry.archive.pieces import Label, Piece
from skerry.compute.agents.boots import Boots
from skerry.compute.agents.protocol import HOLD_S, News, SerialAsk
from skerry.compute.agents.session import Session, has_ended
from skerry.compute.servers import left_copies
from skerry.compute.site.settings import settings_of
from skerry.compute.site.standing import ASKS_AGAIN_S, Standing
from skerry.mapper import Homes, RecordChange, replace
from skerry.models.archives import ArchiveDue
from skerry.models.fencing import Bmc
from skerry.models.hosts import Aggregate, Claim, Guest, Host
from skerry.models.ports import FloatingRow, PortRow
from skerry.models.volumes import Volume, VolumeClaim
from skerry.runtime.budget import Budget

# An exchange may be answered this much early, so that one wake-up serves many.
HOLD_SLACK_S = 0.2
# An answer with news and the next exchange cost the leader about as much as a launch. Past this
# many, agents wait their turn, and each answer carries more (journal/design/request-path.md).
NEWS_PER_S, NEWS_BURST, NEWS_STEP_S = 1000, 500, 0.01
# A removal waits this long for a call that the archives get anyway (journal/design/archives.md).
REMOVALS_WAIT_S = 0.1


class Feed:
    """Shares the two tables of sessions with their owner, and changes neither."""

    def __init__(
        self,
        homes: Homes,
        boots: Boots,
        standing: Standing,
        sessions: Mapping[int, Session],
        of_host: Mapping[str, Session],
        end_all: Callable[[], None],
    ) -> None:
        self._homes, self._boots, self._end_all = homes, boots, end_all
        self._sessions, self._of_host, self._standing = sessions, of_host, standing
        self._now = homes.runtime.clock.monotonic
        self._is_watching = False
        self._news_budget = Budget(homes.runtime.clock, NEWS_PER_S, NEWS_BURST)
        # The sessions that may have news for a held exchange, in the order of their turns.
        self._due: dict[int, Session] = {}
        # And those whose news waits for the gate.
        self._gated: dict[int, Session] = {}
        # And those whose archives it has called.
        self._called: dict[int, Session] = {}
        self._is_pacing = False
        # Every held exchange, oldest first, with the time at which it gets an empty answer.
        self._held: dict[asyncio.Future[News], tuple[Session, float]] = {}
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None
        self._is_waking = False
        self.gate = Gate(homes, self._call, self._expects_archives, self._note_passing)
        homes.runtime.gauges["archives_short_seconds"] = self._short_of_archives_s

    def start(self) -> None:
        """Called on leading, so that a replica that has never led keeps no feed of claims."""
        if not self._is_watching:
            self._is_watching = True
            self._homes.watch(Claim, self._pass_on)
            self._homes.watch(VolumeClaim, self._pass_on_orders)
            self._homes.watch(PortRow, self._hasten_ports)
            for kind in (ArchiveDue, FloatingRow, Volume, Aggregate, Bmc):
                self._homes.watch(kind, self._hasten)

    def answer(self, session: Session, after: int | None) -> asyncio.Future[News]:
        reply: asyncio.Future[News] = self._loop.create_future()
        if after is None:
            reply.set_result(self._news([]))
            return reply
        has_news = self._has_news(session, after)
        is_urgent = session.serial_asks or self.gate.is_called(session.number)
        if is_urgent or (has_news and not self._is_pacing):
            reply.set_result(self._news_for(session, after))
        else:
            session.contact.due_by, session.contact.is_attached = math.inf, True
            if has_news:
                self._due[session.number] = session
            session.held[reply] = after
            self._held[reply] = session, self._loop.time() + HOLD_S
            self._timer = self._timer or self._loop.call_later(HOLD_S, self._release_overdue)
        return reply

    def release_held(self, session: Session) -> None:
        for reply in list(session.held):
            self._release(reply)

    def note_archive(self, session: Session, stored: Label | None) -> None:
        if session.is_believed:
            was_expected, session.owes_offer = session.owes_offer, False
            self.gate.hear(session.number, stored)
            if was_expected and stored is None:
                self.gate.review()

    def fail_held(self, session: Session) -> None:
        session.owes_offer = False
        self.gate.drop(session.number)
        for reply in session.held:
            del self._held[reply]
            reply.set_exception(has_ended())
        session.held.clear()

    def forget(self, session: Session) -> None:
        self._due.pop(session.number, None)
        self._gated.pop(session.number, None)
        self.fail_held(session)

    def _has_news(self, session: Session, after: int) -> bool:
        """If all its instructions wait for the gate, it is looked at again as that opens."""
        gate, latest, wait_s = self.gate, 0, REMOVALS_WAIT_S
        for claim in session.changed.values():
            if (revision := claim.instructed_at) > after and claim.is_for_agent:
                if revision <= gate.passed or session.number == gate.sole:
                    return True
                latest, wait_s = max(latest, revision), wait_s if claim.is_removal else 0.0
        for order in session.volume_orders:
            if (revision := order.generation) > after:
                if revision <= gate.passed or session.number == gate.sole:
                    return True
                latest, wait_s = max(latest, revision), 0.0
        if not latest:
            return bool(session.unsent)
        self._gated[session.number] = session
        gate.want(latest, wait_s)
        return bool(session.unsent)

    def _expects_archives(self) -> bool:
        is_silent, now = self._standing.is_silent, self._now()
        if any(each.owes_offer and each.contact.due_by > now for each in self._sessions.values()):
            return True
        away = (host for host in self._homes.local.query(Host) if host.name not in self._of_host)
        return any(host.up and not (host.fenced or is_silent(host.name)) for host in away)

    def _short_of_archives_s(self) -> float:
        """A host that is up may be about to return, and share an agent or not."""
        if not self._homes.is_leader:
            return 0.0
        return self.gate.short_for_s(len(self._sessions) + self._expects_archives())

    def _call(self, number: int) -> None:
        if session := self._sessions.get(number):
            self._called[number] = session
            self._release_soon()

    def _note_passing(self) -> None:
        if self._gated:
            self._due |= self._gated
            self._gated.clear()
            self._release_soon()

    def _news_for(self, session: Session, after: int) -> News:
        session.contact.due_by, session.contact.is_attached = self._now() + ASKS_AGAIN_S, True
        piece, passed = self.gate.cut(session.number)
        instructions = session.instructions(after, passed)
        self._boots.note_sent(instructions)
        asks, session.serial_asks = session.serial_asks, ()
        news = self._news(instructions, asks, piece, max(after, passed))
        if session.volume_orders:
            session.volume_orders = [o for o in session.volume_orders if o.generation > after]
            due = (order for order in session.volume_orders if order.generation <= passed)
            news = replace(news, volumes=tuple(due))
        return news

    def _news(
        self,
        instructions: list[tuple[str, Guest]],
        asks: tuple[SerialAsk, ...] = (),
        piece: Piece | None = None,
        up_to: float = math.inf,
    ) -> News:
        homes, local = self._homes, self._homes.local
        ratios = settings_of(local, homes.site).ratios
        revision = local.revision if local.revision <= up_to else int(up_to)
        return News(revision, instructions, ratios, homes.replica.last_written, (), asks, piece)

    def _release(self, reply: asyncio.Future[News]) -> None:
        session, _ = self._held.pop(reply)
        reply.set_result(self._news_for(session, session.held.pop(reply)))

    def _release_overdue(self) -> None:
        self._timer, now = None, self._loop.time()
        for reply, (_, due) in list(self._held.items()):
            if due > now + HOLD_SLACK_S:
                self._timer = self._loop.call_later(due - now, self._release_overdue)
                break
            self._release(reply)

    def _pass_on(self, changes: list[RecordChange[Claim]] | None) -> None:
        """Only to each claim's own session: a site may have thousands, and they all wait."""
        if changes is None or not self._homes.is_leader:
            return self._end_all()
        for change in changes:
            claim = (after := change.after) or change.before
            assert claim is not None
            self._boots.note_change(change, claim)
            if session := self._of_host.get(claim.host):
                if after is None:
                    session.changed.pop((claim.host, claim.server_id), None)
                else:
                    if claim.tombstone:
                        claim = left_copies.as_told(self._homes.local, claim)
                    session.changed[claim.host, claim.server_id] = claim
                    self._due[session.number] = session
            elif after:
                self._hasten()
        self._release_soon()

    def _pass_on_orders(self, changes: list[RecordChange[VolumeClaim]] | None) -> None:
        """With None, `_pass_on` ends every session."""
        for change in changes or ():
            claim = change.after
            is_news = claim and claim.order.generation == claim.revision
            if claim and is_news and (session := self._of_host.get(claim.host)):
                session.volume_orders.append(claim.order)
                self._due[session.number] = session
                self._release_soon()

    def _hasten(self, _: object = None) -> None:
        """For a change that no agent waits for, and that would else go with a heartbeat."""
        if self._homes.is_leader:
            self.gate.hasten()

    def _hasten_ports(self, changes: list[RecordChange[PortRow]] | None) -> None:
        rows = (each.after or each.before for each in changes or ())
        if self._homes.is_leader and any(row and row.port.is_lasting for row in rows):
            self.gate.hasten()

    def _release_soon(self) -> None:
        """Not at once. The reply's revision would pass over claims that have just changed, and
        clients' replies would wait for it."""
        if not self._is_waking:
            self._is_waking = True
            self._loop.call_soon(self._release_now)

    def _release_now(self) -> None:
        # One that has just been deposed must not send what its successor takes for unsent.
        if not self._homes.is_leader:
            self._end_all()
        elif not self._is_pacing:
            self._release_due()
        # The gate paces its own calls.
        while self._called:
            number, session = self._called.popitem()
            if self.gate.is_called(number):
                self.release_held(session)
        self._is_waking = False
        if self._due and not self._is_pacing:
            self._release_soon()

    def _release_due(self) -> None:
        # A nearly full leader lets guests start later, rather than make launches queue.
        self._is_pacing, price = False, self._homes.runtime.charges.stretch
        for session in list(self._due.values()):
            del self._due[session.number]
            for reply, revision in list(session.held.items()):
                if not self._has_news(session, revision):
                    continue
                if not self._news_budget.take(permits=price):
                    self._is_pacing, self._due = True, {session.number: session} | self._due
                    self._loop.call_later(NEWS_STEP_S, self._release_due)
                    return
                self._release(reply)
