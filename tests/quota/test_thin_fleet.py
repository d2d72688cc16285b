"""Sites that share no link still trade in one round trip, unless UDP is blocked."""

import pytest

from skerry.net import mesh
from tests.quota.probes import FAR, NEAR, fill, settle_at
from tests.quota.test_timing import timed_launch


@pytest.fixture
def fleet(make_fleet, monkeypatch):
    monkeypatch.setattr(mesh, "MAX_PEERS", 0)
    return make_fleet(sites=10, regions=2, index_nodes=1)


@pytest.mark.parametrize("is_blocked", [False, True])
def test_rights_pass_a_relay_only_when_udp_is_blocked(fleet, is_blocked):
    fleet.world.internet.sites_without_udp |= {FAR} if is_blocked else set()
    tenant = fleet.new_tenant("web", cores=2)
    settle_at(tenant, NEAR, servers=1)
    fleet.world.run_for(30)
    for member in (*fleet.groups["region-01"].members, *fleet.groups["region-02"].members):
        fleet[member.name].pause()
        fleet.world.timeline.after(1.0, fleet[member.name].resume)
    reply, parts, _ = timed_launch(tenant.at(FAR), FAR)
    reply.expect(202)
    round_trips = parts["rights"] / 1000 / fleet.world.internet.round_trip_s(NEAR, FAR)
    assert (round_trips > 1.5) == is_blocked
    fleet.world.run_for(10)
    assert not fill(tenant, FAR)
