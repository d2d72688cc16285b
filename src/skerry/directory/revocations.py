"""Revoked tokens: no number of them refuses another, and what they take up is bounded.

A user's first MAX_REVOCATIONS_PER_USER each have a record. Later ones go into one of SHARES records
for the password or credential that logged in. A full share forgets its oldest entry, and instead
voids all of its tokens that logged in before that was revoked. So a token can end early, once about
a thousand more of that secret's tokens have been revoked, but a revoked one never returns.

A share forgets and voids in one record, as a copy may be cut off between any two.
"""

import zlib

from skerry.directory import ticks
from skerry.directory.claims import Claims
from skerry.directory.placement import home_of
from skerry.mapper import Reader, Transaction, replace
from skerry.models.directory import ApplicationCredential, Revocation, User
from skerry.models.endings import Ending
from skerry.net.topology import Topology
from skerry.runtime.errors import NotFound

MAX_REVOCATIONS_PER_USER = 1000
SHARES, MAX_IN_A_SHARE = 16, 64
GRACE_MS = 86_400_000
"""A revocation outlives its token by a day, in case some site's clock is slow."""


def is_revoked(reader: Reader, claims: Claims) -> bool:
    logged_in_at = claims.proof.home_sequence if claims.proof else 0
    if claims.trustee:
        logged_in_at = claims.user_sequence  # Its proof tells of another user's home.
    for audit_id in (*claims.audit_ids, *claims.between):
        if reader.get(Revocation, claims.user_id, audit_id):
            return True
        share = reader.get(Revocation, claims.user_id, _share_id(claims.credential_id, audit_id))
        if share and (logged_in_at < share.logins_from or audit_id in dict(share.shared_by)):
            return True
    return False


def as_stored(tx: Transaction, topology: Topology, asked: Revocation, sequence: int) -> Revocation:
    """Its own record, or its share."""
    user_id, credential_id = asked.user_id, asked.credential_id
    count = ticks.count_of(tx, tick_id := ticks.tick_id_beside(topology, user_id))
    own = replace(asked, tick=count, tick_id=tick_id, shared_by=(), logins_from=0)
    held = tx.query(Revocation).where(user_id=user_id)
    live = held.keep(lambda old: not (old.shared_by or _has_lapsed(tx, old, count)))
    if live.count() < MAX_REVOCATIONS_PER_USER:
        return own
    if _has_lost_its_credential(tx, own):
        raise NotFound("The token has already ended, with its application credential.")
    share_id = _share_id(credential_id, asked.audit_id)
    share = tx.get(Revocation, user_id, share_id) or own
    entries = (*share.shared_by, (asked.audit_id, sequence))
    forgotten = [revoked_at for _, revoked_at in entries[:-MAX_IN_A_SHARE]]
    return replace(
        own,
        audit_id=share_id,
        expires_at=max(share.expires_at, own.expires_at),
        shared_by=entries[-MAX_IN_A_SHARE:],
        logins_from=max([share.logins_from, *forgotten]),
    )


def spent(tx: Transaction, newest: Revocation) -> list[Revocation]:
    """Those of its user's records whose tokens have all ended anyway."""
    return [
        old
        for old in tx.query(Revocation).where(user_id=newest.user_id)
        if old.audit_id != newest.audit_id
        and (
            _has_lapsed(tx, old, newest.tick)
            or (old.shared_by and _has_lost_its_credential(tx, old))
        )
    ]


def as_ending(tx: Transaction, topology: Topology, asked: Ending) -> Ending:
    """Away from the user's home nothing can be dated, so one too many ends all their tokens."""
    tick_id = ticks.tick_id_beside(topology, asked.id)
    own = replace(asked, tick=ticks.count_of(tx, tick_id), tick_id=tick_id)
    held = _endings_beside(tx, topology, own)
    if sum(not _has_lapsed(tx, old, own.tick) for old in held) < MAX_REVOCATIONS_PER_USER:
        return own
    return Ending(id=own.id, kind=User.schema.name, subject_id=own.subject_id, effect="end tokens")


def spent_endings(tx: Transaction, topology: Topology, newest: Ending) -> list[Ending]:
    held = _endings_beside(tx, topology, newest)
    return [old for old in held if _has_lapsed(tx, old, newest.tick)]


def _endings_beside(tx: Transaction, topology: Topology, ending: Ending) -> list[Ending]:
    held = tx.query(Ending).where(kind=Revocation.schema.name, subject_id=ending.subject_id)
    return held.keep(lambda old: home_of(topology, old.id) is home_of(topology, ending.id)).all()


def _share_id(credential_id: str | None, audit_id: str) -> str:
    return f"{credential_id or ''}/{zlib.crc32(audit_id.encode()) % SHARES}"


def _has_lapsed(tx: Transaction, revocation: Revocation | Ending, count: int) -> bool:
    """By both clocks: the count may not have reached a cut site, and the date may be wrong."""
    count = ticks.count_of(tx, revocation.tick_id) if revocation.tick_id else count
    is_counted_out = count > revocation.tick + ticks.ticks_in(ticks.TOKEN_LIFE_S)
    return is_counted_out and revocation.expires_at + GRACE_MS < tx.now_ms


def _has_lost_its_credential(tx: Transaction, revocation: Revocation) -> bool:
    if not revocation.credential_id:
        return False
    credential = tx.get(ApplicationCredential, revocation.credential_id)
    return credential is None or credential.user_id != revocation.user_id
