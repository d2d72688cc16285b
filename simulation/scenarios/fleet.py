"""A whole fleet under its tenants' load in a storm, and an audit once the storm has passed."""

import logging
from collections import Counter
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from simulation.checks import Violation
from simulation.checks.records import Records
from simulation.checks.replication import TrueLog
from simulation.faults import Storm, Target
from simulation.fleet import COMPUTE, Client, Fleet, Layout, Reply
from simulation.scenarios.tenants import NOT_SERVED, Tenants, random_limits
from simulation.world import Process, World
from skerry.agent.fake import Faults

log = logging.getLogger(__name__)

STORM_S = 15.0
MEAN_FAULT_GAP_S = 0.6
MEAN_REQUEST_GAP_S = 0.12
# Long enough for whatever the storm held back to arrive.
STRAGGLERS_S = 3.5
RECOVERY_S = 60.0
LONGEST_CUT_S = 12.0
# Quartz is good to a hundredth of this.
CLOCK_DRIFT = 0.0005


class FleetScenario:
    def __init__(self, world: World) -> None:
        self.world = world
        self.chance = chance = world.random_for("scenario")
        sites, regions = chance.choice(((3, 1), (3, 1), (4, 1), (4, 2), (6, 2)))
        layout = Layout(
            sites=sites,
            regions=regions,
            replicas=5 if sites == 3 and chance.random() < 0.3 else 3,
            index_nodes=chance.choice((1, 2)),
            host_vcpus=8,
            geography=chance.randrange(1000),
        )
        log.info("%s", layout)
        self.fleet = fleet = Fleet(world, layout)
        self.records = Records(world, fleet.hypervisors)
        self.true_logs = {group: TrueLog(self.records.commit) for group in fleet.groups}
        for group, true_log in self.true_logs.items():
            for node in fleet.nodes(group):
                node.after_step = partial(_observe, true_log)
                node.clock_rate = 1 + chance.uniform(-CLOCK_DRIFT, CLOCK_DRIFT)
        for site in fleet.sites:
            fleet.agent(site).after_step = lambda p: self.records.check_guests(p.identity.site)
        targets = [
            Target(nodes, len(nodes) // 2, partial(fleet.current_leader, group), _is_recovered)
            for group in fleet.groups
            if (nodes := fleet.nodes(group))
        ]
        extra = {
            "cut_site": self._cut_site,
            "cut_sites_apart": self._cut_sites_apart,
            "lose_region": self._lose_region,
            "upset_agent": self._upset_agent,
            "upset_hypervisor": self._upset_hypervisor,
        }
        self.storm = Storm(world, targets, MEAN_FAULT_GAP_S, extra, favoured=tuple(extra))

    def run(self) -> Counter[str]:
        world, fleet = self.world, self.fleet.start()
        self.tenants = [fleet.tenant, fleet.new_tenant("other")]
        for tenant in self.tenants:
            fleet.admin.set_limits(tenant.project_id, **random_limits(self.chance)).expect(200)
        self.load = load = Tenants(fleet, self.records, self.tenants)
        load.start(MEAN_REQUEST_GAP_S)
        world.run_for(self.chance.uniform(0, 2))
        self.storm.rage()
        world.run_for(STORM_S)
        load.stop()
        self.storm.calm()
        world.run_for(STRAGGLERS_S)
        self._eventually("every request is answered", lambda: load.waiting)
        self._audit()
        return load.tally + self.storm.counts + Counter(servers=len(self.records.servers))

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

    def _upset_agent(self, storm: Storm) -> None:
        site = storm.chance.choice(self.fleet.sites)
        agent, nodes = self.fleet.agent(site), self.fleet.nodes(site)
        storm.chance.choice(
            (
                lambda: storm.stop(agent, power=storm.chance.random() < 0.5),
                lambda: storm.freeze(agent),
                lambda: storm.sever([(agent, node) for node in nodes]),
                lambda: storm.sever([(node, agent) for node in nodes]),
            )
        )()

    def _upset_hypervisor(self, storm: Storm) -> None:
        chance = storm.chance
        hypervisor = self.fleet.hypervisors[chance.choice(self.fleet.sites)]
        delays = {
            f"{verb}_ms": chance.choice((0, 50, 1500)) for verb in ("boot", "change", "remove")
        }
        failing = chance.choice(("*", *(host.name for host in hypervisor.hosts)))
        verb = chance.choice(("boot", "change", "remove"))
        hypervisor.faults = replace(Faults(**delays), **{f"{verb}_fails_on": (failing,)})
        storm.note("%s at %s", hypervisor.faults, hypervisor.hosts[0].name)
        storm.later(lambda: setattr(hypervisor, "faults", Faults()), shortest_s=0.5)

    def _audit(self) -> None:
        fleet, records = self.fleet, self.records
        self._eventually("every node serves", fleet.not_serving)
        for host in [host for host in records.hosts.values() if host.fenced]:
            url = f"{COMPUTE}/os-services/{host.id}"
            self._insist(partial(fleet.admin.put, url, {"forced_down": False}), 200)
        self._eventually("every task ends", lambda: [s for s in records.living.values() if s.task])
        self._eventually("guests match their servers", self._stray_guests)
        self._eventually("listings catch up", self._stale_listings)
        for server_id in list(records.living):
            self.load.effects.delete_sent(server_id)
            fleet.admin.at(records.living[server_id].site).begin_destroy(server_id)
        for server_id in self._still(lambda: list(records.living), 2.0):
            self._insist(partial(fleet.admin.destroy, server_id), 204, 404)
        self._eventually("deletes finish", lambda: records.living or any(records.claims.values()))
        self._eventually(
            "hosts and limits settle",
            lambda: (
                [host for host in records.hosts.values() if not host.takes_guests]
                or [ledger.latest for ledger in records.ledgers.values() if ledger.latest.pending]
            ),
        )
        spare, *homes = self.chance.sample(fleet.sites, len(self.tenants) + 1)
        for tenant, home in zip(self.tenants, homes, strict=True):
            self._fill_quota(tenant, home, spare)
        self._check_replicas()

    def _fill_quota(self, tenant: Client, site: str, other_site: str) -> None:
        """The books balance if the whole quota can be launched at one site, and no more."""
        limit = self.records.ledgers[tenant.project_id].latest.limit
        count = min(limit.instances, limit.cores)
        for where, wanted, status in ((site, count, 202), (other_site, 1, 403)):
            key = f"audit-{tenant.project_id}-{status}"
            fields = {"min_count": wanted, "max_count": wanted, "metadata": {"launch": key}}
            self._insist(partial(tenant.at(where).launch, 1, where, key, **fields), status)

    def _stray_guests(self) -> object:
        held = {
            (host.name, guest.server_id, guest.power, guest.shape)
            for hypervisor in self.fleet.hypervisors.values()
            for host in hypervisor.hosts
            for guest in hypervisor.guests(host.name)
        }
        living = self.records.living.values()
        wanted = {(s.host, s.id, s.power, s.flavor.shape) for s in living if s.power != "absent"}
        # Until a move is confirmed, its source keeps the stopped guest for a revert.
        kept = {(s.move.source, s.id, "stopped", s.move.old_flavor.shape) for s in living if s.move}
        return sorted(map(str, (held ^ wanted) - kept))

    def _stale_listings(self) -> object:
        for site in self.fleet.sites:
            client = self.fleet.admin.at(self.chance.choice(self.fleet.nodes(site)))
            reply = client.list("all_tenants=1&complete=true")
            if reply.status != 200:
                return site, reply
            listed = {(row["id"], row["name"], row["status"]) for row in reply.json["servers"]}
            if wrong := listed ^ {(s.id, s.name, s.status) for s in self.records.living.values()}:
                return site, sorted(wrong)
        return None

    def _check_replicas(self) -> None:
        unchecked = {
            node: log for group, log in self.true_logs.items() for node in self.fleet.nodes(group)
        }

        def behind() -> list[Process]:
            for node, true_log in list(unchecked.items()):
                replica = node.program.store.replica
                if replica.view.revision == len(true_log.entries):
                    true_log.check_state(node, replica)
                    del unchecked[node]
            return list(unchecked)

        self._eventually("replicas catch up", behind)

    def _insist(self, request: Callable[[], Reply], *statuses: int) -> None:
        deadline = self.world.now + RECOVERY_S
        while (reply := request()).status in NOT_SERVED:
            if self.world.now > deadline:
                raise Violation("progress: requests are served", str(reply))
            self.world.run_for(0.5)
        if reply.status not in statuses:
            raise Violation("the books balance", f"expected {statuses}, got {reply}")

    def _still(self, remaining: Callable[[], object], patience_s: float) -> object:
        deadline = self.world.now + patience_s
        while (left := remaining()) and self.world.now < deadline:
            self.world.run_for(0.2)
        return left

    def _eventually(self, promise: str, remaining: Callable[[], object]) -> None:
        if left := self._still(remaining, RECOVERY_S):
            raise Violation(f"progress: {promise}", str(left))


def _observe(true_log: TrueLog, process: Process) -> None:
    if process.program is not None:
        true_log.observe(process, process.program.store.replica)


def _is_recovered(node: Process) -> bool:
    return node.program is not None and not node.program.homes.is_recovering


def run(world: World) -> Counter[str]:
    return FleetScenario(world).run()
