"""The peak load, while whole sites go away and come back. It starts a lab of its own.

    python -m benchmarks.lost_sites power       the hottest site loses power; its leader stays dead
    python -m benchmarks.lost_sites long-cut    a tenth of the sites are cut past the trim

A region trims its directory's deletions in rounds of 15 minutes. In this lab a round is a quarter
of the time for which the sites are away. Exits with 1 if an answer was wrong.
"""

import argparse
import math
import os
import random
import re
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

from benchmarks.collapse import upheavals
from benchmarks.failures import victims
from skerry.lab import launch
from skerry.lab.bench import calls, run
from skerry.lab.bench.figures import Figures
from skerry.lab.catalog import IMAGES
from skerry.lab.client import Client
from skerry.lab.status import leader_of
from skerry.runtime.errors import SkerryError

PROJECTS = "/identity/v3/projects"
DELETED_PROJECTS = 20
GIVE_UP_S = 60
# Run by the lab as it starts. The line in a site's log shows that it really missed a trim.
SWEPT = "swept the directory"
QUICK_TRIMS = """
import logging
from skerry.directory import sweeping, trimming
trimming.ROUND_S, casualties = {round_s}, sweeping.casualties
sweeping.casualties = lambda *given: logging.warning({swept!r}) or casualties(*given)
"""


class Trial:
    """The load is timed for three equal periods: before the fault, during it, and after it."""

    def __init__(self, given, lab):
        self.lab, self.seed, self.period_s = lab, given.seed, given.period_s
        self.sites = {site["name"]: site for site in lab.cluster["sites"]}
        self.admin = Client(lab.cluster["sites"][0]["api"][0]).log_in(**lab.cluster["admin"])

    def events(self, figures, period):
        """Failed calls and partial listings, by their second in the period and their kind."""
        for name, count in figures.counts.items():
            if found := re.fullmatch(r"second (\d+): (.*)", name):
                its_period, second = divmod(int(found[1]), self.period_s)
                if its_period == period:
                    yield from [(second, found[2])] * count


class PowerCut(Trial):
    def strike(self, back_at):
        site = victims(len(self.sites), self.seed)[0]
        dead = leader_of(self.lab, site)
        back = [process.name for process in self.lab.kill(site) if process.name != dead]
        url = next(node["api"] for node in self.sites[site]["nodes"] if node["name"] != dead)
        time.sleep(max(0, back_at - time.monotonic()))
        self.lab.start(*back, rebooted=True)
        while time.monotonic() < back_at + GIVE_UP_S:
            with suppress(SkerryError):
                self.admin.at(url).launch("probe", "c1", IMAGES["cirros"], site).expect(202)
                took_s = time.monotonic() - back_at
                return print(f"{site} launched {took_s:.1f} s after its power returned")
            time.sleep(0.1)
        sys.exit(f"{site} launched nothing for {GIVE_UP_S} s.")

    def report(self, figures):
        last = max((second for second, _ in self.events(figures, 2)), default=-1)
        print(f"no call failed or named a site from {last + 1} s after that")


class LongCut(Trial):
    def strike(self, back_at):
        """It spares the sites of regions' nodes, whose cut would rightly cause an election."""
        stands = {process.site for process in self.lab.processes() if process.role == "region"}
        plain = sorted(self.sites.keys() - stands)
        self.cut = random.Random(self.seed).sample(plain, math.ceil(len(self.sites) / 10))
        self.before = upheavals(self.lab.folder.path)
        self.lab.cut(*self.cut)
        admin = self.admin.at(self.sites[min(stands)]["api"][0])
        with ThreadPoolExecutor(DELETED_PROJECTS) as threads:
            list(threads.map(lambda n: make_and_delete(admin, n), range(DELETED_PROJECTS)))
        time.sleep(max(0, back_at - time.monotonic()))
        self.lab.heal()

    def report(self, figures):
        others = self.sites.keys() - set(self.cut)
        for title, sites in (("the others", others), (f"the {len(self.cut)} cut", self.cut)):
            tails = ", ".join(launch_p99(figures, sites, period) for period in range(3))
            print(f"launch p99 at {title}, before, during and after: {tails}")
        stale = [second for second, what in self.events(figures, 2) if what == calls.PARTIAL]
        print(f"listings were whole {max(stale, default=-1) + 1} s after the heal")
        elections = (upheavals(self.lab.folder.path) - self.before)["elections"]
        swept = sum(map(self.has_swept, self.cut))
        print(f"{elections} elections; {swept} sites had missed trimmed deletions")

    def has_swept(self, site):
        logs = (self.lab.folder.log(node["name"]) for node in self.sites[site]["nodes"])
        return any(SWEPT in log.read_text() for log in logs)


def make_and_delete(admin, number):
    made = admin.send("POST", PROJECTS, {"project": {"name": f"brief-{number}"}}).expect(201)
    admin.send("DELETE", f"{PROJECTS}/{made.json['project']['id']}").expect(204)


def launch_p99(figures, sites, period):
    joined = Figures()
    for site in sites:
        joined.durations["launch"] += figures.durations[f"period {period} at {site}"]
    return f"{joined.rounded_ms('launch', 99)} ms of {joined.size('launch')}"


TRIALS = {"power": PowerCut, "long-cut": LongCut}


def main(given, stack):
    folder = Path(stack.enter_context(TemporaryDirectory()))
    hurry = QUICK_TRIMS.format(round_s=given.period_s / 4, swept=SWEPT)
    (folder / "sitecustomize.py").write_text(hurry)
    with patch.dict(os.environ, PYTHONPATH=str(folder)):
        shape = {"sites": given.sites, "hosts": given.hosts}
        lab = launch.up(folder / "lab", owner=os.getpid(), loss=1.0, **shape)
    stack.callback(lab.down)
    trial, thread = TRIALS[given.fault](given, lab), stack.enter_context(ThreadPoolExecutor(1))
    struck = []

    def say(text):
        if text == "Timing starts":
            thread.submit(time.sleep, given.period_s)
            struck.append(thread.submit(trial.strike, time.monotonic() + 2 * given.period_s))

    plan = run.Plan(given.seed, 3 * given.period_s, given.warmup_s, 1.0, 0.2, keep=True, whole=True)
    with patch.object(calls, "PERIOD_S", given.period_s):
        result = run.run_bench(folder / "lab", plan, say)
    struck[0].result()
    trial.report(result.figures)
    for period, title in enumerate(("before", "during", "after")):
        failed = Counter(what for _, what in trial.events(result.figures, period))
        print(f"failed {title}: {dict(failed) or 0}")
    print(*result.figures.error_examples.values(), sep="\n")
    print(f"seed {given.seed}: {result.wrong} wrong answers")
    return 1 if result.wrong else 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.formatter_class = argparse.RawDescriptionHelpFormatter
    parser.add_argument("fault", choices=TRIALS)
    parser.add_argument("--sites", type=int, default=15)
    parser.add_argument("--hosts", type=int, default=40)
    parser.add_argument("--seed", type=int, default=random.randrange(1_000_000))
    parser.add_argument("--warmup-s", type=float, default=8)
    parser.add_argument("--period-s", type=int, default=20, help="for how long the sites are away")
    with ExitStack() as stack:
        sys.exit(main(parser.parse_args(), stack))
