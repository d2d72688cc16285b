"""A site's leader copies the ports of the far hosts that its own are tied to.

The way to a port is kept however long its site is silent. Its place in groups is not.
Both go when that site is revoked or retired, and hosts then trade no packet with its hosts.
"""

import asyncio
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from skerry.compute.far_ports import protocol, ties
from skerry.compute.far_ports.protocol import Digests, Hint, Interest, summary_of
from skerry.compute.far_ports.publisher import Publisher
from skerry.compute.filters.beats import BEAT_EVERY_S
from skerry.mapper import Homes, Reader, RecordChange, Transaction
from skerry.models.far_ports import FarBeat, FarPage, FarSite, Tie, check_ports
from skerry.models.formats import V0_9, fleet_uses
from skerry.models.plans import NetworkNames, PlanCopy, Share
from skerry.net.channel import MALFORMED, PATIENCE_S
from skerry.net.topology import Group, Identity
from skerry.networks import shares
from skerry.networks.asking import STEP_S
from skerry.networks.peers import BlockMaps, drop_peer, holders_in
from skerry.runtime.errors import SkerryError

READ_EVERY_S = 10.0
# A site that has confirmed nothing for so long has no members of groups.
MEMBERS_LAST_S = 30.0
LONGEST_RETRY_S = 4.0
# Of the projects in which one site can make this one ask a region, in that time.
MAX_STRANGERS = 16
# What is read from many sites within this time is stored together, and so shares a sync.
STORE_EVERY_S = 0.2


@dataclass
class _News:
    """The projects in which a site may have something new."""

    project_ids: set[str] = field(default_factory=set)
    has_any: asyncio.Event = field(default_factory=asyncio.Event)
    # Of the stored pages, by project and this site's latest restore, until one of them changes.
    summaries: dict[tuple[str, int], bytes] = field(default_factory=dict)


class Follower:
    def __init__(self, homes: Homes, maps: BlockMaps, publisher: Publisher) -> None:
        self._homes, self._maps, self._publisher = homes, maps, publisher
        # Each project and site that has spoken of a tie which this one lacks.
        self._strangers = set[tuple[str, str]]()
        # For each site that is followed.
        self._news: dict[str, _News] = {}
        self._next_store: asyncio.Event | None = None
        self._has_sites = asyncio.Event()
        homes.rpc.receive(protocol.CHANGED, self.take_hint, protocol.sites)
        homes.watch(FarSite, self._note_sites)
        homes.watch(FarPage, self._note_pages)
        homes.watch(PlanCopy, self._note_plans)
        homes.watch(Share, self._note_shares)
        homes.topology.watch(self._note_groups)
        homes.while_leading(self._lead)

    async def _lead(self) -> None:
        site = ""
        while first := self._homes.local.query(FarSite).where(site__gt=site).first():
            self._wake(site := first.site, first.project_id)
        while True:
            if not self._news:
                self._has_sites.clear()
                await self._has_sites.wait()
            with suppress(SkerryError):
                await self._homes.write_now(self._beat)
            await asyncio.sleep(BEAT_EVERY_S)

    def _beat(self, tx: Transaction) -> None:
        tx.put(FarBeat(site=self._homes.site, at_ms=tx.now_ms))

    def take_hint(self, peer: Identity, hint: Hint) -> None:
        homes = self._homes
        site = hint.site if (is_passed_on := homes.rpc.own_group(peer)) else peer.site
        if homes.is_leader:
            for project_id in hint.project_ids:
                if homes.local.row(FarSite, project_id, site):
                    self._wake(site, project_id)
                elif site != homes.site and self._has_room_for((project_id, site)):
                    self._strangers.add((project_id, site))
                    homes.runtime.spawn(self._meet(project_id, site), "meet a far site")
        elif homes.leader and not is_passed_on:
            homes.rpc.send(homes.leader, protocol.CHANGED, Hint(site, hint.project_ids))

    def _has_room_for(self, stranger: tuple[str, str]) -> bool:
        """One that is passed over comes again, as its site goes on reading."""
        from_there = sum(site == stranger[1] for _, site in self._strangers)
        return stranger not in self._strangers and from_there < MAX_STRANGERS

    async def _meet(self, project_id: str, site: str) -> None:
        """If the region names it as a peer, it is read, which brings its ties."""

        def meet(tx: Transaction) -> None:
            if not fleet_uses(tx, V0_9):  # The site's next exchange names its peers.
                if (share := shares.share_of(tx, project_id)).blocks:
                    tx.put(share, turn=tx.revision)
            elif site in holders_in(tx, project_id) and not tx.row(FarSite, project_id, site):
                tx.add(FarSite(project_id=project_id, site=site, ties=()))

        homes = self._homes
        with suppress(SkerryError):
            if homes.local.row(NetworkNames, project_id):
                if fleet_uses(homes.local, V0_9) and site not in holders_in(
                    homes.local, project_id
                ):
                    await self._maps.hurry(project_id)
                await homes.write_now(meet)
        await asyncio.sleep(LONGEST_RETRY_S)
        self._strangers.remove((project_id, site))

    def _note_sites(self, changes: list[RecordChange[FarSite]] | None) -> None:
        for change in changes or ():
            before, far = change.before, change.after
            if far and (before is None or ties.far_hosts(before) != ties.far_hosts(far)):
                self._wake(far.site, far.project_id)

    def _note_groups(self, groups: list[Group]) -> None:
        for group in groups:
            if news := self._news.get(group.name):
                news.has_any.set()

    def _note_pages(self, changes: list[RecordChange[FarPage]] | None) -> None:
        for each in self._news.values() if changes is None else ():
            each.summaries.clear()
        for change in (self._news and changes) or ():
            if (page := change.after or change.before) and (news := self._news.get(page.site)):
                news.summaries.pop((page.project_id, self._homes.local.restored_at), None)

    def _note_plans(self, changes: list[RecordChange[PlanCopy]] | None) -> None:
        """A router may join other networks now."""
        for copy in filter(None, (change.after for change in (self._news and changes) or ())):
            self._wake_all(copy.project_id)

    def _note_shares(self, changes: list[RecordChange[Share]] | None) -> None:
        """The site may have joined another network of its peers'."""
        for change in (self._news and changes) or ():
            before, after = change.before, change.after
            if before and after and before.blocks.keys() != after.blocks.keys():
                self._wake_all(after.project_id)

    def _wake_all(self, project_id: str) -> None:
        for far in self._homes.local.query(FarSite).where(project_id=project_id):
            self._wake(far.site, project_id)

    def _wake(self, site: str, project_id: str) -> None:
        if site not in self._news and self._homes.is_leader:
            self._news[site] = _News()
            self._has_sites.set()
            self._homes.runtime.keep("follow a site's ports", self._follow, site)
        if news := self._news.get(site):
            news.project_ids.add(project_id)
            news.has_any.set()

    async def _follow(self, site: str) -> None:
        """Between readings of all that the two sites share, it reads only what may have changed."""
        homes, now, news = self._homes, self._homes.runtime.clock.monotonic, self._news[site]
        # It cannot know when an earlier leader last heard, so it allows itself only one retry.
        at_first, last_until = now() + 2 * STEP_S, dict[str, float]()
        retry_s, whole_at = protocol.LEAST_GAP_S, now()
        while homes.is_leader and (shared := homes.local.query(FarSite).where(site=site)).first():
            news.has_any.clear()
            with suppress(SkerryError):
                await self._forget_if_shut_out(site)
            woken, news.project_ids, heard = news.project_ids, set(), set[str]()
            due = sorted(woken)
            if (began_at := now()) + protocol.LEAST_GAP_S >= whole_at:
                due = [far.project_id for far in shared]
                last_until = {key: last_until[key] for key in due if key in last_until}
                news.summaries = {k: v for k, v in news.summaries.items() if k[0] in last_until}
                whole_at = began_at + READ_EVERY_S * homes.runtime.random.uniform(0.6, 1)
            asked = self._interests(site, due, woken)
            with suppress(SkerryError, *MALFORMED):
                heard, differing = await self._copy(site, asked)
                again = self._interests(site, sorted(differing), differing)
                heard |= (await self._copy(site, again))[0]
            last_until |= dict.fromkeys(heard, began_at + MEMBERS_LAST_S)
            lasting = {key for key in asked if now() < last_until.get(key, at_first)}
            if _misjudged(homes.local, site, due, heard, lasting):
                with suppress(SkerryError):
                    await self._write_soon(partial(_judge, site, due, heard, lasting))
            await asyncio.sleep(protocol.LEAST_GAP_S)
            if unheard := asked.keys() - heard:
                news.project_ids |= unheard
                retry_s = min(2 * retry_s, LONGEST_RETRY_S)
                wait_s = retry_s * homes.runtime.random.uniform(0.5, 1)
            else:
                wait_s, retry_s = READ_EVERY_S, protocol.LEAST_GAP_S
            with suppress(TimeoutError):
                await asyncio.wait_for(news.has_any.wait(), min(wait_s, whole_at - now()))
        del self._news[site]

    async def _forget_if_shut_out(self, site: str) -> None:
        """A revoked site may rejoin, so it stays a peer, and is then read anew."""
        local, group = self._homes.local, self._homes.topology.find(site)
        if group is None or not group.is_shut_out:
            return
        for far in local.query(FarSite).where(site=site).all():
            if group.retired or _known(local, far.project_id, site):
                await self._homes.write_now(partial(_forget, far, not group.retired))

    def _interests(self, site: str, due: Iterable[str], woken: set[str]) -> dict[str, Interest]:
        local, found = self._homes.local, {}
        for key in due:
            if (far := local.get(FarSite, key, site)) and (
                plan := shares.enforced_copy(local, key)
            ):
                reached = tuple(sorted(plan.reached_from(shares.share_of(local, key).blocks)))
                known = _known(local, key, site) if key in woken else self._summary(key, site)
                found[key] = Interest(reached, known, ties.far_hosts(far))
        return found

    def _summary(self, project_id: str, site: str) -> bytes:
        local, summaries = self._homes.local, self._news[site].summaries
        if (key := (project_id, local.restored_at)) not in summaries:
            summaries[key] = summary_of(_known(local, project_id, site))
        return summaries[key]

    async def _copy(self, site: str, asked: dict[str, Interest]) -> tuple[set[str], set[str]]:
        """The projects that are now as that site has them, and those whose summaries differ."""
        homes = self._homes
        if not (asked and homes.topology.find(site)):
            return set(), set()
        asked_at = homes.local.revision
        pages = await homes.rpc.call_group(site, protocol.READ, asked, STEP_S, PATIENCE_S)
        for page in pages.changed:
            stored = homes.local.get(FarPage, page.project_id, site, page.name)
            check_ports(page.ports, stored.ports if stored else b"")
            await asyncio.sleep(0)
        told = {key: pages.digests[key] for key in asked if key in pages.digests}
        for key in sorted(asked.keys() - told.keys()):
            if _known(homes.local, key, site) and fleet_uses(homes.local, V0_9):
                # It may have left the project's networks, and only the region can say so.
                homes.runtime.spawn(self._maps.hurry(key), "check that a site is still a peer")
        new = {key: digests for key, digests in told.items() if digests is not None}
        differing = {key for key in new if isinstance(asked[key].known, bytes)}
        if new := {key: new[key] for key in new if key not in differing}:
            await self._write_soon(partial(_store, site, new, pages.changed, asked_at))
        unlike = {key for key in new if not _are_alike(homes.local, key, site, new[key], asked_at)}
        heard = told.keys() - differing - unlike
        for key in sorted(heard) if fleet_uses(homes.local, V0_9) else ():
            await self._merge_ties(key, site, asked[key], pages.ties.get(key, []), asked_at)
        return heard, differing

    async def _merge_ties(
        self, project_id: str, site: str, asked: Interest, told: list[ties.Told], asked_at: int
    ) -> None:
        """Only after a whole reading, so no tie ends while its site is silent."""
        homes = self._homes
        if (far := homes.local.get(FarSite, project_id, site)) is None or far.revision > asked_at:
            return
        pages = homes.local.query(FarPage).where(project_id=project_id, site=site)
        emptied = {*(asked.hosts or ())} - {page.host for page in pages}

        def is_needed(tie: Tie) -> bool:
            return tie.far not in emptied and self._publisher.has_ports(project_id, tie.own)

        def store(tx: Transaction) -> None:
            if tx.get(FarSite, project_id, site) != far:
                return
            tx.put(far, ties=kept) if kept else drop_peer(tx, project_id, site)

        kept = ties.merged(far.ties, told, is_needed, int(homes.runtime.clock.wall() * 1000))
        if kept != far.ties or not kept:
            await homes.write_now(store)

    async def _write_soon(self, write: Callable[[Transaction], None]) -> None:
        if self._next_store is None or self._next_store.is_set():
            self._next_store = asyncio.Event()
            asyncio.get_running_loop().call_later(STORE_EVERY_S, self._next_store.set)
        await self._next_store.wait()
        await self._homes.write_now(write)


def _known(reader: Reader, project_id: str, site: str) -> Digests:
    pages = reader.query(FarPage).where(project_id=project_id, site=site)
    return {page.name: page.digest * (page.revision > reader.restored_at) for page in pages}


def _are_alike(reader: Reader, project_id: str, site: str, told: Digests, asked_at: int) -> bool:
    """A page that it was not told of has come with a tie since."""
    pages = reader.query(FarPage).where(project_id=project_id, site=site)
    later = {page.name for page in pages if page.revision > asked_at} - told.keys()
    return {n: d for n, d in _known(reader, project_id, site).items() if n not in later} == told


def _store(
    site: str, new: dict[str, Digests], changed: list[FarPage], asked_at: int, tx: Transaction
) -> None:
    for project_id, digests in new.items():
        for page in tx.query(FarPage).where(project_id=project_id, site=site).all():
            if page.name not in digests and page.revision <= asked_at:
                tx.delete(page)
    for page in changed:
        if page.site == site and tx.row(FarSite, page.project_id, site):
            tx.put(page)


def _forget(far: FarSite, stays_a_peer: bool, tx: Transaction) -> None:
    if stays_a_peer:
        _store(far.site, {far.project_id: {}}, [], tx.revision, tx)
    else:
        drop_peer(tx, far.project_id, far.site)


def _misjudged(
    reader: Reader, site: str, due: list[str], heard: set[str], lasting: set[str]
) -> list[FarSite]:
    def counts(far: FarSite) -> bool:
        return far.project_id in lasting and (far.is_heard or far.project_id in heard)

    def is_first_heard(far: FarSite) -> bool:
        """Since a restore. Its row is written anew, which shows that its pages are whole."""
        return far.revision <= reader.restored_at and far.project_id in heard

    rows = filter(None, (reader.get(FarSite, project_id, site) for project_id in due))
    return [far for far in rows if far.is_heard != counts(far) or is_first_heard(far)]


def _judge(site: str, due: list[str], heard: set[str], lasting: set[str], tx: Transaction) -> None:
    for far in _misjudged(tx, site, due, heard, lasting):
        tx.put(far, is_heard=far.project_id in heard and far.project_id in lasting)
