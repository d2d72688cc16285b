"""A leader's clock that was ahead for a moment costs nothing once it is right again."""

import pytest

from simulation.fleet.client import COMPUTE
from skerry.monitoring.audit.receipts import Receipts

SITE, BODY = "site-001", {"server": {"name": "renamed"}}
OPEN = pytest.mark.xfail(strict=True, reason="journal/bugs/mended-clock-costs-every-later-write.md")


def write_with_a_fast_clock(fleet, ahead_s):
    path, leader = f"{COMPUTE}/servers/{fleet.tenant.boot(site=SITE)}", fleet.leader(SITE)
    leader.wall_skew_s = ahead_s
    fleet.tenant.at(leader).put(path, BODY).expect(200)
    leader.wall_skew_s = 0
    return path


@pytest.mark.parametrize(
    ("ahead_s", "where", "writes"),
    [
        (0, "follower", 10),
        (6 * 3600, "follower", 10),
        (6 * 3600, "follower", 0),
        (6 * 3600, "another site", 10),
        (0, "another site", 0),
        pytest.param(6 * 3600, "another site", 0, marks=OPEN),
    ],
)
def test_a_write_rides_out_a_frozen_leader_after_a_clock_was_mended(
    make_fleet, ahead_s, where, writes
):
    fleet = make_fleet(sites=1 if where == "follower" else 2)
    path = write_with_a_fast_clock(fleet, ahead_s)
    node = fleet.followers(SITE)[0] if where == "follower" else fleet["site-002/node-1"]
    for _ in range(10):
        fleet.tenant.at(node if writes else fleet.leader(SITE)).put(path, BODY).expect(200)
        fleet.world.run_for(5)
    fleet.leader(SITE).pause()
    fleet.tenant.at(node).put(path, BODY).expect(200)


def test_stamps_return_to_the_true_time(make_fleet):
    fleet = make_fleet(sites=2)
    path, leader = write_with_a_fast_clock(fleet, 100), fleet.leader(SITE)
    for _ in range(60):
        fleet.tenant.at("site-002/node-1").put(path, BODY).expect(200)
        fleet.world.run_for(2)
    outcomes = leader.program.homes.replica.machine.outcomes
    assert outcomes.highest_ms < leader.runtime.clock.wall() * 1000


def test_a_receipt_has_the_true_time(make_fleet, monkeypatch):
    fleet, times = make_fleet(sites=1), []
    path, follower = write_with_a_fast_clock(fleet, 6 * 3600), fleet.followers(SITE)[0]
    for _ in range(10):
        fleet.tenant.at(follower).put(path, BODY).expect(200)
        fleet.world.run_for(5)
    monkeypatch.setattr(Receipts, "take", lambda _, _revision, at_ms, *__: times.append(at_ms))
    fleet.tenant.at(follower).put(path, BODY).expect(200)
    assert times
    assert all(abs(at_ms / 1000 - follower.runtime.clock.wall()) < 4 for at_ms in times)
