"""What a site gives its hosts to keep of each server, and asks back after a restore.

The agent never reads one. A keepsake that is lost or old only says less, and is sent again when its
host next attaches, so no failure here stops the agent.
"""

import asyncio
import logging
import os
from collections import defaultdict
from collections.abc import Container
from contextlib import suppress
from pathlib import Path

import msgspec

from skerry.agent.deletes import DeleteLog
from skerry.compute.agents.protocol import Keepsake
from skerry.runtime.disk import private_opener, sync_directory

log = logging.getLogger(__name__)

# In the agent's data directory. No host can have this name.
FILE_NAME = ".keepsakes"
# The file is written afresh once it has grown by this much more than its size at the last time.
SLACK_BYTES = 1 << 20

_encode = msgspec.json.Encoder().encode_lines
_decode = msgspec.json.Decoder(Keepsake).decode


class Keepsakes:
    """One line for each that came, so the last for a guest counts. It outlives the process at once,
    and the machine after `sync`. With no path it is only in memory."""

    def __init__(self, path: Path | None = None, has_real_guests: bool = False) -> None:
        self._path, self._has_real_guests = path, has_real_guests
        self._kept: defaultdict[str, dict[str, Keepsake]] = defaultdict(dict)
        self.deletes = DeleteLog(path and path.with_name(f"{path.name}.deletes"))
        self._room_bytes = 0
        self._is_synced, self._is_saved = True, True
        self._syncing = asyncio.Lock()
        with suppress(OSError):
            for line in path.read_bytes().splitlines() if path else ():
                with suppress(msgspec.DecodeError):
                    keepsake = _decode(line)
                    self._kept[keepsake.host][keepsake.server_id] = keepsake

    def on(self, host: str) -> list[Keepsake]:
        return list(self._kept[host].values())

    def keep(self, keepsakes: list[Keepsake]) -> None:
        if not keepsakes:
            return
        self.deletes.add([each.deleted for each in keepsakes if each.deleted])
        keepsakes = [each for each in keepsakes if each.body or not each.deleted]
        for keepsake in keepsakes:
            self._kept[keepsake.host][keepsake.server_id] = keepsake
        if self._path:
            self._save(self._path, _encode(keepsakes))

    @property
    def has_unsaved(self) -> bool:
        return self.deletes.has_unsaved or not self._is_saved

    def save_again(self) -> None:
        """What the disk has refused."""
        self.deletes.add([])
        if self._path:
            self._save(self._path, b"")

    def drop(self, host: str, server_id: str, erases: bool) -> None:
        """A real guest's user data is erased with its disk, and not when the file is next full."""
        if self._kept[host].pop(server_id, None) and erases and self._path:
            self._room_bytes = -1
            self._save(self._path, b"")

    def keep_only(self, host: str, server_ids: Container[str]) -> None:
        self._kept[host] = {i: each for i, each in self._kept[host].items() if i in server_ids}

    async def sync(self) -> None:
        """For real guests, whose disks outlive the machine."""
        async with self._syncing:
            if self._path and not self._is_synced:
                self._is_synced = True
                with suppress(OSError):
                    await asyncio.to_thread(_sync, [self._path, *self.deletes.paths])

    def _save(self, path: Path, lines: bytes) -> None:
        self._is_synced = False
        self._room_bytes -= len(lines)
        try:
            if self._room_bytes < 0:
                self._rewrite(path)
            else:
                with open(path, "ab", opener=private_opener) as file:
                    file.write(lines)
            self._is_saved = True
        except OSError as error:
            if self._is_saved:
                log.warning("cannot save what the site keeps of its servers here: %s", error)
            self._room_bytes, self._is_saved = -1, False  # Its last line may be torn.

    def _rewrite(self, path: Path) -> None:
        lines = _encode([each for kept in self._kept.values() for each in kept.values()])
        draft = path.with_name(f"{path.name}.new")
        with open(draft, "wb", opener=private_opener) as file:
            file.write(lines)
            if self._has_real_guests:  # Or a power cut could leave an empty file under the name.
                file.flush()
                os.fsync(file.fileno())
        draft.replace(path)
        self._room_bytes = len(lines) + SLACK_BYTES


def _sync(paths: list[Path]) -> None:
    for path in paths:
        with suppress(FileNotFoundError), path.open("rb") as file:
            os.fsync(file.fileno())
    sync_directory(paths[0].parent)
