"""Signing tokens, and checking them against nothing but this node's copy of the directory.

A token names the state of the directory that its signer saw. It is good unless the copy has later
evidence against it, so a token from a site that is ahead of this one needs no call to anybody.
An elevated token, which is or can become an admin's, counts only if a region signed it, or at
the one site that did.

A token that none of its signer's keys fits is forged, or is from a key that this node has not heard
of. Only the home of the signer's group can tell which, so it is refused only on that home's word.

A restored site has forgotten the evidence that came after its backup. Until a region has given it
back, only the tokens that the site has signed since are good there.

A token is dated by the fleet's time if its signer's clock is ahead of that, and ends by the clock
of the node that checks it. A node that is about as far ahead allows for its own lead, up to the
token's `ahead_s`, or it could accept none of its own tokens.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from skerry.directory import claims as token_format
from skerry.directory import log, sealing
from skerry.directory.caller import Caller
from skerry.directory.claims import Claims, Unverified
from skerry.directory.copy import Copy
from skerry.directory.nearby import first_region, other_regions
from skerry.directory.placement import home_of
from skerry.directory.standing import is_rolled_back
from skerry.mapper import Homes, Reader
from skerry.models.directory import (
    ApplicationCredential,
    Grant,
    LogPosition,
    Project,
    Revocation,
    Rollback,
    User,
)
from skerry.net.rpc import Method
from skerry.net.topology import Group, Identity, group_of
from skerry.runtime.errors import Unauthenticated, Unavailable

MAX_CACHED_TOKENS = 8192
MAX_DOUBTED_TOKENS = 1024
REGIONS_TO_TRY = 2
"""For an admin's token that is good everywhere."""
OUTLIVED_WITHIN_S = 1.0
ASK_EVERY_S = 1.0
"""Anybody can send a token that fits no key, so a node asks each home about them this seldom."""
AS_FAR_AHEAD_S = 12 * 3600.0
"""A token's life. Of two clocks that are further apart, one refuses the other's tokens anyway."""

_Basis = User | Project | Grant | ApplicationCredential
_CHECK = Method[str, None]("directory.check_token", str, None)


class InDoubt(Unavailable):
    """`Tokens.confirm` may yet find the token good."""


class UnknownSigner(InDoubt):
    """The signer may have joined the fleet, or been given its key, a moment ago."""


@dataclass(slots=True)
class _Verified:
    caller: Caller
    public_key: bytes
    good_only_at: str | None
    generation: int
    """When it was last found to be unrevoked."""


@dataclass(slots=True)
class _Doubted:
    keys: tuple[bytes, ...]
    """None of these signed it."""
    is_refused: bool = False
    """Whether the home has since had no other key to offer."""


class Tokens:
    def __init__(self, homes: Homes, signing_key: Ed25519PrivateKey | None) -> None:
        """Without a key it can only check tokens."""
        self.copy = Copy(homes)
        self._homes, self._signing_key = homes, signing_key
        self._former_keys: list[Ed25519PrivateKey] = []
        self._wall = homes.runtime.clock.wall
        self.clock_ahead_s: Callable[[], float] = lambda: 0.0
        self._verified: dict[str, _Verified] = {}
        self._doubted: dict[str, _Doubted] = {}
        self._pauses: dict[str, asyncio.Task[None]] = {}
        self._generation = 0
        homes.watch(LogPosition, self._directory_changed)
        homes.watch(Rollback, self._directory_changed)
        self.copy.standing.serve(_CHECK, self._check_for)
        homes.topology.watch(self._directory_changed)
        homes.runtime.gauges["cached_tokens"] = self._verified.__len__

    def check(self, token: str, shown_at: str = "") -> Caller:
        """The token's caller, or Unauthenticated. Never waits, so a transaction may call it.

        It trusts the copy however old, so the node that a token first reaches must `confirm` it.
        """
        entry = self._verified.get(token) or self._verify(token)
        if entry.good_only_at and entry.good_only_at != (shown_at or self._homes.group):
            raise Unauthenticated(
                f"This admin token is good only at {entry.good_only_at}, which issued it while it "
                "could reach no region. Log in again."
            )
        if self.has_expired(entry.caller.claims):
            raise _expired()
        if entry.generation != self._generation:
            claims = entry.caller.claims
            if entry.public_key not in self._keys_for(claims):
                raise Unauthenticated("The token's signing key was withdrawn. Log in again.")
            if reason := self._void_because(self._homes.local, claims):
                raise Unauthenticated(f"The token is no longer valid: {reason}. Log in again.")
            self._require_remembered(claims)
            entry.generation = self._generation
        return entry.caller

    async def confirm(self, token: str) -> Caller:
        """Like `authenticate`, but by a level copy: this node's, or else a witness's."""
        standing = self.copy.standing
        if standing.is_level_for_errand():
            standing.renew()
        else:
            with suppress(InDoubt):
                self.check(token)
            await standing.ask(_CHECK, token)
        return await self.authenticate(token)

    async def authenticate(self, token: str, shown_at: str = "") -> Caller:
        """Like `check`, but asks about a signer or a key that this node has not heard of."""
        try:
            return self.check(token, shown_at)
        except UnknownSigner as unknown:
            await self._ask(home_of(self._homes.topology, unknown.details["group"]))
        try:
            return self.check(token, shown_at)
        except UnknownSigner:
            self._doubted[token].is_refused = True
            raise _badly_signed() from None

    def is_local(self, caller: Caller) -> bool:
        """Whether it is an admin whose token this site signed, as it could reach no region."""
        return caller.is_admin and group_of(caller.claims.signer) == self._homes.group

    async def refuse_if_outlived(self) -> None:
        """For a local admin who lacks other sites: a new login helps, once a region answers."""
        homes = self._homes
        with suppress(Unavailable):
            await first_region(homes, other_regions(homes)[:REGIONS_TO_TRY], [], OUTLIVED_WITHIN_S)
            raise Unauthenticated(
                f"This admin token is good only at {homes.group}, which now reaches the fleet "
                "again. Log in again."
            )

    def sign(self, claims: Claims) -> str:
        assert self._signing_key is not None
        return token_format.sign(claims, self._signing_key)

    def rotate(self, signing_key: Ed25519PrivateKey) -> None:
        """Sign with this key from now on. Publish it in the member's `token_keys` first."""
        if self._signing_key is not None:
            self._former_keys.append(self._signing_key)
        self._signing_key = signing_key

    def seal(self, secret: str) -> sealing.Sealed:
        """Encrypt it so that only this group's present members can read it."""
        return sealing.seal(secret, self.group_keys())

    def unseal(self, sealed: sealing.Sealed) -> str | None:
        """None if it was sealed before this node had its key."""
        assert self._signing_key is not None
        return sealing.unseal(sealed, self._signing_key)

    def recall(self, sealed: sealing.Sealed) -> str | None:
        """As `unseal`, but also with the keys that this process has had before."""
        assert self._signing_key is not None
        found = (sealing.unseal(sealed, key) for key in (self._signing_key, *self._former_keys))
        return next((secret for secret in found if secret is not None), None)

    def group_can_unseal(self, sealed: sealing.Sealed) -> bool:
        return any(key in sealed for key in self.group_keys())

    def group_keys(self) -> list[bytes]:
        members = self._homes.topology.group(self._homes.group).members
        return [key for member in members for key in member.token_keys]

    async def _check_for(self, peer: Identity, token: str) -> None:
        claims = (await self.authenticate(token, group_of(peer.name))).claims
        await self.copy.prepare_to_witness(peer, *filter(None, (claims.user_id, claims.project_id)))
        self.check(token, group_of(peer.name))

    def has_expired(self, claims: Claims) -> bool:
        now = self._wall()
        if claims.ahead_s and (ahead_s := self.clock_ahead_s()) >= claims.ahead_s - AS_FAR_AHEAD_S:
            now -= min(ahead_s, claims.ahead_s)
        return claims.expires_at_s <= now

    def _require_remembered(self, claims: Claims) -> None:
        local, site = self._homes.local, self._homes.group
        is_since = group_of(claims.signer) == site and claims.restored_at == local.restored_at
        if not is_since and is_rolled_back(local):
            raise InDoubt(
                f"{site} was restored from a backup and has not reached every region since, so "
                "it cannot tell whether this token was revoked. Nothing was done. Log in again "
                "there."
            )

    def _verify(self, token: str) -> _Verified:
        unverified = token_format.parse(token)
        claims = unverified.claims
        group_name = group_of(claims.signer)
        group = self._homes.topology.find(group_name)
        if self.has_expired(claims):
            raise _expired()
        if group and group.retired:
            raise _badly_signed()
        public_key = self._signing_key_of(token, unverified)
        if public_key is None or group is None:
            raise UnknownSigner(
                "This node does not know the token's key yet. Try again.", group=group_name
            )
        is_elevated = claims.elevated or claims.role == "admin"
        only_at = group_name if is_elevated and group.kind != "region" else None
        _make_room(self._verified, MAX_CACHED_TOKENS)
        entry = _Verified(Caller.of(token, claims), public_key, only_at, -1)
        self._verified[token] = entry
        return entry

    def _signing_key_of(self, token: str, unverified: Unverified) -> bytes | None:
        """None while it is in doubt. A failure is remembered until the signer's keys change."""
        keys, doubted = self._keys_for(unverified.claims), self._doubted.get(token)
        if doubted is not None and doubted.keys == keys:
            if doubted.is_refused:
                raise _badly_signed()
            return None
        self._homes.runtime.counts["token_signatures_checked"] += 1
        public_key = unverified.signing_key(keys)
        if public_key is None:
            _make_room(self._doubted, MAX_DOUBTED_TOKENS)
            self._doubted[token] = _Doubted(keys)
        return public_key

    async def _ask(self, home: Group) -> None:
        """Catch up with the home. All who come during the pause after that share the next round."""
        pause = self._pauses.get(home.name)
        if pause is not None and not pause.done():
            await asyncio.wait([pause])
        if self._pauses.get(home.name) is pause:
            self._pauses[home.name] = self._homes.runtime.spawn(
                asyncio.sleep(ASK_EVERY_S), f"pause before asking {home.name} about keys"
            )
        await self.copy.catch_up(home)

    def _keys_for(self, claims: Claims) -> tuple[bytes, ...]:
        member = self._homes.topology.member(claims.signer)
        if member is None:
            return ()
        lapsing = (
            key for key, ends_s in member.lapsing_token_keys if claims.expires_at_s <= ends_s
        )
        return (*member.token_keys, *lapsing)

    def _void_because(self, local: Reader, claims: Claims) -> str | None:
        user_id, project_id = claims.user_id, claims.project_id

        def is_void(kind: type[_Basis], key: log.Key, seen: int, version: int) -> bool:
            record = local.get(kind, *key)
            if record is None or (isinstance(record, User | Project) and not record.enabled):
                origin = home_of(self._homes.topology, key[0]).number
                if log.position(local, origin).settled >= seen:
                    return True
            if record is None:
                return log.was_deleted_early(local, kind, key, version)
            return not isinstance(record, ApplicationCredential) and record.tokens_from > version

        seen = claims.user_sequence
        if is_void(User, (user_id,), seen, seen):
            return "its user was deleted or disabled, or has a new password"
        lineage = (*claims.audit_ids, *claims.between)
        if any(local.get(Revocation, user_id, audit_id) for audit_id in lineage):
            return "it was revoked"
        credential_id = claims.credential_id
        if credential_id and is_void(ApplicationCredential, (credential_id,), seen, seen):
            return "its application credential was deleted"
        if project_id is not None:
            seen = claims.project_sequence
            of_project, of_grant = claims.versions or (seen, seen)
            if is_void(Project, (project_id,), seen, of_project):
                return "its project was deleted or disabled"
            if is_void(Grant, (project_id, user_id), seen, of_grant):
                return "its user lost a role in the project"
        return None

    def _directory_changed(self, _change: object) -> None:
        self._generation += 1


def _make_room(cache: dict[str, _Verified] | dict[str, _Doubted], limit: int) -> None:
    if len(cache) >= limit:
        for oldest in list(cache)[: limit // 8]:
            del cache[oldest]


def _expired() -> Unauthenticated:
    return Unauthenticated("The token has expired. Log in again.")


def _badly_signed() -> Unauthenticated:
    return Unauthenticated(
        "The token was not signed by this fleet, or its key was withdrawn. Log in again."
    )
