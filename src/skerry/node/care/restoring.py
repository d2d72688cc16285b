"""A backup on its way into a node's data directory.

A restored replica must never meet one that has yet to be restored: the two would serve together,
and the second restore would then drop what they had acknowledged. So the file has three names.

1. UPLOAD: it is received and checked while the node serves.
2. HELD: the replica takes no part in its group, also after a restart.
3. RELEASED, once every member holds: it takes effect at the next start. That step can be repeated
   after a crash, and it keeps the replica that it replaces.
"""

import hashlib
import logging
import os
import shutil
import tempfile
from pathlib import Path

import msgspec

from skerry.node.care.orders import Hold
from skerry.node.private_files import rename_durably, write_private
from skerry.runtime import Runtime
from skerry.runtime.disk import BootMemory, DirectoryDisk, sync_directory
from skerry.runtime.errors import Conflict, Invalid
from skerry.store import restore_replica
from skerry.store.frames import Damaged
from skerry.store.snapshot import read_snapshot

UPLOAD = "backup.upload"
HELD_PREFIX = "backup.held-"
RELEASED = "backup.released"
# Version 0.2.0 leaves this if a restore's restart also upgrades it. It lacks the common plan.
UNPLANNED = "backup.pending"
KEPT_PREFIX = "before-restore-"
# The backup is on the disk twice as it is held, and again as it becomes the replica's snapshot.
COPIES = 2
SPARE_BYTES = 1 << 20
WHY_HELD = "it is stopped for a restore; if that was interrupted, run `skerry group restore` again"

log = logging.getLogger(__name__)


class _Plan(msgspec.Struct, frozen=True):
    """The same on every member, however late it restores."""

    revision: int
    voters: list[str]
    backup: bytes


def receive(data_dir: Path, offset: int, data: bytes, size: int = 0) -> None:
    if offset == 0:
        _drop_upload(data_dir)
        free, needed = shutil.disk_usage(data_dir).free, COPIES * size + SPARE_BYTES
        if free < needed:
            raise Conflict(
                f"{data_dir} has {free:,} bytes free, and the restore needs {needed:,}. "
                "Make room there, as by removing the before-restore-* of earlier ones."
            )
    with open(os.open(data_dir / UPLOAD, os.O_RDWR | os.O_CREAT, 0o600), "r+b") as file:
        if not 0 <= offset <= file.seek(0, os.SEEK_END):
            raise Conflict("Part of the backup is missing. Run the command again.")
        file.seek(offset)
        file.write(data)
        file.truncate()
        file.flush()
        os.fsync(file.fileno())


def _drop_upload(data_dir: Path) -> None:
    """With any draft of the held file that a crash left."""
    for file in (data_dir / UPLOAD, *data_dir.glob(f".{HELD_PREFIX}*")):
        file.unlink(missing_ok=True)


def check_upload(data_dir: Path, group: str, sha256: bytes) -> bytes:
    backup = (data_dir / UPLOAD).read_bytes()
    if hashlib.sha256(backup).digest() != sha256:
        raise Conflict("The uploaded backup is not the one that was sent. Run the command again.")
    check_backup(backup, group)
    return backup


def check_backup(backup: bytes, group: str) -> None:
    try:
        found = read_snapshot(backup).head.group
    except Damaged as error:
        raise Invalid(f"That is not a whole backup: {error} Nothing was changed.") from None
    if found != group:
        raise Invalid(f"This is a backup of {found}, not of {group}. Nothing was changed.")


def hold(data_dir: Path, group: str, order: Hold) -> None:
    """The revision is in the file's name, so a late order from an earlier try releases nothing."""
    held = data_dir / f"{HELD_PREFIX}{order.revision}"
    if not held.exists():
        backup = check_upload(data_dir, group, order.sha256)
        write_private(held, msgspec.msgpack.encode(_Plan(order.revision, order.voters, backup)))
        (data_dir / UPLOAD).unlink()
    for earlier in set(data_dir.glob(f"{HELD_PREFIX}*")) - {held}:
        earlier.unlink()
    sync_directory(data_dir)


def why_held(data_dir: Path) -> str | None:
    return WHY_HELD if any(data_dir.glob(f"{HELD_PREFIX}*")) else None


def release(data_dir: Path, revision: int) -> bool:
    """Returns False if nothing is held for that revision, as when the order is a repeat."""
    held = data_dir / f"{HELD_PREFIX}{revision}"
    if is_held := held.exists():
        rename_durably(held, data_dir / RELEASED)
    return is_held


def abandon(data_dir: Path, revision: int | None) -> bool:
    """Returns whether the replica was held for that revision, and so must be started again."""
    _drop_upload(data_dir)
    held = data_dir / f"{HELD_PREFIX}{revision}"
    if is_held := held.exists():
        held.unlink()
        sync_directory(data_dir)
    return is_held


async def restore_if_released(
    runtime: Runtime, data_dir: Path, boot_memory: BootMemory, group: str
) -> None:
    _drop_upload(data_dir)
    if (data_dir / UNPLANNED).exists():
        rename_durably(data_dir / UNPLANNED, data_dir / f"{HELD_PREFIX}0")
    released = data_dir / RELEASED
    if not released.exists():
        return
    plan = msgspec.msgpack.decode(released.read_bytes(), type=_Plan)
    kept = Path(tempfile.mkdtemp(prefix=KEPT_PREFIX, dir=data_dir))
    for file in [*data_dir.glob("log-*"), *data_dir.glob("snapshot-*")]:
        file.replace(kept / file.name)
    disk = DirectoryDisk(data_dir)
    await restore_replica(
        disk, boot_memory, group, plan.voters, runtime, plan.backup, plan.revision
    )
    released.unlink()
    # Were the file to come back after a power cut, the next start would restore again.
    sync_directory(data_dir)
    log.warning("restored from a backup; the replica that it replaces is in %s", kept)
