"""An index that holds its own region's rows, and other regions' only for projects listed here.

The first listing of a project fetches its rows from every region and subscribes to its changes.
There is no repair, failover or expiry, all of which would only add to its cost.
"""

import asyncio
from collections import defaultdict
from unittest.mock import patch

import msgspec

from skerry.listing import RegionListing, rows
from skerry.listing.clocks import PeerClock
from skerry.listing.copies.shelf import EVERY_PROJECT, rows_of
from skerry.listing.copies.site_copy import SiteCopy
from skerry.listing.indexing.collection import Collection
from skerry.listing.protocol import PAGE
from skerry.net.rpc import Method, any_node

Changes = list[tuple[int, float, tuple[bytes, ...], list[bytes]]]
FOLLOW = Method("demand.follow", list[bytes], tuple[float, bytes, bool])
CHANGES = Method("demand.changes", bytes, None)
decode = msgspec.msgpack.Decoder(Changes).decode
PUBLISH_EVERY_S = 0.2
TIMEOUT_S = 30.0
PART_ROWS = 500


class OwnRegion(Collection):
    def _read_fleet_map(self):
        super()._read_fleet_map()
        self._peers = {}
        self._followed_sites = {
            n: d for n, d in self._followed_sites.items() if d.site.region == self._rpc.group
        }
        for followed in self._followed_sites.values():
            followed.earlier = []
        self.own = [followed.site.number for followed in self._followed_sites.values()]


class DemandListing(RegionListing):
    def __init__(self, homes, tokens, voter, styles):
        with patch("skerry.listing.indexing.region.Collection", OwnRegion):
            super().__init__(homes, tokens, voter, styles=styles)
        rpc = homes.rpc
        node = rpc.name.partition("/")[2]
        self.peers = [f"{g.name}/{node}" for g in rpc.topology.regions() if g.name != rpc.group]
        self.followed: dict[bytes, asyncio.Task] = {}
        self._wanted_by: dict[bytes, list[str]] = defaultdict(list)
        self._unsent: dict[str, list[bytes]] = defaultdict(list)
        self._clocks: dict[str, PeerClock] = {}
        self._changed: dict[bytes, tuple[bytes, bytes | None]] = {}
        self._own = set(self.collection.own)
        self.index.watch(EVERY_PROJECT, self._note)
        rpc.serve(PAGE, self._serve_followed_page, any_node)
        rpc.serve(FOLLOW, self._serve_follow, any_node)
        rpc.receive(CHANGES, lambda peer, packed: self._take(peer.name, packed), any_node)
        homes.runtime.spawn(self._publish(), "publish")

    def follow(self, projects: list[bytes]) -> asyncio.Task:
        task = self._runtime.spawn(self._follow_everywhere(projects), "follow")
        self.followed |= dict.fromkeys(projects, task)
        return task

    async def _serve_followed_page(self, peer, request):
        project = (request.query.project_id or "").encode()
        if project not in self.followed:
            self._runtime.counts["cold_pages"] += 1
            self.follow([project])
        arrived_at = self._clock.monotonic()
        await asyncio.shield(self.followed[project])
        answer = await self._serve_page(peer, request)
        waited_ms = int((self._clock.monotonic() - arrived_at) * 1000)
        answer.ages.others -= waited_ms
        answer.ages.by_site = {n: age - waited_ms for n, age in answer.ages.by_site.items()}
        return answer

    async def _follow_everywhere(self, projects):
        async def follow_at(peer):
            is_last, request = False, projects
            while not is_last:
                asked_at = self._clock.monotonic()
                reading, packed, is_last = await self._rpc.call(peer, FOLLOW, request, TIMEOUT_S)
                clock = self._clocks.setdefault(peer, PeerClock(0, asked_at, reading))
                clock.refine(asked_at, reading, self._clock.monotonic())
                self._take(peer, packed)
                request = []

        await asyncio.gather(*map(follow_at, self.peers))

    async def _serve_follow(self, peer, projects):
        """With no projects, the next part of what the peer asked for earlier."""
        for project in projects:
            self._wanted_by[project].append(peer.name)
        shelves, unsent = self.index.shelves, self._unsent[peer.name]
        if projects == [EVERY_PROJECT]:
            unsent += (r[: rows.ID_BYTES] for n in self._own for r in self.index.copies[n].rows())
        unsent += (
            row[: rows.ID_BYTES]
            for project in projects
            if project in shelves
            for row in rows_of(shelves[project])
            if rows.site_of(row) in self._own
        )
        part = [(server_id, self.index.get(server_id)) for server_id in unsent[-PART_ROWS:]]
        del unsent[-PART_ROWS:]
        return self._clock.monotonic(), self._pack(part), not unsent

    def _note(self, shelves, old, new):
        server_id = (new or old)[: rows.ID_BYTES]
        if shelves is self.index.shelves and rows.site_of(server_id) in self._own:
            self._changed[server_id] = rows.project_of(new or old), new

    async def _publish(self):
        while True:
            await asyncio.sleep(PUBLISH_EVERY_S)
            changed, self._changed = self._changed, {}
            outgoing = {peer: {} for peer in self.peers}
            for server_id, (project, row) in changed.items():
                for scope in (project, EVERY_PROJECT):
                    for peer in self._wanted_by.get(scope, ()):
                        outgoing[peer][server_id] = row
            for peer, changes in outgoing.items() if self.collection.is_ready else ():
                self._rpc.send(peer, CHANGES, self._pack(changes.items()))

    def _pack(self, changes):
        by_site = {n: (n, self.index.copies[n].as_of, [], []) for n in self.collection.own}
        for server_id, row in changes:
            by_site[rows.site_of(server_id)][2 if row else 3].append(row or server_id)
        return self._codec.compress(msgspec.msgpack.encode(list(by_site.values())))

    def _take(self, peer, packed):
        if peer not in self._clocks:
            return
        for site, as_of, changed, gone in decode(self._codec._decompress(packed)):
            copy = self.index.copies.get(site) or SiteCopy(site)
            if changed or gone:
                self.index.change(copy, tuple(changed), tuple(gone))
            self.index.hold(copy, max(copy.as_of, self._clocks[peer].no_later_than(as_of)))
