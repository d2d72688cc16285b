"""Calls to libvirt's daemon, which may die or hang, as may the QEMU behind any call.

Each call has a thread and a connection to itself, since the daemon serves only five at once on one
connection. A call whose connection is lost has not failed. It is repeated when the daemon is back,
so every call must be safe to repeat.
"""

import asyncio
import logging
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, TypeVar

import libvirt

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt.domains import Domains
from skerry.agent.libvirt.settings import LibvirtSettings
from skerry.models.layouts import Layout

T = TypeVar("T")

RETRY_S = 1.0
# A daemon that takes longer than this over a trivial call counts as dead.
ANSWER_WITHIN_S = 10.0
MAX_IDLE_CONNECTIONS = 4

log = logging.getLogger(__name__)


class _Disconnected(Exception):
    """The call may have taken effect, wholly or in part."""


async def in_thread(work: Callable[..., T], *arguments: Any) -> T:
    """No pool, which a few guests that are stuck would use up."""
    outcome: Future[T] = Future()
    outcome.set_running_or_notify_cancel()

    def run() -> None:
        try:
            outcome.set_result(work(*arguments))
        except (libvirt.libvirtError, OSError, ValueError) as error:
            outcome.set_exception(GuestFailure(str(error)))
        except Exception as error:
            outcome.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return await asyncio.wrap_future(outcome)


class Daemon:
    def __init__(self, settings: LibvirtSettings, on_change: Callable[[], None]) -> None:
        """`on_change` is called whenever `trouble` changes."""
        self.kind, self.layout = "qemu", Layout(())
        self.trouble: str | None = None
        # How often it has been found not to answer. Such time does not count against a guest.
        self.outages = 0
        self._settings, self._on_change = settings, on_change
        self._idle: list[Domains] = []
        self._ping: asyncio.Future[bool] | None = None

    async def call(self, work: Callable[..., T], *arguments: Any) -> T:
        """`work` is a method of Domains. This waits for as long as the daemon is away."""
        while True:
            try:
                return await self._try(work, *arguments)
            except _Disconnected:
                await self.wait()

    async def answers(self) -> bool:
        if self._ping is None or self._ping.done():
            self._ping = asyncio.ensure_future(self._is_reached())
        ping = self._ping
        await asyncio.wait([ping], timeout=ANSWER_WITHIN_S)
        trouble = None if ping.done() and ping.result() else "Its libvirt daemon does not answer"
        self.outages += trouble is not None
        if trouble != self.trouble:
            log.warning("libvirt %s", "does not answer" if trouble else "answers again")
            self.trouble = trouble
            self._on_change()
        return trouble is None

    async def wait(self) -> None:
        while not await self.answers():
            await asyncio.sleep(RETRY_S)

    async def _is_reached(self) -> bool:
        """An idle connection may be to a daemon that has since restarted, so it tries twice."""
        for _ in range(2):
            try:
                await self._try(Domains.ping)
                return True
            except (_Disconnected, GuestFailure) as error:
                log.debug("libvirt does not answer: %s", error)
        return False

    async def _try(self, work: Callable[..., T], *arguments: Any) -> T:
        domains = self._idle.pop() if self._idle else Domains(self._settings)
        domains.kind, domains.layout = self.kind, self.layout

        def run() -> T:
            try:
                domains.ping()
            except (libvirt.libvirtError, OSError) as error:
                raise _Disconnected(error) from None
            try:
                return work(domains, *arguments)
            except libvirt.libvirtError as error:
                if not domains.is_connected():
                    raise _Disconnected(error) from None
                raise

        try:
            result = await in_thread(run)
        except _Disconnected:
            self._idle.clear()
            raise
        if len(self._idle) < MAX_IDLE_CONNECTIONS:
            self._idle.append(domains)
        return result


async def ends_in_time(
    daemon: Daemon,
    call: asyncio.Future[T],
    is_late: Callable[[float], bool],
    now: Callable[[], float],
) -> bool:
    """`is_late` is given how long the call has taken since the daemon was last away."""
    outages, began_at = daemon.outages, now()
    while not (await asyncio.wait([call], timeout=RETRY_S))[0]:
        await daemon.wait()
        if outages != daemon.outages:
            outages, began_at = daemon.outages, now()
        if is_late(now() - began_at) and not call.done():
            return False
    return True
