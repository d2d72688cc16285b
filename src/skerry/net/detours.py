"""Reaches a site that this node has no connection to through that site's region.

Most pairs of sites talk too seldom to keep a connection, and a new one costs three round trips. A
node instead keeps one connection to each region, whose members are connected to their own sites.
A pair that proves busy gets a connection of its own, as does one whose region is unreachable. In
a small fleet every pair that talks gets one, and the region carries only the calls that come first.
"""

import math
from collections import Counter
from typing import Annotated

import msgspec

from skerry.net.channel import Method
from skerry.net.dialer import Dialer
from skerry.net.topology import Identity, Topology, group_of
from skerry.runtime import Clock

# Up to this size, links to every site cost a node about 2 MB (see journal/forwarding.md).
SMALL_FLEET_SITES = 64
BUSY_CALLS = 4
BUSY_WITHIN_S = 5.0
# Without a bound, a cut node dials every site that it is asked about, and a slow hub's callers all
# go around it. The handshakes then slow more hubs (see journal/full-peak.md).
DIALS_PER_S = 0.5
MAX_DIAL_BURST = 6
MAX_TIMEOUT_S = 600.0
# A hub is passed over just before it is probed, which is when a call stuck in it is hedged.
EARLY_DOUBT_S = 0.2


class Relayed(msgspec.Struct, array_like=True, gc=False):
    target: str
    method: str
    body: msgspec.Raw
    timeout_s: Annotated[float, msgspec.Meta(gt=0, le=MAX_TIMEOUT_S)]


class Delivered(msgspec.Struct, array_like=True, gc=False):
    origin: Identity
    method: str
    body: msgspec.Raw


RELAY: Method[Relayed, msgspec.Raw] = Method("relay", Relayed, msgspec.Raw)
DELIVER: Method[Delivered, msgspec.Raw] = Method("deliver", Delivered, msgspec.Raw)


class Detours:
    def __init__(self, clock: Clock, site: str, topology: Topology, dialer: Dialer) -> None:
        self._clock, self._site, self._topology, self._dialer = clock, site, topology, dialer
        self._recent_calls: Counter[str] = Counter()
        self._counting_until = 0.0
        self._dials_spent_until = -math.inf
        self._hubs: dict[str, list[str]] = {}
        topology.watch(lambda _: self._hubs.clear())

    def hub_for(self, member: str) -> str | None:
        """The region member to send this call through, or None to dial its target."""
        site = self._topology.find(group_of(member))
        if site is None or site.kind != "site" or site.name == self._site:
            return None
        if (now := self._clock.monotonic()) > self._counting_until:
            self._recent_calls.clear()
            self._counting_until = now + BUSY_WITHIN_S
        self._recent_calls[member] += 1
        is_small_fleet = len(self._topology.sites()) <= SMALL_FLEET_SITES
        is_busy = self._recent_calls[member] >= BUSY_CALLS
        if is_small_fleet or (is_busy and self._may_dial(member, now)):
            self._dialer.dial(member)
        hubs = self._hubs_of(site.region)
        if hub := next((name for name in hubs if self._is_answering(name)), None):
            return hub
        # With no connection to a hub, the first call is no quicker through one.
        for name in hubs:
            if name not in self._dialer.open and not self._dialer.is_down(name):
                self._dialer.dial(name)
                break
        if is_small_fleet or not hubs or self._may_dial(member, now):
            return None
        return min(hubs, key=lambda hub: (hub not in self._dialer.open, self._dialer.is_down(hub)))

    def _may_dial(self, member: str, now: float) -> bool:
        if self._dialer.is_dialling(member):
            return True
        spent_until = max(self._dials_spent_until, now) + 1 / DIALS_PER_S
        if spent_until > now + MAX_DIAL_BURST / DIALS_PER_S:
            return False
        self._dials_spent_until = spent_until
        return True

    def _is_answering(self, hub: str) -> bool:
        dialer = self._dialer
        return dialer.is_sound(hub) and not dialer.open[hub].is_probe_due_within(EARLY_DOUBT_S)

    def _hubs_of(self, region_name: str) -> list[str]:
        """Nearest first, but those that are busy keeping the index last."""
        if region_name not in self._hubs:
            topology, region = self._topology, self._topology.find(region_name)
            members = [m for m in region.members if topology.find(m.site)] if region else []
            members.sort(key=lambda m: (m.keeps_index, topology.distance_ms(self._site, m.site)))
            self._hubs[region_name] = [member.name for member in members]
        return self._hubs[region_name]
