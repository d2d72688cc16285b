"""Choosing hosts. It runs inside the transaction that claims them, so its figures are exact."""

from collections import Counter
from typing import NamedTuple

from skerry.compute import groups
from skerry.compute.claims import host_named
from skerry.mapper import Reader
from skerry.models.hosts import Claim, Host
from skerry.models.servers import GroupRule, ServerFlavor, Shape
from skerry.runtime.errors import Invalid, NoCapacity

AGGREGATE_SCOPE = "aggregate_instance_extra_specs:"
# Once every host is this full, spreading further would leave no gap for a large flavor.
PACK_ABOVE = 0.75


class Need(NamedTuple):
    flavor: ServerFlavor
    group: GroupRule | None = None
    named_host: str | None = None
    # For a server that exists: its id, and the hosts that it must not go to.
    server_id: str | None = None
    avoid: tuple[str, ...] = ()


def suits(host: Host, flavor: ServerFlavor) -> bool:
    """Whether the host is in service, and in the aggregates that the flavor asks for."""
    if not flavor.extra_specs:
        return host.takes_guests
    return host.takes_guests and all(
        (key.removeprefix(AGGREGATE_SCOPE), value) in host.traits
        for key, value in flavor.extra_specs.items()
        if key.startswith(AGGREGATE_SCOPE)
    )


class Scheduler:
    """Spreads guests over the emptier hosts, and packs the fuller ones once the site is tight.

    One scan yields a round of hosts for the launches that follow, so a launch reads about three
    host rows however many there are. The round is a hint: each host in it is read again before use.
    """

    def __init__(self, site: str) -> None:
        self._site = site
        self._round: list[str] = []

    def choose(self, reader: Reader, need: Need) -> Host:
        if need.group is None and need.named_host is None and need.server_id is None:
            shape = need.flavor.shape
            while self._round:
                host = reader.get(Host, self._round.pop())
                if host and suits(host, need.flavor) and host.free.covers(shape):
                    return host
        return host_named(reader, self.plan(reader, need, 1, 1)[0])

    def plan(self, reader: Reader, need: Need, min_count: int, max_count: int) -> list[str]:
        """A host for each of as many guests as fit. Any prefix of the plan is valid too."""
        if need.group and need.server_id and groups.is_deleted(reader, need.group):
            need = need._replace(group=None)
        shape = need.flavor.shape
        hosts = self._eligible(reader, need)
        free = {host.name: room for host in hosts if (room := host.free).covers(shape)}
        packs = need.group is None and self._is_tight(hosts)
        if need.group is None and need.named_host is None:
            ranked = sorted(free, key=lambda name: _roominess(free[name]), reverse=packs)
            self._round = ranked[len(ranked) // 2 :]
        members = Counter[str]()
        if need.group is not None:
            members = groups.members_by_host(reader, need.group.id, need.server_id)
        planned: list[str] = []
        while len(planned) < max_count and (name := _best(free, members, need.group, packs)):
            planned.append(name)
            members[name] += 1
            free[name] -= shape
            if not free[name].covers(shape):
                del free[name]
        if len(planned) < min_count:
            raise self._no_room(need, len(hosts), len(planned), min_count)
        return planned

    def _is_tight(self, hosts: list[Host]) -> bool:
        return all(host.used.vcpus > PACK_ABOVE * host.capacity.vcpus for host in hosts)

    def _eligible(self, reader: Reader, need: Need) -> list[Host]:
        if need.named_host is None:
            hosts = reader.query(Host).all()
        elif host := reader.get(Host, need.named_host):
            hosts = [host]
        else:
            raise Invalid(f"{self._site} has no host {need.named_host!r}. Nothing was done.")
        return [
            host
            for host in hosts
            if suits(host, need.flavor)
            and host.name not in need.avoid
            and not (need.server_id and reader.get(Claim, host.name, need.server_id))
        ]

    def _no_room(self, need: Need, eligible: int, fit: int, wanted: int) -> NoCapacity:
        shape = need.flavor.shape
        where = need.named_host or self._site
        if eligible:
            policy = f" under the group's {need.group.policy} policy" if need.group else ""
            cause = (
                f"{where} has room for {fit} of {wanted} with {shape.vcpus} vCPUs, "
                f"{shape.ram_mb} MB and {shape.disk_gb} GB{policy}"
            )
        else:
            cause = f"{where} has no host in service that may take flavor {need.flavor.name}"
        return NoCapacity(f"No valid host was found: {cause}. Nothing was done.")


def _roominess(free: Shape) -> tuple[int, int]:
    return free.vcpus, free.ram_mb


def _best(
    free: dict[str, Shape], members: Counter[str], group: GroupRule | None, packs: bool
) -> str | None:
    if packs:
        return min(free, key=lambda name: _roominess(free[name]), default=None)
    names, pull = list(free), 0
    if group is not None:
        pull = -1 if "anti" in group.policy else 1
        if group.policy == "anti-affinity":
            names = [name for name in names if members[name] < group.max_per_host]
        elif group.policy == "affinity" and members:
            names = [name for name in names if list(members) == [name]]
    return max(names, key=lambda name: (pull * members[name], _roominess(free[name])), default=None)
