"""The last release restored a region without a site, and has yet to take that site's changes."""

import os
import shutil
import subprocess

import pytest

from skerry.node.config import NodeConfig, load_config
from tests.lab.waiting import eventually
from tests.operations.desk import SKERRY
from tests.operations.test_going_back import HOUSING, PROJECTS, REGION


@pytest.mark.slow
def test_the_upgrade_waits_until_the_last_release_has_taken_the_change_back(
    make_old_desk, built_release, tmp_path
):
    desk = make_old_desk(sites=3, hosts=1)
    lab, fleet = desk.lab, desk.fleet
    region, own, *rest = (
        [f"{group}/node-{node}" for node in (1, 2, 3)] for group in (REGION, *HOUSING)
    )
    others = [name for names in rest for name in names]
    there, admin = (fleet.admin.at(fleet.api(site)) for site in HOUSING[:2])

    def make(client, name):
        made = client.send("POST", PROJECTS, {"project": {"name": name}}).expect(201)
        return f"{PROJECTS}/{made.json['project']['id']}"

    def run_old(*words):
        names = {"PYTHONPATH": str(built_release), "SKERRY_FLEET": str(desk.folder.fleet)}
        subprocess.run([*SKERRY, *words], env=os.environ | names, check=True)

    run_old("group", "backup", REGION, "--to", tmp_path / "backups")
    lab.kill(*others)
    lost = make(there, "lost")
    lab.kill(*own, *region)
    for name in region:
        shutil.rmtree(load_config(desk.folder.config(name), NodeConfig).data_dir)
    lab.start(*others, *region)
    run_old("group", "restore", REGION, *(tmp_path / "backups").glob("*.backup"), "--yes")

    assert f"take-back {REGION}" in desk.refusal("restart")
    lab.start(*own)
    eventually(lambda: admin.get(lost).status == 200)
    desk.install_present()
    eventually(lambda: desk.attempt("restart", HOUSING[1]).returncode == 0)
    # Its region and the other sites that must copy this still run the last release.
    there.get(make(admin, "since")).expect(200)
    admin.get(lost).expect(200)
