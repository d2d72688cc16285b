"""An endpoint loses its core while it puts a page together."""

import pytest

from simulation.world.cores import Meter
from skerry.api.compute import server_lists, server_rows
from skerry.listing.endpoint import merge, site
from skerry.mapper.ages import BOUND_MS, held_up
from tests.listing.test_split_index import with_tenants

HERE, THERE = "site-001", "site-002"


def lose_time_in(fleet, monkeypatch, module, name, lost_s):
    meter, work = Meter(), getattr(module, name)
    fleet.leader(HERE).run_on(meter)

    def slowly(*given):
        monkeypatch.undo()
        meter.spent_s += lost_s
        return work(*given)

    monkeypatch.setattr(module, name, slowly)


@pytest.fixture
def fleet(make_fleet):
    fleet = make_fleet()
    fleet.tenant.at(THERE).boot(site=THERE)
    fleet.world.run_for(3)
    fleet.client = fleet.tenant.at(fleet.leader(HERE))
    return fleet


@pytest.mark.parametrize(
    "step", [(merge, "_winners"), (server_rows, "rows_of"), (server_rows, "body_of")]
)
def test_the_ages_count_back_from_the_finished_reply(fleet, monkeypatch, step):
    lose_time_in(fleet, monkeypatch, *step, lost_s=1.0)
    reply = fleet.client.list("freshness=true").expect(200)
    (row,), age_ms = reply.json["servers"], reply.json["freshness"]["age_ms"]
    assert int(reply.headers["skerry-age-ms"]) == age_ms >= row["skerry:age_ms"] > 1000


@pytest.mark.parametrize("step", [(merge, "_winners"), (site, "of_parts")])
def test_so_do_those_of_a_page_from_every_part_of_a_split_index(make_fleet, monkeypatch, step):
    fleet = with_tenants(make_fleet(sites=9, regions=3, splits_index=True))
    admin = fleet.admin.at(fleet.leader(HERE))
    admin.list("all_tenants=1").expect(200)
    lose_time_in(fleet, monkeypatch, *step, lost_s=2.0)
    rows = admin.list("all_tenants=1&freshness=true").expect(200).json["servers"]
    assert min(row["skerry:age_ms"] for row in rows) > 2000


def test_a_page_that_passes_its_bound_meanwhile_is_read_again(fleet, monkeypatch):
    def passed_once(page, _):
        monkeypatch.undo()
        return held_up(page, BOUND_MS)

    monkeypatch.setattr(server_lists, "held_up", passed_once)
    assert int(fleet.client.list().expect(200).headers["skerry-age-ms"]) <= BOUND_MS
    assert server_lists.held_up is held_up
