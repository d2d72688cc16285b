"""A site's part in moving a free port to its server's site. `networks/moves.py` has the rules."""

from uuid import UUID

from skerry.compute.attachments.ports import rows
from skerry.compute.attachments.ports.making import port_at
from skerry.compute.attachments.ports.recovery import drop
from skerry.mapper import Transaction, replace
from skerry.models.plans import Plan
from skerry.models.ports import Port, PortRow, Trail
from skerry.networks import moves, shares
from skerry.networks.blocks.holding import covers
from skerry.runtime.errors import Conflict, Invalid


def require_can_follow(row: PortRow, here: str, site: str) -> None:
    port, said = row.port, f"Port {row.id} is at {here}, not at {site}"
    if port.is_on_site_network:
        raise Invalid(f"{said}, and is on that site's own network. Nothing was done.")
    if row.server_id:
        raise Conflict(f"Port {row.id} is still in use. Nothing was done.")
    if not port.can_follow:
        raise Invalid(f"{said}, as its availability_zone_hints chose. Nothing was done.")
    if port.floating:
        raise Invalid(
            f"{said}, and so is its floating address {port.floating.address}. Nothing was done. "
            f"Use one that is made with the subnet_id of {site}'s own subnet."
        )


def freeze(tx: Transaction, row: PortRow, here: str, site: str) -> None:
    """The site's leader then offers it to the region, until that has answered."""
    require_can_follow(row, here, site)
    if not moves.has_room(shares.confirmed_copy(tx, row.project_id), row.port):
        raise Conflict(
            "Too many of the project's ports have left the sites that made them. Nothing was "
            f"done. Make the port with the availability_zone_hints {site}."
        )
    share = shares.share_of(tx, row.project_id)
    tx.put(share, leaving=share.leaving | {row.id: site}, turn=tx.revision)


def settle(site: str, tx: Transaction, project_id: str, old: Plan, plan: Plan) -> None:
    """Make the site's ports agree with a new copy of the plan."""
    share = shares.share_of(tx, project_id)
    deleted = {str(UUID(bytes=each)) for each in {*plan.deleted} - {*old.deleted}}
    for port_id in sorted(deleted | (old.moved.keys() - plan.moved.keys())):
        if (trail := tx.get(Trail, port_id)) and trail.project_id == project_id:
            tx.delete(trail)
        if (revived := tx.get(PortRow, port_id)) and revived.project_id == project_id:
            drop(tx, revived)
    for port_id, moved in plan.moved.items():
        if moved == old.moved.get(port_id):
            continue
        port, row = moved.port, tx.get(PortRow, port_id)
        if row and row.project_id != project_id:
            continue
        tx.put(moved.trail(project_id), is_here=moved.site == site)
        if not covers(share, port):
            if row:
                drop(tx, row)
        elif moved.site == site:
            _receive(tx, project_id, port, port_id in share.leaving)
    # It may have moved and been deleted while this site heard nothing.
    for row in filter(None, (tx.get(PortRow, port_id) for port_id in share.leaving)):
        if not covers(share, row.port):
            drop(tx, row)


def _receive(tx: Transaction, project_id: str, port: Port, was_frozen: bool) -> None:
    """After a restore, a host may have told of it, or of a younger port with its address."""
    if rival := port_at(tx, port.network_id, port.address):
        is_outdated = was_frozen or _is_from_before_its_move(tx, rival, port)
        if rival.id > port.id or (rival.id == port.id and not is_outdated):
            return
        drop(tx, rival)
    # Another site's revisions mean nothing here.
    rows.put_port(tx, project_id, replace(port, changed_at=0))
    for item_id in sorted(rows.uses_of(port)):
        shares.look_again(tx, project_id, item_id)


def _is_from_before_its_move(tx: Transaction, row: PortRow, moved: Port) -> bool:
    """Whether a backup, or a host's note, has brought a free port back as it was before it left."""
    is_old_note = row.port.changed_at < tx.restored_at and row.port.updated_at < moved.updated_at
    return not row.server_id and (row.revision < tx.restored_at or is_old_note)
