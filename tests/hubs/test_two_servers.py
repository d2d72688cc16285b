"""A hub of two servers, whose third voter is at its parent."""

import pytest

from skerry.hubs import whereabouts
from skerry.monitoring.doctor import diagnose
from skerry.operator.repair.backups import restore_from_archives
from skerry.operator.repair.hubs import set_parent
from skerry.operator.repair.replicas import hand_over, vouch
from skerry.runtime.errors import Conflict
from tests.hubs.hub import HUB, PARENT


@pytest.fixture
def hub(make_hub):
    return make_hub(2)


def test_it_survives_either_server_or_a_cut_but_not_both(hub):
    server_id = hub.launch()
    for dead, other in (hub.nodes, hub.nodes[::-1]):
        assert min(hub.rename_s(server_id, "whole") for _ in range(3)) < hub.round_trip_s / 2
        dead.power_off()
        hub.launch(other)
        assert hub.rename_s(server_id, dead.name, other) >= hub.round_trip_s
        hub.fleet.cut(HUB)
        hub.tenant.at(other).launch(site=HUB).expect(503, 504)
        hub.fleet.heal()
        dead.start()
        hub.until_whole()
        assert hub.name_of(server_id, dead) == dead.name
    hub.fleet.cut(HUB)
    hub.world.run_for(10)
    assert hub.rename_s(server_id, "cut") < hub.round_trip_s / 2


def test_the_far_voter_leads_only_to_pass_on_what_the_survivor_lacks(hub):
    server_id = hub.launch()
    leader, (behind,) = hub.fleet.leader(HUB), hub.fleet.followers(HUB)
    far = hub.far_node.program.hosting.replicas[HUB]
    behind.kill()
    hub.rename_s(server_id, "missed", leader)
    leader.power_off()
    behind.start()
    hub.world.run_until(lambda: behind.program)
    assert hub.name_of(server_id, behind) == "missed"
    assert far.raft.led_term and hub.fleet.leader(HUB) is behind


def test_the_lead_is_never_handed_to_the_parent(hub):
    hub.fleet.followers(HUB)[0].kill()
    hub.world.run_for(3)
    with pytest.raises(Conflict, match="still leads"):
        hub.office.run(hand_over, HUB, None)


def test_an_old_or_empty_disk_catches_up(hub):
    server_id = hub.launch()
    for number, process in enumerate([*hub.nodes, hub.far_node]):
        image = process.drive.image()
        hub.rename_s(server_id, f"old-{number}")
        hub.reboot(process, disk=lambda drive, image=image: drive.restore(image))
        hub.until_whole()
        hub.reboot(process, disk=lambda drive: drive.wipe())
        hub.until_whole()
        assert {hub.name_of(server_id, node) for node in hub.nodes} == {f"old-{number}"}


def test_after_a_power_cut_in_a_cut_it_waits_for_the_heal(hub):
    """One old disk could hide a write that it made with the far voter."""
    server_id = hub.launch()
    leader, (behind,) = hub.fleet.leader(HUB), hub.fleet.followers(HUB)
    image = leader.drive.image()
    behind.power_off()
    hub.rename_s(server_id, "hidden", leader)
    hub.fleet.cut(HUB)
    hub.reboot(leader, disk=lambda drive: drive.restore(image))
    behind.start()
    hub.world.run_for(20)
    hub.tenant.show(server_id).expect(503)
    hub.fleet.heal()
    assert hub.name_of(server_id) == "hidden"


@pytest.mark.parametrize("who", ["survivor", "far voter", "both"])
def test_with_a_server_long_dead_it_resumes_from_an_old_disk(hub, who):
    server_id, (dead, survivor) = hub.launch(), hub.nodes
    dead.power_off()
    hub.world.run_for(20)
    old = hub.far_node if who == "far voter" else survivor
    others = [hub.far_node] * (who == "both")
    for name in ("first", "second"):
        image = old.drive.image()
        hub.rename_s(server_id, name, survivor)
        old.power_off()
        old.drive.restore(image)
        hub.reboot(old, *others)
        assert hub.name_of(server_id, survivor) == name
        hub.world.run_for(20)
    dead.start()
    hub.until_whole()
    hub.world.run_for(3)
    assert not hub.replica.status().witnesses
    operator = hub.fleet.operator
    assert not operator.run(diagnose(operator.program, [hub.fleet.groups[HUB]])).troubles
    assert min(hub.rename_s(server_id, "whole") for _ in range(3)) < hub.round_trip_s / 2


def test_a_server_that_was_back_is_not_done_without(hub):
    """The two then wrote without the far voter, so its witnesses must have ended first."""
    server_id, (dead, survivor) = hub.launch(), hub.nodes
    dead.power_off()
    hub.world.run_for(20)
    image = survivor.drive.image()
    dead.start()
    hub.until_whole()
    hub.world.run_for(3)
    hub.fleet.cut(HUB)
    hub.rename_s(server_id, "together")
    dead.power_off()
    hub.reboot(survivor, disk=lambda drive: drive.restore(image))
    hub.fleet.heal()
    hub.world.run_for(30)
    hub.tenant.at(survivor).show(server_id).expect(503)
    dead.start()
    assert hub.name_of(server_id, survivor) == "together"


def test_a_server_that_missed_a_change_of_parent_comes_back(hub):
    server_id, (away, other) = hub.launch(), hub.nodes
    away.power_off()
    hub.office.run(set_parent, [HUB], "site-002")
    hub.until_whole()
    away.start()
    hub.until_whole()
    assert hub.name_of(server_id, away) == hub.name_of(server_id, other) == "vm"


def test_a_server_that_missed_a_move_of_the_far_voter_finds_it(hub, monkeypatch):
    server_id, (away, other), former = hub.launch(), hub.nodes, hub.far_node
    away.kill()
    hub.launch(other)
    # A node that is only late to hear of a new parent, and then of the old one again, does this.
    usual = whereabouts.places
    monkeypatch.setattr(whereabouts, "places", lambda *given: usual(*given)[1:])
    hub.world.run_until(lambda: former.name not in str(hub.replica.raft.log.config.voters))
    hub.until_whole()
    monkeypatch.undo()
    hub.rename_s(server_id, "moved", other)
    other.power_off()
    former.power_off()
    away.start()
    hub.world.run_for(1)
    assert hub.name_of(server_id, away) == "moved"


def test_a_vouch_counts_the_far_voter(hub):
    server_id = hub.launch()
    hub.nodes[0].power_off()
    hub.reboot(hub.nodes[1])
    hub.world.run_for(10)
    hub.tenant.show(server_id).expect(503)
    assert hub.office.run(vouch, HUB, accept_loss=False).members == [hub.nodes[1].name]
    assert hub.name_of(server_id) == "vm"


def test_both_disks_are_restored_from_the_parent(hub):
    server_id = hub.launch()
    hub.world.run_for(1)
    hub.reboot(*hub.nodes, disk=lambda drive: drive.wipe())
    hub.world.run_for(10)
    hub.office.run(restore_from_archives, HUB, from_parent=True)
    assert hub.name_of(server_id) == "vm"
    hub.until_whole()


@pytest.mark.parametrize("dead", [PARENT, f"{HUB}/node-1"])
def test_the_far_voter_follows_a_new_parent(hub, dead):
    for node in hub.fleet.nodes(dead) if dead == PARENT else [hub.fleet[dead]]:
        node.power_off()
    server_id = hub.launch(hub.nodes[1])
    hub.office.run(set_parent, [HUB], "site-002")
    hub.until_whole()
    assert hub.far_node.identity.site == "site-002"
    for node in [*hub.fleet.nodes(PARENT), hub.nodes[0]]:
        node.power_off()
    hub.launch(hub.nodes[1])
    assert hub.name_of(server_id, hub.nodes[1]) == "vm"
