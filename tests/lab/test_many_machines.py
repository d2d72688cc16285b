"""A run on many machines, each of which is here a process with a loopback address and a folder."""

import json
import random
import re
import subprocess
import sys
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

import pytest
import zstandard

from benchmarks.many_machines.meeting import Meeting, host_meeting
from benchmarks.many_machines.placement import REGION_NODE_CORES, expected_cores, place_by_load
from skerry.lab.plan import Plan, extend, region_sizes
from skerry.lab.reservations import AddressBlock, held_port
from skerry.lab.settings import Settings
from skerry.operator.install.new_groups import plan_additions
from skerry.runtime.errors import Unavailable

COMMAND = sys.executable, "-m", "benchmarks.many_machines"


def many_machines(*arguments):
    return subprocess.run([*COMMAND, *map(str, arguments)], capture_output=True, text=True)


def test_a_machine_that_leaves_is_named_and_nobody_waits_for_it():
    address = "127.0.0.1", held_port()
    chair = host_meeting(address, 3)
    meetings = [Meeting(address, machine, 3) for machine in range(3)]
    with ThreadPoolExecutor(3) as pool:
        assert list(pool.map(Meeting.hear_all, meetings, "abc")) == [["a", "b", "c"]] * 3
        meetings.pop(1).leave()
        for waiting in [pool.submit(meeting.hear_all) for meeting in meetings]:
            with pytest.raises(Unavailable, match=r"Machines \[1\] have left"):
                waiting.result()
    for meeting in meetings:
        meeting.leave()
    chair.join()


def test_5000_sites_of_mixed_sizes_each_have_an_address():
    machines = tuple(f"192.0.2.{n}" for n in range(1, 129))
    plan = Plan(Settings(sites=5000, large_sites=300, machines=machines), AddressBlock(4078, 1), "")
    extend(plan, dict(enumerate(region_sizes(plan.settings), 1)), [])
    sizes = Counter(len(process.hosts) for process in plan.processes if process.role == "agent")
    assert sizes[40] == 300 and (sizes[1], sizes[2]) == (2350, 1175)
    nodes = 2350 + 2 * 1175 + 3 * (1175 + 300) + 5 * 250
    assert len({route.listen for route in plan.wan().routes}) == nodes
    hubs_of = Counter(site.parent for site in plan.sites)
    assert hubs_of.pop("") == 300 and max(hubs_of.values()) < 20
    plan_additions([], [], plan.inventory)


def test_machines_get_equal_loads_and_the_hottest_site_is_split():
    machines = tuple(f"192.0.2.{n}" for n in range(1, 45))
    plan = Plan(Settings(sites=301, machines=machines, whole_sites=True), AddressBlock(4078, 1), "")
    extend(plan, dict(enumerate(region_sizes(plan.settings), 1)), [])
    place_by_load(plan)
    cores, loads, holders = expected_cores(plan), Counter(), defaultdict(set)
    for node in (process for process in plan.processes if process.role != "agent"):
        machine = plan.machine_of[node.name]
        loads[machine] += cores[node.site] / 3 if node.role == "site" else REGION_NODE_CORES
        holders[node.group].add(machine)
        assert node.address.startswith(f"{machines[machine]}:")
    assert max(loads.values()) < 1.1 * min(loads.values())
    assert len(holders[max(cores, key=cores.get)]) == 3 and len(holders["region-01"]) == 5
    assert len(holders[min(cores, key=cores.get)]) == 1
    addresses = [a for p in plan.processes for a in (p.address, p.api[len("https://") :]) if a]
    assert len(set(addresses)) == len(addresses)


@pytest.mark.slow
def test_four_machines_start_fill_load_and_end_a_fleet(tmp_path):
    network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    bundle, hosts = tmp_path / "lab.tar.zst", f"--machines={network}.1,{network}.2"
    # Machines that share a loopback device cannot each have relays.
    made = many_machines("make", bundle, hosts, "--sites=4", "--hosts=4", "--wan=direct")
    assert made.returncode == 0, made.stderr

    def run(machine):
        folders = f"--dir={tmp_path}/lab-{machine}", f"--out={tmp_path}/out/{machine}"
        load = "--lists=2", "--seconds=3", "--warmup=1", "--", "--load=0.5", "--fill-meanwhile"
        return many_machines("run", bundle, f"--machine={machine}", "--of=4", *folders, *load)

    with ThreadPoolExecutor(4) as pool:
        for ran in pool.map(run, range(4)):
            assert ran.returncode == 0 and "CPU stolen in the set-up" in ran.stderr, ran.stderr
    packed = tmp_path.glob("out/*/part-*.json.zst")
    parts = [json.loads(zstandard.decompress(path.read_bytes())) for path in packed]
    assert abs(parts[0]["began_at"] - parts[1]["began_at"]) < 1
    assert not any(tmp_path.glob("lab-*/run"))
    assert not any(tmp_path.glob("lab-[23]/machines/*/*"))

    report = many_machines("report", tmp_path / "out")
    assert report.returncode == 0, report.stdout + report.stderr
    launched = sum(part["figures"]["counts"]["launched"] for part in parts)
    assert f"launched: {launched:,}" in report.stdout
    assert re.search(r"lists of the empty fleet, by status: \{200: \d+\}", report.stdout)
    assert "links of site nodes" in report.stdout
    assert "Profile of site nodes, at the peak" in report.stdout
    assert ["site", "nodes", "12"] in [line.split()[:3] for line in report.stdout.splitlines()]

    (tmp_path / "out/3/part-1.json.zst").unlink()
    report = many_machines("report", tmp_path / "out")
    assert report.returncode == 1 and "machines [3] have no result" in report.stdout
