"""The target of a live migration. It fetches the guest, and leaves it paused."""

import asyncio
import socket
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import AsyncExitStack, asynccontextmanager
from functools import partial

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt.daemon import Daemon
from skerry.agent.libvirt.domains import VolumeDisk
from skerry.agent.libvirt.files import GuestFiles
from skerry.agent.libvirt.live import lanes, protocol, qemu
from skerry.agent.libvirt.live.protocol import HOLD_S, SILENCE_S, Lane, Offer
from skerry.agent.libvirt.neighbours import line_to
from skerry.agent.libvirt.power import Key
from skerry.compute.agents.protocol import Neighbour
from skerry.models.hosts import Guest
from skerry.net.direct import Line
from skerry.net.rpc import Rpc
from skerry.runtime.errors import SkerryError
from skerry.runtime.socket_paths import short_path


class Receiving:
    def __init__(self, daemon: Daemon, rpc: Rpc, sender: Neighbour, key: Key) -> None:
        self._daemon, self._rpc, self._sender, self._key = daemon, rpc, sender, key
        self._there = sender.host, key[1]

    async def offer(self) -> Offer:
        async with self._line() as line:
            offer = await line.call(protocol.OFFER, self._there, SILENCE_S)
        await self._daemon.call(qemu.check_cpu, offer.hardware)
        return offer

    async def fetch(
        self,
        guest: Guest,
        files: GuestFiles,
        volumes: Sequence[VolumeDisk],
        offer: Offer,
        require_wanted: Callable[[], None],
    ) -> None:
        """Into those files, which are blank."""
        call = self._daemon.call
        async with AsyncExitStack() as held:
            ends = await self._start_qemu(held, guest, files, volumes, offer)
            line = await held.enter_async_context(self._line())
            ticket = await line.call(protocol.BEGIN, self._there, SILENCE_S)
            relays = [
                asyncio.ensure_future(relay(line, Lane(ticket, number), end))
                for number, end in enumerate(ends)
                for relay in (_pull, _push)
            ]
            for relay in relays:
                held.callback(relay.cancel)
            while not await line.call(protocol.IS_SENT, ticket, SILENCE_S):
                require_wanted()
                if failures := list(filter(None, (r.result() for r in relays if r.done()))):
                    raise failures[0]
                await self._in_time(call(qemu.require_loading, self._key))
            has_arrived = partial(call, qemu.has_arrived, self._key)
            await self._in_time(lanes.until(has_arrived, qemu.LOOK_EVERY_S))

    async def _in_time(self, asking: Awaitable[None]) -> None:
        try:
            await asyncio.wait_for(asking, SILENCE_S)
        except TimeoutError:
            raise GuestFailure("The QEMU that was to take the guest does not answer.") from None

    async def _start_qemu(
        self,
        held: AsyncExitStack,
        guest: Guest,
        files: GuestFiles,
        volumes: Sequence[VolumeDisk],
        offer: Offer,
    ) -> list[lanes.End]:
        memory, theirs = await lanes.pair(held)
        ends, path = [memory], files.directory / "disks.sock"
        try:
            with theirs, socket.socket(socket.AF_UNIX) as listener, short_path(path) as short:
                listener.bind(short)
                listener.listen()
                starting = self._key[0], guest, files, volumes, offer.hardware, (theirs, listener)
                await self._daemon.call(qemu.await_guest, *starting)
                for _ in range(len(offer.disks) - (not guest.image_id)):
                    (own := held.enter_context(socket.socket(socket.AF_UNIX))).connect(short)
                    ends.append(await lanes.End.of(own, held))
            path.unlink()
        except OSError as error:
            raise GuestFailure(f"Cannot make the guest's sockets: {error}") from None
        return ends

    @asynccontextmanager
    async def _line(self) -> AsyncIterator[Line]:
        try:
            async with line_to(self._rpc, self._sender) as line:
                yield line
        except SkerryError as error:
            raise GuestFailure(f"Cannot move the guest live: {error}", True) from None


async def _pull(line: Line, lane: Lane, end: lanes.End) -> SkerryError | None:
    try:
        while (data := await line.call(protocol.PULL, lane, HOLD_S + SILENCE_S)) is not None:
            await end.write(data)
    except SkerryError as error:
        return error
    end.writer.close()
    return None


async def _push(line: Line, lane: Lane, end: lanes.End) -> SkerryError | None:
    try:
        while data := await end.read():
            await line.call(protocol.PUSH, (lane, data), SILENCE_S)
    except SkerryError as error:
        return error
    return None
