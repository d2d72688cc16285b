"""A user for each guest's QEMU, which can open that guest's disks and no other's.

The files stay the agent's, so that it can measure, copy and resize them. Access lists let the user
in. It needs no account, and its id comes from its server's.
"""

import hashlib
import os
import stat
import struct
from pathlib import Path

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt.files import BASE, GuestFiles

# Above the ranges that Debian and systemd give out, and below 2^31.
PROBE_USER, USER_COUNT = 0x7000_0000, 0x0F00_0000
_READ, _WRITE, _SEARCH = 4, 2, 1
# The kinds of entry in the kernel's form of an access list, in its order.
_OWNER, _USER, _GROUP, _MASK, _OTHERS = 0x01, 0x02, 0x04, 0x10, 0x20
_ACCESS_LIST_VERSION, _NOBODY = 2, 0xFFFF_FFFF


def user_of(server_id: str) -> int:
    return PROBE_USER + 1 + int.from_bytes(hashlib.sha256(server_id.encode()).digest()) % USER_COUNT


def admit(files: GuestFiles) -> int:
    """Returns the guest's user. Its directory is DATA/guests/HOST/SERVER."""
    directory = files.directory
    user, (host, guests, data) = user_of(directory.name), directory.parents[:3]
    if any(user_of(other.name) == user and other != directory for other in host.iterdir()):
        raise GuestFailure("Another guest on the host has the user that this one would get.")
    for parent in (host, guests, data):
        _add_mode(parent, stat.S_IXOTH)
    _allow(directory, user, _SEARCH)
    for disk in files.disk, *files.more_disks():
        _allow(disk, user, _READ | _WRITE)
    _allow(files.config_drive, user, _READ)
    # Guests share an image's file, but each reaches it only through its own directory.
    for image in directory.glob(f"{BASE}*"):
        _add_mode(image, stat.S_IROTH)
    return user


def admit_to_copy(server_id: str, copy: Path) -> None:
    """Let its QEMU write a snapshot to DATA/incoming/DIRECTORY/FILE."""
    _add_mode(copy.parents[1], stat.S_IXOTH)
    _allow(copy.parent, user_of(server_id), _SEARCH)
    _allow(copy, user_of(server_id), _READ | _WRITE)


def admit_to_socket(server_id: str, socket: Path) -> None:
    """Let its QEMU connect to DATA/DIRECTORY/SOCKET."""
    _add_mode(socket.parent, stat.S_IXOTH)
    _allow(socket, user_of(server_id), _READ | _WRITE)


def admit_probe(disk: Path) -> int:
    _add_mode(disk.parent, stat.S_IXOTH)
    _allow(disk, PROBE_USER, _READ | _WRITE)
    return PROBE_USER


def _add_mode(path: Path, bit: int) -> None:
    if not (mode := path.stat().st_mode) & bit:
        path.chmod(mode | bit)


def _allow(path: Path, user: int, rights: int) -> None:
    """Nobody else but its owner keeps any right to it."""
    entries = (
        (_OWNER, path.stat().st_mode >> 6 & 7, _NOBODY),
        (_USER, rights, user),
        (_GROUP, 0, _NOBODY),
        (_MASK, rights, _NOBODY),
        (_OTHERS, 0, _NOBODY),
    )
    packed = b"".join(struct.pack("<HHI", *entry) for entry in entries)
    os.setxattr(path, "system.posix_acl_access", struct.pack("<I", _ACCESS_LIST_VERSION) + packed)
