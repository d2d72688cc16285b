import pytest

from skerry.runtime.charges import MOST_STRETCH
from skerry.runtime.errors import Unavailable
from skerry.store import compaction, transactions


def send_steadily(group, per_s, count):
    leader, writes = group.leader(), []
    for _ in range(count):
        writes.append(group.begin(leader, "add"))
        group.world.run_for(1 / per_s)
    assert sorted(int(write.result()) for write in writes) == list(range(1, count + 1))
    return [write.ended_at - write.began_at for write in writes]


def test_a_busy_leader_commits_once_an_interval(group):
    counts = group.leader().runtime.counts
    before = counts["store_syncs"]
    waits = send_steadily(group, per_s=4000, count=4000)
    assert counts["store_syncs"] - before < 1.2 / transactions.PACE_S
    assert max(waits) < 3 * transactions.PACE_S


def test_a_leader_whose_core_is_full_commits_less_often(group):
    runtime = group.leader().runtime
    for _ in range(20):
        group.world.run_for(0.05)
        runtime.charges.charge(None, 0.05)
    before, interval_s = runtime.counts["store_syncs"], MOST_STRETCH * transactions.PACE_S
    waits = send_steadily(group, per_s=2000, count=2000)
    assert runtime.counts["store_syncs"] - before < 1.2 / interval_s
    assert max(waits) < 3 * interval_s


def test_a_quiet_leader_makes_no_write_wait_for_company(group, monkeypatch):
    monkeypatch.setattr(transactions, "TIMER_STEP_S", -1.0)  # Any wait would last a second.
    assert max(send_steadily(group, per_s=200, count=400)) < 0.1


def test_heavy_transactions_take_turns_by_owner_and_let_light_ones_pass(group):
    leader = group.leader()
    flood = [group.begin(leader, "heavy", b"flood") for _ in range(50)]
    other, light = group.begin(leader, "heavy", b"other"), group.begin(leader, "add")
    assert max(int(light.result()), int(other.result())) < 10
    assert int(flood[-1].result()) == 52


def test_a_heavy_transaction_whose_turn_comes_too_late_does_nothing(group):
    leader = group.leader()
    flood = [group.begin(leader, "heavy", b"flood") for _ in range(1000)]
    with pytest.raises(Unavailable):
        group.begin(leader, "heavy", b"flood", timeout_s=0.5).result()
    flood[-1].result()
    group.world.run_for(1)
    assert group.do("get") == b"1000"


def test_heavy_transactions_that_wait_survive_a_change_of_leader_with_one_effect_each(group):
    leader, follower, _ = group.roles()
    writes = [group.begin(follower, "heavy", b"one") for _ in range(100)]
    group.world.run_for(0.03)
    leader.kill()
    assert sorted(int(write.result()) for write in writes) == list(range(1, 101))


def test_a_busy_replica_frees_its_log_a_little_at_a_time(group, monkeypatch):
    log, freed = group.replica(group.leader()).raft.log, []
    forget = log.forget_through
    monkeypatch.setattr(compaction, "KEPT_ENTRIES", 4)
    monkeypatch.setattr(
        log, "forget_through", lambda index: (freed.append(index - log.base.index), forget(index))
    )
    send_steadily(group, per_s=2000, count=9000)
    assert max(freed) < 600 and sum(freed) > 4000
