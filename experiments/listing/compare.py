"""Runs one design of listings at full size in the simulator, and prints what it cost."""

import argparse
import gc
import time
from collections import Counter, defaultdict
from types import SimpleNamespace

from experiments.listing import fan_out
from experiments.listing.load import Load
from experiments.listing.on_demand import DemandListing
from experiments.listing.stand_ins import ADMIN, TOKENS, OneReplicaStore, Wan
from simulation.fleet.layout import Layout
from simulation.world import World
from simulation.world.loop import Loop
from skerry.api.compute.server_rows import INDEX_STYLES, STYLES, style_name
from skerry.lab.geography import round_trip_ms
from skerry.listing import ListQuery, RegionListing, Showing, SiteListing
from skerry.listing.indexing import collection
from skerry.listing.polling.voters import Voter
from skerry.listing.routes import index_line
from skerry.mapper import Homes, replace
from skerry.net.mesh import Mesh
from skerry.net.rpc import Rpc
from skerry.net.topology import Identity, Topology

SITES_PER_REGION = 20
# For 300 sites. A launch is four changes: building, active, deleting, gone.
SERVERS, TENANTS, LAUNCHES_PER_S, PAGES_PER_S = 400_000, 5000, 2000, 2000
MEAN_LIFE_S = 3.0
# What the index on demand has been asked for before the measurement begins.
DEMAND_HISTORY_S = 600
DETAILED = Showing(style_name(is_detailed=True, version=79, is_admin=False), styles=STYLES)


class Trial:
    def __init__(
        self, design: str, sites: int, loss: float, seed: int, replicas: int = 1, regions: int = 0
    ) -> None:
        self.design, self.scale = design, sites / 300
        # Of the links that a node keeps open, only those to its index are a cost of listings.
        Mesh.peers = property(lambda mesh: mesh._nearest_index * (mesh._home.kind == "site"))
        self.world = world = World(seed)
        self.wan = Wan(world, loss)
        self.load = Load(seed, sites, int(TENANTS * self.scale), int(SERVERS * self.scale))
        layout = Layout(
            sites, regions or -(-sites // SITES_PER_REGION), replicas, 2, geography=seed
        )
        groups = {group.name: group for group in layout.groups()}
        world.internet.round_trip_s = lambda a, b: (
            round_trip_ms(groups[a].position, groups[b].position) / 1000
        )
        self.topology = Topology(groups.values())
        self.stores = {site.number: OneReplicaStore() for site in self.topology.sites()}
        self.sites_of: dict[str | None, dict[str, None]] = defaultdict(dict)
        self.largest = []
        self.endpoints, self.indexes = {}, []
        self.cpu_s: Counter[str] = Counter()
        self._time_processes()
        for group in groups.values():
            for member in group.members:
                identity = Identity(group.kind, member.site, member.name)
                if group.kind == "site":
                    self.endpoints[group.number] = world.add(identity, self._main)
                elif design != "fan-out" and member.keeps_index:
                    self.indexes.append(world.add(identity, self._main))

    def _time_processes(self) -> None:
        wake = Loop.wake

        def timed(loop, callback):
            began = time.thread_time()
            wake(loop, callback)
            self.cpu_s[loop.owner.partition("-")[0]] += time.thread_time() - began

        Loop.wake = timed

    async def _main(self, process):
        rpc = Rpc(process.runtime, process.network, self.topology)
        group, voter = self.topology.group(rpc.group), Voter(rpc, lambda: True)
        if group.kind == "site":
            listing = SiteListing(Homes(rpc, store := self.stores[group.number]), TOKENS)
            duties, store.duties = store.duties, []
            for duty in duties if rpc.name == group.members[0].name else ():
                process.runtime.spawn(duty(), "keep rows for a cut")
        else:
            kind = DemandListing if self.design == "on-demand" else RegionListing
            listing = kind(Homes(rpc, None), TOKENS, voter, styles=INDEX_STYLES)
        await rpc.listen(self.topology.member(rpc.name).lan)
        return SimpleNamespace(rpc=rpc, listing=listing)

    def fill(self, share: float) -> None:
        count = int(SERVERS * self.scale * share)
        for number in range(count):
            site, server = self.load.server(-86_400 * (1 - number / count))
            self._write(site, self.load.booted(server))
            if server.project_id == self.load.projects[0]:
                self.largest.append(server)
        for process in self.world.processes.values():
            process.start()
        self.world.run_for(1)
        while not all(index.program.listing.collection.is_ready for index in self.indexes):
            self.world.run_for(0.5)
        print(f"all indexes built after {self.world.now:.0f} s; largest tenant {len(self.largest)}")
        if self.design == "on-demand":
            self._follow_history()
        for number, process in self.endpoints.items():
            query = ListQuery(project_id="nobody", site=self.topology.site_by_number(number).name)
            process.run(process.program.listing.page(ADMIN, query))
        self.world.run_for(6)

    def _follow_history(self) -> None:
        wanted = defaultdict(dict)
        for _ in range(int(DEMAND_HISTORY_S * PAGES_PER_S * self.scale)):
            tenant = self.load.tenant()
            site = self.topology.site_by_number(self.load.site_of(tenant))
            node = f"{site.region}/node-{site.number % 2 + 1}"
            wanted[node][self.load.projects[tenant].encode()] = None
        tasks = [i.call(i.program.listing.follow, list(wanted[i.name])) for i in self.indexes]
        while not all(task.done() for task in tasks):
            self.world.run_for(1)

    def _write(self, site, server, is_removal=False) -> None:
        self.stores[site].save(server, is_removal)
        self.sites_of[server.project_id][server.site] = self.sites_of[None][server.site] = None

    def _launch(self) -> None:
        after = self.world.after
        site, server = self.load.server(self.world.now)
        booted, life_s = self.load.booted(server), self.load.chance.expovariate(1 / MEAN_LIFE_S)
        self._write(site, server)
        after(0.03, self._write, site, booted)
        after(0.04 + life_s, self._write, site, replace(booted, task="deleting"))
        after(0.07 + life_s, self._write, site, booted, True)

    def poisson(self, per_s: float, for_s: float, act) -> None:
        at = 0.0
        while (at := at + self.load.chance.expovariate(per_s)) < for_s:
            self.world.after(at, act)

    def begin_page(self, site: int, query: ListQuery, outcomes: list) -> None:
        process = self.endpoints[site]
        if self.design == "fan-out":
            sites = list(self.sites_of[query.project_id])
            work = fan_out.page(process.program.rpc, sites, ADMIN, query)
        else:
            work = process.program.listing.page(ADMIN, query, DETAILED)

        def record(done):
            ms = (done.ended_at - done.began_at) * 1000
            freshness = None if done.error else done.result().freshness
            is_whole = freshness is not None and not freshness.unavailable_sites
            outcomes.append((ms, freshness.age_ms if freshness else 0, is_whole, query.limit))

        process.begin(work).then(record)

    def measure(self, for_s: float) -> tuple[dict[str, float], float, float]:
        """Cores by role, and the WAN's Mbit/s and frames a second."""
        cpu_s, sent, frames = self.cpu_s.copy(), self.wan.bytes, self.wan.frames
        self.world.run_for(for_s)
        cores = {role: (self.cpu_s[role] - cpu_s[role]) / for_s for role in ("site", "region")}
        return cores, (self.wan.bytes - sent) * 8e-6 / for_s, (self.wan.frames - frames) / for_s

    def report(self, label: str, for_s: float) -> None:
        cores, mbit_s, frames = self.measure(for_s)
        print(
            f"{label}: cores at sites {cores['site']:.2f}, at indexes {cores['region']:.2f}; "
            f"WAN {mbit_s:.1f} Mbit/s in {frames:.0f} frames/s"
        )

    def idle(self) -> None:
        before = self.wan.bytes_by_process.copy()
        self.report("idle", 10)
        used = [
            sum(self.wan.bytes_by_process[m.name] - before[m.name] for m in site.members) * 8e-4
            for site in self.topology.sites()
        ]
        print(
            "idle site's WAN, both ways with headers and acks: "
            f"mean {sum(used) / len(used):.2f}, at most {max(used):.1f} kbit/s"
        )

    def peak(self, for_s: float, launches: float, pages: float) -> None:
        outcomes = []

        def list_once():
            tenant, limit = self.load.tenant(), 1000 if self.load.chance.random() < 0.01 else 100
            query = ListQuery(project_id=self.load.projects[tenant], limit=limit)
            self.begin_page(self.load.site_of(tenant), query, outcomes)

        pages_per_s = PAGES_PER_S * self.scale * pages
        self.poisson(LAUNCHES_PER_S * self.scale * launches, 13 + for_s, self._launch)
        self.world.run_for(5)
        self.report("churn alone", 4)
        self.poisson(pages_per_s, 4 + for_s, list_once)
        self.world.run_for(4)
        outcomes.clear()
        self.report(f"churn and {pages_per_s:.0f} pages/s", for_s)
        print("  all pages:     " + _summary(outcomes))
        print("  pages of 1000: " + _summary([o for o in outcomes if o[3] == 1000]))
        held = [len(index.program.listing.index) for index in self.indexes] or [0]
        cold = sum(index.runtime.counts["cold_pages"] for index in self.indexes)
        print(f"  rows an index: {sum(held) // len(held)}; pages that had to fetch: {cold}")

    def probe(self) -> None:
        """Each kind of page from one site, the first apart, on a fleet with no churn."""
        big = ListQuery(project_id=self.load.projects[0], limit=100)
        oldest, modest = self.largest[:201][-1], self.load.projects[:220][-1]
        kinds = {
            "tenant of about 200": replace(big, project_id=modest),
            "largest tenant": big,
            "  deep page": replace(big, marker=oldest.id),
            "  by name": replace(big, name__matches=oldest.name),
            "  by pattern": replace(big, name__matches="^web-00000[0-9]+$"),
            "  status ERROR": replace(big, status__in=("ERROR",)),
            "  by host": replace(big, host=oldest.host),
            "  sorted by name": replace(big, sort="name"),
            "every project": replace(big, project_id=None),
            "  by name ": replace(big, project_id=None, name__matches=oldest.name),
        }
        count, site = (20 if self.design == "fan-out" else 80), len(self.endpoints) // 2
        self.world.run_for(25)
        idle_cores = sum(self.measure(10)[0].values())
        for label, query in kinds.items():
            began_at, first, outcomes = self.world.now, [], []
            while not (first and first[-1][2]):
                asked_at = self.world.now
                self.begin_page(site, query, first)
                self.world.run_for(10)
            first_ms = (asked_at - began_at) * 1000 + first[-1][0]
            for n in range(count):
                self.world.after(n * 8 / count, self.begin_page, site, query, outcomes)
            cpu_ms = (sum(self.measure(10)[0].values()) - idle_cores) * 10_000 / count
            # Beside an index's streams a page's CPU is lost in the noise; page_cost.py times it.
            cost = "" if self.indexes else f"; {cpu_ms:.0f} CPU ms each"
            print(f"{label:20} first whole page {first_ms:.0f} ms; {_summary(outcomes)}{cost}")


def _summary(outcomes: list) -> str:
    def at(column: int, share: float) -> float:
        values = sorted(outcome[column] for outcome in outcomes) or [0]
        return values[min(int(len(values) * share), len(values) - 1)]

    return (
        f"n={len(outcomes)} p50 {at(0, 0.5):.0f} p99 {at(0, 0.99):.0f} ms; "
        f"age p50 {at(1, 0.5)} p99 {at(1, 0.99)} max {at(1, 1)} ms; "
        f"incomplete {sum(not outcome[2] for outcome in outcomes)}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("design", choices=("full", "on-demand", "fan-out"))
    parser.add_argument("--sites", type=int, default=300)
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--loss", type=float, default=0.01)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--base", type=float, default=1, help="share of the long-lived servers")
    parser.add_argument("--launches", type=float, default=1, help="times the rate of launches")
    parser.add_argument("--pages", type=float, default=1, help="share of the rate of pages")
    parser.add_argument("--one-collector", action="store_true", help="in each region")
    parser.add_argument("--no-probes", action="store_true")
    options = parser.parse_args()
    # One collector would walk the heaps of all 330 processes at once.
    gc.disable()
    if options.one_collector:
        collection.index_line = lambda topology, site, part: [
            (region, sorted(members)) for region, members in index_line(topology, site, part)
        ]
    trial = Trial(options.design, options.sites, options.loss, options.seed)
    trial.fill(options.base)
    trial.idle()
    trial.peak(options.seconds, options.launches, options.pages)
    if not options.no_probes:
        trial.probe()


if __name__ == "__main__":
    main()
