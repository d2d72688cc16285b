"""A cut site or a lost region takes only a bounded part of a project's spare rights with it."""

import pytest

from tests.quota.probes import NEAR, fill, ledger_of, remove, usage

UNLIMITED = {"instances": -1, "cores": -1, "ram": -1}
REST_S = 25


def launch_slowly(tenant, sites, count):
    ids = []
    for n in range(count):
        site = sites[n % len(sites)]
        ids.append(tenant.at(site).boot(1, site))
        tenant.fleet.world.run_for(2)
    tenant.fleet.world.run_for(REST_S)
    return ids


def idle_servers(tenant):
    return {h.holder: h.idle.instances for h in usage(tenant).holdings if h.idle.instances}


@pytest.mark.parametrize(
    ("limit", "sites_used", "loses_ledger", "rebuilt"),
    [
        (90, 1, False, 30),
        (90, 3, False, 30),
        (40, 3, False, 5),
        (1000, 1, True, 30),
        (90, 1, True, 30),
    ],
)
def test_a_lost_region_leaves_the_lesser_of_the_use_and_half_of_the_spare(
    make_fleet, limit, sites_used, loses_ledger, rebuilt
):
    fleet = make_fleet(sites=9, regions=3, replicas=1, hosts=2, host_vcpus=32, index_nodes=1)
    tenant = fleet.new_tenant("web", instances=limit)
    ledger = ledger_of(tenant)
    elsewhere, other = sorted({fleet.groups[site].region for site in fleet.sites} - {ledger})
    lost, left = (
        [site for site in fleet.sites if fleet.groups[site].region == region]
        for region in (ledger if loses_ledger else other, elsewhere)
    )
    launch_slowly(tenant, lost[:sites_used], 30)
    outside = {site: idle for site, idle in idle_servers(tenant).items() if site not in lost}
    assert sum(outside.values()) >= rebuilt
    fleet.world.internet.isolated_sites.update(lost)
    fleet.world.run_for(15)
    for _ in range(rebuilt):
        tenant.at(left[0]).launch(1, left[0]).expect(202)


def test_distant_rights_are_found_when_the_centre_and_the_ledger_are_both_lost(make_fleet):
    fleet = make_fleet(sites=15, regions=5, replicas=1, hosts=2, host_vcpus=32, index_nodes=1)
    tenant = fleet.new_tenant("web", instances=90)
    lost = [site for site in fleet.sites if fleet.groups[site].region == ledger_of(tenant)]
    launch_slowly(tenant, lost[:1], 30)
    fleet.world.internet.isolated_sites.update(lost)
    fleet.world.run_for(15)
    farthest = max(fleet.sites, key=lambda site: fleet.world.internet.round_trip_s(lost[0], site))
    assert len(fill(tenant, farthest, until=503)) >= 30


@pytest.mark.parametrize("limits", [{}, UNLIMITED, {"cores": 60}], ids=str)
def test_a_limit_is_lowered_past_a_cut_site_that_the_project_never_used(fleet, limits):
    tenant = fleet.new_tenant("web", **limits)
    launch_slowly(tenant, [NEAR], 3)
    idle = idle_servers(tenant)
    cut = max(sorted(idle.keys() - {NEAR}), key=idle.get)
    fleet.world.internet.isolated_sites.add(cut)
    fleet.world.run_for(8)
    path = f"/compute/v2.1/os-quota-sets/{tenant.project_id}"
    fleet.admin.at(NEAR).put(path, {"quota_set": {"instances": 30}}).expect(200)
    # The centre may have the site paid once more before it learns of the cut.
    assert len(fill(tenant, NEAR, until=503)) >= 30 - 3 - 2 * idle[cut] > 0


def test_a_project_with_no_limit_and_one_server_has_few_rights_at_few_sites(fleet):
    tenant = fleet.new_tenant("web", **UNLIMITED)
    launch_slowly(tenant, [NEAR], 1)
    idle = idle_servers(tenant)
    assert idle.pop(NEAR) > 50
    assert 0 < len(idle) <= 3 and max(idle.values()) < 20


def test_rights_follow_a_project_as_it_grows_and_then_cost_no_more_notes(fleet):
    tenant = fleet.new_tenant("web", **UNLIMITED)
    launch_slowly(tenant, [NEAR], 1)

    def most_elsewhere():
        return max(count for site, count in idle_servers(tenant).items() if site != NEAR)

    def notes():
        return sum(fleet.leader(group).runtime.counts["quota_notes"] for group in fleet.groups)

    ids = launch_slowly(tenant, [NEAR], 50)
    assert most_elsewhere() > 25
    remove(tenant, ids)
    fleet.world.run_for(REST_S)
    assert most_elsewhere() < 25
    sent = notes()
    fleet.world.run_for(60)
    assert notes() == sent
