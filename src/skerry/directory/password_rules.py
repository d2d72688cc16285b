"""A chosen password that may be an admin's is stored so that no site can guess at it.

A guess needs the hash's salt. So the home hides that salt, under a key that only regions hold. The
record is the same in every copy, and its login key still checks tokens. A new user's salt is hidden
until its first role shows what it is (`identity/hiding.py`, journal/design/hidden-salts.md).
"""

import hmac

from skerry.mapper import Reader, replace
from skerry.models.directory import Grant, SaltKey, SecretHash, User


def hidden(reader: Reader, stored: SecretHash) -> SecretHash:
    """It stays as it is while this region has no key, as during an upgrade."""
    key = None if stored.hidden_by else reader.query(SaltKey).first()
    return replace(stored, salt=_masked(key, stored), hidden_by=key.id) if key else stored


def opened(reader: Reader, stored: SecretHash) -> SecretHash | None:
    """None if this region lacks the key."""
    if not stored.hidden_by:
        return stored
    key = reader.get(SaltKey, stored.hidden_by)
    return replace(stored, salt=_masked(key, stored), hidden_by="") if key else None


def as_stored(reader: Reader, before: User | None, after: User, is_own: bool) -> User:
    """`is_own` is for a change with no token, which alone may hide or open a password."""
    held, new = before.password if before else None, after.password
    if new is None:
        return after
    if held and held.is_same(new) and held.login_key and not (is_own and new.login_key):
        return replace(after, password=held)
    grants = reader.query(Grant).where(user_id=after.id)
    may_be_admin = held.hidden_by and not held.is_same(new) if held else not grants.first()
    if not new.is_random and (may_be_admin or any("admin" in grant.roles for grant in grants)):
        return replace(after, password=hidden(reader, new))
    return after


def _masked(key: SaltKey, stored: SecretHash) -> bytes:
    mask = hmac.digest(key.secret, stored.digest, "sha256")
    return bytes(a ^ b for a, b in zip(stored.salt, mask, strict=False))
