"""What a site shows an image's keeper in place of a token, as the keeper may be stolen.

A login signs a second message, which says only who its user is. No route takes that signature, and
no token can be made from it. It opens the images of that user's projects, and an admin's no more.
"""

import base64

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from skerry.directory import claims as token_format
from skerry.directory import endings
from skerry.directory.claims import Claims, Id, Trustee, is_signed_by
from skerry.identity import proofs
from skerry.mapper import Reader, replace
from skerry.models.directory import ApplicationCredential, Grant, Project, User

PREFIX = "skp1."


class _Pass(msgspec.Struct, frozen=True, array_like=True):
    user_id: Id
    credential_id: Id | None
    trustee: Trustee | None
    signature: bytes


def signed(claims: Claims, key: Ed25519PrivateKey) -> Claims:
    """With the key that the login's secret gives."""
    return replace(claims, image_pass=key.sign(_message(_of(claims))))


def pass_in(token: str) -> str:
    """Empty for a token of 0.8.0."""
    found = _of(token_format.parse(token).claims)
    text = base64.b64encode(msgspec.msgpack.encode(found)).decode()
    return PREFIX + text if found.signature else ""


def opens(reader: Reader, text: str, project_id: str) -> bool:
    """It ends with its password, credential or role, and not with its token."""
    try:
        shown = msgspec.msgpack.decode(base64.b64decode(text.removeprefix(PREFIX)), type=_Pass)
    except (ValueError, msgspec.DecodeError):
        return False
    user = endings.read(reader, User, shown.user_id)
    project = endings.read(reader, Project, project_id)
    grant = endings.read(reader, Grant, project_id, shown.user_id)
    if not (user and user.enabled and project and project.enabled and grant and grant.roles):
        return False
    secret = None if shown.trustee else user.password
    if shown.credential_id is not None:
        made = endings.read(reader, ApplicationCredential, shown.credential_id)
        is_its_scope = made and (made.user_id, made.project_id) == (user.id, project_id)
        secret = proofs.secret_of(reader, made, shown.trustee) if is_its_scope else None
    key = secret and secret.login_key
    return is_signed_by(key, shown.signature, _message(shown)) if key else False


def _of(claims: Claims) -> _Pass:
    return _Pass(claims.user_id, claims.credential_id, claims.trustee, claims.image_pass)


def _message(shown: _Pass) -> bytes:
    """A trust may be applied in an exchange, where no secret is at hand, so it is not signed."""
    who = (shown.trustee.id, None) if shown.trustee else (shown.user_id, shown.credential_id)
    return msgspec.msgpack.encode(("image pass", who))
