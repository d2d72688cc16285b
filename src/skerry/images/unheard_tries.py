"""A site's note of an upload that its region may never hear of, as during a cut.

A stock client repeats a broken upload with only the rest of its file. The image's own memory of
the first try (`repeats.py`) needs its region, so the site that takes the try notes it first.

A node may die before that note, and a repeat may go to a site that lacks it. But such a client
sends its first try on the connection that made the image, so that node is asked as well.
"""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from skerry.images.protocol import site_nodes
from skerry.images.repeats import second_try
from skerry.mapper import Homes, Procedure, Transaction
from skerry.models.directory import Image
from skerry.models.formats import V0_8, group_uses
from skerry.models.images import UnheardTry
from skerry.net.rpc import Method
from skerry.net.topology import Identity
from skerry.runtime.errors import Conflict, Forbidden, Invalid, SkerryError, TooLarge, Unavailable

# A client tries as soon as it has made its image, and has given up long before this.
REPEATS_WITHIN_S = 3600.0
ASK_WITHIN_S = 4.0

# Each takes the image's owner and id.
_NOTE = Procedure[tuple[str, str], None]("images.note_try", tuple[str, str], None)
_FORGET = Procedure[tuple[str, str], None]("images.forget_try", tuple[str, str], None)
# It also takes when the image was made, by the clock of the node that is asked.
_SAW_NO_TRY = Method[tuple[str, str, int], bool]("images.saw_no_try", tuple[str, str, int], bool)


class Breaks:
    """When this node last lost its clients' requests with no trace."""

    def __init__(self, homes: Homes) -> None:
        self._homes, self._clock = homes, homes.runtime.clock
        self.note()
        homes.rpc.serve(_SAW_NO_TRY, self._saw_no_try, site_nodes)

    def note(self) -> None:
        self._last_at = self._clock.monotonic()

    async def _saw_no_try(self, peer: Identity, asked: tuple[str, str, int]) -> bool:
        homes, (owner, image_id, made_at_ms) = self._homes, asked
        # The asker has just made its own site's note.
        if peer.site != homes.site and (await homes.sync()).row(UnheardTry, owner, image_id):
            return False
        return self._clock.wall() - made_at_ms / 1000 < self._clock.monotonic() - self._last_at


def serve_tries(homes: Homes) -> None:
    homes.serve_write(_NOTE, _note, homes.rpc.own_group)
    homes.serve_write(_FORGET, _forget, homes.rpc.own_group)


async def note(homes: Homes, image: Image) -> None:
    """Raises Conflict if this may be the rest of an earlier try."""
    if group_uses(homes.local, V0_8):
        await homes.write(homes.site, _NOTE, (image.owner, image.id))
    is_new = homes.runtime.clock.wall() - image.created_at / 1000 < REPEATS_WITHIN_S
    if image.made_through and is_new and not image.first_try:
        asked = image.owner, image.id, image.created_at
        try:
            is_first = await homes.rpc.call(image.made_through, _SAW_NO_TRY, asked, ASK_WITHIN_S)
        except SkerryError:
            raise Unavailable(
                "The endpoint that made this image does not answer, so this upload may be only "
                "the rest of one that it began. Nothing was stored. Upload the whole file to a "
                "new image, or state its size in X-OpenStack-Image-Size."
            ) from None
        if not is_first:
            raise second_try()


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
