"""A tenant's reads and changes of volumes, as their site runs them."""

from functools import partial
from itertools import islice

import msgspec

from skerry.archive.gate import Gate
from skerry.compute import claims
from skerry.compute.attachments.volumes import copies, moves, orders, rows
from skerry.compute.attachments.volumes.orders import About, Attach, Delete, Detach, Edit, Extend
from skerry.compute.limits import MAX_METADATA_ITEMS
from skerry.compute.servers.actions import visible_server
from skerry.compute.site.settings import go_on, reconciled_settings, require_all_known
from skerry.directory import Caller
from skerry.identity import Tokens
from skerry.mapper import Homes, Reader, Transaction, encode_record, replace
from skerry.models.servers import Server
from skerry.models.volumes import ROOT_DEVICE, Volume, VolumeTrail
from skerry.net.rpc import any_node
from skerry.net.topology import Identity
from skerry.networks import shares
from skerry.networks.asking import STEP_S, serve_at_leader
from skerry.runtime.batches import until_full
from skerry.runtime.errors import Conflict, Invalid, NoCapacity, NotFound, TooLarge

# One read looks at so many rows at most, whatever its filters leave of them.
MOST_SCANNED = 2000
# All that a site takes from another of a volume that comes to it.
_DESCRIPTION = (
    *("project_id", "user_id", "created_at", "updated_at", "size_gb", "copies", "image_id"),
    *("is_bootable", "name", "description", "metadata", "moves"),
)


def no_such_volume(volume_id: str) -> NotFound:
    return NotFound(f"Volume {volume_id[:255]} could not be found.", lacks_volume=True)


def check_metadata(metadata: dict[str, str]) -> None:
    if len(metadata) > MAX_METADATA_ITEMS:
        raise TooLarge(
            f"A volume has at most {MAX_METADATA_ITEMS} metadata items. Nothing was done."
        )


def serve_volumes(homes: Homes, tokens: Tokens, gate: Gate) -> None:
    site, number = homes.site, homes.topology.group(homes.site).number

    def make(tx: Transaction, order: orders.Make) -> Volume:
        caller, new, hosts = tokens.check(order.token), order.new, tuple[str, ...]()
        caller.require("member")
        check_metadata(new.metadata)
        reconciled_settings(tx, site)
        if order.is_placed:
            rows.require_data(tx, room := copies.Room(tx), new.image_id)
            hosts = room.take(new.size_gb, new.copies)
        rows.require_quota(tx, caller.project_id, 1, new.size_gb)
        volume = rows.made(tx, site, number, caller.project_id, caller.user_id, new)
        volume = copies.save(tx, replace(volume, current=hosts, task="creating" if hosts else None))
        rows.vouch(tx, tokens, volume.id, caller.user_id, order.token)
        return volume

    def change(tx: Transaction, about: orders.Change) -> orders.Done:
        action, caller = about.action, tokens.check(about.token)
        # The server first, as an endpoint fetches a volume that is not found.
        server = _changeable(tx, caller, action) if isinstance(action, Attach | Detach) else None
        volume = _visible(tx, site, caller, about)
        caller.require("member", volume.project_id)
        reconciled_settings(tx, site, takes_more=False)
        if (before := tx.get(Volume, volume.id)) is None or before.goes_to:
            if not isinstance(action, Delete):
                shares.confirmed_copy(tx, volume.project_id, for_ports=True)  # So lists ask here.
            rows.charge(tx, volume.project_id, 1, volume.size_gb)
            for each in filter(None, (before, volume)):
                moves.note(tx, each)
        match action:
            case Edit():
                volume = copies.save(tx, _edited(volume, action))
            case Extend():
                volume = _extend(tx, volume, action.size_gb)
            case Delete():
                if volume.server_id:
                    raise Invalid(f"Invalid volume: {volume.id} is attached. Nothing was done.")
                rows.delete(tx, volume)
            case Attach() if server:
                server = _attach(tx, server, volume, action)
                rows.vouch(tx, tokens, volume.id, caller.user_id, about.token)
            case Detach() if server:
                _detach(tx, server, volume)
        return volume, server and tx.get(Server, server.id)

    def leave(about: orders.Give, tx: Transaction) -> Volume:
        go_on(tx, site)
        caller, goes_to = tokens.check(about.token), about.goes_to
        volume = _visible(tx, site, caller, About(about.token, about.volume_id), goes_to)
        caller.require("member", volume.project_id)
        if volume.current or goes_to == site:
            raise elsewhere(volume.id, site)
        if not volume.goes_to:
            shares.promise(tx, volume.project_id, volume.charge)
            volume = replace(volume, goes_to=goes_to, moves=volume.moves + 1)
        return tx.put(volume, updated_at=tx.now_ms)

    async def give(_: Identity, about: orders.Give) -> Volume:
        volume = await homes.write_now(partial(leave, about))
        await gate.wait(volume.revision, STEP_S)  # Or a restore could bring back an empty twin.
        return volume

    def scan(reader: Reader, asked: orders.Scan) -> orders.Found:
        tokens.check(asked.token).require(
            "reader" if asked.project_id else "admin", asked.project_id
        )
        require_all_known(reader, site)
        return _scan(reader, asked)

    homes.serve_write(orders.MAKE, make, any_node)
    homes.serve_write(orders.CHANGE, change, any_node)
    homes.serve_read(
        orders.SHOW, lambda r, a: _visible(r, site, tokens.check(a.token), a), any_node
    )
    homes.serve_read(orders.SCAN, scan, any_node)
    homes.serve_read(orders.ARRIVED, moves.ended, any_node)
    serve_at_leader(homes, orders.GIVE, give)
    moves.end_moves(homes)


def _visible(
    reader: Reader, site: str, caller: Caller, about: About, may_go_to: str | None = None
) -> Volume:
    """One that is arriving is not stored yet."""
    require_all_known(reader, site)
    volume, trail = reader.get(Volume, about.volume_id), reader.get(VolumeTrail, about.volume_id)
    if (arrival := about.arrival) and _is_news(arrival, site, volume or trail):
        described = {name: getattr(arrival, name) for name in _DESCRIPTION}
        volume = Volume(id=about.volume_id, site=site, **described)
    elif trail and trail.site != site:
        raise elsewhere(about.volume_id, trail.site, goes_to=trail.site)
    if volume is None or not caller.has("reader", volume.project_id):
        raise no_such_volume(about.volume_id)
    if volume.goes_to not in (None, may_go_to):
        there, row = volume.goes_to or "", msgspec.to_builtins(volume)
        raise elsewhere(volume.id, there, goes_to=there, arrival=row)
    return volume


def _is_news(arrival: Volume, site: str, known: Volume | VolumeTrail | None) -> bool:
    if known is None or arrival.goes_to != site:
        return arrival.goes_to == site
    has_left = known.goes_to if isinstance(known, Volume) else known.site != site
    return bool(has_left) and known.moves < arrival.moves and known.project_id == arrival.project_id


def elsewhere(volume_id: str, site: str, **details: object) -> Invalid:
    return Invalid(
        f"Volume {volume_id} is at {site}, and only a server there can have it. Nothing was done.",
        **details,
    )


def _scan(reader: Reader, scan: orders.Scan) -> orders.Found:
    query = reader.query(Volume).order_by("-id" if scan.is_descending else "id")
    if scan.project_id:
        query = query.where(project_id=scan.project_id)
        if isinstance(name := scan.fields.get("name"), str):
            query = query.where(name=name)
    if scan.only:
        query = query.where(id=scan.only)
    elif scan.after:
        query = query.where(**{"id__lt" if scan.is_descending else "id__gt": scan.after})
    every, found, last = iter(query), [], None
    for volume in until_full(islice(every, MOST_SCANNED), lambda each: len(encode_record(each))):
        last = volume.id
        if volume.goes_to or scan.finds(volume):
            found.append(volume)
        if len(found) == scan.limit:
            break
    return found, last if next(every, None) else None


def _edited(volume: Volume, edit: Edit) -> Volume:
    named = {
        name: getattr(edit, name) for name in ("name", "description", "is_bootable", "metadata")
    }
    volume = replace(volume, **{name: v for name, v in named.items() if v is not msgspec.UNSET})
    metadata = volume.metadata | edit.merge_metadata
    if edit.remove_metadata is not None and metadata.pop(edit.remove_metadata, None) is None:
        raise NotFound("The volume has no such metadata item.")
    check_metadata(metadata)
    return replace(volume, metadata=metadata)


def _extend(tx: Transaction, volume: Volume, size_gb: int) -> Volume:
    rows.require_status(volume, "available", "in-use")
    if (more_gb := size_gb - volume.size_gb) <= 0:
        raise Invalid(f"The new size must be over {volume.size_gb} GB. Nothing was done.")
    if any(claims.host_named(tx, name).free.disk_gb < more_gb for name in volume.holders):
        raise NoCapacity(f"A host of the volume lacks {more_gb} GB more. Nothing was done.")
    rows.require_quota(tx, volume.project_id, 0, more_gb)
    rows.charge(tx, volume.project_id, 0, more_gb)
    task = "extending" if volume.current else None
    return copies.save(tx, replace(volume, size_gb=size_gb, task=task))


def _changeable(tx: Transaction, caller: Caller, action: Attach | Detach) -> Server:
    server = visible_server(tx, caller, action.server_id)
    caller.require("member", server.project_id)
    if server.locked and not caller.is_admin:
        raise Conflict(f"Instance {server.id} is locked. Nothing was done. Unlock it first.")
    is_fit = (
        server.power not in ("suspended", "absent")
        if isinstance(action, Attach)
        else server.power != "suspended"
    )
    if server.task or server.move or not is_fit:
        raise Conflict(
            f"Instance {server.id} is {server.task or server.status}, so its volumes cannot "
            "change. Nothing was done."
        )
    return server


def _attach(tx: Transaction, server: Server, volume: Volume, order: Attach) -> Server:
    room, host = copies.Room(tx), server.host or ""
    if volume.project_id != server.project_id:
        raise Invalid(f"Volume {volume.id} belongs to another project. Nothing was done.")
    if not copies.working(tx, [host]):
        raise Conflict(f"The host of instance {server.id} is down. Nothing was done.")
    rows.require_can_have(tx, room, host)
    volume = replace(volume, current=rows.hosts_to_attach(tx, room, volume, host))
    return tx.put(rows.attach(tx, server, volume, order.disk).stamped(tx.now_ms))


def _detach(tx: Transaction, server: Server, volume: Volume) -> None:
    if volume.server_id != server.id:
        raise NotFound(f"Instance {server.id} does not have volume {volume.id}.")
    if volume.device == ROOT_DEVICE:
        raise Invalid("Cannot detach a root device volume. Nothing was done.")
    volume = replace(volume, task="detaching")
    is_on = volume.guest_host and not copies.is_off(tx, volume.guest_host)
    copies.save(tx, volume if is_on and not volume.is_in_doubt else rows.detached(tx, volume))
