"""Making, attaching and deleting a volume, with its project's quota."""

from skerry.compute import claims
from skerry.compute.attachments.volumes import copies
from skerry.identity import Tokens
from skerry.images import vouchers
from skerry.mapper import Reader, Transaction, replace
from skerry.models.directory import Image
from skerry.models.hosts import NUMBERS_PER_SITE
from skerry.models.servers import Mount, Server
from skerry.models.volumes import DEVICES, ROOT_DEVICE, DiskOrder, NewVolume, Volume, new_volume_id
from skerry.networks import shares
from skerry.runtime.errors import Conflict, Invalid
from skerry.runtime.release import V0_9


def stored(reader: Reader, volume_id: str) -> Volume:
    volume = reader.get(Volume, volume_id)
    assert volume is not None, f"volume {volume_id} is in use, and has no record"
    return volume


def require_quota(reader: Reader, project_id: str, count: int, size_gb: int) -> None:
    if count:
        shares.require_room(reader, project_id, "volumes", count)
    shares.require_room(reader, project_id, "gigabytes", size_gb)


def charge(tx: Transaction, project_id: str, count: int, size_gb: int) -> None:
    shares.count(tx, project_id, "volumes", count)
    shares.count(tx, project_id, "gigabytes", size_gb)


def require_status(volume: Volume, *allowed: str) -> None:
    if volume.status not in allowed:
        more = f" {volume.fault}" if volume.fault else ""
        raise Invalid(
            f"Invalid volume: {volume.id} is {volume.status}, and must be {' or '.join(allowed)}."
            f"{more} Nothing was done."
        )


def require_data(reader: Reader, room: copies.Room, image_id: str | None) -> None:
    image = reader.get(Image, image_id or "")
    if room.is_real and image and not (image.file or image.location):
        raise Invalid(f"Image {image_id} has no data to put on a volume. Nothing was done.")


def require_can_have(reader: Reader, room: copies.Room, name: str) -> None:
    host = claims.host_named(reader, name)
    if host.format < V0_9 or host.real_guests != room.is_real:
        raise Conflict(
            "The server's host runs an older release, or has the fake driver beside real hosts, "
            "so it cannot have volumes. Nothing was done."
        )


def hosts_to_attach(
    reader: Reader, room: copies.Room, volume: Volume, near: str
) -> tuple[str, ...]:
    if volume.server_id:
        raise Invalid(
            f"Invalid volume: {volume.id} is already attached to {volume.server_id}, and Skerry "
            "has no multi-attach. Nothing was done."
        )
    require_status(volume, "available")
    if volume.current:
        return volume.current
    require_data(reader, room, volume.image_id)
    return room.take(volume.size_gb, volume.copies, near)


def made(
    tx: Transaction, site: str, number: int, project_id: str, user_id: str, new: NewVolume
) -> Volume:
    """It is charged, and is the caller's to save."""
    charge(tx, project_id, 1, new.size_gb)
    return Volume(
        id=new_volume_id(number, tx.now_ms, tx.random),
        project_id=project_id,
        user_id=user_id,
        site=site,
        created_at=tx.now_ms,
        updated_at=tx.now_ms,
        size_gb=new.size_gb,
        copies=new.copies,
        image_id=new.image_id,
        is_bootable=new.image_id is not None,
        name=new.name,
        description=new.description,
        metadata=new.metadata,
    )


def vouch(tx: Transaction, tokens: Tokens, volume_id: str, user_id: str, token: str) -> None:
    """So that its site may read the image that it is about to be given."""
    volume = stored(tx, volume_id)
    if volume.is_new and volume.current and volume.image_id:
        site = claims.host_named(tx, volume.front).number // NUMBERS_PER_SITE
        vouchers.note_image(tx, tokens, volume.image_id, site, user_id, token)


def attach(tx: Transaction, server: Server, volume: Volume, disk: DiskOrder) -> Server:
    """The server is the caller's to save."""
    taken = {mount.device for mount in server.volumes}
    device = ROOT_DEVICE if disk.is_root else next((d for d in DEVICES if d not in taken), None)
    if device is None:
        raise Invalid(f"A server has at most {len(DEVICES)} data volumes. Nothing was done.")
    volume = replace(volume, server_id=server.id, device=device, attached_at=tx.now_ms)
    copies.save(tx, replace(volume, task="attaching", guest_host=server.host))
    mount = Mount(volume.id, device, disk.ends_with_server, disk.tag)
    return replace(server, volumes=(*server.volumes, mount))


def freed(volume: Volume) -> Volume:
    task = volume.task if volume.task == "extending" else "creating" if volume.is_new else None
    return replace(volume, server_id=None, device="", guest_host=None, standby=None, task=task)


def detached(tx: Transaction, volume: Volume) -> Volume:
    """Its guest has let it go, or is off. The volume is the caller's to save."""
    if server := tx.get(Server, volume.server_id or ""):
        kept = tuple(mount for mount in server.volumes if mount.volume_id != volume.id)
        tx.put(server.stamped(tx.now_ms), volumes=kept)
    return freed(volume)


def delete(tx: Transaction, volume: Volume) -> None:
    charge(tx, volume.project_id, -1, -volume.size_gb)
    copies.erase(tx, volume)
