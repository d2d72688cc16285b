import pytest

from simulation.world import TimedOut
from skerry.runtime.errors import Conflict, Unavailable
from skerry.store import init_replica
from skerry.store.messages import Entry, Fetch
from skerry.store.operations import VOUCH, Vouch
from skerry.store.recovery import answer_fetch
from tests.store.group import SimulatedGroup
from tests.store.witnessed import WitnessedSite


def lose_memory(group, node, how, image):
    node.kill()
    if how.startswith("rebooted"):
        node.power_off()
    if how.endswith("rolled back"):
        node.drive.restore(image)
    elif how.endswith("emptied"):
        node.drive.wipe()
    elif how.endswith("initialised again"):
        node.drive.wipe()
        group.offline(node, lambda n: init_replica(*group.founding(n)))
    node.start()


def test_a_process_restart_needs_no_peer(group):
    group.do("add")
    leader, eager, lazy = group.roles()
    for node in group.nodes:
        node.kill()
    eager.start()
    lazy.start()
    assert group.do("get", via=group.leader(besides=leader)) == b"1"


def test_a_power_cut_of_the_whole_group_loses_nothing(group):
    for total in range(1, 4):
        assert int(group.do("add")) == total
        for node in group.nodes:
            node.power_off()
        for node in group.nodes:
            node.start()
        group.settle()


@pytest.mark.parametrize(
    "how",
    ["rolled back", "emptied", "rebooted, rolled back", "rebooted, emptied", "initialised again"],
)
def test_a_replica_that_forgot_an_acknowledgement_elects_nobody_without_it(group, how):
    leader, forgetful, behind = group.roles()
    image = forgetful.drive.image()
    behind.kill()
    assert group.do("add", via=leader) == b"1"
    leader.kill()
    lose_memory(group, forgetful, how, image)
    behind.start()
    with pytest.raises(TimedOut):
        group.leader()
    with pytest.raises(Unavailable):
        group.do("get")
    assert "skerry group vouch" in group.status(forgetful).recovering
    leader.start()
    group.settle()
    assert group.do("get") == b"1"


def test_a_replica_that_heard_the_best_position_but_has_not_copied_it_does_not_vote(group):
    leader, forgetful, behind = group.roles()
    behind.kill()
    group.do("add", via=leader)
    lose_memory(group, forgetful, "rebooted, emptied", None)
    group.world.internet.partition([leader.name], [behind.name])
    behind.start()
    group.world.run_until(
        lambda: forgetful.program and group.replica(forgetful).raft.recovery.accepts_entries
    )
    group.world.internet.block([forgetful.name], [leader.name])
    leader.power_off()
    with pytest.raises(TimedOut):
        group.leader()


def test_after_a_power_cut_the_only_full_log_is_copied_with_no_leader(group, short_logs):
    leader, eager, lazy = group.roles()
    image = eager.drive.image()
    lazy.power_off()
    group.fill(100, via=leader)
    expected = group.values(leader)
    leader.power_off()
    lose_memory(group, eager, "rebooted, rolled back", image)
    leader.start()
    lazy.start()
    group.settle()
    assert group.values(lazy) == expected


def test_one_dead_and_one_rebooted_replica_wait_for_the_operators_word(group):
    group.do("add")
    dead, rebooted, _ = group.roles()
    dead.power_off()
    rebooted.power_off()
    rebooted.start()
    group.world.run_for(10)
    with pytest.raises(Unavailable):
        group.do("get")
    assert dead.name in group.status(rebooted).recovering
    group.ask(VOUCH, Vouch(), rebooted)
    group.settle()
    assert group.do("add") == b"2"


def test_a_majority_known_to_be_empty_waits_until_the_loss_is_accepted(group):
    group.do("add")
    _, *emptied = group.roles()
    for node in emptied:
        lose_memory(group, node, "emptied", None)
    group.world.run_for(10)
    for node in emptied:
        node.kill()
        node.start()  # What it wrote while it waited does not make the disk look whole.
    group.world.run_for(10)
    for node in emptied:
        assert "empty or went back" in group.status(node).recovering
        with pytest.raises(Conflict, match="accept the loss"):
            group.ask(VOUCH, Vouch(), node)
    group.ask(VOUCH, Vouch(accept_loss=True), emptied[0])
    group.settle()
    assert group.do("get") == b"1"


def test_empty_directories_never_start_a_group(group):
    for node in group.nodes:
        lose_memory(group, node, "rebooted, emptied", None)
    group.world.run_for(3)
    for node in group.nodes:
        group.ask(VOUCH, Vouch(accept_loss=True), node)
    with pytest.raises(TimedOut):
        group.leader()


def test_init_refuses_a_directory_that_holds_a_replica(group):
    node = group.nodes[0]
    node.kill()
    with pytest.raises(Conflict, match="already holds"):
        group.offline(node, lambda n: init_replica(*group.founding(n)))


def test_five_replicas_recover_one_while_another_is_dead(world):
    group = SimulatedGroup(world, 5)
    group.do("add")
    dead, emptied, *_ = group.roles()
    dead.power_off()
    lose_memory(group, emptied, "rebooted, emptied", None)
    group.settle()
    assert group.do("get", via=emptied) == b"1"


def test_a_disk_from_an_abandoned_history_does_not_pass_for_the_one_that_replaced_it(group):
    """Found by the model of the mark: two lives once gave different writes the same count."""
    node = group.roles()[1]
    before, mark = node.drive.image(), node.boot_memory.content
    group.do("add")
    node.kill()
    abandoned = node.drive.image()
    # As if it had died between that sync and its mark, and the disk had then gone back.
    node.drive.restore(before)
    node.boot_memory.content = mark
    node.start()
    group.world.run_until(lambda: node.runtime.counts["store_syncs"])
    node.kill()
    node.drive.restore(abandoned)
    node.start()
    group.world.run_until(lambda: node.program)
    assert group.replica(node).is_recovering


def test_repeated_fetches_cannot_fill_a_slow_link(group):
    leader = group.leader()
    raft = leader.program.store.replica.raft

    def bytes_copied(after):
        answer_fetch(raft.stable, "asker", Fetch(raft.state.term, {}, 1, after))
        return sum(len(entry.data) for entry in raft.stable.outbox.pop()[1].entries)

    group.do("add")
    raft.log.forget_through(raft.log.commit)
    for _ in range(100):
        raft.log.append(Entry(raft.state.term, bytes(10_000)))
    assert bytes_copied(0) == 0
    assert 0 < bytes_copied(raft.log.base.index) <= (32 << 10) + 10_000


def reboot_with_much_in_flight(world):
    site = WitnessedSite(world)
    leader, behind, dead = site.roles()
    dead.power_off()
    assert site.add_within(10) == 2
    world.run_for(3)
    behind.pause()
    for n in range(200):
        site.begin(leader, "put", b"k%d=%s" % (n, b"v" * 33_000))
    world.run_for(1)
    log = site.replica(leader).raft.log
    assert sum(len(each.data) for each in log.between(log.commit, log.durable)) > 5e6
    site.lose_power(dead)
    return site


@pytest.mark.parametrize("bytes_per_s", [250e3, 600e3, 1.2e6, 2.5e6])
def test_a_sites_thin_network_is_not_filled_with_repeats_of_a_copy(world, bytes_per_s):
    def queue_s(sender, receiver, size_bytes):
        link = sender.name, receiver.name
        free_at[link] = max(free_at.get(link, 0), world.now) + size_bytes / bytes_per_s
        return free_at[link] - world.now

    site, free_at = reboot_with_much_in_flight(world), {}
    world.internet.thin_sites[site.name], world.internet.queue_s = bytes_per_s, queue_s
    assert site.add_within(3 + 16e6 / bytes_per_s) == 3


def test_a_busy_site_with_a_dead_node_soon_copies_what_was_in_flight_at_a_reboot(world):
    site = reboot_with_much_in_flight(world)
    world.internet.delay_s = lambda *_: 0.05  # As between two loops that are full.
    assert site.add_within(8) == 3
