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
