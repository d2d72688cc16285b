"""What listings still get wrong."""

import pytest

from tests.listing.test_absence import CUT, NODES, found, open_shop, open_till, outgrow_the_bound
from tests.listing.test_faults import reboot_every_index_node
from tests.listing.test_forgotten_contact import part_first_node
from tests.listing.test_last_known import FAR, launch_web, searches
from tests.listing.test_moved_markers import by_ids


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


@open_bug("a site cannot tell a user's walk from elsewhere from that user's own listing here")
def test_a_marker_that_has_changed_skips_nothing_at_a_site_that_has_listed_it_since(fleet):
    tenant, order = fleet.tenant.at("site-001"), "sort_key=updated_at&sort_dir=asc"
    first, second = (tenant.boot(site="site-001", name=name) for name in "ab")
    assert list(found(tenant.list(f"{order}&limit=1"))) == ["a"]
    tenant.act(first, "lock").expect(202)
    fleet.world.run_for(2)
    assert list(found(tenant.at("site-002").list(order))) == ["b", "a"]
    reply = tenant.at("site-002").list(f"{order}&marker={first}")
    assert reply.status == 400 or second.encode() in reply.body


@open_bug("a site cannot tell a user's new walk by ids from an earlier one that is going on")
def test_a_second_walk_by_ids_is_answered_after_a_server_has_changed(fleet):
    tenant, order = fleet.tenant.at("site-001"), "sort_key=updated_at&sort_dir=asc"
    first, _ = (tenant.boot(site="site-001", name=name) for name in "ab")
    assert by_ids(tenant, order) == "ab"
    tenant.act(first, "lock").expect(202)
    fleet.world.run_for(2)
    assert by_ids(tenant, order) == "ba"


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


@open_bug("a deletion that an admin found done is noted under the admin's project")
def test_an_admin_lists_no_server_that_a_repeated_delete_has_found_gone(fleet):
    owner, admin = fleet.tenant.at("site-002"), fleet.admin.at("site-001")
    server_id = owner.boot(site="site-002", name="web")
    fleet.world.run_for(3)
    assert "web" in found(admin.list("all_tenants=true"))
    owner.destroy(server_id).expect(204)
    while owner.show(server_id).status != 404:
        fleet.world.run_for(0.01)
    admin.destroy(server_id).expect(404)
    assert "web" not in found(admin.list("all_tenants=true"))
