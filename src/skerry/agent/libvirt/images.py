"""A machine's cache of images, each in a file named for its SHA-256.

A file gets that name only once it is verified and synced. Together with the download under way,
the files never exceed the bound. A guest holds its image by a hard link, so the link count says
which are in use, and those are never evicted.
"""

import asyncio
import hashlib
import os
import urllib.request
from collections.abc import Iterator
from http.client import HTTPException
from pathlib import Path

from skerry.agent.driver import GuestFailure
from skerry.compute.protocol import ImageSource
from skerry.runtime import Runtime

CHUNK_BYTES = 1 << 20
SILENCE_S = 30.0
DOWNLOAD_S = 3600.0


class ImageCache:
    def __init__(self, runtime: Runtime, directory: Path, limit_bytes: int) -> None:
        self._runtime, self._directory, self._limit_bytes = runtime, directory, limit_bytes
        self._draft = directory / "download"
        self._one_at_a_time = asyncio.Lock()
        self._downloads: dict[str, asyncio.Task[str | None]] = {}
        directory.mkdir(parents=True, exist_ok=True)
        self._draft.unlink(missing_ok=True)

    async def fetch(self, image: ImageSource) -> Path:
        """Callers share a download, and it goes on if they are cancelled."""
        path = self._directory / image.sha256
        try:
            os.utime(path)
        except FileNotFoundError:
            if image.sha256 not in self._downloads:
                download = self._download(image, path)
                self._downloads[image.sha256] = self._runtime.spawn(download, "fetch an image")
            if cause := await asyncio.shield(self._downloads[image.sha256]):
                raise GuestFailure(f"Cannot fetch the image: {cause}.") from None
        return path

    async def _download(self, image: ImageSource, path: Path) -> str | None:
        """Why it failed, if it did."""
        try:
            async with self._one_at_a_time:
                await self._runtime.offload(self._save, image, path)
        except (OSError, HTTPException, ValueError) as error:
            return str(error)
        finally:
            del self._downloads[image.sha256]
        return None

    def _save(self, image: ImageSource, path: Path) -> None:
        digest, size, room = hashlib.sha256(), 0, 0
        try:
            with self._draft.open("wb") as file:
                for chunk, announced in self._chunks(image.location):
                    size += len(chunk)
                    if max(size, announced) > room:
                        room = self._make_room(max(size, announced))
                    digest.update(chunk)
                    file.write(chunk)
                file.flush()
                os.fsync(file.fileno())
            if digest.hexdigest() != image.sha256:
                raise ValueError(f"its checksum is {digest.hexdigest()}, not {image.sha256}")
            self._draft.replace(path)
        finally:
            self._draft.unlink(missing_ok=True)

    def _chunks(self, location: str) -> Iterator[tuple[bytes, int]]:
        """Each comes with the length of the whole, or 0 if the server gave none."""
        clock = self._runtime.clock
        deadline = clock.monotonic() + DOWNLOAD_S
        with _web_only().open(location, timeout=SILENCE_S) as reply:
            announced = reply.length or 0
            while chunk := reply.read1(CHUNK_BYTES):
                if clock.monotonic() > deadline:
                    raise TimeoutError(f"it took more than {DOWNLOAD_S:.0f} s")
                yield chunk, announced
            if reply.length:
                raise ConnectionError(f"the connection ended {reply.length} bytes early")

    def _make_room(self, size: int) -> int:
        """Evict the least recently used until that much fits. Returns how much now does."""
        files = {path: path.stat() for path in self._directory.iterdir() if path != self._draft}
        idle = sorted((s.st_mtime_ns, path) for path, s in files.items() if s.st_nlink == 1)
        room = self._limit_bytes - sum(s.st_size for s in files.values())
        if room + sum(files[path].st_size for _, path in idle) < size:
            raise ValueError(
                f"it does not fit in the host's cache of {self._limit_bytes >> 20} MB, "
                "beside the images that guests use"
            )
        while room < size:
            _, path = idle.pop(0)
            path.unlink()
            room += files[path].st_size
        return room


def _web_only() -> urllib.request.OpenerDirector:
    """The usual opener also reads files and FTP, and obeys proxies in the environment."""
    opener = urllib.request.OpenerDirector()
    for handler in (
        urllib.request.HTTPHandler,
        urllib.request.HTTPSHandler,
        urllib.request.HTTPRedirectHandler,
        urllib.request.HTTPErrorProcessor,
        urllib.request.HTTPDefaultErrorHandler,
        urllib.request.UnknownHandler,
    ):
        opener.add_handler(handler())
    return opener
