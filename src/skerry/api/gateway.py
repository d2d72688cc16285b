"""The way in for every request: route, authenticate, admit, and answer within the deadline."""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import Any

import msgspec
from msgspec.structs import replace

from skerry.api.bulky_changes import UNCOUNTED_BYTES, BulkyChanges
from skerry.api.errors import error_response, fault_response, too_large
from skerry.api.messages import MAX_BODY_BYTES, Request, Respond, Response
from skerry.api.porter import Porter
from skerry.api.recorder import Recorder, asker_of
from skerry.api.routing import Access, Route, Routes
from skerry.api.streams import Unhurried
from skerry.api.unread_refusals import made_plain
from skerry.identity import Tokens
from skerry.identity.tokens import InDoubt
from skerry.mapper import Homes
from skerry.mapper.ages import PastBound
from skerry.monitoring.service import Monitoring
from skerry.runtime.charges import Ticket, ticket
from skerry.runtime.errands import TIMEOUT_S, Asker, Errand, errand
from skerry.runtime.errors import (
    Forbidden,
    NotFound,
    OutcomeUnknown,
    Overloaded,
    SkerryError,
    Unauthenticated,
    Unavailable,
)
from skerry.runtime.lanes import GLANCE, POLLING_GLANCE, Kind
from skerry.runtime.workers import Workers

# A handler that is still running this long after its deadline is cancelled.
GRACE_S = 1.0
DEADLINE_STEP_S = 0.05
# A request that has waited this long before it begins needs a timer of its own.
OUT_OF_ORDER_S = 0.25
_PUBLIC, _TOKEN = Access.PUBLIC, Access.TOKEN
_READS = ("GET", "HEAD")
_Then = Callable[[SkerryError | None], None]


class _Visit(msgspec.Struct):
    request: Request
    respond: Respond
    began_at: float
    route: Route | None = None
    turn: Ticket | None = None
    asker: Asker | None = None


class Gateway:
    def __init__(
        self, homes: Homes, tokens: Tokens, routes: Routes, monitoring: Monitoring
    ) -> None:
        self.routes = routes
        self._runtime = runtime = homes.runtime
        self._tokens, self._now = tokens, runtime.clock.monotonic
        self._random_bits, self._after_sync = runtime.random.getrandbits, homes.replica.after_sync
        digits = f"{self._random_bits(60):015x}"
        # The first half of each request's UUID.
        self._id_stem = f"req-{digits[:8]}-{digits[8:12]}-4{digits[12:]}-8"
        # Where each request but a glance goes. It leads to `serve`, and in a worker not at once.
        self.usual_way: Callable[[Request, Respond, float], None] = self.serve
        self._standing = tokens.copy.standing
        self.may_glance: Callable[[], bool] = self._standing.has_looked
        # A worker's way to wait until its copy has all that its node had.
        self.after_level: Callable[[_Then, float], None] | None = None
        self._deadlines: dict[asyncio.Task[Any], float] = {}
        self._is_watching = False
        # A worker's writes queue again at its node, so its own turns guard only its own loop.
        self._door = homes.rpc.door
        if not homes.is_worker:
            self._door.mark = homes.sync
        self.porter = Porter(runtime, self._door, monitoring.meter, self.project_of, self._id_stem)
        self._bulky_changes = BulkyChanges(runtime)
        self._recorder = Recorder(homes, tokens, monitoring)
        self._workers = Workers(lambda work: runtime.spawn(work, "serve requests"))

    def handle(self, request: Request, respond: Respond) -> None:
        """A glance is answered from a callback, as a task would cost more than it does.

        It checks the token again once its read is confirmed, so a worker need not first bring its
        copy level. What a node or a level worker knows to be gone needs no read. Whatever else goes
        wrong with a glance, the request takes the usual way and ends there.
        """
        request.id = f"{self._id_stem}{self._random_bits(12):03x}-{self._random_bits(48):012x}"
        if self._door.is_shutting and (refusal := self.porter.refusal_of(request)):
            return respond(refusal)
        began_at = self._now() - request.waited_s
        if request.method == "GET" and not request.body:
            may = False
            try:
                route, request.params = self.routes.match("GET", request.path)
                if route.glance:
                    caller = self._tokens.check(request.headers["x-auth-token"])
                    request.authenticated = caller
                    may = route.access._value_ in caller.roles
                    if may and (answer := route.glance(request)):
                        visit = _Visit(request, respond, began_at, route)
                        then = partial(self._answer_glance, visit, answer)
                        if self._door.lets_glance(caller.project_id):
                            return self._after_sync(then, TIMEOUT_S)
                        return self._wait_to_glance(visit, then)
            except NotFound as error:
                if may:
                    visit = _Visit(request, respond, began_at, route)
                    if self._door.lets_glance(caller.project_id):
                        return self._find_gone(visit, error)
                    return self._wait_to_glance(visit, error.with_traceback(None))
                request.authenticated = None
            except Exception:
                request.authenticated = None
        self.usual_way(request, respond, began_at)

    def project_of(self, headers: dict[str, str]) -> str:
        try:
            return self._tokens.check(headers.get("x-auth-token", "")).project_id
        except SkerryError:
            return ""

    def serve(self, request: Request, respond: Respond, began_at: float) -> None:
        visit = _Visit(request, respond, began_at)
        try:
            if len(request.body) > MAX_BODY_BYTES:
                raise too_large(request.path)
            route, request.params = self.routes.match(request.method, request.path)
            visit.route = route
            visit.turn, kind = self._ticket_for(request, route, began_at)
            if not self._door.gives_turn(visit.turn):
                return self._door.wait(visit.turn, kind, partial(self._end_wait, visit))
        except InDoubt:
            pass
        except Exception as error:
            return self._finish(visit, self._response_to(error, request))
        self._workers.run(self._serve(visit))

    def _end_wait(self, visit: _Visit, refusal: Overloaded | None) -> None:
        if refusal:
            return self._finish(visit, self._response_to(refusal, visit.request))
        self._workers.run(self._serve(visit))

    def _wait_to_glance(self, visit: _Visit, then: _Then | NotFound) -> None:
        """All of it is charged, or a flood's pace would allow for only its answers."""

        def end_wait(refusal: Overloaded | None) -> None:
            previous = ticket.set(turn)
            if refusal:
                self._finish(visit, self._response_to(refusal, request))
            elif isinstance(then, NotFound):
                self._find_gone(visit, then)
            else:
                self._confirm(visit, then, self._after_sync)
            ticket.reset(previous)

        request = visit.request
        kind = POLLING_GLANCE if self.porter.is_new(request.params["id"]) else GLANCE
        previous = ticket.set(turn := Ticket(request.caller.project_id, False, visit.began_at))
        self._door.wait(turn, kind, end_wait)
        ticket.reset(previous)

    def _ticket_for(self, request: Request, route: Route, began_at: float) -> tuple[Ticket, Kind]:
        # Each public route queues alone, so that a storm of logins fails no health check.
        project_id, access = route.pattern, route.access
        if access is not _PUBLIC:
            token = request.headers.get("x-auth-token")
            if not token:
                raise Unauthenticated("This request needs a token in the X-Auth-Token header.")
            request.authenticated = caller = self._tokens.check(token)
            if not (access is _TOKEN or access._value_ in caller.roles):
                raise Forbidden(f"This request needs the {access.value} role.")
            project_id = caller.project_id
        elif route.payer:
            project_id += route.payer(request)
        if request.query and not route.checks_query:
            request.take_only()
        kind = self.porter.kind_of(request, route)
        return Ticket(project_id, kind.is_spared, began_at), kind

    def _find_gone(self, visit: _Visit, error: NotFound) -> None:
        if not self.after_level and self._standing.is_level():
            return self._answer_gone(visit, error)
        after = self.after_level or self._after_sync
        self._confirm(visit, partial(self._glance_again, visit), after)

    def _confirm(self, visit: _Visit, then: _Then, after: Callable[[_Then, float], None]) -> None:
        try:
            after(then, visit.began_at + TIMEOUT_S - self._now())
        except SkerryError as failure:
            then(failure)

    def _glance_again(self, visit: _Visit, failure: SkerryError | None) -> None:
        """The copy may have been replaced while it was brought level."""
        assert visit.route and visit.route.glance
        try:
            visit.route.glance(visit.request)
        except NotFound as error:
            if not failure:
                return self._answer_gone(visit, error)
        self.usual_way(visit.request, visit.respond, visit.began_at)

    def _answer_gone(self, visit: _Visit, error: NotFound) -> None:
        self._answer_glance(visit, partial(self._response_to, error, visit.request), None)

    def _answer_glance(
        self, visit: _Visit, answer: Callable[[], Response], failure: SkerryError | None
    ) -> None:
        request = visit.request
        if failure or not self.may_glance():
            return self.usual_way(request, visit.respond, visit.began_at)
        caller = request.caller
        previous = ticket.set(Ticket(caller.project_id, False, visit.began_at))
        try:
            self._tokens.check(caller.token)
            response = answer()
        except Unavailable:
            # The usual way can wait, as for the hosts of a site that has just come back.
            ticket.reset(previous)
            return self.usual_way(request, visit.respond, visit.began_at)
        except Exception as error:
            response = self._response_to(error, request)
        self._finish(visit, response)
        ticket.reset(previous)

    async def _serve(self, visit: _Visit) -> None:
        request, route, task = visit.request, visit.route, asyncio.current_task()
        assert task is not None and route is not None
        errand.set(Errand(visit.began_at + TIMEOUT_S, request.id, visit.began_at))
        now, own_timer = self._now(), None
        self._deadlines[task] = now + TIMEOUT_S + GRACE_S
        if now - visit.began_at > OUT_OF_ORDER_S:
            left_s = visit.began_at + TIMEOUT_S + GRACE_S - now
            own_timer = task.get_loop().call_later(left_s, self._cancel, task)
        try:
            if not self._is_watching:
                self._cancel_late_requests()
            if visit.turn is None:
                ticket.set(None)
                await self._confirm_caller(request, route)
                visit.turn, kind = self._ticket_for(request, route, self._now())
                if not self._door.gives_turn(visit.turn):
                    await self._door.wait_for_turn(visit.turn, kind)
            ticket.set(visit.turn)
            if len(request.body) > UNCOUNTED_BYTES and (caller := request.authenticated):
                await self._bulky_changes.pace(caller.project_id, route.pattern, request.body)
            if request.method not in _READS and not self._standing.acceptance.is_current():
                await self._standing.acceptance.require()
            if route.access is not _PUBLIC:
                await self._confirm_caller(request, route)
            if request.method not in _READS:
                visit.asker = asker_of(request, route)
                errand.set(replace(errand.get(), asker=visit.asker))
            if (caller := request.authenticated) and self._tokens.is_local(caller):
                response = await self._serve_local_admin(request, route)
            else:
                try:
                    response = await route.handler(request)
                except PastBound:
                    response = await route.handler(request)
        except asyncio.CancelledError:
            if task in self._deadlines or task.uncancel():
                raise
            response = error_response(out_of_time(request), request.path)
        except Exception as error:
            if visit.turn:
                self._door.leave(visit.turn, error)
            response = self._response_to(error, request)
        finally:
            self._deadlines.pop(task, None)
            if own_timer:
                own_timer.cancel()
        if visit.turn:
            self._door.leave(visit.turn)
        if type(response) is Unhurried:
            errand.set(Errand(request_id=request.id, asker=visit.asker))
            ticket.set(None)
            try:
                response = await response.finish()
            except Exception as error:
                response = self._response_to(error, request)
        self._finish(visit, response)

    async def _confirm_caller(self, request: Request, route: Route) -> None:
        """It was admitted by a copy of any age, which can only be trusted to refuse."""
        if route.needs_own_copy:
            await self._standing.confirm()
        await self._tokens.confirm(request.headers["x-auth-token"])

    async def _serve_local_admin(self, request: Request, route: Route) -> Response:
        """Other sites refuse its token, which a list takes for their silence, even after a heal."""
        try:
            response = await route.handler(request)
        except Unavailable:
            if request.method == "GET":
                await self._tokens.refuse_if_outlived()
            raise
        named = (response.headers | request.reply_headers).get("Skerry-Unavailable-Sites", "0")
        if request.method == "GET" and named != "0":
            await self._tokens.refuse_if_outlived()
        return response

    def _response_to(self, error: Exception, request: Request) -> Response:
        if isinstance(error, SkerryError):
            # Its traceback holds the frame that holds the future that holds it. Left to the
            # collector, a flood of such cycles stops the node for a tenth of a second at a time.
            error.__traceback__ = None
            caller = request.authenticated
            return error_response(error, request.path, bool(caller and caller.is_admin))
        self._runtime.report_bug(error, f"{request.method} {request.path!r} ({request.id})")
        return fault_response(500, f"Unexpected failure in {request.id}.", request.path)

    def _finish(self, visit: _Visit, response: Response) -> None:
        request, took_s, recorded = visit.request, self._now() - visit.began_at, None
        try:
            recorded = self._recorder.record(request, visit.route, visit.asker, response, took_s)
        except Exception as error:
            self._runtime.report_bug(error, f"recording {request.id}")
        if response.status >= 400 and (request.method != "GET" or request.path.endswith("/file")):
            response = made_plain(request, response)
        if response.status == 401:
            response.headers["WWW-Authenticate"] = f'Keystone uri="{request.base_url}/identity"'
        response.headers |= request.reply_headers
        response.headers["X-OpenStack-Request-Id"] = request.id
        if recorded:
            recorded.add_done_callback(lambda _: self._respond(visit, response))
        else:
            self._respond(visit, response)

    def _respond(self, visit: _Visit, response: Response) -> None:
        try:
            visit.respond(response)
        except Exception as error:
            # The caller may be the replica, which stops the node at any failure of its own.
            self._runtime.report_bug(error, f"answering {visit.request.id}")

    def _cancel_late_requests(self) -> None:
        """One timer serves the requests whose deadlines come in the order in which they began."""
        now = self._now()
        self._is_watching = False
        for task, deadline in list(self._deadlines.items()):
            if deadline > now:
                self._is_watching = True
                wait_s = max(deadline - now, DEADLINE_STEP_S)
                task.get_loop().call_later(wait_s, self._cancel_late_requests)
                return
            self._cancel(task)

    def _cancel(self, task: asyncio.Task[Any]) -> None:
        if self._deadlines.pop(task, None) is not None:
            task.cancel()


def out_of_time(request: Request) -> SkerryError:
    if request.method in _READS:
        return Unavailable("The answer could not be found in time. Try again.")
    return OutcomeUnknown("The request ran out of time. It may have taken effect.")
