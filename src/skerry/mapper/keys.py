"""Tuples as bytes that sort as the tuples do.

No encoded value is a prefix of another, so the keys that extend a tuple are one range, and every
value starts below 0xff, so that range ends before `prefix + 0xff`.

A string is "s", its UTF-8 with each zero byte written as 0x00 0x01, and two zero bytes. An integer
is "i" and eight big-endian bytes of its value plus 2**63.
"""

from collections.abc import Sequence

from skerry.native import key

KeyPart = str | int | bytes


def pack(parts: Sequence[KeyPart]) -> bytes:
    return key(b"", *parts)


def pack_start(text: str) -> bytes:
    """What the packed form of every string that starts with this text begins with."""
    return pack([text])[:-2]


def range_end(prefix: bytes) -> bytes:
    return prefix + b"\xff"
