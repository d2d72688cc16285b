"""The end of a volume's move, at the site that has given it away."""

import asyncio
from collections import defaultdict
from contextlib import suppress
from functools import partial

from skerry.compute.attachments.volumes import orders
from skerry.mapper import Homes, Reader, Transaction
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
        by_site = defaultdict[str, dict[str, int]](dict)
        for volume in leaving:
            by_site[volume.goes_to or ""][volume.id] = volume.moves
        await asyncio.gather(*map(ask, by_site, by_site.values()))

    async def ask(site: str, moves: dict[str, int]) -> None:
        with suppress(SkerryError):
            over = set(ended(homes.local, moves))
            if homes.topology.group(site).retired:
                over.update(moves)
            elif unknown := {each: n for each, n in moves.items() if each not in over}:
                over.update(await homes.read(site, orders.ARRIVED, unknown, STEP_S))
            await homes.write_now(
                partial(_end, {each: n for each, n in moves.items() if each in over})
            )

    has_news = asyncio.Event()
    homes.watch(Volume, lambda _: has_news.set())
    homes.while_leading(partial(repeat, homes.runtime, "end volumes' moves", look, every_s=ROUND_S))


def ended(reader: Reader, moves: dict[str, int]) -> list[str]:
    trails = (reader.get(VolumeTrail, each) for each in moves)
    return [trail.id for trail in trails if trail and trail.moves >= moves[trail.id]]


def note(tx: Transaction, volume: Volume) -> None:
    """Its latest move has ended."""
    site, project_id = volume.goes_to or volume.site, volume.project_id
    if not ended(tx, {volume.id: volume.moves}):
        tx.put(VolumeTrail(id=volume.id, project_id=project_id, site=site, moves=volume.moves))
        if volume.goes_to:
            shares.keep_promise(tx, project_id, site, volume.charge)
            tx.put(volume, updated_at=tx.now_ms)


def _end(moves: dict[str, int], tx: Transaction) -> None:
    for volume in tx.while_room(filter(None, (tx.get(Volume, each) for each in moves))):
        if volume.moves == moves[volume.id]:
            if not ended(tx, {volume.id: volume.moves}):
                note(tx, volume)
            elif tx.now_ms - volume.updated_at > DESCRIBED_FOR_MS:
                tx.delete(volume)
