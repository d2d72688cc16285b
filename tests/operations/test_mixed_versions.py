"""What is not safe beside an older release is refused, and changes nothing."""

import pytest
from msgspec.structs import replace

from simulation.fleet.desk import Desk
from skerry.directory.taking_back import Word
from skerry.net.topology import Group
from skerry.node.version import OLDEST_BESIDE, is_older
from skerry.operator.repair import backups, emptying, versions
from skerry.operator.repair.restarts import RollingRestart
from skerry.runtime.errors import Conflict, Unavailable
from tests.lab.waiting import eventually
from tests.operations import last_release
from tests.operations.simulated import either_way

REGION, SITE = "region-01", "site-001"


@pytest.fixture
def runs(monkeypatch):
    """The version that a simulated node reports, by its name."""
    versions, obey = {}, Desk._obey

    async def report(desk, node, *order):
        found = await obey(desk, node, *order)
        return replace(found, version=versions.get(node.name, found.version))

    monkeypatch.setattr(Desk, "_obey", report)
    return versions


def test_the_oldest_release_that_may_run_beside_this_one_is_the_one_that_is_tested():
    assert OLDEST_BESIDE == last_release.VERSION
    assert is_older("0.9.0", "0.10.0") and not is_older("0.8.0.dev1", "0.8.0")


@either_way
def test_a_region_goes_back_only_once_every_node_is_upgraded(runs, make_office, prepare):
    office = make_office()
    repair = prepare(office, REGION)()
    runs["site-002/node-2"] = "0.8.0"
    with pytest.raises(Conflict, match=r"0\.8\.0 at site-002/node-2\. Nothing was changed"):
        office.run(repair)
    assert office.fleet.current_leader(REGION) is None
    office.run(repair, word=Word(given_up=("site-002",)))


def test_a_site_goes_back_beside_the_last_release_but_not_on_it(runs, make_office):
    office = make_office()
    file = office.back_up(SITE)
    for node, version in ((f"{SITE}/node-1", "0.8.0"), (f"{REGION}/node-1", "0.7.0")):
        runs.clear()
        runs[node] = version
        with pytest.raises(Conflict, match=f"{version} at {node}"):
            office.run(backups.restore, SITE, file, even_if_serving=True)
    runs[f"{REGION}/node-1"] = "0.8.0"
    office.run(backups.restore, SITE, file, even_if_serving=True)


def test_an_import_splits_the_index_only_once_every_node_is_upgraded(runs, make_office):
    office, plain = make_office(), Group("new", "region", 9, "new", ())
    splitting = [replace(plain, index_parts=((REGION, 0),))]
    runs["site-002/node-2"] = "0.8.0"
    office.run(versions.require_ready_for_split, [plain])
    with pytest.raises(Conflict, match=r"0\.8\.0 at site-002/node-2"):
        office.run(versions.require_ready_for_split, splitting)
    office.stop("site-002")
    office.run(versions.require_ready_for_split, splitting)
    office.fleet[f"{REGION}/node-3"].kill()
    with pytest.raises(Unavailable, match=f"{REGION}/node-3 did not answer"):
        office.run(versions.require_ready_for_split, splitting)


def test_no_group_is_restarted_while_another_is_two_releases_behind(runs, make_office):
    office = make_office()
    runs[f"{REGION}/node-3"] = "0.7.0"
    with pytest.raises(Conflict, match=r"upgrade the whole fleet to 0\.8\.0"):
        office.run(lambda crew: RollingRestart(crew).run(crew.groups([SITE]), 1))


@pytest.mark.parametrize("empty", [emptying.drain, emptying.evacuate])
def test_no_host_is_emptied_at_a_site_that_could_not_say_how_that_ended(runs, make_office, empty):
    office = make_office()
    runs[f"{SITE}/node-2"] = "0.7.0"
    with pytest.raises(Conflict, match="Nothing was changed"):
        office.run(empty, (f"{SITE}-host-01",))


@pytest.mark.slow
def test_the_last_releases_backup_is_restored_once_the_fleet_is_upgraded(make_old_desk, tmp_path):
    desk = make_old_desk(sites=1, hosts=1)
    file = desk.run("group", "backup", REGION, "--to", tmp_path / "backups")["files"][REGION]
    tenant = desk.fleet.new_tenant("later", cores=1)
    restore = ("group", "restore", REGION, file, "--yes", "--discard-current")
    salvage = ("group", "backup", "--from", f"{REGION}/node-1", "--to", tmp_path / "backups")
    for command in (restore, salvage):
        assert f"{last_release.VERSION} at {REGION}/node-1" in desk.refusal(*command)
    desk.install_present()
    desk.run("restart")
    desk.run(*restore)
    eventually(lambda: tenant.launch(SITE).status == 202)
    assert eventually(lambda: tenant.launch(SITE).expect(202, 403)).status == 403
