import pytest

from skerry.runtime.errors import Conflict, Forbidden, Invalid, Unavailable
from skerry.store import restore_replica, restored_revision
from skerry.store.operations import (
    CHANGE_MEMBERS,
    HAND_OVER,
    VOUCH,
    MemberChange,
    Vouch,
    download_backup,
    salvage_backup,
)
from tests.store.group import TABLE, SimulatedGroup


def join(group, node):
    node.start()
    group.ask(CHANGE_MEMBERS, MemberChange("add_learner", node.name))
    group.settle()
    group.world.run_for(1)
    return group.ask(CHANGE_MEMBERS, MemberChange("promote", node.name))


def back_up(group):
    operator = group.operator
    return operator.run(download_backup(operator.runtime, operator.program.rpc, group.name))


def restore(group, backup, revision=None):
    revision = revision or restored_revision(backup, group.operator.runtime.clock.wall())
    for node in group.nodes:
        node.kill()
    for node in group.nodes:
        node.drive.wipe()
        group.offline(node, lambda n: restore_replica(*group.founding(n), backup, revision))
        group.world.run_for(0.7)
    for node in group.nodes:
        node.start()
    group.settle()


def test_a_hand_over_fails_no_write(group):
    leader, _, lazy = group.roles()
    writes = [group.begin(via, "add") for via in group.nodes * 10]
    group.ask(HAND_OVER, lazy.name, leader)
    writes += [group.begin(via, "add") for via in group.nodes * 10]
    assert sorted(int(write.result()) for write in writes) == list(range(1, 61))
    assert group.leader() is lazy


def test_a_hand_over_to_a_dead_replica_is_refused(group):
    leader, dead, _ = group.roles()
    dead.kill()
    with pytest.raises(Conflict, match="still leads"):
        group.ask(HAND_OVER, dead.name)
    assert group.do("add") == b"1"
    assert group.leader() is leader


def test_a_withdrawn_replica_neither_leads_nor_counts(group):
    leader, follower, last = group.roles()
    group.replica(leader).withdraw("it is told to")
    assert not group.status(leader).can_serve
    assert group.leader(besides=leader) in (follower, last)
    assert group.begin(last, "add").result() == b"1"
    assert group.values(leader) == {}
    group.replica(follower).withdraw("it is told to")
    group.world.run_for(5)
    with pytest.raises(Unavailable, match="it is told to"):
        group.begin(follower, "get").result()
    with pytest.raises(Unavailable):
        group.begin(last, "add").result()


def test_a_dead_replica_is_replaced_by_a_new_one(world, short_logs):
    group = SimulatedGroup(world, spares=1)
    group.fill(80)
    dead, second, _ = group.roles()
    dead.power_off()
    join(group, group.spares[0])
    assert len(group.ask(CHANGE_MEMBERS, MemberChange("remove", dead.name)).voters) == 3
    second.kill()
    assert group.do("add") == b"1"


def test_three_replicas_become_five_and_survive_two_deaths(world):
    group = SimulatedGroup(world, spares=2)
    group.do("add")
    assert [len(join(group, spare).voters) for spare in group.spares] == [4, 5]
    for node in group.roles()[:2]:
        node.kill()
    assert group.do("add") == b"2"


def test_the_leader_hands_over_before_it_is_removed_and_then_disturbs_nobody(group):
    leader = group.leader()
    status = group.ask(CHANGE_MEMBERS, MemberChange("remove", leader.name))
    assert leader.name not in status.voters
    group.world.run_for(10)
    assert group.do("add") == b"1"
    assert group.status(group.leader()).term == status.term


def test_a_change_of_members_that_would_stop_the_group_is_refused(world):
    group = SimulatedGroup(world, spares=1)
    absent = group.spares[0].name
    group.ask(CHANGE_MEMBERS, MemberChange("add_learner", absent))
    with pytest.raises(Conflict, match="not caught up"):
        group.ask(CHANGE_MEMBERS, MemberChange("promote", absent))
    with pytest.raises(Invalid, match="not enrolled"):
        group.ask(CHANGE_MEMBERS, MemberChange("add_learner", "site-1/stranger"))
    _, dead, healthy = group.roles()
    dead.kill()
    world.run_for(2)
    with pytest.raises(Conflict, match="too few healthy"):
        group.ask(CHANGE_MEMBERS, MemberChange("remove", healthy.name))


def test_only_an_operator_may_vouch(group):
    one, other, _ = group.nodes
    with pytest.raises(Forbidden):
        one.run(one.program.rpc.call(other.name, VOUCH, Vouch(), 1))


@pytest.mark.parametrize("was_restored_before", [False, True])
def test_every_restore_is_ahead_of_all_earlier_revisions(group, was_restored_before):
    group.do("add")
    if was_restored_before:
        restore(group, back_up(group))
    backup = back_up(group)
    for _ in range(2):
        revision = int(group.do("put", b"later=1"))
        restore(group, backup)
        replica = group.replica(group.leader())
        assert group.values(group.leader()) == {TABLE + b"n": b"1"}
        assert replica.view.revision > replica.view.restored_at > revision
        assert replica.changes(TABLE, revision) is None


def test_a_group_that_lost_its_majority_is_rebuilt_from_the_survivor(group):
    group.do("add")
    group.settle()
    *lost, survivor = group.roles()
    for node in lost:
        node.power_off()
    operator = group.operator
    backup = operator.run(salvage_backup(operator.runtime, operator.program.rpc, survivor.name))
    restore(group, backup)
    assert group.do("add") == b"2"


def test_a_damaged_backup_is_refused(group):
    group.do("add")
    backup = back_up(group)
    for damaged in (backup[:-1], backup[:-1] + b"?", b"", backup + b"\0"):
        with pytest.raises(Invalid):
            restore(group, damaged, revision=1 << 40)
        assert not group.nodes[0].drive.files


def test_a_voter_whose_removal_only_it_holds_leads_until_that_commits(world):
    group = SimulatedGroup(world, 4)
    leader, removed, *others = group.roles()
    rpc, log = group.operator.program.rpc, group.replica(leader).raft.log
    change = MemberChange("remove", removed.name)
    group.operator.begin(rpc.call(leader.name, CHANGE_MEMBERS, change, 5.0))
    world.run_until(lambda: len(log.config.voters) == 3)
    world.internet.block([leader.name], [node.name for node in others])
    removed.power_off()
    for node in (removed, *others):
        node.kill()  # The change was on its way to the others.
        node.start()
    world.run_until(lambda: removed.program and not group.replica(removed).is_recovering)
    leader.kill()
    assert [len(group.status(node).voters) for node in (removed, *others)] == [3, 4, 4]
    assert group.leader(besides=removed) in others
    assert group.do("add", via=others[0]) == b"1"
    assert group.status(removed).role == "outsider"
