"""Waiting until a change would outlast the restore of its home."""

import asyncio
from contextlib import suppress
from functools import partial

from skerry.directory import log
from skerry.directory.copy import STEP_TIMEOUT_S
from skerry.directory.log import Cursor
from skerry.directory.nearby import first_answer
from skerry.directory.procedures import READ_LOG
from skerry.directory.taking_back import POSITION
from skerry.mapper import Homes
from skerry.runtime.errands import time_left
from skerry.runtime.errors import OTHER_VERSION, OutcomeUnknown, SkerryError

ASK_EVERY_S = 0.1
END = 2**63 - 1


async def await_copy(homes: Homes, region: str) -> None:
    """Return once a group that a restore would believe holds all that the region has logged."""
    topology, clock = homes.topology, homes.runtime.clock
    home, is_site = topology.group(region), homes.rpc.identity.role == "site"
    origin = home.number
    housing = {member.site for member in home.members}
    keepers = [site.name for site in topology.enrolled_sites() if site.name in housing]
    keepers += [r.name for r in topology.regions() if r.is_enrolled and r.name != region]

    # It is sent no entries, and only told how far a region has got.
    past_the_end, old_sites = Cursor(origin, END, END), set[str]()

    async def reached(group: str, sequence: int) -> int:
        while True:
            with suppress(SkerryError):
                if (held := await how_far(group)) >= sequence:
                    return held
            await asyncio.sleep(ASK_EVERY_S)

    async def how_far(group: str) -> int:
        """A site of 0.5.0 cannot say. The asker's own stands in, as for the directory's changes."""
        if topology.group(group).kind == "region":
            ends = await homes.read(group, READ_LOG, [past_the_end], STEP_TIMEOUT_S)
            return max((end.settled or 0 for end in ends), default=0)
        if group not in old_sites:
            try:
                return (await homes.read(group, POSITION, origin, STEP_TIMEOUT_S)).sequence
            except SkerryError as error:
                if OTHER_VERSION not in error.message:
                    raise
                old_sites.add(group)
        return log.position(homes.local, origin).sequence if is_site else 0

    async def first_to_reach(groups: list[str], sequence: int) -> int:
        left_s = time_left(clock) - ASK_EVERY_S
        return await first_answer([partial(reached, group, sequence) for group in groups], left_s)

    try:
        if keepers and (end := await first_to_reach([region], 0)):
            await first_to_reach(keepers, end)
    except SkerryError:
        raise OutcomeUnknown(
            f"{region} has recorded the change, and it takes effect by itself. But no other group "
            f"is known to have a copy yet, so a restore of {region} could undo it.",
            sites=[region],
        ) from None
