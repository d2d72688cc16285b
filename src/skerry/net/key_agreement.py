"""The X25519 form of an Ed25519 key, with which keys in the fleet map can agree on secrets."""

import hashlib

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

_PRIME = 2**255 - 19


def private_form(key: Ed25519PrivateKey) -> X25519PrivateKey:
    scalar = hashlib.sha512(key.private_bytes_raw()).digest()[:32]  # RFC 8032, 5.1.5
    return X25519PrivateKey.from_private_bytes(scalar)


def public_form(key: bytes) -> X25519PublicKey:
    """The same point on the curve's Montgomery form (RFC 7748, 4.1)."""
    y = int.from_bytes(key, "little") % 2**255
    u = (1 + y) * pow(1 - y, -1, _PRIME) % _PRIME
    return X25519PublicKey.from_public_bytes(u.to_bytes(32, "little"))
