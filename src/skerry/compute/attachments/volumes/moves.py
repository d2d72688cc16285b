"""The end of a volume's move, at the site that has given it away."""

import asyncio
from collections import defaultdict
from contextlib import suppress
from functools import partial

from skerry.compute.attachments.volumes import orders
from skerry.mapper import Homes, Transaction
from skerry.models.volumes import Volume, VolumeTrail
from skerry.networks import shares
from skerry.networks.asking import STEP_S
from skerry.runtime import errands
from skerry.runtime.errors import SkerryError
from skerry.runtime.repeating import repeat

ROUND_S = 0.5
# By then, no list that missed a volume at its new site is still reading its old one.
DESCRIBED_FOR_MS = 2000 * errands.TIMEOUT_S


def end_moves(homes: Homes) -> None:
    async def look() -> None:
        leaving = homes.local.query(Volume).where(goes_to__gte="")
        while leaving.first() is None:
            has_news.clear()
            await has_news.wait()
        by_site = defaultdict[str, list[str]](list)
        for volume in leaving:
            by_site[volume.goes_to or ""].append(volume.id)
        await asyncio.gather(*map(ask, by_site, by_site.values()))

    async def ask(site: str, ids: list[str]) -> None:
        with suppress(SkerryError):
            over = {each for each in ids if homes.local.row(VolumeTrail, each)}
            if homes.topology.group(site).retired:
                over.update(ids)
            elif unknown := [each for each in ids if each not in over]:
                over.update(await homes.read(site, orders.ARRIVED, unknown, STEP_S))
            await homes.write_now(partial(_end, [each for each in ids if each in over]))

    has_news = asyncio.Event()
    homes.watch(Volume, lambda _: has_news.set())
    homes.while_leading(partial(repeat, homes.runtime, "end volumes' moves", look, every_s=ROUND_S))


def _end(ids: list[str], tx: Transaction) -> None:
    for volume in tx.while_room(filter(None, (tx.get(Volume, each) for each in ids))):
        if volume.goes_to and not tx.row(VolumeTrail, volume.id):
            tx.put(VolumeTrail(id=volume.id, site=volume.goes_to))
            shares.keep_promise(tx, volume.project_id, volume.goes_to, volume.charge)
            tx.put(volume, updated_at=tx.now_ms)
        elif tx.now_ms - volume.updated_at > DESCRIBED_FOR_MS:
            tx.delete(volume)
