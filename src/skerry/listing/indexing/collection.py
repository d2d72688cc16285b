"""How every site's changes reach one index node.

Each site is followed by one index node, its collector, which publishes to all the others. The site
needs no failure detector. The index nodes stand in a fixed line for it, and each follows it while
no earlier one is heard publishing it, having left two rounds to every earlier one that is alive.
"""

import asyncio
import math
from contextlib import suppress
from itertools import chain
from typing import NamedTuple
from zlib import crc32

from skerry.listing.copies.index import Index
from skerry.listing.copies.shelf import EVERY_PROJECT
from skerry.listing.copies.site_copy import SiteCopy
from skerry.listing.indexing.archive import Archive
from skerry.listing.indexing.lateness import LAGGING_S, PATIENCE_S
from skerry.listing.indexing.provisions import Provisions
from skerry.listing.indexing.second_opinions import SecondOpinions
from skerry.listing.indexing.tenancies import Tenancies
from skerry.listing.polling import retirements
from skerry.listing.polling.arrivals import Revisions
from skerry.listing.polling.last_release import Marks
from skerry.listing.polling.omissions import Omissions
from skerry.listing.polling.voters import Voter
from skerry.listing.protocol import (
    CONFIRM,
    PUSH,
    SUBSCRIBE,
    Calm,
    Codec,
    Push,
    Retirements,
    Subscribe,
    Subscribed,
)
from skerry.listing.rounds import (
    BOUND_S,
    MARGIN_S,
    RESEND_S,
    ROUND_S,
    SILENT_S,
    until_next,
)
from skerry.listing.routes import NEAR_REGIONS, index_line, index_members, index_nodes
from skerry.listing.streams.followed_site import FollowedSite
from skerry.listing.streams.publisher import Publisher
from skerry.listing.streams.upstream import Intake, Upstream
from skerry.mapper import Homes
from skerry.net.rpc import any_node
from skerry.net.topology import Group, Identity
from skerry.runtime.budget import Budget
from skerry.runtime.disk import Disk

# Of turning to a second replica of a late site, which then has to load its rows.
HEDGES_PER_S = 0.1
MAX_HEDGES_AT_ONCE = 2
# A node that runs late sees everything late, by several times its own lateness.
SLACK_TIMES = 4
# Every poll lists a site whole after a vote for it, so a change of its collector must end sooner.
NOTICED_S = LAGGING_S + 2 * ROUND_S


class _Place(NamedTuple):
    earlier: list[Upstream]
    is_far: bool


class Collection:
    def __init__(
        self, homes: Homes, index: Index, codec: Codec, voter: Voter, disk: Disk | None = None
    ) -> None:
        rpc = homes.rpc
        self._rpc, self._clock, self._index = rpc, rpc.runtime.clock, index
        self._publisher = Publisher(rpc, index, codec)
        self._intake = Intake(rpc, index, codec, self._publisher)
        self.lateness, self.polls = self._intake.lateness, self._intake.polls
        self.time, self.omissions = self._intake.time, Omissions(rpc, voter)
        voter.denies, self.marks = self._knows_better, Marks(homes)
        self._publisher.calm, self.omissions.calm_of_peers = self._calm, self._calm_of_peers
        self.tenancies = Tenancies(self._intake, disk)
        self.provisions = Provisions(self._intake, self.tenancies)
        self._second_opinions = SecondOpinions(self._intake)
        self.is_ready = False
        self._peers: dict[str, Upstream] = {}
        # The sites that it collects, stands in for, or has not heard of lately.
        self._followed_sites: dict[str, FollowedSite] = {}
        # By a site's region and its place there, the index nodes before this one, if it is in line.
        self._places: dict[tuple[str, int], _Place | None] = {}
        self._hedges = Budget(self._clock, HEDGES_PER_S, MAX_HEDGES_AT_ONCE)
        # Since when this node has run without a stall.
        self._awake_since = self._clock.monotonic()
        self._disk, self._keeps_retirements = disk, False
        self._read_fleet_map()
        rpc.topology.watch(self._note_map_change)
        rpc.serve(SUBSCRIBE, self._serve_subscribe, index_nodes(rpc.topology))
        rpc.serve(CONFIRM, self._serve_confirm, any_node)
        rpc.receive(PUSH, self._receive, any_node)
        rpc.runtime.keep("collect and publish listing updates", self._run)
        archive = Archive(self._intake, disk) if disk else None
        rpc.runtime.keep("rebuild the listing index", self._rebuild, archive)

    def _note_map_change(self, _changed: list[Group]) -> None:
        self._map_changed = True

    def _read_fleet_map(self) -> None:
        topology, name, lateness = self._rpc.topology, self._rpc.name, self.lateness
        self._map_changed = False
        lateness.live_sites = {site.number: site.name for site in topology.sites()}
        lateness.served_sites = {site.number for site in topology.served_sites()}
        for group in topology.groups():
            if group.kind == "site" and group.retired:
                self.polls.note_retired(group.number)
                self._index.drop(group.number)
        if self._disk and not self._keeps_retirements and self.polls.retired_s():
            runtime, self._keeps_retirements = self._rpc.runtime, True
            arguments = runtime, self._disk, self.polls, self.time
            runtime.keep("save when sites were retired", retirements.keep, *arguments)
        if self._index.part is None and (part := topology.index_part_at(name)) is not None:
            self._narrow_to(part)
        self._peers = {
            peer: self._peers.get(peer) or Upstream(self._intake, peer)
            for region in topology.index_regions()
            if topology.index_part_at(region.name) == self._index.part
            for peer in index_members(region)
            if peer != name
        }
        names = chain.from_iterable(map(index_members, topology.index_regions()))
        self._digest = crc32(" ".join(names).encode())
        lateness.compared_at = {n: lateness.compared_at.get(n, -math.inf) for n in self._peers}
        counts = (len(index_members(region)) for region in topology.regions())
        self._places, self._turns = {}, math.lcm(*filter(None, counts))
        before, self._followed_sites = self._followed_sites, {}
        for site in topology.sites():
            if site.name in before or ((place := self._place_for(site)) and not place.earlier):
                self._follow(site, before.get(site.name))

    def _narrow_to(self, part: int) -> None:
        """It goes on answering for that part, while it sheds the others in slices."""
        index, runtime = self._index, self._rpc.runtime
        index.part = part
        feeds = (
            u for followed in self._followed_sites.values() for u in followed.upstreams.values()
        )
        for upstream in (*self._peers.values(), *feeds):
            upstream.renew_now()
        runtime.keep("shed other parts of the index", self._shed, list(index.copies.values()))

    async def _shed(self, copies: list[SiteCopy]) -> None:
        steps = chain.from_iterable(map(self._index.shed_other_parts, copies))
        await self._rpc.runtime.long_work.collect("index", steps)

    def _place_for(self, site: Group) -> _Place | None:
        if (key := (site.region, site.number % self._turns)) not in self._places:
            regions = [names for _, names in index_line(self._rpc.topology, site, self._index.part)]
            name, line = self._rpc.name, list(chain.from_iterable(regions))
            self._places[key] = None
            if name in line:
                earlier = list(map(self._peers.__getitem__, line[: line.index(name)]))
                self._places[key] = _Place(earlier, name not in chain(*regions[:NEAR_REGIONS]))
        return self._places[key]

    def _follow(self, site: Group, followed: FollowedSite | None = None) -> None:
        has_begun = site.is_enrolled or site.number in self.lateness.served_sites
        if site.members and has_begun and (place := self._place_for(site)):
            followed = followed or FollowedSite(self._intake, site)
            followed.site, (followed.earlier, followed.is_far) = site, place
            self._followed_sites[site.name] = followed

    async def _serve_subscribe(self, peer: Identity, request: Subscribe) -> Subscribed:
        if upstream := self._peers.get(peer.name):
            upstream.notice_run(request.run)
        own_site = self._rpc.topology.find(self._rpc.site)
        lacks_it = own_site is not None and own_site.number in request.lacking
        self.lateness.note_subscriber(peer.name, lacks_it)
        reply = self._publisher.subscribe(peer, request)
        reply.omissions = Retirements(retired_s=self.polls.retired_s())
        reply.walls = self.time.own_walls()
        reply.sure_of = self.lateness.sure_of(request.lacking) if self.is_ready else None
        return reply

    async def _serve_confirm(self, _peer: Identity, _request: None) -> None:
        """Calls and pushes share a connection, so there is nothing left to wait for."""

    def _receive(self, peer: Identity, push: Push) -> None:
        if peer.site != self._rpc.site:
            self.lateness.hear_another_site(self.is_ready)
        if upstream := self._peers.get(peer.name):
            upstream.receive(push)
        elif followed := self._followed_sites.get(peer.site):
            followed.receive(peer.name, push)

    async def _run(self) -> None:
        now = self._clock.monotonic()
        while True:
            if self._map_changed:
                self._read_fleet_map()
            last_round_at, now = now, self._clock.monotonic()
            if now - last_round_at > SILENT_S:
                self._awake_since = now
            next_round_at = now + until_next(self._intake.beat_at, now)
            late = [
                followed
                for followed in self._followed_sites.values()
                if now - followed.pushed_at < SILENT_S
                and followed.site.number not in self._intake.collected
            ]
            self._publish()
            self._index.trim_graves()
            self._tend_peers(now)
            self._tend_sites(now)
            self._tend_polls(now)
            if late := await self._publish_late(late, RESEND_S):
                self._ask_other_replicas(late)
                await self._publish_late(late, ROUND_S - RESEND_S - MARGIN_S)
            await asyncio.sleep(next_round_at - self._clock.monotonic())

    async def _rebuild(self, archive: Archive | None) -> None:
        """Answering sooner would drop from listings the servers of a cut site that a peer holds."""
        lateness, patient_until = self.lateness, self._clock.monotonic() + PATIENCE_S
        while (unheard := lateness.served_sites - self._index.copies.keys()) and (
            self._clock.monotonic() < patient_until
            or any(key[0] in unheard for key in (*self._intake.pulling, *lateness.owed(None)))
        ):
            await asyncio.sleep(ROUND_S)
        if archive:
            await archive.recall()
        await self.tenancies.start()
        self.is_ready = True
        if archive:
            self._rpc.runtime.keep("archive the listing index", archive.keep)
        # Or a failure here would start those jobs twice. Each round does it again.
        with self._rpc.runtime.isolated("rebuild the listing index"):
            self._tend_polls(self._clock.monotonic())

    async def _publish_late(self, late: list[FollowedSite], wait_s: float) -> list[FollowedSite]:
        """As soon as all have pushed, or else after the wait. Returns those that have not."""
        if late:
            self._intake.awaited = {followed.site.number for followed in late}
            self._intake.all_collected.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout(wait_s):
                    await self._intake.all_collected.wait()
            self._publish()
        return [followed for followed in late if followed.site.number in self._intake.awaited]

    def _ask_other_replicas(self, late: list[FollowedSite]) -> None:
        """A packet that was lost twice holds up its connection for 0.7 s, and thrice for 1.6."""
        for followed in late:
            if (name := followed.spare_replica()) and self._hedges.take():
                self._rpc.runtime.counts["listing_feeds_hedged"] += 1
                followed.follow(name).tend(self._clock.monotonic())

    def _publish(self) -> None:
        copies, collected = self._index.copies, self._intake.collected
        self._publisher.publish([copies[n] for n in collected if n in copies], self._index.part)
        collected.clear()

    def _tend_peers(self, now: float) -> None:
        self.lateness.forget_met_offers()
        if len(self._peers) == 1:
            self._second_opinions.tend()
        compare_since = now - SILENT_S - self._slack_s
        if not (doubted := self.lateness.doubted()):
            compare_since = min(self.lateness.must_compare_since(), compare_since)
        for upstream in self._peers.values():
            if upstream.asked_at < compare_since:
                upstream.renew_now() if doubted else upstream.compare_now()
            # A node that has just woken is about to be sent what it missed, if its lease held.
            if now - self._awake_since > SILENT_S or now - upstream.answered_at > PATIENCE_S:
                upstream.tend(now)

    def _tend_polls(self, now: float) -> None:
        lateness = self.lateness
        hears_most = not lateness.is_in_minority(LAGGING_S)
        if self.time.is_due and (
            hears_most or min(lateness.compared_at.values(), default=-math.inf) > now - BOUND_S
        ):
            self.time.agree(len(lateness.served_sites) - len(lateness.lacking()))
        lacking = Revisions()
        if self.is_ready:
            lateness.settle_doubts(hears_most)
        # Every poll in the fleet makes up for a vote, so none is asked for this node's own fault.
        if (
            self.is_ready
            and now - self._awake_since > ROUND_S
            and not (lateness.is_cut_off(LAGGING_S) or lateness.is_just_back())
        ):
            age_s = NOTICED_S + min(self._slack_s, SILENT_S)
            lacking = self.polls.older_than(age_s, lateness.live_sites, EVERY_PROJECT)
            for site, _ in lateness.owed(EVERY_PROJECT):
                lacking.pop(site, None)
            for site in lateness.awaited_from_peers():
                lacking.pop(site, None)
        self.omissions.tend(lacking)
        if lacking and self.omissions.is_mixed() and (span := self.time.now()):
            self.marks.tend(span.latest)

    def _calm(self) -> Calm:
        now = self._clock.monotonic()
        return Calm(self._digest, now - self.omissions.calm_from, now)

    def _calm_of_peers(self) -> list[tuple[float, float]]:
        if self._map_changed or self._index.part is not None:
            return [(math.inf, -math.inf)]
        return [peer.calm_between(self._digest) for peer in self._peers.values()]

    def _knows_better(self, lacking: Revisions) -> list[int]:
        """The sites that another node lacks, and should get from here."""
        index = self._index
        old = index.older_than(self._clock.monotonic() - LAGGING_S)
        return sorted((lacking.keys() - old.keys() - index.partial.keys()) & index.copies.keys())

    @property
    def _slack_s(self) -> float:
        return SLACK_TIMES * self._rpc.runtime.strain.late_s

    def _tend_sites(self, now: float) -> None:
        runtime, index, old = self._rpc.runtime, self._index, now - SILENT_S
        slack_s = self._slack_s
        for number in sorted((*index.older_than(old), *self.lateness.unheld())):
            site = self._rpc.topology.site_by_number(number)
            if site and site.name not in self._followed_sites:
                self._follow(site)
        for followed in list(self._followed_sites.values()):
            if followed.site.number not in index.copies and self._may_come_from_a_peer(
                followed, now
            ):
                continue
            if (
                followed.earlier
                and not followed.upstreams
                and index.as_of(followed.site.number) > old
            ):
                del self._followed_sites[followed.site.name]
                continue
            if followed.earlier and not self._must_stand_in(followed, now, slack_s):
                followed.give_up()
                continue
            if followed.earlier and not followed.upstreams:
                runtime.counts[
                    "listing_far_attempts" if followed.is_far else "listing_takeovers"
                ] += 1
                self._publisher.restart(followed.site.number)
            followed.tend(now, slack_s)

    def _may_come_from_a_peer(self, followed: FollowedSite, now: float) -> bool:
        """A first copy is better from there, as a site cannot say when its changes arrived."""
        unheard = (name for name, at in self.lateness.compared_at.items() if at == -math.inf)
        if now - self._awake_since < 2 * SILENT_S and not all(map(self._rpc.is_down, unheard)):
            return True
        return self.lateness.is_owed(followed.site.number)

    def _is_alive(self, peer: Upstream, since: float) -> bool:
        is_heard = max(peer.heard_at, self._awake_since) > since
        return is_heard and not self._rpc.is_down(peer.publisher)

    def _must_stand_in(self, followed: FollowedSite, now: float, slack_s: float) -> bool:
        number = followed.site.number
        # Every node asks this of every silent site.
        if (
            followed.is_far
            and not followed.upstreams
            and self._is_alive(followed.earlier[0], now - BOUND_S)
        ):
            return False
        if any(
            now - peer.pushed_at.get(number, -math.inf) <= SILENT_S for peer in followed.earlier
        ):
            return False
        if followed.upstreams and (not followed.is_far or now - followed.pushed_at < SILENT_S):
            return True
        # A slow link can hold pushes back for seconds, and a far collector would only load it more.
        silent_since = now - slack_s - (BOUND_S if followed.is_far else SILENT_S)
        alive = sum(self._is_alive(peer, silent_since) for peer in followed.earlier)
        if followed.is_far:
            # To a node that is cut off every peer is dead, and it must not dial the whole fleet.
            return not alive and now - self.lateness.cut_off_at(SILENT_S) > SILENT_S
        age_s = now - max(self._index.as_of(number), self._awake_since)
        return age_s >= SILENT_S + (2 * ROUND_S + slack_s) * alive
