"""Closing a private image that any site may read, as it was once shared or is older than 0.8.0.

Its region has no record of who launched it, so it asks every site. First it marks them all as
unasked. A site that has seen that mark records its launches (`vouchers.py`), so its answer misses
none. A silent site may have a server to evacuate, and stays a reader until it answers.
"""

import asyncio
from contextlib import suppress
from functools import partial
from itertools import islice

from skerry.directory.catalog import is_shared
from skerry.images.protocol import CALL_TIMEOUT_S, IN_USE, MOST_ASKED_ABOUT
from skerry.images.settling import own_image, store_image
from skerry.mapper import Homes, Transaction, replace
from skerry.mapper.large_tables import LocalIndex
from skerry.models.directory import Image
from skerry.models.formats import V0_9, fleet_uses
from skerry.net.topology import Group
from skerry.recovery import tenure
from skerry.runtime.errors import SkerryError
from skerry.runtime.repeating import repeat

LOOK_EVERY_S = 30.0
SITES_AT_ONCE = 8

# By each site's number: for each image that it could speak of, whether it needs that.
Answers = dict[int, dict[str, bool]]


def keep_closing(homes: Homes) -> None:
    step = partial(_look, homes, LocalIndex(homes, Image, lambda image: _is_open(image) or None))
    homes.while_leading(partial(repeat, homes.runtime, "close images", step, every_s=LOOK_EVERY_S))


def _is_open(image: Image) -> bool:
    is_private = image.file is not None and not is_shared(image)
    return is_private and (image.readers is None or image.unasked != ())


async def _look(homes: Homes, index: LocalIndex[Image]) -> None:
    if not fleet_uses(homes.local, V0_9):
        return
    ours = (each for each in await index.find(True) if tenure.holds(homes, homes.local, each.id))
    while images := list(islice(ours, MOST_ASKED_ABOUT)):
        answers = await _ask(homes, [each for each in images if each.readers is not None])
        for image in images:
            if _narrowed(homes, image, answers) != image:
                await homes.write_now(partial(_store, homes, image, answers))


async def _ask(homes: Homes, images: list[Image]) -> Answers:
    answers: Answers = {}
    sites = iter(homes.topology.served_sites() if images else ())

    async def ask(site: Group) -> None:
        owed = (each for each in images if each.unasked is None or site.number in each.unasked)
        if asked := {each.id: each.sequence for each in owed}:
            with suppress(SkerryError):
                call = homes.rpc.call_group(site.name, IN_USE, asked, CALL_TIMEOUT_S)
                answers[site.number] = await call

    async def ask_in_turn() -> None:
        for site in sites:
            await ask(site)

    await asyncio.gather(*(ask_in_turn() for _ in range(SITES_AT_ONCE)))
    return answers


def _narrowed(homes: Homes, image: Image, answers: Answers) -> Image:
    if image.readers is None:
        return replace(image, readers=(), unasked=None)
    owing = [site.number for site in homes.topology.served_sites()]
    if image.unasked is not None:
        owing = sorted({*owing}.intersection(image.unasked))
    said = {number: answers.get(number, {}).get(image.id) for number in owing}
    silent = tuple(number for number in owing if said[number] is None)
    readers = dict.fromkeys((*image.readers, *(number for number in owing if said[number])))
    if image.unasked is None and owing and len(silent) == len(owing):
        return image
    return replace(image, readers=tuple(readers), unasked=silent)


def _store(homes: Homes, asked: Image, answers: Answers, tx: Transaction) -> None:
    """One that has changed may have been shared again meanwhile, so it is asked about afresh."""
    if (image := own_image(homes, tx, asked.id)) and image.sequence == asked.sequence:
        store_image(homes, tx, image.id, _narrowed(homes, image, answers))
