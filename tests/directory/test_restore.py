"""A region goes back to an old backup, while other groups hold what it did since."""

from functools import partial

import pytest

from simulation.fleet.client import COMPUTE
from skerry.directory import log
from skerry.directory.placement import home_of
from skerry.models.directory import Project
from skerry.store import restore_replica, restored_revision
from skerry.store.operations import download_backup
from tests.quota.test_repair import give_up_sites

REGION = "region-01"
PROJECTS = "/identity/v3/projects"


@pytest.fixture(autouse=True)
def small_batches(monkeypatch):
    monkeypatch.setattr(log, "MAX_BATCH_ENTRIES", 3)


def names_homed_there(fleet, count):
    topology = fleet.operator.program.topology
    return [n for n in map("p{}".format, range(40)) if home_of(topology, n).name == REGION][:count]


def create(fleet, name):
    return fleet.admin.post(PROJECTS, {"project": {"name": name}})


def back_up_then_change_then_restore(fleet, after_backup=lambda: None):
    """One project is deleted after the backup, and one is made. Returns their names."""
    deleted, made = names_homed_there(fleet, 2)
    deleted_id = create(fleet, deleted).json["project"]["id"]
    operator = fleet.operator
    backup = operator.run(download_backup(operator.runtime, operator.program.rpc, REGION))
    after_backup()
    fleet.admin.delete(f"{PROJECTS}/{deleted_id}").expect(204)
    create(fleet, made).expect(201)
    fleet.world.run_for(5)

    nodes = fleet.nodes(REGION)
    voters = [node.name for node in nodes]
    revision = restored_revision(backup, fleet.operator.runtime.clock.wall())
    for node in nodes:
        node.kill()
        node.drive.wipe()
        main, node.main = node.main, None
        node.start()
        founding = node.disk, node.boot_memory, REGION, voters, node.runtime
        node.run(restore_replica(*founding, backup, revision))
        node.kill()
        node.main = main
    for node in nodes:
        node.start()
    return deleted, made


def everywhere(fleet):
    copies = (fleet.leader(group).program.homes.local.query(Project) for group in fleet.groups)
    (names,) = {frozenset(project.name for project in copy) for copy in copies}
    return names - {"admin", "demo"}


def test_it_takes_its_later_changes_back_from_another_region_before_it_decides(wide):
    deleted, made = back_up_then_change_then_restore(wide)
    wide.cut(*wide.sites[4:])
    wide.world.run_for(40)
    create(wide, made).expect(503)
    wide.heal()
    wide.world.run_for(15)

    assert everywhere(wide) == {made}
    create(wide, made).expect(409)
    create(wide, deleted).expect(201)
    wide.tenant.at("site-008").get(f"{COMPUTE}/flavors").expect(200)


def test_with_no_other_region_every_site_that_is_given_up_goes_back_with_it(fleet):
    give_up_sites(fleet)
    deleted, made = back_up_then_change_then_restore(fleet)
    fleet.world.run_for(15)

    assert everywhere(fleet) == {deleted}
    create(fleet, deleted).expect(409)
    create(fleet, made).expect(201)
    fleet.tenant.get(f"{COMPUTE}/flavors").expect(200)


def test_sites_go_back_with_it_although_its_clock_was_ahead_when_they_last_heard(fleet):
    def set_clocks(skew_s):
        for node in fleet.nodes(REGION):
            node.wall_skew_s = skew_s

    give_up_sites(fleet)
    deleted, _ = back_up_then_change_then_restore(fleet, after_backup=partial(set_clocks, 3600))
    set_clocks(0)
    fleet.world.run_for(15)

    assert everywhere(fleet) == {deleted}
    fleet.tenant.launch().expect(202)


def test_a_copy_that_is_catching_up_never_drops_a_record_that_changed_after_the_restore(
    wide, monkeypatch
):
    tenant, site = wide.new_tenant(names_homed_there(wide, 3)[2]), "site-008"
    wide.world.run_for(6)
    wide.cut(site)
    back_up_then_change_then_restore(wide)
    wide.world.run_for(40)
    change = {"project": {"description": "now later in the log than the order to drop old records"}}
    wide.admin.request("PATCH", f"{PROJECTS}/{tenant.project_id}", change).expect(200)
    monkeypatch.setattr(log, "MAX_BATCH_ENTRIES", 1)
    leader, changes = wide.leader(site), []
    leader.call(leader.program.homes.watch, Project, changes.extend)
    wide.heal()
    wide.world.run_for(60)

    own = [c.after for c in changes if (c.before or c.after).id == tenant.project_id]
    assert own and None not in own
    assert len(everywhere(wide)) == 2
