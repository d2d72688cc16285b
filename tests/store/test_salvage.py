"""A lone survivor's backup has all that is on its disk."""

from skerry.store.operations import salvage_backup
from tests.store.test_operations import restore


def test_a_survivor_that_was_restarted_still_gives_its_last_write(group):
    group.do("add")
    group.world.run_for(15)
    *_, survivor = group.roles()
    for node in group.nodes:
        node.power_off()
    survivor.start()
    group.world.run_for(3)
    operator = group.operator
    backup = operator.run(salvage_backup(operator.runtime, operator.program.rpc, survivor.name))
    restore(group, backup)
    assert group.do("add") == b"2"


def test_a_leader_that_outlived_the_others_leaves_out_what_it_could_not_commit(group):
    group.do("add")
    leader, *lost = group.roles()
    for node in lost:
        node.power_off()
    group.begin(leader, "add")
    group.world.run_for(15)
    assert group.replica(leader).raft.log.last > group.replica(leader).raft.log.commit
    operator = group.operator
    restore(
        group, operator.run(salvage_backup(operator.runtime, operator.program.rpc, leader.name))
    )
    assert group.do("add") == b"2"
