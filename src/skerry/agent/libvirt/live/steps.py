"""What each of a live migration's instructions does at a host. Each is safe to repeat."""

from collections.abc import Callable, Coroutine
from contextlib import AsyncExitStack
from functools import partial
from typing import Any

from msgspec.structs import replace

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt.daemon import Daemon, in_thread
from skerry.agent.libvirt.domains import Domains
from skerry.agent.libvirt.files import GuestFiles
from skerry.agent.libvirt.images import ImageCache
from skerry.agent.libvirt.live import qemu
from skerry.agent.libvirt.live.receiving import Receiving
from skerry.agent.libvirt.live.sending import RunAlone, Sending
from skerry.agent.libvirt.neighbours import Neighbours
from skerry.agent.libvirt.ports import Ports
from skerry.agent.libvirt.power import Key, PowerSwitch
from skerry.agent.libvirt.records import Records
from skerry.agent.libvirt.volumes.volumes import Volumes
from skerry.compute.agents.protocol import Blueprint, ImageSource
from skerry.models.hosts import Guest
from skerry.models.operations import DEPART, RECEIVE, STAY, TAKE_OVER
from skerry.net.rpc import Rpc

OPERATIONS = (RECEIVE, DEPART, TAKE_OVER, STAY)

# It is given what to call before the guest runs, which fails if the step has been called off.
Work = Callable[[Callable[[], None]], Coroutine[Any, Any, None]]


class LiveSteps:
    def __init__(
        self,
        rpc: Rpc,
        daemon: Daemon,
        neighbours: Neighbours,
        cache: ImageCache,
        ports: Ports,
        power: PowerSwitch,
        records: Records,
        files: Callable[[Key], GuestFiles],
        run_alone: RunAlone,
        volumes: Volumes,
    ) -> None:
        self._rpc, self._daemon, self._cache, self._ports = rpc, daemon, cache, ports
        self._power, self._records, self._guests = power, records, records.guests
        self._files, self._volumes = files, volumes
        self.sending = Sending(rpc, daemon, neighbours, records, files, run_alone)
        ports.arriving |= {
            key[1] for key, each in self._guests.items() if each.operation is RECEIVE
        }

    async def prepare(self, held: AsyncExitStack, key: Key, wanted: Guest, plan: Blueprint) -> Work:
        """All that changes nothing of the guest."""
        if wanted.operation is not RECEIVE:
            steps = {DEPART: self._depart, TAKE_OVER: self._take_over, STAY: self._stay}
            return partial(steps[wanted.operation], key, wanted)
        if plan.comes_from is None or key in self._guests:
            raise GuestFailure("The guest's host cannot send it.", is_guests_fault=True)
        receiving = Receiving(self._daemon, self._rpc, plan.comes_from, key)
        offer, files = await receiving.offer(), self._files(key)
        source = ImageSource("", offer.image, "", (plan.comes_from,))
        image = await held.enter_async_context(self._cache.holding(source))
        sizes = {str(name): size for name, size in offer.disks.items()}
        if 0 < wanted.shape.disk_gb << 30 < sum(sizes.values()) or files.disk.name not in sizes:
            raise GuestFailure("The guest's disks are not its flavor's.", is_guests_fault=True)

        async def receive(require_wanted: Callable[[], None]) -> None:
            self._ports.arriving.add(key[1])
            await in_thread(files.make_blank, image, offer.image_format, sizes, offer.config_drive)
            guest = await self._ports.require(wanted)
            require_wanted()
            async with self._volumes.standing_in(key) as volumes:
                await receiving.fetch(guest, files, volumes, offer, require_wanted)
            await self._note(key, wanted)

        return receive

    async def call_back(self, key: Key) -> None:
        """For a guest whose transfer has ended, and which has not departed."""
        await self._daemon.call(qemu.call_back, key)
        await in_thread(self._files(key).sending.unlink, True)

    async def _note(self, key: Key, guest: Guest) -> None:
        """The guest is paused, so its disks are not measured."""
        await self._records.write(key, guest)
        self._guests[key] = guest

    async def _depart(self, key: Key, wanted: Guest, _: Callable[[], None]) -> None:
        if self._guests[key].generation != wanted.generation:
            if not await self._daemon.call(qemu.is_sent, key):
                raise GuestFailure("The guest has gone on running on its host.")
            await self._note(key, wanted)

    async def _take_over(self, key: Key, wanted: Guest, before_running: Callable[[], None]) -> None:
        if self._guests[key].generation != wanted.generation:
            if await self._daemon.call(Domains.power, *key) != "paused":
                raise GuestFailure("Its new host has lost the guest's memory.")
            await self._note(key, replace(wanted, power="paused"))
        await self._power.set(key, wanted, self._files(key), before_running)
        await self._ports.announce(key[1])
        await self._records.store_step(key, wanted)

    async def _stay(self, key: Key, wanted: Guest, before_running: Callable[[], None]) -> None:
        """A guest that has stopped by itself meanwhile stays off."""
        found = self._guests[key]
        before_running()
        await self.call_back(key)
        if found.operation is DEPART:
            await self._power.set(key, wanted, self._files(key), before_running)
        power = await self._daemon.call(Domains.power, *key) or found.power
        if power == "paused" and await self._daemon.call(qemu.release, key):
            power = "running"
        await self._records.store_step(key, replace(wanted, power=power))
