"""The audit trail has every acknowledged change, whatever a power cut takes from its files."""

import os
import shutil

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.fleet import PASSWORD
from skerry.monitoring.audit import receipts, scribe
from skerry.monitoring.audit.search import Search, search_groups
from skerry.monitoring.audit.trail import SYNC_GAP_S
from skerry.node.wiring import start_node
from skerry.store import compaction
from tests.api.compute.test_host_look_ups import register
from tests.monitoring.test_audit import search


class AuditDisks:
    """Every node keeps its trail in real files, of which a power cut leaves only what is synced."""

    def __init__(self, root, monkeypatch):
        self.root, self._synced = root, {}

        def start_with_files(runtime, network, *rest, **named):
            directory = self.of(network.identity.name)
            return start_node(runtime, network, *rest, audit_directory=directory, **named)

        def sync(file):
            self._synced[os.fstat(file).st_ino] = os.fstat(file).st_size

        monkeypatch.setattr("simulation.fleet.fleet.start_node", start_with_files)
        monkeypatch.setattr(os, "fdatasync", sync)

    def of(self, node):
        return self.root / node.replace("/", "-")

    def black_out(self, fleet):
        nodes = [node for group in fleet.groups for node in fleet.nodes(group)]
        for node in nodes:
            node.power_off()
        for file in self.root.glob("*/*.jsonl"):
            os.truncate(file, self._synced.get(file.stat().st_ino, 0))
        for node in nodes:
            node.start()
        fleet.wait_until_serving()
        fleet.world.run_for(10)


@pytest.fixture
def disks(tmp_path, monkeypatch):
    return AuditDisks(tmp_path, monkeypatch)


def named(fleet, text):
    return [entry for entry in search(fleet, text).entries if entry.user]


@pytest.mark.parametrize("compacts", [False, True])
@pytest.mark.parametrize(("home", "workers"), [("site-001", 0), ("site-002", 0), ("site-001", 1)])
def test_a_power_cut_loses_no_entry_of_a_change_that_was_acknowledged(
    disks, make_fleet, monkeypatch, home, workers, compacts
):
    monkeypatch.setitem(SYNC_GAP_S, "tenants", 60)  # Or waiting for a compaction would sync them.
    fleet = make_fleet(sites=2, workers=workers)
    node = fleet["site-001/node-1"]
    tenant = fleet.tenant.through([node, *fleet.workers(node)][workers])
    ids = [tenant.launch(site=home).expect(202).id for _ in range(3)]
    tenant.destroy(ids[0]).expect(204)
    if compacts:
        with monkeypatch.context() as eager:
            eager.setattr(compaction.Compaction, "_is_due", lambda *_: True)
            counts = [each.runtime.counts for each in fleet.nodes(home)]
            fleet.world.run_until(lambda: all(each["store_snapshots_made"] > 2 for each in counts))
    disks.black_out(fleet)

    found = named(fleet, f"{COMPUTE}/servers")
    assert len(found) == 4
    assert {(entry.user, entry.action, entry.created) for entry in found} == {
        *(("demo", f"POST {COMPUTE}/servers", server_id) for server_id in ids),
        ("demo", f"DELETE {COMPUTE}/servers/{ids[0]}", None),
    }
    assert ("receipt", {"compute.act": "done"}) in [(each.outcome, each.detail) for each in found]


@pytest.mark.parametrize("at_leader", [False, True])
def test_a_receipt_has_all_that_a_crash_takes_with_an_unwritten_entry(disks, make_fleet, at_leader):
    fleet = make_fleet(sites=1)
    fleet.world.run_for(15)
    node = fleet.leader("site-001") if at_leader else fleet.followers("site-001")[0]
    tenant = fleet.tenant.through(node)
    fields = {"name": "pair", "min_count": 2, "adminPass": "hush"}

    def change():
        first = tenant.launch(1, "site-001", str(fleet.world.now), **fields)
        return [first.expect(202), tenant.destroy(first.id).expect(204)]

    def found(reply):
        (entry,) = named(fleet, reply.headers["x-openstack-request-id"])
        return entry

    written = list(map(found, change()))
    replies = change()
    node.kill()
    node.start()
    fleet.world.run_for(10)
    for entry, receipt in zip(written, map(found, replies), strict=True):
        assert (receipt.outcome, str(receipt.status)) == ("receipt", entry.outcome)
        assert (receipt.body, receipt.user_id) == (entry.detail, entry.user_id)
        assert len(receipt.also_created) == len(entry.also_created)
    launch = found(replies[0])
    assert (launch.created, len(launch.also_created)) == (replies[0].id, 1)
    assert launch.body["server"].items() >= {"name": "pair", "adminPass": "*"}.items()


def test_an_entry_follows_its_reply_within_a_second(disks, make_fleet):
    fleet, node = make_fleet(sites=1), "site-001/node-1"
    fleet.world.run_for(15)
    server_id = fleet.tenant.at(node).launch().id
    written = lambda: "".join(f.read_text() for f in disks.of(node).glob("tenants-*"))  # noqa: E731
    assert server_id not in written()
    fleet.world.run_for(1.05)
    assert server_id in written()


def test_a_refused_launchs_receipt_claims_no_status(disks, make_fleet):
    fleet, node = make_fleet(sites=1), "site-001/node-1"
    reply = fleet.tenant.at(node).launch(1, "site-001", min_count=400).expect(409)
    shutil.rmtree(disks.of(node))
    (entry,) = named(fleet, reply.headers["x-openstack-request-id"])
    assert (entry.status, entry.detail) == (0, {"compute.launch": "refused"})


def test_a_power_cut_loses_no_receipt_however_many_the_log_holds(disks, make_fleet, monkeypatch):
    monkeypatch.setitem(SYNC_GAP_S, "tenants", 600)
    monkeypatch.setattr(scribe, "MOST_WAITING", receipts.BATCH)
    fleet, count = make_fleet(sites=1), 3 * receipts.BATCH
    path = f"{COMPUTE}/servers/{fleet.tenant.boot()}"
    for number in range(count):
        fleet.tenant.put(path, {"server": {"name": f"name-{number}"}}).expect(200)
    disks.black_out(fleet)
    wanted = Search(f"PUT {path}", limit=2 * count)
    found = fleet.operator.run(search_groups(fleet.operator.program, None, fleet.groups, wanted))
    assert len(found.entries) == count
    for node in fleet.nodes("site-001"):
        (file,) = disks.of(node.name).glob("tenant_receipts-*")
        assert file.read_text().count(f"PUT {path}") == count


def test_a_power_cut_loses_no_login_and_no_change_by_an_operator(disks, make_fleet):
    fleet = make_fleet(sites=1)
    tenant = fleet.tenant.at("site-001/node-1")
    logins = len(named(fleet, "auth/tokens"))
    for _ in range(3):
        tenant.login("demo", PASSWORD, "demo")
    register(fleet, "site-001", "the-last-host")
    disks.black_out(fleet)
    assert len(named(fleet, "auth/tokens")) == logins + 3
    assert search(fleet, "the-last-host").entries


def test_a_lost_disks_changes_are_still_found_and_an_admins_stay_apart(disks, make_fleet):
    fleet, node = make_fleet(sites=1), "site-001/node-1"
    server_id = fleet.tenant.at(node).launch().id
    fleet.admin.at(node).destroy(server_id).expect(204)
    shutil.rmtree(disks.of(node))
    assert [entry.user for entry in named(fleet, server_id)] == ["admin", "demo"]
    assert [entry.user for entry in search(fleet, server_id, only_admins=True).entries] == ["admin"]


def test_a_restart_writes_no_receipt_twice(disks, make_fleet):
    fleet = make_fleet(sites=1)
    node, server_id = fleet["site-001/node-2"], fleet.tenant.launch().id
    for _ in range(3):
        node.kill()
        node.start()
        fleet.world.run_for(10)
        search(fleet)
    (file,) = disks.of(node.name).glob("tenant_receipts-*")
    assert file.read_text().count(server_id) == 1


def test_each_member_of_a_party_has_a_receipt_though_a_crash_shelved_only_some(disks, make_fleet):
    fleet = make_fleet(sites=1)
    fleet.tenant.launch(4, "site-001", min_count=2).expect(202)
    fleet.world.run_for(15)
    node = fleet.followers("site-001")[0]
    calls = [fleet.tenant.through(node).begin_launch(1, "site-001") for _ in range(5)]
    ids = [call.result().expect(202).id for call in calls]
    fleet.world.run_for(2)
    search(fleet)
    assert node.runtime.counts["store_writes_in_parties"] >= 4
    node.kill()
    (file,) = disks.of(node.name).glob("tenant_receipts-*")
    file.write_text("".join(file.read_text().splitlines(keepends=True)[:-2]))
    node.start()
    fleet.world.run_for(10)
    search(fleet)
    assert [file.read_text().count(server_id) for server_id in ids] == [1] * 5


def test_paging_shows_no_receipt_of_a_request_that_an_earlier_page_had(fleet):
    for _ in range(4):
        fleet.tenant.launch(site="site-001")
    outcomes, before = [], ""
    for _ in range(5):
        wanted = Search(f"{COMPUTE}/servers", before, limit=1)
        pending = search_groups(fleet.operator.program, None, fleet.groups, wanted)
        for entry in fleet.operator.run(pending).entries:
            outcomes.append(entry.outcome)
            before = entry.time
    assert outcomes == ["202"] * 4
