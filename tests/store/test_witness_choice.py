"""Hosts that would fail together with a replica, or could not answer, do not stay witnesses."""

import pytest

from skerry.store.witnesses.panel import drawn, host_of
from skerry.store.witnesses.polls import LONG_HOLD_S
from tests.store.witnessed import WitnessedSite

AILMENTS = {"full": True, "fails_syncs": True, "stalled_until": 1e6, "sync_s": (0.4, 0.4)}


def witnesses(site):
    return [host for host in site.hosts if host.name in site.account().witnesses]


@pytest.mark.parametrize("ailment", AILMENTS)
@pytest.mark.parametrize("hosts", [4, 9])
def test_witnesses_with_bad_disks_do_not_delay_the_next_election(world, hosts, ailment):
    site = WitnessedSite(world, hosts=hosts)
    for host in witnesses(site)[1:]:
        setattr(host.drive, ailment, AILMENTS[ailment])
    world.run_for(15)
    site.leader().power_off()
    died = world.now
    assert site.do("add", via=site.leader()) == b"2"
    assert world.now - died < 1


def test_a_host_is_a_witness_again_once_its_disk_has_room(world):
    site = WitnessedSite(world)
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


@pytest.mark.parametrize("role", [0, 1])
@pytest.mark.parametrize(
    ("hosts", "rack"),
    [(1, slice(1)), (2, slice(1)), (3, slice(2)), (4, slice(2)), (5, slice(3))]
    + [(8, rack) for rack in (slice(4), slice(4, 8), slice(6), slice(0, 8, 2))],
)
def test_writes_go_on_within_a_second_of_losing_one_rack_of_two(world, hosts, rack, role):
    site = WitnessedSite(world, hosts=hosts)
    for machine in (site.roles()[role], *site.hosts[rack]):
        machine.power_off()
    lost_at = world.now
    assert site.do("add", via=site.leader()) == b"2"
    assert world.now - lost_at < 1


@pytest.mark.parametrize(
    ("hosts", "rack", "awaits_all"),
    [
        (4, (0, 1, 2), False),
        pytest.param(
            4, (0, 1, 2), True, marks=pytest.mark.xfail(strict=True, reason="One witness is left.")
        ),
        (8, (0, 1, 3, 4, 6), False),
        (8, (0, 1, 3, 4, 6), True),
    ],
)
def test_writes_go_on_whichever_hosts_share_a_lost_nodes_rack(world, hosts, rack, awaits_all):
    site = WitnessedSite(world, hosts=hosts, awaits_all=awaits_all)
    for machine in (site.leader(), *(site.hosts[number] for number in rack)):
        machine.power_off()
    assert site.add_within(3) == 2


def by_lot(site):
    """The watchful witnesses come first."""
    seats = site.replica(site.leader()).raft.witnessing.seats
    return [site.world.processes[host_of(seat)] for seat in drawn(seats, len(seats))]


@pytest.mark.parametrize("role", [0, 1])
@pytest.mark.parametrize(("hosts", "left"), [(7, 2), (11, 2), (13, 3), (40, 5), (70, 16)])
def test_writes_go_on_within_a_second_with_only_a_few_resting_hosts(world, hosts, left, role):
    site = WitnessedSite(world, hosts=hosts)
    world.run_for(20)
    unseated = [host for host in site.hosts if host not in witnesses(site)]
    for machine in (site.roles()[role], *(by_lot(site) + unseated)[:-left]):
        machine.power_off()
    lost_at = world.now
    assert site.do("add", via=site.leader()) == b"2"
    assert world.now - lost_at < 1


@pytest.mark.parametrize(
    ("hosts", "dead", "resumes"), [(11, 1, False), (12, 1, True), (40, 3, True), (40, 4, False)]
)
def test_a_larger_site_resumes_without_a_few_hosts(world, hosts, dead, resumes):
    site = WitnessedSite(world, hosts=hosts)
    site.lose_power(site.leader(), *by_lot(site)[:dead])
    assert site.add_within(5) == (2 if resumes else None)


@pytest.mark.parametrize("hosts", [12, 40])
def test_no_write_is_lost_though_all_but_two_that_stored_a_note_are_dead_and_one_hides_it(
    world, hosts
):
    site = WitnessedSite(world, hosts=hosts)
    leader, traitor, behind = site.roles()
    storing = site.hosts[: site.replica(leader).raft.witnessing.must_store]
    images = {machine: machine.drive.image() for machine in (traitor, storing[0])}
    for machine in (behind, *site.hosts[len(storing) :]):
        machine.power_off()
    assert site.do("add", via=leader) == b"2"
    for machine in (leader, traitor, *storing):
        machine.power_off()
    for machine, image in images.items():
        machine.drive.restore(image)
    for machine in (traitor, behind, *storing[:2], *site.hosts[len(storing) :]):
        machine.start()
    assert site.add_within(15) is None
    leader.start()
    assert site.add_within(15) == 3


def test_resting_witnesses_find_nodes_that_rebooted_alone(world):
    site = WitnessedSite(world, hosts=12)
    world.run_for(20)
    _, *others = site.roles()
    for node in site.nodes:
        node.power_off()
    for node in others:
        node.start()
    assert site.add_within(10) == 2


def test_a_site_gives_up_its_witnesses_at_once_when_its_hosts_fall_silent(world):
    site = WitnessedSite(world, hosts=40)
    world.run_for(20)
    for host in site.hosts[:-3]:
        host.power_off()
    world.run_for(4)
    site.leader().power_off()
    assert site.add_within(3) == 2


def test_a_resting_witness_that_dies_loses_its_seat(world):
    site = WitnessedSite(world, hosts=8)
    (dead := by_lot(site)[-1]).power_off()
    world.run_for(LONG_HOLD_S + 3)
    site.lose_power(site.leader(), dead)
    assert site.add_within(5) == 2


def test_the_order_in_which_hosts_came_does_not_change_the_witnesses(world):
    site = WitnessedSite(world, hosts=8)
    seated, late = witnesses(site), site.hosts[6:]
    for host in late:
        host.power_off()
    world.run_for(15)
    for host in late:
        host.start()
    world.run_for(5)
    assert witnesses(site) == seated


@pytest.mark.parametrize("remedy", ["hosts", "node"])
@pytest.mark.parametrize("rack", [0, 1, 2])
def test_a_power_cut_that_kills_a_rack_is_over_once_its_node_or_its_hosts_return(
    world, rack, remedy
):
    site = WitnessedSite(world, hosts=8)
    node, hosts = site.nodes[rack], site.hosts[3 * rack : 3 * rack + 3]
    site.lose_power(node, *hosts)
    assert site.add_within(10) is None
    for machine in hosts if remedy == "hosts" else [node]:
        machine.start()
    assert site.add_within(5) == 2


@pytest.mark.parametrize("first", [0, 1])
def test_a_rack_that_returns_soon_has_witnesses_again(world, first):
    """Until then the other has them all."""
    site = WitnessedSite(world, hosts=12)
    racks = [(site.nodes[n], *site.hosts[6 * n : 6 * n + 6]) for n in (first, 1 - first)]
    for machine in racks[0]:
        machine.power_off()
    world.run_for(20)
    site.lose_power()
    assert site.add_within(5) == 2
    for machine in racks[0]:
        machine.start()
    world.run_for(5)
    for machine in racks[1]:
        machine.power_off()
    assert site.add_within(3) == 3


@pytest.mark.parametrize("role", [0, 1])
@pytest.mark.parametrize("after_s", [2, 5])
def test_the_rack_that_is_first_back_from_a_power_cut_does_not_get_every_seat(world, role, after_s):
    site = WitnessedSite(world, hosts=8)
    site.lose_power(*(late := site.hosts[4:]))
    world.run_for(after_s)
    for machine in (site.roles()[role], *site.hosts[:4]):
        machine.power_off()
    for host in late:
        host.start()
    assert site.add_within(3) == 2
