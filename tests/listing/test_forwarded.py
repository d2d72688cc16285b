"""What an endpoint was told by another site yields to anything later that an index knows."""

from types import SimpleNamespace

import pytest

from skerry.listing import BOUND_MS
from tests.compute.test_restore import back_up, restore


@pytest.mark.parametrize("workers", [0, 2])
def test_a_server_that_a_restore_brings_back_is_listed_where_it_was_seen_gone(make_fleet, workers):
    fleet = make_fleet(workers=workers)
    site, tenant = SimpleNamespace(fleet=fleet, name="site-003"), fleet.tenant.at("site-001/node-2")
    server_id = tenant.boot(site=site.name)
    backup = back_up(site)
    tenant.destroy(server_id).expect(204)
    deadline = fleet.world.now + 0.5
    while tenant.show(server_id).expect(200, 404).status != 404:
        assert fleet.world.now < deadline
        fleet.world.run_for(0.01)
    seen_gone_at = fleet.world.now
    assert tenant.list().expect(200).json["servers"] == []

    restore(site, backup)
    restored_at, judged = fleet.world.now, 0
    while (sent_at := fleet.world.now) < seen_gone_at + BOUND_MS / 1000:
        listing = tenant.list("freshness=true").expect(200).json
        age_s = listing["freshness"]["age_ms"] / 1000
        if sent_at - age_s > restored_at and not listing["freshness"]["unavailable_sites"]:
            assert [server["id"] for server in listing["servers"]] == [server_id]
            judged += 1
        fleet.world.run_for(0.1)
    assert judged
