"""A site's note of an upload that its region may never hear of, as during a cut.

A stock client repeats a broken upload with only the rest of its file. The image's own memory of
the first try (`repeats.py`) needs its region, so the site that takes the try notes it first.
"""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from skerry.images.repeats import second_try
from skerry.mapper import Homes, Procedure, Transaction
from skerry.models.directory import Image
from skerry.models.formats import V0_8, group_uses
from skerry.models.images import UnheardTry
from skerry.runtime.errors import Conflict, Forbidden, Invalid, SkerryError, TooLarge

# Each takes the image's owner and id.
_NOTE = Procedure[tuple[str, str], None]("images.note_try", tuple[str, str], None)
_FORGET = Procedure[tuple[str, str], None]("images.forget_try", tuple[str, str], None)


def serve_tries(homes: Homes) -> None:
    homes.serve_write(_NOTE, _note, homes.rpc.own_group)
    homes.serve_write(_FORGET, _forget, homes.rpc.own_group)


async def note(homes: Homes, image: Image) -> None:
    """Raises Conflict if this may be the rest of an earlier try."""
    if group_uses(homes.local, V0_8):
        await homes.write(homes.site, _NOTE, (image.owner, image.id))


@asynccontextmanager
async def noted(homes: Homes, image: Image) -> AsyncIterator[None]:
    """The note goes once the try has had its verdict, and stays after any other failure."""

    async def forget() -> None:
        if group_uses(homes.local, V0_8):
            with suppress(SkerryError):
                await homes.write(homes.site, _FORGET, (image.owner, image.id))

    try:
        yield
    except (Conflict, Forbidden, Invalid, TooLarge):
        await forget()
        raise
    await forget()


def _note(tx: Transaction, named: tuple[str, str]) -> None:
    owner, image_id = named
    for old in tx.while_room(tx.query(UnheardTry).where(owner=owner).all()):
        image = tx.get(Image, old.image_id)
        # Once its region knows of any try, it judges the next itself.
        if image is None or image.file or image.first_try:
            tx.delete(old)
    if tx.get(UnheardTry, owner, image_id):
        raise second_try()
    tx.put(UnheardTry(owner=owner, image_id=image_id))


def _forget(tx: Transaction, named: tuple[str, str]) -> None:
    if held := tx.get(UnheardTry, *named):
        tx.delete(held)
