"""A reserve that has lost its rights gets them back before any launch elsewhere does."""

import pytest

from skerry.directory import log
from skerry.mapper import replace
from skerry.models.directory import Project
from skerry.quota.ledger import IDLE_REMIND_S
from skerry.quota.rights import read_rights
from tests.quota.probes import FAR, NEAR, SETTLE_S, fill, ledger_of, remove
from tests.quota.test_repair import back_up, restore, retire
from tests.quota.test_reserves import OTHER, launches_when_cut, reserve, reserved
from tests.quota.test_restored_projects import keep_launching
from tests.recovery.lost_deposits import deposits, only_if_lost  # noqa: F401


@pytest.fixture
def tenant(fleet):
    """Its limit is all taken: 4 are reserved at one site, and 8 run at another."""
    tenant = fleet.new_tenant("web", cores=12)
    reserve(tenant, FAR, 4).expect(200)
    assert len(fill(tenant, NEAR)) == 8
    return tenant


def idle_at_the_reserve(tenant):
    return read_rights(tenant.fleet.leader(FAR).program.homes.local, tenant.project_id).idle.cores


def empty_the_reserve(tenant):
    tenant.fleet.admin.set_limits(tenant.project_id, cores=6).expect(200)
    assert idle_at_the_reserve(tenant) == 0


@pytest.mark.parametrize("site", [NEAR, OTHER])
@pytest.mark.parametrize("is_cut", [False, True], ids=["connected", "cut"])
def test_a_raised_limit_goes_to_the_reserve_first(fleet, tenant, site, is_cut):
    empty_the_reserve(tenant)
    if is_cut:
        fleet.cut(FAR)
    replies, stop = keep_launching(tenant, site)
    fleet.admin.set_limits(tenant.project_id, cores=13).expect(200)
    fleet.world.run_for(SETTLE_S)
    stop()
    fleet.heal()
    fleet.world.run_for(10)
    assert replies.count(202) == 1 and set(replies) == {202, 403}
    assert launches_when_cut(tenant, FAR) == 4


def test_what_deletes_free_elsewhere_goes_to_the_reserve_first(fleet, tenant):
    servers = tenant.at(NEAR).list().expect(200).json["servers"]
    empty_the_reserve(tenant)
    replies, stop = keep_launching(tenant, NEAR)
    for server in servers[:7]:
        remove(tenant, [server["id"]])
        fleet.world.run_for(0.5)
    fleet.world.run_for(SETTLE_S)
    stop()
    assert replies.count(202) == 1
    assert launches_when_cut(tenant, FAR) == 4


def test_a_delete_at_a_cut_site_does_not_refill_its_reserve_past_a_lowered_limit(fleet, tenant):
    servers = [tenant.at(FAR).boot(1, FAR) for _ in range(4)]
    fleet.admin.set_limits(tenant.project_id, cores=6).expect(200)
    assert reserved(tenant) == {FAR: (4, True)}
    fleet.cut(FAR)
    remove(tenant.at(FAR), servers[:1])
    tenant.at(FAR).launch(1, FAR).expect(503)
    shown = tenant.at(FAR).get(f"/fleet/v1/quotas/{tenant.project_id}/reserves/{FAR}").json
    assert shown["reserve"]["is_held"] is False


@pytest.mark.parametrize("backed_up", ["before", "after"])
def test_what_a_restored_site_lost_goes_back_to_its_reserve(fleet, backed_up):
    backup = back_up(fleet, FAR)
    tenant = fleet.new_tenant("web", cores=12)
    reserve(tenant, FAR, 4).expect(200)
    assert len(fill(tenant, NEAR)) == 8
    backup = backup if backed_up == "before" else back_up(fleet, FAR)
    replies, stop = keep_launching(tenant, NEAR)
    restore(fleet, FAR, backup)
    fleet.world.run_until(lambda: idle_at_the_reserve(tenant) == 4, 45)
    stop()
    assert set(replies) == {403}
    assert launches_when_cut(tenant, FAR) == 4


@pytest.mark.parametrize("limit", [6, 8], ids=["over its limit", "at its limit"])
def test_what_a_retired_site_held_goes_to_the_reserve_with_no_launch(fleet, tenant, limit):
    empty_the_reserve(tenant)
    fleet.admin.set_limits(tenant.project_id, cores=limit).expect(200)
    fleet.world.run_for(SETTLE_S)
    assert reserved(tenant) == {FAR: (4, False)}
    retire(fleet, NEAR)
    fleet.world.run_until(lambda: idle_at_the_reserve(tenant) >= 4, IDLE_REMIND_S)
    assert len(fill(tenant, OTHER)) == limit - 4
    assert launches_when_cut(tenant, FAR) == 4


@only_if_lost
@pytest.mark.usefixtures("deposits")
def test_reserves_that_a_restore_brings_back_past_the_limit_can_be_given_up(fleet, monkeypatch):
    """A leader of 0.5.0 copied only the limit into the project's record."""
    append = log.append

    def without_an_era(tx, origin, kind, key, record):
        is_project = isinstance(record, Project)
        return append(
            tx, origin, kind, key, replace(record, reserves_era=0) if is_project else record
        )

    monkeypatch.setattr(log, "append", without_an_era)
    tenant = fleet.new_tenant("web", cores=12)
    urls = [f"/fleet/v1/quotas/{tenant.project_id}/reserves/{site}" for site in (FAR, NEAR)]
    for site in (FAR, NEAR):
        reserve(tenant, site, 6).expect(200)
    backup = back_up(fleet, region := ledger_of(tenant))
    for url in urls:
        fleet.admin.delete(url).expect(204)
    fleet.admin.set_limits(tenant.project_id, cores=4).expect(200)
    fleet.world.run_for(1)
    restore(fleet, region, backup)
    assert set(reserved(tenant)) == {FAR, NEAR}
    for url in urls:
        fleet.admin.delete(url).expect(204)
    assert len(fill(tenant, OTHER)) == 4
