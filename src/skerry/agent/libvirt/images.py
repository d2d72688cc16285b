"""A machine's cache of images, each in a file named for its SHA-256.

A file gets that name only once it is verified and synced, and it is verified again for each use.
A guest holds its image by a hard link, as does staging, so the link count says which are in use,
and those are never evicted. Only for a guest's sake may the files pass the cache's limit, and then
they take what the guests' disks leave.
"""

import asyncio
import errno
import hashlib
import logging
import os
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt.downloads import FAILURES, Chunk, Source, checksum, download, from_web
from skerry.agent.libvirt.patience import patiently
from skerry.compute.agents.protocol import ImageSource, Neighbour
from skerry.models.images import ImageFile
from skerry.runtime import Runtime

# A guest that boots from a volume has a root file too, which it never sees. It lies on this.
NO_IMAGE = ImageSource("", hashlib.sha256().hexdigest(), "raw")
NEIGHBOURS_TRIED = 4
PARTIAL = ".part"
_BAD_DISK = (errno.EIO, errno.EROFS, errno.EACCES)

log = logging.getLogger(__name__)


class NoRoom(GuestFailure):
    pass


@dataclass
class Demand:
    """The callers that want one image. They download it in turn, each from where the last ended."""

    callers: int = 0
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    received: int = 0
    size: int = 0
    # How often the file has been found whole. Those who waited share that too.
    checks: int = 0
    # The room that has been made for its download.
    room: int = 0
    # How often each origin has failed, and how it last did. Those who waited share a failure.
    failures: Counter[str] = field(default_factory=Counter)
    last_failure: dict[str, GuestFailure] = field(default_factory=dict)


class ImageCache:
    def __init__(
        self, runtime: Runtime, directory: Path, limit_bytes: int, source_host: str | None = None
    ) -> None:
        self._runtime, self._directory, self._limit_bytes = runtime, directory, limit_bytes
        self._source_host = source_host
        self.demands: dict[str, Demand] = {}
        self.from_neighbour: Callable[[Neighbour, str], Source] | None = None
        self.from_site: Callable[[ImageFile], Source] | None = None
        # What the machine's guests leave of its disk. It lowers the bound.
        self.spare_bytes: Callable[[], int] = lambda: limit_bytes
        self.has_changed = asyncio.Event()
        directory.mkdir(parents=True, exist_ok=True)

    def path_of(self, sha256: str) -> Path:
        return self._directory / sha256

    def held(self) -> tuple[str, ...]:
        return tuple(sorted(path.name for path in self._directory.glob("[0-9a-f]" * 64)))

    @asynccontextmanager
    async def holding(self, image: ImageSource, may_overflow: bool = True) -> AsyncIterator[Path]:
        """Fetch it if need be, and keep it meanwhile. A cancelled download can be resumed."""
        path, origin = self.path_of(image.sha256), _origin(image)
        demand = self.demands.setdefault(image.sha256, Demand())
        demand.callers, failures = demand.callers + 1, demand.failures[origin]
        checks = demand.checks
        try:
            async with demand.turn:
                if image.sha256 == NO_IMAGE.sha256:
                    with suppress(OSError):  # The download then fails.
                        path.touch()
                if demand.checks == checks and path.exists():
                    await self._drop_if_damaged(path)
                    demand.checks += 1
                if path.exists():
                    os.utime(path)
                elif demand.failures[origin] > failures:
                    raise demand.last_failure[origin]
                else:
                    await self._fetch(image, demand, may_overflow)
                    demand.checks += 1
            yield path
        finally:
            demand.callers -= 1
            if not demand.callers:
                del self.demands[image.sha256]

    async def _drop_if_damaged(self, path: Path) -> None:
        try:
            is_whole = await checksum(path) == path.name
        except OSError as error:
            if error.errno != errno.EIO:
                raise GuestFailure(f"Cannot check the image: {error.strerror}.") from None
            is_whole = False
        if not is_whole:
            log.warning("the cached image %s is damaged, so it is fetched again", path.name)
            path.unlink()

    async def _fetch(self, image: ImageSource, demand: Demand, may_overflow: bool) -> None:
        draft = self.path_of(image.sha256 + PARTIAL)

        def admit(chunk: Chunk) -> None:
            demand.received, demand.size = chunk.offset + len(chunk.data), chunk.size
            if (needed := max(demand.received, chunk.size)) > demand.room:
                if not self.make_room(needed, image.sha256, may_overflow):
                    raise OSError(
                        errno.ENOSPC,
                        f"it does not fit in the host's cache of {self._bound() >> 20} MB, "
                        "beside the images that guests use or that are staged",
                    )
                demand.room = needed

        failure = GuestFailure(
            "Cannot fetch the image: no other host has it.", is_guests_fault=True
        )
        self.has_changed.set()
        try:
            for source, is_web in self._sources(image):
                attempt = partial(download, draft, image.sha256, source, admit)
                try:
                    self._directory.mkdir(exist_ok=True)  # Somebody may have needed the room.
                    await (patiently(self._runtime, attempt) if is_web else attempt())
                    draft.replace(self.path_of(image.sha256))
                    return
                except FAILURES as error:
                    if isinstance(error, OSError) and error.errno == errno.ENOSPC:
                        draft.unlink(missing_ok=True)
                        cause = f"Cannot fetch the image: {error.strerror}."
                        failure = NoRoom(cause, is_guests_fault=True)
                        break
                    cause = f"Cannot fetch the image: {str(error).rstrip('.')}."
                    is_own_disk = isinstance(error, OSError) and error.errno in _BAD_DISK
                    failure = GuestFailure(cause, is_guests_fault=not is_own_disk)
            demand.failures[_origin(image)] += 1
            demand.last_failure[_origin(image)] = failure
            raise failure
        finally:
            demand.room = 0
            self.has_changed.set()

    def _sources(self, image: ImageSource) -> list[tuple[Source, bool]]:
        """Each with whether it is the image's own server."""
        sources = []
        if self.from_neighbour is not None:
            count = min(NEIGHBOURS_TRIED, len(image.neighbours))
            neighbours = self._runtime.random.sample(image.neighbours, count)
            sources = [(self.from_neighbour(each, image.sha256), False) for each in neighbours]
        if image.file and self.from_site is not None:
            sources.append((self.from_site(image.file), False))
        if image.location:
            sources.append((partial(from_web, image.location, self._source_host), True))
        return sources

    def _bound(self) -> int:
        return min(self._limit_bytes, self.spare_bytes())

    def overflow_bytes(self) -> int:
        """What the images in use take of the room for disks."""
        stats = (self.path_of(name).stat() for name in self.held())
        return max(0, sum(each.st_size for each in stats if each.st_nlink > 1) - self._limit_bytes)

    def make_room(self, size: int, sha256: str | None = None, may_overflow: bool = True) -> bool:
        """Evict what has gone unused longest, until that image fits beside the other downloads.

        With no image, it is a guest that needs the room. If it cannot fit, nothing is evicted.
        """
        room, idle = self._bound() if sha256 else self.spare_bytes(), []
        for path in self._directory.glob("*"):
            name, stat = path.name.removesuffix(PARTIAL), path.stat()
            if name == sha256:
                continue
            demand = self.demands.get(name)
            room -= max(stat.st_size, demand.room if demand else 0)
            if demand is None and stat.st_nlink == 1:
                idle.append((stat.st_mtime_ns, path, stat.st_size))
        # So that no tenant's images keep another's off a host that has room.
        overflows = sha256 and may_overflow and size <= self._limit_bytes
        beyond = self.spare_bytes() - self._bound() if overflows else 0
        if room + beyond + sum(freed for *_, freed in idle) < size:
            return False
        for _, path, freed in sorted(idle):
            if room < size:
                path.unlink()
                room += freed
        return True


def _origin(image: ImageSource) -> str:
    """Images with the same bytes can come from different places, which fail apart."""
    if image.file:
        return image.file.name
    return image.location or " ".join(each.host for each in image.neighbours)
