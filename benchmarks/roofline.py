"""What a server's life, a status read and a page cost each process of a busy site, in counts.

    python -m benchmarks.roofline                       # bytecodes, messages, syncs and bytes
    python -m benchmarks.roofline --instructions        # and instructions, under valgrind
    python -m benchmarks.roofline --only life --profile leader

The fleet is the production code in the simulator, so the counts repeat on any machine. Sockets,
TLS, HTTP's parser and disks are left out. A message costs each end about one system
call, and each sync costs one. Instructions include native code and the simulator's own event loop.
Reads and pages run beside lives, and are charged what they add.

The site has 400 hosts with an agent each. Every node has two workers, which take all the clients,
and half of the launches have a key. `--plain` has one agent, 40 hosts, no keys and no workers.
"""

import argparse
import gc
import os
import re
import subprocess
import sys
from collections import Counter, defaultdict, deque
from contextlib import ExitStack, contextmanager
from functools import partial
from importlib import import_module
from itertools import count
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

from benchmarks.lives import give_each_host_an_agent
from simulation.fleet import COMPUTE, Fleet, Layout
from simulation.fleet.workers import PipeEnd
from simulation.world import World
from simulation.world.disk import SimulatedDisk
from simulation.world.network import End
from tests.api.things import SITE

ROLES = ("leader", "followers", "workers", "agents")
LIVES_PER_S = 2000
TENANTS = 20
# Each tenant's servers, which fill its page. It deletes the oldest, so no cache has that one.
BASE = 100
# How many of each come with a life at the fleet's peak.
LOADS = {"life": 0, "status": 9, "page": 1}
# Bytecodes and system calls of a site in 350 lines of Python, with the same records, TLS and syncs.
# For reads, its three nodes are counted together.
FLOORS = {
    ("life", "leader"): (1000, 1.1),
    ("life", "followers"): (380, 2.0),
    ("life", "workers"): (1280, 5.1),
    ("status", "leader"): (4, 0.1),
    ("status", "workers"): (190, 2.1),
    ("page", "leader"): (23, 0.4),
    ("page", "workers"): (1230, 2.4),
}
COLUMNS = (
    "instructions",
    "bytecodes",
    "calls",
    "sent",
    "received",
    "syncs",
    "bytes sent",
    "to disk",
)
NOT_OURS = re.compile("/(simulation|tests|benchmarks|asyncio|unittest)/")
# Callgrind charges a function with all that runs below it, so each role runs below one of its own.
GATES_C = """
#include <Python.h>
#include <valgrind/callgrind.h>
#define GATE(name, work) \\
    PyObject *name(PyObject *self, PyObject *const *args, Py_ssize_t count) { work; }
#define STEP return PyObject_CallOneArg(args[0], args[1])
#define LISTED(name) {#name, (PyCFunction)name, METH_FASTCALL}
GATE(as_leader, STEP) GATE(as_followers, STEP) GATE(as_workers, STEP) GATE(as_agents, STEP)
GATE(start, CALLGRIND_START_INSTRUMENTATION; Py_RETURN_NONE)
GATE(finish, CALLGRIND_DUMP_STATS; CALLGRIND_STOP_INSTRUMENTATION; Py_RETURN_NONE)
static PyMethodDef listed[] = {LISTED(as_leader), LISTED(as_followers), LISTED(as_workers),
                               LISTED(as_agents), LISTED(start), LISTED(finish), {0}};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, "gates", 0, -1, listed};
PyObject *PyInit_gates(void) { return PyModule_Create(&module); }
"""


class Site:
    def __init__(self, world, is_plain):
        hosts, size = (40, 10) if is_plain else (400, 1)
        room = {"host_vcpus": 144, "host_ram_mb": 589_824, "host_disk_gb": 4000}
        room = {name: size * amount for name, amount in room.items()}
        layout = Layout(sites=1, hosts=hosts, workers=0 if is_plain else 2, **room)
        self.fleet = fleet = Fleet(world, layout).start()
        if not is_plain:
            give_each_host_an_agent(fleet)
        workers = [worker for node in fleet.nodes(SITE) for worker in fleet.workers(node)]
        agents = [p for p in world.processes.values() if p.identity.role == "agent" and p.running]
        processes = [fleet.leader(SITE)], fleet.followers(SITE), workers, agents
        self.roles = dict(zip(ROLES, processes, strict=True))
        limits = {"instances": 10**5, "cores": 10**6, "ram": 10**9}
        self._tenants = [fleet.new_tenant(f"tenant-{n}", **limits) for n in range(TENANTS)]
        self._doors = workers or fleet.followers(SITE)
        self._chance, self._keys, self._is_plain = world.random_for("load"), count(), is_plain
        self._servers = {tenant: self._stock(tenant) for tenant in self._tenants}

    def _stock(self, tenant):
        tenant.launch(2, SITE, min_count=BASE, networks="auto").expect(202)
        rows = tenant.list(f"availability_zone={SITE}").expect(200).json["servers"]
        return deque(row["id"] for row in rows)

    def run(self, lives, load):
        """Checks every answer."""
        world, chance, calls = self.fleet.world, self._chance, []

        def anyone():
            tenant = chance.choice(self._tenants)
            return tenant.through(chance.choice(self._doors)), self._servers[tenant]

        def launch():
            (client, servers), number = anyone(), next(self._keys)
            key = None if self._is_plain or number % 2 else f"{number:036}"
            made = client.begin_launch(chance.choice((1, 2, 4)), SITE, key, networks="auto")
            made.then(lambda done: servers.append(done.result().id))
            calls.extend([(made, 202), (client.begin_destroy(servers.popleft()), 204)])

        def read():
            client, servers = anyone()
            path = servers[-1] if load == "status" else f"detail?limit={BASE}"
            calls.append((client.begin("GET", f"{COMPUTE}/servers/{path}"), 200))

        seconds, reads = lives / LIVES_PER_S, lives * LOADS[load]
        for send, times in ((launch, lives), (read, reads)):
            for number in range(times):
                world.after(seconds * number / times, send)
        world.run_for(seconds + 0.4)
        assert len(calls) == 2 * lives + reads
        return sum(len(call.result().expect(status).body) for call, status in calls)

    @contextmanager
    def waking_through(self, gate):
        """`gate(role)` is given each step of that role's processes to run."""
        with ExitStack() as stack:
            for role, processes in self.roles.items():
                for loop in (process.loop for process in processes):
                    stack.enter_context(patch.object(loop, "wake", partial(gate(role), loop.wake)))
            yield


def count_work(site, lives, load):
    """Totals by role and column; and by role, each function's bytecodes and calls."""
    totals, bytecodes, calls = defaultdict(int), defaultdict(Counter), defaultdict(Counter)
    role_of = {process.loop: role for role, some in site.roles.items() for process in some}

    def trace(role, frame, *_):
        def step(_frame, event, _):
            counts[code] += event == "opcode"
            return step

        code, counts = frame.f_code, bytecodes[role]
        if NOT_OURS.search(code.co_filename):
            return None
        calls[role][code] += 1
        frame.f_trace_opcodes, frame.f_trace_lines = True, False
        return step

    def traced(role, wake, callback):
        sys.settrace(partial(trace, role))
        wake(callback)
        sys.settrace(None)

    def sending(send, loop_of):
        def counted(end, frame):
            sender, receiver = role_of.get(loop_of(end)), role_of.get(loop_of(end.other))
            totals[sender, "sent"] += 1
            totals[receiver, "received"] += 1
            totals[sender, "bytes sent"] += len(frame or b"")
            send(end, frame)

        return counted

    def synced(disk, name, offset, data, write=SimulatedDisk.write_synced):
        totals[role_of.get(disk._loop), "syncs"] += 1
        totals[role_of.get(disk._loop), "to disk"] += len(data)
        return write(disk, name, offset, data)

    with (
        site.waking_through(lambda role: partial(traced, role)),
        patch.object(End, "send", sending(End.send, lambda end: end.owner.loop)),
        patch.object(PipeEnd, "send", sending(PipeEnd.send, lambda end: end._loop)),
        patch.object(SimulatedDisk, "write_synced", synced),
    ):
        totals["clients", "bytes sent"] = site.run(lives, load)
    for role in ROLES:
        totals[role, "bytecodes"] = bytecodes[role].total()
        totals[role, "calls"] = calls[role].total()
    return Counter(totals), bytecodes, calls


def mark_instructions(site, lives, load, folder):
    """Inside valgrind."""
    sys.path.append(folder)
    gates = import_module("gates")
    with site.waking_through(lambda role: getattr(gates, f"as_{role}")):
        gates.start()
        site.run(lives, load)
        gates.finish()


def begin_under_valgrind(folder, load):
    source, gates = folder / "gates.c", folder / "gates.so"
    if not gates.exists():
        source.write_text(GATES_C)
        include = f"-I{sys.base_prefix}/include/python{sys.version_info[0]}.{sys.version_info[1]}"
        subprocess.run(["cc", "-shared", "-fPIC", "-O0", include, source, "-o", gates], check=True)
    valgrind = ["valgrind", "-q", "--tool=callgrind", "--instr-atstart=no", "--compress-strings=no"]
    again = [sys.executable, "-m", __spec__.name, *sys.argv[1:], "--only", load, "--gates", folder]
    command = [*valgrind, f"--callgrind-out-file={folder / load}", *again]
    return subprocess.Popen(command, env=os.environ | {"PYTHONHASHSEED": "0"})


def read_instructions(dump):
    totals = Counter()
    for role, body in re.findall(r"^fn=as_(\w+)\n(.*?)\n\n", dump.read_text(), re.M | re.S):
        totals[role, "instructions"] += sum(
            map(int, re.findall(r"^calls=.*\n\S+ (\d+)", body, re.M))
        )
    return totals


@contextmanager
def warm_site(options, load):
    with World(seed=1) as world:
        site = Site(world, options.plain)
        site.run(options.lives, load)
        gc.disable()
        yield site


def show(load, totals, each):
    print(
        f"\n{'a ' + load:<10}",
        *(f"{name:>12}" for name in COLUMNS),
        "floor: bytecodes, calls to Linux",
    )
    for role in ROLES:
        figures = (totals[role, name] / each for name in COLUMNS)
        cells = (f"{f:12,.{2 * (abs(f) < 20)}f}" if f else f"{'-':>12}" for f in figures)
        print(f"{role:<10}", *cells, *(f"{floor:>8,}" for floor in FLOORS.get((load, role), ())))
    print(f"replies: {totals['clients', 'bytes sent'] / each:,.0f} bytes")


def show_profile(bytecodes, calls, each):
    named = {code: code.co_filename.rpartition("skerry/")[2][-40:] for code in bytecodes}
    files = Counter()
    for code, spent in bytecodes.items():
        files[named[code]] += spent
    print(", ".join(f"{name} {spent / each:,.0f}" for name, spent in files.most_common(40)))
    for code, spent in bytecodes.most_common(120):
        print(f"{spent / each:7.0f} {calls[code] / each:6.2f}  {named[code]}: {code.co_qualname}")


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--only", choices=LOADS)
    parser.add_argument("--lives", type=int, default=400)
    parser.add_argument("--plain", action="store_true")
    parser.add_argument("--instructions", action="store_true", help="needs valgrind and cc")
    parser.add_argument("--profile", choices=ROLES, help="its bytecodes and calls, by function")
    parser.add_argument("--gates", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.gates:
        with warm_site(options, options.only) as site:
            return mark_instructions(site, options.lives, options.only, options.gates)
    loads = list(dict.fromkeys(("life", options.only))) if options.only else list(LOADS)
    with TemporaryDirectory() as folder:
        folder, of_lives = Path(folder), None
        runs = {load: begin_under_valgrind(folder, load) for load in loads if options.instructions}
        for load in loads:
            with warm_site(options, load) as site:
                totals, bytecodes, calls = count_work(site, options.lives, load)
            if runs:
                assert runs[load].wait() == 0, "valgrind failed"
                totals.update(read_instructions(folder / f"{load}.1"))
            counts = totals, bytecodes[options.profile], calls[options.profile]
            for more, less in zip(counts, of_lives or (), strict=False):
                more.subtract(less)
            of_lives, each = of_lives or counts, options.lives * (LOADS[load] or 1)
            show(load, totals, each)
            if options.profile and load == loads[-1]:
                show_profile(*counts[1:], each)


if __name__ == "__main__":
    main()
