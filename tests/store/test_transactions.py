import pytest

from skerry.runtime.errors import (
    Conflict,
    Forbidden,
    NoCapacity,
    OutcomeUnknown,
    Overloaded,
    TooLarge,
    Unavailable,
)
from skerry.store import outcomes, transactions
from skerry.store.requests import WRITE, WriteRequest
from tests.store.group import TABLE


def request(group, number, name="add"):
    stamp_ms = int(group.operator.runtime.clock.wall() * 1000)
    return WriteRequest(name, b"n", 5.0, number.to_bytes(16), stamp_ms)


def test_racing_transactions_run_one_at_a_time_over_writes_in_flight(group):
    racers = [group.begin(via, "add") for via in [*group.nodes, group.operator] * 25]
    assert sorted(int(racer.result()) for racer in racers) == list(range(1, 101))


def test_every_replica_reads_a_write_as_soon_as_it_is_acknowledged(group):
    for total, reader in enumerate(group.nodes * 3, start=1):
        group.do("add")
        assert int(group.do("get", via=reader)) == total


def test_a_refusal_discards_the_writes_before_it(group):
    with pytest.raises(Conflict, match="would be 1"):
        group.do("refuse")
    assert group.do("add") == b"1"


def test_a_handler_sees_who_first_asked_however_the_request_travelled(group):
    for number, node in enumerate(group.nodes):
        assert group.ask(WRITE, request(group, number, "who"), node).result == b"operator"
        with pytest.raises(Forbidden):
            group.ask(WRITE, request(group, number + 10, "private"), node)


def test_an_unknown_procedure_is_refused(group):
    with pytest.raises(Unavailable, match="no procedure 'newer'"):
        group.do("newer")


def test_a_cut_off_leader_releases_no_refusal(group):
    leader = group.leader()
    group.isolate(leader)
    with pytest.raises(OutcomeUnknown):
        group.do("refuse", via=leader)


def test_leader_killed_between_commit_and_reply_leaves_one_effect(group):
    """A client that silently sent such a write again once made both copies commit."""
    leader, eager, lazy = group.roles()
    group.world.internet.block([leader.name], [lazy.name])
    write = group.begin(lazy, "add")
    group.world.run_until(lambda: group.values(leader))
    leader.power_off()
    assert write.result() == b"1"
    assert group.do("get", via=eager) == b"1"


def test_a_repeated_request_gets_its_first_outcome_also_from_the_next_leader(group):
    once = request(group, 1)
    leader, follower, _ = group.roles()
    assert group.ask(WRITE, once, leader).result == b"1"
    leader.kill()
    assert group.ask(WRITE, once, follower).result == b"1"
    assert group.do("get") == b"1"


def test_a_request_older_than_the_remembered_ids_never_runs_again(group):
    old = request(group, 1)
    group.ask(WRITE, old)
    for _ in range(3):
        group.world.run_for(outcomes.GENERATION_S + 1)
        group.do("add", b"other")
    assert len(group.replica(group.leader()).machine.outcomes) == 2
    for node in group.nodes:
        node.wall_skew_s = -3600
    with pytest.raises(Overloaded, match="too old"):
        group.ask(WRITE, old)
    assert group.do("get") == b"1"


@pytest.mark.parametrize("skew_s", [-86400, 86400])
def test_a_wrong_clock_stops_neither_its_owner_nor_anybody_else(group, skew_s):
    for total in range(1, 9, 2):
        assert int(group.do("add", via=group.leader())) == total
        assert int(group.do("add")) == total + 1
        group.operator.wall_skew_s = skew_s
        group.world.run_for(outcomes.GENERATION_S + 1)


def test_a_postponed_transaction_leaves_nothing_until_it_is_retried(group):
    leader = group.leader()
    waiting = group.begin(group.operator, "wait")
    group.world.run_for(2.5)  # Long enough for the caller to ask the other replicas too.
    assert group.do("get") == b""
    group.do("put", b"open=yes")
    (parked,) = leader.program.parked
    leader.call(parked.retry)
    assert (waiting.result(), parked.done, group.do("get")) == (b"1", True, b"1")


def test_a_postponed_transaction_can_be_refused(group):
    leader = group.leader()
    waiting = group.begin(group.operator, "wait")
    group.world.run_until(lambda: leader.program.parked)
    leader.call(leader.program.parked[0].refuse, NoCapacity("Full."))
    with pytest.raises(NoCapacity):
        waiting.result()


def test_a_postponed_transaction_is_cancelled_before_its_deadline_refuses_it(group):
    leader = group.leader()
    with pytest.raises(Unavailable, match="waited too long"):
        group.do("wait")
    group.do("put", b"open=yes")
    leader.call(leader.program.parked[0].retry)
    assert group.do("get") == b""


def test_a_postponed_transaction_moves_to_the_next_leader(group):
    leader = group.leader()
    waiting = group.begin(leader, "wait")
    group.do("put", b"open=yes")
    assert leader.run(group.replica(leader).hand_over())
    assert waiting.result() == b"1"
    assert leader.program.parked[0].done


def test_a_group_with_no_majority_refuses_at_once_and_nothing_lands_later(group):
    _, *followers = group.roles()
    for node in followers:
        node.kill()
    group.world.run_for(7)
    write = group.begin(group.operator, "add")
    with pytest.raises(Unavailable):
        write.result()
    assert write.ended_at - write.began_at < 0.1
    for node in followers:
        node.start()
    group.settle()
    assert group.do("get") == b""


def test_an_unanswered_attempt_is_unknown_because_it_may_have_landed(group):
    group.do("add")
    group.world.internet.block(group.voters, ["operator"])
    with pytest.raises(OutcomeUnknown):
        group.begin(group.operator, "add", timeout_s=1.0).result()
    group.world.internet.heal()
    group.world.run_for(1)
    assert group.do("get") == b"2"


def test_writes_past_the_limit_in_flight_are_shed(group, monkeypatch):
    monkeypatch.setattr(transactions, "MAX_IN_FLIGHT", 10)
    writes = [group.begin(group.leader(), "add") for _ in range(25)]
    group.world.run_until(lambda: all(write.done for write in writes))
    assert sum(isinstance(write.error, Overloaded) for write in writes) == 15
    assert group.do("get") == b"10"


def test_a_transaction_that_writes_too_much_changes_nothing(group, monkeypatch):
    monkeypatch.setattr(transactions, "MAX_TRANSACTION_BYTES", 1000)
    with pytest.raises(TooLarge):
        group.do("put", b"n=" + bytes(2000))
    assert group.do("add") == b"1"


def test_write_now_runs_at_once_on_the_leader_and_never_on_a_follower(group):
    leader, follower, _ = group.roles()
    ran = []

    async def write(node):
        def transaction(tx):
            ran.append(node)
            tx.put(TABLE + b"n", b"7")

        committed = group.replica(node).write_now(transaction)
        assert ran == [leader]
        await committed

    leader.run(write(leader))
    with pytest.raises(Unavailable):
        follower.run(write(follower))
    assert group.do("get") == b"7"


def begin_rider(group, leader, within_s):
    async def ride():
        return await group.replica(leader).write_now(
            lambda tx: tx.put(TABLE + b"r", b"1"), within_s
        )

    return leader.begin(ride())


def test_a_patient_write_shares_the_next_writes_sync_or_goes_alone_at_its_time(group):
    leader = group.leader()
    rider = begin_rider(group, leader, 5.0)
    group.world.run_for(1.0)
    syncs = leader.runtime.counts["store_syncs"]
    assert not rider.done
    group.do("add", via=leader)
    assert rider.done and leader.runtime.counts["store_syncs"] == syncs + 1
    lone = begin_rider(group, leader, 0.5)
    group.world.run_for(0.4)
    assert not lone.done
    lone.result(within_s=0.2)


def test_a_patient_write_is_refused_when_its_leader_steps_down(group):
    leader = group.leader()
    rider = begin_rider(group, leader, 30.0)
    assert leader.run(group.replica(leader).hand_over())
    with pytest.raises(Unavailable, match="Nothing was done"):
        rider.result(within_s=1.0)
    group.world.run_for(31.0)
    assert all(TABLE + b"r" not in group.values(node) for node in group.nodes)


@pytest.mark.parametrize("killed_after_s", [6.0, 7.0])
def test_a_postponed_transaction_that_moves_late_is_still_refused_in_time(group, killed_after_s):
    leader, follower, _ = group.roles()
    waiting = group.begin(follower, "wait")
    group.world.run_for(killed_after_s)
    leader.kill()
    group.leader()
    for node in group.nodes:
        node.drive.sync_s = (0.2, 0.2)
    with pytest.raises(Unavailable, match="waited too long"):
        waiting.result()
