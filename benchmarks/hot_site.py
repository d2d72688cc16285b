"""One site takes a whole fleet's peak, inside a small fleet with 1% loss.

    python benchmarks/hot_site.py --seconds 600 --kills --overload
    python benchmarks/hot_site.py --rates 500 1000 2000 3000 --cores 4
    python benchmarks/hot_site.py --skerry ../old/.venv/bin/skerry --rates 300 400 600

A rate is launches a second. With each launch come its delete, nine status reads, and one detailed
page of 100 of a tenant's servers from the whole fleet. Half of the tenants send idempotency keys,
one page in twenty is a poll for changes, all calls accept gzip, and each of 400 hosts has its own
agent. The load is open loop, and a call is timed from when it was due. A call that is refused or
lost is not sent again, and counts as endless.
Every answer is checked against its tenant's books, and at the end so is every server.

The site holds a rate if its launches' p99 is under 50 ms and it serves 99% of all calls. The kills
come at the highest rate that it held, and the overload is twice that. `--skerry` runs the lab and
this checkout sends the load, so two versions meet the same calls. Exits with 1 on a wrong answer.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

import psutil
import uvloop
from hot_load import ENDLESS_MS, HOT, READS_A_LAUNCH, Sender, now

from skerry.lab.bench import accounts
from skerry.lab.bench.figures import Figures
from skerry.lab.bench.fleet import Fleet
from skerry.lab.bench.shares import Shares
from skerry.lab.bench.usage import cpu_seconds_of
from skerry.node.process import allow_many_files

SHAPE = ["--sites=6", "--regions=2", "--loss=1", "--hosts=400", "--host-size=512,2097152,10240"]
KILL_S, KILL_AFTER_S = 12.0, 3.0
TARGET_MS = 50.0
KINDS = ("launch", "delete", "status", "page", "poll")


class Trial:
    def __init__(self, given, directory):
        self.given, self.directory = given, directory
        self.results, self.wrong, self.agents = [], [], []

    def lab(self, *command):
        skerry = [self.given.skerry] if self.given.skerry else [sys.executable, "-m", "skerry"]
        whole = [*skerry, "lab", *command, "--dir", str(self.directory)]
        done = subprocess.run(whole, capture_output=True, text=True)
        if done.returncode:
            sys.exit(done.stderr)
        return done.stdout

    def site(self):
        return json.loads((self.directory / "cluster.json").read_text())["sites"][HOT]

    def pin(self):
        """Each node has cores of its own, as on a machine of its own. Its workers inherit them."""
        for number, node in enumerate(self.site()["nodes"]):
            own = self.cores[number * self.given.cores :][: self.given.cores]
            for thread in psutil.Process(node["pid"]).threads():
                os.sched_setaffinity(thread.id, own)

    def give_each_host_an_agent(self):
        name, parts = self.site()["agent"]["name"], self.given.agents
        self.lab("kill", name)
        python = (
            Path(self.given.skerry).with_name("python") if self.given.skerry else sys.executable
        )
        command = [python, Path(__file__).with_name("host_agents.py")]
        command.append(self.directory / "machines" / name / "skerry.toml")
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        for part in range(parts):
            self.agents.append(subprocess.Popen([*command, str(part), str(parts)], **pipes))
        if not all(agents.stdout.readline() for agents in self.agents):
            sys.exit("The hosts' agents did not attach.")

    def run(self):
        given, self.cores = self.given, sorted(os.sched_getaffinity(0))
        # Everything else keeps off the site's cores, if the machine has enough.
        if len(rest := self.cores[3 * given.cores :]) >= given.senders:
            os.sched_setaffinity(0, rest)
        else:
            self.cores *= 3 * given.cores
        self.lab("up", *SHAPE, f"--seed={given.seed}")
        self.pin()
        if given.agents:
            self.give_each_host_an_agent()
        access = uvloop.run(accounts.prepare(Fleet(self.directory)))
        count = given.senders
        senders = [Sender(self.directory, access, n, count, given.accept) for n in range(count)]
        self.shares = Shares(senders)
        self.shares.do("prepare", lambda _: None, max(given.rates) * (1 + given.overload))
        print(f"{'':15} served/s: launch  status   page   p99 ms: launch status   page  cores")
        held = 0
        for rate in given.rates:
            if self.step("steady", rate, given.seconds)["is_held"]:
                held = rate
            elif not given.go_on:
                break
        if given.kills:
            self.step("kill leader", held or given.rates[0], KILL_S, self.kill_leader)
            self.lab("start", self.killed)
            self.pin()
            self.step("kill worker", held or given.rates[0], KILL_S, self.kill_worker)
        if given.overload and held:
            share = self.step("overload", 2 * held, min(given.seconds, 30))["served"] * 2
            print(f"Goodput at twice the rate that it held: {share:.0%} of that rate's calls.")
        for figures in self.shares.do("audit", lambda _: None):
            self.wrong += figures.wrong_examples
        self.shares.close()
        print(*self.wrong[:10], f"{len(self.wrong)} wrong; held {held} launches/s", sep="\n")

    def leader(self):
        nodes = json.loads(self.lab("status", "--json"))["nodes"]
        here = [node for node in nodes if node["name"].startswith(self.site()["name"])]
        return max(here, key=lambda node: (bool(node["leader"]), node["term"] or 0))

    def kill_leader(self):
        self.killed = self.leader()["name"]
        self.lab("kill", self.killed)

    def kill_worker(self):
        nodes = (psutil.Process(node["pid"]) for node in self.site()["nodes"])
        if workers := [worker for node in nodes for worker in node.children()]:
            workers[0].kill()
        else:
            print("No node has a worker to kill.")

    def step(self, name, rate, seconds, fault=None):
        term = self.leader()["term"]
        start, readings, workers = now() + self.given.warmup, [], []
        plan = [(start, lambda: readings.append(self.cpu()))]
        plan += [(start + KILL_AFTER_S, fault)] * bool(fault)
        plan += [(start + seconds, lambda: readings.append(self.cpu()))]
        plan += [(start + seconds, lambda: workers.extend(self.count_workers()))]

        def on_tick(_):
            while plan and plan[0][0] <= now():
                plan.pop(0)[1]()

        figures, acks = Figures(), [start, start + seconds]
        for part, acked in self.shares.do("run", on_tick, rate, start, seconds):
            figures.merge(part)
            acks += [at for at in acked if start < at < start + seconds]
        (began, before), (ended, after) = readings
        tails = {kind: figures.percentile_ms(kind, 99) for kind in (*KINDS, "age")}
        if any(kind.endswith("429") for kind in figures.counts):
            tails["429"] = figures.percentile_ms("429", 99)
        served = sum(figures.counts[kind] for kind in KINDS) / (
            rate * seconds * (3 + READS_A_LAUNCH)
        )
        result = {
            "step": name,
            "rate": rate,
            "served": served,
            "span": (start, start + seconds),
            "pids": {node["name"]: node["pid"] for node in self.site()["nodes"]},
            "is_held": tails["launch"] < TARGET_MS and served > 0.99,
            "p50_ms": {kind: figures.percentile_ms(kind, 50) for kind in KINDS},
            "p99_ms": tails,
            "longest_gap_s": max(b - a for a, b in pairwise(sorted(acks))),
            "cores": {who: (after[who] - before.get(who, 0)) / (ended - began) for who in after},
            "kb_a_launch": figures.counts.pop("bytes", 0) / max(figures.counts["launch"], 1) / 1000,
            "counts": dict(figures.counts),
            "workers": workers,
            "leader": (leader := self.leader())["name"],
            "elections": leader["term"] - term,
            "refusals": figures.error_examples,
        }
        self.results.append(result)
        self.wrong += figures.wrong_examples
        show(result, seconds)
        return result

    def count_workers(self):
        pids = [node["pid"] for node in self.site()["nodes"]]
        return [len(psutil.Process(pid).children()) if pid else 0 for pid in pids]

    def cpu(self):
        """A node's figure includes its workers', and `replica` is the node's own process."""
        site, used = self.site(), {"load": sum(map(cpu_seconds_of, self.shares.pids))}
        with suppress(psutil.Error):
            pids = [agents.pid for agents in self.agents] or [site["agent"]["pid"]]
            used["agents"] = sum(map(cpu_seconds_of, pids))
        for number, node in enumerate(site["nodes"], start=1):
            with suppress(psutil.Error):
                if pid := node["pid"]:
                    used[f"node {number}"] = cpu_seconds_of(pid)
                    used[f"replica {number}"] = sum(psutil.Process(pid).cpu_times()[:2])
        return now(), used


def show(result, seconds):
    counts, cores, timed = result["counts"], result["cores"], ("launch", "status", "page")
    rates = "".join(f"{counts.get(kind, 0) / seconds:8.0f}" for kind in timed)
    tails = "".join(
        f"{ms:7.1f}" if (ms := result["p99_ms"][kind]) < ENDLESS_MS else "  never" for kind in timed
    )
    site = sum(share for who, share in cores.items() if who.startswith("node"))
    print(f"{result['step']:12}{result['rate']:6}{'':6}{rates}{'':10}{tails}{site:7.1f}")
    parts = [f"{who} {share:.2f}" for who, share in cores.items() if not who.startswith("node")]
    medians = " ".join(f"{result['p50_ms'][kind]:.1f}" for kind in timed)
    print(f"    p50 {medians}; longest gap {result['longest_gap_s']:.2f} s; {', '.join(parts)}")
    each_ms = 1000 * site * seconds / max(counts.get("launch", 0), 1)
    others = "".join(
        f"; {k} p99 {ms:.0f}" for k in ("poll", "429") if (ms := result["p99_ms"].get(k))
    )
    cost = f"{each_ms:.2f} ms, {result['kb_a_launch']:.0f} kB"
    print(f"    a launch: {cost}; workers {result['workers']}{others}")
    print(f"    {result['leader']} leads, after {result['elections']} elections")
    if unserved := [f"{kind}: {n}" for kind, n in sorted(counts.items()) if kind not in KINDS]:
        print(f"    {', '.join(unserved)}")
    sys.stdout.flush()


def main(given):
    allow_many_files()
    with tempfile.TemporaryDirectory(prefix="hot-site-") as scratch:
        trial = Trial(given, Path(scratch, "lab"))
        try:
            trial.run()
        finally:
            for agents in trial.agents:
                agents.kill()
                agents.wait()
            trial.lab("down")
    if given.json:
        given.json.write_text(json.dumps(trial.results))
    return 1 if trial.wrong else 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.formatter_class = argparse.RawDescriptionHelpFormatter
    parser.add_argument("--skerry", help="the program to measure; the default is this checkout's")
    parser.add_argument("--rates", type=int, nargs="+", default=[2000], help="until one fails")
    parser.add_argument("--seconds", type=float, default=60, help="at each rate")
    parser.add_argument("--warmup", type=float, default=8, help="seconds; 0 times it from idle")
    parser.add_argument("--cores", type=int, default=8, help="for each of the site's three nodes")
    parser.add_argument("--senders", type=int, default=6, help="processes that send the load")
    parser.add_argument("--agents", type=int, default=3, help="processes; 0 is one agent for all")
    parser.add_argument("--accept", choices=["gzip", "identity"], default="gzip")
    parser.add_argument("--go-on", action="store_true", help="past a rate that it does not hold")
    parser.add_argument("--kills", action="store_true", help="of the leader, then of a worker")
    parser.add_argument("--overload", action="store_true")
    parser.add_argument("--seed", type=int, default=1, help="of the geography")
    parser.add_argument("--json", type=Path, help="also write every figure here")
    sys.exit(main(parser.parse_args()))
