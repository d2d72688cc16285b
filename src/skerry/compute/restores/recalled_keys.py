"""Idempotency keys that hosts keep, with a server or with its delete."""

from contextlib import suppress

import msgspec

from skerry.mapper import Reader, Transaction, replace
from skerry.models.servers import LaunchKey, Server
from skerry.models.usage import EndedUse

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(LaunchKey).decode


def key_of(reader: Reader, server: Server) -> LaunchKey | None:
    """Of its other servers it names only the first, which a repeat is answered with."""
    key = reader.get(LaunchKey, server.project_id, server.launch_key) if server.launch_key else None
    return key and replace(key, server_ids=() if server.launch_index == 0 else key.server_ids[:1])


def for_delete(reader: Reader, server: Server) -> bytes:
    """Without the password, as a host keeps a delete long after its guest."""
    key = key_of(reader, server)
    return _encode(replace(key, sealed_password=None)) if key else b""


def take_back_deleted(tx: Transaction, packed: bytes, server_id: str) -> None:
    with suppress(msgspec.DecodeError):
        take_back(tx, _decode(packed), server_id, is_live=False)


def take_back(tx: Transaction, key: LaunchKey, server_id: str, is_live: bool) -> None:
    held = tx.get(LaunchKey, key.project_id, key.key)
    if held and held.reservation_id == key.reservation_id:
        key = replace(held, sealed_password=held.sealed_password or key.sealed_password)
    elif held and held.server_ids and _stays(tx, held, server_id, is_live):
        return
    tx.put(key, server_ids=tuple(sorted({*key.server_ids, server_id})))


def _stays(reader: Reader, held: LaunchKey, server_id: str, is_live: bool) -> bool:
    """Whether a key that was used twice stays with the servers that it has. Ids sort by age."""
    is_in_use = held.revision > reader.restored_at and any(
        reader.row(Server, each) and not reader.row(EndedUse, each) for each in held.server_ids
    )
    return is_in_use or (not is_live and max(held.server_ids) > server_id)
