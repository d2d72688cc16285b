"""One-way messages to a group, which may be lost, repeated or reordered.

A post is a call with an empty answer, so it passes dead members and carriers as any call does.
Only one that is not urgent, over a link that has just been heard from, goes without that receipt.

An urgent post is also sent as two datagrams, which need no link and pass no carrier. Its receiver
may so get it twice. Only the call says whether a group can be reached.

A node may alone have lost its way to a group. So its neighbours are given a post that it could not
deliver, and a group that one of them reaches is not out of reach.
"""

import asyncio
from collections.abc import Awaitable, Callable

import msgspec

from skerry.net.channel import DOUBT_S, PATIENCE_S, Method, encode
from skerry.net.dialer import REDIAL_FOR_S, Dialer
from skerry.net.routes import Routes
from skerry.net.topology import Identity, group_of
from skerry.runtime import Runtime
from skerry.runtime.errors import Overloaded, SkerryError
from skerry.runtime.workers import Workers

MAX_WITHOUT_RECEIPT = 4096
DELIVER_WITHIN_S = 1.8 * PATIENCE_S
# A look at a far group that is out of reach costs two regions' doors a call for each member.
LOOK_FAR_EVERY_S = 4 * DOUBT_S


class Letter(msgspec.Struct, array_like=True, gc=False):
    method: str
    body: msgspec.Raw


POST: Method[Letter, None] = Method("post", Letter, None)
# From a member that could do nothing with a post of that method, and was asked for no receipt.
NOT_HERE: Method[str, None] = Method("post.not_here", str, None)
# From a neighbour that could not deliver it to that group, and whether it is urgent.
Undelivered = tuple[str, Letter, bool]
POST_FOR: Method[Undelivered, None] = Method("post.for_neighbour", Undelivered, None)
NO_NEWS = Letter("", msgspec.Raw(encode(None)))


class Posts:
    def __init__(
        self,
        runtime: Runtime,
        dialer: Dialer,
        routes: Routes,
        deliver: Callable[[str, Letter, str, bool], Awaitable[None]],
        hand_on: Callable[[Undelivered], Awaitable[bool]],
        send_ahead: Callable[[str, Letter, str], None],
    ) -> None:
        """`deliver` takes a group, a letter, the member to prefer, and whether it is urgent.

        `hand_on` says whether a neighbour delivered it, and `send_ahead` sends the datagrams.
        """
        self._hand_on, self._send_ahead = hand_on, send_ahead
        self._runtime, self._dialer, self._routes, self._deliver = runtime, dialer, routes, deliver
        self._workers = Workers(lambda work: runtime.spawn(work, "deliver posts"))
        self._last_sender: dict[tuple[str, str], str] = {}
        self._without_receipt = 0
        # For each group that is out of reach, when somebody last cared.
        self._wanted_at: dict[str, float] = {}
        self._watches: dict[str, asyncio.Task[None]] = {}

    def send(self, group: str, letter: Letter, is_urgent: bool) -> None:
        member = self._last_sender.get((group, letter.method), "")
        if is_urgent:
            self._send_ahead(group, letter, member)
        if member and member not in self._dialer.open:
            self._routes.note_detour(member)
        if not is_urgent and self._dialer.has_just_heard(member):
            self._dialer.message(member, POST.name, letter)
        elif self._without_receipt < MAX_WITHOUT_RECEIPT:
            self._without_receipt += 1
            self._workers.run(self._send(group, letter, member, is_urgent))

    def note_arrival(self, sender: str, method: str) -> None:
        self._last_sender[group_of(sender), method] = sender

    def note_refusal(self, member: Identity, method: str) -> None:
        if self._last_sender.get(key := (group_of(member.name), method)) == member.name:
            del self._last_sender[key]

    def is_out_of_reach(self, group: str) -> bool:
        if group in self._wanted_at:
            self._wanted_at[group] = self._runtime.clock.monotonic()
        return group in self._wanted_at

    async def _send(self, group: str, letter: Letter, member: str, is_urgent: bool) -> None:
        # The verdict comes no later than if this node had tried alone until its time was up.
        loop = asyncio.get_running_loop()
        due_at = loop.time() + DELIVER_WITHIN_S
        if not await self._reaches(group, letter, member, is_urgent):
            verdict = loop.call_at(due_at, self._give_up, group)
            is_delivered = await self._hand_on((group, letter, is_urgent))
            verdict.cancel()
            if is_delivered:
                self._wanted_at.pop(group, None)
            else:
                self._give_up(group)
        self._without_receipt -= 1

    def _give_up(self, group: str) -> None:
        self._wanted_at[group] = self._runtime.clock.monotonic()
        if group not in self._watches:
            self._watches[group] = self._runtime.keep(f"watch {group}", self._watch, group)

    async def _reaches(self, group: str, letter: Letter, member: str, is_urgent: bool) -> bool:
        try:
            await self._deliver(group, letter, member, is_urgent)
        except SkerryError as error:
            if not isinstance(error, Overloaded):
                return False
        self._wanted_at.pop(group, None)
        return True

    async def _watch(self, group: str) -> None:
        now = self._runtime.clock.monotonic
        while group in self._wanted_at and now() - self._wanted_at[group] < REDIAL_FOR_S:
            await asyncio.sleep(LOOK_FAR_EVERY_S if self._routes.is_far(group) else DOUBT_S)
            await self._reaches(group, NO_NEWS, "", False)
        self._wanted_at.pop(group, None)
        del self._watches[group]
