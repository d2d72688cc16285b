"""From a security group's rule in Neutron's terms to the rule that hosts enforce."""

from functools import lru_cache
from ipaddress import ip_network

from skerry.models.filters import ICMP, WITH_PORTS, Rule
from skerry.models.plans import GroupRule
from skerry.runtime.errors import Invalid

_ICMP_V6 = 58
_OF_IPV6 = {
    **{"ipv6-encap": 41, "ipv6-route": 43, "ipv6-frag": 44, "ipv6-nonxt": 59, "ipv6-opts": 60},
    **{"icmpv6": _ICMP_V6, "ipv6-icmp": _ICMP_V6},
}
PROTOCOLS = _OF_IPV6 | {
    **{"icmp": ICMP, "igmp": 2, "ipip": 4, "tcp": 6, "egp": 8, "udp": 17, "dccp": 33, "rsvp": 46},
    **{"gre": 47, "esp": 50, "ah": 51, "ospf": 89, "vrrp": 112, "pgm": 113, "sctp": 132},
    "udplite": 136,
}


def check(rule: GroupRule) -> None:
    protocol, first, last = number_of(rule.protocol), rule.first_port, rule.last_port
    if rule.ethertype == "IPv4" and protocol_named(rule.protocol) in _OF_IPV6:
        raise Invalid(f"The protocol {rule.protocol} needs the ethertype IPv6.")
    if any(port is not None and not 0 <= port <= 65_535 for port in (first, last)):
        raise Invalid("Invalid value for port: it must be from 0 to 65535.")
    if protocol in (ICMP, _ICMP_V6):
        if max(first or 0, last or 0) > 255:
            part = "type (port_range_min)" if (first or 0) > 255 else "code (port_range_max)"
            raise Invalid(f"Invalid value for ICMP {part}: it must be from 0 to 255.")
        if first is None and last is not None:
            raise Invalid("An ICMP code is given, but the ICMP type (port-range-min) is missing.")
    elif (first, last) != (None, None):
        if protocol not in WITH_PORTS:
            raise Invalid("A range of ports needs the protocol tcp, udp, sctp, dccp or udplite.")
        if not (first and last and first <= last):
            raise Invalid(
                "Both ports are needed, from 1, and port_range_min must be <= port_range_max."
            )
    if rule.prefix is not None:
        if rule.remote_group_id is not None:
            raise Invalid("Give remote_ip_prefix or remote_group_id, but not both.")
        try:
            version = ip_network(rule.prefix, strict=False).version
        except ValueError:
            raise Invalid(f"{rule.prefix!r} is not a network, such as 192.0.2.0/24.") from None
        if rule.ethertype != f"IPv{version}":
            raise Invalid(f"Conflicting value ethertype {rule.ethertype} for CIDR {rule.prefix}.")


@lru_cache(maxsize=4096)
def meaning_of(rule: GroupRule) -> tuple[object, ...]:
    """Equal for two spellings of one rule."""
    ends = rule.group_id, rule.direction, rule.ethertype, _network_of(rule), rule.remote_group_id
    return *ends, number_of(rule.protocol), rule.first_port, rule.last_port


def enforced(rule: GroupRule) -> Rule | None:
    """None for a rule about IPv6, which matches nothing, as no port has such an address."""
    if rule.ethertype != "IPv4":
        return None
    protocol, first, last = number_of(rule.protocol), rule.first_port, rule.last_port
    return Rule(
        rule.direction,
        protocol,
        ports=(first, last) if first and last and protocol in WITH_PORTS else None,
        prefix=_network_of(rule),
        remote_group=rule.remote_group_id,
        icmp=(first, last) if protocol == ICMP and first is not None else None,
    )


def _network_of(rule: GroupRule) -> str | None:
    network = ip_network(rule.prefix, strict=False) if rule.prefix else None
    return str(network) if network and network.prefixlen else None


def protocol_named(sent: str | int | None) -> str | None:
    """In its usual spelling. None is every protocol."""
    name = "" if sent is None else str(sent).lower()
    return None if name in ("", "any") else name


def number_of(sent: str | None) -> int | None:
    """As in Neutron's firewalls, 0 stands for every protocol."""
    if (protocol := protocol_named(sent)) is None or protocol in PROTOCOLS:
        return PROTOCOLS.get(protocol or "")
    if not (protocol.isascii() and protocol.isdigit() and int(protocol) <= 255):
        raise Invalid(
            f"Security group rule protocol {protocol!r} is not supported. Give a number up to 255, "
            f"or one of {', '.join(sorted(PROTOCOLS))}."
        )
    return int(protocol) or None
