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
from skerry.networks.protocol import BlockRecall, BlockWant, Lack, Standing
from skerry.runtime import errands
from skerry.runtime.errors import Conflict, SkerryError, Unavailable

# For so long after a search, a launch with a `max_count` makes do with what the site has.
SEARCH_LASTS_MS = 2000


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
        # By network: searches whose requests have yet to come back for what was found.
        self._awaited = Counter[str]()

    async def gain(self, token: str, project_id: str, lack: Lack, requests: int) -> None:
        homes, key = self._homes, lack.network_id
        is_first = key not in shares.share_of(homes.local, project_id).blocks
        try:
            await self._search(token, project_id, lack, requests)
        except (Conflict, Unavailable):
            if self._at_hand(project_id, lack) < max(lack.least, 1):
                raise
            await homes.write_now(partial(_note_search, project_id, key))
        finally:
            if is_first:
                homes.runtime.spawn(self._leave_if_unused(project_id, key), "await a first port")
        self._awaited[key] += 1
        homes.runtime.spawn(self._keep_awhile(key), "keep new addresses")

    async def give(self, asked: BlockRecall) -> bool:
        """Whether the site had any that are idle."""
        homes, project_id, lack = self._homes, asked.project_id, asked.heir.lack
        share = await homes.write_now(lambda tx: shares.join(tx, project_id, for_ports=True))
        is_sure = shares.is_confirmed(homes.local, share) and share.confirmed >= share.turn
        if not is_sure or share.blocks_version != asked.version:
            await self._exchange(project_id, None)
        if lack.network_id in self._awaited:
            return True
        if had_any := await homes.write_now(partial(self._give_back, project_id, asked.heir)):
            await self._exchange(project_id, asked.heir)
        return had_any

    async def _search(self, token: str, project_id: str, lack: Lack, requests: int) -> None:
        """None is free only if no holder had any, and no block moved while they were asked."""
        homes, now = self._homes, self._homes.runtime.clock.monotonic
        in_vain, silent, ends_at = None, list[str](), now() + errands.TIMEOUT_S
        while not self._is_met(project_id, lack):
            count = (1 if lack.address else lack.most * requests) - self._at_hand(project_id, lack)
            version = shares.share_of(homes.local, project_id).blocks_version
            want = partial(BlockWant, token, lack, count, homes.site)
            standing = await self._exchange(project_id, want(version))
            if self._is_met(project_id, lack):
                return
            holders, heir = standing.holders, want(standing.join.blocks_version)
            asked = {s: BlockRecall(project_id, v, heir) for s, v in (holders or {}).items()}
            asked.pop(homes.site, None)
            if (holders and silent) or now() > ends_at:
                raise Unavailable(
                    f"Cannot tell if {lack.address or 'an address'} is free, as "
                    f"{some_of(silent or [homes.site, *asked])} may hold it. Nothing was done."
                )
            is_level = shares.share_of(homes.local, project_id).blocks == standing.join.blocks
            if holders is not None and is_level and (holders == in_vain or not asked):
                raise none_free(lack)
            had_any, silent = await ask_each(homes, protocol.RECALL_BLOCKS, asked)
            in_vain = None if any(had_any.values()) else holders
            if asked and not in_vain:
                await asyncio.sleep(PAUSE_S * homes.runtime.random.random())

    def _is_met(self, project_id: str, lack: Lack) -> bool:
        """Also if its network or subnets have gone, which the request will then be told."""
        local, key = self._homes.local, lack.network_id
        share, plan = shares.share_of(local, project_id), shares.copy_of(local, project_id)
        if plan is None or not shares.is_confirmed(local, share, for_ports=True):
            return False
        if key not in share.blocks:
            return key not in plan.items
        return not plan.subnets_of(key) or self._at_hand(project_id, lack) >= lack.most

    def _at_hand(self, project_id: str, lack: Lack) -> int:
        local = self._homes.local
        if (plan := shares.copy_of(local, project_id)) is None:
            return 0
        held = holding.held_for(shares.share_of(local, project_id), plan, lack)
        return holding.count_idle(local, lack.network_id, held)

    def _give_back(self, project_id: str, heir: BlockWant, tx: Transaction) -> bool:
        """Half of what is idle, so that the next site need not ask, or more if that is wanted."""
        self._require_all_known(tx)
        share, key = shares.share_of(tx, project_id), heir.lack.network_id
        held = holding.held_for(share, shares.confirmed_copy(tx, project_id), heir.lack)
        if idle := spans.joined(holding.idle_runs(tx, key, held)):
            given = spans.some(idle, max(heir.count, spans.size(idle) // 2))
            left = spans.without(share.blocks[key], given)
            holding.keep_only(tx, project_id, share.blocks | {key: left})
        return bool(idle) or share.confirmed < share.turn

    async def _keep_awhile(self, network_id: str) -> None:
        await asyncio.sleep(KEEP_S)
        self._awaited -= Counter([network_id])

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


def _note_search(project_id: str, network_id: str, tx: Transaction) -> None:
    share = shares.share_of(tx, project_id)
    kept = {key: at for key, at in share.sought_at.items() if key in share.blocks}
    tx.put(share, sought_at=kept | {network_id: tx.now_ms})
