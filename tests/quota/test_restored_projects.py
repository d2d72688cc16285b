"""Projects that are made, changed or deleted between a region's backup and its restore."""

import asyncio
from functools import partial

import pytest

from skerry.directory import log, project_region
from skerry.models.directory import Project
from skerry.models.quota import Rights
from skerry.monitoring.doctor import diagnose
from tests.compute.test_bad_disks import accept_loss
from tests.quota.probes import FAR, NEAR, SETTLE_S, fill, ledger_of, remove, settle_at, usage
from tests.quota.test_repair import back_up, give_up_sites, restore
from tests.recovery.lost_deposits import deposits, only_if_lost  # noqa: F401

pytestmark = pytest.mark.usefixtures("deposits")

REGION = "region-01"
ONE, TWO = "site-002", "site-004"


def by_restore(fleet, region):
    """Returns what takes the region back to this moment."""
    return partial(restore, fleet, region, back_up(fleet, region))


def by_accepted_loss(fleet, region):
    fleet.world.run_for(1)
    behind, *others = *fleet.followers(region), fleet.leader(region)
    behind.kill()

    def accept():
        for node in others:
            node.kill()
        accept_loss(fleet, behind, others[0])
        fleet.world.run_for(6)
        assert fleet.leader(region).program.homes.local.restored_at

    return accept


either_way = pytest.mark.parametrize("prepare", [by_restore, by_accepted_loss])


def tenant_homed_in(fleet, region, name, **limits):
    topology = fleet.operator.program.topology
    names = (f"{name}-{n}" for n in range(100))
    name = next(name for name in names if project_region(topology, name) == region)
    tenant = fleet.new_tenant(name, **limits)
    assert ledger_of(tenant) == region
    return tenant


def keep_launching(tenant, site):
    """A client that retries every 20 ms. Returns its replies so far, and how to stop it."""
    world, replies, is_running = tenant.fleet.world, [], [True]

    def launch():
        if is_running:
            pending = tenant.at(site).begin_launch(1, site)
            pending.then(lambda _: replies.append(pending.result().status))
            world.after(0.02, launch)

    launch()
    return replies, is_running.clear


def holds_row(fleet, site, kind, project_id):
    return fleet.leader(site).program.homes.local.get(kind, project_id) is not None


@either_way
def test_a_project_made_since_the_backup_keeps_its_limit_and_its_use(fleet, prepare):
    go_back = prepare(fleet, REGION)
    tenant = tenant_homed_in(fleet, REGION, "young", cores=4)
    servers = fill(tenant, NEAR)
    assert len(servers) == 4
    fleet.world.run_for(SETTLE_S)
    go_back()
    fleet.world.run_for(SETTLE_S)
    assert fill(tenant, FAR) == []
    remove(tenant, servers[:1])
    assert len(fill(tenant, FAR)) == 1


@either_way
@only_if_lost
def test_a_project_made_since_the_backup_gets_no_rights_while_a_holder_is_cut(fleet, prepare):
    go_back = prepare(fleet, REGION)
    tenant = tenant_homed_in(fleet, REGION, "young", cores=4)
    assert len(fill(tenant, NEAR)) == 4
    fleet.world.run_for(SETTLE_S)
    fleet.cut(NEAR)
    go_back()
    fleet.admin.set_limits(tenant.project_id, cores=4).expect(504)
    assert NEAR in tenant.at(FAR).launch(1, FAR).expect(503).body.decode()


def test_a_project_made_after_the_restore_waits_for_no_site(fleet):
    by_restore(fleet, REGION)()
    fleet.cut(NEAR)
    assert len(fill(tenant_homed_in(fleet, REGION, "new", cores=4), FAR)) == 4


@only_if_lost
def test_a_ledger_decides_nothing_until_its_limit_has_been_taken_back(fleet):
    tenant = tenant_homed_in(fleet, REGION, "raised", cores=2)
    go_back = by_restore(fleet, REGION)
    fleet.admin.set_limits(tenant.project_id, cores=4).expect(200)
    fleet.world.run_for(1)
    for node in fleet.nodes("region-02"):
        node.kill()
    go_back()
    tenant.at(NEAR).launch(4, NEAR).expect(503)
    fleet.admin.set_limits(tenant.project_id, cores=1).expect(503)
    assert log.is_restoring(fleet.leader(REGION).program.homes.local)
    for node in fleet.nodes("region-02"):
        node.start()
    fleet.world.run_for(10)
    assert len(fill(tenant, NEAR)) == 4


@only_if_lost
def test_the_doctor_names_a_limit_that_a_restored_region_has_yet_to_enforce(fleet):
    tenant = tenant_homed_in(fleet, REGION, "web", cores=2)
    go_back = by_restore(fleet, REGION)
    for node in fleet.nodes("region-02"):
        node.kill()
    go_back()
    assert log.is_restoring(fleet.leader(REGION).program.homes.local)
    found = fleet.operator.run(diagnose(fleet.operator.program, [fleet.groups[REGION]])).troubles
    assert ("pending_limit", tenant.project_id) in [(each.kind, each.subject) for each in found]


@pytest.fixture
def lone_region(make_fleet):
    """No other group is asked to give back a change, so going back undoes a deletion."""
    give_up_sites(fleet := make_fleet(sites=5, regions=1, replicas=1, index_nodes=1))
    return fleet


@either_way
@pytest.mark.parametrize("retries_at", [ONE, "site-005"])
def test_a_deletion_that_is_undone_makes_no_rights(lone_region, prepare, retries_at):
    fleet = lone_region
    tenant = fleet.new_tenant("revived", cores=6)
    remove(tenant, fill(tenant, ONE))
    servers = fill(tenant, TWO)
    go_back = prepare(fleet, REGION)
    fleet.admin.delete(f"/identity/v3/projects/{tenant.project_id}").expect(204)
    fleet.world.run_for(SETTLE_S)
    assert not holds_row(fleet, ONE, Rights, tenant.project_id)
    replies, stop = keep_launching(tenant, retries_at)
    go_back()
    stop()
    fleet.world.run_for(10)
    assert replies[0] == 401 and replies[-1] == 403 and 202 not in replies
    remove(tenant, servers)
    assert len(fill(tenant, ONE)) == 6


def test_a_site_that_dropped_a_project_is_not_paid_its_old_totals_again(lone_region):
    fleet = lone_region
    tenant = fleet.new_tenant("revived", cores=6)
    settle_at(tenant, TWO, servers=1)
    for _ in range(2):
        remove(tenant, fill(tenant, ONE))
        remove(tenant, fill(tenant, TWO))
    go_back = by_restore(fleet, REGION)
    fleet.admin.delete(f"/identity/v3/projects/{tenant.project_id}").expect(204)
    fleet.world.run_for(SETTLE_S)
    assert [holds_row(fleet, site, Rights, tenant.project_id) for site in (ONE, TWO)] == [0, 1]
    replies, stop = keep_launching(tenant, ONE)
    go_back()
    stop()
    fleet.world.run_for(10)
    assert replies.count(202) == 5


def test_a_launch_that_outruns_its_projects_record_fetches_it(fleet, monkeypatch):
    copy = fleet.leader(FAR).program.tokens.copy
    store = copy.store

    async def store_only_what_was_asked_for(batches):
        await (store(batches) if copy._next_round else asyncio.sleep(1))

    monkeypatch.setattr(copy, "store", store_only_what_was_asked_for)
    tenant = fleet.new_tenant("eager")
    assert not holds_row(fleet, FAR, Project, tenant.project_id)
    tenant.launch(1, FAR).expect(202)


@only_if_lost
def test_a_limit_that_was_lowered_since_the_backup_binds_while_the_recount_waits(fleet):
    tenant = tenant_homed_in(fleet, REGION, "lowered", cores=8)
    servers = fill(tenant, NEAR)
    go_back = by_restore(fleet, REGION)
    fleet.admin.set_limits(tenant.project_id, cores=4).expect(200)
    fleet.world.run_for(SETTLE_S)
    fleet.cut(FAR)
    go_back()
    assert usage(tenant).limits.is_pending
    remove(tenant, servers[:2])
    tenant.at(NEAR).launch(1, NEAR).expect(403)
    fleet.heal()
    remove(tenant, servers[2:6])
    assert len(fill(tenant, NEAR)) == 2


@only_if_lost
def test_a_pending_limit_that_a_restore_loses_gets_no_200(lone_region):
    fleet = lone_region
    tenant = fleet.new_tenant("lost", cores=8)
    settle_at(tenant, TWO)
    backup = back_up(fleet, REGION)
    fleet.cut(TWO)
    lowering = fleet.admin.begin_set_limits(tenant.project_id, cores=3)
    fleet.world.run_for(0.5)
    assert not lowering.done
    fleet.world.after(0.1, fleet.heal)
    restore(fleet, REGION, backup)
    assert "was restored" in lowering.result().expect(504).body.decode()
