"""Who may say where an image's data is. No host here fetches anything."""

import pytest

from tests.api.image.test_glance import IMAGES, create, patch

SOURCE = {
    "skerry_location": "https://images.invalid/a.qcow2",
    "skerry_sha256": "a" * 64,
    "disk_format": "qcow2",
}


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=1, replicas=1, hosts=1)


def test_only_an_admin_says_what_hosts_fetch(fleet):
    tenant, admin = fleet.tenant, fleet.admin
    tenant.post(IMAGES, SOURCE).expect(403)
    image = create(tenant, name="mine")
    steps = [{"op": "add", "path": f"/{name}", "value": value} for name, value in SOURCE.items()]
    tenant.request("PATCH", image, steps).expect(403)
    admin.request("PATCH", image, steps).expect(200)
    for name, value in (
        ("skerry_location", "https://other.invalid/"),
        ("skerry_sha256", "b" * 64),
        ("disk_format", "raw"),
    ):
        patch(tenant, image, "replace", name, value).expect(403)
    shown = patch(tenant, image, "replace", "name", "still mine").expect(200).json
    assert shown.items() >= (SOURCE | {"os_hash_value": "a" * 64}).items()
    steps = [{"op": "remove", "path": f"/skerry_{name}"} for name in ("location", "sha256")]
    assert "skerry_location" not in admin.request("PATCH", image, steps).expect(200).json


def test_a_location_is_on_the_web_and_comes_with_a_checksum_and_a_format(fleet):
    for wrong in (
        {"skerry_location": "file:///image"},
        {"skerry_location": "https://user:secret@images.invalid/a"},
        {"skerry_location": "https://images.invalid/a\n"},
        {"skerry_location": None},
        {"skerry_sha256": "../a"},
        {"skerry_sha256": None},
        {"disk_format": "vmdk"},
    ):
        fleet.admin.post(IMAGES, SOURCE | wrong).expect(400)
