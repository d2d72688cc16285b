"""A moved port is at one site, or stays deleted, whatever its region and sites have forgotten."""

from unittest.mock import patch

import pytest

from skerry.models.ports import PortRow
from skerry.networks import copier
from skerry.runtime.errors import Unavailable
from tests.compute.sites import Site
from tests.compute.test_adoption import go_back
from tests.compute.test_restore import back_up
from tests.networks.neutron import address_of, on
from tests.networks.test_blocks import ALL_OF_SMALL, fill, given, make, region_of
from tests.networks.test_moving_ports import FIRST, NEXT, THIRD, assert_has_it, stores
from tests.networks.test_moving_ports import network as network
from tests.networks.test_restores import lose_every_deposit as lose_every_deposit


def deafened(*sites):
    """The region hears those sites, but its answers are lost."""
    real = copier.take

    def take(statement, *rest):
        if statement.join.site in sites:
            raise Unavailable("The answer was lost.")
        real(statement, *rest)

    return patch.object(copier, "take", take)


def assert_is_at(fleet, neutron, network, port, sites):
    assert [s for s, store in stores(fleet).items() if store.row(PortRow, port["id"])] == sites
    neutron.get("port", port).expect(200 if sites else 404)
    fill(neutron, network, THIRD)
    assert given(neutron, network) == ALL_OF_SMALL


@pytest.mark.parametrize("loses_deposits", [False, True])
def test_its_first_sites_backup_revives_none_whose_address_has_returned(
    fleet, neutron, network, lose_every_deposit, loses_deposits
):
    site, port = Site(fleet, FIRST), neutron.port(network)
    backup, regions = back_up(site), back_up(region_of(fleet))
    neutron.destroy(fleet.tenant.boot(site=NEXT, **on(port)))
    neutron.delete("port", port).expect(204)
    neutron.delete("port", make(neutron, network, FIRST, address_of(port))).expect(204)
    if loses_deposits:
        lose_every_deposit(regions)
    go_back(site, backup)
    assert_is_at(fleet, neutron, network, port, [])


@pytest.mark.parametrize("is_free", [False, True])
@pytest.mark.parametrize("restored", [[FIRST], [NEXT], [FIRST, NEXT]])
def test_sites_that_go_back_with_the_region_keep_it_once(
    fleet, neutron, network, lose_every_deposit, restored, is_free
):
    port, sites = neutron.port(network), [Site(fleet, name) for name in restored]
    *backups, regions = map(back_up, (*sites, region_of(fleet)))
    server_id = fleet.tenant.boot(site=NEXT, **on(port))
    if is_free:
        neutron.destroy(server_id)
    fleet.world.run_for(5)
    with deafened(*restored):
        for site, backup in zip(sites, backups, strict=True):
            go_back(site, backup)
        lose_every_deposit(regions)
    fleet.world.run_for(20)
    assert_has_it(fleet, neutron, "" if is_free else server_id, port)
    nobody_knows_of_the_move = is_free and len(restored) == 2
    assert_is_at(fleet, neutron, network, port, [FIRST if nobody_knows_of_the_move else NEXT])


def test_a_second_move_that_only_the_directory_heard_of_is_made_again(
    fleet, neutron, network, lose_every_deposit
):
    port, backup = neutron.port(network), back_up(region_of(fleet))
    neutron.destroy(fleet.tenant.boot(site=NEXT, **on(port)))
    with patch("skerry.networks.copier.leaving", return_value=()):
        fleet.tenant.launch(site=THIRD, **on(port)).expect(503)
    with deafened(*fleet.sites):
        fleet.world.run_for(10)
        lose_every_deposit(backup)
    fleet.world.run_for(20)
    assert_is_at(fleet, neutron, network, port, [THIRD])


def test_a_move_that_only_the_old_site_heard_of_is_finished(
    fleet, neutron, network, lose_every_deposit
):
    port, backup = neutron.port(network), back_up(region_of(fleet))
    with patch("skerry.networks.copier.leaving", return_value=()):
        fleet.tenant.launch(site=NEXT, **on(port)).expect(503)
    with deafened(NEXT):
        with patch("skerry.directory.sweeping.read_log", return_value=[]):
            fleet.world.run_until(lambda: not stores(fleet)[FIRST].row(PortRow, port["id"]))
        lose_every_deposit(backup)
    fleet.world.run_for(20)
    assert_is_at(fleet, neutron, network, port, [NEXT])


def test_a_deletion_that_no_machine_remembers_leaves_it_whole(fleet, neutron, network):
    """Every disk is then as if nobody had deleted it, so the port and its address must stay."""
    site, port = Site(fleet, NEXT), neutron.port(network)
    neutron.destroy(fleet.tenant.boot(site=NEXT, **on(port)))
    backup = back_up(site)
    fleet.cut(NEXT)
    neutron.at(NEXT).delete("port", port).expect(204)
    go_back(site, backup)
    fleet.heal()
    fleet.world.run_for(30)
    assert_is_at(fleet, neutron, network, port, [NEXT])
