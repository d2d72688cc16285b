"""`if-cut` knows everything that a launch at a cut site must pass."""

from simulation.fleet.client import COMPUTE, IMAGE_ID
from skerry.compute.orders import SettingsChange
from skerry.compute.site.host_admin import HostAdmin
from tests.compute.sites import Site
from tests.compute.test_restore import back_up, restore
from tests.monitoring.test_forecast import SITE, forecast, with_reserve
from tests.quota.probes import fill


def test_it_promises_no_more_servers_than_there_are_addresses(fleet):
    hosts = HostAdmin(fleet.operator.program)
    fleet.operator.run(hosts.configure(None, SITE, SettingsChange(network="192.0.2.0/28")))
    tenant = with_reserve(fleet, 20).at(SITE)
    fleet.cut(SITE)
    promised, _ = forecast(tenant)
    tenant.launch(1, SITE, networks="auto", min_count=promised).expect(202)
    tenant.launch(1, SITE, networks="auto").expect(409)
    assert (promised, forecast(tenant)) == (13, (0, "room"))


def test_it_promises_no_flavor_that_no_image_fits(fleet):
    change = [{"op": "replace", "path": "/min_ram", "value": 64 * 1024}]
    kind = {"content-type": "application/openstack-images-v2.1-json-patch"}
    fleet.admin.request("PATCH", f"/image/v2/images/{IMAGE_ID}", change, kind).expect(200)
    tenant = with_reserve(fleet, 10).at(SITE)
    tenant.launch(1, SITE).expect(400)
    assert forecast(tenant)[0] == 0


def test_other_projects_private_flavors_hide_no_flavor(fleet):
    for number in range(64):
        flavor = {"name": str(number), "vcpus": 1, "ram": 64, "disk": 1}
        flavor["os-flavor-access:is_public"] = False
        fleet.admin.post(f"{COMPUTE}/flavors", {"flavor": flavor}).expect(200)
    tenant = with_reserve(fleet, 4)
    fleet.world.run_for(5)
    fleet.cut(SITE)
    assert forecast(tenant)[0] == len(fill(tenant, SITE, until=503))


def test_fake_hosts_promise_nothing_if_every_image_is_real(fleet):
    image = {"visibility": "public", "disk_format": "raw", "container_format": "bare"}
    image |= {"skerry_location": "http://127.0.0.1:1/image", "skerry_sha256": "0" * 64}
    real = fleet.admin.post("/image/v2/images", image).expect(201).json["id"]
    fleet.admin.delete(f"/image/v2/images/{IMAGE_ID}").expect(204)
    tenant = with_reserve(fleet, 4).at(SITE)
    tenant.launch(1, SITE, imageRef=real).expect(409)
    assert forecast(tenant) == (0, "images")


def test_a_restored_site_promises_nothing_until_it_has_heard_its_hosts(fleet):
    tenant, site = with_reserve(fleet, 4).at(SITE), Site(fleet, SITE)
    tenant.boot(1, SITE)
    backup = back_up(site)
    fleet.agent(SITE).kill()
    restore(site, backup)
    fleet.world.run_for(3)
    assert "has yet to hear" in tenant.launch(1, SITE).expect(503).body.decode()
    assert forecast(tenant) == (0, "hosts")


def test_it_names_an_image_that_fits_its_flavor(fleet):
    image = {"name": "large", "min_ram": 64 * 1024, "visibility": "public", "disk_format": "raw"}
    fleet.admin.post("/image/v2/images", image | {"container_format": "bare"}).expect(201)
    tenant = with_reserve(fleet, 4)
    rows = fleet.admin.get(f"/fleet/v1/groups/{SITE}/if-cut").json["projects"]
    small = tenant.get(f"/image/v2/images/{IMAGE_ID}").json["name"]
    assert {row["could_launch"]["image"] for row in rows} == {small}
