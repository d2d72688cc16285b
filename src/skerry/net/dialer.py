"""Connections to other members: kept open or opened on demand, and shared both ways.

Each end of a kept pair dials one link, so there are two, and an urgent call is sent over both.

A member that could not be reached is known to be down. Calls to it fail at once, while it is
dialled again in the background for as long as anybody wants it. A member that is only slow
must not be made slower by that, so neither its link nor a handshake with it is thrown away.
A node's dials across the WAN share one budget (`dial_budget.py`).
"""

import asyncio
import enum
import logging
import math
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from msgspec import Raw

from skerry.net.channel import (
    MAX_TWIN_BYTES,
    PATIENCE_S,
    PROBE_TIMEOUT_S,
    SET_ASIDE_FOR_S,
    Call,
    Channel,
    Envelope,
    encode,
)
from skerry.net.dial_budget import FOR_A_CALL, FOR_A_REPEAT, DialBudget
from skerry.net.link import Link, Network
from skerry.net.revocation import turn_away
from skerry.net.topology import Group, Identity, Topology, group_of
from skerry.runtime import Runtime
from skerry.runtime.backoff import Backoff
from skerry.runtime.errors import Overloaded, cause_of

MIN_BACKOFF_S = 0.05
REDIAL_FOR_S = 20.0
# Handshakes that nobody waits for. They join 300 sites in a minute, for 3% of a core a site.
BACKGROUND_DIALS_A_CHECK = 2
# In a large fleet, a site's link that is not in the map closes once it has been idle for this long.
STRAY_IDLE_S = 20.0
# It is dialled again only while it is wanted, since the whole fleet may be calling a cut site.
REDIAL_STRAY_FOR_S = 2.0
MAX_WAITING_CALLS = 4096
MAX_WAITING_MESSAGES = 8
log = logging.getLogger(__name__)


class Health(enum.IntEnum):
    """All that is known of the way to a member. Lower is better."""

    SOUND = 0
    UNLINKED = 1
    OVERDUE = 2
    DOWN = 3


@dataclass
class _Dial:
    wanted_at: float
    fault: str = ""
    calls: list[Call[Any]] = field(default_factory=list)
    messages: deque[tuple[str, Any]] = field(
        default_factory=lambda: deque(maxlen=MAX_WAITING_MESSAGES)
    )
    attempts: list[asyncio.Task[None]] = field(default_factory=list)

    def end_attempts(self) -> None:
        for attempt in self.attempts:
            attempt.cancel()


class Dialer:
    def __init__(
        self,
        runtime: Runtime,
        network: Network,
        topology: Topology,
        on_request: Callable[[Channel, Envelope, float], None],
    ) -> None:
        # The newest link to a member is the likeliest to be alive, and comes first.
        self.open: dict[str, list[Channel]] = {}
        self.kept: Callable[[], list[str]] = list
        self.may_add_link: Callable[[str], bool] = lambda _: True
        self.on_lost: list[Callable[[str], None]] = []
        self._runtime, self._network, self._topology = runtime, network, topology
        self._on_request = on_request
        self._channels: dict[Channel, None] = {}
        self._set_aside: dict[str, list[Channel]] = {}
        self._wanted: dict[str, None] = {}
        # Those of `kept` that lack a link. None once a link or the fleet map has changed.
        self._lacking: list[str] | None = None
        self._due_at: dict[str, float] = {}
        self._last_twin = 0
        self._dials: dict[str, _Dial] = {}
        self._budget = DialBudget(runtime)
        runtime.gauges["connections"] = lambda: len(self._channels)
        runtime.gauges["lateness_seconds"] = lambda: runtime.strain.late_s
        runtime.keep("check connections", self._check_channels)
        topology.watch(self._expel)

    def call(self, call: Call[Any]) -> None:
        if channels := self.open.get(call.next_hop):
            if call.method.is_bulk:
                min(channels[1:] or channels, key=lambda channel: len(channel.calls)).call(call)
            elif not (call.is_urgent and self._send_twice(call, channels)):
                channels[0].call(call)
            return
        dial = self.dial(call.next_hop)
        if dial.fault:
            call.give_up(dial.fault)
        elif len(dial.calls) >= MAX_WAITING_CALLS:
            call.fail(Overloaded(f"Too many calls are waiting for {call.target}."))
        else:
            dial.calls.append(call)

    def message(self, target: str, name: str, body: Any) -> None:
        if channels := self.open.get(target):
            channels[0].message(name, body)
        else:
            self.dial(target).messages.append((name, body))

    def health(self, target: str) -> Health:
        if channels := self.open.get(target):
            return Health.OVERDUE if channels[0].is_overdue else Health.SOUND
        dial = self._dials.get(target)
        return Health.DOWN if dial and dial.fault else Health.UNLINKED

    def has_just_heard(self, target: str) -> bool:
        return target in self.open and self.open[target][0].has_just_spoken

    def is_dialling(self, target: str) -> bool:
        return target in self._dials

    def want(self, target: str) -> None:
        """Dial it in the background, unless it has two links already or the fleet is too large."""
        if self.may_add_link(target):
            self._wanted[target] = None

    def widen(self, target: str, links: int) -> None:
        """Dial it now until it has that many links. Those that fall idle close in the end."""
        channels, now = self.open.get(target), self._runtime.clock.monotonic()
        is_far = channels and channels[0].peer.site != self._network.identity.site
        if channels and is_far and self._due_at.get(target, -math.inf) <= now:
            for _ in range(links - len(channels)):
                self._add_links(target, 1)

    def dial(self, target: str) -> _Dial:
        now = self._runtime.clock.monotonic()
        dial = self._dials.get(target)
        if dial is None:
            dial = self._dials[target] = _Dial(now)
            self._runtime.keep(f"dial {target}", self._keep_dialling, target, dial)
        dial.wanted_at = now
        return dial

    def adopt(self, link: Link, is_own: bool = False) -> None:
        if not self._admits(link.peer):
            log.warning("refusing %r, which is not in the fleet map", link.peer.name)
            return turn_away(link, self._topology)
        channel = Channel(link, self._runtime.clock, self._on_request, self._note_change)
        channel.is_own, self._channels[channel] = is_own, None
        roles, me = {link.peer.role, self._network.identity.role}, self._network.identity
        # A region's serve all of its sites.
        if is_own and me.role == "site" and self._is_stray(link.peer.name):
            channel.idle_close_s = STRAY_IDLE_S
        self._runtime.counts["connections_opened"] += 1
        crosses_wan = link.peer.site != me.site and roles <= {"site", "region"}
        # Regions' links to each other are busy.
        channel.start(crosses_wan and "site" in roles, crosses_wan)
        if link.peer.role in ("site", "region"):
            self._use(channel)

    def _is_stray(self, name: str) -> bool:
        return not self.may_add_link(name) and self._is_budgeted(name) and name not in self.kept()

    def _admits(self, peer: Identity) -> bool:
        """A member that joined this group in this node's absence may be all that can tell it so."""
        topology, own = self._topology, self._network.identity
        is_fellow = peer.role == own.role and group_of(peer.name) == group_of(own.name)
        return topology.admits(peer) or (is_fellow and topology.has_yet_to_hear_of(peer))

    def links_from(self, name: str) -> int:
        return sum(channel.peer.name == name for channel in self._channels)

    def close(self) -> None:
        for channel in list(self._channels):
            channel.close()

    def _send_twice(self, call: Call[Any], channels: list[Channel]) -> bool:
        is_near = channels[0].peer.site == self._network.identity.site
        if is_near or self._runtime.strain.was_late_lately:
            return False
        if len(channels) == 1:
            self.want(call.next_hop)
            return False
        call.request, pair = Raw(body := encode(call.request)), channels[:2]
        if len(body) + sum(channel.link.backlog_bytes for channel in pair) > MAX_TWIN_BYTES:
            return False
        # Call ids begin again with each process, so they cannot name a pair of copies.
        self._last_twin = 1 + (self._last_twin or int.from_bytes(self._runtime.secret_bytes(7)))
        for channel in pair:
            channel.call(call, self._last_twin)
        return True

    def _use(self, channel: Channel) -> None:
        name, self._lacking = channel.peer.name, None
        self.open[name] = [channel, *self.open.get(name, ())]
        # Closing them drops the abandoned requests that the kernel would go on sending.
        for replaced in self._set_aside.pop(name, ()):
            replaced.close()
        if dial := self._dials.pop(name, None):
            dial.end_attempts()
            for method, body in dial.messages:
                self.message(name, method, body)
            for call in dial.calls:
                if not call.answer.done():
                    self.call(call)

    async def _keep_dialling(self, target: str, dial: _Dial) -> None:
        """One slow attempt is left to finish, while fresh ones notice a heal in good time."""
        backoff = Backoff(self._runtime.random, MIN_BACKOFF_S, PATIENCE_S)
        try:
            while await self._await_turn(target, dial):
                dial.attempts = [attempt for attempt in dial.attempts if not attempt.done()]
                is_patient = not dial.attempts and target not in self._set_aside
                attempt = self._runtime.spawn(self._attempt(target, dial), f"connect to {target}")
                dial.attempts.append(attempt)
                # In steps, so that a stall of this process uses up only one of them.
                for _ in range(round(PROBE_TIMEOUT_S / PATIENCE_S)):
                    if not attempt.done():
                        await asyncio.wait([attempt], timeout=PATIENCE_S)
                if not attempt.done():
                    self._fail(target, dial, "no answer")
                    if not (is_patient or self._runtime.strain.was_late_lately):
                        attempt.cancel()
                if self._dials.get(target) is dial:
                    await backoff.pause()
            if self._dials.get(target) is dial:
                del self._dials[target]
        finally:
            dial.end_attempts()

    async def _await_turn(self, target: str, dial: _Dial) -> bool:
        """False once it has a link, or nobody wants one."""
        is_wanted = partial(self._is_wanted, target, dial)
        # A late process may be the cause of a silence. What is really dead times out in the end.
        while self._runtime.strain.was_late_lately and is_wanted():
            if target not in self._set_aside and all(each.done() for each in dial.attempts):
                break
            await asyncio.sleep(PATIENCE_S)
        if not self._is_budgeted(target):
            return is_wanted()
        return await self._budget.wait(FOR_A_REPEAT if dial.fault else FOR_A_CALL, is_wanted)

    def _is_wanted(self, target: str, dial: _Dial) -> bool:
        if self._dials.get(target) is not dial:
            return False
        for_s = REDIAL_STRAY_FOR_S if self._is_stray(target) else REDIAL_FOR_S
        is_recent = self._runtime.clock.monotonic() - dial.wanted_at <= for_s
        return is_recent or not all(call.answer.done() for call in dial.calls)

    def _is_budgeted(self, target: str) -> bool:
        """A node's site and group are few, and it can do nothing without them."""
        me, member = self._network.identity, self._topology.member(target)
        if member is None or me.role not in ("site", "region"):
            return False
        return member.site != me.site and group_of(target) != group_of(me.name)

    async def _attempt(self, target: str, dial: _Dial) -> None:
        try:
            link = await self._connect(target)
        except OSError as error:
            self._fail(target, dial, cause_of(error))
        else:
            self.adopt(link, is_own=True)

    def _fail(self, target: str, dial: _Dial, cause: str) -> None:
        if self._dials.get(target) is not dial:
            return
        fault = f"is unreachable ({cause})"
        if fault != dial.fault:
            log.info("%s %s", target, fault)
        dial.fault = fault
        dial.messages.clear()
        calls, dial.calls = dial.calls, []
        for call in calls:
            call.give_up(fault)

    async def _connect(self, target: str) -> Link:
        member = self._topology.member(target)
        if member is None:
            raise ConnectionError("not in the fleet map")
        is_near = member.site == self._network.identity.site
        began_at = self._runtime.clock.monotonic()
        try:
            async with asyncio.timeout(SET_ASIDE_FOR_S):
                link = await self._network.connect(member.lan if is_near else member.wan)
        except ConnectionRefusedError:
            self._note_end(target, began_at, has_linked=False)
            raise
        if link.peer.name != target or not self._topology.admits(link.peer):
            turn_away(link, self._topology)
            raise ConnectionError(f"{link.peer.name} answered at its address")
        self._note_end(target, began_at, has_linked=True)
        return link

    def _note_end(self, target: str, began_at: float, has_linked: bool) -> None:
        if self._is_budgeted(target):
            self._budget.note_end(self._runtime.clock.monotonic() - began_at, has_linked)

    def _note_change(self, channel: Channel) -> None:
        name, self._lacking = channel.peer.name, None
        if channel.closed:
            del self._channels[channel]
            for listener in self.on_lost if channel.peer.role == "agent" else ():
                listener(name)
        if channel in (set_aside := self._set_aside.get(name, [])):
            set_aside.remove(channel)
            if not set_aside:
                del self._set_aside[name]
            if not channel.closed:
                self._revive(channel)
        elif channel in (channels := self.open.get(name, [])):
            was_first = channel is channels[0]
            channels.remove(channel)
            if not channels:
                del self.open[name]
            if not channel.closed:
                self._set_aside.setdefault(name, []).append(channel)
            if was_first:
                self._lose(name, channel.is_silent)

    def _revive(self, channel: Channel) -> None:
        """Its twin is probably about to speak too, and is not replaced by this."""
        self._runtime.counts["connections_revived"] += 1
        twins = self._set_aside.pop(channel.peer.name, [])
        self._use(channel)
        if twins:
            self._set_aside[channel.peer.name] = twins

    def _lose(self, name: str, is_silent: bool) -> None:
        if is_silent:
            # A twin that was not in use has had no chance to show that it is as dead.
            for twin in reversed(self.open.get(name, [])):
                if not twin.has_just_spoken:
                    twin.set_aside()
            if name not in self.open:
                self.dial(name).fault = "is unreachable (it fell silent)"
        for listener in self.on_lost:
            listener(name)

    def _expel(self, _changed: list[Group]) -> None:
        self._lacking = None
        for channel in list(self._channels):
            if not self._admits(channel.peer):
                channel.close()

    async def _check_channels(self) -> None:
        now = self._runtime.clock.monotonic
        while True:
            lost_s = await self._runtime.strain.sleep(now, PATIENCE_S)
            checked_at = now()
            for channel in [each for each in self._channels if each.check_at <= checked_at]:
                # What held this process up may have held up its peer for as long.
                channel.check(checked_at, excused_s=2 * lost_s)
            # A process that is short of time makes do with the links that it has.
            if not self._runtime.strain.was_late_lately:
                self._dial_in_background(checked_at)

    def _dial_in_background(self, now: float) -> None:
        wanted, self._wanted = self._wanted, {}
        missing = [name for name in wanted if len(self.open.get(name, ())) < 2]
        if self._lacking is None:
            for channel in self._channels:
                channel.is_kept = False
            self._lacking = [name for name in self.kept() if not self._keep_own_link(name)]
        missing += self._lacking
        missing = [name for name in missing if not (name in self._dials or name in self._set_aside)]
        due = {name: at for name in missing if (at := self._due_at.get(name, -math.inf)) <= now}
        for name in sorted(due, key=due.__getitem__)[:BACKGROUND_DIALS_A_CHECK]:
            # A lone link would take its calls from a carrier that has twins.
            self._add_links(name, 2 if name in wanted and name not in self.open else 1)

    def _add_links(self, target: str, links: int) -> None:
        if not self._is_budgeted(target) or self._budget.take_spare(links):
            self._due_at[target] = math.inf
            for _ in range(links):
                self._runtime.spawn(self._attempt_once(target), f"connect to {target}")

    async def _attempt_once(self, target: str) -> None:
        with suppress(OSError):
            self.adopt(await self._connect(target), is_own=True)
        self._due_at[target] = self._runtime.clock.monotonic() + REDIAL_FOR_S / 4

    def _keep_own_link(self, name: str) -> bool:
        """Inside a site, where hardly a packet is lost, either end's will do."""
        for channel in self.open.get(name, ()):
            is_near = channel.peer.site == self._network.identity.site
            if (channel.is_own or is_near) and not channel.is_kept:
                channel.is_kept = True
                return True
        return False
