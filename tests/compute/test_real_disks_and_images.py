"""What a site must know of a real guest's disk and image, and what it does when it cannot."""

import pytest
from msgspec.structs import replace

from skerry.compute.restores.reconcile import CHANGED_IN_0_5_0
from skerry.compute.steps.stage import in_error
from skerry.models.hosts import Host
from skerry.models.servers import Server, Shape
from tests.compute.sites import HOST_1, HOST_2, new_flavor
from tests.compute.test_real_hosts import SOUND, real_image, refusal, set_drivers


def real_site(make_site):
    site = make_site(sites=3)
    set_drivers(site, SOUND, SOUND)
    return site


def test_a_flavor_with_no_disk_is_refused_an_image_with_data(make_site):
    site = real_site(make_site)
    image, flavor = real_image(site), new_flavor(site.fleet, "none", disk=0)
    reply = site.tenant.launch(1, site.name, imageRef=image, flavorRef=flavor).expect(400)
    assert "no root disk" in reply.json["badRequest"]["message"]
    set_drivers(site, None, None)
    server_id = site.tenant.boot(1, site.name, flavorRef=flavor)
    set_drivers(site, SOUND, SOUND)
    site.tenant.act(server_id, "rebuild", {"imageRef": image}).expect(400)


def test_the_disk_that_such_a_flavor_once_gave_is_claimed_and_is_no_error(make_site):
    site = make_site(sites=3)
    server_id = site.tenant.boot(1, site.name, flavorRef=new_flavor(site.fleet, "none", disk=0))
    set_drivers(site, SOUND, SOUND)
    ((host, guest),) = site.guests_of(server_id).items()
    site.hypervisor._place(host, replace(guest, shape=replace(guest.shape, disk_gb=3)))
    set_drivers(site, SOUND, SOUND)
    assert site.host(host).used.disk_gb == 3
    assert site.tenant.show(server_id).server["status"] == "ACTIVE"


@pytest.mark.parametrize(("ram_mb", "status"), [(512, "ACTIVE"), (1024, "ERROR")])
def test_a_change_that_an_older_leader_found_is_judged_again(make_site, ram_mb, status):
    def fail_as_0_5_0(tx):
        tx.put(in_error(tx, tx.get(Server, server_id), CHANGED_IN_0_5_0))

    site = make_site(sites=3)
    server_id = site.tenant.boot(1, site.name, flavorRef=new_flavor(site.fleet, "none", disk=0))
    set_drivers(site, SOUND, SOUND)
    ((host, guest),) = site.guests_of(server_id).items()
    site.hypervisor._place(host, replace(guest, shape=Shape(1, ram_mb, 3)))

    async def write():
        await leader.program.homes.write_now(fail_as_0_5_0)

    leader = site.fleet.leader(site.name)
    leader.run(write())
    for _ in range(2):
        set_drivers(site, SOUND, SOUND)
        assert site.tenant.show(server_id).server["status"] == status


def test_a_rebuild_is_refused_on_a_host_that_a_launch_would_not_take(make_site):
    site = real_site(make_site)
    image = real_image(site)
    server_id = site.tenant.boot(1, site.name, imageRef=image, networks="auto")
    set_drivers(site, *[replace(SOUND, has_network=False)] * 2)
    assert "`bridge`" in refusal(site.tenant.act(server_id, "rebuild", {"imageRef": image}))


def test_a_fake_host_is_refused_an_image_with_data_that_has_not_reached_its_site(
    make_site, monkeypatch
):
    site = make_site(sites=2)
    server_id, image = site.tenant.boot(1, site.name), real_image(site)
    # The home's own look for the image finds nothing.
    monkeypatch.setattr("skerry.compute.launching.drivers.Image", Host)
    rebuild = site.tenant.at("site-002").act(server_id, "rebuild", {"imageRef": image})
    assert "fake driver" in refusal(rebuild)


def with_a_deleted_image(make_site):
    site = real_site(make_site)
    image = real_image(site)
    server_id = site.admin.boot(1, f"{site.name}:{HOST_1}", imageRef=image)
    site.admin.delete(f"/image/v2/images/{image}").expect(204)
    site.world.run_for(10)
    return site, server_id


def test_a_cut_site_moves_a_guest_whose_image_is_deleted(make_site):
    site, server_id = with_a_deleted_image(make_site)
    site.fleet.cut(site.name)
    site.admin.act(server_id, "migrate").expect(202)
    site.world.run_for(10)
    assert site.powers_of(server_id) == {HOST_1: "stopped", HOST_2: "running"}


def test_a_cut_site_ends_an_evacuation_whose_image_it_cannot_find(make_site):
    site, server_id = with_a_deleted_image(make_site)
    site.change(HOST_1, fenced=True)
    site.fleet.cut(site.name)
    site.admin.act(server_id, "evacuate", {}).expect(200)
    site.world.run_for(90)
    server = site.admin.show(server_id).server
    assert (server["status"], server["OS-EXT-STS:task_state"]) == ("ERROR", None)
    assert "cannot ask its region" in server["fault"]["message"]
