"""Retiring a site, and restoring a site or a region from an old backup."""

from functools import partial

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.fleet import PASSWORD
from skerry.directory.membership import Memberships
from skerry.directory.taking_back import Word, take_word
from skerry.mapper import replace
from skerry.models.quota import Account, Ledger, Pair, Rights
from skerry.models.size import Size
from skerry.quota.rights import Purse
from skerry.store import restore_replica, restored_revision
from skerry.store.operations import download_backup
from tests.quota.probes import (
    FAR,
    HUB,
    NEAR,
    SETTLE_S,
    fill,
    idle_cores,
    ledger_of,
    remove,
    settle_at,
    usage,
)
from tests.recovery.lost_deposits import deposits, lose_deposited_logs, only_if_lost  # noqa: F401


def retire(fleet, site):
    fleet.cut(site)
    fleet.world.run_for(6)
    memberships = Memberships(fleet.operator.program)
    fleet.operator.run(memberships.put(None, replace(fleet.groups[site], retired=True)))
    fleet.world.run_for(6)


def back_up(fleet, group):
    operator = fleet.operator
    return operator.run(download_backup(operator.runtime, operator.program.rpc, group))


def give_up_sites(fleet, is_log_lost=True):
    """As `--give-up-sites` would, whenever a region goes back in time.

    The directory goes back too only if no deposit has its log, as none from 0.8.0 does.
    """
    word = Word(given_up=tuple(fleet.sites))
    if is_log_lost:
        lose_deposited_logs(fleet)
    for node in (node for region in fleet.regions for node in fleet.nodes(region)):

        async def briefed(process, main=node.main):
            program = await main(process)
            program.homes.before_leading(lambda tx: take_word(tx, word))
            return program

        node.main = briefed


def restore(fleet, group, backup):
    nodes = fleet.nodes(group)
    names = [node.name for node in nodes]
    revision = restored_revision(backup, fleet.operator.runtime.clock.wall())
    for node in nodes:
        node.power_off()
        node.drive.wipe()
    for node in nodes:
        main = node.main

        async def restore_first(process, main=main):
            process.main = main
            disk, memory = process.disk, process.boot_memory
            await restore_replica(disk, memory, group, names, process.runtime, backup, revision)
            return await main(process)

        node.main = restore_first
        node.start()
    fleet.leader(group)
    fleet.world.run_for(6)


def test_retiring_a_site_frees_all_that_it_held(fleet):
    tenant = fleet.new_tenant("bereaved", cores=20)
    settle_at(tenant, NEAR, servers=3)
    retire(fleet, NEAR)
    assert len(fill(tenant, FAR)) == 20


def test_retiring_a_hub_frees_its_pool_but_not_what_other_sites_use_of_it(fleet):
    tenant = fleet.new_tenant("borrower", instances=60, cores=60)
    tenant = tenant.at(FAR).login("borrower", PASSWORD, "borrower")
    fleet.world.run_for(SETTLE_S)
    tenant.at(NEAR).boot(1, NEAR)
    assert fleet.leader(NEAR).runtime.counts["quota_far_waits"] == 0
    retire(fleet, HUB)
    assert len(fill(tenant, FAR)) == 59


def test_retiring_a_site_ends_a_lowering_that_waited_for_it(fleet):
    tenant = fleet.new_tenant("stuck", cores=100)
    settle_at(tenant, NEAR)
    fleet.cut(NEAR)
    fleet.admin.set_limits(tenant.project_id, cores=3).expect(504)
    retire(fleet, NEAR)
    assert not usage(tenant).limits.is_pending


def test_restored_site_cannot_spend_rights_that_it_has_since_returned(fleet):
    tenant = fleet.new_tenant("forgetful", cores=20)
    settle_at(tenant, NEAR)
    backup = back_up(fleet, NEAR)
    assert len(fill(tenant, FAR)) == 18
    fleet.cut(NEAR)
    restore(fleet, NEAR, backup)
    tenant.at(NEAR).launch(1, NEAR).expect(503)
    fleet.heal()
    fleet.world.run_for(5)
    tenant.at(NEAR).launch(1, NEAR).expect(403)


def test_guests_that_a_restored_site_forgot_still_count(fleet):
    tenant = fleet.new_tenant("haunted", cores=20)
    settle_at(tenant, NEAR)
    backup = back_up(fleet, NEAR)
    tenant.at(NEAR).boot(8, NEAR)
    restore(fleet, NEAR, backup)
    assert len(fill(tenant, FAR)) == 10


def test_restored_hub_does_not_lend_the_same_rights_twice(fleet):
    tenant = fleet.new_tenant("twice", instances=60, cores=60)
    remove(tenant, settle_at(tenant, HUB))
    fleet.world.run_for(SETTLE_S)
    assert idle_cores(tenant, HUB) > 0
    backup = back_up(fleet, HUB)
    assert len(fill(tenant, NEAR)) == 60
    restore(fleet, HUB, backup)
    tenant.at("site-004").launch(1, "site-004").expect(403)


@pytest.mark.parametrize("had_a_ledger", [True, False])
@only_if_lost
@pytest.mark.usefixtures("deposits")
def test_restored_ledger_does_not_grant_the_same_rights_twice(fleet, had_a_ledger):
    tenant = fleet.new_tenant("amnesiac", **({"cores": 20} if had_a_ledger else {}))
    region = ledger_of(tenant)
    backup = back_up(fleet, region)
    fleet.admin.set_limits(tenant.project_id, cores=20).expect(200)
    servers = fill(tenant, NEAR)
    remove(tenant, servers[:5])
    fleet.cut(NEAR)
    restore(fleet, region, backup)
    assert NEAR.encode() in tenant.at("site-009").launch(16, "site-009").expect(503).body
    assert usage(tenant).limits.is_pending
    fleet.heal()
    fleet.world.run_for(8)
    fleet.admin.set_limits(tenant.project_id, cores=20).expect(200)
    assert len(fill(tenant, FAR)) == 5


@pytest.mark.parametrize(("saved", "later"), [(8, 24), (24, 8)])
@pytest.mark.parametrize("is_answered", [True, False])
@pytest.mark.parametrize(("regions", "asks_sites"), [(1, False), (1, True), (2, False)])
def test_restored_ledger_enforces_exactly_the_last_limit_that_any_group_it_asks_has(
    make_fleet, regions, asks_sites, saved, later, is_answered
):
    fleet = make_fleet(sites=10, regions=regions, replicas=1, hosts=2, host_vcpus=32, index_nodes=1)
    if not asks_sites:
        give_up_sites(fleet)
    tenant = fleet.new_tenant("rewound", cores=saved)
    region = ledger_of(tenant)
    settle_at(tenant, NEAR)
    backup = back_up(fleet, region)
    if not is_answered:
        fleet.cut(NEAR)
    assert fleet.admin.set_limits(tenant.project_id, cores=later).status in (200, 504)
    fleet.world.run_for(SETTLE_S)
    restore(fleet, region, backup)
    fleet.heal()
    fleet.world.run_for(SETTLE_S + 8)
    held, limit = usage(tenant).used.cores, later if regions > 1 or asks_sites else saved
    assert held + len(fill(tenant, FAR)) + len(fill(tenant, NEAR)) == limit
    assert fleet.admin.set_limits(tenant.project_id, cores=30).status == 200
    assert len(fill(tenant, FAR)) == 30 - limit


def test_restored_limit_below_what_is_in_use_stops_launches_until_it_fits(make_fleet):
    fleet = make_fleet(sites=10, regions=1, replicas=1, hosts=2, host_vcpus=32, index_nodes=1)
    give_up_sites(fleet)
    tenant = fleet.new_tenant("over", cores=8)
    backup = back_up(fleet, region := ledger_of(tenant))
    fleet.admin.set_limits(tenant.project_id, cores=24).expect(200)
    servers = settle_at(tenant, NEAR, servers=12)
    restore(fleet, region, backup)
    fleet.world.run_for(SETTLE_S + 8)
    assert fill(tenant, NEAR) == fill(tenant, FAR) == []
    remove(tenant, servers[:6])
    assert len(fill(tenant, NEAR)) + len(fill(tenant, FAR)) == 2


def test_restored_site_launches_while_a_cut_elsewhere_holds_up_the_recount(fleet):
    tenant = fleet.new_tenant("hurried", instances=60, cores=60)
    settle_at(tenant, NEAR), settle_at(tenant, FAR)
    backup = back_up(fleet, NEAR)
    fleet.cut("site-009")
    restore(fleet, NEAR, backup)
    tenant.at(NEAR).boot(4, NEAR)
    fleet.heal()
    fleet.world.run_for(5)
    assert len(fill(tenant, FAR)) == 60 - 8


def test_restored_site_is_not_paid_again_what_it_had_been_paid(fleet):
    tenant = fleet.new_tenant("repaid", instances=30, cores=30)
    settle_at(tenant, FAR)
    backup = back_up(fleet, NEAR)
    remove(tenant, fill(tenant, NEAR))
    servers = fill(tenant, FAR)
    restore(fleet, NEAR, backup)
    remove(tenant, servers[:3])
    assert len(fill(tenant, NEAR)) == 3


def test_payment_that_is_lost_in_a_cut_is_minted_again(fleet, monkeypatch):
    tenant = fleet.new_tenant("robbed", instances=30, cores=30)
    settle_at(tenant, NEAR)
    with monkeypatch.context() as patch:
        patch.setattr(Purse, "take", lambda *_: Size())
        tenant.at(FAR).launch(8, FAR)
    held = usage(tenant).used.cores
    assert held + len(fill(tenant, "site-009")) == 30
    assert any(row.counted_era for row in rows_of(fleet, tenant.project_id) if type(row) is Ledger)


@pytest.mark.usefixtures("no_archives")
def test_server_that_a_restore_brings_back_gets_no_guest_past_the_limit(fleet):
    tenant = fleet.new_tenant("revenant", cores=6)
    ghost = tenant.at(NEAR).boot(2, NEAR)
    backup = back_up(fleet, NEAR)
    remove(tenant, [ghost])
    servers = fill(tenant, FAR)
    fleet.cut("site-009")
    restore(fleet, NEAR, backup)
    tenant.wait_for(ghost, "ERROR")
    reboot = partial(tenant.post, f"{COMPUTE}/servers/{ghost}/action", {"reboot": {"type": "HARD"}})
    reboot().expect(503)
    fleet.heal()
    fleet.world.run_for(40)
    reboot().expect(409)
    remove(tenant, servers[:2])
    fleet.world.run_for(SETTLE_S)
    reboot().expect(202)
    assert fill(tenant, FAR) == []


def rows_of(fleet, project_id):
    return [
        row
        for group in fleet.groups
        for kind in (Rights, Pair, Ledger, Account)
        for row in fleet.leader(group).program.homes.local.query(kind).where(project_id=project_id)
    ]


def test_a_recount_clears_what_pairs_have_traded(fleet):
    tenant = fleet.new_tenant("trader", instances=30, cores=30)
    for site in (NEAR, FAR, HUB):
        remove(tenant, fill(tenant, site))
    old = {row.era for row in rows_of(fleet, tenant.project_id) if isinstance(row, Pair)}
    fleet.admin.set_limits(tenant.project_id, cores=10).expect(200)
    fleet.world.run_for(SETTLE_S)
    new = {row.era for row in rows_of(fleet, tenant.project_id) if isinstance(row, Pair)}
    assert old and not old & new


def test_deleted_project_leaves_no_row_once_its_servers_are_gone(fleet):
    tenant = fleet.new_tenant("ghost", cores=30)
    servers = settle_at(tenant, NEAR) + settle_at(tenant, FAR)
    remove(tenant, servers[:3])
    fleet.cut(NEAR)
    fleet.admin.delete(f"/identity/v3/projects/{tenant.project_id}").expect(204)
    fleet.world.run_for(10)
    fleet.heal()
    fleet.admin.destroy(servers[3]).expect(204)
    fleet.world.run_for(15)
    assert rows_of(fleet, tenant.project_id) == []


def test_a_transaction_that_would_overspend_is_dropped_and_the_replica_goes_on(fleet, monkeypatch):
    tenant, leader = fleet.new_tenant("greedy", cores=4), fleet.leader(NEAR)
    servers, bugs = fill(tenant, NEAR), []
    with monkeypatch.context() as patch:
        patch.setattr(leader.runtime, "report_bug", lambda error, _: bugs.append(str(error)))
        patch.setattr(Rights, "idle", Size(9, 9, 99_999))
        tenant.at(NEAR).launch(1, NEAR).expect(503)
    assert "more than it holds" in bugs[0]
    remove(tenant, servers[:1])
    assert len(fill(tenant, NEAR)) == 1


def test_a_stored_debt_stops_no_delete_and_is_taken_from_the_limit(fleet):
    tenant, leader = fleet.new_tenant("indebted", cores=4), fleet.leader(NEAR)
    servers = fill(tenant, NEAR)

    def lose_rights(tx):
        rights = tx.get(Rights, tenant.project_id)
        tx.put(replace(rights, burnt=rights.burnt + Size(cores=3)))

    leader.call(leader.program.homes.write_now, lose_rights)
    remove(tenant, servers[:1])
    fleet.world.run_for(SETTLE_S)
    assert len(fill(tenant, FAR)) == 1


def test_retired_sites_are_not_in_the_rights_that_a_launch_rewrites(make_fleet):
    fleet = make_fleet(sites=5)
    tenant = fleet.new_tenant("shop", cores=20)
    for site in ("site-001", "site-005"):
        tenant.at(site).boot(site=site)
    retire(fleet, "site-005")
    fleet.admin.set_limits(tenant.project_id, cores=3).expect(200)
    local = fleet.leader("site-001").program.homes.local
    era = local.get(Rights, tenant.project_id).era
    assert era.number and era.retired == ()
    assert Purse(local, tenant.project_id).era_to_send().retired == ("site-005",)
    assert [tenant.launch(site="site-002").status for _ in range(3)] == [202, 202, 403]
