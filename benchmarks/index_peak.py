"""One index node at the whole peak, as a real process with TLS and a disk, and with faults.

    python -m benchmarks.index_peak --sites 5000 --faults

Two more processes stand in for the fleet. One is the node's peers and voters (`index_peers.py`).
The other is the sites that it collects, with the product's listing code, and the links of all the
sites around it. Those send the node's share of the pages and polls, and check every poll. One site
is cut throughout. Left out are tokens, the node's other work as a region's member, and the WAN's
delay and loss.

Give it three idle cores. `--source` runs the node from another checkout's `src`.
"""

import argparse
import asyncio
import gc
import multiprocessing
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict, deque
from operator import itemgetter
from pathlib import Path

import msgspec
import uvloop
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from benchmarks.index_node import network_in
from benchmarks.index_peers import FarSite, collect, far_index
from experiments.listing.compare import DETAILED
from experiments.listing.load import EPOCH_MS, Load
from experiments.listing.stand_ins import ADMIN, TOKENS, OneReplicaStore
from simulation.fleet.layout import Layout
from skerry.lab.bench.calls import LARGE_PAGE, PAGE, POLL_OVERLAP_S
from skerry.lab.bench.driver import LARGE_PAGE_SHARE, POLL_SHARE
from skerry.lab.bench.workload import LIFE_SIGMA, MEAN_LIFE_S
from skerry.listing import ListQuery, SiteListing, TenantFile
from skerry.listing.endpoint.asking import Indexes
from skerry.listing.endpoint.totals import ASK_EVERY_S, Totals
from skerry.listing.polling.voters import Electorate, Voter
from skerry.listing.routes import index_line, index_members
from skerry.mapper import Homes, replace
from skerry.net.certificates import Authority, key_to_pem
from skerry.net.mesh import Mesh
from skerry.net.rpc import Rpc
from skerry.net.topology import Identity, Topology, group_of
from skerry.node.process import allow_many_files
from skerry.runtime import real_runtime
from skerry.runtime.charges import Ticket, ticket
from skerry.runtime.errors import SkerryError

CALLS_PER_S, SITES_PER_REGION, NODES_A_SITE = 2000, 20, 3
# The deletions of so long fill the room for graves.
BURIED_S = 160
TICK_S = 0.01


class Fleet:
    """All that the processes share, which is made before they are forked."""

    def __init__(self, options, folder):
        self.options, self.folder = options, folder
        servers, tenants = (1_000_000, 50_000) if options.sites > 300 else (400_000, 5000)
        self.servers, self.calls_per_s = int(servers * options.rows), CALLS_PER_S * options.calls
        self.load = Load(options.seed, options.sites, int(tenants * options.rows), self.servers)
        regions = max(options.sites // SITES_PER_REGION, 2)
        layout = Layout(options.sites, regions, NODES_A_SITE, geography=options.seed)
        topology = Topology(layout.groups())
        self.collected = {name: [] for r in topology.index_regions() for name in index_members(r)}
        for site in topology.sites():
            self.collected[index_line(topology, site)[0][1][0]].append(site.number)
        by_load = sorted(self.collected, key=lambda name: len(self.collected[name]))
        self.node = by_load[len(by_load) // 2]
        self.near = self.collected[self.node]
        self.read_share = len(self.near) / options.sites
        region = topology.group(group_of(self.node))
        around = [
            topology.site_by_number(n) for m in index_members(region) for n in self.collected[m]
        ]
        self.of_sites = [member.name for site in around for member in site.members]
        voters = Electorate.of(topology).names
        self.of_regions = {*self.collected, *voters, *topology.names_in(region.name)} - {self.node}
        self.of_regions -= set(self.of_sites)
        self.topology = self._enrol(topology, {self.node, *self.of_regions, *self.of_sites})
        far = sorted({site.number for site in topology.sites()} - set(self.near))
        self.dead, self.tenth = far[-1], self.load.chance.sample(far[:-1], options.sites // 10)
        self.is_tenth_cut, self.began_at = (multiprocessing.RawValue("d") for _ in range(2))
        self.stores = {number: FarSite(number) for number in far}
        self.stores |= {number: OneReplicaStore() for number in self.near}

    def _enrol(self, topology, names):
        authority, hosts = Authority.create(), {}
        (self.folder / "authority").write_bytes(authority.certificate_pem)
        for number, name in enumerate(sorted(names)):
            key, member = Ed25519PrivateKey.generate(), topology.member(name)
            identity = Identity(topology.group(group_of(name)).kind, member.site, name)
            pem = authority.issue(identity, key.public_key()) + key_to_pem(key)
            (self.folder / name.replace("/", ".")).write_bytes(pem)
            hosts[name] = f"127.{self.options.net}.{number // 250}.{number % 250 + 1}"

        def placed(member):
            address = f"{hosts.get(member.name, f'127.{self.options.net}.255.1')}:7000"
            return msgspec.structs.replace(member, lan=address, wan=address)

        groups = [
            msgspec.structs.replace(group, members=tuple(map(placed, group.members)))
            for group in topology.groups()
        ]
        (self.folder / "map").write_bytes(msgspec.msgpack.encode(groups))
        return Topology(groups)

    def fill(self, seconds):
        """With the stated servers and graves. It also draws the writes of so many seconds."""
        load, now_s, self.writes = self.load, time.time() - EPOCH_MS / 1000, []
        for number in range(self.servers):
            site, server = load.server(now_s - 86_400 * (1.01 - number / self.servers))
            self.stores[site].save(load.booted(server))
        for number in range(buried := int(BURIED_S * self.calls_per_s)):
            site, server = load.server(now_s - BURIED_S * (2 - number / buried))
            self.stores[site].save(load.booted(server), is_removal=True)
        at = -3 * MEAN_LIFE_S
        while (at := at + load.chance.expovariate(self.calls_per_s)) < seconds:
            site, server = load.server(now_s + at)
            life_s = MEAN_LIFE_S * load.chance.lognormvariate(-(LIFE_SIGMA**2) / 2, LIFE_SIGMA)
            booted = load.booted(server)
            steps = [(at, site, server, False), (at + 0.03, site, booted, False)]
            steps += [(at + 0.04 + life_s, site, replace(booted, task="deleting"), False)]
            steps += [(at + 0.07 + life_s, site, booted, True)]
            if at < 0 < steps[2][0]:
                self.stores[site].save(booted)
            self.writes += steps if at >= 0 else steps[2:] * (steps[2][0] > 0)
        self.writes.sort(key=itemgetter(0))

    def cut(self):
        return {self.dead, *(self.tenth if self.is_tenth_cut.value else ())}

    async def join(self, runtime, name):
        rpc = Rpc(runtime, network_in(self.folder, name), self.topology)
        await rpc.listen(self.topology.member(name).lan)
        return rpc

    async def write(self, sites, note=lambda site, server: None):
        while not self.began_at.value:
            await asyncio.sleep(TICK_S)
        for at, site, server, is_removal in self.writes:
            if (early_s := self.began_at.value + at - time.monotonic()) > 0:
                await asyncio.sleep(max(early_s, TICK_S))
            if site in sites:
                stamped = replace(server, updated_at=int(time.time() * 1000))
                self.stores[site].save(stamped, is_removal)
            note(site, server)

    async def run_regions(self):
        runtime = real_runtime()
        index = far_index(runtime.clock)
        for name in self.of_regions:
            voter = Voter(rpc := await self.join(runtime, name), lambda: True)
            if group_of(name) == group_of(self.node):
                TenantFile(rpc, None)
            if name in self.collected:
                sites = [self.stores[number] for number in self.collected[name]]
                runtime.spawn(collect(rpc, index, sites, self.cut, self.node), "publish")
                voter.denies = lambda lacking: sorted(lacking.keys() - self.cut())
        await asyncio.sleep(TICK_S)
        (self.folder / "published").touch()
        await self.write(self.stores.keys() - self.near)
        await asyncio.Event().wait()


class Sites:
    def __init__(self, fleet):
        self.fleet, self.load, self.endpoints, self.node = fleet, fleet.load, [], None
        # By project: when its last whole poll began, and the changes that no poll had to list yet.
        self.polled_at, self.changes = {}, defaultdict(deque)
        self.counts, self.times, self.poll_s = Counter(), defaultdict(list), {}

    async def run(self):
        fleet, self.runtime = self.fleet, real_runtime()
        Mesh.peers = property(lambda _: [fleet.node])
        Indexes._read_lines = lambda *_: [(group_of(fleet.node), [fleet.node])]
        Totals._lead = _add_up_always
        for name in fleet.of_sites:
            rpc = await fleet.join(self.runtime, name)
            site = fleet.topology.group(rpc.group)
            if site.number in fleet.near and name == site.members[0].name:
                store = fleet.stores[site.number]
                self.endpoints.append(SiteListing(Homes(rpc, store), TOKENS))
                for duty in store.duties:
                    self.runtime.spawn(duty(), "keep rows for a cut")
        while not (fleet.folder / "published").exists():
            await asyncio.sleep(0.1)
        try:
            await self._start_node()
            await self._measure()
        finally:
            self.node.kill()

    async def _measure(self):
        fleet, options = self.fleet, self.fleet.options
        await asyncio.sleep(options.period)
        fleet.began_at.value = time.monotonic()
        self.runtime.spawn(fleet.write(set(fleet.near), self._note), "write")
        self.runtime.spawn(self._read(), "read")
        await self.report("warm-up")
        for _ in range(options.periods):
            await self.report("no fault")
        if options.faults:
            fleet.is_tenth_cut.value = True
            await self.report("a cut")
            await self.report("a cut")
            fleet.is_tenth_cut.value = False
            await self.report("its heal")
            self.node.send_signal(signal.SIGSTOP)
            asyncio.get_running_loop().call_later(4, self.node.send_signal, signal.SIGCONT)
            await self.report("a stall")
            await self.report("no fault")

    async def _start_node(self):
        fleet, began_at, source = self.fleet, time.monotonic(), self.fleet.options.source
        command = [sys.executable, "-m", "benchmarks.index_node", fleet.folder, fleet.node]
        self.node = subprocess.Popen(command, env=os.environ | {"PYTHONPATH": source})
        while not (fleet.folder / "ready").exists():
            assert self.node.poll() is None, "the index node has ended"
            await asyncio.sleep(0.1)
        print(
            f"process {self.node.pid} was ready in {time.monotonic() - began_at:.1f} s", flush=True
        )

    def _note(self, site, server):
        if site != self.fleet.dead and not self.fleet.is_tenth_cut.value:
            self.changes[server.project_id].append((time.monotonic(), server.id))

    async def _read(self):
        chance, at = self.load.chance, time.monotonic()
        while True:
            at += chance.expovariate(self.fleet.calls_per_s)
            if at > time.monotonic():
                await asyncio.sleep(at - time.monotonic())
            project, draw = self.load.projects[self.load.tenant()], chance.random()
            if chance.random() < self.fleet.read_share:
                limit = LARGE_PAGE if draw > 1 - LARGE_PAGE_SHARE else PAGE
                kind, work = ("poll", self._poll) if draw < POLL_SHARE else ("page", self._page)
                read = work(
                    chance.choice(self.endpoints), ListQuery(project_id=project, limit=limit)
                )
                self.runtime.spawn(self._time(kind, read), kind)
            elif draw < POLL_SHARE:
                # Another node answers it, and takes as long as this one last did.
                self._note_poll(project, at - self.poll_s.get(project, 0))

    async def _time(self, kind, read):
        began_at, outcome = time.monotonic(), "served"
        try:
            await read
        except SkerryError as error:
            outcome = type(error).__name__
        self.counts[kind, outcome] += 1
        self.times[kind].append(time.monotonic() - began_at)

    async def _page(self, endpoint, query):
        ticket.set(Ticket(query.project_id, False, self.runtime.clock.monotonic()))
        page = await endpoint.page(ADMIN, query, DETAILED)
        self.times["age"].append(page.freshness.age_ms / 1000)
        is_wrong = len(page.freshness.unavailable_sites) > len(self.fleet.cut())
        self.counts["pages", "naming a sound site"] += is_wrong
        return page

    async def _poll(self, endpoint, query):
        began_at, project, listed, is_whole = time.monotonic(), query.project_id, set(), True
        since = self.polled_at.get(project, self.fleet.began_at.value) - POLL_OVERLAP_S
        changes = self.changes[project]
        while changes and changes[0][0] < since:
            changes.popleft()
        due = {server for at, server in changes if at < began_at - POLL_OVERLAP_S}
        since_ms = int(time.time() - began_at + since) * 1000
        query = replace(query, updated_at__gte=since_ms, with_deleted=True)
        try:
            while query:
                page = await self._page(endpoint, query)
                self.counts["pages", "of polls"] += 1
                listed.update(row.id for row in page.rows)
                is_whole &= len(page.freshness.unavailable_sites) == 1
                query = page.cursor and replace(query, marker=page.cursor)
        finally:
            self.poll_s[project] = time.monotonic() - began_at
        self.counts["changes", "LOST"] += len(due - listed) * is_whole
        self._note_poll(project, began_at)

    def _note_poll(self, project, began_at):
        self.polled_at[project] = max(self.polled_at.get(project, 0), began_at)

    async def report(self, label):
        self.counts.clear()
        self.times.clear()
        process, for_s = Path(f"/proc/{self.node.pid}"), self.fleet.options.period
        before = _loop_s(process), time.process_time()
        await asyncio.sleep(for_s)
        node, sites = (
            (_loop_s(process) - before[0]) / for_s,
            (time.process_time() - before[1]) / for_s,
        )
        memory_mb = (
            int((process / "statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") >> 20
        )
        files = len(os.listdir(process / "fd"))
        parts = [f"{label:8} loop {node:.0%}, {memory_mb} MB, {files} files (sites {sites:.0%})"]
        for kind, times in sorted(self.times.items()):
            p50, p99 = (sorted(times)[int(len(times) * share)] * 1000 for share in (0.5, 0.99))
            parts.append(f"{kind} p50 {p50:.0f}, p99 {p99:.0f} ms")
        parts += [f"{' '.join(what)} {n}" for what, n in sorted(self.counts.items()) if n]
        print("; ".join(parts), flush=True)
        assert not self.counts["changes", "LOST"] and not self.runtime.counts["internal_errors"]


async def _add_up_always(totals):
    """At the peak every site has a busy project, whose kept rows are never current."""
    await asyncio.sleep(totals._homes.runtime.random.uniform(0, ASK_EVERY_S))
    while True:
        await asyncio.gather(asyncio.sleep(ASK_EVERY_S), totals._ask(None))


def _loop_s(process):
    return int((process / "schedstat").read_text().split()[0]) / 1e9


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--sites", type=int, default=300)
    parser.add_argument("--rows", type=float, default=1, help="as a share of the stated servers")
    parser.add_argument("--calls", type=float, default=1, help="as a share of the stated peak")
    parser.add_argument("--period", type=float, default=10, help="seconds of each line")
    parser.add_argument("--periods", type=int, default=2, help="with no fault")
    parser.add_argument("--faults", action="store_true", help="cut sites, and stall the node")
    parser.add_argument("--source", default="src")
    parser.add_argument("--net", type=int, default=201, help="its addresses are in 127.NET.0.0/16")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    allow_many_files()
    # The stand-ins have far larger heaps than the processes that they stand for.
    gc.disable()
    with tempfile.TemporaryDirectory(prefix="index-peak-") as folder:
        fleet = Fleet(options, Path(folder))
        fleet.fill(options.period * (1 + options.periods + 5 * options.faults))
        fork = multiprocessing.get_context("fork")
        fork.Process(target=lambda: uvloop.run(fleet.run_regions()), daemon=True).start()
        uvloop.run(Sites(fleet).run())


if __name__ == "__main__":
    main()
