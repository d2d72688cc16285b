"""The parts of a split index hear of a returned site one after another."""

import pytest

from tests.listing.test_split_index import with_tenants

ZONE = "OS-EXT-AZ:availability_zone"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/named-site-has-current-rows.md"
)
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
