"""A server as the index holds it: one bytes object, which the garbage collector never visits.

    id (16) | tag (8) | revision (8) | body's offset (2) | project | label | body

The tag is a hash of the body. The label is "\\x01STATUS\\nNAME\\n", so that the commonest filters
can rule out a row, or a whole block of them, without decoding it.
"""

from collections.abc import Callable, Iterable
from functools import lru_cache, reduce
from hashlib import blake2b
from operator import itemgetter, xor
from typing import Any

import msgspec

from skerry.models.servers import Server, site_number_of
from skerry.native import framed_row

Row = bytes

ID_BYTES = 16
TAG = slice(16, 24)
REVISION = slice(24, 32)
PROJECT_AT = 34
LABEL_MARK = 1
MAX_KEPT_KEYS = 1 << 15

framed = framed_row
_tag_of = itemgetter(TAG)
_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Server).decode
_decode_many = msgspec.msgpack.Decoder(list[Server]).decode
# A server's first fields.
_Head: Any = msgspec.defstruct(
    "Head", [("revision", int), ("id", str), ("project_id", str)], array_like=True, gc=False
)
head_of: Callable[[Any], Server] = msgspec.msgpack.Decoder(_Head).decode


def pack(server: Server) -> Row:
    return framed(_encode(server))


def unpack(row: Row) -> Server:
    return _decode(body_of(row))


def is_well_formed(row: Row, site_number: int) -> bool:
    """Whether this site could have packed it. One bad row would otherwise fail every listing."""
    try:
        server = unpack(row)
        return (
            site_number_of(server.id) == site_number
            and server.project_id.isprintable()
            and server.project_id != ""
            and framed(body_of(row)) == row
        )
    except (msgspec.DecodeError, IndexError, ValueError, OverflowError, RecursionError):
        return False


def id_bytes(server_id: str) -> bytes:
    return bytes.fromhex(server_id.replace("-", ""))


def site_of(row_or_id: bytes) -> int:
    return (row_or_id[8] & 0x7F) << 8 | row_or_id[9]


def sites_of(rows: list[Row]) -> set[int]:
    return {(row[8] & 0x7F) << 8 | row[9] for row in rows}


def project_of(row: Row) -> bytes:
    return row[PROJECT_AT : row.index(LABEL_MARK, PROJECT_AT)]


@lru_cache(MAX_KEPT_KEYS)
def key_of(project: bytes) -> int:
    """A quarter of the size of a project's id."""
    return int.from_bytes(blake2b(project, digest_size=8).digest())


def label_of(row: Row) -> bytes:
    return row[row.index(LABEL_MARK, PROJECT_AT) : row[32] << 8 | row[33]]


def body_of(row: Row) -> bytes:
    return row[row[32] << 8 | row[33] :]


def digest_of(rows: Iterable[Row]) -> int:
    return reduce(xor, map(int.from_bytes, map(_tag_of, rows)), 0)


def status_label(status: str) -> bytes:
    return f"\x01{status}\n".encode()


def join_bodies(rows: list[Row]) -> bytes:
    """The rows as one MessagePack array, made without decoding them."""
    return b"".join([b"\xdd", len(rows).to_bytes(4), *[r[r[32] << 8 | r[33] :] for r in rows]])


def split_bodies(joined: bytes) -> list[Server]:
    return _decode_many(joined)
