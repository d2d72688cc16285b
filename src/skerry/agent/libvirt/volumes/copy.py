"""A host's copy of a volume. It serves one session of one front at a time.

Each session has a daemon, a port and a key of its own, so no earlier writer can come back. A copy
is marked from a session's start until its front says that every write has reached every copy.

Its file begins with a header. The front writes an ever higher stamp there, so a copy whose host
has come back with an old disk is behind the others. The header also has the volume's size.
"""

import asyncio
import errno
import os
import socket
from contextlib import suppress
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct

from skerry.agent.libvirt.daemon import in_thread
from skerry.agent.libvirt.volumes.storage_daemon import StorageDaemon
from skerry.net.rpc import Method
from skerry.runtime.disk import DirectoryDisk, private_opener, sync_directory
from skerry.runtime.errors import Conflict

EXPORT = "copy"
HEADER_BYTES, SECTOR = 1 << 16, 512
# The last front hears of a new turn when the copy does, and has so long to end its session.
CLOSE_WITHIN_S = 2.0


class Opening(Struct, frozen=True):
    host: str
    volume_id: str
    turn: int
    # The front will write all of it, so a missing file may be made.
    may_be_blank: bool


class Ticket(Struct, frozen=True):
    port: Annotated[int, Meta(gt=0, lt=1 << 16)]
    key: Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]
    # Its last session was not closed, so it may have a write that another copy lacks.
    was_marked: bool
    stamp: Annotated[int, Meta(ge=0, lt=1 << 62)]
    # It has been written since its agent started, so it is not an old copy that was put back.
    is_fresh: bool


OPEN = Method[Opening, Ticket]("volume.open", Opening, Ticket)
# Takes the copy's host, the volume, and the session's key.
CLOSE = Method[tuple[str, str, str], None]("volume.close", tuple[str, str, str], None)


class Copy:
    def __init__(self, directory: Path, disk: DirectoryDisk) -> None:
        self.file, self._mark, self._disk = directory / "data.raw", directory / "session", disk
        self._daemon = StorageDaemon(directory / "copy")
        self.lock = asyncio.Lock()
        self._first_stamp = -1 if self._daemon.is_running else self._number_at(0)

    async def open(self, asked: Opening, size: int, listener: socket.socket, key: str) -> Ticket:
        daemon, was_marked = self._daemon, self._mark.exists()
        await daemon.kill()
        if not (asked.may_be_blank or await in_thread(self.is_whole)):
            raise Conflict(f"{asked.host} has lost its copy, or part of it.")
        stamp = await in_thread(self._number_at, 0)
        await asyncio.gather(
            daemon.start(listener, {asked.host: key}),
            self._disk.replace(self._mark.name, [key.encode()]),
            in_thread(self._grow, size),
        )
        file = {"driver": "file", "filename": str(self.file.absolute()), "discard": "unmap"}
        await daemon.ask("blockdev-add", node_name=EXPORT, **file)
        await daemon.export(EXPORT, EXPORT, writable=True, writethrough=True)
        return Ticket(listener.getsockname()[1], key, was_marked, stamp, stamp != self._first_stamp)

    async def close(self, key: str) -> None:
        async with self.lock:
            with suppress(FileNotFoundError):
                if self._mark.read_text() == key:
                    await self._daemon.kill()
                    self._mark.unlink()

    async def shut(self, awaits_close: bool) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(CLOSE_WITHIN_S):
                while awaits_close and self._daemon.is_running:
                    await asyncio.sleep(0.002)
        async with self.lock:
            await self._daemon.kill()

    async def erase(self) -> None:
        await self.shut(awaits_close=False)
        await self._disk.remove(self.file.name)

    def is_whole(self) -> bool:
        with suppress(OSError):
            return 0 < self._number_at(SECTOR) <= self.file.stat().st_size - HEADER_BYTES
        return False

    def _number_at(self, offset: int) -> int:
        with suppress(FileNotFoundError), self.file.open("rb") as file:
            return int.from_bytes(os.pread(file.fileno(), 8, offset))
        return 0

    def _grow(self, size: int) -> None:
        if self._number_at(SECTOR) < size or not self.is_whole():
            with open(private_opener(self.file, os.O_RDWR | os.O_CREAT), "r+b") as file:
                file.truncate(HEADER_BYTES + size)
                os.fsync(file.fileno())
                os.pwrite(file.fileno(), size.to_bytes(8), SECTOR)
                os.fsync(file.fileno())
            sync_directory(self.file.parent)


def listen(host: str, ports: tuple[int, int]) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    for port in range(ports[0], ports[1] + 1):
        with suppress(OSError):
            listener = socket.create_server((host, port), family=family)
            # QEMU 7.2's server does not set this, and a read would wait 40 ms for an ACK.
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            return listener
    raise OSError(errno.EADDRINUSE, "It has no free port for a volume")
