"""An index node's file of when it knew each retired site to be gone, by the fleet's time.

A node that restarts would otherwise date every retirement by its own start, and refuse all earlier
polls. An old or lost file only lacks times, or has later ones, so it hides no retirement.
"""

import asyncio

from skerry.listing import files
from skerry.listing.polling.consensus import MAX_AHEAD_S, Consensus
from skerry.listing.polling.polls import Polls
from skerry.listing.protocol import Retirements
from skerry.listing.rounds import BOUND_S, ROUND_S
from skerry.runtime import Runtime
from skerry.runtime.disk import Disk

FILE = "listing-retired"


async def keep(runtime: Runtime, disk: Disk, polls: Polls, time: Consensus) -> None:
    saved = await files.load(runtime, disk, FILE, dict[int, float]) or {}
    while True:
        if span := time.now():
            ages_s = {site: span.earliest - known_by for site, known_by in saved.items()}
            polls.take_retirements(Retirements(retired_s=ages_s))
            # One that is saved stays as it is, or each reading's error could move it back.
            new = {
                site: span.latest + MAX_AHEAD_S - age_s
                for site, age_s in polls.retired_s().items()
                if site not in saved
            }
            if new and await files.save(disk, FILE, saved | new):
                saved |= new
        await asyncio.sleep(BOUND_S if span else ROUND_S / 4)
