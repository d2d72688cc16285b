"""Moves, resizes, reverts and reboots that are interrupted, and then fail, in the libvirt driver.

Each host has an agent of its own. Guests write all the time, and are judged by their disks alone.
"""

import logging
from collections import Counter
from typing import Any

from simulation.checks import Violation
from simulation.checks.writes import Writes
from simulation.fleet import COMPUTE, Fleet, Layout, flavor_id
from simulation.fleet.machines import Machine, modelled_drivers
from simulation.world import World
from skerry.compute.orders import HostChange, HostSpec
from skerry.compute.site.host_admin import HostAdmin
from skerry.models.hosts import Host
from skerry.net.topology import Topology

log = logging.getLogger(__name__)

TURNS = 40
SITE = "site-001"
PAUSES_S = (0.1, 1, 4, 4, 12)
SETTLING_S = 30.0
# Each resize adds a gigabyte, as a real disk cannot shrink.
FIRST_DISK_GB = 10
VERBS = {
    "ACTIVE": ("migrate", "migrate", "resize", "resize", "resize", "os-stop", "soft", "hard"),
    "SHUTOFF": ("os-start", "os-start", "migrate", "resize", "hard"),
    "VERIFY_RESIZE": ("confirmResize", "revertResize", "revertResize"),
    "ERROR": ("hard", "hard", "hard", "os-stop"),
}
FAILURES = ({"start": 1.0}, {"start": 0.5}, {"record": 0.5}, {"disk": 0.5}, {"record": 1.0})
# No machine fetches it.
REAL_IMAGE = {
    "visibility": "public",
    "disk_format": "raw",
    "container_format": "bare",
    "skerry_location": "http://127.0.0.1:1/image",
    "skerry_sha256": "0" * 64,
}
TASK, HOST = "OS-EXT-STS:task_state", "OS-EXT-SRV-ATTR:host"


class DisksScenario:
    def __init__(self, world: World) -> None:
        self._world, self._chance = world, world.random_for("scenario")
        self._fleet = fleet = Fleet(world, Layout(sites=1, hosts=0))
        fleet.agent(SITE).is_out_of_service = True
        self._machines: list[Machine] = []
        for number in (1, 2, 3):
            spec = HostSpec(f"host-{number}", 8, 65_536, 1000)
            topology = Topology(fleet.groups.values())
            self._machines.append(Machine(world, topology, SITE, spec, self._machines))
        self._fenced: set[str] = set()
        self._disk_gb = FIRST_DISK_GB
        self._tally: Counter[str] = Counter()

    def run(self) -> Counter[str]:
        fleet = self._fleet.start()
        self._hosts = HostAdmin(fleet.operator.program)
        image = fleet.admin.post("/image/v2/images", REAL_IMAGE).expect(201).json["id"]
        self._servers = [fleet.admin.boot(1, SITE, imageRef=image) for _ in range(2)]
        self._writes = Writes(self._machines, self._servers)
        weights = {
            self._act: 8,
            self._fail_a_step: 4,
            self._interrupt_a_step: 6,
            self._lose_host: 3,
            self._mend: 5,
        }
        for turn in self._chance.choices(list(weights), list(weights.values()), k=TURNS):
            log.info("TURN %s", turn.__name__)
            turn(self._chance.choice(self._servers))
            self._wait(self._chance.choice(PAUSES_S))
        self._end()
        return self._tally

    def _end(self) -> None:
        self._mend()
        self._wait(SETTLING_S)
        self._check_charge()
        for verb in ("confirmResize", "hard"):
            for server_id in self._servers:
                self._act(server_id, verb)
            self._wait(SETTLING_S / 2)
        for server_id in self._servers:
            if (shown := self._show(server_id))["status"] != "ACTIVE":
                raise Violation("progress: every server runs again", str(shown))

    def _check_charge(self) -> None:
        limits = self._fleet.admin.get(f"{COMPUTE}/limits").expect(200).json["limits"]
        cores = sum(m.domains.shapes[each].vcpus for m in self._machines for each in m.running())
        if cores > limits["absolute"]["totalCoresUsed"]:
            raise Violation("what runs is charged", f"{cores} cores run, and {limits}")
        for machine in self._machines:
            held_gb = sum(files.active.size_gb for files in machine.files.values() if files.active)
            # A host that keeps an evacuated server's disk takes no guests, and claims none for it.
            if held_gb > (host := self._host(machine)).used.disk_gb and not host.tombstones:
                raise Violation("what runs is charged", f"{held_gb} GB are held on {host}")

    def _wait(self, seconds: float) -> None:
        self._world.run_for(seconds)
        for server_id in self._servers:
            self._show(server_id)
        self._writes.let_guests_write()
        self._writes.check()

    def _show(self, server_id: str) -> dict[str, Any]:
        shown = self._fleet.admin.show(server_id).expect(200).server
        if self._writes.is_changing(server_id) and not shown[TASK]:
            has_succeeded = shown["status"] in ("ACTIVE", "SHUTOFF")
            self._come_to_rest(shown, has_succeeded)
            self._tally["changes of disk that failed"] += not has_succeeded
        return shown

    def _come_to_rest(self, shown: dict[str, Any], has_succeeded: bool) -> None:
        was_fenced = "fenced" in shown.get("fault", {}).get("message", "")
        shown_gb = None if was_fenced else shown["flavor"]["disk"]
        self._writes.has_come_to_rest(shown["id"], shown[HOST], has_succeeded, shown_gb)

    def _act(self, server_id: str, verb: str | None = None) -> None:
        shown = self._show(server_id)
        verb = verb or self._chance.choice(VERBS.get(shown["status"], ("hard",)))
        if shown[HOST] in self._fenced:
            verb = "evacuate"
        # With no host, a hard reboot tries the evacuation again.
        is_retry = shown[HOST] is None and bool(self._fenced)
        if not shown[TASK] and (verb in ("revertResize", "evacuate") or is_retry):
            self._writes.may_change_disk(server_id)
        elif shown[TASK] and (verb != "hard" or self._writes.is_changing(server_id)):
            return
        action = {
            "soft": ("reboot", {"type": "SOFT"}),
            "hard": ("reboot", {"type": "HARD"}),
            "evacuate": ("evacuate", {}),
        }.get(verb, (verb, None))
        if verb == "resize":
            action = verb, {"flavorRef": self._new_flavor()}
        status = self._fleet.admin.act(server_id, *action).status
        log.info("%s of %s, %s on %s: %s", verb, server_id, shown["status"], shown[HOST], status)
        self._tally[f"answers {status}"] += 1
        if status >= 400 and not shown[TASK] and self._writes.is_changing(server_id):
            self._come_to_rest(shown, has_succeeded=False)

    def _new_flavor(self) -> str:
        self._disk_gb += 1
        cores = self._chance.choice((1, 2, 4, 6))
        name = f"{flavor_id(cores)}-{self._disk_gb}"
        flavor = {"id": name, "name": name, "vcpus": cores, "ram": 1024, "disk": self._disk_gb}
        self._fleet.admin.post(f"{COMPUTE}/flavors", {"flavor": flavor}).expect(200)
        return name

    def _fail_a_step(self, server_id: str) -> None:
        self._upset(*self._chance.sample(self._machines, self._chance.randint(1, 3)))
        self._act(server_id)

    def _interrupt_a_step(self, server_id: str) -> None:
        """Often just as a guest has started, which then runs for a while with no agent."""
        chance, starts = self._chance, [machine.starts for machine in self._machines]

        def started() -> list[Machine]:
            return [m for m, was in zip(self._machines, starts, strict=True) if m.starts > was]

        self._act(server_id)
        self._world.try_until(started, chance.choice((chance.random(), 3)))
        machine = chance.choice(started() or self._machines)
        if not machine.is_on:
            return
        log.info("the agent of %s is killed", machine.name)
        self._tally["kills as a guest started"] += bool(started())
        machine.agent.kill()
        self._wait(chance.choice(PAUSES_S))
        if chance.random() < 0.6:
            machine.power_off()
            if chance.random() < 0.3:
                self._fence(machine)
        if chance.random() < 0.7:
            self._upset(machine)
        self._bring_back(machine)

    def _lose_host(self, server_id: str) -> None:
        """Often with a move unconfirmed, so that the evacuation is a return to the former host."""
        chance = self._chance
        if chance.random() < 0.7:
            self._act(server_id, "migrate")
            self._wait(chance.choice(PAUSES_S))
        host = self._show(server_id)[HOST]
        for machine in self._machines:
            if machine.name == host and len(self._fenced) < 2:
                machine.power_off()
                self._fence(machine)
        if chance.random() < 0.6:
            self._upset(*self._machines)
        self._act(server_id)

    def _mend(self, _server_id: str = "") -> None:
        for machine in self._machines:
            machine.failing = {}
            self._bring_back(machine)

    def _upset(self, *machines: Machine) -> None:
        failing = self._chance.choice(FAILURES)
        for machine in machines:
            log.info("%s fails %s", machine.name, failing)
            machine.failing = failing

    def _fence(self, machine: Machine) -> None:
        self._wait(1)  # For its last reports.
        for server_id in self._servers:
            if (shown := self._show(server_id))["status"] == "RESIZE" and shown[
                HOST
            ] != machine.name:
                self._writes.arrival_was_fenced(server_id, machine.name)
        self._set_fence(machine, True)
        self._fenced.add(machine.name)

    def _bring_back(self, machine: Machine) -> None:
        machine.start()
        if machine.name in self._fenced:
            self._wait(self._chance.choice(PAUSES_S))
            self._set_fence(machine, False)
            self._fenced.remove(machine.name)
            self._wait(3)

    def _set_fence(self, machine: Machine, is_fenced: bool) -> None:
        log.info("%s is %s", machine.name, "fenced" if is_fenced else "unfenced")
        change = self._hosts.change(None, self._host(machine), HostChange(fenced=is_fenced))
        self._fleet.operator.run(change)

    def _host(self, machine: Machine) -> Host:
        return self._fleet.operator.run(self._hosts.find(None, machine.name)).host


def run(world: World) -> Counter[str]:
    with modelled_drivers():
        return DisksScenario(world).run()
