"""Whatever becomes of the node that named a site in a poll, the next poll pays what was owed."""

from email.utils import parsedate_to_datetime
from types import SimpleNamespace

import pytest

from tests.compute.test_restore import back_up, restore
from tests.listing.test_changes import Poller, at, come_and_go, poll_between_two_indexes, restart


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=4)


def index_names(fleet, region):
    return [node.name for node in fleet.nodes(region)[:2]]


def wipe(node):
    node.power_off()
    node.drive.wipe()


def assert_is_paid(poller, gone, after_s=20):
    poller.poll(after_s).expect(200)
    assert poller.seen.get(gone) == "DELETED"
    assert "UNKNOWN" not in poller.seen.values()


@pytest.mark.parametrize("fate", ["stays away", "loses its disk", "is cut"])
def test_nothing_is_lost_with_the_node_that_named_a_site(fleet, fate):
    poller, gone = poll_between_two_indexes(fleet)
    first = fleet["region-01/node-1"]
    if fate != "is cut":
        wipe(first)
    fleet.world.internet.heal()
    if fate == "is cut":
        fleet.cut("site-001")
    elif fate == "loses its disk":
        first.start()
    poller.client = fleet.tenant.at("site-002")
    assert_is_paid(poller, gone)


def test_nothing_is_lost_when_the_region_is_restored_onto_empty_disks(make_fleet):
    """Only the second region's indexes have heard the site all along."""
    fleet = make_fleet(sites=6, regions=2, replicas=1)
    poller = Poller(fleet, fleet.tenant.at("site-001"))
    idle, region = fleet.tenant.at("site-006").boot(site="site-006"), "region-01"
    site = SimpleNamespace(fleet=fleet, name=region)
    backup = back_up(site)
    fleet.world.run_for(2)
    near = [*at(fleet, "site-001"), *at(fleet, "site-002")]
    fleet.world.internet.partition(near, [*at(fleet, "site-006"), *index_names(fleet, "region-02")])
    fleet.world.run_for(15)
    poller.poll().expect(200)
    assert poller.seen == {idle: "UNKNOWN"}
    for node in fleet.nodes(region):
        wipe(node)
    fleet.world.internet.heal()
    restore(site, backup)
    poller.client = fleet.tenant.at("site-006")
    poller.poll(after_s=20).expect(200)
    assert poller.seen == {idle: "ACTIVE"}


def test_nothing_is_lost_when_each_node_is_rebuilt_from_one_that_was_not_told(fleet):
    poller, gone = poll_between_two_indexes(fleet)
    first, second, third = fleet.nodes("region-01")
    wipe(first)
    restart(third)
    fleet.world.internet.heal()
    first.start()
    fleet.world.run_for(15)
    restart(second)
    poller.client = fleet.tenant.at("site-002")
    assert_is_paid(poller, gone)


def test_the_first_poll_after_a_heal_has_it_all_at_the_index_that_heard_it_all_along(fleet):
    poller, gone = poll_between_two_indexes(fleet)
    poller.client = fleet.tenant.at("site-002")
    assert_is_paid(poller, gone, after_s=0)


def test_an_index_that_was_just_cut_off_leaves_no_row_unknown(make_fleet):
    """It hears most sites until the cut, so for a moment it does not know that it is alone."""
    fleet = make_fleet(sites=4)
    idle = fleet.tenant.at("site-002").boot(site="site-002")
    poller = Poller(fleet, fleet.tenant.at("site-001"))
    fleet.world.internet.partition(at(fleet, "site-001"), at(fleet, "site-002"))
    fleet.world.run_for(8)
    fleet.cut("site-001")
    if poller.poll(after_s=0).status != 200:
        assert poller.seen == {}
    poller.client = fleet.tenant.at("site-002")
    poller.poll(after_s=10).expect(200)
    assert poller.seen == {idle: "ACTIVE"}


@pytest.mark.parametrize("skew_s", [-3600, -60, -10, -3, -1, 1, 1.9, 3, 10, 60, 3600])
def test_an_endpoints_wrong_clock_hides_no_change(fleet, skew_s):
    fleet.world.run_for(100)
    good, bad = (fleet.tenant.at(f"site-00{n}/node-2") for n in (1, 4))
    fleet.endpoint(bad.endpoint).wall_skew_s += skew_s
    poller, gone = Poller(fleet, good), []
    for client in (good, bad, good, bad, good):
        poller.client, poller._clock = client, fleet.endpoint(client.endpoint).runtime.clock
        reply = poller.poll(after_s=20)
        if reply.status == 200:
            assert poller.seen == dict.fromkeys(gone, "DELETED")
        else:
            assert client is bad and abs(skew_s) > 2 and b"clock" in reply.expect(503).body
        gone.append(come_and_go(fleet.tenant, "site-002"))


@pytest.mark.parametrize("skew_s", [10, 3600])
def test_polls_can_begin_from_the_date_of_a_listing_at_an_endpoint_that_is_ahead(fleet, skew_s):
    poller, ahead = Poller(fleet, fleet.tenant.at("site-001")), fleet["site-004/node-1"]
    ahead.wall_skew_s = skew_s
    date = fleet.tenant.at(ahead).list().expect(200).headers.get("date")
    poller._since = parsedate_to_datetime(date).timestamp() if date else ahead.runtime.clock.wall()
    assert_is_paid(poller, come_and_go(fleet.tenant, "site-002"))


def test_no_change_is_hidden_when_every_clock_is_set_back(fleet):
    fleet.world.run_for(100)
    poller = Poller(fleet, fleet.tenant.at("site-004"))
    poller.poll().expect(200)
    for process in fleet.world.processes.values():
        process.wall_skew_s -= 60
    gone = come_and_go(fleet.tenant, "site-002")
    assert_is_paid(poller, gone)


@pytest.mark.parametrize("site", ["site-001", "site-002", "site-003"])
def test_polls_stay_short_through_a_long_cut_of_a_site_with_a_region_node(fleet, site):
    tenant = fleet.tenant.at("site-004")
    for home in ("site-004", site):
        tenant.boot(site=home)
    fleet.world.run_for(20)
    poller = Poller(fleet, tenant)
    fleet.cut(site)
    for _ in range(10):
        assert poller.poll(after_s=30).expect(200).headers["skerry-unavailable-sites"] == "1"
        assert poller.latest == {}


@pytest.mark.parametrize(
    ("regions", "cut", "together"),
    [(1, "site-004", 1), (2, "site-001", 1), (3, "site-001", 3), (3, "site-007", 3)],
)
def test_polls_stay_short_through_a_rolling_restart_while_a_site_is_cut(
    make_fleet, regions, cut, together
):
    """The operator's command restarts one node of each region at a time."""
    fleet = make_fleet(sites=5 * regions, regions=regions, replicas=1)
    tenant = fleet.tenant.at("site-005")
    for home in ("site-005", cut):
        tenant.boot(site=home)
    fleet.world.run_for(20)
    poller = Poller(fleet, tenant)
    fleet.cut(cut)
    poller.poll(after_s=10).expect(200)
    in_turn = [fleet.nodes(region)[place] for place in range(3) for region in fleet.regions]
    for start in range(0, len(in_turn), together):
        for node in in_turn[start : start + together]:
            if node.identity.site != cut:
                restart(node)
        poller.poll(after_s=3).expect(200)
    poller.poll(after_s=10).expect(200)
    assert poller.seen == {}
