"""What a machine's guests are: each one's record, and the size that it really has.

A fence may write off an instruction that a kill interrupted. So a guest is listed at its true size,
while its record keeps the size that the step began with. Nothing is undone, as it may have run.
"""

import logging
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from skerry.agent.driver import GuestFailure, unsized
from skerry.agent.libvirt.daemon import Daemon, in_thread
from skerry.agent.libvirt.domains import Domains
from skerry.agent.libvirt.files import GuestFiles
from skerry.agent.libvirt.power import Key
from skerry.models.hosts import Guest
from skerry.models.servers import Shape

log = logging.getLogger(__name__)


class Records:
    def __init__(
        self, daemon: Daemon, files: Callable[[Key], GuestFiles], note_news: Callable[[], None]
    ) -> None:
        """`note_news` is called when a guest has a size that its site may not know."""
        self._daemon, self._files, self._note_news = daemon, files, note_news
        self.guests: dict[Key, Guest] = {}
        # The true size of each guest that an interrupted step has left unlike its record.
        self.true_shapes: dict[Key, Shape] = {}
        # Those whose records give no size for their disks, as their last instructions gave none.
        self.sized_by_image: set[Key] = set()
        # Those that have left that set since their records were written.
        self.unwritten: set[Key] = set()
        self.snapshot_bytes: dict[Key, int] = {}

    async def take_over(self, key: Key, guest: Guest) -> None:
        if not guest.shape.disk_gb:
            self.sized_by_image.add(key)
        measured = await self._measured(key, guest)
        # A resize that a kill interrupted comes again, and must find the size that it began with.
        self.guests[key] = guest if self.snapshot_bytes.get(key) else measured
        await self.compare_size(key)

    def forget(self, key: Key) -> None:
        self.guests.pop(key, None)
        self.true_shapes.pop(key, None)
        self.sized_by_image.discard(key)
        self.unwritten.discard(key)
        self.snapshot_bytes.pop(key, None)

    def keep_size(self, key: Key) -> None:
        if key in self.sized_by_image:
            self.sized_by_image.remove(key)
            self.unwritten.add(key)

    async def write(self, key: Key, guest: Guest) -> None:
        stored = unsized(guest) if key in self.sized_by_image else guest
        await in_thread(self._files(key).write_record, stored)

    async def store_step(self, key: Key, wanted: Guest) -> None:
        if wanted.shape.disk_gb:
            self.sized_by_image.discard(key)
        else:
            self.sized_by_image.add(key)
        await self.store(key, wanted)

    async def store(self, key: Key, guest: Guest) -> None:
        measured = await self._measured(key, guest)
        await self.write(key, measured)
        self.guests[key] = measured
        if measured != guest:
            self._note_news()
        if key in self.true_shapes:
            await self.compare_size(key)

    async def compare_size(self, key: Key) -> None:
        recorded = self.guests[key].shape
        before = self.true_shapes.get(key, recorded)
        shape = replace(before, vcpus=recorded.vcpus, ram_mb=recorded.ram_mb)
        if domain := await self._daemon.call(Domains.size, *key):
            shape = replace(domain, disk_gb=shape.disk_gb)
        with suppress(GuestFailure):
            shape = replace(shape, disk_gb=(await in_thread(self._files(key).footprint)).disk_gb)
        if shape != before:
            self._note_news()
        if shape == recorded:
            self.true_shapes.pop(key, None)
        else:
            self.true_shapes[key] = shape

    async def _measured(self, key: Key, guest: Guest) -> Guest:
        """With the size that its disk really has, if that is more, so that its site claims it."""
        try:
            disk_gb, snapshot_bytes = await in_thread(self._files(key).footprint)
        except GuestFailure as failure:
            log.warning("cannot measure the disk of %s: %s", key[1], failure)
            return guest
        self.snapshot_bytes[key] = snapshot_bytes
        return replace(guest, shape=guest.shape.at_least(Shape(disk_gb=disk_gb)))
