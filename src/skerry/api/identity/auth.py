"""Issuing, showing and revoking tokens."""

import hmac
from typing import Annotated, Any

import msgspec

from skerry.api.identity import long_lists, trusts, views
from skerry.api.identity.long_lists import Row
from skerry.api.identity.views import DOMAIN, V3, Json
from skerry.api.messages import Request, Response, json_response
from skerry.api.routing import Access, Routes
from skerry.api.services import Services
from skerry.directory import Caller
from skerry.identity.accounts import Account
from skerry.identity.passwords import MAX_PASSWORD_CHARS
from skerry.identity.sign_in import Login, no_role, wrong_credentials
from skerry.models.directory import Name, Project, User
from skerry.quota.warnings import Sign
from skerry.runtime.errors import Invalid, NotFound, Unauthenticated

Secret = Annotated[str, msgspec.Meta(max_length=MAX_PASSWORD_CHARS)]
MAX_KNOWN_LOGINS, MAX_KNOWN_LOGIN_BYTES = 4096, 16 << 10


class _Domain(msgspec.Struct):
    id: str | None = None
    name: str | None = None


class _Reference(msgspec.Struct):
    id: Name | None = None
    name: Name | None = None
    domain: _Domain | None = None


class _UserWithPassword(_Reference, kw_only=True):
    password: Secret


class _Password(msgspec.Struct):
    user: _UserWithPassword


class _Token(msgspec.Struct):
    id: Secret


class _Credential(msgspec.Struct):
    secret: Secret
    id: Name | None = None
    name: Name | None = None
    user: _Reference | None = None


class _Identity(msgspec.Struct):
    methods: list[str]
    password: _Password | None = None
    token: _Token | None = None
    application_credential: _Credential | None = None


class _Trust(msgspec.Struct):
    id: Name


class _Scope(msgspec.Struct, forbid_unknown_fields=True):
    project: _Reference | None = None
    domain: Any = None
    system: Any = None
    trust: _Trust | None = msgspec.field(default=None, name="OS-TRUST:trust")


class _Auth(msgspec.Struct):
    identity: _Identity
    scope: _Scope | str | None = None


class _Body(msgspec.Struct):
    auth: _Auth


class AuthRoutes:
    def __init__(self, services: Services) -> None:
        self._runtime = services.homes.runtime
        self._tokens, self._identity = services.tokens, services.identity
        self._accounts, self._lookout = services.identity.accounts, services.quota.lookout
        # The users of the logins that lately succeeded, by a digest of the request's body.
        self._known: dict[bytes, str] = {}
        self._digest_key = self._runtime.secret_bytes(32)

    def add_to(self, routes: Routes) -> None:
        routes.add("POST", f"{V3}/auth/tokens", self._issue, Access.PUBLIC, payer=self._known_user)
        routes.add("GET", f"{V3}/auth/tokens", self._show, Access.TOKEN)
        routes.add("DELETE", f"{V3}/auth/tokens", self._revoke, Access.TOKEN)
        routes.add("GET", f"{V3}/auth/catalog", self._catalog, Access.READER)
        routes.add("GET", f"{V3}/auth/projects", self._projects, Access.TOKEN)
        routes.add("GET", f"{V3}/auth/domains", self._domains, Access.TOKEN)

    async def _issue(self, request: Request) -> Response:
        caller = await self._identity.sign_in.issue(await self._login(request.json(_Body).auth))
        self._lookout.warn(caller, Sign.LOGIN)
        if digest := self._digest(request):
            self._known.pop(digest, None)
            self._known[digest] = caller.claims.login.user_id
            if len(self._known) > MAX_KNOWN_LOGINS:
                del self._known[next(iter(self._known))]
        return await self._token_response(request, caller, 201)

    def _known_user(self, request: Request) -> str:
        """A repeated login queues as its user's. A name would not do, as anybody can send one."""
        return self._known.get(self._digest(request), "")

    def _digest(self, request: Request) -> bytes:
        is_short = len(request.body) <= MAX_KNOWN_LOGIN_BYTES
        return hmac.digest(self._digest_key, request.body, "sha256") if is_short else b""

    async def _show(self, request: Request) -> Response:
        request.take_only("nocatalog")
        return await self._token_response(request, await self._subject(request), 200)

    async def _revoke(self, request: Request) -> Response:
        await self._identity.sign_in.revoke(request.caller, await self._subject(request))
        return Response(204)

    async def _catalog(self, request: Request) -> Response:
        request.take_only()
        return views.collection(request, "catalog", views.catalog(request))

    async def _projects(self, request: Request) -> Response:
        request.take_only()
        grants = filter(None, self._accounts.all_grants(None, request.caller.user_id))
        rows = (
            Row.of(p.id, views.project(request, p)) if p.enabled else None for _, p, _ in grants
        )
        return await long_lists.answer(self._runtime, request, "projects", rows)

    async def _domains(self, request: Request) -> Response:
        request.take_only()
        return views.collection(request, "domains", [])

    async def _login(self, auth: _Auth) -> Login:
        if isinstance(scope := auth.scope, _Scope) and scope.trust:
            if scope != _Scope(trust=scope.trust):
                raise Invalid("A trust has its own project, so give no other scope with it.")
            unscoped = await self._login(_Auth(auth.identity, "unscoped"))
            return msgspec.structs.replace(unscoped, trust_id=scope.trust.id)
        identity, wanted = auth.identity, _wanted_project(auth.scope)
        if identity.methods == ["password"] and identity.password:
            user = await self._resolve(User, identity.password.user)
            if user is None:
                raise wrong_credentials()
            project_id = await self._project_id(wanted)
            if auth.scope is None and user.default_project_id is not None:
                await self._tokens.copy.standing.confirm()
                project_id = self._default_project_id(user)
            return Login("password", user.id, identity.password.user.password, project_id)
        if identity.methods == ["token"] and identity.token:
            return Login("token", "", identity.token.id, await self._project_id(wanted))
        if identity.methods == ["application_credential"] and identity.application_credential:
            if wanted is not None:
                raise Unauthenticated("An application credential cannot ask for a scope.")
            credential = identity.application_credential
            credential_id = credential.id or await self._credential_id(credential)
            return Login("application_credential", credential_id, credential.secret, None)
        raise Invalid(
            "Name one method, of password, token and application_credential, and give its section."
        )

    async def _project_id(self, wanted: _Reference | None) -> str | None:
        if wanted is None:
            return None
        project = await self._resolve(Project, wanted)
        if project is None:
            raise no_role()
        return project.id

    def _default_project_id(self, user: User) -> str | None:
        """As in Keystone, a default project that cannot be used gives an unscoped token."""
        grants = filter(None, self._accounts.all_grants(user.default_project_id, user.id))
        return next((project.id for _, project, _ in grants if project.enabled), None)

    async def _credential_id(self, credential: _Credential) -> str:
        if credential.name is None or credential.user is None:
            raise Invalid("Give the application credential's id, or its name and its user.")
        user = await self._resolve(User, credential.user)
        found = None
        if user is not None:
            await self._tokens.copy.standing.confirm()
            found = await self._identity.credentials.id_of(user.id, credential.name)
        if found is None:
            raise wrong_credentials()
        return found

    async def _resolve(self, kind: type[Account], reference: _Reference) -> Account | None:
        domain = reference.domain or _Domain()
        if domain.id not in (None, DOMAIN["id"]) or (domain.name or "default").lower() != "default":
            raise Unauthenticated("The only domain is Default, with the id default.")
        if reference.id is not None:
            try:
                return await self._accounts.get(kind, reference.id)
            except NotFound:
                return None
        if reference.name is None:
            raise Invalid(f"Give the {kind.schema.name}'s id or name.")
        return await self._accounts.named(kind, reference.name)

    async def _subject(self, request: Request) -> Caller:
        token = request.headers.get("x-subject-token")
        if not token:
            raise Invalid("This request needs a token in the X-Subject-Token header.")
        try:
            if request.method == "DELETE":
                subject = await self._identity.sign_in.to_revoke(token)
            else:
                subject = await self._tokens.authenticate(token)
        except Unauthenticated as error:
            raise NotFound(f"The subject token is not valid. {error}") from None
        request.caller.require_user(subject.user_id)
        return subject

    async def _token_response(self, request: Request, caller: Caller, status: int) -> Response:
        claims = caller.claims
        user = await self._accounts.get(User, caller.user_id)
        token: Json = {
            "methods": [claims.method],
            "user": views.mention(user) | {"password_expires_at": None},
            "audit_ids": claims.audit_ids,
            "issued_at": views.timestamp(claims.issued_at_s),
            "expires_at": views.timestamp(claims.expires_at_s),
        }
        if caller.project_id:
            token["project"] = views.mention(await self._accounts.get(Project, caller.project_id))
            token["is_domain"] = False
            token["roles"] = [{"id": role, "name": role} for role in caller.roles]
            if "nocatalog" not in request.args:
                token["catalog"] = views.catalog(request)
        if claims.trustee and claims.credential_id:
            trust = await self._identity.trusts.get(caller, claims.credential_id)
            token["OS-TRUST:trust"] = trusts.mention(trust)
        elif claims.credential_id is not None:
            used = await self._identity.credentials.get(caller, user.id, claims.credential_id)
            token["application_credential"] = {
                "id": used.id,
                "name": used.name,
                "restricted": not used.unrestricted,
            }
        return json_response({"token": token}, status, {"X-Subject-Token": caller.token})


def _wanted_project(scope: _Scope | str | None) -> _Reference | None:
    if scope is None or scope == "unscoped":
        return None
    if isinstance(scope, str) or scope.project is None or scope.domain or scope.system:
        raise Unauthenticated(
            "Skerry's tokens are scoped to a project, never to a domain or the system. "
            "The admin role in any project gives rights over the fleet."
        )
    return scope.project
