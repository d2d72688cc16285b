"""Who votes is the same at every replica, and a removal is judged where it commits."""

from skerry.runtime.errors import Conflict
from skerry.store import init_replica
from skerry.store.operations import CHANGE_MEMBERS, MemberChange
from tests.store.group import SimulatedGroup


def test_founders_that_were_told_different_voters_take_their_leaders(world):
    group = SimulatedGroup(world, 5)
    for node in group.nodes:
        node.kill()
    everyone = group.voters
    for node in group.nodes:
        node.drive.wipe()
        group.voters = everyone[:3] if node is group.nodes[0] else everyone
        group.offline(node, lambda n: init_replica(*group.founding(n)))
    for node in group.nodes:
        node.start()
    group.leader()
    world.run_for(2)
    voters = group.status(group.leader()).voters
    assert [group.status(world.processes[name]).voters for name in voters] == [voters] * len(voters)


def test_removals_at_one_time_leave_the_voters_that_each_asked_for(world):
    group = SimulatedGroup(world, 5, "region")
    rpc = group.operator.program.rpc

    async def remove(node):
        change = MemberChange("remove", node.name, min_voters=3)
        try:
            await rpc.call_group(group.name, CHANGE_MEMBERS, change, 10.0)
        except Conflict as refusal:
            return refusal.message

    removals = [group.operator.begin(remove(node)) for node in group.roles()[2:]]
    (refusal,) = filter(None, [removal.result() for removal in removals])
    assert "fewer than 3 voters" in refusal
    assert len(group.status(group.leader()).voters) == 3
