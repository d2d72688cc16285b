"""Changing a guest's power within a deadline, although a call to a frozen QEMU never returns.

A call that passes its deadline may still take effect. So it is remembered, and nothing more is
asked of that guest until it has ended. Cutting the power ends it.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import Any

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt.daemon import Daemon, ends_in_time
from skerry.agent.libvirt.domains import Domains, VolumeDisk
from skerry.agent.libvirt.files import GuestFiles
from skerry.agent.libvirt.hotplug import Hotplug
from skerry.agent.libvirt.ports import Ports
from skerry.models.hosts import Guest
from skerry.runtime import Runtime

Key = tuple[str, str]
RequireVolumes = Callable[[Key, Guest], Awaitable[Sequence[VolumeDisk]]]

PRESS_EVERY_S = 1.0
CHANGE_WITHIN_S = 60.0
# A suspend or a resume has longer, for its memory to pass to or from a slow disk.
LEAST_MB_PER_S = 10
# A call to a frozen QEMU holds one of the daemon's 20 workers, and cutting power needs one too.
MAX_PRESSES, MAX_CHANGES = 8, 6
# QEMU does not start if it opens a volume between two sessions, as at the end of a rebuild.
TRIES_WITH_VOLUMES = 4
# A guest whose press has taken so long loses its power early, if another waits to be pressed.
GIVE_WAY_AFTER_S = 5.0


class Stuck(GuestFailure):
    def __init__(self) -> None:
        super().__init__("The guest's QEMU does not answer. A stop or a hard reboot ends it.")


class PowerSwitch:
    def __init__(
        self,
        runtime: Runtime,
        daemon: Daemon,
        ports: Ports,
        volumes: RequireVolumes,
        shutdown_s: float,
    ) -> None:
        self._require_volumes = volumes
        self._clock, self._daemon, self._shutdown_s = runtime.clock, daemon, shutdown_s
        self._ports, self._hotplug = ports, Hotplug(runtime, daemon)
        ports.on_enforced = self._hotplug.match
        self._calls: dict[Key, asyncio.Future[None]] = {}
        self._presses = asyncio.Semaphore(MAX_PRESSES)
        self._changes = asyncio.Semaphore(MAX_CHANGES)
        self._waiting_to_press = 0

    async def set(
        self, key: Key, guest: Guest, files: GuestFiles, before_running: Callable[[], None]
    ) -> None:
        if guest.power == "stopped":
            await self.cut(key)
        if key in self._calls:
            raise Stuck
        is_starting, taps = False, frozenset[str]()
        within_s, turns = CHANGE_WITHIN_S + guest.shape.ram_mb / LEAST_MB_PER_S, None
        if await self._daemon.call(Domains.has_qemu, *key):
            if await self._daemon.call(Domains.power, *key) == guest.power:
                return
            if not await _take(turns := self._changes, within_s):
                raise GuestFailure("Its host is held up by other guests. Nothing was done.")
        elif guest.power != "stopped":
            is_starting, taps = True, await self._daemon.call(Domains.saved_taps, *key)
        async with self._ports.providing(taps):
            for tries_left in reversed(range(TRIES_WITH_VOLUMES)):
                volumes = await self._require_volumes(key, guest) if is_starting else ()
                ready = await self._ports.require(guest) if is_starting else guest
                change = key[0], ready, files, before_running, volumes
                call = self._begin(key, turns, Domains.set_power, *change)
                call.add_done_callback(lambda _: self._hotplug.forget(guest.server_id))
                try:
                    return await self._finish(call, lambda waited_s: waited_s >= within_s)
                except GuestFailure:
                    may_repeat = volumes and tries_left and call.done()
                    if not may_repeat or await self._daemon.call(Domains.has_qemu, *key):
                        raise

    async def shut_down(self, key: Key, is_wanted: Callable[[], bool]) -> None:
        """The button is pressed again and again, as a guest that is still booting ignores it.

        The guest's time runs from its first press, and begins again if the daemon has been away.
        """
        daemon, now = self._daemon, self._clock.monotonic
        outages, deadline = None, math.inf

        def is_late(waited_s: float) -> bool:
            gives_way = self._waiting_to_press > 0 and waited_s >= GIVE_WAY_AFTER_S
            is_over = now() >= deadline and outages == daemon.outages
            return gives_way or is_over or waited_s >= self._shutdown_s

        while self._shutdown_s and is_wanted() and key not in self._calls:
            if not await daemon.call(Domains.is_running, *key) or is_late(0):
                return
            self._waiting_to_press += 1
            has_turn = await _take(self._presses, PRESS_EVERY_S)
            self._waiting_to_press -= 1
            if has_turn:
                if outages != daemon.outages:
                    outages, deadline = daemon.outages, now() + self._shutdown_s
                call = self._begin(key, self._presses, Domains.press_power_button, *key)
                with suppress(Stuck):
                    await self._finish(call, is_late)
                    await asyncio.sleep(PRESS_EVERY_S)

    async def cut(self, key: Key) -> None:
        """Again and again while a call is under way, as that may yet start the guest."""
        while call := self._calls.get(key):
            await self._daemon.call(Domains.cut_power, *key)
            await asyncio.wait([call], timeout=PRESS_EVERY_S)
        await self._daemon.call(Domains.cut_power, *key)

    def _begin(
        self, key: Key, turns: asyncio.Semaphore | None, work: Callable[..., None], *arguments: Any
    ) -> asyncio.Future[None]:
        """The call keeps its turn until it has really ended."""

        def end(call: asyncio.Future[None]) -> None:
            del self._calls[key]
            if turns is not None:
                turns.release()
            if not call.cancelled():
                call.exception()  # Or asyncio would log one that came too late to be read.

        self._calls[key] = asyncio.ensure_future(self._daemon.call(work, *arguments))
        self._calls[key].add_done_callback(end)
        return self._calls[key]

    async def _finish(self, call: asyncio.Future[None], is_late: Callable[[float], bool]) -> None:
        if not await ends_in_time(self._daemon, call, is_late, self._clock.monotonic):
            raise Stuck
        call.result()


async def _take(turns: asyncio.Semaphore, within_s: float) -> bool:
    with suppress(TimeoutError):
        async with asyncio.timeout(within_s):
            return await turns.acquire()
    return False
