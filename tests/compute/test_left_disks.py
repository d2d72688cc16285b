"""A host that returns while it is fenced keeps the disks of the guests that have left it."""

import pytest

from tests.compute.sites import HOST_1, HOST_2
from tests.compute.test_restored_guests import do


def fence(site, host):
    site.switch_off(host)
    site.world.run_for(30)
    site.change(host, fenced=True, gives_up_disks=False)


def evacuate_from(site, server_id, host):
    fence(site, host)
    do(site, server_id, "evacuate", {})


def lift_fence(site, host):
    site.change(host, fenced=False)
    site.world.run_for(10)


@pytest.mark.parametrize("boot_ms", [0, 20_000], ids=["returns after the boot", "before it"])
def test_an_evacuated_guest_is_stopped_and_kept_until_the_fence_is_lifted(site, boot_ms):
    server_id = site.admin.boot(1, f"{site.name}:{HOST_1}")
    fence(site, HOST_1)
    site.misbehave(boot_ms=boot_ms)
    site.admin.act(server_id, "evacuate", {}).expect(200)
    site.world.run_for(2)
    site.switch_on(HOST_1)
    site.world.run_for(60)
    assert site.powers_of(server_id) == {HOST_1: "stopped", HOST_2: "running"}

    site.agent.kill()
    site.agent.start()
    site.world.run_for(10)
    assert site.findings() == []
    assert site.powers_of(server_id) == {HOST_1: "stopped", HOST_2: "running"}

    lift_fence(site, HOST_1)
    assert site.powers_of(server_id) == {HOST_2: "running"}
    assert site.host(HOST_1).takes_guests
    site.assert_books_balance()


def test_deleting_the_new_guest_does_not_erase_the_old_disk(site):
    server_id = site.admin.boot(1, f"{site.name}:{HOST_1}")
    evacuate_from(site, server_id, HOST_1)
    site.admin.destroy(server_id).expect(204)
    site.switch_on(HOST_1)
    site.world.run_for(10)
    assert site.powers_of(server_id) == {HOST_1: "stopped"}
    lift_fence(site, HOST_1)
    assert site.powers_of(server_id) == {}


def test_the_newer_disk_of_an_unconfirmed_move_is_kept_too(site):
    server_id = site.admin.boot(1, f"{site.name}:{HOST_1}")
    do(site, server_id, "migrate", status="VERIFY_RESIZE")
    evacuate_from(site, server_id, HOST_2)
    site.switch_on(HOST_2)
    site.world.run_for(10)
    assert site.powers_of(server_id) == {HOST_1: "running", HOST_2: "stopped"}
    lift_fence(site, HOST_2)
    assert site.powers_of(server_id) == {HOST_1: "running"}


def test_a_guest_that_was_deleted_on_its_fenced_host_is_erased_at_once(site):
    server_id = site.admin.boot(1, f"{site.name}:{HOST_1}")
    fence(site, HOST_1)
    site.admin.destroy(server_id).expect(204)
    site.switch_on(HOST_1)
    site.world.run_for(10)
    assert site.powers_of(server_id) == {}
