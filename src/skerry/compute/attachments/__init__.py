"""What a server holds at its site beside its room and its quota. Each kind has a folder here."""

from collections.abc import Iterator, Sequence
from typing import Any

from skerry.compute.attachments import addresses, ports, volumes
from skerry.compute.attachments.interface import Attachment, SiteFacts
from skerry.compute.orders import Finding, LaunchOrder
from skerry.mapper import Reader, Transaction
from skerry.models.servers import Server, ServerFlavor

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


def check(reader: Reader) -> Iterator[Finding | None]:
    for kind in KINDS:
        yield from kind.check(reader)
