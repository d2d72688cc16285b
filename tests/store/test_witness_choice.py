"""Hosts that would fail together with a replica, or could not answer, do not stay witnesses."""

import pytest

from tests.store.witnessed import WitnessedSite

AILMENTS = {"full": True, "fails_syncs": True, "stalled_until": 1e6, "sync_s": (0.4, 0.4)}


def witnesses(site):
    return [host for host in site.hosts if host.name in site.account().witnesses]


@pytest.mark.parametrize("ailment", AILMENTS)
@pytest.mark.parametrize("hosts", [1, 5])
def test_witnesses_with_bad_disks_do_not_delay_the_next_election(world, hosts, ailment):
    site = WitnessedSite(world, hosts=hosts)
    for host in witnesses(site)[:2]:
        setattr(host.drive, ailment, AILMENTS[ailment])
    world.run_for(15)
    site.leader().power_off()
    died = world.now
    assert site.do("add", via=site.leader()) == b"2"
    assert world.now - died < 1


def test_a_host_is_a_witness_again_once_its_disk_has_room(world):
    site = WitnessedSite(world, hosts=1)
    site.hosts[0].drive.full = True
    world.run_until(lambda: not witnesses(site), 8)
    site.hosts[0].drive.full = False
    world.run_until(lambda: witnesses(site), 8)


@pytest.mark.parametrize("voters", [3, 5])
def test_witnesses_that_are_slow_after_a_power_cut_still_let_the_site_resume(world, voters):
    site = WitnessedSite(world, voters=voters)
    for host in site.hosts:
        host.drive.sync_s = (1.5, 1.5)
    site.lose_power(site.leader())
    assert site.add_within(40) == 2


@pytest.mark.parametrize("rack", [0, 1, 2])
def test_a_site_outlives_any_of_three_racks_whose_hosts_are_numbered_in_order(world, rack):
    site = WitnessedSite(world, hosts=12)
    world.run_for(65)
    for machine in (site.nodes[rack], *site.hosts[4 * rack : 4 * rack + 4]):
        machine.power_off()
    assert site.add_within(3) == 2
