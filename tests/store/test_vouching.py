"""A replica that a vouch left out comes back, with terms and writes that nobody else has seen."""

import pytest

from skerry.store.log import BrokenInvariant
from skerry.store.messages import Append
from skerry.store.operations import HAND_OVER, VOUCH, Vouch
from tests.store.group import TABLE


def vouch(group, word, *nodes):
    group.operator.kill()  # Each command is a new process, with no stale connections.
    group.operator.start()
    group.world.run_for(2)
    for node in nodes:
        group.ask(VOUCH, word, node)


def lose_writes(group, writes=1, elections=0, old_disk=False):
    """Returns the only replica that still has them, stopped, and the two that went on without."""
    group.do("add")
    group.settle()
    behind = group.leader()
    images = {node: node.drive.image() for node in group.nodes}
    behind.power_off()
    for _ in range(elections):
        group.leader()
        group.ask(HAND_OVER, None)
    absent = group.leader()
    (forgetful,) = (node for node in group.nodes if node not in (behind, absent))
    for _ in range(writes):
        group.do("put", b"lost=" + b"v" * 100, via=absent)
    absent.kill()
    forgetful.power_off()
    forgetful.drive.restore(images[forgetful] if old_disk else {})
    for node in (behind, forgetful):
        node.start()
    vouch(group, Vouch(accept_loss=not old_disk), behind, forgetful)
    group.settle()
    return absent


@pytest.mark.parametrize("old_disk", [False, True], ids=["loss accepted", "word mistaken"])
@pytest.mark.parametrize("reboots", [False, True])
@pytest.mark.parametrize("elections", [0, 3])
@pytest.mark.parametrize(("lost", "later"), [(1, 1), (1, 100), (100, 1), (100, 100)])
def test_a_replica_left_out_takes_the_groups_history(
    group, short_logs, lost, later, elections, reboots, old_disk
):
    absent = lose_writes(group, lost, elections, old_disk)
    for _ in range(later):
        group.do("add", via=group.leader())
    if reboots:
        absent.power_off()
    absent.start()
    group.world.run_until(lambda: absent.program)
    assert int(group.do("get", via=absent)) == 1 + later
    group.settle()
    assert group.values(absent) == {TABLE + b"n": b"%d" % (1 + later)}
    absent.kill()
    absent.start()
    group.settle()


def test_an_accepted_loss_looks_like_a_restore_and_uses_no_revision_twice(group):
    leader = group.replica(group.leader())
    before = leader.view.revision
    absent = lose_writes(group, writes=20)
    revision = int(group.do("put", b"k=v"))
    absent.start()
    group.settle()
    for node in group.nodes:
        replica = group.replica(node)
        assert replica.view.revision == revision > replica.view.restored_at > before + 1000
        assert replica.changes(TABLE, before + 20) is None


@pytest.mark.parametrize("old_disk", [False, True], ids=["loss accepted", "word mistaken"])
def test_a_group_acts_as_restored_once_when_its_loss_is_known(group, old_disk):
    absent = lose_writes(group, writes=20, old_disk=old_disk)
    revision = int(group.do("put", b"k=v"))
    before = group.replica(group.leader()).view.restored_at
    absent.start()
    group.world.run_for(5)
    group.settle()
    (after,) = {group.replica(node).view.restored_at for node in group.nodes}
    assert before == 0 < revision < after if old_disk else before == after > 0
    assert group.values(absent)[TABLE + b"k"] == b"v"


def test_a_true_word_is_no_restore(group):
    dead, rebooted, _ = group.roles()
    dead.power_off()
    rebooted.power_off()
    rebooted.start()
    vouch(group, Vouch(), rebooted)
    group.settle()
    assert group.replica(rebooted).view.restored_at == 0


def test_a_replica_stops_at_a_second_leader_of_its_term_even_after_a_restart(group):
    leader, follower, other = group.roles()
    group.do("add")
    group.isolate(follower)
    follower.kill()
    follower.start()
    group.world.run_until(lambda: follower.program)
    raft = group.replica(follower).raft
    term, index = raft.log.position
    append = Append(term, raft.state.incarnations, index, term, [], index, 1, True, False, 0)
    with pytest.raises(BrokenInvariant, match=f"Both {leader.name} and {other.name} have led"):
        raft.receive(other.name, append, 0.0)


def test_with_no_vouch_a_replica_stops_rather_than_give_up_a_committed_write(group):
    _, follower, other = group.roles()
    group.do("add")
    group.settle()
    raft = group.replica(follower).raft
    term, index = raft.state.term + 1, raft.log.commit
    append = Append(term, raft.state.incarnations, index, term, [], index, 1, True, False, 0)
    with pytest.raises(BrokenInvariant, match="lacks entries committed here"):
        raft.receive(other.name, append, 0.0)
