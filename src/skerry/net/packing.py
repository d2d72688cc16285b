"""Sends a burst of frames over a quiet link in a few packets.

TCP counts packets, however small. A link that has been quiet may have ten on their way, or as few
as two if it has lost some, and the rest wait a whole round trip. So a burst's frames wait a few
milliseconds for each other, and leave compressed together (see journal/design/quiet-links.md).

A large message between sites is compressed by itself. Most are a group's replicated rows, which
shrink to a fifth (journal/design/cheaper-projects.md).
"""

import asyncio

import msgspec
import zstandard

from skerry.net.link import Link
from skerry.runtime import Clock

# For what part of a round trip a frame waits for others, by the writes that are on their way.
HOLDS = (0.0, 0.0, 0.02, 0.04, 0.08, 0.1, 0.12)
# Frames that come further apart than this part of a round trip fit the window as they are.
BURST_GAP = 0.08
# A probe that met a lost packet or a pause seems to have taken longer.
LONGEST_ROUND_TRIP_S = 0.25
# A link that has been in use for this long has a window that suits it.
SETTLED_AFTER_S = 2.0
# A larger frame fills its own packets.
MAX_PACKED_FRAME_BYTES = 4096
MAX_PACK_BYTES = 1 << 16
# It holds a batch of replicated entries.
MAX_SQUEEZED_BYTES = 2 << 20

_compress = zstandard.ZstdCompressor(1).compress
_decompress = zstandard.ZstdDecompressor().decompress
_decode_frames = msgspec.msgpack.Decoder(list[bytes]).decode


class Packer:
    def __init__(self, link: Link, clock: Clock, kind: int) -> None:
        """A pack is itself a frame, of that `kind`."""
        self._link, self._now, self._kind = link, clock.monotonic, kind
        self._held: list[bytes] = []
        self._held_bytes = 0
        self._timer: asyncio.TimerHandle | None = None
        self._written_at: list[float] = []
        self._busy_since = self._offered_at = self._now()

    def send(self, frame: bytes, round_trip_s: float, may_wait: bool) -> None:
        """A frame that may not wait takes the held ones along, unless the window is filling up."""
        round_trip_s = min(round_trip_s, LONGEST_ROUND_TRIP_S)
        now, written_at = self._now(), self._written_at
        is_in_burst, self._offered_at = now - self._offered_at < BURST_GAP * round_trip_s, now
        while written_at and written_at[0] < now - round_trip_s:
            del written_at[0]
        if not written_at:
            self._busy_since = now
        may_wait |= len(written_at) == len(HOLDS) - 1
        if len(frame) > MAX_PACKED_FRAME_BYTES:
            self.flush()
            return self._write(frame)
        if not self._held:
            hold_s = HOLDS[len(written_at)] * round_trip_s
            is_settled = now - self._busy_since > SETTLED_AFTER_S
            if is_settled or not (hold_s and is_in_burst and may_wait):
                return self._write(frame)
            self._timer = asyncio.get_running_loop().call_later(hold_s, self.flush)
        self._held.append(frame)
        self._held_bytes += len(frame)
        if not may_wait or self._held_bytes > MAX_PACK_BYTES // 2:
            self.flush()

    def flush(self) -> None:
        frames, self._held, self._held_bytes = self._held, [], 0
        if self._timer:
            self._timer.cancel()
            self._timer = None
        if len(frames) > 1:
            encode = msgspec.msgpack.encode
            self._write(encode((self._kind, 0, "", _compress(encode(frames)))))
        elif frames:
            self._write(frames[0])

    def _write(self, frame: bytes) -> None:
        self._written_at.append(self._now())
        del self._written_at[: 1 - len(HOLDS)]
        self._link.send(frame)


def unpack(body: msgspec.Raw) -> list[bytes]:
    """Raises msgspec.DecodeError, also for a pack that would be too large."""
    return _decode_frames(expanded(body, MAX_PACK_BYTES))


def squeezed(frame: bytes, kind: int) -> bytes:
    """A frame of that `kind` which holds this one, if that is shorter."""
    if len(frame) > MAX_SQUEEZED_BYTES:
        return frame
    return min(frame, msgspec.msgpack.encode((kind, 0, "", _compress(frame))), key=len)


def expanded(body: msgspec.Raw, most_bytes: int = MAX_SQUEEZED_BYTES) -> bytes:
    packed = msgspec.msgpack.decode(body, type=bytes)
    try:
        if not 0 <= zstandard.frame_content_size(packed) <= most_bytes:
            raise msgspec.DecodeError("The pack is too large.")
        return _decompress(packed)
    except zstandard.ZstdError as error:
        raise msgspec.DecodeError(str(error)) from None
