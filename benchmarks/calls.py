"""What every kind of API call, a node's restart and the command line's start-up cost.

    python -m benchmarks.calls              # one site of 40 hosts and 1,300 VMs; 5,000 projects
    python -m benchmarks.calls --scale 10

The fleet is the production code in the simulator. A call's CPU time is real and covers all seven
processes, without sockets, TLS or disks; its wait is simulated. Its stall is the longest that it
keeps one node from other work. The requests are those of the access tests, which cover every route.
One tenant owns every VM, which is the worst case.
"""

import argparse
import gc
import json
import os
import resource
import subprocess
import sys
import time
from functools import partial
from itertools import count, islice, pairwise
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory
from typing import NamedTuple

from simulation.fleet import COMPUTE, PASSWORD, Fleet, Layout
from simulation.world import World
from tests.api.route_table import CASES
from tests.api.things import IDENTITY, SITE, Things

HOSTS, VMS, PROJECTS = 40, 1300, 5000
PROJECTS_A_USER = 10
VMS_A_LAUNCH = 50
AT_ONCE = 50
COMMANDS = ("--version", "--help", "lab status --help", "doctor --help", "host drain --help")


class Cost(NamedTuple):
    name: str
    cpu_ms: float
    wait_ms: float
    stall_ms: float = 0.0
    kilobytes: float = 0.0


def batched(items, size):
    items = iter(items)
    while batch := list(islice(items, size)):
        yield batch


def fill(fleet, scale):
    admin, tenant = fleet.admin, fleet.tenant
    admin.set_limits(tenant.project_id, instances=-1, cores=-1, ram=-1).expect(200)

    def create(kind, bodies):
        for batch in batched(bodies, AT_ONCE):
            sent = [admin.begin("POST", f"{IDENTITY}/{kind}s", {kind: body}) for body in batch]
            yield from [call.result().expect(201).json[kind]["id"] for call in sent]

    numbers = range(PROJECTS * scale)
    projects = list(create("project", ({"name": f"project-{n}"} for n in numbers)))
    people = ({"name": f"user-{n}", "password": PASSWORD} for n in numbers[::PROJECTS_A_USER])
    pairs = zip(projects[::PROJECTS_A_USER], list(create("user", people)), strict=True)
    for batch in batched(pairs, AT_ONCE):
        paths = [f"{IDENTITY}/projects/{p}/users/{user}/roles/member" for p, user in batch]
        for call in [admin.begin("PUT", path) for path in paths]:
            call.result().expect(204)
    for _ in range(VMS * scale // VMS_A_LAUNCH):
        many = {"min_count": VMS_A_LAUNCH, "max_count": VMS_A_LAUNCH, "networks": "auto"}
        tenant.launch(2, SITE, **many).expect(202)
    fleet.world.run_for(10)
    assert count_active(tenant) == VMS * scale
    totals = admin.get(f"{COMPUTE}/os-hypervisors/statistics").json["hypervisor_statistics"]
    assert totals["running_vms"] == VMS * scale


def count_active(client):
    found, path = set(), f"{COMPUTE}/servers?status=ACTIVE&limit=1000"
    while True:
        page = client.get(path).expect(200).json
        found |= {server["id"] for server in page["servers"]}
        if not page.get("servers_links"):
            return len(found)
        path = COMPUTE + page["servers_links"][0]["href"].partition(COMPUTE)[2]


def timed(world, name, is_done):
    """Run the world a step at a time. A step is one turn of one process's event loop."""
    marks, began = [], world.now
    world.run_until(lambda: marks.append(time.process_time() * 1000) or is_done())
    stall_ms = max(after - before for before, after in pairwise(marks))
    return Cost(name, marks[-1] - marks[0], (world.now - began) * 1000, stall_ms)


def time_calls(fleet, repeats, only):
    labels = count()
    for case in CASES:
        # The rest are fixed refusals of what Skerry does not offer.
        if case.status >= 400 or only not in str(case):
            continue
        callers = {"anyone": fleet.anonymous, "admin": fleet.admin}
        caller = callers.get(case.role, fleet.tenant).using(case.microversion)
        costs = []
        for _ in range(repeats):
            things = Things(fleet, fleet.tenant, str(next(labels)))
            request = case.method, *things.fill([case.path, case.body, case.headers])
            call = caller.begin(*request)
            cost = timed(fleet.world, str(case), lambda call=call: call.done)
            costs.append(cost._replace(kilobytes=len(call.result().expect(case.status).body) / 1e3))
            if "os-quota-sets" in case.path and case.method != "GET":
                lift = {"instances": -1, "cores": -1, "ram": -1}
                fleet.admin.set_limits(fleet.tenant.project_id, **lift).expect(200)
        yield Cost(str(case), *map(median, list(zip(*costs, strict=True))[1:]))


def time_restarts(fleet):
    """From a follower's start until it has caught up with a write that it missed."""
    world = fleet.world
    for group in (SITE, *fleet.regions):
        for missed in (1, VMS):
            node = fleet.followers(group)[0]
            node.kill()
            for batch in batched(range(missed), AT_ONCE):
                calls = [begin_write(fleet, group, f"{missed}-{n}") for n in batch]
                for call in calls:
                    call.result().expect(201, 202)
            world.run_for(2)
            revision = fleet.leader(group).program.homes.local.revision
            node.start()
            name = f"restart a {node.identity.role} node; writes missed: {missed:,}"
            yield timed(world, name, partial(has_caught_up, node, revision))
            if group == SITE:
                newest = fleet.tenant.at(node).list("limit=1").expect(200).json["servers"]
                assert newest[0]["id"] in {call.result().id for call in calls}


def has_caught_up(node, revision):
    program = node.program
    is_serving = program and program.store.replica.status().can_serve
    return is_serving and program.homes.local.revision >= revision


def begin_write(fleet, group, label):
    if group == SITE:
        return fleet.tenant.begin_launch(1, SITE)
    return fleet.admin.begin("POST", f"{IDENTITY}/projects", {"project": {"name": f"new-{label}"}})


def time_commands(repeats):
    """Real processes, so the wait is real too. An untimed run compiles, as an install does."""
    program = Path(sys.executable).with_name("skerry")
    with TemporaryDirectory() as cache:
        caching = os.environ | {"PYTHONPYCACHEPREFIX": cache, "PYTHONDONTWRITEBYTECODE": ""}
        for command in COMMANDS:
            runs, words = [], [program, *command.split()]
            for _ in range(1 + repeats):
                cpu_s, began = children_cpu_s(), time.monotonic()
                subprocess.run(words, check=True, capture_output=True, env=caching)
                runs.append(((children_cpu_s() - cpu_s) * 1000, (time.monotonic() - began) * 1000))
            yield Cost(f"skerry {command}", *map(median, zip(*runs[1:], strict=True)))


def children_cpu_s():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def show(title, costs):
    print(f"\n{title:<84}{'CPU ms':>9}{'wait ms':>9}{'stall ms':>9}{'kB':>9}")
    for name, *figures in costs:
        print(f"{name[:83]:<84}" + "".join(f"{figure:9.1f}" for figure in figures), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--scale", type=int, default=1, help="times the usual size")
    parser.add_argument("--repeats", type=int, default=3, help="each figure is their median")
    parser.add_argument("--only", default="", help="just the calls that contain this text")
    parser.add_argument("--top", type=int, default=30, help="how many of the dearest to print")
    parser.add_argument("--json", type=Path, help="write every call's figures here")
    options = parser.parse_args()
    hosts = {"host_vcpus": 144, "host_ram_mb": 589_824, "host_disk_gb": 4000}
    with World(seed=1) as world:
        fleet = Fleet(world, Layout(sites=1, hosts=HOSTS * options.scale, **hosts)).start()
        # One heap holds seven processes, so a collection here is not what a node would pay.
        gc.disable()
        fill(fleet, options.scale)
        calls = sorted(time_calls(fleet, options.repeats, options.only), key=lambda c: -c.cpu_ms)
        show(f"the dearest of {len(calls)} kinds of call", calls[: options.top])
        slow = sum(call.cpu_ms > 10 for call in calls)
        print(f"median {median(call.cpu_ms for call in calls):.2f} ms of CPU; {slow} over 10 ms")
        if options.json:
            options.json.write_text(json.dumps([call._asdict() for call in calls], indent=1))
        if not options.only:
            show("restarts", time_restarts(fleet))
            show("the command line", time_commands(options.repeats))


if __name__ == "__main__":
    main()
