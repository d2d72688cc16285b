"""One region's two index nodes at the whole peak, among 28 that only publish, and with faults.

    python -m benchmarks.index_peak --sites 5000 --slowdown 1.5 --faults

The listing code of the two, and of the sites that they collect, is the product's, in the simulator,
with 1% loss and one site cut. Those sites send the two nodes' share of the pages and polls. An
index node's work takes its real time, times `--slowdown`, which stands for a slower machine and for
the TLS, sockets, tokens and disk that are left out. Other work is free.

Give it an idle core.
"""

import argparse
import gc
import time
from collections import Counter, defaultdict, deque

from benchmarks.cpu_meter import CpuMeter
from benchmarks.index_peers import FarSite, collect
from experiments.listing.compare import DETAILED
from experiments.listing.load import EPOCH_MS, Load
from experiments.listing.stand_ins import ADMIN, TOKENS, OneReplicaStore, Wan
from simulation.fleet.layout import Layout
from simulation.world import World
from skerry.api.compute.server_rows import INDEX_STYLES
from skerry.lab.bench.calls import LARGE_PAGE, PAGE, POLL_OVERLAP_S
from skerry.lab.bench.driver import LARGE_PAGE_SHARE, POLL_SHARE
from skerry.lab.bench.workload import LIFE_SIGMA, MEAN_LIFE_S
from skerry.lab.geography import round_trip_ms
from skerry.listing import ListQuery, RegionListing, SiteListing, TenantFile
from skerry.listing.copies.index import Index
from skerry.listing.polling.voters import Voter
from skerry.listing.routes import index_line, index_members
from skerry.mapper import Homes, replace
from skerry.net.mesh import Mesh
from skerry.net.rpc import Rpc
from skerry.net.topology import Identity, Topology, group_of
from skerry.runtime.charges import Ticket, stop_sampling, ticket
from skerry.runtime.errors import SkerryError

CALLS_PER_S, SITES_PER_REGION = 2000, 20
PERIOD_S = 10


class SlowMeter(CpuMeter):
    def __init__(self, slowdown):
        super().__init__()
        # Every reading of a node's clock comes here, and the thread's time takes a system call.
        self.read = lambda: time.perf_counter() * slowdown


class Peak:
    def __init__(self, options):
        self.world = world = World(options.seed)
        Mesh.peers = property(lambda mesh: mesh._nearest_index * (mesh._home.kind == "site"))
        Wan(world, loss=0.01)
        servers, tenants = (1_000_000, 50_000) if options.sites > 300 else (400_000, 5000)
        self.servers, self.calls_per_s = int(servers * options.rows), CALLS_PER_S * options.calls
        self.load = Load(options.seed, options.sites, int(tenants * options.rows), self.servers)
        regions = max(options.sites // SITES_PER_REGION, 2)
        groups = Layout(options.sites, regions, 1, geography=options.seed).groups()
        self.topology = topology = Topology(groups)
        world.internet.round_trip_s = lambda *ends: (
            round_trip_ms(*(topology.group(end).position for end in ends)) / 1000
        )
        self.collected = {name: [] for r in topology.index_regions() for name in index_members(r)}
        for site in topology.sites():
            self.collected[index_line(topology, site)[0][1][0]].append(site.number)
        by_load = sorted(self.collected, key=lambda name: len(self.collected[name]))
        self.real = index_members(topology.group(group_of(by_load[len(by_load) // 2])))
        near = [number for name in self.real for number in self.collected[name]]
        self.stores = {site.number: FarSite(site.number) for site in topology.sites()}
        self.stores |= {number: OneReplicaStore() for number in near}
        self.readers, self.cut = near, set()
        self.far_clock = self.far_index = None
        self.read_share = len(self.real) / len(self.collected)
        self.endpoints, self.indexes, self.meter = {}, [], SlowMeter(options.slowdown)
        for group in (*map(topology.site_by_number, near), *topology.index_regions()):
            for member in group.members:
                process = world.add(Identity(group.kind, member.site, member.name), self._main)
                if group.kind == "site":
                    self.endpoints[group.number] = process
                elif member.name in self.real:
                    self.indexes.append(process)
        # By project: when its last whole poll began, and the changes that no poll had to list yet.
        self.polled_at, self.changes = {}, defaultdict(deque)
        self.counts, self.times = Counter(), defaultdict(list)

    async def _main(self, process):
        if process.name in self.collected and process.name not in self.real:
            self.far_clock = process.runtime.clock = self.far_clock or process.runtime.clock
            self.far_index = self.far_index or [Index(self.far_clock, keeps_recent_graves=False)]
        rpc = Rpc(process.runtime, process.network, self.topology)
        group, voter = self.topology.group(rpc.group), Voter(rpc, lambda: True)
        if group.kind == "site":
            listing = SiteListing(Homes(rpc, store := self.stores[group.number]), TOKENS)
            for duty in store.duties:
                process.runtime.spawn(duty(), "keep rows for a cut")
        elif rpc.name in self.real:
            listing = RegionListing(Homes(rpc, None), TOKENS, voter, styles=INDEX_STYLES)
        elif listing := self.topology.member(rpc.name).keeps_index:
            sites = [self.stores[number] for number in self.collected[rpc.name]]
            process.runtime.spawn(
                collect(rpc, *self.far_index, sites, self.cut, self.real), "publish"
            )
            voter.denies = lambda lacking: sorted(lacking.keys() - self.cut)
        else:
            TenantFile(rpc, None)
        await rpc.listen(self.topology.member(rpc.name).lan)
        return listing

    def start(self):
        for number in range(self.servers):
            site, server = self.load.server(-86_400 * (1.01 - number / self.servers))
            self.stores[site].save(self.load.booted(server))
        for process in self.world.processes.values():
            process.start()
        self.world.run_for(15)
        self.world.run_until(lambda: all(i.program.collection.is_ready for i in self.indexes))
        self.cut.add(max(self.stores.keys() - self.readers))
        self.world.run_for(15)
        self.began_at = self.world.now
        self.meter.start_sampling()
        for index in self.indexes:
            index.run_on(self.meter)
        self._repeat(self._launch)
        self._repeat(self._read)

    def _repeat(self, act):
        act()
        self.world.after(self.load.chance.expovariate(self.calls_per_s), self._repeat, act)

    def _launch(self):
        site, server = self.load.server(self.world.now)
        booted, after = self.load.booted(server), self.world.after
        life_s = MEAN_LIFE_S * self.load.chance.lognormvariate(-(LIFE_SIGMA**2) / 2, LIFE_SIGMA)
        self._write(site, server)
        after(0.03, self._write, site, booted)
        after(0.04 + life_s, self._write, site, replace(booted, task="deleting"))
        after(0.07 + life_s, self._write, site, booted, True)

    def _write(self, site, server, is_removal=False):
        server = replace(server, updated_at=EPOCH_MS + int(self.world.now * 1000))
        self.stores[site].save(server, is_removal)
        if site not in self.cut:
            self.changes[server.project_id].append((self.world.now, server.id))

    def _read(self):
        tenant, draw = self.load.tenant(), self.load.chance.random()
        if self.load.chance.random() < self.read_share:
            site = self.load.chance.choice(self.readers)
            kind, work = ("poll", self._poll) if draw < POLL_SHARE else ("page", self._page)
            limit = LARGE_PAGE if draw > 1 - LARGE_PAGE_SHARE else PAGE
            query = ListQuery(project_id=self.load.projects[tenant], limit=limit)

            def record(done):
                self.counts[kind, type(done.error).__name__ if done.error else "served"] += 1
                self.times[kind].append(done.ended_at - done.began_at)
                if done.error and not isinstance(done.error, SkerryError):
                    raise done.error

            self.endpoints[site].begin(work(self.endpoints[site], query)).then(record)

    async def _page(self, endpoint, query):
        ticket.set(Ticket(query.project_id, False, endpoint.runtime.clock.monotonic()))
        page = await endpoint.program.page(ADMIN, query, DETAILED)
        self.times["age"].append(page.freshness.age_ms / 1000)
        is_wrong = len(page.freshness.unavailable_sites) > len(self.cut)
        self.counts["pages", "naming a sound site"] += is_wrong
        return page

    async def _poll(self, endpoint, query):
        began_at, project, listed, is_whole = self.world.now, query.project_id, set(), True
        since = self.polled_at.get(project, self.began_at) - POLL_OVERLAP_S
        changes = self.changes[project]
        while changes and changes[0][0] < since:
            changes.popleft()
        due = {server for at, server in changes if at < began_at - POLL_OVERLAP_S}
        query = replace(query, updated_at__gte=EPOCH_MS + int(since) * 1000, with_deleted=True)
        while query:
            page = await self._page(endpoint, query)
            self.counts["pages", "of polls"] += 1
            listed.update(row.id for row in page.rows)
            is_whole &= len(page.freshness.unavailable_sites) == 1
            query = page.cursor and replace(query, marker=page.cursor)
        assert due <= listed or not is_whole, f"a poll lost {len(due - listed)} changes"
        self.polled_at[project] = max(self.polled_at.get(project, 0), began_at)

    def stall(self, index, for_s):
        index.pause()
        self.world.after(for_s, index.resume)

    def restart(self, index, after_s):
        index.kill()
        self.world.after(after_s, lambda: index.start().run_on(self.meter))

    def cut_a_tenth(self):
        far = sorted(self.stores.keys() - self.readers - self.cut)
        self.cut.update(more := self.load.chance.sample(far, len(self.stores) // 10))
        self.report("a cut", 2 * PERIOD_S)
        self.cut.difference_update(more)
        self.report("its heal")

    def report(self, label, for_s=PERIOD_S):
        self.counts.clear()
        self.times.clear()
        before = {index.loop: index.loop.core_time.ran_s for index in self.indexes}
        self.world.run_for(for_s)
        used = [(i.loop.core_time.ran_s - before.get(i.loop, 0)) / for_s for i in self.indexes]
        parts = [f"{label:9} core {sum(used) / len(used):.0%}, at most {max(used):.0%}"]
        for kind, times in sorted(self.times.items()):
            p50, p99 = (sorted(times)[int(len(times) * share)] * 1000 for share in (0.5, 0.99))
            parts.append(f"{kind} p50 {p50:.0f}, p99 {p99:.0f} ms")
        parts += [f"{' '.join(what)} {n}" for what, n in sorted(self.counts.items()) if n]
        print("; ".join(parts), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--sites", type=int, default=300)
    parser.add_argument("--slowdown", type=float, default=1)
    parser.add_argument("--rows", type=float, default=1, help="as a share of the stated servers")
    parser.add_argument("--calls", type=float, default=1, help="as a share of the stated peak")
    parser.add_argument("--periods", type=int, default=2, help=f"of {PERIOD_S} s with no fault")
    parser.add_argument("--faults", action="store_true", help="stall, restart, and cut sites")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    # One collector would walk the heaps of all the processes at once.
    gc.disable()
    peak = Peak(options)
    peak.start()
    peak.report("warm-up")
    if options.faults:
        peak.stall(peak.indexes[0], 4)
        peak.report("a stall")
        peak.restart(peak.indexes[1], 3)
        peak.report("a restart")
        peak.cut_a_tenth()
    for _ in range(options.periods):
        peak.report("no fault")
    stop_sampling()


if __name__ == "__main__":
    main()
