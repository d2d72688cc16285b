"""Sites' last known rows on an index node's disk, in case it restarts with no peer to ask.

A saved copy is used only for a site that nobody can supply. No monotonic clock spans a reboot, so
its age is given as years: too great rather than too small, and any live copy outranks it. If a
peer's is of an earlier revision, the saved one replaces it and takes its age.

One that was saved during a cut may be followed by a heal that this node slept through. So it counts
as the last that is known of its site only if every other index node has saved the same.
"""

import asyncio
import math
import re
from contextlib import suppress
from itertools import chain, islice

from skerry.listing import files
from skerry.listing.copies.site_copy import SiteCopy, Update
from skerry.listing.endpoint.merge import LAST_KNOWN_AGE_S, UNKNOWN_AGE_S
from skerry.listing.parts import part_of_row
from skerry.listing.rounds import BOUND_S, SILENT_S
from skerry.listing.routes import index_nodes
from skerry.listing.rows import digest_of
from skerry.listing.streams.upstream import Intake
from skerry.net.rpc import Method
from skerry.net.topology import Identity, IndexPart
from skerry.runtime.disk import Disk

# In one pass. Sites past the bound are saved in haste, and the others in the background.
MAX_LAGGING_SAVES = 32
MAX_OTHER_SAVES = 1
# A site is written whole, so a larger one is written less often, within these limits.
SAVED_ROWS_PER_S = 100
LEAST_GAP_S, REFRESH_S = 10.0, 300.0

# From a site to the revision of its file, if that was saved as the last known.
SAVED_LAST = Method[int, int | None]("listing.saved_last", int, int | None)

_NAME = re.compile(r"listing-([0-9]{1,5})")
_NEVER = None, -math.inf


class Archive:
    def __init__(self, intake: Intake, disk: Disk) -> None:
        self._intake, self._disk, self._runtime = intake, disk, intake.rpc.runtime
        # For each site that has a file, what this process last saved, and when. Oldest first.
        self._saved: dict[int, tuple[tuple[int, bool] | None, float]] = {}
        intake.rpc.serve(SAVED_LAST, self._serve_saved_last, index_nodes(intake.rpc.topology))

    async def recall(self) -> None:
        """Give the index what was saved of the sites that it lacks."""
        intake = self._intake
        with suppress(OSError):
            matches = map(_NAME.fullmatch, sorted(await self._disk.names()))
            self._saved = {int(match[1]): _NEVER for match in matches if match}
        sites = [site for site in intake.lateness.lacking() if site in self._saved]
        for site in sites:
            if update := await self._read(site):
                is_last = update.as_of == -math.inf and await self._have_all_saved(update)
                age_s = LAST_KNOWN_AGE_S if is_last else UNKNOWN_AGE_S
                update.as_of = self._runtime.clock.monotonic() - age_s
                if (held := intake.index.copies.get(site)) and held.revision < update.revision:
                    update.as_of = max(update.as_of, held.as_of)
                if site in intake.lateness.live_sites:
                    intake.index.apply(_narrowed(update, intake.index.part))

    async def _read(self, site: int) -> Update | None:
        return await files.load(self._runtime, self._disk, _name(site), Update)

    async def _serve_saved_last(self, _peer: Identity, site: int) -> int | None:
        update = await self._read(site)
        return update.revision if update and update.as_of == -math.inf else None

    async def _have_all_saved(self, update: Update) -> bool:
        rpc, peers = self._intake.rpc, self._intake.lateness.compared_at
        calls = (rpc.call(peer, SAVED_LAST, update.site, SILENT_S) for peer in peers)
        saved = await asyncio.gather(*calls, return_exceptions=True)
        return all(revision == update.revision for revision in saved)

    async def keep(self) -> None:
        """Save each site once it passes the bound or returns, and else in turn if it changed."""
        lateness = self._intake.lateness
        while True:
            await asyncio.sleep(SILENT_S)
            for retired in [site for site in self._saved if site not in lateness.live_sites]:
                with suppress(OSError):
                    await self._disk.remove(_name(retired))
                    del self._saved[retired]
            was_lacking = [n for n, (saved, _) in self._saved.items() if not saved or saved[1]]
            if not (
                await self._save([*{*lateness.lacking(), *was_lacking}], 0, MAX_LAGGING_SAVES)
                and await self._save(list(lateness.live_sites), REFRESH_S, MAX_OTHER_SAVES)
            ):
                await asyncio.sleep(REFRESH_S)

    async def _save(self, sites: list[int], longest_gap_s: float, most: int) -> bool:
        copies, now = self._intake.index.copies, self._runtime.clock.monotonic()

        def is_due(site: int) -> bool:
            saved, saved_at = self._saved.get(site, _NEVER)
            gap_s = min(max(copies[site].count / SAVED_ROWS_PER_S, LEAST_GAP_S), longest_gap_s)
            return now - saved_at > gap_s and self._state(copies[site]) != saved

        held = copies.keys() & sites
        in_turn = chain(sorted(held - self._saved.keys()), filter(held.__contains__, self._saved))
        for site in list(islice(filter(is_due, in_turn), most)):
            if (copy := copies.get(site)) and copy.part == self._intake.index.part:
                update, state = copy.whole(), self._state(copy)
                update.as_of = -math.inf if state[1] else 0.0
                if not await files.save(self._disk, _name(site), update):
                    return False
                self._saved.pop(site, None)
                self._saved[site] = state, now
        return True

    def _state(self, copy: SiteCopy) -> tuple[int, bool]:
        """Its version, and whether it is the last that any index has heard of its site."""
        lateness, age_s = self._intake.lateness, self._runtime.clock.monotonic() - copy.as_of
        is_last = BOUND_S < age_s < UNKNOWN_AGE_S and not lateness.is_in_minority()
        return copy.revision if is_last else copy.digest, is_last


def _narrowed(saved: Update, part: IndexPart) -> Update:
    """It may have been saved before the index was split."""
    if part is not None and saved.part is None and digest_of(saved.rows) == saved.digest:
        saved.rows = tuple(row for row in saved.rows if part_of_row(row) == part)
        saved.graves = tuple(grave for grave in saved.graves if part_of_row(grave.row) == part)
        saved.digest, saved.part = digest_of(saved.rows), part
    return saved


def _name(site: int) -> str:
    return f"listing-{site}"
