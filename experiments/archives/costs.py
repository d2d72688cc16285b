"""What archives add to the counted jobs, also where each host has an agent of its own.

python -m experiments.archives.costs [--hosts 40] [--seconds 18] [VARIANT...]

journal/design/archives.md has the results.
"""

import argparse
from collections import Counter
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from unittest.mock import patch

from simulation.costs import jobs
from simulation.costs.meter import MEASURES
from simulation.fleet import Fleet
from simulation.forks import in_forks
from simulation.world import Process
from skerry.agent.agent import Agent
from skerry.agent.archive import HostArchive
from skerry.agent.fake import FakeHypervisor, Faults
from skerry.archive import gate
from skerry.compute.agents import feed
from skerry.net.rpc import Rpc
from skerry.net.topology import Identity, Topology


async def _keep_none(_: HostArchive) -> None:
    pass


VARIANTS: dict[str, list[tuple[object, str, object]]] = {
    "none": [(HostArchive, "open", _keep_none)],
    "shipped": [],
    "prompt-removals": [(feed, "REMOVALS_WAIT_S", 0.0)],
    "unpaced": [(gate, "CALL_GAP_S", 0.0)],
    "call-all-six": [(gate.Gate, "_call_enough", lambda self, now: _call_all(self, now))],
}


def _call_all(self: gate.Gate, now: float) -> None:
    for holder, label in self.archives.items():
        if not self.is_called(holder) and label.revision < self._wanted:
            self._called_at = now
            self._call_now(holder, now)


class _Racked(Fleet):
    def start(self) -> Fleet:
        async def run_agent(hypervisor: FakeHypervisor, process: Process) -> Agent:
            rpc = Rpc(process.runtime, process.network, Topology(self.groups.values()))
            return Agent(rpc, hypervisor, process.disk)

        self.agent(jobs.SITE).is_out_of_service = True
        for spec in self.layout.host_specs(jobs.SITE):
            hypervisor = FakeHypervisor([spec], None, Faults(boot_ms=self.layout.boot_ms))
            host = self.world.add(
                Identity("agent", jobs.SITE, spec.name), partial(run_agent, hypervisor)
            )
            host.drive.sync_s = jobs.SYNC_S
        return super().start()


def _measure(hosts: int, seconds: float, variant: str) -> dict[str, jobs.Costs]:
    with ExitStack() as patches:
        for owner, name, value in (
            (jobs, "Fleet", _Racked),
            (jobs, "LAYOUT", replace(jobs.LAYOUT, hosts=hosts, host_vcpus=128)),
            (jobs, "WORK_S", seconds),
            *VARIANTS[variant],
        ):
            patches.enter_context(patch.object(owner, name, value))
        return jobs.measure(["life", "burst", jobs.IDLE], seed=0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("variants", nargs="*", default=list(VARIANTS))
    parser.add_argument("--hosts", type=int, default=40)
    parser.add_argument("--seconds", type=float, default=jobs.WORK_S)
    options = parser.parse_args()
    measure = partial(_measure, options.hosts, options.seconds)
    print(f"{'':24}" + "".join(f"{name:>24}" for name in MEASURES) + "  (fleet / site's nodes)")
    for variant, costs in in_forks(measure, options.variants, 3):
        for job, items in costs.items():
            fleet, nodes = Counter[str](), Counter[str]()
            for item, count in items.items():
                fleet[item.measure] += count
                nodes[item.measure] += count * item.process.startswith(f"{jobs.SITE}/node")
            cells = (f"{fleet[name]:,.1f} / {nodes[name]:,.1f}" for name in MEASURES)
            print(f"{variant:17}{job:7}" + "".join(f"{cell:>24}" for cell in cells))


if __name__ == "__main__":
    main()
