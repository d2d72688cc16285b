"""What the fleet has truly committed, and since when; and the limits that it may never pass.

Use of hosts and quota is added up here from the servers themselves, not read from the counters
that the product keeps, so a counter that drifts cannot hide its own error.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable
from typing import Generic, TypeVar

from simulation.checks import Violation
from simulation.checks.replication import KeyChange
from simulation.world import World
from skerry.agent.fake import FakeHypervisor
from skerry.models.hosts import Claim, Host
from skerry.models.quota import Ledger
from skerry.models.servers import History, Server, Shape
from skerry.models.size import Size

T = TypeVar("T")

UNITS = ("instances", "cores", "ram_mb")
# During these a server may name a host from which its guest has already gone.
BETWEEN_HOSTS = ("deleting", "resize_reverting")


class Versions(Generic[T]):
    """A value through time."""

    def __init__(self, first: T) -> None:
        self._times, self._values = [-1e9], [first]

    @property
    def latest(self) -> T:
        return self._values[-1]

    def add(self, now: float, value: T) -> None:
        self._times.append(now)
        self._values.append(value)

    def since(self, moment: float) -> list[T]:
        """Every value that it has had from that moment until now."""
        return self._values[bisect_left(self._times, moment) - 1 :]


class Records:
    def __init__(self, world: World, hypervisors: dict[str, FakeHypervisor]) -> None:
        self._world, self._hypervisors = world, hypervisors
        self.servers: dict[str, Versions[Server | None]] = defaultdict(lambda: Versions(None))
        self.living: dict[str, Server] = {}
        self.hosts: dict[str, Host] = {}
        self.claims: dict[str, dict[str, Claim]] = defaultdict(dict)
        self.ledgers: dict[str, Versions[Ledger]] = {}
        # By project, and then by site.
        self.use: dict[str, dict[str, Versions[Size]]] = defaultdict(
            lambda: defaultdict(lambda: Versions(Size()))
        )
        self.on_server: Callable[[Server | None, Server | None], None] = lambda *_: None
        self.on_history: Callable[[History], None] = lambda _: None
        self._handlers = {
            kind.schema.primary.prefix: (kind.schema.decode, handler)
            for kind, handler in (
                (Server, self._server),
                (Host, self._host),
                (Claim, self._claim),
                (Ledger, self._ledger),
                (History, lambda _, after: after and self.on_history(after)),
            )
        }
        self._use_before: dict[str, Size] = {}
        self._touched_site: str | None = None
        self._written: list[str] = []
        self._ever_fenced: set[str] = set()

    def commit(self, changes: list[KeyChange]) -> None:
        for key, before, after in changes:
            if (found := self._handlers.get(key[: key.find(0) + 1])) and before != after:
                decode, handler = found
                handler(before and decode(before), after and decode(after))
        if self._touched_site:
            site, self._touched_site = self._touched_site, None
            self._check_hosts(site)
            self.check_guests(site)
        while self._written:
            if server := self.living.get(self._written.pop()):
                self._check_neighbours(server)
        while self._use_before:
            self._check_quota(*self._use_before.popitem())

    def total_use(self, project_id: str) -> Size:
        return sum((use.latest for use in self.use[project_id].values()), Size())

    def check_guests(self, site: str) -> None:
        hypervisor = self._hypervisors[site]
        if hypervisor.overcommit_attempts:
            raise Violation("no host is exceeded", str(hypervisor.overcommit_attempts[0]))
        running: dict[str, str] = {}
        for host in hypervisor.hosts:
            # A fence writes off a resize, and until the host is back nothing is placed on it.
            is_written_off = (
                host.name in self._ever_fenced and not self.hosts[host.name].takes_guests
            )
            for guest in hypervisor.guests(host.name):
                claim = self.claims[host.name].get(guest.server_id)
                if claim and claim.tombstone:
                    continue  # The operator has declared that this guest does not run.
                if claim is None or not (claim.reserved.covers(guest.shape) or is_written_off):
                    raise Violation("every guest has its claim", f"{guest} has {claim}")
                if guest.power == "running" and not self.hosts[host.name].fenced:
                    if guest.server_id in running:
                        evidence = f"{guest} on {host.name} and {running[guest.server_id]}"
                        raise Violation("no guest runs twice", evidence)
                    running[guest.server_id] = host.name

    def _server(self, before: Server | None, after: Server | None) -> None:
        server = after or before
        assert server is not None
        self.servers[server.id].add(self._world.now, after)
        if after:
            self.living[server.id] = after
        else:
            del self.living[server.id]
        self._touched_site = server.site
        self._use_before.setdefault(server.project_id, self.total_use(server.project_id))
        use = self.use[server.project_id][server.site]
        use.add(self._world.now, use.latest + _charge(after) - _charge(before))
        self.on_server(before, after)
        self._written.append(server.id)

    def _host(self, _: Host | None, after: Host | None) -> None:
        assert after is not None, "no scenario removes a host"
        self.hosts[after.name], self._touched_site = after, after.site
        if after.fenced:
            self._ever_fenced.add(after.name)

    def _claim(self, before: Claim | None, after: Claim | None) -> None:
        claim = after or before
        assert claim is not None
        if after:
            self.claims[claim.host][claim.server_id] = after
        else:
            del self.claims[claim.host][claim.server_id]
        self._touched_site = self.hosts[claim.host].site

    def _ledger(self, _: Ledger | None, after: Ledger | None) -> None:
        assert after is not None, "no scenario deletes a project"
        versions = self.ledgers.setdefault(after.project_id, Versions(after))
        versions.add(self._world.now, after)

    def _check_hosts(self, site: str) -> None:
        needed: dict[str, Shape] = defaultdict(Shape)
        for server in self.living.values():
            if server.site == site and server.host and not self.hosts[server.host].fenced:
                claim = self.claims[server.host].get(server.id)
                if claim and not claim.tombstone:
                    needed[server.host] += server.flavor.shape
                elif server.power != "absent" and server.task not in BETWEEN_HOSTS:
                    raise Violation("every server has its claim", f"{server} has {claim}")
        for host in self.hosts.values():
            if host.site != site:
                continue
            claimed = sum((claim.reserved for claim in self.claims[host.name].values()), Shape())
            if not (host.physical.covers(claimed) and host.physical.covers(needed[host.name])):
                raise Violation("no host is exceeded", f"{host} holds {claimed}")
            if host.used != claimed:
                raise Violation("the books balance", f"{host} has claims for {claimed}")

    def _check_neighbours(self, server: Server) -> None:
        for other in self.living.values():
            if other is server:
                continue
            if server.address and (other.site, other.address) == (server.site, server.address):
                raise Violation("no address is shared", f"{server.id} and {other.id}")
            is_placed = all(s.host and not s.move and not s.task for s in (server, other))
            if is_placed and server.group and server.group == other.group:
                is_together = server.host == other.host
                # An affinity group leaves a fenced host behind, and that host may come back.
                is_excused = not is_together and {server.host, other.host} & self._ever_fenced
                if is_together != (server.group.policy == "affinity") and not is_excused:
                    raise Violation("server groups hold", f"{server} and {other}")

    def _check_quota(self, project_id: str, before: Size) -> None:
        """Use may stay above a limit that was lowered, but it may not rise there."""
        after = self.total_use(project_id)
        for unit in UNITS:
            if getattr(after, unit) > getattr(before, unit):
                limit = self.ledgers[project_id].latest.enforced
                if getattr(after, unit) > getattr(limit, unit):
                    evidence = f"use rose from {before} to {after}, past {limit}"
                    raise Violation("no quota is exceeded", evidence)


def _charge(server: Server | None) -> Size:
    if server is None:
        return Size()
    flavors = (server.move.old_flavor, server.move.new_flavor) if server.move else (server.flavor,)
    return Size(1, max(f.vcpus for f in flavors), max(f.ram_mb for f in flavors))
