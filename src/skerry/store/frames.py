"""The layout that log and snapshot files share: a header, then a chain of checksummed frames.

    header  magic (8) | version (2) | salt (8) | CRC-32 (4)
    frame   salt (8) | previous CRC (4) | length (4) | CRC-32 (4) | MessagePack

The chain keeps a leftover frame from passing as the next one. The random salt lets a reader look
past a bad frame for a good one, which tells damage from a write that a crash cut short.

The version is 1, or the format of the release that a group has moved on to. The layout is the same,
but an older release refuses such a file, whose records it would spoil.
"""

import struct
from typing import Any, TypeVar
from zlib import crc32

import msgspec

from skerry.runtime.errors import Invalid
from skerry.runtime.release import FORMAT, V0_9

T = TypeVar("T")

FORMAT_VERSION = 1
SALT_BYTES = 8
_HEADER = struct.Struct(">8sH8s")
_FRAME = struct.Struct(">8sII")
_CRC = struct.Struct(">I")
_encode = msgspec.msgpack.Encoder().encode


def version_for(group_format: int) -> int:
    return group_format if group_format >= V0_9 else FORMAT_VERSION


class Damaged(Invalid):
    """Stored bytes are not what was written."""


class FrameWriter:
    def __init__(self, salt: bytes, previous_crc: int = 0) -> None:
        self._salt, self._crc = salt, previous_crc

    def header(self, magic: bytes, group_format: int = 0) -> bytes:
        header = _HEADER.pack(magic, version_for(group_format), self._salt)
        return header + _CRC.pack(crc32(header))

    def frame(self, record: Any) -> bytes:
        payload = _encode(record)
        head = _FRAME.pack(self._salt, self._crc, len(payload))
        self._crc = crc32(payload, crc32(head))
        return b"".join((head, _CRC.pack(self._crc), payload))


class FrameReader:
    def __init__(self, magic: bytes, data: bytes) -> None:
        self._data, self._crc = data, 0
        self.offset = _HEADER.size + _CRC.size
        header = data[: _HEADER.size]
        if data[_HEADER.size : self.offset] != _CRC.pack(crc32(header)):
            raise Damaged("The file's header fails its checksum.")
        found, version, self._salt = _HEADER.unpack(header)
        if version != version_for(min(version, FORMAT)):
            raise Invalid(
                f"The file has format {version}, which this Skerry cannot read. Nothing was"
                " changed. Use the version of Skerry that wrote it."
            )
        self.version: int = version
        if found != magic:
            raise Damaged(f"The file is not of the kind {magic.decode()}.")

    def continue_with(self, data: bytes) -> None:
        """Go on to the file's next piece, which starts with a frame."""
        self._data, self.offset = data, 0

    def next(self, decoder: msgspec.msgpack.Decoder[T]) -> T | None:
        """The next record, or None where the chain ends."""
        frame = self._frame_at(self.offset)
        if frame is None or frame[0] != self._crc:
            return None
        _, crc, payload = frame
        try:
            record = decoder.decode(payload)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise Damaged(f"A record cannot be read: {error}") from None
        self._crc = crc
        self.offset += _FRAME.size + _CRC.size + len(payload)
        return record

    def has_stranded_frame(self) -> bool:
        """Whether a whole frame lies beyond the end of the chain."""
        offset = self.offset - 1
        while (offset := self._data.find(self._salt, offset + 1)) >= 0:
            if self._frame_at(offset):
                return True
        return False

    def writer(self) -> FrameWriter:
        return FrameWriter(self._salt, self._crc)

    def _frame_at(self, offset: int) -> tuple[int, int, memoryview] | None:
        data, start = memoryview(self._data), offset + _FRAME.size + _CRC.size
        if start > len(data):
            return None
        salt, previous_crc, length = _FRAME.unpack_from(data, offset)
        (crc,) = _CRC.unpack_from(data, offset + _FRAME.size)
        payload = data[start : start + length]
        if salt != self._salt or len(payload) != length:
            return None
        if crc != crc32(payload, crc32(data[offset : offset + _FRAME.size])):
            return None
        return previous_crc, crc, payload
