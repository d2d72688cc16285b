"""Carries a group's quota notes to and from the others' leaders.

Notes for one group share a post. Those that a launch waits for go at once and are read first. The
rest linger while this process is short of CPU, and are the ones dropped if it falls far behind.
A swamped leader skips old asks, which their sites repeat, so no backlog outlasts the load.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress

from skerry.mapper import Homes
from skerry.net.rpc import Method, any_node
from skerry.net.topology import Identity, group_of
from skerry.quota.notes import Ask, Envelope, Position, Report
from skerry.runtime.errors import SkerryError
from skerry.runtime.strain import LATE_S

# An id, by which a second copy is dropped; whether it is urgent; and the envelopes.
Post = tuple[int, bool, list[Envelope]]
POST: Method[Post, None] = Method("quota.post", Post, None)
TO_LEADER: Method[tuple[str, Post], None] = Method(
    "quota.to_leader", tuple[str, Post], None, may_detour=True
)

POSTS_REMEMBERED = 4096
MAX_UNREAD = 8192
MAX_ENVELOPES_A_POST = 64
# A follower that its leader has not answered for this long takes no posts.
UNHEARD_S = 1.0
# An ask is skipped if it has waited this long, with so many notes behind it.
STALE_S, SWAMPED = 0.25, 32


def is_skipped(envelope: Envelope, waited_s: float, unread: int) -> bool:
    is_late = unread > SWAMPED and waited_s > STALE_S
    return is_late and all(isinstance(note, Ask | Report | Position) for note in envelope.notes)


class Mail:
    def __init__(self, homes: Homes, on_arrival: Callable[[], None]) -> None:
        self._homes, self._runtime, self._on_arrival = homes, homes.runtime, on_arrival
        self._urgent: deque[tuple[str, Envelope, float]] = deque(maxlen=MAX_UNREAD)
        self._other: deque[tuple[str, Envelope, float]] = deque(maxlen=MAX_UNREAD)
        self._outboxes: dict[bool, dict[str, list[Envelope]]] = {True: {}, False: {}}
        self._seen: dict[int, None] = {}
        self._asked_at, self._is_checking = math.inf, False
        homes.rpc.can_take_posts = self._can_take_posts
        homes.rpc.receive(POST, self._receive, any_node)
        homes.rpc.receive(TO_LEADER, lambda _, passed: self._accept(*passed), homes.rpc.own_group)

    @property
    def unread(self) -> int:
        return len(self._urgent) + len(self._other)

    @property
    def _other_leader(self) -> str | None:
        return None if (leader := self._homes.leader) == self._homes.rpc.name else leader

    def lag_s(self) -> float:
        """How late this process runs or reads, and so how late every answer seems to it."""
        waited_s = self._runtime.clock.monotonic() - self._urgent[0][2] if self._urgent else 0.0
        return max(self._runtime.strain.late_s, waited_s if waited_s > LATE_S else 0.0)

    def take(self, most: int) -> Iterator[tuple[str, Envelope, bool]]:
        """Every fourth place is kept for the other notes, since they prevent urgent ones."""
        now, urgent = self._runtime.clock.monotonic(), self._urgent
        for turn in range(most):
            while urgent and is_skipped(urgent[0][1], now - urgent[0][2], len(urgent)):
                urgent.popleft()
            queue = self._other if turn % 4 == 3 and self._other else self._urgent or self._other
            if queue:
                yield *queue.popleft()[:2], queue is self._urgent

    def send(self, mail: list[tuple[str, Envelope, bool]]) -> None:
        loop = asyncio.get_running_loop()
        for group, envelope, is_urgent in mail:
            if not (outbox := self._outboxes[is_urgent]):
                if linger_s := 0 if is_urgent else self._runtime.strain.late_s:
                    loop.call_later(linger_s, self._flush, is_urgent)
                else:
                    loop.call_soon(self._flush, is_urgent)
            outbox.setdefault(group, []).append(envelope)
        self._runtime.counts["quota_notes"] += len(mail)

    def _flush(self, is_urgent: bool) -> None:
        outbox, self._outboxes[is_urgent] = self._outboxes[is_urgent], {}
        for group, envelopes in outbox.items():
            for start in range(0, len(envelopes), MAX_ENVELOPES_A_POST):
                post_id = self._runtime.random.getrandbits(63)
                post = post_id, is_urgent, envelopes[start : start + MAX_ENVELOPES_A_POST]
                self._homes.rpc.post(group, POST, post, is_urgent=is_urgent)

    def _receive(self, peer: Identity, post: Post) -> None:
        homes = self._homes
        if homes.is_leader:
            self._accept(group_of(peer.name), post)
        elif leader := self._other_leader:
            homes.rpc.send(leader, TO_LEADER, (group_of(peer.name), post))
            if not self._is_checking:
                self._is_checking = True
                self._runtime.keep("check the way to the leader", self._check_way_to_leader)

    def _can_take_posts(self) -> bool:
        is_heard = self._runtime.clock.monotonic() < self._asked_at + UNHEARD_S
        return self._homes.is_leader or (is_heard and bool(self._other_leader))

    async def _check_way_to_leader(self) -> None:
        """Hearing the leader does not show that it gets what is passed on. A read does."""
        self._asked_at = self._runtime.clock.monotonic()
        while self._asked_at < math.inf:
            with suppress(SkerryError):
                await self._homes.sync()
                self._asked_at = math.inf
            await asyncio.sleep(UNHEARD_S)
        self._is_checking = False

    def _accept(self, sender: str, post: Post) -> None:
        post_id, is_urgent, envelopes = post
        if self._homes.is_leader and post_id not in self._seen:
            self._seen[post_id] = None
            if len(self._seen) > POSTS_REMEMBERED:
                self._seen = dict.fromkeys(list(self._seen)[POSTS_REMEMBERED // 2 :])
            queue = self._urgent if is_urgent else self._other
            now = self._runtime.clock.monotonic()
            queue.extend((sender, envelope, now) for envelope in envelopes[:MAX_ENVELOPES_A_POST])
            self._on_arrival()
