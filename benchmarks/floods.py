"""What one tenant's flood of each kind of call does to a second tenant, at a large site.

    python -m benchmarks.floods                  # ten times the usual size
    python -m benchmarks.floods --scale 2 --only launch

Every route is timed once. Each read that takes over 2 ms of CPU is then sent as a flood, as are
the dearest writes: eight clients repeat it at the site's leader, while a neighbour sends that node
200 status calls and 50 launches a second. A stall is the longest turn of any site node's loop.

The fleet is the production code in the simulator, but work takes the CPU time that it really used.
So the figures leave out sockets, TLS and disks, and hardly depend on what else the machine runs.
"""

import argparse
import gc
import json
import multiprocessing
from functools import partial
from pathlib import Path
from typing import NamedTuple

from benchmarks.calls import AT_ONCE, HOSTS, PROJECTS, batched, fill, show, time_calls
from benchmarks.cpu_meter import CpuMeter
from simulation.fleet import COMPUTE, PASSWORD, Fleet, Layout
from simulation.world import World
from skerry.compute.site.host_admin import HostAdmin
from skerry.models.hosts import Address
from tests.api.route_table import CASES
from tests.api.things import IDENTITY, SITE, Things

CLIENTS = 8
DEAR_MS = 2.0
STATUS_GAP_S, LAUNCH_GAP_S = 0.005, 0.02
IMAGES = "/image/v2/images"
IMAGES_AN_OWNER = 50
ADDRESSES = 16_381


class Result(NamedTuple):
    name: str
    stall_ms: float
    status_p99_ms: float
    # After the flood's first second, by when the node has seen what its calls cost.
    later_p99_ms: float
    launch_p99_ms: float
    elections: int
    others_failed: int
    served: int
    refused: int


def add_images(fleet, count):
    for batch in batched(range(count), AT_ONCE):
        bodies = [{"name": f"image-{n}", "owner": f"owner-{n // IMAGES_AN_OWNER}"} for n in batch]
        for call in [fleet.admin.begin("POST", IMAGES, body) for body in bodies]:
            call.result().expect(201)


def launch_many(fleet, count, **fields):
    for batch in batched(range(count), 50):
        fleet.tenant.launch(1, SITE, min_count=len(batch), max_count=len(batch), **fields).expect(
            202
        )
    fleet.world.run_for(5)


def launch_and_delete(fleet, **fields):
    def delete(launch):
        if launch.result().status == 202:
            fleet.tenant.begin_destroy(launch.result().id)

    def begin():
        launch = fleet.tenant.begin_launch(1, SITE, **fields)
        return Chained(launch, delete)

    return begin


class Chained(NamedTuple):
    """A call with something to do after it."""

    call: object
    afterwards: object

    def then(self, callback):
        self.call.then(lambda call: (self.afterwards(call), callback(call)))


def into_group(policy, fleet, scale):
    body = {"server_group": {"name": "large", "policy": policy}}
    group = fleet.tenant.post(f"{COMPUTE}/os-server-groups", body).json["server_group"]["id"]
    launch_many(fleet, 400 * scale, group=group)
    return launch_and_delete(fleet, group=group)


def into_network(free, fleet, scale):
    taken = fleet.leader(SITE).program.homes.local.query(Address).count()
    launch_many(fleet, ADDRESSES - taken - free, networks="auto")
    return launch_and_delete(fleet, networks="auto")


def doctor(fleet, scale):
    operator = fleet.operator
    return lambda: operator.begin(HostAdmin(operator.program).cross_check(None, SITE))


def new_accounts(fleet, scale):
    numbers = iter(range(10**9))

    def begin():
        number = next(numbers)
        kind, more = ("user", {"password": PASSWORD}) if number % 2 else ("project", {})
        return fleet.admin.begin(
            "POST", f"{IDENTITY}/{kind}s", {kind: {"name": f"n{number}"} | more}
        )

    return begin


def read(role, path, fleet, scale):
    caller = {"anyone": fleet.anonymous, "admin": fleet.admin}.get(role, fleet.tenant)
    return partial(caller.begin, "GET", Things(fleet, fleet.tenant, "flood").fill(path))


def batches(fleet, scale):
    return partial(fleet.tenant.begin_launch, 1, SITE, max_count=500)


# Each gives the function that begins one call, and has this many clients.
FLOODS = {
    "no flood": (lambda fleet, scale: None, 0),
    "launch one": (lambda fleet, scale: launch_and_delete(fleet), CLIENTS),
    "launch 500 at a time": (batches, 20),
    "launch into a large soft-anti-affinity group": (
        partial(into_group, "soft-anti-affinity"),
        CLIENTS,
    ),
    "launch into a large soft-affinity group": (partial(into_group, "soft-affinity"), CLIENTS),
    "launch into a nearly full network": (partial(into_network, 12), CLIENTS),
    "launch into a full network": (partial(into_network, 0), CLIENTS),
    "launch what fits no host": (
        lambda fleet, scale: partial(fleet.tenant.begin_launch, 512, SITE),
        CLIENTS,
    ),
    "find an image by its name": (partial(read, "reader", f"{IMAGES}?name=linux"), CLIENTS),
    "list all images as an admin": (partial(read, "admin", IMAGES), CLIENTS),
    "create 1,000 projects and users at once": (new_accounts, 1000),
    "doctor": (doctor, 1),
}


def flood(name):
    """Runs in a forked copy of the filled fleet, so that floods leave nothing for each other."""
    fleet, scale, seconds, floods = SHARED
    world, (prepare, clients) = fleet.world, floods[name]
    leader, neighbour = fleet.leader(SITE), fleet.neighbour
    fleet.tenant, fleet.admin = fleet.tenant.at(leader), fleet.admin.at(leader)
    begin, neighbour = prepare(fleet, scale), neighbour.at(leader)
    watched = f"{COMPUTE}/servers/{neighbour.boot(site=SITE)}"
    nodes = [node for group in fleet.groups for node in fleet.nodes(group)]
    terms = sum(node.runtime.counts["store_terms_led"] for node in nodes)
    ends_at, outcomes, statuses, launches = world.now + seconds, [], [], []

    def again(call=None):
        if call is not None:
            outcomes.append(is_served(call))
        if world.now < ends_at:
            begin().then(again)

    for _ in range(clients):
        world.after(0, again)
    for n in range(round(seconds / STATUS_GAP_S)):
        world.after(n * STATUS_GAP_S, lambda: statuses.append(neighbour.begin("GET", watched)))
    for n in range(round(seconds / LAUNCH_GAP_S)):
        world.after(n * LAUNCH_GAP_S, lambda: launches.append(neighbour.begin_launch(1, SITE)))
    gc.get_referents(*gc.get_objects())  # The fork's pages are copied now, and not while timed.
    (meter := CpuMeter()).time_everybody(world)
    meter.start_sampling()
    world.run_for(seconds + 12)
    return Result(
        name,
        1000 * max(node.loop.thread.longest_turn_s for node in fleet.nodes(SITE)),
        p99_ms(statuses),
        p99_ms(statuses[round(1 / STATUS_GAP_S) :]),
        p99_ms(launches),
        sum(node.runtime.counts["store_terms_led"] for node in nodes) - terms,
        sum(not is_served(call) for call in statuses + launches),
        sum(outcomes),
        len(outcomes) - sum(outcomes),
    )


def is_served(call):
    return call.done and call.error is None and getattr(call.result(), "status", 200) < 300


def p99_ms(calls):
    waits = sorted(call.ended_at - call.began_at for call in calls if call.done)
    return 1000 * waits[len(waits) * 99 // 100]


def filled(world, scale):
    hosts = {"host_vcpus": 500, "host_ram_mb": 589_824, "host_disk_gb": 8000}
    fleet = Fleet(world, Layout(sites=1, hosts=HOSTS * scale, **hosts)).start()
    fill(fleet, scale)
    add_images(fleet, PROJECTS * scale)
    flavor = {"id": "c512", "name": "c512", "vcpus": 512, "ram": 1, "disk": 1}
    fleet.admin.post(f"{COMPUTE}/flavors", {"flavor": flavor}).expect(200)
    fleet.neighbour = fleet.new_tenant("neighbour", instances=-1, cores=-1, ram=-1)
    return fleet


def main():
    global SHARED
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--scale", type=int, default=10, help="times the usual size")
    parser.add_argument("--seconds", type=float, default=3, help="of each flood")
    parser.add_argument("--only", default="", help="just the floods that contain this text")
    parser.add_argument("--jobs", type=int, default=2, help="how many floods run at once")
    parser.add_argument("--json", type=Path, help="write every flood's figures here")
    options = parser.parse_args()
    with World(seed=1) as world:
        # One heap holds seven processes, so a collection here is not what a node would pay.
        gc.disable()
        fleet = filled(world, options.scale)
        costs = sorted(time_calls(fleet, 3, options.only), key=lambda cost: -cost.stall_ms)
        show(f"the longest stalls of {len(costs)} kinds of call, alone", costs[:15])
        dear = {cost.name for cost in costs if cost.cpu_ms > DEAR_MS}
        floods = {name: how for name, how in FLOODS.items() if options.only in name} | {
            str(case): (partial(read, case.role, case.path), CLIENTS)
            for case in CASES
            if case.method == "GET" and str(case) in dear
        }
        SHARED = fleet, options.scale, options.seconds, floods
        print(f"\n{'flood':<64}" + "".join(f"{field:>15}" for field in Result._fields[1:]))
        results = []
        with multiprocessing.get_context("fork").Pool(options.jobs, maxtasksperchild=1) as pool:
            for result in pool.imap(flood, floods):
                figures = "".join(f"{round(figure, 1):>15}" for figure in result[1:])
                print(f"{result.name[:63]:<64}{figures}", flush=True)
                results.append(result._asdict())
        if options.json:
            options.json.write_text(json.dumps(results, indent=1))


if __name__ == "__main__":
    main()
