"""A host is fenced while its agent runs, with a step that waits for the hypervisor."""

import asyncio

import pytest

from skerry.agent.driver import GuestFailure
from skerry.mapper import replace
from tests.compute.sites import HOST_1, HOST_2, cores_used
from tests.compute.test_restore import back_up, restore


class Stall:
    """As with real guests, a step that has begun on the first host cannot be called off."""

    def __init__(self, site):
        self.is_on, self._jobs = True, {}
        driver, self._apply = site.hypervisor, site.hypervisor.apply
        driver.apply, driver.settle, driver.unfinished = self.apply, self.settle, self.unfinished

    async def apply(self, host, wanted, *rest):
        async def job():
            while self.is_on and host == HOST_1:
                await asyncio.sleep(0.1)
            await self._apply(host, wanted, *rest)
            del self._jobs[host, wanted.server_id]

        self._jobs[host, wanted.server_id] = task = asyncio.ensure_future(job())
        await asyncio.shield(task)

    async def settle(self, host, server_id, then=None):
        while job := self._jobs.get((host, server_id)):
            await asyncio.wait([job])

    def unfinished(self, host):
        return [key[1] for key in self._jobs if key[0] == host]


def fence_and_compare(site):
    site.change(HOST_1, fenced=True)
    site.world.run_for(5)
    site.findings()  # Every agent lists its guests.


@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_boot_that_was_written_off_is_removed_when_it_ends(site, is_deleted):
    stall = Stall(site)
    site.change(HOST_2, disabled=True)
    server_id = site.tenant.launch(1, site.name).expect(202).server["id"]
    site.world.run_for(1)
    site.change(HOST_2, disabled=False)
    fence_and_compare(site)
    site.tenant.wait_for(server_id, "ACTIVE")
    if is_deleted:
        site.tenant.destroy(server_id).expect(204)

    stall.is_on = False
    site.world.run_for(15)
    assert site.powers_of(server_id) == ({} if is_deleted else {HOST_2: "running"})
    site.change(HOST_1, fenced=False)
    site.world.run_for(10)
    site.assert_books_balance()


@pytest.mark.parametrize("then_reboots", [False, True])
def test_a_resize_that_was_written_off_stays_charged_until_it_ends(site, then_reboots):
    site.change(HOST_2, disabled=True)
    server_id = site.tenant.boot(1, site.name)
    stall = Stall(site)
    site.tenant.act(server_id, "resize", {"flavorRef": "c2"}).expect(202)
    site.world.run_for(1)
    fence_and_compare(site)
    if then_reboots:
        site.change(HOST_1, fenced=False)
        site.world.run_for(5)
        site.tenant.act(server_id, "reboot", {"type": "HARD"}).expect(202)
        site.findings()
    site.world.run_for(10)
    assert cores_used(site.tenant) == site.host(HOST_1).used.vcpus == 2

    stall.is_on = False
    site.world.run_for(20)
    cores = site.guests_of(server_id)[HOST_1].shape.vcpus
    assert cores_used(site.tenant) == cores == (1 if then_reboots else 2)


def test_a_resize_that_is_called_off_is_charged_no_longer(site):
    site.change(HOST_2, disabled=True)
    server_id = site.tenant.boot(1, site.name)
    site.misbehave(change_ms=60_000)
    site.tenant.act(server_id, "resize", {"flavorRef": "c2"}).expect(202)
    site.world.run_for(1)
    fence_and_compare(site)
    site.world.run_for(15)
    assert cores_used(site.tenant) == site.guests_of(server_id)[HOST_1].shape.vcpus == 1


def test_a_restored_site_waits_for_a_boot_that_it_has_forgotten(site):
    backup, stall = back_up(site), Stall(site)
    forgotten = site.admin.launch(1, f"{site.name}:{HOST_1}", networks="auto").expect(202).id
    site.world.run_for(1)
    restore(site, backup)
    site.world.run_for(20)
    site.admin.launch(networks="auto").expect(503)

    stall.is_on = False
    site.world.run_for(15)
    (new,) = site.guests_of(site.admin.boot(networks="auto")).values()
    old = site.guests_of(forgotten)[HOST_1]
    assert old.is_on and old.address != new.address


def test_a_slow_stop_of_a_superseded_copy_is_not_begun_again_and_again(site):
    server_id = site.admin.boot(1, f"{site.name}:{HOST_1}")
    site.change(HOST_1, fenced=True)
    site.misbehave(boot_ms=600_000, change_ms=8000)
    site.admin.act(server_id, "evacuate", {}).expect(200)
    site.world.run_for(1)
    site.findings()
    site.world.run_for(30)
    assert site.powers_of(server_id) == {HOST_1: "stopped"}


def test_a_guest_found_larger_during_a_step_is_charged_though_the_step_fails(site):
    server_id = site.admin.boot(1, f"{site.name}:{HOST_1}")
    guest, stall = site.hypervisor.guest(HOST_1, server_id), Stall(site)

    async def fail(*_):
        stall._jobs.clear()
        raise GuestFailure("It cannot stop.")

    stall._apply = fail
    site.admin.act(server_id, "os-stop").expect(202)
    site.world.run_for(1)
    site.hypervisor._place(HOST_1, replace(guest, shape=replace(guest.shape, vcpus=2)))
    site.findings()  # Every agent lists its guests.
    stall.is_on = False
    site.world.run_for(15)
    assert site.host(HOST_1).used == site.hypervisor.used(HOST_1)
    assert cores_used(site.admin) == 2
