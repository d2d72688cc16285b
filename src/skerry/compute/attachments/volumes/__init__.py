"""A server's volumes (docs/internals/volumes.md)."""

from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from skerry.compute import claims
from skerry.compute.attachments.interface import SiteFacts
from skerry.compute.attachments.volumes import copies, rows
from skerry.compute.orders import Finding, LaunchOrder
from skerry.mapper import Reader, Transaction, replace
from skerry.models.servers import Server, ServerFlavor, site_number_of
from skerry.models.volumes import DiskOrder, Volume, VolumeClaim
from skerry.networks import shares
from skerry.runtime.errors import Forbidden, Invalid, NoCapacity


class _Offer(NamedTuple):
    disk: DiskOrder
    # For its copies, if it has none.
    hosts: tuple[str, ...]
    project_id: str


def offer(
    tx: Transaction, site: SiteFacts, order: LaunchOrder, flavor: ServerFlavor, hosts: list[str]
) -> list[list[_Offer]] | None:
    if not order.disks:
        return None
    if len(hosts) > 1 and not all(disk.new for disk in order.disks):
        raise Invalid("Several servers cannot share a volume. Nothing was done.")
    room, offers = copies.Room(tx), []
    room.free.subtract({name: n * flavor.shape.disk_gb for name, n in Counter(hosts).items()})

    def for_disk(host: str, disk: DiskOrder) -> _Offer:
        rows.require_can_have(tx, room, host)
        if disk.new:
            rows.require_data(tx, room, disk.new.image_id)
            return _Offer(disk, room.take(disk.new.size_gb, disk.new.copies, host), order.disks_of)
        volume = tx.get(Volume, disk.volume_id)
        if volume is None or volume.goes_to or volume.project_id != order.disks_of:
            raise Invalid(f"{site.settings.site} has no volume {disk.volume_id}. Nothing was done.")
        if disk.is_root and not volume.is_bootable:
            raise Invalid(f"Volume {volume.id} is not bootable. Nothing was done.")
        return _Offer(disk, rows.hosts_to_attach(tx, room, volume, host), order.disks_of)

    try:
        for host in hosts:
            offers.append([for_disk(host, disk) for disk in order.disks])
    except NoCapacity:
        if len(offers) < order.min_count:
            raise
    if sizes := [disk.new.size_gb for disk in order.disks if disk.new]:
        with shares.naming(site.settings.site):
            rows.require_quota(
                tx, order.disks_of, len(offers) * len(sizes), len(offers) * sum(sizes)
            )
    return offers


def reserve(tx: Transaction, server: Server, offered: list[_Offer]) -> Server:
    for disk, hosts, project_id in offered:
        if project_id != server.project_id:
            raise Forbidden("A server takes only its own project's volumes.")
        if disk.new:
            number = site_number_of(server.id) or 0
            volume = rows.made(tx, server.site, number, server.project_id, server.user_id, disk.new)
        else:
            volume = rows.stored(tx, disk.volume_id)
        server = rows.attach(tx, server, replace(volume, current=volume.current or hosts), disk)
    return server


def release(tx: Transaction, server: Server) -> Server:
    """One that no host could boot keeps its volumes until it is deleted."""
    if not server.volumes or server.status != "DELETED":
        return server
    for mount in server.volumes:
        volume = rows.stored(tx, mount.volume_id)
        if mount.ends_with_server and volume.task != "detaching":
            rows.delete(tx, volume)
        else:
            copies.save(tx, rows.freed(volume))
    return replace(server, volumes=())


def follow(tx: Transaction, server: Server) -> None:
    """Its volumes' front is the host that was last told to have its guest on."""
    held = claims.claims_of(tx, server)
    told = [
        (guest.generation, claim.host)
        for claim in held
        if (guest := claim.guest) and guest.is_on and not guest.operation.has_never_run
    ]
    for mount in server.volumes:
        volume, names = rows.stored(tx, mount.volume_id), [claim.host for claim in held]
        resting = volume.guest_host if volume.guest_host in names else server.host
        host = max(told)[1] if told else resting
        others = (c.host for c in held if c.host != host and not c.is_removal)
        copies.save(tx, replace(volume, guest_host=host, standby=next(others, None)))


def require_can_follow(reader: Reader, server: Server) -> None:
    """Before it is given another host."""
    for volume in (rows.stored(reader, mount.volume_id) for mount in server.volumes):
        if not copies.working(reader, volume.current) or (volume.fault and not volume.is_new):
            raise NoCapacity(
                f"Volume {volume.id} has no copy that another host could use. Nothing was done. "
                "Bring its host back, or detach it."
            )


def check(reader: Reader) -> Iterator[Finding | None]:
    for volume in reader.query(Volume):
        within_reach = copies.working(reader, volume.current)
        if volume.fault:
            yield Finding("failed_volume", volume.id, volume.fault)
        elif volume.current and len(within_reach) < volume.copies:
            cure = f" {volume.joining} is making one." if volume.joining else ""
            has = f"It has {len(within_reach)} of its {volume.copies} copies on working hosts"
            yield Finding(
                "short_volume", volume.id, f"{has}, of {', '.join(volume.current)}.{cure}"
            )
        server = reader.get(Server, volume.server_id or "")
        if volume.server_id and not (server and volume.id in (m.volume_id for m in server.volumes)):
            yield Finding("leaked_volume", volume.id, f"{volume.server_id} does not have it.")
        yield None
    for claim in reader.query(VolumeClaim):
        is_leaked = not (claim.order.erases or reader.row(Volume, claim.volume_id))
        yield (
            Finding("leaked_volume", claim.volume_id, f"It holds room on {claim.host}.")
            if is_leaked
            else None
        )
