import logging
import os
import time
from urllib.parse import urlencode

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.fleet import PASSWORD
from skerry.compute.orders import HostChange
from skerry.compute.site.host_admin import HostAdmin
from skerry.monitoring import request_log
from skerry.monitoring.audit import search as searches
from skerry.monitoring.audit import shelves
from skerry.monitoring.audit.search import Search, search_groups
from skerry.store.operations import HAND_OVER, STATUS

SECRET = "c2VjcmV0LXNlY3JldA=="


def search(fleet, text="", **more):
    wanted = Search(text, limit=1000, **more)
    return fleet.operator.run(search_groups(fleet.operator.program, None, fleet.groups, wanted))


def test_one_request_id_finds_the_entry_site_and_the_home(fleet):
    reply = fleet.tenant.at("site-002/node-1").launch(cores=2, site="site-003", name="web")
    entries = search(fleet, reply.headers["x-openstack-request-id"]).entries
    at_entry, at_home = sorted(entries, key=lambda entry: entry.node)
    assert (at_entry.node, at_entry.user, at_entry.outcome) == ("site-002/node-1", "demo", "202")
    assert (at_entry.action, at_entry.created) == (f"POST {COMPUTE}/servers", reply.id)
    assert at_entry.detail["server"].items() >= {"name": "web", "flavorRef": "c2"}.items()
    assert at_home.node.startswith("site-003/")
    assert (at_home.peer, at_home.action) == ("site-002/node-1", "compute.launch")
    assert at_home.outcome == "done"


def test_an_admins_change_is_followed_to_its_region(fleet):
    reply = fleet.admin.set_limits(fleet.tenant.project_id, cores=50).expect(200)
    entries = search(fleet, reply.headers["x-openstack-request-id"]).entries
    at_home, at_entry = sorted(entries, key=lambda entry: entry.node)
    assert (at_entry.user, at_entry.detail) == ("admin", {"quota_set": {"cores": 50}})
    assert (at_home.node[:9], at_home.action) == ("region-01", "quota.change_limits")


def test_confirming_a_change_of_the_directory_adds_no_entry(fleet):
    user = f"/identity/v3/users/{fleet.tenant.user_id}"
    reply = fleet.admin.request("PATCH", user, {"user": {"enabled": False}}).expect(200)
    entries = search(fleet, reply.headers["x-openstack-request-id"]).entries
    assert sorted(entry.action for entry in entries) == [f"PATCH {user}", "directory.change"]


def test_an_operators_changes_are_recorded_and_its_questions_are_not(fleet):
    homes, run = fleet.operator.program, fleet.operator.run
    host = run(HostAdmin(homes).at_site(None, "site-002"))[0]
    run(HostAdmin(homes).change(None, host, HostChange(disabled=True)))
    run(homes.rpc.call("site-002/node-1", STATUS, None, 5))
    run(homes.rpc.call_group("site-002", HAND_OVER, None, 5))
    handed, changed = (e for e in search(fleet, only_admins=True).entries if "site-002" in e.node)
    assert (handed.peer, handed.action, handed.outcome) == ("operator", "store.hand_over", "done")
    assert changed.action == "hosts.change"
    assert host.name in str(changed.detail)


def test_a_refusal_is_recorded_but_reads_and_strangers_are_not(fleet):
    before = len(search(fleet).entries)
    fleet.tenant.list().expect(200)
    fleet.anonymous.launch().expect(401)
    fleet.anonymous.try_login("demo", "wrong", "demo").expect(401)
    fleet.tenant.set_limits(fleet.tenant.project_id, cores=-1).expect(403)
    newest, *older = search(fleet).entries
    assert (newest.user, newest.outcome, len(older)) == ("demo", "403", before)


def test_no_secret_reaches_the_trail_or_the_log(make_fleet, caplog):
    caplog.set_level(logging.DEBUG)
    fleet = make_fleet()
    tenant, user = fleet.tenant, f"/identity/v3/users/{fleet.tenant.user_id}"
    fields = {"user_data": SECRET, "adminPass": SECRET, "metadata": {"name": SECRET}}
    server = tenant.boot(site="site-002", **fields)
    tenant.put(f"{COMPUTE}/servers/{server}/metadata", {"metadata": {"name": SECRET}}).expect(200)
    tenant.post(f"{COMPUTE}/servers", {"server": {"invented": SECRET}}).expect(400)
    pair = tenant.post(f"{COMPUTE}/os-keypairs", {"keypair": {"name": "k"}}).json["keypair"]
    asked = {"application_credential": {"name": "ci"}}
    made = tenant.post(f"{user}/application_credentials", asked).expect(201)
    change = {"user": {"original_password": PASSWORD, "password": SECRET}}
    fleet.anonymous.post(f"{user}/password", change).expect(204)
    fleet.admin.request("PATCH", user, {"user": {"password": SECRET}}).expect(200)

    found = search(fleet)
    assert found.entries[0].detail == {"user": {"password": "*"}}
    assert any(entry.action == f"POST {user}/password" for entry in found.entries)
    kept = str(found) + str([vars(record) for record in caplog.records])
    secrets = [
        SECRET,
        PASSWORD,
        tenant.token,
        fleet.admin.token,
        pair["private_key"].split("\n")[1],
    ]
    secrets.append(made.json["application_credential"]["secret"])
    assert [secret for secret in secrets if secret in kept] == []


def test_both_sites_log_a_request_under_one_id(make_fleet, caplog):
    caplog.set_level(logging.DEBUG, "skerry.requests")
    reply = make_fleet().tenant.at("site-002").launch(site="site-003")
    request_id = reply.headers["x-openstack-request-id"]
    at_home, at_entry = (r for r in caplog.records if vars(r).get("request_id") == request_id)
    assert (at_home.procedure, at_entry.status) == ("compute.launch", 202)


def test_a_storm_of_failures_is_logged_in_part_and_counted_in_full(fleet, caplog):
    fleet.cut("site-003")
    tenant = fleet.tenant.at("site-002/node-1")
    for _ in range(3):
        tenant.launch(site="site-003")
    caplog.clear()
    replies = [p.result() for p in [tenant.begin_launch(site="site-003") for _ in range(50)]]
    lines = [record for record in caplog.records if record.name == "skerry.requests"]
    assert {reply.status for reply in replies} == {503}
    assert 0 < len(lines) <= 2 * request_log.MAX_LINES_A_SECOND
    assert "site-003" in lines[0].reply
    skipped = fleet["site-002/node-1"].runtime.counts["request_log_lines_skipped"]
    assert len(lines) + skipped == 50


def test_a_search_pages_back_in_time_and_names_the_nodes_that_are_missing(fleet):
    for number in range(5):
        fleet.tenant.launch(site="site-001", name=f'paged "{number}"')
    fleet["site-001/node-3"].kill()
    names, query = [], {"text": 'paged "', "limit": 2}
    for _ in range(3):
        page = fleet.admin.get(f"/fleet/v1/groups/site-001/audit?{urlencode(query)}").json
        assert page["unavailable"] == ["site-001/node-3"]
        names += [entry["detail"]["server"]["name"][-2] for entry in page["entries"]]
        query["before"] = page["entries"][-1]["time"]
    assert names == list("43210")


@pytest.fixture
def node_with_files(make_fleet, tmp_path):
    fleet = make_fleet(sites=1)
    fleet["site-001/node-1"].program.monitoring.trail.keep_in(tmp_path / "audit")
    return fleet, tmp_path / "audit"


def test_a_tenants_flood_is_bounded_and_pushes_out_no_admins_entry(node_with_files, monkeypatch):
    fleet, directory = node_with_files
    monkeypatch.setattr(shelves, "FILE_BYTES", 1)
    monkeypatch.setitem(shelves.FILES_KEPT, "tenants", 3)
    monkeypatch.setattr(shelves, "PACKED_BYTES_A_FILE", 0)
    fleet.admin.set_limits(fleet.tenant.project_id, cores=77)
    for number in range(10):
        fleet.tenant.destroy(f"flood-{number}")
    assert len(list(directory.glob("tenants-*"))) <= 3
    assert {path.stat().st_mode & 0o077 for path in (directory, *directory.iterdir())} == {0}
    assert search(fleet, "flood-9").entries
    assert not search(fleet, "flood-0").entries
    assert search(fleet, "os-quota-sets", only_admins=True).entries


@pytest.fixture
def packed(node_with_files, monkeypatch):
    """Twenty entries, each in a file of its own, of which two are still plain."""
    fleet, directory = node_with_files
    monkeypatch.setattr(shelves, "FILE_BYTES", 1)
    monkeypatch.setattr(shelves, "LEAST_FREE_SHARE", 0)
    monkeypatch.setitem(shelves.FILES_KEPT, "tenants", 2)
    for number in range(20):
        fleet.tenant.destroy(f"old-{number:02}")
    assert len(list(directory.glob("tenants-*.zst"))) == 18
    return fleet, directory


@pytest.mark.parametrize("bytes_a_scan", [1, 1000, 1 << 20])
def test_packed_entries_are_found_in_as_many_rounds_as_it_takes(packed, monkeypatch, bytes_a_scan):
    fleet, directory = packed
    monkeypatch.setattr(searches, "BYTES_A_SCAN", bytes_a_scan)
    entries = search(fleet, "old-").entries
    assert [int(entry.action[-2:]) for entry in entries] == list(range(19, -1, -1))
    assert search(fleet, "old-00").entries == entries[-1:]
    assert search(fleet, "old-", before=entries[12].time).entries == entries[13:]
    assert {path.stat().st_mode & 0o077 for path in directory.iterdir()} == {0}


def test_packed_entries_go_after_a_week_or_when_the_disk_is_short(packed, monkeypatch):
    fleet, directory = packed
    for path in sorted(directory.glob("tenants-*.zst"))[:5]:
        os.utime(path, (0, time.time() - shelves.KEPT_FOR_S - 1))
    fleet.tenant.destroy("new")
    assert len(search(fleet, "old-").entries) == 15
    monkeypatch.setattr(shelves, "LEAST_FREE_SHARE", 1)
    fleet.tenant.destroy("new")
    assert not list(directory.glob("*.zst"))


def test_a_torn_line_costs_only_itself(node_with_files):
    fleet, directory = node_with_files
    directory.mkdir()
    (directory / "tenants-00000004.jsonl").write_bytes(b'{"time":"2027","node":"torn \xe5')
    fleet.tenant.destroy("after the torn line")
    assert [entry.outcome for entry in search(fleet, "torn").entries] == ["404"]


def test_a_broken_audit_disk_costs_counted_entries_and_no_request(node_with_files):
    fleet, directory = node_with_files
    directory.write_text("a file where the directory should be")
    fleet.tenant.launch().expect(202)
    fleet.world.run_for(1.1)
    assert fleet["site-001/node-1"].runtime.counts["audit_entries_lost"] == 1
    directory.unlink()
    assert search(fleet, fleet.tenant.launch().id).entries


@pytest.mark.parametrize("workers", [0, 1])
@pytest.mark.parametrize("change", ["edit", "refused launch", "far launch", "far delete"])
def test_an_entry_is_in_its_file_before_the_reply(make_fleet, tmp_path, workers, change):
    """Unless a receipt at its site has all of it."""
    fleet = make_fleet(sites=2, workers=workers)
    near, far = (fleet.tenant.launch(site=site).id for site in ("site-001", "site-002"))
    node = fleet["site-001/node-1"]
    node.program.monitoring.trail.keep_in(tmp_path)
    for worker in fleet.workers(node):
        worker.kill()
    fleet.world.run_for(15)
    tenant = fleet.tenant.through([node, *fleet.workers(node)][workers])
    reply = {
        "edit": lambda: tenant.put(f"/compute/v2.1/servers/{near}", {"server": {"name": "new"}}),
        "refused launch": lambda: tenant.launch(site="site-009"),
        "far launch": lambda: tenant.launch(site="site-002"),
        "far delete": lambda: tenant.destroy(far),
    }[change]()
    node.kill()
    assert (
        reply.headers["x-openstack-request-id"] in (tmp_path / "tenants-00000001.jsonl").read_text()
    )


def test_processes_that_share_the_files_lose_and_leave_unsynced_no_line(tmp_path, monkeypatch):
    synced = set()
    monkeypatch.setattr(shelves, "FILE_BYTES", 20)
    monkeypatch.setattr(os, "fdatasync", lambda file: synced.add(os.fstat(file).st_ino))
    busy, idle = shelves.FileShelf(tmp_path), shelves.FileShelf(tmp_path)
    lines = [b"line %d\n" % number for number in range(30)]
    for number, line in enumerate(lines):
        (busy if number % 10 else idle).append("tenants", line)
    assert b"".join(reversed(list(busy.blocks("tenants")))) == b"".join(lines)
    for shelf in (busy, idle):
        shelf.sync("tenants")
    assert synced == {path.stat().st_ino for path in tmp_path.iterdir()}
