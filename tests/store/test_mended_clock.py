"""A leader's clock that was ahead for a moment costs nothing once it is right again."""

import pytest

from simulation.fleet.client import COMPUTE
from skerry.monitoring.audit.receipts import Receipts
from skerry.store.outcomes import SLOW_MS_PER_S, Outcome, Outcomes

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


def test_a_quiet_writer_keeps_up_with_a_busy_one_that_still_goes_by_the_fast_clock(make_fleet):
    fleet = make_fleet(sites=3)
    path, leader = f"{COMPUTE}/servers/{fleet.tenant.boot(site=SITE)}", fleet.leader(SITE)
    busy, quiet = fleet.tenant.at("site-002/node-1"), fleet.tenant.at("site-003/node-1")

    def be_busy():
        for _ in range(40):
            busy.put(path, BODY).expect(200)
            fleet.world.run_for(1)

    leader.wall_skew_s = 6 * 3600
    fleet.tenant.at(leader).put(path, BODY).expect(200)
    be_busy()
    leader.wall_skew_s = 0
    be_busy()
    quiet.put(path, BODY).expect(200)
    be_busy()
    leader.pause()
    quiet.put(path, BODY).expect(200)


def test_a_replicas_own_flood_keeps_the_slow_pace():
    outcomes = Outcomes(10**9, 0.0)
    for n in range(10_000):
        now = n / 1000
        stamp_ms = outcomes.present_ms(0, now)
        assert outcomes.is_timely(stamp_ms, 0, now)
        outcomes.record(n.to_bytes(4), stamp_ms, Outcome(), now)
    assert outcomes.highest_ms - 10**9 <= 10 * SLOW_MS_PER_S + 1
