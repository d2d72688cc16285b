"""Connections to other members: opened on demand, shared both ways, and retried with backoff.

A member that could not be reached is known to be down. Calls to it fail at once, while it is
dialled again in the background for as long as anybody wants it.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from skerry.net.channel import Call, Channel, Envelope
from skerry.net.link import Link, Network
from skerry.net.topology import Group, Topology
from skerry.runtime import Runtime
from skerry.runtime.backoff import Backoff
from skerry.runtime.errors import Overloaded

CONNECT_TIMEOUT_S = 3.0
MIN_BACKOFF_S = 0.05
MAX_BACKOFF_S = 1.0
REDIAL_FOR_S = 20.0
CHECK_EVERY_S = 1.0
MAX_WAITING_CALLS = 4096
MAX_WAITING_MESSAGES = 8
log = logging.getLogger(__name__)


@dataclass
class _Dial:
    wanted_at: float
    fault: str = ""
    calls: list[Call[Any]] = field(default_factory=list)
    messages: deque[tuple[str, Any]] = field(
        default_factory=lambda: deque(maxlen=MAX_WAITING_MESSAGES)
    )


class Dialer:
    def __init__(
        self,
        runtime: Runtime,
        network: Network,
        topology: Topology,
        on_request: Callable[[Channel, Envelope], None],
    ) -> None:
        self.open: dict[str, Channel] = {}
        self.on_lost: list[Callable[[str], None]] = []
        self._runtime, self._network, self._topology = runtime, network, topology
        self._on_request = on_request
        self._channels: dict[Channel, None] = {}
        self._dials: dict[str, _Dial] = {}
        runtime.gauges["connections"] = lambda: len(self._channels)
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

    def dial(self, target: str) -> _Dial:
        now = self._runtime.clock.monotonic()
        dial = self._dials.get(target)
        if dial is None:
            dial = self._dials[target] = _Dial(now)
            self._runtime.spawn(self._keep_dialling(target, dial), f"dial {target}")
        dial.wanted_at = now
        return dial

    def adopt(self, link: Link) -> None:
        if not self._topology.admits(link.peer):
            log.warning("refusing %r, which is not in the fleet map", link.peer.name)
            return link.close()
        channel = Channel(link, self._runtime.clock, self._on_request, self._forget)
        self._channels[channel] = None
        self._runtime.counts["connections_opened"] += 1
        if link.peer.role not in ("site", "region"):
            return channel.start()
        # The newest link is the likeliest to be alive; an older one closes when it falls idle.
        self.open[link.peer.name] = channel
        dial = self._dials.pop(link.peer.name, None)
        channel.start()
        if dial:
            for name, body in dial.messages:
                self.message(link.peer.name, name, body)
            for call in dial.calls:
                if not call.answer.done():
                    self.call(call)

    def close(self) -> None:
        for channel in list(self._channels):
            channel.close()

    async def _keep_dialling(self, target: str, dial: _Dial) -> None:
        backoff = Backoff(self._runtime.random, MIN_BACKOFF_S, MAX_BACKOFF_S)
        while self._dials.get(target) is dial:
            if self._runtime.clock.monotonic() - dial.wanted_at > REDIAL_FOR_S and dial.fault:
                del self._dials[target]
                return
            try:
                return self.adopt(await self._connect(target))
            except OSError as error:
                if self._dials.get(target) is not dial:
                    return
                fault = f"is unreachable ({str(error) or 'no answer'})"
            if fault != dial.fault:
                log.info("%s %s", target, fault)
            dial.fault = fault
            dial.messages.clear()
            calls, dial.calls = dial.calls, []
            for call in calls:
                call.give_up(fault)
            await backoff.pause()

    async def _connect(self, target: str) -> Link:
        member = self._topology.member(target)
        if member is None:
            raise ConnectionError("not in the fleet map")
        is_near = member.site == self._network.identity.site
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            link = await self._network.connect(member.lan if is_near else member.wan)
        if link.peer.name != target or not self._topology.admits(link.peer):
            link.close()
            raise ConnectionError(f"{link.peer.name} answered at its address")
        return link

    def _forget(self, channel: Channel) -> None:
        del self._channels[channel]
        name = channel.peer.name
        if self.open.get(name) is channel:
            del self.open[name]
            if channel.is_silent:
                self.dial(name).fault = "is unreachable (it fell silent)"
            for listener in self.on_lost:
                listener(name)

    def _expel(self, _changed: Group) -> None:
        for channel in list(self._channels):
            if not self._topology.admits(channel.peer):
                channel.close()

    async def _check_channels(self) -> None:
        while True:
            await asyncio.sleep(CHECK_EVERY_S)
            now = self._runtime.clock.monotonic()
            for channel in list(self._channels):
                channel.check(now)
