"""A site's leader gets the addresses that a request lacks: from the region, or else other sites."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from skerry.mapper import Homes, Reader, Transaction
from skerry.mapper.ages import some_of
from skerry.models.plans import Use
from skerry.networks import protocol, shares
from skerry.networks.asking import KEEP_S, PAUSE_S, ask_each
from skerry.networks.blocks import holding, spans
from skerry.networks.protocol import BlockRecall, BlockWant, Full, Lack, Standing
from skerry.runtime import errands
from skerry.runtime.errors import Conflict, SkerryError, Unavailable

# For so long after a search, a launch with a `max_count` makes do with what the site has.
SEARCH_LASTS_MS = 2000
# A search first asks so many of the largest holders, and all of them only if that is not enough.
ASKED_FIRST, DRAWN_FROM = 2, 12
# While every holder is full, the region has nothing new to say.
READINGS_IN_A_ROW = 8

# By their sites.
Readings = dict[str, Full | None]


def none_free(lack: Lack) -> Conflict:
    if lack.address:
        return Conflict(f"The address {lack.address} is in use. Nothing was created.")
    return Conflict(
        f"No more IP addresses available on network {lack.network_id}. Nothing was done."
    )


def was_just_sought(tx: Transaction, project_id: str, network_id: str) -> bool:
    sought_at = shares.share_of(tx, project_id).sought_at.get(network_id, 0)
    return abs(tx.now_ms - sought_at) < SEARCH_LASTS_MS


class Seeker:
    def __init__(
        self,
        homes: Homes,
        exchange: Callable[[str, BlockWant | None], Awaitable[Standing]],
        require_all_known: Callable[[Reader], None],
    ) -> None:
        self._homes, self._exchange, self._require_all_known = homes, exchange, require_all_known
        # Searches that are under way, or whose requests have yet to come back for what was found.
        self._awaited = Counter[Lack]()

    async def gain(self, token: str, project_id: str, lack: Lack, requests: int) -> None:
        homes, key = self._homes, lack.network_id
        is_first = key not in shares.share_of(homes.local, project_id).blocks
        self._awaited[lack] += 1
        try:
            await self._search(token, project_id, lack, requests)
        except (Conflict, Unavailable):
            if not self.has_least(project_id, lack):
                raise
            await homes.write_now(partial(_note_search, project_id, key))
        finally:
            if is_first:
                homes.runtime.keep("await a first port", self._leave_if_unused, project_id, key)
            keep_s = KEEP_S if self.has_least(project_id, lack) else 0
            homes.runtime.spawn(self._keep_for(keep_s, lack), "keep new addresses")

    async def give(self, asked: BlockRecall) -> Full | None:
        homes, project_id, lack = self._homes, asked.project_id, asked.heir.lack
        share = await homes.write_now(lambda tx: shares.join(tx, project_id, for_ports=True))
        knows_all = (
            shares.is_confirmed(homes.local, share) and share.blocks_version >= asked.version
        )
        is_level = share.confirmed >= share.turn and share.blocks_version == asked.version
        if not (knows_all and (is_level or self._at_hand(project_id, lack))):
            await self._exchange(project_id, None)
        if self._at_hand(project_id, lack) and self._is_awaited(project_id, lack):
            return None
        if full := await homes.write_now(partial(self._give_back, project_id, asked.heir)):
            return full
        await self._exchange(project_id, asked.heir)
        return None

    async def _search(self, token: str, project_id: str, lack: Lack, requests: int) -> None:
        """None is free only if every holder was full before and after a moment when this site was.

        For one address, a single sight of its port is enough.
        """
        homes, now = self._homes, self._homes.runtime.clock.monotonic
        seen, silent = Readings(), set[str]()
        ends_at, is_wide = now() + errands.TIMEOUT_S, False
        # It tries once to get enough for all who wait, and then makes do with enough for one.
        while not self._is_met(project_id, lack, 1 if lack.address or is_wide else requests):
            count = (1 if lack.address else lack.most * requests) - self._at_hand(project_id, lack)
            version = shares.share_of(homes.local, project_id).blocks_version
            want = partial(BlockWant, token, lack, max(count, 1), homes.site)
            standing = await self._exchange(project_id, want(version))
            if self._is_met(project_id, lack):
                return
            known = dict(standing.holders).get(lack)
            holders = {s: v for s, v in (known or {}).items() if s != homes.site}
            if now() > ends_at:
                raise _may_be_held(lack, [homes.site, *holders])
            if known is None:
                continue
            sites = [s for s in holders if s not in silent]
            heir = want(standing.join.blocks_version)
            chosen = sites if is_wide else self._some_of(sites)
            asked = {site: BlockRecall(project_id, holders[site], heir) for site in chosen}
            # The less time between two readings, the less likely that a port goes meanwhile.
            for repeats in range(READINGS_IN_A_ROW):
                is_level = shares.share_of(homes.local, project_id).blocks == standing.join.blocks
                before, (seen, unheard) = seen, await ask_each(homes, protocol.RECALL_BLOCKS, asked)
                silent.update(unheard)
                full = {s for s in _full_in(seen, holders) if seen[s] == before.get(s)}
                is_taken = lack.address and any(f and f.newest_port_id for f in seen.values())
                if is_taken or (is_level and full == holders.keys()):
                    if repeats:  # The network may have gained a subnet since the region answered.
                        await self._exchange(project_id, heir)
                    raise none_free(lack)
                are_full = is_level and _full_in(seen, holders) == holders.keys()
                if not are_full or self._is_met(project_id, lack):
                    break
            if is_level and full | silent >= holders.keys():
                raise _may_be_held(lack, sorted(silent))
            if is_wide and None in seen.values():
                await asyncio.sleep(PAUSE_S * homes.runtime.random.random())
            is_wide = True

    def _some_of(self, sites: list[str]) -> list[str]:
        largest = sites[:DRAWN_FROM]
        return self._homes.runtime.random.sample(largest, min(ASKED_FIRST, len(largest)))

    def _is_met(self, project_id: str, lack: Lack, requests: int = 1) -> bool:
        """Also if its network or subnets have gone, which the request will then be told."""
        local, key = self._homes.local, lack.network_id
        share, plan = shares.share_of(local, project_id), shares.copy_of(local, project_id)
        if plan is None or not shares.is_confirmed(local, share, for_ports=True):
            return False
        if key not in share.blocks:
            return key not in plan.items
        return not plan.subnets_of(key) or self._at_hand(project_id, lack) >= lack.most * requests

    def has_least(self, project_id: str, lack: Lack) -> bool:
        return self._at_hand(project_id, lack) >= max(lack.least, 1)

    def _is_awaited(self, project_id: str, lack: Lack) -> bool:
        """Requests here come first, as an address on its way to another site serves nobody.

        But they keep nothing that is too little for them, and give way to one that has no choice.
        """
        return any(
            own.network_id == lack.network_id
            and lack.address in ("", own.address)
            and self.has_least(project_id, own)
            for own in self._awaited
        )

    def _at_hand(self, project_id: str, lack: Lack) -> int:
        local = self._homes.local
        if (plan := shares.copy_of(local, project_id)) is None:
            return 0
        held = holding.held_for(shares.share_of(local, project_id), plan, lack)
        return holding.count_idle(local, lack.network_id, held)

    def _give_back(self, project_id: str, heir: BlockWant, tx: Transaction) -> Full | None:
        """Half of what is idle, so that the next site need not ask, or more if that is wanted."""
        self._require_all_known(tx)
        share, key = shares.share_of(tx, project_id), heir.lack.network_id
        held = holding.held_for(share, shares.confirmed_copy(tx, project_id), heir.lack)
        if idle := spans.joined(holding.idle_runs(tx, key, held)):
            given = spans.some(idle, max(heir.count, spans.size(idle) // 2))
            left = spans.without(share.blocks[key], given)
            holding.keep_only(tx, project_id, share.blocks | {key: left})
        if idle or share.confirmed < share.turn:
            return None
        return Full(share.blocks_version, holding.newest_port(tx, project_id, key, held))

    async def _keep_for(self, keep_s: float, lack: Lack) -> None:
        await asyncio.sleep(keep_s)
        self._awaited -= Counter([lack])

    async def _leave_if_unused(self, project_id: str, network_id: str) -> None:
        """The request for which the site joined the network may yet be refused."""

        def leave(tx: Transaction) -> None:
            self._require_all_known(tx)
            blocks = dict(shares.share_of(tx, project_id).blocks)
            hints = shares.names_in(tx, project_id).networks.get(network_id, ())
            use = tx.query(Use).where(project_id=project_id, item_id=network_id).first()
            if not (use or self._homes.site in hints or blocks.pop(network_id, None) is None):
                holding.keep_only(tx, project_id, blocks)

        await asyncio.sleep(errands.TIMEOUT_S)
        with suppress(SkerryError):
            await self._homes.write_now(leave)


def _full_in(seen: Readings, holders: dict[str, int]) -> set[str]:
    return {site for site, full in seen.items() if full and full.version == holders[site]}


def _may_be_held(lack: Lack, sites: list[str]) -> Unavailable:
    return Unavailable(
        f"Cannot tell if {lack.address or 'an address'} is free, as {some_of(sites)} may hold it. "
        "Nothing was done."
    )


def _note_search(project_id: str, network_id: str, tx: Transaction) -> None:
    share = shares.share_of(tx, project_id)
    kept = {key: at for key, at in share.sought_at.items() if key in share.blocks}
    tx.put(share, sought_at=kept | {network_id: tx.now_ms})
