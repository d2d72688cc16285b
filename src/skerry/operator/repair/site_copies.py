"""Which nodes of one site have its images. A new node votes long before it has copied them."""

import asyncio
from collections import Counter
from contextlib import suppress

from skerry.images.protocol import CALL_TIMEOUT_S, LEAST_COPIES, Range
from skerry.images.shelf import blocks_in
from skerry.images.stock import IMAGES_A_PAGE, KEPT_AT, READ_BACK, STOCK, Stock
from skerry.models.images import ImageFile, image_id_of
from skerry.net.rpc import Rpc
from skerry.net.topology import group_of
from skerry.operator.connection import MAP_TIMEOUT_S
from skerry.operator.repair.crew import Crew, listed
from skerry.runtime.errors import Conflict, SkerryError

LOOK_AGAIN_S = 1.0


async def await_copies(crew: Crew, leaving: str) -> None:
    """Until two other nodes of its site have read back each file that this node has."""
    site, shown = group_of(leaving), set[tuple[str, str]]()

    async def is_sound(node: str, file: ImageFile) -> bool:
        if (node, file.name) not in shown and await reads_back(crew.rpc, node, file):
            shown.add((node, file.name))
        return (node, file.name) in shown

    async def has_enough(file: ImageFile, stocks: dict[str, Stock]) -> bool:
        count = 0
        for node, stock in stocks.items():
            if count < LEAST_COPIES and file.name in stock.whole:
                count += await is_sound(node, file)
        return count >= LEAST_COPIES

    async def obstacle() -> str | None:
        if (files := await _files_at(crew, site)) is None:
            return None
        stocks = await _stocks(crew.rpc, crew.operator.topology.names_in(site), files)
        if (own := stocks.pop(leaving, None)) is None:
            return f"{leaving} has yet to say which images it has."
        held = (file for file in (*files, *own.unfinished) if file.name in own.whole)
        if not (short := [file for file in held if not await has_enough(file, stocks)]):
            # One that became active between the two questions was in neither answer.
            is_all = {*files}.issuperset(await _files_at(crew, site) or ())
            return None if is_all else "Another image has just become active."
        if stuck := [image_id_of(file.name) for file in short if not _has_room(file, stocks)]:
            raise Conflict(
                f"Without {leaving}, fewer than {LEAST_COPIES} nodes of {site} would have these "
                f"images: {listed(stuck)}. Nothing was changed. Start the other nodes and make "
                "room on their disks, or first add a node with `skerry group add`."
            )
        await asyncio.sleep(LOOK_AGAIN_S)
        return f"{len(short)} are left to copy. {leaving} stays until then."

    await crew.until(f"other nodes to take the images of {leaving}", obstacle)


async def files_lacked(crew: Crew, group: str, nodes: list[str]) -> Counter[str]:
    """How many files each of those nodes has yet to copy from another of them."""
    files = await _files_at(crew, group)
    stocks = {} if files is None else await _stocks(crew.rpc, nodes, files)
    held = {name for stock in stocks.values() for name in stock.whole}
    return Counter({node: len(held - stock.whole) for node, stock in stocks.items()})


async def stock_of(rpc: Rpc, node: str, names: list[str]) -> Stock:
    stock = await rpc.call(node, STOCK, names[:IMAGES_A_PAGE], MAP_TIMEOUT_S)
    for first in range(IMAGES_A_PAGE, len(names), IMAGES_A_PAGE):
        more = await rpc.call(node, STOCK, names[first : first + IMAGES_A_PAGE], MAP_TIMEOUT_S)
        stock.whole.update(more.whole)
    return stock


async def reads_back(rpc: Rpc, node: str, file: ImageFile) -> bool:
    """A seal says only that a file was once whole."""
    first: int | None = 0
    while first is not None and first < blocks_in(file.size):
        first = await rpc.call(node, READ_BACK, Range(file, first), CALL_TIMEOUT_S)
    return first is not None


def _has_room(file: ImageFile, stocks: dict[str, Stock]) -> bool:
    able = (file.name in stock.whole or stock.room_bytes >= file.size for stock in stocks.values())
    return sum(able) >= LEAST_COPIES


async def _files_at(crew: Crew, group: str) -> list[ImageFile] | None:
    """Those of its active images. None if it has none, and no image is `saving` there either."""
    files, has_uploads, cursor = list[ImageFile](), False, None
    while crew.group(group).kind == "site":
        page = await crew.operator.homes.read(group, KEPT_AT, (group, cursor), MAP_TIMEOUT_S)
        files += (image.file for image in page.images)
        has_uploads |= page.has_uploads
        if (cursor := page.cursor) is None:
            break
    return files if files or has_uploads else None


async def _stocks(rpc: Rpc, nodes: list[str], files: list[ImageFile]) -> dict[str, Stock]:
    """Of those that answer."""
    stocks: dict[str, Stock] = {}

    async def ask(node: str) -> None:
        with suppress(SkerryError):
            stocks[node] = await stock_of(rpc, node, [file.name for file in files])

    await asyncio.gather(*map(ask, nodes))
    return dict(sorted(stocks.items()))
