"""One-way messages to a group, which may be lost, repeated or reordered."""

import asyncio
from collections.abc import Callable, Collection
from functools import partial

import msgspec

from skerry.net.channel import Call, Method
from skerry.runtime import Runtime
from skerry.runtime.errors import OutcomeUnknown, Unavailable

RECEIPT_WITHIN_S = 0.9
WATCH_FOR_S = 20.0


class Letter(msgspec.Struct, array_like=True, gc=False):
    method: str
    body: msgspec.Raw


POST: Method[Letter, None] = Method("post", Letter, None)
NO_NEWS = Letter("", msgspec.Raw(b"\xc0"))


class Posts:
    def __init__(
        self,
        runtime: Runtime,
        members_of: Callable[[str], list[str]],
        start: Callable[[str, Letter, Collection[str]], Call[None]],
    ) -> None:
        self._runtime, self._members_of, self._start = runtime, members_of, start
        self.last_sender: dict[tuple[str, str], str] = {}
        self.silent: set[str] = set()
        self._watched_until: dict[str, float] = {}

    def send(self, group: str, letter: Letter, copies: int) -> None:
        last = self.last_sender.get((group, letter.method))
        members = sorted(self._members_of(group), key=lambda m: (m in self.silent, m != last))
        carriers: list[str] = []
        for member in members[:copies]:
            call = self._start(member, letter, carriers)
            carriers.append(call.next_hop)
            call.answer.add_done_callback(partial(self._note, group, member))

    def _note(self, group: str, member: str, receipt: asyncio.Future[None]) -> None:
        if self._is_received(member, receipt):
            return
        if group not in self._watched_until:
            self._runtime.spawn(self._watch(group), f"watch {group}")
        self._watched_until[group] = self._runtime.clock.monotonic() + WATCH_FOR_S

    def _is_received(self, member: str, receipt: asyncio.Future[None]) -> bool:
        if receipt.cancelled() or isinstance(receipt.exception(), Unavailable | OutcomeUnknown):
            self.silent.add(member)
        else:
            self.silent.discard(member)
        return member not in self.silent

    async def _watch(self, group: str) -> None:
        while self._runtime.clock.monotonic() < self._watched_until[group]:
            members = self._members_of(group)
            for member in members:
                receipt = self._start(member, NO_NEWS, ()).answer
                receipt.add_done_callback(partial(self._is_received, member))
            await asyncio.sleep(RECEIPT_WITHIN_S + 0.1)
            if self.silent.isdisjoint(members):
                break
        self.silent.difference_update(self._members_of(group))
        del self._watched_until[group]
