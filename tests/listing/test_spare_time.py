"""Whoever else is silent, a page keeps enough of its time to read its own site's rows."""

import asyncio

import pytest
from msgspec.structs import replace

from skerry.listing.endpoint import reuse
from skerry.listing.protocol import PAGE
from skerry.models.kept import Moment
from skerry.net.rpc import Rpc

OWN_ROWS_S = 1.2


def delay(monkeypatch, owner, name, seconds):
    step = getattr(owner, name)

    async def late(*arguments):
        await asyncio.sleep(seconds)
        return await step(*arguments)

    monkeypatch.setattr(owner, name, late)


@pytest.mark.parametrize("also", ["doubted rows", "silent neighbour", "shared answer", "all"])
def test_page_that_waited_in_vain_has_time_for_a_slow_read_of_its_site(fleet, monkeypatch, also):
    node, neighbour = (n for n in fleet.nodes("site-001") if not n.program.homes.replica.is_leader)
    tenant, listing = fleet.tenant.at(node.name), node.program.listing
    fleet.tenant.at("site-002").boot(name="far")
    tenant.boot(name="near")
    fleet.world.run_for(6)
    sources, call_group = listing._sources, Rpc.call_group
    contact = sources.kept._contact(None)

    async def unanswered(rpc, group, method, *arguments, **options):
        await asyncio.sleep(60 if method is PAGE else 0)
        return await call_group(rpc, group, method, *arguments, **options)

    if also in ("doubted rows", "all"):
        contact = replace(contact, is_doubted=True)
    if also in ("silent neighbour", "all"):
        # It is asked both for the kept rows' age and for the fleet's time.
        contact = replace(contact, dating=replace(contact.dating, asked_at=Moment(1, 0.0)))
        monkeypatch.setattr(type(sources.fleet_time), "_is_known", False)
        fleet.world.after(5.9, neighbour.pause)  # Too late for its link to be found dead.
    if also in ("shared answer", "all"):
        monkeypatch.setattr(reuse, "BUSY_PAGES_PER_S", 0)
        delay(monkeypatch, listing._markers, "start", 2.5)
    monkeypatch.setattr(sources.kept, "_contact", lambda _: contact)
    monkeypatch.setattr(Rpc, "call_group", unanswered)
    delay(monkeypatch, listing._mirror, "search", OWN_ROWS_S)
    servers = tenant.list("freshness=true").expect(200).json["servers"]
    assert [server["name"] for server in servers] == ["near", "far"]
