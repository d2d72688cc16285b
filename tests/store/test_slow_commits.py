"""A site that awaits every replica has nobody else to ask when a commit is slow."""

from skerry.store import timing
from skerry.store.raft import Raft
from tests.store.witnessed import WitnessedSite


def test_a_commit_that_is_only_slow_costs_the_leader_no_tick(world, monkeypatch):
    site, ticks, tick = WitnessedSite(world), [], Raft.tick
    for node in site.nodes:
        node.drive.sync_s = (0.01, 0.012)
    monkeypatch.setattr(Raft, "tick", lambda raft, now: (ticks.append(now), tick(raft, now)))
    leader, began_at = site.leader(), world.now
    for _ in range(50):
        site.do("add", via=leader)
    assert len(ticks) <= 2 + (world.now - began_at) / timing.SITE.heartbeat_s


def test_a_replica_that_stalls_holds_a_write_up_no_longer_for_that(world):
    site = WitnessedSite(world)
    leader, _, stalled = site.roles()
    site.do("add", via=leader)
    stalled.pause()
    write = site.begin(leader, "add")
    write.result()
    assert timing.SITE.laggard_s < write.ended_at - write.began_at < timing.SITE.laggard_s + 0.03
