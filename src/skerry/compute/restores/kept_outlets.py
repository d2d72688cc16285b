"""Claiming again the addresses that a host's routers have gone on sending from.

A host names them as it attaches, and in each poll for its filters.
"""

from skerry.mapper import Reader, Transaction
from skerry.models.hosts import Address
from skerry.models.ports import Outlet
from skerry.models.servers import new_id


def forgotten(reader: Reader, host: str, kept: dict[str, str]) -> dict[str, str]:
    return {
        mac: address
        for mac, address in kept.items()
        if reader.restored_at
        and not (reader.row(Address, address) or reader.row(Outlet, host, mac))
    }


def keep(tx: Transaction, site_number: int, host: str, kept: dict[str, str]) -> None:
    for mac, address in forgotten(tx, host, kept).items():
        claim(tx, site_number, host, mac, address)


def claim(tx: Transaction, site_number: int, host: str, router_id: str, address: str) -> None:
    if not tx.row(Address, address):
        outlet_id = new_id(site_number, tx.now_ms, tx.random)
        tx.add(Address(address=address, server_id=outlet_id))
        tx.add(Outlet(host=host, router_id=router_id, id=outlet_id, address=address))
