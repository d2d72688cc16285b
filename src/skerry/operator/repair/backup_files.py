"""A backup at rest. It holds password hashes and tenants' user data, so it is encrypted.

A file is the header, a random nonce, and the snapshot under ChaCha20-Poly1305 (RFC 8439). The key
changes with the fleet's authority, and every earlier one is kept for the files that it made.
"""

import os
import secrets
from collections.abc import Iterable
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from skerry.node.care.web_certificates import WebAuthority
from skerry.node.private_files import require_private, write_private
from skerry.operator.install.register import Register
from skerry.operator.repair import logbook
from skerry.operator.repair.logbook import Fullest
from skerry.runtime.errors import Conflict
from skerry.store.frames import Damaged
from skerry.store.snapshot import SnapshotHead, read_snapshot

HEADER = b"skerry encrypted backup 1\n"
NONCE_BYTES, KEY_BYTES = 12, 32
LATER_KEYS_FILE = "later-backups.key"
# For a survivor that holds less than a backup which is no longer where it was written.
BEHIND_PREFIX = "behind-"


def encrypt(register: Register, snapshot: bytes) -> bytes:
    nonce = secrets.token_bytes(NONCE_BYTES)
    return HEADER + nonce + ChaCha20Poly1305(_keys(register)[-1]).encrypt(nonce, snapshot, HEADER)


def decrypt(register: Register, file: bytes) -> bytes:
    """Version 0.1.0 wrote the bare snapshot, which is returned as it is."""
    if not file.startswith(HEADER):
        return file
    body = file.removeprefix(HEADER)
    for key in reversed(_keys(register)):
        with suppress(InvalidTag, ValueError):
            return ChaCha20Poly1305(key).decrypt(body[:NONCE_BYTES], body[NONCE_BYTES:], HEADER)
    raise Damaged(
        f"That is not a whole backup of the fleet in {register.path}: it is damaged, or was made "
        "with another operator's directory, or after a `skerry rotate authority` that this copy "
        "lacks. Nothing was changed."
    )


def replace_key(register: Register) -> None:
    """By one from the present authority's, so that a rotation which is run again makes the same."""
    secret, (_, *later) = register.authority.key.private_bytes_raw(), _keys(register)
    key = HKDF(SHA256(), KEY_BYTES, salt=None, info=HEADER).derive(secret)
    if key not in later:
        write_private(register.path / LATER_KEYS_FILE, b"".join((*later, key)))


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


def _keys(register: Register) -> list[bytes]:
    """The oldest first."""
    first = WebAuthority(require_private(register.backup_key_file).read_bytes()).derived_key(HEADER)
    file = register.path / LATER_KEYS_FILE
    later = require_private(file).read_bytes() if file.exists() else b""
    return [first, *(later[at : at + KEY_BYTES] for at in range(0, len(later), KEY_BYTES))]
