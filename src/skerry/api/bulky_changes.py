"""Paces a project's bulky changes to what the links to other sites can carry in time.

Servers' metadata and images' records are copied across the fleet, and are promised to show there
within seconds. A site can take them a hundred times faster than a far link carries them. So a
change waits for the ones before it, and is refused if that would take too long. It is charged for
the bytes in which it differs from the one before (see journal/design/bulky-changes.md).
"""

import asyncio
from collections.abc import Callable
from typing import NamedTuple

import msgspec
import zstandard

from skerry.runtime import Runtime
from skerry.runtime.errors import Overloaded

UNCOUNTED_BYTES = 1024
MAX_WAIT_S = 5.0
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


class _Kind(NamedTuple):
    noun: str
    copied_part: Callable[[bytes], bytes]
    # For one node. A site's three together stay within what the slowest link carries.
    bytes_per_s: int
    burst_bytes: int


SERVERS = _Kind("servers' metadata", _metadata_in, 150_000, 300_000)
IMAGES = _Kind("images' properties", bytes, 20_000, 60_000)


class _Account(NamedTuple):
    paid_until: float
    latest: bytes
    latest_packed_bytes: int


class BulkyChanges:
    def __init__(self, runtime: Runtime) -> None:
        self._now, self._counts = runtime.clock.monotonic, runtime.counts
        self._accounts: dict[tuple[str, str], _Account] = {}

    async def pace(self, project_id: str, pattern: str, body: bytes) -> None:
        kind = _kind_of(pattern)
        if not kind or len(copied := kind.copied_part(body)) <= UNCOUNTED_BYTES:
            return
        key, now, copied = (project_id, kind.noun), self._now(), copied[:REMEMBERED_BYTES]
        account = self._accounts.get(key) or _Account(now, b"", 0)
        wait_s = account.paid_until - now - kind.burst_bytes / kind.bytes_per_s
        if wait_s > MAX_WAIT_S:
            raise Overloaded(
                f"This project changes its {kind.noun} faster than other sites can be told. "
                "Nothing was done. Slow down."
            )
        new_bytes = max(len(_compress(account.latest + copied)) - account.latest_packed_bytes, 0)
        paid_until = max(account.paid_until, now) + new_bytes / kind.bytes_per_s
        self._accounts.pop(key, None)
        self._accounts[key] = _Account(paid_until, copied, len(_compress(copied)))
        if len(self._accounts) > MAX_PROJECTS:
            del self._accounts[next(iter(self._accounts))]
        if wait_s > 0:
            self._counts["bulky_changes_paced"] += 1
            await asyncio.sleep(wait_s)


def _kind_of(pattern: str) -> _Kind | None:
    if pattern in ("/image/v2/images", "/image/v2/images/{id}"):
        return IMAGES
    return SERVERS if "/servers" in pattern else None
