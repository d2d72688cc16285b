"""A tenant's calls on volumes, and hosts whose copies of them hold numbered writes.

Such a host keeps to the contract in `skerry/models/volumes.py`, and knows nothing but its orders.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from itertools import count
from random import Random
from typing import Any

from simulation.checks import Violation
from simulation.fleet.client import COMPUTE, Client, Reply
from simulation.fleet.racks import RackHost
from skerry.models.volumes import VolumeOrder, VolumeReport

VOLUME = "/volume/v3"
LOOK_EVERY_S = 0.3
# So many looks pass before a front misses a copy, or has made one.
PATIENCE, COPYING = 4, 5
ALIKE = "a guest reads only from a volume whose copies are alike"
KEPT = "a volume has every write that was acknowledged or read"


class Cinder:
    def __init__(self, client: Client) -> None:
        self.client = client

    def at(self, endpoint: str) -> "Cinder":
        return Cinder(self.client.at(endpoint))

    def post(self, site: str | None = None, size: int = 1, **fields: Any) -> Reply:
        body = {"size": size, "availability_zone": site, **fields}
        return self.client.post(f"{VOLUME}/volumes", {"volume": body})

    def make(self, site: str | None = None, size: int = 1, **fields: Any) -> str:
        volume_id: str = self.post(site, size, **fields).expect(202).json["volume"]["id"]
        self.wait_for(volume_id, "available")
        return volume_id

    def get(self, volume_id: str) -> Reply:
        return self.client.get(f"{VOLUME}/volumes/{volume_id}")

    def show(self, volume_id: str) -> Any:
        return self.get(volume_id).expect(200).json["volume"]

    def search(self, query: str = "") -> Reply:
        return self.client.get(f"{VOLUME}/volumes/detail?{query}")

    def ids(self, query: str = "") -> list[str]:
        return [each["id"] for each in self.search(query).expect(200).json["volumes"]]

    def delete(self, volume_id: str) -> Reply:
        return self.client.delete(f"{VOLUME}/volumes/{volume_id}")

    def extend(self, volume_id: str, size: int) -> Reply:
        body = {"os-extend": {"new_size": size}}
        return self.client.post(f"{VOLUME}/volumes/{volume_id}/action", body)

    def attach(self, volume_id: str, server_id: str, **fields: Any) -> Reply:
        body = {"volumeAttachment": {"volumeId": volume_id, **fields}}
        return self.client.post(f"{COMPUTE}/servers/{server_id}/os-volume_attachments", body)

    def detach(self, volume_id: str, server_id: str) -> Reply:
        return self.client.delete(
            f"{COMPUTE}/servers/{server_id}/os-volume_attachments/{volume_id}"
        )

    def used(self) -> tuple[int, int]:
        used = self.client.get(f"{VOLUME}/limits").expect(200).json["limits"]["absolute"]
        return used["totalVolumesUsed"], used["totalGigabytesUsed"]

    def wait_for(self, volume_id: str, status: str) -> Any:
        for _ in range(300):
            if (shown := self.show(volume_id))["status"] == status:
                return shown
            self.client.fleet.world.run_for(0.1)
        raise AssertionError(f"{shown} never became {status}")


class Storage:
    """The copies on a rack's hosts, and what their guests have been told."""

    def __init__(self, rack: list[RackHost], chance: Random) -> None:
        self.hosts = {host.name: Copies(host, self) for host in rack}
        for host in rack:
            host.agent.kill()
            host.agent.start()
        self.chance, self.numbers = chance, count()
        self.known = defaultdict[str, set[int]](set)
        # The volumes whose copies are marked, as a front left them with a write in flight.
        self.torn = set[str]()

    def let_guests_write(self) -> set[str]:
        """Returns the volumes that acknowledged a write."""
        every = (
            (copies, each) for copies in self.hosts.values() for each in copies.orders.values()
        )
        return {order.volume_id for copies, order in every if copies.write(order)}

    def files_of(self, volume_id: str) -> dict[str, set[int]]:
        return {n: c.files[volume_id] for n, c in self.hosts.items() if volume_id in c.files}


class Copies:
    """One host's. All but its reports outlasts its agent and its power."""

    def __init__(self, host: RackHost, storage: Storage) -> None:
        self.host, self._storage, host.hypervisor.volumes = host, storage, self
        self.orders: dict[str, VolumeOrder] = {}
        self.files: dict[str, set[int]] = {}
        # By volume: the turn in which its joiner was filled, and a write that some copy lacks.
        self._joined: dict[str, int] = {}
        self._in_flight: dict[str, int] = {}
        # By volume and generation.
        self._looks = defaultdict[tuple[str, int], int](int)
        self._told: dict[str, VolumeReport | None] = {}
        self._life = 0
        # By volume: the life of its agent that last saw a front reach this copy.
        self._seen_in: dict[str, int] = {}

    def follow(self, orders: list[VolumeOrder], report: Callable[[VolumeReport], None]) -> None:
        if self._life != self.host.agent.lives:
            self._life, self._told = self.host.agent.lives, {}
            self.host.agent.runtime.spawn(self._look(report), "look at volumes")
        for order in orders:
            key, last = order.volume_id, self.orders.get(order.volume_id, order)
            if order.turn < last.turn:
                report(VolumeReport(order.host, key, order.generation, later_turn=last.turn))
                continue
            self.orders[key], self._told[key] = order, None
            if order.erases:
                self.files.pop(key, None)
            elif order.host == order.joining or (order.is_new and order.host in order.current):
                self.files.setdefault(key, set())
            # A guest that lets go, or stops, has first seen its writes end, or has been killed.
            if (order.front != order.host or not order.server_id) and key in self._in_flight:
                self._tear(key)

    def power_off(self) -> None:
        """A write may be on its way to the copies."""
        for order in self.orders.values():
            if self._is_in_use(order) and (served := self._served(order, order.current)):
                number = self._in_flight.setdefault(order.volume_id, next(self._storage.numbers))
                self._storage.chance.choice(served).add(number)
        for volume_id in list(self._in_flight):
            self._tear(volume_id)
        self.host.power_off()

    def write(self, order: VolumeOrder) -> bool:
        """The guest reads the whole volume, and then writes."""
        key, known = order.volume_id, self._storage.known[order.volume_id]
        if not self._is_in_use(order):
            return False
        names = self._written_to(order)
        served = self._served(order, names)
        if len(served) == len(names) and key not in self._in_flight:
            if lost := known - served[0]:
                raise Violation(KEPT, f"{sorted(lost)} are missing under {order}")
            if any(file != served[0] for file in served):
                raise Violation(ALIKE, str(order))
            known |= served[0]
        number = self._in_flight.setdefault(key, next(self._storage.numbers))
        for file in served:
            file.add(number)
        if len(served) == len(names):
            known.add(self._in_flight.pop(key))
        return len(served) == len(names)

    def _tear(self, volume_id: str) -> None:
        del self._in_flight[volume_id]
        self._storage.torn.add(volume_id)

    def _is_torn(self, order: VolumeOrder) -> bool:
        return order.volume_id in self._storage.torn and len(self._written_to(order)) > 1

    def _written_to(self, order: VolumeOrder) -> tuple[str, ...]:
        has_joined = order.joining and self._joined.get(order.volume_id) == order.turn
        return (*order.current, *[order.joining or ""] * bool(has_joined))

    def _is_in_use(self, order: VolumeOrder) -> bool:
        guest = self.host.hypervisor.guest(order.host, order.server_id or "")
        is_ready = order.front == order.host and not (order.is_new or self._is_torn(order))
        return bool(self.host.is_on and is_ready and guest and guest.power == "running")

    def _served(self, order: VolumeOrder, names: tuple[str, ...]) -> list[set[int]]:
        files = []
        for other in (self._storage.hosts[name] for name in names):
            stored = other.orders.get(order.volume_id)
            is_near = other is self or not (self.host.is_cut or other.host.is_cut)
            is_let_in = stored and (stored.turn, stored.front) == (order.turn, order.host)
            if other.host.is_on and is_near and is_let_in and order.volume_id in other.files:
                files.append(other.files[order.volume_id])
        return files

    async def _look(self, report: Callable[[VolumeReport], None]) -> None:
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            for key, last in list(self._told.items()):
                if (state := self._state(self.orders[key])) and state != last:
                    self._told[key] = state
                    report(state)

    def _state(self, order: VolumeOrder) -> VolumeReport | None:
        key, said = order.volume_id, (order.host, order.volume_id, order.generation)
        holders = (*order.current, *filter(None, [order.joining]))
        if order.host in holders and key not in self.files:
            return VolumeReport(*said, (order.host,))
        if order.host != order.front:
            return VolumeReport(*said)
        self._looks[key, order.generation] += 1
        looks = self._looks[key, order.generation]
        hosts = self._storage.hosts
        if silent := [name for name in holders if not self._served(order, (name,))]:
            # A silent copy may be the only one that has every write.
            heard = (hosts[name] for name in order.current if name not in silent)
            if not (order.is_new or any(c._seen_in.get(key) == c.host.agent.lives for c in heard)):
                silent = [name for name in silent if name in (*order.fenced, order.joining)]
            return VolumeReport(*said, tuple(silent)) if silent and looks > PATIENCE else None
        for name in holders:
            hosts[name]._seen_in[key] = hosts[name].host.agent.lives
        if self._is_torn(order):
            return VolumeReport(*said, is_torn=True)
        if order.joining and looks > COPYING and self._joined.get(key) != order.turn:
            source, joiner = self._served(order, (order.current[0], order.joining))
            joiner.clear()
            joiner |= source
            self._storage.torn.discard(key)
            self._joined[key] = order.turn
        return VolumeReport(*said, has_joined=self._joined.get(key) == order.turn)
