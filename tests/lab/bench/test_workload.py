from collections import Counter, defaultdict
from itertools import islice, takewhile
from random import Random
from statistics import fmean

from pytest import approx

from skerry.lab.bench.full_hosts import choose_hosts
from skerry.lab.bench.shares import divide, spread
from skerry.lab.bench.traces import LONE
from skerry.lab.bench.workload import FULLNESS, MEAN_LIFE_S, plan_workload


def test_the_full_size_load_has_the_stated_shape():
    workload = plan_workload([40 * 144] * 300, seed=5)
    everything = workload.launches(workload.tenants, Random(1))
    launches = list(takewhile(lambda launch: launch.at_s < 40, everything))
    by_site = Counter(launch.site for launch in launches)
    base = Counter(site for tenant in workload.tenants for site, _ in tenant.base)

    assert len(workload.tenants) == 5000
    assert len(launches) / 40 == approx(2000, rel=0.03)
    assert sum(tenant.mean_vms for tenant in workload.tenants) == approx(400_000, rel=0.01)
    assert max(by_site.values()) / (len(launches) / 300) == approx(10, rel=0.15)
    assert sum(launch.tenant == 0 for launch in launches) / len(launches) > 0.1
    assert sum(tenant.is_tight for tenant in workload.tenants) == 250
    assert max(base.values()) < 1500


def test_sites_of_mixed_sizes_get_loads_that_they_have_room_for():
    site_cores = [40 * 144, 144, 288, 144, 864] * 120
    workload = plan_workload(site_cores, seed=5, load=0.1, tenant_count=5000)
    launches = list(islice(workload.launches(workload.tenants, Random(1)), 60_000))
    by_site, used = Counter(launch.site for launch in launches), Counter()
    for site, cores in (vm for tenant in workload.tenants for vm in tenant.base):
        used[site] += cores
    at_large = [count for site, count in by_site.items() if site % 5 == 0]
    bursts = [launch.site for launch in launches if launch.burst.size > 4]

    assert workload.mean_life_s == MEAN_LIFE_S
    assert sum(at_large) / len(launches) == approx(0.8, abs=0.04)
    assert max(at_large) / fmean(at_large) == approx(10, rel=0.2)
    assert fmean(site % 5 == 0 for site in bursts) > 0.99
    assert used.total() / sum(site_cores) == approx(FULLNESS, abs=0.02)
    assert max(used[site] / cores for site, cores in enumerate(site_cores)) < FULLNESS + 0.1


def test_a_burst_enters_at_one_site_and_as_often_elsewhere_as_a_lone_launch():
    workload, random = plan_workload([40 * 144] * 30, seed=5), Random(2)
    entries, elsewhere = defaultdict(set), defaultdict(list)
    for launch in islice(workload.launches(workload.tenants, Random(1)), 100_000):
        entries[launch.burst].add(entry := workload.entry_of(launch, random))
        elsewhere[launch.burst == LONE].append(entry != launch.site)
    del entries[LONE]
    assert {len(sites) for sites in entries.values()} == {1}
    assert [fmean(elsewhere[True]), fmean(elsewhere[False])] == approx([0.15, 0.15], abs=0.04)


def test_a_large_tenant_is_sliced_and_loses_none_of_its_load():
    tenants = plan_workload([40 * 144] * 30, seed=5).tenants
    shares = spread(divide(tenants, 16), 0.03)
    senders = [tenant for share in shares for tenant in share]
    assert max(tenant.share for tenant in senders if tenant.number == 0) <= 0.03
    assert sum(tenant.share for tenant in senders) == approx(1)
    assert sorted(vm for t in senders for vm in t.base) == sorted(
        v for t in tenants for v in t.base
    )


def test_one_host_in_fifty_is_filled_but_none_where_the_load_needs_it():
    assert len(choose_hosts([{"hosts": [{}] * 40}] * 300, FULLNESS)) == 240
    assert not choose_hosts([{"hosts": [{}] * 4}] * 300, FULLNESS)
