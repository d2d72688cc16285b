"""How every site's changes reach one index node.

Each site is followed by one index node, its collector, which publishes to all the others. The
site needs no failure detector: the other nodes see its age grow, and take over in a fixed order,
each until an earlier one is heard publishing the site again.
"""

import asyncio
import math
from dataclasses import dataclass

from skerry.listing.archive import UNKNOWN_AGE_S, Archive
from skerry.listing.index import Index
from skerry.listing.protocol import CONFIRM, PUSH, SUBSCRIBE, Codec, Push, Subscribe, Subscribed
from skerry.listing.publisher import Publisher, index_nodes
from skerry.listing.rounds import RESEND_S, ROUND_S, until_next
from skerry.listing.routes import index_line, index_members
from skerry.listing.upstream import RENEW_S, Intake, Upstream
from skerry.net.rpc import Rpc, any_node
from skerry.net.topology import Group, Identity
from skerry.runtime.disk import Disk

# The age at which the second node in line follows a site itself; each later one waits a step more.
TAKE_OVER_AGE_S = 2.0
TAKE_OVER_STEP_S = 0.7
# A replica that is silent for this long is left for the site's next.
SILENT_S = 1.2
# A node that still lacks sites this long after it started, and can pull nothing, answers anyway.
REBUILD_PATIENCE_S = 10.0
# Offers are repeated at each renewal of a subscription.
OFFER_STANDS_S = RENEW_S + 1


@dataclass(slots=True)
class _Duty:
    """A site that this node collects, or may have to."""

    site: Group
    earlier_collectors: list[str]
    upstream: Upstream | None = None
    began_at: float = 0.0
    turn: int = 0


class Collection:
    def __init__(self, rpc: Rpc, index: Index, codec: Codec, disk: Disk | None = None) -> None:
        self._rpc, self._clock, self._index = rpc, rpc.runtime.clock, index
        self._publisher = Publisher(rpc, index, codec)
        self.intake = Intake(rpc, index, codec, self._publisher.run)
        self.is_ready = False
        self._started_at = self._clock.monotonic()
        self._peers: dict[str, Upstream] = {}
        self._duties: dict[str, _Duty] = {}
        self._map_changed = False
        self._cut_off_at = -math.inf
        self._read_fleet_map()
        rpc.topology.watch(self._note_map_change)
        rpc.serve(SUBSCRIBE, self._serve_subscribe, index_nodes(rpc.topology))
        rpc.serve(CONFIRM, self._serve_confirm, any_node)
        rpc.receive(PUSH, self._receive, any_node)
        rpc.runtime.spawn(self._run(), "collect and publish listing updates")
        rpc.runtime.spawn(self._rebuild(disk), "rebuild and archive the listing index")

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
            line = [member for _, members in index_line(topology, site) for member in members]
            if name in line and site.members:
                duty = duties[site.name] = self._duties.get(site.name) or _Duty(site, [])
                duty.site, duty.earlier_collectors = site, line[: line.index(name)]
        self._duties = duties

    async def _serve_subscribe(self, peer: Identity, request: Subscribe) -> Subscribed:
        if upstream := self._peers.get(peer.name):
            upstream.notice_run(request.run)
        return self._publisher.subscribe(peer, request)

    async def _serve_confirm(self, _peer: Identity, _request: None) -> None:
        """Calls and pushes share a connection, so there is nothing left to wait for."""

    def _receive(self, peer: Identity, push: Push) -> None:
        if peer.role == "region":
            upstream = self._peers.get(peer.name)
        else:
            duty = self._duties.get(peer.site)
            upstream = duty.upstream if duty else None
        if upstream and upstream.publisher == peer.name:
            upstream.receive(push)

    async def _run(self) -> None:
        while True:
            if self._map_changed:
                self._read_fleet_map()
            now = self._clock.monotonic()
            if self._is_cut_off():
                self._cut_off_at = now
            is_any_late = self._is_any_late(now)
            self._publish()
            for upstream in self._peers.values():
                upstream.tend(now)
            for duty in self._duties.values():
                self._tend(duty, now)
            if is_any_late:
                await asyncio.sleep(RESEND_S)
                self._publish()
            await asyncio.sleep(until_next(self.intake.beat_at, self._clock.monotonic()))

    async def _rebuild(self, disk: Disk | None) -> None:
        while not self._is_rebuilt(self._clock.monotonic()):
            await asyncio.sleep(ROUND_S)
        if disk is None:
            self.is_ready = True
            return
        archive = Archive(self.intake, disk)
        await archive.recall()
        self.is_ready = True
        await archive.keep()

    def _is_any_late(self, now: float) -> bool:
        """Whether a site that this node collects has missed the round."""
        return any(
            duty.upstream
            and duty.site.number not in self.intake.collected
            and now - duty.upstream.pushed_at.get(duty.site.number, -math.inf) < SILENT_S
            for duty in self._duties.values()
        )

    def _publish(self) -> None:
        copies, collected = self._index.copies, self.intake.collected
        self._publisher.publish([copies[number] for number in collected if number in copies])
        collected.clear()

    def _tend(self, duty: _Duty, now: float) -> None:
        number, upstream = duty.site.number, duty.upstream
        if duty.earlier_collectors and not self._must_stand_in(duty, now):
            if upstream:
                duty.upstream = None
                self._publisher.forget(number)
            return
        if upstream and (upstream.is_pulling or upstream.is_being_introduced):
            duty.began_at = now
        elif upstream and now - max(duty.began_at, upstream.pushed_at.get(number, 0)) > SILENT_S:
            duty.turn, upstream = duty.turn + 1, None
        if upstream is None:
            member = duty.site.members[duty.turn % len(duty.site.members)]
            upstream = duty.upstream = Upstream(self.intake, member.name, only_site=number)
            duty.began_at = now
        upstream.tend(now)

    def _must_stand_in(self, duty: _Duty, now: float) -> bool:
        number = duty.site.number
        if duty.upstream is None:
            copy = self._index.copies.get(number)
            age_s = now - max(copy.as_of if copy else -math.inf, self._started_at)
            if age_s < TAKE_OVER_AGE_S + TAKE_OVER_STEP_S * (len(duty.earlier_collectors) - 1):
                return False
        earlier = (self._peers[name] for name in duty.earlier_collectors)
        return all(now - peer.pushed_at.get(number, -math.inf) > SILENT_S for peer in earlier)

    def _is_rebuilt(self, now: float) -> bool:
        """Answering sooner would drop from listings the servers of a cut site that a peer holds."""
        is_patient = now - self._started_at < REBUILD_PATIENCE_S
        return not self.unheard_sites() or not (is_patient or self._is_fetching(now))

    def _is_fetching(self, now: float) -> bool:
        return bool(self.intake.pulling) or now - self.intake.offered_at < OFFER_STANDS_S

    def unheard_sites(self) -> int:
        return len(self.intake.live_sites) - len(self._index.copies)

    def is_rebuilding(self) -> bool:
        """Also just after its own link returns, if it restarted while that was cut.

        It then has some sites afresh and others not at all, and its answer would pass for whole.
        """
        if not self.is_ready:
            return True
        now = self._clock.monotonic()
        is_back = now - self._cut_off_at < REBUILD_PATIENCE_S and not self._is_cut_off()
        return is_back and self._has_unheard_or_recalled(now)

    def may_lack_known_rows(self) -> bool:
        """Whether another node may hold rows that this one does not."""
        now = self._clock.monotonic()
        if now - self._cut_off_at < REBUILD_PATIENCE_S and self.intake.lacking():
            return True
        is_alone = bool(self._peers) and now - self.intake.peer_answered_at > OFFER_STANDS_S
        if is_alone and self.intake.lacking():
            return True
        is_offered = now - self.intake.offered_at < OFFER_STANDS_S
        return is_offered and self._has_unheard_or_recalled(now)

    def _is_cut_off(self) -> bool:
        return self.is_ready and 0 < len(self.intake.live_sites) - 1 <= len(self.intake.lacking())

    def _has_unheard_or_recalled(self, now: float) -> bool:
        copies = self._index.copies.values()
        return bool(self.unheard_sites()) or any(now - c.as_of >= UNKNOWN_AGE_S for c in copies)
