"""A server that loses its disk falls back on a copy that a restore has set aside."""

import pytest

from skerry.compute.restores.reconcile import ON_A_COPY
from tests.compute.sites import HOST_1, HOST_2
from tests.compute.test_restore import back_up, kinds, restore
from tests.compute.test_restored_guests import do, migrate
from tests.compute.test_restored_guests import server_id as server_id
from tests.compute.test_restored_guests import site as site

pytestmark = pytest.mark.usefixtures("no_archives")


@pytest.fixture
def lost(site, server_id):
    """The guest that HOST_2 has lost, after HOST_1's older one was set aside."""
    backup = back_up(site)
    migrate(site, server_id, HOST_2)
    restore(site, backup)
    site.world.run_for(10)
    assert kinds(site) == {server_id: "unknown_guest"}
    guest = site.guests_of(server_id)[HOST_2]
    site.switch_off(HOST_2)
    site.switch_on(HOST_2, is_wiped=True)
    site.world.run_for(20)
    if site.host(HOST_2).refusal:
        site.run(site.hosts.accept_disk(None, site.host(HOST_2)))
        site.world.run_for(20)
    return guest


def test_it_stays_off_until_its_tenant_starts_it_from_that_copy(site, server_id, lost):
    shown = site.admin.show(server_id).server
    assert (shown["status"], shown["fault"]["message"]) == ("ERROR", ON_A_COPY)
    assert (site.host_of(server_id), site.powers_of(server_id)) == (HOST_1, {HOST_1: "stopped"})
    do(site, server_id, "reboot", {"type": "HARD"})
    assert site.powers_of(server_id) == {HOST_1: "running"}
    assert site.guests_of(server_id)[HOST_1].address == lost.address
    assert kinds(site) == {}


def test_it_goes_back_to_its_own_disk_if_that_turns_up_first(site, server_id, lost):
    site.switch_off(HOST_2)
    site.hypervisor._place(HOST_2, lost)
    site.switch_on(HOST_2)
    site.world.run_for(20)
    assert site.admin.show(server_id).server["status"] == "ACTIVE"
    assert site.host_of(server_id) == HOST_2
    assert site.powers_of(server_id) == {HOST_1: "stopped", HOST_2: "running"}
    assert kinds(site) == {server_id: "unknown_guest"}
