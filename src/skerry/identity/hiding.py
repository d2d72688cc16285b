"""A region hides its admins' chosen passwords from the sites, and opens everybody else's.

`directory/password_rules.py` says how. Regions exchange their keys, so that any of them can check
such a password. The keys are in no log, and at no site.
"""

import asyncio
from contextlib import suppress
from functools import partial
from typing import Any

from skerry.directory import log, password_rules
from skerry.directory.editor import Editor
from skerry.directory.nearby import LOOK_TIMEOUT_S, few_regions, first_answer
from skerry.directory.placement import home_of
from skerry.mapper import Homes, Procedure, RecordChange, Transaction, replace
from skerry.mapper.large_tables import LocalIndex, resumable
from skerry.models.directory import ApplicationCredential, Grant, SaltKey, SecretHash, Tick, User
from skerry.models.formats import V0_9, fleet_uses
from skerry.net.rpc import regions
from skerry.recovery import tenure
from skerry.runtime.errors import NotFound, SkerryError, Unavailable
from skerry.runtime.repeating import repeat

USERS_AT_ONCE = 16

_EXCHANGE = Procedure[list[SaltKey], list[SaltKey]](
    "identity.exchange_salt_keys", list[SaltKey], list[SaltKey]
)


def _take_keys(tx: Transaction, keys: list[SaltKey]) -> list[SaltKey]:
    for key in keys:
        if not tx.row(SaltKey, key.id):
            tx.put(key)
    return tx.query(SaltKey).all()


class Hiding:
    def __init__(self, homes: Homes, editor: Editor) -> None:
        self._homes, self._editor = homes, editor
        self._trusts = LocalIndex(homes, ApplicationCredential, lambda c: c.trustee_id or None)
        # The users to look at. None for all of them.
        self._due: set[str] | None = None
        # For each key that this region lacks, a user whose password it hides.
        self._lacked: dict[str, str] = {}
        self._has_work, self._lacks_a_key, self._has_ticked = (asyncio.Event() for _ in range(3))
        homes.serve_write(_EXCHANGE, _take_keys, regions)
        homes.watch(User, partial(self._note, "id"))
        homes.watch(Grant, partial(self._note, "user_id"))
        homes.watch(ApplicationCredential, partial(self._note, "trustee_id"))
        homes.watch(Tick, lambda _: self._has_ticked.set())
        homes.while_leading(tenure.after_each_move(homes, self._lead))

    async def opened(self, user: User) -> SecretHash | None:
        """Its password, as it can be checked."""
        homes, stored = self._homes, user.password
        if stored is None:
            return None
        if not (found := password_rules.opened(homes.local, stored)):
            with suppress(SkerryError):
                await self._fetch_key(stored.hidden_by, user.id)
        if not (found := found or password_rules.opened(homes.local, stored)):
            raise Unavailable(f"{homes.group} lacks the key to this user's password.")
        return found

    def _note(self, field: str, changes: list[RecordChange[Any]] | None) -> None:
        if changes is None or not self._homes.is_leader:
            self._due = None
        elif self._due is not None:
            records = (change.after or change.before for change in changes)
            self._due.update(filter(None, (getattr(record, field) for record in records)))
        self._has_work.set()

    async def _lead(self) -> None:
        """A node of 0.8.0 would take a hidden salt for the true one."""
        homes, runtime = self._homes, self._homes.runtime
        while not fleet_uses(homes.local, V0_9):
            self._has_ticked.clear()
            await self._has_ticked.wait()
        if not homes.local.query(SaltKey).first():
            key = SaltKey(id=runtime.secret_bytes(8).hex(), secret=runtime.secret_bytes(32))
            await homes.write_now(partial(_take_keys, keys=[key]))
        self._due = None
        await asyncio.gather(
            repeat(runtime, "share the keys to hidden passwords", self._share),
            repeat(runtime, "hide admins' passwords", self._settle_due, wake=self._has_work),
            repeat(runtime, "fetch keys to passwords", self._fetch_lacked, wake=self._lacks_a_key),
        )

    async def _share(self) -> None:
        """With one other region, so that no key is lost with this one."""
        if others := few_regions(self._homes):
            await first_answer([partial(self._exchange, each) for each in others], LOOK_TIMEOUT_S)

    async def _exchange(self, region: str, wanted: str = "") -> None:
        homes, own = self._homes, self._homes.local.query(SaltKey).all()
        theirs = await homes.write(region, _EXCHANGE, own, LOOK_TIMEOUT_S)
        if new := [key for key in theirs if not homes.local.row(SaltKey, key.id)]:
            await homes.write(homes.group, _EXCHANGE, new, LOOK_TIMEOUT_S)
            await homes.sync(LOOK_TIMEOUT_S)
        if wanted and not homes.local.row(SaltKey, wanted):
            raise Unavailable(f"{region} lacks that key too.")

    async def _fetch_key(self, key_id: str, user_id: str) -> None:
        homes = self._homes
        asked = dict.fromkeys([home_of(homes.topology, user_id).name, *few_regions(homes)])
        others = (region for region in asked if region != homes.group)
        await first_answer([partial(self._exchange, r, key_id) for r in others], LOOK_TIMEOUT_S)

    async def _fetch_lacked(self) -> None:
        for key_id, user_id in list(self._lacked.items()):
            user = self._homes.local.get(User, user_id)
            if (
                user
                and user.password
                and not password_rules.opened(self._homes.local, user.password)
            ):
                with suppress(SkerryError):
                    await self._fetch_key(key_id, user_id)
                if not self._homes.local.row(SaltKey, key_id):
                    continue
            del self._lacked[key_id]
            self._due = None
            self._has_work.set()
        if self._lacked:
            raise Unavailable("No region in reach has the key to some user's password.")

    async def _settle_due(self) -> None:
        homes = self._homes
        if log.is_restoring(homes.local):
            raise Unavailable("Its copy may lack a user's roles.")
        due, self._due = self._due, set()
        if due is None:
            users = resumable(homes.local.query(User))
        else:
            users = filter(None, (homes.local.get(User, each) for each in sorted(due)))
        own = await homes.runtime.long_work.collect("passwords", map(self._if_homed_here, users))
        failure = None
        for first in range(0, len(own), USERS_AT_ONCE):
            some = own[first : first + USERS_AT_ONCE]
            ends = await asyncio.gather(*map(self._settle, some))
            failure = failure or next(filter(None, ends), None)
        if failure:
            raise failure

    def _if_homed_here(self, user: User) -> str | None:
        homes, stored = self._homes, user.password
        if stored is None or stored.is_random:
            return None
        if stored.hidden_by and not homes.local.row(SaltKey, stored.hidden_by):
            self._lacked[stored.hidden_by] = user.id
            self._lacks_a_key.set()
        return user.id if home_of(homes.topology, user.id).name == homes.group else None

    async def _settle(self, user_id: str) -> SkerryError | None:
        local = self._homes.local
        roles = {trust.role for trust in await self._trusts.find(user_id)}

        def settled(user: User) -> User:
            held = roles.union(*(g.roles for g in local.query(Grant).where(user_id=user_id)))
            if not (stored := user.password) or stored.is_random or not held:
                return user
            if "admin" in held:
                return replace(user, password=password_rules.hidden(local, stored))
            return replace(user, password=password_rules.opened(local, stored) or stored)

        try:
            if (user := local.get(User, user_id)) and settled(user) != user:
                await self._editor.update(None, User, (user_id,), settled)
        except NotFound:
            pass
        except SkerryError as error:
            if self._due is not None:
                self._due.add(user_id)
            return error
        return None
