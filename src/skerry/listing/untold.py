"""What an index node left out of polls and some peer has not heard of, kept across a restart.

A site goes to the disk before the first answer without it. It stays there for every peer while it
is out, and then for each peer until that one shows that it was told. No clock spans a reboot, so
only the revision is kept, and the outage is told again as having lasted until the restart.
"""

import asyncio
import logging
import math
from collections.abc import Iterable
from contextlib import suppress

from skerry.listing.archive import UNREADABLE, packed, unpack
from skerry.listing.arrivals import FROM_THE_START, Outage
from skerry.listing.merge import UNKNOWN_AGE_S
from skerry.listing.protocol import Omissions, Subscribe
from skerry.listing.rounds import DOUBTED_S, ROUND_S, SILENT_S
from skerry.listing.upstream import Intake
from skerry.runtime.disk import Disk
from skerry.runtime.errors import Unavailable

FILE = "listing-untold"
# The endpoint then still has time to ask another node.
SAVE_WITHIN_S = 2 * ROUND_S

# By site, the last revision that every poll was given.
Revisions = dict[int, int]

log = logging.getLogger(__name__)


class Untold:
    def __init__(self, intake: Intake, disk: Disk | None) -> None:
        self._intake, self._disk, self._polls = intake, disk, intake.polls
        self._now = intake.rpc.runtime.clock.monotonic
        # Each peer has heard of the answers before this time.
        self._told_until: dict[str, float] = {}
        # What the file had for each peer when this node started.
        self._recalled: dict[str, Revisions] = {}
        self._recalled_at = -math.inf
        # The sites that are still out, and those of them that are sure to be on the disk.
        self._open: Revisions = {}
        self._safe: Revisions = {}
        self._must_save, self._has_saved = asyncio.Event(), asyncio.Event()

    def note_peers(self, peers: Iterable[str], has_answered: bool) -> None:
        joined_at = self._now() if has_answered else -math.inf
        known = dict.fromkeys(self._recalled, -math.inf) | self._told_until
        self._told_until = {peer: known.get(peer, joined_at) for peer in peers}

    async def recall(self) -> None:
        """Before this node takes any copy, as one from a peer that was not told lacks as much."""
        try:
            if self._disk and FILE in await self._disk.names():
                self._recalled = unpack(await self._disk.read(FILE), dict[str, Revisions])
        except UNREADABLE as error:
            log.warning("cannot read what polls left out, so they get everything again: %s", error)
            everything = dict.fromkeys(self._intake.lateness.served_sites, FROM_THE_START)
            self._recalled = dict.fromkeys(self._told_until, everything)
        self._recalled_at = self._now()
        self._intake.untold = {peer: self._recalled_for(peer) for peer in self._recalled}

    def tell(self, peer: str, request: Subscribe) -> Omissions:
        now, since = self._now(), self._told_until.get(peer, -math.inf)
        if request.told and request.told[0] == self._intake.run:
            since = self._told_until[peer] = max(since, request.told[1])
        outages = self._untold(peer, since)
        return Omissions([(site, o.to_ages(now)) for site, o in outages], self._polls.retired_s())

    async def note_answer(
        self, watermarks: dict[int, float], unheld: set[int], arrived_at: float
    ) -> None:
        """Returns once the answer to a poll may be sent. Only the first in an outage waits."""
        at, ends_at = arrived_at, self._now() + SAVE_WITHIN_S
        while not self._note(watermarks, unheld, at) and self._disk:
            self._must_save.set()
            try:
                async with asyncio.timeout(ends_at - self._now()):
                    await self._has_saved.wait()
            except TimeoutError:
                name = self._intake.rpc.name
                raise Unavailable(f"{name} cannot save which sites a poll leaves out.") from None
            # More sites may have passed the bound meanwhile.
            at = self._now()

    async def keep(self) -> None:
        saved: dict[str, Revisions] | None = self._recalled
        while self._disk:
            with suppress(TimeoutError):
                async with asyncio.timeout(SILENT_S):
                    await self._must_save.wait()
            self._must_save.clear()
            self._close_outages()
            record, saving = self._record(), dict(self._open)
            self._safe = {site: at for site, at in self._safe.items() if site in saving}
            try:
                if record != saved:
                    await self._disk.replace(FILE, packed(record))
            except OSError as error:
                if saved is not None:
                    log.warning("cannot save which sites polls leave out: %s", error)
                saved = None
                continue
            saved, self._safe = record, saving
            self._has_saved.set()
            self._has_saved.clear()

    def _note(self, watermarks: dict[int, float], unheld: set[int], at: float) -> bool:
        """Whether the disk already has all that the answer leaves out."""
        old = [(site, as_of) for site, as_of in watermarks.items() if as_of < at - DOUBTED_S]
        is_safe = True
        for site, as_of in (*old, *((site, None) for site in unheld)):
            revision = self._polls.note_answer_without(site, as_of)
            self._open[site] = min(revision, self._open.get(site, revision))
            is_safe &= self._safe.get(site, math.inf) <= revision
        return is_safe

    def _close_outages(self) -> None:
        copies, now = self._intake.index.copies, self._now()
        # A poll may be waiting for a site that has just come back.
        lately = {site for site, _ in self._polls.outages_since(now - SAVE_WITHIN_S)}
        for site in self._open.keys() - lately:
            is_back = site in copies and copies[site].oldest().as_of >= now - DOUBTED_S
            if is_back or site not in self._intake.lateness.live_sites:
                del self._open[site]

    def _record(self) -> dict[str, Revisions]:
        # The map may not have named every peer yet.
        record = dict(self._recalled)
        for peer, since in self._told_until.items():
            untold = [(site, outage.revision) for site, outage in self._untold(peer, since)]
            # The lowest of each site's comes last.
            record[peer] = dict(sorted([*untold, *self._open.items()], reverse=True))
        return {peer: revisions for peer, revisions in record.items() if revisions}

    def _untold(self, peer: str, since: float) -> list[tuple[int, Outage]]:
        recalled = self._recalled_for(peer) if since <= self._recalled_at else []
        return self._polls.outages_since(since) + recalled

    def _recalled_for(self, peer: str) -> list[tuple[int, Outage]]:
        span = self._recalled_at - UNKNOWN_AGE_S, self._recalled_at
        return [(site, Outage(*span, at)) for site, at in self._recalled.get(peer, {}).items()]
