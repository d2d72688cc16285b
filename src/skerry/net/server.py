"""Runs the handlers of calls and messages. Every handler says which certificates may use it."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextvars import Context
from functools import partial
from typing import Any, NamedTuple, TypeVar

from msgspec import Raw

from skerry.net.channel import (
    CALL,
    ERROR,
    MALFORMED,
    PONG,
    REPLY,
    Call,
    Channel,
    Envelope,
    Lane,
    Method,
    answer_frame,
    head_of,
)
from skerry.net.page_window import UNCOUNTED_BYTES, PageWindow
from skerry.net.routes import RELAY
from skerry.net.slow_members import SLOW
from skerry.net.topology import Identity, Topology, group_of
from skerry.net.twins import Twins
from skerry.runtime import Runtime
from skerry.runtime.charges import Ticket, ticket
from skerry.runtime.door import Door
from skerry.runtime.errands import Errand, errand
from skerry.runtime.errors import (
    Elsewhere,
    Forbidden,
    Invalid,
    OutcomeUnknown,
    Overloaded,
    PackedError,
    SkerryError,
    Unavailable,
)
from skerry.runtime.lanes import CHANGE, LOOKUP, READ, URGENT, Kind
from skerry.runtime.release import FORMAT, V0_8
from skerry.runtime.workers import Workers

Request = TypeVar("Request")
Reply = TypeVar("Reply")
Allow = Callable[[Identity], bool]

MAX_CALLS_PER_CONNECTION = 8192
FULL_LINK_SHOWS_FOR_S = 30.0


class _Handler(NamedTuple):
    method: Method[Any, Any]
    run: Callable[[Identity, Any], Any]
    allow: Allow
    is_prompt: bool = False


class Server:
    def __init__(self, runtime: Runtime, identity: Identity, topology: Topology) -> None:
        self.runtime, self.topology = runtime, topology
        self.identity = identity
        self.name, self.site = self.identity.name, self.identity.site
        # The group that this process is a member of; empty for an agent or an operator.
        self.group = group_of(self.name) if identity.role in ("site", "region") else ""
        self._group_prefix = self.group + "/"
        # May wrap the work for each call from outside the group, to record it.
        self.witness: Callable[[Identity, str, Any, Awaitable[Any]], Awaitable[Any]] | None = None
        # A caller of an older release is refused if any of these is true of it.
        self.shuts_out: list[Allow] = []
        self._calls: dict[str, _Handler] = {}
        self._messages: dict[str, _Handler] = {}
        self._lanes: dict[str, Lane] = {}
        # For the links of each other member of this group. See `Link.reflex`.
        self.reflexes = defaultdict[str, list[bytes]](list)
        self._twins = Twins()
        # When a page for each site was last refused.
        self._full_at: dict[str, float] = {}
        runtime.gauges["crowding"] = lambda: runtime.strain.crowding
        runtime.counts["pages_shed"] = 0  # An alert on its rate needs it from the start.
        now = runtime.clock.monotonic
        runtime.gauges["short_of_cpu"] = lambda: runtime.strain.trouble(now()) is not None
        self.door, self._paced = Door(runtime), runtime.charges.paced
        runtime.gauges["overrun_lanes"] = lambda: len(self.door.overrun)
        self._workers = Workers(lambda work: runtime.spawn(work, "serve calls"))

    def own_group(self, peer: Identity) -> bool:
        """An `allow` rule: the members of this process's group."""
        return peer.role == self.identity.role and peer.name.startswith(self._group_prefix)

    def serve(
        self,
        method: Method[Request, Reply],
        handler: Callable[[Identity, Request], Awaitable[Reply]],
        allow: Allow,
    ) -> None:
        self._calls[method.name] = _Handler(method, handler, allow)

    def serve_promptly(
        self,
        method: Method[Request, Reply],
        handler: Callable[[Identity, Request], asyncio.Future[Reply]],
        allow: Allow | None = None,
    ) -> None:
        """For the busiest calls, by default this group's: it runs as the frame is read."""
        allow = allow or self.own_group
        self._calls[method.name] = _Handler(method, handler, allow, is_prompt=True)

    def receive(
        self,
        method: Method[Request, None],
        handler: Callable[[Identity, Request], None],
        allow: Allow,
    ) -> None:
        self._messages[method.name] = _Handler(method, handler, allow)
        # Other rules may change their answer while a link is open.
        if allow == self.own_group:
            report = partial(self.runtime.report_bug, doing=method.name)
            lane = Lane(head_of(method), method.decode_request, handler, report)
            self._lanes[method.name] = lane

    def _caller(self, peer: Identity, origin: Identity | None) -> Identity:
        if origin is None:
            return peer
        if not (peer.role == origin.role == "site" and self.site != origin.site == peer.site):
            raise Forbidden("A node may only pass on a call from its own site to another.")
        return self._admitted(origin)

    def _admitted(self, origin: Identity) -> Identity:
        if not self.topology.admits(origin):
            # Two maps differ for a moment after each change, which is no fault of the client's.
            raise Elsewhere(f"{self.name} does not accept the certificate of {origin.name[:100]}.")
        return origin

    async def _serve_self(self, call: Call[Any]) -> None:
        if call.answer.done():
            return
        call.is_sent = True
        errand.set(Errand(call.deadline))
        ticket.set(call.ticket)
        try:
            handler = self._handler(self.identity, call.method.name)
            request = call.request
            if isinstance(request, Raw):
                request = _request_in(request, handler.method)
            call.succeed(await self._run(handler, self.identity, request))
        except SkerryError as error:
            call.fail(error)

    def _dispatch(self, channel: Channel, envelope: Envelope, deadline: float) -> None:
        if envelope.kind == CALL:
            if envelope.twin and self._twins.is_second(channel, envelope):
                return
            channel.serving += 1
            handler, payer = self._calls.get(envelope.method), envelope.payer
            if handler and handler.is_prompt and not (payer and payer[0] in self._paced):
                Context().run(self._serve_promptly, channel, envelope, deadline)
            else:
                self._workers.run(self._serve(channel, envelope, deadline))
        else:
            if envelope.method in self._lanes and self.own_group(channel.peer):
                channel.lane = self._lanes[envelope.method]
                channel.link.reflex = self.reflexes[channel.peer.name]
            self._take_message(channel.peer, envelope.method, envelope.body)

    def _take_message(self, peer: Identity, name: str, body: Raw) -> None:
        if (handler := self._messages.get(name)) and handler.allow(peer):
            try:
                message = handler.method.decode_request(body)
            except MALFORMED:
                self.runtime.counts["messages_dropped"] += 1
                return
            try:
                handler.run(peer, message)
            except Exception as error:
                self.runtime.report_bug(error, name)
        else:
            self.runtime.counts["messages_dropped"] += 1

    async def _serve(self, channel: Channel, envelope: Envelope, deadline: float) -> None:
        errand.set(Errand(deadline))
        ticket.set(self._ticket_for(envelope))
        try:
            self._admit(channel, envelope, deadline)
            caller = self._caller(channel.peer, envelope.origin)
            handler = self._calls.get(envelope.method)
            if channel.pages and handler and handler.method.is_page:
                return await self._serve_page(channel, channel.pages, envelope, caller)
            reply = await self._answer(caller, envelope.method, envelope.body)
            self._twins.answer(channel, envelope, answer_frame(envelope.call_id, REPLY, reply))
        except SkerryError as error:
            self._refuse(channel, envelope, error.with_traceback(None))
        finally:
            channel.serving -= 1

    async def _serve_page(
        self, channel: Channel, window: PageWindow, envelope: Envelope, caller: Identity
    ) -> None:
        project_id = envelope.payer[0] if envelope.payer else ""
        refuse = partial(self._refuse_page, channel, envelope)
        if window.turns_away(project_id):
            return refuse()
        reply = await self._answer(caller, envelope.method, envelope.body)
        if len(frame := answer_frame(envelope.call_id, REPLY, reply)) <= UNCOUNTED_BYTES:
            return self._twins.answer(channel, envelope, frame)
        self._twins.answer_second(channel, envelope, frame if window.has_room_to_spare else PONG)
        window.offer(frame, project_id, refuse)

    def _refuse_page(self, channel: Channel, envelope: Envelope) -> None:
        """Either end's link may be the thin one, so the caller may ask another member."""
        self.runtime.counts["pages_shed"] += 1
        self._full_at[channel.peer.site] = self.runtime.clock.monotonic()
        message = (
            f"The link from {self.name} to {channel.peer.site} is full of other pages. "
            "Try again shortly, or ask for fewer servers."
        )
        self._refuse(channel, envelope, Overloaded(message, **{SLOW: self.name}))

    def sites_behind_full_links(self) -> list[str]:
        since = self.runtime.clock.monotonic() - FULL_LINK_SHOWS_FOR_S
        return sorted(site for site, at in self._full_at.items() if at > since)

    def _serve_promptly(self, channel: Channel, envelope: Envelope, deadline: float) -> None:
        """In a context of its own, which costs less than putting the caller's back."""
        errand.set(Errand(deadline))
        if envelope.payer:
            ticket.set(self._ticket_for(envelope))
        try:
            self._admit(channel, envelope, deadline)
            handler = self._handler(channel.peer, envelope.method)
            reply = handler.run(channel.peer, _request_in(envelope.body, handler.method))
        except Exception as error:
            reply = asyncio.get_running_loop().create_future()
            reply.set_exception(self._for_caller(error, envelope.method))
        reply.add_done_callback(partial(self._send_reply, channel, envelope))

    def _ticket_for(self, envelope: Envelope) -> Ticket | None:
        payer = envelope.payer
        return payer and Ticket(*payer, self.runtime.clock.monotonic())

    def _send_reply(self, channel: Channel, envelope: Envelope, reply: asyncio.Future[Any]) -> None:
        channel.serving -= 1
        if (error := reply.exception()) is None:
            frame = answer_frame(envelope.call_id, REPLY, reply.result())
            return self._twins.answer(channel, envelope, frame)
        self._refuse(channel, envelope, self._for_caller(error, envelope.method))

    def _refuse(self, channel: Channel, envelope: Envelope, error: SkerryError) -> None:
        frame = answer_frame(envelope.call_id, ERROR, PackedError.of(error))
        self._twins.answer(channel, envelope, frame)

    def _is_shut_out(self, peer: Identity, its_format: int) -> bool:
        is_too_old = its_format < V0_8 and peer.role in ("site", "region")
        return is_too_old or any(rule(peer) for rule in self.shuts_out)

    def _admit(self, channel: Channel, envelope: Envelope, deadline: float) -> None:
        if envelope.format < FORMAT and self._is_shut_out(channel.peer, envelope.format):
            raise Unavailable(
                f"{channel.peer.name} runs an older release than {self.group}, and serves nobody"
                " until it is upgraded. Nothing was done. Use another node."
            )
        if deadline != math.inf and self.runtime.clock.monotonic() >= deadline:
            # A caller that is still waiting has just been told the time, and tries again.
            self.runtime.counts["calls_expired"] += 1
            raise Elsewhere(f"The request reached {self.name} after its deadline.")
        if channel.serving > MAX_CALLS_PER_CONNECTION:
            raise Overloaded(f"{self.name} has too many calls from {channel.peer.name}.")

    async def _answer(self, peer: Identity, name: str, body: Raw) -> Any:
        """A call for another node's client takes turns with the requests of this node's own."""
        handler, turn = self._handler(peer, name), ticket.get()
        if not (turn and (handler.method.may_shed or self._is_paced_stranger(peer, turn))):
            return await self._run(handler, peer, _request_in(body, handler.method))
        try:
            if not self.door.gives_turn(turn):
                await self.door.wait_for_turn(turn, _kind_of(handler.method, turn))
            return await self._run(handler, peer, _request_in(body, handler.method))
        except Overloaded as error:
            self.door.leave(turn, error)
            is_behind = self.runtime.strain.is_behind(self.runtime.clock.monotonic())
            if is_behind and turn.project_id not in self._paced:
                error.details.setdefault(SLOW, self.name)
            raise
        finally:
            self.door.leave(turn)

    def _is_paced_stranger(self, peer: Identity, turn: Ticket) -> bool:
        """Its entry site may have room to spare, and so never slow it."""
        return turn.project_id in self._paced and not self.own_group(peer)

    def _handler(self, peer: Identity, name: str) -> _Handler:
        handler = self._calls.get(name)
        if handler is None:
            raise Elsewhere(f"{self.name} does not serve {name[:100]!r}.")
        if not handler.allow(peer):
            raise Forbidden(f"The certificate of {peer.name} does not allow {name}.")
        # A relay may be a call's only way, and passing it on costs little more than refusing it.
        if self.runtime.strain.shed_share and handler.method.may_shed and name != RELAY.name:
            self._shed_some(peer)
        return handler

    def _shed_some(self, peer: Identity) -> None:
        """A member of this group has nobody else to ask, and a delete frees more than it costs."""
        if peer.role != "site" or self.own_group(peer):
            return
        is_urgent = (turn := ticket.get()) is not None and turn.is_delete
        if not is_urgent and self.runtime.random.random() < self.runtime.strain.shed_share:
            self.runtime.counts["calls_shed"] += 1
            message = f"{self.name} is overloaded. Nothing was done. Try again shortly."
            raise Overloaded(message, **{SLOW: self.name})

    async def _run(self, handler: _Handler, peer: Identity, request: Any) -> Any:
        try:
            work = handler.run(peer, request)
            if self.witness and not peer.name.startswith(self._group_prefix):
                work = self.witness(peer, handler.method.name, request, work)
            return await work
        except SkerryError:
            raise
        except Exception as error:
            raise self._for_caller(error, handler.method.name) from error

    def _for_caller(self, error: BaseException, method: str) -> SkerryError:
        if isinstance(error, SkerryError):
            return error.with_traceback(None)  # Which would keep its frames in a cycle.
        self.runtime.report_bug(error, method)
        return OutcomeUnknown(f"{self.name} failed while serving the request.")


def _kind_of(method: Method[Any, Any], turn: Ticket) -> Kind:
    if turn.is_delete:
        return URGENT
    return READ if method.is_page else LOOKUP if method.name == "store.read" else CHANGE


def _request_in(body: Raw, method: Method[Request, Any]) -> Request:
    try:
        return method.decode_request(body)
    except MALFORMED as error:
        raise Invalid(f"Cannot read a {method.name} request: {error}") from None
