"""One whole run: set up, fill the fleet, hold the load, audit, and clean up."""

import math
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

import uvloop

from skerry.lab.absence import sites_missing
from skerry.lab.bench import machines, usage
from skerry.lab.bench.accounts import Access, prepare
from skerry.lab.bench.driver import Driver
from skerry.lab.bench.family import FamilyLoad
from skerry.lab.bench.figures import Figures
from skerry.lab.bench.fleet import SERVERS, Fleet, for_each, leaders_of
from skerry.lab.bench.full_hosts import choose_hosts, empty_hosts, fill_hosts
from skerry.lab.bench.giants import GIANT, LAUNCHES_SHARE, SERVERS_SHARE, giant_for
from skerry.lab.bench.report import Result
from skerry.lab.bench.shares import Shares, divide, spread
from skerry.lab.bench.tools import OWN_NETWORK, ToolsDriver
from skerry.lab.bench.traced import check_room, giant_workload, trace_workload
from skerry.lab.bench.workload import (
    FULLNESS,
    LAUNCHES_PER_SITE_S,
    MEAN_CORES,
    STATED,
    Keys,
    Tenant,
    Workload,
    plan_workload,
    sends_keys,
)
from skerry.lab.wan.routes import RelayReport, combine
from skerry.runtime.errors import Invalid, Unavailable

LAUNCHES_PER_PROCESS_S = 200
LAUNCHES_PER_TENANT_PROCESS_S = 90
LAUNCHES_PER_GIANTS_PROCESS_S = 65
# From this many, a giant's machine sends nothing else.
PARTS_WITH_ONE_FOR_A_GIANT = 6
PROGRESS_EVERY_S = 10.0
# Past the 5 s in which a listing must catch up.
SETTLE_S = 6.0


@dataclass(frozen=True)
class Plan:
    seed: int
    seconds: float = 60.0
    warmup_s: float = 20.0
    load: float = 1.0
    fullness: float = FULLNESS
    # Of the stated load, if they are not to follow from the number of sites.
    tenants: int | None = None
    # Making the tenants takes at least this long, and so does the fill.
    set_up_s: float = 0.0
    # The most projects that all the parts together make in a second.
    projects_per_s: float = math.inf
    # Fills the fleet while its tenants are made, which nearly halves a paced set-up. It is off as
    # neither step can then be timed alone. Turn it on where machines are paid for by the minute
    # (journal/design/many-machines.md).
    fill_meanwhile: bool = False
    # The load goes on for so long after the timing, for faults that must stay out of its figures.
    aftermath_s: float = 0.0
    reads: bool = True
    # Of the short-lived VMs, those that are polled until ACTIVE and until they are gone.
    follow: float = 1.0
    # Sends nothing to a site's leader, as a balancer in front of a hot site would. It cut a full
    # site's launch p99 from 137 ms or more to 42-106 (journal/design/hot-site.md). It is off
    # because it adds a hop at a quiet site. Turn it on when the leader's core is the limit.
    spare_leaders: bool = False
    processes: int | None = None
    keep: bool = False
    # For a run from several machines: this one's number, how many, and when the load begins.
    part: int = 0
    parts: int = 1
    start_at: float | None = None
    # The stated load alone, or kinds of the family side by side, each with tenants of its own.
    kinds: tuple[str, ...] = (STATED,)
    # Gives those kinds as many tenants as it takes to send `load` times the peak between them.
    at_peak: bool = False
    # Adds a giant tenant, with this share of its quota to spare. With 0 it is at its limit.
    giant: float | None = None
    # The stated load as real tools send it.
    tools: bool = False
    keys: Keys = "half"
    # Without the further site that is cut, and the one that is not built.
    whole: bool = False
    # The site that the operator has cut, in place of a further one.
    cut: str | None = None


def run_bench(
    directory: Path,
    plan: Plan,
    say: Callable[[str], None],
    when_filled: Callable[[], float] | None = None,
) -> Result:
    """`when_filled` may wait for other parts. It returns the Unix time at which the load begins."""
    Fleet(directory).site_cores()  # A lab that cannot take the load is refused before it changes.
    with sites_missing(directory, plan.whole, plan.cut, say) as cut:
        return _run(directory, plan, cut, say, when_filled)


def _run(
    directory: Path,
    plan: Plan,
    cut: str,
    say: Callable[[str], None],
    when_filled: Callable[[], float] | None,
) -> Result:
    fleet = Fleet(directory)
    workloads = _workloads(fleet, plan)
    access = uvloop.run(prepare(fleet, [size for w in workloads for size in w.flavors()]))
    missing = uvloop.run(Fleet(directory).count_missing(access.admin_token, cut))
    ours = [(workload, own) for workload in workloads for own in _our_shares(workload, plan)]
    tenants = [tenant for _, own in ours for tenant in own]
    base_vms = sum(len(tenant.base) for tenant in tenants)
    spared = leaders_of(directory) if plan.spare_leaders else []
    drivers = [
        (ToolsDriver if plan.tools and workload.kind != GIANT else Driver)(
            Fleet(directory, spared),
            workload,
            own,
            access,
            f"{plan.seed} {own[0].number}{own[0].prefix}",
            len(plan.kinds),
            lambda tenant: sends_keys(plan.keys, tenant, plan.seed),
            missing,
        )
        for workload, own in ours
    ]
    for driver in drivers:
        driver.calls.aftermath_s = plan.aftermath_s
    shares = Shares(drivers)
    step_seconds = {}

    def step(name: str, label: str, total: int, *arguments: float) -> None:
        say(f"{label} ({total:,})")
        started, tell = time.monotonic(), _now_and_then(say)
        shares.do(name, lambda done: tell(f"  {done:,} of {total:,}"), *arguments)
        step_seconds[name] = time.monotonic() - started

    try:
        full = choose_hosts(fleet.sites, plan.fullness) if STATED in plan.kinds else []
        full = full[plan.part :: plan.parts]
        say(f"Filling a few hosts ({len(full):,})")
        ballast_token = uvloop.run(fill_hosts(directory, access, full))
        paced_s = sum(len(workload.tenants) for workload in workloads) / plan.projects_per_s
        making_s = max(plan.set_up_s, paced_s)
        if plan.fill_meanwhile:
            step("create_and_fill", "Creating tenants and their long-lived VMs", base_vms, making_s)
        else:
            step("create_tenants", "Creating tenants", len(tenants), making_s)
            step("fill", "Launching the long-lived VMs", base_vms, plan.set_up_s)
        if when_filled:
            plan = replace(plan, start_at=when_filled())
        rate = sum(w.launches_per_s * tenant.share for w in workloads for tenant in w.tenants)
        say(f"Holding {rate:,.0f} launches/s, after {plan.warmup_s:g} s untimed")
        figures = Figures()
        memory_mb, (before, after) = _hold(shares, directory, plan, figures, say)
        time.sleep(SETTLE_S)
        try:
            step("audit", "Checking each tenant's VMs", len(tenants))
            uvloop.run(_audit_hosts(Fleet(directory), access, figures, plan))
        except Unavailable as error:
            # The run has failed, but its figures may show why.
            figures.wrong(f"the VMs could not be checked at the end: {error}")
        for part in shares.do("figures", lambda _: None):
            figures.merge(part)
        if not plan.keep:
            step("clean_up", "Deleting the VMs", base_vms)
            uvloop.run(empty_hosts(directory, ballast_token))
    finally:
        shares.close()
    shape, used = (plan.seed, plan.seconds, len(fleet.sites)), [machines.between(before, after)]
    cores = used[0].cores()
    cores["region nodes"] += cores.pop(machines.INDEX_NODES, 0)
    return Result(*shape, figures, dict(cores), memory_mb, step_seconds, before.at, used)


def _workloads(fleet: Fleet, plan: Plan) -> list[Workload]:
    """A giant's launches and servers come out of the others', so that the totals stay."""
    site_cores, seconds = fleet.site_cores(), plan.warmup_s + plan.seconds + plan.aftermath_s
    rate, load, fullness = (
        len(site_cores) * LAUNCHES_PER_SITE_S * plan.load,
        plan.load,
        plan.fullness,
    )
    others_rate = rate if plan.giant is None else rate * (1 - LAUNCHES_SHARE)
    traced, stated = [], []
    if STATED in plan.kinds:
        servers = sum(site_cores) * fullness / MEAN_CORES
        fullness *= 1 if plan.giant is None else 1 - SERVERS_SHARE
        load *= others_rate / rate
        stated = [plan_workload(site_cores, plan.seed, load, fullness, plan.tenants)]
    else:
        positions = [site["position"] for site in fleet.sites]
        if plan.at_peak:
            load = others_rate / sum(
                FamilyLoad(k, plan.seed, positions).mean_rate for k in plan.kinds
            )
        traced = [trace_workload(kind, plan.seed, positions, seconds, load) for kind in plan.kinds]
        rate = sum(workload.launches_per_s for workload in traced) / (1 - LAUNCHES_SHARE)
        servers = sum(len(t.base) for w in traced for t in w.tenants) / (1 - SERVERS_SHARE)
    if plan.giant is not None:
        giant = giant_for(LAUNCHES_SHARE * rate, math.ceil(SERVERS_SHARE * servers), plan.giant)
        traced.append(giant_workload(giant, plan.seed, site_cores, seconds))
    if not stated:
        check_room(fleet.sites, traced, seconds)
    return [*stated, *traced]


def _our_shares(workload: Workload, plan: Plan) -> list[list[Tenant]]:
    """The tenants of each process on this machine."""
    if workload.kind == GIANT:
        # The first part has the largest of the other tenants.
        whole = [workload.tenants] if plan.part == plan.parts - 1 else []
        return spread(whole, LAUNCHES_PER_GIANTS_PROCESS_S / workload.launches_per_s)
    most = LAUNCHES_PER_PROCESS_S if workload.kind == STATED else LAUNCHES_PER_TENANT_PROCESS_S
    parts = plan.parts - (plan.giant is not None and plan.parts >= PARTS_WITH_ONE_FOR_A_GIANT)
    count = plan.processes or math.ceil(workload.launches_per_s / parts / most)
    ours = divide(workload.tenants, count * parts)[plan.part :: parts] if plan.part < parts else []
    if plan.reads:
        return spread(ours, LAUNCHES_PER_TENANT_PROCESS_S / workload.launches_per_s)
    return ours


def _hold(
    shares: Shares, directory: Path, plan: Plan, figures: Figures, say: Callable[[str], None]
) -> tuple[dict[str, float], list[machines.Reading]]:
    pids = usage.pids_by_role(Fleet(directory).cluster, shares.pids)
    wait_s = 0.5 if plan.start_at is None else plan.start_at - time.time()
    if wait_s < 0:
        raise Invalid(f"Filling the fleet ended {-wait_s:.0f} s after --start-at. Allow more time.")
    start = time.monotonic() + wait_s
    marks = [start + plan.warmup_s, start + plan.warmup_s + plan.seconds]
    relayed: list[RelayReport] = []
    readings: list[machines.Reading] = []
    tell = _now_and_then(say)

    def sample_if_due() -> None:
        if len(readings) < len(marks) and time.monotonic() >= marks[len(readings)]:
            readings.append(machines.read(directory, shares.pids))
            relayed.append(usage.relayed_here(directory))
            say("Timing starts" if len(readings) == 1 else "Timing ends")

    def tick(_done: int) -> None:
        sample_if_due()
        if len(readings) == 1:
            tell(f"  {time.monotonic() - marks[0]:.0f} of {plan.seconds:g} s")

    shares.do("run", tick, start, plan.warmup_s, plan.seconds, plan.reads, plan.follow)
    while len(readings) < len(marks):
        time.sleep(0.05)
        sample_if_due()
    usage.note_wan(figures, combine(relayed[1:], since=relayed[0]))
    return usage.mean_memory_mb(pids), readings


def _now_and_then(say: Callable[[str], None]) -> Callable[[str], None]:
    said_at = time.monotonic()

    def tell(text: str) -> None:
        nonlocal said_at
        if time.monotonic() - said_at >= PROGRESS_EVERY_S:
            said_at = time.monotonic()
            say(text)

    return tell


async def _audit_hosts(fleet: Fleet, access: Access, figures: Figures, plan: Plan) -> None:
    """No host holds more than it has, and no address is shared."""

    async def audit(number: int) -> None:
        site = fleet.sites[number]
        path = f"{SERVERS}/detail?all_tenants=1&limit=1000&availability_zone={site['name']}"
        rows = await fleet.rows(number, path, access.admin_token)
        used: Counter[str] = Counter()
        for row in rows:
            used[row["OS-EXT-SRV-ATTR:host"]] += row["flavor"]["vcpus"]
        for host in site["hosts"]:
            figures.counts["hosts"] += 1
            figures.counts["full hosts"] += used[host["name"]] == host["vcpus"]
            if used[host["name"]] > host["vcpus"]:
                figures.wrong(f"{host['name']} holds {used[host['name']]} cores")
        addresses = [
            # Tenants' own networks may overlap.
            (each["addr"], network.endswith(OWN_NETWORK) and (row["tenant_id"], network))
            for row in rows
            for network, on_it in row["addresses"].items()
            for each in on_it
        ]
        if len(set(addresses)) != len(addresses):
            figures.wrong(f"two VMs at {site['name']} share an address")
        figures.counts["VMs at the end"] += len(rows)

    await for_each(range(plan.part, len(fleet.sites), plan.parts), audit, 8)
