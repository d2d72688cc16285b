"""A site's dealings with hosts whose guests are real, for which the fake driver stands in."""

import pytest
from msgspec.structs import replace

from skerry.agent.driver import GuestFailure
from tests.compute.sites import new_flavor


@pytest.fixture
def site(make_site):
    site = make_site(sites=2)
    site.hypervisor.hosts = [replace(host, real_guests=True) for host in site.hypervisor.hosts]
    site.agent.kill()
    site.agent.start()
    site.world.run_for(5)
    return site


def refusal(reply):
    return reply.expect(409).json["conflictingRequest"]["message"]


def test_nothing_takes_a_guest_away_from_its_disk(site):
    server_id = site.tenant.boot(4, site.name)
    host = site.host_of(server_id)
    site.admin.boot(8, f"{site.name}:{host}")
    assert "lose the disk" in refusal(site.tenant.resize(server_id, 16))
    assert "lose the disk" in refusal(site.admin.act(server_id, "migrate"))
    small = {"flavorRef": new_flavor(site.fleet, "small")}
    assert "cannot shrink" in refusal(site.tenant.act(server_id, "resize", small))
    assert list(site.guests_of(server_id)) == [host]


def test_a_resize_that_fails_on_its_host_is_not_tried_on_another(site):
    server_id = site.tenant.boot(1, site.name)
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
    server_id, far = site.tenant.boot(1, site.name), site.tenant.at("site-002")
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
    server_id = site.tenant.boot(1, site.name)
    site.tenant.resize(server_id, 2).expect(202)
    site.tenant.wait_for(server_id, "VERIFY_RESIZE")
    ((host, guest),) = site.guests_of(server_id).items()
    site.agent.kill()
    site.run(site.hypervisor.apply(host, replace(guest, power="stopped")))
    site.agent.start()
    site.world.run_for(5)
    site.tenant.act(server_id, "confirmResize").expect(204)
    site.tenant.wait_for(server_id, "SHUTOFF")
