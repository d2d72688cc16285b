"""Ports and floating addresses at a restored site.

A port comes back with its server's keepsake, or else from a note (`restores/free_ports.py`).
Of two accounts of one port, the later change counts.
Of two things with one address, the younger got it after the older had gone, and ids sort by age.
"""

from skerry.compute import claims
from skerry.compute.attachments.addresses import holds_mac_block, other_holder
from skerry.compute.attachments.interface import Evict
from skerry.compute.attachments.ports import rows
from skerry.compute.attachments.ports.making import port_at
from skerry.mapper import Transaction, replace
from skerry.models.deletions import RecalledDelete
from skerry.models.hosts import Address, Guest
from skerry.models.ports import Floating, FloatingRow, Outlet, Port, PortRow, Trail
from skerry.models.servers import Server
from skerry.networks import shares
from skerry.networks.blocks.holding import covers, surely_held


def recover(tx: Transaction, guest: Guest, evict: Evict) -> bool:
    """It runs before the kind that holds a guest's own address, and makes way for that."""
    held = tx.get(Address, guest.address) if guest.address else None
    if held is None or other_holder(tx, held.server_id) is None:
        return True
    return _makes_way(tx, held.address, guest.server_id)


def take_back(tx: Transaction, server: Server, kept: Server) -> Server:
    """The server with the ports and groups of that later record. It is the caller's to save."""
    project_id, own = server.project_id, dict(kept.own_groups).keys()
    if not (kept.ports or own or server.ports or server.own_groups):
        return server
    for port_id in {port.id for port in server.ports} - {port.id for port in kept.ports}:
        if (row := tx.get(PortRow, port_id)) and row.server_id == server.id:
            # It is not stamped, as another host may yet tell where it went.
            rows.put_port(tx, project_id, row.port)
            if not row.port.is_lasting:
                rows.delete_port(tx, row)
    for port in kept.ports:
        _take_back_port(tx, project_id, port, server.id)
    held = (tx.get(PortRow, port.id) for port in kept.ports)
    ports = tuple(row.port for row in held if row and row.server_id == server.id)
    shares.hold(tx, project_id, server.id, dict(server.own_groups).keys(), own)
    shares.join(tx, project_id, for_ports=bool(ports))
    for item_id in sorted({*own, *(key for port in ports for key in rows.uses_of(port))}):
        shares.look_again(tx, project_id, item_id)
    return replace(server, ports=ports, own_groups=kept.own_groups)


def take_back_free_port(tx: Transaction, noted: PortRow) -> None:
    if (row := tx.get(PortRow, noted.id)) and row.port.changed_at >= noted.port.changed_at:
        return
    if _region_knows_more(tx, noted):
        return
    _take_back_port(tx, noted.project_id, noted.port, "")
    shares.join(tx, noted.project_id, for_ports=True)
    for item_id in sorted(rows.uses_of(noted.port)):
        shares.look_again(tx, noted.project_id, item_id)


def _region_knows_more(tx: Transaction, noted: PortRow) -> bool:
    """It has since moved, and was changed at another site, which told no host here."""
    if shares.copy_of(tx, noted.project_id) is None:
        return False  # `moving.settle` decides when the region has answered.
    trail = tx.get(Trail, noted.id)
    return bool(trail and trail.port and trail.port.updated_at > noted.port.updated_at)


def take_back_free_floating(tx: Transaction, noted: FloatingRow) -> None:
    row = tx.get(FloatingRow, noted.id)
    if row is None or row.floating.changed_at < noted.floating.changed_at:
        _takes_floating(tx, noted.project_id, noted.floating, "")
        shares.join(tx, noted.project_id, for_ports=True)


def drop_by_id(tx: Transaction, row_id: str) -> None:
    if row := tx.get(PortRow, row_id):
        drop(tx, row)
    elif floating := tx.get(FloatingRow, row_id):
        _unbind(tx, floating)
        rows.delete_floating(tx, replace(floating, port_id=""))


def _take_back_port(tx: Transaction, project_id: str, port: Port, server_id: str) -> None:
    if tx.row(RecalledDelete, port.id) or _has_left_the_site(tx, project_id, port):
        return
    if row := tx.get(PortRow, port.id):
        is_same = (row.project_id, row.port.address) == (project_id, port.address)
        if not is_same or row.port.changed_at > port.changed_at:
            return
        if row.server_id != server_id:
            _unlist(tx, row, None)
        if row.port.floating and (bound := tx.get(FloatingRow, row.port.floating.id)):
            tx.put(bound, port_id="")
    elif port.is_on_site_network:
        if not _makes_way(tx, port.address, port.id):
            return
    elif port.address and (rival := port_at(tx, port.network_id, port.address)):
        if rival.id > port.id:
            return
        drop(tx, rival)
    holds_mac_block(tx, project_id, port.mac_step)
    if port.floating and not _takes_floating(tx, project_id, port.floating, port.id):
        port = replace(port, floating=None)
    rows.put_port(tx, project_id, port, server_id)


def _has_left_the_site(tx: Transaction, project_id: str, port: Port) -> bool:
    """Its address, while its host was fenced."""
    share = shares.share_of(tx, project_id)
    held = replace(share, blocks=surely_held(tx, share))
    return shares.is_confirmed(tx, share) and not covers(held, port)


def _takes_floating(tx: Transaction, project_id: str, floating: Floating, port_id: str) -> bool:
    if tx.row(RecalledDelete, floating.id):
        return False
    if row := tx.get(FloatingRow, floating.id):
        if row.project_id != project_id or row.floating.changed_at > floating.changed_at:
            return False
        _unbind(tx, row)
    elif not _makes_way(tx, floating.address, floating.id):
        return False
    row = FloatingRow(id=floating.id, project_id=project_id, floating=floating, port_id=port_id)
    rows.put_floating(tx, row)
    return True


def _makes_way(tx: Transaction, address: str, claimant_id: str) -> bool:
    """Free an address of the site's network, unless its holder has the better right."""
    if (held := tx.get(Address, address)) is None:
        return True
    if not held.server_id or held.server_id > claimant_id:
        return False
    match other_holder(tx, held.server_id) or tx.get(Server, held.server_id):
        case PortRow() | FloatingRow():
            drop_by_id(tx, held.server_id)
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
    """That is no edit of its server, whose own keepsake may yet come, and must then count."""
    if server := rows.server_with(tx, row, instead):
        tx.put(server.stamped(tx.now_ms))
