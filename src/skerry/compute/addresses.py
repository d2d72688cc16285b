"""A site's flat network. An address is claimed by writing its row, so it is never shared."""

import socket
from functools import lru_cache
from ipaddress import IPv4Address, IPv4Network
from itertools import chain, repeat

from skerry.mapper import Transaction
from skerry.models.hosts import Address
from skerry.runtime.errors import Conflict, Invalid

# Drawn at random, so that there is no cursor to write and a freed address is rarely reused soon.
RANDOM_DRAWS = 16
# A nearly full network is searched in one transaction, which bounds its size.
SHORTEST_PREFIX = 16
LONGEST_PREFIX = 29


def default_network(site_number: int) -> str:
    """The first 1,024 sites each get a /18 of their own."""
    block = site_number % 1024
    return f"10.{block // 4}.{block % 4 * 64}.0/18"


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


def find_free(tx: Transaction, network: str, count: int) -> list[str]:
    """Up to `count` free addresses."""
    numbers = usable(network)
    draws = map(tx.random.choice, repeat(numbers, RANDOM_DRAWS * count))
    found: dict[str, None] = {}
    for number in chain(draws, numbers):
        address = socket.inet_ntoa(number.to_bytes(4))
        if tx.get(Address, address) is None:
            found[address] = None
            if len(found) == count:
                break
    return list(found)


def check_free(tx: Transaction, network: str, address: str) -> str:
    try:
        number = int(IPv4Address(address))
    except ValueError:
        raise Invalid(f"{address[:50]!r} is not an IPv4 address.") from None
    if number not in usable(network):
        raise Invalid(f"{address} is not a usable address of this site's network, {network}.")
    if tx.get(Address, address) is not None:
        raise Conflict(f"The address {address} is in use. Nothing was created.")
    return address


def release(tx: Transaction, address: str | None, server_id: str) -> None:
    held = tx.get(Address, address) if address else None
    if held is not None and held.server_id == server_id:
        tx.delete(held)
