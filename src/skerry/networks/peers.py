"""A site's map of the addresses that its peers hold on the networks that its ports can reach.

It says whom to ask for a far port, and which sites may ask. Only the project's region can give one.
A site reads it now and then, so that a first packet seldom needs the region, and at once when it
proves wrong (journal/design/far-ports-on-demand.md).
"""

import asyncio
import hashlib
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from functools import partial

import msgspec

from skerry.directory import project_region
from skerry.mapper import Homes, Reader, RecordChange, Transaction
from skerry.mapper.large_tables import resumable
from skerry.models.far_ports import EVERY_HOST, BlockMap, FarPage, FarSite, Tie
from skerry.models.plans import Blocks, Join, Plan, Share
from skerry.models.usage import has_lost_nothing_since
from skerry.networks import protocol, shares
from skerry.networks.asking import STEP_S
from skerry.networks.blocks import spans
from skerry.runtime.errors import SkerryError
from skerry.runtime.repeating import repeat

# A map lasts this long, or a second for each site in it, so that a region's work stays linear.
MAP_LASTS_S, LOOK_EVERY_S = 30.0, 5.0
# Between two readings of one that has proved wrong.
LEAST_GAP_S = 1.0

Holders = dict[str, Blocks]


def holders_for(plan: Plan, joins: list[Join], site: str) -> Holders:
    """At the region: the other sites whose ports that one's can reach, each with its blocks."""
    reached = plan.reached_from(key for join in joins if join.site == site for key in join.blocks)
    found = {j.site: {k: j.blocks[k] for k in j.blocks if k in reached} for j in joins}
    return {name: blocks for name, blocks in found.items() if blocks and name != site}


def digest_of(holders: Holders) -> bytes:
    return hashlib.sha256(msgspec.msgpack.encode(holders)).digest()[:16]


def map_of(reader: Reader, project_id: str) -> BlockMap | None:
    found = reader.get(BlockMap, project_id)
    return found if found and found.revision > reader.restored_at else None


def holders_in(reader: Reader, project_id: str) -> Holders:
    found = reader.get(BlockMap, project_id)
    is_valid = found and (
        found.revision > reader.restored_at or has_lost_nothing_since(reader, found.revision)
    )
    return found.holders if found and is_valid else {}


def holder_of(reader: Reader, project_id: str, network_id: str, number: int) -> str | None:
    holders = holders_in(reader, project_id).items()
    return next((s for s, held in holders if spans.has(held.get(network_id, ()), number)), None)


def drop_peer(tx: Transaction, project_id: str, site: str) -> None:
    tx.delete(FarSite(project_id=project_id, site=site))
    for page in tx.query(FarPage).where(project_id=project_id, site=site).all():
        tx.delete(page)


def tie_wholly_to(tx: Transaction, project_id: str, peers: set[str]) -> None:
    """As sites of 0.8.0 do, which copy every port of every peer."""
    known = {far.site for far in tx.query(FarSite).where(project_id=project_id)}
    for site in sorted(known - peers):
        drop_peer(tx, project_id, site)
    for site in sorted(peers - known):
        tx.add(FarSite(project_id=project_id, site=site, ties=(Tie(EVERY_HOST, EVERY_HOST),)))


class BlockMaps:
    """At a site's leader."""

    def __init__(self, homes: Homes) -> None:
        self._homes, self._now = homes, homes.runtime.clock.monotonic
        # When each project's is next due.
        self._due: dict[str, float] = {}
        self._has_any = asyncio.Event()
        self._hurried: dict[str, asyncio.Task[None]] = {}
        self._queued: dict[str, asyncio.Task[None]] = {}
        homes.watch(Share, self._note)
        homes.while_leading(self._lead)

    async def hurry(self, project_id: str) -> None:
        """It returns once a reading has ended that began after this call."""
        if project_id not in self._queued:
            work = self._read_next(project_id)
            self._queued[project_id] = self._homes.runtime.spawn(work, "read a map of blocks")
        await asyncio.shield(self._queued[project_id])

    async def _read_next(self, project_id: str) -> None:
        async def pause() -> None:
            await asyncio.sleep(LEAST_GAP_S)
            del self._hurried[project_id]

        if earlier := self._hurried.get(project_id):
            await earlier
        del self._queued[project_id]
        self._hurried[project_id] = self._homes.runtime.spawn(pause(), "pause between maps")
        await self._read(project_region(self._homes.topology, project_id), [project_id])

    def _note(self, changes: list[RecordChange[Share]] | None) -> None:
        for change in changes if changes and self._homes.is_leader else ():
            if (share := change.after) and share.blocks and share.project_id not in self._due:
                self._due[share.project_id] = self._now()
                self._has_any.set()

    async def _lead(self) -> None:
        runtime, held = self._homes.runtime, resumable(self._homes.local.query(Share))
        ids = await runtime.long_work.collect("", (s.blocks and s.project_id for s in held))
        for project_id in map(str, ids):
            has_one = map_of(self._homes.local, project_id) is not None
            self._due[project_id] = self._now() + runtime.random.uniform(0, MAP_LASTS_S * has_one)
        await repeat(runtime, "read maps of blocks", self._read_those_due, every_s=LOOK_EVERY_S)

    async def _read_those_due(self) -> None:
        homes, by_region = self._homes, defaultdict(list)
        if not self._due:
            self._has_any.clear()
            await self._has_any.wait()
        for project_id in [key for key, at in self._due.items() if at <= self._now()]:
            if shares.share_of(homes.local, project_id).blocks or map_of(homes.local, project_id):
                by_region[project_region(homes.topology, project_id)].append(project_id)
            else:
                del self._due[project_id]
        await asyncio.gather(*(self._read(region, due) for region, due in by_region.items()))

    async def _read(self, region: str, project_ids: list[str]) -> None:
        homes = self._homes
        held = {key: map_of(homes.local, key) for key in project_ids[: protocol.MAX_MAPS]}
        asked = {key: digest_of(each.holders) if each else b"" for key, each in held.items()}
        with suppress(SkerryError):
            told = await homes.read(region, protocol.MAPS, asked, STEP_S)
            if new := [(key, held[key], each) for key, each in told.items() if each is not None]:
                await homes.write_now(partial(_store, new))
            for key in told:
                self._due[key] = self._now() + max(MAP_LASTS_S, len(holders_in(homes.local, key)))


def _store(new: Iterable[tuple[str, BlockMap | None, Holders]], tx: Transaction) -> None:
    for project_id, before, holders in new:
        if map_of(tx, project_id) != before:
            continue  # Another reading may be the later one.
        known = {far.site for far in tx.query(FarSite).where(project_id=project_id)}
        for site in sorted(known - holders.keys()):
            drop_peer(tx, project_id, site)
        if tx.restored_at and not before and shares.share_of(tx, project_id).blocks:
            # It may have forgotten ties, whose ways its hosts keep until it has asked.
            for site in sorted(holders.keys() - known):
                tx.add(FarSite(project_id=project_id, site=site, ties=()))
        if (share := shares.share_of(tx, project_id)).blocks:
            tx.put(BlockMap(project_id=project_id, holders=holders))
            continue
        tx.delete(BlockMap(project_id=project_id, holders={}))
        if holders and not before and share.confirmed >= share.turn:
            # It missed the answer that granted it blocks, or a restore has made it forget them.
            tx.put(shares.join(tx, project_id, for_ports=True), turn=tx.revision)
