"""What awaiting every replica costs a launch, and how soon a site resumes after a power cut.

    python -m benchmarks.witnesses --rounds 3 --seconds 10 --rates 20 150 --cuts 6

One site's nodes are restarted with `await_every_replica` on and off by turns. Launches go to all
of them at a steady rate, and each server is deleted at once. Then the site loses power under that
load, and one node stays dead. Exits with 1 if a server that was acknowledged is missing.
"""

import argparse
import os
import random
import re
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psutil

from skerry.lab import launch
from skerry.lab.client import SERVERS
from skerry.lab.status import lab_status
from skerry.runtime.errors import SkerryError
from tests.lab.real_fleet import RealFleet
from tests.lab.waiting import eventually

SITE = "site-001"
NODES = [f"{SITE}/node-{number}" for number in (1, 2, 3)]
AGENT = f"{SITE}/agent"
SETTLE_S = 3
GIVE_UP_S = 30


def restart(fleet, awaits_all):
    fleet.lab.kill(*NODES)
    for config in map(fleet.lab.folder.config, NODES):
        rest = re.sub("^await_every_replica.*\n", "", config.read_text())
        config.write_text(f"await_every_replica = {str(awaits_all).lower()}\n{rest}")
    fleet.lab.start(*NODES)
    time.sleep(SETTLE_S)
    eventually(lambda: in_sync(fleet) == len(NODES) * awaits_all)


def in_sync(fleet):
    return sum(row["in_sync"] for row in lab_status(fleet.lab, *NODES)["nodes"])


def at_rate(rate, seconds, work):
    with ThreadPoolExecutor(32) as pool:
        began, calls = time.monotonic(), []
        for number in range(round(rate * seconds)):
            time.sleep(max(0, began + number / rate - time.monotonic()))
            calls.append(pool.submit(work, random.choice(NODES)))
    return [call.result() for call in calls]


def measure_cost(fleet, tenant, rate, seconds):
    def live(node):
        began = time.monotonic()
        server = tenant.launch(node).expect(202).json["server"]["id"]
        took_ms = (time.monotonic() - began) * 1000
        tenant.at(node).send("DELETE", f"{SERVERS}/{server}").expect(204)
        return took_ms

    leader = fleet.leader(SITE)
    nodes = sorted(fleet.lab.processes(*NODES), key=lambda node: node.name != leader)

    def cpu_ms():
        return [sum(psutil.Process(node.pid).cpu_times()[:2]) * 1000 for node in nodes]

    before, times = cpu_ms(), at_rate(rate, seconds, live)
    spent = [(after - was) / len(times) for was, after in zip(before, cpu_ms(), strict=True)]
    cuts = statistics.quantiles(times, n=100, method="inclusive")
    return (
        f"launch p50 {cuts[49]:.2f} p90 {cuts[89]:.2f} p99 {cuts[98]:.1f} ms; "
        f"CPU for a life: leader {spent[0]:.2f}, all nodes {sum(spent):.2f} ms"
    )


def cut_the_power(fleet, tenant, rate, dead):
    survivors, acknowledged = [node for node in NODES if node != dead], []

    def try_launch(node):
        with suppress(SkerryError):
            acknowledged.append(tenant.launch(node).expect(202).json["server"]["id"])
            return True

    eventually(lambda: in_sync(fleet) == len(NODES))
    with ThreadPoolExecutor(1) as pool:
        pool.submit(at_rate, rate, 2, try_launch)
        time.sleep(1.5)
        fleet.lab.kill(*NODES, AGENT)
    began = time.monotonic()
    fleet.lab.start(*survivors, AGENT, rebooted=True)
    while not (has_resumed := try_launch(survivors[0])) and time.monotonic() < began + GIVE_UP_S:
        time.sleep(0.05)
    outcome = f"launched after {time.monotonic() - began:.1f} s" if has_resumed else "still refuses"
    if not has_resumed:
        fleet.lab.start(dead, rebooted=True)
        fleet.wait_until_healthy()
    for server in acknowledged:
        if tenant.at(survivors[0]).send("DELETE", f"{SERVERS}/{server}").status == 404:
            sys.exit(f"{server} was acknowledged, and is lost.")
    if has_resumed:
        fleet.lab.start(dead, rebooted=True)
    return f"without {dead}: {outcome}, with all {len(acknowledged)} servers"


def main(options):
    with tempfile.TemporaryDirectory() as folder:
        size = (640, 2621440, 10000)
        lab = launch.up(Path(folder), owner=os.getpid(), sites=1, hosts=4, host_size=size)
        try:
            fleet = RealFleet(lab)
            tenant = fleet.new_tenant("load", cores=-1, instances=-1, ram=-1)
            tenant.boot(SITE)
            for awaits_all in (False, True) * options.rounds:
                restart(fleet, awaits_all)
                measure_cost(fleet, tenant, max(options.rates), 1)
                for rate in options.rates:
                    figures = measure_cost(fleet, tenant, rate, options.seconds)
                    print(f"{'every' if awaits_all else 'most '} {rate:4}/s {figures}", flush=True)
            for number in range(options.cuts):
                dead = NODES[number % len(NODES)]
                print(cut_the_power(fleet, tenant, max(options.rates), dead), flush=True)
        finally:
            lab.down()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=10, help="at each rate")
    parser.add_argument("--rates", type=int, nargs="+", default=[20, 150])
    parser.add_argument("--cuts", type=int, default=6)
    main(parser.parse_args())
