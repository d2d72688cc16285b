"""A project whose centre is busy with many sites keeps its rights in pools, and its limit exact."""

import subprocess
from collections import Counter
from functools import partial
from pathlib import Path

import pytest

from skerry.quota.policy import Policy
from skerry.quota.rights import read_rights
from tests.quota.probes import count, fill, idle_cores, ledger_of, remove, usage

LIMIT = 200
SITES = [f"site-{n:03}" for n in range(1, 13)]


@pytest.fixture
def fleet(make_fleet, monkeypatch):
    monkeypatch.setattr("skerry.quota.site.Policy", partial(Policy, pool_at_load=10))
    return make_fleet(sites=12, regions=3, replicas=1, hosts=4, host_vcpus=64, index_nodes=1)


@pytest.fixture
def giant(fleet):
    return fleet.new_tenant("giant", cores=LIMIT)


def appointment(tenant, site=SITES[0]):
    return read_rights(tenant.fleet.leader(site).program.homes.local, tenant.project_id).centre


def launch_at(tenant, sites, each):
    begun = [tenant.at(site).begin_launch(1, site) for _ in range(each) for site in sites]
    tenant.fleet.world.run_until(lambda: all(launch.done for launch in begun))
    return [launch.result() for launch in begun]


def pool(tenant):
    """Returns the depots, the customers, and the ids of the four servers at each site."""
    ids = [reply.expect(202).id for _ in range(4) for reply in launch_at(tenant, SITES, 1)]
    tenant.fleet.world.run_for(5)
    assert all(appointment(tenant, site).is_pooled for site in SITES)
    atlas = tenant.fleet.leader(SITES[0]).program.quota._atlas.pools
    depots = [atlas.depot_of(region, tenant.project_id) for region in atlas.regions]
    customers = [site for site in SITES if site not in (*depots, appointment(tenant).site)]
    return depots, customers, {site: ids[n :: len(SITES)] for n, site in enumerate(SITES)}


def total(fleet, name):
    return sum(count(fleet, site, name) for site in SITES)


def test_one_site_can_spend_all_of_a_pooled_limit_and_no_more(giant):
    depots, customers, _ = pool(giant)
    assert sum(idle_cores(giant, depot) for depot in depots) > 0.3 * (LIMIT - 48)
    assert len(fill(giant, customers[0])) == LIMIT - 48
    assert appointment(giant).is_pooled


def test_a_race_past_a_pooled_limit_fills_it_exactly_through_the_depots(fleet, giant):
    _, customers, _ = pool(giant)
    far_before = sum(count(fleet, site, "quota_far_waits") for site in customers)
    statuses = Counter(reply.status for reply in launch_at(giant, SITES, 25))
    assert statuses == {202: LIMIT - 48, 403: 300 - (LIMIT - 48)}
    assert total(fleet, "quota_proxied_waits") >= 25
    assert sum(count(fleet, site, "quota_far_waits") for site in customers) == far_before


def test_a_batch_at_a_customer_gets_all_the_room_that_is_left(giant):
    _, (one, other, *_), _ = pool(giant)
    giant.at(one).launch(1, one, min_count=100, max_count=100).expect(202)
    giant.at(other).launch(1, other, min_count=53, max_count=100).expect(403)
    giant.at(other).launch(1, other, min_count=1, max_count=100).expect(202)
    assert sum(holding.used.cores for holding in usage(giant).holdings) == LIMIT


def test_a_calm_project_stops_pooling_and_falls_silent(fleet, giant):
    _, customers, _ = pool(giant)
    fleet.world.run_for(100)
    assert not any(appointment(giant, site).is_pooled for site in SITES)
    notes = total(fleet, "quota_notes")
    fleet.world.run_for(60)
    assert total(fleet, "quota_notes") == notes
    assert len(fill(giant, customers[0])) == LIMIT - 48


def test_a_busy_project_at_few_sites_is_not_pooled(giant):
    statuses = {reply.status for reply in launch_at(giant, SITES[:2], 120)}
    assert statuses == {202, 403} and not appointment(giant).is_pooled


def test_no_project_is_pooled_until_every_node_knows_how(fleet, giant, monkeypatch):
    monkeypatch.setattr("skerry.quota.site.fleet_uses", lambda *_: False)
    assert {reply.status for reply in launch_at(giant, SITES, 20)} == {202, 403}
    assert not any(appointment(giant, site).is_pooled for site in SITES)


def test_a_cut_customer_keeps_what_its_deletes_free(fleet, giant):
    _, (site, other, *_), _ = pool(giant)
    ids = [giant.at(site).boot(1, site) for _ in range(60)]
    fleet.cut(site)
    remove(giant.at(site), ids)
    fleet.world.run_for(5)
    assert len(fill(giant, site, until=503)) >= 60
    fill(giant, other, until=503)
    refusal = giant.at(other).launch(1, other).json["serviceUnavailable"]["message"]
    assert f"and {site} did not answer" in refusal


@pytest.mark.parametrize("at_depot", [False, True])
def test_a_reserve_is_kept_from_a_pooled_projects_other_sites(fleet, giant, at_depot):
    depots, customers, _ = pool(giant)
    holder, other = depots[0] if at_depot else customers[0], customers[1]
    url, size = f"/fleet/v1/quotas/{giant.project_id}/reserves/{holder}", {"cores": 24}
    fleet.admin.put(url, {"reserve": size | {"instances": 24, "ram": 2**20}}).expect(200)
    assert len(fill(giant, other)) == LIMIT - 48 - 20
    assert f"reserve at {holder}" in giant.at(other).launch(1, other).json["forbidden"]["message"]
    assert len(fill(giant, holder)) == 20 and appointment(giant).is_pooled


def test_a_region_launches_on_without_its_depot(fleet, giant):
    depots, customers, _ = pool(giant)
    depot = next(name for name in depots if name != appointment(giant).site)
    fleet.leader(depot).kill()
    assert {reply.status for reply in launch_at(giant, customers, 8)} == {202}


FALLS_SHORT = pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="journal/bugs/lost-region-takes-over-half.md"
)


@pytest.mark.parametrize("loses_ledger", [False, pytest.param(True, marks=FALLS_SHORT)])
def test_a_lost_region_leaves_half_of_a_pooled_projects_spare(
    fleet, giant, monkeypatch, loses_ledger
):
    monkeypatch.setattr("skerry.quota.pools.choice.LEAST_STAY_S", 1000)
    pool(giant)
    lost, left = (
        [site for site in SITES if (fleet.groups[site].region == ledger_of(giant)) == has_ledger]
        for has_ledger in (loses_ledger, not loses_ledger)
    )
    lost = [site for site in lost if fleet.groups[site].region == fleet.groups[lost[0]].region]
    for _ in range(4):
        remove(giant, [reply.expect(202).id for reply in launch_at(giant, lost, 25)])
    fleet.world.run_for(3)
    assert appointment(giant).is_pooled
    fleet.world.internet.isolated_sites.update(lost)
    assert len(fill(giant, left[0], until=503)) >= (LIMIT - 48) / 2


@pytest.mark.slow
@pytest.mark.timeout(600)
@pytest.mark.parametrize(
    "load",
    [
        "--kind=shock",
        "--kind=over --seed=203 --seconds=15",
        "--kind=flood --seconds=15",
        "--kind=flood --seed=4 --seconds=15 --leaders pools_from_s=0",
        "--kind=flood --seed=1 --seconds=15",
    ],
    ids=[
        "a burst",
        "its limit",
        "far over its limit",
        "far over its limit, with a centre that is swamped at once",
        "far over its limit and already pooled",
    ],
)
def test_a_giant_on_300_modelled_sites_does_not_collapse(load):
    check = Path(__file__).parents[2] / "experiments/quota/collapse"
    done = subprocess.run([check, *load.split()], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
