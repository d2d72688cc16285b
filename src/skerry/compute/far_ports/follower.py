"""A site's leader copies the ports that its own can reach at other sites.

The way to a port is kept however long its site is silent. Its place in groups is not.
"""

import asyncio
from contextlib import suppress
from functools import partial

from skerry.compute.far_ports import protocol
from skerry.compute.far_ports.protocol import Digests, Interest, Pages
from skerry.compute.filters.beats import BEAT_EVERY_S
from skerry.mapper import Homes, Reader, RecordChange, Transaction
from skerry.models.far_ports import FarBeat, FarPage, FarSite, ports_in
from skerry.models.plans import PlanCopy
from skerry.net.channel import MALFORMED, PATIENCE_S
from skerry.net.topology import Identity
from skerry.networks import shares
from skerry.networks.asking import STEP_S
from skerry.runtime.errors import SkerryError

READ_EVERY_S = 10.0
# A site that has confirmed nothing for so long has no members of groups.
MEMBERS_LAST_S = 30.0
LONGEST_RETRY_S = 4.0


class Follower:
    def __init__(self, homes: Homes) -> None:
        self._homes = homes
        # For each site that is followed: whether it has something new.
        self._news: dict[str, asyncio.Event] = {}
        self._has_sites = asyncio.Event()
        homes.rpc.receive(protocol.CHANGED, self._take_hint, protocol.sites)
        homes.watch(FarSite, self._note_sites)
        homes.watch(PlanCopy, self._note_plans)
        homes.while_leading(self._lead)

    async def _lead(self) -> None:
        site = ""
        while first := self._homes.local.query(FarSite).where(site__gt=site).first():
            self._wake(site := first.site)
        while True:
            if not self._news:
                self._has_sites.clear()
                await self._has_sites.wait()
            with suppress(SkerryError):
                await self._homes.write_now(self._beat)
            await asyncio.sleep(BEAT_EVERY_S)

    def _beat(self, tx: Transaction) -> None:
        tx.put(FarBeat(site=self._homes.site, at_ms=tx.now_ms))

    def _take_hint(self, peer: Identity, site: str) -> None:
        homes = self._homes
        if homes.is_leader and site in self._news:
            self._wake(site)
        elif homes.leader and not (homes.is_leader or homes.rpc.own_group(peer)):
            homes.rpc.send(homes.leader, protocol.CHANGED, peer.site)

    def _note_sites(self, changes: list[RecordChange[FarSite]] | None) -> None:
        for change in changes or ():
            if change.stored.before is None and (far := change.after):
                self._wake(far.site)

    def _note_plans(self, changes: list[RecordChange[PlanCopy]] | None) -> None:
        """A router may join other networks now."""
        for copy in filter(None, (change.after for change in (self._news and changes) or ())):
            for far in self._homes.local.query(FarSite).where(project_id=copy.project_id):
                self._wake(far.site)

    def _wake(self, site: str) -> None:
        if site in self._news:
            self._news[site].set()
        elif self._homes.is_leader:
            self._news[site] = asyncio.Event()
            self._has_sites.set()
            self._homes.runtime.spawn(self._follow(site), "follow a site's ports")

    async def _follow(self, site: str) -> None:
        homes, now, news = self._homes, self._homes.runtime.clock.monotonic, self._news[site]
        # It cannot know when an earlier leader last heard, so it allows itself only one retry.
        at_first, last_until = now() + 2 * STEP_S, dict[str, float]()
        retry_s = protocol.LEAST_GAP_S
        while homes.is_leader and (asked := _interests(homes.local, site)) is not None:
            news.clear()
            began_at, heard = now(), set[str]()
            with suppress(SkerryError, *MALFORMED):
                heard = await self._copy(site, asked)
            last_until = {key: last_until.get(key, at_first) for key in asked}
            last_until |= dict.fromkeys(heard, began_at + MEMBERS_LAST_S)
            lasting = {key for key, until in last_until.items() if now() < until}
            if _misjudged(homes.local, site, heard, lasting):
                with suppress(SkerryError):
                    await homes.write_now(partial(_judge, site, heard, lasting))
            await asyncio.sleep(protocol.LEAST_GAP_S)
            if heard == asked.keys():
                wait_s, retry_s = READ_EVERY_S, protocol.LEAST_GAP_S
            else:
                wait_s = retry_s = min(2 * retry_s, LONGEST_RETRY_S)
            with suppress(TimeoutError):
                await asyncio.wait_for(news.wait(), wait_s * homes.runtime.random.uniform(0.5, 1))
        del self._news[site]

    async def _copy(self, site: str, asked: dict[str, Interest]) -> set[str]:
        """Returns the projects whose pages are now as that site has them."""
        homes = self._homes
        if not (asked and homes.topology.find(site)):
            return set()
        pages = await homes.rpc.call_group(site, protocol.READ, asked, STEP_S, PATIENCE_S)
        for page in pages.changed:
            ports_in(page.ports)
            await asyncio.sleep(0)
        told = {key: pages.digests[key] for key in asked if key in pages.digests}
        if all(asked[key].known == digests for key, digests in told.items()):
            return set(told)
        await homes.write_now(partial(_store, site, Pages(told, pages.changed)))
        return {key for key, digests in told.items() if _known(homes.local, key, site) == digests}


def _interests(reader: Reader, site: str) -> dict[str, Interest] | None:
    """None if the two sites share nothing."""
    shared, found = [far.project_id for far in reader.query(FarSite).where(site=site)], {}
    for project_id in shared:
        if plan := shares.copy_of(reader, project_id):
            reached = plan.reached_from(shares.share_of(reader, project_id).blocks)
            found[project_id] = Interest(tuple(sorted(reached)), _known(reader, project_id, site))
    return found if shared else None


def _known(reader: Reader, project_id: str, site: str) -> Digests:
    pages = reader.query(FarPage).where(project_id=project_id, site=site)
    return {page.name: page.digest * (page.revision > reader.restored_at) for page in pages}


def _store(site: str, pages: Pages, tx: Transaction) -> None:
    for project_id, digests in pages.digests.items():
        for page in tx.query(FarPage).where(project_id=project_id, site=site).all():
            if page.name not in digests:
                tx.delete(page)
    for page in pages.changed:
        if page.site == site and tx.row(FarSite, page.project_id, site):
            tx.put(page)


def _misjudged(reader: Reader, site: str, heard: set[str], lasting: set[str]) -> list[FarSite]:
    def counts(far: FarSite) -> bool:
        return far.project_id in lasting and (far.is_heard or far.project_id in heard)

    return [far for far in reader.query(FarSite).where(site=site) if far.is_heard != counts(far)]


def _judge(site: str, heard: set[str], lasting: set[str], tx: Transaction) -> None:
    for far in _misjudged(tx, site, heard, lasting):
        tx.put(far, is_heard=not far.is_heard)
