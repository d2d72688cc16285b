"""One region's real nodes among generated peers, at the stated peak and with one site cut."""

import asyncio
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from datetime import UTC, datetime
from itertools import product

from simulation.fleet import Fleet, Layout
from simulation.world import Process, World
from skerry.directory import log
from skerry.listing import ListQuery
from skerry.listing.copies.shelf import NO_SITE
from skerry.listing.parts import is_in
from skerry.listing.protocol import PAGE, PageRequest
from skerry.listing.routes import index_line, index_members
from skerry.mapper import Transaction, replace
from skerry.models.directory import Membership
from skerry.net.mesh import Mesh
from skerry.net.rpc import Rpc
from skerry.net.topology import Group, Topology, group_of
from verification.scale.generated import Surroundings
from verification.scale.meter import Counts, metered

SITES_PER_REGION, REGION_NODES = 20, 5
PAGES_PER_S = 2000
# The generated sites hold this share of the fleet's servers, so that a run takes less long.
SERVER_SHARE = 0.05
MEASURED_S = 10
# A rotation of keys changes every group. This share of them changes in one batch.
CHANGED_SHARE = 0.02
# A batch's cost is a small difference of two large counts, so small batches are repeated.
FEWEST_CHANGES = 60
SITE, INDEX, RELAY = "a site's node", "an index node", "a region's other node"

# By the kind of node and what is measured.
Costs = dict[tuple[str, str], float]


@dataclass(frozen=True)
class _Part(Layout):
    real: list[Group] = field(default_factory=list)

    def groups(self) -> list[Group]:
        return self.real


class Trial:
    def __init__(self, world: World, sites: int, servers: int, projects: int) -> None:
        groups = Layout(sites, sites // SITES_PER_REGION, region_replicas=REGION_NODES).groups()
        planned, self._collected = Topology(groups), defaultdict[str, list[Group]](list)
        for site, part in product(planned.sites(), planned.index_parts()):
            self._collected[index_line(planned, site, part)[0][1][0]].append(site)
        # The real region has the median number of sites to collect, and has founded the fleet.
        by_load = sorted(self._collected, key=lambda name: len(self._collected[name]))
        name = group_of(by_load[len(by_load) // 2])
        self._map = Topology(replace(group, founding=group.name == name) for group in groups)
        self._region = self._map.group(name)
        own = [site for site in self._map.sites() if site.region == name][: REGION_NODES + 1]
        self._site, self._indexes = own[-1], index_members(self._region)
        self._kinds = {member.name: SITE for member in self._site.members}
        self._kinds |= {m.name: INDEX if m.keeps_index else RELAY for m in self._region.members}
        self._world, self._fleet = world, Fleet(world, _Part(real=[*own, self._region])).start()
        # The largest project is in the real region's part of the index.
        self._part = self._map.index_part_at(name)
        tenants = (self._fleet.new_tenant(f"tenant-{number}") for number in range(99))
        self._tenant = next(t for t in tenants if is_in(self._part, t.project_id)).at(own[-1].name)
        self._tenant.boot(site=self._site.name)
        self._grow(int(servers * SERVER_SHARE), projects)

    def measure(self) -> Costs:
        costs, nodes = self._links(), Counter(self._kinds.values())
        self._use_the_site(MEASURED_S)
        with metered(self._world, self._kinds, counts_lines=True) as counted:
            self._use_the_site(MEASURED_S)
        with metered(self._world, self._kinds, counts_lines=False) as timed:
            self._use_the_site(MEASURED_S)
        quiet, changing = (defaultdict[str, Counter[str]](Counter) for _ in range(2))
        changed, batches = list[Group](), 0
        while len(changed) < FEWEST_CHANGES:
            self._count_into(quiet)
            changed += self._change_the_map(version=(batches := batches + 1))
            self._count_into(changing)
        for name in self._kinds:
            assert self._fleet[name].program.homes.topology.group(changed[-1].name) == changed[-1]
        for kind, count in nodes.items():
            tally, node_s = counted[kind], count * MEASURED_S
            costs[kind, "lines run a second"] = tally["lines"] / node_s
            costs[kind, "CPU ms a second"] = timed[kind]["cpu_ns"] / 1e6 / node_s
            costs[kind, "WAN messages a second"] = tally["messages"] / node_s
            costs[kind, "WAN bytes a second"] = tally["bytes"] / node_s
            extra = changing[kind]["lines"] - quiet[kind]["lines"]
            costs[kind, "lines for a changed group"] = extra / count / len(changed)
        held = len(self._fleet[self._indexes[0]].program.listing.index)
        return costs | {(INDEX, "rows held"): held / SERVER_SHARE}

    def _count_into(self, totals: Counts) -> None:
        with metered(self._world, self._kinds, counts_lines=True) as counts:
            self._use_the_site(MEASURED_S)
        for kind, tally in counts.items():
            totals[kind].update(tally)

    def _grow(self, servers: int, projects: int) -> None:
        fleet, topology = self._fleet, self._map
        self._world.internet.round_trip_s = lambda a, b: max(topology.distance_ms(a, b), 20) / 1000
        real = {member.name for group in fleet.groups.values() for member in group.members}
        for name in sorted(real):
            fleet[name].call(fleet[name].program.homes.topology.put, *topology.groups())
        cut = topology.nearest(self._site.name, topology.sites())[-1]
        ids = [self._tenant.project_id, *(f"{number:032x}" for number in range(projects))]
        around = Surroundings(self._world, topology, servers, ids, cut)
        publishes = {n: self._collected[n] for r in topology.regions() for n in index_members(r)}
        for site in (site for name in self._indexes for site in self._collected[name]):
            publishes[site.members[0].name] = [site]
        dialled = (peer for name in sorted(real) for peer in Mesh(name, topology).peers)

        def start(name: str) -> Process:
            sites = publishes.get(name, [])
            if name not in self._collected or topology.index_part_at(name) == self._part:
                return around.add(name, sites, self._indexes)
            feeds = [site.members[0].name for site in sites if site.name in fleet.groups]
            return around.add(name, [], feeds + self._indexes)

        with_logs = (member.name for region in topology.regions() for member in region.members)
        names = dict.fromkeys([*publishes, *dialled, *with_logs])
        started = [start(name) for name in names if name not in real]
        self._world.run_for(20)
        fleet.cut(cut.name)
        reader = next(process for process in started if process.identity.role == "site")
        gap_s = sum(len(index_members(region)) for region in topology.regions()) / PAGES_PER_S
        for name in self._indexes:
            reader.call(reader.runtime.spawn, self._read(reader.program, name, gap_s), "list")

    async def _read(self, rpc: Rpc, index: str, gap_s: float) -> None:
        """An index node's share of the fleet's listings."""
        query = ListQuery(project_id=self._tenant.project_id, limit=100)
        request = PageRequest(self._tenant.token, query, None, 100, NO_SITE, [], "", False)
        while True:
            rpc.runtime.spawn(rpc.call(index, PAGE, request, 5), "ask for a page")
            await asyncio.sleep(gap_s)

    def _use_the_site(self, seconds: int) -> None:
        """The same for any size, though a larger fleet's sites have fewer calls each."""
        tenant, clock = self._tenant, self._fleet.endpoint(self._site.name).runtime.clock
        began_at = self._world.now
        for second in range(1, seconds + 1):
            for site in (self._site.name, None):
                tenant.destroy(tenant.launch(site=site).expect(202).id).expect(204)
            since = datetime.fromtimestamp(clock.wall() - 6, UTC)
            for query in ("", f"&changes-since={since:%Y-%m-%dT%H:%M:%SZ}"):
                reply = tenant.list(f"limit=100{query}").expect(200)
                assert len(reply.json["servers"]) == 100
            self._world.run_for(max(began_at + second - self._world.now, 0))
        assert reply.headers["skerry-unavailable-sites"] == "1"

    def _change_the_map(self, version: int) -> list[Group]:
        sites = [site for site in self._map.sites() if site.name not in self._fleet.groups]
        changed = [replace(s, version=version) for s in sites[: int(len(sites) * CHANGED_SHARE)]]

        def change(tx: Transaction) -> None:
            for group in changed:
                record = Membership(name=group.name, group=group, has_opened=True)
                log.append(tx, self._region.number, Membership, (group.name,), record)

        leader = self._fleet.leader(self._region.name)
        leader.call(leader.program.homes.write_now, change)
        return changed

    def _links(self) -> Costs:
        """The mean that the fleet map keeps open at a node of each kind, and an index's streams."""
        topology, ends = self._map, Counter[str]()
        kinds = {m.name: SITE for site in topology.sites() for m in site.members}
        members = [member for region in topology.regions() for member in region.members]
        kinds |= {member.name: INDEX if member.keeps_index else RELAY for member in members}
        # One site stands for the others of its region.
        weights = dict.fromkeys((member.name for member in members), 1)
        for site in topology.sites()[SITES_PER_REGION - 1 :: SITES_PER_REGION]:
            weights |= {member.name: SITES_PER_REGION for member in site.members}
        for name, weight in weights.items():
            for peer in Mesh(name, topology).peers:
                ends[kinds[name]] += weight
                ends[kinds[peer]] += weight
        nodes = Counter(kinds.values())
        ends[INDEX] += nodes[INDEX] * (nodes[INDEX] - 1)
        return {(kind, "links"): ends[kind] / count for kind, count in nodes.items()}
