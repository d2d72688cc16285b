"""A new project begins with the limits of the default quota class, and they are enforced."""

import pytest

from simulation.fleet.client import COMPUTE
from skerry.directory import project_region
from skerry.directory.placement import home_of
from skerry.models.quota import DEFAULT_LIMIT

CLASS = f"{COMPUTE}/os-quota-class-sets/default"


def set_class(admin, **limits):
    return admin.put(CLASS, {"quota_class_set": limits})


def new_project(admin, name):
    reply = admin.post("/identity/v3/projects", {"project": {"name": name}})
    return reply.expect(201).json["project"]["id"]


def limits(admin, project_id, part=""):
    found = admin.get(f"{COMPUTE}/os-quota-sets/{project_id}{part}").expect(200).json["quota_set"]
    return found["instances"], found["cores"]


def test_a_new_project_is_held_to_the_class_and_an_old_one_keeps_its_limits(fleet):
    admin, old = fleet.admin, new_project(fleet.admin, "old")
    set_class(admin, cores=2).expect(200)
    changed = set_class(admin, instances=-1).expect(200).json["quota_class_set"]
    assert (changed["instances"], changed["cores"], changed["ram"]) == (-1, 2, DEFAULT_LIMIT.ram_mb)
    assert admin.get(CLASS).json["quota_class_set"] == changed | {"id": "default"}

    tenant = fleet.new_tenant("new")
    assert [tenant.launch(1, site).status for site in fleet.sites[:3]] == [202, 202, 403]
    assert limits(tenant, tenant.project_id) == limits(admin, old, "/defaults") == (-1, 2)
    assert limits(admin, old) == (DEFAULT_LIMIT.instances, DEFAULT_LIMIT.cores)
    admin.delete(f"{COMPUTE}/os-quota-sets/{old}").expect(202)
    assert limits(admin, old) == (-1, 2)


def test_a_class_of_nothing_lets_a_new_project_launch_nothing(fleet):
    set_class(fleet.admin, instances=0, cores=0, ram=0).expect(200)
    tenant = fleet.new_tenant("new")
    tenant.launch().expect(403)
    fleet.admin.set_limits(tenant.project_id, instances=1, cores=1, ram=9000).expect(200)
    tenant.launch().expect(202)


@pytest.mark.parametrize("sent", [{"cores": -2}, {"cores": 1, "key_pairs": 5}, {"force": True}])
def test_a_limit_that_would_not_be_enforced_changes_nothing(fleet, sent):
    before = fleet.admin.get(CLASS).json
    set_class(fleet.admin, **sent).expect(400)
    fleet.admin.put(CLASS.replace("default", "gold"), {"quota_class_set": {}}).expect(501)
    assert fleet.admin.get(CLASS).json == before


@pytest.mark.parametrize(
    ("version", "has_networks", "has_groups", "has_files"),
    [("2.49", True, False, True), ("2.50", False, True, True), ("2.57", False, True, False)],
)
def test_the_class_has_the_fields_of_its_microversion(
    fleet, version, has_networks, has_groups, has_files
):
    admin = fleet.admin.using(version)
    shown = admin.get(CLASS).expect(200).json["quota_class_set"]
    found = [name in shown for name in ("fixed_ips", "server_groups", "injected_files")]
    assert found == [has_networks, has_groups, has_files]
    del shown["id"]
    assert set_class(admin, **shown).expect(200).json["quota_class_set"] == shown


def test_projects_are_made_with_the_class_while_its_region_is_down(make_fleet):
    fleet = make_fleet(sites=6, regions=2, replicas=1)
    topology = fleet.leader("site-001").program.homes.topology
    keeper = home_of(topology, "default").name
    name = next(n for n in map(str, range(99)) if project_region(topology, n) != keeper)
    set_class(fleet.admin, instances=3, cores=5).expect(200)
    for node in fleet.nodes(keeper):
        node.kill()
    set_class(fleet.admin, cores=6).expect(503)
    assert limits(fleet.admin, new_project(fleet.admin, name)) == (3, 5)


def test_a_cut_site_shows_the_defaults_that_it_last_heard_of(make_fleet):
    fleet = make_fleet(sites=4)
    admin, project_id = fleet.admin.at("site-004"), fleet.tenant.project_id
    fleet.cut("site-004")
    assert limits(admin, project_id, "/defaults")[1] == DEFAULT_LIMIT.cores
    admin.get(CLASS).expect(503)
    fleet.heal()
    set_class(fleet.admin, cores=5).expect(200)
    fleet.world.run_for(15)
    fleet.cut("site-004")
    assert limits(admin, project_id, "/defaults")[1] == 5
