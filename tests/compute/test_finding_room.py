"""A launch that names no site gets 409 only if no site can take it."""

import pytest

from simulation.fleet.client import COMPUTE
from skerry.compute.launching.canvass import CALL_GAP_S
from tests.compute.test_siting import fill, site_of

keyed_or_not = pytest.mark.parametrize("key", [None, "k"])


def fill_all_but(fleet, *spared):
    fleet.admin.set_limits(fleet.admin.project_id, instances=-1, cores=-1, ram=-1).expect(200)
    for site in fleet.sites:
        if site not in spared:
            fleet.admin.launch(16, site, min_count=2).expect(202)


def calls_for_room(nodes):
    return sum(node.program.homes.runtime.counts["calls_for_room"] for node in nodes)


def test_a_flavor_that_is_tied_to_one_sites_aggregate_is_launched_there(make_fleet):
    fleet = make_fleet(sites=12, regions=2)
    admin, host = fleet.admin, fleet.hypervisors["site-012"].hosts[0].name
    body = {"aggregate": {"name": "fast", "availability_zone": "site-012"}}
    made = admin.post(f"{COMPUTE}/os-aggregates", body).expect(200).json["aggregate"]
    for action in ({"add_host": {"host": host}}, {"set_metadata": {"metadata": {"ssd": "yes"}}}):
        admin.post(f"{COMPUTE}/os-aggregates/{made['id']}/action", action).expect(200)
    specs = {"extra_specs": {"aggregate_instance_extra_specs:ssd": "yes"}}
    admin.post(f"{COMPUTE}/flavors/c1/os-extra_specs", specs).expect(200)
    fleet.world.run_for(5)

    for site in fleet.sites:
        tenant = fleet.tenant.at(site)
        assert site_of(tenant, tenant.launch(1).expect(202).id) == "site-012"


def test_an_anti_affinity_group_gets_every_host_of_the_fleet(make_fleet):
    fleet = make_fleet(sites=10, regions=2)
    body = {"server_group": {"name": "apart", "policy": "anti-affinity"}}
    group = fleet.tenant.post(f"{COMPUTE}/os-server-groups", body).json["server_group"]["id"]
    for _ in range(20):
        fleet.tenant.launch(1, group=group).expect(202)
    fleet.tenant.launch(1, group=group).expect(409)


def test_a_batch_goes_to_the_one_site_that_can_hold_all_of_it(make_fleet):
    fleet = make_fleet(sites=10, regions=2)
    for site in fleet.sites[:-1]:
        fleet.admin.launch(8, site).expect(202)
    for site in fleet.sites[:3]:
        tenant = fleet.tenant.at(site)
        first = tenant.launch(4, min_count=8).expect(202).id
        assert site_of(tenant, first) == fleet.sites[-1]
        for server in tenant.list(f"availability_zone={fleet.sites[-1]}").json["servers"]:
            tenant.destroy(server["id"])
            tenant.wait_for(server["id"], "DELETED")


@keyed_or_not
def test_racing_launches_take_the_last_hosts_of_a_wide_fleet_and_only_then_get_409(make_fleet, key):
    fleet = make_fleet(sites=48, regions=4)
    fill_all_but(fleet, "site-031", "site-048")
    racing = [fleet.tenant.begin_launch(16, key=key and f"{key}{n}") for n in range(5)]
    assert sorted(launch.result().status for launch in racing) == [202] * 4 + [409]


@keyed_or_not
def test_room_that_was_freed_a_moment_ago_is_found(fleet, key):
    blockers = [server_id for site in fleet.sites for server_id in fill(fleet, site)]
    fleet.tenant.launch(key=key).expect(409)
    fleet.admin.destroy(blockers[-1])
    fleet.admin.wait_for(blockers[-1], "DELETED")
    fleet.tenant.launch(key=key).expect(202)


@keyed_or_not
@pytest.mark.parametrize("cut", ["site-002", "site-010"])
def test_a_site_that_might_have_room_and_is_cut_off_makes_it_503(make_fleet, cut, key):
    fleet = make_fleet(sites=10, regions=2)
    fill_all_but(fleet, cut)
    fleet.cut(cut)
    assert cut in fleet.tenant.launch(key=key).expect(503).body.decode()
    fleet.heal()
    fleet.world.run_for(5)
    fleet.tenant.launch(key=key).expect(202)


def test_room_at_a_site_that_cannot_check_the_quota_makes_it_503(fleet):
    tenant = fleet.new_tenant("new")
    fleet.admin.set_limits(tenant.project_id, instances=1).expect(200)
    tenant.boot(1, "site-002")
    fill(fleet, "site-001")
    fleet.cut("site-002")
    assert "site-003 was chosen, but could not take" in tenant.launch().expect(503).body.decode()


def test_the_sites_of_a_lost_region_are_still_found(make_fleet):
    fleet = make_fleet(sites=16, regions=2)
    fill_all_but(fleet, "site-016")
    fleet.admin.destroy(fleet.admin.boot(1, "site-016"))
    fleet.world.run_for(5)
    for node in fleet.nodes(fleet.regions[1]):
        node.kill()
    fleet.admin.launch().expect(202)


def test_a_launch_that_fits_its_entry_site_asks_nobody(fleet):
    fleet.tenant.launch().expect(202)
    assert calls_for_room(node for group in fleet.groups for node in fleet.nodes(group)) == 0


def test_a_storm_of_launches_in_a_full_fleet_costs_its_sites_a_bounded_number_of_reads(make_fleet):
    fleet = make_fleet(sites=16, regions=2)
    fill_all_but(fleet)
    began, launches = fleet.world.now, []
    for _ in range(20):
        for site in fleet.sites:
            launches += [fleet.tenant.at(site).begin_launch(cores) for cores in (1, 2)]
        fleet.world.run_for(0.02)
    assert {launch.result().status for launch in launches} == {409}

    rounds = (fleet.world.now - began) / CALL_GAP_S + 1
    callers = [node for group in fleet.groups for node in fleet.nodes(group)]
    assert max(calls_for_room([node]) for node in callers) <= rounds * 8
    assert calls_for_room(callers) < 3 * len(launches)


@pytest.mark.parametrize("index_is_right", [True, False])
def test_a_far_site_with_room_is_found_without_asking_every_region(make_fleet, index_is_right):
    fleet = make_fleet(sites=24, regions=12, replicas=1)
    topology = fleet.endpoint("site-001").program.homes.topology
    roomy = topology.served_around("site-001")[-1]
    fill_all_but(fleet, *[roomy] * index_is_right)
    fleet.world.run_for(5)
    if not index_is_right:
        blocker = fleet.admin.list(f"availability_zone={roomy}").json["servers"][0]["id"]
        fleet.admin.at(roomy).destroy(blocker).expect(204)
    tenant = fleet.tenant.at("site-001")
    nodes = [node for region in fleet.regions for node in fleet.nodes(region)]
    assert site_of(tenant, tenant.launch(16).expect(202).id) == roomy
    asked = {node.identity.name.partition("/")[0] for node in nodes if calls_for_room([node])}
    assert len(asked) <= 4 if index_is_right else len(asked) > 8
