"""A site's evidence that it may read a private image (`readers.py`), until its region has that.

A launch stores its token, sealed, in its own transaction. So it waits for no region, and neither a
new leader nor a long cut leaves a server whose image its site cannot fetch.
"""

import asyncio
from contextlib import suppress
from functools import partial

from skerry.identity import Tokens
from skerry.images.protocol import CALL_TIMEOUT_S
from skerry.images.readers import Admission, admit, is_admitted
from skerry.mapper import Homes, Transaction
from skerry.models.directory import Image
from skerry.models.images import ImageVoucher
from skerry.models.servers import Server, site_number_of
from skerry.runtime.errors import Forbidden, SkerryError

LOOK_EVERY_S = 5.0
# After the region has answered, in case it is lost before the image's keepers have heard.
KEPT_FOR_S = 120.0


def note(tx: Transaction, tokens: Tokens, server: Server, user_id: str, token: str) -> None:
    """For a server that is to be built from stored data. A set's launch has no token."""
    note_image(tx, tokens, server.image_id, site_number_of(server.id), user_id, token)


def note_image(
    tx: Transaction, tokens: Tokens, image_id: str, site: int | None, user_id: str, token: str
) -> None:
    image = tx.get(Image, image_id)
    if not (image and is_admitted(image, site)):
        sealed, user_id = (tokens.seal(token), user_id) if token else ({}, "")
        tx.put(ImageVoucher(image_id=image_id, user_id=user_id, sealed_token=sealed))


class Vouchers:
    def __init__(self, homes: Homes, tokens: Tokens) -> None:
        self._homes, self._tokens, self._has_news = homes, tokens, asyncio.Event()
        homes.watch(ImageVoucher, lambda _: self._has_news.set())
        homes.while_leading(self._hand_in)

    def tokens_for(self, image_id: str) -> list[str]:
        held = self._homes.local.query(ImageVoucher).where(image_id=image_id).all()
        return list(filter(None, (self._tokens.recall(each.sealed_token) for each in held)))

    async def _hand_in(self) -> None:
        homes, now = self._homes, self._homes.runtime.clock.monotonic
        # When the region first answered each version of a voucher.
        answered: dict[tuple[str, str, int], float] = {}

        async def hand_in(voucher: ImageVoucher) -> None:
            key = voucher.image_id, voucher.user_id, voucher.revision
            if key in answered and now() < answered[key] + KEPT_FOR_S:
                return
            token = self._tokens.recall(voucher.sealed_token) or ""
            with suppress(SkerryError):
                with suppress(Forbidden):
                    await admit(
                        homes, Admission(voucher.image_id, homes.site, token), CALL_TIMEOUT_S
                    )
                if key in answered:
                    await homes.write_now(partial(_drop, voucher))
                answered.setdefault(key, now())

        while True:
            self._has_news.clear()
            vouchers = homes.local.query(ImageVoucher).all()
            for key in answered.keys() - {(v.image_id, v.user_id, v.revision) for v in vouchers}:
                del answered[key]
            await asyncio.gather(*map(hand_in, vouchers))
            with suppress(TimeoutError):
                async with asyncio.timeout(LOOK_EVERY_S if vouchers else None):
                    await self._has_news.wait()


def _drop(voucher: ImageVoucher, tx: Transaction) -> None:
    if tx.get(ImageVoucher, voucher.image_id, voucher.user_id) == voucher:
        tx.delete(voucher)
