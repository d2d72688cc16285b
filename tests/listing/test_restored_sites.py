"""A restored site does not list itself as whole while its hosts may bring servers back."""

import asyncio
from types import SimpleNamespace

import pytest

from simulation.fleet import COMPUTE
from skerry.listing.endpoint.mirror import Mirror
from tests.compute.test_restore import back_up, restore
from tests.listing.test_absence import CUT, found, open_till


@pytest.fixture
def fleet(make_fleet):
    """Its restored site's agent is paused, and runs a server that the backup lacks."""
    fleet = make_fleet(sites=4)
    open_till(fleet, "old")
    backup = back_up(site := SimpleNamespace(fleet=fleet, name=CUT))
    open_till(fleet)
    fleet.world.run_for(5)
    fleet.agent(CUT).pause()
    restore(site, backup)
    fleet.world.run_for(15)
    return fleet


each_query = pytest.mark.parametrize("query", ["", f"availability_zone={CUT}"])


@each_query
def test_no_list_lacks_a_server_that_an_unheard_host_runs(fleet, query):
    here, elsewhere = fleet.tenant.at(CUT), fleet.tenant.at("site-004")
    assert b"was restored" in here.list(query).expect(503).body
    known = here.list(f"{query}&freshness=true")
    assert "old" in found(known) and known.json["freshness"]["unavailable_sites"] == [CUT]
    assert found(elsewhere.list(query)) == {"old": "UNKNOWN", "till": "UNKNOWN"}
    fleet.agent(CUT).resume()
    fleet.world.run_for(20)
    for tenant in (here, elsewhere):
        assert found(tenant.list(query)) == {"old": "ACTIVE", "till": "ACTIVE"}


@each_query
def test_the_backups_rows_do_not_pass_for_current(fleet, query):
    (row,) = fleet.tenant.at(CUT).list(f"{query}&freshness=true").expect(200).json["servers"]
    assert row["status"] == "UNKNOWN" and row["skerry:age_ms"] > 20_000


@each_query
def test_nor_does_a_page_that_was_read_just_before_the_last_host_was_heard(
    fleet, monkeypatch, query
):
    async def search_slowly(*arguments):
        rows = await search(*arguments)
        fleet.agent(CUT).resume()
        await asyncio.sleep(3)
        return rows

    search = Mirror.search
    monkeypatch.setattr(Mirror, "search", search_slowly)
    reply = fleet.tenant.at(CUT).get(f"{COMPUTE}/servers/detail?name=till&{query}")
    assert reply.status == 503 or "till" in found(reply)
    monkeypatch.undo()
    assert "till" in found(fleet.tenant.at(CUT).list(query))
