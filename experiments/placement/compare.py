"""Six ways to choose a host, on the real store tables and mapper, under launches and deletes."""

import random
import time
from collections import Counter
from statistics import pstdev

from skerry.compute import claims
from skerry.compute.launching.placement import Need, Scheduler
from skerry.mapper import Record, Transaction, model
from skerry.models.hosts import Claim, Host
from skerry.models.servers import ServerFlavor, Shape
from skerry.net.topology import Identity
from skerry.runtime.errors import NoCapacity
from skerry.store import tables

HOST = Shape(144, 589_824, 4000)
FLAVORS = [ServerFlavor(f"c{n}", f"c{n}", n, 4096 * n, 20 * n) for n in (1, 2, 4, 8, 16)]
SHARES = (35, 35, 18, 9, 3)
LAUNCHES = 20_000
PEER = Identity("site", "site", "site/node")


@model("room", home="site", key=("free_vcpus", "host"))
class Room(Record, kw_only=True, frozen=True):
    """What an index on free vCPUs would store."""

    free_vcpus: int
    host: str


class Rounds:
    """The product's scheduler."""

    def __init__(self):
        self.scheduler = Scheduler("site")

    def choose(self, tx, flavor):
        return self.scheduler.choose(tx, Need(flavor))

    def changed(self, tx, before):
        pass


class SpreadingOnly(Scheduler):
    def _is_tight(self, hosts):
        return False


class InTurn(Rounds):
    """The next host by name that is no fuller than usual, and a round only if eight are not."""

    last, usual = "", 0.0

    def choose(self, tx, flavor):
        for _ in range(0 if self.scheduler._rounds.get("") else 8):
            host = tx.query(Host).where(name__gt=self.last).first() or tx.query(Host).first()
            surplus = host.free.vcpus - self.usual
            self.last, self.usual = host.name, self.usual + surplus / 16
            is_roomy = surplus > -flavor.vcpus and host.used.vcpus <= 0.75 * host.capacity.vcpus
            if is_roomy and host.has_room_for(flavor.shape):
                return host
        return super().choose(tx, flavor)


class RoundsThatNeverPack(Rounds):
    def __init__(self):
        self.scheduler = SpreadingOnly("site")


class Scan(RoundsThatNeverPack):
    def choose(self, tx, flavor):
        return tx.get(Host, self.scheduler.plan(tx, Need(flavor), 1, 1)[0])


class EmptiestByIndex:
    def rooms(self, tx, flavor):
        return tx.query(Room).where(free_vcpus__gte=flavor.vcpus).order_by("-free_vcpus")

    def choose(self, tx, flavor):
        for room in self.rooms(tx, flavor):
            host = tx.get(Host, room.host)
            if host.takes_guests and host.free.covers(flavor.shape):
                return host
        raise NoCapacity("full")

    def changed(self, tx, before):
        tx.delete(Room(free_vcpus=before.free.vcpus, host=before.name))
        tx.put(Room(free_vcpus=tx.get(Host, before.name).free.vcpus, host=before.name))


class FullestByIndex(EmptiestByIndex):
    def rooms(self, tx, flavor):
        return tx.query(Room).where(free_vcpus__gte=flavor.vcpus).order_by("free_vcpus")


class Site:
    def __init__(self, strategy, hosts):
        self.strategy, self.tables, self.chance = strategy, tables.Tables({}, 0), random.Random(1)
        self.held, self.cores, self.counts = [], 0, Counter()
        for n in range(hosts):
            host = Host(name=f"h{n}", site="site", number=n, physical=HOST, capacity=HOST, up=True)
            self.commit(lambda tx, host=host: strategy.changed(tx, tx.put(host)))

    def commit(self, work):
        writes = self.tables.begin(self.tables.revision + 1, 0, self.chance)
        result = work(Transaction(writes, PEER, "site"))
        self.counts["keys"] += len(writes.writes)
        self.tables.revision += 1
        self.tables.apply(self.tables.revision, writes.writes)
        return result

    def launch(self, tx):
        (flavor,) = self.chance.choices(FLAVORS, SHARES)
        try:
            host = self.strategy.choose(tx, flavor)
        except NoCapacity:
            self.counts["refused"] += 1
            return
        claim = Claim(host=host.name, server_id=str(tx.revision), reserved=flavor.shape, guest=None)
        claims.hold(tx, host, claim)
        self.strategy.changed(tx, host)
        self.held.append(claim)
        self.cores += flavor.vcpus

    def delete(self, tx):
        place = self.chance.randrange(len(self.held))
        self.held[place], self.held[-1] = self.held[-1], self.held[place]
        claim = self.held.pop()
        before = tx.get(Host, claim.host)
        claims.release(tx, claim)
        self.strategy.changed(tx, before)
        self.cores -= claim.reserved.vcpus

    def can_double_in_place(self, tx):
        fits = [tx.get(Host, claim.host).free.covers(claim.reserved) for claim in self.held]
        return sum(fits) / len(fits)


def measure(kind, hosts, fullness):
    site, target = Site(kind(), hosts), hosts * HOST.vcpus * fullness
    while site.cores < target:
        site.commit(site.launch)
    site.counts.clear()
    started = time.process_time()
    for _ in range(LAUNCHES):
        site.commit(site.launch)
        while site.cores > target:
            site.commit(site.delete)
    micros = (time.process_time() - started) / LAUNCHES * 1e6
    print(
        f"| {hosts} | {fullness:.0%} | {kind.__name__} | {micros:.0f} "
        f"| {site.counts['keys'] / LAUNCHES:.1f} | {site.counts['refused'] / LAUNCHES:.1%} "
        f"| {site.commit(site.can_double_in_place):.0%} "
        f"| {site.commit(lambda tx: pstdev(host.used.vcpus for host in tx.query(Host))):.1f} |"
    )


if __name__ == "__main__":
    print("| hosts | full | strategy | µs | keys written | refused | can double in place | SD |")
    print("|---|---|---|---|---|---|---|---|")
    for hosts, fullness in ((40, 0.7), (40, 0.9), (40, 0.97), (400, 0.7)):
        for kind in (Scan, EmptiestByIndex, FullestByIndex, RoundsThatNeverPack, Rounds, InTurn):
            measure(kind, hosts, fullness)
