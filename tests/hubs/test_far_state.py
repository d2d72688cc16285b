"""A far replica has every key of its hub on disk, and none in memory."""

import pytest

from skerry.hubs.far_state import OWN_KEYS
from skerry.store import compaction
from skerry.store.snapshot import read_snapshot
from tests.hubs.hub import HUB


@pytest.fixture(autouse=True)
def short_logs(monkeypatch):
    monkeypatch.setattr(compaction, "MIN_LOG_FILE_BYTES", 8000)
    monkeypatch.setattr(compaction, "FLOOD_GROWTH", 1)
    monkeypatch.setattr(compaction, "KEPT_ENTRIES", 1)


def far_replica(hub):
    return hub.far_node.program.hosting.replicas[HUB]


def churn(hub, count):
    for _ in range(count):
        hub.tenant.destroy(hub.tenant.boot(site=HUB)).expect(204)
    hub.world.run_for(10)


def assert_it_has_the_hubs_state(hub):
    far = far_replica(hub)
    backup = b"".join(hub.far_node.run(far.compaction.whole_backup()))
    assert read_snapshot(backup).values == hub.replica.machine.tables.copy()
    assert set(far.machine.tables.copy()) <= set(OWN_KEYS)
    assert far.view.revision == hub.replica.view.revision


@pytest.mark.parametrize("servers", [1, 2])
def test_it_compacts_reopens_and_moves_without_holding_a_key(make_hub, servers):
    hub = make_hub(servers)
    hub.launch()
    made = far_replica(hub)._runtime.counts["store_snapshots_made"]
    churn(hub, 10)
    assert far_replica(hub)._runtime.counts["store_snapshots_made"] > made + 1
    assert_it_has_the_hubs_state(hub)
    hub.reboot(hub.far_node)
    churn(hub, 2)
    hub.until_whole()
    assert_it_has_the_hubs_state(hub)
    hub.far_node.power_off()
    hub.world.run_for(30)
    hub.until_whole()
    assert far_replica(hub)._runtime.counts["store_snapshots_installed"]
    assert_it_has_the_hubs_state(hub)


def test_an_old_disk_takes_a_snapshot_from_it(make_hub):
    hub = make_hub(1)
    server_id, (node,) = hub.launch(), hub.nodes
    image = node.drive.image()
    churn(hub, 5)
    hub.rename_s(server_id, "later")
    hub.reboot(node, disk=lambda drive: drive.restore(image))
    assert hub.name_of(server_id) == "later"
    assert node.runtime.counts["store_snapshots_installed"]


def test_it_follows_a_replay_of_the_hubs_archive(make_hub):
    hub = make_hub(2)
    server_id, machines = hub.launch(), (*hub.nodes, hub.far_node)
    images = {each.drive: each.drive.image() for each in machines}
    churn(hub, 1)
    hub.rename_s(server_id, "archived")
    hub.world.run_for(5)
    hub.reboot(*machines, disk=lambda drive: drive.restore(images[drive]))
    hub.world.run_for(40)
    assert hub.name_of(server_id) == "archived" and hub.replica.view.restored_at
    assert_it_has_the_hubs_state(hub)


@pytest.mark.parametrize("is_missing", [False, True])
def test_it_copies_the_state_afresh_if_its_snapshot_goes_bad(make_hub, monkeypatch, is_missing):
    hub, reported = make_hub(1), []
    node = hub.far_node
    monkeypatch.setattr(node.runtime, "report_bug", lambda error, _: reported.append(error))
    churn(hub, 3)
    (name,) = (name for name in node.drive.image() if "hub-" in name and "snapshot" in name)
    if is_missing:
        node.drive.unlink(name)
    else:
        node.drive.file(name)[-1] ^= 1
    churn(hub, 10)
    hub.world.run_for(30)
    hub.until_whole()
    assert len(reported) == 1
    assert_it_has_the_hubs_state(hub)
