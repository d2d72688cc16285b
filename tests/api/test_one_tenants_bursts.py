"""What one tenant sends all at once neither holds up a node nor gets others refused."""

import pytest

from benchmarks.busy_loop import BusyLoop
from simulation.fleet.client import COMPUTE
from simulation.fleet.fleet import PASSWORD
from skerry.api.gateway import Gateway
from skerry.runtime import admission


class RenderingLoop(BusyLoop):
    """Only replies take time, at 50 MB a second."""

    sent_bytes = 0

    @classmethod
    def meter(cls):
        return cls.sent_bytes / 50e6


@pytest.mark.xfail(strict=True, reason="Listings that waited for the index all resume in one turn")
def test_a_burst_of_large_listings_does_not_freeze_their_node(make_fleet, monkeypatch):
    finish = Gateway._finish

    def count(gateway, visit, response):
        RenderingLoop.sent_bytes += len(response.body)
        finish(gateway, visit, response)

    monkeypatch.setattr(Gateway, "_finish", count)
    monkeypatch.setattr("simulation.world.process.Loop", RenderingLoop)
    fleet = make_fleet(sites=4, replicas=1)
    fleet.tenant.launch(min_count=30, metadata=dict.fromkeys(map(str, range(100)), "x" * 255))
    fleet.world.run_for(5)
    monkeypatch.setattr(RenderingLoop, "is_timed", True)
    tenant = fleet.tenant.at(node := fleet.leader("site-004"))
    calls = [tenant.begin("GET", f"{COMPUTE}/servers/detail") for _ in range(300)]
    fleet.world.run_until(lambda: all(call.done for call in calls))
    assert node.loop.longest_turn_s < 1


def test_a_storm_of_one_users_logins_leaves_room_for_anothers(make_fleet, monkeypatch):
    fleet = make_fleet(sites=1)
    fleet.new_tenant("other")
    monkeypatch.setattr(admission, "MAX_WAITING", 16)
    storm = [fleet.anonymous.begin_login("demo", PASSWORD, "demo") for _ in range(100)]
    other = fleet.anonymous.begin_login("other", PASSWORD, "other")
    assert 429 in {login.result().status for login in storm}
    other.result().expect(201)
