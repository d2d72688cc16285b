"""A network namespace for each router, which routes and translates for this host's guests only.

One with no outlet translates to a stand-in address, and has a link to a further namespace, which
translates again to the outlet that its host keeps for them (journal/design/shared-outlet.md).
"""

import json
import logging
import secrets
from collections.abc import Iterator, Set
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from ipaddress import IPv4Address, IPv4Interface
from pathlib import Path
from socket import AF_INET
from typing import Any

from msgspec.structs import replace
from pyroute2 import IPRoute, NetlinkError, NFCTSocket

from skerry.agent.guard import links
from skerry.agent.guard.announcements import announce
from skerry.agent.guard.names import LEG_PREFIX, OUTSIDE_PREFIX, leg_of, outside_of
from skerry.agent.guard.namespaces import Namespace
from skerry.models.filters import GATEWAY_MAC, SHARED_DOMAIN, Leg, Nic, Outside, Router

_SETTINGS = {
    "ipv4/ip_forward": 1,
    # Each link answers only for its own addresses, and takes only sources that lie behind it.
    "ipv4/conf/all/arp_ignore": 1,
    "ipv4/conf/all/arp_announce": 2,
    "ipv4/conf/all/rp_filter": 0,
    "ipv4/conf/default/rp_filter": 1,
    "ipv4/conf/all/src_valid_mark": 1,
    "ipv4/conf/all/send_redirects": 0,
    "ipv4/conf/default/send_redirects": 0,
    "ipv6/conf/default/disable_ipv6": 1,
}
# The kernel's last table. It has all that lies outside, so a subnet of the tenant's always wins.
_OUTER_TABLE = 253
# Of every IP packet that arrives, and so of no ARP.
_IP_MARK = 1
# Of a packet that leaves by the shared outlet, the table that sends it there, and that link.
_SHARED_MARK, _SHARED_TABLE, _TO_SHARED = 2, 252, f"{OUTSIDE_PREFIX}shared"
# A router's stand-in is this plus its domain. It is never seen outside the two namespaces.
_STAND_INS = IPv4Address("248.0.0.0")
# A connection's mark names the outside addresses that it comes in by and leaves from, in a half
# each. A site's network is at most a /16, so half of an address tells it from the others.
_IN, _OUT = 0xFFFF0000, 0x0000FFFF

log = logging.getLogger(__name__)


@dataclass
class _Copy:
    namespace: Namespace
    # Each one's MAC address by its name.
    links: dict[str, str] = field(default_factory=dict)
    # What each has been set up with.
    settings: dict[str, Leg | Outside] = field(default_factory=dict)
    # None while that is not known.
    rules: str | None = ""
    # Those that its connections may have been translated by. See `_bindings`.
    bindings: set[tuple[str, str | None]] = field(default_factory=set)
    # The one that its link to the shared outlet leads to.
    shared: Namespace | None = None


class Routers:
    def __init__(self) -> None:
        self._copies: dict[int, _Copy] = {}

    @contextmanager
    def keeping(self, routers: dict[int, Router], found: Set[str]) -> Iterator[set[str]]:
        """Let go of all else. It gives the links that are yet to be made, whose names must be free.

        A namespace is closed only afterwards, or its links would vanish while they are deleted.
        """
        with ExitStack() as afterwards:
            for domain in self._copies.keys() - routers.keys():
                afterwards.callback(self._copies.pop(domain).namespace.close)
            unmade = set[str]()
            for domain, router in routers.items():
                wanted = _links_of(domain, router)
                if copy := self._copies.get(domain):
                    copy.links = {
                        n: m for n, m in wanted.items() & copy.links.items() if n in found
                    }
                    copy.settings = {n: s for n, s in copy.settings.items() if n in copy.links}
                unmade |= wanted.keys() - (copy.links if copy else ())
            yield unmade

    def load_rules(self, routers: dict[int, Router]) -> Iterator[None]:
        for domain, router in routers.items():
            copy, router = self._copy_of(domain), _with_stand_in(domain, router)
            if copy.rules != (rules := _rules(router)):
                copy.rules, bindings = None, _bindings(router.outside)
                copy.bindings |= bindings
                with copy.namespace.entered():
                    links.run("nft", "-f", "-", lines=["flush ruleset", rules])
                    _forget_connections({address for address, _ in copy.bindings - bindings})
                copy.rules, copy.bindings = rules, bindings
                yield

    def make_links(self, routers: dict[int, Router]) -> Iterator[None]:
        """`links.connect` then plugs them in."""
        for domain, router in routers.items():
            copy = self._copies[domain]
            for name, mac in sorted(_links_of(domain, router).items() - copy.links.items()):
                with IPRoute() as kernel:
                    peer = {"ifname": name, "address": mac, "net_ns_fd": copy.namespace.descriptor}
                    kernel.link("add", ifname=name, address=links.LAST_MAC, kind="veth", peer=peer)
                copy.links[name] = mac
                yield

    def set_up(self, routers: dict[int, Router], places: links.Places) -> Iterator[None]:
        for domain, router in routers.items():
            copy, wanted = self._copies[domain], dict[str, Leg | Outside]()
            if router.outside:
                wanted[outside_of(domain)] = router.outside
            wanted |= {leg_of(leg.network): leg for leg in router.legs}
            for name, setting in wanted.items():
                if copy.settings.get(name) != setting:
                    copy.settings.pop(name, None)
                    with copy.namespace.entered(), IPRoute() as kernel:
                        kernel.link("set", ifname=name, mtu=places[name][1], state="up")
                        if isinstance(setting, Leg):
                            _set_up_leg(kernel, name, setting)
                        else:
                            _free_gateway(kernel, copy, setting.gateway)
                            _set_up_outside(kernel, name, router, setting)
                    copy.settings[name] = setting
                    yield
            shared = self._copy_of(SHARED_DOMAIN).namespace if router.shares_outlet else None
            if copy.shared is not shared:
                copy.shared = None
                _link_to_shared(copy.namespace, str(_STAND_INS + domain), shared)
                copy.shared = shared
                yield

    def _copy_of(self, domain: int) -> _Copy:
        if domain not in self._copies:
            self._copies[domain] = _Copy(_new_namespace(domain))
        return self._copies[domain]


def _with_stand_in(domain: int, router: Router) -> Router:
    if not router.shares_outlet:
        return router
    address = str(_STAND_INS + domain)
    outside = router.outside or Outside(f"{address}/32", address, outlet=address)
    return replace(router, outside=replace(outside, outlet=address))


def _link_to_shared(own: Namespace, stand_in: str, shared: Namespace | None) -> None:
    """Its ends have one MAC address, so they need no ARP."""
    with own.entered(), IPRoute() as kernel:
        for index in kernel.link_lookup(ifname=_TO_SHARED):
            kernel.link("del", index=index)
        if shared is None:
            return
        # A closed namespace's links take a moment to go, so this name is never used again.
        far_end = f"{LEG_PREFIX}{secrets.token_hex(6)}"
        peer = {"ifname": far_end, "address": GATEWAY_MAC, "net_ns_fd": shared.descriptor}
        kernel.link("add", ifname=_TO_SHARED, address=GATEWAY_MAC, kind="veth", peer=peer)
        _configure({f"ipv4/conf/{_TO_SHARED}/rp_filter": 0})
        _set_addresses(kernel, _TO_SHARED, {f"{stand_in}/32"})
        route = f"route replace default dev {_TO_SHARED} table {_SHARED_TABLE}"
        links.batch("ip", [f"link set {_TO_SHARED} arp off up", route])
    with shared.entered():
        links.batch(
            "ip", [f"link set {far_end} arp off up", f"route replace {stand_in} dev {far_end}"]
        )


def _links_of(domain: int, router: Router) -> dict[str, str]:
    legs = {leg_of(leg.network): GATEWAY_MAC for leg in router.legs}
    return legs | ({outside_of(domain): router.mac} if router.outside else {})


def _bindings(outside: Outside | None) -> set[tuple[str, str | None]]:
    """Each outside address with the fixed one behind it. The outlet has none."""
    return {(each, outside.floating.get(each)) for each in outside.addresses} if outside else set()


def _mark(address: str, half: int) -> int:
    return int.from_bytes(IPv4Address(address).packed[2:] * 2) & half


def _forget_connections(addresses: set[str]) -> None:
    """The rules drop their packets, but each packet renews its connection and that translation."""
    for address in addresses:
        try:
            with NFCTSocket() as tracker:
                for half in (_IN, _OUT):
                    tracker.flush(_mark(address, half), half)
        except NetlinkError as error:
            # Safe, as the rules still drop them. To fail would stop every launch on this host.
            log.warning("%s keeps its connections; load nf_conntrack_netlink: %s", address, error)


def _configure(settings: dict[str, int]) -> None:
    for name, value in settings.items():
        if (path := Path("/proc/sys/net", name)).exists():
            path.write_text(str(value))


def _new_namespace(domain: int) -> Namespace:
    namespace, outside = Namespace(), outside_of(domain)
    with namespace.entered():
        _configure(_SETTINGS)
        # It answers ARP for its outside addresses even if a subnet of the tenant's has them too.
        for_arp = f"rule add iif {outside} fwmark 0/{_IP_MARK} table {_OUTER_TABLE}"
        # After the main table, which has the same preference.
        shared = f"rule add pref 32766 fwmark {_SHARED_MARK}/{_SHARED_MARK} table {_SHARED_TABLE}"
        links.batch("ip", [for_arp, shared])
    return namespace


def _set_addresses(kernel: Any, name: str, wanted: set[str]) -> None:
    (index,) = kernel.link_lookup(ifname=name)
    held = {f"{a.get('address')}/{a['prefixlen']}" for a in kernel.get_addr(AF_INET, index=index)}
    for verb, addresses in (("del", held - wanted), ("add", wanted - held)):
        for each in map(IPv4Interface, sorted(addresses)):
            kernel.addr(verb, index=index, address=str(each.ip), prefixlen=each.network.prefixlen)


def _set_up_leg(kernel: Any, name: str, leg: Leg) -> None:
    _set_addresses(kernel, name, set(leg.addresses))
    # No guest's ARP can then take a port's own address. It asks only for others, such as pairs.
    links.set_neighbours(name, leg.neighbours)


def _free_gateway(kernel: Any, copy: _Copy, gateway: str) -> None:
    """The kernel adds no route by way of its own address, so a leg with it is set up afterwards."""
    for held in kernel.get_addr(AF_INET, address=gateway):
        copy.settings.pop(name := held.get("label"), None)
        _set_addresses(kernel, name, set())


def _set_up_outside(kernel: Any, name: str, router: Router, outside: Outside) -> None:
    # The site's gateway may ask from an address of the tenant's. `_rules` checks packets' sources.
    _configure({f"ipv4/conf/{name}/rp_filter": 0, f"ipv4/conf/{name}/accept_local": 1})
    _set_addresses(kernel, name, {f"{each}/32" for each in outside.addresses})
    routes = {each: f"local {each}" for each in outside.addresses}
    routes[outside.network] = outside.network
    if outside.gateway not in _broadcasts(router):
        routes["default"] = f"default via {outside.gateway} onlink"
    link, table = f"dev {name}", f"table {_OUTER_TABLE}"
    changes = [f"route replace {route} {link} {table}" for route in routes.values()]
    links.batch("ip", [*changes, f"route flush table local {link}"])
    held = json.loads(links.run("ip", "-json", "route", "show", *table.split()))
    spare = (each for each in held if each["dst"] not in routes)
    links.batch("ip", [f"route del {each.get('type', '')} {each['dst']} {table}" for each in spare])
    for address in outside.addresses:
        announce(name, Nic(address, router.mac))


def _broadcasts(router: Router) -> set[str]:
    subnets = (IPv4Interface(each).network for leg in router.legs for each in leg.addresses)
    return {str(subnet.broadcast_address) for subnet in subnets}


def _rules(router: Router) -> str:
    """A connection is dropped once its floating address has left its port.

    Guests trust the addresses of their router's subnets. So it exchanges nothing with a stranger
    that has one of those, nor does it translate a guest to one on the way to another guest.
    A guest that happens to have the outlet's own address is not translated, and still gets replies.
    """
    if (outside := router.outside) is None:
        return ""

    def elements(form: str) -> str:
        listed = ", ".join(form.format(*pair) for pair in outside.floating.items())
        return f"elements = {{ {listed} }};" if listed else ""

    def marking(address: str, half: int) -> str:
        return f"ct mark set ct mark | {_mark(address, half)}"

    pairs = outside.floating.items()
    marks_in = "\n".join(f"ip daddr {outer} {marking(outer, _IN)}" for outer, _ in pairs)
    ways_out = "\n".join(
        f"ip saddr {inner} {marking(outer, _OUT)} snat to {outer}" for outer, inner in pairs
    )
    out, outlet = f'"{OUTSIDE_PREFIX}*"', outside.outlet or "0.0.0.0"
    inside = f"elements = {{ {', '.join(router.subnets)} }};" * bool(router.legs)
    unbound = f"ip saddr != {{ {', '.join(outside.floating.values())} }}" * bool(pairs)
    to_shared = f'iifname "{LEG_PREFIX}*" {unbound} meta mark set {_IP_MARK | _SHARED_MARK}'
    # In the shared outlet's namespace, those lead to different projects' routers.
    between_legs = f'iifname "{LEG_PREFIX}*" oifname != {out} drop'
    return f"""table ip router {{
        map inward {{ type ipv4_addr : ipv4_addr; {elements("{0} : {1}")} }}
        set bound {{ type ipv4_addr . ipv4_addr; {elements("{0} . {1}")} }}
        set inside {{ type ipv4_addr; flags interval; {inside} }}
        chain entering {{
            type filter hook prerouting priority raw
            iifname {out} ip saddr @inside drop
            iifname {out} ip saddr {{ {", ".join(outside.addresses)} }} drop
            meta mark set {_IP_MARK}
            {to_shared * router.shares_outlet}
        }}
        chain translated {{
            type filter hook postrouting priority srcnat + 1
            oifname {out} ip daddr @inside drop
            iifname "{LEG_PREFIX}*" oifname != {out} ct direction original ct status snat \\
                ip saddr @inside drop
        }}
        chain arriving {{
            type nat hook prerouting priority dstnat
            iifname != {out} ip daddr @inside accept
            {marks_in}
            dnat to ip daddr map @inward
        }}
        chain leaving {{
            type nat hook postrouting priority srcnat
            oifname {out} goto as_from_outside
            iifname "{LEG_PREFIX}*" ct status dnat goto as_from_outside
        }}
        chain as_from_outside {{
            {ways_out}
            {f"{marking(outlet, _OUT)} snat to {outlet}" if outside.outlet else "drop"}
        }}
        chain passing {{
            type filter hook forward priority 0
            {between_legs * (not router.legs)}
            iifname {out} ct state invalid,untracked drop
            iifname {out} ct status & (dnat | snat) == 0 ct reply ip daddr != {outlet} drop
            ct status dnat ct original ip daddr . ct reply ip saddr != @bound drop
            ct status snat ct reply ip daddr != {outlet} \\
                ct reply ip daddr . ct original ip saddr != @bound drop
        }}
        chain own {{
            type filter hook input priority 0
            iifname {out} drop
        }}
    }}"""
