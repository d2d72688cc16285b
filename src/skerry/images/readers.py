"""Which sites may read an image's data, so that a stolen one gets no stranger's.

A site that neither keeps nor stages a private image must show that its project uses the site. The
image's region then admits it for good, as an evacuation needs the data long after any token. While
that region is out of reach, a node that has the file takes the evidence itself. It may be stolen
too, so it is shown only the pass that a token carries.
"""

import asyncio
from contextlib import suppress
from functools import partial

import msgspec

from skerry.directory import log
from skerry.directory.catalog import is_shared
from skerry.directory.gate import await_confirmation
from skerry.directory.home import require_restored
from skerry.directory.placement import home_of
from skerry.identity import Tokens, image_passes
from skerry.identity.tokens import InDoubt
from skerry.images.closing import keep_closing
from skerry.images.protocol import CALL_TIMEOUT_S, IS_SPARE
from skerry.mapper import Homes, Procedure, Reader, Transaction, replace
from skerry.models.directory import Image
from skerry.models.images import image_id_of
from skerry.models.server_sets import ServerSet
from skerry.net.rpc import operators
from skerry.net.topology import Identity
from skerry.recovery import tenure
from skerry.runtime.errors import (
    Forbidden,
    OutcomeUnknown,
    SkerryError,
    Unauthenticated,
    Unavailable,
)

# Both, and a search for a copy, fit in the time in which a download must begin.
ADMIT_WITHIN_S, CATCH_UP_WITHIN_S = 2.0, 1.0
SHOWN_REMEMBERED = 4096


class Admission(msgspec.Struct, frozen=True, array_like=True):
    image_id: str
    site: str
    # Empty from an operator, and for a server set.
    token: str = ""


_ADMIT = Procedure[Admission, None]("images.admit", Admission, None)


async def admit(homes: Homes, admission: Admission, timeout_s: float = ADMIT_WITHIN_S) -> None:
    home = home_of(homes.topology, admission.image_id).name
    ends_at = asyncio.get_running_loop().time() + timeout_s
    await homes.write(home, _ADMIT, admission, timeout_s)
    try:
        async with asyncio.timeout_at(ends_at):
            await await_confirmation(homes, home)  # No keeper can read of it sooner.
    except TimeoutError:
        raise OutcomeUnknown(f"The trustees of {home} have yet to store it.") from None


def is_admitted(image: Image, site_number: int | None) -> bool:
    return image.file is not None and (image.readers is None or site_number in image.readers)


def serve_admissions(homes: Homes, tokens: Tokens) -> None:
    def may_ask(peer: Identity) -> bool:
        return peer.role == "site" or operators(peer)

    homes.serve_write(_ADMIT, partial(_admit, homes, tokens), may_ask)
    keep_closing(homes)


class Gate:
    """A node's check of another site that asks it for a block."""

    def __init__(self, homes: Homes, tokens: Tokens) -> None:
        self._homes, self._tokens = homes, tokens
        # Each site and image for which it has seen a reason, oldest first.
        self._shown: dict[tuple[str, str], None] = {}

    async def require(self, site: str, file_name: str, token: str) -> None:
        homes, image_id = self._homes, image_id_of(file_name)
        if self._lets_in(site, image_id, token):
            return
        image = homes.local.get(Image, image_id)
        if image and image.upload and image.upload.site == homes.site:
            ask = partial(homes.rpc.call_group, homes.site, IS_SPARE, (file_name, site))
            if await ask(CALL_TIMEOUT_S):
                return self._remember(site, image_id)
        with suppress(SkerryError, TimeoutError):
            async with asyncio.timeout(CATCH_UP_WITHIN_S):
                await self._tokens.copy.catch_up(home_of(homes.topology, image_id), image_id)
        if not self._lets_in(site, image_id, token):
            raise _no_reason(site)

    def _lets_in(self, site: str, image_id: str, token: str) -> bool:
        homes, local = self._homes, self._homes.local
        if site == homes.site or (site, image_id) in self._shown:
            return True
        image, group = local.get(Image, image_id), homes.topology.find(site)
        if image is None or group is None:
            return False
        if is_admitted(image, group.number) or is_shared(image) or site in image.sites:
            return True
        if image.unasked is None or group.number in image.unasked:
            return True
        with suppress(Unavailable):
            if _has_reason(local, self._tokens, image, site, token):
                self._remember(site, image_id)
                return True
        return False

    def _remember(self, site: str, image_id: str) -> None:
        self._shown[site, image_id] = None
        if len(self._shown) > SHOWN_REMEMBERED:
            del self._shown[next(iter(self._shown))]


def _admit(homes: Homes, tokens: Tokens, tx: Transaction, admission: Admission) -> None:
    site, is_operator = homes.topology.find(admission.site), operators(tx.peer)
    if not (is_operator or admission.site == tx.peer.site):
        raise Forbidden("A site may speak only for itself.")
    require_restored(tx)
    tenure.require_home(homes, tx, admission.image_id)
    if site is None:
        raise Unavailable("The image's region has yet to hear of that site.")
    image = tx.get(Image, admission.image_id)
    if image is None or image.readers is None or site.number in image.readers:
        return
    if not (is_operator or _has_reason(tx, tokens, image, site.name, admission.token)):
        raise _no_reason(site.name)
    admitted = replace(image, readers=(*image.readers, site.number))
    log.append(tx, homes.topology.group(homes.group).number, Image, (image.id,), admitted)


def _has_reason(reader: Reader, tokens: Tokens, image: Image, site: str, token: str) -> bool:
    """A member's token counts after its end too, as the server that it launched lives on.

    An admin's opens every project's images, so it counts only while it is good.
    """
    if any(site in each.sites for each in reader.query(ServerSet).where(project_id=image.owner)):
        return True
    if token.startswith(image_passes.PREFIX):
        return image_passes.opens(reader, token, image.owner)
    doubt = None
    try:
        if tokens.check(token).has("reader", image.owner):
            return True
    except (Unauthenticated, InDoubt) as error:
        doubt = error
    try:
        if tokens.check_origin(token).project_id == image.owner:
            return True
    except (Unauthenticated, InDoubt) as error:
        doubt = doubt if isinstance(doubt, InDoubt) else error
    if isinstance(doubt, InDoubt):
        raise Unavailable(doubt.message)
    return False


def _no_reason(site: str) -> Forbidden:
    return Forbidden(
        f"{site} may not read this private image, as nothing shows that its project uses that "
        "site. Launch or download it there with a new token, or stage it there while its region "
        "is up."
    )
