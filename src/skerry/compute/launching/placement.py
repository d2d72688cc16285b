"""Choosing hosts. It runs inside the transaction that claims them, so its figures are exact."""

import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from heapq import heappop, heappush
from itertools import chain, islice
from random import Random
from typing import NamedTuple

from skerry.compute.attachments.pins.books import all_fit
from skerry.compute.attachments.pins.wishes import wish_of
from skerry.compute.claims import host_named
from skerry.compute.kept_room import opening
from skerry.compute.launching import drivers
from skerry.compute.launching.room import Room
from skerry.compute.server_groups import groups
from skerry.compute.server_groups.groups import Members
from skerry.compute.site.standing import Handicap, Standing
from skerry.mapper import Homes, Reader
from skerry.mapper.large_tables import resumable
from skerry.models.hosts import Aggregate, Claim, Host
from skerry.models.kept_room import KeptRoom
from skerry.models.layouts import HostLayout
from skerry.models.servers import GroupRule, ServerFlavor, Shape
from skerry.runtime.errors import Invalid, NoCapacity

AGGREGATE_SCOPE = "aggregate_instance_extra_specs:"
# Once every host is this full, spreading further would leave no gap for a large flavor.
PACK_ABOVE = 0.75
# More hosts than the usual site has.
WINDOW = 64
# A soft-anti-affinity group that is on this many windows' worth of hosts is spread widely enough.
WINDOWS_APART = 4
# Trying a host's layout takes much longer than comparing its room.
PINNING_WINDOW, MOST_PINNED_COUNTED = 8, 256


class Need(NamedTuple):
    flavor: ServerFlavor
    group: GroupRule | None = None
    named_host: str | None = None
    # For a server that exists: its id, and the hosts that it must not go to.
    server_id: str | None = None
    avoid: tuple[str, ...] = ()
    runs_on: drivers.RunsOn = ""
    # For a first boot: its project, whose reserve may keep room for it.
    kept_for: str | None = None


def suitable(reader: Reader, flavor: ServerFlavor) -> Callable[[Host], bool]:
    """Whether a host is in service, can honour the flavor, and is in the aggregates it asks for."""
    if drivers.unreal_parts(flavor):
        is_in_aggregates = _in_aggregates(reader, flavor)
        return lambda host: not host.real_guests and is_in_aggregates(host)
    if drivers.needs_new_agent(flavor):
        suits = _in_aggregates(reader, flavor)
        return lambda h: suits(h) and not (h.real_guests and reader.row(HostLayout, h.name) is None)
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


async def room_for(
    homes: Homes, payer: str, flavor: ServerFlavor, among: Callable[[Host], bool] = lambda _: True
) -> int:
    """How many guests of that flavor the site's hosts could take, counted in the payer's turns."""
    reader = homes.local
    room, suits = Room(reader, flavor), suitable(reader, flavor)

    def room_on(host: Host) -> int:
        if not (suits(host) and among(host)):
            return 0
        return room.count(host, MOST_PINNED_COUNTED) if room.is_pinned else room.at_most(host)

    hosts = resumable(reader.query(Host))
    return sum(await homes.runtime.long_work.collect(payer, map(room_on, hosts)))


class Scheduler:
    """Spreads guests over the emptier hosts, and packs the fuller ones once the site is tight.

    It compares the hosts of one window, which moves round the site, and reads the next only if
    that has too little room. So only a refusal reads every host. For plain launches a window yields
    a round of hosts. That is a hint: each host in it is read again before use.

    A host that is lost gets a guest only if that is bound to it. One that has failed a boot comes
    after every other, but for a trial now and then, and one that keeps failing gets only those.
    """

    def __init__(self, site: str, standing: Standing | None = None) -> None:
        self._site, self.standing = site, standing or Standing()
        self._rounds: dict[drivers.RunsOn, list[tuple[Handicap, str]]] = {}
        self._last_read = ""
        self._random = Random(site)
        self._spared: set[str] = set()

    @contextmanager
    def sparing(self, names: set[str]) -> Iterator[None]:
        """Within one transaction: a server that exists goes there only if it fits nowhere else."""
        self._spared = names
        try:
            yield
        finally:
            self._spared = set()

    def takers(self, reader: Reader, hosts: list[Host], needs: list[Need]) -> Iterator[Host]:
        """Those of the hosts that can take all of these together, whatever their group says."""
        flavors = [need.flavor for need in needs]
        suiting = [(need, suitable(reader, need.flavor)) for need in needs]
        empty = {n.flavor.id: opening.empty_places(reader, n.kept_for, n.flavor) for n in needs}
        for host in hosts:
            is_fit = all(suits(host) and _is_eligible(reader, host, n) for n, suits in suiting)
            if not is_fit or self.standing.is_lost(host.name):
                continue
            own = Shape()
            for flavor in flavors:
                if empty[flavor.id][host.name]:
                    empty[flavor.id][host.name] -= 1
                    own += flavor.shape
            if all_fit(reader, opening.without(reader, host, own), flavors):
                yield host

    def choose(self, reader: Reader, need: Need) -> Host:
        is_special = need.group or need.named_host is not None or need.server_id
        if is_special or wish_of(need.flavor) or _has_empty_place(reader, need):
            return host_named(reader, self.plan(reader, need, 1, 1)[0])
        shape, suits, runs_on = need.flavor.shape, suitable(reader, need.flavor), need.runs_on
        standing = self.standing
        while True:
            if not (left := self._rounds.get(runs_on)):
                left = self._rounds[runs_on] = self._new_round(reader, need, shape)
            handicap, name = left.pop()
            if (
                (host := reader.get(Host, name))
                and host.has_room_for(shape)
                and suits(host)
                and drivers.can_run(host, runs_on)
                and standing.handicap(host) <= handicap
                and not standing.is_lost(name)
            ):
                return host

    def choose_for_all(self, reader: Reader, needs: list[Need]) -> Host:
        """One host for the members of an affinity group, which leave theirs together."""
        hosts, handicap = reader.query(Host).all(), self.standing.handicap
        hosts.sort(
            key=lambda h: (handicap(h, 0, False), h.name in self._spared, _order(h, h.free, False))
        )
        if host := next(self.takers(reader, hosts, needs), None):
            return host
        shape = sum((need.flavor.shape for need in needs), Shape())
        raise NoCapacity(
            f"No valid host was found: no other host of {self._site} can take the {len(needs)} "
            f"servers of its affinity group, with {shape.vcpus} vCPUs, {shape.ram_mb} MB and "
            f"{shape.disk_gb} GB together. Nothing was done."
        )

    def _new_round(self, reader: Reader, need: Need, shape: Shape) -> list[tuple[Handicap, str]]:
        """The better half of the next window that has room, with the best last."""
        eligible = 0
        for hosts in self._candidates(reader, need, None, WINDOW):
            eligible += len(hosts)
            if roomy := [host for host in hosts if host.has_room_for(shape)]:
                handicap, best = self._least_handicapped(roomy, self._is_tight(hosts), True)
                return [(handicap, name) for name in reversed(best[: (len(best) + 1) // 2])]
        raise self._no_room(reader, need, eligible, 0, 1)

    def plan(self, reader: Reader, need: Need, min_count: int, max_count: int) -> list[str]:
        """A host for each of as many guests as fit. Any prefix of the plan is valid too."""
        if need.group and need.server_id and groups.is_deleted(reader, need.group):
            need = need._replace(group=None)
        members = Members(reader, need.group, need.server_id) if need.group else None
        room, eligible = Room(reader, need.flavor), list[Host]()
        size = PINNING_WINDOW if room.is_pinned else max(WINDOW, 2 * max_count)
        apart = members if members and members.rule.policy == "soft-anti-affinity" else None

        def noted(hosts: list[Host]) -> list[Host]:
            eligible.extend(hosts)
            return hosts

        windows: Iterator[list[Host]] = map(noted, self._candidates(reader, need, members, size))
        if _is_together(need):
            planned = self._on_one_host(windows, room, min_count, max_count)
        else:
            if apart or (room.is_pinned and members is None):
                windows = _widened(windows, room, apart, max_count)
            names = self._on_any_hosts(reader, windows, room, need, members)
            planned = list(islice(names, max_count))
        if len(planned) < min_count:
            raise self._no_room(reader, need, len(eligible), len(planned), min_count)
        if len(planned) > 1:
            self._rounds.clear()  # They were ranked before these guests.
        return planned

    def _on_one_host(
        self, windows: Iterator[list[Host]], room: Room, min_count: int, max_count: int
    ) -> list[str]:
        """It reads on until some host can take them all. A sound one goes before a roomier one."""
        best: tuple[tuple[bool, int, int], list[str]] = (False, 0, 0), []
        for hosts in windows:
            handicaps = {host.name: self.standing.handicap(host, 0, False) for host in hosts}
            ranked = sorted(
                hosts, key=lambda h: (handicaps[h.name], -room.at_most(h), -h.free.vcpus, h.name)
            )
            for host in ranked:
                count = room.count(host, max_count) if room.at_most(host) > len(best[1]) else 0
                is_enough = count >= min_count
                merit = is_enough, -handicaps[host.name][0] * is_enough, count
                if merit > best[0]:
                    best = merit, [host.name] * count
                if len(best[1]) == max_count:
                    return best[1]
        return best[1]

    def _on_any_hosts(
        self,
        reader: Reader,
        windows: Iterator[list[Host]],
        room: Room,
        need: Need,
        members: Members | None,
    ) -> Iterator[str]:
        for hosts in windows:
            if roomy := [host for host in hosts if room.count(host, 1)]:
                packs = members is None and self._is_tight(hosts)
                best_first = self._best_first(roomy, room, need, members, packs)
                failing = {host.name for host in roomy if host.is_failing}
                if failing and not need.named_host and self._spares_failing_hosts(reader, need):
                    best_first = _each_once(failing, best_first)
                yield from best_first

    def _is_tight(self, hosts: list[Host]) -> bool:
        """A host on trial is left out, as its failures keep it empty."""
        return all(
            _room(host, host.free) < (1 - PACK_ABOVE) * host.capacity.vcpus
            for host in hosts
            if not host.failed_boots
        )

    def _least_handicapped(
        self, hosts: list[Host], packs: bool, may_try: bool
    ) -> tuple[Handicap, list[str]]:
        """The least handicap among those hosts, and the ones that have it, with the best first."""
        handicap = self.standing.handicap
        ranked = sorted((handicap(h, 0, may_try), _order(h, h.free, packs), h.name) for h in hosts)
        return ranked[0][0], [name for each, _, name in ranked if each == ranked[0][0]]

    def _best_first(
        self, roomy: list[Host], room: Room, need: Need, members: Members | None, packs: bool
    ) -> Iterator[str]:
        """A host for each further guest, while there is room."""
        shape, may_try = need.flavor.shape, _may_be_a_trial(need)
        hosts, free = {h.name: h for h in roomy}, {h.name: h.free for h in roomy}
        policy = members.rule.policy if members else ""
        most = members.rule.max_per_host if members and policy == "anti-affinity" else math.inf
        push, planned = (-1 if policy == "soft-affinity" else 1), dict.fromkeys(hosts, 0)
        # Members can only count against a host that they push guests from, so are counted late.
        counts = {name: members.on(name) for name in free} if members and push < 0 else {}
        # Or a host that has just broken would get every lone guest, as the emptiest.
        _, best = self._least_handicapped(roomy, packs, may_try)
        drawn = self._random.choice(best[: max(1, len(best) // 2)])

        def rank(name: str) -> tuple[int, int, int, bool, tuple[float, int], str]:
            failures, excess = self.standing.handicap(hosts[name], planned[name], may_try)
            is_first = name == drawn and not planned[name]
            order = _order(hosts[name], free[name], packs)
            return failures, push * counts.get(name, 0), excess, not is_first, order, name

        heap = sorted(map(rank, free))
        while heap:
            name = heappop(heap)[-1]
            if members and name not in counts:
                counts[name] = members.on(name)
            else:
                yield name
                free[name] -= shape
                planned[name] += 1
                if members:
                    counts[name] += 1
            more = planned[name] + 1
            if counts.get(name, 0) < most and room.count(hosts[name], more) == more:
                heappush(heap, rank(name))

    def _candidates(
        self, reader: Reader, need: Need, members: Members | None, size: int
    ) -> Iterator[list[Host]]:
        """The eligible hosts of each window, then any that are spared, then those that fail."""
        opened = opening.opener(reader, need.kept_for, need.flavor)
        suits, standing, may_try = (
            suitable(reader, need.flavor),
            self.standing,
            _may_be_a_trial(need),
        )
        is_bound = need.named_host is not None or bool(
            members and _is_together(need) and members.binding_hosts()
        )
        seen: set[str] = set()
        failing: list[Host] = []
        spared: list[Host] = []
        for window in self._windows(reader, need, members, size):
            sound: list[Host] = []
            for host in window:
                if host.name in seen or not (suits(host) and _is_eligible(reader, host, need)):
                    continue
                seen.add(host.name)
                if is_bound or not standing.is_lost(host.name):
                    fails = host.failed_boots and standing.handicap(host, 0, may_try)[0]
                    among = failing if fails else spared if host.name in self._spared else sound
                    among.append(opened(host) if host.kept else host)
            yield sound
        yield spared
        if failing and not is_bound and self._spares_failing_hosts(reader, need):
            failing = [host for host in failing if not standing.is_resting(host)]
        yield failing

    def _spares_failing_hosts(self, reader: Reader, need: Need) -> bool:
        """A refusal is better than an ERROR, as the launch can then go to another site. But one
        that has been accepted loses nothing by trying, and if all fail, the hosts may be sound."""
        hosts = reader.query(Host)
        return not need.avoid and any(h.takes_guests and not h.failed_boots for h in hosts)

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
            policy += ", counting what its flavor pins" if wish_of(need.flavor) else ""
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


def _has_empty_place(reader: Reader, need: Need) -> bool:
    if need.kept_for is None or reader.row(KeptRoom, need.kept_for) is None:
        return False
    return bool(opening.empty_places(reader, need.kept_for, need.flavor))


def _widened(
    windows: Iterator[list[Host]], room: Room, apart: Members | None, count: int
) -> Iterator[list[Host]]:
    """The first is as many windows as it takes to have that many hosts with room and no member.

    It passes over a bounded number that have room, so a large group is not read whole.
    """
    hosts, may_pass = list[Host](), WINDOWS_APART * WINDOW
    for window in windows:
        hosts += window
        for host in window:
            if count and room.count(host, 1):
                if apart and apart.is_on(host.name):
                    may_pass -= 1
                else:
                    count -= 1
        if not count or may_pass <= 0:
            break
    yield hosts
    yield from windows


def _each_once(limited: set[str], names: Iterator[str]) -> Iterator[str]:
    used: set[str] = set()
    for name in names:
        if name not in used:
            used |= limited & {name}
            yield name


def _is_together(need: Need) -> bool:
    return need.group is not None and need.group.policy == "affinity"


def _may_be_a_trial(need: Need) -> bool:
    """Of a host that has failed. That costs least for a new server which can go elsewhere alone."""
    return need.server_id is None and not _is_together(need)


def _room(host: Host, free: Shape) -> float:
    """The free share of its scarcest resource, times its vCPUs, so that a larger host has more."""
    whole = host.capacity
    return min(
        free.vcpus,
        free.ram_mb * whole.vcpus / (whole.ram_mb or 1),
        free.disk_gb * whole.vcpus / (whole.disk_gb or 1),
    )


def _order(host: Host, free: Shape, packs: bool) -> tuple[float, int]:
    """Less is better. A host that is due for a trial comes first, or it might never get one."""
    if host.failed_boots:
        return -math.inf, 0
    sign = 1 if packs else -1
    return sign * _room(host, free), sign * free.ram_mb
