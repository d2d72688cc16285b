"""What listings keep on a node's disk. A file that is lost or damaged is done without."""

import logging
from collections.abc import Iterator
from typing import TypeVar

import msgspec
import zstandard

from skerry.listing.protocol import COMPRESSION_LEVEL
from skerry.runtime import Runtime
from skerry.runtime.disk import Disk

T = TypeVar("T")
log = logging.getLogger(__name__)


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


def _packed(value: object) -> Iterator[bytes]:
    """A generator, so that the disk's thread does the work."""
    compressor = zstandard.ZstdCompressor(COMPRESSION_LEVEL, write_checksum=True)
    yield compressor.compress(msgspec.msgpack.encode(value))


def _unpack(saved: bytes, kind: type[T]) -> T:
    # As a stream, because `decompress` would allocate whatever a damaged header claims.
    stream = zstandard.ZstdDecompressor().decompressobj()
    return msgspec.msgpack.decode(stream.decompress(saved), type=kind)
