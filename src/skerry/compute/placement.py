"""Choosing hosts. It runs inside the transaction that claims them, so its figures are exact."""

import math
from collections.abc import Callable, Iterable, Iterator
from heapq import heappop, heappush
from itertools import chain, islice
from typing import NamedTuple

from msgspec.structs import astuple

from skerry.compute import drivers, groups
from skerry.compute.claims import host_named
from skerry.compute.groups import Members
from skerry.mapper import Reader
from skerry.models.hosts import Aggregate, Claim, Host
from skerry.models.servers import GroupRule, ServerFlavor, Shape
from skerry.runtime.errors import Invalid, NoCapacity

AGGREGATE_SCOPE = "aggregate_instance_extra_specs:"
# Once every host is this full, spreading further would leave no gap for a large flavor.
PACK_ABOVE = 0.75
# More hosts than the usual site has.
WINDOW = 64


class Need(NamedTuple):
    flavor: ServerFlavor
    group: GroupRule | None = None
    named_host: str | None = None
    # For a server that exists: its id, and the hosts that it must not go to.
    server_id: str | None = None
    avoid: tuple[str, ...] = ()
    runs_on: drivers.RunsOn = ""


def suitable(reader: Reader, flavor: ServerFlavor) -> Callable[[Host], bool]:
    """Whether a host is in service, can honour the flavor, and is in the aggregates it asks for."""
    if drivers.unreal_parts(flavor):
        is_in_aggregates = _in_aggregates(reader, flavor)
        return lambda host: not host.real_guests and is_in_aggregates(host)
    return _in_aggregates(reader, flavor)


def _in_aggregates(reader: Reader, flavor: ServerFlavor) -> Callable[[Host], bool]:
    wanted = [
        (key.removeprefix(AGGREGATE_SCOPE), value)
        for key, value in flavor.extra_specs.items()
        if key.startswith(AGGREGATE_SCOPE)
    ]
    if not wanted:
        return _takes_guests
    aggregates = reader.query(Aggregate).all()
    names = set.intersection(
        *({h for a in aggregates if a.metadata.get(k) == v for h in a.hosts} for k, v in wanted)
    )
    return lambda host: host.takes_guests and host.name in names


def _takes_guests(host: Host) -> bool:
    return host.takes_guests


def room_for(reader: Reader, hosts: Iterable[Host], flavor: ServerFlavor) -> int:
    """How many guests of that flavor they could take."""
    shape, suits = flavor.shape, suitable(reader, flavor)
    return sum(max(0, _fitting(host.free, shape)) for host in hosts if suits(host))


class Scheduler:
    """Spreads guests over the emptier hosts, and packs the fuller ones once the site is tight.

    It compares the hosts of one window, which moves round the site, and reads the next only if
    that has too little room. So only a refusal reads every host. For plain launches a window yields
    a round of hosts. That is a hint: each host in it is read again before use.
    """

    def __init__(self, site: str) -> None:
        self._site = site
        self._round: list[str] = []
        self._last_read = ""

    def choose(self, reader: Reader, need: Need) -> Host:
        flavor, group, named_host, server_id, _, runs_on = need
        if group or named_host is not None or server_id or runs_on:
            return host_named(reader, self.plan(reader, need, 1, 1)[0])
        shape, suits = flavor.shape, suitable(reader, flavor)
        while True:
            if not self._round:
                self._round = self._new_round(reader, need, shape)
            host = reader.get(Host, self._round.pop())
            if host and host.has_room_for(shape) and suits(host) and not host.real_guests:
                return host

    def _new_round(self, reader: Reader, need: Need, shape: Shape) -> list[str]:
        """The better half of the next window that has room, with the best last."""
        suits, eligible = suitable(reader, need.flavor), 0
        for window in self._windows(reader, need, None, WINDOW):
            hosts = [host for host in window if suits(host) and drivers.can_run(host, need.runs_on)]
            eligible += len(hosts)
            ranked = [
                (h.capacity.vcpus - h.used.vcpus, h.capacity.ram_mb - h.used.ram_mb, h.name)
                for h in hosts
                if h.has_room_for(shape)
            ]
            if ranked:
                ranked.sort(reverse=self._is_tight(hosts))
                return [name for _, _, name in ranked[len(ranked) // 2 :]]
        raise self._no_room(reader, need, eligible, 0, 1)

    def plan(self, reader: Reader, need: Need, min_count: int, max_count: int) -> list[str]:
        """A host for each of as many guests as fit. Any prefix of the plan is valid too."""
        if need.group and need.server_id and groups.is_deleted(reader, need.group):
            need = need._replace(group=None)
        shape, suits = need.flavor.shape, suitable(reader, need.flavor)
        members = Members(reader, need.group, need.server_id) if need.group else None
        is_together = need.group is not None and need.group.policy == "affinity"
        planned: list[str] = []
        seen: set[str] = set()
        eligible = most_on_one = 0
        for window in self._windows(reader, need, members, max(WINDOW, 2 * max_count)):
            hosts = [h for h in window if h.name not in seen and suits(h)]
            hosts = [host for host in hosts if _is_eligible(reader, host, need)]
            seen.update(host.name for host in hosts)
            eligible += len(hosts)
            free = {host.name: host.free for host in hosts if host.has_room_for(shape)}
            if is_together and free:
                name = max(free, key=lambda name: (_fitting(free[name], shape), free[name].vcpus))
                most_on_one = max(most_on_one, count := _fitting(free[name], shape))
                if count >= min_count:
                    return [name] * min(count, max_count)
            elif free:
                packs = members is None and self._is_tight(hosts)
                planned += islice(
                    _best_first(free, shape, members, packs), max_count - len(planned)
                )
                if len(planned) == max_count:
                    break
        if len(planned) < min_count:
            raise self._no_room(reader, need, eligible, len(planned) or most_on_one, min_count)
        if len(planned) > 1:
            self._round = []  # It was ranked before these guests.
        return planned

    def _is_tight(self, hosts: list[Host]) -> bool:
        return all(host.used.vcpus > PACK_ABOVE * host.capacity.vcpus for host in hosts)

    def _windows(
        self, reader: Reader, need: Need, members: Members | None, size: int
    ) -> Iterator[list[Host]]:
        """Together they hold every host that the guests may go to, the likeliest first."""
        bound = members.binding_hosts() if members and members.rule.policy == "affinity" else []
        joinable = members.hosts_to_join(bound) if members and bound else []
        if need.named_host is not None:
            if (host := reader.get(Host, need.named_host)) is None:
                raise Invalid(f"{self._site} has no host {need.named_host!r}. Nothing was done.")
            yield [host] if host.name in joinable or not bound else []
        elif bound:
            yield [host_named(reader, name) for name in joinable]
        else:
            if members and members.rule.policy == "soft-affinity":
                yield [host_named(reader, name) for name in islice(members.hosts(), WINDOW // 2)]
            hosts, after = reader.query(Host), self._last_read
            ring = chain(hosts.where(name__gt=after), hosts.where(name__lte=after))
            while window := list(islice(ring, size)):
                self._last_read = window[-1].name
                yield window

    def _no_room(
        self, reader: Reader, need: Need, eligible: int, fit: int, wanted: int
    ) -> NoCapacity:
        shape = need.flavor.shape
        where = need.named_host or self._site
        if eligible or (need.group and need.group.policy == "affinity"):
            policy = f" under the group's {need.group.policy} policy" if need.group else ""
            cause = (
                f"{where} has room for {fit} of {wanted} with {shape.vcpus} vCPUs, "
                f"{shape.ram_mb} MB and {shape.disk_gb} GB{policy}"
            )
        else:
            cause = f"{where} has no host in service that may take flavor {need.flavor.name}"
            if need.runs_on or any(host.real_guests for host in reader.query(Host)):
                cause += f" and has {drivers.DESCRIPTIONS[need.runs_on]}"
            if need.runs_on in ("real", "networked") and (
                parts := drivers.unreal_parts(need.flavor)
            ):
                cause += f". That driver cannot honour the flavor's {', '.join(parts)}"
        return NoCapacity(f"No valid host was found: {cause}. Nothing was done.")


def _is_eligible(reader: Reader, host: Host, need: Need) -> bool:
    return (
        drivers.can_run(host, need.runs_on)
        and host.name not in need.avoid
        and not (need.server_id and reader.row(Claim, host.name, need.server_id))
    )


def _fitting(free: Shape, shape: Shape) -> int:
    pairs = zip(astuple(free), astuple(shape), strict=True)
    return min(int(room // each) for room, each in pairs if each)


def _best_first(
    free: dict[str, Shape], shape: Shape, members: Members | None, packs: bool
) -> Iterator[str]:
    """A host for each further guest, while there is room. It uses up `free`."""
    policy = members.rule.policy if members else ""
    most = members.rule.max_per_host if members and policy == "anti-affinity" else math.inf
    push, sign = (-1 if policy == "soft-affinity" else 1), (1 if packs else -1)
    # Members can only count against a host that they push guests from, so those are counted late.
    counts = {name: members.on(name) for name in free} if members and push < 0 else {}

    def rank(name: str) -> tuple[int, int, int, str]:
        return push * counts.get(name, 0), sign * free[name].vcpus, sign * free[name].ram_mb, name

    heap = sorted(map(rank, free))
    while heap:
        name = heappop(heap)[-1]
        if members and name not in counts:
            counts[name] = members.on(name)
        else:
            yield name
            free[name] -= shape
            if members:
                counts[name] += 1
        if free[name].covers(shape) and counts.get(name, 0) < most:
            heappush(heap, rank(name))
