"""The peak load, while hosts of its hottest site die or break. It starts a lab of its own.

    python -m benchmarks.sick_hosts closed    a host dies, and its connections close
    python -m benchmarks.sick_hosts silent    a host dies, and they stay open
    python -m benchmarks.sick_hosts broken    the three emptiest hosts fail every boot

Beside the load, an admin launches 20 servers a second that prefer the dying host, or a batch of 10
each second. The dying host has a mock BMC, which needs the packages that `.ci/run` installs.
Exits with 1 if an answer was wrong, a launch ended in ERROR, or a server was not evacuated.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

from benchmarks.failures import victims
from benchmarks.mock_machine import MockMachine
from skerry.lab import launch
from skerry.lab.bench import calls, run
from skerry.lab.catalog import IMAGES
from skerry.lab.client import SERVERS, Client

OPTED_IN, PROBE_EVERY_S, PROBE_FOR_S = 8, 0.05, 7.0


class Trial:
    def __init__(self, given, lab):
        self.given, self.lab, self.is_sound = given, lab, True
        self.site = victims(given.sites, given.seed)[0]
        (site,) = (each for each in lab.cluster["sites"] if each["name"] == self.site)
        self.hosts = [host["name"] for host in site["hosts"][-lone_hosts(given) :]]
        self.admin = Client(site["api"][0]).log_in(**lab.cluster["admin"])

    def skerry(self, *words, check=True):
        command = [
            sys.executable,
            "-m",
            "skerry",
            *words,
            "--json",
            "--fleet",
            self.lab.folder.fleet,
        ]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=check).stdout)

    def launch(self, name, zone, hints=None, **fields):
        server = {"name": name, "flavorRef": "c1", "imageRef": IMAGES["cirros"], "networks": "none"}
        body = {"server": server | fields | {"availability_zone": zone}}
        reply = self.admin.send("POST", SERVERS, body | {"os:scheduler_hints": hints or {}})
        return reply.expect(202).json["server"]["id"]

    def named(self, name):
        path = f"{SERVERS}/detail?availability_zone={self.site}&name={name}"
        return self.admin.get(path).expect(200).json["servers"]

    def require(self, is_met, text):
        self.is_sound &= bool(is_met)
        print(text)


class DeadHost(Trial):
    def prepare(self, stack, folder):
        (self.host,) = self.hosts
        group = {"server_group": {"name": "near", "policy": "soft-affinity"}}
        made = self.admin.send("POST", "/compute/v2.1/os-server-groups", group).expect(200)
        self.hints, zone = {"group": made.json["server_group"]["id"]}, f"{self.site}:{self.host}"
        self.launch("lure", zone, self.hints)
        self.launch("opted-in", zone, min_count=OPTED_IN, metadata={"HA_Enabled": "True"})
        if not self.given.no_bmc:
            self.machine = stack.enter_context(MockMachine(folder / "machine", self.given.bmc))
            self.skerry("host", "set-bmc", self.host, *self.machine.words)

    def strike(self):
        (agent,) = self.lab.processes(self.host)
        self.require(self.probe(), "before the fault, a launch goes to that host")
        if not self.given.no_bmc:
            self.machine.hang()
        time.sleep(random.uniform(0, 2))
        os.kill(agent.pid, signal.SIGKILL if self.given.fault == "closed" else signal.SIGSTOP)
        died, placed = time.monotonic(), []
        while (sent := time.monotonic() - died) < PROBE_FOR_S:
            placed += [sent] * self.probe()
            time.sleep(PROBE_EVERY_S)
        last_s = max(placed, default=0)
        print(
            f"{len(placed)} launches went to the dead host, the last {last_s:.2f} s after it died"
        )
        if not self.given.no_bmc:
            while (moved := self.evacuated()) < OPTED_IN and time.monotonic() < died + 120:
                time.sleep(0.2)
            text = f"{moved} of {OPTED_IN} ran elsewhere after {time.monotonic() - died:.1f} s"
            self.require(moved == OPTED_IN and self.machine.was_told_off, text)
        else:
            (self.lab.start if self.given.fault == "closed" else self.wake)(agent.name)

    def wake(self, name):
        self.lab.pause(name)
        self.lab.resume(name)

    def probe(self):
        url = f"{SERVERS}/{self.launch('probe', self.site, self.hints)}"
        host = self.admin.get(url).expect(200).json["server"]["OS-EXT-SRV-ATTR:host"]
        if host != self.host:
            self.admin.send("DELETE", url).expect(204)  # Or its host would draw the next ones.
        return host == self.host

    def evacuated(self):
        moved = (s for s in self.named("opted-in") if s["OS-EXT-SRV-ATTR:host"] != self.host)
        return sum(server["status"] == "ACTIVE" for server in moved)


class BrokenHosts(Trial):
    def prepare(self, *_):
        for agent in self.lab.processes(*self.hosts):
            self.lab.set_boots_failing(agent.name, True)

    def strike(self):
        for _ in range(int(self.given.seconds)):
            self.launch("probe", self.site, min_count=10)
            time.sleep(1)
        found = self.skerry("doctor", self.site, check=False)["troubles"]
        named = sorted(each["subject"] for each in found if each["kind"] == "failing")
        self.require(named == self.hosts, f"the doctor names {named}")


def lone_hosts(given):
    return 3 if given.fault == "broken" else 1


def main(given, stack):
    folder = Path(stack.enter_context(TemporaryDirectory()))
    shape = {"sites": given.sites, "hosts": given.hosts, "lone_hosts": lone_hosts(given)}
    lab = launch.up(folder / "lab", owner=os.getpid(), loss=1.0, **shape)
    stack.callback(lab.down)
    trial = (BrokenHosts if given.fault == "broken" else DeadHost)(given, lab)
    trial.prepare(stack, folder)
    # They stay empty while the fleet fills, and so draw launches as a mended host would.
    trial.skerry("host", "disable", *trial.hosts)
    thread, struck = stack.enter_context(ThreadPoolExecutor(1)), []

    def say(text):
        if text == "Timing starts":
            struck.append(thread.submit(trial.skerry, "host", "enable", *trial.hosts))
            struck.append(thread.submit(trial.strike))

    plan = run.Plan(given.seed, given.seconds, warmup_s=3, fullness=given.fullness, whole=True)
    result = run.run_bench(folder / "lab", plan, say)
    for each in struck:
        each.result()
    ends = Counter(server["status"] for server in trial.named("probe"))
    trial.require(ends.keys() == {"ACTIVE"}, f"the admin's launches ended as {dict(ends)}")
    figures, series = result.figures, calls.OWN_SITE_LAUNCH
    failed = {name: count for name, count in figures.counts.items() if name.startswith("failed")}
    print(f"{series}: {figures.size(series)} calls, p99 {figures.rounded_ms(series, 99)} ms")
    print(f"seed {given.seed}: {result.wrong} wrong answers, failed calls: {failed or 0}")
    return 0 if trial.is_sound and not result.wrong else 1


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.formatter_class = argparse.RawDescriptionHelpFormatter
    parser.add_argument("fault", choices=["closed", "silent", "broken"])
    parser.add_argument("--sites", type=int, default=6)
    parser.add_argument("--hosts", type=int, default=40)
    parser.add_argument("--fullness", type=float, default=run.Plan.fullness)
    parser.add_argument("--seed", type=int, default=random.randrange(1_000_000))
    parser.add_argument("--seconds", type=float, help="90 for a dead host, and 30 for broken ones")
    parser.add_argument("--bmc", choices=["ipmi", "redfish"], default="ipmi")
    parser.add_argument(
        "--no-bmc", action="store_true", help="the host returns in place of a fence"
    )
    given = parser.parse_args()
    given.seconds = given.seconds or (30 if given.fault == "broken" else 90)
    with ExitStack() as stack:
        sys.exit(main(given, stack))
