"""A backup at rest. It holds password hashes and tenants' user data, so it is encrypted.

A file is the header, a random nonce, and the snapshot under ChaCha20-Poly1305 (RFC 8439).
"""

import os
import secrets
from collections.abc import Iterable
from datetime import UTC, datetime
from pathlib import Path

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

from skerry.node.install.register import Register
from skerry.node.install.web_certificates import WebAuthority
from skerry.node.private_files import require_private, write_private
from skerry.node.repair import logbook
from skerry.node.repair.logbook import Fullest
from skerry.runtime.errors import Conflict
from skerry.store.frames import Damaged
from skerry.store.snapshot import SnapshotHead, read_snapshot

HEADER = b"skerry encrypted backup 1\n"
NONCE_BYTES = 12
# For a survivor that holds less than a backup which is no longer where it was written.
BEHIND_PREFIX = "behind-"


def encrypt(register: Register, snapshot: bytes) -> bytes:
    nonce = secrets.token_bytes(NONCE_BYTES)
    return HEADER + nonce + _cipher(register).encrypt(nonce, snapshot, HEADER)


def decrypt(register: Register, file: bytes) -> bytes:
    """Version 0.1.0 wrote the bare snapshot, which is returned as it is."""
    if not file.startswith(HEADER):
        return file
    body = file.removeprefix(HEADER)
    try:
        return _cipher(register).decrypt(body[:NONCE_BYTES], body[NONCE_BYTES:], HEADER)
    except (InvalidTag, ValueError):
        raise Damaged(
            f"That is not a whole backup of the fleet in {register.path}: it is damaged, or was "
            "made with another operator's directory. Nothing was changed."
        ) from None


def save(register: Register, snapshot: bytes, directory: Path, *, is_salvaged: bool) -> Path:
    """The latest of a group's names is the file to restore, wherever the others are kept."""
    head = read_snapshot(snapshot).head
    fullest = logbook.read(register, head.group, Fullest)
    stamp = datetime.now(UTC).strftime("%Y%m%dT%H%M%SZ")
    path = directory / f"{head.group}.{stamp}.backup"
    is_fullest = not is_salvaged or _position(head) >= fullest.position
    if is_salvaged:
        others = [*directory.glob(f"{head.group}.*.backup"), Path(fullest.path)]
        refuse_if_behind(register, snapshot, filter(Path.is_file, others))
    if not is_fullest:
        path = path.with_name(BEHIND_PREFIX + path.name)
    write_private(path, encrypt(register, snapshot))
    # Backups may be taken from a read-only copy of the operator's directory.
    if is_fullest and os.access(register.path, os.W_OK):
        logbook.write(register, head.group, Fullest(_position(head), str(path.absolute())))
    return path


def refuse_if_behind(register: Register, salvaged: bytes, backups: Iterable[Path]) -> None:
    """A survivor may have been down for long, and its file would still have the latest name.

    Every file is read, as the one with the latest name may be damaged, or such a survivor's.
    """
    survivor = read_snapshot(salvaged).head
    fuller: list[tuple[tuple[int, int], Path]] = []
    for path in backups:
        try:
            head = read_snapshot(decrypt(register, path.read_bytes())).head
        except Damaged:
            continue
        # A name may hold dots, so the files of oslo.east look like oslo's.
        if head.group == survivor.group and _position(head) > _position(survivor):
            fuller.append((_position(head), path))
    if fuller:
        raise Conflict(f"That replica holds less than {max(fuller)[1]}. Restore that file instead.")


def _position(head: SnapshotHead) -> tuple[int, int]:
    return head.base.term, head.base.index


def _cipher(register: Register) -> ChaCha20Poly1305:
    """This key is never replaced, so the oldest copy of the directory will do."""
    first = WebAuthority(require_private(register.backup_key_file).read_bytes())
    return ChaCha20Poly1305(first.derived_key(HEADER))
