"""A site's part in moving a free port to its server's site. `networks/moves.py` has the rules."""

from skerry.compute.attachments.ports import promises, rows
from skerry.compute.attachments.ports.making import port_at
from skerry.compute.attachments.ports.recovery import drop
from skerry.mapper import Transaction, replace
from skerry.models.plans import Moves, Plan
from skerry.models.ports import Port, PortRow, Trail
from skerry.networks import edits, shares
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


def freeze(tx: Transaction, row: PortRow, here: str, site: str, request_id: str) -> None:
    """The site's leader then offers it to the region, until that has answered."""
    require_can_follow(row, here, site)
    if request_id:  # The region may refuse for a moment, and the port is then thawed.
        promises.make(tx, row.id, request_id)
    share = shares.share_of(tx, row.project_id)
    tx.put(share, leaving=share.leaving | {row.id: site}, turn=tx.revision)


def settle(site: str, tx: Transaction, project_id: str, news: Moves, is_whole: bool) -> None:
    """Make the site's ports agree with what the region says of them."""
    share = shares.share_of(tx, project_id)
    if is_whole:
        news = {trail.id: None for trail in tx.query(Trail).where(project_id=project_id)} | news
    for port_id, moved in news.items():
        row, trail = tx.get(PortRow, port_id), tx.get(Trail, port_id)
        if any(each and each.project_id != project_id for each in (row, trail)):
            continue
        if moved is None:
            if trail:
                tx.delete(trail)
            if row:
                drop(tx, row)
            continue
        new = replace(moved.trail(project_id), is_here=moved.site == site, port=moved.port)
        if not trail or replace(trail, revision=0) != new:
            tx.put(new)
        if not trail or (trail.site, trail.version) != (moved.site, moved.version):
            if not covers(share, moved.port):
                if row:
                    drop(tx, row)
            elif moved.site == site:
                _receive(tx, project_id, moved.port, port_id in share.leaving)
    # It may have moved and been deleted while this site heard nothing.
    for row in filter(None, (tx.get(PortRow, port_id) for port_id in share.leaving)):
        if not covers(share, row.port):
            drop(tx, row)
    share = shares.share_of(tx, project_id)
    gone = {key: at for key, at in share.gone.items() if key not in news}
    for port_id, moved in news.items():
        if moved and moved.site == site and not tx.row(PortRow, port_id):
            gone[port_id] = moved.version
    if gone != share.gone:
        tx.put(share, gone=gone)


def _receive(tx: Transaction, project_id: str, port: Port, was_frozen: bool) -> None:
    """After a restore, a host may have told of it, or of a younger port with its address."""
    if rival := port_at(tx, port.network_id, port.address):
        is_outdated = was_frozen or _is_from_before_its_move(tx, rival, port)
        if rival.id > port.id or (rival.id == port.id and not is_outdated):
            return
        drop(tx, rival)
    # Another site's revisions mean nothing here.
    rows.put_port(tx, project_id, replace(port, changed_at=0))
    plan = shares.copy_of(tx, project_id) or Plan()
    renamed = (
        key
        for key, name in port.names.items()
        if key in plan.items and plan.items[key].name != name
    )
    for item_id in sorted({*renamed, *rows.uses_of(port) - edits.usable(plan).keys()}):
        shares.look_again(tx, project_id, item_id)


def _is_from_before_its_move(tx: Transaction, row: PortRow, moved: Port) -> bool:
    """Whether a backup, or a host's note, has brought a free port back as it was before it left."""
    is_old_note = row.port.changed_at < tx.restored_at and row.port.updated_at < moved.updated_at
    return not row.server_id and (row.revision < tx.restored_at or is_old_note)
