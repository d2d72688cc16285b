"""Typed calls and one-way messages between the fleet's processes.

Unavailable means that a request was never sent or was turned away; OutcomeUnknown means that it
was sent and not answered.
"""

import asyncio
import math
import zlib
from collections.abc import Callable, Collection
from contextlib import suppress
from typing import Any, TypeVar

from msgspec import Raw
from msgspec.structs import replace

from skerry.net.channel import (
    MALFORMED,
    Call,
    Method,
    encode,
)
from skerry.net.datagrams import Datagrams
from skerry.net.dialer import Dialer, Health
from skerry.net.failure_log import FailureLog
from skerry.net.group_call import GroupCall
from skerry.net.link import Network
from skerry.net.posts import DELIVER_WITHIN_S, NOT_HERE, POST, POST_FOR, Letter, Posts, Undelivered
from skerry.net.retries import retry_budget
from skerry.net.routes import (
    BEYOND_DOORS,
    COME_AROUND,
    DELIVER,
    DELIVER_IN_REGION,
    FROM_AFAR,
    GO_AROUND,
    PASS_ON,
    RELAY,
    SEND_FAR,
    Delivered,
    FromAfar,
    Relayed,
    Routes,
    unread,
)
from skerry.net.server import Allow, Server
from skerry.net.topology import Identity, Topology, group_of
from skerry.runtime import Runtime
from skerry.runtime.errands import deadline_within, errand, outlast
from skerry.runtime.errors import (
    Elsewhere,
    Forbidden,
    OutcomeUnknown,
    Overloaded,
    SkerryError,
    Unavailable,
)

__all__ = ["HEDGE_AFTER_S", "Allow", "Method", "Rpc", "any_node", "operators", "regions"]

Request = TypeVar("Request")
Reply = TypeVar("Reply")

# Beyond the round trip. A sound member commits in less, and TCP replaces a packet of a near call.
HEDGE_AFTER_S = 0.25
# An urgent post is sent twice, and its receipt waits for no commit.
HEDGE_URGENT_POST_AFTER_S = 0.1
_ONLY_AROUND = "A node may only carry its own group's replication between two of its members."


def any_node(peer: Identity) -> bool:
    return peer.role in ("site", "region")


def regions(peer: Identity) -> bool:
    return peer.role == "region"


def operators(peer: Identity) -> bool:
    return peer.role == "operator"


def nodes_and_operators(peer: Identity) -> bool:
    return any_node(peer) or operators(peer)


def _is_leaderless(call: Call[None]) -> bool:
    error = None if call.answer.cancelled() else call.answer.exception()
    return isinstance(error, Elsewhere) and "is_leaderless" in error.details


class Rpc(Server):
    def __init__(self, runtime: Runtime, network: Network, topology: Topology) -> None:
        super().__init__(runtime, network.identity, topology)
        self.network = network
        self._dialer = Dialer(runtime, network, topology, self._dispatch)
        # Takes a member, a method's name and a message.
        self.send_directly = self._dialer.message
        self._last_answered: dict[tuple[str, str], str] = {}
        self._last_call_id = 0
        self._retries, self._failure_log = retry_budget(runtime.clock), FailureLog(runtime.clock)
        self._routes = Routes(runtime, self.identity, topology, self._dialer, self._retries)
        self._members: dict[str, list[str]] = {}
        topology.watch(lambda _: self._members.clear())
        self._posts = Posts(
            runtime, self._dialer, self._routes, self._deliver_post, self._hand_on, self._send_ahead
        )
        self._datagrams = Datagrams(runtime, network, topology, self._take_datagram)
        # Whether a post that this member takes gets to whoever acts on it.
        self.can_take_posts: Callable[[], bool] = lambda: True
        # This group's voters, as far as this node's replica knows any.
        self.own_voters: Callable[[], Collection[str]] = tuple
        # Whether this is a hub's only voter, whose latest commit may not be at its parent.
        self.is_alone: Callable[[], bool] = lambda: False
        # The member through which another of this group is reached just now, if not directly.
        self.carrier_for: Callable[[str], str | None] = lambda _: None
        # Whether this node calls that group without end, as with a method that `is_steady`.
        self.calls_steadily: Callable[[str], bool] = lambda _: False
        if any_node(self.identity):
            runtime.charges.is_short_handed = self._lacks_a_member
            self.serve(GO_AROUND, self._carry_call_around, self.own_group)
            self.serve(COME_AROUND, self._serve_carried, self.own_group)
            self.receive(GO_AROUND, self._carry_message_around, self.own_group)
            self.receive(COME_AROUND, self._take_carried, self.own_group)
            self.serve(POST, self._sign_for_post, any_node)
            self.serve(POST_FOR, self._post_for, self.own_group)
            self.receive(POST, self._take_unsigned_post, any_node)
            self.receive(NOT_HERE, self._posts.note_refusal, any_node)
        if self.identity.role == "site":
            self.serve_promptly(PASS_ON, self._pass_on)
            self.serve(DELIVER, self._deliver_from_region, regions)
        elif self.identity.role == "region":
            self.serve(RELAY, self._relay, lambda peer: peer.role == "site")
            self.serve(SEND_FAR, self._send_far, any_node)
            self.serve(DELIVER_IN_REGION, self._deliver, self.own_group)
            self.serve(FROM_AFAR, self._take_from_afar, regions)

    async def listen(self, address: str) -> None:
        await self.network.listen(address, self._dialer.adopt)
        if any_node(self.identity):
            self.network.listen_for_datagrams(address, self._datagrams.receive)

    def close(self) -> None:
        self._dialer.close()

    def use_regions_doors_when(self, all_know_them: Callable[[], bool]) -> None:
        self._routes.may_use_doors = all_know_them

    def on_disconnect(self, listener: Callable[[str], None]) -> None:
        """Tell `listener` the name of each member whose connection closes."""
        self._dialer.on_lost.append(listener)

    def is_connected(self, member: str) -> bool:
        return member == self.name or member in self._dialer.open

    def links_from(self, caller: str) -> int:
        """How many connections are open with that name's certificate, as an agent's may be."""
        return self._dialer.links_from(caller)

    def is_down(self, member: str) -> bool:
        return self._dialer.health(member) is Health.DOWN

    def voters_of(self, group: str) -> Collection[str]:
        """Every majority is of these. For another group, they include any spare."""
        known = self.own_voters() if group == self.group else ()
        return known or self.topology.group(group).possible_voters

    def is_majority(self, group: str, counts: Callable[[str], bool]) -> bool:
        voters = self.voters_of(group)
        return 2 * sum(map(counts, voters)) > len(voters)

    def has_heard_within(self, member: str, seconds: float) -> bool:
        return any(link.has_spoken_within(seconds) for link in self._dialer.open.get(member, ()))

    def is_crowded(self, member: str, since: float) -> bool:
        """Whether it has sent several large frames since then, behind which others had to wait."""
        channels = self._dialer.open.get(member, ())
        return sum(at > since for channel in channels for at in channel.large_frames_at) > 1

    def widen(self, member: str, links: int) -> None:
        """For bulk calls. Under loss each link is slow by itself, and several add up."""
        self._dialer.widen(member, links)

    def bulk_links(self, member: str) -> int:
        return max(len(self._dialer.open.get(member, ())) - 1, 1)

    def send(self, member: str, method: Method[Request, None], message: Request) -> None:
        """Send a message that may be lost."""
        if method.may_detour and (carrier := self.carrier_for(member)):
            self.send_through(carrier, member, method, message)
        else:
            self.send_directly(member, method.name, message)

    def send_through(
        self, carrier: str, member: str, method: Method[Request, None], message: Request
    ) -> None:
        """Both are of this group, and the method `may_detour`."""
        relayed = Relayed(member, method.name, Raw(encode(message)), DELIVER_WITHIN_S)
        self._dialer.message(carrier, GO_AROUND.name, relayed)

    def post(
        self, group: str, method: Method[Request, None], message: Request, *, is_urgent: bool
    ) -> None:
        """Send a message to a group. It may be lost, repeated or reordered.

        It goes to the member that last posted this method here if there is a sound link to that
        one, and otherwise to whichever can be reached soonest. An urgent one goes several ways.
        """
        if self.topology.find(group):
            self._posts.send(group, Letter(method.name, Raw(encode(message))), is_urgent)

    def is_out_of_reach(self, group: str) -> bool:
        """Whether posts have found most of its members unreachable from this node's group."""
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
        # It has one attempt, so it must not depend on two regions' doors.
        is_direct = member in self._dialer.open or not any_node(self.identity)
        doors = () if is_direct else (self._routes.own_door_to(member),)
        call = self._start(member, method, request, timeout_s, deadline, doors)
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
        With `hedge_after_s`, a member that takes that much longer than its round trip is joined by
        the next. That is `HEDGE_AFTER_S`, unless the request itself is long work. With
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
        call = GroupCall(self.runtime, self._retries, self._routes, order, attempt, hedge_after_s)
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
        after_s = HEDGE_URGENT_POST_AFTER_S if is_urgent else HEDGE_AFTER_S
        call = GroupCall(self.runtime, self._retries, self._routes, order, attempt, after_s)
        try:
            await call.run(group, DELIVER_WITHIN_S, has_effects=False)
        except (OutcomeUnknown, Unavailable):
            # A group that is electing a leader has lost the post, but is not out of reach.
            refusers = {each.target for each in call.attempts if _is_leaderless(each)}
            if not self.is_majority(group, refusers.__contains__):
                raise

    def _send_ahead(self, group: str, letter: Letter, likely_leader: str) -> None:
        members = [likely_leader] * 2 if likely_leader else (self._members_of(group) * 2)[:2]
        self._datagrams.send(members, encode(letter))

    def _take_datagram(self, peer: Identity, message: bytes) -> None:
        try:
            letter = POST.decode_request(message)
        except MALFORMED:
            self.runtime.counts["messages_dropped"] += 1
        else:
            if self.can_take_posts():
                self._take_post(peer, letter)

    async def _hand_on(self, post: Undelivered) -> bool:
        async def ask(neighbour: str) -> bool:
            with suppress(SkerryError):
                await self.call(neighbour, POST_FOR, post, DELIVER_WITHIN_S)
                return True
            return False

        # Everything looks lost to a node that is short of CPU, and more work would not help it.
        names = () if self.runtime.strain.late_s else self.topology.names_in(self.group)
        return any(await asyncio.gather(*(ask(name) for name in names if name != self.name)))

    async def _post_for(self, _neighbour: Identity, post: Undelivered) -> None:
        group, letter, is_urgent = post
        if self.topology.find(group) is None:
            raise Unavailable(f"{self.name} does not know {group[:100]!r}.")
        await self._deliver_post(group, letter, "", is_urgent)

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

    def _lacks_a_member(self) -> bool:
        others = (name for name in self.topology.names_in(self.group) if name != self.name)
        return any(self._dialer.health(name) is not Health.SOUND for name in others)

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
        # Every launch of a burst may be waiting for one post, and for the post that answers it.
        carried = request.method if isinstance(request, Delivered) else method.name
        call.may_wait = carried != POST.name
        if member == self.name:
            self._workers.run(self._serve_self(call))
            return call
        around = self.carrier_for(member) if method.may_detour else None
        if (hop := around or self._routes.next_hop(member, shunned)) != member:
            is_neighbour = hop.startswith(self._group_prefix)
            carrier = GO_AROUND if around else PASS_ON if is_neighbour else RELAY
            call.name, call.next_hop = carrier.name, hop
            call.request = Relayed(member, method.name, Raw(encode(request)), timeout_s, is_urgent)
            door = self._routes.own_door_to(member)
            is_steady = method.is_steady or self.calls_steadily(group_of(member))
            if is_steady and self.identity.role == "region":
                self._dialer.dial(member)
            if hop == door:
                call.name = SEND_FAR.name
            elif self.name == door:
                call.name, call.request = FROM_AFAR.name, (self.identity, call.request)
        self._dialer.call(call)
        return call

    def _take_post(self, peer: Identity, letter: Letter) -> None:
        if letter.method in self._messages:
            self._posts.note_arrival(peer.name, letter.method)
            self._take_message(peer, letter.method, letter.body)

    async def _sign_for_post(self, peer: Identity, letter: Letter) -> None:
        if self.is_majority(self.group, self.is_down):
            raise Unavailable(f"{self.name} cannot reach most of {self.group}.")
        if not self.can_take_posts():
            raise Elsewhere(f"{self.name} knows of no leader.", is_leaderless=True)
        self._take_post(peer, letter)

    def _take_unsigned_post(self, peer: Identity, letter: Letter) -> None:
        if self.can_take_posts():
            self._take_post(peer, letter)
        else:
            self.send(peer.name, NOT_HERE, letter.method)

    def _carry(
        self, call: Relayed, method: Method[Any, Raw], request: Any, origin: Identity | None = None
    ) -> asyncio.Future[Raw]:
        timing = call.timeout_s, errand.get().deadline
        onward = self._start(call.target, method, request, *timing, (), call.is_urgent, origin)
        onward.arm_timeout()
        return onward.answer

    async def _relay(self, peer: Identity, call: Relayed) -> Raw:
        self.runtime.counts["calls_relayed"] += 1
        method = DELIVER_IN_REGION if call.target.startswith(self._group_prefix) else DELIVER
        return await self._carry(call, method, Delivered(peer, call.method, call.body))

    async def _send_far(self, peer: Identity, call: Relayed) -> Raw:
        """Only over a link that is sound, so that the caller can soon try another way."""
        if self._region_of(peer.name) != self.group:
            raise self._misplaced(peer, f"{peer.name} is not in {self.group}.")
        target, routes = call.target, self._routes
        is_in_region = self._region_of(target) == group_of(target)
        is_linked = is_in_region and self._dialer.health(target) is Health.SOUND
        door = target if is_linked else routes.far_door_to(target)
        if not (door and routes.is_far(group_of(target))):
            raise Unavailable(f"{self.name} has no sound link to the region of {call.target}.")
        self.runtime.counts["calls_relayed"] += 1
        return await self._carry(replace(call, target=door), FROM_AFAR, (peer, call))

    async def _take_from_afar(self, door: Identity, carried: FromAfar) -> Any:
        origin, call = self._admitted(carried[0]), carried[1]
        if self._region_of(origin.name) != group_of(door.name) or not any_node(origin):
            raise self._misplaced(
                origin, "A region's door may speak only for nodes of that region."
            )
        if self._region_of(call.target) != self.group:
            raise Unavailable(f"{call.target[:100]} is not in {self.group}.")
        try:
            if call.target == self.name:
                return await self._answer(origin, call.method, call.body)
            return await self._relay(origin, call)
        except (Unavailable, OutcomeUnknown) as error:
            error.details[BEYOND_DOORS] = True
            raise

    def _region_of(self, member: str) -> str:
        group = self.topology.find(group_of(member))
        return group.region if group else ""

    def _misplaced(self, origin: Identity, problem: str) -> SkerryError:
        """When a region retires, its sites join others, and not every node hears that at once."""
        return Unavailable(problem) if any_node(origin) else Forbidden(problem)

    def _pass_on(self, neighbour: Identity, call: Relayed) -> asyncio.Future[Raw]:
        """Only over a link of this node's own, so that no call can go in circles."""
        is_sound = self._dialer.health(call.target) is Health.SOUND
        if not (is_sound and self._routes.far_site_of(call.target)):
            raise Unavailable(f"{self.name} has no sound link to {call.target}.")
        self.runtime.counts["calls_passed_on"] += 1
        return self._carry(call, unread(call.method), call.body, neighbour)

    async def _deliver_from_region(self, hub: Identity, call: Delivered) -> Any:
        if group_of(hub.name) != self._region_of(self.name):
            raise self._misplaced(hub, f"{self.site} is not in the region of {hub.name}.")
        return await self._deliver(hub, call)

    async def _deliver(self, _hub: Identity, call: Delivered) -> Any:
        origin = call.origin
        is_far = any_node(origin) and self._routes.is_far(group_of(origin.name))
        is_between_sites = origin.role == self.identity.role == "site" and origin.site != self.site
        if not (is_far or is_between_sites):
            raise self._misplaced(
                origin, "A region may only pass on a call from another site, or a far region."
            )
        return await self._answer(self._admitted(origin), call.method, call.body)

    async def _carry_call_around(self, peer: Identity, call: Relayed) -> Raw:
        if not call.target.startswith(self._group_prefix):
            raise Forbidden(_ONLY_AROUND)
        return await self._carry(call, COME_AROUND, Delivered(peer, call.method, call.body))

    def _carry_message_around(self, peer: Identity, message: Relayed) -> None:
        if message.target.startswith(self._group_prefix):
            self.send(message.target, COME_AROUND, Delivered(peer, message.method, message.body))

    async def _serve_carried(self, _carrier: Identity, call: Delivered) -> Any:
        origin = self._admitted(call.origin)
        if not (self.own_group(origin) and self._handler(origin, call.method).method.may_detour):
            raise Forbidden(_ONLY_AROUND)
        return await self._answer(origin, call.method, call.body)

    def _take_carried(self, _carrier: Identity, message: Delivered) -> None:
        origin, handler = message.origin, self._messages.get(message.method)
        is_member = self.own_group(origin) and self.topology.admits(origin)
        if is_member and handler and handler.method.may_detour:
            self._take_message(origin, message.method, message.body)
