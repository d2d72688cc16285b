"""The source of a live migration. Whatever goes wrong before its site's word, the guest runs on."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import AsyncExitStack, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt.daemon import Daemon, in_thread
from skerry.agent.libvirt.files import GuestFiles
from skerry.agent.libvirt.live import lanes, protocol, qemu
from skerry.agent.libvirt.live.protocol import HOLD_S, SILENCE_S, Lane, Offer
from skerry.agent.libvirt.neighbours import Neighbours
from skerry.agent.libvirt.power import LEAST_MB_PER_S, Key
from skerry.agent.libvirt.records import Records
from skerry.compute.agents.sessions import is_agent_of, speaks_for
from skerry.net.rpc import Rpc
from skerry.net.topology import Identity
from skerry.runtime.errors import Conflict, Forbidden

# A guest that has been sent stays paused for so long, to hear that it has departed.
AWAITS_WORD_S = 10.0
LOOK_EVERY_S = 0.02

# Runs it as the guest's one job, once any other has ended.
RunAlone = Callable[[Key, Callable[[], Coroutine[Any, Any, None]]], Awaitable[None]]

log = logging.getLogger(__name__)


@dataclass
class _Transfer:
    key: Key
    taker: str
    heard_at: float
    ends: list[lanes.End] = field(default_factory=list)
    is_open: asyncio.Event = field(default_factory=asyncio.Event)
    # Empty once the guest is sent, or else the cause of the failure.
    outcome: asyncio.Future[str] = field(default_factory=asyncio.Future)

    def end(self, cause: str) -> None:
        if not self.outcome.done():
            self.outcome.set_result(cause)


class Sending:
    def __init__(
        self,
        rpc: Rpc,
        daemon: Daemon,
        neighbours: Neighbours,
        records: Records,
        files: Callable[[Key], GuestFiles],
        run_alone: RunAlone,
    ) -> None:
        self._runtime, self._now, self._daemon = rpc.runtime, rpc.runtime.clock.monotonic, daemon
        self._neighbours, self._guests, self._files = neighbours, records.guests, files
        self._run_alone = run_alone
        self._transfers: dict[int, _Transfer] = {}
        self._paused_until: dict[Key, float] = {}
        is_neighbour = is_agent_of(rpc.site)
        rpc.serve(protocol.OFFER, self._offer, is_neighbour)
        rpc.serve(protocol.BEGIN, self._begin, is_neighbour)
        rpc.serve(protocol.PULL, self._pull, is_neighbour)
        rpc.serve(protocol.PUSH, self._push, is_neighbour)
        rpc.serve(protocol.IS_SENT, self._is_sent, is_neighbour)

    def awaits_word(self, key: Key) -> bool:
        return self._now() < self._paused_until.get(key, 0)

    def call_off(self, key: Key) -> None:
        for transfer in self._transfers.values():
            if transfer.key == key:
                transfer.end("The migration was called off.")

    async def _require_leaving(self, peer: Identity, key: Key) -> None:
        plan = await self._neighbours.blueprint(key) if key in self._guests else None
        if not (plan and plan.goes_to and speaks_for(peer, frozenset([plan.goes_to]))):
            raise Forbidden(f"That guest is not moving to {peer.name}.")
        self._require_running(key, plan.left_with)

    def _require_running(self, key: Key, generation: int) -> None:
        guest = self._guests.get(key)
        if guest is None or guest.power != "running" or guest.generation > generation:
            raise Conflict("The guest does not run.")

    async def _offer(self, peer: Identity, key: Key) -> Offer:
        await self._require_leaving(peer, key)
        self._neighbours.note_leaving(key)
        try:
            hardware = await self._daemon.call(qemu.hardware_of, key)
            return Offer(hardware, *await in_thread(self._files(key).outline))
        except GuestFailure as failure:
            raise Conflict(str(failure)) from None

    async def _begin(self, peer: Identity, key: Key) -> int:
        await self._require_leaving(peer, key)
        self.call_off(key)
        ticket, generation = (
            int.from_bytes(self._runtime.secret_bytes(7)),
            self._guests[key].generation,
        )
        transfer = self._transfers[ticket] = _Transfer(key, peer.name, self._now())

        async def run() -> None:
            await self._run_alone(key, partial(self._send, transfer, generation))
            await asyncio.sleep(SILENCE_S)
            del self._transfers[ticket]

        self._runtime.spawn(run(), "send a guest")
        return ticket

    async def _send(self, transfer: _Transfer, generation: int) -> None:
        key = transfer.key
        if transfer.outcome.done() or self._guests.get(key) is None:
            return transfer.end("The guest has gone.")
        try:
            self._require_running(key, generation)
        except Conflict as refusal:
            return transfer.end(refusal.message)
        self._paused_until = {
            k: at for k, at in self._paused_until.items() if k != key and at > self._now()
        }
        held = AsyncExitStack()
        steps = self._runtime.spawn(self._carry_out(transfer, held), "send a guest's memory")
        while not (await asyncio.wait([transfer.outcome], timeout=HOLD_S))[0]:
            if self._now() > transfer.heard_at + SILENCE_S:
                transfer.end("The other host has fallen silent.")
        steps.cancel()
        if cause := transfer.outcome.result():
            log.warning("%s stays on %s: %s", key[1], key[0], cause)
            await held.aclose()
            with suppress(GuestFailure, TimeoutError):  # The next look at the guest tries again.
                await asyncio.wait_for(self._daemon.call(qemu.call_back, key), 2 * SILENCE_S)
        else:
            self._paused_until[key] = self._now() + AWAITS_WORD_S
            # The last of its memory may still wait to be pulled.
            asyncio.get_running_loop().call_later(
                SILENCE_S, lambda: self._runtime.spawn(held.aclose(), "close a guest's lanes")
            )

    async def _carry_out(self, transfer: _Transfer, held: AsyncExitStack) -> None:
        key, call = transfer.key, self._daemon.call
        shape, files = self._guests[key].shape, self._files(key)
        count = 1 + bool(self._guests[key].image_id) + len(files.more_disks())
        memory, *disks = pairs = [await lanes.pair(held) for _ in range(count)]
        transfer.ends = [end for end, _ in pairs]
        transfer.is_open.set()
        # Its memory may have to cross several times.
        within_s = 6 * SILENCE_S + (4 * shape.ram_mb + (shape.disk_gb << 10)) / LEAST_MB_PER_S
        try:
            async with asyncio.timeout(within_s) as limit:
                await in_thread(files.sending.touch)
                await call(qemu.call_back, key)
                await call(qemu.mirror_disks, key, [theirs for _, theirs in disks])
                await lanes.until(partial(call, qemu.are_mirrored, key), 5 * LOOK_EVERY_S)
                await call(qemu.send_memory, key, memory[1])
                for _, theirs in pairs:
                    theirs.close()
                await lanes.until(partial(call, qemu.has_stopped, key), LOOK_EVERY_S)
                limit.reschedule(asyncio.get_running_loop().time() + SILENCE_S)
                await call(qemu.send_the_rest, key)
                await lanes.until(partial(call, qemu.is_sent, key), qemu.LOOK_EVERY_S)
            transfer.end("")
        except TimeoutError:
            transfer.end("The guest changes its memory or disk faster than they can be sent.")
        except GuestFailure as failure:
            transfer.end(str(failure))

    def _heard(self, peer: Identity, ticket: int) -> _Transfer:
        if (transfer := self._transfers.get(ticket)) is None or transfer.taker != peer.name:
            raise Conflict("The guest's host has restarted, or has ended the transfer.")
        if transfer.outcome.done() and (cause := transfer.outcome.result()):
            raise Conflict(cause)
        transfer.heard_at = self._now()
        return transfer

    async def _end_of(self, peer: Identity, lane: Lane) -> lanes.End:
        await (transfer := self._heard(peer, lane.ticket)).is_open.wait()
        if lane.number >= len(transfer.ends):
            raise Conflict("The guest has no such disk.")
        return transfer.ends[lane.number]

    async def _pull(self, peer: Identity, lane: Lane) -> bytes | None:
        with suppress(TimeoutError):
            async with asyncio.timeout(HOLD_S):
                return await (await self._end_of(peer, lane)).read() or None
        return b""

    async def _push(self, peer: Identity, pushed: tuple[Lane, bytes]) -> None:
        async with asyncio.timeout(SILENCE_S):
            await (await self._end_of(peer, pushed[0])).write(pushed[1])

    async def _is_sent(self, peer: Identity, ticket: int) -> bool:
        await asyncio.wait([self._heard(peer, ticket).outcome], timeout=HOLD_S)
        return self._heard(peer, ticket).outcome.done()
