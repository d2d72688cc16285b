"""A region shows no change of the directory until its trustees have it.

A change waits in a queue, which is deposited. It then enters the log, from which every copy is
fed, and the home deposits a mark that says so (`marks.py`). A client is answered after that, so its
change outlives the home, and can be read without it (verification/homes/gate.pml).
"""

import asyncio
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from itertools import islice, takewhile
from typing import TYPE_CHECKING

from skerry.directory import beside_0_8, log, marks
from skerry.directory.procedures import may_read
from skerry.mapper import Homes, Reader, Transaction, replace
from skerry.models.directory import LogPosition, Mark, OwnEntry, Republication
from skerry.models.formats import V0_9, GroupFormat, group_uses
from skerry.models.recovery import Trustees
from skerry.models.restores import TakingBack
from skerry.net.rpc import Method, any_node
from skerry.net.topology import Identity
from skerry.recovery import Deposits, Found, Taking
from skerry.recovery.deposits.service import Then, explain
from skerry.recovery.deposits.taking_back import newer_wins, run_steps
from skerry.runtime.errands import TIMEOUT_S, time_left
from skerry.runtime.errors import Elsewhere, OutcomeUnknown, SkerryError, Unavailable, unless_older
from skerry.runtime.repeating import Then as Next
from skerry.runtime.repeating import repeat

if TYPE_CHECKING:
    from skerry.directory.copy import Copy

EVERY_TRUSTEE_WITHIN_S = 2.0
"""Enough for a new link and an election. One that is silent for longer is cut off."""
HEDGE_AFTER_S, EXPLAIN_S = 1.0, 0.5
RETRY_S = (0.05, 1.0)

# It takes whether a change may have ended access, and gives None from a home that has no gate yet.
_CONFIRM = Method[bool, int | None]("directory.await_mark", bool, int | None, has_older_way=True)


async def await_confirmation(homes: Homes, home: str, ends_access: bool = False) -> int:
    """For all that the home has decided. Returns the last sequence that a restore may have undone.

    Ended access must outlive more faults, so it also waits for every trustee that answers.
    """
    call, left_s, undone_to = homes.rpc.call_group, time_left(homes.runtime.clock) - EXPLAIN_S, None
    try:
        with unless_older():
            undone_to = await call(home, _CONFIRM, ends_access, left_s, HEDGE_AFTER_S)
        if undone_to is None:
            return await beside_0_8.confirm(homes, home, ends_access)
        return undone_to
    except SkerryError as error:
        cause = await explain(homes, home, OutcomeUnknown(str(error)))
        raise OutcomeUnknown(
            f"{home} has stored the change, but cannot confirm it, so a restore could undo it. "
            f"{cause} It takes effect once enough trustees answer, or the rest are retired.",
            sites=[home],
        ) from None


def require_restored(reader: Reader, region: str = "The home region") -> None:
    if log.is_restoring(reader):
        raise Unavailable(
            f"{region} was restored or lost its power, and is taking back its later changes "
            "from other groups. Nothing was done. Try again; `skerry doctor` says whom it awaits.",
            is_restoring=True,
        )


class Gate:
    def __init__(self, homes: Homes, copy: "Copy", deposits: Deposits) -> None:
        self._homes, self._deposits, self._network = homes, deposits, homes.rpc.network
        self._origin = homes.topology.group(homes.group).number
        # Revisions: the latest whose deposit is awaited, and the latest that the trustees have.
        self._awaited = self._stored = 0
        self._has_work, self._has_marked = asyncio.Event(), asyncio.Event()
        deposits.add_directory(
            OwnEntry, Mark, merge=_take_back, salvage=partial(_salvage, homes, copy)
        )
        for kind in (OwnEntry, LogPosition, GroupFormat, Republication):
            homes.watch(kind, lambda _: self._has_work.set())
        homes.watch(Mark, self._note_mark)
        homes.while_leading(self._lead)
        homes.rpc.serve(_CONFIRM, self._confirm, may_read)
        homes.rpc.serve(beside_0_8.SPREAD, self._spread, any_node)
        homes.serve_write(beside_0_8.CONFIRM, lambda tx, _: _undone_to(tx), may_read)
        homes.hold_results(beside_0_8.CONFIRM, self._once_deposited)

    async def _lead(self) -> None:
        """It also looks now and then, as its certificate may have been renewed."""
        runtime, wake = self._homes.runtime, self._has_work
        self._awaited = self._stored = 0
        name = "publish the directory's changes"
        await repeat(runtime, name, self._step, every_s=TIMEOUT_S, wake=wake, retry_s=RETRY_S)

    async def _step(self) -> Next | None:
        homes, local = self._homes, self._homes.local
        is_searching = log.is_restoring(local) and not local.row(Republication, local.restored_at)
        # A leader of 0.8.0 would know nothing of the queue.
        if is_searching or not group_uses(local, V0_9):
            return None
        last = local.last(OwnEntry)
        if last and last.revision > self._awaited:
            self._awaited = last.revision
            self._deposits.when_stored(partial(self._note_stored, last.revision), last.revision)
        if self._confirmed(local) or marks.is_behind(self._network, local, self._origin):
            await homes.write_now(self._publish_some)
            return Next.AGAIN
        return None

    def _note_stored(self, revision: int, failure: SkerryError | None) -> None:
        if failure is None:
            self._stored = max(self._stored, revision)
        elif revision == self._awaited:
            self._awaited = 0
        self._has_work.set()

    def _confirmed(self, reader: Reader) -> list[OwnEntry]:
        """A step of the queue. With no gap before it, it ends a transaction that was confirmed."""
        queue = log.queued(reader, self._origin)
        if log.is_restoring(reader) or (first := next(iter(queue), None)) is None:
            return []
        is_rest = first.sequence == log.position(reader, self._origin).sequence + 1
        stored = max(self._stored, first.revision * is_rest)
        return list(marks.a_step_of(takewhile(lambda row: row.revision <= stored, queue)))

    def _publish_some(self, tx: Transaction) -> None:
        network, origin = self._network, self._origin
        is_level = not marks.is_behind(network, tx, origin) or marks.catch_up(network, tx, origin)
        if is_level and (confirmed := self._confirmed(tx)):
            marks.publish(network, tx, origin, confirmed)

    def _note_mark(self, _changes: object) -> None:
        self._has_marked.set()
        self._has_marked = asyncio.Event()

    async def until_deposited(self, by_all_within_s: float = 0.0) -> None:
        """At the leader: until the trustees have a mark of all that is decided by now."""
        local = self._homes.local
        end = log.end_of(local, self._origin)
        if group_uses(local, V0_9):
            while not (
                (mark := local.get(Mark, self._origin)) and mark.is_whole and mark.through >= end
            ):
                await self._has_marked.wait()
            await self._deposits.until_stored(mark.revision, by_all_within_s)

    async def _confirm(self, peer: Identity, ends_access: bool) -> int | None:
        homes = self._homes
        if not homes.is_leader:
            raise Elsewhere(f"{homes.rpc.name} does not lead its region.", hint=homes.leader)
        undone_to = _undone_to(await homes.sync())
        is_queued = any(islice(log.queued(homes.local, self._origin), 1))
        if peer.role == "operator" and not (is_queued or homes.local.last(Trustees)):
            return undone_to  # A new fleet is set up before any site runs.
        if not group_uses(homes.local, V0_9):
            return None
        with suppress(TimeoutError):
            async with asyncio.timeout(TIMEOUT_S):
                await self.until_deposited(EVERY_TRUSTEE_WITHIN_S * ends_access)
                if ends_access:
                    await beside_0_8.hurry_sites(homes, EVERY_TRUSTEE_WITHIN_S)
                if _undone_to(homes.local) == undone_to:
                    return undone_to
        raise Unavailable(f"The trustees of {homes.group} have yet to store it.")

    async def _spread(self, peer: Identity, _: None) -> None:
        await self._confirm(peer, ends_access=True)

    def _once_deposited(self, then: Then) -> None:
        async def wait() -> None:
            try:
                await self._confirm(self._homes.rpc.identity, ends_access=False)
            except SkerryError as error:
                return then(OutcomeUnknown(error.message))
            then(None)

        self._homes.runtime.spawn(wait(), "confirm a change for 0.8.0")


def _undone_to(reader: Reader) -> int:
    """Every change that the home has made since its latest restore has a later sequence."""
    require_restored(reader)
    republication = reader.get(Republication, reader.restored_at)
    return republication.floor if republication else 0


def _take_back(reader: Reader, found: Found) -> Iterator[Taking]:
    """Only the rows. `taking_back.py` then reads them as it would any source."""

    def note(tx: Transaction) -> None:
        search = tx.get(TakingBack, tx.restored_at) or TakingBack(restored_at=tx.restored_at)
        tx.put(replace(search, has_log=True))

    if any(mark.is_whole for mark in found.records(Mark)):
        yield from newer_wins(OwnEntry, reader, found)
        yield from newer_wins(Mark, reader, found)
        yield note if found.is_latest else None


async def _salvage(homes: Homes, copy: "Copy", found: Found) -> None:
    await run_steps(homes, lambda reader: _take_back(reader, found))
    await marks.take_own(homes, copy)
