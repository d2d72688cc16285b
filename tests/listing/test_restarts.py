"""A restart during a cut loses neither the far servers' rows nor the right to poll."""

from types import SimpleNamespace

import pytest

from tests.compute.test_restore import back_up, restore
from tests.listing.test_absence import CUT, NODES, cut, found, open_shop, open_till
from tests.listing.test_changes import Poller, come_and_go, restart
from tests.listing.test_faults import reboot_every_index_node

BOTH = {"shop": "UNKNOWN", "till": "ACTIVE"}


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=4)


def power_cut(fleet):
    for node in fleet.nodes(CUT):
        node.power_off()
    fleet.cut(CUT)
    for node in fleet.nodes(CUT):
        node.start()
    fleet.world.run_for(15)


def test_a_node_with_an_empty_disk_has_the_far_servers_from_its_neighbours(fleet):
    open_shop(fleet)
    open_till(fleet)
    cut(fleet)
    fleet.world.run_for(60)
    fleet[NODES[0]].kill()
    fleet[NODES[0]].drive.wipe()
    fleet[NODES[0]].start()
    fleet.world.run_for(10)
    tenant = fleet.tenant.at(NODES[0])
    assert found(tenant.list()) == BOTH
    (row,) = tenant.list("name=shop&freshness=true").json["servers"]
    assert 76_000 < row["skerry:age_ms"] < 120_000
    assert found(tenant.list("name=scales")) == {}


def test_a_site_whose_power_returns_before_its_uplink_lists_the_far_servers(fleet):
    open_shop(fleet)
    open_till(fleet)
    fleet.world.run_for(5)
    for _ in range(2):
        power_cut(fleet)
        for node in NODES:
            assert found(fleet.tenant.at(node).list())["shop"] == "UNKNOWN"
            assert found(fleet.tenant.at(node).list("name=scales")) == {}
    (row,) = fleet.tenant.at(CUT).list("name=shop&freshness=true").json["servers"]
    assert row["skerry:age_ms"] > 35_000


def test_rows_from_before_a_restart_give_way_to_an_indexs(fleet):
    shop = open_shop(fleet)
    open_till(fleet)
    fleet.world.run_for(5)
    power_cut(fleet)
    fleet.tenant.at("site-001").destroy(shop).expect(204)
    fleet.heal()
    fleet.world.run_for(15)
    power_cut(fleet)
    for node in NODES:
        assert list(found(fleet.tenant.at(node).list())) == ["till"]


def test_a_named_sites_last_servers_stay_listed(fleet):
    open_shop(fleet)
    fleet.world.run_for(10)
    open_till(fleet)
    fleet.world.run_for(2)
    fleet.cut(CUT)
    reboot_every_index_node(fleet)
    listed = fleet.tenant.at("site-002").list("freshness=true")
    assert found(listed) == {"shop": "ACTIVE", "till": "UNKNOWN"}
    fleet.tenant.at("site-002").list("name=scales").expect(503)


def restore_the_site(fleet):
    site = SimpleNamespace(fleet=fleet, name=CUT)
    restore(site, back_up(site))
    fleet.world.run_for(20)


def test_a_cut_site_answers_a_poll_of_its_zone_after_all_its_nodes_restart(fleet):
    restore_the_site(fleet)
    poller = Poller(fleet, fleet.tenant.at(CUT), f"availability_zone={CUT}")
    gone = come_and_go(fleet.tenant, CUT)
    fleet.cut(CUT)
    for node in fleet.nodes(CUT):
        restart(node)
    poller.poll(after_s=10).expect(200)
    assert poller.seen == {gone: "DELETED"}


@pytest.mark.parametrize("skew_s", [0, -3600])
def test_it_still_refuses_a_poll_from_before_its_restore(fleet, skew_s):
    poller = Poller(fleet, fleet.tenant.at(NODES[1]), f"availability_zone={CUT}")
    fleet[NODES[0]].wall_skew_s = skew_s
    restore_the_site(fleet)
    fleet[NODES[0]].wall_skew_s = 0
    fleet.cut(CUT)
    for node in fleet.nodes(CUT):
        restart(node)
    poller.poll(after_s=10).expect(400)


def test_a_poller_can_start_over_at_a_cut_site_soon_after_its_restore(fleet):
    site = SimpleNamespace(fleet=fleet, name=CUT)
    restore(site, back_up(site))
    restored_at = fleet.world.now
    # Until it has reached every region, it rightly refuses a token from before the restore.
    while fleet.tenant.at(CUT).list().expect(200, 503).status != 200:
        assert fleet.world.now < restored_at + 5
        fleet.world.run_for(0.1)
    fleet.cut(CUT)

    def start_over():
        return Poller(fleet, fleet.tenant.at(CUT), f"availability_zone={CUT}").poll(1)

    start_over().expect(400)
    while start_over().expect(200, 400).status != 200:
        assert fleet.world.now < restored_at + 20
