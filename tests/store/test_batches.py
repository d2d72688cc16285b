"""A busy follower's writes share a call, and each still ends as it would have alone."""

import pytest

from skerry.runtime.charges import Pace, Ticket, ticket
from skerry.runtime.errors import Conflict, Forbidden, OutcomeUnknown, Unavailable
from skerry.store import forwarding
from skerry.store.requests import FORWARD_BATCH


@pytest.fixture
def always_busy(monkeypatch):
    monkeypatch.setattr(forwarding, "UNPACED_BURST", 0)


def batched(node):
    return node.runtime.counts["store_batches"], node.runtime.counts["store_batched_writes"]


def test_a_quiet_follower_batches_nothing(group):
    follower = group.roles()[1]
    for _ in range(200):
        group.begin(follower, "add")
        group.world.run_for(0.005)
    assert batched(follower) == (0, 0)


def test_a_burst_takes_few_calls_and_each_write_has_a_revision_of_its_own(group):
    follower = group.roles()[1]
    writes = [group.begin(follower, "put", b"k%d=v" % n) for n in range(144)]
    assert len({write.result() for write in writes}) == 144
    assert batched(follower)[0] <= 3 and batched(follower)[1] >= 128


def test_a_refusal_touches_only_its_own_write(always_busy, group):
    follower = group.roles()[1]
    first, refused, unknown, last = (
        group.begin(follower, name) for name in ("add", "refuse", "nothing", "add")
    )
    assert (first.result(), last.result(), batched(follower)) == (b"1", b"2", (1, 4))
    with pytest.raises(Conflict, match="would be 2"):
        refused.result()
    with pytest.raises(Unavailable, match="no procedure"):
        unknown.result()


def test_a_write_runs_with_its_callers_rights_and_not_the_followers(always_busy, group):
    leader, follower, other = group.roles()
    group.world.internet.block(["operator"], [leader.name, other.name])
    follower.program.store.serve_write("private", follower.program.add, lambda _: True)
    assert group.do("who") == b"operator"
    with pytest.raises(Forbidden):
        group.do("private")
    assert group.do("who", via=follower) == follower.name.encode()
    assert batched(follower) == (3, 3)


def test_a_parked_write_holds_up_no_other_and_runs_once(always_busy, group):
    leader, follower, _ = group.roles()
    parked, plain = group.begin(follower, "wait"), group.begin(follower, "put", b"open=yes")
    plain.result()
    group.world.run_for(0.5)
    assert plain.ended_at - plain.began_at < 0.1 and not parked.done
    (handle,) = leader.program.parked
    leader.loop.call_later(0, handle.retry)
    assert (parked.result(), group.do("get"), batched(follower)) == (b"1", b"1", (1, 2))


def test_a_parked_write_is_not_called_refused_when_its_second_call_is(always_busy, group):
    leader, follower, _ = group.roles()
    parked = group.begin(follower, "wait", timeout_s=2.0)
    group.world.run_until(lambda: leader.program.parked)
    leader.program.store.serve_write("wait", leader.program.wait, lambda _: False)
    with pytest.raises(OutcomeUnknown):
        parked.result()


def test_a_held_batch_runs_only_the_writes_that_still_have_time(always_busy, group):
    leader, _, follower = group.roles()
    group.world.internet.block([follower.name], [leader.name])
    hurried = group.begin(follower, "put", b"n=old", timeout_s=0.3)
    patient = group.begin(follower, "put", b"other=1")
    with pytest.raises(OutcomeUnknown):
        hurried.result()
    assert hurried.ended_at - hurried.began_at < 0.4
    group.do("put", b"n=new", via=leader)
    group.world.internet.heal()
    patient.result()
    assert (group.do("get"), batched(follower)) == (b"new", (1, 2))


@pytest.mark.parametrize("after_ms", range(12))
def test_each_write_has_one_effect_whenever_the_leader_dies(always_busy, group, after_ms):
    leader, *followers = group.roles()
    writes = [group.begin(followers[n % 2], "add") for n in range(200)]
    group.world.run_for(after_ms / 1500)
    leader.kill()
    assert sorted(int(write.result()) for write in writes) == list(range(1, 201))


def test_a_leader_that_steps_down_answers_its_batches(always_busy, group):
    leader, follower, other = group.roles()
    group.world.internet.block([leader.name], [follower.name, other.name])
    writes = [group.begin(follower, "add") for _ in range(10)]
    assert sorted(int(write.result()) for write in writes) == list(range(1, 11))
    links = list(leader.program.rpc._dialer.open[follower.name])
    group.world.internet.heal()
    group.settle()
    assert not any(link.serving for link in links)


def test_a_leader_that_knows_no_batches_gets_each_write_alone(always_busy, group):
    leader, follower, _ = group.roles()
    del leader.program.rpc._calls[FORWARD_BATCH.name]
    for done in range(0, 30, 10):
        writes = [group.begin(follower, "add") for _ in range(10)]
        assert sorted(int(write.result()) - done for write in writes) == list(range(1, 11))
        assert max(write.ended_at - write.began_at for write in writes) < 0.04
    assert batched(follower) == (1, 10)


def test_each_write_is_charged_to_its_project_and_a_paced_one_waits_alone(always_busy, group):
    leader, follower, _ = group.roles()
    payer = lambda *_: ticket.get().project_id.encode()  # noqa: E731
    leader.program.store.serve_write("payer", payer, lambda _: True)
    charges, now = leader.runtime.charges, leader.runtime.clock.monotonic
    charges.paced["flood"], until = Pace(now()), now() + 0.5
    charges.wait_s = lambda _, at: max(until - at, 0.0)

    async def write(project_id):
        ticket.set(Ticket(project_id, False, 0.0))
        return await follower.program.store.write(group.name, "payer", b"", 8.0)

    writes = {name: follower.begin(write(name)) for name in ("flood", "a", "b")}
    assert all(each.result() == name.encode() for name, each in writes.items())
    assert [each.ended_at - each.began_at > 0.4 for each in writes.values()] == [True, False, False]
    assert batched(follower) == (1, 3)
