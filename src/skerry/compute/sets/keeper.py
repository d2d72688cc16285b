"""The leader's part: when to look at each set, and what it has timed.

A set has a task only at a site that it names or has members at. So other sites run no timer.
"""

import asyncio
import math
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field

from skerry.compute.sets import user_data
from skerry.compute.sets.changes import ADVANCE, Advance
from skerry.compute.sets.planning import Plan, SetAtSite, Timing, is_active
from skerry.compute.sets.stand_ins import LOST_AFTER_S
from skerry.compute.sets.templates import as_reason
from skerry.mapper import Homes, RecordChange
from skerry.mapper.large_tables import resumable
from skerry.models.server_sets import ServerSet, SetMember, SetUserData
from skerry.models.servers import Server
from skerry.models.size import Size
from skerry.runtime.errors import NoCapacity, OverQuota, SkerryError

# A change to a set or a member wakes its task. This is for hosts, images and access.
LOOK_EVERY_S = 10.0
FIRST_PAUSE_S, LONGEST_REFUSAL_PAUSE_S, LONGEST_REPAIR_PAUSE_S = 1.0, 30.0, 300.0
# A set that has been whole for this long has its next failure repaired at once.
FORGIVEN_AFTER_S = 60.0


@dataclass
class _Pause:
    longest_s: float
    next_s: float = FIRST_PAUSE_S
    until: float = -math.inf

    def begin(self, now: float, jitter: float) -> None:
        self.until, self.next_s = now + self.next_s * jitter, min(2 * self.next_s, self.longest_s)

    def reset(self) -> None:
        self.next_s, self.until = FIRST_PAUSE_S, -math.inf


class _Spells:
    """For how long each server has been in some state, with no new instruction."""

    def __init__(self) -> None:
        self._since: dict[tuple[str, int], float] = {}
        self.next_at = math.inf

    def lasting(self, servers: Iterable[Server], least_s: float, now: float) -> tuple[str, ...]:
        keys = [(server.id, server.generation) for server in servers]
        self._since = {key: self._since.get(key, now) for key in keys}
        ends = {server_id: since + least_s for (server_id, _), since in self._since.items()}
        self.next_at = min((end for end in ends.values() if end > now), default=math.inf)
        return tuple(server_id for server_id, end in ends.items() if end <= now)


@dataclass
class _Memory:
    has_news: asyncio.Event = field(default_factory=asyncio.Event)
    active: _Spells = field(default_factory=_Spells)
    silent: _Spells = field(default_factory=_Spells)
    after_repair: _Pause = field(default_factory=lambda: _Pause(LONGEST_REPAIR_PAUSE_S))
    after_refusal: _Pause = field(default_factory=lambda: _Pause(LONGEST_REFUSAL_PAUSE_S))
    after_fetch: _Pause = field(default_factory=lambda: _Pause(LONGEST_REFUSAL_PAUSE_S))
    refusal: str | None = None
    lacks_room: bool = False
    free_quota: Size | None = None
    changed: int = 0
    amiss_at: float = -math.inf
    is_short: bool = False

    def timing(self, found: SetAtSite, now: float) -> Timing:
        ready_s = found.wish.min_ready_s if found.wish else 0
        silent = (s for s in found.members if s.silent_host or found.is_silent(s))
        return Timing(
            self.active.lasting(filter(is_active, found.members), ready_s, now),
            self.silent.lasting(silent, LOST_AFTER_S, now),
            now >= self.after_repair.until,
            self.refusal is not None and self.lacks_room,
            self.free_quota,
        )

    def wait_s(self, now: float) -> float:
        ends = [self.active.next_at, self.silent.next_at, now + LOOK_EVERY_S]
        ends += [self.after_repair.until, self.after_refusal.until, self.after_fetch.until]
        return max(0.001, min(end for end in ends if end > now) - now)


class SetKeeper:
    def __init__(self, homes: Homes) -> None:
        self._homes, self._now = homes, homes.runtime.clock.monotonic
        self._memories: dict[str, _Memory] = {}
        self._tasks: dict[str, asyncio.Task[None]] = {}
        # Each member's set by the key of its row, so that no other server's change is decoded.
        self._set_by_key: dict[bytes, str] = {}
        self._must_search = asyncio.Event()
        self._is_leading = self._watches_sets = self._watches_servers = False
        homes.while_leading(self._lead)
        homes.runtime.gauges["server_sets_short"] = lambda: sum(
            memory.is_short for memory in self._memories.values()
        )

    def reason(self, set_id: str, found: SetAtSite) -> str | None:
        memory = self._memories.get(set_id) or _Memory()
        plan = found.plan(memory.timing(found, self._now()))
        return (memory.refusal if plan.has_work else None) or plan.reason

    async def _lead(self) -> None:
        homes, self._is_leading = self._homes, True
        if not self._watches_sets:
            self._watches_sets = True
            homes.watch(ServerSet, self._note_sets)
            homes.watch(SetMember, self._note_members)
        try:
            while True:
                self._must_search.clear()
                await self._search()
                await self._must_search.wait()
        finally:
            self._is_leading = False
            for task in self._tasks.values():
                task.cancel()
            self._memories, self._tasks, self._set_by_key = {}, {}, {}

    async def _search(self) -> None:
        local, collect = self._homes.local, self._homes.runtime.long_work.collect
        await collect("sets", map(self._note_member, resumable(local.query(SetMember))))
        held = resumable(local.query(SetUserData))
        await collect("sets", (self._wake(row.set_id) for row in held))
        await collect("sets", map(self._note_set, resumable(local.query(ServerSet))))

    def _note_sets(self, changes: list[RecordChange[ServerSet]] | None) -> None:
        if changes is None:
            return self._must_search.set()
        for change in changes if self._is_leading else ():
            if wish := change.after or change.before:
                self._note_set(wish)

    def _note_set(self, wish: ServerSet) -> None:
        if wish.id in self._memories or wish.wanted_at(self._homes.site):
            memory = self._wake(wish.id)
            memory.after_fetch.reset()

    def _note_members(self, changes: list[RecordChange[SetMember]] | None) -> None:
        for change in (changes or ()) if self._is_leading else ():
            if member := change.after:
                self._note_member(member)
            elif member := change.before:
                self._set_by_key.pop(_key_of(member), None)
                # Its quota and room are free now, and may not stay so.
                self._wake(member.set_id).after_refusal.until = -math.inf

    def _note_member(self, member: SetMember) -> None:
        self._set_by_key[_key_of(member)] = member.set_id
        self._wake(member.set_id)

    def _note_servers(self, changes: list[RecordChange[Server]] | None) -> None:
        for change in (changes or ()) if self._set_by_key else ():
            if set_id := self._set_by_key.get(change.stored.key):
                self._wake(set_id)

    def _wake(self, set_id: str) -> _Memory:
        if (memory := self._memories.get(set_id)) is None:
            memory = self._memories[set_id] = _Memory()
            keep = self._homes.runtime.keep
            self._tasks[set_id] = keep("keep a server set", self._keep, set_id, memory)
        memory.has_news.set()
        return memory

    async def _keep(self, set_id: str, memory: _Memory) -> None:
        homes = self._homes
        if not self._watches_servers:
            self._watches_servers = True
            homes.watch(Server, self._note_servers)
        while True:
            memory.has_news.clear()
            await self._keep_user_data(set_id, memory)
            if not (found := SetAtSite(homes, homes.local, set_id)).is_here:
                if memory.has_news.is_set():
                    continue
                break
            now = self._now()
            timing, plan = self._look(found, memory, now)
            if plan.has_work and now >= memory.after_refusal.until:
                await self._advance(Advance(set_id, timing), memory, plan.is_repair)
                continue
            with suppress(TimeoutError):
                async with asyncio.timeout(memory.wait_s(now)):
                    await memory.has_news.wait()
        del self._memories[set_id], self._tasks[set_id]

    async def _keep_user_data(self, set_id: str, memory: _Memory) -> None:
        homes = self._homes
        if self._now() >= memory.after_fetch.until:
            try:
                await user_data.keep_at_site(homes, set_id)
            except SkerryError:
                memory.after_fetch.begin(self._now(), homes.runtime.random.uniform(0.75, 1.0))
            else:
                memory.after_fetch.reset()

    def _look(self, found: SetAtSite, memory: _Memory, now: float) -> tuple[Timing, Plan]:
        if found.wish and found.wish.changed != memory.changed:
            memory.changed, memory.refusal = found.wish.changed, None
            memory.after_refusal.reset()
            memory.after_repair.reset()
        elif now - memory.amiss_at >= FORGIVEN_AFTER_S:
            memory.after_repair.reset()
        plan = found.plan(timing := memory.timing(found, now))
        memory.is_short = plan.is_trouble
        if plan.reason:
            memory.amiss_at = now
        return timing, plan

    async def _advance(self, advance: Advance, memory: _Memory, is_repair: bool) -> None:
        homes = self._homes
        jitter = homes.runtime.random.uniform(0.75, 1.0)
        try:
            await homes.write(homes.site, ADVANCE, advance)
        except SkerryError as error:
            memory.refusal = as_reason(error.message)
            memory.lacks_room = isinstance(error, (OverQuota, NoCapacity))
            memory.free_quota = Size(*free) if (free := error.details.get("free")) else None
            memory.after_refusal.begin(self._now(), jitter)
        else:
            memory.refusal = None
            memory.after_refusal.reset()
            if is_repair:
                memory.after_repair.begin(self._now(), jitter)


def _key_of(member: SetMember) -> bytes:
    return Server.schema.primary.entry((member.server_id,)) or b""
