"""The fleet map: each site and region, its members, and where they listen."""

import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import chain
from operator import attrgetter
from typing import Any, Literal

import msgspec
from msgspec.structs import replace

from skerry.net.slots import Move, Slots
from skerry.runtime.errors import Unavailable

Role = Literal["site", "region", "agent", "operator"]
# A large fleet's listing index is split by project. None stands for the whole of a smaller one's.
INDEX_PARTS = 3
IndexPart = int | None
# What a round trip costs besides the distance that it covers.
ACCESS_MS = 20.0


class Identity(msgspec.Struct, frozen=True, array_like=True):
    """What a certificate says of its holder. `site` is where it stands; empty for an operator."""

    role: Role
    site: str
    name: str
    # The version that its group had when the certificate was issued.
    generation: int = 0


class Member(msgspec.Struct, frozen=True):
    """A node. Its name is "GROUP/NODE", and addresses are "HOST:PORT"."""

    name: str
    site: str
    lan: str
    wan: str
    keeps_index: bool = False
    token_keys: tuple[bytes, ...] = ()
    # Keys that sign no more, each with the latest Unix second at which a token of its may expire.
    # A present key that is also here, with 0, was withdrawn before the node could make another.
    lapsing_token_keys: tuple[tuple[bytes, int], ...] = ()
    # It was added to a region, and may never have run.
    awaits_promotion: bool = False
    # Its certificate's public key and generation. Only datagrams need them, so they may be late.
    certified_key: tuple[bytes, int] | None = None

    @property
    def withdrawn_token_keys(self) -> tuple[bytes, ...]:
        """Their tokens are void. They are kept, as the group's secrets are sealed to them."""
        return tuple(key for key, ends_s in self.lapsing_token_keys if not ends_s)


class Group(msgspec.Struct, frozen=True):
    """A site or a region. A region's `region` is its own name."""

    name: str
    kind: Literal["site", "region"]
    number: int
    region: str
    members: tuple[Member, ...]
    # The founding regions are the hash slots' first homes (`slots.py`).
    founding: bool = False
    # A point such that the distance between two groups is about their round trip in ms.
    position: tuple[float, ...] = ()
    # A retired group keeps its name and number, so that neither is used again.
    retired: bool = False
    # Rises with each change, so that an old backup or a late message cannot undo one.
    version: int = 0
    # Its members' and agents' certificates count from this generation, or from their own below.
    valid_from: int = 0
    revoked: tuple[tuple[str, int], ...] = ()
    # A site that was in others' maps before it enrolled. It serves only once it has told them.
    must_open: bool = False
    # The register sets it once, and nothing clears it. None in a map of 0.5.0 or earlier.
    has_enrolled: bool | None = None
    # Each `housing` that a region has had before. Those sites may hold changes that it confirmed.
    former_housings: tuple[tuple[str, ...], ...] = ()
    # Of a region in a large fleet: its part of the index, and that of each older region that had
    # none. It never changes. One new entry thus splits the index, and no map is half split.
    index_parts: tuple[tuple[str, int], ...] = ()
    # Of a region that enrolled in such a fleet, until the operator has seen it run. The register
    # sets it together with `has_enrolled`, and clears it for good.
    awaits_start: bool = False
    # From `skerry revoke` until each rejoins. `revoked` cannot tell, as it lists renewed keys too.
    revoked_hosts: tuple[str, ...] = ()
    # Of a retired site, by the operator's clock. It has no usage after that.
    retired_at_ms: int = 0
    # The operator had removed all of its hosts' agents by then.
    was_emptied: bool = False
    # Of a hub: the large site that keeps a replica or the witnesses that it has no machines for.
    parent: str = ""
    # Each that it had before, the earliest first. They may still have a copy of it.
    former_parents: tuple[str, ...] = ()

    @property
    def parents(self) -> tuple[str, ...]:
        return (*self.former_parents, self.parent) if self.parent else ()

    @property
    def housing(self) -> tuple[str, ...]:
        """The sites where its members stand."""
        return tuple(sorted({member.site for member in self.members}))

    @property
    def possible_voters(self) -> list[str]:
        """The map cannot tell a spare from a voter, but knows who is not enrolled or promoted."""
        able = [m for m in self.members if m.token_keys and not m.awaits_promotion]
        return [member.name for member in able or self.members]

    @property
    def is_enrolled(self) -> bool:
        """Whether enough of its members have ever had keys for it to have had a leader."""
        if self.has_enrolled is not None:
            return self.has_enrolled
        return bool(self.revoked or self.valid_from) or self.has_enough_keys

    @property
    def has_started(self) -> bool:
        """It is true of every later version too, so a split of the index is never undone."""
        return self.is_enrolled and not self.awaits_start

    @property
    def has_enough_keys(self) -> bool:
        return 2 * sum(bool(member.token_keys) for member in self.members) >= len(self.members)

    @property
    def is_shut_out(self) -> bool:
        """It is retired, or all its nodes are revoked. Such a node has no key until it rejoins."""
        has_keys = any(member.token_keys for member in self.members)
        return self.retired or (self.is_enrolled and not has_keys)

    def changing(self, name: str, change: Callable[[Member], Member]) -> "Group":
        members = (change(member) if member.name == name else member for member in self.members)
        return replace(self, members=tuple(members))

    def certifying(self, name: str, key: bytes, generation: int) -> "Group":
        """With that as the member's certificate, unless it has been given a later one."""

        def change(member: Member) -> Member:
            is_late = member.certified_key and member.certified_key[1] > generation
            return member if is_late else replace(member, certified_key=(key, generation))

        return self.changing(name, change)

    def has_revoked(self, holder: Identity) -> bool:
        return holder.generation < self.valid_from or any(
            name == holder.name and holder.generation < floor for name, floor in self.revoked
        )

    def revoking(self, name: str) -> "Group":
        """Its next version, in which no certificate issued so far counts for that name."""
        others = tuple(entry for entry in self.revoked if entry[0] != name)
        version = self.version + 1
        return replace(self, revoked=(*others, (name, version)), version=version)

    def with_hosts(self, names: Iterable[str], *, are_revoked: bool) -> "Group":
        change = set.union if are_revoked else set.difference
        return replace(self, revoked_hosts=tuple(sorted(change(set(self.revoked_hosts), names))))


def group_of(member_name: str) -> str:
    return member_name.partition("/")[0]


class Topology:
    def __init__(self, groups: Iterable[Group]) -> None:
        self._groups = {group.name: group for group in groups}
        self._listeners: list[Callable[[Any], None]] = []
        self._has_opened: dict[str, bool] = {}
        self._regions_around: dict[str, list[str]] = {}
        self.slots = Slots(())
        self._reindex()

    def put(self, *groups: Group, has_opened: Mapping[str, bool] | None = None) -> None:
        """Adopt each group, unless a later version of it is known.

        `has_opened` is the directory's word. Without it, any enrolled site may have served.
        """
        changed = {}
        for group in groups:
            known = self._groups.get(group.name)
            if known is None or (known != group and known.version <= group.version):
                changed[group.name] = self._groups[group.name] = group
        for name, has in (has_opened or {}).items():
            had_served = self.may_have_served(site := self._groups[name])
            self._has_opened[name] = has or self._has_opened.get(name, False)
            if self.may_have_served(site) != had_served:
                changed[name] = site
        if any(group.kind == "region" for group in changed.values()):
            self._regions_around = {}
        if changed:
            self._reindex()
            for listener in self._listeners:
                listener(list(changed.values()))

    def may_have_served(self, site: Group) -> bool:
        """A site that never has holds no server and no quota right, so nobody waits for it."""
        has_opened = self._has_opened.get(site.name)
        return has_opened or (site.is_enrolled and not (site.must_open and has_opened is False))

    def watch(self, listener: Callable[[Any], None]) -> None:
        """It is given all the groups that have changed together."""
        self._listeners.append(listener)

    def find(self, name: str) -> Group | None:
        return self._groups.get(name)

    def group(self, name: str) -> Group:
        try:
            return self._groups[name]
        except KeyError:
            raise Unavailable(f"This node does not know {name} yet. Try again.") from None

    def names_in(self, name: str) -> list[str]:
        """The group's members, or none if it is not known yet."""
        group = self._groups.get(name)
        return [member.name for member in group.members] if group else []

    def groups(self) -> list[Group]:
        """Every group, retired ones included."""
        return list(self._groups.values())

    def sites(self) -> list[Group]:
        return self._sites

    def served_sites(self) -> list[Group]:
        return self._served_sites

    def large_sites(self) -> list[Group]:
        """The served sites that are no hubs. Only these are given what other sites depend on."""
        return [site for site in self._served_sites if not site.parent]

    def nodes_of_sites_in(self, region: str) -> list[str]:
        sites = (site for site in self._served_sites if site.region == region)
        return [member.name for site in sites for member in site.members]

    def enrolled_sites(self) -> list[Group]:
        """For a restored region, which may have forgotten that a site opened."""
        return [site for site in self._sites if site.is_enrolled or self.may_have_served(site)]

    def regions(self) -> list[Group]:
        return self._regions

    def index_regions(self) -> list[Group]:
        return self._index_regions

    def index_parts(self) -> Sequence[IndexPart]:
        return range(INDEX_PARTS) if self._index_parts else (None,)

    def index_part_at(self, name: str) -> IndexPart:
        """What the index nodes of this region, or of this node's region, keep."""
        if not (self._index_parts and (region := self.find(group_of(name)))):
            return None
        return self._index_parts.get(region.name, region.number % INDEX_PARTS)

    def site_by_number(self, number: int) -> Group | None:
        return self._by_number.get(("site", number))

    def region_by_number(self, number: int) -> Group | None:
        return self._by_number.get(("region", number))

    def member(self, name: str) -> Member | None:
        group = self._groups.get(group_of(name))
        if group is not None and not group.retired:
            for member in group.members:
                if member.name == name:
                    return member
        return None

    def region_for_name(self, text: str) -> Group:
        """The home of that name or id."""
        return self.group(self.slots.home(self.slots.slot_of(text)))

    def set_moves(self, moves: Iterable[Move]) -> None:
        self.slots = Slots(self.slots.founders, moves)

    def homes(self) -> list[Group]:
        """The regions that have slots, or all that may, while some slot's home is not known."""
        names = self.slots.homes()
        known = [region for region in self._regions if region.name in names]
        return known if len(known) == len(names) else self.possible_homes()

    def possible_homes(self) -> list[Group]:
        """Any of these may have been given slots since this node last heard."""
        return [r for r in self._regions if r.is_enrolled or r.name in self.slots.founders]

    def distance_ms(self, one: str, other: str) -> float:
        a, b = self.group(one), self.group(other)
        if a.position and len(a.position) == len(b.position):
            return math.dist(a.position, b.position)
        return 0.0 if a is b else 30.0 if a.region == b.region else 150.0

    def round_trip_ms(self, one: str, other: str) -> float:
        return 0.0 if one == other else ACCESS_MS + self.distance_ms(one, other)

    def nearest(self, origin: str, groups: Iterable[Group]) -> list[Group]:
        """Those groups, the origin's own region first and then by distance."""
        region = self.group(origin).region
        return sorted(groups, key=lambda g: (g.region != region, self.distance_ms(origin, g.name)))

    def regions_around(self, region: str) -> list[str]:
        """The names of the regions, the nearest first. None if that one is not known yet."""
        if region not in self._regions_around:
            regions = self.nearest(region, self._regions) if self.find(region) else ()
            self._regions_around[region] = [each.name for each in regions]
        return self._regions_around[region]

    def served_around(self, origin: str) -> list[str]:
        """The names of the served sites, the nearest first."""
        if origin not in self._around:
            self._around[origin] = [site.name for site in self.nearest(origin, self._served_sites)]
        return self._around[origin]

    def admits(self, peer: Identity) -> bool:
        """Whether a certificate's holder still belongs to the fleet."""
        if peer.role == "operator":
            return True
        if peer.role == "agent":
            site = self._groups.get(peer.site)
            return site is not None and not site.retired and not site.has_revoked(peer)
        member = self.member(peer.name)
        if member is None or member.site != peer.site:
            return False
        group = self._groups[group_of(peer.name)]
        return group.kind == peer.role and not group.has_revoked(peer)

    def has_yet_to_hear_of(self, peer: Identity) -> bool:
        """Whether the authority enrolled this node in a later version of its group than is known.

        A node that was removed has an earlier certificate than the version that removed it.
        """
        group = self._groups.get(group_of(peer.name))
        if group is None or group.retired or group.kind != peer.role:
            return False
        return peer.generation > group.version and not group.has_revoked(peer)

    def _reindex(self) -> None:
        groups = sorted(self._groups.values(), key=lambda group: group.number)
        self._by_number = {(group.kind, group.number): group for group in groups}
        self._sites = [g for g in groups if g.kind == "site" and not g.retired]
        self._served_sites = list(filter(self.may_have_served, self._sites))
        self._regions = [g for g in groups if g.kind == "region" and not g.retired]
        self._index_regions = [r for r in self._regions if any(m.keeps_index for m in r.members)]
        parts: dict[str, int] = dict(chain.from_iterable(map(attrgetter("index_parts"), groups)))
        # Until each part has a region that has run, the older regions keep the whole index.
        kept = {parts[r.name] for r in filter(None, map(self.find, parts)) if r.has_started}
        self._index_parts = parts if len(kept) == INDEX_PARTS else {}
        self._around: dict[str, list[str]] = {}
        founders = [g for g in groups if g.kind == "region" and g.founding] or self._regions
        if (names := [region.name for region in founders]) != self.slots.founders:
            self.slots = Slots(names, self.slots.moves)
