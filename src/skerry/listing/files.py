"""What listings keep on a node's disk. A file that is lost or damaged is done without."""

import logging
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import chain
from typing import TypeVar

import msgspec
import zstandard

from skerry.listing.protocol import COMPRESSION_LEVEL
from skerry.runtime import Runtime
from skerry.runtime.disk import Disk

T = TypeVar("T")
log = logging.getLogger(__name__)

# A log is written anew once it is this much longer than twice its first value.
SPARE_BYTES = 1 << 20


async def save(disk: Disk, name: str, value: object) -> bool:
    """The value must not change meanwhile. False if the disk failed."""
    try:
        await disk.replace(name, _packed(value))
    except OSError as error:
        log.warning("cannot save %s: %s", name, error)
        return False
    return True


async def load(runtime: Runtime, disk: Disk, name: str, kind: type[T]) -> T | None:
    try:
        return await runtime.offload(_unpack, await disk.read(name), kind)
    except FileNotFoundError:
        pass
    except (OSError, zstandard.ZstdError, msgspec.DecodeError) as error:
        log.warning("cannot read %s: %s", name, error)
    return None


class Log:
    """Values that add up. It is read whole or not at all, but for a last one that a crash tore."""

    def __init__(self, runtime: Runtime, disk: Disk | None, name: str) -> None:
        self._runtime, self._disk, self._name = runtime, disk, name
        self._end, self._full_at, self._is_failing = 0, 0, False

    @property
    def is_full(self) -> bool:
        return self._end > self._full_at

    def begin_anew(self) -> None:
        """At the next addition."""
        self._full_at = 0

    async def load(self, kind: type[T]) -> list[T]:
        values, rest = list[T](), b""
        with suppress(OSError):
            rest = await self._disk.read(self._name) if self._disk else b""
        with suppress(zstandard.ZstdError, msgspec.DecodeError):
            while rest:
                stream = zstandard.ZstdDecompressor().decompressobj()
                value = msgspec.msgpack.decode(stream.decompress(rest), type=kind)
                if not stream.eof:
                    break
                values.append(value)
                rest = stream.unused_data
        return [] if zstandard.FRAME_HEADER in rest[1:] else values

    async def add(self, value: object, whole: Iterable[object]) -> None:
        """`whole` is the sum of all values, in small pieces, to begin the file with."""
        if (disk := self._disk) is None:
            return
        try:
            if self._end and not self.is_full:
                # With the start of the next, by which a damaged value is told from a torn one.
                frame = b"".join(_packed(value))
                await disk.write_synced(self._name, self._end, frame + zstandard.FRAME_HEADER)
                self._end += len(frame)
            else:
                frames = chain.from_iterable(map(_packed, whole))
                frame = b"".join(await self._runtime.long_work.collect(self._name, frames))
                await disk.replace(self._name, [frame + zstandard.FRAME_HEADER])
                self._end, self._full_at = len(frame), 2 * len(frame) + SPARE_BYTES
            self._is_failing = False
        except OSError as error:
            if not self._is_failing:
                log.warning("cannot save %s: %s", self._name, error)
            self._end, self._is_failing = 0, True
            with suppress(OSError):
                await disk.remove(self._name)


def _packed(value: object) -> Iterator[bytes]:
    """A generator, so that the disk's thread does the work."""
    compressor = zstandard.ZstdCompressor(COMPRESSION_LEVEL, write_checksum=True)
    yield compressor.compress(msgspec.msgpack.encode(value))


def _unpack(saved: bytes, kind: type[T]) -> T:
    # As a stream, because `decompress` would allocate whatever a damaged header claims.
    stream = zstandard.ZstdDecompressor().decompressobj()
    return msgspec.msgpack.decode(stream.decompress(saved), type=kind)
