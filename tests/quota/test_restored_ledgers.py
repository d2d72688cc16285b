"""What a ledger keeps, shows and enforces after its region went back, while a site is cut."""

import pytest

from simulation.fleet.client import COMPUTE
from skerry.directory.copy import Copy
from skerry.quota.region import RegionQuota
from skerry.recovery.deposits.sender import Sender
from skerry.runtime.errors import Unavailable
from tests.quota.probes import FAR, HUB, NEAR, SETTLE_S, fill, settle_at
from tests.quota.test_repair import give_up_sites
from tests.quota.test_reserves import reserved
from tests.quota.test_restored_projects import REGION, by_restore, either_way, tenant_homed_in
from tests.recovery.lost_deposits import deposits, only_if_lost  # noqa: F401

pytestmark = pytest.mark.usefixtures("deposits")

UNUSED = "site-009"


def reserves_of(tenant):
    return f"/fleet/v1/quotas/{tenant.project_id}/reserves"


def reserve(tenant, site, cores):
    size = {"instances": cores, "cores": cores, "ram": 1024 * cores}
    tenant.fleet.admin.put(f"{reserves_of(tenant)}/{site}", {"reserve": size}).expect(200)


@either_way
def test_a_reserve_set_since_the_backup_is_still_kept(fleet, prepare):
    tenant = tenant_homed_in(fleet, REGION, "edge", cores=10)
    go_back = prepare(fleet, REGION)
    reserve(tenant, FAR, 4)
    fleet.world.run_for(SETTLE_S)
    go_back()
    fleet.world.run_for(SETTLE_S)
    assert len(fill(tenant, NEAR)) == 6
    fleet.cut(FAR)
    assert len(fill(tenant, FAR, until=503)) == 4


@either_way
def test_a_reserve_deleted_since_the_backup_stays_deleted(fleet, prepare):
    tenant = tenant_homed_in(fleet, REGION, "edge", cores=10)
    reserve(tenant, FAR, 4)
    go_back = prepare(fleet, REGION)
    fleet.admin.delete(f"{reserves_of(tenant)}/{FAR}").expect(204)
    fleet.world.run_for(SETTLE_S)
    go_back()
    fleet.world.run_for(SETTLE_S)
    assert len(fill(tenant, NEAR)) == 10


@pytest.mark.parametrize("saved", [{}, {NEAR: 2}, {FAR: 1}], ids=["none", "elsewhere", "smaller"])
def test_reserves_go_back_with_the_limit_if_the_sites_are_given_up(make_fleet, saved):
    fleet = make_fleet(sites=10, regions=1, replicas=1, hosts=2, host_vcpus=32, index_nodes=1)
    give_up_sites(fleet)
    tenant = fleet.new_tenant("edge", cores=4)
    for site, cores in saved.items():
        reserve(tenant, site, cores)
    go_back = by_restore(fleet, REGION)
    fleet.admin.set_limits(tenant.project_id, cores=10).expect(200)
    reserve(tenant, FAR, 6)
    go_back()
    fleet.world.run_for(15)
    assert reserved(tenant) == {site: (cores, True) for site, cores in saved.items()}
    assert len(fill(tenant, HUB)) == 4 - sum(saved.values())


@pytest.mark.parametrize("later", [2, 3], ids=["unchanged", "grown since"])
def test_a_backup_whose_records_name_no_reserves_keeps_those_of_its_ledgers(
    make_fleet, monkeypatch, later
):
    fleet = make_fleet(sites=10, regions=1, replicas=1, hosts=2, host_vcpus=32, index_nodes=1)
    give_up_sites(fleet)
    tenant = fleet.new_tenant("edge", cores=4)
    with monkeypatch.context() as as_in_0_5_0:
        as_in_0_5_0.setattr(RegionQuota, "_publish", lambda *_: None)
        reserve(tenant, FAR, 2)
        go_back = by_restore(fleet, REGION)
    reserve(tenant, FAR, later)
    go_back()
    fleet.world.run_for(15)
    assert reserved(tenant) == {FAR: (2, True)}
    assert len(fill(tenant, HUB)) == 2


def restored_with_a_site_cut(fleet, cores):
    tenant = tenant_homed_in(fleet, REGION, "web", cores=cores)
    settle_at(tenant, NEAR, servers=1)
    go_back = by_restore(fleet, REGION)
    fleet.cut(UNUSED)
    go_back()
    fleet.world.run_for(20)
    return tenant


@only_if_lost
def test_a_limit_reads_as_it_was_set_while_it_is_counted_again(fleet):
    tenant = restored_with_a_site_cut(fleet, cores=10)
    path = f"{COMPUTE}/os-quota-sets/{tenant.project_id}"
    plain, detail = (tenant.get(url).expect(200) for url in (path, f"{path}/detail"))
    assert plain.json["quota_set"]["cores"] == detail.json["quota_set"]["cores"]["limit"] == 10
    assert "cores=10" in plain.headers["skerry-pending-limits"]
    absolute = tenant.get(f"{COMPUTE}/limits").expect(200).json["limits"]["absolute"]
    assert absolute["maxTotalCores"] == 10


@only_if_lost
def test_sites_that_answer_stop_at_a_limit_that_is_lowered_meanwhile(fleet):
    tenant = restored_with_a_site_cut(fleet, cores=40)
    assert UNUSED in fleet.admin.set_limits(tenant.project_id, cores=2).expect(504).body.decode()
    assert fill(tenant, NEAR, until=503) == []
    fleet.heal()
    fleet.world.run_for(15)
    assert len(fill(tenant, NEAR)) == 1


@only_if_lost
def test_a_site_that_was_down_when_the_limit_was_lowered_stops_at_it_too(fleet):
    tenant = tenant_homed_in(fleet, REGION, "web", cores=40)
    settle_at(tenant, NEAR, servers=1)
    go_back = by_restore(fleet, REGION)
    fleet.cut(UNUSED)
    (node := fleet.leader(NEAR)).kill()
    fleet.admin.set_limits(tenant.project_id, cores=2).expect(504)
    go_back()
    fleet.world.run_for(20)
    node.start()
    fleet.world.run_for(10)
    assert fill(tenant, NEAR, until=503) == []


@pytest.mark.parametrize("cores", [40, 50])
@only_if_lost
def test_they_go_on_spending_under_a_limit_that_is_kept_or_raised(fleet, cores):
    tenant = restored_with_a_site_cut(fleet, cores=40)
    fleet.admin.set_limits(tenant.project_id, cores=cores).expect(504)
    tenant.at(NEAR).launch(1, NEAR).expect(202)


def stall_feeds(fleet, patch, for_s):
    async def refuse(*_):
        raise Unavailable("The feed is stalled.")

    patch.setattr(Copy, "store", refuse)
    patch.setattr(Sender, "_write", refuse)
    fleet.world.after(for_s, patch.undo)


@pytest.mark.parametrize("regions", [1, 2])
@pytest.mark.parametrize("change", ["set", "deleted"])
def test_a_confirmed_change_of_a_reserve_outlasts_a_restore_however_slow_the_feed(
    make_fleet, monkeypatch, regions, change
):
    fleet = make_fleet(sites=10, regions=regions, replicas=1, hosts=2, host_vcpus=32, index_nodes=1)
    tenant = tenant_homed_in(fleet, REGION, "edge", cores=10)
    if change == "deleted":
        reserve(tenant, FAR, 4)
    fleet.world.run_for(SETTLE_S)
    go_back = by_restore(fleet, REGION)
    stall_feeds(fleet, monkeypatch, for_s=2)
    if change == "set":
        reserve(tenant, FAR, 4)
    else:
        fleet.admin.delete(f"{reserves_of(tenant)}/{FAR}").expect(204)
    go_back()
    fleet.world.run_for(15)
    assert len(fill(tenant, NEAR)) == (6 if change == "set" else 10)


def test_a_reserve_that_no_other_group_has_copied_is_not_confirmed(fleet, monkeypatch):
    tenant = tenant_homed_in(fleet, REGION, "edge", cores=10)
    fleet.world.run_for(SETTLE_S)
    stall_feeds(fleet, monkeypatch, for_s=60)
    size = {"instances": 4, "cores": 4, "ram": 4096}
    reply = fleet.admin.put(f"{reserves_of(tenant)}/{FAR}", {"reserve": size}).expect(504)
    assert "could undo it" in reply.body.decode()
    monkeypatch.undo()
    fleet.world.run_for(SETTLE_S)
    assert len(fill(tenant, NEAR)) == 6


@pytest.mark.parametrize("regions", [1, 2])
def test_a_confirmed_limit_outlasts_a_restore_however_slow_the_feed(
    make_fleet, monkeypatch, regions
):
    fleet = make_fleet(sites=10, regions=regions, replicas=1, hosts=2, host_vcpus=32, index_nodes=1)
    tenant = tenant_homed_in(fleet, REGION, "edge", cores=10)
    fleet.world.run_for(SETTLE_S)
    go_back = by_restore(fleet, REGION)
    stall_feeds(fleet, monkeypatch, for_s=2)
    fleet.admin.set_limits(tenant.project_id, cores=3).expect(200)
    go_back()
    fleet.world.run_for(15)
    assert len(fill(tenant, NEAR)) == 3


def test_a_limit_that_no_other_group_has_copied_is_not_confirmed(fleet, monkeypatch):
    tenant = tenant_homed_in(fleet, REGION, "edge", cores=10)
    fleet.world.run_for(SETTLE_S)
    stall_feeds(fleet, monkeypatch, for_s=60)
    reply = fleet.admin.set_limits(tenant.project_id, cores=3).expect(504)
    assert "could undo it" in reply.body.decode()
    monkeypatch.undo()
    fleet.world.run_for(SETTLE_S)
    assert len(fill(tenant, NEAR)) == 3


@pytest.mark.parametrize("change", ["limit", "reserve"])
def test_a_restored_log_is_not_taken_for_the_copy_of_a_change(fleet, monkeypatch, change):
    tenant = tenant_homed_in(fleet, REGION, "edge", cores=10)
    reserve(tenant, FAR, 2)
    fleet.world.run_for(SETTLE_S)
    go_back, admin = by_restore(fleet, REGION), fleet.admin.at(NEAR)
    stall_feeds(fleet, monkeypatch, for_s=1.5)
    if change == "limit":
        pending = admin.begin_set_limits(tenant.project_id, cores=3)
    else:
        pending = admin.begin("DELETE", f"{reserves_of(tenant)}/{FAR}")
    fleet.world.run_for(1)
    go_back()
    assert "restore" in pending.result().expect(504).body.decode()
