"""Making a host's links match its filters, in steps between which the guard takes new orders.

A router's hundreds of links take seconds to make. So domains take turns, and none waits for another
to finish. Each step notes what it has done, so work that is begun anew repeats none.
"""

import time
from collections import defaultdict
from collections.abc import Iterator

from pyroute2 import NetlinkError

from skerry.agent.guard import links
from skerry.agent.guard.far_tunnels import FarTunnels
from skerry.agent.guard.links import ToolFailure
from skerry.agent.guard.protocol import Order
from skerry.agent.guard.routers import Routers
from skerry.agent.guard.tunnels import Tunnels
from skerry.agent.guard.wireguard import WireGuard
from skerry.models.filters import Filters, Port

FAILURES = (ToolFailure, OSError, NetlinkError)


class Plumbing:
    def __init__(self, wireguard: WireGuard) -> None:
        self._wireguard = wireguard
        self._tunnels, self._far_tunnels, self._routers = Tunnels(), FarTunnels(), Routers()
        # By domain, in the order of their turns. The site's own network has none.
        self.unfinished: dict[int | None, Iterator[None]] = {}
        # The first since it began.
        self.failure: Exception | None = None

    def begin(self, order: Order, filters: Filters) -> None:
        """Whatever is left over goes at once, as it may carry traffic that is no longer allowed."""
        self.unfinished, self.failure, found = {}, None, links.listed()
        if order.site_bridge not in found:
            raise ToolFailure(f"It has no bridge {order.site_bridge}")
        parts, mtu = _by_domain(filters), found[order.site_bridge]["mtu"]
        places = {domain: links.places(order, mtu, part) for domain, part in parts.items()}
        with self._routers.keeping(filters.routers, found.keys()) as unmade:
            wanted = {name for each in places.values() for name in each} - unmade
            found = links.without_spare(found, wanted)
        self._tunnels.keep(found.keys())
        self._far_tunnels.keep(found.keys())
        try:
            self._wireguard.match(filters.far_keys())
        except FAILURES as failure:
            self.failure = failure

        def steps(part: Filters, own: links.Places) -> Iterator[None]:
            yield from self._routers.load_rules(part.routers)
            yield from self._tunnels.match(part.networks, order.tunnel_address)
            yield from self._far_tunnels.match(part, order.tunnel_address)
            yield from self._routers.make_links(part.routers)
            yield from links.connect(order.site_bridge, own, found)
            yield from self._routers.set_up(part.routers, own)

        self.unfinished = {domain: steps(parts[domain], places[domain]) for domain in parts}

    def work(self, seconds: float) -> None:
        ends_at = time.monotonic() + seconds
        # An agent takes any answer to mean that the taps of its saved guests are there.
        while self.unfinished and (time.monotonic() < ends_at or None in self.unfinished):
            steps = self.unfinished.pop(domain := next(iter(self.unfinished)))
            try:
                next(steps)
                self.unfinished[domain] = steps
            except StopIteration:
                pass
            except FAILURES as failure:
                self.failure = self.failure or failure

    def give_up(self, failure: Exception) -> None:
        self.unfinished, self.failure = {}, failure


def domain_of(filters: Filters, port: Port) -> int | None:
    return filters.networks[port.network].domain if port.network else None


def _by_domain(filters: Filters) -> dict[int | None, Filters]:
    parts = defaultdict[int | None, Filters](Filters, {None: Filters()})
    for vni, segment in filters.networks.items():
        parts[segment.domain].networks[vni] = segment
    for key, port in filters.ports.items():
        parts[domain_of(filters, port)].ports[key] = port
    for domain, router in filters.routers.items():
        parts[domain].routers[domain] = router
    return parts
