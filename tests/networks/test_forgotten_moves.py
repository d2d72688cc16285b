"""A moved port is at one site, or stays deleted, whatever its region and sites have forgotten."""

from unittest.mock import patch

import pytest

from skerry.api.network import whereabouts
from skerry.models.ports import PortRow, Trail
from skerry.networks import copier, departures, moves
from skerry.networks.shares import share_of
from skerry.runtime.errors import Unavailable
from tests.compute.sites import Site
from tests.compute.test_adoption import go_back
from tests.compute.test_restore import back_up, restore
from tests.networks.neutron import address_of, on
from tests.networks.test_blocks import ALL_OF_SMALL, fill, given, make, region_of
from tests.networks.test_moving_ports import FIRST, NEXT, THIRD, assert_has_it, freeze, stores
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
    assert_is_at(fleet, neutron, network, port, [NEXT])


def test_a_second_move_that_only_the_directory_heard_of_is_made_again(
    fleet, neutron, network, lose_every_deposit
):
    port, backup = neutron.port(network), back_up(region_of(fleet))
    neutron.destroy(fleet.tenant.boot(site=NEXT, **on(port)))
    freeze(fleet, neutron, port, THIRD)
    with deafened(*fleet.sites):
        fleet.world.run_for(10)
        lose_every_deposit(backup)
    fleet.world.run_for(20)
    assert_is_at(fleet, neutron, network, port, [THIRD])


def test_a_move_that_only_the_old_site_heard_of_is_finished(
    fleet, neutron, network, lose_every_deposit
):
    port, backup = neutron.port(network), back_up(region_of(fleet))
    freeze(fleet, neutron, port, NEXT)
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


@pytest.mark.parametrize("restored", [FIRST, NEXT])
@pytest.mark.parametrize("has_returned", [False, True])
@pytest.mark.usefixtures("no_archives")
def test_a_deletion_past_those_kept_counts_unless_it_looks_like_a_port_that_never_moved(
    fleet, neutron, network, monkeypatch, restored, has_returned
):
    """Its first site then has its address again, and a backup from before its move."""
    monkeypatch.setattr(moves, "MAX_DELETED", 1)
    site, ports = Site(fleet, restored), [neutron.port(network) for _ in range(2)]
    backup = back_up(site)
    neutron.destroy(fleet.tenant.boot(site=NEXT, **on(*ports)))
    backup = backup if restored == FIRST else back_up(site)
    for port in ports:
        neutron.delete("port", port).expect(204)
        if has_returned:
            neutron.delete("port", make(neutron, network, restored, address_of(port))).expect(204)
        fleet.world.run_for(2)
    go_back(site, backup)
    neutron.get("port", ports[1]).expect(404)
    assert_is_at(fleet, neutron, network, ports[0], [FIRST] * (has_returned and restored == FIRST))


@pytest.mark.usefixtures("no_archives")
def test_a_deletion_that_no_site_and_no_trustee_has_leaves_it_whole(
    fleet, neutron, network, lose_every_deposit
):
    """Every disk is then as if nobody had deleted it."""
    gone, kept = ports = [neutron.port(network) for _ in range(2)]
    neutron.destroy(fleet.tenant.boot(site=NEXT, **on(*ports)))
    fleet.world.run_for(5)
    site = Site(fleet, NEXT)
    backup, regions = back_up(site), back_up(region_of(fleet))
    with deafened(*fleet.sites):
        neutron.at(NEXT).delete("port", gone).expect(204)
        fleet.world.run_for(3)
        go_back(site, backup)
        lose_every_deposit(regions)
    fleet.world.run_for(20)
    assert_has_it(fleet, neutron, "", kept)
    assert_is_at(fleet, neutron, network, gone, [NEXT])


@pytest.mark.parametrize("has_left", [False, True])
def test_no_old_trail_revives_a_port_whose_new_site_has_deleted_it(monkeypatch, request, has_left):
    """Its first site has heard nothing since the move, and the other may have left the project."""
    monkeypatch.setattr(departures, "SWEEP_EVERY_S", 10 if has_left else 3600)
    monkeypatch.setattr(departures, "_speak_again", lambda *_: None)
    fleet, neutron, network, lose_every_deposit = map(
        request.getfixturevalue, ("fleet", "neutron", "network", "lose_every_deposit")
    )
    port, backup = neutron.port(network), back_up(region_of(fleet))
    neutron.destroy(fleet.tenant.boot(site=NEXT, **on(port)))
    neutron.delete("port", port).expect(204)
    fleet.world.run_for(40)
    assert stores(fleet)[FIRST].row(Trail, port["id"])
    assert (not share_of(stores(fleet)[NEXT], fleet.tenant.project_id).joined_at) == has_left
    lose_every_deposit(backup)
    fleet.world.run_for(20)
    assert_is_at(fleet, neutron, network, port, [])


def go_back_with_late_hosts(site, backup):
    """The site has its region's plan before their notes."""
    site.agent.kill()
    restore(site, backup)
    site.world.run_for(10)
    site.agent.start()
    site.world.run_for(30)


@pytest.mark.parametrize("goes_back", [go_back, go_back_with_late_hosts])
@pytest.mark.parametrize("edited_at", [NEXT, FIRST])
@pytest.mark.parametrize("is_in_backup", [False, True])
def test_a_port_that_has_come_back_keeps_its_last_edit(
    fleet, neutron, network, edited_at, is_in_backup, goes_back
):
    """Its first site's hosts still have a note of it as it was before it left."""
    backup = back_up(site := Site(fleet, FIRST))
    port = neutron.port(network)
    neutron.destroy(fleet.tenant.boot(site=NEXT, **on(port)))
    neutron.put("port", port, name=NEXT).expect(200)
    server_id = fleet.tenant.boot(site=FIRST)
    fleet.admin.act(server_id, "lock", None).expect(202)
    # It stays, as it does if the endpoint dies before it has sent it back.
    with patch.object(
        whereabouts._Chase, "origins", property(lambda _: {}, lambda *_: None), create=True
    ):
        neutron.attach(server_id, port_id=port["id"]).expect(409)
    assert site.store.row(PortRow, port["id"])
    if edited_at == FIRST:
        neutron.put("port", port, name=FIRST).expect(200)
    fleet.world.run_for(5)
    goes_back(site, back_up(site) if is_in_backup else backup)
    assert neutron.get("port", port).expect(200).json["port"]["name"] == edited_at


def test_no_restore_revives_a_port_that_was_deleted_at_another_site(fleet, neutron, network):
    fleet.tenant.boot(site=NEXT, **on(neutron.port(network)))
    backup, port = back_up(site := Site(fleet, FIRST)), neutron.port(network)
    neutron.destroy(fleet.tenant.boot(site=NEXT, **on(port)))
    neutron.delete("port", port).expect(204)
    neutron.delete("port", make(neutron, network, FIRST, address_of(port))).expect(204)
    go_back_with_late_hosts(site, backup)
    neutron.get("port", port).expect(404)
    assert not site.store.row(PortRow, port["id"])
