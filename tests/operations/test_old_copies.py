"""An operator who has the wrong copy of something loses nothing by it."""

import shutil

import pytest

from skerry.operator.install.register import Register
from tests.lab.waiting import PATIENCE_S, eventually
from tests.operations.desk import free_address

pytestmark = pytest.mark.slow
SITE, REGION = "site-002", "region-01"


def test_an_old_operators_directory_cannot_undo_a_revocation(desk, tmp_path):
    old = shutil.copytree(desk.folder.fleet, tmp_path / "old")
    file = desk.run("group", "backup", REGION, "--to", tmp_path / "backups")["files"][REGION]
    desk.run("revoke", f"{SITE}/node-2", "--yes")
    restore = ("group", "restore", REGION, file, "--yes", "--discard-current")
    for command in (restore, ("rotate", "token-keys"), ("revoke", f"{SITE}/node-3", "--yes")):
        refusal = desk.refusal(*command, "--fleet", old)
        assert "is an old copy" in refusal and f"changes to {SITE}." in refusal
    desk.run(*restore)
    desk.run("revoke", f"{SITE}/node-2", "--yes", "--fleet", old, "--even-if-old")


def test_an_old_directory_neither_enrols_nor_publishes(desk, tmp_path):
    # As when the copy is made before the regions have heard of an enrolment.
    with Register(desk.folder.fleet) as register:
        register.put_group(register.group(SITE))
    old, log = shutil.copytree(desk.folder.fleet, tmp_path / "old"), tmp_path / "serve.log"
    desk.run("revoke", f"{SITE}/node-2", "--yes")
    for command in (("fleet", "publish"), ("group", "refresh")):
        assert "is an old copy" in desk.refusal(*command, "--fleet", old)
    assert desk.spawn("fleet", "serve", "--fleet", old, log=log).wait(PATIENCE_S) == 1
    assert "is an old copy" in log.read_text() and "listening" not in log.read_text()
    assert desk.attempt("fleet", "publish", "--fleet", old, "--even-if-old").returncode == 0


def test_what_an_old_directory_enrolled_while_the_fleet_was_down_is_not_published(desk, tmp_path):
    old, log = shutil.copytree(desk.folder.fleet, tmp_path / "old"), tmp_path / "serve.log"
    desk.run("revoke", f"{SITE}/node-2", "--yes")
    nodes = [row["name"] for row in desk.run("fleet", "list") if row["role"] != "agent"]
    desk.lab.pause(*nodes)
    service = desk.spawn("fleet", "serve", "--fleet", old, log=log)
    eventually(lambda: "listening" in log.read_text())
    (token,) = desk.run("fleet", "token", f"{SITE}/agent", "--fleet", old).values()
    assert desk.attempt("enrol", tmp_path / "host", stdin=token).returncode == 0
    desk.lab.resume(*nodes)
    assert service.wait(PATIENCE_S) == 1
    assert "is an old copy" in log.read_text()
    # The latest directory would be refused, had the fleet taken anything from the other.
    desk.publish()


def test_a_survivor_that_is_behind_the_latest_backup_is_not_salvaged(desk, tmp_path):
    nodes = [f"{SITE}/node-{n}" for n in (1, 2, 3)]
    tenant, backups = desk.fleet.new_tenant("careful"), tmp_path / "backups"
    desk.lab.kill(nodes[2])
    eventually(lambda: tenant.launch(nodes[0]).status == 202)
    file = desk.run("group", "backup", SITE, "--to", backups)["files"][SITE]
    desk.lab.kill(*nodes[:2])
    desk.lab.start(nodes[2])
    salvage = ("group", "backup", "--from", nodes[2], "--to", backups)
    eventually(lambda: f"holds less than {file}" in desk.refusal(*salvage))
    assert [str(path) for path in backups.iterdir()] == [file]


def test_an_old_directory_founds_no_group_again_while_the_fleet_is_down(desk, tmp_path):
    rows = [f"late,{REGION},node,node-{n},{free_address()},http://{free_address()}" for n in "123"]
    (inventory := tmp_path / "late.csv").write_text(
        "\n".join(["site,region,kind,name,address,api", *rows])
    )
    assert desk.attempt("fleet", "import", inventory).returncode == 0
    old = shutil.copytree(desk.folder.fleet, tmp_path / "old")
    desk.enrol("late/node-1")
    desk.publish()
    desk.lab.kill(REGION, *(f"site-00{number}" for number in (1, 2, 3)))
    log = tmp_path / "serve.log"
    desk.spawn("fleet", "serve", "--fleet", old, log=log)
    eventually(lambda: "listening" in log.read_text())
    (token,) = desk.run("fleet", "token", "late/node-1", "--fleet", old).values()
    refused = desk.attempt("enrol", tmp_path / "twin", stdin=token)
    assert refused.returncode != 0 and "may have been founded" in refused.stderr
