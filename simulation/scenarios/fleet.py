"""A whole fleet under load in a storm, and an audit once the storm has passed.

Most seeds have a short, violent storm. Some have a slow one, whose outages outlast the leases and
heartbeats that a short one never reaches. In the rest only the WAN and the regions fail, and one
node of a site at a time, so each site must also go on serving whatever it can decide alone.
"""

import logging
from collections import Counter
from functools import partial

from msgspec.structs import replace

from simulation.checks.answers import Effects, Reads
from simulation.checks.records import Records
from simulation.checks.replication import TrueLog
from simulation.faults import KINDS, Storm, Target
from simulation.fleet import Fleet, Layout
from simulation.scenarios.admins import Admins, random_limits
from simulation.scenarios.audit import Audit
from simulation.scenarios.load import Load
from simulation.scenarios.tenants import Tenants
from simulation.world import Process, World
from skerry.agent.fake import Faults

log = logging.getLogger(__name__)

STORM_S = 15.0
MEAN_FAULT_GAP_S = 0.6
MEAN_REQUEST_GAP_S = 0.12
SLOW_PACE = 5.0
# A request that the storm held back may take 3 s to arrive, and then wait 8 s for quota.
STRAGGLERS_S = 11.5
# Every connected site has a change to the directory within this long.
DIRECTORY_SPREAD_S = 5.0
LONGEST_CUT_S = 12.0
# The most that NTP slews a clock.
CLOCK_DRIFT = 0.0005


class FleetScenario:
    def __init__(self, world: World) -> None:
        self.world = world
        self.chance = chance = world.random_for("scenario")
        (self.style,) = chance.choices(("violent", "slow", "wan"), (7, 1, 2))
        self.pace = SLOW_PACE if self.style == "slow" else 1.0
        sites, regions = chance.choice(((3, 1), (3, 1), (4, 1), (4, 2), (6, 2)))
        layout = Layout(
            sites=sites,
            regions=regions,
            replicas=5 if sites == 3 and chance.random() < 0.3 else 3,
            index_nodes=chance.choice((1, 2)),
            host_vcpus=8,
            geography=chance.randrange(1000),
        )
        log.info("a %s storm over %s", self.style, layout)
        self.fleet = fleet = Fleet(world, layout)
        self.records = Records(world, fleet.hypervisors)
        self.true_logs = {
            group: TrueLog(fleet.nodes(group), _is_recovered, self.records.commit)
            for group in fleet.groups
        }
        for group, true_log in self.true_logs.items():
            for node in fleet.nodes(group):
                node.after_step = partial(_observe, true_log)
                node.clock_rate = 1 + chance.uniform(-CLOCK_DRIFT, CLOCK_DRIFT)
        for site in fleet.sites:
            fleet.agent(site).after_step = lambda p: self.records.check_guests(p.identity.site)

    def run(self) -> Counter[str]:
        world, fleet, records = self.world, self.fleet.start(), self.records
        clients = [fleet.tenant, fleet.new_tenant("other")]
        for client in clients:
            fleet.admin.set_limits(client.project_id, **random_limits(self.chance)).expect(200)
        load = Load(fleet, sites_stay_up=self.style == "wan")
        effects, reads = Effects(world, records), Reads(world, records)
        tenants = Tenants(load, records, effects, reads, clients)
        admins = Admins(load, records, reads, [client.project_id for client in clients])

        load.start(tenants.habits | admins.habits, MEAN_REQUEST_GAP_S * self.pace)
        world.run_for(DIRECTORY_SPREAD_S if self.style == "wan" else self.chance.uniform(0, 2))
        storm = self._storm()
        storm.rage()
        world.run_for(STORM_S * self.pace)
        load.is_running = False
        storm.calm()
        world.run_for(STRAGGLERS_S)

        audit = Audit(fleet, records)
        audit.eventually("every request is answered", lambda: load.waiting)
        audit.check_settling()
        audit.eventually("directories catch up", admins.stale_directories)
        audit.check_books(clients, effects)
        audit.check_replicas(self.true_logs)
        counts = Counter({"servers": len(records.servers), f"{self.style} storms": 1})
        return load.tally + storm.counts + counts

    def _storm(self) -> Storm:
        fleet = self.fleet
        targets = [
            Target(nodes, len(nodes) // 2, partial(fleet.current_leader, group), _is_recovered)
            for group in fleet.groups
            if (nodes := fleet.nodes(group))
        ]
        own = {
            "cut_site": self._cut_site,
            "cut_sites_apart": self._cut_sites_apart,
            "lose_region": self._lose_region,
            "upset_agent": self._upset_agent,
            "upset_hypervisor": self._upset_hypervisor,
        }
        kinds = own | ({"lose_one_node": self._lose_one_node} if self.style == "wan" else KINDS)
        return Storm(self.world, targets, kinds, MEAN_FAULT_GAP_S, self.pace, favoured=tuple(own))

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
        storm.chance.choice(upsets)()

    def _upset_hypervisor(self, storm: Storm) -> None:
        chance, verbs = storm.chance, ("boot", "change", "remove")
        hypervisor = self.fleet.hypervisors[chance.choice(self.fleet.sites)]
        delays = Faults(**{f"{verb}_ms": chance.choice((0, 50, 1500)) for verb in verbs})
        failing = chance.choice(("*", *(host.name for host in hypervisor.hosts)))
        hypervisor.faults = replace(delays, **{f"{chance.choice(verbs)}_fails_on": (failing,)})
        storm.note("%s at %s", hypervisor.faults, hypervisor.hosts[0].name)
        storm.later(lambda: setattr(hypervisor, "faults", Faults()), shortest_s=0.5)


def _observe(true_log: TrueLog, process: Process) -> None:
    if process.program is not None:
        true_log.observe(process, process.program.store.replica)


def _is_recovered(node: Process) -> bool:
    return node.program is not None and not node.program.homes.is_recovering


def run(world: World) -> Counter[str]:
    return FleetScenario(world).run()
