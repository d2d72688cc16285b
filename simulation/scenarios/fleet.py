"""A whole fleet under load in a storm, and an audit once the storm has passed.

Most seeds have a short, violent storm. Some have a slow one, whose outages outlast the leases and
heartbeats that a short one never reaches. In the rest only the WAN and the regions fail, and one
node of a site at a time, so each site must also go on serving whatever it can decide alone.

In half of the seeds the sites' nodes run API workers, which have faults of their own.

In the first two, an operator's repairs are among the faults. Some of the violent ones have records
of the largest permitted size, and floods of them that pile up behind a stopped agent.
"""

import logging
from collections import Counter
from contextlib import nullcontext
from functools import partial
from operator import attrgetter
from typing import ClassVar

from msgspec.structs import replace

from simulation.checks.answers import Effects, Reads
from simulation.checks.archives import check_archives
from simulation.checks.limits import Limits, amounts, reserve_key
from simulation.checks.records import Records
from simulation.checks.replication import KeyChange, TrueLog
from simulation.checks.usage import unreported_sites
from simulation.faults import KINDS, Storm, Target
from simulation.fleet import Fleet, Layout
from simulation.fleet.desk import Desk
from simulation.fleet.largest import add_largest_flavor
from simulation.knobs import is_shrunk, shipped_sizes
from simulation.scenarios.access import Access
from simulation.scenarios.admins import Admins
from simulation.scenarios.audit import Audit
from simulation.scenarios.images import ImageOwner
from simulation.scenarios.load import Load
from simulation.scenarios.repairs import Repairs
from simulation.scenarios.seekers import Seekers
from simulation.scenarios.tenants import Tenants
from simulation.scenarios.traps import Traps
from simulation.scenarios.workers import WorkerFaults
from simulation.world import Process, World
from skerry.agent.fake import Faults
from skerry.models.directory import Project
from skerry.models.quota import DEFAULT_LIMIT, NOTHING
from skerry.net.topology import group_of
from skerry.quota.usage import shown
from skerry.store.founding import begin_again
from skerry.store.snapshot import read_snapshot

log = logging.getLogger(__name__)

STORM_S = 15.0
MEAN_FAULT_GAP_S = 0.6
MEAN_REQUEST_GAP_S = 0.12
MEAN_ACCESS_GAP_S = 0.5
# The share of seeds in which a tenant has images of its own.
IMAGES_SHARE, MEAN_IMAGE_GAP_S = 0.4, 0.7
SLOW_PACE = 5.0
# A request that the storm held back may take 3 s to arrive, and then wait 8 s for quota.
STRAGGLERS_S = 11.5
# Every connected site has a change to the directory within this long.
DIRECTORY_SPREAD_S = 5.0
LONGEST_CUT_S = 12.0
# The most that NTP slews a clock.
CLOCK_DRIFT = 0.0005
# After the storm, the load goes on during the last repair, and for a while after it. It stops after
# this long only if a replica's window is shrunk to a kilobyte, with which it may never catch up.
LOADED_REPAIR_S = 20.0
AFTERMATH_S = 3.0
# With the largest records, hosts and limits are this many times as large, to make room for floods.
BULKY_SCALE = 8
FLOOD_SERVERS = 70
FLOOD_S = 2.0

Values = dict[bytes, bytes | None]


class FleetScenario:
    STYLES: ClassVar = {"violent": 6, "bulky": 1, "slow": 1, "wan": 2}

    def __init__(self, world: World) -> None:
        self.world = world
        self.chance = chance = world.random_for("scenario")
        (self.style,) = chance.choices(list(self.STYLES), list(self.STYLES.values()))
        self.scale = BULKY_SCALE if self.style == "bulky" else 1
        self.pace = SLOW_PACE if self.style == "slow" else 1.0
        layout = self._layout()
        log.info("a %s storm over %s", self.style, layout)
        self.fleet = fleet = Fleet(world, layout)
        self.records = Records(world, fleet.hypervisors, Limits(world))
        self.agent_upset_at: dict[str, float] = {}
        # Every machine that has ever been in each group.
        self.machines: dict[str, list[Process]] = {group: [] for group in fleet.groups}
        self.true_logs = {
            group: TrueLog(
                machines,
                _is_recovered,
                partial(self.records.commit, group),
                partial(self._lost, group),
            )
            for group, machines in self.machines.items()
        }
        for group in fleet.groups:
            for node in fleet.nodes(group):
                self._watch(node)
        for site in fleet.sites:
            fleet.agent(site).after_step = lambda p: self.records.check_guests(p.identity.site)

    def run(self) -> Counter[str]:
        sizes = shipped_sizes() if self.style == "bulky" else nullcontext()
        with sizes, Desk.opened(self.fleet, self._restored) as desk:
            return self._run(desk)

    def _layout(self) -> Layout:
        chance = self.chance
        sites, regions = chance.choice(((3, 1), (3, 1), (4, 1), (4, 2), (6, 2)))
        return Layout(
            sites=sites,
            regions=regions,
            replicas=5 if sites == 3 and chance.random() < 0.3 else 3,
            index_nodes=chance.choice((1, 2)),
            host_vcpus=8 * self.scale,
            geography=chance.randrange(1000),
            workers=self.world.random_for("workers").choice((0, 0, 1, 2)),
        )

    def _targets(self) -> dict[str, Target]:
        fleet = self.fleet
        return {
            group: Target(
                nodes, len(nodes) // 2, partial(fleet.current_leader, group), _is_recovered
            )
            for group in fleet.groups
            if (nodes := fleet.nodes(group))
        }

    def _run(self, desk: Desk) -> Counter[str]:
        world, fleet, records = self.world, self.fleet.start(), self.records
        clients, is_bulky = [fleet.tenant, fleet.new_tenant("other")], self.style == "bulky"
        if is_bulky:
            # Small instructions reach an agent all at once, so its reports then pile up too.
            add_largest_flavor(fleet.admin, has_specs=self.chance.random() < 0.4)
        load = Load(fleet, sites_stay_up=self.style == "wan")
        effects, reads = Effects(world, records), Reads(world, records)
        tenants = Tenants(load, records, effects, reads, clients, is_bulky)
        self.admins = admins = Admins(load, records, [c.project_id for c in clients], self.scale)
        admins.set_first_limits()
        seekers = Seekers(load, records, clients)
        access = Access(load, records, self.true_logs)

        habits = tenants.habits | admins.habits | seekers.habits
        load.start(habits, MEAN_REQUEST_GAP_S * self.pace)
        load.start(access.habits, MEAN_ACCESS_GAP_S * self.pace)
        images = ImageOwner(load, records, fleet.tenant)
        if world.random_for("images").random() < IMAGES_SHARE:
            load.start(images.habits, MEAN_IMAGE_GAP_S * self.pace)
        if is_bulky:
            self._flood(tenants)
        world.run_for(DIRECTORY_SPREAD_S if self.style == "wan" else self.chance.uniform(0, 2))
        targets = self._targets()
        logged_in = [fleet.admin, seekers.owner, *clients]
        self.repairs = repairs = Repairs(
            fleet, desk, targets, records, logged_in, self._watch, tenants.scatter_spare_groups
        )
        storm = self._storm(list(targets.values()), repairs, Traps(load, tenants, admins))
        storm.rage()
        worker_faults = WorkerFaults(fleet, storm, may_end_connections=self.style != "wan")
        world.run_for(STORM_S * self.pace)
        storm.calm()
        audit = Audit(fleet, records)
        if repairs.under_way:
            if is_shrunk("store.leadership.MAX_UNACKNOWLEDGED_BYTES"):
                world.try_until(lambda: not repairs.under_way, LOADED_REPAIR_S)
            else:
                audit.eventually("every repair ends under load", lambda: repairs.under_way)
            world.run_for(AFTERMATH_S)
        load.is_running = False
        world.run_for(STRAGGLERS_S)

        audit.eventually("every repair ends", lambda: repairs.under_way)
        seekers.poll_once_more()
        audit.eventually("every request is answered", lambda: load.waiting)
        audit.check_settling(effects)
        audit.eventually("directories catch up", admins.stale_directories)
        audit.eventually("every image can be read everywhere", images.unreadable)
        audit.eventually("deleted images' files are removed", images.leftovers)
        audit.eventually("every site reports its usage", partial(unreported_sites, fleet, records))
        audit.check_books(clients, effects)
        audit.check_replicas(self.true_logs)
        for site in fleet.sites:
            check_archives(fleet, site)
        counts = Counter({"servers": len(records.servers), f"{self.style} storms": 1})
        return load.tally + storm.counts + worker_faults.counts + counts

    def _watch(self, node: Process) -> None:
        self.machines[group_of(node.name)].append(node)
        node.after_step = self._observe
        node.clock_rate = 1 + self.chance.uniform(-CLOCK_DRIFT, CLOCK_DRIFT)

    def _observe(self, node: Process) -> None:
        if node.program is not None:
            self.true_logs[group_of(node.name)].observe(node, node.program.store.replica)

    def _restored(self, group: str, backup: bytes, revision: int) -> None:
        """The first replica that is told to restore ends the group's former life."""
        former = self.true_logs[group]
        if former.last >= revision:
            return
        before, (head, after) = former.values, read_snapshot(backup)
        begin_again(after, head, revision)
        self.true_logs[group] = former.restored(after, revision)
        self.records.former_tails.append(self.true_logs[group].former_tail)
        self._went_back(group, before, after)

    def _lost(self, group: str, undone: list[KeyChange]) -> None:
        after = self.true_logs[group].values
        self._went_back(group, after | {key: latest for key, _, latest in reversed(undone)}, after)

    def _went_back(self, group: str, before: Values, after: Values) -> None:
        keys = sorted(before | after)
        self.records.rewind(group, [(key, before.get(key), after.get(key)) for key in keys])
        if group in self.fleet.regions:
            self.admins.region_went_back(after)
            self.records.limits.went_back(self.repairs.doomed_since, self._surviving_limits())

    def _surviving_limits(self) -> dict[str, dict[str, int]]:
        """The latest that any region holds, or so many sites that one of them must answer."""
        sites = [name for name in self.fleet.sites if name not in self.repairs.word.given_up]
        held = {name: _projects(self.true_logs[name].values) for name in self.true_logs}
        surviving = {}
        for project_id in {project_id for projects in held.values() for project_id in projects}:
            copies = [held[name][project_id] for name in sites if project_id in held[name]]
            copies.sort(key=attrgetter("sequence"), reverse=True)
            sure = copies[len(sites) // 2 :]
            sure += filter(None, (held[name].get(project_id) for name in self.fleet.regions))
            if project := max(sure, key=attrgetter("sequence"), default=None):
                surviving[project_id] = amounts(shown(project.limit or DEFAULT_LIMIT))
                for site in self.records.limits.reserved_sites(project_id):
                    reserve = dict(project.reserves).get(site, NOTHING)
                    surviving[reserve_key(project_id, site)] = amounts(reserve)
        return surviving

    def _storm(self, targets: list[Target], repairs: Repairs, traps: Traps | None = None) -> Storm:
        own = {
            "cut_site": self._cut_site,
            "cut_sites_apart": self._cut_sites_apart,
            "lose_region": self._lose_region,
            "upset_agent": self._upset_agent,
            "upset_hypervisor": self._upset_hypervisor,
        }
        if self.style == "wan":
            kinds, favoured = own | {"lose_one_node": self._lose_one_node}, tuple(own)
        else:
            laid = traps.kinds if traps else {}
            kinds = own | KINDS | laid | {"repair": repairs.strike}
            favoured = (*own, *laid, *["repair"] * 3)
        return Storm(self.world, targets, kinds, MEAN_FAULT_GAP_S, self.pace, favoured)

    def _flood(self, tenants: Tenants) -> None:
        """Before the storm, which would refuse most of it. The agent returns during the storm."""
        site = self.chance.choice(self.fleet.sites)
        log.info("FAULT flood %s", site)
        self.fleet.agent(site).kill()
        tenants.flood(site, FLOOD_SERVERS)
        self.world.run_for(FLOOD_S)
        self.world.after(self.chance.uniform(2, STORM_S), self.fleet.agent(site).start)

    def _cut_site(self, storm: Storm) -> None:
        site, internet = storm.chance.choice(self.fleet.sites), self.world.internet
        storm.note("cut %s", site)
        internet.isolated_sites.add(site)

        def heal() -> None:
            storm.note("heal %s", site)
            internet.isolated_sites.discard(site)
            internet.retransmit()

        storm.later(heal, LONGEST_CUT_S, shortest_s=0.5)

    def _cut_sites_apart(self, storm: Storm) -> None:
        one, other = (
            [p for p in self.world.processes.values() if p.identity.site == site]
            for site in storm.chance.sample(self.fleet.sites, 2)
        )
        pairs = [(a, b) for a in one for b in other]
        storm.sever(pairs + storm.chance.choice(([], [(b, a) for a, b in pairs])))

    def _lose_region(self, storm: Storm) -> None:
        for node in self.fleet.nodes(storm.chance.choice(self.fleet.regions)):
            storm.stop(node, power=False)

    def _lose_one_node(self, storm: Storm) -> None:
        nodes = self.fleet.nodes(storm.chance.choice(self.fleet.sites))
        if all(_is_recovered(node) and node.program.homes.leader for node in nodes):
            storm.stop(storm.chance.choice(nodes), power=storm.chance.random() < 0.5)

    def _upset_agent(self, storm: Storm) -> None:
        site = storm.chance.choice(self.fleet.sites)
        agent, nodes = self.fleet.agent(site), self.fleet.nodes(site)
        upsets = (
            lambda: storm.stop(agent, power=storm.chance.random() < 0.5),
            lambda: storm.freeze(agent),
            lambda: storm.sever([(agent, node) for node in nodes]),
            lambda: storm.sever([(node, agent) for node in nodes]),
        )
        self.agent_upset_at[site] = self.world.now
        storm.chance.choice(upsets)()

    def _upset_hypervisor(self, storm: Storm) -> None:
        chance, verbs = storm.chance, ("boot", "change", "remove")
        hypervisor = self.fleet.hypervisors[chance.choice(self.fleet.sites)]
        delays = Faults(**{f"{verb}_ms": chance.choice((0, 50, 1500)) for verb in verbs})
        failing = chance.choice(("*", *(host.name for host in hypervisor.hosts)))
        hypervisor.faults = replace(delays, **{f"{chance.choice(verbs)}_fails_on": (failing,)})
        storm.note("%s at %s", hypervisor.faults, hypervisor.hosts[0].name)
        storm.later(lambda: setattr(hypervisor, "faults", Faults()), shortest_s=0.5)


def _projects(values: Values) -> dict[str, Project]:
    rows = (row for key, row in values.items() if key.startswith(Project.schema.primary.prefix))
    return {project.id: project for project in map(Project.schema.decode, filter(None, rows))}


def _is_recovered(node: Process) -> bool:
    return node.program is not None and not node.program.homes.is_recovering


def run(world: World) -> Counter[str]:
    return FleetScenario(world).run()
