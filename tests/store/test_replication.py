import asyncio

import pytest

from simulation.world import Weather, World
from skerry.net.rpc import Method
from skerry.runtime.errors import OutcomeUnknown, Unavailable
from skerry.store.formats import RAFT
from skerry.store.messages import TakeOver
from tests.store.group import TABLE, SimulatedGroup


@pytest.mark.parametrize("fault", ["kill", "pause", "power_off"])
@pytest.mark.parametrize("seed", range(8))
def test_writes_resume_within_a_simulated_second_of_the_leaders_death(fault, seed):
    with World(seed) as world:
        group = SimulatedGroup(world)
        group.fill(seed * 20)
        leader, *followers = group.roles()
        getattr(leader, fault)()
        writes = [group.begin(node, "add") for node in followers]
        assert sorted(write.result() for write in writes) == [b"1", b"2"]
        assert all(write.ended_at - write.began_at < 1 for write in writes)


def test_a_write_is_not_acknowledged_until_a_majority_has_synced_it(group):
    leader, _, lazy = group.roles()
    leader.drive.stalled_until = lazy.drive.stalled_until = group.world.now + 0.5
    write = group.begin(leader, "add")
    assert write.result() == b"1"
    assert write.ended_at >= lazy.drive.stalled_until


def test_a_write_costs_two_messages_and_two_syncs_and_a_read_two_messages(group):
    group.world.run_for(1)
    leader, _, lazy = group.roles()
    frames = group.record_frames()
    syncs = sum(node.drive.syncs for node in group.nodes)
    for _ in range(20):
        group.do("add", via=leader)
        group.do("get", via=leader)
        group.do("get", via=lazy)
    assert len(frames) <= 20 * 6 + 4
    assert sum(node.drive.syncs for node in group.nodes) - syncs <= 20 * 2 + 1


def test_the_lazy_follower_stands_in_when_the_eager_one_stops(group):
    leader, eager, _ = group.roles()
    eager.pause()
    first, second = (group.begin(leader, name) for name in ("add", "get"))
    first.result(within_s=0.05)
    second.result(within_s=0.05)


def test_a_paused_leader_never_answers_a_read_with_the_old_value(group):
    group.do("put", b"vm=there")
    leader, follower, _ = group.roles()
    in_flight = group.begin(leader, "get", b"vm")
    group.world.run_until(lambda: group.replica(leader).raft.leadership._reads)
    leader.pause()
    group.do("delete", b"vm", via=follower)
    queued = group.begin(leader, "get", b"vm")
    leader.resume()
    assert queued.result() == b""
    in_flight.result()


@pytest.mark.parametrize("voters", [3, 5])
def test_no_replica_on_the_minority_side_answers_a_read(world, voters):
    group = SimulatedGroup(world, voters)
    minority = group.roles()[: voters // 2]
    group.isolate(*minority)
    for read in [group.begin(node, "get") for node in minority]:
        with pytest.raises(Unavailable):
            read.result()


def test_a_deposed_leader_discards_what_it_had_in_flight(group):
    leader, follower, _ = group.roles()
    group.isolate(leader)
    lost = leader.call(group.replica(leader).write_now, lambda tx: tx.put(TABLE + b"n", b"99"))
    assert group.do("add", via=follower) == b"1"
    group.world.internet.heal()
    group.settle()
    assert isinstance(lost.exception(), OutcomeUnknown)
    assert group.leader().run(group.replica(group.leader()).hand_over(leader.name))
    assert group.do("add", via=leader) == b"2"


def test_a_cut_off_follower_deposes_nobody(group):
    leader, follower, _ = group.roles()
    term = group.status(leader).term
    group.isolate(follower)
    group.world.run_for(10)
    group.world.internet.heal()
    group.settle()
    assert group.status(leader).term == term


def test_a_follower_that_is_cut_from_the_leader_costs_one_hand_over_and_no_election(group):
    leader, follower, other = group.roles()
    term, leadership = group.status(leader).term, group.replica(leader).raft.leadership
    group.world.internet.partition([leader.name], [follower.name])
    group.world.run_for(10)
    group.world.internet.heal()
    group.settle()
    assert leadership.is_sealed
    assert (group.leader(), group.status(other).term) == (other, term + 1)


def test_one_broken_connection_to_the_leader_deposes_nobody(group):
    leader, *followers = group.roles()
    term = group.status(leader).term
    for follower in followers * 3:
        group.world.internet.reset_links(follower.name)
        group.do("add", via=follower)
        group.world.run_for(1)
    assert group.status(leader).term == term


def test_a_lone_read_outlasts_the_eager_followers_pause(group):
    leader, eager, _ = group.roles()
    eager.pause()
    group.begin(leader, "get").result(within_s=0.3)


def test_a_leader_that_can_send_but_not_hear_makes_way(group):
    leader, *followers = group.roles()
    group.world.internet.block([node.name for node in followers], [leader.name])
    assert group.do("add", via=group.leader(besides=leader)) == b"1"


def test_a_stall_of_the_whole_machine_causes_no_election(group):
    roles = group.roles()
    term = group.status(roles[0]).term
    for _ in range(10):
        for node in group.nodes:
            node.pause()
        group.world.run_for(3)
        for node in reversed(roles):
            node.resume()
            group.world.run_for(0.05)
        group.world.run_for(1)
    assert group.status(group.leader()).term == term


def test_a_machine_that_runs_its_replicas_only_now_and_then_causes_no_election(group):
    leader, *followers = group.roles()
    term = group.status(leader).term
    for node in group.nodes:
        node.pause()
    for _ in range(10):
        for running in (followers, followers, [leader]):
            group.world.run_for(0.9)
            for node in running:
                node.resume()
            group.world.run_for(0.02)
            for node in running:
                node.pause()
    for node in group.nodes:
        node.resume()
    assert group.status(group.leader()).term == term


def test_a_region_keeps_its_leader_through_lost_packets(world):
    group = SimulatedGroup(world, 5, "region")
    world.internet.weather = Weather(retransmit=0.05)
    term = group.status(group.leader()).term
    for total in range(1, 61):
        assert int(group.do("add")) == total
        world.run_for(1)
    assert group.status(group.leader()).term == term


def test_a_leader_stuck_in_a_sync_hands_over_and_drops_its_duties(group):
    """Elsewhere such a leader woke up deposed and expired every lease."""
    leader, follower, _ = group.roles()
    on_duty = []

    async def duty():
        on_duty.append(True)
        try:
            await asyncio.Future()
        finally:
            on_duty.pop()

    leader.call(group.replica(leader).while_leading, duty)
    leader.drive.stalled_until = group.world.now + 30
    assert group.do("add", via=follower) == b"1"
    assert on_duty
    group.world.run_for(2)
    assert not on_duty and group.leader() is not leader
    assert "sync" in group.status(leader).disk_trouble
    assert (group.do("add", via=leader), group.do("get", via=leader)) == (b"2", b"2")
    group.world.run_for(30)
    group.settle()


def test_a_leader_with_a_full_disk_hands_over_says_why_and_rejoins(group):
    leader = group.leader()
    leader.drive.full = True
    assert group.do("add") == b"1"
    group.leader(besides=leader)
    assert "No space left" in group.status(leader).disk_trouble
    assert group.do("add") == b"2"
    leader.drive.full = False
    group.world.run_until(lambda: not group.status(leader).disk_trouble)
    group.settle()
    leader.kill()
    leader.start()
    group.settle()
    assert not group.status(leader).is_damaged


def test_a_newer_replicas_extra_fields_and_unknown_messages_harm_nobody(group):
    leader, follower, _ = group.roles()
    rpc, term = follower.program.rpc, group.status(leader).term
    follower.call(rpc.send, leader.name, RAFT, [99, term, {}, "a new kind"])
    with pytest.raises(Unavailable, match="does not serve"):
        follower.run(rpc.call(leader.name, Method("store.newer", None, None), None, 1))
    assert group.do("add") == b"1"
    group.settle()
    take_over = [
        TakeOver.__struct_config__.tag,
        term,
        group.replica(leader).raft.state.incarnations,
    ]
    leader.call(leader.program.rpc.send, follower.name, RAFT, [*take_over, "a new field"])
    assert group.leader(besides=leader) is follower


def starve(world, nodes, duration_s):
    """They run for a moment every 0.3 s."""
    for _ in range(round(duration_s / 0.3)):
        for node in nodes:
            node.pause()
        world.run_for(0.299)
        for node in nodes:
            node.resume()
        world.run_for(0.001)


def test_a_leader_that_is_short_of_cpu_hands_over_to_a_follower_that_is_not(world):
    group = SimulatedGroup(world, kind="region")
    leader, slow, prompt = group.roles()
    starve(world, [leader, slow], 10)
    assert group.leader() is prompt
    starve(world, [prompt], 15)
    assert group.leader() is prompt


def hand_overs(caplog):
    return [(line.successor, line.cause) for line in caplog.records if hasattr(line, "successor")]


def test_a_hand_over_is_logged_with_its_cause(world, caplog):
    caplog.set_level("INFO")
    group = SimulatedGroup(world, kind="region")
    leader, slow, prompt = group.roles()
    starve(world, [leader, slow], 10)
    world.run_for(5)
    assert prompt.run(group.replica(prompt).hand_over(leader.name))
    assert hand_overs(caplog) == [(prompt.name, "short_of_cpu"), (leader.name, "asked")]


def test_a_leader_keeps_its_place_when_every_replica_is_short_of_cpu(world):
    group = SimulatedGroup(world, kind="region")
    leader = group.leader()
    starve(world, group.nodes, 10)
    assert leader.runtime.strain.shed_share > 0
    assert group.leader() is leader and group.status(leader).term == 2


def test_after_one_slow_read_no_read_waits_for_a_follower_that_is_stopped(group):
    took_s = []
    for _ in range(6):
        leader, eager, _ = group.roles()
        eager.pause()
        (read := group.begin(leader, "get")).result(within_s=0.3)
        took_s.append(read.ended_at - read.began_at)
        eager.resume()
        group.world.run_for(0.33)
    assert max(took_s[1:]) < 0.01


def test_reads_that_always_overlap_still_date_the_replica(group):
    _, follower, _ = group.roles()
    replica, ages_s = group.replica(follower), []

    def read(_=None):
        ages_s.append(follower.runtime.clock.monotonic() - replica.synced_from)
        if len(ages_s) < 200:
            replica.after_sync(read, 1)

    follower.call(read)
    group.world.run_for(0.00005)
    follower.call(read)
    group.world.run_until(lambda: len(ages_s) >= 200)
    assert max(ages_s[10:]) < 0.005
