"""A site with a dead replica resumes by itself if it can prove that nothing is missing."""

import pytest

from skerry.runtime.errors import Conflict, OutcomeUnknown, Unavailable
from skerry.store.messages import BLACKOUTS, VoteRequest
from skerry.store.operations import VOUCH, Vouch
from skerry.store.timing import SITE
from skerry.store.witnesses.polls import WitnessPolls
from tests.store.test_operations import back_up, restore
from tests.store.witnessed import WitnessedSite


@pytest.fixture
def site(world):
    return WitnessedSite(world)


@pytest.mark.parametrize("dead", [0, 1, 2])
@pytest.mark.parametrize("hosts", [4, 7])
def test_after_a_power_cut_the_survivors_serve_even_if_one_disk_went_back(world, dead, hosts):
    site = WitnessedSite(world, hosts=hosts)
    gone, forgetful = site.roles()[dead], site.roles()[dead - 1]
    image = forgetful.drive.image()
    assert site.do("add") == b"2"
    site.lose_power(gone, forgetful)
    forgetful.drive.restore(image)
    forgetful.start()
    assert site.add_within(5) == 3
    assert site.status(forgetful).resumed_by == "in_sync"


def test_three_of_five_resume(world):
    site = WitnessedSite(world, voters=5)
    site.lose_power(*site.roles()[:2])
    assert site.add_within(5) == 2


@pytest.mark.parametrize("awaits_all", [True, False])
def test_with_one_replica_dead_it_rides_out_one_power_cut_after_another(world, awaits_all):
    site = WitnessedSite(world, awaits_all=awaits_all)
    site.leader().power_off()
    for count in (2, 3, 4):
        world.run_for(5)
        site.lose_power()
        assert site.add_within(5) == count


def test_a_site_that_does_not_await_every_replica_cannot_prove_itself_after_a_power_cut(world):
    site = WitnessedSite(world, awaits_all=False)
    site.lose_power(site.leader())
    assert site.add_within(20) is None


def test_a_survivor_that_was_left_out_is_no_evidence_though_two_witnesses_missed_that(site):
    leader, forgetful, behind = site.roles()
    image = forgetful.drive.image()
    for machine in (behind, *site.hosts[:2]):
        machine.power_off()
    assert site.do("add") == b"2"
    site.lose_power(leader, forgetful)
    forgetful.drive.restore(image)
    for machine in (forgetful, behind, *site.hosts[:2]):
        machine.start()
    assert site.add_within(20) is None
    assert "its witnesses cannot show" in site.status(behind).recovering
    leader.start()
    assert site.add_within(5) == 3


def test_a_witness_with_a_new_disk_is_not_counted(site):
    site.lose_power(dead := site.nodes[0], emptied := site.hosts[0])
    emptied.drive.wipe()
    emptied.start()
    assert site.add_within(20) is None
    assert "its silent witnesses (host-0)" in site.status(site.nodes[1]).recovering
    dead.start()
    assert site.add_within(5) == 2


@pytest.mark.parametrize("awaits_all", [True, False])
def test_a_cleanly_stopped_replica_needs_no_second_disk_in_sync(world, awaits_all):
    site = WitnessedSite(world, awaits_all=awaits_all)
    leader, stopped, behind = site.roles()
    behind.power_off()
    world.run_for(3)
    assert site.do("add") == b"2"
    site.shut_down(stopped)
    leader.power_off()
    stopped.start()
    behind.start()
    assert site.add_within(5) == 3
    assert site.status(stopped).resumed_by == "clean_stop"


@pytest.mark.parametrize("told", ["witnesses", "replicas"])
def test_the_disk_of_an_earlier_clean_stop_proves_nothing(site, told):
    leader, stopped, behind = site.roles()
    site.shut_down(stopped)
    image = stopped.drive.image()
    unaware = [behind] if told == "witnesses" else site.hosts
    site.world.internet.partition([stopped.name], [each.name for each in unaware])
    if told == "witnesses":
        behind.power_off()
    stopped.start()
    site.world.run_for(5)
    site.world.internet.heal()
    behind.power_off()
    assert site.add_within(5) == 2
    leader.power_off()
    stopped.power_off()
    stopped.drive.restore(image)
    stopped.start()
    behind.start()
    assert site.add_within(20) is None


def test_a_dead_replica_delays_one_write_briefly_and_is_awaited_again_when_it_is_back(site):
    dead, began = site.roles()[2], site.world.now
    dead.power_off()
    site.do("add")
    assert site.world.now - began < 0.08
    site.do("add")
    assert site.world.now - began < 0.09
    assert dead.name not in site.account().in_sync
    dead.start()
    site.world.run_until(lambda: dead.name in site.account().in_sync, 10)


def test_a_dead_witness_is_replaced(world):
    site = WitnessedSite(world, hosts=7)
    dead = next(host for host in site.hosts if host.name in site.account().witnesses)
    dead.power_off()
    world.run_for(15)
    assert site.account().witnesses == tuple(h.name for h in site.hosts if h is not dead)
    site.lose_power(site.leader())
    assert site.add_within(5) == 2


@pytest.mark.parametrize(("how", "noticed_in_s"), [("power_off", 2.5), ("kill", 0.4)])
def test_a_site_that_has_lost_its_hosts_still_survives_the_loss_of_a_replica(
    site, how, noticed_in_s
):
    for host in site.hosts:
        getattr(host, how)()
    site.world.run_for(noticed_in_s)
    site.leader().power_off()
    assert site.add_within(3) == 2


def test_witnesses_that_were_given_up_in_their_absence_are_no_evidence(site):
    leader, forgetful, behind = site.roles()
    image = forgetful.drive.image()
    for host in site.hosts:
        host.power_off()
    site.world.run_for(3)
    behind.power_off()
    assert site.do("add") == b"2"
    site.lose_power(leader, forgetful)
    forgetful.drive.restore(image)
    for machine in (forgetful, behind, *site.hosts):
        machine.start()
    assert site.add_within(20) is None


@pytest.mark.parametrize("role", [0, 2])
@pytest.mark.parametrize("remedy", ["host", "vouch"])
def test_losing_a_replica_and_the_witnesses_at_once_holds_writes_up(site, role, remedy):
    for machine in (site.roles()[role], *site.hosts[:3]):
        machine.power_off()
    if role:
        with pytest.raises(OutcomeUnknown):
            site.do("put", b"other=1")
    site.world.run_for(5)
    held = [node for node in site.awake() if site.status(node).held_up]
    assert held
    if remedy == "host":
        site.hosts[0].start()
        site.world.run_until(lambda: not site.status(held[0]).held_up, 2)
    else:
        with pytest.raises(Conflict, match="--without-witnesses"):
            site.ask(VOUCH, Vouch(), held[0])
        site.ask(VOUCH, Vouch(without_witnesses=True), held[0])
    assert site.add_within(10) == 2


def test_a_leader_that_is_held_up_refuses_writes_before_it_proposes_them(site):
    leader, follower, dead = site.roles()
    for machine in (dead, *site.hosts):
        machine.power_off()
    site.world.run_for(4)
    began = site.world.now
    for entry in (leader, follower):
        with pytest.raises(Unavailable, match="is held up"):
            site.do("add", via=entry)
    assert site.world.now - began < 0.1
    dead.start()
    for host in site.hosts:
        host.start()
    site.world.run_for(5)
    assert site.add_within(5) == 2


def test_the_replica_that_only_votes_also_says_that_it_is_held_up(site):
    for machine in (site.roles()[0], *site.hosts[:3]):
        machine.power_off()
    site.world.run_for(5)
    voter, candidate = sorted(site.awake(), key=lambda node: bool(site.status(node).held_up))
    assert "is held up: it has lost a replica" in site.replica(voter).unavailable().message
    candidate.power_off()
    site.world.run_for(5)
    assert "cannot reach a working majority" in site.replica(voter).unavailable().message


@pytest.mark.parametrize("stop", ["shut_down", "power_off"])
def test_later_witnesses_outweigh_those_that_a_vouch_dismissed_in_their_absence(world, stop):
    site = WitnessedSite(world, hosts=10)
    leader, forgetful, behind = site.roles()
    dismissed = site.hosts[:6]
    if stop == "shut_down":
        site.shut_down(forgetful)
    site.operator.kill()
    site.lose_power(forgetful, behind, *dismissed)
    image = forgetful.drive.image()
    forgetful.start()
    site.operator.start()
    world.run_for(2)
    for node in (leader, forgetful):
        site.ask(VOUCH, Vouch(without_witnesses=True), node)
    assert site.add_within(10) == 2
    world.run_for(3)
    site.lose_power(leader, forgetful)
    forgetful.drive.restore(image)
    for machine in (forgetful, behind, *dismissed):
        machine.start()
    assert site.add_within(20) is None
    leader.start()
    assert site.add_within(10) == 3


def vouch_with_the_witnesses_down(site, vouch):
    """Returns a function that kills the leader, and takes the other disk back to before it."""
    leader, forgetful, behind = site.roles()
    site.operator.kill()
    site.lose_power(forgetful, behind, *site.hosts)
    image = forgetful.drive.image()
    forgetful.start()
    site.operator.start()
    site.world.run_for(5)
    for node in (leader, forgetful):
        site.ask(VOUCH, vouch, node)

    def go_back():
        site.lose_power(leader, forgetful, *site.hosts)
        forgetful.drive.restore(image)
        for machine in (forgetful, behind, *site.hosts):
            machine.start()
        return leader

    return go_back


def test_dismissed_witnesses_are_told_so_though_too_few_hosts_are_left_for_others(site):
    go_back = vouch_with_the_witnesses_down(site, Vouch(without_witnesses=True))
    assert site.add_within(10) == 2
    for host in site.hosts[:2]:
        host.start()
    site.world.run_for(3)
    go_back()
    assert site.add_within(20) is None


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/one-witness-could-spoil-a-resumption.md",
)
def test_a_vouch_that_every_witness_missed_loses_no_write_to_an_old_disk(site):
    go_back = vouch_with_the_witnesses_down(site, Vouch(without_witnesses=True))
    confirmed = site.add_within(10)
    go_back()
    assert site.add_within(20) in (None, confirmed + 1)


@pytest.mark.parametrize("dead", [0, 1])
@pytest.mark.parametrize("stop", ["shut_down", "power_off"])
def test_a_restore_that_every_witness_missed_loses_no_write_to_an_old_disk(site, stop, dead):
    """Every node of a site is restored, so any majority has one that knows of it."""
    backup, forgetful = back_up(site), site.nodes[2]
    if stop == "shut_down":
        site.shut_down(forgetful)
    site.lose_power(*site.nodes, *site.hosts)
    image = forgetful.drive.image()
    for node in site.nodes:
        node.start()
    restore(site, backup)
    assert site.add_within(10) == 2
    site.lose_power(*site.nodes)
    forgetful.drive.restore(image)
    for machine in (forgetful, site.nodes[1 - dead], *site.hosts):
        machine.start()
    assert site.add_within(20) is None
    site.nodes[dead].start()
    assert site.add_within(10) == 3


@pytest.mark.parametrize("told", [0, 1])
@pytest.mark.parametrize("accept_loss", [False, True])
def test_a_vouch_that_its_witnesses_would_miss_confirms_no_write(site, told, accept_loss):
    vouch_with_the_witnesses_down(site, Vouch(accept_loss))
    for host in site.hosts[:told]:
        host.start()
    assert site.add_within(20) is None
    assert "host-2, host-3); if that cannot" in site.status(site.awake()[0]).recovering


def test_a_vouch_goes_ahead_once_two_witnesses_have_it_and_they_then_show_it(site, monkeypatch):
    # Only the vouch tells them, as a leader may die before it has.
    monkeypatch.setattr(WitnessPolls, "_has_no_witnesses", lambda _: False)
    go_back = vouch_with_the_witnesses_down(site, Vouch())
    for host in site.hosts[:2]:
        host.start()
    assert site.add_within(10) == 2
    leader = go_back()
    assert site.add_within(20) is None
    leader.start()
    assert site.add_within(10) == 3


def test_a_vouch_that_waits_does_not_stop_a_site_whose_last_node_returns(site):
    vouch_with_the_witnesses_down(site, Vouch())
    site.hosts[0].start()
    site.world.run_for(5)
    next(node for node in site.nodes if not node.running).start()
    assert site.add_within(10) == 2
    for host in site.hosts[1:]:
        host.start()
    site.world.run_for(15)
    site.lose_power(site.leader())
    assert site.add_within(10) == 3


@pytest.mark.parametrize("gap_s", [1.5, 3, 10])
def test_a_follower_that_loses_power_before_its_leader_stays_evidence(site, gap_s):
    leader, follower, dead = site.roles()
    dead.power_off()
    site.world.run_for(5)
    follower.power_off()
    site.world.run_for(gap_s)
    leader.power_off()
    leader.start()
    follower.start()
    assert site.add_within(15) == 2


@pytest.mark.parametrize("how", ["kill", "power_off"])
def test_a_leader_with_no_quorum_does_not_give_its_witnesses_up(site, how):
    leader, follower, dead = site.roles()
    dead.power_off()
    site.world.run_for(5)
    site.shut_down(follower)
    getattr(site.hosts[0], how)()
    site.world.run_for(3)
    leader.power_off()
    for machine in (leader, follower, site.hosts[0]):
        machine.start()
    assert site.add_within(15) == 2


@pytest.mark.parametrize("dead", [0, 1])
def test_two_followers_that_lose_power_together_stay_evidence(site, dead):
    _, *followers = site.roles()
    for follower in followers:
        follower.power_off()
    site.world.run_for(3)
    site.lose_power()
    followers[1 - dead].start()
    assert site.add_within(15) == 2


@pytest.mark.parametrize(("how", "blackouts"), [("kill", False), ("power_off", True)])
def test_clean_stops_are_a_blackout_only_if_the_machines_reboot(site, how, blackouts):
    def count():
        return max(site.replica(n).raft.state.incarnations.get(BLACKOUTS, 0) for n in site.nodes)

    before = count()
    for node in site.nodes:
        node.run(site.replica(node).stop_cleanly())
    # A second start in the same boot must not pass for one with no reboot before it.
    for stop in (how, "kill"):
        for node in site.nodes:
            getattr(node, stop)()
        for node in site.nodes:
            node.start()
            site.world.run_for(0.2)
            node.kill()
    for node in site.nodes:
        node.start()
    assert site.add_within(15) == 2
    assert (count() > before) == blackouts


def restart_while_a_rack_goes(site, restarted, *rack):
    """Returns its disk as it was when it had stopped."""
    restarted.run(site.replica(restarted).stop_cleanly())
    restarted.kill()
    site.world.run_for(2)
    for machine in rack:
        machine.power_off()
    image = restarted.drive.image()
    restarted.start()
    return image


@pytest.mark.parametrize("role", [0, 1])
def test_a_node_that_restarts_with_no_reboot_needs_only_two_witnesses(site, role):
    nodes = site.roles()
    restart_while_a_rack_goes(site, nodes[2], nodes[role], *site.hosts[:2])
    assert site.add_within(5) == 2


def test_a_mark_that_two_witnesses_saw_withdrawn_is_spent_though_one_forgets(site):
    leader, behind, restarted = site.roles()
    images = {site.hosts[2]: site.hosts[2].drive.image()}
    images[restarted] = restart_while_a_rack_goes(site, restarted, behind, *site.hosts[:2])
    assert site.add_within(5) == 2
    site.lose_power(leader, *images)
    for machine, image in images.items():
        machine.drive.restore(image)
    for machine in (*images, behind, *site.hosts[:2]):
        machine.start()
    assert site.add_within(20) is None
    leader.start()
    assert site.add_within(5) == 3


def ask_for_a_vote_as_the_last_release(site, voter, rival):
    raft = site.replica(voter).raft
    request = VoteRequest(raft.state.term, raft.state.incarnations, (raft.state.term, 2**60), True)

    async def deliver():
        raft.receive(rival.name, request, voter.runtime.clock.monotonic())
        site.replica(voter).wake()

    voter.run(deliver())


def test_witnesses_that_gave_way_to_the_last_release_are_no_evidence(site):
    old, voter, other = site.roles()
    old.power_off()
    other.power_off()
    site.world.run_for(3)
    ask_for_a_vote_as_the_last_release(site, voter, old)
    site.world.run_for(1)
    site.lose_power()
    other.start()
    assert site.add_within(20) is None
    old.start()
    assert site.add_within(5) == 2
    site.world.run_for(5)
    site.lose_power(site.leader())
    assert site.add_within(5) == 3


def test_every_awaited_replica_is_asked_at_once_and_not_after_the_hedge(site):
    for _ in range(10):
        began = site.world.now
        site.do("add", via=site.leader())
        assert site.world.now - began < SITE.hedge_s
        site.world.run_for(0.1)
