"""Making servers and ports follow their plan, once something that they use is renamed or gone.

Only what nobody uses can go. But a launch may have named a group just as that went, and a restore
brings back ports that had been deleted, whose addresses may since have gone to another site.

None of this is an edit. A restored site may do it to the backup's record, and a later account from
a host must still outrank that. Such an account is compared with the plan in its turn.
"""

from skerry.compute.attachments.ports import rows
from skerry.compute.attachments.ports.memberships import (
    first_groups,
    groups_of,
    port_in,
    put_first_port_in,
)
from skerry.compute.site.settings import SERVERS
from skerry.mapper import Transaction, replace
from skerry.models.plans import ChangedItem, Plan, Use
from skerry.models.ports import FloatingRow, Port, PortRow, Trail
from skerry.models.servers import Fault, Server, site_number_of
from skerry.networks import edits, shares
from skerry.networks.blocks.holding import covers

HOLDERS_AT_ONCE = 50


def relabel(site_number: int, tx: Transaction, changed: ChangedItem, plan: Plan) -> bool:
    """One batch of its holders. False if it has to wait for a server that is being built."""
    key = changed.item_id
    uses = tx.query(Use).where(project_id=changed.project_id, item_id=key)
    batch = uses.where(holder_id__gt=changed.after).limit(HOLDERS_AT_ONCE).all()
    is_gone, share = key not in edits.usable(plan), shares.share_of(tx, changed.project_id)
    for use in batch:
        row = tx.get(PortRow, use.holder_id)
        server = tx.get(Server, row.server_id if row else use.holder_id)
        if row and not (covers(share, row.port) and _can_be_found(tx, site_number, row.id)):
            _change_port(tx, row, None)
        elif not is_gone:
            _rename(tx, row or server, key, plan)
        elif row and key not in row.port.groups:
            _lose_place(tx, row, key)
        elif server and server.status == "BUILD":
            return False
        else:
            _lose_group(tx, row, server, key)
    if len(batch) < HOLDERS_AT_ONCE:
        tx.delete(changed)
    else:
        tx.put(changed, after=batch[-1].holder_id)
    return True


def _can_be_found(tx: Transaction, site_number: int, port_id: str) -> bool:
    """A moved port loses its trail only once it has been deleted."""
    return site_number_of(port_id) == site_number or tx.row(Trail, port_id) is not None


def _rename(tx: Transaction, holder: PortRow | Server | None, key: str, plan: Plan) -> None:
    names = (
        holder.port.names if isinstance(holder, PortRow) else first_groups(holder) if holder else {}
    )
    if key not in names or names[key] == (name := plan.items[key].name):
        return
    if isinstance(holder, PortRow):
        _change_port(tx, holder, replace(holder.port, names=names | {key: name}))
    elif holder:
        _save(tx, put_first_port_in(tx, holder, names | {key: name}))


def _lose_place(tx: Transaction, row: PortRow, key: str) -> None:
    floating = row.port.floating
    if floating and key in floating.needs and (bound := tx.get(FloatingRow, floating.id)):
        tx.put(bound, port_id="")
        _change_port(tx, row, replace(row.port, floating=None))
    else:
        _change_port(tx, row, None)


def _lose_group(tx: Transaction, row: PortRow | None, server: Server | None, key: str) -> None:
    # A record from the backup may have a group that the server left before it was deleted.
    is_current = not SERVERS.is_pending(tx)
    if server and is_current and not (server.task or server.move or server.fault):
        fault = Fault(400, f"Its security group {key} has been deleted.", tx.now_ms)
        server = tx.put(server, status="ERROR", fault=fault)
    held = groups_of(row.port) if row else first_groups(server) if server else {}
    left = {each: name for each, name in held.items() if each != key}
    if row:
        _change_port(tx, row, port_in(row.port, left))
    elif server:
        _save(tx, put_first_port_in(tx, server, left))


def _change_port(tx: Transaction, row: PortRow, port: Port | None) -> None:
    if port is None:
        rows.delete_port(tx, row)
    else:
        rows.put_port(tx, row.project_id, port, row.server_id)
    if server := rows.server_with(tx, row, port):
        _save(tx, server)


def _save(tx: Transaction, server: Server) -> None:
    tx.put(server.stamped(tx.now_ms))
