"""Makes libvirt's domains match an agent's instructions, and notices when they stop matching.

A guest exists exactly when its record does, and the record is written after all else. So an
instruction that a kill interrupted comes again, and each of its steps is safe to repeat. At the
next start, whatever has no record loses its power, and is erased if it was half made or half
removed. A domain with no directory at all runs on until the site has believed the host's list, as
its disk may only be unmounted. A guest has one job at a time, which is never cancelled, but fails
where it would start a guest for an instruction that has been called off.

A failed step is undone only if its guest cannot have run since the step first began.
"""

import asyncio
import logging
import math
import re
import shutil
from collections.abc import AsyncGenerator, Callable, Coroutine
from contextlib import AsyncExitStack, aclosing, suppress
from functools import partial
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from skerry.agent.driver import GuestFailure, pins_lacked
from skerry.agent.libvirt.census import defined_for, foreign_size, system_uuid
from skerry.agent.libvirt.config_drive import config_drive
from skerry.agent.libvirt.daemon import Daemon, in_thread
from skerry.agent.libvirt.domains import Domains
from skerry.agent.libvirt.downloads import from_site
from skerry.agent.libvirt.files import DiskSizes, GuestFiles
from skerry.agent.libvirt.held_images import HeldImages
from skerry.agent.libvirt.images import NO_IMAGE, ImageCache
from skerry.agent.libvirt.layout import read_layout
from skerry.agent.libvirt.live.qemu import release
from skerry.agent.libvirt.live.steps import OPERATIONS, LiveSteps, Work
from skerry.agent.libvirt.neighbours import Neighbours
from skerry.agent.libvirt.ports import Ports
from skerry.agent.libvirt.power import Key, PowerSwitch
from skerry.agent.libvirt.records import Records
from skerry.agent.libvirt.room import Room
from skerry.agent.libvirt.serial import LibvirtPort, Relays
from skerry.agent.libvirt.settings import LibvirtSettings
from skerry.agent.libvirt.snapshots import read_copy
from skerry.agent.libvirt.staging import Staging
from skerry.agent.libvirt.volumes.volumes import Volumes
from skerry.compute.agents.protocol import Blueprint, Setup
from skerry.compute.launching.drivers import beyond_libvirt
from skerry.compute.orders import HostSpec
from skerry.models.hosts import Guest, GuestOptions, Hypervisor, Ratios
from skerry.models.operations import HARD_REBOOT, RETURN, STOP
from skerry.models.servers import Power, Shape
from skerry.net.rpc import Rpc
from skerry.runtime import Runtime
from skerry.runtime.errors import Invalid, Unavailable, cause_of

# Puts a guest's new disks beside any that it has. It blocks.
Draft = Callable[[], None]

LOOK_EVERY_S = 1.0
# The directories of an absolute path, but not of a URL.
_DIRECTORIES = re.compile(r"""(?<![\w/.\]-])(?:/[^\s/'"]+)+/""")
_CALLED_OFF = "The step was called off."

log = logging.getLogger(__name__)


class LibvirtHypervisor:
    def __init__(
        self, runtime: Runtime, hosts: list[HostSpec], directory: Path, settings: LibvirtSettings
    ) -> None:
        self._specs, self._names = hosts, [host.name for host in hosts]
        self._runtime, self._directory, self._settings = runtime, directory, settings
        self._daemon = Daemon(settings, self._note_news)
        self._ports = Ports(runtime, settings, self._held, self._note_news)
        self._cache = ImageCache(
            runtime, directory / "images", settings.cache_mb << 20, settings.source_host
        )
        self._held_images = HeldImages(self._daemon, self._cache)
        self._records = Records(self._daemon, self._files, self._note_news)
        self._guests = self._records.guests
        self.volumes = Volumes(
            runtime, directory, self._daemon, self._cache, self._guests, self._run_alone
        )
        self._power = PowerSwitch(
            runtime, self._daemon, self._ports, self.volumes.require, settings.shutdown_s
        )
        size = shutil.disk_usage(directory).total
        self._room = Room(hosts, size, self._cache, settings.cache_mb, self._records, self._needs)
        self._relays: Relays = {}
        # The room that each guest's job may come to need, and the job. Its result is its error.
        self._jobs: dict[Key, tuple[Shape, asyncio.Task[GuestFailure | None]]] = {}
        # The instructions of those jobs, whose guests may have no record yet.
        self._pinning: dict[Key, Guest] = {}
        self._abandoned: set[Key] = set()
        # Those to be removed or set aside, which must not start again after the machine's restart.
        self._unwanted: set[Key] = set()
        # Those that may have run since their latest step first began.
        self._may_have_run: set[Key] = set()
        # Those that had a domain and no directory when the agent started.
        self._unrecorded: set[Key] = set()
        self._awaiting_image: dict[str, int] = {}
        self._neighbours: Neighbours | None = None
        self._live: LiveSteps | None = None
        self._address: str | None = None
        self._has_news = False

    @property
    def hosts(self) -> list[HostSpec]:
        has_kvm, has_network = self._daemon.kind == "kvm", self._settings.has_network
        machine = Hypervisor(has_kvm, has_network, self._daemon.trouble, self._address)
        machine = replace(machine, foreign=self._room.foreign, filter_trouble=self._ports.trouble)
        machine = replace(machine, tunnel_address=self._settings.tunnel_address)
        machine = replace(machine, has_old_guard=self._ports.has_old_guard)
        layout, key = self._daemon.layout, self._ports.tunnel_key
        return [
            replace(spec, real_guests=True, hypervisor=machine, layout=layout, tunnel_key=key)
            for spec in self._specs
        ]

    async def open(self) -> None:
        shutil.rmtree(self._directory / "incoming", ignore_errors=True)
        self._daemon.layout = layout = read_layout(self._settings)
        if len(self._specs) > 1 and (layout.devices or layout.size != Shape()):
            raise Invalid("An agent with dedicated CPUs, huge pages or devices must have one host.")
        try:
            if not await self._daemon.answers():
                raise GuestFailure("its daemon does not answer.")
            if await self._daemon.call(Domains.can_run, "kvm", self._directory):
                self._daemon.kind = "kvm"
            else:
                log.warning("KVM does not work here, so guests are emulated, which is slow")
            own = await self._daemon.call(system_uuid)
            self._specs = [
                replace(each, system_uuid=each.system_uuid or own) for each in self._specs
            ]
            await self._ports.open(await self._daemon.call(Domains.has_users))
            for host in self._names:
                folder = self._directory / "guests" / host
                for path in sorted(folder.glob("*")):
                    await self._take_over((host, path.name))
                # With no folder at all, even a domain that is off shows that it is not mounted.
                known = await self._daemon.call(
                    Domains.with_qemu if folder.is_dir() else defined_for, host
                )
                self._unrecorded |= {(host, each) for each in known} - self._guests.keys()
            await self._count_foreign()
        except GuestFailure as failure:
            raise Unavailable(f"Cannot use libvirt at {self._settings.socket}: {failure}") from None

    async def _take_over(self, key: Key) -> None:
        if self._files(key).has_lost_its_record:
            await self._rescue(key)
        try:
            await in_thread(self._files(key).recover_rebuild)
        except GuestFailure as failure:
            log.warning("cannot record the rebuild of %s: %s", key[1], failure)
        guest = self._files(key).read_record()
        if guest is None:
            return await self._remove(key)
        try:
            attached = await self._daemon.call(Domains.disk_names, *key)
            await in_thread(self._files(key).list_disks_once, attached)
        except GuestFailure as failure:
            log.warning("cannot list the disks of %s: %s", key[1], failure)
        await self._records.take_over(key, guest)
        if self._settings.dedicated_cpus:
            await self._daemon.call(Domains.confine, key[0], guest)

    async def _rescue(self, key: Key) -> None:
        files = self._files(key)
        if spare := files.read_spare_record():
            log.warning("%s has lost its record, which is made again from the spare", key[1])
            power = await self._daemon.call(Domains.power, *key) or spare.power
            await in_thread(files.write_record, replace(spare, power=power))
        else:
            await self._power.cut(key)
            kept = await in_thread(files.move_into, self._directory / "unrecorded")
            log.warning("%s has no record. Its power is cut, and its disk is in %s", key[1], kept)

    async def join(self, rpc: Rpc) -> None:
        """Begin to follow the site's filters, and to exchange images and disks with its hosts."""
        self._cache.from_site = lambda file: partial(from_site, rpc, file)
        self._held_images.rpc = rpc
        self._neighbours = Neighbours(rpc, self._cache, self.guest, self._files)
        parts = self._daemon, self._neighbours, self._cache, self._ports, self._power, self._records
        self._live = LiveSteps(rpc, *parts, self._files, self._run_alone, self.volumes)
        try:
            self._address = await self._neighbours.listen(
                self._settings.address, self._settings.port
            )
        except OSError as error:
            raise Unavailable(
                f"Cannot listen for the site's other hosts: {cause_of(error)}."
            ) from None
        self.volumes.join(rpc, self._address, self._settings.volume_ports)
        links = self._directory / "staged"
        Staging(rpc, self._names, self._cache, links, self._awaiting_image)
        self._ports.follow(rpc, self._names)

    def guests(self, host: str) -> list[Guest]:
        return [
            replace(guest, shape=self._records.true_shapes.get(key, guest.shape))
            for key, guest in self._guests.items()
            if key[0] == host
        ]

    def guest(self, host: str, server_id: str) -> Guest | None:
        return self._guests.get((host, server_id))

    def unfinished(self, host: str) -> list[str]:
        jobs = self._jobs.items()
        return [key[1] for key, (room, _) in jobs if key[0] == host and room != Shape()]

    def unrecorded(self, host: str) -> list[str]:
        return sorted(key[1] for key in self._unrecorded if key[0] == host)

    def outlets(self) -> dict[str, str]:
        return self._ports.outlets

    def sized_by_image(self, host: str) -> list[str]:
        return sorted(key[1] for key in self._records.sized_by_image if key[0] == host)

    def keep_sizes(self, host: str, server_ids: list[str]) -> None:
        for server_id in server_ids:
            self._records.keep_size((host, server_id))

    def allow_overcommit(self, ratios: Ratios) -> None:
        self._room.ratios = ratios

    async def console(self, host: str, server_id: str) -> bytes:
        if (host, server_id) not in self._guests:
            return b""
        return await in_thread(self._files((host, server_id)).read_console)

    def serial_port(self, host: str, server_id: str) -> LibvirtPort:
        return LibvirtPort(self._settings, self._daemon, self._relays, (host, server_id))

    async def read_disk(self, host: str, server_id: str) -> AsyncGenerator[bytes, None]:
        key = host, server_id
        scratch = self._directory / "incoming" / f"copy-{self._runtime.secret_bytes(8).hex()}"
        parts = read_copy(self._daemon, self._room, key, self._files(key), scratch)
        try:
            await self._held_images.require_sound(key, self._files(key))
            async with aclosing(parts):
                async for part in parts:
                    yield part
        except GuestFailure as failure:
            raise self._for_tenant(key, failure) from None

    async def settle(self, host: str, server_id: str, then: Guest | None = None) -> None:
        cuts_power = then is not None and (then.power == "absent" or then.operation is HARD_REBOOT)
        await asyncio.sleep(0)  # For a job whose caller has just been cancelled to hear of that.
        if then is not None and self._live:
            self._live.sending.call_off((host, server_id))
        if then is not None and _gives_up(then) and (host, server_id) in self._abandoned:
            self._unwanted.add((host, server_id))
        if cuts_power and (host, server_id) in self._abandoned:
            with suppress(GuestFailure):
                await self._daemon.call(Domains.cut_power, host, server_id)
        while job := self._jobs.get((host, server_id)):
            await asyncio.wait([job[1]])

    async def apply(
        self,
        host: str,
        wanted: Guest,
        setup: Setup | None = None,
        blueprint: Blueprint | None = None,
    ) -> None:
        key = host, wanted.server_id
        had_arrived = self._has_arrived(key, wanted)
        try:
            await self._apply(key, wanted, setup, blueprint)
        except GuestFailure as failure:
            if had_arrived or (self._has_arrived(key, wanted) and key in self._may_have_run):
                log.warning("%s stays on %s after a failure: %s", key[1], host, failure)
                return
            # A report tells no size, and the site heeds none that is listed during a move.
            self._has_news |= key in self._records.true_shapes or wanted.operation.resizes
            raise self._for_tenant(key, failure) from None

    async def check_disk(self, host: str, wanted: Guest) -> None:
        key = host, wanted.server_id
        try:
            await in_thread(self._files(key).check_disks)
            await self._held_images.require_sound(key, self._files(key))
        except GuestFailure as failure:
            # A kill or a power cut may have left the guest with another power than its record's.
            await self._daemon.wait()
            await self.settle(*key)
            if wanted.operation is RETURN:
                # So that its site can start the other copy again.
                self._guests[key] = replace(self._guests[key], power="stopped")
            await self._run(key, Shape(), self._restore(key, wanted))
            raise self._for_tenant(key, failure) from None

    def _for_tenant(self, key: Key, failure: GuestFailure) -> GuestFailure:
        """The cause becomes the server's fault, which its tenant reads."""
        told = _DIRECTORIES.sub("", str(failure).replace(str(self._directory), ""))
        if told != str(failure):
            log.warning("%s on %s: %s", key[1], key[0], failure)
        return GuestFailure(told, failure.is_guests_fault)

    def _has_arrived(self, key: Key, wanted: Guest) -> bool:
        found = self._guests.get(key)
        is_recorded = found is not None and found.generation == wanted.generation
        return is_recorded and wanted.operation.disk == "fetch"

    async def _apply(
        self, key: Key, wanted: Guest, setup: Setup | None, blueprint: Blueprint | None
    ) -> None:
        if _gives_up(wanted):
            self._unwanted.add(key)
            await self._daemon.wait()
            await self.settle(*key)
            work = self._remove(key) if wanted.power == "absent" else self._set_aside(key, wanted)
            await self._run(key, Shape(), work)
            return
        assert blueprint is not None
        _check_supported(wanted)
        found = self._guests.get(key)
        if found is None and wanted.address and not self._settings.has_network:
            raise GuestFailure("The host has no `bridge`, so the guest would have no NIC.")
        if wanted.operation.stops and wanted.power != "stopped":
            await self._ports.require(wanted)  # Before it loses its power.
        await self._await_daemon(may_give_up=found is None)
        async with AsyncExitStack() as held:
            if wanted.operation in OPERATIONS:
                return await self._move_live(held, key, wanted, blueprint)
            draft = None
            if found is None and wanted.operation.disk == "fetch":
                draft = await self._fetch_disks(held, key, wanted, blueprint)
            elif found is None or (
                wanted.operation.disk == "replace" and found.generation != wanted.generation
            ):
                draft = await self._fetch_image(held, key, wanted, blueprint, setup)
            if draft is not None:
                await self._await_daemon(may_give_up=found is None)
            await self.settle(*key)
            self._room.check(key, wanted.shape)
            self._hold_pins(key, wanted)
            work = self._carry_out(key, found, wanted, draft, blueprint)
            await self._run(key, wanted.shape, work)

    async def _move_live(
        self, held: AsyncExitStack, key: Key, wanted: Guest, plan: Blueprint
    ) -> None:
        async def carry_out(work: Work) -> None:
            self._may_have_run.discard(key)
            try:
                await work(partial(self._require_wanted, key))
            except GuestFailure:
                if key not in self._guests:
                    await self._clear_away(key)
                raise

        if self._live is None:
            raise GuestFailure("This host cannot reach the site's others.")
        work = await self._live.prepare(held, key, wanted, plan)
        await self.settle(*key)
        self._room.check(key, wanted.shape)
        await self._run(key, wanted.shape, carry_out(work))

    async def _run_alone(self, key: Key, work: Callable[[], Coroutine[Any, Any, None]]) -> None:
        await self.settle(*key)
        await self._run(key, Shape(), work())

    def _hold_pins(self, key: Key, wanted: Guest) -> None:
        self._pinning = {
            other: each for other, each in self._pinning.items() if other in self._jobs
        }
        others = *self._guests.values(), *self._pinning.values()
        if lacked := pins_lacked(self._daemon.layout, wanted, others):
            raise GuestFailure(lacked)
        self._pinning[key] = wanted

    async def watch(self) -> None:
        while True:
            await self._stop_unrecorded()
            await asyncio.sleep(LOOK_EVERY_S)
            # Each call to a daemon that hangs would leave a thread behind.
            if answers := await self._daemon.answers():
                with suppress(GuestFailure, TimeoutError):
                    async with asyncio.timeout(LOOK_EVERY_S):
                        await self._count_foreign()
            for key in list(self._guests) if answers else ():
                if key in self._guests and key not in self._jobs:
                    try:
                        # A slow look goes on by itself, and holds up no other.
                        async with asyncio.timeout(LOOK_EVERY_S):
                            await self._run(key, Shape(), self._look(key))
                    except GuestFailure as failure:
                        log.warning("cannot look at %s: %s", key[1], failure)
                    except TimeoutError:
                        if not await self._daemon.answers():
                            break
            if self._has_news:
                self._has_news = False
                return

    async def _stop_unrecorded(self) -> None:
        for key in sorted(self._unrecorded - self._jobs.keys()):
            with suppress(GuestFailure, TimeoutError):
                if key not in self._guests and key not in self._jobs:
                    log.warning("%s has lost its directory, so its power is cut", key[1])
                    async with asyncio.timeout(LOOK_EVERY_S):
                        await self._run(key, Shape(), self._power.cut(key))
                if key not in self._jobs:
                    self._unrecorded.discard(key)

    async def _count_foreign(self) -> None:
        own = {key[1] for key in self._guests}
        foreign = await self._daemon.call(foreign_size, self._names, own)
        with suppress(OSError):
            foreign += self._room.taken_by_images()
        self._has_news |= foreign != self._room.foreign
        self._room.foreign = foreign

    def _note_news(self) -> None:
        self._has_news = True

    async def _await_daemon(self, may_give_up: bool) -> None:
        """A new guest can go to another host. Any other step waits, as for a host that is down."""
        if not may_give_up:
            await self._daemon.wait()
        elif not await self._daemon.answers():
            raise GuestFailure("The host's libvirt daemon does not answer.")

    async def _run(self, key: Key, room: Shape, work: Coroutine[Any, Any, None]) -> None:
        """Run a job to its end, even if the caller is cancelled."""

        async def job() -> GuestFailure | None:
            before = self._guests.get(key)
            try:
                await work
            except GuestFailure as failure:
                return GuestFailure(str(failure), failure.is_guests_fault)
            finally:
                self._has_news |= key in self._abandoned and self._guests.get(key) != before
                self._abandoned.discard(key)
                del self._jobs[key]
            return None

        task = self._runtime.spawn(job(), "change a guest")
        self._jobs[key] = room, task
        try:
            error = await asyncio.shield(task)
        except asyncio.CancelledError:
            if task.done():
                self._has_news = True
            else:
                self._abandoned.add(key)
            raise
        if error is not None:
            raise error

    async def _fetch_image(
        self, held: AsyncExitStack, key: Key, wanted: Guest, plan: Blueprint, setup: Setup | None
    ) -> Draft:
        source, files = plan.image if wanted.image_id else NO_IMAGE, self._files(key)
        if source is None:
            cause = f"Image {wanted.image_id} is deleted, or has no location."
            raise GuestFailure(cause, is_guests_fault=True)
        self._awaiting_image[key[1]] = wanted.generation
        try:
            image = await held.enter_async_context(self._cache.holding(source))
        finally:
            self._awaiting_image.pop(key[1], None)
        drive = await in_thread(config_drive, wanted, plan, setup, self._settings.has_network)
        return partial(files.draft_disks, image, source.disk_format, _sizes(wanted, plan), drive)

    async def _fetch_disks(
        self, held: AsyncExitStack, key: Key, wanted: Guest, plan: Blueprint
    ) -> Draft:
        if self._neighbours is None:
            raise GuestFailure("This host cannot fetch a disk from another host.")
        incoming = GuestFiles(self._directory / "incoming" / f"{key[1]}-{wanted.generation}")
        held.callback(shutil.rmtree, incoming.directory, ignore_errors=True)
        await in_thread(partial(incoming.directory.mkdir, parents=True, exist_ok=True))
        image = await self._neighbours.fetch_guest(key, incoming, held)
        return partial(self._files(key).draft_arrival, incoming, image, _sizes(wanted, plan))

    async def _carry_out(
        self, key: Key, found: Guest | None, wanted: Guest, draft: Draft | None, plan: Blueprint
    ) -> None:
        self._unwanted.discard(key)
        self._may_have_run.add(key)
        try:
            if found is None or not await self._is_repeated_growth(key, wanted):
                self._may_have_run.discard(key)
            if draft is not None:
                if plan.image and self._held_images.would_relink(self._files(key), plan.image):
                    # If the rebuild failed, its QEMU would go on reading the damaged file.
                    await self._power.cut(key)
                await in_thread(draft)
                # A flavor with no disk gets its image's size.
                disk_gb = (await in_thread(self._files(key).footprint, True)).disk_gb
                room = replace(wanted.shape, disk_gb=disk_gb)
                self._room.check(key, room)
                self._jobs[key] = room, self._jobs[key][1]
            await self._change(key, found, wanted, has_new_disks=draft is not None)
        except GuestFailure:
            stays = found is not None or await self._has_run_on_arrival(key, wanted)
            await (self._restore(key, wanted) if stays else self._clear_away(key))
            raise

    async def _is_repeated_growth(self, key: Key, wanted: Guest) -> bool:
        has_grown = self._files(key).has_grown
        return wanted.operation.disk == "grow" and await in_thread(has_grown, wanted.generation)

    async def _has_run_on_arrival(self, key: Key, wanted: Guest) -> bool:
        if not self._has_arrived(key, wanted):
            return False
        with suppress(GuestFailure):
            await self._power.cut(key)  # A start that passed its deadline may yet happen.
        return key in self._may_have_run

    def _require_wanted(self, key: Key) -> None:
        if key in self._abandoned:
            raise GuestFailure(_CALLED_OFF)

    def _before_step_runs(self, key: Key) -> None:
        self._require_wanted(key)
        self._may_have_run.add(key)

    def _before_old_guest_runs(self, key: Key) -> None:
        """A start that passed its deadline may come after the guest was reported as stopped."""
        guest = self._guests.get(key)
        if key in self._unwanted or guest is None or guest.power == "stopped":
            raise GuestFailure(_CALLED_OFF)

    async def _change(
        self, key: Key, found: Guest | None, wanted: Guest, has_new_disks: bool
    ) -> None:
        files, operation, has_sound_image = self._files(key), wanted.operation, False
        if files.is_going_back and not has_new_disks:
            await self._finish_going_back(files, keeps_size=operation.disk != "undo_growth")
        if found and operation.keeps_power:
            await self._look(key)
            return await self._records.store_step(
                key, replace(wanted, power=self._guests[key].power)
            )
        if found and found.generation != wanted.generation and operation.stops:
            old_gb, new_gb = found.shape.disk_gb, wanted.shape.disk_gb
            true_gb = self._records.true_shapes.get(key, found.shape).disk_gb
            if true_gb > old_gb and not await in_thread(files.has_grown, wanted.generation):
                old_gb = true_gb
            if operation.disk == "grow" and 0 < new_gb < old_gb:
                raise GuestFailure("A real guest's disk cannot shrink.")
            grows = operation.disk == "grow" and new_gb > old_gb
            if grows:
                await self._hold_room_for_snapshot(key)
            if wanted.power != "stopped" and not has_new_disks:
                has_sound_image = await self._held_images.require_mendable(key, files)
            if operation.stops == "cleanly":
                await self._power.shut_down(key, lambda: key not in self._abandoned)
            await self._power.cut(key)
            # A fence may have written off a revert, so that the site still shows the larger disk.
            shown_gb = old_gb if grows or has_new_disks else max(true_gb, new_gb)
            # A disk of its image's size is measured in whole gigabytes, and may be smaller.
            if operation.disk == "grow" or (true_gb < shown_gb and not operation.resizes):
                await in_thread(files.extend_disk, shown_gb)
            if grows:
                await self._hold_room_for_snapshot(key)  # The guest may have written more.
                await in_thread(files.grow_disk, new_gb, wanted.generation)
            elif operation.disk == "undo_growth":
                self._require_wanted(key)
                await in_thread(files.undo_growth)
            elif not has_new_disks:
                await in_thread(files.keep_growth)
        if has_new_disks:
            if found:
                # This makes sure of room for the next record, before the old disk goes.
                await self._records.write(key, found)
                await in_thread(files.note_rebuild, replace(wanted, power="stopped"))
            else:
                # A domain, or its saved memory, may have outlived the disk that it belongs to.
                await self._power.cut(key)
            await in_thread(files.install_disks)
            if found or operation.disk == "fetch":
                # A rebuild's old disk is gone, and what an arrival writes must outlive a kill.
                self._guests[key] = replace(wanted, power="stopped")
                await self._records.store_step(key, self._guests[key])
                await in_thread(files.tidy)
        elif not has_sound_image:
            await self._check_image_to_start(key, wanted)
        await self._power.set(key, wanted, files, partial(self._before_step_runs, key))
        await self._records.store_step(key, wanted)

    async def _check_image_to_start(self, key: Key, guest: Guest) -> None:
        if guest.power != "stopped" and not await self._daemon.call(Domains.has_qemu, *key):
            await self._held_images.require_sound(key, self._files(key))

    async def _finish_going_back(self, files: GuestFiles, keeps_size: bool) -> None:
        """After a revert has failed, its site shows the size that the disk was left with."""
        size_gb = (await in_thread(files.footprint)).disk_gb
        await in_thread(files.undo_growth)
        if keeps_size:
            await in_thread(files.extend_disk, size_gb)

    async def _restore(self, key: Key, failed: Guest) -> None:
        """Return to the record after a failure, or else record how the guest was left."""
        files = self._files(key)
        with suppress(GuestFailure):
            await in_thread(files.tidy)
        with suppress(GuestFailure):
            if failed.operation.resizes:
                await self._restore_size(key, failed)
            if failed.operation is not STOP and not failed.operation.keeps_power:
                before_running = partial(self._before_old_guest_runs, key)
                await self._check_image_to_start(key, self._guests[key])
                await self._power.set(key, self._guests[key], files, before_running)
        with suppress(GuestFailure):
            await self._look(key)
        with suppress(GuestFailure):
            await self._records.store(key, self._guests[key])
        with suppress(GuestFailure):
            await self._records.compare_size(key)

    async def _restore_size(self, key: Key, failed: Guest) -> None:
        shape, files = self._guests[key].shape, self._files(key)
        if await self._daemon.call(Domains.size, *key) not in (None, replace(shape, disk_gb=0)):
            await self._power.cut(key)
        if await in_thread(files.has_grown, failed.generation):
            await self._power.cut(key)
            await in_thread(files.keep_growth if key in self._may_have_run else files.undo_growth)
        elif failed.operation.disk == "undo_growth" and (
            files.is_going_back or (await in_thread(files.footprint)).disk_gb < shape.disk_gb
        ):
            # Its disk has begun to go back, which cannot be undone, so the site must hear that.
            await self._power.cut(key)
            self._guests[key] = replace(failed, power="stopped")
            await self._records.store_step(key, self._guests[key])

    async def _clear_away(self, key: Key) -> None:
        """A failed launch frees its room, so it must not be reported while a domain may run."""
        while True:
            try:
                return await self._remove(key)
            except GuestFailure as failure:
                log.warning("cannot clear away %s yet: %s", key[1], failure)
                await asyncio.sleep(LOOK_EVERY_S)

    async def _remove(self, key: Key) -> None:
        await self._power.cut(key)
        await self._daemon.call(Domains.remove, *key)
        await in_thread(self._files(key).remove)
        self._records.forget(key)
        self._ports.arriving.discard(key[1])
        self._may_have_run.discard(key)
        self._unwanted.discard(key)

    async def _set_aside(self, key: Key, stopped: Guest) -> None:
        await self._power.cut(key)
        await self._records.store(key, stopped)
        self._unwanted.discard(key)

    async def _look(self, key: Key) -> None:
        guest = self._guests[key]
        if guest.power == "running" and self._live and self._files(key).sending.exists():
            if self._live.sending.awaits_word(key):
                return
            await self._live.call_back(key)
        power: Power | None = await self._daemon.call(Domains.power, *key)
        if power is None and key in self._unwanted:
            return
        if (power, guest.power) == ("paused", "running") and await self._daemon.call(release, key):
            return
        if power is None and guest.power == "running":
            if self.volumes.awaited(key):
                return  # After a power failure, another host may be much slower to come back.
            try:
                before_running = partial(self._before_old_guest_runs, key)
                await self._check_image_to_start(key, guest)
                return await self._power.set(key, guest, self._files(key), before_running)
            except GuestFailure as failure:
                log.warning("cannot start %s again: %s", key[1], failure)
        seen = replace(guest, power=power or "stopped")
        if seen != guest or key in self._records.true_shapes:
            await self._records.compare_size(key)
        if seen != guest:
            log.info("%s on %s is now %s", key[1], key[0], seen.power)
            # First in memory, since a full disk is one reason why a guest pauses.
            self._guests[key], self._has_news = seen, True
            await self._records.write(key, seen)
        if key in self._records.unwritten:
            await self._records.write(key, seen)
            self._records.unwritten.discard(key)

    async def _hold_room_for_snapshot(self, key: Key) -> None:
        self._room.hold_for_snapshot(key, (await in_thread(self._files(key).disk.stat)).st_size)

    def _held(self) -> set[str]:
        return {server_id for _, server_id in (*self._guests, *self._unrecorded)}

    def _needs(self) -> dict[Key, Shape]:
        return {key: room for key, (room, _) in self._jobs.items()} | self.volumes.room()

    def _files(self, key: Key) -> GuestFiles:
        return GuestFiles(self._directory.joinpath("guests", *key))


def _sizes(wanted: Guest, plan: Blueprint) -> DiskSizes:
    root_gb = wanted.shape.disk_gb - plan.ephemeral_gb - math.ceil(plan.swap_mb / 1024)
    return DiskSizes(root_gb, plan.ephemeral_gb, plan.swap_mb)


def _gives_up(wanted: Guest) -> bool:
    return wanted.power == "absent" or wanted.operation.sets_aside


def _check_supported(wanted: Guest) -> None:
    options = wanted.options or GuestOptions()
    specs = dict(options.extra_specs)
    if lacking := beyond_libvirt(specs, options.rxtx_factor):
        cause = f"The libvirt driver cannot honour the flavor's {', '.join(lacking)}."
        raise GuestFailure(cause, is_guests_fault=True)
