"""Checking and mending the image that one guest's disk lies on.

The guest has its own link to that file, which stays on the damaged one when the cache fetches
another. So it is checked before each use: a start, a snapshot, or giving up the disk's other copy.
"""

import logging
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt.daemon import Daemon, in_thread
from skerry.agent.libvirt.domains import Domains
from skerry.agent.libvirt.downloads import checksum
from skerry.agent.libvirt.files import BASE, GuestFiles
from skerry.agent.libvirt.images import ImageCache
from skerry.agent.libvirt.power import Key
from skerry.compute.agents.protocol import BLUEPRINT, ImageSource
from skerry.net.rpc import Rpc
from skerry.runtime.errors import SkerryError

DAMAGED = "The guest's copy of its image is damaged or lost."
SITE_TIMEOUT_S = 10.0

log = logging.getLogger(__name__)


async def has_sound_image(files: GuestFiles) -> bool:
    sha256 = await in_thread(files.image_sha256)
    with suppress(OSError):
        return await checksum(files.directory / (BASE + sha256)) == sha256
    return False


class HeldImages:
    def __init__(self, daemon: Daemon, cache: ImageCache) -> None:
        self._daemon, self._cache = daemon, cache
        # None until the agent has joined its site.
        self.rpc: Rpc | None = None

    async def require_sound(self, key: Key, files: GuestFiles) -> None:
        if await has_sound_image(files):
            return
        # Its QEMU would go on reading the old file, while the new link passed every check.
        if await self._daemon.call(Domains.has_qemu, *key):
            raise GuestFailure(f"{DAMAGED} A reboot fetches it again.", is_guests_fault=True)
        async with self._sound_copy(key, files) as image:
            await in_thread(files.link_image, image)

    async def require_mendable(self, key: Key, files: GuestFiles) -> bool:
        """Before a restart, as the guest could not start again. Returns whether it is sound now."""
        if await has_sound_image(files):
            return True
        async with self._sound_copy(key, files):
            return False

    def would_relink(self, files: GuestFiles, source: ImageSource) -> bool:
        """Whether a rebuild from that image replaces a file that the guest lies on."""
        with suppress(OSError):
            own = files.directory / (BASE + source.sha256)
            return not own.samefile(self._cache.path_of(source.sha256))
        return False

    @asynccontextmanager
    async def _sound_copy(self, key: Key, files: GuestFiles) -> AsyncIterator[Path]:
        log.warning("the image of %s is damaged or lost, so it is fetched again", key[1])
        source = await self._source(key, await in_thread(files.image_sha256))
        try:
            async with self._cache.holding(source) as image:
                yield image
        except GuestFailure as failure:
            raise GuestFailure(f"{DAMAGED} {failure}", failure.is_guests_fault) from None

    async def _source(self, key: Key, sha256: str) -> ImageSource:
        """If the image has been deleted, only the cache may still have it."""
        if rpc := self.rpc:
            with suppress(SkerryError):
                plan = await rpc.call_group(rpc.site, BLUEPRINT, (*key, True), SITE_TIMEOUT_S)
                if plan.image and plan.image.sha256 == sha256:
                    return plan.image
        return ImageSource("", sha256, "")
