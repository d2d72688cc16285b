"""The script that one machine follows. The first machines hold the fleet, and the rest load it."""

import math
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

import psutil
import uvloop
import zstandard

from benchmarks.many_machines import bundle, faults, stalls
from benchmarks.many_machines.lists import read_lists
from benchmarks.many_machines.meeting import Meeting, host_meeting
from benchmarks.many_machines.placement import spare_site
from benchmarks.many_machines.records import ProfileDue, Record, keep_errors, recording
from skerry.cli.bench import bench
from skerry.lab import launch
from skerry.lab.absence import UNBUILT, import_unbuilt_site
from skerry.lab.bench.calls import PERIOD_S
from skerry.lab.control import Lab
from skerry.runtime.errors import Invalid, Unavailable

# A fleet of 1,000 sites kept up with this (journal/design/many-machines.md).
PROJECTS_PER_S = 48
# From the last machine's fill to the load's start, so that all have heard the time.
NOTICE_S = 2.0
MOST_NAMED = 8
# The first machines have the hottest sites.
PROFILED_MACHINES = 6
# From the start of the set-up, so that the load has been drawn and is under way.
PROFILE_SET_UP_AFTER_S = 75.0


@dataclass
class Script:
    bundle: Path
    directory: Path
    out: Path
    machine: int
    machines: int
    port: int
    seed: int | None
    seconds: float
    warmup_s: float
    lists_s: float
    has_faults: bool
    bench_options: tuple[str, ...]
    tell: Callable[[str], None]

    def follow(self) -> int:
        """Returns the exit status."""
        self.out.mkdir(parents=True, exist_ok=True)
        self._record = Record(self.machine, self.machines, {"began": time.time()})
        self._lab = Lab(self.directory)
        self._plan = plan = bundle.unpack(self.bundle, self._lab.folder, self.machine)
        self._holders = len(plan.settings.machines)
        if not self.machine < self.machines > self._holders:
            raise Invalid(
                f"The fleet takes {self._holders} machines and the load at least one more. "
                "--of counts them all, and --machine is below it."
            )
        if self.has_faults and self.seconds % PERIOD_S:
            raise Invalid(f"With --faults, --seconds is a multiple of {PERIOD_S}.")
        self._seed = plan.settings.seed if self.seed is None else self.seed
        if self._seed != plan.settings.seed:
            self.tell(f"The sites were placed for seed {plan.settings.seed}, so hot ones may meet.")
        self._spare = spare_site(plan)
        address = plan.settings.machines[0], self.port
        with ExitStack() as stack:
            if self.machine < self._holders:
                here = plan.on_machine(self.machine)
                self._record.sites = sorted({each.site for each in here if each.role == "site"})
                stack.enter_context(stalls.echoing(self.port, plan.settings.machines[self.machine]))
                stack.callback(keep_errors, self._lab, self.out)
                stack.callback(self._lab.down)
            if self.machine == 0:
                stack.callback(host_meeting(address, self.machines).join)
            self._meeting = Meeting(address, self.machine, self.machines)
            stack.callback(self._meeting.leave)
            stack.callback(self._record.save, self.out)
            self._reach("unpacked")
            self._meeting.hear_all()
            return self._hold_fleet() if self.machine < self._holders else self._send_load()

    def _hold_fleet(self) -> int:
        with recording(self._lab, self._record, self.out) as profiles_due:

            def profile(phase: str, at: float, most_s: float) -> None:
                """Any that is not yet due is of a phase that has ended."""
                profiles_due.clear()
                if self.machine < PROFILED_MACHINES and most_s >= 1:
                    profiles_due.append(ProfileDue(phase, at, most_s))

            launch.up(self.directory, self.tell, machine=self.machine)
            self._reach("started")
            self._meeting.hear_all()
            # Without relays, the load adds the unbuilt site itself.
            if self.machine == 0 and self._plan.relays:
                import_unbuilt_site(self._lab)
                self.tell(f"added and published {UNBUILT}")
            self._meeting.hear_all()
            if self._spare:
                self._lab.cut(self._spare)
                self.tell(f"cut {self._spare}")
            self._meeting.hear_all()
            self._reach("serving")
            profile("while empty", time.time() + self.lists_s / 2, self.lists_s / 2)
            self._meeting.hear_all()
            self._reach("lists read")
            profile("in the set-up", time.time() + PROFILE_SET_UP_AFTER_S, math.inf)
            psutil.cpu_times_percent()
            timed_from = self._agree_on_the_start() + self.warmup_s
            profile("at the peak", timed_from + self.seconds / 2, self.seconds / 2)
            if self.has_faults:
                drawn = faults.draw(self._lab, self._plan, self._seed, self._spare, self.seconds)
                self._record.faults = drawn if self.machine == 0 else []
                faults.inflict(self._lab, drawn, timed_from, self.tell)
            self._await_the_end()
        return 0

    def _send_load(self) -> int:
        self._record.part = part = self.machine - self._holders
        parts, results = self.machines - self._holders, self.directory / f"part-{part}.json"
        for _ in range(3):
            self._meeting.hear_all()
        self.tell("the fleet serves")
        if self.lists_s:
            self._lab.folder.spare_site.write_text(self._spare)
            self._record.lists = uvloop.run(read_lists(self.directory, part, parts, self.lists_s))
        self._meeting.hear_all()
        psutil.cpu_times_percent()
        options = {
            "dir": self.directory,
            "seed": self._seed,
            "seconds": self.seconds,
            "warmup": self.warmup_s,
            "aftermath": faults.FAULTS_S * self.has_faults,
            "parts": parts,
            "part": part,
            "start-at": 0,  # The meeting decides that.
            "projects-per-s": PROJECTS_PER_S,
            "json": results,
        } | ({"cut": self._spare} if self._spare else {})
        given = ["--keep", *(f"--{name}={value}" for name, value in options.items())]

        def when_filled() -> float:
            self._reach("filled")
            return self._agree_on_the_start()

        status = 0
        try:
            bench.main([*given, *self.bench_options], "skerry bench", obj=when_filled)
        except SystemExit as ended:
            status = ended.code
        (self.out / f"{results.name}.zst").write_bytes(zstandard.compress(results.read_bytes(), 12))
        if self._record.timed:
            self._reach("checked")
            self._await_the_end()
        return status

    def _agree_on_the_start(self) -> float:
        """A host steals only from a busy machine, so each reports on the whole set-up."""
        start = max(self._meeting.hear_all(time.time())) + NOTICE_S
        stolen = self._meeting.hear_all(psutil.cpu_times_percent().steal)
        worst = sorted(enumerate(stolen), key=lambda pair: -pair[1])[:MOST_NAMED]
        self.tell(
            f"CPU stolen in the set-up: {stolen[self.machine]:.0f}% here. The worst machines: "
            + ", ".join(f"{machine} ({percent:.0f}%)" for machine, percent in worst)
        )
        self._record.timed = start + self.warmup_s, start + self.warmup_s + self.seconds
        self.tell(f"timing from Unix time {self._record.timed[0]:.0f} for {self.seconds:g} s")
        self._watcher = threading.Thread(target=self._watch_for_stalls, args=self._record.timed)
        self._watcher.start()
        return start

    def _watch_for_stalls(self, began: float, ended: float) -> None:
        peer = self._plan.settings.machines[(self.machine + 1) % self._holders], self.port
        self._record.stalls = stalls.watch(began, ended, self.directory, peer)

    def _await_the_end(self) -> None:
        """A machine that was lost under the load may have been meant to be."""
        self._watcher.join()
        with suppress(Unavailable):
            self._meeting.hear()
        self.tell("the run has ended")

    def _reach(self, stage: str) -> None:
        self._record.reached[stage] = time.time()
        self.tell(stage)
