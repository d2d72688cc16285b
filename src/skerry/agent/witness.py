"""The latest revision of its site that each host has been shown.

A site whose disks have all gone back cannot tell that from a power cut, but its hosts can. A
revision that is too old, or missing, only says less, so no failure here stops the agent.

It also dates the data directory, so that the site can tell a copy from before a host's latest step.
"""

import asyncio
import logging
import math
from contextlib import suppress

import msgspec

from skerry.runtime import Runtime
from skerry.runtime.budget import Budget
from skerry.runtime.disk import Disk

log = logging.getLogger(__name__)

# In the agent's data directory. No host can have this name.
DIRECTORY = ".seen"
SAVE_GAP_S = 2.0
# While hosts keep archives, which show a loss too, only a step that this one lacks is saved sooner.
ARCHIVED_GAP_S = 20.0
# So many steps are saved at once, or an agent that restarts just after one passes for an old copy.
PROMPT_SAVES_PER_S, PROMPT_SAVES = 0.1, 16


class Witness:
    def __init__(self, runtime: Runtime, disk: Disk | None, site: str, hosts: list[str]) -> None:
        self._runtime, self._disk, self._site, self._hosts = runtime, disk, site, hosts
        self._stored: dict[str, int] = {}
        self._latest, self._is_archived = 0, False
        self.site_has_archives = False
        self._has_stepped, self._step = False, 0
        # What was noted first after the latest step, once the disk has that or a later revision.
        self.saved_step = 0
        self._has_news, self._has_new_step = asyncio.Event(), asyncio.Event()

    async def open(self) -> None:
        if (disk := self._disk) is None:
            return
        try:
            if self._site in await disk.names():
                stored = await disk.read(self._site)
                self._stored = msgspec.json.decode(stored, type=dict[str, int])
        except (OSError, msgspec.DecodeError) as error:
            log.warning("cannot read the revision that %s last showed: %s", self._site, error)
        self._runtime.spawn(self._keep_saving(disk), "save the site's revision")

    def seen_by(self, host: str) -> int:
        return self._latest or self._stored.get(host, 0)

    def note_step(self) -> None:
        self._has_stepped = True

    def note(self, revision: int, is_archived: bool) -> None:
        """Only once every host has attached. An archive that has it dates the directory too."""
        if revision != self._latest:
            self._step = revision if self._has_stepped else min(self._step, revision)
            if self._has_stepped and not is_archived:
                self._has_new_step.set()
            self._latest, self._has_stepped, self._is_archived = revision, False, is_archived
            self._has_news.set()
            if is_archived:
                self.saved_step = self._step

    async def _keep_saving(self, disk: Disk) -> None:
        prompt_saves = Budget(self._runtime.clock, PROMPT_SAVES_PER_S, PROMPT_SAVES)
        now, saved_at = self._runtime.clock.monotonic, -math.inf
        while True:
            await self._has_news.wait()
            has_step = self._has_new_step.is_set()
            self._has_new_step.clear()
            if has_step or not self.site_has_archives or now() >= saved_at + ARCHIVED_GAP_S:
                saved_at = now()
                await self._save(disk)
            if has_step and not prompt_saves.take():
                await asyncio.sleep(SAVE_GAP_S)
                continue
            with suppress(TimeoutError):
                async with asyncio.timeout(SAVE_GAP_S):
                    await self._has_new_step.wait()

    async def _save(self, disk: Disk) -> None:
        self._has_news.clear()
        seen, step = self._stored | dict.fromkeys(self._hosts, self._latest), self._step
        try:
            await disk.replace(self._site, [msgspec.json.encode(seen)])
        except OSError as error:
            log.debug("cannot save the revision that %s last showed: %s", self._site, error)
            self._has_news.set()
        else:
            self.saved_step = self._step if self._is_archived else step
