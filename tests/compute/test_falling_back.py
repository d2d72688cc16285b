"""A restored site puts a server that has lost its guest on a copy that it set aside."""

import pytest
from msgspec.structs import replace

from tests.compute.sites import HOST_1
from tests.compute.test_host_identity import RACK
from tests.compute.test_host_identity import machine as machine
from tests.compute.test_host_identity import site as site
from tests.compute.test_restore import back_up, kinds, restore
from tests.compute.test_restored_guests import migrate

pytestmark = pytest.mark.usefixtures("no_archives")


def test_a_server_is_put_on_its_copy_if_the_last_host_to_be_heard_lacks_it(site, machine):
    server_id = site.admin.boot(1, f"{site.name}:{HOST_1}")
    backup = back_up(site)
    migrate(site, server_id, RACK.name)
    restore(site, backup)
    site.world.run_for(10)
    assert kinds(site) == {server_id: "unknown_guest"}
    backup = back_up(site)
    machine.agent.kill()
    guest = machine.hypervisor.guest(RACK.name, server_id)
    machine.hypervisor._place(RACK.name, replace(guest, power="absent"))
    restore(site, backup)
    site.world.run_for(10)
    machine.agent.start()
    site.world.run_for(60)
    assert site.admin.show(server_id).server["status"] == "ERROR"
    assert site.host_of(server_id) == HOST_1
