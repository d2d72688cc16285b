"""A leader's clock that was ahead for a moment costs nothing once it is right again."""

import pytest

from simulation.fleet.client import COMPUTE

SITE = "site-001"
OPEN = pytest.mark.xfail(strict=True, reason="journal/bugs/mended-clock-costs-every-later-write.md")


@pytest.mark.parametrize("ahead_s", [pytest.param(6 * 3600, marks=OPEN), 0])
def test_a_write_rides_out_a_frozen_leader_after_a_clock_was_mended(make_fleet, ahead_s):
    fleet = make_fleet(sites=1)
    path, body = f"{COMPUTE}/servers/{fleet.tenant.boot()}", {"server": {"name": "renamed"}}
    leader, follower = fleet.leader(SITE), fleet.followers(SITE)[0]
    leader.wall_skew_s = ahead_s
    fleet.tenant.at(leader).put(path, body).expect(200)
    leader.wall_skew_s = 0
    for _ in range(10):
        fleet.tenant.at(follower).put(path, body).expect(200)
        fleet.world.run_for(5)
    leader.pause()
    fleet.tenant.at(follower).put(path, body).expect(200)
