"""A poll goes by one reading of its endpoint's clock, which others have checked."""

from email.utils import parsedate_to_datetime

import pytest

from skerry.listing import BOUND_MS
from skerry.mapper import replace
from skerry.net.topology import Member
from tests.listing.test_changes import Poller, come_and_go
from tests.listing.test_restarts import restart, restore_the_site

SITE, ZONE = "site-004", "availability_zone=site-004"


@pytest.fixture
def fleet(make_fleet):
    fleet = make_fleet(sites=4)
    come_and_go(fleet.tenant, SITE)  # Which leaves rights there for another.
    fleet.world.run_for(100)
    return fleet


def set_clocks(fleet, skew_s):
    for node in fleet.nodes(SITE):
        node.wall_skew_s = skew_s


@pytest.mark.parametrize("skew_s", [-60, 60])
def test_a_site_whose_clocks_are_all_wrong_refuses_a_poll_of_its_zone(fleet, skew_s):
    set_clocks(fleet, skew_s)
    assert b"clock" in Poller(fleet, fleet.tenant.at(SITE), ZONE).poll().expect(503).body


def test_a_site_whose_clocks_were_ahead_in_a_cut_hides_no_change_once_they_are_mended(fleet):
    fleet.cut(SITE)
    set_clocks(fleet, 60)
    poller = Poller(fleet, fleet.tenant.at(SITE), ZONE)
    poller.poll(after_s=10).expect(200)
    fleet.heal()
    set_clocks(fleet, 0)
    gone = come_and_go(fleet.tenant, SITE)
    poller.poll(after_s=15).expect(200)
    assert poller.seen == {gone: "DELETED"}


def test_a_poller_can_move_to_a_cut_site_whose_clocks_are_as_slow_as_indexes_allow(fleet):
    set_clocks(fleet, -11)
    fleet.world.run_for(30)
    poller = Poller(fleet, fleet.tenant.at("site-001"), ZONE)
    poller.poll().expect(200)
    fleet.cut(SITE)
    gone = come_and_go(fleet.tenant, SITE)
    poller.client = fleet.tenant.at(SITE)
    poller.poll(after_s=15).expect(200)
    assert poller.seen == {gone: "DELETED"}


@pytest.mark.parametrize("asked", ["node", "worker", "restarted node"])
@pytest.mark.parametrize("goes_wrong", ["before", "in the cut"])
def test_a_poller_can_move_to_a_cut_site_whose_clocks_are_far_behind(make_fleet, goes_wrong, asked):
    fleet = make_fleet(sites=4, workers=int(asked == "worker"))
    come_and_go(fleet.tenant, SITE)
    set_clocks(fleet, -60 * (goes_wrong == "before"))
    fleet.world.run_for(100)
    poller, node = Poller(fleet, fleet.tenant.at("site-001"), ZONE), fleet[f"{SITE}/node-1"]
    fleet.cut(SITE)
    set_clocks(fleet, -60)
    gone = come_and_go(fleet.tenant, SITE)
    if asked == "restarted node":
        restart(node)
    poller.client = fleet.tenant.through([node, *fleet.workers(node)][-1])
    poller.poll(after_s=15).expect(200)
    assert poller.seen == {gone: "DELETED"}


def date_of(reply, node):
    date = reply.expect(200).headers.get("date")
    return parsedate_to_datetime(date).timestamp() if date else node.runtime.clock.wall()


@pytest.mark.parametrize("query", [ZONE, f"{ZONE}&changes-since=2000-01-01"])
def test_a_poller_can_move_from_a_cut_site_whose_clocks_are_far_ahead(fleet, query):
    poller, node = Poller(fleet, fleet.tenant.at("site-001"), ZONE), fleet[f"{SITE}/node-1"]
    fleet.cut(SITE)
    set_clocks(fleet, 60)
    fleet.world.run_for(10)
    poller._since = date_of(fleet.tenant.at(node).list(query), node)
    set_clocks(fleet, 0)
    gone = come_and_go(fleet.tenant, SITE)
    fleet.heal()
    poller.poll(after_s=15).expect(200)
    assert poller.seen == {gone: "DELETED"}


def reboot_with_clocks(fleet, skew_s):
    for node in fleet.nodes(SITE):
        node.power_off()
    set_clocks(fleet, skew_s)
    for node in fleet.nodes(SITE):
        node.start()
    fleet.world.run_for(10)


@pytest.mark.parametrize("polled_at", [SITE, "site-001"])
@pytest.mark.parametrize("wait_s", [25, 700])
def test_a_cut_site_that_boots_with_slow_clocks_hides_no_change(fleet, polled_at, wait_s):
    poller, node = Poller(fleet, fleet.tenant.at(SITE), ZONE), fleet[f"{SITE}/node-1"]
    poller._since = date_of(fleet.tenant.at(polled_at).list(ZONE), fleet.endpoint(polled_at))
    fleet.cut(SITE)
    reboot_with_clocks(fleet, -600)
    for _ in range(2):
        gone = come_and_go(fleet.tenant, SITE)
        reply = poller.poll(after_s=wait_s)
        poller._since = date_of(reply, node)
        assert poller.latest[gone] == "DELETED"
    fleet.world.run_for(1000)
    poller._since = date_of(poller.poll(), node)
    poller.poll().expect(200)
    assert poller.latest == {}


@pytest.mark.parametrize("query", [ZONE, f"{ZONE}&changes-since=2000-01-01"])
def test_a_poller_can_move_from_a_cut_site_that_booted_with_fast_clocks(fleet, query):
    poller, node = Poller(fleet, fleet.tenant.at("site-001"), ZONE), fleet[f"{SITE}/node-1"]
    fleet.cut(SITE)
    reboot_with_clocks(fleet, 600)
    poller._since = date_of(fleet.tenant.at(node).list(query), node)
    set_clocks(fleet, 0)
    gone = come_and_go(fleet.tenant, SITE)
    fleet.heal()
    poller.poll(after_s=15).expect(200)
    assert poller.seen[gone] == "DELETED"


@pytest.mark.parametrize("slow", ["region-01/node-1", "region-01/node-2"])
def test_one_slow_index_does_not_keep_a_poller_from_starting_over(fleet, slow):
    fleet[slow].wall_skew_s = -3600
    restore_the_site(fleet)
    fleet.world.run_for(130)
    for site in ("site-001", "site-002", SITE):
        poller, node = Poller(fleet, fleet.tenant.at(site)), fleet.endpoint(site)
        poller._since = date_of(poller.client.list(), node)
        poller.poll().expect(200)


def test_a_polls_date_is_the_time_that_was_checked(fleet):
    node = fleet[f"{SITE}/node-1"]
    began = node.runtime.clock.wall()

    def step(_sender, _receiver, frame):
        node.wall_skew_s = 60 if b"changes_since" in frame else node.wall_skew_s

    fleet.world.internet.tap = step
    date = fleet.tenant.at(node).list("changes-since=2000-01-01").expect(200).headers.get("date")
    assert node.wall_skew_s == 60
    assert date and abs(parsedate_to_datetime(date).timestamp() - began) < 2


def register(fleet, group_name, *members):
    for node in (node for group in fleet.groups for node in fleet.nodes(group)):
        topology = node.program.homes.topology
        group = topology.group(group_name)
        grown = replace(group, members=(*group.members, *members), version=group.version + 1)
        node.call(topology.put, grown)
    fleet.world.run_for(8)


def test_region_nodes_that_have_yet_to_enrol_hold_up_no_poll(fleet):
    planned = (Member(f"region-01/node-{n}", SITE, f"new:{n}", f"new:{n}") for n in (4, 5))
    register(fleet, "region-01", *planned)
    fleet["region-01/node-3"].kill()
    Poller(fleet, fleet.tenant.at(SITE)).poll(after_s=12).expect(200)


def test_a_node_that_has_yet_to_start_holds_up_no_poll_of_its_cut_site(fleet):
    register(fleet, SITE, Member(f"{SITE}/node-4", SITE, "new:4", "new:4", False, (bytes(32),)))
    fleet.cut(SITE)
    fleet[f"{SITE}/node-3"].kill()
    Poller(fleet, fleet.tenant.at(f"{SITE}/node-1"), ZONE).poll(after_s=12).expect(200)


def test_an_admins_listing_states_no_age_past_the_bound(fleet):
    admin = fleet.admin.at(f"{SITE}/node-1")
    ages = []
    # No page has an age close to the bound if the node is fetching a new one just then.
    for _ in range(8):
        ages += ages_around_the_bound(fleet, admin)
        if max(ages) > BOUND_MS - 10:
            break
        fleet.world.run_for(0.013)  # Or the next try would begin at the same point of a round.
    assert BOUND_MS - 10 < max(ages) <= BOUND_MS


def ages_around_the_bound(fleet, admin):
    fleet.cut("site-003")
    fleet.world.run_for(4)
    calls = []
    for _ in range(1200):
        calls.append(admin.begin("GET", "/compute/v2.1/servers/detail?complete=true"))
        fleet.world.run_for(0.001)
    replies = [call.result().expect(200, 503) for call in calls]
    fleet.heal()
    fleet.world.run_for(30)
    return [int(reply.headers["skerry-age-ms"]) for reply in replies if reply.status == 200]
