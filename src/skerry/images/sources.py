"""Reading an image's file: from this node's disk, or else from the nearest node that has it."""

import asyncio
import math
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from skerry.directory.editor import not_found
from skerry.directory.nearby import NEXT_AFTER_S, first_answer
from skerry.identity import Tokens, image_passes
from skerry.images.protocol import (
    CALL_TIMEOUT_S,
    HAS_BLOCK,
    IS_WHOLE,
    OFFER_ROOM,
    READ,
    READ_OWN,
    Range,
    site_nodes,
    within,
)
from skerry.images.readers import Admission, Gate, admit, is_admitted
from skerry.images.shelf import BLOCK_BYTES, Shelf, blocks_in
from skerry.images.vouchers import Vouchers
from skerry.mapper import Homes, replace
from skerry.mapper.ages import some_of
from skerry.models.directory import Image
from skerry.models.images import image_id_of
from skerry.net.topology import Identity, group_of
from skerry.runtime.errors import Conflict, Forbidden, SkerryError, Unauthenticated, Unavailable

# They are asked even before the image's keepers.
NEAREST_FIRST = 2
# So many sites are asked one by one. If none answers, all the rest are, in as much time.
SITES_IN_TURN = 4
SEARCH_TIMEOUT_S = 4.0
# Under loss each link is slow by itself. One more carries everything else.
BULK_LINKS = 4
SOURCES_REMEMBERED = 256
# It outlasts the longest pause between two tries at a copy.
NO_OFFER_AFTER_FAILURE_S = 30.0


class _Unaware(Forbidden):
    """A node refused a site that may read the image. It is behind, or stolen."""


class Sources:
    def __init__(self, homes: Homes, tokens: Tokens, shelf: Shelf) -> None:
        self._homes, self._rpc, self._copy, self._shelf = homes, homes.rpc, tokens.copy, shelf
        self._gate, self._vouchers = Gate(homes, tokens), Vouchers(homes, tokens)
        # The node that last gave a part of each file.
        self._last: dict[str, str] = {}
        self._now, self._offers_from = homes.runtime.clock.monotonic, -math.inf
        homes.rpc.serve(READ, self._read, within(homes.site))
        homes.rpc.serve(READ_OWN, self._read_own, site_nodes)
        homes.rpc.serve(HAS_BLOCK, self._has_block, site_nodes)
        homes.rpc.serve(OFFER_ROOM, self._offer_room, site_nodes)
        homes.rpc.serve(IS_WHOLE, self._is_whole, site_nodes)

    def sites_for(self, image: Image) -> list[str]:
        """All that should have it, in the order in which to ask them."""
        topology, here = self._homes.topology, self._homes.site
        sites = [site for site in map(topology.find, image.sites) if site and not site.retired]
        nearest = [site.name for site in topology.nearest(here, sites)]
        further = sorted(nearest[NEAREST_FIRST:], key=lambda site: site not in image.keepers)
        return nearest[:NEAREST_FIRST] + further

    def note_failed_write(self) -> None:
        """A disk that has room may yet take nothing. Another node is then to be chosen."""
        self._offers_from = self._now() + NO_OFFER_AFTER_FAILURE_S

    async def fetch(self, wanted: Range, sites: Sequence[str]) -> bytes:
        """At least its first block, from another node at one of those sites."""
        name, data = wanted.file.name, b""
        if node := self._last.pop(name, None):
            with suppress(Forbidden):
                data = await self._fetch_with_reason(node, wanted)
        if not data:
            node, data = await self._search(wanted, sites)
        if not (node and data):
            raise Unavailable(f"{node} stopped sending the image.")
        self._last[name] = node
        if len(self._last) > SOURCES_REMEMBERED:
            del self._last[next(iter(self._last))]
        self._homes.runtime.counts["image_bytes_fetched"] += len(data)
        return data

    async def _search(self, wanted: Range, sites: Sequence[str]) -> tuple[str, bytes]:
        """A stolen site would refuse just to be shown a pass, so every other is tried first."""
        unaware, failure = list[str](), None
        while sites or not failure:
            try:
                node = await self._find(replace(wanted, token=""), sites)
            except Unavailable as error:
                failure = error
                break
            try:
                return node, await self._fetch_with_reason(node, wanted)
            except Forbidden as refusal:
                unaware += [node] * isinstance(refusal, _Unaware)
                failure = Unavailable(refusal.message)
                sites = [site for site in sites if site != group_of(node)]
        for node in unaware:
            with suppress(Forbidden):
                return node, await self._fetch_with_pass(node, wanted, Forbidden(failure.message))
        raise failure

    async def _find(self, wanted: Range, sites: Sequence[str]) -> str:
        rpc = self._rpc

        async def ask(node: str) -> str:
            if not await rpc.call(node, HAS_BLOCK, wanted, SEARCH_TIMEOUT_S):
                raise Unavailable(f"{node} lacks it.")
            return node

        if not sites:
            raise Unavailable(
                f"{rpc.site} knows of no site that keeps the image's data. If all of its keepers "
                "have been retired, the data is lost, and must be uploaded as a new image."
            )
        for some in sites[:SITES_IN_TURN], sites[SITES_IN_TURN:]:
            nodes = (node for site in some for node in rpc.topology.names_in(site))
            if asks := [partial(ask, node) for node in nodes if node != rpc.name]:
                # The last has a quarter of the time to answer in.
                next_after_s = min(NEXT_AFTER_S, 0.75 * SEARCH_TIMEOUT_S / len(asks))
                with suppress(Unavailable):
                    return await first_answer(asks, SEARCH_TIMEOUT_S, next_after_s)
        raise Unavailable(
            f"The image's data is kept at {some_of(sites)}, from where {rpc.site} cannot read "
            "it now. Stage an image at each site that must boot it during a cut."
        )

    async def _fetch_with_reason(self, node: str, wanted: Range) -> bytes:
        """It shows that node a pass only if the image's region has not admitted this site."""
        homes, plain = self._homes, replace(wanted, token="")
        try:
            return await self._fetch_from(node, plain)
        except Forbidden as error:
            refusal = error
        image = homes.local.get(Image, image_id := image_id_of(wanted.file.name))
        if image and is_admitted(image, homes.topology.group(homes.site).number):
            raise _Unaware(refusal.message)
        if not (tokens := self._tokens_for(wanted)):
            raise refusal
        try:
            await admit(homes, Admission(image_id, homes.site, tokens[0]))
        except SkerryError:
            return await self._fetch_with_pass(node, wanted, refusal)
        with suppress(Forbidden):
            return await self._fetch_from(node, plain)
        raise _Unaware(refusal.message)

    async def _fetch_with_pass(self, node: str, wanted: Range, refusal: Forbidden) -> bytes:
        for token in self._tokens_for(wanted):
            with suppress(Forbidden, Unauthenticated):
                shown = image_passes.pass_in(token)
                return await self._fetch_from(node, replace(wanted, token=shown))
        raise refusal

    def _tokens_for(self, wanted: Range) -> list[str]:
        if wanted.token:
            return [wanted.token]
        return self._vouchers.tokens_for(image_id_of(wanted.file.name))

    async def _fetch_from(self, node: str, wanted: Range) -> bytes:
        """Across the WAN each block is a call, so that no frame holds up a link for long."""
        rpc, file, ranges, failures = self._rpc, wanted.file, [wanted], list[SkerryError]()
        if node not in rpc.topology.names_in(rpc.site):
            last = min(wanted.first + wanted.count, blocks_in(file.size))
            ranges = [replace(wanted, first=block, count=1) for block in range(wanted.first, last)]
            rpc.widen(node, 1 + min(len(ranges), BULK_LINKS))

        async def ask(part: Range) -> bytes:
            try:
                return await rpc.call(node, READ_OWN, part, CALL_TIMEOUT_S)
            except SkerryError as error:
                failures.append(error)
                return b""

        parts = await asyncio.gather(*map(ask, ranges))
        if not any(parts[:1]) and (refusals := [e for e in failures if isinstance(e, Forbidden)]):
            raise refusals[0]
        data = b"".join(parts[: parts.index(b"")] if b"" in parts else parts)
        left = file.size - wanted.first * BLOCK_BYTES
        return data[:left] if len(data) >= left else data[: len(data) - len(data) % BLOCK_BYTES]

    async def _read(self, _: Identity, wanted: Range) -> bytes:
        if data := await self._shelf.read(wanted.file, wanted.first, wanted.count):
            return data
        image_id = image_id_of(wanted.file.name)
        image = await self._copy.find(Image, image_id)
        if image is None:
            raise not_found(Image, image_id)
        if image.file != wanted.file:
            raise Unavailable(f"{self._rpc.name} has yet to hear of the image's data.")
        try:
            return await self.fetch(wanted, self.sites_for(image))
        except Unavailable as error:
            # As Unavailable, it would have each of the site's nodes search as long again.
            raise Conflict(error.message) from None

    async def _read_own(self, peer: Identity, wanted: Range) -> bytes:
        await self._gate.require(peer.site, wanted.file.name, wanted.token)
        return await self._shelf.read(wanted.file, wanted.first, wanted.count)

    async def _has_block(self, _: Identity, wanted: Range) -> bool:
        return bool(await self._shelf.read(wanted.file, wanted.first, 1))

    async def _is_whole(self, _: Identity, name: str) -> bool:
        self._shelf.require_open()
        return await self._shelf.still_has(name)

    async def _offer_room(self, _: Identity, size: int) -> str | None:
        has_room = size <= self._shelf.room_bytes() and self._now() >= self._offers_from
        return self._rpc.name if has_room else None
