"""What a restore got wrong before hosts kept archives."""

import pytest

from simulation.fleet.client import COMPUTE
from tests.compute.sites import HOST_1, HOST_2
from tests.compute.test_adoption import go_back
from tests.compute.test_recalled_deletes import boot, fence
from tests.compute.test_restore import back_up, restore
from tests.compute.test_restored_guests import migrate


def test_a_listing_has_a_fenced_hosts_newer_server(site):
    backup = back_up(site)
    boot(site)
    site.switch_off(HOST_1)
    restore(site, backup)
    fence(site, HOST_1)
    reply = site.admin.get(f"{COMPUTE}/servers")
    assert reply.expect(200).json["servers"]


@pytest.mark.parametrize("is_in_backup", [True, False])
def test_a_move_that_began_after_the_backup_can_still_be_reverted(site, is_in_backup):
    server_id, backups = site.admin.boot(1, f"{site.name}:{HOST_1}"), [back_up(site)]
    migrate(site, server_id, HOST_2)
    backups.append(back_up(site))
    go_back(site, backups[is_in_backup])
    site.admin.act(server_id, "revertResize").expect(202)
