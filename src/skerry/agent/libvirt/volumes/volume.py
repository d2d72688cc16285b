"""Makes one host's part in one volume match its latest order, step after step.

An order is stored before it is acted on. After a restart it only says whom the copy may serve,
until the site has given one again, since the disk may be an old one.
"""

import asyncio
import logging
import shutil
from collections.abc import Callable, Coroutine
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, Protocol

import msgspec
from msgspec.structs import replace

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt.domains import VolumeDisk
from skerry.agent.libvirt.volumes.copy import Copy
from skerry.agent.libvirt.volumes.front import Broken, Front, Plan
from skerry.agent.libvirt.volumes.storage_daemon import StorageDaemon
from skerry.compute.agents.protocol import MAX_ERROR_LENGTH
from skerry.models.volumes import VolumeOrder, VolumeReport
from skerry.net.rpc import Method
from skerry.runtime import Runtime
from skerry.runtime.disk import DirectoryDisk

STATE = "volume.json"
LOOK_EVERY_S, STAMP_EVERY_S = 0.2, 1.0
# After a fault, a front waits so long for its site's answer before it tries the same turn again.
RETRY_S = 2.0

log = logging.getLogger(__name__)


class State(msgspec.Struct, frozen=True):
    order: VolumeOrder
    # The latest turn in which, as the front, it has brought every copy up to date.
    whole_turn: int = -1
    # The server that may have its disk here.
    holder: str | None = None


class Machine(Protocol):
    address: str

    def report(self, report: VolumeReport) -> None: ...

    async def ask(
        self, volume: "Volume", host: str, method: Method[Any, Any], sent: Any
    ) -> Any: ...

    async def fill(self, order: VolumeOrder, socket: Path) -> None: ...

    async def plug(self, host: str, disk: VolumeDisk, is_wanted: bool) -> None: ...


class Volume:
    def __init__(
        self, runtime: Runtime, machine: Machine, directory: Path, socket: Path, state: State
    ) -> None:
        self._runtime, self._machine, self.directory = runtime, machine, directory
        self._now, self._disk = runtime.clock.monotonic, DirectoryDisk(directory)
        self.copy = Copy(directory, self._disk)
        # It stands in for the front while a guest arrives.
        self.blank = StorageDaemon(directory / "blank")
        self.front = Front(directory, socket, lambda *call: machine.ask(self, *call))
        # What is stored, and the latest order of no lower turn.
        self.state, self.order = state, state.order
        self.has_news, self.is_ordered = asyncio.Event(), False
        self._is_stored, self._reported = (directory / STATE).exists(), VolumeReport("", "", 0)
        self._tasks: dict[str, tuple[object, asyncio.Task[str | None]]] = {}
        self._plugged: VolumeDisk | None = None
        self._stamp_at = 0.0
        # In this turn: what last broke, and whether that was the copy that was joining.
        self._fault: Broken | None = None
        self._has_lost_joiner = False

    def follow(self, order: VolumeOrder) -> None:
        if order.turn < self.order.turn:
            late = VolumeReport(order.host, order.volume_id, order.generation)
            return self._machine.report(replace(late, later_turn=self.order.turn))
        # No order, however a site came by it, may blank a volume that has had its data.
        self.order = replace(order, is_new=order.is_new and self.order.is_new)
        self._reported, self.is_ordered = VolumeReport("", "", 0), True
        self.has_news.set()

    @property
    def stored_turn(self) -> int:
        return self.state.order.turn if self._is_stored else -1

    @property
    def addresses(self) -> dict[str, str]:
        own = {self.order.host: self._machine.address}
        return self.state.order.addresses | self.order.addresses | own

    @property
    def error(self) -> str | None:
        return self._reported.error

    @property
    def is_filling(self) -> bool:
        return "fill" in self._tasks

    def disk_for(self, server_id: str) -> VolumeDisk:
        order = self.order
        size = order.size_gb << 30
        return VolumeDisk(order.volume_id, server_id, order.device, self.front.socket, size)

    def serves(self, server_id: str) -> bool:
        plan = self.front.session.plan if self.front.session else None
        return plan is not None and (plan.server_id, plan.turn) == (server_id, self.order.turn)

    async def run(self) -> None:
        """It returns once the volume is erased."""
        await self.blank.kill()
        while not self.is_ordered:
            await self.has_news.wait()
        while True:
            self.has_news.clear()
            order, pause_s = self.order, LOOK_EVERY_S
            done = VolumeReport(order.host, order.volume_id, order.generation)
            try:
                await self._adopt(order)
                if order.erases and order.host not in (order.front, order.standby):
                    await self.blank.kill()
                    if order is self.order:
                        shutil.rmtree(self.directory)
                        self.front.socket.unlink(missing_ok=True)
                        return self._report(done)
                elif await self._serve(order) or self._has_lost_joiner:
                    has_joined = order.joining is not None and self._is_whole(order)
                    self._report(replace(done, failed=self._failed(order), has_joined=has_joined))
            except Broken as broken:
                is_repeated = self._fault is not None
                await self._note_fault(order, broken)
                failed, is_torn = self._failed(order), broken.is_torn
                if failed or is_torn:
                    self._report(replace(done, failed=failed, is_torn=is_torn))
                if is_repeated or ((failed or is_torn) and not self._has_lost_joiner):
                    pause_s = RETRY_S
            except (GuestFailure, OSError) as error:
                log.warning("volume %s: %s", order.volume_id, error)
                self._report(replace(done, error=str(error)[:MAX_ERROR_LENGTH]))
                pause_s = RETRY_S
            with suppress(TimeoutError):
                await asyncio.wait_for(self.has_news.wait(), pause_s)

    async def _adopt(self, order: VolumeOrder) -> None:
        if order.turn != self.state.order.turn:
            self._fault, self._has_lost_joiner = None, False
            # A copy that is alone has no other to differ from, and the other may be what hangs.
            if is_shared := len(order.current) > 1:
                with suppress(Broken):
                    await self._close()
            await self.front.kill()
            await self.copy.shut(awaits_close=is_shared)
        if order.erases and self.copy.file.exists():
            await self.copy.erase()
        if order.front != order.host:
            await self.front.kill()
            await self._end("fill")
            await self._end("plug")
        await self._store(order=order)

    async def _serve(self, order: VolumeOrder) -> bool:
        """Whether all that a report tells of is done."""
        if order.front != order.host:
            await self._store(holder=None)
            return True
        wanted = None if order.is_new else order.server_id
        if self.state.holder is None:
            await self._store(holder=wanted)
        holder = self.state.holder
        if holder and holder != wanted and self._has_plugged(holder, is_wanted=False):
            await self._store(holder=(holder := wanted))
        await self._keep_session(order)
        if not self._is_whole(order):
            await self._make_whole(order)
        has_data = self._is_whole(order) or not order.is_new
        return has_data and holder == wanted and (not holder or self._has_plugged(holder, True))

    def _is_whole(self, order: VolumeOrder) -> bool:
        return self.state.whole_turn == order.turn

    def _plan(self, order: VolumeOrder) -> Plan | None:
        joining = (order.joining,) if order.joining else ()
        copies, blank = order.current + joining, tuple[str, ...]()
        if not self._is_whole(order):
            copies = order.current
            blank = order.current * order.is_new + joining * (not self._has_lost_joiner)
        elif self.state.holder is None:
            return None
        nearest = tuple(sorted(copies, key=lambda host: (host != order.host, host)))
        return Plan(order.volume_id, order.turn, nearest, blank, self.state.holder)

    async def _keep_session(self, order: VolumeOrder) -> None:
        front, plan = self.front, self._plan(order)
        if front.session and front.session.plan == plan:
            stamps = self._now() >= self._stamp_at
            self._stamp_at = self._now() + STAMP_EVERY_S if stamps else self._stamp_at
            return await front.check(front.session, stamps)
        await self._end("fill")
        await self._close()
        if plan:
            await front.open(plan, self.addresses, order.fenced)
        self._fault = None

    async def _close(self) -> None:
        try:
            await self.front.close()
        except (GuestFailure, OSError) as error:
            raise Broken(error) from None

    async def _make_whole(self, order: VolumeOrder) -> None:
        front = self.front
        fill = partial(self._machine.fill, order, front.socket)
        if order.is_new and order.image_id and not self._has_done("fill", None, fill):
            return
        if order.joining:
            if self._has_lost_joiner or not front.has_rebuilt:
                return
            await self._close()
        await self._store(whole_turn=order.turn)
        await self._keep_session(order)

    def _has_plugged(self, server_id: str, is_wanted: bool) -> bool:
        """It is done again for each session, which no report waits for."""
        disk, host = self.disk_for(server_id), self.order.host
        why = disk, is_wanted, self.front.session
        if self._has_done("plug", why, lambda: self._machine.plug(host, disk, is_wanted)):
            self._plugged = disk if is_wanted else None
            return True
        return is_wanted and self._plugged == disk

    def _has_done(
        self, name: str, why: object, work: Callable[[], Coroutine[Any, Any, None]]
    ) -> bool:
        """It runs beside the steps, once for each `why`. One that has failed is begun again."""

        async def run() -> str | None:
            try:
                await work()
            except GuestFailure as failure:
                return str(failure)
            finally:
                self.has_news.set()
            return None

        known = self._tasks.get(name)
        if known is None or known[0] != why:
            if known:
                known[1].cancel()
            known = self._tasks[name] = why, self._runtime.spawn(run(), f"{name} a volume")
        if known[1].done() and (cause := known[1].result()):
            del self._tasks[name]
            raise GuestFailure(cause)
        return known[1].done()

    async def _end(self, name: str) -> None:
        if known := self._tasks.pop(name, None):
            known[1].cancel()
            await asyncio.wait([known[1]])

    async def _note_fault(self, order: VolumeOrder, broken: Broken) -> None:
        log.warning("volume %s: %s %s", order.volume_id, broken, " ".join(broken.failed))
        await self.front.kill()
        await self._end("fill")
        self._fault = broken
        self._has_lost_joiner |= order.joining in broken.failed and not self._is_whole(order)

    def _failed(self, order: VolumeOrder) -> tuple[str, ...]:
        failed = set(self._fault.failed if self._fault else ())
        if self._has_lost_joiner and order.joining:
            failed.add(order.joining)
        if order.host in order.current and not (order.is_new or self.copy.file.exists()):
            failed.add(order.host)
        return tuple(sorted(failed))

    def _report(self, report: VolumeReport) -> None:
        if report != self._reported:
            self._reported = report
            self._machine.report(report)

    async def _store(self, **changes: Any) -> None:
        if (state := replace(self.state, **changes)) != self.state or not self._is_stored:
            await self._disk.replace(STATE, [msgspec.json.encode(state)])
            self.state, self._is_stored = state, True
