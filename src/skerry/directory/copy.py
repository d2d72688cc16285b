"""This group's durable copy of the directory, and what happens when a look-up misses it.

Absence from the copy proves nothing. So a miss first brings the copy level with the record's home,
or fails with Unavailable. So does a record that is there, but hidden or without the wanted part.
The same step makes a change visible at the endpoint that took it.

While the copy is not level with its group's, a look-up is made at a node where it is.
"""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from itertools import filterfalse
from typing import TypeVar

from skerry.directory import endings, lapses, log, sweeping
from skerry.directory.cascades import Cascades
from skerry.directory.log import Cursor, LogBatch, Span
from skerry.directory.nearby import unfenced
from skerry.directory.placement import home_of
from skerry.directory.procedures import (
    ADOPT,
    APPLY,
    CLAIMANT,
    COPY_NOW,
    DROP,
    READ_LOG,
    Address,
    Casualty,
    may_read,
)
from skerry.directory.standing import Standing
from skerry.mapper import (
    Homes,
    Lagging,
    Procedure,
    Reader,
    Transaction,
    decode_record,
    encode_record,
    replace,
)
from skerry.models.directory import DirectoryRecord, Membership, Project, User
from skerry.models.moves import Fence
from skerry.net.rpc import Method
from skerry.net.topology import Group, Identity
from skerry.runtime.errands import deadline_within
from skerry.runtime.errors import Invalid, NotFound, SkerryError, Unavailable

T = TypeVar("T")
R = TypeVar("R", bound=DirectoryRecord)

STEP_TIMEOUT_S = 3.0
CATCH_UP_TIMEOUT_S = 4.0
POLL_S = 0.05
DROPS_AT_ONCE = 100
_BEGUN = Span(b"", b"\0")
"""It holds no record, and only says that the copy has every entry that is as old as the floor."""

_FIND = Method[Address, bytes | None]("directory.find", Address, bytes | None)
_FIND_NAMED = Method[Address, bytes | None]("directory.find_named", Address, bytes | None)


def _in_doubt(home: Group) -> str:
    return (
        f"The answer rests on a change that {home.name} has not confirmed, and that a restore "
        "could undo. Nothing was done. Try again."
    )


class Copy:
    def __init__(self, homes: Homes) -> None:
        self._homes = homes
        self._group = homes.topology.group(homes.group)
        # For each home that is being asked: the round that has not started yet, if any waits.
        self._next_round: dict[str, asyncio.Future[SkerryError | None] | None] = {}
        homes.serve_write(APPLY, self._apply, homes.rpc.own_group)
        homes.serve_write(ADOPT, partial(self._apply, adopts=True), homes.rpc.own_group)
        homes.serve_write(DROP, self._drop, homes.rpc.own_group)
        homes.rpc.serve(COPY_NOW, self._copy_now, may_read)
        self.cascades = Cascades(homes)
        self.standing = Standing(homes)
        self.standing.serve(_FIND, self._find_for)
        self.standing.serve(_FIND_NAMED, self._find_named_for)

    @property
    def local(self) -> Reader:
        """At a region, this also has its own changes that are not confirmed yet."""
        return self._homes.local

    def current(self, record: R | None) -> R | None:
        """A record of `local` as clients must see it. Every read that shows one ends here."""
        return lapses.current(self._homes.topology, self.local, record)

    async def find(self, kind: type[R], *key: str) -> R | None:
        """The record; None only if its home says that there is none."""
        if self.standing.is_level_for_errand():
            return await self._find_here(kind, *key)
        body = await self.standing.ask(_FIND, Address(kind.schema.name, key))
        return None if body is None else decode_record(kind, body)

    async def without_false_404(
        self, kind: type[R], key: log.Key, look: Callable[[], Awaitable[T]]
    ) -> T:
        """If `look` raises NotFound over what this copy has of that record, it runs once more."""
        try:
            return await look()
        except NotFound:
            record = self.local.get(kind, *key)
            # Its home has just answered, or could only undo an ending that it has yet to hear of.
            if record is None or endings.pending(self.local, record):
                raise
        await self._bring_level(key[0])
        return await look()

    async def find_named(self, kind: type[R], name: str) -> R | None:
        if self.standing.is_level_for_errand():
            return await self._find_named_here(kind, name)
        body = await self.standing.ask(_FIND_NAMED, Address(kind.schema.name, (name,)))
        return None if body is None else decode_record(kind, body)

    async def prepare_to_witness(self, peer: Identity, *ids: str) -> None:
        """A region that is level may yet have missed what another told the asker's own group."""
        homes = self._homes
        if self._group.kind == "region" and not homes.rpc.own_group(peer):
            others = {home_of(homes.topology, each).name for each in ids} - {self._group.name}
            for name in sorted(others):
                await self.catch_up(homes.topology.group(name))

    async def _find_for(self, peer: Identity, address: Address) -> bytes | None:
        kind = log.KINDS.get(address.kind)
        if kind is None or len(address.key) != len(kind.schema.primary.fields):
            raise Invalid(f"The directory has no such record as {address.kind[:50]!r}.")
        await self.prepare_to_witness(peer, address.key[0])
        record = await self._find_here(kind, *address.key)
        return None if record is None else encode_record(record)

    async def _find_named_for(self, peer: Identity, address: Address) -> bytes | None:
        kind = log.KINDS.get(address.kind)
        if kind not in (User, Project) or kind is None or len(address.key) != 1:
            raise Invalid("Only a user or a project can be found by its name.")
        if record := await self._find_named_here(kind, *address.key):
            await self.prepare_to_witness(peer, log.key_of(record)[0])
            record = await self._find_named_here(kind, *address.key)
        if record:
            await self._outwait_doubt(kind, *log.key_of(record))
        else:
            await self.await_confirmed(address.key[0])
        return None if record is None else encode_record(record)

    async def _find_here(self, kind: type[R], *key: str) -> R | None:
        await self._outwait_doubt(kind, *key)
        record = self.local.get(kind, *key)
        if record is None:
            await self._bring_level(key[0])
            record = self.local.get(kind, *key)
        return self.current(record)

    async def _outwait_doubt(self, kind: type[R], *key: str) -> None:
        if self._group.kind == "region" and self._is_in_doubt(self.local, kind, key):
            await self.await_confirmed(key[0])

    def _is_in_doubt(self, reader: Reader, kind: type[R], key: log.Key) -> bool:
        origin = self._group.number
        return log.version(reader, origin, kind, key) > log.position(reader, origin).sequence

    async def _bring_level(self, homed_with: str) -> None:
        await self.catch_up(home_of(self._homes.topology, homed_with), about=homed_with)

    async def _find_named_here(self, kind: type[R], name: str) -> R | None:
        if self.named(kind, name) is None:
            await self._bring_holder_level(kind, name)
        return self.current(self.named(kind, name))

    async def _bring_holder_level(self, kind: type[R], name: str) -> None:
        address, home = Address(kind.schema.name, (name,)), home_of(self._homes.topology, name)
        if owner_id := await self._homes.read(home.name, CLAIMANT, address, STEP_TIMEOUT_S):
            await self._bring_level(owner_id)

    async def learn_of_sites(self, *names: str) -> None:
        """Any that the map lacks may have joined a moment ago, and "not found" is never a guess."""
        await asyncio.gather(*map(self._bring_level, filterfalse(self._homes.topology.find, names)))

    async def learn_of_site_number(self, number: int) -> None:
        if self._homes.topology.site_by_number(number) is None:
            await self._bring_holder_level(Membership, f"site number {number}")

    def named(self, kind: type[R], name: str) -> R | None:
        """While a name passes from one home to another, the copy may show it on two records."""
        holders = self.local.query(kind).where(name=name).keep(lambda r: bool(r.unique_name))
        return max(holders, key=lambda record: (record.revision, record.sequence), default=None)

    async def catch_up(self, home: Group, about: str | None = None) -> None:
        """Return once this node has every change that the home acknowledged before the call.

        If the home turns out to have given slots away, that goes for their heirs too. For a
        question `about` one id only its own slot's heir counts, so a dead heir stops no other.
        """
        topology, before = self._homes.topology, self._homes.topology.slots
        asked, due = set[str](), {home.name}

        def counts(slot: int) -> bool:
            return about is None or slot == before.slot_of(about)

        while due:
            for name in sorted(due):
                await self.read_to_the_end(topology.group(name))
            asked |= due
            now = topology.slots
            moved = () if now is before else map(now.home, filter(counts, before.of(home.name)))
            leaving = (to for to, slots in now.leaving(*asked).items() if any(map(counts, slots)))
            heirs = unfenced(self._homes.local, map(topology.group, leaving))
            due = {*moved, *(heir.name for heir in heirs if not heir.retired)} - asked

    async def read_to_the_end(self, home: Group) -> None:
        """Of that one region's log."""
        if home.name not in self._next_round:
            self._homes.runtime.keep(f"catch up with {home.name}", self._run_rounds, home)
        outcome = self._next_round.get(home.name) or asyncio.get_running_loop().create_future()
        self._next_round[home.name] = outcome
        await asyncio.wait([outcome], timeout=CATCH_UP_TIMEOUT_S)
        if not outcome.done() or outcome.result() is not None:
            cause = outcome.result() if outcome.done() else "it did not answer in time."
            raise Unavailable(f"Cannot bring this site's directory level with {home.name}: {cause}")

    async def await_confirmed(self, homed_with: str) -> None:
        """At that record's home, wait until all that it has decided is confirmed."""
        local, clock, origin = self._homes.local, self._homes.runtime.clock, self._group.number
        if home_of(self._homes.topology, homed_with).name == self._group.name:
            end, deadline = log.end_of(local, origin), deadline_within(clock, CATCH_UP_TIMEOUT_S)
            while log.position(local, origin).sequence < end:
                if clock.monotonic() >= deadline:
                    raise Unavailable(_in_doubt(self._group))
                await asyncio.sleep(POLL_S)

    def require_confirmed(self, reader: Reader, kind: type[R], *key: str) -> None:
        """At the record's home, in a read that would show its last change."""
        if self._is_in_doubt(reader, kind, key):
            raise Lagging(_in_doubt(self._group), partial(self.await_confirmed, key[0]))

    async def _copy_now(self, _: Identity, region: str) -> int:
        await self.read_to_the_end(home := self._homes.topology.group(region))
        return log.position(self._homes.local, home.number).settled

    async def catch_up_everywhere(self) -> None:
        """Return once the fleet map has every site that joined before the call."""
        await asyncio.gather(*map(self.catch_up, self._homes.topology.homes()))

    def cursors(self, origins: list[Group], wants_preview: bool = False) -> list[Cursor]:
        local = self._homes.local
        return [
            Cursor.at(local, origin.number, wants_preview) for origin in unfenced(local, origins)
        ]

    async def store(self, batches: list[LogBatch], adopts: bool = False) -> None:
        """Survivors are compared here, as that would take too long for a transaction."""
        pages = [batch for batch in batches if batch.survivors is not None]
        entries = [
            b if b.survivors is None else replace(b, settled=None, survivors=None, span=_BEGUN)
            for b in batches
        ]
        apply = ADOPT if adopts else APPLY
        await self._homes.write(self._group.name, apply, entries, STEP_TIMEOUT_S)
        if pages:
            await self._sweep(pages, apply)
        self._homes.runtime.counts["directory_changes_copied"] += sum(
            len(batch.entries) for batch in batches
        )

    async def _sweep(self, pages: list[LogBatch], apply: Procedure[list[LogBatch], None]) -> None:
        homes, group = self._homes, self._group.name
        local = await homes.sync(STEP_TIMEOUT_S)
        pages = [page for page in pages if not log.has_news(local, page)]
        gone = await sweeping.casualties(homes, pages)
        for first in range(0, len(gone), DROPS_AT_ONCE):
            await homes.write(group, DROP, gone[first : first + DROPS_AT_ONCE], STEP_TIMEOUT_S)
        swept = [replace(p, entries=[], survivors=None) for p in pages]
        await homes.write(group, apply, swept, STEP_TIMEOUT_S)

    async def _run_rounds(self, home: Group) -> None:
        """One read at a time for each home, shared by all who began to wait before it."""
        while (outcome := self._next_round[home.name]) is not None:
            self._next_round[home.name] = None
            try:
                await self._level_with(home)
            except SkerryError as error:
                outcome.set_result(error)
            else:
                outcome.set_result(None)
        del self._next_round[home.name]

    async def _level_with(self, home: Group) -> None:
        homes = self._homes
        homes.runtime.counts["directory_catch_ups"] += 1
        while home.name != self._group.name:
            if not (cursors := self.cursors([home])):
                raise Unavailable("it was declared lost, and another region is taking its place.")
            batches = await homes.read(home.name, READ_LOG, cursors, STEP_TIMEOUT_S)
            if not batches:
                return
            await self.store(batches)
            await homes.sync(STEP_TIMEOUT_S)
            if log.is_level_by(homes.local, batches):
                return
            if self.cursors([home]) == cursors:
                raise Unavailable("it is behind a region that this copy has read from.")
        if log.is_restoring(await homes.sync(STEP_TIMEOUT_S)):
            raise Unavailable("it was restored, and is taking back its later changes.")

    def _apply(self, tx: Transaction, batches: list[LogBatch], adopts: bool = False) -> None:
        is_region = self._group.kind == "region"
        fenced = [] if adopts else [fence.origin for fence in tx.query(Fence)]
        for batch in batches:
            if batch.origin in fenced:
                continue
            is_own = is_region and (adopts or batch.origin == self._group.number)
            log.apply(tx, batch, is_region, is_own, self.cascades.before if is_region else None)

    def _drop(self, tx: Transaction, gone: list[Casualty]) -> None:
        for each in gone:
            name, key = each.address.kind, each.address.key
            record = tx.get(log.KINDS[name], *key) if name in log.KINDS else None
            if record and record.sequence <= each.floor:
                tx.delete(record)
                if entry := log.logged(tx, type(record), key):
                    tx.delete(entry)
                self.cascades.note(tx, type(record), key, record, None, each.floor + 1)
