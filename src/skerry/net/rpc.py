"""Typed calls and one-way messages between the fleet's processes.

Every handler says which certificates may use it. Unavailable means that a request was never sent
or was turned away; OutcomeUnknown means that it was sent and not answered.
"""

import asyncio
import math
import zlib
from collections.abc import Awaitable, Callable, Collection
from functools import partial
from typing import Any, NamedTuple, TypeVar

from msgspec import Raw

from skerry.net.channel import (
    CALL,
    ERROR,
    MALFORMED,
    PATIENCE_S,
    REPLY,
    Call,
    Channel,
    Envelope,
    Method,
    encode,
)
from skerry.net.dialer import Dialer, Health
from skerry.net.failure_log import FailureLog
from skerry.net.group_call import GroupCall
from skerry.net.link import Network
from skerry.net.posts import POST, Letter, Posts
from skerry.net.retries import Retries
from skerry.net.routes import DELIVER, PASS_ON, RELAY, Delivered, Relayed, Routes, unread
from skerry.net.topology import Identity, Topology, group_of
from skerry.net.twins import Twins
from skerry.runtime import Runtime
from skerry.runtime.errands import Errand, deadline_within, errand, outlast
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
from skerry.runtime.workers import Workers

__all__ = ["Allow", "Method", "Rpc", "any_node", "operators", "regions"]

Request = TypeVar("Request")
Reply = TypeVar("Reply")
Allow = Callable[[Identity], bool]

MAX_CALLS_PER_CONNECTION = 8192


def any_node(peer: Identity) -> bool:
    return peer.role in ("site", "region")


def regions(peer: Identity) -> bool:
    return peer.role == "region"


def operators(peer: Identity) -> bool:
    return peer.role == "operator"


def nodes_and_operators(peer: Identity) -> bool:
    return any_node(peer) or operators(peer)


class _Handler(NamedTuple):
    method: Method[Any, Any]
    run: Callable[[Identity, Any], Any]
    allow: Allow
    is_prompt: bool = False


class Rpc:
    def __init__(self, runtime: Runtime, network: Network, topology: Topology) -> None:
        self.runtime, self.network, self.topology = runtime, network, topology
        self.identity = network.identity
        self.name, self.site = self.identity.name, self.identity.site
        # The group that this process is a member of; empty for an agent or an operator.
        self.group = group_of(self.name) if any_node(self.identity) else ""
        self._group_prefix = self.group + "/"
        # May wrap the work for each call from outside the group, to record it.
        self.witness: Callable[[Identity, str, Any, Awaitable[Any]], Awaitable[Any]] | None = None
        self._calls: dict[str, _Handler] = {}
        self._messages: dict[str, _Handler] = {}
        self._dialer = Dialer(runtime, network, topology, self._dispatch)
        self._last_answered: dict[tuple[str, str], str] = {}
        self._last_call_id = 0
        self._retries, self._failure_log = Retries(runtime.clock), FailureLog(runtime.clock)
        self._routes = Routes(runtime, self.identity, topology, self._dialer, self._retries)
        self._twins = Twins()
        self._members: dict[str, list[str]] = {}
        topology.watch(lambda _: self._members.clear())
        self._workers = Workers(lambda work: runtime.spawn(work, "serve calls"))
        self._posts = Posts(runtime, self._dialer, self._routes, self._deliver_post)
        if any_node(self.identity):
            self.serve(POST, self._sign_for_post, any_node)
            self.receive(POST, self._take_post, any_node)
        if self.identity.role == "site":
            self.serve_promptly(PASS_ON, self._pass_on)
            self.serve(DELIVER, self._deliver, self._own_region)
        elif self.identity.role == "region":
            self.serve(RELAY, self._relay, lambda peer: peer.role == "site")

    async def listen(self, address: str) -> None:
        await self.network.listen(address, self._dialer.adopt)

    def close(self) -> None:
        self._dialer.close()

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
    ) -> None:
        """For this group's busiest calls: it runs as the frame is read, and needs no task."""
        self._calls[method.name] = _Handler(method, handler, self.own_group, is_prompt=True)

    def receive(
        self,
        method: Method[Request, None],
        handler: Callable[[Identity, Request], None],
        allow: Allow,
    ) -> None:
        self._messages[method.name] = _Handler(method, handler, allow)

    def on_disconnect(self, listener: Callable[[str], None]) -> None:
        """Tell `listener` the name of each member whose connection closes."""
        self._dialer.on_lost.append(listener)

    def is_connected(self, member: str) -> bool:
        return member == self.name or member in self._dialer.open

    def is_down(self, member: str) -> bool:
        return self._dialer.health(member) is Health.DOWN

    def send(self, member: str, method: Method[Request, None], message: Request) -> None:
        """Send a message that may be lost."""
        self._dialer.message(member, method.name, message)

    def post(
        self, group: str, method: Method[Request, None], message: Request, *, is_urgent: bool
    ) -> None:
        """Send a message to a group. It may be lost, repeated or reordered.

        It goes to the member that last posted this method here if there is a sound link to that
        one, and otherwise to whichever can be reached soonest. An urgent one is sent twice.
        """
        if self.topology.find(group):
            self._posts.send(group, Letter(method.name, Raw(encode(message))), is_urgent)

    def is_out_of_reach(self, group: str) -> bool:
        """Whether posts have found most of its members unreachable from here."""
        return self._posts.is_out_of_reach(group)

    def start(
        self,
        member: str,
        method: Method[Request, Reply],
        request: Request,
        timeout_s: float,
        deadline: float = math.inf,
    ) -> Call[Reply]:
        """Like `call`, for a caller that may give up early. It must `forget` the call."""
        call = self._start(member, method, request, timeout_s, deadline)
        call.arm_timeout()
        return call

    async def call(
        self,
        member: str,
        method: Method[Request, Reply],
        request: Request,
        timeout_s: float,
        deadline: float = math.inf,
    ) -> Reply:
        """A `deadline` becomes that of the handler's errand. After it, no handler starts."""
        call = self.start(member, method, request, timeout_s, deadline)
        try:
            return await call.answer
        finally:
            call.forget()

    async def call_group(
        self,
        group: str,
        method: Method[Request, Reply],
        request: Request,
        timeout_s: float,
        hedge_after_s: float | None = None,
        members: list[str] | None = None,
        has_effects: bool = False,
    ) -> Reply:
        """Send a request that is safe to repeat to a group, or to just those `members` of it.

        Those are tried in the given order, except that any that can be reached sooner go first.
        With `hedge_after_s`, a member that is that slow is joined by the next. With
        `has_effects`, one member's refusal does not speak for another's unanswered attempt;
        the call takes the errand's deadline with it; and OutcomeUnknown comes only after that.
        """
        clock, deadline = self.runtime.clock, math.inf
        if has_effects:
            deadline = deadline_within(clock, timeout_s)
            timeout_s = deadline - clock.monotonic()

        def attempt(member: str, left_s: float, shunned: Collection[str]) -> Call[Reply]:
            return self._start(member, method, request, left_s, deadline, shunned, method.may_shed)

        last = self._last_answered.get((group, method.name), "") if members is None else ""
        order = self._order(group, last, members)
        call = GroupCall(self.runtime, self._retries, order, attempt, hedge_after_s)
        try:
            self._last_answered[group, method.name], reply = await call.run(
                group, timeout_s, has_effects
            )
        except (OutcomeUnknown, Unavailable, Overloaded) as error:
            self._failure_log.write(group, call.attempts)
            if has_effects and isinstance(error, OutcomeUnknown):
                await outlast(clock, deadline)
            raise
        return reply

    async def _deliver_post(self, group: str, letter: Letter, first: str, is_urgent: bool) -> None:
        def attempt(member: str, left_s: float, shunned: Collection[str]) -> Call[None]:
            return self._start(member, POST, letter, left_s, math.inf, shunned, is_urgent)

        order = self._order(group, first)
        call = GroupCall(self.runtime, self._retries, order, attempt, PATIENCE_S / 2)
        await call.run(group, 1.8 * PATIENCE_S, has_effects=False)

    def _order(self, group: str, preferred: str, members: list[str] | None = None) -> list[str]:
        members = self._members_of(group) if members is None else members
        return sorted(members, key=lambda name: (self._routes.reluctance(name), name != preferred))

    def _members_of(self, group: str) -> list[str]:
        if group not in self._members:
            everyone = self.topology.group(group).members
            # Callers differ in whom they try first, so that no member takes every call.
            first = zlib.crc32(self.name.encode()) % max(1, len(everyone))
            everyone = everyone[first:] + everyone[:first]
            nearest = sorted(everyone, key=lambda m: (m.name != self.name, m.site != self.site))
            self._members[group] = [member.name for member in nearest]
        return self._members[group]

    def _own_region(self, peer: Identity) -> bool:
        return regions(peer) and group_of(peer.name) == self.topology.group(self.site).region

    def _start(
        self,
        member: str,
        method: Method[Request, Reply],
        request: Request,
        timeout_s: float,
        deadline: float,
        shunned: Collection[str] = (),
        is_urgent: bool = False,
        origin: Identity | None = None,
    ) -> Call[Reply]:
        self._last_call_id += 1
        call = Call(self._last_call_id, member, method, request, timeout_s)
        call.deadline, call.is_urgent, call.origin = deadline, is_urgent, origin
        if member == self.name:
            self._workers.run(self._serve_self(call))
            return call
        if (hop := self._routes.next_hop(member, shunned)) != member:
            carrier = PASS_ON if hop.startswith(self._group_prefix) else RELAY
            call.name, call.next_hop = carrier.name, hop
            call.request = Relayed(member, method.name, Raw(encode(request)), timeout_s, is_urgent)
        self._dialer.call(call)
        return call

    def _take_post(self, peer: Identity, letter: Letter) -> None:
        if letter.method in self._messages:
            self._posts.note_arrival(peer.name, letter.method)
            self._take_message(peer, letter.method, letter.body)

    async def _sign_for_post(self, peer: Identity, letter: Letter) -> None:
        members = self.topology.names_in(self.group)
        if 2 * sum(map(self.is_down, members)) > len(members):
            raise Unavailable(f"{self.name} cannot reach most of {self.group}.")
        self._take_post(peer, letter)

    def _carry(
        self, call: Relayed, method: Method[Any, Raw], request: Any, origin: Identity | None = None
    ) -> asyncio.Future[Raw]:
        timing = call.timeout_s, errand.get().deadline
        onward = self._start(call.target, method, request, *timing, (), call.is_urgent, origin)
        onward.arm_timeout()
        return onward.answer

    async def _relay(self, peer: Identity, call: Relayed) -> Raw:
        self.runtime.counts["calls_relayed"] += 1
        return await self._carry(call, DELIVER, Delivered(peer, call.method, call.body))

    def _pass_on(self, neighbour: Identity, call: Relayed) -> asyncio.Future[Raw]:
        """Only over a link of this node's own, so that no call can go in circles."""
        is_sound = self._dialer.health(call.target) is Health.SOUND
        if not (is_sound and self._routes.far_site_of(call.target)):
            raise Unavailable(f"{self.name} has no sound link to {call.target}.")
        self.runtime.counts["calls_passed_on"] += 1
        return self._carry(call, unread(call.method), call.body, neighbour)

    async def _deliver(self, _hub: Identity, call: Delivered) -> Any:
        origin = call.origin
        if origin.role != "site" or origin.site == self.site:
            raise Forbidden("A region may only pass on a call from a node of another site.")
        return await self._answer(self._admitted(origin), call.method, call.body)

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
            handler = self._calls.get(envelope.method)
            if handler and handler.is_prompt:
                self._serve_promptly(channel, envelope, deadline)
            else:
                self._workers.run(self._serve(channel, envelope, deadline))
        else:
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
                self.runtime.crash(error)
        else:
            self.runtime.counts["messages_dropped"] += 1

    async def _serve(self, channel: Channel, envelope: Envelope, deadline: float) -> None:
        errand.set(Errand(deadline))
        try:
            self._admit(channel, deadline)
            caller = self._caller(channel.peer, envelope.origin)
            reply = await self._answer(caller, envelope.method, envelope.body)
            self._twins.answer(channel, envelope, REPLY, reply)
        except SkerryError as error:
            self._twins.answer(channel, envelope, ERROR, PackedError.of(error.with_traceback(None)))
        finally:
            channel.serving -= 1

    def _serve_promptly(self, channel: Channel, envelope: Envelope, deadline: float) -> None:
        previous = errand.set(Errand(deadline))
        try:
            self._admit(channel, deadline)
            handler = self._handler(channel.peer, envelope.method)
            reply = handler.run(channel.peer, _request_in(envelope.body, handler.method))
        except Exception as error:
            reply = asyncio.get_running_loop().create_future()
            reply.set_exception(self._for_caller(error, envelope.method))
        errand.reset(previous)
        reply.add_done_callback(partial(self._send_reply, channel, envelope))

    def _send_reply(self, channel: Channel, envelope: Envelope, reply: asyncio.Future[Any]) -> None:
        channel.serving -= 1
        if (error := reply.exception()) is None:
            return self._twins.answer(channel, envelope, REPLY, reply.result())
        failure = self._for_caller(error, envelope.method)
        self._twins.answer(channel, envelope, ERROR, PackedError.of(failure))

    def _admit(self, channel: Channel, deadline: float) -> None:
        if deadline != math.inf and self.runtime.clock.monotonic() >= deadline:
            # A caller that is still waiting has just been told the time, and tries again.
            self.runtime.counts["calls_expired"] += 1
            raise Elsewhere(f"The request reached {self.name} after its deadline.")
        if channel.serving > MAX_CALLS_PER_CONNECTION:
            raise Overloaded(f"{self.name} has too many calls from {channel.peer.name}.")

    def _answer(self, peer: Identity, name: str, body: Raw) -> Awaitable[Any]:
        handler = self._handler(peer, name)
        return self._run(handler, peer, _request_in(body, handler.method))

    def _handler(self, peer: Identity, name: str) -> _Handler:
        handler = self._calls.get(name)
        if handler is None:
            raise Elsewhere(f"{self.name} does not serve {name[:100]!r}.")
        if not handler.allow(peer):
            raise Forbidden(f"The certificate of {peer.name} does not allow {name}.")
        if self.runtime.strain.shed_share and handler.method.may_shed:
            self._shed_some(peer)
        return handler

    def _shed_some(self, peer: Identity) -> None:
        if peer.role == "site" and self.runtime.strain.should_shed():
            self.runtime.counts["calls_shed"] += 1
            raise Overloaded(f"{self.name} is overloaded. Nothing was done. Try again shortly.")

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


def _request_in(body: Raw, method: Method[Request, Any]) -> Request:
    try:
        return method.decode_request(body)
    except MALFORMED as error:
        raise Invalid(f"Cannot read a {method.name} request: {error}") from None
