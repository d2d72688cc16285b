"""A reserve is the one part of a quota that a site can count on in a cut."""

import pytest

from skerry.quota.ledger import IDLE_REMIND_S, Books
from tests.quota.probes import FAR, HUB, NEAR, SETTLE_S, fill, ledger_of, remove, settle_at
from tests.quota.test_repair import back_up, restore, retire

OTHER = "site-009"
RAM_MB = 98_304


def url(tenant, site=""):
    return f"/fleet/v1/quotas/{tenant.project_id}/reserves/{site}".rstrip("/")


def reserve(tenant, site, cores, via=OTHER):
    body = {"reserve": {"instances": cores, "cores": cores, "ram": RAM_MB}}
    return tenant.fleet.admin.at(via).put(url(tenant, site), body)


def reserved(tenant):
    rows = tenant.get(url(tenant)).expect(200).json["reserves"]
    return {row["site"]: (row["cores"], row["is_held"]) for row in rows}


def launches_when_cut(tenant, site):
    tenant.fleet.cut(site)
    return len(fill(tenant, site, until=503))


def assert_refused_for_the_reserve(tenant, site, holder):
    message = tenant.at(site).launch(1, site).expect(403).json["forbidden"]["message"]
    assert f"reserve at {holder}" in message


@pytest.mark.parametrize("site", [FAR, HUB])
def test_a_cut_site_launches_all_of_a_new_projects_reserve_and_again_after_deletes(fleet, site):
    tenant = fleet.new_tenant("web", cores=20)
    shown = reserve(tenant, site, 12).expect(200).json["reserve"]
    assert (shown["instances"], shown["cores"], shown["ram"]) == (12, 12, RAM_MB)
    fleet.cut(site)
    for _ in range(2):
        ids = fill(tenant, site, until=503)
        assert len(ids) == 12
        remove(tenant.at(site), ids)
        fleet.world.run_for(60)


@pytest.mark.parametrize("is_cut", [False, True], ids=["connected", "cut"])
def test_other_sites_get_all_the_rest_and_then_a_403_that_names_the_reserve(fleet, is_cut):
    tenant = fleet.new_tenant("web", cores=20)
    reserve(tenant, FAR, 12).expect(200)
    tenant.at(FAR).boot(4, FAR)
    fleet.world.run_for(SETTLE_S)
    if is_cut:
        fleet.cut(FAR)
    assert len(fill(tenant, NEAR)) == 8
    assert_refused_for_the_reserve(tenant, OTHER, FAR)


@pytest.mark.parametrize("site", [FAR, HUB, "site-006"])
def test_a_site_within_its_reserve_strands_nothing_else_of_a_busy_project(fleet, site):
    tenant = fleet.new_tenant("web", cores=40)
    reserve(tenant, site, 12).expect(200)
    settle_at(tenant, NEAR)
    settle_at(tenant, site, 4)
    fleet.cut(site)
    fleet.world.run_for(SETTLE_S)
    assert len(fill(tenant, OTHER)) == 26
    assert_refused_for_the_reserve(tenant, NEAR, site)


def test_a_reserve_gathers_idle_rights_from_other_sites(fleet):
    tenant = fleet.new_tenant("web", cores=20)
    for site in (NEAR, HUB):
        settle_at(tenant, site)
    reserve(tenant, FAR, 16).expect(200)
    assert_refused_for_the_reserve(tenant, NEAR, FAR)
    assert launches_when_cut(tenant, FAR) == 16


def test_a_reserve_is_no_ceiling(fleet):
    tenant = fleet.new_tenant("web", cores=20)
    reserve(tenant, FAR, 4).expect(200)
    assert len(fill(tenant, FAR)) == 20


def test_the_largest_reserves_leave_an_unlimited_project_room_elsewhere(fleet):
    tenant = fleet.new_tenant("web", instances=-1, cores=-1, ram=-1)
    body = {"reserve": dict.fromkeys(("instances", "cores", "ram"), 2**31 - 1)}
    for site in (FAR, HUB):
        fleet.admin.put(url(tenant, site), body).expect(200)
    for _ in range(4):
        tenant.at(NEAR).launch(8, NEAR).expect(202)


def test_a_cut_site_shows_its_own_reserve_and_does_not_guess_at_others(fleet):
    tenant = fleet.new_tenant("web", cores=20)
    reserve(tenant, FAR, 12).expect(200)
    fleet.cut(FAR)
    tenant.at(FAR).boot(2, FAR)
    shown = tenant.at(FAR).get(url(tenant, FAR)).expect(200).json["reserve"]
    assert (shown["cores"], shown["used"]["cores"], shown["is_held"]) == (12, 2, True)
    tenant.at(FAR).get(url(tenant, NEAR)).expect(503)
    tenant.at(FAR).get(url(tenant)).expect(503)


def test_a_reserve_can_be_set_the_moment_that_its_project_is_made(fleet):
    admin = fleet.admin.at(NEAR)
    made = admin.post("/identity/v3/projects", {"project": {"name": "new"}}).expect(201)
    path = f"/fleet/v1/quotas/{made.json['project']['id']}/reserves/{FAR}"
    body = {"reserve": {"instances": 8, "cores": 24, "ram": RAM_MB}}
    assert admin.put(path, body).expect(200).json["reserve"]["is_held"]


@pytest.mark.parametrize("change", ["shrink", "delete"])
def test_what_a_reserve_gives_up_can_be_used_elsewhere(fleet, change):
    tenant = fleet.new_tenant("web", cores=20)
    reserve(tenant, FAR, 20).expect(200)
    assert_refused_for_the_reserve(tenant, NEAR, FAR)
    if change == "shrink":
        reserve(tenant, FAR, 5).expect(200)
        assert tenant.get(url(tenant, FAR)).expect(200).json["reserve"]["cores"] == 5
    else:
        fleet.admin.delete(url(tenant, FAR)).expect(204)
        tenant.get(url(tenant, FAR)).expect(404)
        fleet.admin.delete(url(tenant, FAR)).expect(404)
    assert len(fill(tenant, NEAR)) == (15 if change == "shrink" else 20)


def test_a_site_that_was_cut_learns_that_its_reserve_was_deleted(fleet):
    tenant = fleet.new_tenant("web", cores=20)
    reserve(tenant, FAR, 12).expect(200)
    fleet.cut(FAR)
    fleet.world.run_for(30)
    assert reserved(tenant) == {FAR: (12, None)}
    fleet.admin.delete(url(tenant, FAR)).expect(204)
    fleet.world.run_for(100)
    fleet.heal()
    fleet.world.run_for(IDLE_REMIND_S + 10)
    rows = fleet.admin.get(f"/fleet/v1/groups/{FAR}/if-cut").expect(200).json["projects"]
    assert not any(row["reserve"]["cores"] for row in rows)
    assert len(fill(tenant, NEAR)) == 20


def test_a_reserve_with_no_room_is_refused_and_changes_nothing(fleet):
    tenant = fleet.new_tenant("web", cores=20)
    reserve(tenant, FAR, 4).expect(200)
    reserve(tenant, OTHER, 3).expect(200)
    tenant.at(NEAR).boot(8, NEAR)
    refusal = reserve(tenant, FAR, 10).expect(409).json["conflictingRequest"]["message"]
    assert "only 9 of 20 are free" in refusal
    assert reserved(tenant) == {FAR: (4, True), OTHER: (3, True)}
    assert len(fill(tenant, NEAR)) == 5


def test_a_reserve_that_needs_a_silent_site_is_refused_and_changes_nothing(fleet):
    tenant = fleet.new_tenant("web", cores=20)
    settle_at(tenant, NEAR)
    fleet.cut(NEAR)
    reserve(tenant, NEAR, 4).expect(503)
    assert NEAR in reserve(tenant, FAR, 18).expect(503).body.decode()
    assert reserved(tenant) == {}


def test_a_reserve_does_not_wait_for_a_cut_site_that_has_a_reserve_too(fleet):
    tenant = fleet.new_tenant("web", cores=20)
    reserve(tenant, NEAR, 8).expect(200)
    fleet.cut(NEAR)
    reserve(tenant, FAR, 12).expect(200)


@pytest.mark.parametrize(
    "body",
    [
        {"cores": 4},
        {"instances": 1, "cores": -1, "ram": 1},
        {"instances": 1, "cores": 2**70, "ram": 1},
        {"instances": 1, "cores": 1.5, "ram": 1},
        {"instances": 0, "cores": 0, "ram": 0},
        {"instances": 1, "cores": 1, "ram": 1, "disk": 1},
        None,
    ],
)
def test_a_malformed_reserve_is_refused(fleet, body):
    fleet.admin.put(url(fleet.tenant, FAR), {"reserve": body}).expect(400)
    assert reserved(fleet.tenant) == {}


def test_a_reserve_needs_a_project_and_a_site_that_exist(fleet):
    for site in ("nowhere", "region-01"):
        reserve(fleet.tenant, site, 1).expect(404)
    body = {"reserve": {"instances": 1, "cores": 1, "ram": 1}}
    fleet.admin.put(f"/fleet/v1/quotas/nobody/reserves/{FAR}", body).expect(404)


def test_a_reserve_outlasts_a_lowered_limit_and_bounds_it(fleet):
    tenant = fleet.new_tenant("web", cores=60)
    settle_at(tenant, NEAR)
    reserve(tenant, FAR, 12).expect(200)
    fleet.admin.set_limits(tenant.project_id, cores=11).expect(409)
    fleet.admin.set_limits(tenant.project_id, cores=15).expect(200)
    assert len(fill(tenant, NEAR)) == 1
    assert launches_when_cut(tenant, FAR) == 12


def test_a_reserve_that_a_lowered_limit_emptied_fills_again_when_use_falls(fleet):
    tenant = fleet.new_tenant("web", cores=30)
    reserve(tenant, FAR, 8).expect(200)
    ids = fill(tenant, NEAR)
    fleet.admin.set_limits(tenant.project_id, cores=12).expect(200)
    assert reserved(tenant) == {FAR: (8, False)}
    remove(tenant.at(NEAR), ids[4:])
    fleet.world.run_for(10)
    assert_refused_for_the_reserve(tenant, NEAR, FAR)
    assert launches_when_cut(tenant, FAR) == 8


def test_a_reserve_outlasts_every_leader(make_fleet):
    fleet = make_fleet(sites=4, regions=1)
    tenant, site = fleet.new_tenant("web", cores=20), "site-004"
    reserve(tenant, site, 12, via=HUB).expect(200)
    for group in (site, HUB, ledger_of(tenant)):
        fleet.leader(group).power_off()
    fleet.world.run_for(10)
    assert len(fill(tenant, HUB)) == 8
    assert launches_when_cut(tenant, site) == 12


def test_a_reserve_whose_notices_were_lost_takes_effect_by_itself(make_fleet, monkeypatch):
    fleet = make_fleet(sites=4, regions=1)
    tenant, site = fleet.new_tenant("web", cores=20), "site-004"
    with monkeypatch.context() as patched:
        patched.setattr(Books, "_notify", lambda *_: None)
        reserve(tenant, site, 12, via=HUB).expect(504)
        fleet.leader(ledger_of(tenant)).power_off()
        fleet.world.run_for(10)
    fleet.world.run_for(IDLE_REMIND_S + 5)
    assert launches_when_cut(tenant, site) == 12


@pytest.mark.parametrize("backed_up", ["before", "after"])
def test_a_restored_site_gets_its_reserve_back_unasked(fleet, backed_up):
    tenant = fleet.new_tenant("web", cores=20)
    backup = back_up(fleet, FAR)
    reserve(tenant, FAR, 12).expect(200)
    assert len(fill(tenant, NEAR)) == 8
    restore(fleet, FAR, backup if backed_up == "before" else back_up(fleet, FAR))
    fleet.world.run_for(IDLE_REMIND_S + 15)
    assert reserved(tenant) == {FAR: (12, True)}
    assert launches_when_cut(tenant, FAR) == 12


@pytest.mark.parametrize("backed_up", ["before", "after"])
def test_a_restored_region_has_its_latest_reserves(fleet, backed_up):
    tenant = fleet.new_tenant("web", cores=20)
    region = ledger_of(tenant)
    backup = back_up(fleet, region)
    reserve(tenant, FAR, 12).expect(200)
    restore(fleet, region, backup if backed_up == "before" else back_up(fleet, region))
    fleet.world.run_for(10)
    assert len(fill(tenant, NEAR)) == 8


def test_a_retired_sites_reserve_is_freed(fleet):
    tenant = fleet.new_tenant("web", cores=20)
    reserve(tenant, FAR, 12).expect(200)
    retire(fleet, FAR)
    assert reserved(tenant) == {}
    assert len(fill(tenant, NEAR)) == 20


def test_the_forecast_and_the_metrics_say_what_a_cut_site_then_launches(fleet):
    web, batch = fleet.new_tenant("web", cores=20), fleet.new_tenant("batch", cores=20)
    reserve(web, FAR, 12).expect(200)
    web.at(FAR).boot(4, FAR)
    settle_at(batch, FAR)
    fleet.cut(FAR)
    admin = fleet.admin.at(FAR)
    rows = admin.get(f"/fleet/v1/groups/{FAR}/if-cut").expect(200).json["projects"]
    cores = {row["project"]: row["idle"]["cores"] for row in rows}
    metrics = admin.get("/metrics").expect(200).body.decode()
    assert f"skerry_quota_if_cut_cores {sum(cores.values())}.0" in metrics
    assert f'reserved_project_if_cut_cores{{project_id="{web.project_id}"}} 8.0' in metrics
    assert "skerry_quota_reserves_short 0.0" in metrics
    assert cores["web"] == len(fill(web, FAR, until=503)) == 8
    assert cores["batch"] == len(fill(batch, FAR, until=503)) > 0
