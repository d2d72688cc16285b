"""Turning a secret into a token, and the changes that end a token's life.

A site signs ordinary tokens from its own copy of the directory, so login works while it is cut off.
For an elevated token it passes the secret itself to a region, which repeats the whole check: what
a site stores is a hash, and a hash is not accepted in place of a secret. It does the same for a
secret that has no login key yet, and the region then stores that key. So only somebody who knows a
secret can give it one. A password that is hidden from the sites is checked by a region alone.
"""

import asyncio
import base64
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from typing import NamedTuple

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from skerry.directory import endings, lapses, log, ticks
from skerry.directory.caller import Caller, implied_roles, strongest
from skerry.directory.claims import MAX_BETWEEN, Claims, Method, Proof, Trustee, parse
from skerry.directory.copy import POLL_S
from skerry.directory.editor import Editor
from skerry.directory.placement import home_of
from skerry.directory.ticks import TOKEN_LIFE_S
from skerry.identity import image_passes, proofs
from skerry.identity.hiding import Hiding
from skerry.identity.passwords import Passwords, is_random
from skerry.identity.tokens import REGIONS_TO_TRY, NotYetCopied, Tokens
from skerry.identity.trusts import find_trust
from skerry.mapper import Homes, replace
from skerry.mapper.large_tables import LocalIndex
from skerry.models.directory import (
    ApplicationCredential,
    Grant,
    Project,
    Revocation,
    Role,
    SecretHash,
    Tick,
    User,
)
from skerry.net import rpc
from skerry.net.topology import Identity, group_of
from skerry.runtime.errands import TIMEOUT_S, time_left
from skerry.runtime.errors import (
    Conflict,
    Forbidden,
    NotFound,
    OutcomeUnknown,
    Overloaded,
    SkerryError,
    Unauthenticated,
    Unavailable,
)

ELEVATED_TOKEN_LIFE_S = 4 * 3600
REGIONS_TIMEOUT_S = 5.0
"""For all that are tried. A fleet's only region needs that long for an election."""
SIGNING_S = 0.5
KEY_WITHIN_S = 3.0
"""An edit at the user's home, and the feed's two hops over the worst links."""
HIDDEN_CHECKS_A_USER = 8
"""At once, from one node. Anybody can make a site send a guess to a region."""


class Login(msgspec.Struct, frozen=True, array_like=True):
    method: Method
    subject_id: str
    """The user's or the application credential's id; empty when the secret is a token."""
    secret: str
    project_id: str | None
    trust_id: str | None = None

    def __repr__(self) -> str:
        return f"Login({self.method}, {self.subject_id}, project {self.project_id})"


class _Countersign(msgspec.Struct, frozen=True, array_like=True):
    login: Login
    seen: Claims
    """What the site concluded. It is only a hint that the region's copy may be behind."""


class _NewPassword(msgspec.Struct, frozen=True, array_like=True):
    user_id: str
    original: str
    new: SecretHash


class _Proven(NamedTuple):
    claims: Claims
    secret: tuple[SecretHash, Ed25519PrivateKey] | None = None
    """As it is stored, and its login key. None for an exchange."""


class _Hidden(Exception):
    """At a site: only a region can check that user's password."""

    def __init__(self, user: User) -> None:
        self.user = user


_COUNTERSIGN = rpc.Method[_Countersign, str]("directory.countersign", _Countersign, str)
_CHANGE_PASSWORD = rpc.Method[_NewPassword, None]("directory.change_password", _NewPassword, None)


def wrong_credentials() -> Unauthenticated:
    """One message for every cause, so that it does not tell which users exist."""
    return Unauthenticated("The credentials are wrong, or their user is disabled.")


def no_role() -> Unauthenticated:
    return Unauthenticated("The user has no such role in that project, or the project is disabled.")


class SignIn:
    def __init__(self, homes: Homes, tokens: Tokens, editor: Editor, passwords: Passwords) -> None:
        self._homes, self._tokens, self._copy = homes, tokens, tokens.copy
        self._editor, self._passwords = editor, passwords
        self._admin_trusts = LocalIndex(homes, ApplicationCredential, _admin_trustee)
        self._is_region = homes.rpc.identity.role == "region"
        # How late it is at least, whatever this node's date. A site's node sets it.
        self.earliest_now: Callable[[], float] = lambda: 0.0
        self._hiding = Hiding(homes, editor) if self._is_region else None
        self._hidden_checks = Counter[str]()
        if self._is_region:
            homes.rpc.serve(_COUNTERSIGN, self._countersign, rpc.any_node)
            homes.rpc.serve(_CHANGE_PASSWORD, self._change_password_at_home, rpc.any_node)

    async def with_password(self, user_name: str, password: str, project_name: str) -> Caller:
        user = await self._copy.find_named(User, user_name)
        project = await self._copy.find_named(Project, project_name)
        if user is None or project is None:
            raise wrong_credentials()
        return await self.issue(Login("password", user.id, password, project.id))

    async def issue(self, login: Login) -> Caller:
        try:
            token = await self._sign(login)
        except _Hidden as hidden:
            token = await self._sign_at_a_region(login, hidden.user)
        self._homes.runtime.counts["tokens_issued"] += 1
        if not self._copy.standing.is_level():
            with suppress(NotYetCopied):
                return self._tokens.check(token)
            return await self._tokens.confirm(token)
        return await self._tokens.authenticate(token)

    async def _sign(self, login: Login) -> str:
        claims = await self._judge(login)
        token = None
        if claims.needs_region and not self._is_region:
            token = await self._ask_a_region(_Countersign(login, claims))
            if token and not claims.is_elevated and await self._gets_its_key(claims.login):
                # A region's signature ends when that region is retired.
                claims = await self._judge(login)
                token = token if claims.needs_region else None
        if not (token or claims.needs_region or self._tokens.can_sign()):
            token = await self._ask_a_region(_Countersign(login, claims))
        if not token and claims.needs_region and not self._is_region:
            self._homes.runtime.counts["local_tokens_issued"] += 1
        return token or self._tokens.sign(claims)

    async def _sign_at_a_region(self, login: Login, user: User) -> str:
        local, project_id = self._homes.local, login.project_id or ""
        scope = local.get(Project, project_id), local.get(Grant, project_id, user.id)
        scoped_at = max((record.sequence for record in scope if record), default=0)
        seen = replace(
            self._unproven(login), user_sequence=user.sequence, project_sequence=scoped_at
        )
        with self._checking_hidden(user.id):
            if token := await self._ask_a_region(_Countersign(login, seen)):
                return token
        runtime = self._homes.runtime
        if runtime.strain.was_late_lately or runtime.strain.is_behind(runtime.clock.monotonic()):
            raise Overloaded(
                "This node is too busy to have the password checked. Try again shortly."
            )
        raise Unavailable(
            "Only a region can check this user's password, and none could. Log in at another site, "
            "with an application credential, or as an admin whose password Skerry made."
        )

    @contextmanager
    def _checking_hidden(self, user_id: str | None) -> Iterator[None]:
        if user_id and self._hidden_checks[user_id] >= HIDDEN_CHECKS_A_USER:
            self._homes.runtime.counts["logins_shed"] += 1
            raise Overloaded("Too many passwords are being checked here. Try again shortly.")
        self._hidden_checks += (one := Counter([user_id or ""]))
        try:
            yield
        finally:
            self._hidden_checks -= one

    async def _checkable(self, user: User) -> SecretHash | None:
        if self._hiding:
            return await self._hiding.opened(user)
        if user.password and user.password.hidden_by:
            raise _Hidden(user)
        return user.password

    async def to_revoke(self, token: str) -> Caller:
        """Unauthenticated only if no restore can revive it. Any site will do for a local token."""
        claims = parse(token).claims
        signed_at = group_of(claims.signer)
        has_settled = False
        while not has_settled:
            stands = self._editor.before_refusal(Revocation, (claims.user_id,))
            try:
                return await self._tokens.authenticate(token, signed_at)
            except Unauthenticated as refusal:
                if "homed_with" not in refusal.details:
                    raise
                has_settled = await stands(refusal)
        # The copy may have shown a change that a restore has undone.
        return await self._tokens.authenticate(token, signed_at)

    async def revoke(self, caller: Caller, subject: Caller) -> None:
        """Void the subject's token, and the tokens made from it."""
        caller.require_user(subject.user_id)
        claims = subject.claims.of_caller
        revocation = Revocation(
            user_id=subject.user_id,
            audit_id=claims.audit_ids[0],
            expires_at=claims.expires_at_s * 1000,
            credential_id=claims.credential_id or "",
        )
        with suppress(Conflict):
            await self._editor.create(caller.token, revocation)

    async def change_password(self, user_id: str, original: str, new: str, token: str = "") -> None:
        """Needs no token, as the user's home checks the original. Voids all the user's tokens.

        Only a token tells the request from a guess, and so keeps it out of the guesses' queue.
        """
        asker = None
        with suppress(SkerryError):
            asker = self._tokens.check(token).user_id
        # Checking here first keeps a storm of guesses away from the region.
        try:
            await self._check_original(user_id, original, asker)
            may_be_a_guess = False
        except _Hidden:
            may_be_a_guess = asker != user_id
        with self._checking_hidden(user_id if may_be_a_guess else None):
            await self._ask_home_to_change(user_id, original, new)

    async def _ask_home_to_change(self, user_id: str, original: str, new: str) -> None:
        home = home_of(self._homes.topology, user_id)
        hashed = await self._passwords.hash(new, urgent_for=user_id)
        request = _NewPassword(user_id, original, hashed)
        make_visible = self._editor.before_change(User, (user_id,))
        call = self._homes.rpc.call_group
        attempt = partial(call, home.name, _CHANGE_PASSWORD, request, TIMEOUT_S, has_effects=True)
        await self._editor.refusing_once_copied(User, (user_id,), attempt)
        await make_visible(lambda user: user is not None and request.new.is_same(user.password))

    async def _check_original(self, user_id: str, original: str, asker: str | None) -> None:
        """To a caller who repeats a change, 401 says that it has succeeded."""
        with suppress(Unauthenticated):
            stored = await self._checkable(await self._enabled_user(user_id))
            if await self._passwords.matches(original, stored, urgent_for=asker):
                return
        await self._copy.standing.confirm()
        raise wrong_credentials()

    def _unproven(self, login: Login) -> Claims:
        now_s = int(self._homes.runtime.clock.wall())
        return Claims(
            signer=self._homes.rpc.name,
            user_id=login.subject_id,
            user_sequence=0,
            project_id=login.project_id,
            project_sequence=0,
            role=None,
            elevated=False,
            method=login.method,
            credential_id=None,
            audit_ids=(base64.urlsafe_b64encode(self._homes.runtime.secret_bytes(12)).decode(),),
            issued_at_s=now_s,
            expires_at_s=now_s + TOKEN_LIFE_S,
        )

    async def _judge(self, login: Login) -> Claims:
        claims = self._unproven(login)
        if login.method == "password":
            claims, secret = await self._prove_password(claims, login)
        elif login.method == "token":
            claims, secret = await self._prove_token(claims, login)
        else:
            claims, secret = await self._prove_credential(claims, login)
        if login.trust_id is not None:
            claims = await self._entrust(claims, login.trust_id)
        claims = replace(await self._scope(claims), restored_at=self._homes.local.restored_at)
        if claims.elevated:
            claims = _capped(claims, claims.issued_at_s + ELEVATED_TOKEN_LIFE_S)
        if secret is None:
            return claims
        stored, key = secret
        if self._is_region and not stored.login_key:
            self._homes.runtime.spawn(
                self._store_key(claims.login, stored, key), "store a login key"
            )
        proven = proofs.signed(claims.login, await self._bounds(claims.login), stored, key)
        return image_passes.signed(replace(claims, proof=proven.proof), key)

    async def _bounds(self, claims: Claims) -> Proof:
        topology, local = self._homes.topology, self._homes.local
        tick_id = ticks.tick_id_beside(topology, claims.user_id)
        tick = local.get(Tick, tick_id) or Tick(id=tick_id)
        if not self._copy.standing.is_level_for_errand():
            with suppress(SkerryError):  # An old count only shortens the token's life.
                tick = await self._copy.find(Tick, tick_id) or tick
        copied = log.position(local, home_of(topology, tick_id).number).sequence
        return Proof(
            elevated=claims.elevated,
            ends_s=claims.expires_at_s,
            tick_id=tick_id,
            last_tick=tick.count + ticks.ticks_in(claims.expires_at_s - claims.issued_at_s),
            home_sequence=max(copied, tick.sequence),
        )

    async def _gets_its_key(self, claims: Claims) -> bool:
        """Whether the login key that a region is storing for that secret soon reaches this copy."""
        local, clock = self._homes.local, self._homes.runtime.clock

        def has_key() -> bool:
            if claims.credential_id is None:
                user = local.get(User, claims.user_id)
                return bool(user and user.password and user.password.login_key)
            made = local.get(ApplicationCredential, claims.credential_id)
            return bool(made and made.secret.login_key)

        if claims.method == "token":
            return False  # An exchange shows no secret.
        ends_at = clock.monotonic() + min(KEY_WITHIN_S, time_left(clock) / 2)
        while not has_key() and clock.monotonic() < ends_at:
            await asyncio.sleep(POLL_S)
        return has_key()

    async def _store_key(self, claims: Claims, stored: SecretHash, key: Ed25519PrivateKey) -> None:
        """If it fails, the next login tries again."""
        keyed = replace(stored, login_key=key.public_key().public_bytes_raw())

        def unless_changed(current: SecretHash | None) -> SecretHash:
            if current != stored:
                raise Conflict("The secret has changed, or has its login key already.")
            return keyed

        with suppress(SkerryError):
            if claims.credential_id is None:
                await self._editor.update(
                    None,
                    User,
                    (claims.user_id,),
                    lambda user: replace(user, password=unless_changed(user.password)),
                )
            else:
                await self._editor.update(
                    None,
                    ApplicationCredential,
                    (claims.credential_id,),
                    lambda made: replace(made, secret=unless_changed(made.secret)),
                )

    async def _store_as_random(self, user_id: str, plain: SecretHash) -> None:
        """A hash from before 0.9.0 does not say that it is. If this fails, the next login tries."""

        def change(user: User) -> User:
            if not (user.password and user.password.is_same(plain)):
                raise Conflict("The password has changed.")
            keyed = replace(plain, login_key=user.password.login_key, is_random=True)
            return replace(user, password=keyed)

        with suppress(SkerryError):
            await self._editor.update(None, User, (user_id,), change)

    # Each of these names the user, and sets `elevated` if the secret is good enough for an admin.

    async def _prove_password(self, claims: Claims, login: Login) -> _Proven:
        user = await self._enabled_user(login.subject_id)
        key = await self._passwords.login_key(login.secret, plain := await self._checkable(user))
        if not (key and plain and user.password):
            raise wrong_credentials()
        if user.password.hidden_by and is_random(login.secret):
            self._homes.runtime.spawn(self._store_as_random(user.id, plain), "open a password")
        claims = replace(claims, user_sequence=user.sequence, elevated=True)
        return _Proven(claims, (user.password, key))

    async def _prove_token(self, claims: Claims, login: Login) -> _Proven:
        parent = (await self._tokens.confirm(login.secret)).claims
        if parent.credential_id is not None:
            raise Unauthenticated(
                "The token of an application credential or a trust cannot be exchanged."
            )
        between = (*parent.between, *parent.audit_ids[:-1])
        if len(between) > MAX_BETWEEN:
            raise Unauthenticated("The token comes from too many exchanges in a row. Log in again.")
        await self._enabled_user(parent.user_id)
        claims = replace(
            _capped(claims, parent.expires_at_s),
            user_id=parent.user_id,
            user_sequence=parent.user_sequence,
            elevated=parent.elevated,
            audit_ids=(claims.audit_ids[0], parent.audit_ids[-1]),
            between=between,
            proof=parent.proof,
            image_pass=parent.image_pass,
        )
        return _Proven(claims)

    async def _prove_credential(self, claims: Claims, login: Login) -> _Proven:
        credential = await self._copy.find(ApplicationCredential, login.subject_id)
        key = credential and await self._passwords.login_key(login.secret, credential.secret)
        if not (credential and key):
            raise wrong_credentials()
        return _Proven(await self._delegate(claims, credential), (credential.secret, key))

    async def _entrust(self, claims: Claims, trust_id: str) -> Claims:
        try:
            trust = await find_trust(self._copy, trust_id)
        except NotFound:
            ended = endings.read(self._homes.local, ApplicationCredential, trust_id)
            if ended and ended.trustee_id == claims.user_id:
                raise wrong_credentials() from None
            raise
        if claims.credential_id is not None or claims.user_id != trust.trustee_id:
            raise Forbidden("Only its trustee may log in with a trust.")
        trustee = Trustee(claims.user_id, claims.user_sequence, trust.acts_as_trustee)
        entrusted, homes = await self._delegate(claims, trust), self._homes
        seen = log.position(homes.local, home_of(homes.topology, trust.user_id).number).settled
        return replace(
            entrusted,
            trustee=trustee,
            user_sequence=max(entrusted.user_sequence, seen),
            elevated=claims.elevated and entrusted.elevated,
        )

    async def _delegate(self, claims: Claims, credential: ApplicationCredential) -> Claims:
        user = await self._enabled_user(credential.user_id)
        topology = self._homes.topology
        if lapses.went_with_a_disabling(topology, credential, user):
            raise wrong_credentials()
        if credential.expires_at_us is not None:
            lapses_s = credential.expires_at_us // 1_000_000
            if lapses_s <= max(claims.issued_at_s, self.earliest_now()):
                kind = "trust" if credential.trustee_id else "application credential"
                raise Unauthenticated(f"The {kind} has expired.")
            claims = _capped(claims, lapses_s)
        is_apart = log.term_of(credential.sequence) and lapses.can_be_parted(topology, credential)
        return replace(
            claims,
            user_id=user.id,
            user_sequence=max(user.sequence, 0 if is_apart else credential.sequence),
            project_id=credential.project_id,
            project_sequence=credential.project_sequence,
            role=credential.role,
            elevated=credential.role == "admin",
            credential_id=credential.id,
        )

    async def _scope(self, claims: Claims) -> Claims:
        """Its `project_sequence` is a credential's, if any: no role may have been lost since."""
        if claims.project_id is None:
            await self._copy.standing.confirm()
            is_admin = claims.elevated and await self._may_act_as_admin(claims.user_id)
            return replace(claims, elevated=is_admin)
        project = await self._copy.find(Project, claims.project_id)
        grant = project and await self._copy.find(Grant, project.id, claims.user_id)
        self._copy.standing.require_remembered(claims.project_id)
        if not project or not grant or not project.enabled:
            raise no_role()
        role: Role = claims.role or strongest(grant.roles)
        if claims.project_sequence and grant.has_ended(claims.project_sequence, role):
            raise wrong_credentials()
        if role not in implied_roles(strongest(grant.roles)):
            raise no_role()
        if role == "admin" and not claims.elevated:
            raise Unauthenticated(
                "Only an admin's token can be exchanged for one. Log in again with the password, "
                "for this scope or for none."
            )
        read = project.sequence, grant.sequence
        return replace(
            claims,
            role=role,
            elevated=role == "admin",
            project_sequence=max(read),
            versions=read,
            withdrawals=len(grant.endings),
        )

    def has_admin_role(self, user_id: str) -> bool:
        stored = self._homes.local.query(Grant).where(user_id=user_id)
        return any(grant and "admin" in grant.roles for grant in map(self._copy.current, stored))

    async def _may_act_as_admin(self, user_id: str) -> bool:
        if self.has_admin_role(user_id):
            return True
        return any(map(self._copy.current, await self._admin_trusts.find(user_id)))

    async def _enabled_user(self, user_id: str) -> User:
        user = await self._copy.find(User, user_id)
        self._copy.standing.require_remembered(user_id)
        if user is None or not user.enabled:
            raise wrong_credentials()
        return user

    async def _ask_a_region(self, request: _Countersign) -> str | None:
        homes = self._homes
        regions = homes.topology.nearest(homes.group, homes.topology.regions())[:REGIONS_TO_TRY]
        total_s = min(REGIONS_TIMEOUT_S, time_left(homes.runtime.clock) - SIGNING_S)
        behind = None
        for region in regions:
            try:
                token = await homes.rpc.call_group(
                    region.name, _COUNTERSIGN, request, total_s / len(regions), rpc.HEDGE_AFTER_S
                )
            except (Unavailable, OutcomeUnknown):
                continue
            if self._tokens.is_withdrawn(token):
                continue
            claims, now_s = parse(token).claims, homes.runtime.clock.wall()
            if claims.expires_at_s > now_s or request.seen.expires_at_s <= now_s:
                return token
            behind = claims.signer
        if behind:
            raise Unavailable(
                f"The clock of {behind} is hours behind that of {homes.rpc.name}, so the "
                "token would have expired already. Set the clocks right, or log in at another site."
            )
        return None

    async def _countersign(self, peer: Identity, request: _Countersign) -> str:
        # A member that is cut off from its region must not speak for it.
        await self._homes.sync(REGIONS_TIMEOUT_S)
        seen = request.seen
        for record_id, sequence in (
            (seen.user_id, seen.user_sequence),
            (seen.login.user_id, seen.login.user_sequence),
            (seen.project_id, seen.project_sequence),
        ):
            home = home_of(self._homes.topology, record_id or "")
            if log.position(self._homes.local, home.number).settled < sequence:
                await self._copy.catch_up(home)
        return self._tokens.sign(await self._judge(request.login))

    async def _change_password_at_home(self, peer: Identity, request: _NewPassword) -> None:
        user, _ = await self._editor.fetch(User, (request.user_id,))
        if user is None or not user.enabled:
            raise wrong_credentials()
        if request.new.is_same(user.password):
            return  # An earlier attempt of this same request has landed.
        stored = await self._checkable(user)
        if not await self._passwords.matches(request.original, stored, urgent_for=user.id):
            raise wrong_credentials()

        def change(current: User | None) -> User:
            if not current or not any(
                s and s.is_same(current.password) for s in (user.password, request.new)
            ):
                raise wrong_credentials()
            is_done = request.new.is_same(current.password)
            return current if is_done else replace(current, password=request.new)

        await self._editor.edit(None, User, (user.id,), change)


def _admin_trustee(credential: ApplicationCredential) -> str | None:
    return credential.trustee_id or None if credential.role == "admin" else None


def _capped(claims: Claims, ends_s: int) -> Claims:
    return replace(claims, expires_at_s=min(claims.expires_at_s, ends_s))
