"""A site whose hosts die, break and are cut off, with nobody there until they are mended.

Each has an agent and a BMC of its own. Tenants launch and hosts are drained throughout, and the
site's leader may die at any moment of a fence.
"""

import logging
from collections import Counter

from simulation.checks import Violation
from simulation.checks.archives import check_archives, gated_orders
from simulation.checks.silence import check_marks_at
from simulation.fleet import Fleet, Layout
from simulation.fleet.client import COMPUTE, IMAGE_ID
from simulation.fleet.racks import RackHost, add_rack, modelled_bmcs
from simulation.world import World
from skerry.agent.fake import Faults
from skerry.compute.orders import HostChange
from skerry.compute.servers.history import actions_of
from skerry.compute.site.host_admin import HostAdmin
from skerry.mapper import Reader, replace
from skerry.models.hosts import Host
from skerry.models.servers import Server
from skerry.runtime.errors import Conflict

log = logging.getLogger(__name__)

SITE, HOSTS, TURNS = "site-001", 6, 30
PAUSES_S = (0.05, 0.3, 1.5, 4, 4, 20, 65)
LOOK_EVERY_S = 0.5
# Past a boot's deadline, and past a fence.
UNATTENDED_S = 160.0
PACE = Faults(boot_ms=700, change_ms=300, remove_ms=200)
ONCE = "no guest runs twice"
ONLY_THE_DEAD = "only a host that nobody can reach is switched off"
CAPPED = "at most two hosts are switched off in an hour"
ASKED_FOR = "no disk is given up unless its tenant asked for that"


class HostsScenario:
    def __init__(self, world: World) -> None:
        self._world, self._chance = world, world.random_for("scenario")
        self._fleet = Fleet(world, Layout(sites=1, hosts=1)).start()
        self._admin = HostAdmin(self._fleet.operator.program)
        self._rack = add_rack(self._fleet, SITE, HOSTS, vcpus=128)
        # The first stays sound, so no launch has an excuse to fail for lack of a host.
        self._mortal = self._rack[1:]
        self._unreachable_at: dict[str, float] = {}

    def run(self) -> Counter[str]:
        weights = {
            self._launch: 12,
            self._launch_group: 3,
            self._drain: 3,
            self._delete: 3,
            self._lose_host: 4,
            self._mend_host: 2,
            self._break_boots: 2,
            self._break_bmc: 1,
            self._lose_leader: 1,
        }
        tally: Counter[str] = Counter()
        self._change(f"{SITE}-host-01", disabled=True)
        with modelled_bmcs(self._rack), gated_orders(self._fleet, archives=2):
            for host in self._rack:
                host.hypervisor.faults = PACE
                host.set_bmc()
            for turn in self._chance.choices(list(weights), list(weights.values()), k=TURNS):
                log.info("TURN %s: %s", turn.__name__, turn())
                tally[f"turns: {turn.__name__[1:]}"] += 1
                self._wait(self._chance.choice(PAUSES_S))
                check_marks_at(self._fleet, SITE)
            self._wait(UNATTENDED_S)
            self._check_unattended()
            # Twice, as a host may be mended just while its BMC is being told.
            for _ in range(2):
                for host in self._mortal:
                    self._mend(host)
                self._wait(15)
            self._check_mended()
            check_archives(self._fleet, SITE)
        tally["hosts switched off"] = sum(bool(host.told_off_at) for host in self._rack)
        return tally

    def _launch(self) -> object:
        metadata = {"HA_Enabled": self._chance.choice(("True", "False"))}
        count = self._chance.choice((1, 1, 4))
        return self._fleet.tenant.launch(1, SITE, min_count=count, metadata=metadata).status

    def _launch_group(self) -> object:
        tenant, group = self._fleet.tenant, {"name": "together", "policy": "affinity"}
        made = tenant.post(f"{COMPUTE}/os-server-groups", {"server_group": group})
        if made.status != 200:
            return made.status
        server = {"name": "member", "flavorRef": "c1", "imageRef": IMAGE_ID, "networks": "none"}
        server |= {
            "min_count": 3,
            "metadata": {"HA_Enabled": self._chance.choice(("True", "False"))},
        }
        hints = {"group": made.json["server_group"]["id"]}
        return tenant.post(
            f"{COMPUTE}/servers", {"server": server, "os:scheduler_hints": hints}
        ).status

    def _drain(self) -> object:
        """Half of the time, a host is lost or breaks while the servers are on their way."""
        first, second = self._chance.sample(self._mortal, 2)
        drain = self._admin.drain(None, self._store().get(Host, first.name), others=(second.name,))
        try:
            emptied = self._fleet.operator.run(drain)
        except Conflict as refusal:
            return refusal
        upset = self._chance.choice((self._lose_host, self._break_boots, tuple, tuple))
        return first.name, second.name, emptied, upset()

    def _delete(self) -> object:
        ids = [server.id for server in self._store().query(Server)]
        return ids and self._fleet.tenant.destroy(self._chance.choice(ids)).status

    def _lose_host(self) -> object:
        host, how = self._chance.choice(self._mortal), self._chance.choice(("off", "cut", "agent"))
        if not host.agent.running:
            return None
        self._launch()
        self._wait(self._chance.uniform(0, 1))
        {"off": host.power_off, "cut": lambda: host.set_cut(True), "agent": host.agent.kill}[how]()
        return host.name, how, self._launch(), self._launch()

    def _mend_host(self) -> object:
        self._mend(host := self._chance.choice(self._mortal))
        return host.name

    def _mend(self, host: RackHost) -> None:
        host.hypervisor.faults, host.bmc_fault = PACE, None
        host.set_cut(False)
        if not host.agent.running:
            host.start()
            # A real host starts no guest until it has attached, and has removed those that left.
            self._world.run_for(3)
        self._change(host.name, fenced=False, disabled=False)

    def _break_boots(self) -> object:
        host = self._chance.choice(self._mortal)
        host.hypervisor.faults = replace(PACE, boot_fails_on=("*",))
        return host.name

    def _break_bmc(self) -> object:
        host = self._chance.choice(self._mortal)
        host.bmc_fault = self._chance.choice(("dead", "stuck"))
        return host.name, host.bmc_fault

    def _lose_leader(self) -> object:
        def is_fencing() -> bool:
            return any(host.bmc_state == "switching_off" for host in self._store().query(Host))

        for _ in range(self._chance.choice((0, 140))):
            if not is_fencing():
                self._wait(LOOK_EVERY_S)
        self._wait(self._chance.uniform(0, 3))
        (leader := self._fleet.leader(SITE)).kill()
        self._wait(2)
        leader.start()
        self._wait(2)
        return leader.name

    def _wait(self, seconds: float) -> None:
        world, until = self._world, self._world.now + seconds
        while (began := world.now) < until - 1e-6:
            self._unreachable_at |= {h.name: began for h in self._rack if h.is_cut or not h.is_on}
            world.run_for(min(LOOK_EVERY_S, until - began))
            self._check_safety(began)

    def _check_safety(self, since: float) -> None:
        running = Counter(server_id for host in self._rack for server_id in host.running())
        if twice := [server_id for server_id, count in running.items() if count > 1]:
            raise Violation(ONCE, str(twice))
        told = [host for host in self._rack if host.told_off_at]
        for host in told:
            # It may return while its BMC is being told.
            if host.told_off_at[-1] > max(since, self._unreachable_at.get(host.name, 0) + 10):
                raise Violation(ONLY_THE_DEAD, host.name)
        if sum(host.told_off_at[-1] > since - 3600 for host in told) > 2:
            raise Violation(CAPPED, str([host.name for host in told]))
        store, homes = self._store(), {}
        places = {each: host.name for host in self._rack for each in host.running()}
        for server in store.query(Server):
            was_evacuated = any(past.action == "evacuate" for past in actions_of(store, server))
            if was_evacuated and server.metadata["HA_Enabled"] == "False":
                raise Violation(ASKED_FOR, str(server))
            fault = None if server.launched_at else server.fault
            if fault and not fault.message.startswith("Its host fell silent"):
                raise Violation("no launch fails beside a sound host", str(server))
            place = places.get(server.id)
            if server.group and place and homes.setdefault(server.group.id, place) != place:
                raise Violation("server groups hold", str(server))

    def _check_unattended(self) -> None:
        hosts = {host.name: host for host in self._store().query(Host)}
        for server in self._store().query(Server):
            is_wanted = server.metadata["HA_Enabled"] == "True" and server.host is not None
            if server.task == "spawning" or (is_wanted and hosts[server.host].bmc_state == "off"):
                raise Violation("progress: launches and rescues end unattended", str(server))
        for each in self._rack:
            host, is_lost = hosts[each.name], each.is_cut or not each.agent.running
            is_undecided = host.bmc_state in ("ready", "switching_off") and not each.bmc_fault
            if is_lost and host.guests and is_undecided:
                raise Violation("progress: a dead host is fenced, or says why not", str(host))

    def _check_mended(self) -> None:
        findings = self._fleet.operator.run(self._admin.cross_check(None, SITE))
        if wrong := [finding for finding in findings if finding.kind != "bmc"]:
            raise Violation("the doctor finds nothing", str(wrong))
        guests = {each: host.name for host in self._rack for each in host.running()}
        servers = {server.id: server.host for server in self._store().query(Server) if server.host}
        if guests != servers:
            raise Violation("guests match their servers", str(guests.items() ^ servers.items()))

    def _store(self) -> Reader:
        return self._fleet.leader(SITE).program.homes.local

    def _change(self, name: str, **change: bool) -> None:
        host = self._store().get(Host, name)
        self._fleet.operator.run(self._admin.change(None, host, HostChange(**change)))


def run(world: World) -> Counter[str]:
    return HostsScenario(world).run()
