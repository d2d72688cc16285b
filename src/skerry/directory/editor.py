"""Changing a directory record from any node, or from an operator's machine.

A change is worked out here from one version of the record, and its home accepts it only if that is
still the version. `home.py` explains how a unique name is claimed and challenged.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from functools import partial
from typing import TYPE_CHECKING, TypeVar
from weakref import WeakValueDictionary

from skerry.directory import endings, pacing
from skerry.directory.gate import await_confirmation
from skerry.directory.log import Key, key_of, position
from skerry.directory.placement import home_of
from skerry.directory.procedures import (
    CHALLENGE,
    CHANGE,
    CLAIM,
    CLAIMANT,
    FETCH,
    Address,
    Change,
    Claim,
    Holder,
)
from skerry.mapper import Homes, decode_record, encode_record, replace
from skerry.models.directory import DirectoryRecord, Membership, Revocation
from skerry.models.endings import Ending
from skerry.net.slots import Slots
from skerry.net.topology import Group
from skerry.runtime.errands import deadline_within
from skerry.runtime.errors import (
    Conflict,
    NotFound,
    OutcomeUnknown,
    Overloaded,
    SkerryError,
    Unauthenticated,
    Unavailable,
)

if TYPE_CHECKING:
    from skerry.directory.copy import Copy

R = TypeVar("R", bound=DirectoryRecord)
T = TypeVar("T")

LAST_ATTEMPT_S = 2.0
"""With less time left, an edit that has had to wait is refused, as it could only end in doubt."""
RIVALS_TURN_S = 0.5
_MAY_END_ACCESS = (*endings.KINDS, Revocation, Ending)


class Editor:
    """`token` is the user's; None relies on this process's own certificate."""

    def __init__(self, homes: Homes, copy: "Copy | None" = None) -> None:
        self._homes, self._copy = homes, copy
        self._turns: WeakValueDictionary[Address, asyncio.Lock] = WeakValueDictionary()

    async def create(self, token: str | None, record: R) -> R:
        """Add a record, or raise Conflict."""
        kind, key = type(record), key_of(record)
        if record.unique_name is None or self._home(record.unique_name) is self._home(key[0]):
            confirm = self.before_change(kind, key, only_adds=kind not in (Revocation, Ending))
            attempt = partial(self._commit, token, kind, key, None, record, None)
            created = await self.refusing_once_copied(kind, key, attempt)
            await confirm(partial(_is_same, created))
        else:
            created = await self.edit(token, kind, key, lambda old: _only_new(old, record))
        assert created is not None
        return created

    async def create_or_edit(
        self, token: str | None, first: R, change: Callable[[R | None], R]
    ) -> None:
        """For a record with no unique name that is usually new, which saves reading it."""
        kind, key = type(first), key_of(first)
        confirm = self.before_change(kind, key, only_adds=True)
        try:
            created = await self._commit(token, kind, key, None, first, None)
        except (Conflict, Unauthenticated):
            await self.edit(token, kind, key, change)
        else:
            await confirm(partial(_is_same, created))

    async def update(
        self,
        token: str | None,
        kind: type[R],
        key: Key,
        change: Callable[[R], R],
    ) -> R:
        # Both the old record and the new cross the WAN, however little changes.
        known = self._copy and self._homes.local.row(kind, *key)
        await pacing.await_turn(self._homes, kind, len(known or b""))
        updated = await self.edit(token, kind, key, lambda old: change(_present(old, kind, key)))
        assert updated is not None
        return updated

    async def delete(
        self,
        token: str | None,
        kind: type[R],
        key: Key,
        check: Callable[[R], object] = lambda record: None,
    ) -> None:
        def remove(old: R | None) -> None:
            check(_present(old, kind, key))

        await self.edit(token, kind, key, remove)

    async def edit(
        self,
        token: str | None,
        kind: type[R],
        key: Key,
        change: Callable[[R | None], R | None],
    ) -> R | None:
        """Apply `change`, which may run several times, to the record as its home has it."""
        confirm = self.before_change(kind, key)
        attempt = partial(self._edit_in_turn, token, kind, key, change)
        stored = await self.refusing_once_copied(kind, key, attempt)
        await confirm(partial(_is_same, stored))
        return stored

    @asynccontextmanager
    async def turn(self, kind: type[R], key: Key) -> AsyncIterator[float]:
        """This process changes a record for one request at a time. Gives the last time to begin."""
        runtime = self._homes.runtime
        begin_by = deadline_within(runtime.clock) - LAST_ATTEMPT_S
        turn = self._turns.setdefault(Address(kind.schema.name, key), asyncio.Lock())
        must_queue = turn.locked()
        try:
            async with asyncio.timeout(begin_by - runtime.clock.monotonic()):
                await turn.acquire()
        except TimeoutError:
            raise _contended(kind) from None
        try:
            if must_queue:
                await runtime.charges.give_way()
            yield begin_by
        finally:
            turn.release()

    async def _edit_in_turn(
        self, token: str | None, kind: type[R], key: Key, change: Callable[[R | None], R | None]
    ) -> R | None:
        """Only other processes' edits can race with it.

        A loser is sent the new version, and so is back a round trip before the winner's next edit.
        """
        async with self.turn(kind, key) as begin_by:
            before, version = await self.fetch(kind, key)
            while True:
                try:
                    after = change(before)
                    return await self._commit(token, kind, key, before, after, version)
                except Conflict as conflict:
                    if "stale" not in conflict.details:
                        raise
                    found = conflict.details.get("found")
                if self._homes.runtime.clock.monotonic() > begin_by:
                    raise _contended(kind)
                before, version = _read(kind, *found) if found else await self.fetch(kind, key)

    async def fetch(self, kind: type[R], key: Key) -> tuple[R | None, int]:
        address = Address(kind.schema.name, key)
        stored = await self._homes.read(self._home(key[0]).name, FETCH, address)
        return _read(kind, stored.body, stored.version)

    async def fetch_named(self, kind: type[R], name: str) -> R | None:
        address = Address(kind.schema.name, (name,))
        owner_id = await self._homes.read(self._home(name).name, CLAIMANT, address)
        record = None if owner_id is None else (await self.fetch(kind, (owner_id,)))[0]
        return record if record is not None and record.unique_name == name else None

    def before_change(
        self, kind: type[R], key: Key, only_adds: bool = False
    ) -> Callable[[Callable[[R | None], bool]], Awaitable[None]]:
        """Returns what to call once the home has stored it, with a test for the changed record.

        That waits until this node shows the change, and a restore would find it. The operator's
        changes of the map wait for nobody, as they may be what the trustees need.
        """
        home, before = self._home(key[0]), self._known_of(key[0])
        ends_access = kind in _MAY_END_ACCESS and not only_adds

        async def confirm(shows_it: Callable[[R | None], bool]) -> None:
            since, is_lost = before, False
            try:
                # A change that has outlived a restore or a move is confirmed afresh.
                while not (is_lost or await self._is_copied(kind, key[0], *since, ends_access)):
                    since = self._known_of(key[0])
                    is_lost = not shows_it((await self.fetch(kind, key))[0])
            except OutcomeUnknown:
                raise
            except SkerryError as error:
                raise OutcomeUnknown(
                    f"{home.name} has stored the change, but cannot confirm it: {error}"
                ) from None
            if is_lost:
                raise OutcomeUnknown(
                    f"{home.name} stored the change, but was restored, and may have lost it. "
                    "Make it again."
                )

        return confirm

    def before_refusal(self, kind: type[R], key: Key) -> Callable[[SkerryError], Awaitable[bool]]:
        """Returns what to call before saying that a record exists or is gone, or access has ended.

        To a caller who repeats a change that got 504, that says that it has succeeded. So it waits
        as the change did, for the home of the key or of the refusal's `homed_with`. It gives False
        if that home was restored meanwhile, and the question must then be put again.
        """
        known, slots = self._positions(self._homes.topology.regions()), self._homes.topology.slots

        async def stands(refusal: SkerryError) -> bool:
            home = self._home(homed_with := refusal.details.get("homed_with", key[0]))
            try:
                return await self._is_copied(
                    kind, homed_with, known, slots, kind in _MAY_END_ACCESS
                )
            except SkerryError:
                raise Unavailable(
                    f"{refusal} But this site cannot tell that a restore of {home.name} would find "
                    "that. Nothing was done. Try again."
                ) from None

        return stands

    async def refusing_once_copied(
        self, kind: type[R], key: Key, attempt: Callable[[], Awaitable[T]]
    ) -> T:
        while True:
            stands = self.before_refusal(kind, key)
            try:
                return await attempt()
            except (Conflict, NotFound, Unauthenticated) as refusal:
                if await stands(refusal):
                    raise

    def _known_of(self, homed_with: str) -> tuple[dict[str, int], Slots]:
        return self._positions([self._home(homed_with)]), self._homes.topology.slots

    def _positions(self, homes: list[Group]) -> dict[str, int]:
        if self._copy is None:
            return {}
        return {home.name: position(self._homes.local, home.number).sequence for home in homes}

    async def _is_copied(
        self, kind: type[R], homed_with: str, known: dict[str, int], slots: Slots, ends_access: bool
    ) -> bool:
        """Waits for the trustees. False if the home was restored or has changed since those."""
        topology, slot = self._homes.topology, slots.slot_of(homed_with)
        while True:
            term = topology.slots.term(slot)
            is_copied = await self._is_copied_from(kind, homed_with, known, ends_access)
            if topology.slots.term(slot) == term:
                return is_copied and term == slots.term(slot)

    async def _is_copied_from(
        self, kind: type[R], homed_with: str, known: dict[str, int], ends_access: bool
    ) -> bool:
        home = self._home(homed_with)
        if self._copy is None:
            if self._homes.rpc.identity.role == "operator" and kind is not Membership:
                await await_confirmation(self._homes, home.name)
            return True
        undone_to = await await_confirmation(self._homes, home.name, ends_access)
        if kind is Ending:  # It never changes, so its slot's heir has nothing to add.
            await self._copy.read_to_the_end(home)
        else:
            await self._copy.catch_up(home, about=homed_with)
        return undone_to < max(known.get(home.name, 0), 1)

    async def _commit(
        self,
        token: str | None,
        kind: type[R],
        key: Key,
        before: R | None,
        after: R | None,
        basis: int | None,
    ) -> R | None:
        homes, label = self._homes, kind.schema.name
        body = None if after is None else encode_record(after)
        had = len(encode_record(before)) if before else 0
        await pacing.await_turn(homes, kind, len(body or b"") - had)
        name = None if after is None else after.unique_name
        is_renamed = name is not None and (before is None or before.unique_name != name)
        if name is not None and is_renamed:
            await self._require_no_known_holder(token, kind, key, name)

        async def attempt(lapsed: Holder | None, name_home: str | None = None) -> bytes | None:
            """`name_home` is where the record's home says that the name has moved to."""
            is_first, home = name_home is None, self._home(key[0]).name
            name_home = name_home or self._home(name or key[0]).name
            if name is not None and is_renamed and not (is_first and name_home == home):
                claim = Claim(token, label, name, Holder(key[0], basis or 0), lapsed)
                with _harmless():
                    await homes.write(name_home, CLAIM, claim)
            else:
                name_home = ""
            change = Change(token, Address(label, key), body, basis, lapsed, name_home=name_home)
            try:
                return await homes.write(home, CHANGE, change)
            except Unavailable as refusal:
                if not (is_first and "name_home" in refusal.details):
                    raise
                return await attempt(lapsed, refusal.details["name_home"])

        lapsed, begin_by = None, deadline_within(homes.runtime.clock) - LAST_ATTEMPT_S
        while True:
            try:
                stored = await attempt(lapsed)
                return None if stored is None else decode_record(kind, stored)
            except Conflict as conflict:
                if name is None or "holder" not in conflict.details:
                    raise
                rival = Holder(*conflict.details["holder"])
            if lapsed:
                # This rival is under way. It may yet fail, so its claim is no ground for a 409.
                await asyncio.sleep(RIVALS_TURN_S * homes.runtime.random.uniform(1, 2))
                if homes.runtime.clock.monotonic() > begin_by:
                    raise _contended(kind)
            await self._challenge(kind, Claim(token, label, name, rival))
            lapsed = rival

    async def _challenge(self, kind: type[R], rival: Claim) -> None:
        """Raises Conflict if its owner has the name, and has not been deleted by an ending."""
        homes, key = self._homes, (rival.holder.owner_id,)
        with _harmless():
            try:
                await homes.write(self._home(key[0]).name, CHALLENGE, rival)
            except Conflict as taken:
                is_known = homes.rpc.identity.role != "operator"
                if not (
                    taken.details.get("is_deleted")
                    or (is_known and endings.is_deleted(homes.local, kind, key))
                ):
                    raise
                with suppress(NotFound):
                    await self._edit_in_turn(rival.token, kind, key, lambda _: None)

    async def _require_no_known_holder(
        self, token: str | None, kind: type[R], key: Key, name: str
    ) -> None:
        """A restore can make a name's home forget the claim of another region's record."""
        if self._homes.rpc.identity.role == "operator":
            return
        for known in self._homes.local.query(kind).where(name=name).all():
            its_key = key_of(known)
            is_abroad = self._home(its_key[0]) is not self._home(name)
            if is_abroad and its_key != key and known.unique_name == name:
                holder = Holder(its_key[0], 0)
                await self._challenge(kind, Claim(token, kind.schema.name, name, holder))

    def _home(self, id_or_name: str) -> Group:
        return home_of(self._homes.topology, id_or_name)


def not_found(kind: type[DirectoryRecord], identifier: str) -> NotFound:
    noun = kind.schema.name.replace("_", " ").capitalize()
    return NotFound(f"{noun} {identifier[:255]} could not be found.")


def name_taken(kind: type[DirectoryRecord], name: str, owner_id: str, is_deleted: bool) -> Conflict:
    message = f"A {kind.schema.name} with the name {name!r} already exists."
    return Conflict(message, homed_with=owner_id, is_deleted=is_deleted)


def _read(kind: type[R], body: bytes | None, version: int) -> tuple[R | None, int]:
    return None if body is None else decode_record(kind, body), version


def _is_same(one: DirectoryRecord | None, other: DirectoryRecord | None) -> bool:
    """But for what a restore changes."""
    if one is None or other is None:
        return one is other
    kept = {"revision", "sequence", "restored_at", "number"}.intersection(one.schema.fields)
    return one == replace(other, **{name: getattr(one, name) for name in kept})


def _contended(kind: type[DirectoryRecord]) -> Overloaded:
    noun = kind.schema.name.replace("_", " ")
    return Overloaded(
        f"Other changes to that {noun} took all the time. Nothing was done. Try again."
    )


@contextmanager
def _harmless() -> Iterator[None]:
    """A claim or a challenge that lands late changes nothing that a user can see."""
    try:
        yield
    except OutcomeUnknown as error:
        raise Unavailable(f"Cannot settle the name, so nothing was changed: {error}") from None


def _present(record: R | None, kind: type[R], key: Key) -> R:
    if record is None:
        raise not_found(kind, key[-1])
    return record


def _only_new(old: R | None, new: R) -> R:
    if old is not None:
        raise Conflict(f"The {new.schema.name} {key_of(new)[-1]!r} already exists.", exists=True)
    return new
