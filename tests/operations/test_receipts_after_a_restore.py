"""A restore drops a group's log, but none of the receipts in it."""

import pytest

REGION = "region-01"
PATH = "/compute/v2.1/os-quota-class-sets/default"


@pytest.mark.slow
def test_a_region_keeps_the_receipt_of_a_change_from_just_before_its_restore(make_desk, tmp_path):
    desk = make_desk(sites=1, hosts=1)
    file = desk.run("group", "backup", REGION, "--to", tmp_path / "backups")["files"][REGION]
    desk.fleet.admin.send("PUT", PATH, {"quota_class_set": {"cores": 7}}).expect(200)
    desk.run("group", "restore", REGION, file, "--yes", "--discard-current")
    found = desk.run("audit", "--at", REGION, PATH)["entries"]
    assert [(entry["outcome"], entry["user"]) for entry in found] == [("receipt", "admin")]
