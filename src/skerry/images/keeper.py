"""Makes a node's shelf match the directory: it copies, mends and removes files.

Every node of a site that an image names keeps its file. One fetches it across the WAN: the
leader, or else the first that has room.
Before an image is active, one node of a second site holds its file for the site that took it.
A file is removed only on the word of its image's region, once a restore could not undo that word.
If the image lives on, its keepers must also have the file.
"""

import asyncio
import hashlib
import logging
from contextlib import suppress
from functools import partial
from itertools import takewhile

from skerry.directory import image_rules
from skerry.directory.copy import Copy
from skerry.directory.editor import Editor, not_found
from skerry.directory.nearby import first_answer
from skerry.directory.placement import home_of
from skerry.images import settling
from skerry.images.intake import REPLACED
from skerry.images.protocol import (
    CALL_TIMEOUT_S,
    HOLD,
    IS_WHOLE,
    PIECE_BLOCKS,
    POLL_S,
    Range,
    site_nodes,
)
from skerry.images.shelf import BLOCK_BYTES, Shelf, blocks_in
from skerry.images.sources import Sources
from skerry.images.spares import Spares, first_with_room
from skerry.images.transfer import Pace
from skerry.images.unfinished import Unfinished
from skerry.mapper import Homes
from skerry.mapper.large_tables import LocalIndex
from skerry.models.directory import Image
from skerry.models.images import ImageFile, image_id_of, stem_of
from skerry.net.topology import Identity
from skerry.runtime.backoff import Backoff
from skerry.runtime.errors import Conflict, SkerryError, Unavailable

FIRST_RETRY_S, LAST_RETRY_S = 0.2, 10.0
AFTER_WRONG_SUM_S = 600.0
# Every file is read again this often, so that damage is mended while other copies are sound.
CHECK_EVERY_S = 86_400.0
COPIES_AT_ONCE = 2
# A new file may be missing everywhere else at its site for a moment.
STUCK_AFTER_S = 10.0

log = logging.getLogger(__name__)


class Keeper:
    def __init__(self, homes: Homes, copy: Copy, shelf: Shelf, sources: Sources) -> None:
        self._homes, self._runtime, self._shelf, self._sources = (
            homes,
            homes.runtime,
            shelf,
            sources,
        )
        self._copy, self._editor = copy, Editor(homes, copy)
        self._unfinished = Unfinished(homes, copy, Spares(homes, shelf))
        self._holds: dict[str, asyncio.Task[SkerryError | None]] = {}
        self._ours = LocalIndex(homes, Image, lambda image: self._concerns_us(image) or None)
        self._copies: dict[str, asyncio.Task[None]] = {}
        # For each file that it fails to copy, since when, and why it last did.
        self._failures: dict[str, tuple[float, str]] = {}
        self._turns = asyncio.Semaphore(COPIES_AT_ONCE)
        self._has_news = asyncio.Event()
        shelf.on_change = self._has_news.set
        homes.watch(Image, lambda _: self._has_news.set())
        homes.topology.watch(lambda _: self._has_news.set())
        homes.rpc.serve(HOLD, self._hold, site_nodes)
        homes.while_leading(self._note_leadership)
        self._runtime.gauges["image_files_lacking"] = self._count_lacking
        self._runtime.gauges["image_files_stuck"] = lambda: len(self.stuck())
        self._runtime.keep("keep images", self._run)

    def stuck(self) -> dict[str, str]:
        """Why it cannot copy each image of which its site is a keeper."""
        homes, long_ago = self._homes, self._runtime.clock.monotonic() - STUCK_AFTER_S
        return {
            image.id: cause
            for name, (since, cause) in self._failures.items()
            if since <= long_ago
            and (image := homes.local.get(Image, image_id_of(name)))
            and homes.site in image.keepers
        }

    def _count_lacking(self) -> int:
        return sum(not self._shelf.is_whole(name) for name in self._copies)

    async def _note_leadership(self) -> None:
        self._has_news.set()

    def _concerns_us(self, image: Image) -> bool:
        site = self._homes.site
        return site in image.sites or (image.upload is not None and image.upload.site == site)

    async def _run(self) -> None:
        now, pause_s = self._runtime.clock.monotonic, FIRST_RETRY_S
        check_at = now() + CHECK_EVERY_S
        while True:
            self._has_news.clear()
            if checks_all := now() >= check_at:
                check_at = now() + CHECK_EVERY_S
            try:
                is_done = await self._look(checks_all)
            except SkerryError:
                is_done = False
            try:
                async with asyncio.timeout(check_at - now() if is_done else pause_s):
                    await self._has_news.wait()
                await asyncio.sleep(pause_s := FIRST_RETRY_S)
            except TimeoutError:
                pause_s = min(2 * pause_s, LAST_RETRY_S)

    async def _look(self, checks_all: bool) -> bool:
        """Returns whether nothing is left to try again."""
        homes, shelf = self._homes, self._shelf
        await shelf.open()
        images = list(await self._ours.find(True))
        wanted = {image.file.name: image.file for image in images if image.file}
        for name, task in list(self._copies.items()):
            if task.done() or name not in wanted:
                self._copies.pop(name).cancel()
                self._failures.pop(name, None)
        self._holds = {n: t for n, t in self._holds.items() if self._uploader(n) or not t.done()}
        for name, file in wanted.items():
            is_sound = shelf.is_whole(name) and shelf.files[name] == file
            if name not in self._copies and (checks_all or not is_sound):
                self._copies[name] = self._runtime.keep("copy an image", self._keep, file)
        chores = [self._remove(name) for name in shelf.files if not self._is_wanted(name)]
        if homes.is_leader:
            chores += [self._choose_keepers(image) for image in images if image.file]
        chores.append(self._unfinished.end([i for i in images if i.upload and homes.is_leader]))
        return all(await asyncio.gather(*chores))

    def _is_wanted(self, name: str) -> bool:
        image = self._homes.local.get(Image, image_id_of(name))
        if image and image.file:
            return image.file.name == name and self._concerns_us(image)
        return self._uploader(name) is not None

    def _uploader(self, name: str) -> str | None:
        """The site that took the file, for as long as its upload has not ended."""
        image = self._homes.local.get(Image, image_id_of(name))
        if image and image.upload and image.upload_stem == stem_of(name):
            return image.upload.site
        return None

    async def _hold(self, peer: Identity, file: ImageFile) -> bool:
        homes, name = self._homes, file.name
        self._shelf.require_open()
        if not self._uploader(name):
            await self._copy.catch_up(home_of(homes.topology, image_id_of(name)))
        image = homes.local.get(Image, image_id_of(name))
        if image is None or self._uploader(name) != peer.site:
            raise Conflict(REPLACED)
        if file.size > image_rules.free_bytes(homes.local, image.owner):
            raise Conflict("The project's quota has no room for the image.")
        if name not in self._holds:
            self._holds[name] = self._runtime.spawn(self._try_to_hold(file), "hold an image")
        await asyncio.wait([task := self._holds[name]], timeout=POLL_S)
        if not task.done():
            return False
        self._holds.pop(name, None)
        if failure := task.result():
            raise failure
        return True

    async def _try_to_hold(self, file: ImageFile) -> SkerryError | None:
        try:
            if await self._complete(file) != file.sha256:
                await self._shelf.remove(file.name)
                return Unavailable("Its copy had a wrong SHA-256.")
            await self._shelf.seal(file)
        except SkerryError as error:
            return error
        finally:
            self._has_news.set()
        return None

    async def _remove(self, name: str) -> bool:
        image_id = image_id_of(name)
        with suppress(SkerryError):
            stands = self._editor.before_refusal(Image, (image_id,))
            await self._require_kept_elsewhere(name)
            if await stands(not_found(Image, image_id)) and not self._is_wanted(name):
                await self._shelf.remove(name)
        return name not in self._shelf.files or self._is_wanted(name)

    async def _require_kept_elsewhere(self, name: str) -> None:
        image = self._homes.local.get(Image, image_id_of(name))
        if image and image.file and image.file == self._shelf.files.get(name):
            await self._require_at_keepers(image)

    async def _require_at_keepers(self, image: Image) -> None:
        assert image.file is not None
        homes, name = self._homes, image.file.name

        async def ask(node: str) -> str:
            if not await homes.rpc.call(node, IS_WHOLE, name, CALL_TIMEOUT_S):
                raise Unavailable(f"{node} lacks it.")
            return node

        if not settling.living_sites(homes.topology, image):
            await settling.choose_keepers(homes, image)
            raise Unavailable("Its keepers have all been retired, so this site takes it over.")
        for site in settling.keepers_for(homes.topology, image):
            nodes = homes.topology.names_in(site)
            await first_answer([partial(ask, node) for node in nodes], CALL_TIMEOUT_S)

    async def _choose_keepers(self, image: Image) -> bool:
        homes = self._homes
        with suppress(SkerryError):
            if settling.keepers_for_now(homes.topology, image) != image.keepers:
                await settling.choose_keepers(homes, image)
            elif homes.site in {*image.keepers} - {*settling.keepers_for(homes.topology, image)}:
                await self._require_at_keepers(image)
                await settling.leave_keepers(homes, image)
            else:
                return True
        return False

    async def _keep(self, file: ImageFile) -> None:
        backoff = Backoff(self._runtime.random, FIRST_RETRY_S, LAST_RETRY_S)
        while True:
            try:
                async with self._turns:
                    if await self._complete(file) == file.sha256:
                        await self._shelf.seal(file)
                        self._failures.pop(file.name, None)
                        return
                self._note_failure(file, "Its copy had a wrong SHA-256.")
                log.warning("the copy of %s has a wrong SHA-256, so it is made again", file.name)
                await self._shelf.remove(file.name)
                await asyncio.sleep(AFTER_WRONG_SUM_S)
            except SkerryError as error:
                log.debug("cannot copy %s yet: %s", file.name, error)
                self._note_failure(file, error.message)
                await backoff.pause()

    def _note_failure(self, file: ImageFile, cause: str) -> None:
        since, _ = self._failures.get(file.name, (self._runtime.clock.monotonic(), ""))
        self._failures[file.name] = since, cause

    async def _complete(self, file: ImageFile) -> str:
        """Fetch every block that is missing or bad. Returns the SHA-256 of the whole."""
        shelf, first, total = self._shelf, 0, hashlib.sha256()
        pace = Pace(self._runtime.clock)
        if file.name not in shelf.files:
            shelf.require_room(file.size)
        while first < blocks_in(file.size):
            if not (data := await shelf.read(file, first, PIECE_BLOCKS)):
                data = await pace.time(self._fetch(Range(file, first, pace.blocks)))
                shelf.require_room(len(data))
                try:
                    await shelf.write(file.name, first, data)
                except Unavailable:
                    self._sources.note_failed_write()
                    raise
                self._failures.pop(file.name, None)
            await self._runtime.offload(total.update, data)
            first += blocks_in(len(data))
        return total.hexdigest()

    async def _fetch(self, wanted: Range) -> bytes:
        homes, name, fetch = self._homes, wanted.file.name, partial(self._sources.fetch, wanted)
        if uploader := self._uploader(name):
            return await fetch([uploader])
        image = homes.local.get(Image, image_id_of(name))
        if image is None or not self._is_wanted(name):
            raise Conflict(REPLACED)
        if not homes.is_leader:
            try:
                return await fetch([homes.site])
            except Unavailable:
                if not await self._stands_in(wanted):
                    raise
        return await fetch(self._sources.sites_for(image))

    async def _stands_in(self, wanted: Range) -> bool:
        """Whether neither the leader nor any node before this one can take the file's rest."""
        homes = self._homes
        if not homes.leader:
            return False
        before = takewhile(homes.rpc.name.__ne__, homes.topology.names_in(homes.site))
        rest = wanted.file.size - wanted.first * BLOCK_BYTES
        return not await first_with_room(homes.rpc, [homes.leader, *before], rest)
