"""An index node that can offer its site's rows, but not send them, stops no other site."""

import asyncio
from functools import partial

import pytest

from skerry.listing.protocol import PAGE, POLL, PULL, PUSH
from tests.listing.test_changes import Poller

HERE = "site-006"


class NarrowPath:
    """A site's cut has just ended, but its pushes and its answers to some calls are still lost."""

    def __init__(self, make_fleet, regions=2, lost=(PULL, PAGE, POLL)):
        self.fleet = fleet = make_fleet(sites=6, regions=regions, replicas=1)
        self.index, self.is_mended = fleet[f"region-0{regions}/node-2"], False
        self.site = site = self.index.identity.site
        self.doomed, self.idle = (fleet.tenant.at(site).boot(site=site) for _ in range(2))
        fleet.world.run_for(20)
        self.poller = Poller(fleet, fleet.tenant.at(HERE))
        for node in (self.index, fleet[f"{site}/node-1"]):
            rpc = node.program.homes.rpc
            rpc.send = partial(self._send, rpc.send)
            for handler in (rpc._calls[m.name] for m in lost if m.name in rpc._calls):
                rpc.serve(handler.method, partial(self._answer, handler.run), handler.allow)
        fleet.cut(site)
        fleet.tenant.at(site).destroy(self.doomed).expect(204)
        self.poller.poll(after_s=60).expect(200)
        self.new = fleet.tenant.at(site).boot(site=site)
        fleet.heal()

    async def _answer(self, serve, peer, request):
        while not (self.is_mended or peer.site == self.site):
            await asyncio.sleep(0.1)
        return await serve(peer, request)

    def _send(self, send, member, method, message):
        if self.is_mended or method is not PUSH or member == self.index.name:
            send(member, method, message)

    def listed(self, at):
        return {row["id"] for row in self.fleet.tenant.at(at).list().expect(200).json["servers"]}


@pytest.mark.parametrize("is_cut_again", [False, True])
def test_polls_name_the_site_and_lose_nothing(make_fleet, is_cut_again):
    path = NarrowPath(make_fleet)
    fleet, poller = path.fleet, path.poller
    if is_cut_again:
        fleet.world.run_for(3)
        fleet.cut(path.site)
    for _ in range(40):
        assert poller.poll(after_s=1).expect(200).headers["skerry-unavailable-sites"] == "1"
    path.is_mended = True
    fleet.heal()
    for node in (*fleet.nodes("region-01"), fleet["region-02/node-1"]):
        node.kill()
    poller.poll(after_s=30).expect(200)
    assert poller.seen == {path.doomed: "DELETED", path.idle: "ACTIVE", path.new: "ACTIVE"}


@pytest.mark.parametrize("regions", [2, 1])
def test_listings_go_on(make_fleet, regions):
    path = NarrowPath(make_fleet, regions)
    for _ in range(20):
        path.fleet.world.run_for(2)
        assert path.listed(HERE) == {path.doomed, path.idle}


@pytest.mark.parametrize("regions", [2, 1])
def test_its_index_shows_other_sites_no_row_that_their_next_listing_would_lack(make_fleet, regions):
    path = NarrowPath(make_fleet, regions, lost=[PULL])
    for _ in range(5):
        path.fleet.world.run_for(8)
        assert path.listed(path.site) == {path.idle, path.new}
        for site in sorted({*path.fleet.sites} - {path.site}):
            assert path.listed(site) == {path.doomed, path.idle}
