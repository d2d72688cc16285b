import shutil

import pytest

from skerry.mapper.ages import some_of
from tests.lab.waiting import eventually
from tests.operations.desk import free_address

pytestmark = pytest.mark.slow

SITE = "site-001"


def test_a_replica_left_out_of_an_accepted_loss_agrees_with_the_others(desk):
    fleet, nodes = desk.fleet, [f"{SITE}/node-{number}" for number in (1, 2, 3)]
    tenant = fleet.new_tenant("shop")
    behind = fleet.leader(SITE)
    kept = tenant.boot(behind)
    desk.lab.kill(behind)
    absent, emptied = (name for name in nodes if name != behind)
    lost = tenant.boot(absent)
    desk.lab.kill(absent, emptied)
    shutil.rmtree(desk.folder.data_dir(emptied))
    desk.lab.start(behind, emptied, rebooted=True)
    assert "--accept-loss" in desk.refusal("group", "vouch", SITE, "--yes")
    desk.run("group", "vouch", SITE, "--accept-loss", "--yes")
    # As after a restore, it first waits to hear which guests its hosts run.
    later = eventually(lambda: tenant.boot(behind))

    desk.lab.start(absent)
    desk.until_well(SITE)
    # The lost launch's guest runs, so its server is adopted.
    for name in nodes:
        assert [tenant.show(name, id_).status for id_ in (kept, lost, later)] == [200, 200, 200]


def test_no_loss_is_accepted_while_most_members_are_silent(desk):
    for number in (4, 5):
        addresses = "--address", free_address(), "--api", f"http://{free_address()}"
        desk.run("group", "add", f"{SITE}/node-{number}", *addresses)
    nodes = [f"{SITE}/node-{number}" for number in (1, 2, 3)]
    desk.lab.kill(*nodes)
    shutil.rmtree(desk.folder.data_dir(nodes[0]))
    desk.lab.start(*nodes[:2], rebooted=True)
    refusal = desk.refusal("group", "vouch", SITE, "--accept-loss", "--yes")
    assert "a majority by themselves" in refusal


def test_a_region_that_is_vouched_for_says_whom_it_awaits(make_desk):
    desk, region = make_desk(sites=4, hosts=1), "region-01"
    nodes = [f"{region}/node-{number}" for number in (1, 2, 3)]
    housing = {node["site"] for node in desk.lab.cluster["regions"][0]["nodes"]}
    (outsider,) = {site["name"] for site in desk.lab.cluster["sites"]} - housing
    # It can do without one of its trustees, but not without two.
    silent = sorted([outsider, max(housing)])
    absent = [f"{site}/node-{number}" for site in silent for number in (1, 2, 3)]
    desk.lab.kill(*nodes, *absent)
    desk.lab.start(*nodes[:2], rebooted=True)
    refusal = desk.refusal("group", "vouch", region, "--yes", "--wait", 20)
    assert f"no answer from {some_of(silent)}" in refusal

    def status():
        return desk.attempt("group", "status", region).stdout

    eventually(lambda: f"To recover its deposits, it waits for {some_of(silent)}." in status())
    desk.lab.start(*absent)
    eventually(lambda: "To recover" not in status())
    eventually(lambda: desk.fleet.new_tenant("since"))
