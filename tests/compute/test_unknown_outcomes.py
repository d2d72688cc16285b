"""A step failed, or a fence wrote it off. Nothing is freed or shown on a guess at how it ended."""

import base64

import pytest

from simulation.fleet.client import COMPUTE, IMAGE_ID
from skerry.mapper import replace
from skerry.models.hosts import Leftover
from skerry.models.servers import BeforeRebuild
from tests.compute.sites import HOST_1, HOST_2, cores_used

OLD_DATA, NEW_DATA = (base64.b64encode(text).decode() for text in (b"old", b"new"))
HARD_REBOOT = ("reboot", {"type": "HARD"})


@pytest.fixture
def site(make_site):
    site = make_site(sites=2)
    site.change(HOST_2, disabled=True)
    return site


def write_off(site, client, server_id, action, is_done, **changes):
    """Its host dies before it can report, and is fenced."""
    site.switch_off(HOST_1)
    client.act(server_id, *action).expect(202)
    if is_done:
        guest = site.hypervisor.guest(HOST_1, server_id)
        site.hypervisor._place(HOST_1, replace(guest, generation=guest.generation + 1, **changes))
    site.change(HOST_1, fenced=True)


def write_off_growth(site, tenant, is_done):
    server_id = tenant.boot(1, site.name)
    shape = site.hypervisor.guest(HOST_1, server_id).shape
    grow = ("resize", {"flavorRef": "c8"})
    write_off(site, tenant, server_id, grow, is_done, shape=replace(shape, vcpus=8))
    return server_id


def bring_back(site):
    site.switch_on(HOST_1)
    site.change(HOST_1, fenced=False)
    site.world.run_for(10)


@pytest.mark.parametrize("is_done", [False, True])
def test_a_resize_that_a_fence_wrote_off_stays_charged_until_its_host_is_heard(site, is_done):
    tenant = site.fleet.new_tenant("tight", cores=8)
    write_off_growth(site, tenant, is_done)
    site.world.run_for(10)
    tenant.launch(1, "site-002").expect(403)
    bring_back(site)
    assert cores_used(tenant) == site.host(HOST_1).used.vcpus == (8 if is_done else 1)


@pytest.mark.parametrize("action", [("migrate", None), ("resize", {"flavorRef": "c2"})])
def test_a_move_that_fails_leaves_a_larger_guest_all_its_room(site, action):
    server_id = write_off_growth(site, site.tenant, is_done=True)
    bring_back(site)
    site.change(HOST_2, disabled=False)
    site.misbehave(change_fails_on=(HOST_1,))
    site.admin.act(server_id, "os-resetState", {"state": "active"}).expect(202)
    site.admin.act(server_id, *action).expect(202)
    site.world.run_for(5)
    assert cores_used(site.tenant) == site.host(HOST_1).used.vcpus == 8


def test_a_larger_guest_is_not_taken_to_shrink_by_being_paused(site):
    server_id = write_off_growth(site, site.tenant, is_done=True)
    bring_back(site)
    site.admin.act(server_id, "os-resetState", {"state": "active"}).expect(202)
    site.admin.act(server_id, "pause").expect(409)
    site.admin.act(server_id, *HARD_REBOOT).expect(202)
    site.admin.wait_for(server_id, "ACTIVE")
    site.assert_books_balance()


def test_a_host_that_was_removed_erases_the_guests_that_were_deleted(site):
    server_id = site.tenant.boot(8, site.name)
    site.switch_off(HOST_1)
    site.change(HOST_1, fenced=True)
    site.tenant.destroy(server_id).expect(204)
    site.run(site.hosts.remove(None, site.host(HOST_1)))
    assert site.findings() == []

    site.switch_on(HOST_1)
    site.world.run_for(10)
    assert (site.guests_of(server_id), cores_used(site.tenant)) == ({}, 0)
    assert site.host(HOST_1).takes_guests and not site.store.query(Leftover).all()
    site.assert_books_balance()


@pytest.fixture
def rebuild(site):
    for name in ("old", "new"):
        site.admin.post(f"{COMPUTE}/os-keypairs", {"keypair": {"name": name}}).expect(201)
    image = site.admin.post("/image/v2/images", {"name": "next"}).expect(201).json["id"]
    return "rebuild", {"imageRef": image, "key_name": "new", "user_data": NEW_DATA}


def built_with(site, server_id):
    shown = site.admin.show(server_id).server
    return shown["image"]["id"], shown["key_name"], shown["OS-EXT-SRV-ATTR:user_data"]


def test_a_rebuild_that_failed_shows_what_the_guest_has(site, rebuild):
    server_id = site.admin.boot(1, site.name, key_name="old", user_data=OLD_DATA)
    site.misbehave(change_fails_on=("*",))
    site.admin.act(server_id, *rebuild).expect(202)
    site.admin.wait_for(server_id, "ERROR")
    assert built_with(site, server_id) == (IMAGE_ID, "old", OLD_DATA)


@pytest.mark.parametrize("is_done", [False, True])
@pytest.mark.parametrize("is_rebooted", [False, True])
def test_a_rebuild_that_a_fence_wrote_off_shows_what_the_guest_has(
    site, rebuild, is_done, is_rebooted
):
    server_id = site.admin.boot(1, site.name, key_name="old", user_data=OLD_DATA)
    image = rebuild[1]["imageRef"]
    write_off(site, site.admin, server_id, rebuild, is_done, image_id=image)
    if is_rebooted:
        site.change(HOST_1, fenced=False)
        site.admin.act(server_id, *HARD_REBOOT).expect(202)
    bring_back(site)
    expected = (image, "new", NEW_DATA) if is_done else (IMAGE_ID, "old", OLD_DATA)
    assert built_with(site, server_id) == expected
    assert not site.store.query(BeforeRebuild).all()


def strand(site, server_id):
    site.change(HOST_2, disabled=False)
    site.change(HOST_1, fenced=True)
    site.misbehave(boot_fails_on=("*",))
    site.admin.act(server_id, "evacuate", {}).expect(200)
    site.admin.wait_for(server_id, "ERROR")
    site.misbehave()


@pytest.mark.parametrize(
    ("action", "status"),
    [
        (("evacuate", {}), "SHUTOFF"),
        (("rebuild", {"imageRef": IMAGE_ID}), "SHUTOFF"),
        (HARD_REBOOT, "ACTIVE"),
    ],
)
def test_a_stopped_server_stays_stopped_through_a_failed_evacuation(site, action, status):
    server_id = site.admin.boot(1, site.name)
    site.admin.act(server_id, "os-stop").expect(202)
    site.admin.wait_for(server_id, "SHUTOFF")
    strand(site, server_id)
    site.admin.act(server_id, *action).expect(200, 202)
    site.admin.wait_for(server_id, status)


def test_a_member_whose_evacuation_failed_keeps_its_affinity_group_at_its_site(site):
    group = {"server_group": {"name": "together", "policy": "affinity"}}
    group_id = site.admin.post(f"{COMPUTE}/os-server-groups", group).json["server_group"]["id"]
    strand(site, site.admin.boot(1, site.name, group=group_id))
    site.admin.launch(1, "site-002", group=group_id).expect(409)
    site.admin.at("site-002").boot(1, group=group_id)
    assert site.host(HOST_2).guests == 1
