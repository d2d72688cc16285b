"""A node's writes that come together are one write, and each still ends as it would have alone."""

import pytest

from skerry.runtime.charges import Pace, Ticket, ticket
from skerry.runtime.errors import Conflict, Forbidden, OutcomeUnknown, TooLarge
from skerry.runtime.release import V0_8
from skerry.store import forwarding, transactions
from skerry.store.interface import Postponed
from skerry.store.parties import PARTY

SHARED = ("add", "put", "refuse", "wait", "heavy", "who", "private", "payer")


@pytest.fixture
def group(group):
    group.world.run_until(lambda: all(group.replica(node).format for node in group.nodes))
    for node in group.nodes:
        for name in SHARED:
            node.program.store.let_share(name, lambda argument: argument != b"lone=1")
    return group


@pytest.fixture
def always_busy(monkeypatch):
    monkeypatch.setattr(forwarding, "UNPACED_BURST", 0)


def batched(node):
    counts = node.runtime.counts
    return counts["store_parties"], counts["store_writes_in_parties"]


def test_a_quiet_follower_forms_no_party(group):
    follower = group.roles()[1]
    for _ in range(200):
        group.begin(follower, "add")
        group.world.run_for(0.005)
    assert batched(follower) == (0, 0)


@pytest.mark.parametrize("role", [0, 1])
def test_a_burst_takes_few_entries(group, role):
    node = group.roles()[role]
    writes = [group.begin(node, "put", b"k%d=v" % n) for n in range(144)]
    assert len({write.result() for write in writes}) == 5
    group.settle()
    assert batched(node) == (5, 144) and len(group.values(node)) == 144


def test_a_write_that_may_not_share_has_a_revision_of_its_own(group):
    follower = group.roles()[1]
    arguments = b"a=1", b"lone=1", b"b=" + bytes(forwarding.MAX_MEMBER_BYTES), b"c=1"
    writes = [group.begin(follower, "put", argument) for argument in arguments]
    first, lone, large, last = (write.result() for write in writes)
    assert first == last and len({first, lone, large}) == 3


def test_a_party_that_is_too_large_leaves_nothing_and_its_members_go_alone(group, monkeypatch):
    monkeypatch.setattr(transactions, "MAX_TRANSACTION_BYTES", 1500)
    leader, follower, _ = group.roles()
    parked = group.begin(follower, "wait")
    sizes = {b"a": 1000, b"b": 1000, b"c": 2000}
    a, b, c = (group.begin(follower, "put", key + b"=" + bytes(n)) for key, n in sizes.items())
    assert a.result() != b.result() and batched(follower) == (1, 4)
    with pytest.raises(TooLarge):
        c.result()
    assert len(leader.program.parked) == 1 and not parked.done
    assert (group.do("get", b"c"), group.do("add")) == (b"", b"1")


def test_a_node_that_is_recovering_has_its_parked_write_done_through_another(group):
    leader, follower, _ = group.roles()
    group.world.internet.block([leader.name], [follower.name])
    follower.power_off()
    follower.start()
    group.world.run_until(lambda: follower.program)
    follower.program.store.let_share("heavy", lambda _: True)
    group.world.run_for(1)
    assert group.replica(follower).is_unfit and group.replica(follower).leader is None
    writes = [group.begin(follower, "heavy", b"owner") for _ in range(2)]
    assert sorted(write.result() for write in writes) == [b"1", b"2"]


def test_a_heavy_member_runs_once_in_a_turn_of_its_own(group):
    follower = group.roles()[1]
    heavy, light = group.begin(follower, "heavy", b"owner"), group.begin(follower, "add")
    assert (light.result(), heavy.result(), group.do("get")) == (b"1", b"2", b"2")


def test_nobody_outside_the_group_may_send_a_party(group):
    with pytest.raises(Forbidden):
        group.do(PARTY.name, b"\x90")


@pytest.mark.parametrize("after_ms", range(12))
def test_a_member_that_is_parked_apart_has_one_effect_whenever_the_leader_dies(group, after_ms):
    leader, follower, _ = group.roles()

    def wait_once(tx, peer, key):
        if not tx.was_postponed:
            raise Postponed(lambda parked: parked.owner.loop.call_later(0.001, parked.retry))
        return leader_add(tx, peer, key)

    leader_add = leader.program.add
    for node in group.nodes:
        node.program.store.serve_write("wait", wait_once, lambda _: True)
    writes = [group.begin(follower, name) for name in ("add", "wait") * 10]
    group.world.run_for(after_ms / 1500)
    leader.kill()
    assert sorted(int(write.result()) for write in writes) == list(range(1, 21))
    assert group.do("get") == b"20"


def test_a_refusal_touches_only_its_own_write(always_busy, group):
    follower = group.roles()[1]
    first, refused, last = (group.begin(follower, name) for name in ("add", "refuse", "add"))
    assert (first.result(), last.result(), batched(follower)) == (b"1", b"2", (1, 3))
    with pytest.raises(Conflict, match="would be 2"):
        refused.result()


def test_a_write_runs_with_its_callers_rights_and_not_the_followers(always_busy, group):
    leader, follower, other = group.roles()
    group.world.internet.block(["operator"], [leader.name, other.name])
    follower.program.store.serve_write("private", follower.program.add, lambda _: True)
    assert group.do("who") == b"operator"
    with pytest.raises(Forbidden):
        group.do("private")
    assert group.do("who", via=follower) == follower.name.encode()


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
    parked, _ = (group.begin(follower, name, timeout_s=2.0) for name in ("wait", "add"))
    group.world.run_until(lambda: leader.program.parked)
    leader.program.store.serve_write("wait", leader.program.wait, lambda _: False)
    with pytest.raises(OutcomeUnknown):
        parked.result()


def test_a_hurried_write_takes_no_time_from_another(always_busy, group):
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
    assert (group.do("get"), batched(follower)) == (b"new", (0, 0))


def test_a_held_party_is_not_run_after_its_members_have_heard_that_it_is_unknown(group):
    leader, _, follower = group.roles()
    group.world.internet.block([follower.name], [leader.name])
    writes = [group.begin(follower, "put", b"n=old", timeout_s=s) for s in (0.2, 0.3)]
    for write in writes:
        with pytest.raises(OutcomeUnknown):
            write.result()
    group.do("put", b"n=new", via=leader)
    group.world.internet.heal()
    group.world.run_for(1)
    assert (group.do("get"), batched(follower)) == (b"new", (1, 2))


@pytest.mark.parametrize("after_ms", range(12))
def test_each_write_has_one_effect_whenever_the_leader_dies(always_busy, group, after_ms):
    leader, *followers = group.roles()
    writes = [group.begin(followers[n % 2], "add") for n in range(200)]
    group.world.run_for(after_ms / 1500)
    leader.kill()
    assert sorted(int(write.result()) for write in writes) == list(range(1, 201))


def test_a_leader_that_steps_down_answers_its_parties(always_busy, group):
    leader, follower, other = group.roles()
    group.world.internet.block([leader.name], [follower.name, other.name])
    writes = [group.begin(follower, "add") for _ in range(10)]
    assert sorted(int(write.result()) for write in writes) == list(range(1, 11))
    links = list(leader.program.rpc._dialer.open[follower.name])
    group.world.internet.heal()
    group.settle()
    assert not any(link.serving for link in links)


def test_a_group_that_may_have_an_older_leader_gets_each_write_alone(group, monkeypatch):
    follower = group.roles()[1]
    monkeypatch.setattr(type(group.replica(follower)), "format", V0_8)
    for done in range(0, 30, 10):
        writes = [group.begin(follower, "add") for _ in range(10)]
        assert sorted(int(write.result()) - done for write in writes) == list(range(1, 11))
        assert max(write.ended_at - write.began_at for write in writes) < 0.04
    assert batched(follower) == (0, 0)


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
