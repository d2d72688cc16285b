"""A process's way to every home in the fleet: typed transactions, reads and feeds."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine
from functools import cached_property, partial
from typing import Any, Generic, TypeVar

import msgspec

from skerry.mapper.keys import KeyPart, pack
from skerry.mapper.query import rows_scanned
from skerry.mapper.schema import Record
from skerry.mapper.transaction import Reader, Transaction
from skerry.net.channel import MALFORMED, Method, encode
from skerry.net.rpc import Allow, Rpc
from skerry.net.topology import Identity
from skerry.runtime.errands import TIMEOUT_S, deadline_within, time_left
from skerry.runtime.errors import Invalid, Unavailable
from skerry.runtime.pace import Pace
from skerry.runtime.timing import spent
from skerry.store.interface import Change, Hold, LocalReplica, Store, View, Writes

Argument = TypeVar("Argument")
Result = TypeVar("Result")
R = TypeVar("R", bound=Record)
StoredChange = Change

FIRST_PAUSE_S, LAST_TRY_S = 0.1, 1.0
"""With less time left, a call could only end in doubt."""
MAX_ROWS_SCANNED = 10_000
"""By one transaction or read, during which its node answers nobody. It takes about 20 ms."""


class Procedure(Method[Argument, Result]):
    """The typed name of a transaction or a read."""


class RecordChange(msgspec.Struct, Generic[R], frozen=True, gc=False):
    """Each access to `before` or `after` decodes the row, so an unread change costs nothing."""

    kind: type[R]
    stored: Change

    @property
    def revision(self) -> int:
        return self.stored.revision

    @property
    def before(self) -> R | None:
        return None if self.stored.before is None else self.kind.schema.decode(self.stored.before)

    @property
    def after(self) -> R | None:
        return None if self.stored.after is None else self.kind.schema.decode(self.stored.after)


class Homes:
    def __init__(self, rpc: Rpc, store: Store, is_worker: bool = False) -> None:
        # An API worker answers clients from a copy of its node's replica, and has no other duty.
        self.is_worker = is_worker
        self.rpc, self.runtime, self.topology = rpc, rpc.runtime, rpc.topology
        self.site, self.group = rpc.site, rpc.group
        # Of projects' large writes: at a site those that it sends, and at a region those it takes.
        self.pace = Pace(rpc.runtime.clock.monotonic)
        # While it is set, each served transaction begins with this, given the procedure's name.
        self.write_guard: Callable[[Transaction, str], None] | None = None
        self._store = store
        self._kind = rpc.identity.role

    def serve_write(
        self,
        procedure: Procedure[Argument, Result],
        transaction: Callable[[Transaction, Argument], Result],
        allow: Allow,
    ) -> None:
        def run(writes: Writes, peer: Identity, argument: bytes) -> bytes:
            tx = Transaction(writes, peer, self._kind)
            if self.write_guard:
                self.write_guard(tx, procedure.name)
            return encode(self._bounded(transaction, tx, _argument(procedure, argument)))

        self._store.serve_write(procedure.name, run, allow)

    def let_share(
        self, procedure: Procedure[Argument, Any], rule: Callable[[Argument], bool] | None = None
    ) -> None:
        """Those that this node sends its group together are one write. See `Store.let_share`."""
        decode = procedure.decode_request
        self._store.let_share(procedure.name, lambda sent: rule is None or rule(decode(sent)))

    def hold_results(self, procedure: Procedure[Any, Any], hold: Hold) -> None:
        self._store.hold_results(procedure.name, hold)

    def serve_read(
        self,
        procedure: Procedure[Argument, Result],
        query: Callable[[Reader, Argument], Result],
        allow: Allow,
    ) -> None:
        def run(view: View, peer: Identity, argument: bytes) -> bytes:
            return encode(self._bounded(query, Reader(view, peer), _argument(procedure, argument)))

        self._store.serve_read(procedure.name, run, allow)

    async def write(
        self,
        group: str,
        procedure: Procedure[Argument, Result],
        argument: Argument,
        timeout_s: float = TIMEOUT_S,
    ) -> Result:
        """Run it once at that home. Refused means that nothing was done, or will be.

        Like a read, it ends by the errand's deadline, which `timeout_s` can only bring forward.
        """
        now = self.runtime.clock.monotonic
        times, began_at = spent.get(), now()
        name, encoded = procedure.name, encode(argument)
        try:
            result = await self._store.write(group, name, encoded, timeout_s)
        except Unavailable as refusal:
            if not ("ask_again_at" in refusal.details and self._is_region(group)):
                raise
            left_s = began_at + timeout_s - now()
            result = await self._follow(refusal, self._store.write, procedure, argument, left_s)
        finally:
            if times:
                times.waited_s[group] = times.waited_s.get(group, 0.0) + now() - began_at
        return procedure.decode_reply(result)

    async def read(
        self,
        group: str,
        procedure: Procedure[Argument, Result],
        argument: Argument,
        timeout_s: float = TIMEOUT_S,
    ) -> Result:
        """Run it on that home's linearizable state."""
        try:
            result = await self._store.read(group, procedure.name, encode(argument), timeout_s)
        except Unavailable as refusal:
            if not ("ask_again_at" in refusal.details and self._is_region(group)):
                raise
            result = await self._follow(refusal, self._store.read, procedure, argument, timeout_s)
        return procedure.decode_reply(result)

    def _is_region(self, name: str) -> bool:
        """A stolen site must not be able to send a call, with its token, to another group."""
        group = self.topology.find(name)
        return group is not None and group.kind == "region"

    async def _follow(
        self,
        refusal: Unavailable,
        call: Callable[[str, str, bytes, float], Awaitable[bytes]],
        procedure: Procedure[Argument, Result],
        argument: Argument,
        timeout_s: float,
    ) -> bytes:
        """Wait out the move of a hash slot, and ask its new home."""
        clock, pause_s = self.runtime.clock, FIRST_PAUSE_S
        deadline = deadline_within(clock, timeout_s)
        while self._is_region(region := str(refusal.details.pop("ask_again_at", ""))):
            if (left_s := deadline - clock.monotonic() - pause_s) < LAST_TRY_S:
                break
            await asyncio.sleep(pause_s)
            pause_s *= 1.5
            try:
                return await call(region, procedure.name, encode(argument), left_s)
            except Unavailable as again:
                refusal = again
        raise refusal

    @cached_property
    def replica(self) -> LocalReplica:
        replica = self._store.replica
        assert replica is not None, "this process holds no replica"
        return replica

    @property
    def is_leader(self) -> bool:
        return self.replica.is_leader

    @property
    def leader(self) -> str | None:
        return self.replica.leader

    @property
    def is_recovering(self) -> bool:
        return self.replica.is_recovering

    @cached_property
    def local(self) -> Reader:
        """This replica's applied state: committed, but possibly stale."""
        return Reader(self.replica.view, self.rpc.identity)

    async def sync(self, timeout_s: float = TIMEOUT_S) -> Reader:
        """This replica's state, once it has all that was acknowledged before the call."""
        await self.replica.sync(time_left(self.runtime.clock, timeout_s))
        return self.local

    async def outwait_doubt(self, timeout_s: float) -> None:
        """After a `sync`. The doubt may outlast it."""
        deadline = deadline_within(clock := self.runtime.clock, timeout_s)
        while self.replica.is_in_doubt and clock.monotonic() + 2 * FIRST_PAUSE_S < deadline:
            await asyncio.sleep(FIRST_PAUSE_S)
            await self.sync(deadline - clock.monotonic())  # Only so does a worker get news.

    def was_deleted(self, kind: type[Record], *key: KeyPart) -> bool:
        """Whether this replica lately applied that record's deletion. False proves nothing."""
        prefix = kind.schema.primary.prefix
        return self.replica.was_deleted(prefix, prefix + pack(key))

    def write_now(self, transaction: Callable[[Transaction], Result]) -> asyncio.Future[Result]:
        """On the leader, run it before returning. The future ends when it is committed."""
        return self.replica.write_now(partial(self._as_leader, transaction))

    def write_soon(
        self, transaction: Callable[[Transaction], Result], within_s: float
    ) -> asyncio.Future[Result]:
        """Like `write_now`, but it waits up to that long to share another transaction's commit."""
        return self.replica.write_now(partial(self._as_leader, transaction), within_s)

    def _as_leader(self, transaction: Callable[[Transaction], Result], writes: Writes) -> Result:
        return self._bounded(transaction, self.transaction_of(writes))

    def transaction_of(self, writes: Writes) -> Transaction:
        """For a leader's own work that needs both records and bare keys."""
        return Transaction(writes, self.rpc.identity, self._kind)

    def _bounded(self, step: Callable[..., Result], *arguments: object) -> Result:
        """One that passes the bound is a bug. It still stands, or its work would never be done."""
        first = next(rows_scanned)
        try:
            return step(*arguments)
        finally:
            if (rows := next(rows_scanned) - first - 1) > MAX_ROWS_SCANNED:
                problem = f"It scanned {rows} rows at once, and the bound is {MAX_ROWS_SCANNED}."
                named = getattr(getattr(step, "func", step), "__qualname__", "a transaction")
                self.runtime.report_bug(AssertionError(problem), named)

    def before_leading(self, convert: Callable[[Transaction], None]) -> None:
        """For records of an older release: no other transaction runs until this writes nothing."""
        self.replica.before_leading(partial(self._as_leader, convert))

    def while_leading(self, work: Callable[[], Coroutine[Any, Any, None]]) -> None:
        self.replica.while_leading(work)

    def watch(self, kind: type[R], notify: Callable[[list[RecordChange[R]] | None], None]) -> None:
        """Report applied changes to a model; None when a snapshot replaced all of its rows."""
        self.replica.watch(kind.schema.primary.prefix, lambda found: notify(_typed(kind, found)))

    def changes(self, kind: type[R], after_revision: int) -> list[RecordChange[R]] | None:
        """The feed of a model, up to `local.revision`. None: too far behind, so read it whole."""
        return _typed(kind, self.stored_changes(kind, after_revision))

    def stored_changes(self, kind: type[Record], after_revision: int) -> list[StoredChange] | None:
        """The same with its rows as they are stored, for a reader that decodes few of them."""
        return self.replica.changes(kind.schema.primary.prefix, after_revision)


def _typed(kind: type[R], changes: list[Change] | None) -> list[RecordChange[R]] | None:
    return None if changes is None else [RecordChange(kind, change) for change in changes]


def _argument(procedure: Procedure[Argument, Any], argument: bytes) -> Argument:
    try:
        return procedure.decode_request(argument)
    except MALFORMED as error:
        raise Invalid(f"Cannot read the argument of {procedure.name}: {error}") from None
