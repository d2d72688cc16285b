"""A load of the family, in the form that the drivers send to a lab."""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace
from itertools import accumulate
from random import Random
from typing import Any, cast

from skerry.lab.bench.accounts import DISK_GB_PER_CORE
from skerry.lab.bench.family import SECONDS, FamilyLoad
from skerry.lab.bench.giants import GIANT, LAUNCHES_SHARE, Giant, draw_giant, spilled
from skerry.lab.bench.traces import Amount, Life, Trace, changes, peak
from skerry.lab.bench.workload import Launch, Tenant, Workload
from skerry.runtime.errors import Invalid

# A quota with less headroom than this over the tenant's peak is timed as a tight one.
TIGHT_HEADROOM = 1.3
# The most of a site that a giant takes.
GIANTS_PART = 0.25


@dataclass
class TracedTenant(Tenant):
    trace: Trace = field(kw_only=True)

    @property
    def limits(self) -> Amount:
        return self.trace.limits

    def prefill(self) -> list[Life]:
        return self.trace.prefill

    def sliced(self, count: int) -> list[Tenant]:
        """The slices share each burst, so that no one process has to send it all."""
        whole, slices = self.trace, super().sliced(count)
        for n, part in enumerate(slices):
            assert isinstance(part, TracedTenant)
            prefill, launches = whole.prefill[n::count], whole.launches[n::count]
            part.trace = replace(whole, prefill=prefill, launches=launches)
        return slices


@dataclass
class TracedWorkload(Workload):
    traces: list[Trace] = field(kw_only=True)

    def launches(self, tenants: Sequence[Tenant], random: Random) -> Iterator[Launch]:
        return heapq.merge(*(_launches(cast(TracedTenant, each).trace) for each in tenants))

    def flavors(self) -> set[tuple[int, int]]:
        return {(vm.cores, vm.ram_mb) for t in self.traces for vm in t.prefill + t.launches}


def trace_workload(
    kind: str, seed: int, positions: Sequence[Sequence[float]], seconds: float, load: float
) -> TracedWorkload:
    """The first `seconds` of that load. It has no resizes, which would change its headroom."""
    family, whole_s = FamilyLoad(kind, seed, positions, seconds, load), max(seconds, SECONDS)
    whole = [family.tenant(number) for number in range(family.tenant_count)]
    # One is added so that every tenant has some share of the reads.
    total = sum(len(trace.launches) + 1 for trace in whole)
    tenants = [_tenant(t, (len(t.launches) + 1) / total, seconds, whole_s) for t in whole]
    traces = [tenant.trace for tenant in tenants]
    rate = total / whole_s
    return TracedWorkload(len(positions), rate, math.nan, [*tenants], kind, 0.0, traces=traces)


def giant_workload(
    giant: Giant, seed: int, site_cores: Sequence[int], seconds: float
) -> TracedWorkload:
    """Its one tenant has its share of the launches of the whole fleet."""
    largest = max(site_cores)
    whole = draw_giant(giant, len(site_cores), seed, seconds, [c / largest for c in site_cores])
    whole = spilled(replace(whole, number=1), [GIANTS_PART * cores for cores in site_cores])
    tenant, rate = _tenant(whole, LAUNCHES_SHARE, seconds, seconds), giant.rate / LAUNCHES_SHARE
    traces = [tenant.trace]
    return TracedWorkload(len(site_cores), rate, math.nan, [tenant], GIANT, 0.0, traces=traces)


def check_room(
    sites: list[dict[str, Any]], workloads: Sequence[TracedWorkload], seconds: float
) -> None:
    """The family tests quota, so no launch of it may find its site full."""
    prefill: defaultdict[int, list[Life]] = defaultdict(list)
    launches: defaultdict[int, list[Life]] = defaultdict(list)
    for trace in (trace for workload in workloads for trace in workload.traces):
        for by_site, vms in ((prefill, trace.prefill), (launches, trace.launches)):
            for vm in vms:
                by_site[vm.site].append(vm)
    flavors = [flavor for workload in workloads for flavor in workload.flavors()]
    largest_cores, largest_ram_mb = map(max, zip(*flavors, strict=True))
    needs = []
    for number, site in enumerate(sites):
        most = peak(prefill[number], changes(prefill[number], launches[number], seconds))
        # Twice the mean, as a host may run out of either unit with some of the other left.
        share = 2 / len(site["hosts"])
        cores = math.ceil(share * most.cores) + largest_cores
        ram_mb = math.ceil(share * most.ram_mb) + largest_ram_mb
        need = {"vcpus": cores, "ram_mb": ram_mb, "disk_gb": cores * DISK_GB_PER_CORE}
        if any(host[unit] < need[unit] for host in site["hosts"] for unit in need):
            needs.append(need.values())
    if needs:
        size = ",".join(str(max(unit)) for unit in zip(*needs, strict=True))
        raise Invalid(
            f"The hosts of {len(needs)} sites may be too small for this load. "
            f"Make a lab with at least --host-size {size}."
        )


def _tenant(whole: Trace, share: float, seconds: float, whole_s: float) -> TracedTenant:
    most = peak(whole.prefill, whole.changes(whole_s))
    uses = Counter(vm.site for vm in whole.prefill + whole.launches).most_common() or [(0, 1)]
    launches = [vm for vm in whole.launches if vm.born_s < seconds]
    trace = Trace(whole.number, whole.limits, _within(whole.limits, whole.prefill), launches)
    return TracedTenant(
        number=whole.number,
        share=share,
        mean_vms=len(trace.prefill),
        is_tight=any(a < TIGHT_HEADROOM * b for a, b in zip(whole.limits, most, strict=True)),
        sites=[site for site, _ in uses],
        launch_steps=list(accumulate(count for _, count in uses)),
        base=[(vm.site, vm.cores) for vm in trace.prefill],
        instances_limit=whole.limits.instances,
        cores_limit=whole.limits.cores,
        trace=trace,
    )


def _within(limits: Amount, vms: list[Life]) -> list[Life]:
    """The oldest of them that the limits admit."""
    cores = ram_mb = 0
    for count, vm in enumerate(vms):
        cores, ram_mb = cores + vm.cores, ram_mb + vm.ram_mb
        if count >= limits.instances or cores > limits.cores or ram_mb > limits.ram_mb:
            return vms[:count]
    return vms


def _launches(trace: Trace) -> Iterator[Launch]:
    for vm in trace.launches:
        life_s = vm.dies_s - vm.born_s
        yield Launch(vm.born_s, trace.number, vm.site, vm.cores, life_s, vm.ram_mb, vm.burst)
