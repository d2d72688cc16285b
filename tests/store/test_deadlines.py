"""A write whose outcome is unknown never takes effect after one that is sent later."""

import asyncio

import pytest

from skerry.runtime.errands import Errand, errand
from skerry.runtime.errors import OutcomeUnknown, Unavailable


def abandon(group, via, name="put", argument=b"n=old", timeout_s=1.0):
    with pytest.raises(OutcomeUnknown):
        group.begin(via, name, argument, timeout_s).result()


def settled_value(group):
    group.world.internet.heal()
    group.world.run_for(10)
    return group.do("get")


def test_a_write_held_in_a_cut_does_not_undo_a_later_one(group):
    group.do("add")
    group.world.internet.partition(["operator"], group.voters)
    abandon(group, group.operator)
    group.do("put", b"n=new", via=group.leader())
    assert settled_value(group) == b"new"


@pytest.mark.parametrize("role", [0, 2], ids=["leader", "follower"])
def test_a_write_held_by_a_frozen_replica_does_not_undo_a_later_one(group, role):
    frozen = group.roles()[role]
    group.world.internet.block(["operator"], set(group.voters) - {frozen.name})
    group.do("add")
    frozen.pause()
    abandon(group, group.operator, timeout_s=4.0)
    group.do("put", b"n=new", via=group.leader())
    frozen.resume()
    assert settled_value(group) == b"new"


def test_a_write_held_between_a_follower_and_its_leader_does_not_undo_a_later_one(group):
    leader, _, follower = group.roles()
    group.world.internet.block([follower.name], [leader.name])
    abandon(group, follower)
    group.do("put", b"n=new", via=leader)
    assert settled_value(group) == b"new"


def test_what_a_deposed_leader_proposed_in_time_does_not_undo_a_later_write(group):
    leader = group.leader()
    group.isolate(leader)
    abandon(group, leader)
    group.do("put", b"n=new", via=group.leader(besides=leader))
    assert settled_value(group) == b"new"


def test_a_parked_write_does_not_run_when_its_frozen_leader_wakes_too_late(group):
    leader, follower, _ = group.roles()
    waiting = group.begin(follower, "wait", timeout_s=0.05)
    group.world.run_until(lambda: leader.program.parked)
    group.do("put", b"open=yes", via=leader)
    # Due before the timer that would refuse it.
    leader.loop.call_later(0.001, leader.program.parked[0].retry)
    leader.pause()
    with pytest.raises(OutcomeUnknown):
        waiting.result()
    leader.resume()
    assert settled_value(group) == b""


def test_an_outcome_is_not_called_unknown_while_the_write_may_still_run(group):
    group.do("add")
    group.world.internet.partition(["operator"], group.voters)
    write = group.begin(group.operator, "add", timeout_s=30)
    with pytest.raises(OutcomeUnknown):
        write.result()
    assert write.ended_at - write.began_at >= 30


def test_all_the_writes_of_an_errand_share_its_deadline(group):
    operator = group.operator

    async def two_writes():
        errand.set(Errand(operator.loop.time() + 2))
        await operator.program.store.write(group.name, "add", b"n", 8)
        await asyncio.sleep(2)
        await operator.program.store.write(group.name, "add", b"n", 8)

    with pytest.raises(Unavailable, match="No time was left"):
        operator.run(two_writes())
    assert group.do("get") == b"1"


def test_a_link_that_was_told_the_time_late_still_carries_the_next_write(group):
    group.do("add")
    group.world.run_for(100)
    read = group.begin(group.operator, "get")
    group.world.run_for(0.00005)
    group.operator.pause()
    group.world.run_for(20)
    group.operator.resume()
    group.world.run_until(lambda: read.done)
    assert group.do("add") == b"2"
