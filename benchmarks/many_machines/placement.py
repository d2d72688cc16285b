"""Deals a lab's processes to its machines by the CPU that the stated load should ask of them."""

import heapq
from collections import Counter, defaultdict
from random import Random

from msgspec.structs import replace

from skerry.lab.bench.workload import LAUNCHES_PER_SITE_S, launch_shares
from skerry.lab.plan import MACHINE_PORTS, Plan
from skerry.operator.install.inventory import Machine
from skerry.runtime.errors import Invalid

PEAK_PER_S = 2000
# From runs of 300 and 1,000 sites (journal/design/many-machines.md). A launch brings its reads.
REPLICA_CORES, REGION_NODE_CORES, CORES_A_LAUNCH_A_SECOND = 0.01, 0.15, 0.03
# A site that would be more than this share of a machine's load has its nodes on several.
SPLIT_ABOVE = 0.25

# Processes that stay together, and their cores.
Piece = tuple[list[Machine], float]


def spare_site(plan: Plan) -> str:
    """The one to cut, which holds no region's node. Only relays can cut a site."""
    keepers = {process.site for process in plan.processes if process.role == "region"}
    free = [site.name for site in plan.sites if site.name not in keepers]
    return free[-1] if free and plan.relays else ""


def place_by_load(plan: Plan) -> None:
    """For the load that has the lab's seed. The heaviest pieces go to the first machines."""
    hosts = plan.settings.machines
    lightest = [(0.0, machine) for machine in range(len(hosts))]
    holders = defaultdict[str, set[int]](set)
    for processes, cores in sorted(_pieces(plan), key=lambda piece: -piece[1]):
        taken, passed = holders[processes[0].name.partition("/")[0]], []
        while lightest[0][1] in taken and len(lightest) > 1:
            passed.append(heapq.heappop(lightest))
        load, machine = heapq.heappop(lightest)
        for each in (*passed, (load + cores, machine)):
            heapq.heappush(lightest, each)
        taken.add(machine)
        plan.machine_of |= {process.name: machine for process in processes}
    ports = [iter(MACHINE_PORTS) for _ in hosts]

    def address_on(machine: int) -> str:
        if (port := next(ports[machine], None)) is None:
            raise Invalid("That is too many nodes for each machine. Name more machines.")
        return f"{hosts[machine]}:{port}"

    for number, process in enumerate(plan.processes):
        machine = plan.machine_of[process.name]
        address = process.address and address_on(machine)
        api = process.api and f"https://{address_on(machine)}"
        plan.processes[number] = replace(process, address=address, api=api)


def expected_cores(plan: Plan) -> dict[str, float]:
    """Of each site."""
    spare = spare_site(plan)
    sizes = {site.name: 0 for site in plan.sites if site.name != spare}
    for agent in (process for process in plan.processes if process.site != spare):
        sizes[agent.site] += sum(host.vcpus for host in agent.hosts)
    shares = launch_shares(list(sizes.values()), Random(plan.settings.seed))
    all_cores = CORES_A_LAUNCH_A_SECOND * min(PEAK_PER_S, LAUNCHES_PER_SITE_S * len(sizes))
    busy = dict(zip(sizes, shares, strict=True))
    replicas = Counter(process.site for process in plan.processes if process.role == "site")
    replicas.update(site.parent for site in plan.sites if site.parent)
    return {site: REPLICA_CORES * n + all_cores * busy.get(site, 0) for site, n in replicas.items()}


def _pieces(plan: Plan) -> list[Piece]:
    at_sites = defaultdict[str, list[Machine]](list)
    for process in (process for process in plan.processes if process.role != "region"):
        at_sites[process.site].append(process)
    # A region's last nodes keep the index, so this order deals those out evenly.
    in_regions = [process for process in plan.processes if process.role == "region"]
    in_regions.sort(key=lambda process: process.name.partition("/")[2], reverse=True)
    pieces: list[Piece] = [([node], REGION_NODE_CORES) for node in in_regions]
    cores = expected_cores(plan)
    mean = (sum(cores.values()) + REGION_NODE_CORES * len(in_regions)) / len(plan.settings.machines)
    for site, processes in at_sites.items():
        if plan.settings.whole_sites and cores[site] <= SPLIT_ABOVE * mean:
            pieces.append((processes, cores[site]))
            continue
        parts = [[process] for process in processes if process.role == "site"]
        parts[-1] += (process for process in processes if process.role == "agent")
        pieces += [(part, cores[site] / len(parts)) for part in parts]
    return pieces
