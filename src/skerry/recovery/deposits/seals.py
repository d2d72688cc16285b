"""A region's leader signs each state of a copy, so that a trustee can show no other.

A seal carries its signer's certificate. So any node of the fleet can check it, even after the
region's machines have been replaced. See journal/bugs/stolen-trustee-forges-its-copy.md.
"""

from collections.abc import Iterable
from hashlib import shake_256

import msgspec

from skerry.models.recovery import Deposit
from skerry.net.channel import MALFORMED
from skerry.net.link import Network
from skerry.net.signatures import signer_of
from skerry.net.topology import group_of

# MuHash's modulus, the largest safe prime of this length.
_BITS, _SHORTFALL = 3072, 1103717
_BYTES, _MASK, _PRIME = _BITS // 8, (1 << _BITS) - 1, (1 << _BITS) - _SHORTFALL

Rows = Iterable[tuple[bytes, bytes | None]]


class Digest(msgspec.Struct, frozen=True, array_like=True):
    """Of a set of rows: the product of their hashes, as a fraction, since dividing is slow."""

    added: bytes = b"\1"
    removed: bytes = b"\1"
    size: int = 0

    def after(self, added: Rows, removed: Rows = ()) -> "Digest":
        (above, more), (below, less) = _times(self.added, added), _times(self.removed, removed)
        return Digest(above, below, self.size + more - less)

    def joined(self, other: "Digest") -> "Digest":
        """With the rows of one that has had none removed."""
        product = _folded(int.from_bytes(self.added) * int.from_bytes(other.added))
        return Digest(product.to_bytes(_BYTES), self.removed, self.size + other.size)

    def has_same_rows(self, other: "Digest") -> bool:
        a, b, c, d = map(int.from_bytes, (self.added, self.removed, other.added, other.removed))
        return (a * d - c * b) % _PRIME == 0


class _Seal(msgspec.Struct, frozen=True, array_like=True):
    digest: Digest
    credential: bytes
    signature: bytes


def seal(network: Network, head: Deposit, digest: Digest) -> bytes:
    signature = network.key.sign(_statement(head, digest))
    return msgspec.msgpack.encode(_Seal(digest, network.credential, signature))


def sealed_digest(network: Network, region: str, head: Deposit) -> Digest | None:
    """What the copy's rows must come to, or None if no node of that region signed this head."""
    try:
        found = msgspec.msgpack.decode(head.seal, type=_Seal)
    except MALFORMED:
        return None
    signer = signer_of(network, found.credential, found.signature, _statement(head, found.digest))
    is_own = signer and signer.role == "region" and group_of(signer.name) == region == head.region
    return found.digest if is_own else None


def if_sealed(network: Network, region: str, head: Deposit) -> Deposit:
    """A trustee that shows anything else counts as one that has no copy."""
    return head if sealed_digest(network, region, head) else Deposit(region=region)


def _statement(head: Deposit, digest: Digest) -> bytes:
    trustees = head.trustees or head.sealed_for
    fields = ("skerry deposit", head.region, trustees, head.epoch, head.through, digest)
    return msgspec.msgpack.encode(fields)


def _times(factor: bytes, rows: Rows) -> tuple[bytes, int]:
    product, size = int.from_bytes(factor), 0
    for row in rows:
        if row[1] is not None:
            size += len(encoded := msgspec.msgpack.encode(row))
            product = _folded(product * int.from_bytes(shake_256(encoded).digest(_BYTES)))
    return product.to_bytes(_BYTES), size


def _folded(product: int) -> int:
    """Folding the upper half down first leaves the division almost nothing to do."""
    return ((product >> _BITS) * _SHORTFALL + (product & _MASK)) % _PRIME
