"""Filters as nftables rules.

Bridge hooks know a frame's ports but track no connections, and IP hooks do the reverse. So the
bridge table writes both ports into the frame's mark, and the IP table judges by that. A frame that
is allowed gets the mark PASSED, without which `links.py` lets nothing leave the bridge.

Every packet is matched against the rules, and not only a connection's first. So a connection ends
when the rule that allowed it goes. The tracker knows a connection by addresses, which pass from one
project to another, so each is signed by the guest that began it, and only that guest gets replies.
"""

import hashlib
from collections.abc import Iterable, Iterator
from ipaddress import IPv4Address, IPv4Network

from skerry.agent.guard import names, wants
from skerry.agent.guard.links import PASSED
from skerry.agent.guard.loading import Part, Parts
from skerry.agent.guard.names import INNER_END, OUTER_END
from skerry.agent.guard.protocol import TAP_PREFIX, tap_of
from skerry.models.filters import (
    ANYWHERE,
    GATEWAY_MAC,
    MAC_PREFIXES,
    Direction,
    Filters,
    Port,
    Rule,
    SecurityGroup,
    collapsed,
)

# A mark holds the sender's slot, and above it the receiver's.
SLOT_BITS = 12
SLOT_MASK = (1 << SLOT_BITS) - 1
# Of every end that has no rules here: another host, a router, or a port with no port security.
UPLINK_SLOT = 1
MAX_PORTS = SLOT_MASK - UPLINK_SLOT
# Two further bits say that a packet's source, or its destination, lies beyond a router's gateway.
_BEYOND = {"saddr": 1 << 2 * SLOT_BITS, "daddr": 2 << 2 * SLOT_BITS}
# Keeps guests' connections apart from the host's own. Each tenant network has a later one.
ZONE = 0x534B
_WAYS: tuple[Direction, ...] = ("ingress", "egress")
_ARP = "ether type arp arp htype 1 arp ptype ip arp hlen 6 arp plen 4"
_ANSWER, _EVERYONE = "arp operation reply", "ff:ff:ff:ff:ff:ff"
_END_AND_VNI = "ip saddr . @th,96,24"
_ADDRESS_AND_BLOCK = "ip daddr . @ll,0,32"

_TUNNELS, _LEGS, _OUTSIDES, _WIREGUARD = (
    f'"{prefix}*"'
    for prefix in (
        names.TUNNEL_PREFIX,
        names.LEG_PREFIX,
        names.OUTSIDE_PREFIX,
        names.WIREGUARD_PREFIX,
    )
)

# Each with its tap's name, which ends in a hash of its key.
_Slots = dict[int, tuple[str, Port]]
# By group: the tests of which a member passes one. Each has gaps for an entry of `_BEYOND`.
_Remotes = dict[str, list[str]]


def zones_for(filters: Filters, old: dict[int, int]) -> dict[int, int]:
    """Each tenant network's. It keeps the one that it has, and so its connections."""
    zones = {vni: zone for vni, zone in old.items() if vni in filters.networks}
    choices = range(ZONE + 1, 1 << 16)
    for vni in sorted(filters.networks.keys() - zones.keys()):
        in_turn = (choices[(vni + step) % len(choices)] for step in range(len(choices)))
        zones[vni] = next(zone for zone in in_turn if zone not in zones.values())
    return zones


def ruleset(filters: Filters, zones: dict[int, int]) -> Parts:
    open_ports = [(tap_of(key), port) for key, port in sorted(filters.ports.items()) if port.groups]
    slots = dict(enumerate(open_ports, UPLINK_SLOT + 1))
    # A group keeps its number, so that its chains stay as they are when others come and go.
    numbers = {
        name: int.from_bytes(hashlib.sha256(name.encode()).digest()[:16])
        for name in sorted(filters.groups)
    }
    tables = {
        "bridge": _bridge_table(slots, filters, numbers),
        "ip": _ip_table(slots, filters, numbers, zones),
    }
    return {Part.of(family, text): text for family, body in tables.items() for text in body}


def _bridge_table(slots: _Slots, filters: Filters, numbers: dict[str, int]) -> Iterator[str]:
    for name, number in numbers.items():
        macs = {nic.address: nic.mac for nic in filters.groups[name].members}
        elements = _elements(f"{address} : {mac}" for address, mac in macs.items())
        yield f"map macs_{number} {{ type ipv4_addr : ether_addr; {elements} }}"
    to_no_guest = " ".join(_by_prefix("daddr", "!=", prefix) for prefix in MAC_PREFIXES)
    for slot, (_, port) in slots.items():
        address, mac = IPv4Address(port.nic.address), port.nic.mac
        yield _chain(
            f"from_{slot}",
            f"ether saddr != {mac} drop",
            f"meta mark set {slot}",
            # A guest whose mask is from before its network grew sends to the gateway, whose MAC
            # address would hide from another member who the sender is.
            *(
                f"ether type ip {to_no_guest} ether daddr set ip daddr map @macs_{numbers[name]}"
                for name in port.groups
                if name in numbers and filters.groups[name].members and port.network is None
            ),
            f"ether type ip ip saddr {address} accept",
            "ether type ip ip saddr 0.0.0.0 udp sport 68 udp dport 67 accept",
            f"{_ARP} arp saddr ether {mac} arp saddr ip {address} accept",
            *_from_pairs(port),
            "drop",
        )
        # The bridge floods a frame for an address that it has not learned.
        yield _chain(
            f"to_{slot}",
            f"ether daddr != {mac} ether daddr & 01:00:00:00:00:00 == 00:00:00:00:00:00 drop",
            f"meta mark set meta mark & {SLOT_MASK} | {slot << SLOT_BITS} goto by_type",
        )
    yield _chain(
        "by_type",
        f"meta mark {UPLINK_SLOT | UPLINK_SLOT << SLOT_BITS} meta mark set {PASSED} accept",
        "ether type ip accept",
        f"ether type arp meta mark set {PASSED} accept",
        "drop",
    )
    outsides, routed = {}, list[str]()
    for domain, router in filters.routers.items():
        ways = names.tunnel_of, names.far_tunnel_of
        tunnels = ", ".join(f'"{way(leg.network)}"' for leg in router.legs for way in ways)
        # Or another host's bridge would learn that its own copy of the router is here.
        routed += (
            f"oifname {{ {tunnels} }} {kind} ether saddr set {router.mac}"
            for kind in ("ether type ip", "arp operation request")
            if tunnels
        )
        if router.outside:
            outsides[f'"{names.outside_of(domain)}"'] = f"from_router_{domain}"
            sources = ", ".join(router.outside.addresses)
            yield _chain(
                f"from_router_{domain}",
                f"ether type ip ip saddr {{ {sources} }} accept",
                f"{_ARP} arp saddr ip {{ {sources} }} accept",
                "drop",
            )
    yield _chain("routed", *routed, f"ether saddr {GATEWAY_MAC} drop")
    opened = ", ".join(f'"{tap_of(key)}"' for key, port in filters.ports.items() if port.is_open)
    uplinks = f'{{ "{INNER_END}", {opened} }}', _TUNNELS, _LEGS
    shared = {port.nic.address: port.nic.mac for port in filters.ports.values() if not port.network}
    outer = (a for each in filters.routers.values() if each.outside for a in each.outside.addresses)
    yield f"set here {{ type ipv4_addr; {_elements(sorted({*shared, *outer}))} }}"
    blocks = (f"{address} . 0x{mac[:11].replace(':', '')}" for address, mac in shared.items())
    yield f"set blocks {{ typeof {_ADDRESS_AND_BLOCK}; {_elements(blocks)} }}"
    to_a_guest = _by_prefix("daddr", "==", MAC_PREFIXES[1])
    yield from wants.bridge_parts(filters)
    # Before the bridge learns from the frame.
    yield _base_chain(
        "sender",
        "prerouting priority -300",
        # The tracker sees no MAC address, so it would take this for a packet of another project's.
        f"{to_a_guest} ether type ip ip daddr @here {_ADDRESS_AND_BLOCK} != @blocks drop",
        # Any host's copy of the router may have asked, as for an address pair, so all are told.
        f'iifname "{TAP_PREFIX}*" ether daddr {GATEWAY_MAC} {_ANSWER} ether daddr set {_EVERYONE}',
        *(f"iifname {name} meta mark set {UPLINK_SLOT} accept" for name in uplinks),
        _switch(
            "iifname", {f'"{tap}"': f"from_{slot}" for slot, (tap, _) in slots.items()} | outsides
        ),
        f'iifname "{TAP_PREFIX}*" drop',
        f"iifname {_OUTSIDES} drop",
    )
    to_uplink = f"meta mark set meta mark & {SLOT_MASK} | {UPLINK_SLOT << SLOT_BITS} goto by_type"
    yield _base_chain(
        "receiver",
        "forward priority -200",
        # A guest is served only by its own host's copy of its router.
        f"iifname {_TUNNELS} oifname {_LEGS} ether type != arp drop",
        # The kernel takes no broadcast for proof that a neighbour is still there.
        f"oifname {_LEGS} {_ANSWER} arp daddr ether {GATEWAY_MAC} ether daddr set {GATEWAY_MAC}",
        # No host carries frames between its site and another for a third.
        f"iifname {_TUNNELS} oifname {_TUNNELS} drop",
        f"iifname {_LEGS} oifname {_TUNNELS} jump routed",
        *(f"oifname {name} {to_uplink}" for name in uplinks),
        _switch("oifname", {f'"{tap}"': f"to_{slot}" for slot, (tap, _) in slots.items()}),
        f'oifname "{TAP_PREFIX}*" drop',
        f"oifname {_OUTSIDES} meta mark set {PASSED}",
    )
    # Other hosts' guests are known by their MAC addresses, which their own hosts have checked.
    yield _base_chain(
        "host",
        "input priority -200",
        f'iifname "{TAP_PREFIX}*" drop',
        f'iifname {{ "{INNER_END}", "{OUTER_END}" }} drop',
        *(f"iifname {name} drop" for name in (_TUNNELS, _LEGS, _OUTSIDES)),
        *(_by_prefix("saddr", "==", prefix) + " drop" for prefix in MAC_PREFIXES),
    )


def _from_pairs(port: Port) -> Iterator[str]:
    """Other projects' rules may trust an address, so on a shared network they never see these."""
    pairs, mac = f"{{ {', '.join(port.pairs)} }}", port.nic.mac
    if port.pairs and port.network is None:
        yield f"{_by_prefix('daddr', '==', mac[:11])} ether type ip ip saddr {pairs} accept"
    elif port.pairs:
        yield f"ether type ip ip saddr {pairs} accept"
        yield f"{_ARP} arp saddr ether {mac} arp saddr ip {pairs} accept"


def _by_prefix(end: str, test: str, prefix: str) -> str:
    octets = prefix.split(":")
    rest = ["00"] * (6 - len(octets))
    return f"ether {end} & {':'.join(['ff'] * len(octets) + rest)} {test} {':'.join(octets + rest)}"


def _ip_table(
    slots: _Slots, filters: Filters, numbers: dict[str, int], zones: dict[int, int]
) -> Iterator[str]:
    remotes = {name: _tests_of(filters.groups[name], number) for name, number in numbers.items()}
    for name, number in numbers.items():
        group = filters.groups[name]
        elements = _elements(f"{nic.address} . {nic.mac}" for nic in group.members)
        yield f"set members_{number} {{ type ipv4_addr . ether_addr; {elements} }}"
        elements = _elements(_senders(group))
        yield f"set senders_{number} {{ type devgroup . ipv4_addr; flags interval; {elements} }}"
        # The kernel takes seconds to replace a set of intervals that has thousands.
        elements = _elements(f"{at} . {p[:-3]}" for at, p in group.far_senders if p.endswith("/32"))
        yield f"set far_{number} {{ type devgroup . ipv4_addr; {elements} }}"
        for way in _WAYS:
            yield _chain(f"{way}_{number}", *_allowing(group.rules, way, remotes))
        inward = (rule for rule in group.rules if rule.direction == "ingress")
        matches = (match for rule in inward for match in _matches(rule, "ingress", remotes))
        yield _chain(f"unasked_{number}", *(f"{match} goto pass" for match in matches))
    for slot, (tap, port) in slots.items():
        signature = int(tap[-8:], 16) | 1
        firsts = {
            "egress": f"ct direction original ct state != related ct mark set {signature}",
            "ingress": f"ct direction reply ct mark != {signature} goto unasked_of_{slot}",
            "unasked": "",
        }
        for kind, first in firsts.items():
            jumps = [f"jump {kind}_{numbers[name]}" for name in port.groups if name in numbers]
            yield _chain(f"{kind}_of_{slot}", first, *jumps, "drop")
    yield _chain("pass", f"meta mark set {PASSED} accept")
    receivers = {UPLINK_SLOT: "pass"} | {slot: f"ingress_of_{slot}" for slot in slots}
    by_mark = {str(slot << SLOT_BITS): chain for slot, chain in receivers.items()}
    yield _chain("sent", _switch(f"meta mark & {SLOT_MASK << SLOT_BITS}", by_mark), "drop")
    by_bridge = {f'"{names.bridge_of(vni)}"': zone for vni, zone in ({None: ZONE} | zones).items()}
    cases = ", ".join(f"{bridge} : {zone}" for bridge, zone in by_bridge.items())
    # Before fragments are joined, at -400, or two networks' could make one packet.
    zoning = (
        f"ct zone set iifname map {{ {cases} }}",
        f"iifname {_WIREGUARD} ct zone set {ZONE - 1}",
    )
    yield _base_chain("zone", "prerouting priority -450", *zoning)
    yield from _tunnel_parts(filters)
    routed = (f"{at} . {each}" for at, router in filters.routers.items() for each in router.subnets)
    yield f"set routed {{ type devgroup . ipv4_addr; flags interval; {_elements(routed)} }}"
    yield _base_chain(
        "judge",
        "forward priority 0",
        f"iifname {_WIREGUARD} drop",
        f"iifname != {{ {', '.join(by_bridge)} }} accept",
        f"meta mark {PASSED} accept",
        "ct state invalid,untracked drop",
        *(
            f"{by_router} iifgroup . ip {end} != @routed meta mark set meta mark | {bit}"
            for end, bit in _BEYOND.items()
            for by_router in (f"ether {end} {GATEWAY_MAC}", _by_prefix(end, "==", MAC_PREFIXES[2]))
        ),
        f"meta mark & {SLOT_MASK} == {UPLINK_SLOT} goto sent",
        "udp sport 67 udp dport 68 drop",
        _switch(f"meta mark & {SLOT_MASK}", {str(slot): f"egress_of_{slot}" for slot in slots}),
        "drop",
    )


def _tunnel_parts(filters: Filters) -> Iterator[str]:
    # Nothing signs the packets of a site's own tunnels, so only its hosts may send any.
    peers = _elements(sorted({peer for each in filters.networks.values() for peer in each.peers}))
    yield f"set peers {{ type ipv4_addr; {peers} }}"
    # Another site's host may send only into the networks that its own guests can reach.
    far = sorted(f"{end} . {vni}" for vni, ends in filters.far_ends().items() for end in ends)
    yield f"set far_peers {{ typeof {_END_AND_VNI}; {_elements(far)} }}"
    keyless = {way.end for each in filters.networks.values() for way in each.far if not way.key}
    yield f"set keyless {{ type ipv4_addr; {_elements(sorted(keyless))} }}"
    is_far = f"udp dport {names.FAR_VXLAN_PORT}"
    inward = (
        f"udp dport {names.VXLAN_PORT} ip saddr != @peers drop",
        f"{is_far} iifname != {_WIREGUARD} ip saddr != @keyless drop",
        f"{is_far} {_END_AND_VNI} @far_peers accept",
        f"{is_far} drop",
    )
    is_private = f"{is_far} ip daddr != @keyless"
    has_any = bool(filters.networks)
    yield _base_chain(
        "tunnels", "input priority 0", *inward * has_any, f"iifname {_WIREGUARD} drop"
    )
    # Only after VXLAN has routed it, or that would refuse a packet which the link must split.
    marking = f"{is_private} meta mark set {names.WIREGUARD_GROUP}" * has_any
    yield _chain("private", "type route hook output priority 0;", marking)
    astray = f"meta mark {names.WIREGUARD_GROUP} oifname != {_WIREGUARD} drop" * has_any
    yield _base_chain("astray", "postrouting priority 0", astray)


def _tests_of(group: SecurityGroup, number: int) -> list[str]:
    """A member may have any address as a pair, and a stranger beyond its router may have it too."""
    within = "meta mark & {1} == 0 iifgroup . ip {0}"
    tests = ["ip {0} . ether {0} @members", f"{within} @senders"]
    tests += [f"{within} @far"] * bool(group.far_senders)
    return [f"{test}_{number}" for test in tests]


def _senders(group: SecurityGroup) -> Iterator[str]:
    prefixes: dict[int, list[str]] = {}
    ranges = (each for each in group.far_senders if not each[1].endswith("/32"))
    for domain, prefix in (*group.senders, *ranges):
        prefixes.setdefault(domain, []).append(prefix)
    return (f"{domain} . {each}" for domain in prefixes for each in collapsed(prefixes[domain]))


def _allowing(rules: Iterable[Rule], way: Direction, remotes: _Remotes) -> Iterator[str]:
    """For packets that go that way: those of its own rules, and replies to the other way's."""
    verdict = "goto pass" if way == "ingress" else "goto sent"
    # Such as "fragmentation needed", about a connection that the receiver has sent on.
    for has_sent in ("ct direction reply", "ct status seen-reply"):
        yield f"ct state related meta l4proto icmp {has_sent} {verdict}"
    for rule in rules:
        for match in _matches(rule, way, remotes):
            direction = "original" if rule.direction == way else "reply"
            yield f"ct direction {direction} {match} {verdict}"


def _matches(rule: Rule, way: Direction, remotes: _Remotes) -> list[str]:
    """A packet needs any one of them. There is none if it names a group that is not known."""
    peer, end = "saddr" if way == "ingress" else "daddr", "d" if rule.direction == way else "s"
    match = f"ip {peer} {IPv4Network(rule.prefix or ANYWHERE)}"
    if rule.protocol is not None:
        match += f" meta l4proto {rule.protocol}"
    if rule.ports is not None:
        match += f" th {end}port {{ {_range(*rule.ports)} }}"
    if rule.icmp is not None and rule.direction == way:
        kind, code = rule.icmp
        match += f" icmp type {kind}" + f" icmp code {code}" * (code is not None)
    if rule.remote_group is None:
        return [match]
    tests = remotes.get(rule.remote_group, ())
    return [f"{test.format(peer, _BEYOND[peer])} {match}" for test in tests]


def _elements(items: Iterable[str]) -> str:
    listed = ", ".join(items)
    return f"elements = {{ {listed} }};" if listed else ""


def _range(first: int, last: int) -> str:
    return str(first) if first == last else f"{first}-{last}"


def _switch(key: str, chains: dict[str, str]) -> str:
    cases = ", ".join(f"{value}: goto {chain}" for value, chain in chains.items())
    return f"{key} vmap {{ {cases} }}" if cases else ""


def _chain(name: str, *rules: str) -> str:
    return "\n".join([f"chain {name} {{", *rules, "}"])


def _base_chain(name: str, hook: str, *rules: str) -> str:
    return _chain(name, f"type filter hook {hook};", *rules)
