"""Paces large metadata of servers, which listings promise to show across the fleet within seconds.

A change waits for the ones before it. Listings' streams are compressed, so it is charged for the
bytes in which it differs from the one before (see journal/design/bulky-changes.md).
"""

import asyncio

import msgspec
import zstandard

from skerry.runtime import Runtime
from skerry.runtime.pace import UNCOUNTED_BYTES as UNCOUNTED_BYTES
from skerry.runtime.pace import Pace

# For one node.
BYTES_PER_S, BURST_BYTES = 150_000, 300_000
MAX_PROJECTS = 256
REMEMBERED_BYTES = 128 << 10

_compress = zstandard.ZstdCompressor(1).compress


class _Labels(msgspec.Struct):
    metadata: msgspec.Raw = msgspec.field(default_factory=msgspec.Raw)


class _ServerChange(_Labels):
    server: _Labels | None = None
    rebuild: _Labels | None = None


def _metadata_in(body: bytes) -> bytes:
    try:
        change = msgspec.json.decode(body, type=_ServerChange)
    except (ValueError, msgspec.DecodeError, RecursionError):
        return b""  # Its route will refuse it.
    return bytes((change.server or change.rebuild or change).metadata)


class BulkyChanges:
    def __init__(self, runtime: Runtime) -> None:
        self._pace = Pace(runtime.clock.monotonic, BYTES_PER_S, BURST_BYTES)
        self._counts = runtime.counts
        # By project: its latest metadata, and their compressed size.
        self._latest: dict[str, tuple[bytes, int]] = {}

    async def pace(self, project_id: str, pattern: str, body: bytes) -> None:
        if "/servers" not in pattern or len(copied := _metadata_in(body)) <= UNCOUNTED_BYTES:
            return
        copied, (latest, packed) = copied[:REMEMBERED_BYTES], self._latest.get(project_id, (b"", 0))
        wait_s = self._pace.charge(project_id, len(_compress(latest + copied)) - packed)
        self._latest.pop(project_id, None)
        self._latest[project_id] = copied, len(_compress(copied))
        if len(self._latest) > MAX_PROJECTS:
            del self._latest[next(iter(self._latest))]
        if wait_s > 0:
            self._counts["bulky_changes_paced"] += 1
            await asyncio.sleep(wait_s)
