import pytest

from skerry.agent.fake import Faults
from skerry.compute.site.cross_check import STUCK_AFTER_S
from skerry.mapper import replace
from skerry.models.hosts import Host
from skerry.models.quota import Ledger
from skerry.models.size import Size
from skerry.monitoring import books
from skerry.monitoring.doctor import diagnose
from skerry.store.operations import STATUS


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=4)


def examine(fleet, *names):
    groups = [fleet.groups[name] for name in names or fleet.groups]
    return fleet.operator.run(diagnose(fleet.operator.program, groups))


def troubles(fleet, *names):
    return {(trouble.kind, trouble.subject) for trouble in examine(fleet, *names).troubles}


def tamper(fleet, group, change):
    leader = fleet.leader(group)

    async def write():
        await leader.program.homes.write_now(change)

    leader.run(write())


def test_a_busy_sound_fleet_has_no_trouble(fleet):
    fleet.world.run_for(3)
    launches = [fleet.tenant.begin_launch(site=site) for site in fleet.sites * 5]
    diagnosis = examine(fleet)
    assert diagnosis.troubles == []
    assert (diagnosis.replicas, diagnosis.hosts, diagnosis.sites_cross_checked) == (15, 8, 4)
    assert {launch.result().status for launch in launches} == {202}


def test_it_names_a_dead_replica_a_lost_majority_and_a_dead_agent(fleet):
    dead = fleet.followers("site-002")[0]
    for process in (dead, *fleet.followers("site-004"), fleet.agent("site-003")):
        process.kill()
    fleet.world.run_for(60)
    expected = {("replica", dead.name), ("no_leader", "site-004"), ("down", "site-003-host-01")}
    assert expected <= troubles(fleet)
    assert troubles(fleet, "site-001") == set()


def test_it_names_the_rights_at_a_silent_site_and_the_limit_that_waits_for_it(fleet, monkeypatch):
    monkeypatch.setattr(books, "ROWS_A_PAGE", 1)
    tenants = [fleet.new_tenant(name, cores=40) for name in ("one", "two")]
    for tenant in tenants:
        tenant.boot(cores=4, site="site-004")
    fleet.cut("site-004")
    fleet.admin.set_limits(tenants[0].project_id, cores=1).expect(504)
    fleet.world.run_for(10)
    diagnosis = examine(fleet)
    assert {(trouble.kind, trouble.subject) for trouble in diagnosis.troubles} == {
        ("unreachable", "site-004"),
        ("stranded_rights", "site-004"),
        ("pending_limit", tenants[0].project_id),
    }
    for tenant in tenants:
        assert (
            sum(s.held.cores for s in diagnosis.stranded if s.project_id == tenant.project_id) >= 4
        )


def test_a_cut_site_that_only_the_operator_reaches_is_not_taken_for_its_region(fleet):
    fleet.tenant.boot(site="site-002")
    at_site = [p.name for p in fleet.world.processes.values() if p.identity.site == "site-002"]
    others = [name for name in fleet.world.processes if name not in (*at_site, "operator")]
    fleet.world.internet.partition(at_site, others)
    fleet.world.run_for(20)
    (member,) = (name for name in at_site if name.startswith("region"))
    # The operator's next question to the region goes to the member that cannot judge it.
    fleet.operator.program.rpc._last_answered["region-01", "monitoring.group"] = member
    fleet.operator.run(fleet.operator.program.rpc.call(member, STATUS, None, 5))
    assert troubles(fleet) == {
        ("cut_off", "site-002"),
        ("stranded_rights", "site-002"),
        ("replica", member),
    }


def test_it_names_a_listing_feed_that_lags_while_the_site_is_well(fleet):
    for node in fleet.nodes("site-004"):
        node.program.listing._publisher.publish = lambda *_: None
    fleet.world.run_for(10)
    assert troubles(fleet) == {("listing_feed", "site-004")}


def test_it_finds_books_that_do_not_balance(fleet):
    fleet.tenant.boot(site="site-002")
    project_id = fleet.tenant.project_id
    fleet.world.run_for(10)

    def miscount_guests(tx):
        tx.put(replace(tx.get(Host, "site-002-host-01"), guests=7))

    def lose_a_core(tx):
        ledger = tx.get(Ledger, project_id)
        tx.put(replace(ledger, out=ledger.out - Size(0, 1, 0)))

    tamper(fleet, "site-002", miscount_guests)
    tamper(fleet, "region-01", lose_a_core)
    found = examine(fleet).troubles
    assert {(t.severity, t.kind, t.subject) for t in found} == {
        ("critical", "host_books", "site-002-host-01"),
        ("critical", "quota_books", project_id),
    }


@pytest.mark.parametrize(("days", "severities"), [(61, []), (10, ["warning"]), (-1, ["critical"])])
def test_it_warns_before_a_certificate_expires(make_fleet, days, severities):
    fleet = make_fleet(sites=1)
    fleet["region-01/node-2"].runtime.gauges["certificate_seconds_left"] = lambda: days * 86_400
    fleet.world.run_for(3)
    assert [trouble.severity for trouble in examine(fleet).troubles] == severities


def test_it_names_a_boot_and_a_delete_that_never_end_however_often_the_tenant_asks(fleet):
    doomed = fleet.tenant.boot(site="site-002")
    fleet.hypervisors["site-002"].faults = Faults(remove_fails_on=("*",))
    fleet.hypervisors["site-003"].faults = Faults(boot_ms=3_000_000)
    fleet.tenant.destroy(doomed).expect(204)
    building = fleet.tenant.launch(site="site-003").id
    fleet.world.run_for(STUCK_AFTER_S - 10)
    assert troubles(fleet) == set()
    fleet.tenant.destroy(doomed).expect(204)
    fleet.world.run_for(20)
    removal, boot = examine(fleet).troubles
    assert (removal.kind, boot.kind) == ("stuck", "stuck")
    assert doomed in removal.message and building in boot.message
