"""A site's dealings with hosts whose guests are real, for which the fake driver stands in."""

import pytest
from msgspec.structs import replace

from simulation.fleet.client import COMPUTE, IMAGE_ID
from skerry.agent.driver import GuestFailure
from skerry.models.hosts import Hypervisor
from skerry.models.servers import Shape
from tests.compute.sites import HOST_1, HOST_2, HOST_3, new_flavor

SOUND = Hypervisor(has_kvm=True, has_network=True, address="127.0.0.1:1", filter_trouble=None)


def set_drivers(site, *machines):
    """None is the fake driver."""
    site.hypervisor.hosts = [
        replace(host, real_guests=machine is not None, hypervisor=machine)
        for host, machine in zip(site.hypervisor.hosts, machines, strict=True)
    ]
    site.agent.kill()
    site.agent.start()
    site.world.run_for(5)


def real_image(site, **properties):
    image = {"visibility": "public", "disk_format": "raw", "container_format": "bare"}
    image |= {"skerry_location": "http://127.0.0.1:1/image", "skerry_sha256": "0" * 64}
    return site.admin.post("/image/v2/images", image | properties).expect(201).json["id"]


@pytest.fixture
def site(make_site):
    site = make_site(sites=2)
    set_drivers(site, SOUND, SOUND)
    return site


@pytest.fixture
def mixed(make_site):
    site = make_site(hosts=3)
    set_drivers(site, SOUND, None, SOUND)
    return site


def refusal(reply):
    return reply.expect(409).json["conflictingRequest"]["message"]


def test_an_image_with_data_is_never_placed_on_a_fake_host(mixed):
    site, image = mixed, real_image(mixed)
    site.tenant.boot(1, site.name)
    assert "libvirt" in refusal(site.admin.launch(1, f"{site.name}:{HOST_2}", imageRef=image))
    site.tenant.launch(4, site.name, imageRef=image, min_count=3).expect(202)
    while site.tenant.launch(4, imageRef=image).expect(202, 409).status == 202:
        pass
    site.world.run_for(1)
    assert site.host(HOST_2).used.vcpus <= 1
    assert [(found.kind, found.subject) for found in site.findings()] == [("fake_host", HOST_2)]


def test_a_launch_with_no_site_finds_the_one_with_real_hosts(site):
    reply = site.tenant.at("site-002").launch(1, imageRef=real_image(site)).expect(202)
    assert site.host_of(reply.id).startswith(site.name)


def test_no_retry_move_or_evacuation_takes_a_real_guest_to_a_fake_host(mixed):
    site, image = mixed, real_image(mixed)
    server_id = site.admin.boot(1, f"{site.name}:{HOST_1}", imageRef=image)
    site.change(HOST_3, disabled=True)
    assert "libvirt" in refusal(site.admin.act(server_id, "migrate"))
    site.misbehave(boot_fails_on=(HOST_1,))
    site.tenant.wait_for(site.tenant.launch(1, site.name, imageRef=image).id, "ERROR")
    site.change(HOST_1, fenced=True)
    assert "libvirt" in refusal(site.admin.act(server_id, "evacuate", {}))
    site.admin.delete(f"/image/v2/images/{image}").expect(204)
    assert "libvirt" in refusal(site.admin.act(server_id, "evacuate", {}))
    assert site.hypervisor.guests(HOST_2) == []


def test_a_fake_guest_is_neither_rebuilt_with_data_nor_moved_to_a_real_host(mixed):
    server_id = mixed.admin.boot(1, f"{mixed.name}:{HOST_2}")
    rebuild = {"imageRef": real_image(mixed)}
    assert "fake driver" in refusal(mixed.admin.act(server_id, "rebuild", rebuild))
    assert "fake driver" in refusal(mixed.admin.act(server_id, "migrate"))


def test_the_doctor_names_a_real_image_that_the_fake_driver_holds(site):
    server_id = site.tenant.boot(1, site.name, imageRef=real_image(site))
    set_drivers(site, None, None)
    assert [(found.kind, found.subject) for found in site.findings()] == [("fake_guest", server_id)]


def test_a_host_with_no_bridge_takes_only_servers_with_no_address(site):
    set_drivers(site, *[replace(SOUND, has_network=False)] * 2)
    image = real_image(site)
    assert "`bridge`" in refusal(site.tenant.launch(1, site.name, imageRef=image, networks="auto"))
    site.tenant.boot(1, site.name, imageRef=image, networks="none")


def test_a_host_is_down_while_its_hypervisor_is_in_trouble(site):
    set_drivers(site, replace(SOUND, trouble="Its daemon is dead"), SOUND)
    assert not site.host(HOST_1).up
    assert site.findings()[0].message.startswith("Its daemon is dead")
    image = real_image(site)
    assert site.cores_that_fit(imageRef=image) == 16
    set_drivers(site, SOUND, SOUND)
    assert site.cores_that_fit(imageRef=image) == 16


@pytest.mark.parametrize("fault", ["failure", "fence"])
def test_a_server_shows_the_image_that_its_disk_has_after_a_rebuild_fails(site, fault):
    old, new = real_image(site), real_image(site)
    server_id = site.tenant.boot(1, site.name, imageRef=old)
    host = site.host_of(server_id)
    site.misbehave(change_fails_on=("*",), change_ms=1000)
    site.tenant.act(server_id, "rebuild", {"imageRef": new}).expect(202)
    if fault == "fence":
        site.change(host, fenced=True)
        site.change(host, fenced=False)
    site.tenant.wait_for(server_id, "ERROR")
    site.misbehave()
    site.tenant.act(server_id, "reboot", {"type": "HARD"}).expect(202)
    assert site.tenant.wait_for(server_id, "ACTIVE").server["image"]["id"] == old
    set_drivers(site, SOUND, SOUND)
    assert site.tenant.show(server_id).server["status"] == "ACTIVE"
    assert site.guests_of(server_id)[host].image_id == old


def test_nothing_takes_a_guest_away_from_a_disk_that_its_agent_cannot_send(site):
    set_drivers(site, *[replace(SOUND, address=None)] * 2)
    server_id = site.tenant.boot(4, site.name, imageRef=real_image(site))
    host = site.host_of(server_id)
    site.admin.boot(8, f"{site.name}:{host}", imageRef=real_image(site))
    assert "lose the disk" in refusal(site.tenant.resize(server_id, 16))
    assert "lose the disk" in refusal(site.admin.act(server_id, "migrate"))
    small = {"flavorRef": new_flavor(site.fleet, "small")}
    assert "cannot shrink" in refusal(site.tenant.act(server_id, "resize", small))
    assert list(site.guests_of(server_id)) == [host]


def test_a_resize_that_fails_on_such_a_host_is_not_tried_on_another(site):
    set_drivers(site, *[replace(SOUND, address=None)] * 2)
    server_id = site.tenant.boot(1, site.name, imageRef=real_image(site))
    before = site.guests_of(server_id)
    plain_apply = site.hypervisor.apply

    async def fail_once(*arguments):
        site.hypervisor.apply = plain_apply
        raise GuestFailure("no memory")

    site.hypervisor.apply = fail_once
    site.tenant.resize(server_id, 2).expect(202)
    site.tenant.wait_for(server_id, "ACTIVE")
    assert site.guests_of(server_id) == before


def test_a_console_is_read_from_any_site_by_its_own_project_alone(site):
    async def console(host, server_id):
        return b"one\r\n\x1b[2Jtwo\xff\r\n" + server_id.encode()

    def read(client, **argument):
        return client.act(server_id, "os-getConsoleOutput", argument)

    site.hypervisor.console = console
    server_id = site.tenant.boot(1, site.name, imageRef=real_image(site))
    far = site.tenant.at("site-002")
    assert read(far).expect(200).json["output"] == f"one\n[2Jtwo\ufffd\n{server_id}"
    assert [read(far, length=n).json["output"] for n in (0, "1")] == ["", server_id]
    read(far, length=-2).expect(400)
    read(site.fleet.new_tenant("other")).expect(404)
    site.fleet.leader(site.name).kill()
    site.world.run_for(10)
    read(far).expect(200)
    site.agent.kill()
    assert "does not answer" in refusal(read(far))


def test_a_guest_that_stops_during_an_unconfirmed_resize_is_shown_once_that_ends(site):
    server_id = site.tenant.boot(1, site.name, imageRef=real_image(site))
    site.tenant.resize(server_id, 2).expect(202)
    site.tenant.wait_for(server_id, "VERIFY_RESIZE")
    ((host, guest),) = site.guests_of(server_id).items()
    site.agent.kill()
    site.run(site.hypervisor.apply(host, replace(guest, power="stopped")))
    site.agent.start()
    site.world.run_for(5)
    site.tenant.act(server_id, "confirmResize").expect(204)
    site.tenant.wait_for(server_id, "SHUTOFF")


def test_what_no_real_host_can_boot_is_refused_at_once(site):
    def flavor(name, specs=None, **more):
        fields = {"id": name, "name": name, "vcpus": 1, "ram": 512, "disk": 100} | more
        site.admin.post(f"{COMPUTE}/flavors", {"flavor": fields}).expect(200)
        if specs:
            path = f"{COMPUTE}/flavors/{name}/os-extra_specs"
            site.admin.post(path, {"extra_specs": specs}).expect(200)
        return name

    image, tenant = real_image(site), site.tenant
    server_id = tenant.boot(1, site.name, imageRef=image)
    assert "no location" in refusal(tenant.launch(1, site.name))
    assert "no location" in refusal(tenant.act(server_id, "rebuild", {"imageRef": IMAGE_ID}))
    for lack, name in (
        ("rxtx_factor", flavor("fast", rxtx_factor=2)),
        ("quota:cpu_shares", flavor("tuned", {"quota:cpu_shares": "1"})),
    ):
        assert lack in refusal(tenant.launch(1, site.name, imageRef=image, flavorRef=name))
        assert lack in refusal(tenant.act(server_id, "resize", {"flavorRef": name}))
    uefi = real_image(site, hw_firmware_type="uefi")
    tenant.launch(1, site.name, imageRef=uefi).expect(400)
    tenant.act(server_id, "rebuild", {"imageRef": uefi}).expect(400)


def test_room_that_foreign_guests_hold_is_not_sold(site):
    shared, image = replace(SOUND, foreign=Shape(10, 1024)), real_image(site)
    set_drivers(site, shared, shared)
    site.configure(ram_ratio=2)
    assert site.cores_that_fit(imageRef=image) == 12
    set_drivers(site, shared, SOUND)
    assert site.cores_that_fit(imageRef=image) == 10
