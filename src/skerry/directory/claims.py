"""The token format: base64url of MessagePack claims followed by their Ed25519 signature."""

import base64
import binascii
from collections.abc import Iterable
from typing import Annotated, Literal

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from skerry.models.directory import Role
from skerry.runtime.errors import Unauthenticated

MAX_TOKEN_CHARS = 1024
MAX_BETWEEN = 16
SIGNATURE_BYTES = 64
PREFIX = "sk1."
"""Names the format, and is signed too, so that no other use of a key can yield a token."""

Method = Literal["password", "token", "application_credential"]
Id = Annotated[str, msgspec.Meta(min_length=1, max_length=64)]
Sequence = Annotated[int, msgspec.Meta(ge=0)]
Moment = Annotated[int, msgspec.Meta(ge=0, le=2**36)]


class Claims(msgspec.Struct, frozen=True, array_like=True, kw_only=True):
    signer: Annotated[str, msgspec.Meta(max_length=255)]
    user_id: Id
    user_sequence: Sequence
    """The state of the user's home that the signer saw."""
    project_id: Id | None
    project_sequence: Sequence
    role: Role | None
    """The strongest role; None if the token has no project."""
    elevated: bool
    """Whether it is, or can be exchanged for, an admin's token."""
    method: Method
    credential_id: Id | None
    audit_ids: Annotated[tuple[Id, ...], msgspec.Meta(min_length=1, max_length=2)]
    """Its own, then that of the login which it descends from."""
    issued_at_s: Moment
    expires_at_s: Moment
    versions: tuple[Sequence, Sequence] | None = None
    """Those of the project and the grant that were read, of which `project_sequence` is the later.

    A copy can hold a later change to one and lack an earlier change to the other.
    """
    between: Annotated[tuple[Id, ...], msgspec.Meta(max_length=MAX_BETWEEN)] = ()
    """The audit ids of the tokens that it descends from, other than the login's."""
    restored_at: Sequence = 0
    """The latest restore of its signer's group."""
    ahead_s: Moment = 0
    """The most that a checker may allow for being ahead of the fleet's time: its signer's lead, or
    less if the token would then outlive its parent or its credential."""


_DECODER = msgspec.msgpack.Decoder(Claims)


class Unverified(msgspec.Struct, frozen=True):
    claims: Claims
    signed: bytes
    signature: bytes

    def signing_key(self, public_keys: Iterable[bytes]) -> bytes | None:
        """Which of these keys made the signature, if any."""
        for key in public_keys:
            try:
                Ed25519PublicKey.from_public_bytes(key).verify(self.signature, self.signed)
            except (InvalidSignature, ValueError):
                continue
            return key
        return None


def sign(claims: Claims, key: Ed25519PrivateKey) -> str:
    payload = msgspec.msgpack.encode(claims)
    return _spell(payload + key.sign(PREFIX.encode() + payload))


def parse(token: str) -> Unverified:
    """Split a token without trusting it. Each token has exactly one spelling."""
    if len(token) <= MAX_TOKEN_CHARS:
        try:
            raw = base64.urlsafe_b64decode(token[len(PREFIX) :] + "==")
            payload, signature = raw[:-SIGNATURE_BYTES], raw[-SIGNATURE_BYTES:]
            if _spell(raw) == token:
                return Unverified(_DECODER.decode(payload), PREFIX.encode() + payload, signature)
        except (binascii.Error, ValueError, msgspec.DecodeError, RecursionError):
            pass
    raise Unauthenticated("The token is malformed. Log in again.")


def _spell(raw: bytes) -> str:
    return PREFIX + base64.urlsafe_b64encode(raw).rstrip(b"=").decode()
