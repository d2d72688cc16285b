"""The leader's rounds of asking a resource's holders, until each has given its share."""

import asyncio
from collections.abc import AsyncIterable, Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Generic, TypeVar

from skerry.mapper import Homes, Reader, Transaction
from skerry.recovery.resources import Resource
from skerry.runtime.errors import SkerryError

Item = TypeVar("Item")

RETRY_S = 1.0
# Their product must fit among the transactions that a store has in flight.
HOLDERS_AT_ONCE, ITEMS_AT_ONCE = 32, 150


def recover(
    homes: Homes,
    resource: Resource,
    holders: Callable[[Reader], Iterable[str]],
    collect: Callable[[str], AsyncIterable[Sequence[Item]]] | None = None,
    merge: Callable[[Transaction, str, Item], bool | None] | None = None,
    quiet_s: float = 0.0,
    after: Resource | None = None,
) -> None:
    """Have this node recover the resource whenever it leads a group that has gone back.

    `holders` is read afresh in each round. `collect` yields one holder's share in pages, and is
    begun again after any error. So `merge` may see an item twice. It has a transaction for each
    item, and returns True if it needs another. Holders that come by themselves need neither: they
    are awaited for as long as `holders` names them.

    Nobody is asked in the epoch's first `quiet_s`, which outwaits the requests that may still be
    acting on something that the group has forgotten deciding, nor until the resource `after` has
    been recovered.
    """
    homes.while_leading(_Rounds(homes, resource, holders, collect, merge, quiet_s, after).run)


@dataclass(frozen=True)
class _Rounds(Generic[Item]):
    homes: Homes
    resource: Resource
    holders: Callable[[Reader], Iterable[str]]
    collect: Callable[[str], AsyncIterable[Sequence[Item]]] | None
    merge: Callable[[Transaction, str, Item], bool | None] | None
    quiet_s: float
    after: Resource | None

    async def run(self) -> None:
        homes, resource = self.homes, self.resource
        if not homes.local.restored_at:
            return
        state, turns = resource.state(homes.local), asyncio.Semaphore(HOLDERS_AT_ONCE)
        heard = set(state.heard if state else ())

        def note(tx: Transaction) -> None:
            resource.note(tx, self.holders(tx) if resource.is_pending(tx) else (), heard)

        async def hear(holder: str) -> None:
            with suppress(SkerryError):
                async with turns:
                    await self._take_share(holder)
                heard.add(holder)

        if not resource.is_pending(homes.local):
            return
        # With no holder yet, one may still come of such a request.
        if self.quiet_s and not self.after and any(self.holders(homes.local)):
            with suppress(SkerryError):
                await homes.write_now(note)
        await asyncio.sleep(max(0.0, self.quiet_s - homes.replica.unbroken_s))
        while self.after and self.after.is_pending(homes.local):
            await asyncio.sleep(RETRY_S)
        while resource.is_pending(homes.local):
            if self.collect:
                await asyncio.gather(*map(hear, sorted({*self.holders(homes.local)} - heard)))
            with suppress(SkerryError):
                await homes.write_now(note)
            await asyncio.sleep(RETRY_S)

    async def _take_share(self, holder: str) -> None:
        collect, merge = self.collect, self.merge
        assert collect is not None

        async def store(item: Item) -> None:
            assert merge is not None, f"nothing merges {self.resource.name}"
            while await self.homes.write_now(lambda tx: merge(tx, holder, item)):
                pass

        async for page in collect(holder):
            for first in range(0, len(page), ITEMS_AT_ONCE):
                await asyncio.gather(*map(store, page[first : first + ITEMS_AT_ONCE]))
