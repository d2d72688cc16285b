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

MAX_TOKEN_CHARS = 1536
MAX_BETWEEN = 16
SIGNATURE_BYTES = 64
PREFIX = "sk1."
"""Names the format, and is signed too, so that no other use of a key can yield a token."""

Method = Literal["password", "token", "application_credential"]
Id = Annotated[str, msgspec.Meta(min_length=1, max_length=64)]
Sequence = Annotated[int, msgspec.Meta(ge=0)]
Moment = Annotated[int, msgspec.Meta(ge=0, le=2**36)]


class Proof(msgspec.Struct, frozen=True, array_like=True, kw_only=True):
    """The bounds of a login, signed with the key that its secret gives. An exchange inherits it."""

    elevated: bool
    ends_s: Moment
    tick_id: Id
    last_tick: Sequence
    """It ends once that Tick has counted past this."""
    home_sequence: Sequence
    """How much of the log of the user's home the login saw. A revocation of it comes later."""
    signature: Annotated[bytes, msgspec.Meta(max_length=SIGNATURE_BYTES)] = b""
    voucher: Annotated[bytes, msgspec.Meta(max_length=32)] = b""
    """Stands in for the signature while the directory lacks the secret's login key."""


class Trustee(msgspec.Struct, frozen=True, array_like=True):
    """The user who logged in with a trust."""

    id: Id
    sequence: Sequence
    is_the_caller: bool
    """Otherwise it impersonates the trustor."""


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
    withdrawals: int = 0
    """How many Endings of its grant the signer knew of. None exists while 0.6.0 reads this.

    It means nothing without `proof`, as 0.6.0 put the lead of its clock here, in seconds.
    """
    proof: Proof | None = None
    """None if version 0.6.0 signed it, or the token that it was exchanged from."""
    trustee: Trustee | None = None
    """Its credential is then a trust, its user is the trustor, and its proof is the trustee's."""
    image_pass: Annotated[bytes, msgspec.Meta(max_length=SIGNATURE_BYTES)] = b""
    """The user's signature for images' keepers (`identity/image_passes.py`)."""

    @property
    def login(self) -> "Claims":
        """As they were before any trust was applied."""
        if (trustee := self.trustee) is None:
            return self
        unscoped = msgspec.structs.replace(self, project_id=None, role=None, credential_id=None)
        return msgspec.structs.replace(
            unscoped, user_id=trustee.id, user_sequence=trustee.sequence, trustee=None
        )

    @property
    def of_caller(self) -> "Claims":
        return self.login if self.trustee and self.trustee.is_the_caller else self

    @property
    def is_elevated(self) -> bool:
        return self.elevated or self.role == "admin"

    @property
    def needs_region(self) -> bool:
        """Whether it may be good at other sites only if a region signed it."""
        return self.is_elevated or bool(self.proof and self.proof.voucher)


_DECODER = msgspec.msgpack.Decoder(Claims)


class Unverified(msgspec.Struct, frozen=True):
    claims: Claims
    signed: bytes
    signature: bytes

    def signing_key(self, public_keys: Iterable[bytes]) -> bytes | None:
        """Which of these keys made the signature, if any."""
        return next((k for k in public_keys if is_signed_by(k, self.signature, self.signed)), None)


def is_signed_by(public_key: bytes, signature: bytes, message: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, message)
    except (InvalidSignature, ValueError):
        return False
    return True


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
