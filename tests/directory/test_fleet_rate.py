"""A fleet refuses changes beyond its rate, but not a quiet tenant's, nor one that ends access."""

import pytest

from skerry.directory import pacing
from tests.directory.test_late_changes import BOUND_S, FLAVORS, V3, disable, statuses, tenants_of

RATE = 10


def flood(fleet, seconds):
    """Forty projects a second, at every home. Returns the replies, which come as time passes."""
    replies = []

    def make(number):
        pending = fleet.admin.begin("POST", f"{V3}/projects", {"project": {"name": f"p{number}"}})
        sent_at = fleet.world.now
        pending.then(lambda _: replies.append((pending.result().status, fleet.world.now - sent_at)))

    for number in range(40 * seconds):
        fleet.world.after(number / 40, make, number)
    return replies


@pytest.fixture
def fleet(make_fleet, monkeypatch):
    monkeypatch.setattr(pacing, "CHANGES_PER_S", RATE)
    monkeypatch.setattr(pacing, "OWN_BURST", 3)
    return make_fleet(sites=6, regions=3, replicas=1, hosts=1)


def test_all_homes_together_keep_to_the_rate_and_refuse_the_rest_quickly(fleet):
    fleet.world.run_for(10)
    replies = flood(fleet, 20)
    fleet.world.run_for(25)
    made = sum(status == 201 for status, _ in replies)
    assert 15 * RATE < made < (20 + pacing.BURST_S + 5) * RATE
    assert {status for status, _ in replies} == {201, 429} and len(replies) == 800
    assert max(took_s for status, took_s in replies if status == 429) < 0.5
    fleet.world.run_for(pacing.MOST_OWED_S)
    fleet.new_tenant("later")


def test_a_flood_stops_no_other_tenant_and_no_ending(fleet):
    quiet, leaver = tenants_of(fleet, "region-01", 2)
    replies = flood(fleet, 20)
    fleet.world.run_until(lambda: sum(status == 429 for status, _ in replies) > 20)
    quiet.post("/compute/v2.1/os-keypairs", {"keypair": {"name": "laptop"}}).expect(201)
    disable(fleet.admin, leaver)
    fleet.world.run_for(BOUND_S)
    assert statuses(fleet, leaver) == {401}
    quiet.get(FLAVORS).expect(200)


def test_a_home_whose_trustees_are_silent_queues_only_a_few_changes(make_fleet):
    fleet = make_fleet(sites=4, replicas=1, hosts=1)
    fleet.cut(*fleet.sites[2:])
    replies = flood(fleet, 5)
    fleet.world.run_for(20)
    queued = sum(status == 504 for status, _ in replies)
    assert {status for status, _ in replies} == {503, 504} and queued < 100
    fleet.heal()
    fleet.world.run_for(10)
    assert len(fleet.admin.get(f"{V3}/projects").json["projects"]) == queued + 2
