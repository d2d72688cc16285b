"""Takes a transaction or a read to the replica that can run it, and rides out a change of leader.

Once any attempt at a write has gone unanswered it may still land, until its deadline. From then on
only a committed outcome for its id is definite, and every other ending is OutcomeUnknown, which
the first caller hears only once the deadline has passed. Even a committed refusal is not definite
if the home went back while the write was under way, as it may have lost an earlier outcome.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from contextvars import copy_context
from functools import partial
from typing import Generic, NamedTuple, TypeVar, cast

from skerry.net.link_clock import HOP_MARGIN
from skerry.net.rpc import HEDGE_AFTER_S, Rpc
from skerry.net.slow_members import FULL
from skerry.net.topology import Identity
from skerry.runtime import Runtime
from skerry.runtime.charges import ticket
from skerry.runtime.errands import deadline_within, errand, outlast, time_left
from skerry.runtime.errors import (
    OTHER_VERSION,
    Elsewhere,
    Forbidden,
    OutcomeUnknown,
    Overloaded,
    PackedError,
    Refused,
    SkerryError,
    Unavailable,
)
from skerry.runtime.timing import spent
from skerry.store.forwarding import Forwarder, Gatherer, Sent
from skerry.store.interface import Allow, Hold, Lagging, View, Writes
from skerry.store.outcomes import Outcome, Receipt, TimedOutcome, Told
from skerry.store.parties import PARTY, WriteHandler, decide, run_as
from skerry.store.replica import Replica
from skerry.store.requests import (
    FORWARD,
    MAX_TIMEOUT_S,
    READ,
    REQUEST_ID_BYTES,
    WRITE,
    ReadRequest,
    WriteRequest,
)
from skerry.store.tables import Transaction
from skerry.store.transactions import Transactions
from skerry.store.waiting import fail

MAX_STAMPS = 3
# For how long a read that has waited once may begin another wait.
READ_WAITS_AGAIN_S, READ_PAUSE_S = 2.0, 0.005
LEADER_RETRY_S = 0.05

Handler = TypeVar("Handler")


class _Procedure(NamedTuple, Generic[Handler]):
    run: Handler
    allow: Allow


def _tells_nothing(refusal: PackedError | None) -> bool:
    """Any other may tell its caller that an earlier write is done."""
    return refusal is not None and isinstance(refusal.unpack(), Unavailable | Overloaded)


def _held(committed: asyncio.Future[Outcome], hold: Hold) -> asyncio.Future[Outcome]:
    """A repeated request is held like the first, as an earlier leader may have died holding it."""
    held: asyncio.Future[Outcome] = committed.get_loop().create_future()

    def release(failure: SkerryError | None) -> None:
        if error := failure or committed.exception():
            fail(held, error)
        elif not held.done():
            held.set_result(committed.result())

    def on_commit(_: object) -> None:
        if committed.exception() or _tells_nothing(committed.result().refusal):
            release(None)
        else:
            hold(release)

    committed.add_done_callback(on_commit)
    return held


def _receipt_for(request: WriteRequest, caller: Identity) -> Receipt | None:
    asker = request.asker
    return Receipt(request.origin, asker, caller.name, request.name) if asker else None


class RoutingStore:
    def __init__(self, runtime: Runtime, rpc: Rpc, replica: Replica | None) -> None:
        self._runtime, self._rpc, self.replica = runtime, rpc, replica
        self._clock, self._now = runtime.clock, runtime.clock.monotonic
        self._writes: dict[str, _Procedure[WriteHandler]] = {}
        self._reads: dict[str, _Procedure[Callable[[View, Identity, bytes], bytes]]] = {}
        self._holds: dict[str, Hold] = {}
        # Only for homes that have refused a stamp.
        self._told: dict[str, Told] = {}
        self._pauses: dict[asyncio.Future[None], None] = {}
        self._may_share: dict[str, Callable[[bytes], bool]] = {}
        if replica:
            self._forwarder = Forwarder(rpc)
            self._gatherer = Gatherer(
                runtime, replica, self._may_share, partial(self._send, rpc.group, PARTY.name)
            )
            self.serve_write(PARTY.name, self._decide_party, rpc.own_group)
            replica.on_leader_change.append(self._interrupt)
            # Each procedure has its own rule, which is checked where it runs.
            rpc.serve(READ, self._serve_read, lambda _: True)
            rpc.serve(WRITE, self._serve_write, lambda _: True)
            rpc.serve_promptly(FORWARD, self._serve_forwarded)

    def serve_write(self, name: str, handler: WriteHandler, allow: Allow) -> None:
        self._writes[name] = _Procedure(handler, allow)

    def serve_read(
        self, name: str, handler: Callable[[View, Identity, bytes], bytes], allow: Allow
    ) -> None:
        self._reads[name] = _Procedure(handler, allow)

    def let_share(self, name: str, rule: Callable[[bytes], bool]) -> None:
        assert self.replica and name not in self._holds
        self._may_share[name] = rule

    def hold_results(self, name: str, hold: Hold) -> None:
        self._holds[name] = hold

    async def write(self, group: str, name: str, argument: bytes, timeout_s: float) -> bytes:
        deadline, sent = deadline_within(self._clock, min(timeout_s, MAX_TIMEOUT_S)), None
        if name in self._may_share and group == self._rpc.group:
            sent = await self._gatherer.join(name, argument, deadline)
        if sent is None:
            sent = await self._send(group, name, argument, deadline)
        outcome = sent.outcome or await self._follow(sent, name, argument, deadline)
        if times := spent.get():
            times.parked_s += outcome.parked_s
            times.commit_s += outcome.commit_s
        if outcome.refusal and outcome.unbroken_s <= self._now() - sent.at:
            raise OutcomeUnknown(
                f"{group} lost writes while this one was under way, so it may have run."
            )
        return outcome.unwrap()

    async def _follow(
        self, sent: Sent, name: str, argument: bytes, deadline: float
    ) -> TimedOutcome:
        """A member that its party left parked. It has had its turn, so no project pays again."""
        task, turn, replica = errand.get(), ticket.set(None), self.replica
        assert replica is not None
        request = WriteRequest(
            name, argument, 0.0, sent.id, sent.stamp_ms, task.request_id, task.asker
        )
        try:
            outcome = await self._write_here(replica, self._rpc.identity, request, deadline, True)
        except OutcomeUnknown:
            await outlast(self._clock, deadline)
            raise
        finally:
            ticket.reset(turn)
        assert isinstance(outcome, TimedOutcome)
        return outcome

    async def _send(self, group: str, name: str, argument: bytes, deadline: float) -> Sent:
        runtime, rpc, replica, task = self._runtime, self._rpc, self.replica, errand.get()
        for refusals in range(MAX_STAMPS):
            sent_at = self._now()
            if (left_s := deadline - sent_at) <= 0:
                raise Unavailable(f"No time was left to ask {group}. Nothing was done.")
            stamp_ms = self._stamp_for(group, sent_at, was_refused=refusals > 0)
            request_id = runtime.secret_bytes(REQUEST_ID_BYTES)
            request = WriteRequest(
                name, argument, left_s, request_id, stamp_ms, task.request_id, task.asker
            )
            try:
                if replica and group == rpc.group and not replica.is_unfit:
                    outcome = await self._write_here(replica, rpc.identity, request, deadline)
                else:
                    outcome = await rpc.call_group(
                        group, WRITE, request, left_s, HEDGE_AFTER_S, has_effects=True
                    )
            except OutcomeUnknown:
                await outlast(self._clock, deadline)
                raise
            except Overloaded as error:
                present_ms, wall_ms = map(error.details.get, ("stamp_ms", "wall_ms"))
                if not (isinstance(present_ms, int) and isinstance(wall_ms, int)):
                    raise
                offset_ms = wall_ms - int(runtime.clock.wall() * 1000)
                self._told[group] = Told(offset_ms, present_ms, self._now())
            else:
                assert isinstance(outcome, TimedOutcome)
                return Sent(request_id, stamp_ms, sent_at, outcome)
        raise Unavailable(f"The clock at {group} keeps jumping. Nothing was done; try again.")

    def _stamp_for(self, group: str, now: float, was_refused: bool) -> int:
        """A refusal cannot be mended once an attempt may have landed, so a replica avoids one."""
        wall_ms, told = int(self._clock.wall() * 1000), self._told.get(group)
        if self.replica and group == self._rpc.group and not was_refused:
            # It needs no offset to keep above the floor, and the leader's clock may be mended.
            wall_ms += min(told.offset_ms, 0) if told else 0
            return self.replica.machine.outcomes.present_ms(wall_ms, now)
        return told.present_ms(wall_ms, now) if told else wall_ms

    async def read(self, group: str, name: str, argument: bytes, timeout_s: float) -> bytes:
        rpc, replica = self._rpc, self.replica
        timeout_s = time_left(self._clock, min(timeout_s, MAX_TIMEOUT_S))
        if replica and group == rpc.group and not replica.is_unfit:
            run = self._find(self._reads, name, rpc.identity)
            try:
                await replica.sync(timeout_s)
            except Unavailable:
                if not replica.is_stuck:
                    raise
                timeout_s = time_left(self._clock, timeout_s)
            else:
                return await self._read_here(run, replica, rpc.identity, argument, timeout_s)
        request = ReadRequest(name, argument, timeout_s * (1 - HOP_MARGIN))
        try:
            outcome = await rpc.call_group(group, READ, request, timeout_s, HEDGE_AFTER_S)
        except OutcomeUnknown as error:
            if error.details.get(FULL):
                raise Overloaded(f"{group} is overloaded. Try again shortly.") from None
            raise Unavailable(f"Cannot read from {group}: {error}") from None
        return outcome.unwrap()

    async def _read_here(
        self,
        run: Callable[[View, Identity, bytes], bytes],
        replica: Replica,
        peer: Identity,
        argument: bytes,
        timeout_s: float,
    ) -> bytes:
        """What it waited for may be followed by more to wait for, as one change is by the next."""
        last_wait_by: float | None = None
        while True:
            try:
                return run(replica.view, peer, argument)
            except Lagging as lagging:
                if last_wait_by is None:
                    last_wait_by = self._now() + min(READ_WAITS_AGAIN_S, timeout_s / 2)
                elif self._now() >= last_wait_by:
                    raise
                else:
                    await asyncio.sleep(READ_PAUSE_S)  # Its wait may return at once.
                await lagging.until()

    def _find(self, table: dict[str, _Procedure[Handler]], name: str, caller: Identity) -> Handler:
        procedure = table.get(name)
        if procedure is None:
            raise Unavailable(
                f"{self._rpc.name} has no procedure {name[:100]!r}, as {OTHER_VERSION}. "
                "Nothing was done."
            )
        if not procedure.allow(caller):
            raise Forbidden(f"The certificate of {caller.name} does not allow {name}.")
        return procedure.run

    def _receiver(self, peer: Identity) -> Replica:
        """This process's replica, unless the caller would do better to ask another."""
        replica, rpc = self.replica, self._rpc
        assert replica is not None
        if replica.is_unfit:
            if replica.is_stranded:
                raise replica.unavailable()
            raise Elsewhere(f"{rpc.name} is catching up with its group.", replica.leader)
        # A hop inside a region is as long as a near caller's own trip, so it should go direct.
        # For a far one, a new connection would cost more than many hops.
        leader = replica.leader
        if rpc.identity.role == "region" and leader not in (None, rpc.name):
            site = rpc.topology.find(peer.site)
            if site and site.region == rpc.group:
                raise Elsewhere(f"{rpc.name} does not lead its group.", leader)
        return replica

    async def _serve_read(self, peer: Identity, request: ReadRequest) -> Outcome:
        replica = self._receiver(peer)
        run = self._find(self._reads, request.name, peer)
        await replica.sync(request.timeout_s)
        try:
            argument, timeout_s = request.argument, request.timeout_s
            return Outcome(await self._read_here(run, replica, peer, argument, timeout_s))
        except Refused as error:
            return Outcome(b"", PackedError.of(error))

    async def _serve_write(self, peer: Identity, request: WriteRequest) -> Outcome:
        deadline = deadline_within(self._clock, request.timeout_s)
        self._find(self._writes, request.name, peer)
        return await self._write_here(self._receiver(peer), peer, request, deadline)

    def _serve_forwarded(
        self, _: Identity, forwarded: tuple[Identity, WriteRequest]
    ) -> asyncio.Future[Outcome]:
        """The follower stops waiting in time. Here the wait ends with the commit or the term."""
        caller, request = forwarded
        deadline = deadline_within(self._clock, request.timeout_s)
        return self._submit(self._as_leader(), caller, request, deadline, is_prompt=True)

    def _decide_party(self, tx: Writes, caller: Identity, members: bytes) -> bytes:
        # This node's own requests have had their turns already.
        paced = () if caller is self._rpc.identity else self._runtime.charges.paced
        find = partial(self._find, self._writes)
        return decide(find, paced, self._now(), cast(Transaction, tx), caller, members)

    def _as_leader(self) -> Transactions:
        if self.replica and (transactions := self.replica.transactions):
            self.replica.refuse_if_held_up()
            return transactions
        raise Elsewhere(f"{self._rpc.name} does not lead its group.")

    async def _write_here(
        self,
        replica: Replica,
        caller: Identity,
        request: WriteRequest,
        deadline: float,
        may_land: bool = False,
    ) -> Outcome:
        while (left_s := deadline - self._now()) > 0:
            try:
                leader = replica.leader
                if transactions := replica.transactions:
                    replica.refuse_if_held_up()
                    return await self._run(replica, transactions, caller, request, deadline)
                if leader and leader != self._rpc.name:
                    request.timeout_s = left_s
                    return await self._forwarder.forward(leader, caller, request, deadline)
                if replica.is_stranded and not may_land:
                    break
            except OutcomeUnknown:
                may_land = True
            except Unavailable as error:
                will_last = OTHER_VERSION in error.message or "is_held_up" in error.details
                if will_last and not may_land:
                    raise
            except Refused as error:
                if may_land:
                    raise OutcomeUnknown(f"The write may have taken effect: {error}") from None
                raise
            if replica.leader == leader:
                await self._pause(replica, min(self._now() + LEADER_RETRY_S, deadline))
        if may_land:
            raise OutcomeUnknown(
                f"{self._rpc.group} did not confirm the write in time. It may have taken effect."
            )
        raise replica.unavailable()

    async def _run(
        self,
        replica: Replica,
        transactions: Transactions,
        caller: Identity,
        request: WriteRequest,
        deadline: float,
    ) -> Outcome:
        outcome = self._submit(transactions, caller, request, deadline)
        replica.deadlines.add(outcome, deadline)
        try:
            return await outcome
        except TimeoutError:
            raise OutcomeUnknown("The write did not commit in time, but it still may.") from None
        finally:
            replica.deadlines.drop(outcome)

    def _submit(
        self,
        transactions: Transactions,
        caller: Identity,
        request: WriteRequest,
        deadline: float,
        is_prompt: bool = False,
    ) -> asyncio.Future[Outcome]:
        run = self._find(self._writes, request.name, caller)
        # It may run later, from a timer, and is still charged to its own project.
        within: Callable[..., bytes] = copy_context().run
        body = partial(within, run_as, run, caller, request.argument)
        receipt = _receipt_for(request, caller)
        if hold := self._holds.get(request.name):
            return _held(
                transactions.submit(body, deadline, request.id, request.stamp_ms, receipt), hold
            )
        return transactions.submit(body, deadline, request.id, request.stamp_ms, receipt, is_prompt)

    async def _pause(self, replica: Replica, until: float) -> None:
        """Sleep, but no longer than until the leader changes."""
        pause: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._pauses[pause] = None
        replica.deadlines.add(pause, until)
        try:
            with suppress(TimeoutError):
                await pause
        finally:
            replica.deadlines.drop(pause)
            del self._pauses[pause]

    def _interrupt(self) -> None:
        self._forwarder.interrupt()
        for pause in self._pauses:
            if not pause.done():
                pause.set_result(None)
