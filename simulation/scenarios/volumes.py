"""Guests write to volumes while those are attached, extended and moved, and while hosts fail.

Each host has an agent of its own. The volumes are judged by the writes that their copies hold.
"""

import logging
from collections import Counter
from collections.abc import Callable, Coroutine
from typing import Any

from simulation.checks import Violation
from simulation.checks.archives import check_archives, gated_orders
from simulation.fleet import Fleet, Layout
from simulation.fleet.client import IMAGE_ID
from simulation.fleet.racks import add_rack
from simulation.fleet.volumes import KEPT, Cinder, Copies, Storage
from simulation.world import World
from skerry.agent.fake import Faults
from skerry.compute.orders import HostChange
from skerry.compute.site.host_admin import HostAdmin
from skerry.mapper import Reader
from skerry.models.hosts import Host
from skerry.models.servers import Server
from skerry.models.volumes import Volume
from skerry.runtime.errors import SkerryError

log = logging.getLogger(__name__)

SITE, HOSTS, TURNS = "site-001", 4, 45
PAUSES_S = (0.05, 0.3, 1, 1, 3, 3, 8, 25)
WRITE_EVERY_S = 0.4
SETTLING_S = 45.0
PACE = Faults(boot_ms=700, change_ms=300, remove_ms=200)
WHOLE = "progress: a volume gets its copies back, and they are alike"
WRITABLE = "progress: a guest can write to its volumes"
ERASED = "nothing is left of a deleted volume"
ACTIONS = (
    ("os-migrateLive", {"host": None, "block_migration": "auto"}),
    ("os-migrateLive", {"host": None, "block_migration": "auto"}),
    ("migrate", None),
    ("migrate", None),
    ("os-stop", None),
    ("reboot", {"type": "HARD"}),
)


class VolumesScenario:
    def __init__(self, world: World) -> None:
        self._world, self._chance = world, world.random_for("scenario")
        self._fleet = fleet = Fleet(world, Layout(sites=1, hosts=0))
        fleet.agent(SITE).is_out_of_service = True
        self._admin = HostAdmin(fleet.start().operator.program)
        self._rack = add_rack(fleet, SITE, HOSTS)
        self._storage, self._cinder = Storage(self._rack, self._chance), Cinder(fleet.tenant)
        self._tally = Counter[str]()
        fleet.wait_until_serving()

    def run(self) -> Counter[str]:
        weights: dict[Callable[[], object], int] = {
            self._launch: 2,
            self._make: 2,
            self._attach: 5,
            self._detach: 2,
            self._extend: 2,
            self._delete: 1,
            self._act: 7,
            self._lose_host: 5,
            self._mend_host: 6,
            self._evacuate: 4,
            self._disable: 1,
            self._lose_file: 1,
            self._lose_leader: 1,
        }
        with gated_orders(self._fleet, archives=1):
            for host in self._rack:
                host.hypervisor.faults = PACE
            self._launch(), self._launch(), self._make(), self._wait(5)
            for turn in self._chance.choices(list(weights), list(weights.values()), k=TURNS):
                log.info("TURN %s: %s", turn.__name__, turn())
                self._wait(self._chance.choice(PAUSES_S))
            for copies in self._storage.hosts.values():
                self._mend(copies)
            self._wait(SETTLING_S)
            for action, argument in (("confirmResize", None), ACTIONS[-1]):
                for server in self._store().query(Server).all():
                    self._fleet.admin.act(server.id, action, argument)
                self._wait(SETTLING_S / 3)
            self._check_mended()
            check_archives(self._fleet, SITE)
        return self._tally

    def _launch(self) -> object:
        new = {"destination_type": "volume", "volume_size": 1}
        new["delete_on_termination"] = self._chance.random() < 0.5
        root = new | {"source_type": "image", "uuid": IMAGE_ID, "boot_index": 0}
        disks = self._chance.choice(([root], [new | {"source_type": "blank"}]))
        return self._fleet.tenant.launch(1, SITE, block_device_mapping_v2=disks).status

    def _make(self) -> object:
        return self._cinder.post(self._chance.choice((SITE, None))).status

    def _attach(self) -> object:
        volume, server = self._any(Volume, lambda v: not v.server_id), self._any(Server)
        return volume and server and self._cinder.attach(volume.id, server.id).status

    def _detach(self) -> object:
        volume = self._any(Volume, lambda v: v.server_id)
        return volume and self._cinder.detach(volume.id, volume.server_id).status

    def _extend(self) -> object:
        volume = self._any(Volume)
        return volume and self._cinder.extend(volume.id, volume.size_gb + 1).status

    def _delete(self) -> object:
        volume, server = self._any(Volume), self._any(Server)
        if self._chance.random() < 0.5:
            return volume and self._cinder.delete(volume.id).status
        return server and self._fleet.tenant.destroy(server.id).status

    def _act(self) -> object:
        """Often a host is lost in the middle."""
        server, (action, argument) = self._any(Server), self._chance.choice(ACTIONS)
        if server and server.status == "VERIFY_RESIZE":
            action, argument = self._chance.choice(("confirmResize", "revertResize")), None
        status = server and self._fleet.admin.act(server.id, action, argument).status
        self._tally[f"{action} accepted"] += status in (202, 204)
        self._wait(self._chance.uniform(0, 2))
        return action, status, self._chance.random() < 0.25 and self._lose_host()

    def _lose_host(self) -> object:
        copies = self._chance.choice(list(self._storage.hosts.values()))
        host, how = copies.host, self._chance.choice(("off", "off", "cut", "agent"))
        if sum(each.is_cut or not each.agent.running for each in self._rack) >= 2:
            return None
        if host.agent.running:
            {"off": copies.power_off, "cut": lambda: host.set_cut(True), "agent": host.agent.kill}[
                how
            ]()
        return host.name, how

    def _evacuate(self) -> object:
        """If no host is off, one with a guest loses its power now."""
        server = self._any(Server, lambda server: server.host)
        if server and all(host.agent.running and not host.is_cut for host in self._rack):
            self._storage.hosts[server.host].power_off()
        if not (off := [host.name for host in self._rack if not host.is_on]):
            return None
        self._change(name := self._chance.choice(off), fenced=True)
        emptied = self._operate(self._admin.evacuate(None, self._store().get(Host, name)))
        self._tally["servers evacuated"] += len(getattr(emptied, "moving", ()))
        return name, emptied

    def _disable(self) -> object:
        return self._change(self._chance.choice(self._rack).name, disabled=True)

    def _lose_file(self) -> object:
        """Only while every host knows of another copy, and no loss or doubt is untold."""
        volume, hosts = (
            self._any(Volume, lambda v: len(v.current) == 2 and not v.is_new),
            self._storage.hosts,
        )
        if not volume or any(each.is_cut or not each.agent.running for each in self._rack):
            return None
        self._wait(10)
        if self._store().get(Volume, volume.id) != volume:
            return None
        del hosts[name := self._chance.choice(volume.current)].files[volume.id]
        self._wait(3)
        self._tally["copies lost"] += 1
        return name, volume.id

    def _mend_host(self) -> object:
        self._mend(copies := self._chance.choice(list(self._storage.hosts.values())))
        return copies.host.name

    def _mend(self, copies: Copies) -> None:
        """Its guests run at once, so an evacuated one tries to write until it is removed."""
        copies.host.set_cut(False)
        if not copies.host.agent.running:
            copies.host.start()
            self._tally["writes"] += len(self._storage.let_guests_write())
            self._wait(3)
        self._change(copies.host.name, fenced=False, disabled=False)

    def _lose_leader(self) -> object:
        (leader := self._fleet.leader(SITE)).kill()
        self._wait(2)
        leader.start()
        self._wait(2)
        return leader.name

    def _wait(self, seconds: float) -> None:
        until = self._world.now + seconds
        while self._world.now < until - 1e-6:
            self._world.run_for(min(WRITE_EVERY_S, until - self._world.now))
            self._tally["writes"] += len(self._storage.let_guests_write())
            if leader := self._fleet.current_leader(SITE):
                self._check_copies(leader.program.homes.local)

    def _check_copies(self, store: Reader) -> None:
        """A new leader may have yet to apply a turn that hosts have."""
        for volume in store.query(Volume):
            orders = (copies.orders.get(volume.id) for copies in self._storage.hosts.values())
            if all(order is None or order.turn <= volume.turn for order in orders):
                files, known = self._storage.files_of(volume.id), self._storage.known[volume.id]
                current = [files[name] for name in volume.current if name in files]
                if known and not any(known <= file for file in current):
                    raise Violation(KEPT, f"no current copy of {volume} has them")

    def _check_mended(self) -> None:
        store, writing = self._store(), self._storage.let_guests_write()
        volumes = store.query(Volume).all()
        for volume in (each for each in volumes if each.current):
            files = self._storage.files_of(volume.id)
            is_alike = len(files) == 2 and len({frozenset(file) for file in files.values()}) == 1
            if volume.task or files.keys() != set(volume.current) or not is_alike:
                shared = set[int].intersection(*files.values() or [set()])
                raise Violation(WHOLE, f"{volume}: {[(n, f - shared) for n, f in files.items()]}")
            server = store.get(Server, volume.server_id or "")
            if server and server.status == "ACTIVE" and volume.id not in writing:
                raise Violation(WRITABLE, f"{volume} {server}")
        for copies in self._storage.hosts.values():
            if left := copies.files.keys() - {volume.id for volume in volumes}:
                raise Violation(ERASED, f"{copies.host.name} has {left}")
        if self._cinder.used() != (len(volumes), sum(volume.size_gb for volume in volumes)):
            raise Violation("volumes are charged exactly", f"{self._cinder.used()} for {volumes}")
        if findings := self._fleet.operator.run(self._admin.cross_check(None, SITE)):
            raise Violation("the doctor finds nothing", str(findings))

    def _any(self, kind: Any, is_fit: Callable[[Any], object] = bool) -> Any:
        rows = list(filter(is_fit, self._store().query(kind)))
        return self._chance.choice(rows) if rows else None

    def _store(self) -> Reader:
        return self._fleet.leader(SITE).program.homes.local

    def _change(self, name: str, **change: bool) -> None:
        self._operate(self._admin.change(None, self._store().get(Host, name), HostChange(**change)))

    def _operate(self, work: Coroutine[Any, Any, object]) -> object:
        try:
            return self._fleet.operator.run(work)
        except SkerryError as error:
            return error


def run(world: World) -> Counter[str]:
    return VolumesScenario(world).run()
