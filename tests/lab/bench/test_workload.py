from collections import Counter
from itertools import takewhile
from random import Random

from pytest import approx

from skerry.lab.bench.workload import plan_workload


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
