"""Two tenants build networks and use them, through cuts, crashes and restores."""

import math
from collections import Counter
from contextlib import suppress
from functools import partial
from typing import Any, ClassVar, NamedTuple

from simulation.checks import Violation
from simulation.checks.networks import (
    check_blocks,
    check_port_quota,
    count_far_ports,
    count_moved_ports,
    send_packets,
    stale_far_ports,
    unknown_far_ports,
)
from simulation.faults import KINDS, LONGEST_FAULT_S, Storm
from simulation.fleet import Client, Layout, Reply
from simulation.fleet.client import IMAGE_ID
from simulation.fleet.desk import Desk
from simulation.scenarios.admins import Admins
from simulation.scenarios.audit import RECOVERY_S, Audit
from simulation.scenarios.fleet import DIRECTORY_SPREAD_S, STRAGGLERS_S, FleetScenario
from simulation.scenarios.load import NOT_SERVED, Load
from simulation.scenarios.repairs import Command, Repairs, Steps
from simulation.world import World
from skerry.compute.attachments import ports
from skerry.compute.orders import HostSpec
from skerry.directory.taking_back import Word
from skerry.lab.chaos.network_tenant import ANSWERS, LIMITS, NETWORK, Call, NetworkTenant, Wrong
from skerry.mapper import replace
from skerry.networks.ids import site_network_id
from skerry.operator.repair.replicas import vouch

CALM_S, STORM_S = 6.0, 30.0
MEAN_FAULT_GAP_S = 2.5
MEAN_REQUEST_GAP_S = 0.05
MOST_REPAIR_GAP_S = 10.0
CHECK_EVERY_S, PACKETS_EVERY_S = 0.25, 2.0
# A change reaches a site's hosts within the first. An agent is back within the second of its fault.
UNSAVED_S, REATTACH_S = 1.0, 3.0
SERVER = {"name": "vm", "flavorRef": "c1", "imageRef": IMAGE_ID, "metadata": {"launch": ""}}
# With this shrunk, a replica may never catch up under load, and so a repair may never end.
AS_SHIPPED = ("store.leadership.MAX_UNACKNOWLEDGED_BYTES",)


class _Change(NamedTuple):
    item_id: str
    sent_at: float
    answered_at: float


class _PatientRepairs(Repairs):
    """Its operator gives no site up, so a restored region must lose nothing that it confirmed."""

    def __init__(self, agent_upset_at: dict[str, float], *arguments: Any) -> None:
        super().__init__(*arguments)
        self._agent_upset_at = agent_upset_at
        # The spans of time in which a site that then went back may have told no host of a change.
        self.unsaved: list[tuple[float, float]] = []

    def _going_back(
        self, group: str, since: float, command: Command, *arguments: Any, **options: Any
    ) -> Steps:
        is_region, began = group in self._fleet.regions, self._world.now
        trusted = tuple(self._fleet.sites) if is_region else ()
        self.doomed_since, self.word = since, Word(trusted=trusted)
        upset_at = self._agent_upset_at.get(group, -math.inf)
        # Before an accepted loss the leader may lose its power, and hosts must find the next.
        were_hosts_out = command is vouch or upset_at + LONGEST_FAULT_S + REATTACH_S > began
        yield from self._insist(command, group, *arguments, word=self.word, **options)
        if not is_region:
            self.unsaved += [(since if were_hosts_out else began - UNSAVED_S, self._world.now)]
            self._agent_upset_at[group] = self._world.now


class _WithTunnels(Layout):
    """Its hosts have addresses, at which tenants' tunnels can end."""

    def host_specs(self, site: str) -> list[HostSpec]:
        specs, number = super().host_specs(site), int(site.rpartition("-")[2])
        return [replace(spec, ip=f"198.18.{number}.{n}") for n, spec in enumerate(specs, 1)]


class NetworkScenario(FleetScenario):
    STYLES: ClassVar = {"crashes": 1, "restores": 2}

    def _layout(self) -> Layout:
        sites, regions = self.chance.choice(((3, 1), (4, 1), (4, 2)))
        geography, workers = self.chance.randrange(1000), self.chance.choice((0, 0, 1))
        return _WithTunnels(sites=sites, regions=regions, geography=geography, workers=workers)

    def _run(self, desk: Desk) -> Counter[str]:
        world, fleet, records = self.world, self.fleet.start(), self.records
        load, clients = Load(fleet, sites_stay_up=False), [fleet.tenant, fleet.new_tenant("other")]
        self.admins = Admins(load, records, [client.project_id for client in clients], 2)
        self.admins.set_first_limits()
        flat = {site: site_network_id(fleet.groups[site].number) for site in fleet.sites}
        tenants = [(client, NetworkTenant(load.chance, flat, SERVER)) for client in clients]
        for client in clients:
            fleet.admin.put(f"{NETWORK}/quotas/{client.project_id}", {"quota": LIMITS}).expect(200)
        changes: list[_Change] = []
        load.start(
            {partial(_call, load, changes, *each): (1, 3) for each in tenants}, MEAN_REQUEST_GAP_S
        )
        self._check_ports(load)
        self._send_packets(load)
        world.run_for(CALM_S)
        targets = self._targets()
        self.repairs = repairs = _PatientRepairs(
            self.agent_upset_at, fleet, desk, targets, records, [], self._watch, lambda: None
        )
        own = {"cut_site": self._cut_site, "upset_agent": self._upset_agent}
        kinds = own | KINDS if self.style == "crashes" else own
        storm = Storm(world, list(targets.values()), kinds, MEAN_FAULT_GAP_S, 1.0, tuple(own))
        storm.rage()
        ends_at = world.now + STORM_S
        while world.now < ends_at:
            world.run_for(self.chance.uniform(0, MOST_REPAIR_GAP_S))
            if self.style == "restores":
                repairs.take_a_group_back(storm)
        storm.calm()
        audit = Audit(fleet, records)
        audit.eventually("every repair ends", lambda: repairs.under_way)
        world.run_for(CALM_S)
        load.is_running = False
        world.run_for(STRAGGLERS_S)

        audit.eventually("every request is answered", lambda: load.waiting)
        audit.eventually("every node serves", fleet.not_serving)
        audit.eventually("every task ends", lambda: [s for s in records.living.values() if s.task])
        world.run_for(DIRECTORY_SPREAD_S)
        audit.eventually("no site keeps a port that has gone", lambda: stale_far_ports(fleet))
        audit.eventually("guests reach each other", lambda: unknown_far_ports(fleet))
        load.tally["far ports"] = count_far_ports(fleet)
        load.tally["moved ports"] = count_moved_ports(fleet)
        unsaved = {
            change.item_id
            for change in changes
            for since, until in repairs.unsaved
            if change.sent_at <= until and since <= change.answered_at
        }
        for each in tenants:
            self._audit(*each, unsaved)
        audit.check_replicas(self.true_logs)
        return load.tally + storm.counts + Counter(servers=len(records.servers))

    def _check_ports(self, load: Load) -> None:
        for leader in filter(None, map(self.fleet.current_leader, self.fleet.sites)):
            for finding in filter(None, ports.check(leader.program.homes.local)):
                raise Violation("ports and their claims agree", f"{leader.name}: {finding}")
        check_blocks(self.fleet)
        if self.style == "crashes":
            check_port_quota(self.fleet, LIMITS["port"])
        if load.is_running:
            self.world.after(CHECK_EVERY_S, partial(self._check_ports, load))

    def _send_packets(self, load: Load) -> None:
        if load.is_running:
            send_packets(self.fleet, load.chance)
            self.world.after(PACKETS_EVERY_S, partial(self._send_packets, load))

    def _audit(self, client: Client, tenant: NetworkTenant, unsaved: set[str]) -> None:
        world = self.world
        steps, deadline = tenant.audit(unsaved), world.now + 2 * RECOVERY_S
        try:
            with suppress(StopIteration):
                call = next(steps)
                while world.now < deadline:
                    reply = client.request(*call)
                    if reply.status in NOT_SERVED:
                        world.run_for(0.5)
                    else:
                        call = steps.send((reply.status, reply.body and reply.json))
                raise Violation("progress: requests are served", f"{call} got {reply}")
        except Wrong as wrong:
            raise Violation(f"networks: {wrong.args[0]}", wrong.args[1]) from None


def _call(load: Load, changes: list[_Change], client: Client, tenant: NetworkTenant) -> None:
    def judge(call: Call, sent_at: float, reply: Reply) -> None:
        tenant.note(call, reply.status, reply.body and reply.json)
        if reply.status in (201, 204):
            ids = [row["id"] for row in reply.json.values()] if reply.body else [call.path]
            changes.append(_Change(ids[0].rpartition("/")[2], sent_at, load.world.now))
        if call.method == "POST" and reply.status < 300:
            load.tally[f"made: {call.path.rpartition('/')[2]}"] += 1

    call, client = tenant.next_call(), load.somewhere(client)
    load.follow(str(call), client, client.begin(*call), ANSWERS, partial(judge, call))


def run(world: World) -> Counter[str]:
    return NetworkScenario(world).run()
