"""A site's flat network, and the search for free addresses in it."""

import socket
from collections.abc import Iterator
from functools import lru_cache
from ipaddress import IPv4Address, IPv4Network
from itertools import chain, repeat
from typing import NamedTuple

from skerry.mapper import Reader, Transaction, replace
from skerry.models.hosts import Address, Host, SiteSettings
from skerry.models.ports import SHARED_OUTLET, Outlet
from skerry.net.topology import Group
from skerry.recovery import Resource
from skerry.runtime.errors import Conflict, Invalid

# Drawn at random, so that there is no cursor to write and a freed address is rarely reused soon.
RANDOM_DRAWS = 16
# A full network's blocks are all counted in one transaction, which bounds its size.
BLOCK = 256
SHORTEST_PREFIX = 16
LONGEST_PREFIX = 29
# How many default networks 10.0.0.0/8 and 100.64.0.0/10 hold.
IN_TEN, IN_SHARED_SPACE = 1024, 4096
OWN_NETWORK = Resource(
    "network", "The site was restored, and its network may have changed. Nothing was done."
)


class Network(NamedTuple):
    cidr: str
    gateway: str


@lru_cache(maxsize=64)
def default_network(site_number: int) -> str:
    """Each of the first 1,024 sites gets a /18, the next 4,096 a /22, and any others a /18."""
    if site_number <= IN_TEN:
        return _in_ten(site_number)
    if site_number <= IN_TEN + IN_SHARED_SPACE:
        return f"{IPv4Address('100.64.0.0') + ((site_number - IN_TEN - 1) << 10)}/22"
    return f"{IPv4Address('240.0.0.0') + ((site_number - IN_TEN - IN_SHARED_SPACE - 1) << 14)}/18"


def _in_ten(site_number: int) -> str:
    return f"{IPv4Address('10.0.0.0') + (site_number % IN_TEN << 14)}/18"


def store_default_network(site: Group, tx: Transaction) -> None:
    """Up to 0.6.0 the first 1,024 were repeated, and a site that had hosts then keeps its own."""
    settings = tx.get(SiteSettings, site.name) or SiteSettings(site=site.name)
    if site.number > IN_TEN and not settings.network:
        default = _in_ten if tx.query(Host).first() else default_network
        tx.put(replace(settings, network=default(site.number)))


@lru_cache(maxsize=64)
def usable(network: str) -> range:
    """Every address but the network's own, the gateway (the first) and the broadcast."""
    try:
        parsed = IPv4Network(network)
    except ValueError as error:
        raise Invalid(f"{network[:50]!r} is not an IPv4 network: {error}") from None
    if not SHORTEST_PREFIX <= parsed.prefixlen <= LONGEST_PREFIX:
        raise Invalid(f"A site's network is from /{SHORTEST_PREFIX} to /{LONGEST_PREFIX}.")
    return range(int(parsed.network_address) + 2, int(parsed.broadcast_address))


def network_of(settings: SiteSettings, site_number: int) -> Network:
    cidr = settings.network or default_network(site_number)
    return Network(cidr, settings.gateway or _text(usable(cidr)[0] - 1))


def change_network(tx: Transaction, old: Network, cidr: str) -> str | None:
    """Returns the gateway, which stays where it was if the new network has that address.

    While addresses are in use, the network can only grow. Running guests keep their old mask, so
    the addresses that it makes special are claimed, for no server, and so is the gateway.
    """
    numbers, narrow = usable(cidr), IPv4Network(old.cidr)
    gateway = old.gateway if int(IPv4Address(old.gateway)) in numbers else None
    special = [gateway] if gateway else []
    outlets = tx.query(Outlet).all()
    idle = {"", *(each.id for each in outlets if each.router_id == SHARED_OUTLET)}
    if tx.query(Address).keep(lambda held: held.server_id not in idle).first() is None:
        for row in (*tx.query(Address).all(), *outlets):
            tx.delete(row)
    elif narrow.subnet_of(IPv4Network(cidr)):
        special += str(narrow[0]), str(narrow[-1])
    else:
        raise Conflict(
            f"Addresses of {old.cidr} are in use, so the network can only grow to one that "
            f"contains it, such as {narrow.supernet()}. Nothing was done."
        )
    _reserve(tx, special)
    return gateway


def take_back(tx: Transaction, old: Network, new: Network) -> None:
    """Make a change again that a restore has undone, whichever addresses the backup has in use."""
    narrow = IPv4Network(old.cidr)
    for each in tx.query(Outlet).all():
        if each.router_id == SHARED_OUTLET and int(IPv4Address(each.address)) not in usable(
            new.cidr
        ):
            tx.delete(each)
            tx.delete(Address(address=each.address, server_id=each.id))
    if int(IPv4Address(new.gateway)) in usable(new.cidr):
        _reserve(tx, [new.gateway])
    if narrow.subnet_of(IPv4Network(new.cidr)):
        _reserve(tx, [str(narrow[0]), str(narrow[-1])])


def _require_known(reader: Reader) -> None:
    if reader.restored_at and OWN_NETWORK.state(reader):
        OWN_NETWORK.require(reader)


def _reserve(tx: Transaction, addresses: list[str]) -> None:
    for address in addresses:
        if tx.get(Address, address) is None:
            tx.put(Address(address=address, server_id=""))


def free_by_block(reader: Reader, network: str) -> Iterator[int]:
    """How many addresses each /24 has free. The state may change between two."""
    numbers = usable(network)
    special = (numbers.start - 2, numbers.start - 1, numbers.stop)
    for first in range(numbers[0] & -BLOCK, numbers.stop, BLOCK):
        prefix = _text(first).removesuffix("0")
        taken = reader.query(Address).where(address__gte=prefix, address__lt=prefix + "~").count()
        beside = (reader.row(Address, _text(n)) for n in special if first <= n < first + BLOCK)
        size = min(first + BLOCK, numbers.stop) - max(first, numbers.start)
        yield size - taken + sum(row is not None for row in beside)


def find_free(tx: Transaction, network: str, count: int) -> list[str]:
    """Up to `count` free addresses."""
    _require_known(tx)
    numbers = usable(network)
    first = _text(numbers[int(tx.random.random() * len(numbers))])
    if count == 1 and tx.row(Address, first) is None:
        return [first]  # The usual case, without the cost of the rest.
    found: dict[str, None] = {}
    draws = map(tx.random.choice, repeat(numbers, RANDOM_DRAWS + count))
    for address in map(_text, chain(draws, _in_blocks_with_room(tx, numbers))):
        if tx.row(Address, address) is None:
            found[address] = None
            if len(found) == count:
                break
    return list(found)


def _in_blocks_with_room(tx: Transaction, numbers: range) -> Iterator[int]:
    """The addresses of each /24 that may have a free one. A full one is counted, and not read."""
    blocks = list(range(numbers[0] & -BLOCK, numbers.stop, BLOCK))
    tx.random.shuffle(blocks)
    for first in blocks:
        if tx.count_starting(Address, _text(first).removesuffix("0")) < BLOCK:
            inside = range(max(first, numbers.start), min(first + BLOCK, numbers.stop))
            start = tx.random.randrange(len(inside))
            yield from chain(inside[start:], inside[:start])


def _text(number: int) -> str:
    return socket.inet_ntoa(number.to_bytes(4))


def check_free(tx: Transaction, network: str, address: str) -> str:
    _require_known(tx)
    try:
        number = int(IPv4Address(address))
    except ValueError:
        raise Invalid(f"{address[:50]!r} is not an IPv4 address.") from None
    if number not in usable(network):
        raise Invalid(f"{address} is not a usable address of this site's network, {network}.")
    if tx.get(Address, address) is not None:
        raise Conflict(f"The address {address} is in use. Nothing was created.")
    return address
