"""Files that hold secrets: written for their owner alone, and refused if anyone could read them."""

import fcntl
import os
import stat
import tempfile
from pathlib import Path

from skerry.runtime.disk import sync_directory
from skerry.runtime.errors import Conflict, Invalid


def make_private_directory(path: Path) -> Path:
    path.mkdir(mode=0o700, parents=True, exist_ok=True)
    return path


def write_private(path: Path, data: bytes, *, sync: bool = True) -> None:
    """Replace the file in one step, so that no reader sees a part of it or a wider mode."""
    handle, draft = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with open(handle, "wb") as file:
            file.write(data)
            if sync:
                file.flush()
                os.fsync(handle)
        os.replace(draft, path)
    except BaseException:
        Path(draft).unlink(missing_ok=True)  # Or it would keep a full disk full.
        raise
    if sync:
        sync_directory(path.parent)


def rename_durably(source: Path, target: Path) -> None:
    """Within one directory. A bare rename can be undone by a power cut."""
    source.replace(target)
    sync_directory(target.parent)


def lock_directory(directory: Path, if_taken: str) -> int:
    """Held until the returned descriptor is closed, or the process ends."""
    handle = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(handle, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(handle)
        raise Conflict(if_taken) from None
    return handle


def refuse_root_in(directory: Path) -> Path:
    """Its owner could not open the files that root would leave there."""
    if os.geteuid() == 0 != (owner := directory.stat().st_uid):
        raise Invalid(f"{directory} belongs to user {owner}. Run this as that user, not as root.")
    return directory


def require_private(path: Path) -> Path:
    if path.stat().st_mode & stat.S_IRWXO:
        raise Invalid(f"{path} holds a secret, but every user may open it. Run: chmod 600 {path}")
    return path
