"""A group is judged by its voters, and every member learns who the others are."""

import errno
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import pytest

from simulation.fleet.layout import member
from skerry.net.rpc import Rpc
from skerry.net.topology import Identity, Topology
from skerry.node.care import caretaker
from skerry.node.care.agents import take_orders
from skerry.operator.install.inventory import Machine
from skerry.operator.repair import backups, replicas
from skerry.operator.repair.restarts import RollingRestart
from skerry.runtime.errors import Conflict, Unavailable
from tests.operations.simulated import by_restore
from tests.store.test_spares import ENOUGH_S

SITE = "site-004"
SPARE = f"{SITE}/spare"


@pytest.fixture
def office(make_office):
    return make_office(sites=4)


def add(office, name):
    office.run(replicas.add, Machine(name, "site", SITE, member(name, SITE).lan))


def start_fourth_node(office):
    add(office, SPARE)
    office.desk.enrol(office.crew, SPARE).start()
    office.world.run_for(1)
    office.run(lambda crew: crew.publish())


def status_of(node):
    return node.program.homes.replica.status()


def test_nodes_that_have_yet_to_enrol_do_not_count_against_a_majority(office):
    fleet = office.fleet
    office.world.internet.sites_without_udp.update(fleet.sites)
    tenant = fleet.new_tenant("shop", instances=2)
    for number in 4, 5:
        add(office, f"{SITE}/node-{number}")
    dead, follower = fleet.followers(SITE)
    dead.kill()
    office.world.run_for(15)
    for node in follower, fleet.leader(SITE):
        fleet.admin.at(node).get(f"/fleet/v1/groups/{SITE}").expect(200)
    tenant.at(SITE).launch(site=SITE).expect(202)


def test_a_spare_has_no_vote_after_a_restore(office):
    start_fourth_node(office)
    office.run(replicas.keep_as_spare, SPARE)
    office.run(backups.restore, SITE, office.back_up(SITE), even_if_serving=True)
    office.world.run_for(8)
    assert SPARE not in status_of(office.fleet.leader(SITE)).voters


def test_a_region_that_lost_every_disk_keeps_the_voters_that_it_has_gained_since_its_backup(office):
    region = "region-01"
    lose = by_restore(office, region)
    *promoted, unpromoted = added = [f"{region}/node-{number}" for number in (4, 5, 6)]
    for name in added:
        office.run(replicas.add, Machine(name, "region", SITE, member(name, SITE).lan))
        office.desk.enrol(office.crew, name).start()
    for name in promoted:
        office.run(replicas.promote, name)
    office.run(lose())
    voters = status_of(office.fleet.leader(region)).voters
    assert len(voters) == 5 and unpromoted not in voters


def test_only_a_dead_voter_holds_up_the_replacement_of_a_running_node(office):
    start_fourth_node(office)
    office.run(replicas.keep_as_spare, SPARE)
    machine, voter = office.crew.register.machine(f"{SITE}/node-1"), office.fleet[f"{SITE}/node-2"]
    office.fleet[SPARE].kill()
    voter.kill()
    with pytest.raises(Conflict, match="may need its data"):
        office.run(replicas.replace_machine, machine)
    voter.start()
    office.world.run_for(15)
    office.run(replicas.replace_machine, machine)
    assert machine in office.crew.register.machines(unenrolled=True)


def test_a_restart_takes_in_a_site_with_a_node_that_was_never_promoted(office, monkeypatch):
    async def pass_over(*_):
        """A simulated node obeys no order to restart."""

    async def skipped(crew):
        await (rolling := RollingRestart(crew))._restart_group(crew.group(SITE))
        return rolling.skipped

    monkeypatch.setattr(RollingRestart, "_restart", pass_over)
    start_fourth_node(office)
    office.world.run_for(15)
    assert office.run(skipped) == {}


def test_a_node_catches_up_with_a_leader_that_was_added_in_its_absence(office):
    (away := office.fleet.followers(SITE)[0]).kill()
    as_it_knew = office.fleet.groups[SITE]
    start_fourth_node(office)
    office.run(replicas.keep_as_spare, SPARE)
    office.world.run_for(ENOUGH_S)
    office.run(replicas.hand_over, SITE, SPARE)
    # A simulated node would otherwise start with the newest map.
    office.fleet.groups[SITE] = as_it_knew
    away.start()
    office.world.run_for(30)
    assert status_of(away).can_serve


def test_a_host_saves_its_sites_new_map_once_its_disk_has_room(office, monkeypatch):
    disk = SimpleNamespace(is_full=True, members=set())

    def remember(_config, groups):
        if disk.is_full:
            raise OSError(errno.ENOSPC, "No space left on device")
        disk.members.update(each.name for group in groups for each in group.members)

    async def main(process):
        rpc = Rpc(process.runtime, process.network, Topology(office.fleet.groups.values()))
        care = caretaker.Caretaker(rpc, None, SimpleNamespace(tls=None), Path("unused"))
        process.runtime.spawn(take_orders(rpc, care), "orders")
        return rpc

    monkeypatch.setattr(caretaker.fleet_map, "remember", remember)
    monkeypatch.setattr(caretaker.Caretaker, "_report", lambda _: None)
    office.world.add(Identity("agent", SITE, "lone-host"), main).start()
    add(office, SPARE)
    office.world.run_for(40)
    disk.is_full = False
    office.world.run_for(40)
    assert SPARE in disk.members


@pytest.mark.parametrize("spares_answer", [True, False])
def test_spares_that_answer_do_not_count_against_a_vouch(office, spares_answer):
    fleet, names = office.fleet, [f"{SPARE}-{number}" for number in (1, 2)]
    emptied, dead, sound = fleet.nodes(SITE)
    spares = []
    for name in names:
        add(office, name)
        spares.append(office.desk.enrol(office.crew, name).start())
        office.world.run_for(1)
        office.run(lambda crew: crew.publish())
        office.run(replicas.keep_as_spare, name)
    for node in (emptied, dead, sound, *spares):
        node.power_off()
    emptied.drive.wipe()
    for node in (emptied, sound, *spares * spares_answer):
        node.start()
    office.run(lambda crew: crew.statuses(SITE))  # It finds that its connections are dead.
    office.world.run_for(5)
    vouch = partial(replicas.vouch, name=SITE, accept_loss=True, without_witnesses=True)
    if spares_answer:
        assert emptied.name in office.run(vouch).members
    else:
        with pytest.raises(Unavailable, match="answer as voters"):
            office.run(vouch)
