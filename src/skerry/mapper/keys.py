"""Tuples as bytes that sort as the tuples do.

No encoded value is a prefix of another, so the keys that extend a tuple are one range, and every
value starts below 0xff, so that range ends before `prefix + 0xff`.
"""

from collections.abc import Sequence

KeyPart = str | int | bytes

_INT_OFFSET = 1 << 63


def pack(parts: Sequence[KeyPart]) -> bytes:
    packed = b""
    for part in parts:
        if type(part) is str and part.isascii() and "\0" not in part:
            packed += b"s" + part.encode() + b"\0\0"
        elif isinstance(part, int):
            packed += b"i" + (part + _INT_OFFSET).to_bytes(8)
        else:
            raw = part if isinstance(part, bytes) else part.encode("utf-8", "surrogatepass")
            packed += b"s%b\x00\x00" % raw.replace(b"\x00", b"\x00\x01")
    return packed


def pack_start(text: str) -> bytes:
    """What the packed form of every string that starts with this text begins with."""
    return pack([text])[:-2]


def range_end(prefix: bytes) -> bytes:
    return prefix + b"\xff"
