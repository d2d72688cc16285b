"""The system calls that a busy site's real processes make for a launch and its reads.

    python benchmarks/system_calls.py [--rate 500] [--skerry ../old/.venv/bin/skerry]

The site and its load are those of hot_site.py. Linux counts a process's reads and writes, and the
times that it went to sleep, at no cost to it. A tracer would change how calls are batched.
"""

import argparse
import json
from collections import Counter
from unittest.mock import patch

import hot_site
import psutil

# Of a site in 350 lines of Python, with the same records, TLS and syncs: calls of every kind.
FLOORS = "The floor makes 1.6 calls at the leader, and 30 in all."


class Counted(hot_site.Trial):
    def step(self, name, rate, seconds, fault=None):
        nodes = json.loads(self.lab("status", "--json"))["nodes"]
        self._leaders, self._readings = {node["name"] for node in nodes if node["leader"]}, []
        result = super().step(name, rate, seconds, fault)
        (before, after), launches = self._readings, result["counts"]["launch"]
        totals = Counter()
        for (role, pid, column), count in after.items():
            totals[role, column] += (count - before.get((role, pid, column), 0)) / launches
        columns = ("reads", "writes", "sleeps", "CPU us")
        print(f"{'a launch':10}", *(f"{column:>8}" for column in columns))
        for role in ("leader", "followers", "workers"):
            print(f"{role:10}", *(f"{totals[role, column]:8.1f}" for column in columns))
        print(FLOORS)
        return result

    def cpu(self):
        reading = {}
        for node in self.site()["nodes"]:
            own = psutil.Process(node["pid"])
            roles = {own: "leader" if node["name"] in self._leaders else "followers"}
            for process, role in (roles | dict.fromkeys(own.children(), "workers")).items():
                calls, pid = process.io_counters(), process.pid
                reading[role, pid, "reads"] = calls.read_count
                reading[role, pid, "writes"] = calls.write_count
                reading[role, pid, "sleeps"] = process.num_ctx_switches().voluntary
                reading[role, pid, "CPU us"] = sum(process.cpu_times()[:2]) * 1e6
        self._readings.append(reading)
        return super().cpu()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--skerry", help="the program to measure; the default is this checkout's")
    parser.add_argument("--rate", type=int, default=500, help="launches a second")
    parser.add_argument("--seconds", type=float, default=15)
    given = parser.parse_args()
    fixed = {"cores": 8, "senders": 4, "agents": 2, "accept": "gzip", "seed": 1, "json": None}
    vars(given).update(
        fixed, rates=[given.rate], kills=False, overload=False, go_on=False, warmup=8
    )
    with patch.object(hot_site, "Trial", Counted):
        raise SystemExit(hot_site.main(given))
