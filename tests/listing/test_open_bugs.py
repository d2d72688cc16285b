"""What listings still get wrong."""

import pytest

from tests.listing.test_absence import CUT, NODES, found, open_shop, open_till, outgrow_the_bound
from tests.listing.test_faults import reboot_every_index_node
from tests.listing.test_forgotten_contact import part_first_node
from tests.listing.test_last_known import FAR, launch_web, searches


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=4)


@open_bug("a cut site lists no far server of a project that has too many to keep")
def test_a_plain_listing_at_a_cut_site_has_the_far_servers_or_is_refused(fleet, monkeypatch):
    open_shop(fleet)
    open_till(fleet)
    outgrow_the_bound(fleet, monkeypatch)
    reply = fleet.tenant.at(NODES[0]).list()
    assert reply.status == 503 or "shop" in found(reply)


@open_bug("a cut site's last seconds are not listed if every index node restarts just then")
def test_a_server_that_was_listed_just_before_a_cut_stays_listed(fleet):
    open_shop(fleet)
    fleet.world.run_for(10)
    fleet.tenant.at(CUT).launch(site=CUT, name="till").expect(202)
    while "till" not in found(fleet.tenant.at("site-002").list()):
        fleet.world.run_for(0.01)
    fleet.cut(CUT)
    reboot_every_index_node(fleet)
    assert "till" in found(fleet.tenant.at("site-002").list())


@open_bug("a node that dies while parted from its site takes what it listed with it")
def test_a_name_that_a_dead_parted_node_listed_is_not_free_at_the_rest_of_its_site(fleet):
    for site in ("site-001", CUT, FAR):
        fleet.tenant.at(site).boot(site=site, name="old")
    fleet.world.run_for(6)
    node = part_first_node(fleet)
    launch_web(fleet, NODES[0])
    node.kill()
    fleet.heal()
    fleet.cut(CUT)
    fleet.world.run_for(10)
    assert () not in searches(fleet, NODES[1:])
