"""Hosts that would fail together with a replica, or could not answer, do not stay witnesses."""

import pytest

from skerry.store.witnesses.steward import spread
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


@pytest.mark.parametrize("rack", [0, 1, 2])
@pytest.mark.parametrize(("hosts", "size"), [(8, 3), (14, 5), (40, 16)])
def test_no_rack_has_half_of_the_witnesses_though_the_last_is_not_full(hosts, size, rack):
    present = [f"host-{number}#a" for number in range(hosts)]
    seats = spread(present, ())
    assert len(seats) == 6
    assert len(set(seats) & set(present[size * rack : size * rack + size])) <= 2
    assert spread(present, seats) == seats


@pytest.mark.parametrize("rack", [0, 1, 2])
def test_a_site_of_eight_hosts_resumes_without_any_of_its_three_racks(world, rack):
    site = WitnessedSite(world, hosts=8)
    world.run_for(65)
    site.lose_power(site.nodes[rack], *site.hosts[3 * rack : 3 * rack + 3])
    assert site.add_within(5) == 2


@pytest.mark.parametrize("second", [1, 2])
def test_a_rack_that_returns_soon_has_witnesses_again(world, second):
    """Until then each of the other two has half of them."""
    site = WitnessedSite(world, hosts=9)
    site.lose_power(site.nodes[0], *site.hosts[:3])
    world.run_for(20)
    for machine in (site.nodes[0], *site.hosts[:3]):
        machine.start()
    world.run_for(15)
    site.lose_power(site.nodes[second], *site.hosts[3 * second : 3 * second + 3])
    assert site.add_within(5) == 2


def test_the_order_in_which_hosts_came_does_not_leave_half_of_the_witnesses_in_a_rack(world):
    site = WitnessedSite(world, hosts=8)
    late = site.hosts[4:6]
    for host in late:
        host.power_off()
    world.run_for(15)
    for host in late:
        host.start()
    world.run_for(25)
    site.lose_power(site.nodes[0], *site.hosts[:3])
    assert site.add_within(5) == 2
