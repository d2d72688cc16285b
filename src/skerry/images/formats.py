"""What a disk file's first bytes say, checked before any of QEMU's code may open it.

Even `qemu-img info` opens the other files that a qcow2 header names. The layout is that of QEMU's
docs/interop/qcow2.rst.
"""

import struct
import zlib
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from typing import NamedTuple

from skerry.runtime.errors import Invalid

HEAD_BYTES = 512
MAX_VIRTUAL_BYTES = 1 << 44
_ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"
# How files begin that are often registered as raw, which is the clients' default.
_NOT_RAW = {
    b"QFI\xfb": "qcow2",
    b"QED\0": "QED",
    b"KDMV": "VMDK",
    b"vhdxfile": "VHDX",
    b"conectix": "VHD",
    b"<<< ": "VDI",
    b"\x1f\x8b\x08": "gzip",
    b"\xfd7zXZ": "xz",
    _ZSTD_MAGIC: "zstd",
    b"BZh": "bzip2",
    b"PK\x03\x04": "zip",
}
_QCOW2 = struct.Struct(">4sIQIIQIIQQIIQQ")
# QEMU opens no file with larger ones.
_MAX_REFCOUNT_TABLE_BYTES, _MAX_L1_TABLE_BYTES = 8 << 20, 32 << 20
_DIRTY, _CORRUPT, _DATA_FILE, _COMPRESSION, _SUBCLUSTERS = 1, 2, 4, 8, 16
# The parts of a table's entry.
_READS_AS_ZEROS, _OFFSET, _IS_COMPRESSED = 1, (1 << 56) - 512, 1 << 62
_SECTOR, _WORDS_AT_ONCE = 512, 8192
_CUT_SHORT = "The image has been cut short, as by a broken download."

# Takes an offset and a length.
Read = Callable[[int, int], Awaitable[bytes]]


class _Header(NamedTuple):
    magic: bytes
    version: int
    backing_offset: int
    backing_length: int
    cluster_bits: int
    virtual_size: int
    encryption: int
    l1_entries: int
    l1_offset: int
    refcounts_offset: int
    refcounts_clusters: int
    snapshots: int
    snapshots_offset: int
    features: int


def check_head(head: bytes, disk_format: str) -> None:
    """For a file whose size is not known yet."""
    virtual_size(head, disk_format, 1 << 63)


def virtual_size(head: bytes, disk_format: str, file_size: int) -> int:
    """Raises Invalid unless the file has that format, and is a whole disk by itself."""
    kind = next((kind for magic, kind in _NOT_RAW.items() if head.startswith(magic)), "raw")
    if kind != disk_format:
        raise Invalid(f"The image is registered as {disk_format}, but it is a {kind} file.")
    if kind == "raw":
        return file_size
    header = _header(head)
    if flaw := _flaw_in(header, file_size):
        raise Invalid(f"The image {flaw}.")
    return header.virtual_size


async def check_qcow2_end(head: bytes, file_size: int, read: Read) -> None:
    """The file must hold all that its tables name, as QEMU reads zeros past its end.

    The header has been checked.
    """
    header = _header(head)
    if await _last_counted(head, read) >= file_size:
        raise Invalid(_CUT_SHORT)
    cluster, last_packed = 1 << header.cluster_bits, 0
    # A compressed cluster's entry has its offset, and above that how many more sectors it touches.
    offset_bits = 70 - header.cluster_bits
    async for disk_offset, entries, bitmaps in _l2_pieces(header, file_size, read):
        for index, entry in enumerate(entries):
            if entry & _IS_COMPRESSED:
                sectors, start = divmod(entry & (_IS_COMPRESSED - 1), 1 << offset_bits)
                last_sector = start - start % _SECTOR + sectors * _SECTOR
                if max(start, last_sector) >= file_size:
                    raise Invalid(_CUT_SHORT)
                if last_sector + _SECTOR > file_size:
                    last_packed = max(last_packed, start)
            elif (start := entry & _OFFSET) and start + cluster > file_size:
                used = 0 if entry & _READS_AS_ZEROS else cluster
                if bitmaps:
                    used = (bitmaps[index] & 0xFFFF_FFFF).bit_length() * cluster // 32
                used = min(used, header.virtual_size - disk_offset - index * cluster)
                if used > 0 and start + used > file_size:
                    raise Invalid(_CUT_SHORT)
    # No table says where in its last sector a compressed cluster ends.
    if last_packed:
        data = await read(last_packed, file_size - last_packed)
        if not (_holds_frame(data) if data.startswith(_ZSTD_MAGIC) else _inflates(data, cluster)):
            raise Invalid(_CUT_SHORT)


async def _last_counted(head: bytes, read: Read) -> int:
    """The offset of the last cluster that the file counts as used."""
    header = _header(head)
    cluster = 1 << header.cluster_bits
    bits = 1 << min(int.from_bytes(head[96:100]), 6) if header.version == 3 else 16
    length = min(header.refcounts_clusters * cluster, _MAX_REFCOUNT_TABLE_BYTES)
    table = await read(header.refcounts_offset, length)
    if (index := (len(table.rstrip(b"\0")) - 1) // 8) < 0:
        return 0
    offset = int.from_bytes(table[8 * index : 8 * index + 8])
    last_bit = int.from_bytes(await read(offset & _OFFSET, cluster), "little").bit_length() - 1
    return max(offset, (8 * index * cluster + last_bit) // bits * cluster if last_bit >= 0 else 0)


async def _l2_pieces(
    header: _Header, file_size: int, read: Read
) -> AsyncIterator[tuple[int, Sequence[int], Sequence[int]]]:
    """Runs of L2 entries, each with where on the disk it begins, and any bitmaps of subclusters."""
    cluster, room = 1 << header.cluster_bits, file_size
    width = 2 if header.version == 3 and header.features & _SUBCLUSTERS else 1
    if 8 * header.l1_entries > _MAX_L1_TABLE_BYTES:
        raise Invalid("The image has a damaged qcow2 header.")
    async for first, tables in _words(read, header.l1_offset, header.l1_entries):
        for number, entry in enumerate(tables, first):
            if not (table := entry & _OFFSET):
                continue
            # It cannot hold more tables than this, which bounds the work by the file's size.
            if (room := room - cluster) < 0 or table + cluster > file_size:
                raise Invalid(_CUT_SHORT)
            async for at, words in _words(read, table, cluster // 8):
                disk_offset = (number * cluster // 8 + at) // width * cluster
                yield disk_offset, words[::width], words[1::2] if width == 2 else ()


async def _words(read: Read, offset: int, count: int) -> AsyncIterator[tuple[int, Sequence[int]]]:
    """A table of 64-bit numbers in pieces, each with the index of its first."""
    for first in range(0, count, _WORDS_AT_ONCE):
        data = await read(offset + 8 * first, 8 * min(_WORDS_AT_ONCE, count - first))
        yield first, struct.unpack_from(f">{len(data) // 8}Q", data)


def _inflates(data: bytes, size: int) -> bool:
    try:
        return len(zlib.decompressobj(-zlib.MAX_WBITS).decompress(data, size)) == size
    except zlib.error:
        return False


def _holds_frame(data: bytes) -> bool:
    """Python reads no zstd, but a frame's headers say where it ends (RFC 8878, 3.1.1)."""
    flags = int.from_bytes(data[4:5])
    is_one_segment, has_checksum = flags >> 5 & 1, flags >> 2 & 1
    # Past the flags, the window's size, the dictionary's id and the content's size.
    at = 5 + (1 - is_one_segment) + (0, 1, 2, 4)[flags & 3] + (is_one_segment, 2, 4, 8)[flags >> 6]
    while at + 3 <= len(data):
        block = int.from_bytes(data[at : at + 3], "little")
        is_last, repeats_one_byte = block & 1, block >> 1 & 3 == 1
        at += 3 + (1 if repeats_one_byte else block >> 3)
        if is_last:
            return at + 4 * has_checksum <= len(data)
    return False


def blank_qcow2() -> bytes:
    """An empty disk of 1 MiB. Its clusters are the header, two of refcounts, and the L1 table."""
    header = _Header(b"QFI\xfb", 2, 0, 0, 9, 1 << 20, 0, 32, 3 * 512, 512, 1, 0, 0, 0)
    clusters = _QCOW2.pack(*header), (2 * 512).to_bytes(8), (1).to_bytes(2) * 4, b""
    return b"".join(cluster.ljust(512, b"\0") for cluster in clusters)


def _header(head: bytes) -> _Header:
    return _Header(*_QCOW2.unpack_from(head.ljust(_QCOW2.size, b"\0")))


def _flaw_in(header: _Header, file_size: int) -> str | None:
    features = header.features if header.version == 3 else 0
    if header.backing_offset or features & _DATA_FILE:
        return "refers to another file, which a guest may not read"
    if header.version not in (2, 3) or not 9 <= header.cluster_bits <= 21:
        return "has a damaged qcow2 header"
    if header.encryption:
        return "is encrypted, and no host has its key"
    if features & _CORRUPT:
        return "is marked as corrupt"
    if features & ~(_DIRTY | _COMPRESSION | _SUBCLUSTERS):
        return "uses a feature of qcow2 that Skerry does not know"
    cluster = 1 << header.cluster_bits
    mapped = header.l1_entries * cluster * cluster // (16 if features & _SUBCLUSTERS else 8)
    if not 0 < header.virtual_size <= min(mapped, MAX_VIRTUAL_BYTES):
        return f"claims a size of {header.virtual_size} bytes, which it cannot have"
    if max(header.l1_offset + 8 * header.l1_entries, header.refcounts_offset) > file_size:
        return "has been cut short"
    return None
