import pytest

from skerry.quota.asking import STEPS, Stage
from skerry.quota.atlas import Atlas
from skerry.quota.ledger import Ledgers
from tests.quota.probes import (
    FAR,
    HUB,
    NEAR,
    SETTLE_S,
    count,
    fill,
    idle_cores,
    ledger_of,
    remove,
    settle_at,
    usage,
)


def race(fleet, cores, launches_per_site):
    tenant = fleet.new_tenant("racer", instances=-1, cores=cores, ram=-1)
    started = fleet.world.now
    launches = [
        tenant.at(site).begin_launch(1, site)
        for _ in range(launches_per_site)
        for site in fleet.sites
    ]
    replies = [launch.result().expect(202, 403) for launch in launches]
    took_s = fleet.world.now - started
    granted = [reply.id for reply in replies if reply.status == 202]
    assert len(granted) == cores
    remove(tenant, granted)
    assert len(fill(tenant, fleet.sites[-1])) == cores
    return took_s


def test_racers_get_exactly_the_quota_and_one_site_can_then_use_it_all(fleet):
    race(fleet, cores=40, launches_per_site=12)


@pytest.mark.slow
def test_1500_launches_from_50_sites_get_exactly_500_cores_in_two_simulated_seconds(make_fleet):
    fleet = make_fleet(sites=50, regions=3, replicas=1, hosts=8, host_vcpus=64, index_nodes=1)
    assert race(fleet, cores=500, launches_per_site=30) < 2


def test_two_half_funded_sites_do_not_recall_from_each_other_for_ever(fleet):
    tenant = fleet.new_tenant("halves", cores=20)
    settle_at(tenant, NEAR), settle_at(tenant, FAR)
    launches = [tenant.at(site).begin_launch(16, site) for site in (NEAR, FAR)]
    assert sorted(launch.result().status for launch in launches) == [202, 403]


def test_small_launch_is_not_refused_because_a_large_one_ahead_of_it_is(fleet):
    tenant = fleet.new_tenant("mixed", cores=10).at(NEAR)
    launches = [tenant.begin_launch(cores, NEAR) for cores in (16, 8, 4, 2)]
    assert [launch.result().status for launch in launches] == [403, 202, 403, 202]


@pytest.mark.parametrize(("unit", "limit"), [("instances", 3), ("cores", 3), ("ram", 3500)])
def test_each_unit_is_enforced_and_named(fleet, unit, limit):
    tenant = fleet.new_tenant("one-unit", **{unit: limit})
    assert len(fill(tenant, NEAR)) == 3
    message = tenant.at(FAR).launch(1, FAR).expect(403).json["forbidden"]["message"]
    assert f"Quota exceeded for {unit}:" in message


def test_site_that_a_tenant_uses_gets_rights_ahead_of_need(fleet):
    tenant = fleet.new_tenant("steady", cores=200)
    settle_at(tenant, NEAR)
    waits = count(fleet, NEAR, "quota_waits")
    tenant.at(NEAR).boot(16, NEAR)
    assert count(fleet, NEAR, "quota_waits") == waits


def test_cut_site_can_replace_a_server_that_it_deletes(fleet):
    tenant = fleet.new_tenant("replacer", cores=100).at(NEAR)
    server_id = tenant.boot(16, NEAR)
    fleet.admin.set_limits(tenant.project_id, cores=10).expect(200)
    fleet.admin.set_limits(tenant.project_id, cores=16).expect(200)
    fleet.world.run_for(SETTLE_S)
    fleet.cut(NEAR)
    remove(tenant, [server_id])
    fleet.world.run_for(30)
    tenant.launch(16, NEAR).expect(202)


def test_first_launch_at_a_new_site_borrows_inside_its_region(fleet):
    tenant = fleet.new_tenant("wanderer", instances=60, cores=180, ram=-1)
    settle_at(tenant, NEAR)
    tenant.at(FAR).launch(1, FAR).expect(202)
    assert count(fleet, FAR, "quota_far_waits") == 0


def test_large_tenant_does_not_wait_at_a_new_site(fleet):
    tenant = fleet.new_tenant("giant", instances=-1, cores=-1, ram=-1)
    for site in (NEAR, HUB):
        tenant.at(site).boot(2, site)
    fleet.world.run_for(SETTLE_S)
    tenant.at(FAR).launch(16, FAR).expect(202)
    assert count(fleet, FAR, "quota_waits") == 0


def test_idle_project_sends_nothing(fleet):
    tenant = fleet.new_tenant("sleeper", cores=50)
    settle_at(tenant, NEAR), settle_at(tenant, FAR)
    fleet.world.run_for(45)
    before = [count(fleet, group, "quota_notes") for group in fleet.groups]
    fleet.world.run_for(45)
    assert [count(fleet, group, "quota_notes") for group in fleet.groups] == before


def test_cut_site_spends_only_the_rights_it_holds(fleet):
    tenant = fleet.new_tenant("islander", cores=30)
    settle_at(tenant, NEAR)
    held = idle_cores(tenant, NEAR)
    fleet.cut(NEAR)
    started = fleet.world.now
    refusal = tenant.at(NEAR).launch(1, NEAR, min_count=held + 1).expect(503)
    assert fleet.world.now - started < 10
    assert ledger_of(tenant).encode() in refusal.body
    assert len(fill(tenant, NEAR, until=503)) == held


def test_cut_site_refuses_as_soon_as_it_finds_its_ledger_out_of_reach(make_fleet):
    fleet = make_fleet(sites=9, regions=3, hosts=1, index_nodes=1)
    tenant = fleet.new_tenant("islander", cores=15).at("site-005")
    fleet.cut("site-005")
    fleet.world.run_for(20)
    for _ in range(5):
        began = fleet.world.now
        tenant.launch(16, "site-005").expect(503)
        assert fleet.world.now - began < 3.5


def test_census_is_logged_with_the_holder_that_it_waits_for(fleet, caplog):
    tenant = fleet.new_tenant("logged", cores=30)
    settle_at(tenant, NEAR)
    fleet.leader(NEAR).pause()
    with caplog.at_level("INFO", "skerry.quota"):
        tenant.at(FAR).launch(1, FAR, min_count=30).expect(503)
    lines = [line for line in caplog.records if line.message == "a quota census went unanswered"]
    assert any(line.project_id == tenant.project_id and NEAR in line.awaited for line in lines)


def test_refusal_names_a_silent_ledger_at_every_node_of_the_site(make_fleet, monkeypatch):
    fleet = make_fleet(sites=4, hosts=2, host_vcpus=32)
    tenant = fleet.new_tenant("unanswered", cores=16)
    fleet.world.run_for(SETTLE_S)
    # Its calls are taken and never answered, as by a ledger that is far behind.
    monkeypatch.setattr(Ledgers, "receive", lambda *_: None)
    for node in fleet.nodes("site-004"):
        refusal = tenant.at(node).launch(16, "site-004").expect(503)
        assert ledger_of(tenant).encode() in refusal.body


def test_rights_at_a_cut_site_are_never_reclaimed_and_refusals_name_it(fleet):
    tenant = fleet.new_tenant("patient", cores=30)
    settle_at(tenant, NEAR)
    stranded = idle_cores(tenant, NEAR)
    fleet.cut(NEAR)
    assert len(fill(tenant, FAR, until=503)) == 30 - 2 - stranded
    fleet.world.run_for(60)
    assert NEAR.encode() in tenant.at(FAR).launch(1, FAR).expect(503).body
    assert usage(tenant).unavailable == [NEAR]
    fleet.heal()
    fleet.world.run_for(5)
    assert len(fill(tenant, FAR)) == stranded


def test_cut_blocks_no_launch_of_a_project_that_has_launched_nothing(fleet):
    tenant = fleet.new_tenant("neighbour", cores=60)
    fleet.world.run_for(SETTLE_S)
    fleet.cut(HUB)
    assert len(fill(tenant, NEAR)) == 60


@pytest.mark.parametrize("cut", [HUB, "site-006", NEAR])
def test_cut_of_a_site_with_no_server_leaves_over_half_of_the_spare_quota(fleet, cut):
    tenant = fleet.new_tenant("neighbour", instances=60, cores=60)
    # Its first site is its centre.
    remove(tenant, settle_at(tenant, NEAR))
    settle_at(tenant, "site-009")
    fleet.cut(cut)
    tenant.at(FAR).launch(1, FAR, min_count=30).expect(202)


def test_cut_centre_does_not_pay_its_rights_away(fleet):
    tenant = fleet.new_tenant("stranded", cores=40).at(NEAR)
    servers = settle_at(tenant, NEAR, servers=8)
    held = idle_cores(tenant, NEAR) + 8
    fleet.cut(NEAR)
    remove(tenant, servers)
    fleet.world.run_for(30)
    assert len(fill(tenant, NEAR, until=503)) == held


def test_site_whose_own_region_is_down_still_reaches_a_ledger_elsewhere(fleet):
    tenant = fleet.new_tenant("orphan", instances=20, cores=20)
    site, region = (FAR, "region-02") if ledger_of(tenant) == "region-01" else (NEAR, "region-01")
    fleet.world.run_for(SETTLE_S)
    for node in fleet.nodes(region):
        node.kill()
    assert len(fill(tenant, site)) == 20


def test_launch_rides_out_a_change_of_the_ledgers_leader(fleet):
    tenant = fleet.new_tenant("rider", cores=16)
    fleet.world.run_for(SETTLE_S)
    launch = tenant.at(NEAR).begin_launch(16, NEAR)
    fleet.world.run_for(0.05)
    fleet.leader(ledger_of(tenant)).kill()
    launch.result().expect(202)
    tenant.at(FAR).launch(1, FAR).expect(403)


def test_launch_rides_out_a_frozen_ledger_leader(fleet):
    tenant = fleet.new_tenant("thawed", cores=16)
    fleet.world.run_for(SETTLE_S)
    launches = [tenant.at(site).begin_launch(8, site) for site in (NEAR, FAR)]
    fleet.leader(ledger_of(tenant)).pause()
    assert [launch.result().status for launch in launches] == [202, 202]


@pytest.mark.parametrize(("site", "other"), [(NEAR, FAR), (FAR, NEAR), (NEAR, "site-004")])
def test_two_launches_with_room_for_one_are_decided_when_their_site_holds_a_part(
    fleet, site, other
):
    for attempt, gap_s in enumerate([0, 0.02, 0.15] * 3):
        tenant = fleet.new_tenant(f"split-{attempt}", cores=10)
        for holder in (other, site):
            remove(tenant, [tenant.at(holder).boot(4, holder)])
        fleet.world.run_for(SETTLE_S)
        first = tenant.at(site).begin_launch(8, site)
        fleet.world.run_for(gap_s)
        replies = [tenant.at(site).launch(8, site), first.result()]
        assert sorted(reply.status for reply in replies) == [202, 403]
        remove(tenant, [reply.id for reply in replies if reply.status == 202])


def test_multi_create_takes_what_is_left_or_nothing(fleet):
    tenant = fleet.new_tenant("batch", instances=7)
    settle_at(tenant, FAR)
    tenant.at(NEAR).launch(1, NEAR, min_count=6).expect(403)
    assert usage(tenant).used.instances == 2
    tenant.at(NEAR).launch(1, NEAR, min_count=2, max_count=9).expect(202)
    assert usage(tenant).used.instances == 7


def test_racing_multi_creates_share_what_is_left(fleet):
    tenant = fleet.new_tenant("batches", instances=5)
    batches = [tenant.at(s).begin_launch(1, s, min_count=2, max_count=9) for s in (NEAR, FAR)]
    assert sorted(batch.result().status for batch in batches) == [202, 403]
    assert usage(tenant).used.instances == 5


def test_leader_that_wakes_deposed_returns_no_rights(make_fleet):
    fleet = make_fleet(hosts=2, host_vcpus=32)
    tenant = fleet.new_tenant("stalled", cores=12)
    tenant.at("site-002").boot(2, "site-002")
    stalled = fleet.leader("site-002")
    other = fleet.followers("site-002")[0]
    stalled.drive.stalled_until = fleet.world.now + 30
    # Its recall reaches the stalled leader, whose answer must wait for a commit.
    first = tenant.at("site-003").begin_launch(8, "site-003")
    fleet.world.run_until(lambda: fleet.current_leader("site-002") not in (stalled, None))
    second = tenant.at(other).begin_launch(8, "site-002")
    assert [first.result().status, second.result().status].count(202) == 1
    fleet.world.run_for(35)
    assert len(fill(tenant, "site-001")) == 2


@pytest.mark.parametrize("delay_s", [0.0, 0.3, 0.6])
def test_poll_reaches_the_successor_of_a_frozen_site_leader(make_fleet, delay_s):
    fleet = make_fleet(hosts=2, host_vcpus=32)
    tenant = fleet.new_tenant("polled", instances=-1, cores=-1, ram=-1)
    fleet.world.run_for(SETTLE_S)
    tenant.at("site-002").boot(1, "site-002")
    fleet.admin.set_limits(tenant.project_id, cores=17).expect(200)
    fleet.world.run_for(SETTLE_S + delay_s)
    fleet.leader("site-002").pause()
    launches = [tenant.at("site-003").begin_launch(16, "site-003") for _ in range(2)]
    assert sorted(launch.result().status for launch in launches) == [202, 403]


@pytest.fixture
def borrower(make_fleet):
    """A tenant at a site where its first launch must go by its hub, and their names."""
    fleet = make_fleet(hosts=2, host_vcpus=32)
    tenant = fleet.new_tenant("borrower", instances=16, cores=32, ram=-1)
    fleet.world.run_for(200)
    atlas = Atlas(fleet.operator.program.topology, str)
    hub = atlas.depot_of("region-01", tenant.project_id)
    site = atlas.regions["region-01"][-1]
    return tenant.at(fleet.leader(site)), site, hub


def test_ask_of_the_hub_passes_a_stalled_connection(borrower):
    tenant, site, hub = borrower
    fleet = tenant.fleet
    fleet.world.internet.partition([fleet.leader(site).name], [fleet.leader(hub).name])
    tenant.launch(1, site).expect(202)
    assert [count(fleet, site, n) for n in ("quota_waits", "quota_far_waits")] == [1, 0]


def test_a_hub_that_is_known_to_be_cut_off_costs_no_launch_a_timeout(fleet):
    atlas = Atlas(fleet.operator.program.topology, str)
    tenants = [fleet.new_tenant(f"web-{n}", cores=8) for n in range(7)]
    hubs = [atlas.depot_of("region-02", tenant.project_id) for tenant in tenants]
    hub = max(sorted(hubs), key=hubs.count)
    site = atlas.regions["region-02"][-1]
    first, *others = (tenant for tenant, own in zip(tenants, hubs, strict=True) if own == hub)
    fleet.cut(hub)
    fleet.world.run_for(20)
    first.at(site).launch(1, site).expect(202)
    fleet.world.run_for(10)
    for tenant in others:
        began = fleet.world.now
        tenant.at(site).launch(1, site).expect(202)
        assert fleet.world.now - began < STEPS[Stage.NEARBY].patience_s


def test_ask_of_the_hub_does_not_wait_for_the_sites_disks(borrower):
    tenant, site, hub = borrower
    fleet = tenant.fleet
    for node in fleet.nodes(site):
        node.drive.stalled_until = fleet.world.now + 0.5
    answers = count(fleet, hub, "quota_notes")
    launch = tenant.begin_launch(1, site)
    fleet.world.run_for(0.09)
    assert count(fleet, hub, "quota_notes") > answers
    launch.result().expect(202)


@pytest.mark.parametrize("servers", [1, 20])
@pytest.mark.parametrize("site", [HUB, NEAR, FAR])
def test_tenant_that_loses_its_only_site_can_start_again_with_much_of_its_spare(
    fleet, site, servers
):
    tenant = fleet.new_tenant("bereft", instances=100, cores=100, ram=-1)
    settle_at(tenant, site, servers)
    fleet.cut(site)
    tenant.at("site-009").launch(1, "site-009", min_count=(100 - servers) // 3).expect(202)
