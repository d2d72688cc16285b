"""What a server holds at its site beside its room and its quota. Each kind has a folder here."""

from collections.abc import Iterator, Sequence
from typing import Any

from skerry.compute.agents.protocol import Blueprint
from skerry.compute.attachments import addresses, ports, volumes
from skerry.compute.attachments.interface import Attachment, Evict, SiteFacts
from skerry.compute.orders import Finding, LaunchOrder
from skerry.mapper import Reader, Transaction
from skerry.models.hosts import Guest
from skerry.models.servers import Server, ServerFlavor

# Ports come first, as they make way for the address of a guest that a restored site finds.
KINDS: list[Attachment] = [ports, addresses, volumes]

# Each kind that a launch asks for, and what it would give to each server.
Offers = list[tuple[Attachment, Sequence[Any]]]


def offer(
    tx: Transaction, site: SiteFacts, order: LaunchOrder, flavor: ServerFlavor, hosts: list[str]
) -> Offers:
    offers = []
    for kind in KINDS:
        if (offered := kind.offer(tx, site, order, flavor, hosts)) is not None:
            offers.append((kind, offered))
    return offers


def reserve(tx: Transaction, server: Server, offers: Offers) -> Server:
    for kind, offered in offers:
        server = kind.reserve(tx, server, offered[server.launch_index])
    return server


def release(tx: Transaction, server: Server) -> Server:
    for kind in KINDS:
        server = kind.release(tx, server)
    return server


def describe(reader: Reader, site: SiteFacts, server: Server, blueprint: Blueprint) -> Blueprint:
    for kind in KINDS:
        blueprint = kind.describe(reader, site, server, blueprint)
    return blueprint


def check(reader: Reader) -> Iterator[Finding | None]:
    for kind in KINDS:
        yield from kind.check(reader)


def as_found(server: Server, guest: Guest) -> Server:
    for kind in KINDS:
        server = kind.as_found(server, guest)
    return server


def recover(tx: Transaction, guest: Guest, evict: Evict) -> bool:
    """If one kind refuses, the guest must be stopped. It keeps what the others gave it."""
    return all([kind.recover(tx, guest, evict) for kind in KINDS])


def set_aside(tx: Transaction, host: str, guest: Guest) -> Guest:
    for kind in KINDS:
        guest = kind.set_aside(tx, host, guest)
    return guest


def bring_back(tx: Transaction, host: str, guest: Guest) -> Guest:
    for kind in KINDS:
        guest = kind.bring_back(tx, host, guest)
    return guest


def release_stray(tx: Transaction, guest: Guest, copies: Sequence[Guest] = ()) -> None:
    for kind in KINDS:
        kind.release_stray(tx, guest, copies)
