"""A node's side of one worker. Nothing here ever waits for the worker."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import lru_cache, partial
from typing import Protocol

import msgspec

from skerry.api.messages import Request
from skerry.listing.endpoint.forwarded import Note
from skerry.monitoring.audit.entries import Entry
from skerry.net.rpc import Method
from skerry.node.wiring import SiteNode
from skerry.node.workers import messages
from skerry.node.workers.line import Line, Pipe, encode
from skerry.runtime.charges import Ticket, ticket
from skerry.runtime.errands import Errand, errand
from skerry.runtime.errors import (
    OutcomeUnknown,
    PackedError,
    Refused,
    SkerryError,
    Unavailable,
)
from skerry.runtime.lanes import CHANGE, READ, URGENT
from skerry.runtime.timing import Spent, spent
from skerry.runtime.workers import Workers
from skerry.store.lending import Lender, Place
from skerry.store.replica import Replica

# How far each report moves a worker's share of a core.
SHARE_STEP = 0.4
# A report that a roll call brought forward is too short to go by.
MIN_SPAN_S = 0.1

_decode = msgspec.msgpack.Decoder(list[messages.ToNode]).decode
_decode_entry = msgspec.json.Decoder(Entry).decode


class Child(Pipe, Protocol):
    def kill(self) -> None:
        """The pipe then closes."""


class Seat:
    def __init__(
        self,
        node: SiteNode,
        lender: Lender,
        tasks: Workers,
        child: Child,
        on_note: Callable[["Seat", Note], None],
        on_end: Callable[["Seat"], None],
    ) -> None:
        homes = node.homes
        self.child, self.line = child, Line(homes.runtime.clock, child)
        self.is_ready = self.is_leaving = False
        # As last reported, with the connections that it has been given since.
        self.cpu_share, self.waits_per_s, self.connections = 0.0, 0.0, 0
        self.silent_reviews = 0
        self.desk: int | None = None
        self._node, self._runtime = node, homes.runtime
        self._now, self._lender, self._place = homes.runtime.clock.monotonic, lender, Place()
        self._door, self._paced = homes.rpc.door, homes.runtime.charges.paced
        self._tasks, self._on_note, self._on_end = tasks, on_note, on_end
        self._reported_at, self._unshared_cpu_s = self._now(), 0.0
        self._roll_call = 0
        self._roll_calls: dict[int, asyncio.Future[None]] = {}
        self.line.send(messages.Welcome(homes.rpc.identity, homes.topology.groups()))
        for note in node.listing.forwarded.notes():
            self.line.send(messages.Noted(note))
        child.start(self._receive, self._close)

    @property
    def takes_clients(self) -> bool:
        return self.is_ready and not self.is_leaving

    def dismiss(self, is_hurried: bool) -> None:
        self.is_leaving = True
        if self.is_ready:
            self.line.send(messages.Leave(is_hurried))
        else:
            self.child.kill()

    def call_roll(self) -> asyncio.Future[None]:
        """It ends once the node has the counts and audit entries of all that was answered."""
        self._roll_call += 1
        self._roll_calls[self._roll_call] = heard = asyncio.get_running_loop().create_future()
        self.line.send(messages.RollCall(self._roll_call))
        return heard

    def _receive(self, frame: bytes) -> None:
        self.silent_reviews = 0
        try:
            for message in _decode(frame):
                self._take(message)
        except Exception as error:
            self._runtime.report_bug(error, "hearing a worker")
            self.child.kill()

    def _take(self, message: messages.ToNode) -> None:
        if isinstance(message, messages.Follow):
            self._follow(message)
        elif isinstance(message, messages.Question):
            self._tasks.run(self._answer(message))
        elif isinstance(message, messages.Audited):
            self._node.monitoring.trail.adopt(message.series, _decode_entry(message.entry))
        elif isinstance(message, messages.Noted):
            self._on_note(self, message.note)
        elif isinstance(message, messages.Handle):
            handled = partial(messages.Handled, message.number)
            now = self._node.homes.runtime.clock.monotonic
            self._node.api.serve(
                Request(*message.request),
                lambda r: self.line.send(handled(r, now())),
                message.began_at,
            )
        else:
            self._take_report(message)

    def _follow(self, asked: messages.Follow) -> None:
        self._node.tokens.copy.standing.renew()
        self._place.skip_to(*asked.place)
        if asked.confirm_within_s is None:
            return self._lend(asked.number, None)
        self._lender.after_sync(partial(self._lend, asked.number), asked.confirm_within_s)

    def _lend(self, number: int, failure: Refused | None) -> None:
        piece = None if failure else self._lender.next_piece(self._place)
        packed = PackedError.of(failure) if failure else None
        self.line.send(messages.Lent(number, piece, packed, condition_of(self._node)))

    async def _answer(self, asked: messages.Question) -> None:
        asker = asked.asker if isinstance(asked, messages.Write) else None
        errand.set(Errand(min(asked.deadline, asked.ends_at), asked.request_id, asker=asker))
        ticket.set(turn := asked.payer and Ticket(*asked.payer, self._now()))
        spent.set(times := Spent())
        try:
            is_write = isinstance(asked, messages.Write)
            # All processes' requests queue as one, or a tenant would gain a share with each worker.
            is_queued = turn and (is_write or turn.project_id in self._paced)
            if turn and is_queued and not self._door.gives_turn(turn):
                kind = URGENT if turn.is_delete else CHANGE if is_write else READ
                await self._door.wait_for_turn(turn, kind)
            answer = messages.Answer(asked.number, await self._do(asked))
        except SkerryError as error:
            answer = messages.Answer(asked.number, b"", PackedError.of(error.with_traceback(None)))
        except Exception as error:
            self._runtime.report_bug(error, "serving a worker")
            unknown = OutcomeUnknown("The node failed while serving the request.")
            answer = messages.Answer(asked.number, b"", PackedError.of(unknown))
        if turn:
            self._door.leave(turn, answer.failure.unpack() if answer.failure else None)
        answer.parked_s, answer.commit_s = times.parked_s, times.commit_s
        self.line.send(answer)

    async def _do(self, asked: messages.Question) -> bytes:
        if (left_s := asked.ends_at - self._now()) <= 0:
            raise Unavailable("The request waited too long at this node. Nothing was done.")
        rpc = self._node.homes.rpc
        reply: Awaitable[msgspec.Raw]
        if isinstance(asked, messages.Write):
            return await self._node.store.write(asked.group, asked.name, asked.argument, left_s)
        if isinstance(asked, messages.Read):
            return await self._node.store.read(asked.group, asked.name, asked.argument, left_s)
        if isinstance(asked, messages.Call):
            method = _unread(*asked.method)
            reply = rpc.call(asked.member, method, asked.request, left_s, asked.deadline)
        else:
            assert isinstance(asked, messages.CallGroup)
            how = asked.hedge_after_s, asked.members, asked.has_effects
            reply = rpc.call_group(asked.group, _unread(*asked.method), asked.request, left_s, *how)
        return encode(await reply)

    def _take_report(self, report: messages.Report) -> None:
        self._node.monitoring.meter.merge(report.counted)
        now, self._unshared_cpu_s = self._now(), self._unshared_cpu_s + report.counted.cpu_s
        if not self.is_ready:
            self._reported_at, self._unshared_cpu_s = now, 0.0
        elif (span_s := now - self._reported_at) > MIN_SPAN_S:
            self.cpu_share += (self._unshared_cpu_s / span_s - self.cpu_share) * SHARE_STEP
            self._reported_at, self._unshared_cpu_s = now, 0.0
            self.connections, self.waits_per_s = report.connections, report.waits / span_s
        self.is_ready, self.is_leaving = True, self.is_leaving or report.is_leaving
        self._end_roll_calls(report.roll_call)

    def _end_roll_calls(self, through: int) -> None:
        for number in [number for number in self._roll_calls if number <= through]:
            self._roll_calls.pop(number).set_result(None)

    def _close(self) -> None:
        self._end_roll_calls(self._roll_call)
        self._on_end(self)


def condition_of(node: SiteNode) -> messages.Condition:
    replica, standing = node.homes.replica, node.tokens.copy.standing
    assert isinstance(replica, Replica)
    has_standing = (is_level := standing.is_level()) and standing.acceptance.is_current()
    state = replica.leader, replica.is_stuck, replica.is_served, has_standing
    is_short_handed = node.homes.runtime.charges.is_short_handed()
    doubts = replica.has_stalled, replica.is_in_doubt
    return messages.Condition(*state, is_short_handed, *doubts, is_level)


@lru_cache
def _unread(name: str, may_shed: bool, has_older_way: bool) -> Method[msgspec.Raw, msgspec.Raw]:
    return Method(name, msgspec.Raw, msgspec.Raw, may_shed, has_older_way=has_older_way)
