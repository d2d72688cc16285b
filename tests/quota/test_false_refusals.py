"""A launch or a resize that fits is not refused, and does not wait for others that do not."""

from itertools import count

import pytest

from simulation.fleet.client import COMPUTE
from tests.compute.sites import HOST_1, Site
from tests.compute.test_key_repeats import affinity_group
from tests.compute.test_rescue import strand
from tests.quota.probes import FAR, HUB, NEAR, SETTLE_S, fill, remove
from tests.quota.test_repair import back_up, restore
from tests.quota.test_reserves import OTHER, reserve, url


def test_a_project_over_one_limit_may_resize_into_all_of_another(fleet):
    sites = [HUB, NEAR, OTHER, FAR]
    for number in range(6):
        tenant = fleet.new_tenant(f"web-{number}", cores=16, instances=10)
        servers = {site: tenant.at(site).boot(1, site) for site in sites}
        fleet.world.run_for(SETTLE_S)
        fleet.admin.set_limits(tenant.project_id, instances=2).expect(200)
        fleet.world.run_for(0.15 * number)
        larger = {"flavorRef": "c4"}
        resizes = [tenant.at(s).begin_act(vm, "resize", larger) for s, vm in servers.items()]
        assert [resize.result().status for resize in resizes] == [202] * len(sites)


def disable(fleet, site):
    for service in fleet.admin.get(f"{COMPUTE}/os-services").expect(200).json["services"]:
        if service["zone"] == site:
            path = f"{COMPUTE}/os-services/{service['id']}"
            fleet.admin.put(path, {"status": "disabled"}).expect(200)


@pytest.mark.parametrize("has_key", [False, True])
def test_a_launch_with_no_site_finds_the_site_of_its_reserve(fleet, has_key):
    tenant, keys = fleet.new_tenant("web", cores=8), map(str, count())
    reserve(tenant, FAR, 6).expect(200)
    tenant.at(HUB).boot(2, HUB)
    disable(fleet, NEAR)

    def launch():
        return tenant.at(NEAR).launch(key=next(keys) if has_key else None).status

    assert [launch() for _ in range(4)] == [202] * 4
    fleet.cut(FAR)
    fleet.world.run_for(5)
    assert launch() == 503
    fleet.heal()
    fleet.world.run_for(10)
    disable(fleet, FAR)
    fleet.world.run_for(SETTLE_S)
    assert launch() == 403


@pytest.mark.parametrize("has_key", [False, True])
def test_so_does_the_first_member_of_an_affinity_group(fleet, has_key):
    tenant = fleet.new_tenant("web", cores=8)
    reserve(tenant, FAR, 6).expect(200)
    tenant.at(HUB).boot(2, HUB)
    disable(fleet, NEAR)

    def launch(cores):
        group = affinity_group(tenant)
        return tenant.at(NEAR).launch(cores, key=group if has_key else None, group=group).status

    assert [launch(cores) for cores in (1, 1, 1, 4, 1)] == [202, 202, 202, 403, 202]


def test_cutting_the_site_of_a_deleted_reserve_blocks_no_launch(fleet):
    tenant = fleet.new_tenant("web", cores=20)
    reserve(tenant, FAR, 18).expect(200)
    fleet.admin.delete(url(tenant, FAR)).expect(204)
    fleet.world.run_for(45)
    fleet.cut(FAR)
    assert tenant.at(NEAR).launch(4, NEAR).status == 202


def test_cutting_a_site_again_that_emptied_in_a_cut_blocks_no_launch(fleet):
    tenant = fleet.new_tenant("web", instances=12, cores=12, ram=-1)
    servers = [tenant.at(FAR).boot(1, FAR), *fill(tenant, FAR)]
    fleet.world.run_for(SETTLE_S)
    fleet.cut(FAR)
    fleet.world.run_for(6)
    remove(tenant.at(FAR), servers)
    fleet.world.run_for(12)
    fleet.heal()
    fleet.world.run_for(45)
    fleet.cut(FAR)
    assert tenant.at(NEAR).launch(1, NEAR).status == 202


def test_a_batch_within_a_reserve_waits_for_no_larger_one(fleet):
    tenant = fleet.new_tenant("web", instances=130)
    reserve(tenant, FAR, 24).expect(200)
    tenant.at(NEAR).boot(1, NEAR)
    fleet.world.run_for(SETTLE_S)
    fleet.cut(FAR)
    fleet.world.run_for(10)
    there = tenant.at(FAR)
    for _ in range(16):
        there.begin_launch(1, FAR, min_count=60, max_count=60)
    fleet.world.run_for(0.05)
    began = fleet.world.now
    reply = there.launch(1, FAR, min_count=20, max_count=20)
    assert (reply.status, fleet.world.now - began < 2) == (202, True)


@pytest.mark.slow
def test_a_large_batch_is_taken_through_any_site(make_fleet):
    fleet = make_fleet(sites=2, replicas=1, hosts=16, host_vcpus=128)
    tenant = fleet.new_tenant("web", instances=-1, cores=-1, ram=-1)
    metadata = {f"{number:03}": "v" * 250 for number in range(32)}
    there = tenant.at("site-001")
    there.launch(1, "site-002", min_count=500, metadata=metadata).expect(202)
    listed = there.get(f"{COMPUTE}/servers/detail?limit=50").expect(200).json["servers"]
    assert [server["metadata"] for server in listed] == [metadata] * 50


def test_a_restore_long_ago_does_not_stop_the_repeat_of_an_evacuation(make_fleet):
    site = Site(fleet := make_fleet(hosts=3))
    restore(fleet, site.name, back_up(fleet, site.name))
    fleet.world.run_for(12)
    server_id = site.admin.boot(1, f"{site.name}:{HOST_1}")
    site.admin.boot(1, site.name)
    site.admin.set_limits(site.admin.project_id, instances=1).expect(200)
    strand(site, server_id)
    fleet.world.run_for(10)
    assert site.admin.act(server_id, "evacuate", {}).status == 200


def test_a_launch_with_no_site_that_fits_no_reserve_gets_403(fleet):
    tenant = fleet.new_tenant("web", cores=9)
    for site in fleet.sites:
        if site != NEAR:
            reserve(tenant, site, 1).expect(200)
    disable(fleet, NEAR)
    assert [tenant.at(NEAR).launch(2, key=key).status for key in (None, "key")] == [403, 403]
