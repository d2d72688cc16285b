"""What makes a subnet sound, and which of its addresses are given out."""

from functools import lru_cache
from ipaddress import IPv4Address, IPv4Network
from itertools import pairwise

from skerry.models.plans import Subnet
from skerry.runtime.errors import Conflict, Invalid

SHORTEST_PREFIX, LONGEST_PREFIX = 8, 30
_UNUSABLE = tuple(map(IPv4Network, ("0.0.0.0/8", "127.0.0.0/8", "224.0.0.0/3")))


@lru_cache(maxsize=4096)
def parse_address(text: str) -> IPv4Address:
    try:
        return IPv4Address(text)
    except ValueError:
        raise Invalid(f"{text[:50]!r} is not an IPv4 address.") from None


def parse_network(text: str) -> IPv4Network:
    try:
        return IPv4Network(text, strict=False)
    except ValueError:
        raise Invalid(f"{text[:50]!r} is not an IPv4 network, such as 192.0.2.0/24.") from None


@lru_cache(maxsize=4096)
def parse_cidr(text: str) -> IPv4Network:
    network = parse_network(text)
    if not SHORTEST_PREFIX <= network.prefixlen <= LONGEST_PREFIX:
        raise Invalid(f"A subnet is from /{SHORTEST_PREFIX} to /{LONGEST_PREFIX}.")
    if any(map(network.overlaps, _UNUSABLE)):
        raise Invalid(f"{network} has addresses that no NIC can use.")
    return network


def hosts_of(cidr: str) -> range:
    network = parse_cidr(cidr)
    return range(int(network.network_address) + 1, int(network.broadcast_address))


def around(whole: range, gateway: str | None) -> tuple[tuple[str, str], ...]:
    """Pools of all those addresses but the gateway's."""
    gap = whole.stop if gateway is None else int(parse_address(gateway))
    parts = (range(whole.start, gap), range(gap + 1, whole.stop)) if gap in whole else (whole,)
    return tuple((str(IPv4Address(p[0])), str(IPv4Address(p[-1]))) for p in parts if p)


def ranges_of(subnet: Subnet) -> list[range]:
    ends = sorted((int(parse_address(a)), int(parse_address(b))) for a, b in subnet.pools)
    return [range(first, last + 1) for first, last in ends]


def check(subnet: Subnet) -> None:
    whole, pools = hosts_of(subnet.cidr), ranges_of(subnet)
    if subnet.cidr != str(network := parse_cidr(subnet.cidr)):
        raise Invalid(f"Write the subnet as {network}.")
    if not all(pool and pool[0] in whole and pool[-1] in whole for pool in pools):
        raise Invalid(f"An allocation pool must rise, and lie among the hosts of {subnet.cidr}.")
    if any(later.start < earlier.stop for earlier, later in pairwise(pools)):
        raise Conflict("Two allocation pools overlap. Nothing was done.")
    if subnet.gateway is not None:
        if (gateway := int(parse_address(subnet.gateway))) not in whole:
            raise Invalid(f"The gateway {subnet.gateway} is not a host's address in {subnet.cidr}.")
        if any(gateway in pool for pool in pools):
            raise Conflict(f"The gateway {subnet.gateway} is in an allocation pool.")
    for address in (*subnet.name_servers, *(next_hop for _, next_hop in subnet.routes)):
        parse_address(address)
    for destination, _ in subnet.routes:
        if destination != str(network := parse_network(destination)):
            raise Invalid(f"Write the route's destination as {network}.")
    for listed in (subnet.name_servers, subnet.routes):
        if len(set(listed)) < len(listed):
            raise Invalid("A name server or a route is given twice.")
