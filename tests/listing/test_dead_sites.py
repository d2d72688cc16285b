"""A site whose last rows every index has lost stops only the projects that used it."""

import pytest

from skerry.listing import files
from skerry.listing.indexing import tenant_file
from tests.listing.test_absence import CUT, NODES, cut, found, open_shop
from tests.listing.test_faults import reboot_every_index_node
from tests.listing.test_last_known import FAR
from tests.quota.test_reserves import reserve


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=5)


def black_out(fleet, dead, meanwhile=lambda node: None, also_dead=None):
    nodes = [node for group in fleet.groups for node in fleet.nodes(group)]
    topology = nodes[0].program.homes.topology
    for node in nodes:
        node.power_off()
        meanwhile(node)
    for node in nodes:
        if topology.member(node.name).site not in (dead, also_dead):
            node.start()
    fleet.world.run_for(60)


def stranger_and_user(fleet, site):
    user = fleet.new_tenant("user")
    user.at(site).boot(site=site, name="till")
    open_shop(fleet)
    fleet.world.run_for(10)
    return fleet.tenant, user


@pytest.mark.parametrize("dead", [FAR, "site-002"], ids=["plain", "with an index node"])
def test_only_its_own_projects_are_refused_after_a_blackout(fleet, dead):
    stranger, user = stranger_and_user(fleet, dead)
    for _ in range(2):
        black_out(fleet, dead)
        assert found(stranger.at(CUT).list()) == {"shop": "ACTIVE"}
        assert found(stranger.at(CUT).list("name=free")) == {}
        user.at(CUT).list("name=free").expect(503)
    fleet.admin.at(CUT).list("all_tenants=true").expect(503)


@pytest.mark.parametrize("fault", ["dead", "wiped"])
def test_other_projects_are_not_refused_if_an_index_node_is_lost_too(fleet, fault):
    def wipe(node):
        if fault == "wiped" and node.name == "region-01/node-2":
            node.drive.wipe()

    stranger, user = stranger_and_user(fleet, FAR)
    black_out(fleet, FAR, wipe, also_dead="site-002" if fault == "dead" else None)
    assert found(stranger.at(CUT).list("name=free")) == {}
    user.at(CUT).list("name=free").expect(503)


def test_a_first_server_that_only_a_lost_index_had_listed_is_not_left_out(fleet):
    fleet.world.run_for(5)
    fleet["region-01/node-1"].power_off()
    _, user = stranger_and_user(fleet, FAR)
    assert "till" in found(user.at(CUT).list())
    black_out(fleet, FAR, also_dead="site-002")
    user.at(CUT).list("name=till").expect(503)


def test_an_index_that_is_alone_lists_no_first_server_that_others_could_deny(fleet):
    stranger, user = stranger_and_user(fleet, "site-001")
    reserve(user, FAR, 4, via=FAR).expect(200)
    for node in fleet.nodes("region-01")[1:]:
        node.power_off()
    user.at(FAR).boot(site=FAR, name="scales")
    fleet.world.run_for(15)
    assert found(stranger.at(CUT).list()) == {"shop": "ACTIVE"}
    user.at(CUT).list().expect(503)
    assert "scales" in found(user.at(CUT).list("freshness=true"))
    fleet["region-01/node-3"].start()
    fleet.world.run_for(15)
    assert "scales" in found(user.at(CUT).list())


def test_a_site_that_is_cut_afterwards_tells_them_apart_too(fleet):
    stranger, user = stranger_and_user(fleet, FAR)
    for tenant in (stranger, user):
        tenant.at(CUT).boot(site=CUT)
    black_out(fleet, FAR)
    cut(fleet)
    assert found(stranger.at(NODES[0]).list("name=free")) == {}
    user.at(NODES[0]).list("name=free").expect(503)


def test_a_first_server_that_was_listed_just_before_a_cut_is_not_left_out(fleet):
    open_shop(fleet)
    fleet.world.run_for(10)
    fleet.tenant.at(CUT).launch(site=CUT, name="till").expect(202)
    while "till" not in found(fleet.tenant.at("site-002").list()):
        fleet.world.run_for(0.01)
    fleet.cut(CUT)
    reboot_every_index_node(fleet)
    reply = fleet.tenant.at("site-002").list()
    assert reply.status == 503 or "till" in found(reply)


@pytest.mark.parametrize("dead", [FAR, "site-002"], ids=["plain", "with an index node"])
def test_an_index_that_was_off_does_not_vouch_for_the_time_that_it_missed(fleet, dead):
    fleet.world.run_for(5)
    fleet["region-01/node-1"].power_off()
    _, user = stranger_and_user(fleet, dead)
    black_out(fleet, dead)
    user.at(CUT).list("name=till").expect(503)


@pytest.mark.parametrize("at", [8, 30], ids=["its start", "further on"])
def test_a_damaged_file_vouches_for_nobody(fleet, at):
    def damage(node):
        node.drive.files.pop("listing-4", None)
        if saved := node.drive.files.get(tenant_file.FILE):
            saved[at] ^= 1

    _, user = stranger_and_user(fleet, FAR)
    black_out(fleet, FAR, damage)
    user.at(CUT).list("name=till").expect(503)


def test_the_file_is_written_anew_without_the_projects_that_have_left(fleet, monkeypatch):
    monkeypatch.setattr(files, "SPARE_BYTES", -(1 << 20))
    for index in fleet.nodes("region-01")[:2]:
        index.kill()
        index.start()
        fleet.world.run_for(10)
    stranger, user = stranger_and_user(fleet, FAR)
    stranger.destroy(server_id := stranger.boot(site=FAR)).expect(204)
    stranger.wait_for(server_id, "DELETED")
    fleet.world.run_for(5)
    fleet.new_tenant("later").boot(site=CUT)
    fleet.world.run_for(5)
    black_out(fleet, FAR)
    assert found(stranger.at(CUT).list("name=free")) == {}
    user.at(CUT).list("name=free").expect(503)
