import pytest

from skerry.lab.bench.client import BROKEN
from skerry.lab.bench.traces import Amount
from skerry.lab.chaos.checks.findings import Findings
from skerry.lab.chaos.checks.hosts import Guest, Guests
from skerry.lab.chaos.ending import sizes_that_fill
from skerry.lab.chaos.guests import GuestsCopy
from skerry.lab.chaos.history import Census, Tally
from tests.lab.chaos.stories import three_sites


def test_launches_may_fill_a_quota_but_not_pass_it(story):
    story.launch(1, "a", cores=4)
    story.launch(1, "b", cores=4)
    story.change(2, "a", "delete", 204)
    story.launch(2, "c", cores=4)
    assert not story.broken
    story.launch(3, "d")
    assert story.broken == {"quota"}


def test_instances_are_limited_too(story):
    story.limit(1, instances=1, cores=8)
    story.launch(2, "a")
    assert not story.broken
    story.launch(3, "b")
    assert story.broken == {"quota"}


def test_a_resize_holds_the_larger_size_until_it_is_confirmed(story):
    story.launch(1, "a", cores=8)
    story.change(2, "a", "resize", cores=4)
    story.launch(4, "b", cores=4)
    assert story.broken == {"quota"}
    story.change(3, "a", "confirm", 204)
    assert not story.broken


@pytest.mark.parametrize(("status", "broken"), [(504, set()), (200, {"quota"})])
def test_a_lower_limit_binds_once_it_is_acknowledged(story, status, broken):
    story.run.knows_faults = False
    story.launch(1, "a", cores=4)
    story.limit(2, status, cores=2)
    assert not story.broken
    story.launch(3, "b")
    assert story.broken == broken


@pytest.mark.parametrize(("status", "broken"), [(504, {"quota"}), (BROKEN, set())])
def test_a_limit_that_got_504_does_not_outlive_a_later_one(story, status, broken):
    story.run.knows_faults = False
    story.limit(1, status, cores=100)
    story.limit(2, cores=2)
    story.launch(3, "a", cores=4)
    assert story.broken == broken


def test_403_needs_a_quota_that_can_have_been_full(story):
    story.launch(1, "a", cores=8)
    story.change(2, "a", "delete", 204)
    story.launch(3, "b", 403)
    story.miss(4, "a")
    assert not story.broken
    story.launch(5, "c", 403)
    assert story.broken == {"over quota"}


def test_room_that_cannot_be_filled_again_is_a_leak(story):
    story.events.append(Tally("leaks", "cores that fit", 8, 8))
    assert not story.broken
    story.events.append(Tally("leaks", "cores that fit", 8, 7))
    assert story.broken == {"leaks"}


@pytest.mark.parametrize(
    ("found", "broken"),
    [
        ({"hosts": {"site-0-host": (8, 800)}}, set()),
        ({"hosts": {"site-0-host": (9, 800)}}, {"hosts"}),
        ({"hosts": {"site-0-host": (8, 801)}}, {"hosts"}),
        ({"shared_addresses": ["10.0.0.9"]}, {"hosts"}),
    ],
)
def test_an_admins_listing_shows_no_host_over_its_size(story, found, broken):
    call = {"tenant": 0, "site": 0, "home": 0, "sent": 1, "answered": 2, "status": 200}
    story.events.append(Census(**call, **found))
    assert story.broken == broken


def guest(at_ms, id, cores, power="running", site=0, event="applied"):
    return Guest(event, at_ms, f"site-{site}-host", id, "web", power, (cores, 100, 10))


def gone(*ids, site=0):
    return [guest(99, id, 0, "absent", site) for id in ids]


@pytest.mark.parametrize(
    ("records", "broken"),
    [
        ([[guest(1, "a", 4), guest(2, "b", 4), guest(3, "b", 4), *gone("a", "b")]], set()),
        ([[guest(1, "a", 4), guest(2, "b", 4), guest(3, "b", 5), *gone("a", "b")]], {"hosts"}),
        ([[guest(1, "a", 4, event="overcommit")]], {"hosts"}),
        ([[guest(1, "a", 4)]], {"leaks"}),
        ([[guest(1, "stray", 4), *gone("stray")]], {"refusals"}),
        (
            [[guest(1, "a", 8), *gone("a")], [guest(2, "b", 8, site=1), *gone("b", site=1)]],
            {"quota"},
        ),
        ([[guest(1, "a", 1), guest(2, "a", 1, site=1), *gone("a"), *gone("a", site=1)]], {"hosts"}),
    ],
)
def test_the_hypervisors_records_are_held_to_hosts_and_quotas(records, broken):
    run, findings = three_sites(), Findings()
    guests = Guests(run, {"a", "b"}, findings)
    for site, record in zip(run.sites, records, strict=False):
        guests.take(site, record)
    guests.check_quotas({0: (10, 12)})
    assert set(findings.broken) == broken


def test_no_line_of_a_hypervisors_record_is_lost_when_it_is_compacted(tmp_path):
    record, copy = tmp_path / "record", tmp_path / "copy"
    follower = GuestsCopy(record, copy)
    record.write_text("one\ntw")
    follower.catch_up()
    with record.open("a") as file:
        file.write("o\ntorn")
    (tmp_path / "new").write_text("three\n")
    (tmp_path / "new").replace(record)
    follower.catch_up()
    follower.close()
    assert copy.read_text() == "one\ntwo\nthree\n"


def test_a_new_copier_repeats_no_line_and_leaves_none_out(tmp_path):
    record, copy = tmp_path / "record", tmp_path / "copy"
    record.write_text("two\nthree\nfour\n")
    copy.write_text("one\ntwo\nthree\n")
    follower = GuestsCopy(record, copy)
    follower.carry_on()
    follower.catch_up()
    follower.close()
    assert copy.read_text() == "one\ntwo\nthree\nfour\n"


@pytest.mark.parametrize(("instances", "cores"), [(10, 24), (4, 8), (5, 5), (100, 317)])
def test_a_refill_asks_for_the_whole_quota(instances, cores):
    sizes = sizes_that_fill(instances, cores)
    assert sizes.total() == instances
    assert sum(size * count for size, count in sizes.items()) == cores


def test_ram_is_limited_too_where_it_does_not_follow_from_cores(story):
    story.limit(1, cores=8, ram_mb=10_000)
    story.launch(2, "a", ram_mb=8192)
    story.launch(3, "b", 403, ram_mb=2048)
    assert not story.broken
    story.launch(4, "c", 403, ram_mb=1024)
    assert story.broken == {"over quota"}
    story.launch(5, "d", ram_mb=2048)
    assert story.broken == {"over quota", "quota"}


@pytest.fixture
def reserved(story):
    """Half of the limit of 8 cores is kept for site 1."""
    story.run.reserves = {0: {1: Amount(2, 4, 16384)}}
    return story


def test_other_sites_may_use_only_what_is_not_reserved(reserved):
    reserved.launch(1, "a", cores=4)
    reserved.launch(2, "b", 403)
    reserved.launch(3, "c", cores=2, site=1, home=1)
    assert not reserved.broken
    reserved.launch(4, "d")
    assert reserved.broken == {"quota"}


def test_a_reserve_excuses_no_403_beside_it(reserved):
    reserved.launch(1, "a", 403, cores=4)
    assert reserved.broken == {"over quota"}


@pytest.mark.parametrize(
    ("status", "cores", "broken"),
    [(202, 2, set()), (503, 2, {"reserves"}), (504, 2, {"reserves", "service"}), (503, 4, set())],
)
def test_a_cut_site_must_launch_within_its_reserve(reserved, status, cores, broken):
    reserved.out("site-1", "cut", 1, 9)
    reserved.launch(2, "a", cores=2, site=1, home=1)
    reserved.launch(3, "b", status, cores=cores, site=1, home=1)
    assert reserved.broken == broken
