"""Reaches a site that this node has no connection to: through a neighbour, or the site's region.

A new connection costs three round trips and milliseconds of CPU, so no call waits for one. Each
pair of sites that talks gets a link in the background, slowly, and its nodes share it. Until then
calls go through the target's region, whose members are connected to their own sites. A pair of
nodes that proves busy gets a link of its own, as does one whose region is unreachable. In a small
fleet every node has its own link to each site.
"""

from collections import Counter
from collections.abc import Container
from typing import Annotated

import msgspec

from skerry.net.channel import Method
from skerry.net.dialer import Dialer
from skerry.net.group_call import SLOW_CONNECT_S
from skerry.net.site_links import SiteLinks
from skerry.net.topology import Group, Identity, Topology, group_of
from skerry.runtime import Runtime
from skerry.runtime.budget import Budget

# Up to this size, links to every site cost a node about 2 MB (see journal/forwarding.md).
SMALL_FLEET_SITES = 64
BUSY_CALLS = 4
BUSY_WITHIN_S = 5.0
# Without a bound, a cut node dials every site that it is asked about, and a slow hub's callers all
# go around it. The handshakes then slow more hubs (see journal/full-peak.md).
DIALS_PER_S = 0.5
MAX_DIAL_BURST = 6
# Links 300 sites in under three minutes, for half a percent of a core a site meanwhile.
BACKGROUND_DIALS_PER_S = 0.3
# About 10 MB. Three nodes then cover 1,200 sites.
MAX_SITE_LINKS = 400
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


RELAY: Method[Relayed, msgspec.Raw] = Method("relay", Relayed, msgspec.Raw, may_shed=True)
PASS_ON: Method[Relayed, msgspec.Raw] = Method("pass_on", Relayed, msgspec.Raw)
DELIVER: Method[Delivered, msgspec.Raw] = Method("deliver", Delivered, msgspec.Raw)


class Detours:
    def __init__(self, runtime: Runtime, name: str, topology: Topology, dialer: Dialer) -> None:
        self._clock, self._strain = runtime.clock, runtime.strain
        self._site, self._topology, self._dialer = group_of(name), topology, dialer
        self.links = SiteLinks(name, topology, dialer)
        self._recent_calls: Counter[str] = Counter()
        self._counting_until = 0.0
        self._urgent_dials = Budget(self._clock, DIALS_PER_S, MAX_DIAL_BURST)
        self._background_dials = Budget(self._clock, BACKGROUND_DIALS_PER_S, MAX_DIAL_BURST)
        self._hubs: dict[str, list[str]] = {}
        topology.watch(lambda _: self._hubs.clear())

    def hub_for(self, member: str, avoid: Container[str]) -> str | None:
        """The neighbour or region member to send this call through, or None to dial its target.

        `avoid` names those that the call's earlier attempts may be stuck in.
        """
        site = self._topology.find(group_of(member))
        if site is None or site.kind != "site" or site.name == self._site:
            return None
        is_small_fleet = len(self._topology.sites()) <= SMALL_FLEET_SITES
        holder = self.links.holder_of(member, avoid)
        hubs = self._hubs_of(site.region)
        hubs = [name for name in hubs if name not in avoid] or hubs
        # Everything looks slow to a node that is short of CPU, and handshakes would not help it.
        if self._strain.late_s and (hop := holder or self._first_open(hubs)):
            return hop
        if (self._is_busy(member) and self._may_dial(member)) or (
            is_small_fleet and not self._has_link_to(site)
        ):
            self._dialer.dial(member)
        if holder:
            return holder
        if hub := next((name for name in hubs if self._is_answering(name)), None):
            if self._needs_link_to(site) and self._background_dials.take():
                self._dialer.dial(member)
            return hub
        # With no connection to a hub, the first call is no quicker through one.
        hopeful = next(filter(self._may_connect_soon, hubs), None)
        if hopeful:
            self._dialer.dial(hopeful)
        if is_small_fleet or not hubs or self._may_dial(member):
            return None
        return self._first_open(hubs) or hopeful or min(hubs, key=self._dialer.is_down)

    def _may_connect_soon(self, hub: str) -> bool:
        """A hedge must not wait for the connection that its first attempt is stuck behind."""
        is_stuck = self._dialer.is_slow_to_connect(hub, SLOW_CONNECT_S - EARLY_DOUBT_S)
        return hub not in self._dialer.open and not is_stuck

    def _first_open(self, hubs: list[str]) -> str | None:
        found = [name for name in hubs if name in self._dialer.open]
        return next(filter(self._is_answering, found), found[0]) if found else None

    def _is_busy(self, member: str) -> bool:
        if (now := self._clock.monotonic()) > self._counting_until:
            self._recent_calls.clear()
            self._counting_until = now + BUSY_WITHIN_S
        self._recent_calls[member] += 1
        return self._recent_calls[member] >= BUSY_CALLS

    def _may_dial(self, member: str) -> bool:
        return self._dialer.is_dialling(member) or self._urgent_dials.take()

    def _has_link_to(self, site: Group) -> bool:
        """Or will have in a moment."""
        dialer = self._dialer
        return any(
            m.name in dialer.open or (dialer.is_dialling(m.name) and not dialer.is_down(m.name))
            for m in site.members
        )

    def _needs_link_to(self, site: Group) -> bool:
        """A node that is short of time makes do with the hubs."""
        return not (
            self._strain.was_late_lately
            or len(self.links) >= MAX_SITE_LINKS
            or self._has_link_to(site)
            or any(self.links.holder_of(member.name) for member in site.members)
        )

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
