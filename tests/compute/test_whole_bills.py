"""A report is whole or names its gap, though a site is cut or has been retired."""

import pytest

from skerry.compute.site.host_admin import HostAdmin
from skerry.compute.usage import telling, told
from skerry.directory.membership import Memberships
from skerry.mapper import replace
from skerry.models.hosts import Host
from skerry.models.usage import ToldSums
from tests.compute.test_usage import ALWAYS, USAGE, between, core_seconds, live, now_ms, report
from tests.quota.test_repair import back_up, restore

FAR, REGION = "site-004", "region-01"


@pytest.fixture
def fleet(make_fleet, monkeypatch):
    monkeypatch.setattr(telling, "FIRST_AFTER_S", (1, 2))
    monkeypatch.setattr(telling, "EVERY_S", 20)
    monkeypatch.setattr(told, "PROJECTS_A_CALL", 2)
    return make_fleet(sites=4, hosts=2)


def reserve(fleet, tenant, cores=4):
    url = f"/fleet/v1/quotas/{tenant.project_id}/reserves/{FAR}"
    size = {"instances": cores, "cores": cores, "ram": 1024 * cores}
    fleet.admin.put(url, {"reserve": size}).expect(200)
    tenant.at(FAR).get("/compute/v2.1/flavors").expect(200)
    fleet.world.run_for(3)


def retire(fleet, site=FAR, **fields):
    fleet.cut(site)
    fleet.world.run_for(6)
    retired = replace(fleet.groups[site], retired=True, retired_at_ms=now_ms(fleet), **fields)
    fleet.operator.run(Memberships(fleet.operator.program).put(None, retired))
    fleet.world.run_for(15)
    return retired.retired_at_ms


def test_a_server_that_was_launched_in_a_cut_is_not_left_out(fleet):
    tenant, other = fleet.tenant, fleet.new_tenant("other", cores=1)
    reserve(fleet, tenant)
    live(other, 5, site="site-001")
    fleet.cut(FAR)
    tenant.at(FAR).boot(site=FAR)
    fleet.world.run_for(8)
    assert FAR.encode() in report(tenant).expect(503).body
    assert core_seconds(other) == pytest.approx(5, abs=0.5)


def test_nor_is_one_at_a_site_that_another_paid_and_that_told_its_region_nothing(
    fleet, monkeypatch
):
    async def say_nothing(*_):
        pass

    tenant = fleet.tenant
    tenant.boot(site="site-001")
    fleet.world.run_for(5)
    monkeypatch.setattr("skerry.compute.usage.users.tell", say_nothing)
    monkeypatch.setattr(telling, "_tell", say_nothing)
    live(tenant.at(FAR), 5, site=FAR)
    fleet.world.run_for(10)
    fleet.cut(FAR)
    fleet.world.run_for(8)
    assert FAR.encode() in report(tenant).expect(503).body


def test_a_cut_site_holds_up_only_the_periods_in_which_it_may_have_usage(fleet):
    tenant, began_ms = fleet.tenant, now_ms(fleet)
    live(tenant, 5, site="site-001")
    before_far_ms = now_ms(fleet)
    live(tenant, 5, site=FAR)
    after_far_ms = now_ms(fleet)
    fleet.world.run_for(25)
    fleet.cut(FAR)
    assert core_seconds(tenant, between(began_ms, before_far_ms)) == pytest.approx(5, abs=0.5)
    report(tenant, between(began_ms, after_far_ms)).expect(503)
    report(tenant, between(after_far_ms, now_ms(fleet))).expect(503)


def test_a_retired_sites_usage_is_kept_and_its_last_time_is_a_gap(fleet):
    tenants = [fleet.new_tenant(f"tenant-{number}") for number in range(4)]
    bystander, began_ms = fleet.new_tenant("bystander", cores=1), now_ms(fleet)
    live(bystander, 5, site="site-001")
    for cores, tenant in enumerate(tenants, 1):
        live(tenant, cores, site=FAR)
        tenant.boot(cores=2, site=FAR)
    fleet.world.run_for(1)
    closed = between(began_ms, now_ms(fleet))
    before = [core_seconds(tenant, closed) for tenant in tenants]
    everybody = fleet.admin.get(f"{USAGE}?{closed}").expect(200).json["tenant_usages"]
    fleet.world.run_for(25)
    retired_ms = retire(fleet)

    assert [core_seconds(tenant, closed) for tenant in tenants] == pytest.approx(before)
    assert fleet.admin.get(f"{USAGE}?{closed}").expect(200).json["tenant_usages"] == everybody
    assert core_seconds(tenants[0], f"{closed}&availability_zone={FAR}") == pytest.approx(before[0])
    assert report(tenants[0], closed).json["sites_without_lines"] == [FAR]
    assert (
        "sites_without_lines" not in report(bystander, f"{closed}&complete=true").expect(200).json
    )
    for query in (ALWAYS, f"{ALWAYS}&complete=true", f"{closed}&complete=true"):
        assert FAR.encode() in report(tenants[0], query).expect(503).body
    fleet.admin.get(f"{USAGE}?{ALWAYS}").expect(503)
    known = report(tenants[0], f"{ALWAYS}&freshness=true").expect(200).json
    assert [gap["site"] for gap in known["usage_gaps"]] == [FAR]
    assert 3600 * known["tenant_usage"]["total_vcpus_usage"] > before[0]
    assert core_seconds(tenants[0], between(retired_ms, now_ms(fleet))) == 0
    assert core_seconds(bystander) == pytest.approx(5, abs=0.5)


def test_a_retired_site_that_launched_only_in_its_cut_leaves_a_gap_after_the_recount_too(fleet):
    reserve(fleet, fleet.tenant)
    fleet.cut(FAR)
    fleet.tenant.at(FAR).boot(site=FAR)
    retire(fleet)
    fleet.world.run_for(60)
    assert FAR.encode() in report(fleet.tenant).expect(503).body


@pytest.mark.parametrize("is_payer_restored", [False, True])
def test_nor_is_a_site_left_out_whose_payer_can_no_longer_name_it(make_fleet, is_payer_restored):
    fleet, payer = make_fleet(sites=5, hosts=1), "site-005"
    backup, tenant = back_up(fleet, payer), fleet.new_tenant("small", cores=8)
    live(tenant.at(payer), 10, cores=8, site=payer)
    fleet.world.run_for(10)
    tenant.at(FAR).launch(site=FAR).expect(202)
    fleet.cut(FAR)
    assert FAR.encode() in report(tenant).expect(503).body
    restore(fleet, payer, backup) if is_payer_restored else retire(fleet, payer)
    fleet.world.run_for(30)
    report(tenant).expect(503)
    since_ms = now_ms(fleet)
    retire(fleet)
    fleet.admin.set_limits(tenant.project_id, cores=1)
    fleet.world.run_for(40)
    tenant.boot(site="site-001")
    assert FAR.encode() in report(tenant, between(since_ms, now_ms(fleet))).expect(503).body


@pytest.mark.parametrize("was_emptied", [True, False])
def test_a_site_that_was_emptied_first_leaves_no_gap(fleet, monkeypatch, was_emptied):
    """Unless the operator still had an agent there, which may have brought a host back."""
    monkeypatch.setattr(telling, "EVERY_S", 3600)
    fleet.leader(FAR).kill()
    fleet.world.run_for(10)
    live(fleet.tenant, 5, site=FAR)
    fleet.agent(FAR).kill()
    fleet.world.run_for(15)
    admin = HostAdmin(fleet.operator.program)
    for host in fleet.leader(FAR).program.homes.local.query(Host).all():
        fleet.operator.run(admin.remove(None, host))
    fleet.world.run_for(5)
    retire(fleet, was_emptied=was_emptied)
    if was_emptied:
        assert core_seconds(fleet.tenant) == pytest.approx(5, abs=0.5)
    fleet.admin.get(f"{USAGE}?{ALWAYS}").expect(200 if was_emptied else 503)


def test_a_restored_region_gets_the_sums_again(fleet):
    backup = back_up(fleet, REGION)
    live(fleet.tenant, 5, site=FAR)
    fleet.world.run_for(25)
    before = fleet.leader(REGION).program.homes.local.query(ToldSums).all()
    restore(fleet, REGION, backup)
    fleet.world.run_for(60)
    after = fleet.leader(REGION).program.homes.local.query(ToldSums).all()
    assert [row.sums for row in after] == [row.sums for row in before] != []
