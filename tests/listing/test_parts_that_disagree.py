"""The parts of a split index hear of a returned site one after another."""

import pytest

from tests.listing.test_changes import Poller
from tests.listing.test_split_index import THERE, with_tenants

ZONE = "OS-EXT-AZ:availability_zone"


def test_every_server_of_a_named_site_is_unknown(make_fleet):
    fleet = with_tenants(make_fleet(sites=9, regions=3, splits_index=True))
    admin, query = fleet.admin.at("site-001"), "all_tenants=1&freshness=true"
    away = max(row[ZONE] for row in admin.list(query).json["servers"])
    fleet.cut(away)
    fleet.world.run_for(10)
    fleet.heal()
    for _ in range(500):
        page = admin.list(query).json
        if away not in page["freshness"]["unavailable_sites"]:
            return
        assert {row["status"] for row in page["servers"] if row[ZONE] == away} == {"UNKNOWN"}
        fleet.world.run_for(0.02)
    pytest.fail(f"{away} is still named.")


@pytest.mark.parametrize("every_s", [0.02, 0.3])
def test_a_poller_sees_a_named_site_as_unknown_and_is_not_left_so(make_fleet, every_s):
    fleet = with_tenants(make_fleet(sites=9, regions=3, splits_index=True))
    poller = Poller(fleet, fleet.admin.at("site-001"), "all_tenants=1&freshness=true")
    away = [each for (_, site), each in fleet.ids.items() if site == THERE]
    fleet.cut(THERE)
    poller.poll(after_s=10).expect(200)
    fleet.heal()
    ends_at = fleet.world.now + 10
    while THERE in poller.poll(every_s).expect(200).json["freshness"]["unavailable_sites"]:
        assert {poller.latest.get(each, "UNKNOWN") for each in away} == {"UNKNOWN"}
        assert fleet.world.now < ends_at
    assert {poller.seen[each] for each in away} == {"ACTIVE"}
