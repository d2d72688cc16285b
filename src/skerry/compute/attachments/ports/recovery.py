"""Making way for a guest that is newer than its site's records.

Of two things with one address, the younger got it after the older had gone, and ids sort by age.
"""

from skerry.compute import claims
from skerry.compute.attachments.addresses import other_holder
from skerry.compute.attachments.ports import rows
from skerry.mapper import Transaction, replace
from skerry.models.hosts import Address, Guest
from skerry.models.ports import FloatingRow, Outlet, Port, PortRow
from skerry.models.servers import Server


def make_way(tx: Transaction, guest: Guest) -> bool:
    """Before that guest is given its address. False if a port has the better right to it."""
    held = tx.get(Address, guest.address) if guest.address else None
    if held is None or other_holder(tx, held.server_id) is None:
        return True
    return _makes_way(tx, held.address, guest.server_id)


def _drop_by_id(tx: Transaction, row_id: str) -> None:
    if row := tx.get(PortRow, row_id):
        drop(tx, row)
    elif floating := tx.get(FloatingRow, row_id):
        _unbind(tx, floating)
        rows.delete_floating(tx, replace(floating, port_id=""))


def _makes_way(tx: Transaction, address: str, claimant_id: str) -> bool:
    """Free an address of the site's network, unless its holder has the better right."""
    if (held := tx.get(Address, address)) is None:
        return True
    if not held.server_id or held.server_id > claimant_id:
        return False
    match other_holder(tx, held.server_id) or tx.get(Server, held.server_id):
        case PortRow() | FloatingRow():
            _drop_by_id(tx, held.server_id)
        case Outlet() as outlet:
            rows.delete_outlet(tx, outlet)
        case Server() as holder if holder.power == "absent" or _is_unheard(tx, holder):
            tx.put(replace(holder, address=None).stamped(tx.now_ms))
            tx.delete(held)
        case _:
            return False
    return True


def _is_unheard(tx: Transaction, server: Server) -> bool:
    return server.host is not None and claims.is_unheard(tx, server.host)


def _unbind(tx: Transaction, floating: FloatingRow) -> None:
    if row := tx.get(PortRow, floating.port_id):
        port = replace(row.port, floating=None)
        rows.put_port(tx, row.project_id, port, row.server_id)
        _unlist(tx, row, port)


def drop(tx: Transaction, row: PortRow) -> None:
    rows.delete_port(tx, row)
    _unlist(tx, row, None)


def _unlist(tx: Transaction, row: PortRow, instead: Port | None) -> None:
    if server := rows.server_with(tx, row, instead):
        tx.put(server.stamped(tx.now_ms))
