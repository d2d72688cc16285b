"""How every site's changes reach one index node.

Each site is followed by one index node, its collector, which publishes to all the others. The
site needs no failure detector: the other nodes see its age grow, and take over in a fixed order,
each until an earlier one is heard publishing the site again. The order runs through the whole
fleet and skips nodes that are lost, but only its first few live nodes ever try a site.
"""

import asyncio
import math
from collections.abc import Iterator

from skerry.listing.archive import UNKNOWN_AGE_S, Archive
from skerry.listing.arrears import OUTDATED_AFTER_S
from skerry.listing.duty import SILENT_S, Duty
from skerry.listing.index import Index
from skerry.listing.protocol import CONFIRM, PUSH, SUBSCRIBE, Codec, Push, Subscribe, Subscribed
from skerry.listing.publisher import Publisher, index_nodes
from skerry.listing.rounds import OTHER_REPLICA_S, RESEND_S, ROUND_S, until_next
from skerry.listing.routes import NEAR_REGIONS, index_line, index_members
from skerry.listing.upstream import RENEW_S, Intake, Upstream
from skerry.net.rpc import Rpc, any_node
from skerry.net.topology import Group, Identity
from skerry.runtime.budget import Budget
from skerry.runtime.disk import Disk

# The age at which the second node in line follows a site itself; each later one waits a step more.
TAKE_OVER_AGE_S = 2.0
TAKE_OVER_STEP_S = 0.7
MAX_LIVE_COLLECTORS = 4
# A peer that pushes nothing for this long is skipped, as is one that cannot be reached.
LOST_AFTER_S = 1.6
# For sites beyond the near regions. One side of a split fleet must not dial all of the other.
FAR_ATTEMPTS_PER_S = 3.0
MAX_FAR_ATTEMPTS_AT_ONCE = 60
# A slow link can hold pushes back for seconds, and a far collector would only load it more.
FAR_SLACK_S = 6.0
# Of turning to a second replica of a late site, which then has to load its rows.
HEDGES_PER_S = 0.1
MAX_HEDGES_AT_ONCE = 2
# A node that runs late sees everything late, by several times its own lateness.
SLACK_TIMES = 4
# A node that still lacks sites this long after it started, and can pull nothing, answers anyway.
REBUILD_PATIENCE_S = 10.0
# Older sites are reported one by one, so that the asker can tell which have passed the bound.
LAGGING_S = 2.0
# Offers are repeated at each renewal of a subscription.
OFFER_STANDS_S = RENEW_S + 1


class Collection:
    def __init__(self, rpc: Rpc, index: Index, codec: Codec, disk: Disk | None = None) -> None:
        self._rpc, self._clock, self._index = rpc, rpc.runtime.clock, index
        self._publisher = Publisher(rpc, index, codec)
        self.intake = Intake(rpc, index, codec, self._publisher.run)
        self._ready_at = math.inf
        self._started_at = self._clock.monotonic()
        self._peers: dict[str, Upstream] = {}
        self._duties: dict[str, Duty] = {}
        self._far_attempts = Budget(self._clock, FAR_ATTEMPTS_PER_S, MAX_FAR_ATTEMPTS_AT_ONCE)
        self._hedges = Budget(self._clock, HEDGES_PER_S, MAX_HEDGES_AT_ONCE)
        # Since when this node has run without a stall, and when another site last pushed to it.
        self._awake_since, self._in_touch_at = self._started_at, -math.inf
        self._map_changed = False
        # When this node was last cut off, and the sites that it has yet to catch up on.
        self._cut_off_at = -math.inf
        self._missed_sites: list[str] = []
        self._read_fleet_map()
        rpc.topology.watch(self._note_map_change)
        rpc.serve(SUBSCRIBE, self._serve_subscribe, index_nodes(rpc.topology))
        rpc.serve(CONFIRM, self._serve_confirm, any_node)
        rpc.receive(PUSH, self._receive, any_node)
        rpc.runtime.spawn(self._run(), "collect and publish listing updates")
        rpc.runtime.spawn(self._rebuild(disk), "rebuild and archive the listing index")

    @property
    def is_ready(self) -> bool:
        return self._ready_at < math.inf

    def _note_map_change(self, _group: Group) -> None:
        self._map_changed = True

    def _read_fleet_map(self) -> None:
        topology, name = self._rpc.topology, self._rpc.name
        self._map_changed = False
        self.intake.live_sites = {site.number: site.name for site in topology.sites()}
        for number in [n for n in self._index.copies if n not in self.intake.live_sites]:
            self._index.drop(number)
        self._peers = {
            peer: self._peers.get(peer) or Upstream(self.intake, peer)
            for region in topology.regions()
            for peer in index_members(region)
            if peer != name
        }
        duties = {}
        for site in topology.sites():
            regions = [members for _, members in index_line(topology, site)]
            line = [member for members in regions for member in members]
            if name in line and site.members:
                duty = duties[site.name] = self._duties.get(site.name) or Duty(self.intake, site)
                duty.site, duty.earlier_collectors = site, line[: line.index(name)]
                duty.is_far = not any(name in members for members in regions[:NEAR_REGIONS])
        self._duties = duties

    async def _serve_subscribe(self, peer: Identity, request: Subscribe) -> Subscribed:
        if upstream := self._peers.get(peer.name):
            upstream.notice_run(request.run)
        return self._publisher.subscribe(peer, request)

    async def _serve_confirm(self, _peer: Identity, _request: None) -> None:
        """Calls and pushes share a connection, so there is nothing left to wait for."""

    def _receive(self, peer: Identity, push: Push) -> None:
        if peer.site != self._rpc.site:
            self._in_touch_at = self._clock.monotonic()
        if upstream := self._peers.get(peer.name):
            upstream.receive(push)
        elif duty := self._duties.get(peer.site):
            duty.receive(peer.name, push)

    async def _run(self) -> None:
        now = self._clock.monotonic()
        while True:
            if self._map_changed:
                self._read_fleet_map()
            last_round_at, now = now, self._clock.monotonic()
            if now - last_round_at > LOST_AFTER_S:
                self._awake_since = now
            self._review_absence(now)
            next_round_at = now + until_next(self.intake.beat_at, now)
            late = self._late_duties(now)
            self._publish()
            for upstream in self._peers.values():
                upstream.tend(now)
            for duty in self._pressing_duties(now):
                self._tend(duty, now)
            if late and (late := await self._publish_late(late, RESEND_S)):
                self._ask_other_replicas(late)
                await self._publish_late(late, OTHER_REPLICA_S)
            await asyncio.sleep(next_round_at - self._clock.monotonic())

    async def _rebuild(self, disk: Disk | None) -> None:
        while not self._is_rebuilt(self._clock.monotonic()):
            await asyncio.sleep(ROUND_S)
        archive = Archive(self.intake, disk) if disk else None
        if archive:
            await archive.recall()
        self._ready_at = self._clock.monotonic()
        if archive:
            await archive.keep()

    def _late_duties(self, now: float) -> list[Duty]:
        """The sites that this node collects, and that have missed the round."""
        return [
            duty
            for duty in self._duties.values()
            if now - duty.pushed_at < SILENT_S and duty.site.number not in self.intake.collected
        ]

    async def _publish_late(self, late: list[Duty], wait_s: float) -> list[Duty]:
        """As soon as all have pushed, or else after the wait. Returns those that have not."""
        missing = await self.intake.wait_for({duty.site.number for duty in late}, wait_s)
        self._publish()
        return [duty for duty in late if duty.site.number in missing]

    def _ask_other_replicas(self, late: list[Duty]) -> None:
        """A packet that was lost twice holds up its connection for 0.7 s, and thrice for 1.6."""
        for duty in late:
            if (name := duty.spare_replica()) and self._hedges.take():
                self._rpc.runtime.counts["listing_feeds_hedged"] += 1
                duty.follow(name).tend(self._clock.monotonic())

    def _publish(self) -> None:
        copies, collected = self._index.copies, self.intake.collected
        self._publisher.publish([copies[number] for number in collected if number in copies])
        collected.clear()

    def _pressing_duties(self, now: float) -> list[Duty]:
        held, old = self._index.watermarks, now - SILENT_S
        return [
            duty
            for duty in self._duties.values()
            if duty.upstreams
            or not duty.earlier_collectors
            or held.get(duty.site.number, old) <= old
        ]

    def _tend(self, duty: Duty, now: float) -> None:
        number, runtime = duty.site.number, self._rpc.runtime
        slack_s = SLACK_TIMES * runtime.strain.late_s
        if duty.earlier_collectors and not self._must_stand_in(duty, now, slack_s):
            duty.give_up()
            self._publisher.forget(number)
            return
        if duty.needs_a_replica(now, slack_s):
            if duty.is_far and not self._may_try_far(duty, now):
                duty.upstreams = {n: u for n, u in duty.upstreams.items() if u.is_being_introduced}
                return
            if duty.earlier_collectors and not duty.upstreams:
                runtime.counts["listing_takeovers"] += 1
                if copy := self._index.copies.get(number):
                    self._publisher.resume(copy)
            duty.try_next_replica()
        for upstream in duty.upstreams.values():
            upstream.tend(now)

    def _may_try_far(self, duty: Duty, now: float) -> bool:
        """A node that is cut off sees every peer as lost. The sites take the ration in turn."""
        if now - self._in_touch_at > 2 * ROUND_S or not self._far_attempts.take():
            return False
        self._rpc.runtime.counts["listing_far_attempts"] += 1
        self._duties[duty.site.name] = self._duties.pop(duty.site.name)
        return True

    def _must_stand_in(self, duty: Duty, now: float, slack_s: float) -> bool:
        number = duty.site.number
        earlier = [self._peers[name] for name in duty.earlier_collectors]
        if any(now - peer.pushed_at.get(number, -math.inf) <= SILENT_S for peer in earlier):
            return False
        if duty.upstreams and now - duty.pushed_at < SILENT_S:
            return True
        slack_s += FAR_SLACK_S if duty.is_far else 0
        live = [peer for peer in earlier if not self._is_lost(peer, now - slack_s)]
        if duty.is_far and len(live) >= MAX_LIVE_COLLECTORS:
            return False
        if duty.upstreams:
            return True
        age_s = now - max(self._index.watermarks.get(number, -math.inf), self._awake_since)
        if not duty.is_far and all(self._rpc.is_down(peer.publisher) for peer in earlier):
            return age_s >= SILENT_S
        steps = sum(peer is not earlier[0] for peer in live)
        return age_s >= TAKE_OVER_AGE_S + TAKE_OVER_STEP_S * steps

    def _is_lost(self, peer: Upstream, now: float) -> bool:
        silent_s = now - max(peer.heard_at, self._awake_since)
        return silent_s > LOST_AFTER_S or self._rpc.is_down(peer.publisher)

    def _is_rebuilt(self, now: float) -> bool:
        """Answering sooner would drop from listings the servers of a cut site that a peer holds."""
        is_patient = now - self._started_at < REBUILD_PATIENCE_S
        return not self.unheard_sites() or not (is_patient or self._is_fetching(now))

    def _is_fetching(self, now: float) -> bool:
        return bool(self.intake.pulling) or now - self.intake.offered_at < OFFER_STANDS_S

    def unheard_sites(self) -> int:
        return len(self.intake.live_sites) - len(self._index.copies)

    def is_away(self, asking_site: str) -> bool:
        """From when it hears no other site, until it has caught up with its peers.

        Just after a cut it has some sites afresh and lacks what was launched at the others, and
        its answer would pass for that of a node which had heard all along. An asker has its own
        site's rows, so lacking those misleads nobody.
        """
        self._review_absence(self._clock.monotonic())
        return any(name != asking_site for name in self._missed_sites)

    def _review_absence(self, now: float) -> None:
        intake = self.intake
        if self.is_ready and not intake.hears_two_sites():
            self._cut_off_at = now
            self._missed_sites = [intake.live_sites[site] for site in intake.lacking()]
        elif self._missed_sites:
            held = self._index.watermarks
            awaits_peers = now - self._cut_off_at < REBUILD_PATIENCE_S and any(self._silences(now))
            self._missed_sites = [
                name
                for site, name in intake.live_sites.items()
                if held.get(site, -math.inf) < now - OUTDATED_AFTER_S
                and (awaits_peers or intake.arrears.owes(site, now))
            ]

    def _silences(self, now: float) -> Iterator[bool]:
        """For each peer, whether it has failed to say lately what this node lacks."""
        return (now - peer.compared_at > OFFER_STANDS_S for peer in self._peers.values())

    def may_lack_known_rows(self) -> bool:
        """Whether another node may hold rows that this one does not."""
        now = self._clock.monotonic()
        back_at = max(self._cut_off_at, self._awake_since, self._ready_at)
        is_just_back = now - back_at < REBUILD_PATIENCE_S
        is_alone = bool(self._peers) and all(self._silences(now))
        if (is_just_back or is_alone) and self.intake.lacking(LAGGING_S):
            return True
        is_offered = now - self.intake.offered_at < OFFER_STANDS_S
        return is_offered and self._has_unheard_or_recalled(now)

    def _has_unheard_or_recalled(self, now: float) -> bool:
        copies = self._index.copies.values()
        return bool(self.unheard_sites()) or any(now - c.as_of >= UNKNOWN_AGE_S for c in copies)
