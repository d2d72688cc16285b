"""A network namespace for each router, which routes and translates for this host's guests only."""

from contextlib import closing
from dataclasses import dataclass
from ipaddress import IPv4Interface
from pathlib import Path
from socket import AF_INET
from typing import Any

from pyroute2 import IPRoute

from skerry.agent.guard import links
from skerry.agent.guard.announcements import announce
from skerry.agent.guard.names import LEG_PREFIX, OUTSIDE_PREFIX, leg_of, outside_of
from skerry.agent.guard.namespaces import Namespace
from skerry.models.filters import GATEWAY_MAC, Nic, Outside, Router

_SETTINGS = {
    "ipv4/ip_forward": 1,
    # Each link answers only for its own addresses, and takes only sources that lie behind it.
    "ipv4/conf/all/arp_ignore": 1,
    "ipv4/conf/all/arp_announce": 2,
    "ipv4/conf/all/rp_filter": 1,
    "ipv4/conf/default/rp_filter": 1,
    "ipv4/conf/all/send_redirects": 0,
    "ipv4/conf/default/send_redirects": 0,
    "ipv6/conf/default/disable_ipv6": 1,
}


@dataclass
class _Copy:
    namespace: Namespace
    # Each one's MAC address by its name.
    links: dict[str, str]
    # None until it has been set up, or while that has failed.
    router: Router | None = None


class Routers:
    def __init__(self) -> None:
        self._copies: dict[int, _Copy] = {}

    def make_links(self, routers: dict[int, Router], found: set[str]) -> None:
        """`links.connect` then plugs in the new ones, and deletes those that are left over."""
        for domain in self._copies.keys() - routers.keys():
            # The kernel would take its links away only a moment later, under `links.connect`.
            with IPRoute() as kernel, closing((gone := self._copies.pop(domain)).namespace):
                for name in gone.links.keys() & found:
                    kernel.link("del", ifname=name)
        for domain, router in routers.items():
            copy = self._copies[domain] = self._copies.get(domain) or _Copy(_new_namespace(), {})
            wanted = {leg_of(leg.network): GATEWAY_MAC for leg in router.legs}
            wanted |= {outside_of(domain): router.mac} if router.outside else {}
            copy.links = {n: mac for n, mac in copy.links.items() if n in found and n in wanted}
            for name, mac in sorted(wanted.items() - copy.links.items()):
                with IPRoute() as kernel:
                    # Another router may have had it, or a guard that has died.
                    for index in kernel.link_lookup(ifname=name):
                        kernel.link("del", index=index)
                    peer = {"ifname": name, "address": mac, "net_ns_fd": copy.namespace.descriptor}
                    kernel.link("add", ifname=name, address=links.LAST_MAC, kind="veth", peer=peer)
                copy.links[name], copy.router = mac, None

    def set_up(self, routers: dict[int, Router], mtus: dict[str, int]) -> None:
        for domain, router in routers.items():
            if (copy := self._copies[domain]).router != router:
                before, copy.router = copy.router, None
                with copy.namespace.entered(), IPRoute() as kernel:
                    _set_up(kernel, domain, before, router, mtus)
                copy.router = router


def _new_namespace() -> Namespace:
    namespace = Namespace()
    with namespace.entered():
        for name, value in _SETTINGS.items():
            if (path := Path("/proc/sys/net", name)).exists():
                path.write_text(str(value))
    return namespace


def _set_up(
    kernel: Any, domain: int, before: Router | None, router: Router, mtus: dict[str, int]
) -> None:
    def with_addresses(name: str, wanted: set[str]) -> int:
        (index,) = kernel.link_lookup(ifname=name)
        kernel.link("set", index=index, mtu=mtus[name], state="up")
        held = {
            f"{a.get('address')}/{a['prefixlen']}" for a in kernel.get_addr(AF_INET, index=index)
        }
        for verb, addresses in (("del", held - wanted), ("add", wanted - held)):
            for each in map(IPv4Interface, sorted(addresses)):
                kernel.addr(
                    verb, index=index, address=str(each.ip), prefixlen=each.network.prefixlen
                )
        return int(index)

    outside = router.outside
    if is_outside_new := before is None or before.outside != outside:
        links.run("nft", "-f", "-", lines=["flush ruleset", _rules(outside) if outside else ""])
    for leg in (leg for leg in router.legs if before is None or leg not in before.legs):
        index = with_addresses(leg_of(leg.network), set(leg.addresses))
        # It cannot ask for another host's guest, whose reply would go to that host's own copy.
        links.set_neighbours(leg_of(leg.network), leg.neighbours)
    if outside:
        index = with_addresses(outside_of(domain), {f"{each}/32" for each in outside.addresses})
        # A subnet of the tenant's that overlaps the site's network wins.
        kernel.route("replace", dst=outside.network, oif=index, scope="link", priority=1)
        own = {each.partition("/")[0] for leg in router.legs for each in leg.addresses}
        if outside.gateway not in own.union(_broadcasts(router)):
            way = {"gateway": outside.gateway, "oif": index, "flags": ["onlink"]}
            kernel.route("replace", dst="0.0.0.0/0", **way)
        for address in outside.addresses if is_outside_new else ():
            announce(outside_of(domain), Nic(address, router.mac))


def _broadcasts(router: Router) -> set[str]:
    subnets = (IPv4Interface(each).network for leg in router.legs for each in leg.addresses)
    return {str(subnet.broadcast_address) for subnet in subnets}


def _rules(outside: Outside) -> str:
    """A connection is dropped once its floating address has left its port."""

    def elements(form: str) -> str:
        listed = ", ".join(form.format(*pair) for pair in outside.floating.items())
        return f"elements = {{ {listed} }};" if listed else ""

    out, outlet = f'"{OUTSIDE_PREFIX}*"', outside.outlet or "0.0.0.0"
    return f"""table ip router {{
        map inward {{ type ipv4_addr : ipv4_addr; {elements("{0} : {1}")} }}
        map outward {{ type ipv4_addr : ipv4_addr; {elements("{1} : {0}")} }}
        set bound {{ type ipv4_addr . ipv4_addr; {elements("{0} . {1}")} }}
        chain arriving {{
            type nat hook prerouting priority dstnat
            dnat to ip daddr map @inward
        }}
        chain leaving {{
            type nat hook postrouting priority srcnat
            oifname {out} goto as_from_outside
            iifname "{LEG_PREFIX}*" ct status dnat goto as_from_outside
        }}
        chain as_from_outside {{
            snat to ip saddr map @outward
            {f"snat to {outlet}" if outside.outlet else "drop"}
        }}
        chain passing {{
            type filter hook forward priority 0
            iifname {out} ct state invalid,untracked drop
            iifname {out} ct status & (dnat | snat) == 0 drop
            ct status dnat ct original ip daddr . ct reply ip saddr != @bound drop
            ct status snat ct reply ip daddr != {outlet} \\
                ct reply ip daddr . ct original ip saddr != @bound drop
        }}
        chain own {{
            type filter hook input priority 0
            iifname {out} drop
        }}
    }}"""
