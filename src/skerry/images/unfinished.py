"""The leader ends the uploads at its site that nobody else will.

A snapshot's host only has its file sealed, so that a cut does not hold up its server. An endpoint
may die at any point of an upload.
"""

import asyncio
from collections import Counter
from contextlib import suppress
from functools import partial

from skerry.directory.copy import Copy
from skerry.directory.image_rules import free_bytes
from skerry.directory.placement import home_of
from skerry.images.intake import SILENCE_S
from skerry.images.protocol import CALL_TIMEOUT_S, HOLD, LEAST_COPIES, PROGRESS
from skerry.images.settling import end_upload
from skerry.images.spares import Spares
from skerry.mapper import Homes, Transaction, replace
from skerry.models.directory import Image
from skerry.models.hosts import Claim
from skerry.models.images import ImageFile
from skerry.models.operations import SNAPSHOT
from skerry.models.servers import History, Server
from skerry.runtime.errors import Conflict, SkerryError, TooLarge

_NOT_STORED = "The snapshot was interrupted, or its site's nodes have lost its file."


class Unfinished:
    def __init__(self, homes: Homes, copy: Copy, spares: Spares) -> None:
        self._homes, self._copy, self._now = homes, copy, homes.runtime.clock.monotonic
        self._spares = spares
        # By the stem of each upload's names.
        self._first_seen: dict[str, float] = {}

    async def end(self, images: list[Image]) -> bool:
        """Returns whether none of their uploads is left."""
        seen, now = self._first_seen, self._now()
        self._first_seen = {i.upload_stem: seen.get(i.upload_stem, now) for i in images}
        return all(await asyncio.gather(*map(self._end, images)))

    async def _end(self, image: Image) -> bool:
        homes = self._homes
        with suppress(SkerryError):
            # In this order, as a snapshot's file is sealed before its step ends.
            is_awaited = await self._is_awaited(image)
            nodes = homes.topology.names_in(homes.site)
            answers = await asyncio.gather(*(self._ask(node, image) for node in nodes))
            seals = Counter(file for _, sealed in answers for file in sealed)
            file, count = seals.most_common(1)[0] if seals else (None, 0)
            may_seal = sum(is_arriving for is_arriving, _ in answers)
            if count < LEAST_COPIES and (is_awaited or may_seal >= LEAST_COPIES):
                return False
            if file is None and may_seal and self._may_be_stored(image):
                return False
            if file is None:
                await self._drop(image, _NOT_STORED)
            else:
                # Its sender may have been told that it is stored, before another disk was lost.
                is_short = count < LEAST_COPIES and file.size <= free_bytes(
                    homes.local, image.owner
                )
                spare = None if is_short else self._spares.take(file)
                # It may wait for days, so every node keeps it, as if its image were active.
                lacking = (
                    node
                    for node, (is_arriving, sealed) in zip(nodes, answers, strict=True)
                    if file not in sealed and (is_short or not is_arriving)
                )
                await asyncio.gather(*(self._have_copied(node, file) for node in lacking))
                if spare is None:
                    return False
                try:
                    await end_upload(homes, image, file, spare.site)
                except (TooLarge, Conflict) as refusal:
                    await self._drop(image, f"Cannot store the snapshot: {refusal}")
            await self._copy.catch_up(home_of(homes.topology, image.id))
            return True
        return False

    async def _drop(self, image: Image, cause: str) -> None:
        """The cause is stored first, as nothing would bring a new leader back to it."""
        if image.upload and image.upload.server_id:
            await self._homes.write_now(partial(_note, image.upload.server_id, image.id, cause))
        await end_upload(self._homes, image, None, None)

    def _may_be_stored(self, image: Image) -> bool:
        """Whether a snapshot's host may have been told so. A client still has its own file."""
        if not (image.upload and image.upload.server_id):
            return False
        server = self._homes.local.get(Server, image.upload.server_id)
        if server is None or server.snapshot_id != image.id:
            return server is None or server.snapshot_id is not None
        history = self._homes.local.get(History, server.id)
        past = reversed(history.actions if history else ())
        return not next((each.error for each in past if each.action == "createImage"), None)

    async def _have_copied(self, node: str, file: ImageFile) -> None:
        with suppress(SkerryError):
            await self._homes.rpc.call(node, HOLD, file, CALL_TIMEOUT_S)

    async def _is_awaited(self, image: Image) -> bool:
        """Whether its sender may have yet to begin."""
        if image.upload and image.upload.server_id:
            server = (await self._homes.sync()).get(Server, image.upload.server_id)
            if server is None or server.snapshot_id == image.id:
                return server is not None and server.task == SNAPSHOT.code
        return self._now() - self._first_seen[image.upload_stem] < SILENCE_S

    async def _ask(self, node: str, image: Image) -> tuple[bool, list[ImageFile]]:
        """A silent node may have anything."""
        with suppress(SkerryError):
            return await self._homes.rpc.call(node, PROGRESS, image.upload_stem, CALL_TIMEOUT_S)
        return True, []


def _note(server_id: str, image_id: str, cause: str, tx: Transaction) -> None:
    if history := tx.get(History, server_id):
        actions = tuple(
            replace(each, error=each.error or cause) if each.image_id == image_id else each
            for each in history.actions
        )
        if actions != history.actions:
            tx.put(replace(history, actions=actions))
            server = tx.get(Server, server_id)
            if claim := server and tx.get(Claim, server.host or "", server_id):
                tx.put(claim)  # So that its host is sent the history again, for a restore.
