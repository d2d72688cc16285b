"""One whole run: set up, hold the load through the faults, empty and refill, then check."""

import asyncio
import math
import multiprocessing
import os
import secrets
import time
from collections.abc import Awaitable, Callable
from ctypes import c_bool
from dataclasses import dataclass
from itertools import chain
from pathlib import Path
from random import Random
from statistics import fmean
from typing import Any

import msgspec
import psutil
import uvloop

from skerry.lab.absence import sites_missing
from skerry.lab.bench.accounts import prepare
from skerry.lab.bench.driver import LATENESS
from skerry.lab.bench.figures import Figures
from skerry.lab.bench.fleet import Fleet
from skerry.lab.bench.shares import Shares, divide, spread
from skerry.lab.bench.traced import trace_workload
from skerry.lab.bench.usage import relayed_here
from skerry.lab.bench.workload import FULLNESS, STATED, Keys, Tenant, Workload, plan_workload
from skerry.lab.chaos.checks.verdict import Verdict, check_history
from skerry.lab.chaos.driver import RESERVE, RESERVING_TENANT, SKIPPED, Driver
from skerry.lab.chaos.ending import Subject
from skerry.lab.chaos.faults import KINDS, SITES_A_LOCAL_DECK, inflict
from skerry.lab.chaos.guests import GuestsCopy, copying
from skerry.lab.chaos.habits import Habits
from skerry.lab.chaos.history import IDLE_SPAN_S, History, Host, Run, Site, Tally
from skerry.lab.chaos.levers import Levers
from skerry.lab.chaos.recorder import Recorder
from skerry.lab.chaos.witness import Witness
from skerry.lab.control import Lab
from skerry.lab.wan.routes import combine, percentile_ms
from skerry.runtime.errors import Conflict, Invalid, SkerryError, Unavailable

LAUNCHES_PER_PROCESS_S = 125
# A large tenant's pages are all full, which makes its calls the dearest to record.
LAUNCHES_PER_TENANT_PROCESS_S = 60
# Past the 5 s in which the directory and listings must catch up.
SETTLE_S = 6.0
MARGIN_S = 2.0
# The last faults may end this long after the plan's seconds.
OVERRUN_S = 120.0
# The last round's counts stand, whatever landed during it.
MAX_CLOSING_ROUNDS = 3
# The end of the load cuts the last span short, and the kernel counts in ticks.
SHORTEST_IDLE_SPAN_S = 1.0

Say = Callable[[str], None]


@dataclass(frozen=True)
class Plan:
    seed: int
    seconds: float = 300.0
    load: float = 1.0
    fullness: float = FULLNESS
    processes: int | None = None
    # How many of them also race for quota, crowd sites and search for room, if not all.
    rivals: int | None = None
    # A kind of the family, whose tenants are sent and checked beside the stated load's.
    kind: str | None = None
    sites_a_deck: int = SITES_A_LOCAL_DECK
    # None when faults come from outside.
    faults: tuple[str, ...] | None = KINDS
    admin_moves: bool = False
    refills_hosts: bool = True
    lowers_limits: bool = True
    # For a run from several machines: this one's number, how many, and when the load begins.
    part: int = 0
    parts: int = 1
    start_at: float | None = None
    # As in the bench's plan.
    keys: Keys = "half"
    whole: bool = False
    cut: str | None = None


def run_chaos(
    directory: Path,
    history: Path,
    plan: Plan,
    say: Say = lambda _: None,
    action: Callable[[], object] | None = None,
) -> Verdict:
    fleet = Fleet(directory)
    if plan.faults and fleet.cluster["settings"]["machines"]:
        raise Invalid("This lab spans machines, so fail them from outside and give --watch.")
    fleet.site_cores()  # A lab that cannot take the load is refused before it changes.
    if history.exists() and any(history.iterdir()):
        raise Conflict(f"{history} is not empty. Name a new directory for the history.")
    history.mkdir(parents=True, exist_ok=True)
    with sites_missing(directory, plan.whole, plan.cut, say) as cut:
        workloads = _workloads(Fleet(directory), plan)
        recording = _Recording(directory, History(history), plan, workloads, cut, say)
        try:
            uvloop.run(recording.record(action))
        finally:
            recording.close()
    say(f"Checking {history}")
    return check_history(history)


def under_load(directory: Path, action: Callable[[], object], **options: Any) -> Verdict:
    """Runs `action`, such as a repair, while the lab's clients are recorded, and checks them.

    `options` are fields of Plan. The fleet is whole, as a restore waits for every site, and the
    action must leave it so. Give `admin_moves=True`
    if it migrates or evacuates VMs, `refills_hosts=False` if it takes hosts out of use, and
    `lowers_limits=False` if it restores a region, which takes limits back to the backup's.
    """
    seed = secrets.randbelow(1_000_000)
    plan = Plan(**{"seed": seed, "seconds": MARGIN_S, "faults": None, "whole": True, **options})
    return run_chaos(directory, directory / f"chaos-{plan.seed}", plan, action=action)


class _Recording:
    def __init__(
        self,
        directory: Path,
        history: History,
        plan: Plan,
        workloads: list[Workload],
        cut: str,
        say: Say,
    ) -> None:
        self._lab, self._history, self._plan, self._say = Lab(directory), history, plan, say
        flavors = [flavor for workload in workloads for flavor in workload.flavors()]
        access = uvloop.run(prepare(Fleet(directory), flavors))
        uvloop.run(Fleet(directory).count_missing(access.admin_token, cut))
        shares = [(workload, own) for workload in workloads for own in _shares(workload, plan)]
        self._fleet = Fleet(directory)
        self._run = _describe(self._fleet, history, plan, [own for _, own in shares])
        self._run.cut_throughout = cut
        self._must_stop: c_bool = multiprocessing.RawValue(c_bool, False)
        self._shares = Shares(
            [
                Driver(
                    Fleet(directory),
                    workload,
                    own,
                    access,
                    history,
                    n,
                    plan.seed,
                    self._must_stop,
                    plan.lowers_limits,
                    self._run.reserves.get(RESERVING_TENANT, {}) if n == 0 else {},
                    plan.keys,
                    plan.rivals is None or n < plan.rivals,
                )
                for n, (workload, own) in enumerate(shares)
            ]
        )
        # The witness has the last part.
        part = len(shares)
        self._recorder = Recorder(self._fleet, access, history, part)
        self._habits = Habits(self._recorder, workloads[0], part, Random(plan.seed))
        self._witness = Witness(self._fleet, access, self._recorder, self._habits)
        self._levers = Levers(self._lab, self._recorder.now)
        self._run.outages, self._run.crowds = self._levers.outages, self._levers.crowds
        if plan.faults:
            self._run.index_nodes = self._levers.index_nodes()
        self._copies = [
            each for site in self._fleet.sites for each in self._guests_copies(site["name"])
        ]

    async def record(self, action: Callable[[], object] | None) -> None:
        try:
            async with copying(self._copies):
                for projects in await self._step("create_tenants", "Creating tenants"):
                    self._run.projects |= projects
                account = await self._witness.arrive()
                self._run.projects[account.project_id] = account.number
                await self._step("fill", "Launching the long-lived VMs")
                await asyncio.sleep(self._time_to_start_s())
                await self._hold(action)
                await asyncio.sleep(SETTLE_S)
            await self._unless_stuck(self._end())
        except BaseException:
            self._shares.close()  # Frees the thread that waits for them.
            raise
        await self._step("close")
        self._witness.ending.end_round()
        self._recorder.close()
        self._history.save_run(self._run)

    def close(self) -> None:
        self._shares.close()
        self._levers.undo_all()
        for copy in self._copies:
            copy.close()

    def _time_to_start_s(self) -> float:
        if self._plan.start_at is None:
            return SETTLE_S
        if (wait_s := self._plan.start_at - time.time()) < 0:
            self._say(f"Filling the fleet ended {-wait_s:.0f} s after --start-at.")
        return max(wait_s, 0)

    async def _hold(self, action: Callable[[], object] | None) -> None:
        plan, relayed_before = self._plan, relayed_here(self._lab.folder.path)
        began = self._recorder.now()
        load = asyncio.create_task(self._step("run", "Holding the load"))
        watching = asyncio.gather(
            self._witness.take_censuses(Random(plan.seed)),
            self._witness.revoke_tokens() if plan.faults else asyncio.sleep(0),
            self._witness.uploader.upload_and_read() if plan.faults else asyncio.sleep(0),
            self._note_idle_cpu(began),
        )
        if action:
            await asyncio.sleep(MARGIN_S)
            await asyncio.to_thread(action)
        least = asyncio.create_task(asyncio.sleep(plan.seconds))
        if plan.faults:
            schedule = plan.faults, plan.seconds, plan.sites_a_deck, self._say
            await self._unless_stuck(inflict(self._run, self._levers, self._witness, *schedule))
            await self._unless_stuck(asyncio.to_thread(self._levers.undo_all))
        await least
        self._must_stop.value = self._habits.is_ending = True
        self._run.paced = began, self._recorder.now()
        relayed = combine([relayed_here(self._lab.folder.path)], since=relayed_before)
        self._run.relays_late_p99_ms = percentile_ms(relayed.late, 99)
        self._run.turned_away = relayed.turned_away
        await watching
        figures = Figures()
        for part in await load:
            figures.merge(part)
        if figures.size(LATENESS):
            self._run.load_late_p99_ms = round(figures.percentile_ms(LATENESS, 99), 1)
        if skipped := figures.counts[SKIPPED]:
            self._say(
                f"The load fell behind, and left out {skipped:,} calls. Give more --processes."
            )

    async def _note_idle_cpu(self, began: float) -> None:
        """Of the cores that this process may use, which a lab is taken to share."""
        psutil.cpu_times_percent(percpu=True)
        now, percents = self._recorder.now, self._run.idle_percents
        while not self._habits.is_ending:
            since = began + len(percents) * IDLE_SPAN_S
            await self._habits.rest(since + IDLE_SPAN_S - now())
            if now() - since >= SHORTEST_IDLE_SPAN_S:
                cores = psutil.cpu_times_percent(percpu=True)
                percents.append(fmean(cores[n].idle for n in os.sched_getaffinity(0)))

    async def _end(self) -> None:
        late: list[Subject] = []
        for _ in range(MAX_CLOSING_ROUNDS):
            if late:
                label = "A launch landed late, so the ending begins again"
                await self._step("end_round", label, late)
                self._witness.ending.end_round(late)
            # The copies stop first, so every guest in them is of a VM that the last look can see.
            async with copying(self._copies):
                await self._empty_and_refill()
            found = await self._step("find_late_vms", "Looking for launches that landed late")
            late = [*chain(*found), *await self._witness.find_late_vms()]
            if not late:
                return
        raise Unavailable(f"Launches still landed after {MAX_CLOSING_ROUNDS} closing rounds.")

    async def _empty_and_refill(self) -> None:
        await self._step("audit", "Finding every VM")
        await asyncio.gather(self._step("delete_all", "Deleting everything"), self._witness.leave())
        await self._step("count_leaks")
        await self._step("refill_quotas", "Filling quotas again")
        if self._plan.refills_hosts and self._plan.parts == 1:
            await self._step("refill_hosts", "Filling every host again", self._run.parts - 1)
            await self._step("seek_the_last_empty_site", "Launching what only one site can hold")

    async def _unless_stuck(self, work: Awaitable[None]) -> None:
        """A fleet that does not mend has failed, but what was recorded is still worth checking."""
        try:
            await work
        except* SkerryError as stuck:
            for error in stuck.exceptions:
                self._recorder.events.add(Tally("progress", f"dead ends ({error})", 0, 1))

    async def _step(self, name: str, label: str = "", *arguments: Any) -> list[Any]:
        if label:
            self._say(f"{self._recorder.now():6.1f} s  {label}")
        return await asyncio.to_thread(self._shares.do, name, lambda _: None, *arguments)

    def _guests_copies(self, site: str) -> list[GuestsCopy]:
        agents = [
            a["name"] for a in self._fleet.cluster["agents"] if a["name"].startswith(f"{site}/")
        ]
        records = (self._lab.folder.data_dir(agent) / "guests.jsonl" for agent in agents)
        return [GuestsCopy(r, self._history.guests_path(site, n)) for n, r in enumerate(records)]


def _workloads(fleet: Fleet, plan: Plan) -> list[Workload]:
    workloads = [plan_workload(fleet.site_cores(), plan.seed, plan.load, plan.fullness)]
    if plan.kind:
        positions, seconds = [site["position"] for site in fleet.sites], plan.seconds + OVERRUN_S
        workloads.append(trace_workload(plan.kind, plan.seed, positions, seconds, plan.load))
    return workloads


def _shares(workload: Workload, plan: Plan) -> list[list[Tenant]]:
    """The tenants of each process on this machine. Only the stated load's can be sliced."""
    count = plan.processes or math.ceil(
        workload.launches_per_s / plan.parts / LAUNCHES_PER_PROCESS_S
    )
    ours = divide(workload.tenants, count * plan.parts)[plan.part :: plan.parts]
    if workload.kind != STATED:
        return ours
    return spread(ours, LAUNCHES_PER_TENANT_PROCESS_S / workload.launches_per_s)


def _describe(fleet: Fleet, history: History, plan: Plan, shares: list[list[Tenant]]) -> Run:
    def names(group: dict[str, Any]) -> list[str]:
        return [node["name"] for node in group["nodes"]]

    slices: dict[int, list[int]] = {}
    for part, (tenant, *_) in enumerate(shares):
        if tenant.is_slice:
            slices.setdefault(tenant.number, []).append(part)
    reserves = {RESERVING_TENANT: dict.fromkeys(range(len(fleet.sites)), RESERVE)}
    return Run(
        seed=plan.seed,
        began_wall_s=time.time() - time.monotonic() + history.began,
        sites=[
            Site(site["name"], names(site), msgspec.convert(site["hosts"], list[Host]))
            for site in fleet.sites
        ],
        regions={region["name"]: names(region) for region in fleet.cluster["regions"]},
        site_of={
            n["name"]: n["site"] for group in fleet.cluster["regions"] for n in group["nodes"]
        },
        parts=len(shares) + 1,
        sharing_parts=list(slices.values()),
        # A repair from outside may take a reserve away for a while.
        reserves=reserves if plan.faults else {},
        knows_faults=plan.faults is not None,
        has_one_clock=not fleet.cluster["settings"]["machines"],
        admin_moves=plan.admin_moves,
    )
