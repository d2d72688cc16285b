"""openstacksdk repeats or passes over some refusals of the image API."""

from simulation.fleet.images import IMAGES
from tests.images.owner import DATA, new_image, settled, show, uploaded

SDK = {"user-agent": "openstacksdk/4.13.0"}


def test_an_upload_that_the_sdk_repeats_makes_no_image_without_its_data(make_fleet):
    fleet, headers = make_fleet(sites=4), SDK | {"content-type": "application/octet-stream"}
    tenant = fleet.tenant.at("site-004")
    file = f"{IMAGES}/{(image_id := new_image(tenant))}/file"
    fleet.cut("site-004")
    status = tenant.put(file, DATA, headers).status
    fleet.heal()
    fleet.world.run_for(10)
    if status == 503:  # The client sends what it has yet to read.
        tenant.put(file, b"", headers)
    image = show(tenant, image_id)
    assert image["status"] != "active" or image["size"] == len(DATA)


def test_a_refused_download_makes_the_sdk_fail(fleet):
    site = settled(fleet, image_id := uploaded(fleet.tenant))
    fleet.world.run_for(5)
    fleet.cut(site)
    fleet.world.run_for(10)
    assert fleet.tenant.at(site).get(f"{IMAGES}/{image_id}/file", SDK).status == 303


def test_a_refused_import_makes_the_sdk_fail(fleet):
    path, body = f"{IMAGES}/{new_image(fleet.tenant)}/import", {"method": {"name": "glance-direct"}}
    assert fleet.tenant.post(path, body, SDK).status == 303


def test_only_create_image_is_led_on_to_the_refusal_after_which_it_deletes_its_image(fleet):
    body, header = (
        {"owner_specified.openstack.object": "images/a"},
        "openstack-image-import-methods",
    )
    made = fleet.tenant.post(IMAGES, body, SDK).expect(201)
    assert "glance-direct" in made.headers[header].split(",")
    fleet.tenant.put(f"{IMAGES}/{made.json['id']}/stage", b"data", SDK).expect(400)
    assert header not in fleet.tenant.post(IMAGES, body).expect(201).headers
    assert header not in fleet.tenant.post(IMAGES, {"name": "a"}, SDK).expect(201).headers
