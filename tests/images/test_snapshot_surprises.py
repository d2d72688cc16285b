"""Snapshots whose quota, base image or guest has changed."""

import pytest

from simulation.fleet.client import COMPUTE, IMAGE_ID
from simulation.fleet.images import IMAGES
from skerry.images.formats import blank_qcow2
from skerry.mapper import replace
from skerry.models.servers import BuiltFrom, ImageProperties
from tests.compute.sites import Site
from tests.images.owner import MB, set_limit, show, uploaded, wait_for_status
from tests.images.test_second_site import give_room
from tests.images.test_snapshots import snapshot


def test_a_snapshot_that_loses_the_last_quota_leaves_its_cause(fleet):
    tenant, sites = fleet.tenant, fleet.sites[:2]
    set_limit(fleet, 1)
    uploaded(tenant, bytes(MB - len(blank_qcow2()) * 3 // 2))
    servers = {site: tenant.boot(site=site) for site in sites}
    fleet.world.run_for(5)
    replies = {each: snapshot(tenant.at(site), each) for site, each in servers.items()}
    fleet.world.run_for(60)
    for server_id, reply in replies.items():
        if reply.expect(202, 413).status == 202:
            image = tenant.get(f"{IMAGES}/{reply.json['image_id']}")
            history = tenant.get(f"{COMPUTE}/servers/{server_id}/os-instance-actions").json
            assert image.status == 200 or history["instanceActions"][0]["message"]


def test_a_snapshot_shows_nothing_that_was_set_after_its_image_became_private(fleet):
    tenant, url = fleet.tenant, f"{IMAGES}/{IMAGE_ID}"
    server_id = tenant.boot()
    headers = {"content-type": "application/openstack-images-v2.1-json-patch"}
    for op, path, value in ("replace", "/visibility", "private"), ("add", "/secret", "later"):
        edit = [{"op": op, "path": path, "value": value}]
        fleet.admin.request("PATCH", url, edit, headers).expect(200)
    fleet.world.run_for(5)
    tenant.get(url).expect(404)
    image_id = snapshot(tenant, server_id).expect(202).json["image_id"]
    assert "secret" not in show(tenant, image_id)


def test_a_snapshot_does_not_boot_a_guest_that_has_just_halted(fleet):
    site = Site(fleet)
    server_id = fleet.tenant.boot(site=site.name)
    ((host, guest),) = site.guests_of(server_id).items()
    site.hypervisor._place(host, replace(guest, power="stopped"))
    snapshot(fleet.tenant, server_id).expect(202)
    fleet.world.run_for(30)
    assert site.powers_of(server_id) == {host: "stopped"}
    assert fleet.tenant.show(server_id).server["status"] == "SHUTOFF"


def test_a_late_refusal_is_recorded_on_its_own_snapshots_action(fleet):
    tenant, server_id = fleet.tenant, fleet.tenant.boot(site="site-001")
    give_room(fleet, fleet.sites[1:], 0)
    image_id = snapshot(tenant, server_id).expect(202).json["image_id"]
    fleet.world.run_for(5)
    tenant.act(server_id, "os-stop").expect(202)
    set_limit(fleet, 0)
    wait_for_status(tenant, image_id, None)
    history = tenant.get(f"{COMPUTE}/servers/{server_id}/os-instance-actions").json
    assert [bool(each["message"]) for each in history["instanceActions"]] == [False, True, False]


@pytest.mark.parametrize("is_rebuilt", [False, True])
def test_a_server_keeps_its_images_properties_until_it_is_deleted(fleet, is_rebuilt):
    def kept(kind):
        return fleet.leader("site-001").program.homes.local.query(kind).count()

    def image_with(value):
        return tenant.post(IMAGES, {"name": value, "os": value}).expect(201).json["id"]

    tenant = fleet.tenant
    images = [image_with("first"), image_with("second")]
    servers = [tenant.boot(site="site-001", imageRef=images[0]) for _ in range(2)]
    if is_rebuilt:
        tenant.act(servers[1], "rebuild", {"imageRef": images[1]}).expect(202)
        tenant.wait_for(servers[1], "ACTIVE")
    assert kept(ImageProperties) == 1 + is_rebuilt
    for url in (*(f"{IMAGES}/{each}" for each in images), f"{COMPUTE}/servers/{servers[0]}"):
        tenant.delete(url).expect(204)
    fleet.world.run_for(5)
    image_id = snapshot(tenant.at("site-002"), servers[1]).expect(202).json["image_id"]
    assert show(tenant, image_id)["os"] == ("second" if is_rebuilt else "first")
    tenant.delete(f"{COMPUTE}/servers/{servers[1]}").expect(204)
    fleet.world.run_for(10)
    assert kept(ImageProperties) == kept(BuiltFrom) == 0
