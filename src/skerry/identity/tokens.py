"""Signing tokens, and checking them against nothing but this node's copy of the directory.

A token needs its signer's signature and its user's own (`proofs.py`), and the copy must show the
user, the project and the role. It names the state of the directory that its signer saw. A copy that
is behind that, and lacks one of them, catches up before it decides.
An elevated token, which is or can become an admin's, counts only if a region signed it, or at
the one site that did.

A token that none of its signer's keys fits is forged, or is from a key that this node has not heard
of. Only the home of the signer's group can tell which, so it is refused only on that home's word.

A restored site has forgotten the evidence that came after its backup. Until a region has given it
back, only the tokens that the site has signed since are good there.

A token ends by the checker's wall clock or by counted time (`ticks.py`), whichever is first.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from skerry.directory import claims as token_format
from skerry.directory import endings, log, revocations, ticks
from skerry.directory.caller import Caller, implied_roles, strongest
from skerry.directory.claims import Claims, Unverified
from skerry.directory.copy import Copy
from skerry.directory.nearby import first_region, other_regions
from skerry.directory.placement import home_of, home_position
from skerry.directory.standing import is_rolled_back
from skerry.identity import proofs, sealing
from skerry.mapper import Homes, Lagging, Reader
from skerry.models.directory import (
    ApplicationCredential,
    Grant,
    LogPosition,
    Project,
    Revocation,
    SecretHash,
    User,
)
from skerry.models.endings import Ending
from skerry.net.rpc import Method
from skerry.net.topology import Group, Identity, group_of
from skerry.runtime.errors import Forbidden, Unauthenticated, Unavailable

MAX_CACHED_TOKENS = 8192
MAX_DOUBTED_TOKENS = 1024
REGIONS_TO_TRY = 2
"""For an admin's token that is good everywhere."""
OUTLIVED_WITHIN_S = 1.0
ASK_EVERY_S = 1.0
"""Anybody can send a token that fits no key, so a node asks each home about them this seldom."""
BEFORE_THE_UPGRADE = "The token is from before the upgrade to 0.7.0. Log in again."

_Basis = User | Project | Grant | ApplicationCredential
_CHECK = Method[str, None]("directory.check_token", str, None)


class InDoubt(Unavailable):
    """`Tokens.confirm` may yet find the token good."""


class NotYetCopied(InDoubt, Lagging):
    """The token rests on a record that this copy may be about to get. `homed_with` names it."""


class UnknownSigner(NotYetCopied):
    """The signer may have joined the fleet, or been given its key, a moment ago."""


@dataclass(slots=True)
class _Verified:
    caller: Caller
    public_key: bytes
    good_only_at: str | None = None
    generation: int = -1
    """When it was last found to be unrevoked."""
    proven_by: SecretHash | None = None
    is_witnessed: bool = False
    """A level node has found it good, for this one while it was not level."""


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
        self._verified: dict[str, _Verified] = {}
        self._doubted: dict[str, _Doubted] = {}
        self._pauses: dict[str, asyncio.Task[None]] = {}
        self._generation = 0
        homes.watch(LogPosition, self._directory_changed)
        self.copy.standing.serve(_CHECK, self._check_for)
        homes.topology.watch(self._directory_changed)
        homes.runtime.gauges["cached_tokens"] = self._verified.__len__

    def check(self, token: str, shown_at: str = "") -> Caller:
        """The token's caller, or Unauthenticated. Never waits, so a transaction may call it.

        It trusts the copy however old, so the node that a token first reaches must `confirm` it.
        """
        entry = self._verified.get(token) or self._verify(token, shown_at)
        if entry.caller.claims.expires_at_s <= self._wall():
            raise _expired()
        if entry.generation != self._generation:
            self._check_afresh(entry, shown_at)
        if entry.good_only_at and entry.good_only_at != (shown_at or self._homes.group):
            raise _good_only_at(entry.good_only_at)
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
            if entry := self._verified.get(token):
                entry.is_witnessed = True
        return await self.authenticate(token)

    async def authenticate(self, token: str, shown_at: str = "") -> Caller:
        """Like `check`, but catches up with each home that may know more about the token.

        A wait may return at once, so no doubt gets a second one.
        """
        asked = set[tuple[bool, str]]()
        while True:
            try:
                return self.check(token, shown_at)
            except NotYetCopied as doubt:
                is_about_key = isinstance(doubt, UnknownSigner)
                home = home_of(self._homes.topology, doubt.details["homed_with"])
            if (is_about_key, home.name) in asked:
                if doubted := self._doubted.get(token):
                    doubted.is_refused = True
                raise _badly_signed()
            asked.add((is_about_key, home.name))
            try:
                await (self._ask(home) if is_about_key else self.copy.catch_up(home))
            except Unavailable:
                with suppress(NotYetCopied):  # Another region may have passed it on meanwhile.
                    return self.check(token, shown_at)
                raise

    async def require_not_ended(self, caller: Caller) -> None:
        """For a transfer under way, which may outlast its token's time but not its access.

        It raises Forbidden. After a 401, stock clients log in again and repeat an upload with what
        they have yet to read, which nothing tells from a whole file if it comes from a pipe.
        """
        await self.copy.standing.await_level()
        keys, entry = self._keys_for(caller.claims), self._verified.get(caller.token)
        key = entry.public_key if entry else token_format.parse(caller.token).signing_key(keys)
        try:
            if key not in keys or key in self._withdrawn_keys(caller.claims.signer):
                raise _withdrawn()
            self._require_not_ended(caller, "")
        except Unauthenticated as refusal:
            raise Forbidden(f"{refusal.message} Then transfer the whole file anew.") from None

    def check_origin(self, token: str) -> Caller:
        """Only that its user signed its login and has its role. It may have ended since."""
        entry = _Verified(Caller.of(token, token_format.parse(token).claims), b"")
        if not self._proving_secret(entry, "").login_key:  # Any site can make a voucher.
            raise _badly_signed()
        self._require_role(entry.caller, "")
        return entry.caller

    def is_local(self, caller: Caller) -> bool:
        """Whether its token is good only at this site, which signed it as no region answered."""
        entry = self._verified.get(caller.token)
        return entry is not None and entry.good_only_at is not None

    async def refuse_if_outlived(self) -> None:
        """For a local token that lacks other sites: a new login helps, once a region answers."""
        homes = self._homes
        with suppress(Unavailable):
            await first_region(homes, other_regions(homes)[:REGIONS_TO_TRY], [], OUTLIVED_WITHIN_S)
            raise Unauthenticated(
                f"This token is good only at {homes.group}, which now reaches the fleet "
                "again. Log in again."
            )

    def is_withdrawn(self, token: str) -> bool:
        """Whether its signer had yet to hear that its present key was withdrawn."""
        unverified = token_format.parse(token)
        return bool(unverified.signing_key(self._withdrawn_keys(unverified.claims.signer)))

    def can_sign(self) -> bool:
        assert self._signing_key is not None
        withdrawn = self._withdrawn_keys(self._homes.rpc.name)
        return not withdrawn or self._signing_key.public_key().public_bytes_raw() not in withdrawn

    def sign(self, claims: Claims) -> str:
        assert self._signing_key is not None
        if not self.can_sign():
            raise Unavailable(
                f"{self._homes.rpc.name} cannot sign tokens, as its key was withdrawn. Log in "
                "elsewhere, or ask the operator for `skerry rotate token-keys`."
            )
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
        found = (sealing.unseal(sealed, key) for key in self.private_keys())
        return next((secret for secret in found if secret is not None), None)

    def private_keys(self) -> list[Ed25519PrivateKey]:
        assert self._signing_key is not None
        return [self._signing_key, *self._former_keys]

    def group_can_unseal(self, sealed: sealing.Sealed) -> bool:
        return any(key in sealed for key in self.group_keys())

    def group_keys(self) -> list[bytes]:
        members = self._homes.topology.group(self._homes.group).members
        return [key for member in members for key in member.token_keys]

    async def _check_for(self, peer: Identity, token: str) -> None:
        try:
            claims = (await self.authenticate(token, group_of(peer.name))).claims
            ids = filter(None, (claims.user_id, claims.login.user_id, claims.project_id))
            await self.copy.prepare_to_witness(peer, *ids)
            self.check(token, group_of(peer.name))
        except Unauthenticated as refusal:
            if "homed_with" in refusal.details:
                await self.copy.await_confirmed(refusal.details["homed_with"])
            raise

    def _check_afresh(self, entry: _Verified, shown_at: str) -> None:
        """Once for each change to the directory. No signature is verified a second time."""
        local, claims = self._homes.local, entry.caller.claims
        proof = claims.proof
        key = entry.public_key
        if key not in self._keys_for(claims) or key in self._withdrawn_keys(claims.signer):
            raise _withdrawn()
        if proof and ticks.count_of(local, proof.tick_id) > proof.last_tick:
            raise _expired()
        self._require_not_ended(entry.caller, shown_at)
        self._require_remembered(claims)
        needs_region, generation = claims.is_elevated, self._generation
        try:
            # A node on an empty disk has no secret to check, and serves only its metrics.
            if claims.trustee or ticks.has_begun(local):
                needs_region |= not self._proving_secret(entry, shown_at).login_key
                self._require_role(entry.caller, shown_at)
        except NotYetCopied:
            if not entry.is_witnessed or self.copy.standing.is_level():
                raise
            needs_region, generation = claims.needs_region, -1
        signer = self._homes.topology.group(group_of(claims.signer))
        entry.good_only_at = signer.name if needs_region and signer.kind != "region" else None
        entry.generation = generation

    def _proving_secret(self, entry: _Verified, shown_at: str) -> SecretHash:
        local, claims = self._homes.local, entry.caller.claims
        if claims.proof is None:
            raise Unauthenticated(BEFORE_THE_UPGRADE)
        user = local.get(User, claims.user_id)
        secret, login = user.password if user and not claims.trustee else None, claims.login
        if claims.credential_id is not None:
            made = local.get(ApplicationCredential, claims.credential_id)
            scope = claims.user_id, claims.project_id, claims.role
            is_its_scope = made and scope == (made.user_id, made.project_id, made.role)
            secret = proofs.secret_of(local, made, claims.trustee) if is_its_scope else None
        is_proven = secret and (
            secret == entry.proven_by or proofs.is_proven(login, claims.proof, secret)
        )
        if not (secret and is_proven and user and user.enabled):
            for each in (login, claims):
                refusal = self._unfounded(entry.caller, shown_at, each.user_id, each.user_sequence)
                if isinstance(refusal, NotYetCopied):
                    break
            raise refusal
        entry.proven_by = secret
        return secret

    def _require_role(self, caller: Caller, shown_at: str) -> None:
        local, claims = self._homes.local, caller.claims
        if claims.project_id is None:
            if claims.role is not None:
                raise _badly_signed()
            return
        project = endings.read(local, Project, claims.project_id)
        grant = endings.read(local, Grant, claims.project_id, claims.user_id)
        is_held = grant and claims.role in implied_roles(strongest(grant.roles))
        if not (project and project.enabled and is_held):
            raise self._unfounded(caller, shown_at, claims.project_id, claims.project_sequence)

    def _unfounded(self, caller: Caller, shown_at: str, record_id: str, seen: int) -> Exception:
        if home_position(self._homes.topology, self._homes.local, record_id).settled >= seen:
            return _badly_signed()
        return NotYetCopied(
            "This node does not know the token's user or role yet. Try again.",
            partial(self.authenticate, caller.token, shown_at),
            homed_with=record_id,
        )

    def _require_remembered(self, claims: Claims) -> None:
        local, site = self._homes.local, self._homes.group
        is_since = group_of(claims.signer) == site and claims.restored_at == local.restored_at
        if not is_since and is_rolled_back(local):
            raise InDoubt(
                f"{site} was restored from a backup and has not reached every region since, so "
                "it cannot tell whether this token was revoked. Nothing was done. Log in again "
                "there, or use another site."
            )

    def _verify(self, token: str, shown_at: str) -> _Verified:
        unverified = token_format.parse(token)
        claims = unverified.claims
        group_name = group_of(claims.signer)
        group = self._homes.topology.find(group_name)
        if claims.expires_at_s <= self._wall():
            raise _expired()
        if group and group.retired:
            raise _badly_signed()
        public_key = self._signing_key_of(token, unverified)
        if public_key is None or group is None:
            raise UnknownSigner(
                "This node does not know the token's key yet. Try again.",
                partial(self.authenticate, token, shown_at),
                homed_with=group_name,
            )
        _make_room(self._verified, MAX_CACHED_TOKENS)
        entry = self._verified[token] = _Verified(Caller.of(token, claims), public_key)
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

    def _withdrawn_keys(self, signer: str) -> tuple[bytes, ...]:
        member = self._homes.topology.member(signer)
        return member.withdrawn_token_keys if member else ()

    def _require_not_ended(self, caller: Caller, shown_at: str) -> None:
        self._require_not_void(caller.claims, partial(self.authenticate, caller.token, shown_at))

    def _require_not_void(self, claims: Claims, again: Callable[[], Awaitable[Caller]]) -> None:
        local = self._homes.local
        user_id, project_id = claims.user_id, claims.project_id

        def is_void(kind: type[_Basis], key: log.Key, seen: int, version: int) -> bool:
            record = local.get(kind, *key)
            for ending in endings.pending(local, record):
                if _came_after(claims, endings.applied(local, record)):
                    break
                held = home_position(self._homes.topology, local, key[0])
                is_older = record and max(record.sequence, held.settled) < version
                if is_older and not _is_for_good(local, ending, claims):
                    raise NotYetCopied(
                        "This node does not know yet whether the token's access was given again. "
                        "Try again.",
                        again,
                        homed_with=key[0],
                    )
                raise _void("its access was ended", ending.id)
            if record is None or (isinstance(record, User | Project) and not record.enabled):
                dated_by = user_id if kind is ApplicationCredential else key[0]
                if home_position(self._homes.topology, local, dated_by).settled >= seen:
                    return True
            if record is None:
                return log.was_deleted_early(local, kind, key, version)
            return not isinstance(record, ApplicationCredential) and record.tokens_from > version

        if claims.trustee:
            self._require_not_void(claims.login, again)
        seen = claims.user_sequence
        if is_void(User, (user_id,), seen, seen):
            raise _void("its user was deleted or disabled, or has a new password", user_id)
        if revocations.is_revoked(local, claims):
            raise _void("it was revoked", user_id)
        for audit_id in (*claims.audit_ids, *claims.between):
            for ending in endings.of(local, Revocation, (user_id, audit_id)):
                raise _void("it was revoked", ending.id)
        credential_id = claims.credential_id
        if credential_id and is_void(ApplicationCredential, (credential_id,), seen, seen):
            raise _void("its application credential was deleted", user_id)
        if project_id is not None:
            seen = claims.project_sequence
            of_project, of_grant = claims.versions or (seen, seen)
            if is_void(Project, (project_id,), seen, of_project):
                raise _void("its project was deleted or disabled", project_id)
            if is_void(Grant, (project_id, user_id), seen, of_grant):
                raise _void("its user lost a role in the project", project_id)

    def _directory_changed(self, _change: object) -> None:
        self._generation += 1


def _make_room(cache: dict[str, _Verified] | dict[str, _Doubted], limit: int) -> None:
    if len(cache) >= limit:
        for oldest in list(cache)[: limit // 8]:
            del cache[oldest]


def _void(reason: str, homed_with: str) -> Unauthenticated:
    message = f"The token is no longer valid: {reason}. Log in again."
    return Unauthenticated(message, homed_with=homed_with)


def _is_for_good(reader: Reader, ending: Ending, claims: Claims) -> bool:
    """A disabling deletes a user's credentials, and no later one is copied before the enabling."""
    if ending.kind == User.schema.name and ending.effect == "disable" and claims.credential_id:
        return reader.row(ApplicationCredential, claims.credential_id) is not None
    return ending.effect == "delete"


def _came_after(claims: Claims, ended: _Basis | None) -> bool:
    """Whether it is a login with the roles that are left. A credential ends with any role."""
    is_own, known = claims.credential_id is None, claims.withdrawals if claims.proof else 0
    return isinstance(ended, Grant) and is_own and known >= len(ended.endings)


def _expired() -> Unauthenticated:
    return Unauthenticated("The token has expired. Log in again.")


def _withdrawn() -> Unauthenticated:
    return Unauthenticated("The token's signing key was withdrawn. Log in again.")


def _good_only_at(site: str) -> Unauthenticated:
    return Unauthenticated(
        f"This token is good only at {site}, which issued it while it could reach no region. "
        "Log in again."
    )


def _badly_signed() -> Unauthenticated:
    return Unauthenticated(
        "The token was not signed by this fleet, or its key was withdrawn. Log in again."
    )
