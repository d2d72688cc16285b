"""No two sites give out one address, unless an operator asks for it."""

import asyncio
from contextlib import nullcontext
from ipaddress import IPv4Network
from itertools import pairwise
from unittest.mock import patch

import pytest

from simulation.fleet import Fleet, Layout
from skerry.compute import upkeep
from skerry.compute.attachments.addresses.network import default_network
from skerry.compute.orders import SettingsChange
from skerry.compute.site.host_admin import HostAdmin
from skerry.compute.site.settings import settings_of
from skerry.mapper import replace
from skerry.operator.install.register import Register
from skerry.operator.install.spreadsheet import read_inventory
from skerry.runtime.errors import Conflict, Invalid, Unavailable
from tests.node.test_old_register import EXAMPLE
from tests.quota.test_restored_projects import by_restore

NETWORK = "192.0.2.0/28"


@pytest.fixture
def fleet(make_fleet):
    fleet = make_fleet(sites=4)
    fleet.hosts = HostAdmin(fleet.operator.program)
    return fleet


def change(fleet, site, network, **more):
    return fleet.hosts.configure(None, site, SettingsChange(network=network), **more)


def take(fleet, site, network, **more):
    fleet.operator.run(change(fleet, site, network, **more))


def network_at(fleet, site):
    return fleet.operator.run(fleet.hosts.network(site)).cidr


@pytest.mark.parametrize("other", [NETWORK, "192.0.2.8/29", "192.0.0.0/16", "10.0.0.0/16"])
def test_a_network_that_overlaps_another_sites_is_refused_unless_that_is_asked_for(fleet, other):
    take(fleet, "site-001", NETWORK)
    with pytest.raises(Conflict, match="--allow-overlap"):
        take(fleet, "site-002", other)
    assert network_at(fleet, "site-002") == default_network(2)
    take(fleet, "site-002", other, may_overlap=True)
    assert network_at(fleet, "site-002") == other


def test_a_network_that_was_refused_or_given_up_is_free(fleet):
    take(fleet, "site-001", NETWORK)
    for network, error in (("192.0.2.0/24", Conflict), ("192.0.2.1/24", Invalid)):
        with pytest.raises(error):
            take(fleet, "site-002", network)
    take(fleet, "site-003", "192.0.2.16/28")
    take(fleet, "site-001", "198.51.100.0/24")
    take(fleet, "site-004", NETWORK)


def test_of_changes_that_race_at_most_one_succeeds(fleet):
    async def race():
        changes = (change(fleet, site, NETWORK) for site in fleet.sites)
        await asyncio.gather(*changes, return_exceptions=True)

    fleet.operator.run(race())
    assert sum(network_at(fleet, site) == NETWORK for site in fleet.sites) <= 1


def test_a_cut_site_keeps_its_network_and_holds_up_no_other(fleet):
    take(fleet, "site-004", NETWORK)
    fleet.world.run_for(2)
    for node in fleet.nodes("site-004"):
        node.kill()
    with pytest.raises(Conflict, match="site-004"):
        take(fleet, "site-002", NETWORK)
    take(fleet, "site-002", "198.51.100.0/24")
    for node in fleet.nodes("region-01"):
        node.kill()
    with pytest.raises(Unavailable, match="site-004"):
        take(fleet, "site-003", NETWORK)


def silence(fleet, site):
    for node in fleet.nodes(site):
        node.kill()


def test_a_network_that_a_site_took_just_before_it_fell_silent_is_not_free(fleet):
    fleet.operator.begin(change(fleet, "site-004", NETWORK))
    stores = [node.program.homes.local for node in fleet.nodes("site-004")]
    deadline = fleet.world.now + 10
    while not any(settings_of(store, "site-004").network == NETWORK for store in stores):
        assert fleet.world.now < deadline
        fleet.world.run_for(0.0001)
    fleet.cut("site-004")
    with pytest.raises(Conflict, match="site-004"):
        take(fleet, "site-002", NETWORK)


def test_a_site_takes_no_network_that_its_region_cannot_hear_of(fleet):
    silence(fleet, "region-01")
    with pytest.raises(Unavailable, match="region-01"):
        take(fleet, "site-004", NETWORK)
    assert network_at(fleet, "site-004") == default_network(4)
    take(fleet, "site-004", NETWORK, may_overlap=True)


def test_a_restored_region_does_not_vouch_for_a_silent_sites_old_network(fleet):
    fleet.world.run_for(2)
    go_back = by_restore(fleet, "region-01")
    take(fleet, "site-004", NETWORK)
    silence(fleet, "site-004")
    go_back()
    fleet.world.run_for(10)
    with pytest.raises(Unavailable, match="site-004"):
        take(fleet, "site-002", NETWORK)


def test_a_site_that_is_added_later_gets_a_default_network_that_no_site_was_given(tmp_path):
    longer = tmp_path / "inventory.csv"
    new = (f"alta,north,node,node-{n},192.0.2.20{n},,,\n" for n in (1, 2, 3))
    longer.write_text(EXAMPLE.read_text() + "".join(new))
    with Register.create(tmp_path / "fleet", read_inventory(EXAMPLE)) as register:
        register.note_network("10.1.0.0/16")
        register.add(read_inventory(longer))
        assert default_network(register.group("alta").number) == "10.2.0.0/18"


def test_no_two_site_numbers_have_default_networks_that_overlap():
    networks = sorted(IPv4Network(default_network(number)) for number in range(1, 16_384))
    assert not any(one.overlaps(other) for one, other in pairwise(networks))


@pytest.mark.parametrize(
    ("is_old", "expected"), [(False, "100.64.4.0/22"), (True, "10.0.128.0/18")]
)
def test_a_site_past_the_first_1024_keeps_the_network_that_it_had(world, is_old, expected):
    class Late(Layout):
        def groups(self):
            return [
                replace(g, number=1026) if g.name == "site-003" else g for g in super().groups()
            ]

    with patch.object(upkeep, "store_default_network") if is_old else nullcontext():
        fleet = Fleet(world, Late()).start()
    for node in fleet.nodes("site-003"):
        node.kill()
        node.start()
    fleet.wait_until_serving()
    fleet.hosts = HostAdmin(fleet.operator.program)
    assert network_at(fleet, "site-003") == expected
