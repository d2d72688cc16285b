from collections import Counter
from operator import truediv

import pytest

from skerry.lab.bench.calls import OWN_SITE_LAUNCH
from skerry.lab.bench.family import FULL, KINDS, SECONDS, FamilyLoad, StatedLoad, draw_geography
from skerry.lab.bench.figures import Figures
from skerry.lab.bench.giants import giant_for
from skerry.lab.bench.headlines import headlines, keep_apart
from skerry.lab.bench.traced import GIANTS_PART, check_room, giant_workload, trace_workload
from skerry.lab.bench.traces import changes, peak
from skerry.runtime.errors import Invalid

POSITIONS = draw_geography(20, 1).positions


def tenants(kind, seed=1):
    load = FamilyLoad(kind, seed, POSITIONS)
    return [load.tenant(number) for number in range(load.tenant_count)]


def headroom(trace):
    most = peak(trace.prefill, trace.changes(SECONDS))
    return min(limit / max(used, 1) for limit, used in zip(trace.limits, most, strict=True))


def test_a_tenant_is_the_same_whichever_others_were_drawn():
    assert FamilyLoad("mixed", 1, POSITIONS).tenant(7) == tenants("mixed")[7]
    assert FamilyLoad("mixed", 2, POSITIONS).tenant(7) != tenants("mixed")[7]


def test_a_short_run_is_the_start_of_the_same_load():
    assert FamilyLoad("tight", 1, POSITIONS, seconds=30).tenant(0) == tenants("tight")[0]


@pytest.mark.parametrize("kind", KINDS)
def test_no_launch_of_the_eight_kinds_passes_a_limit(kind):
    assert min(map(headroom, tenants(kind))) >= 1


def test_some_tenants_of_the_full_kind_pass_their_limits():
    assert 0.1 < sum(headroom(trace) < 1 for trace in tenants(FULL)) / 200 < 0.4


def test_each_kind_pushes_its_own_axis():
    def tight_share(kind):
        return sum(headroom(trace) < 1.35 for trace in tenants(kind))

    def sites_used(kind):
        return sum(len({vm.site for vm in trace.launches}) for trace in tenants(kind))

    def large_share(kind):
        sizes = Counter(vm.cores >= 16 for trace in tenants(kind) for vm in trace.launches)
        return sizes[True] / sizes.total()

    assert tight_share("tight") > 4 * tight_share("roomy")
    assert sites_used("wide") > 1.5 * sites_used("roomy")
    assert large_share("large") > 1.5 * large_share("roomy")


def test_the_stated_load_keeps_its_rate_a_site():
    load = StatedLoad(1, 6, seconds=100)
    launches = sum(len(load.tenant(number).launches) for number in range(load.tenant_count))
    assert launches == pytest.approx(6 * 100 * 2000 / 300, rel=0.15)


def test_hosts_that_are_too_small_are_refused_with_a_size_that_will_do():
    def sites(size):
        return [{"hosts": [dict(zip(("vcpus", "ram_mb", "disk_gb"), size, strict=True))] * 4}] * 5

    workloads = [trace_workload("large", 1, POSITIONS[:5], 60, 1)]
    with pytest.raises(Invalid, match="--host-size") as refusal:
        check_room(sites((144, 589824, 4000)), workloads, 60)
    advised = [int(n) for n in str(refusal.value).split()[-1].rstrip(".").split(",")]
    check_room(sites(advised), workloads, 60)


def test_kinds_side_by_side_keep_their_own_figures():
    total = Figures()
    for kind, took_ms in (("roomy", 2), ("tight", 300), ("tight", 300)):
        part = Figures()
        part.add(OWN_SITE_LAUNCH, took_ms)
        keep_apart(part, kind)
        total.merge(part)
    rows = headlines(total)
    assert (rows["roomy"]["launches"], rows["tight"]["launches"]) == (1, 2)
    assert (rows["roomy"]["p99"], rows["tight"]["p99"]) == pytest.approx((2, 300), rel=0.02)
    assert rows["tight"]["403 p99"] is None


def test_a_giant_keeps_to_its_part_of_each_site_and_its_slices_send_all_of_it():
    workload = giant_workload(giant_for(40, 4000, 0.09), 1, [5760] * 20, 60)
    (giant,) = workload.tenants
    for site in range(20):
        prefill = [vm for vm in giant.trace.prefill if vm.site == site]
        launches = [vm for vm in giant.trace.launches if vm.site == site]
        assert 0 < peak(prefill, changes(prefill, launches, 60)).cores <= GIANTS_PART * 5760
    assert (
        1 <= min(map(truediv, giant.limits, peak(giant.prefill(), giant.trace.changes(60)))) < 1.1
    )
    assert list(workload.launches(giant.sliced(3), None)) == sorted(
        workload.launches([giant], None)
    )
