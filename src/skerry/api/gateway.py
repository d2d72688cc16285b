"""The way in for every request: route, authenticate, admit, and answer within the deadline."""

import asyncio
import uuid

from skerry.api.admission import Admission
from skerry.api.errors import error_response, fault_response
from skerry.api.messages import MAX_BODY_BYTES, Request, Response
from skerry.api.routing import Access, Routes
from skerry.directory import Caller, Tokens
from skerry.runtime import Runtime
from skerry.runtime.errors import (
    Forbidden,
    OutcomeUnknown,
    SkerryError,
    TooLarge,
    Unauthenticated,
    Unavailable,
)

DEADLINE_S = 9.5


class Gateway:
    def __init__(self, runtime: Runtime, tokens: Tokens, routes: Routes) -> None:
        self.routes = routes
        self._runtime, self._tokens = runtime, tokens
        self._admission = Admission(runtime.clock)

    async def handle(self, request: Request) -> Response:
        request.id = f"req-{uuid.UUID(int=self._runtime.random.getrandbits(128), version=4)}"
        try:
            async with asyncio.timeout(DEADLINE_S):
                response = await self._serve(request)
        except TimeoutError:
            response = error_response(_out_of_time(request), request.path)
        except SkerryError as error:
            response = error_response(error, request.path)
        except Exception as error:
            self._runtime.report_bug(error, f"{request.method} {request.path!r} ({request.id})")
            response = fault_response(500, f"Unexpected failure in {request.id}.", request.path)
        response.headers |= request.reply_headers
        response.headers["X-OpenStack-Request-Id"] = request.id
        return response

    async def _serve(self, request: Request) -> Response:
        if len(request.body) > MAX_BODY_BYTES:
            raise TooLarge(f"A request body may have at most {MAX_BODY_BYTES} bytes.")
        route, request.params = self.routes.match(request.method, request.path)
        project_id = ""
        if route.access is not Access.PUBLIC:
            token = request.headers.get("x-auth-token")
            if not token:
                raise Unauthenticated("This request needs a token in the X-Auth-Token header.")
            request.authenticated = caller = await self._tokens.authenticate(token)
            _check_role(caller, route.access)
            project_id = caller.project_id or ""
        turn = self._admission.enter(project_id)
        try:
            if turn.granted:
                await turn.granted
            return await route.handler(request)
        finally:
            self._admission.leave(turn)


def _check_role(caller: Caller, access: Access) -> None:
    if access is Access.TOKEN or caller.is_admin or access.value in caller.roles:
        if access is not Access.ADMIN or caller.is_admin:
            return
    elif access is Access.READER and "member" in caller.roles:
        return
    raise Forbidden(f"This request needs the {access.value} role.")


def _out_of_time(request: Request) -> SkerryError:
    if request.method in ("GET", "HEAD"):
        return Unavailable("The answer could not be found in time. Try again.")
    return OutcomeUnknown("The request ran out of time. It may still take effect.")
