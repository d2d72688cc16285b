"""A user's own signature on a login, without which a node's token key acts as nobody.

A secret gives a private key (`passwords.py`), of which the directory has only the public half. The
login signs who logged in and for how long. The node that signs the token adds the project and the
role, and each checker looks those up in its own copy.

A secret from before version 0.7.0 has no public key until a region has seen it at a login. Until
then a voucher, which is keyed by the stored digest, stands in. Every site has that digest, so such
a token counts only if a region signed it, or at the one site that did.
"""

import hmac

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from skerry.directory.claims import Claims, Proof, Trustee, is_signed_by
from skerry.mapper import Reader, replace
from skerry.models.directory import ApplicationCredential, SecretHash, User


def signed(claims: Claims, proof: Proof, stored: SecretHash, key: Ed25519PrivateKey) -> Claims:
    login = _login(claims, proof)
    voucher = b"" if stored.login_key else _voucher(stored, login)
    return replace(claims, proof=replace(proof, signature=key.sign(login), voucher=voucher))


def is_proven(claims: Claims, proof: Proof, stored: SecretHash) -> bool:
    if claims.expires_at_s > proof.ends_s or (claims.is_elevated and not proof.elevated):
        return False
    if stored.login_key:
        return is_signed_by(stored.login_key, proof.signature, _login(claims, proof))
    return hmac.compare_digest(proof.voucher, _voucher(stored, _login(claims, proof)))


def secret_of(
    reader: Reader, made: ApplicationCredential | None, trustee: Trustee | None
) -> SecretHash | None:
    """The one that a login with that credential or trust needs."""
    if made is None:
        return None
    if trustee is None:
        return None if made.trustee_id else made.secret
    user = reader.get(User, trustee.id)
    is_named = (trustee.id, trustee.is_the_caller) == (made.trustee_id, made.acts_as_trustee)
    return user.password if user and user.enabled and is_named else None


def _login(claims: Claims, proof: Proof) -> bytes:
    who = claims.user_id, claims.user_sequence, claims.credential_id, claims.audit_ids[-1]
    return msgspec.msgpack.encode(("login", who, replace(proof, signature=b"", voucher=b"")))


def _voucher(stored: SecretHash, login: bytes) -> bytes:
    return hmac.digest(stored.digest, login, "sha256")
