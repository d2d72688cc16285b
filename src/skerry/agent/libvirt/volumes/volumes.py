"""A machine's volumes, and what they need of its guests, its images and its site's other hosts."""

import asyncio
import hashlib
import logging
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from pathlib import Path
from typing import Any

import msgspec

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt.daemon import Daemon, in_thread
from skerry.agent.libvirt.domains import VolumeDisk
from skerry.agent.libvirt.files import checked_size
from skerry.agent.libvirt.images import ImageCache
from skerry.agent.libvirt.live import qemu
from skerry.agent.libvirt.live.sending import RunAlone
from skerry.agent.libvirt.neighbours import SITE_TIMEOUT_S, line_to
from skerry.agent.libvirt.power import Key
from skerry.agent.libvirt.qemu_img import convert
from skerry.agent.libvirt.volumes import disks
from skerry.agent.libvirt.volumes.copy import CLOSE, CLOSE_WITHIN_S, OPEN, Opening, Ticket, listen
from skerry.agent.libvirt.volumes.front import NOBODY, listen_for_guest
from skerry.agent.libvirt.volumes.volume import STATE, State, Volume
from skerry.compute.agents.protocol import VOLUME_IMAGE, Neighbour
from skerry.compute.agents.sessions import is_agent_of, speaks_for
from skerry.models.hosts import Guest
from skerry.models.operations import DEPART, RECEIVE, TAKE_OVER
from skerry.models.servers import Shape
from skerry.models.volumes import ROOT_DEVICE, VolumeOrder, VolumeReport
from skerry.net.addresses import split_address
from skerry.net.rpc import Method, Rpc
from skerry.net.topology import Identity
from skerry.runtime import Runtime
from skerry.runtime.errors import Conflict, Forbidden, SkerryError, Unavailable

# A copy whose agent does not open it in this time is left out.
OPEN_WITHIN_S = 5.0
# A guest that is to start waits so long for its volumes, once they have their data.
SERVED_WITHIN_S = 60.0
ANSWER_WITHIN_S, RETRY_S, LOOK_EVERY_S = 15.0, 0.2, 0.002
_MOVES = RECEIVE, DEPART, TAKE_OVER

log = logging.getLogger(__name__)


class Volumes:
    def __init__(
        self,
        runtime: Runtime,
        directory: Path,
        daemon: Daemon,
        cache: ImageCache,
        guests: dict[Key, Guest],
        run_alone: RunAlone,
    ) -> None:
        self._directory, self._daemon, self._cache = directory, daemon, cache
        self._guests, self._run_alone = guests, run_alone
        self._runtime, self._now = runtime, runtime.clock.monotonic
        self._volumes: dict[Key, Volume] = {}
        self.report: Callable[[VolumeReport], None] = lambda _: None

    def join(self, rpc: Rpc, address: str, ports: tuple[int, int]) -> None:
        """`address` is where the site's other hosts reach its agent."""
        self._rpc, self.address, self._ports = rpc, address, ports
        rpc.serve(OPEN, self._open, is_agent_of(rpc.site))
        rpc.serve(CLOSE, self._close, is_agent_of(rpc.site))
        for path in sorted(self._directory.glob(f"volumes/*/*/{STATE}")):
            try:
                self._keep(msgspec.json.decode(path.read_bytes(), type=State))
            except (OSError, msgspec.DecodeError) as error:
                log.warning("cannot read %s: %s", path, error)

    def follow(self, orders: list[VolumeOrder], report: Callable[[VolumeReport], None]) -> None:
        self.report = report
        for order in orders:
            try:
                known = self._volumes.get((order.host, order.volume_id))
                (known or self._keep(State(order))).follow(order)
            except OSError as error:
                log.warning("cannot keep volume %s: %s", order.volume_id, error)
                report(VolumeReport(order.host, order.volume_id, order.generation, (order.host,)))

    def _keep(self, state: State) -> Volume:
        key, runtime = (state.order.host, state.order.volume_id), self._runtime
        directory = self._directory.joinpath("volumes", *key)
        # A socket's path may have only 107 bytes.
        name = hashlib.sha256("/".join(key).encode()).hexdigest()[:12]
        socket = self._directory.absolute() / "nbd" / name
        volume = self._volumes[key] = Volume(runtime, self, directory, socket, state)

        async def run() -> None:
            await volume.run()
            del self._volumes[key]

        runtime.keep("keep a volume", run)
        return volume

    def room(self) -> dict[Key, Shape]:
        orders = ((key, volume.order) for key, volume in self._volumes.items())
        return {
            key: Shape(disk_gb=order.size_gb)
            for key, order in orders
            if key[0] in (*order.current, order.joining) and not order.erases
        }

    # For guests.

    def _of(self, key: Key) -> list[Volume]:
        found = (v for v in self._volumes.values() if v.is_ordered and v.order.server_id == key[1])
        here = (v for v in found if key[0] == v.order.host in (v.order.front, v.order.standby))
        return sorted(here, key=lambda volume: volume.order.device)

    def awaited(self, key: Key) -> list[Volume]:
        return [each for each in self._of(key) if not each.serves(key[1])]

    async def require(self, key: Key, guest: Guest) -> tuple[VolumeDisk, ...]:
        """Returns once the guest may start with those."""
        deadline = (now := self._now)() + SERVED_WITHIN_S
        while waiting := self.awaited(key):
            first = waiting[0]
            if first.is_filling:
                deadline = now() + SERVED_WITHIN_S
            if (first.order.is_new and first.error) or now() > deadline:
                cause = first.error or "None of its current copies answers."
                raise GuestFailure(f"Cannot use volume {first.order.volume_id}. {cause}", True)
            await asyncio.sleep(10 * LOOK_EVERY_S)
        found = tuple(each.disk_for(key[1]) for each in self._of(key))
        if not (guest.image_id or any(disk.device == ROOT_DEVICE for disk in found)):
            raise GuestFailure("The guest has no volume to boot from.", is_guests_fault=True)
        return found

    @asynccontextmanager
    async def standing_in(self, key: Key) -> AsyncIterator[tuple[VolumeDisk, ...]]:
        """Disks with no data, for a QEMU that awaits a guest. They end before that may run."""
        async with AsyncExitStack() as held:
            found = [(each, each.disk_for(key[1])) for each in self._of(key)]
            try:
                for volume, disk in found:
                    held.push_async_callback((daemon := volume.blank).kill)
                    with listen_for_guest(disk.socket, key[1]) as listener:
                        await daemon.start(listener, {})
                    blank = {"driver": "null-co", "size": disk.size, "read_zeroes": True}
                    await daemon.ask("blockdev-add", node_name="blank", **blank)
                    await daemon.export("blank", key[1], writable=True)
            except OSError as error:
                raise GuestFailure(f"Cannot prepare for the guest's volumes: {error}") from None
            yield tuple(disk for _, disk in found)

    async def plug(self, host: str, disk: VolumeDisk, is_wanted: bool) -> None:
        """As a job of the guest's, so that it cannot be starting or leaving meanwhile."""
        key, successes, pause_s = (host, disk.server_id), 0, 0.03

        async def attempt() -> None:
            nonlocal successes
            guest, call = self._guests.get(key), self._daemon.call
            runs = guest is not None and guest.power == "running"
            is_moving = guest is not None and guest.operation in _MOVES and not runs
            with suppress(TimeoutError):
                async with asyncio.timeout(ANSWER_WITHIN_S):
                    successes += await call(disks.plug, key, disk, is_wanted, is_moving)
                    if runs:
                        await call(qemu.release, key)

        # A request that failed as the connection came back may pause the guest after the first.
        while successes < 3:
            await self._run_alone(key, attempt)
            await asyncio.sleep(pause_s)
            pause_s = min(2 * pause_s, 1.0)

    async def fill(self, order: VolumeOrder, socket: Path) -> None:
        rpc, asked = self._rpc, (order.host, order.volume_id)
        while True:
            with suppress(SkerryError):
                source = await rpc.call_group(rpc.site, VOLUME_IMAGE, asked, SITE_TIMEOUT_S)
                break
            await asyncio.sleep(RETRY_S)
        if source is None:
            raise GuestFailure(f"Image {order.image_id} is deleted, or has no data.")
        async with self._cache.holding(source) as image:
            if await in_thread(checked_size, image, source.disk_format) > order.size_gb << 30:
                raise GuestFailure(f"The image is larger than the volume's {order.size_gb} GB.")
            target = f"nbd+unix:///{NOBODY}?socket={socket}"
            await convert("-n", "-f", source.disk_format, "-O", "raw", image, target)

    # Between hosts.

    async def ask(self, volume: Volume, host: str, method: Method[Any, Any], sent: Any) -> Any:
        """An agent that is restarting is waited for, unless the turn has ended."""
        order, now = volume.order, self._now
        deadline = now() + (OPEN_WITHIN_S if method is OPEN else CLOSE_WITHIN_S)
        while True:
            other = Neighbour(host, volume.addresses.get(host, ":0"))
            try:
                async with asyncio.timeout(deadline - now()), line_to(self._rpc, other) as line:
                    return await line.call(method, sent, OPEN_WITHIN_S)
            except TimeoutError:
                raise Unavailable(f"{host} does not answer.") from None
            except Unavailable:
                if method is CLOSE or volume.order.turn != order.turn or now() > deadline:
                    raise
            await asyncio.sleep(RETRY_S)

    async def _open(self, peer: Identity, asked: Opening) -> Ticket:
        key, deadline = (asked.host, asked.volume_id), self._now() + OPEN_WITHIN_S
        while (volume := self._volumes.get(key)) is None or volume.stored_turn < asked.turn:
            if self._now() > deadline:
                raise Unavailable(f"{asked.host} has not heard of that turn.")
            await asyncio.sleep(LOOK_EVERY_S)
        async with volume.copy.lock:
            order = volume.order
            is_named = asked.host in (*order.current, order.joining) and not order.erases
            is_front = speaks_for(peer, frozenset([order.front]))
            if not (order.turn == asked.turn and is_named and is_front):
                raise Forbidden(f"That is not the turn of {peer.name}.")
            if asked.may_be_blank and not (order.is_new or order.joining == asked.host):
                raise Conflict(f"The copy on {asked.host} is in use.")
            try:
                with listen(split_address(self.address)[0], self._ports) as listener:
                    secret = self._runtime.secret_bytes(32).hex()
                    return await volume.copy.open(asked, order.size_gb << 30, listener, secret)
            except (GuestFailure, OSError) as error:
                raise Conflict(f"{asked.host} cannot serve its copy: {error}") from None

    async def _close(self, _: Identity, asked: tuple[str, str, str]) -> None:
        if volume := self._volumes.get(asked[:2]):
            await volume.copy.close(asked[2])
