"""What the store offers the mapper: ordered keys, in groups that each commit alone.

A transaction has exactly one home and runs at its leader, serially, over committed state plus the
writes still in flight. Nothing that it read, a refusal included, leaves the node before it is
committed and leadership was confirmed after the request arrived.
"""

import asyncio
import random
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator
from typing import Any, Protocol, TypeVar

import msgspec

from skerry.net.topology import Identity
from skerry.runtime.errors import Refused, SkerryError, Unavailable
from skerry.store.outcomes import ReceiptKeeper

T = TypeVar("T")
# What `write_now`'s transaction may return if nothing rests on what it read. If it also wrote
# nothing, it ends at once, and costs no commit.
UNCONFIRMED = object()


class View(Protocol):
    """One state of a group's keys. It is valid until the caller next yields to the event loop."""

    @property
    def revision(self) -> int:
        """Rises with each entry, and is never used twice. In a transaction, that of its commit."""

    @property
    def restored_at(self) -> int:
        """The revision that the latest restore or accepted loss jumped to; 0 if there was none."""

    def get(self, key: bytes, /) -> bytes | None: ...

    def scan(
        self, start: bytes, end: bytes, reverse: bool = False
    ) -> Iterator[tuple[bytes, bytes]]:
        """Lazily yield the pairs with start <= key < end. Do not write while iterating."""


class AppliedView(View, Protocol):
    def frozen(self) -> View:
        """This state, for as long as it is kept. It holds what later entries overwrite."""


class Writes(View, Protocol):
    """A running transaction. It sees its own writes, and an exception discards them."""

    @property
    def now_ms(self) -> int:
        """The leader's wall clock, for timestamps only."""

    @property
    def random(self) -> random.Random: ...

    @property
    def was_postponed(self) -> bool: ...

    @property
    def has_long_turn(self) -> bool: ...

    def count(self, start: bytes, end: bytes) -> int:
        """How many pairs `scan` would yield, in a time that does not grow with their number."""

    def put(self, key: bytes, value: bytes, /) -> None: ...

    def delete(self, key: bytes, /) -> None: ...


class Parked(Protocol):
    """A postponed transaction. Its deadline, or the loss of leadership, ends it."""

    @property
    def done(self) -> bool: ...

    @property
    def patience_s(self) -> float:
        """From when it was first postponed to its deadline."""

    def retry(self, instead_of_turn: Refused | None = None) -> None:
        """Run the transaction again, before returning. It may postpone itself again.

        In the last moment of a hand-over it is held, and runs here only if that fails.
        If it would have to wait for another long turn, it ends with `instead_of_turn`.
        """

    def refuse(self, error: Refused) -> None:
        """End it with this refusal, which commits like any other outcome."""


class Postponed(Exception):
    """Raised by a transaction that cannot decide yet; `hold` is given the handle to it.

    If its time runs out, it ends with `overdue`, which can say what it waited for.
    """

    def __init__(self, hold: Callable[[Parked], None], overdue: Refused | None = None) -> None:
        self.hold, self.overdue = hold, overdue


class Lagging(Unavailable):
    """Raised by a transaction or a read that needs what its group has yet to copy from another.

    It is run again once `until` has returned, and is refused with whatever `until` raises.
    """

    def __init__(
        self, message: str, until: Callable[[], Awaitable[object]], **details: Any
    ) -> None:
        super().__init__(message, **details)
        self.until = until


class Heavy(Exception):
    """Raised by a transaction that will take milliseconds, unless `has_long_turn` says it may.

    It is run again in its owner's turn at the leader's long work.
    """

    def __init__(self, owner: str) -> None:
        self.owner = owner


class Change(msgspec.Struct, frozen=True, gc=False):
    revision: int
    key: bytes
    before: bytes | None
    after: bytes | None


class Status(msgspec.Struct, frozen=True):
    """One replica's own account of itself."""

    name: str
    # leader, follower, candidate, learner, recovering, or outsider if it is not a member.
    role: str
    term: int
    leader: str | None
    # What it is waiting for, and what an operator can do about it; None once it has recovered.
    recovering: str | None
    is_damaged: bool
    voters: tuple[str, ...]
    learners: tuple[str, ...]
    commit: int
    applied: int
    keys: int
    disk_trouble: str | None
    # The hosts that let a site resume by itself, and the replicas that have every write.
    witnesses: tuple[str, ...] = ()
    in_sync: tuple[str, ...] = ()
    # From the leader: voters that run, but have not kept up for minutes.
    left_out: tuple[str, ...] = ()
    # Why it cannot commit or be elected although it has a majority.
    held_up: str | None = None
    # "clean_stop" or "in_sync", if this process recovered without a replica that it would need.
    resumed_by: str | None = None
    # A dead voter, and the spare that was given its vote. An operator's next change clears it.
    replaced: tuple[str, str] | None = None
    # The latest format that its release knows, and the one that it knows its group to use.
    own_format: int = 0
    group_format: int = 0
    # From the leader of a hub of one or two: what is amiss with its replica at its parent.
    at_parent: tuple[str, ...] = ()

    @property
    def can_serve(self) -> bool:
        return self.leader is not None and self.recovering is None


def left_behind(statuses: Iterable[object]) -> list[str]:
    """The replicas that their group shuts out until they are upgraded. Failures are passed over."""
    heard = [status for status in statuses if isinstance(status, Status)]
    in_use = max((status.group_format for status in heard), default=0)
    return [status.name for status in heard if status.own_format < in_use]


Allow = Callable[[Identity], bool]
# It calls its argument once, within a bounded time, with any failure.
Hold = Callable[[Callable[[SkerryError | None], None]], None]


class LocalReplica(Protocol):
    """This process's replica of its own group."""

    # `view` has all that was acknowledged before this time, as anybody's latest read has shown.
    synced_from: float
    # Its user sets this from the end of a break until the records allow for what happened in it.
    is_in_doubt: bool

    @property
    def view(self) -> AppliedView:
        """Applied state: committed, but possibly stale."""

    @property
    def is_leader(self) -> bool:
        """Whether it leads and has applied an entry of its own term."""

    @property
    def leader(self) -> str | None: ...

    @property
    def is_recovering(self) -> bool: ...

    @property
    def follows_blackout(self) -> bool:
        """It rebooted with others, or heard of a vouch, and has yet to see a leader serve.

        There may then have been no running replica to notice that their disks went back.
        """

    @property
    def format(self) -> int:
        """It ignores replicas of any older format. So will a majority, after its next commit."""

    @property
    def last_written(self) -> int:
        """For `before_leading`: the last transaction's revision. Elections take revisions too."""

    @property
    def unbroken_s(self) -> float:
        """The group's latest restore or loss is at least this long ago."""

    def take_blackouts_for_losses(self) -> None:
        """From now on, the group begins as after a restore when most replicas recover at once."""

    def hold_reads_after_blackouts(self) -> None:
        """From now on, no read after one is answered before the next leader's first write, which
        can say that the state is in doubt. That leader must make one."""

    def admit_loss(self, evidence: str, seen: int = 0) -> None:
        """At the leader: the group has lost writes. The next one begins as after a restore, past
        any revision that somebody has `seen`."""

    @property
    def is_stuck(self) -> bool:
        """Whether its disk keeps it from taking what is committed, so that `sync` refuses."""

    @property
    def working_since(self) -> float:
        """Since when it has seen its group commit with no break but an election. inf in a break."""

    @property
    def has_stalled(self) -> bool:
        """Its group has long committed nothing. It may confirm reads, but stores no host's news."""

    def on_resuming(self, notify: Callable[[], None]) -> None:
        """Call `notify` at the end of each break, of which this process's start is the first."""

    def status(self) -> Status: ...

    async def hand_over(self, to: str | None = None) -> bool:
        """Pass leadership on, as before a clean stop. Returns False if this replica still leads."""

    async def stop_cleanly(self) -> None:
        """The process's last act: leave a mark by which its disk can be trusted after a reboot."""

    def withdraw(self, reason: str) -> None:
        """Exchange no more messages with its group, as if cut off, until the process ends."""

    async def sync(self, timeout_s: float) -> None:
        """Wait until `view` has all that was acknowledged before now, or raise Unavailable."""

    def after_sync(self, then: Callable[[Refused | None], None], timeout_s: float) -> None:
        """`sync` with no task: it refuses at once, or calls `then` once, with any failure."""

    def was_deleted(self, prefix: bytes, key: bytes) -> bool:
        """Whether the table's feed still holds a deletion of that key, and the group is served."""

    def write_now(
        self, transaction: Callable[[Writes], T], within_s: float = 0.0
    ) -> asyncio.Future[T]:
        """Run a transaction before returning; the future ends when its outcome is committed.

        On a replica that does not lead, nothing runs and the future fails with Unavailable.
        With `within_s` it runs just before the next transaction, or after that long.
        """

    def before_leading(self, convert: Callable[[Writes], None]) -> None:
        """A new leader commits `convert` again and again, and serves once it writes nothing."""

    def while_leading(self, work: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """Start `work` each time this replica starts to lead, and cancel it when that ends."""

    def watch(self, prefix: bytes, notify: Callable[[list[Change] | None], None]) -> None:
        """Call `notify` after changes to a table are applied; with None after loading a snapshot.

        `prefix` is a key's bytes up to and including its first zero byte.
        """

    def keep_receipts(self, keeper: ReceiptKeeper) -> None:
        """Before the event loop next runs. With no keeper they go with the log."""

    def changes(self, prefix: bytes, after_revision: int) -> list[Change] | None:
        """Applied changes since a revision, or None if the reader must start from a snapshot.

        A table's changes are kept from the first call of this or of `watch` that names it.
        """


class Store(Protocol):
    """Named transactions and reads on any group of the fleet.

    Handlers are given the identity of the process that first asked, however the request travelled.
    """

    @property
    def replica(self) -> LocalReplica | None: ...

    def serve_write(
        self, name: str, handler: Callable[[Writes, Identity, bytes], bytes], allow: Allow
    ) -> None: ...

    def serve_read(
        self, name: str, handler: Callable[[View, Identity, bytes], bytes], allow: Allow
    ) -> None: ...

    def let_share(self, name: str, rule: Callable[[bytes], bool]) -> None:
        """A node's own writes of that name, if `rule` passes their arguments, may go as a party.

        A party's members share a revision, so none may return one for a row that another rewrites.
        """

    def hold_results(self, name: str, hold: Hold) -> None:
        """The leader keeps each result or refusal of that write back until `hold` lets it go."""

    async def write(self, group: str, name: str, argument: bytes, timeout_s: float) -> bytes:
        """Run it once at the group's leader, riding out a change of leader.

        Any Refused means that nothing was or will be done; OutcomeUnknown means that it may be,
        but never after a write to that group that is sent later. It ends by the errand's deadline.
        """

    async def read(self, group: str, name: str, argument: bytes, timeout_s: float) -> bytes:
        """Run it on linearizable state, or raise Unavailable."""
