"""What each node of a lab costs while some load runs: CPU, memory, WAN links and their bytes.

    python benchmarks/node_costs.py measure --dir lab > costs-K.json    # on every machine at once
    python benchmarks/node_costs.py sum costs-*.json

A link is counted from its caller's socket, with `ss`, and is charged to both of its ends with its
bytes in both directions. That leaves out datagrams, and links that close before the end. The last
line is the relays' own count, which leaves out nothing.
"""

import argparse
import json
import re
import subprocess
import time
from collections import Counter, defaultdict
from pathlib import Path
from statistics import fmean, median

import psutil

from skerry.lab.bench.usage import cpu_seconds_of
from skerry.lab.chaos.levers import Levers
from skerry.lab.control import Lab
from skerry.lab.plan import Plan
from skerry.lab.wan.control import relay_report
from skerry.lab.wan.routes import combine

COSTS = ("CPU ms/s", "resident MB", "links", "WAN kB/s")


def links(callers: dict[int, str], callees: dict[str, str]) -> dict[tuple[str, str, str], int]:
    """The bytes so far, by the caller, the callee and the caller's port."""
    command = ["ss", "-HOtinp", "state", "established", "dst", "127.0.0.0/8"]
    found = {}
    for line in subprocess.check_output(command, text=True).splitlines():
        here, there = line.split()[2:4]
        if there in callees and (pid := re.search(r"pid=(\d+)", line)) and int(pid[1]) in callers:
            sizes = re.findall(r"bytes_(?:sent|received):(\d+)", line)
            found[callers[int(pid[1])], callees[there], here] = sum(map(int, sizes))
    return found


def measure(lab: Lab, seconds: float) -> dict[str, object]:
    nodes = {p.pid: p.name for p in lab.processes() if p.pid and p.role in ("site", "region")}
    callees = {p.wan_address: p.name for p in Plan.load(lab.folder).processes if p.wan_address}

    def sample() -> tuple:
        cpu_s = {pid: cpu_seconds_of(pid) for pid in nodes}
        return time.monotonic(), cpu_s, relay_report(lab.folder.path), links(nodes, callees)

    began, cpu_before, relayed_before, links_before = sample()
    time.sleep(seconds)
    ended, cpu_after, relayed_after, links_after = sample()
    span_s, costs = ended - began, defaultdict(Counter)
    for pid, name in nodes.items():
        costs[name]["CPU ms/s"] = 1000 * (cpu_after[pid] - cpu_before[pid]) / span_s
        costs[name]["resident MB"] = psutil.Process(pid).memory_info().rss / 1e6
    for link, size in links_after.items():
        for end in link[:2]:
            costs[end]["links"] += 1
            costs[end]["WAN kB/s"] += (size - links_before.get(link, 0)) / 1000 / span_s
    sent = combine([relayed_after], since=relayed_before).sent_by_site
    return {
        "costs": costs,
        "index nodes": Levers(lab, time.time).index_nodes(),
        "sent kB/s": {site: size / 1000 / span_s for site, size in sent.items()},
    }


def show_sum(files: list[Path]) -> None:
    costs, sent, by_role = defaultdict(Counter), Counter(), defaultdict(list)
    machines = [json.loads(file.read_bytes()) for file in files]
    for machine in machines:
        sent.update(machine["sent kB/s"])
        for name, own in machine["costs"].items():
            costs[name].update(own)
    for name, own in costs.items():
        by_role["index" if name in machines[0]["index nodes"] else name.split("-")[0]].append(own)
    rows = {
        f"{len(nodes)} {role} nodes: {cost}": [node[cost] for node in nodes]
        for role, nodes in sorted(by_role.items())
        for cost in COSTS
    }
    rows["sent by a site, with any region's node: kB/s"] = list(sent.values())
    print(f"{'':<48}{'mean':>9}{'median':>9}{'most':>9}")
    for label, values in rows.items():
        print(f"{label:<48}{fmean(values):9.1f}{median(values):9.1f}{max(values):9.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["measure", "sum"])
    parser.add_argument("files", nargs="*", type=Path)
    parser.add_argument("--dir", type=Path, default=Path("lab"))
    parser.add_argument("--seconds", type=float, default=30)
    options = parser.parse_args()
    if options.command == "measure":
        print(json.dumps(measure(Lab(options.dir), options.seconds)))
    elif options.files:
        show_sum(options.files)
    else:
        parser.error("Name the files that `measure` wrote.")


if __name__ == "__main__":
    main()
