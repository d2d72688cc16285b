"""Staging as the site runs it. The tests speak for the agents of real hosts."""

import pytest

from skerry.compute.agents.images import AT_SITE, STAGE, UNSTAGE
from skerry.compute.agents.protocol import STOCK, Stock
from skerry.compute.site.admin_calls import AdminCalls
from skerry.models.hosts import Download, HostImages
from skerry.runtime.errors import Conflict, Invalid, NotFound
from tests.compute.sites import HOST_1, HOST_2, HOST_3
from tests.compute.test_real_hosts import SOUND, real_image, set_drivers

SHA256 = "0" * 64


@pytest.fixture
def site(make_site):
    site = make_site(hosts=3)
    set_drivers(site, SOUND, SOUND, SOUND)
    return site


def order(site, procedure, image):
    calls = AdminCalls(site.fleet.operator.program, None)
    return site.run(calls.write(None, site.name, procedure, image))


def images(site):
    return site.run(
        AdminCalls(site.fleet.operator.program, None).read(None, site.name, AT_SITE, None)
    )


def tell(site, host, waiting=(), **cache):
    stock = Stock([HostImages(host=host, **cache)], dict(waiting))
    return site.agent.run(site.agent.program._rpc.call_group(site.name, STOCK, stock, 5))


def fetchers(site, *hosts):
    return [host for host in hosts if tell(site, host)[0].may_fetch]


def test_one_host_fetches_a_staged_image_and_the_others_take_it_from_that_one(site):
    image = real_image(site)
    order(site, STAGE, image)
    assert fetchers(site, HOST_1, HOST_2, HOST_3) == [HOST_1]
    asked_at = tell(site, HOST_1)[0].asked_at
    tell(site, HOST_1, downloads={SHA256: Download(asked_at, 5 << 20, 9 << 20)})
    assert images(site)[0].pending == {HOST_1: "5 of 9 MB"}

    tell(site, HOST_1, held=(SHA256,), kept=(SHA256,))
    (staged,) = tell(site, HOST_2)
    assert staged.may_fetch and [each.host for each in staged.image.neighbours] == [HOST_1]
    assert (images(site)[0].hosts, list(images(site)[0].pending)) == (1, [HOST_2, HOST_3])

    order(site, UNSTAGE, image)
    assert (tell(site, HOST_2), images(site)[0].is_staged) == ([], False)
    site.change(HOST_1, fenced=True)
    assert images(site) == []


def test_another_host_fetches_when_the_first_has_no_room_and_a_repeat_forgets_failures(site):
    image = real_image(site)
    order(site, STAGE, image)
    asked_at = tell(site, HOST_1)[0].asked_at
    tell(site, HOST_1, downloads={SHA256: Download(asked_at, 0, 0, "full", lacks_room=True)})
    assert fetchers(site, HOST_2, HOST_3) == [HOST_2]
    tell(site, HOST_2, downloads={SHA256: Download(asked_at, 0, 0, "404")})
    assert images(site)[0].failed == {HOST_2: "404"}
    order(site, STAGE, image)
    assert (images(site)[0].failed, images(site)[0].pending) == ({}, {HOST_2: "starting"})


def test_a_deleted_image_is_no_longer_kept(site):
    order(site, STAGE, image := real_image(site))
    site.admin.delete(f"/image/v2/images/{image}").expect(204)
    assert tell(site, HOST_1) == images(site) == []


def test_what_cannot_be_staged_is_refused(site):
    plain = site.admin.post("/image/v2/images", {"name": "plain"}).expect(201).json["id"]
    for image, refusal in ((plain, Invalid), ("plain", Invalid), ("nothing", NotFound)):
        with pytest.raises(refusal):
            order(site, STAGE, image)
    set_drivers(site, None, None, None)
    assert order(site, STAGE, plain) is None
    with pytest.raises(Conflict, match="libvirt"):
        order(site, STAGE, real_image(site))


def test_a_report_that_says_nothing_new_writes_nothing(site):
    tell(site, HOST_1, held=(SHA256,))
    before = site.store.get(HostImages, HOST_1)
    tell(site, HOST_1, held=(SHA256,))
    assert site.store.get(HostImages, HOST_1) == before


@pytest.mark.parametrize("fault", ["failure", "fence"])
def test_a_server_says_that_it_waits_for_its_image_and_is_still_tried_elsewhere(site, fault):
    site.misbehave(boot_ms=3000)
    server_id = site.tenant.launch(1, site.name, imageRef=real_image(site)).expect(202).id
    host = site.host_of(server_id)
    tell(site, host, {server_id: 1})
    assert site.tenant.show(server_id).server["OS-EXT-STS:task_state"] == "image_downloading"
    if fault == "fence":
        site.change(host, fenced=True)
    else:
        site.misbehave(boot_fails_on=(host,))
        site.agent.kill()
        site.agent.start()
    site.tenant.wait_for(server_id, "ACTIVE")
    assert [guest.task for guest in site.guests_of(server_id).values()] == ["spawning"]
    assert site.host_of(server_id) != host
