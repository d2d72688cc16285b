"""Two tenants fill one site, where one has a reserve of room, while old backups are restored.

Kept room and each NUMA node's CPUs are recounted after every step, and bills after every turn.
"""

import logging
from collections import Counter
from contextlib import suppress
from typing import ClassVar

from simulation.checks import Violation
from simulation.checks.bills import Bills
from simulation.checks.kept_room import TOO_LITTLE, KeptRoomCount
from simulation.checks.limits import UNITS
from simulation.checks.usage import QUERY
from simulation.fleet import COMPUTE, Client, Layout, Reply
from simulation.fleet.client import flavor_id
from simulation.fleet.desk import Desk
from simulation.fleet.fleet import RAM_MB_PER_CORE
from simulation.fleet.pins import DEDICATED, add_flavor
from simulation.scenarios.audit import Audit
from simulation.scenarios.fleet import FleetScenario
from simulation.scenarios.guests import BOOKS
from simulation.world import Process, World
from skerry.agent.fake import Faults
from skerry.compute.orders import HostChange
from skerry.compute.site.host_admin import HostAdmin
from skerry.mapper import replace
from skerry.models.servers import Server
from skerry.operator.repair import backups
from skerry.runtime.errors import Conflict
from skerry.store.operations import download_backup

log = logging.getLogger(__name__)

SITE, TURNS = "site-001", 60
CORES = (2, 4, 8)
PINNED = {"huge": (4, {"hw:mem_page_size": "large"}), "own": (4, DEDICATED)}
RESERVE = {"instances": 6, "cores": 48, "ram": 48 * RAM_MB_PER_CORE}
PACE = Faults(boot_ms=300, change_ms=300, remove_ms=300)
# Longer than the site takes to look for missing room.
REST_S = 7.0
PAUSES_S = (0.05, 0.5, 2.0, 2.0)


class RoomScenario(FleetScenario):
    STYLES: ClassVar = {"room": 1}
    # The site's latest entry at the last recount. None until the tenants begin.
    _counted_at: int | None = None

    def _layout(self) -> Layout:
        workers = self.chance.choice((0, 2))
        return Layout(sites=1, hosts=3, host_vcpus=16, index_nodes=1, workers=workers)

    def _run(self, desk: Desk) -> Counter[str]:
        self._begin(desk)
        weights = {
            self._launch: 8,
            self._fill: 2,
            self._delete: 6,
            self._act: 12,
            self._reserve: 1,
            self._break_a_host: 1,
            self._drain: 1,
            self._restart_the_leader: 0.5,
            self._back_up: 1,
            self._restore: 1.5,
        }
        turns = self.chance.choices(list(weights), list(weights.values()), k=TURNS)
        for turn in turns:
            log.info("TURN %s", turn.__name__)
            turn()
            self.world.run_for(self.chance.choice(PAUSES_S))
            self._check_bills()
        self._rest()
        findings = self.fleet.operator.run(self._hosts.cross_check(None, SITE))
        if wrong := [finding for finding in findings if finding.kind in (*BOOKS, "pins")]:
            raise Violation("the books balance", str(wrong))
        return Counter(f"turns: {turn.__name__[1:]}" for turn in turns) + self._tally

    def _begin(self, desk: Desk) -> None:
        fleet, records = self.fleet.start(), self.records
        self._crew, self._hosts = desk.crew(log.info), HostAdmin(fleet.operator.program)
        self._audit, self._other = Audit(fleet, records), fleet.new_tenant("other")
        for client in fleet.tenant, self._other:
            records.limits.sent(client.project_id, limits := dict.fromkeys(UNITS, 1 << 20))
            fleet.admin.set_limits(client.project_id, **limits).expect(200)
        for name, (cores, specs) in PINNED.items():
            add_flavor(fleet.admin, name, cores, specs, RAM_MB_PER_CORE)
        self._kept = KeptRoomCount(records, fleet.tenant.project_id, SITE)
        self._bills, self._tally = Bills(self.world), Counter[str]()
        records.on_server, self._counted_at = self._bills.note, 0
        fleet.hypervisors[SITE].faults = PACE
        self._back_up()
        self._reserve()

    def _observe(self, node: Process) -> None:
        super()._observe(node)
        if self._counted_at not in (None, last := self.true_logs[SITE].last):
            self._counted_at = last
            self._kept.check()

    def _launch(self) -> None:
        cores, most = self.chance.choice(CORES), self.chance.choice((1, 1, 3))
        was_owed = self._kept.is_owed(cores)
        reply = _launch_up_to(most, self.fleet.tenant, flavor_id(cores))
        if reply.status == 409 and was_owed and self._kept.is_owed(cores):
            raise Violation(TOO_LITTLE, f"a launch of {cores} cores within it got {reply}")

    def _fill(self) -> None:
        flavor = self.chance.choice((*PINNED, "huge", flavor_id(2)))
        _launch_up_to(8, self._other, flavor)

    def _delete(self) -> None:
        for server in self._some_servers(self.chance.choice((1, 1, 4))):
            self.fleet.admin.destroy(server.id).expect(204, 404)

    def _act(self) -> None:
        chance, admin = self.chance, self.fleet.admin
        for server in self._some_servers(1, self.fleet.tenant.project_id):
            if server.status == "VERIFY_RESIZE":
                reply = admin.act(server.id, chance.choice(("confirmResize", "revertResize")))
            elif chance.random() < 0.2:
                reply = admin.act(server.id, "migrate")
            else:
                reply = admin.resize(server.id, chance.choice(CORES))
            log.info("%s of %s got %s", server.status, server.id, reply)
            reply.expect(202, 204, 400, 404, 409)

    def _reserve(self) -> None:
        chance, kept, project_id = self.chance, self._kept, self.fleet.tenant.project_id
        wanted = {n: chance.randint(1, 3) for n in chance.sample(CORES, chance.choice((1, 2)))}
        room, kept.is_in_doubt = {flavor_id(n): count for n, count in wanted.items()}, True
        self.records.limits.sent(self.records.limits.begin_reserve(project_id, SITE), RESERVE)
        url = f"/fleet/v1/quotas/{project_id}/reserves/{SITE}"
        reply = self.fleet.admin.put(url, {"reserve": RESERVE | {"room": room}})
        if reply.expect(200, 409, 504).status != 409:
            kept.wanted = wanted
        kept.is_in_doubt = False

    def _break_a_host(self) -> None:
        host, hypervisor = (
            self.chance.choice(list(self.records.hosts)),
            self.fleet.hypervisors[SITE],
        )
        hypervisor.faults = replace(PACE, boot_fails_on=(host,))
        self._launch()
        self._rest()
        hypervisor.faults = PACE
        self._enable(host)

    def _drain(self) -> None:
        host = self.chance.choice(list(self.records.hosts.values()))
        with suppress(Conflict):
            self.fleet.operator.run(self._hosts.drain(None, host))
        self._rest()
        self._enable(host.name)

    def _enable(self, name: str) -> None:
        change = HostChange(disabled=False)
        self.fleet.operator.run(self._hosts.change(None, self.records.hosts[name], change))

    def _restart_the_leader(self) -> None:
        (leader := self.fleet.leader(SITE)).kill()
        leader.start()
        self._rest()

    def _back_up(self) -> None:
        """Perhaps in the middle of steps."""
        rpc, living = self._crew.rpc, self.records.living.values()
        self._booted_by_backup = {server.id for server in living if server.launched_at}
        self._backup = self.fleet.operator.run(download_backup(rpc.runtime, rpc, SITE))

    def _restore(self) -> None:
        """At rest, so that the hosts know all that the site forgets."""
        self._rest()
        self._kept.is_in_doubt = self._bills.is_catching_up = True
        histories = (versions.since(0.0) for versions in self.records.servers.values())
        latest = {s.id: s for history in histories for s in history if s and s.launched_at}
        self._bills.went_back([s for s in latest.values() if s.id not in self._booted_by_backup])
        self.fleet.operator.run(
            backups.restore(self._crew, SITE, self._backup, even_if_serving=True)
        )
        self.world.run_for(REST_S)
        self._rest()
        self._kept.is_in_doubt = self._bills.is_catching_up = False
        self._kept.check(is_at_rest=True)

    def _rest(self) -> None:
        living = self.records.living
        self._audit.eventually("every task ends", lambda: [s for s in living.values() if s.task])
        self.world.run_for(REST_S)
        self._kept.check(is_at_rest=True)

    def _check_bills(self) -> None:
        """No host is ever lost here, so no report has a cause to be incomplete."""
        url = f"{COMPUTE}/os-simple-tenant-usage?{QUERY}&complete=true"
        self._bills.check(self.fleet.admin.get(url).expect(200).json["tenant_usages"])
        self._tally["bills recounted"] += 1

    def _some_servers(self, most: int, project_id: str | None = None) -> list[Server]:
        living = [s for s in self.records.living.values() if project_id in (None, s.project_id)]
        return self.chance.sample(living, min(most, len(living)))


def _launch_up_to(most: int, owner: Client, flavor: str) -> Reply:
    reply = owner.launch(
        site=SITE, flavorRef=flavor, min_count=1, max_count=most, metadata={"launch": flavor}
    )
    return reply.expect(202, 409)


def run(world: World) -> Counter[str]:
    return RoomScenario(world).run()
