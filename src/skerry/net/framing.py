"""Frames on a byte stream: four bytes of big-endian length, then that many bytes."""

from skerry.net.link import MAX_FRAME_BYTES
from skerry.runtime.errors import TooLarge


def framed(frame: bytes) -> bytes:
    return len(frame).to_bytes(4) + frame


class FrameReader:
    def __init__(self) -> None:
        self._partial = bytearray()
        self._needed = 4

    def feed(self, data: bytes) -> list[bytes]:
        """The frames that these bytes complete. Raises TooLarge before buffering such a frame."""
        if not self._partial:
            if 0 < int.from_bytes(data[:4]) == len(data) - 4 <= MAX_FRAME_BYTES:
                return [data[4:]]
        else:
            self._partial += data
            if len(self._partial) < self._needed:
                return []
            data = bytes(self._partial)
            self._partial.clear()
        frames = []
        start, size = 0, len(data)
        self._needed = 4
        while size - start >= 4:
            length = int.from_bytes(data[start : start + 4])
            if length > MAX_FRAME_BYTES:
                raise TooLarge(f"A frame of {length} bytes is past the limit of {MAX_FRAME_BYTES}.")
            end = start + 4 + length
            if end > size:
                self._needed = 4 + length
                break
            frames.append(data[start + 4 : end])
            start = end
        if start < size:
            self._partial += data[start:]
        return frames
