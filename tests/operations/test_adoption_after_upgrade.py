"""Hosts get the records of the servers that the last release made, for a restore to adopt."""

import pytest

from tests.lab.waiting import eventually

SITE = "site-001"

pytestmark = pytest.mark.slow


def test_a_backup_of_the_last_release_gets_back_what_that_release_did_since(
    make_old_desk, tmp_path
):
    desk = make_old_desk(sites=1, hosts=2)
    tenant = desk.fleet.new_tenant("early", cores=4)
    older = tenant.boot(SITE)
    file = desk.run("group", "backup", SITE, "--to", tmp_path / "backups")["files"][SITE]
    newer = tenant.boot(SITE)
    tenant.resize(SITE, older, "c2")
    path = f"/compute/v2.1/servers/{older}"
    tenant.at(SITE).send("PUT", path, {"server": {"name": "renamed"}}).expect(200)
    desk.install_present()
    desk.run("restart")

    desk.run("group", "restore", SITE, file, "--yes", "--discard-current")
    eventually(lambda: tenant.launch(SITE).status == 202)
    assert eventually(lambda: tenant.launch(SITE).expect(202, 403)).status == 403
    assert tenant.show(SITE, newer).expect(200).json["server"]["status"] == "ACTIVE"
    shown = tenant.show(SITE, older).expect(200).json["server"]
    assert (shown["status"], shown["name"]) == ("ACTIVE", "renamed")
