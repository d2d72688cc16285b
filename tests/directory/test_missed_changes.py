"""A site that has missed a confirmed change, and cannot ask its home, denies nothing."""

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.images import IMAGES, staging_url
from skerry.directory.log import position
from skerry.directory.placement import home_of
from tests.images.owner import holding_sites, new_image, uploaded

REGION, BEHIND = "region-01", "site-004"
FLAVORS, V3, NETWORKS = f"{COMPUTE}/flavors", "/identity/v3", "/network/v2.0/networks"
PATCH = {"content-type": "application/openstack-images-v2.1-json-patch"}


def new_flavor(fleet, name, is_public=True):
    flavor = {"id": "mine", "name": name, "ram": 64, "vcpus": 1, "disk": 1}
    flavor["os-flavor-access:is_public"] = is_public
    fleet.admin.post(FLAVORS, {"flavor": flavor}).expect(200)
    return f"{FLAVORS}/mine"


def a_new_image(fleet):
    yield
    yield fleet.tenant, f"{IMAGES}/{new_image(fleet.tenant)}"


def a_new_key_pair(fleet):
    yield
    fleet.tenant.post(f"{COMPUTE}/os-keypairs", {"keypair": {"name": "new"}}).expect(200, 201)
    yield fleet.tenant, f"{COMPUTE}/os-keypairs/new"


def a_new_network(fleet):
    fleet.tenant.post(NETWORKS, {"network": {"name": "first"}}).expect(201)
    fleet.tenant.at(BEHIND).get(NETWORKS).expect(200)
    yield
    made = fleet.tenant.post(NETWORKS, {"network": {"name": "new"}}).expect(201)
    yield fleet.tenant, f"{NETWORKS}/{made.json['network']['id']}"


def an_image_that_was_made_public(fleet):
    url = f"{IMAGES}/{new_image(fleet.admin)}"
    yield
    change = [{"op": "replace", "path": "/visibility", "value": "public"}]
    fleet.admin.request("PATCH", url, change, PATCH).expect(200)
    yield fleet.tenant, url


def a_flavor_that_was_given_to_the_project(fleet):
    url = new_flavor(fleet, "private", is_public=False)
    yield
    access = {"addTenantAccess": {"tenant": fleet.tenant.project_id}}
    fleet.admin.post(f"{url}/action", access).expect(200)
    yield fleet.tenant, url


def a_flavor_that_was_made_again(fleet):
    fleet.admin.delete(new_flavor(fleet, "old")).expect(202)
    yield
    yield fleet.tenant, new_flavor(fleet, "new")


def an_extra_spec(fleet):
    url = f"{new_flavor(fleet, 'plain')}/os-extra_specs"
    yield
    fleet.admin.post(url, {"extra_specs": {"key": "value"}}).expect(200)
    yield fleet.tenant, f"{url}/key"


def an_images_metadata_item(fleet):
    url = f"{COMPUTE}/images/{new_image(fleet.tenant)}/metadata/key"
    yield
    (tenant := fleet.tenant.using("2.1")).put(url, {"meta": {"key": "value"}}).expect(200)
    yield tenant, url


def a_staging(fleet):
    image_id = uploaded(fleet.tenant, b"data")
    url = staging_url(image_id, min({*fleet.sites} - holding_sites(fleet, image_id)))
    yield
    fleet.tenant.put(url).expect(202)
    yield fleet.tenant, url


def a_projects_tag(fleet):
    yield
    fleet.admin.put(url := f"{V3}/projects/{fleet.tenant.project_id}/tags/new").expect(201)
    yield fleet.admin, url


def a_second_role(fleet):
    (user,) = fleet.admin.get(f"{V3}/users?name=demo").json["users"]
    (role,) = fleet.admin.get(f"{V3}/roles?name=reader").json["roles"]
    url = f"{V3}/projects/{fleet.tenant.project_id}/users/{user['id']}/roles/{role['id']}"
    yield
    fleet.admin.put(url).expect(204)
    yield fleet.admin, url


@pytest.mark.parametrize(
    "story",
    [
        a_new_image,
        a_new_key_pair,
        a_new_network,
        an_image_that_was_made_public,
        a_flavor_that_was_given_to_the_project,
        a_flavor_that_was_made_again,
        an_extra_spec,
        an_images_metadata_item,
        a_staging,
        a_projects_tag,
        a_second_role,
    ],
)
@pytest.mark.parametrize("arrives", ["never", "late", "from a keeper"])
def test_what_a_site_has_missed_gets_503_and_never_404(make_fleet, story, arrives):
    """A short cut only delays what the region has sent. The site then holds it, and may show it."""
    fleet = make_fleet(sites=4, regions=1)
    next(steps := story(fleet))
    fleet.world.run_for(5)
    fleet.cut(BEHIND)
    homes = fleet.nodes(BEHIND)[0].program.homes

    def reach():
        return position(homes.local, homes.topology.group(REGION).number).reach

    missed_after = reach()
    client, url = next(steps)
    for node in fleet.nodes(REGION):
        node.kill()
    fleet.world.run_for(0 if arrives == "late" else 60)
    fleet.heal()
    if arrives == "never":
        keepers = [n.name for site in fleet.groups[REGION].housing for n in fleet.nodes(site)]
        fleet.world.internet.partition([n.name for n in fleet.nodes(BEHIND)], keepers)
    fleet.world.run_for(11)
    if arrives == "never":
        assert reach() == missed_after
    if arrives == "from a keeper":
        assert reach() > missed_after
    client.at(BEHIND).get(url).expect(*(200, 204) * (reach() > missed_after), 503)
    fleet.heal()
    for node in fleet.nodes(REGION):
        node.start()
    fleet.world.run_for(15)
    client.at(BEHIND).get(url).expect(200, 204)


@pytest.mark.parametrize("regions", [1, 2])
def test_every_site_shows_a_confirmed_edit_though_its_home_dies(make_fleet, regions):
    fleet = make_fleet(sites=6, regions=regions)
    url = f"{V3}/projects/{fleet.tenant.project_id}"
    home = home_of(fleet.nodes(REGION)[0].program.homes.topology, fleet.tenant.project_id)
    fleet.world.run_for(5)
    for text in ("old", "new"):
        fleet.admin.request("PATCH", url, {"project": {"description": text}}).expect(200)
    for node in fleet.nodes(home.name):
        node.kill()
    fleet.world.run_for(5)
    for site in fleet.sites:
        assert fleet.tenant.at(site).get(url).expect(200).json["project"]["description"] == "new"


def test_every_site_gets_an_edit_that_ends_no_access_though_the_only_region_dies(make_fleet):
    fleet = make_fleet(sites=6, regions=1)
    url = f"{IMAGES}/{new_image(fleet.tenant)}"
    fleet.world.run_for(5)
    for name in ("old", "new"):
        change = [{"op": "replace", "path": "/name", "value": name}]
        fleet.tenant.request("PATCH", url, change, PATCH).expect(200)
    for node in fleet.nodes(REGION):
        node.kill()
    fleet.world.run_for(5)
    for site in fleet.sites:
        assert fleet.tenant.at(site).get(url).expect(200).json["name"] == "new"
