"""Each repair on real processes, while clients are recorded and their history is checked."""

import json
import shutil
from pathlib import Path

import pytest

import skerry
from skerry.lab.client import SERVERS
from skerry.operator.install.register import Register
from skerry.operator.repair.backup_files import decrypt
from skerry.store.snapshot import read_snapshot
from tests.lab.waiting import eventually
from tests.operations.datagrams import every_site_takes_datagrams
from tests.operations.desk import free_address

pytestmark = pytest.mark.slow
SITE, REGION = "site-002", "region-01"


def test_dead_replicas_of_a_site_and_a_region_are_replaced(desk):
    def repair():
        for group in (SITE, REGION):
            dead = desk.fleet.leader(group)
            desk.lab.kill(dead)
            desk.run("group", "replace", dead, "--yes")
            desk.enrol(dead)
            desk.lab.start(dead, rebooted=True)
            desk.publish()
            desk.until_well(group)
            assert desk.run("group", "hand-over", group, "--to", dead)["leader"] == dead

    desk.under_load(repair)


def test_three_replicas_become_five_and_then_three_again(desk):
    added = [f"{SITE}/node-4", f"{SITE}/node-5"]

    def repair():
        for name in added:
            api = f"http://{free_address()}"
            desk.run("group", "add", name, "--address", free_address(), "--api", api)
            assert "has not enrolled" in desk.refusal("group", "promote", name)
            desk.spawn("node", "run", desk.enrol(name), log=desk.folder.log(name))
            voters = desk.run("group", "promote", name)["voters"]
        assert len(voters) == 5
        desk.publish()
        desk.run("group", "hand-over", SITE, "--to", added[0])
        old = [f"{SITE}/node-1", f"{SITE}/node-2"]
        desk.lab.kill(*old)
        # The agent enrolled before this leader existed.
        assert f"{SITE}/agent" in desk.run("rotate", "certificates", SITE, status=1)["renewed"]
        desk.lab.start(*old)
        desk.until_well(SITE)
        for name in added:
            voters = desk.run("group", "remove", name, "--yes")["voters"]
        assert len(voters) == 3
        assert "fewer than 3" in desk.refusal("group", "remove", old[0], "--yes")

    desk.under_load(repair)


def test_a_site_that_lost_power_a_replica_and_its_witness_serves_once_vouched_for(desk):
    *survivors, dead = nodes = [f"{SITE}/node-{number}" for number in (1, 2, 3)]

    def repair():
        desk.lab.kill(*nodes, f"{SITE}/agent")
        desk.lab.start(survivors[0], rebooted=True)
        assert "needs a majority" in desk.refusal("group", "vouch", SITE, "--yes")
        desk.lab.start(survivors[1], rebooted=True)
        assert "skerry group vouch" in desk.refusal("group", "status", SITE)
        assert desk.run("group", "vouch", SITE, "--yes")["vouched"] == survivors
        desk.lab.start(dead, f"{SITE}/agent", rebooted=True)
        desk.until_well(SITE)

    desk.under_load(repair)


def test_hosts_are_drained_and_evacuated(desk):
    planned, dead = f"{SITE}-host-01", f"{SITE}-host-02"

    def moved_by(*words):
        """A server that its tenant is changing just then stays, so the status may be 1."""
        done = desk.attempt("host", *words, "--json")
        assert done.stdout, done.stderr
        return json.loads(done.stdout)["moved"]

    def repair():
        # The load fills each site now and then, and nothing can move meanwhile.
        eventually(lambda: moved_by("drain", planned))
        assert desk.run("host", "enable", planned)[0]["state"] == "up"
        assert "fence" in desk.refusal("host", "evacuate", dead, "--yes").lower()
        desk.run("host", "fence", dead, "--yes", "--give-up-disks")
        eventually(lambda: moved_by("evacuate", dead, "--yes"))
        desk.run("host", "unfence", dead)

    desk.under_load(repair, admin_moves=True, fullness=0.4)


def test_a_region_is_restored_from_an_old_backup(make_desk, tmp_path):
    desk = make_desk(sites=4, regions=2)

    def repair():
        files = desk.run("group", "backup", "--to", tmp_path / "backups")["files"]
        assert len(files) == 6
        assert "is serving" in desk.refusal("group", "restore", REGION, files[REGION], "--yes")
        assert "backup of site-002" in desk.refusal(
            "group", "restore", REGION, files[SITE], "--yes"
        )
        desk.run("group", "restore", REGION, files[REGION], "--yes", "--discard-current")

    # What a restore does to a changed limit is checked exactly in tests/quota/test_repair.py.
    desk.under_load(repair, lowers_limits=False)


def test_a_site_that_lost_two_disks_is_restored_from_the_third(desk, tmp_path):
    def repair():
        survivor = desk.fleet.leader(SITE)
        lost = [name for n in (1, 2, 3) if (name := f"{SITE}/node-{n}") != survivor]
        desk.lab.kill(*lost)
        file = desk.run("group", "backup", "--from", survivor, "--to", tmp_path)["files"][SITE]
        restore = ("group", "restore", SITE, file, "--yes", "--discard-current")
        assert "needs every replica running" in desk.refusal(*restore)
        desk.lab.kill(survivor)
        for name in (survivor, *lost):
            shutil.rmtree(desk.folder.data_dir(name))
        desk.lab.start(survivor, *lost, rebooted=True)
        desk.run("group", "restore", SITE, file, "--yes")

    desk.under_load(repair)


def test_every_key_is_rotated_with_no_restart_and_no_failed_call(desk):
    before = desk.run("rotate", "status")

    def rotate():
        assert len(desk.run("rotate", "certificates")["renewed"]) == len(before)
        desk.run("rotate", "token-keys")
        desk.run("rotate", "authority")

    counts = desk.under_load(rotate)
    assert not [kind for kind in counts if kind.startswith("calls")], counts
    after = desk.run("rotate", "status")
    assert len({row["authority"] for row in after}) == 1
    assert after[0]["authority"] != before[0]["authority"]
    for row in after:
        assert desk.folder.log(row["name"]).read_text().count('"started"') == 1
    eventually(lambda: every_site_takes_datagrams(desk))


def test_every_process_is_restarted_in_turn(desk):
    names = [process.name for process in desk.lab.processes() if process.role != "relay"]

    def restart():
        assert sorted(desk.run("restart")["restarted"]) == sorted(names)

    counts = desk.under_load(restart)
    failed = {kind for kind in counts if kind.startswith("calls") and counts[kind]}
    assert failed <= {"calls that found no listener"}, counts
    for name in names:
        assert desk.folder.log(name).read_text().count('"started"') == 2


def later_version(directory):
    """A copy of Skerry whose servers have one more field."""
    package = shutil.copytree(Path(skerry.__file__).parent, directory / "skerry")
    models = package / "models" / "servers.py"
    text = models.read_text()
    at = text.index("\n    @property", text.index("class Server(Record"))
    field = '    colour: str = msgspec.field(default_factory=lambda: "from a later version")\n'
    models.write_text(text[:at] + field + text[at:])
    return str(directory)


def test_a_later_version_leads_and_hands_back_and_its_new_field_survives(desk, tmp_path):
    upgraded, old = f"{SITE}/node-2", f"{SITE}/node-1"
    tenant = desk.fleet.new_tenant("straddler")

    def upgrade():
        desk.lab.kill(upgraded)
        config, log = desk.folder.config(upgraded), desk.folder.log(upgraded)
        process = desk.spawn("node", "run", config, log=log, PYTHONPATH=later_version(tmp_path))
        desk.until_well(SITE)
        desk.run("group", "hand-over", SITE, "--to", upgraded)
        # The load fills each site now and then.
        made = eventually(lambda: (reply := tenant.launch(old)).status != 409 and reply)
        server = made.expect(202).json["server"]["id"]
        tenant.wait_for(old, server, "ACTIVE")
        desk.run("group", "hand-over", SITE, "--to", old)
        renaming = {"server": {"name": "renamed by the old version"}}
        tenant.at(old).send("PUT", f"{SERVERS}/{server}", renaming).expect(200)
        file = desk.run("group", "backup", SITE, "--to", tmp_path / "backups")["files"][SITE]
        with Register(desk.folder.fleet) as register:
            rows = read_snapshot(decrypt(register, Path(file).read_bytes())).values.values()
        assert [b"from a later version" in row for row in rows if b"renamed by" in row] == [True]
        tenant.delete(old, server)
        assert process.poll() is None

    desk.under_load(upgrade)
    assert [process.name for process in desk.lab.processes() if not process.pid] == [upgraded]
