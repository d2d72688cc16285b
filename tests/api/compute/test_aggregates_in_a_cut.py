"""What the list of aggregates still gets wrong."""

import pytest

from simulation.fleet.client import COMPUTE


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Its region has yet to hear of it")
def test_an_aggregate_that_a_cut_site_made_is_listed_elsewhere_or_the_list_is_refused(make_fleet):
    fleet, url = make_fleet(sites=4, replicas=1), f"{COMPUTE}/os-aggregates"
    fleet.cut("site-004")
    aggregate = {"name": "gpu", "availability_zone": "site-004"}
    fleet.admin.at("site-004").post(url, {"aggregate": aggregate}).expect(200)
    reply = fleet.admin.get(url)
    assert reply.status == 503 or [each["name"] for each in reply.json["aggregates"]] == ["gpu"]
