"""Whether a site's ports, their servers, their claims and the counts of them agree."""

from collections.abc import Iterator

from skerry.compute.attachments.addresses import is_held_for
from skerry.compute.attachments.addresses.network import free_by_block, network_of
from skerry.compute.attachments.ports.rows import uses_of
from skerry.compute.attachments.ports.ways_out import has_outlet, lacking
from skerry.compute.orders import Finding
from skerry.compute.site.settings import settings_of
from skerry.mapper import Reader
from skerry.models.plans import Use
from skerry.models.ports import SHARED_OUTLET, FloatingRow, PortRow
from skerry.models.servers import Server, site_number_of


def check(reader: Reader) -> Iterator[Finding | None]:
    for server in reader.query(Server):
        for port in server.ports:
            row = reader.get(PortRow, port.id)
            if row is None or (row.server_id, row.port) != (server.id, port):
                yield Finding("unclaimed_port", port.id, f"{server.id} has it without a claim.")
        yield _unrecorded(reader, server.project_id, server.id, set(dict(server.own_groups)))
    for row in reader.query(PortRow):
        port, holder = row.port, reader.get(Server, row.server_id)
        if row.server_id and not (holder and port in holder.ports):
            yield Finding("leaked_port", row.id, f"It is held for {row.server_id}, which lacks it.")
        if port.is_on_site_network and not is_held_for(reader, port.address, row.id):
            yield _unclaimed(port.address, row.id)
        bound = port.floating and reader.get(FloatingRow, port.floating.id)
        if port.floating and not (bound and bound.port_id == row.id):
            yield _unclaimed(port.floating.address, row.id)
        yield _unrecorded(reader, row.project_id, row.id, uses_of(port))
    for each in reader.query(FloatingRow):
        address, at = each.floating.address, reader.get(PortRow, each.port_id)
        if each.port_id and not (at and at.port.floating == each.floating):
            yield Finding(
                "leaked_address", address, f"It is bound to {each.port_id}, which lacks it."
            )
        yield None if is_held_for(reader, address, each.id) else _unclaimed(address, each.id)
    for use in reader.query(Use):
        user, at = reader.get(Server, use.holder_id), reader.get(PortRow, use.holder_id)
        if use.item_id not in (dict(user.own_groups) if user else uses_of(at.port) if at else ()):
            yield Finding("leaked_use", use.item_id, f"It is held for {use.holder_id}, in vain.")
        yield None
    yield from _without_way_out(reader)


def _without_way_out(reader: Reader) -> Iterator[Finding | None]:
    """While an address is free, a router that lacks an outlet is about to get one."""
    if (first := reader.query(Server).first()) is None:
        return
    network = network_of(settings_of(reader, first.site), site_number_of(first.id) or 0).cidr
    for free in free_by_block(reader, network):
        if free:
            return
        yield None
    for row in reader.query(PortRow):
        message = f"Its router has no address to send from, as {network} is full. Free or add one."
        yield Finding("no_way_out", row.server_id, message) if _lacks_outlet(reader, row) else None


def _lacks_outlet(reader: Reader, row: PortRow) -> bool:
    server = reader.get(Server, row.server_id)
    host = (server and server.host) or ""
    return bool(lacking(reader, row.project_id, host, [row.port])) and not has_outlet(
        reader, host, SHARED_OUTLET
    )


def _unclaimed(address: str, holder_id: str) -> Finding:
    return Finding("unclaimed_address", address, f"{holder_id} has it without a claim.")


def _unrecorded(reader: Reader, project_id: str, holder_id: str, used: set[str]) -> Finding | None:
    for item_id in sorted(used):
        if not reader.row(Use, project_id, item_id, holder_id):
            return Finding(
                "unrecorded_use", item_id, f"{holder_id} uses it, yet it can be deleted."
            )
    return None
