"""The way in for every request: route, authenticate, admit, and answer within the deadline."""

import asyncio
from typing import Any

from skerry.api.admission import Admission
from skerry.api.errors import error_response, fault_response
from skerry.api.messages import MAX_BODY_BYTES, Request, Response
from skerry.api.recorder import Recorder
from skerry.api.routing import Access, Route, Routes
from skerry.directory import Caller, Tokens
from skerry.monitoring.service import Monitoring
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
DEADLINE_STEP_S = 0.05
_ENOUGH = {"READER": {"reader", "member"}, "MEMBER": {"member"}, "ADMIN": set[str]()}


class Gateway:
    def __init__(
        self,
        runtime: Runtime,
        tokens: Tokens,
        routes: Routes,
        monitoring: Monitoring,
        admission: Admission,
    ) -> None:
        self.routes = routes
        self._runtime, self._tokens = runtime, tokens
        self._deadlines: dict[asyncio.Task[Any], float] = {}
        self._is_watching = False
        self._admission = admission
        self._recorder = Recorder(runtime, tokens, monitoring)

    async def handle(self, request: Request) -> Response:
        digits = self._runtime.random.randbytes(15).hex()
        request.id = (
            f"req-{digits[:8]}-{digits[8:12]}-4{digits[12:15]}-8{digits[15:18]}-{digits[18:]}"
        )
        task = asyncio.current_task()
        assert task is not None
        now, route = self._runtime.clock.monotonic, None
        began_at = now()
        self._deadlines[task] = began_at + DEADLINE_S
        self._runtime.request_ids[task] = request.id
        if not self._is_watching:
            self._cancel_late_requests()
        try:
            if len(request.body) > MAX_BODY_BYTES:
                raise TooLarge(f"A request body may have at most {MAX_BODY_BYTES} bytes.")
            route, request.params = self.routes.match(request.method, request.path)
            response = await self._serve(request, route)
        except asyncio.CancelledError:
            if task in self._deadlines or task.uncancel():
                raise
            response = error_response(_out_of_time(request), request.path)
        except SkerryError as error:
            # Its traceback holds the frame that holds the future that holds it. Left to the
            # collector, a flood of such cycles stops the node for a tenth of a second at a time.
            error.__traceback__ = None
            response = error_response(error, request.path)
        except Exception as error:
            self._runtime.report_bug(error, f"{request.method} {request.path!r} ({request.id})")
            response = fault_response(500, f"Unexpected failure in {request.id}.", request.path)
        finally:
            self._deadlines.pop(task, None)
            del self._runtime.request_ids[task]
        self._recorder.record(request, route, response, now() - began_at)
        response.headers |= request.reply_headers
        response.headers["X-OpenStack-Request-Id"] = request.id
        return response

    def _cancel_late_requests(self) -> None:
        """One timer serves all requests, as their deadlines come in the order of their arrival."""
        now = self._runtime.clock.monotonic()
        self._is_watching = False
        for task, deadline in list(self._deadlines.items()):
            if deadline > now:
                self._is_watching = True
                wait_s = max(deadline - now, DEADLINE_STEP_S)
                task.get_loop().call_later(wait_s, self._cancel_late_requests)
                return
            del self._deadlines[task]
            task.cancel()

    async def _serve(self, request: Request, route: Route) -> Response:
        # Each public route queues alone, so that a storm of logins fails no health check.
        project_id = route.pattern
        if route.access is not Access.PUBLIC:
            token = request.headers.get("x-auth-token")
            if not token:
                raise Unauthenticated("This request needs a token in the X-Auth-Token header.")
            request.authenticated = caller = await self._tokens.authenticate(token)
            _check_role(caller, route.access)
            project_id = caller.project_id or ""
        if request.query and not route.checks_query:
            request.take_only()
        turn = self._admission.enter(project_id, request.method == "DELETE")
        try:
            if turn.granted:
                await turn.granted
            return await route.handler(request)
        finally:
            self._admission.leave(turn)


def _check_role(caller: Caller, access: Access) -> None:
    if caller.is_admin or access is Access.TOKEN:
        return
    if _ENOUGH[access._name_].isdisjoint(caller.roles):
        raise Forbidden(f"This request needs the {access.value} role.")


def _out_of_time(request: Request) -> SkerryError:
    if request.method in ("GET", "HEAD"):
        return Unavailable("The answer could not be found in time. Try again.")
    return OutcomeUnknown("The request ran out of time. It may still take effect.")
