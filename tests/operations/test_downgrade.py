"""The last release drops the fields that it does not know, so it must refuse this one's data."""

import os
import subprocess

import pytest

from tests.lab.waiting import eventually
from tests.operations.desk import SKERRY

pytestmark = pytest.mark.slow

SITE = "site-001"


def refusal_by(built_release, *words):
    environment = os.environ | {"PYTHONPATH": str(built_release)}
    done = subprocess.run(
        [*SKERRY, *words], env=environment, capture_output=True, text=True, timeout=15
    )
    assert done.returncode
    return " ".join(done.stderr.split())


def assert_node_refuses(built_release, desk, name):
    def stored():
        paths = desk.folder.config(name).parent.rglob("log-*")
        return {path: path.read_bytes() for path in paths}

    before = stored()
    assert "has format 9" in refusal_by(built_release, "node", "run", desk.folder.config(name))
    assert before and stored() == before


def test_it_opens_no_node_or_backup_nor_a_register_with_hubs(make_desk, built_release, tmp_path):
    desk = make_desk(sites=1, hosts=1)
    fleet, node, agent = desk.folder.fleet, f"{SITE}/node-1", f"{SITE}/agent"
    desk.fleet.new_tenant("web").boot(node)
    desk.attempt("group", "backup", SITE, "--to", tmp_path / "backups")
    (backup,) = (tmp_path / "backups").iterdir()
    restore = "group", "restore", SITE, backup, "--discard-current", "--yes", "--fleet", fleet
    assert "has format 9" in refusal_by(built_release, *restore)

    desk.lab.kill(node, agent)
    assert_node_refuses(built_release, desk, node)
    log = tmp_path / "agent.log"
    desk.spawn("agent", "run", desk.folder.config(agent), log=log, PYTHONPATH=str(built_release))
    eventually(lambda: "has run a later release" in log.read_text())

    (inventory := tmp_path / "hub.csv").write_text(
        f"site,region,parent,kind,name,address\nalta,region-01,{SITE},node,node-1,203.0.113.21\n"
    )
    desk.attempt("fleet", "import", inventory)
    assert "has format 2" in refusal_by(built_release, "fleet", "list", "--fleet", fleet)


def test_it_opens_no_log_of_its_own_once_the_upgrade_has_ended(make_old_desk, built_release):
    desk = make_old_desk(sites=1, hosts=1)
    desk.install_present()
    desk.run("restart")
    names = [f"{SITE}/node-{number}" for number in (1, 2, 3)]
    desk.fleet.new_tenant("web").boot(names[0])
    desk.lab.kill(*names)
    for name in names:
        assert_node_refuses(built_release, desk, name)
