"""The only writer of ports and floating addresses, which keeps their claims and counts in step."""

from ipaddress import IPv4Address

from skerry.compute.attachments.ports import promises
from skerry.mapper import Reader, Transaction, replace
from skerry.models.hosts import Address
from skerry.models.ports import FloatingRow, Outlet, Port, PortRow
from skerry.models.servers import Server
from skerry.networks import shares


def port_row_of(project_id: str, port: Port, server_id: str) -> PortRow:
    return PortRow(
        id=port.id,
        project_id=project_id,
        network_id=port.network_id,
        number=int(IPv4Address(port.address)) if port.address else None,
        port=port,
        server_id=server_id,
    )


def put_port(tx: Transaction, project_id: str, port: Port, server_id: str = "") -> PortRow:
    """Its server's copy is the caller's to change."""
    old = tx.get(PortRow, port.id)
    if old is None:
        shares.note_port(tx, project_id)
    if old is None and port.is_on_site_network:
        tx.add(Address(address=port.address, server_id=port.id))
    if old is None and port.is_lasting:
        shares.count(tx, project_id, "port", 1)
    shares.hold(tx, project_id, port.id, uses_of(old.port) if old else set(), uses_of(port))
    return tx.put(port_row_of(project_id, port, server_id))


def delete_port(tx: Transaction, row: PortRow) -> None:
    """Its server's copy is the caller's to remove. Its floating address stays with the project."""
    port = row.port
    if port.is_on_site_network:
        free_address(tx, port.address, port.id)
    if port.floating and (bound := tx.get(FloatingRow, port.floating.id)):
        tx.put(bound, port_id="")
    if port.is_lasting:
        shares.count(tx, row.project_id, "port", -1)
        shares.thaw(tx, row.project_id, {port.id})
        shares.note_gone(tx, row.project_id, port.id)
        promises.end(tx, port.id)
    shares.hold(tx, row.project_id, port.id, uses_of(port), set())
    tx.delete(row)


def let_go(tx: Transaction, server_id: str, port_id: str) -> None:
    """For a port that its server no longer lists."""
    row = tx.get(PortRow, port_id)
    if row and row.server_id == server_id:
        if row.port.is_lasting:
            put_port(tx, row.project_id, stamped(tx, row.port))
        else:
            delete_port(tx, row)


def change_port(tx: Transaction, row: PortRow, port: Port | None) -> Server | None:
    """In its server too, which is returned. None deletes it."""
    if port is None:
        delete_port(tx, row)
    else:
        put_port(tx, row.project_id, port, row.server_id)
    server = server_with(tx, row, port)
    return server and save_server(tx, server)


def server_with(reader: Reader, row: PortRow, instead: Port | None) -> Server | None:
    """That port's server, as it would be with another version of the port, or without it."""
    if (server := reader.get(Server, row.server_id)) is None:
        return None
    ports = (instead if each.id == row.id else each for each in server.ports)
    return replace(server, ports=tuple(filter(None, ports)))


def save_server(tx: Transaction, server: Server) -> Server:
    return tx.put(server.stamped(tx.now_ms))


def put_floating(tx: Transaction, row: FloatingRow) -> FloatingRow:
    """Its port's copy is the caller's to change."""
    if tx.row(FloatingRow, row.id) is None:
        tx.add(Address(address=row.floating.address, server_id=row.id))
        shares.count(tx, row.project_id, "floatingip", 1)
    return tx.put(row)


def unbind(tx: Transaction, row: FloatingRow) -> Server | None:
    """Take a floating address off its port, if it has one. Returns that port's server."""
    if (bound := tx.get(PortRow, row.port_id)) is None:
        return None
    tx.put(row, port_id="")
    return change_port(tx, bound, stamped(tx, replace(bound.port, floating=None)))


def delete_floating(tx: Transaction, row: FloatingRow) -> Server | None:
    server = unbind(tx, row)
    free_address(tx, row.floating.address, row.id)
    shares.count(tx, row.project_id, "floatingip", -1)
    tx.delete(row)
    return server


def delete_outlet(tx: Transaction, outlet: Outlet) -> None:
    free_address(tx, outlet.address, outlet.id)
    tx.delete(outlet)


def free_address(tx: Transaction, address: str, holder_id: str) -> None:
    if (held := tx.get(Address, address)) and held.server_id == holder_id:
        tx.delete(held)


def stamped(tx: Transaction, port: Port) -> Port:
    """Its time rises whatever the clock says, as only that orders changes at different sites."""
    return replace(port, updated_at=max(tx.now_ms, port.updated_at + 1), changed_at=tx.revision)


def uses_of(port: Port) -> set[str]:
    """What it keeps from being removed from its project's plan."""
    return {*port.names, *port.needs, *(port.floating.needs if port.floating else ())}
