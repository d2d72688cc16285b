"""Connections to other members: opened on demand, shared both ways, and retried with backoff.

A member that could not be reached is known to be down. Calls to it fail at once, while it is
dialled again in the background for as long as anybody wants it. A member that is only slow
must not be made slower by that, so neither its link nor a handshake with it is thrown away.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from skerry.net.channel import SET_ASIDE_FOR_S, Call, Channel, Envelope
from skerry.net.link import Link, Network
from skerry.net.topology import Group, Topology
from skerry.runtime import Runtime
from skerry.runtime.backoff import Backoff
from skerry.runtime.errors import Overloaded

CONNECT_TIMEOUT_S = 3.0
CONNECT_STEPS = 3
MIN_BACKOFF_S = 0.05
MAX_BACKOFF_S = 1.0
REDIAL_FOR_S = 20.0
CHECK_EVERY_S = 1.0
MAX_WAITING_CALLS = 4096
MAX_WAITING_MESSAGES = 8
log = logging.getLogger(__name__)


@dataclass
class _Dial:
    began_at: float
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
        self.open: dict[str, Channel] = {}
        self.on_opened: list[Callable[[str], None]] = []
        self.on_lost: list[Callable[[str], None]] = []
        self._runtime, self._network, self._topology = runtime, network, topology
        self._on_request = on_request
        self._channels: dict[Channel, None] = {}
        self._set_aside: dict[str, Channel] = {}
        self._dials: dict[str, _Dial] = {}
        runtime.gauges["connections"] = lambda: len(self._channels)
        runtime.gauges["lateness_seconds"] = lambda: runtime.strain.late_s
        runtime.spawn(self._check_channels(), "check connections")
        topology.watch(self._expel)

    def call(self, call: Call[Any]) -> None:
        if channel := self.open.get(call.next_hop):
            return channel.call(call)
        dial = self.dial(call.next_hop)
        if dial.fault:
            call.give_up(dial.fault)
        elif len(dial.calls) >= MAX_WAITING_CALLS:
            call.fail(Overloaded(f"Too many calls are waiting for {call.target}."))
        else:
            dial.calls.append(call)

    def message(self, target: str, name: str, body: Any) -> None:
        if channel := self.open.get(target):
            channel.message(name, body)
        else:
            self.dial(target).messages.append((name, body))

    def is_sound(self, target: str) -> bool:
        """Whether there is a connection, and no sign of trouble on it."""
        channel = self.open.get(target)
        return channel is not None and not channel.is_silent

    def is_dialling(self, target: str) -> bool:
        return target in self._dials

    def is_down(self, target: str) -> bool:
        dial = self._dials.get(target)
        return dial is not None and bool(dial.fault)

    def is_slow_to_connect(self, target: str, patience_s: float) -> bool:
        """Or is known to be down."""
        dial, now = self._dials.get(target), self._runtime.clock.monotonic()
        return dial is not None and (bool(dial.fault) or now - dial.began_at >= patience_s)

    def dial(self, target: str) -> _Dial:
        now = self._runtime.clock.monotonic()
        dial = self._dials.get(target)
        if dial is None:
            dial = self._dials[target] = _Dial(now, now)
            self._runtime.spawn(self._keep_dialling(target, dial), f"dial {target}")
        dial.wanted_at = now
        return dial

    def adopt(self, link: Link) -> None:
        if not self._topology.admits(link.peer):
            log.warning("refusing %r, which is not in the fleet map", link.peer.name)
            return link.close()
        channel = Channel(link, self._runtime.clock, self._on_request, self._note_change)
        self._channels[channel] = None
        self._runtime.counts["connections_opened"] += 1
        channel.start()
        if link.peer.role in ("site", "region"):
            # The newest link is the likeliest to be alive; an older one closes when it falls idle.
            self._use(channel)

    def close(self) -> None:
        for channel in list(self._channels):
            channel.close()

    def _use(self, channel: Channel) -> None:
        name = channel.peer.name
        self.open[name] = channel
        # Closing it drops the abandoned requests that the kernel would go on sending.
        if (replaced := self._set_aside.pop(name, channel)) is not channel:
            replaced.close()
        if dial := self._dials.pop(name, None):
            dial.end_attempts()
            for method, body in dial.messages:
                self.message(name, method, body)
            for call in dial.calls:
                if not call.answer.done():
                    self.call(call)
        for listener in self.on_opened:
            listener(name)

    async def _keep_dialling(self, target: str, dial: _Dial) -> None:
        """One slow attempt is left to finish, while fresh ones notice a heal in good time."""
        clock = self._runtime.clock
        backoff = Backoff(self._runtime.random, MIN_BACKOFF_S, MAX_BACKOFF_S)
        try:
            while self._dials.get(target) is dial:
                if clock.monotonic() - dial.wanted_at > REDIAL_FOR_S and dial.fault:
                    del self._dials[target]
                    return
                dial.attempts = [attempt for attempt in dial.attempts if not attempt.done()]
                is_patient = not dial.attempts and target not in self._set_aside
                attempt = self._runtime.spawn(self._attempt(target, dial), f"connect to {target}")
                dial.attempts.append(attempt)
                # In steps, so that a stall of this process uses up only one of them.
                for _ in range(CONNECT_STEPS):
                    if not attempt.done():
                        await asyncio.wait([attempt], timeout=CONNECT_TIMEOUT_S / CONNECT_STEPS)
                if not attempt.done():
                    self._fail(target, dial, "no answer")
                    if not is_patient:
                        attempt.cancel()
                if self._dials.get(target) is dial:
                    await backoff.pause()
        finally:
            dial.end_attempts()

    async def _attempt(self, target: str, dial: _Dial) -> None:
        try:
            link = await self._connect(target)
        except OSError as error:
            self._fail(target, dial, str(error) or "no answer")
        else:
            self.adopt(link)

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
        async with asyncio.timeout(SET_ASIDE_FOR_S):
            link = await self._network.connect(member.lan if is_near else member.wan)
        if link.peer.name != target or not self._topology.admits(link.peer):
            link.close()
            raise ConnectionError(f"{link.peer.name} answered at its address")
        return link

    def _note_change(self, channel: Channel) -> None:
        name = channel.peer.name
        if channel.closed:
            del self._channels[channel]
        if self._set_aside.get(name) is channel:
            del self._set_aside[name]
            if not channel.closed:
                self._runtime.counts["connections_revived"] += 1
                self._use(channel)
        elif self.open.get(name) is channel:
            del self.open[name]
            if not channel.closed:
                self._set_aside[name] = channel
            if channel.is_silent:
                self.dial(name).fault = "is unreachable (it fell silent)"
            for listener in self.on_lost:
                listener(name)

    def _expel(self, _changed: Group) -> None:
        for channel in list(self._channels):
            if not self._topology.admits(channel.peer):
                channel.close()

    async def _check_channels(self) -> None:
        now = self._runtime.clock.monotonic
        while True:
            lost_s = await self._runtime.strain.sleep(now, CHECK_EVERY_S)
            checked_at = now()
            for channel in list(self._channels):
                # What held this process up may have held up its peer for as long.
                channel.check(checked_at, excused_s=2 * lost_s)
