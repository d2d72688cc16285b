"""An operator who has the wrong copy of something loses nothing by it."""

import shutil

import pytest

from tests.lab.waiting import eventually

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
