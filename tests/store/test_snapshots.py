import pytest

from skerry.runtime import long_work
from skerry.store import transfer
from skerry.store.files import ReplicaFiles
from skerry.store.interface import Change
from skerry.store.snapshot import read_snapshot
from tests.store.group import TABLE

pytestmark = pytest.mark.usefixtures("short_logs")


def installs(node):
    return node.runtime.counts["store_snapshots_installed"]


def start_installing(group, node):
    node.start()
    group.world.run_until(lambda: node.program and group.replica(node).compaction.is_installing)


def test_files_and_memory_level_off_and_a_restart_finds_everything(group):
    group.fill(600)
    group.settle()
    group.world.run_for(1)
    expected = group.values(group.leader())
    for node in group.nodes:
        assert len(node.drive.files) == 2
        assert sum(map(len, node.drive.files.values())) < 60_000
        assert group.replica(node).raft.log.size_bytes < 2000
        node.power_off()
    for node in group.nodes:
        node.start()
    group.settle()
    assert group.values(group.leader()) == expected


def test_one_slow_snapshot_is_enough_though_the_leader_compacts_meanwhile(group):
    leader, _, follower = group.roles()
    term = group.status(leader).term
    follower.kill()
    group.fill(100, via=leader)
    group.world.run_for(3)
    start_installing(group, follower)
    group.world.run_for(0.005)
    follower.drive.stalled_until = group.world.now + 5
    compactions = leader.runtime.counts["store_snapshots_made"]
    while not installs(follower):
        group.begin(leader, "put", b"k=" + bytes(100)).result(within_s=0.05)
        group.world.run_for(0.02)
    assert leader.runtime.counts["store_snapshots_made"] >= compactions + 2
    group.settle()
    assert (installs(follower), group.status(leader).term) == (1, term)


def test_a_snapshot_that_ends_inside_a_conflicting_tail_replaces_that_tail(group):
    old, follower, _ = group.roles()
    group.isolate(old)
    for _ in range(300):
        old.call(group.replica(old).write_now, lambda tx: tx.put(TABLE + b"lost", b"1"))
    group.fill(100, via=follower)
    group.world.run_for(5)
    assert group.replica(group.leader()).raft.log.base.index < group.replica(old).raft.log.last
    group.world.internet.reset_links(old.name)  # Or the entries held in the cut would be enough.
    group.world.internet.heal()
    group.settle()
    assert installs(old) == 1
    old.kill()
    old.start()
    group.settle()
    assert TABLE + b"lost" not in group.values(old)


def test_a_snapshot_that_does_not_fit_makes_the_leader_hand_over_and_is_retried(group):
    leader = group.leader()
    replace = leader.disk.replace

    async def no_room(name, chunks):
        raise OSError(28, "No space left on device")

    leader.disk.replace = no_room
    group.fill(100)
    group.leader(besides=leader)
    assert "cannot write a snapshot" in group.status(leader).disk_trouble
    leader.disk.replace = replace
    group.world.run_until(lambda: not group.status(leader).disk_trouble)
    group.settle()


@pytest.mark.parametrize("steps", range(0, 240, 12))
def test_a_power_cut_at_any_point_of_an_install_leaves_a_usable_disk(group, steps):
    leader, _, follower = group.roles()
    follower.kill()
    group.fill(60, via=leader)
    group.world.run_for(3)
    start_installing(group, follower)
    for _ in range(steps):
        group.world.timeline.step(group.world.now + 1)
    follower.power_off()
    follower.start()
    group.world.run_until(lambda: follower.program)
    assert not group.status(follower).is_damaged
    group.settle()


def test_an_abandoned_download_does_not_pin_the_log_for_ever(group):
    leader, _, follower = group.roles()
    follower.kill()
    group.fill(60, via=leader)
    group.world.run_for(3)
    start_installing(group, follower)
    group.world.run_for(0.005)
    follower.kill()
    group.fill(60, via=leader)
    log = group.replica(leader).raft.log
    assert log.last - log.base.index >= 60
    group.world.run_for(transfer.EXPORT_LINGER_S + 1)
    assert log.last - log.base.index < 10


def test_a_feed_resumed_around_its_oldest_revision_gets_the_delete_or_a_snapshot(group):
    leader = group.leader()
    replica = group.replica(leader)
    replica.changes(TABLE, 0)
    group.do("put", b"vm=there")
    deleted_at = int(group.do("delete", b"vm"))
    answers = set()
    for _ in range(10):
        before, at = (replica.changes(TABLE, deleted_at + step) for step in (-1, 0))
        assert before is None or before[0] == Change(deleted_at, TABLE + b"vm", b"there", None)
        assert at is None or all(change.revision > deleted_at for change in at)
        answers.add((before is None, at is None))
        group.do("add")
        group.world.run_for(0.5)
    assert answers == {(False, False), (True, False), (True, True)}


def test_a_reader_ahead_of_the_replica_is_told_to_take_a_snapshot(group):
    replica = group.replica(group.leader())
    assert replica.changes(TABLE, replica.view.revision) == []
    assert replica.changes(TABLE, replica.view.revision + 1) is None


def test_a_watcher_can_mirror_a_table_across_a_snapshot(group):
    leader, _, follower = group.roles()
    mirror, reloads = {}, []

    def notify(changes):
        if changes is None:
            reloads.append(True)
            mirror.clear()
            mirror.update(group.values(follower))
        for change in changes or ():
            assert mirror.get(change.key) == change.before
            mirror[change.key] = change.after

    group.replica(follower).watch(TABLE, notify)
    group.isolate(follower)
    group.world.run_for(6)
    group.fill(60, via=leader)
    group.world.run_for(1)
    group.world.internet.heal()
    group.settle()
    group.do("add")
    group.settle()
    assert reloads and mirror == group.values(leader)


def test_a_view_shows_the_state_that_a_snapshot_brings(group):
    leader, _, follower = group.roles()
    follower.kill()
    group.fill(600)
    group.world.run_for(5)
    start_installing(group, follower)
    view = group.replica(follower).view
    group.settle()
    assert installs(follower) == 1
    assert dict(view.scan(TABLE, b"u")) == group.values(leader)


def test_a_snapshot_that_is_gathered_during_writes_holds_exactly_its_own_state(
    group, short_logs, monkeypatch
):
    monkeypatch.setattr(long_work, "SLICE_ITEMS", 1)
    made, prepare = [], ReplicaFiles.prepare

    async def keep(files, pieces):
        made.append(pieces := list(pieces))
        await prepare(files, pieces)

    monkeypatch.setattr(ReplicaFiles, "prepare", keep)
    state, states = {}, {}
    for n in range(400):
        key, value = b"%d" % (n * 7 % 90), b"%d" % n * 20
        if n % 4:
            revision, state[TABLE + key] = group.do("put", key + b"=" + value), value
        else:
            revision, _ = group.do("delete", key), state.pop(TABLE + key, None)
        states[int(revision)] = dict(state)
    snapshots = [read_snapshot(b"".join(pieces)) for pieces in made]
    assert len(snapshots) > 5
    assert all(each.values == states[each.head.base.index] for each in snapshots)


def test_a_replica_that_was_sent_a_snapshot_agrees_on_the_last_write(group):
    old, _, behind = group.roles()
    behind.kill()
    group.fill(600, via=old)
    old.kill()
    old.start()
    group.world.run_for(10)
    behind.start()
    group.settle()
    assert len({group.replica(node).last_written for node in group.nodes}) == 1
