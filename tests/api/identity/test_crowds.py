"""Many edits of one record, and many logins, at once."""

from collections import Counter

from simulation.fleet.fleet import PASSWORD
from skerry.runtime import door

IMAGES = "/image/v2/images"


def tag_at_once(fleet, sites, number):
    image_id = fleet.tenant.post(IMAGES, {"name": "mine"}).expect(201).json["id"]
    fleet.world.run_for(2)
    asked = {
        f"t{n}": fleet.tenant.at(sites[n % len(sites)]).begin(
            "PUT", f"{IMAGES}/{image_id}/tags/t{n}"
        )
        for n in range(number)
    }
    statuses = {tag: pending.result().status for tag, pending in asked.items()}
    fleet.world.run_for(5)
    tags = fleet.tenant.get(f"{IMAGES}/{image_id}").json["tags"]
    assert set(tags) == {tag for tag, status in statuses.items() if status == 204}
    return Counter(statuses.values())


def test_parallel_edits_of_one_record_all_succeed(fleet):
    assert tag_at_once(fleet, ["site-002"], 20) == {204: 20}
    assert tag_at_once(fleet, fleet.sites, 20) == {204: 20}


def test_edits_that_cannot_begin_in_time_get_429_and_do_nothing(make_fleet):
    fleet = make_fleet(sites=2, regions=2, replicas=1, hosts=1)
    assert tag_at_once(fleet, fleet.sites, 70).keys() == {204, 429}


def test_a_repeated_login_does_not_queue_behind_another_users(fleet, monkeypatch):
    fleet.new_tenant("stormy")
    monkeypatch.setattr(door, "MAX_WAITING", 20)
    client = fleet.anonymous
    storm = [client.begin_login("stormy", PASSWORD, "stormy") for _ in range(100)]
    storm += [client.begin_login("demo", "a guess", "demo") for _ in range(100)]
    client.begin_login("demo", PASSWORD, "demo").result().expect(201)
    assert 429 in {pending.result().status for pending in storm}
