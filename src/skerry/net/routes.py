"""Chooses the way to a member: a link of this node's own, or one other node that has one.

That carrier is this site's door to the member's site, which costs a hop inside the site, or else a
member of the target's region. To a far region, it is this region's door, which passes the call to
that region's. Another member of either region stands in for a door that does not answer.
A call waits for a handshake only if none of those is answering.
"""

import math
from collections import Counter
from collections.abc import Callable, Container
from functools import lru_cache
from itertools import chain
from typing import Annotated, Any

import msgspec

from skerry.net.channel import Method
from skerry.net.dialer import Dialer, Health
from skerry.net.mesh import NO_DOORS, Mesh
from skerry.net.slow_members import SlowMembers
from skerry.net.topology import Group, Identity, Topology, group_of
from skerry.runtime import Runtime
from skerry.runtime.budget import Budget

# In a small fleet, a member that is wanted this often gets a link, which saves its carrier's work.
BUSY_CALLS = 8
BUSY_WITHIN_S = 5.0
# A process has opened the links that it keeps within this long of its start.
STARTING_S = 60.0
# A member that its own region's door cannot reach is most likely cut or starved, and the whole
# fleet would dial it. Another way may yet work, so a node tries one this often.
PAST_A_SOUND_DOOR_PER_S = 0.05
# Among an error's details: it arose beyond both doors.
BEYOND_DOORS = "beyond_doors"
# How much further than its region's relay a site may be.
WITHIN_REGION_S = 0.04


class Relayed(msgspec.Struct, array_like=True, gc=False):
    target: str
    method: str
    body: msgspec.Raw
    timeout_s: Annotated[float, msgspec.Meta(gt=0, le=600)]
    is_urgent: bool = False


class Delivered(msgspec.Struct, array_like=True, gc=False):
    origin: Identity
    method: str
    body: msgspec.Raw


# To a door, to a region's member, and from that member. Only the second waits for a turn.
PASS_ON: Method[Relayed, msgspec.Raw] = Method("pass_on", Relayed, msgspec.Raw)
RELAY: Method[Relayed, msgspec.Raw] = Method("relay", Relayed, msgspec.Raw, may_shed=True)
DELIVER: Method[Delivered, msgspec.Raw] = Method("deliver", Delivered, msgspec.Raw)
# To this region's door, from that to the far region's, and from there to another member.
SEND_FAR: Method[Relayed, msgspec.Raw] = Method("send_far", Relayed, msgspec.Raw, may_shed=True)
FromAfar = tuple[Identity, Relayed]
FROM_AFAR = Method[FromAfar, msgspec.Raw]("from_afar", FromAfar, msgspec.Raw)
DELIVER_IN_REGION = Method[Delivered, msgspec.Raw]("deliver_in_region", Delivered, msgspec.Raw)
THROUGH_DOORS = PASS_ON.name, SEND_FAR.name, FROM_AFAR.name
# Around a broken link inside a group: to the third member, and from it. Also as messages.
GO_AROUND: Method[Relayed, Any] = Method("go_around", Relayed, msgspec.Raw)
COME_AROUND: Method[Delivered, Any] = Method("come_around", Delivered, msgspec.Raw)


@lru_cache(maxsize=64)
def unread(name: str) -> Method[msgspec.Raw, msgspec.Raw]:
    """The method of that name, for a node that only passes its request and reply on."""
    return Method(name, msgspec.Raw, msgspec.Raw)


class Routes:
    def __init__(
        self, runtime: Runtime, me: Identity, topology: Topology, dialer: Dialer, retries: Budget
    ) -> None:
        self._clock, self._strain = runtime.clock, runtime.strain
        self._me, self._topology, self._dialer, self._retries = me, topology, dialer, retries
        self.slow = SlowMembers(runtime)
        self.past_sound_doors = Budget(self._clock, PAST_A_SOUND_DOOR_PER_S, 1)
        # A node of 0.8.0 takes most regions for near, and refuses what comes through their doors.
        self.may_use_doors: Callable[[], bool] = lambda: True
        self._recent_calls: Counter[str] = Counter()
        self._counting_until, self._starting_until = 0.0, self._clock.monotonic() + STARTING_S
        if me.role in ("site", "region"):
            topology.watch(lambda _: self._redraw())
            self._redraw()

    def reluctance(self, member: str) -> int:
        """Lower for a member that can be reached sooner."""
        health = self._dialer.health(member)
        if health < Health.OVERDUE and member in self.slow:
            return 2 + Health.OVERDUE
        if health is Health.SOUND or member == self._me.name:
            return 0
        if health is Health.UNLINKED and (site := self.far_site_of(member)):
            return 1 if self._door_to(site, member) else 2
        if health is Health.UNLINKED and self._me.role in ("site", "region"):
            return 2 + (self._region_doors_to(member)[1][0] != member)
        return 2 + health

    def next_hop(self, member: str, shunned: Container[str]) -> str:
        """`shunned` names carriers that have failed this call, or that it may be stuck in."""
        dialer = self._dialer
        if member in dialer.open or self._me.role not in ("site", "region"):
            return member
        site, door = self.far_site_of(member), self.own_door_to(member)
        if site or door:
            self.note_detour(member)
        if site and (own_door := self._door_to(site, member)) and own_door not in shunned:
            return own_door
        # A call has two tries at a member, and its second must depend on no door.
        is_shunned = shunned and any(d in shunned for d in chain(*self._region_doors_to(member)))
        if door and not is_shunned and self.may_use_doors():
            # If this node is itself the door, the far region's carries it.
            hop = self.far_door_to(member) if door == self._me.name else door
            if hop and self._is_passable(hop):
                return hop
        if site is None:
            return member
        relays = self._mesh.relays_in(site.region)
        relays = [name for name in relays if name not in shunned] or relays
        relays = [name for name in relays if name not in self.slow] or relays
        relay = min(relays, key=dialer.health, default=member)
        if relay not in shunned and dialer.health(relay) is Health.SOUND:
            return relay
        # Everything looks slow to a node that is short of CPU, and handshakes would not help it.
        if self._strain.late_s and (linked := [name for name in relays if name in dialer.open]):
            return linked[0]
        if relay not in dialer.open and not door:
            dialer.dial(relay)
        # With no link to a relay, this call is no quicker through one.
        return member if dialer.is_dialling(member) or self._retries.take() else relay

    def _is_passable(self, door: str) -> bool:
        """A link that is yet to be opened is waited for, or a whole fleet would dial around it."""
        health = self._dialer.health(door)
        return health is Health.SOUND or (
            health is Health.UNLINKED and self._clock.monotonic() < self._starting_until
        )

    def round_trip_s(self, member: str) -> float:
        """As a link has measured it: the member's own, or one to its region. Else infinite."""
        links = self._dialer.open
        if member in links:
            return links[member][0].round_trip_s
        if member == self._me.name:
            return 0.0
        site = self.far_site_of(member)
        for relay in self._mesh.relays_in(site.region) if site else ():
            if relay in links:
                return links[relay][0].round_trip_s + WITHIN_REGION_S
        return math.inf

    def is_far(self, group: str) -> bool:
        found = self._topology.find(group)
        return bool(found and self._mesh.region_doors_to(found.region)[0][0])

    def own_door_to(self, member: str) -> str:
        """Of this node's region. It is empty unless that member's is far."""
        ours = self._region_doors_to(member)[0]
        for door in ours:
            if door in ("", self._me.name) or self._is_passable(door):
                return door
        return ours[0]

    def far_door_to(self, member: str) -> str:
        """At a door. With none that answers, it dials another for the calls that will follow."""
        (usual, *_), theirs = self._region_doors_to(member)
        health = self._dialer.health
        if self._is_passable(theirs[0]):
            return theirs[0]
        if sound := [door for door in theirs if health(door) is Health.SOUND]:
            return sound[0]
        # The usual door is dialling its counterpart already.
        others = theirs[usual == self._me.name :]
        if spares := [door for door in others if door and health(door) is Health.UNLINKED]:
            self._dialer.dial(spares[0])
        return ""

    def _region_doors_to(self, member: str) -> tuple[list[str], list[str]]:
        group = self._topology.find(group_of(member))
        return self._mesh.region_doors_to(group.region) if group else NO_DOORS

    def note_detour(self, member: str) -> None:
        if (now := self._clock.monotonic()) > self._counting_until:
            self._recent_calls.clear()
            self._counting_until = now + BUSY_WITHIN_S
        self._recent_calls[member] += 1
        if self._recent_calls[member] == BUSY_CALLS:
            self._dialer.want(member)

    def far_site_of(self, member: str) -> Group | None:
        site = self._topology.find(group_of(member)) if self._me.role == "site" else None
        return site if site and site.kind == "site" and site.name != self._me.site else None

    def _door_to(self, site: Group, member: str) -> str | None:
        ours, theirs = self._mesh.doors_to(site)
        return ours if theirs == member and self._dialer.health(ours) is Health.SOUND else None

    def _redraw(self) -> None:
        self._mesh = mesh = Mesh(self._me.name, self._topology)
        self._dialer.kept, self._dialer.may_add_link = lambda: mesh.peers, mesh.may_add_link
