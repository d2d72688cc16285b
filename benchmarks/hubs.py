"""A launch's wait, and an idle site's CPU and memory, at each size of hub and at their parent.

    python -m benchmarks.hubs --hubs 16 --launches 200 --seconds 20

The lab begins with five large sites. The last is the parent of all the hubs, which have the lab's
usual mix of sizes. Launches go one at a time, within a reserve, and each server is then deleted.
"""

import argparse
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

from skerry.lab import launch
from skerry.lab.client import SERVERS, Client
from skerry.lab.geography import round_trip_ms
from skerry.lab.plan import Hub

LARGE_SITES = 5
SIZES = 1, 2, 1, 3, 1, 2, 1, 6
SETTLE_S = 12
WARM_UP = 10


def idle(lab, sites, seconds):
    """For each site: the CPU ms a second and the resident MB of its nodes, and then its agents."""
    nodes = {}
    for site in sites:
        agents = [agent for agent in lab.cluster["agents"] if agent["site"] == site["name"]]
        for role, own in (("nodes", site["nodes"]), ("agents", agents)):
            nodes[site["name"], role] = [psutil.Process(each["pid"]) for each in own]

    def spent_ms(name):
        threads = (t for node in nodes[name] for t in Path(f"/proc/{node.pid}/task").iterdir())
        return sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads) / 1e6

    time.sleep(SETTLE_S)
    before = {name: spent_ms(name) for name in nodes}
    time.sleep(seconds)
    costs = {
        name: (
            (spent_ms(name) - before[name]) / seconds,
            sum(n.memory_info().rss for n in own) / 1e6,
        )
        for name, own in nodes.items()
    }
    return {name: costs[name, "nodes"] + costs[name, "agents"] for name, _ in costs}


def launch_ms(lab, site, node, count):
    tenant = Client(site["api"][node]).log_in(**lab.cluster["demo"])
    image, waits = tenant.get("/image/v2/images").json["images"][0]["id"], []
    for _ in range(WARM_UP + count):
        began = time.perf_counter()
        reply = tenant.launch("vm", "c1", image, site["name"]).expect(202)
        waits.append((time.perf_counter() - began) * 1000)
        tenant.send("DELETE", f"{SERVERS}/{reply.json['server']['id']}").expect(204)
        time.sleep(0.02)
    waits = sorted(waits[WARM_UP:])
    return f"{statistics.median(waits):.1f}; {waits[len(waits) * 99 // 100]:.1f}"


def reserve(lab, site):
    size = "--instances", "12", "--cores", "12", "--ram-mb", str(12 * 4096)
    command = sys.executable, "-m", "skerry", "quota", "reserve", "demo", site["name"], *size
    subprocess.run([*command, "--fleet", lab.folder.fleet], check=True, capture_output=True)


def measure(lab, options):
    other, parent = lab.cluster["sites"][-2:]
    alone = idle(lab, [parent], options.seconds)[parent["name"]]
    sizes = Counter(SIZES[turn % len(SIZES)] for turn in range(options.hubs))
    for servers, count in sorted(sizes.items()):
        launch.grow(lab, count, hub=Hub(servers, parent["name"]))
    hubs = lab.cluster["sites"][LARGE_SITES:]
    costs = idle(lab, [other, parent, *hubs], options.seconds)
    row = "| {} | {:.1f} | {:.0f} | {:.1f} | {:.0f} |".format
    print("| Site | Its nodes' CPU, ms a second | Their MB | Its agents' CPU | Their MB |")
    print("|---|---|---|---|---|")
    print(row("The parent, before its hubs", *alone))
    print(row("Another large site, afterwards", *costs[other["name"]]))
    print(row(f"The parent of {len(hubs)}", *costs[parent["name"]]))
    for servers in sorted(sizes):
        alike = [costs[hub["name"]] for hub in hubs if len(hub["hosts"]) == servers]
        print(row(f"A hub of {servers}", *map(statistics.median, zip(*alike, strict=True))))

    print("\n| Launch at | Round trip to the parent, ms | p50; p99, ms |\n|---|---|---|")
    for site in (parent, *{len(hub["hosts"]): hub for hub in hubs}.values()):
        reserve(lab, site)
        nodes, way_ms = site["nodes"], round_trip_ms(site["position"], parent["position"])
        what = "The parent" if site is parent else f"A hub of {len(site['hosts'])}"
        way = "" if site is parent else f"{way_ms:.0f}"
        print(f"| {what} | {way} | {launch_ms(lab, site, 0, options.launches)} |")
        if len(nodes) == 1:
            lab.cut(site["name"])
            time.sleep(4)
            print(f"| {what}, cut | | {launch_ms(lab, site, 0, options.launches)} |")
            lab.heal()
        elif len(nodes) == 2:
            lab.kill(nodes[1]["name"])
            time.sleep(2)
            print(f"| {what}, one dead | {way} | {launch_ms(lab, site, 0, options.launches)} |")


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--hubs", type=int, default=16)
    parser.add_argument("--launches", type=int, default=200)
    parser.add_argument("--seconds", type=float, default=20)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        lab = launch.up(Path(folder, "lab"), owner=os.getpid(), sites=LARGE_SITES)
        try:
            measure(lab, options)
        finally:
            lab.down()


if __name__ == "__main__":
    main()
