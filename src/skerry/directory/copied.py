"""Waiting until a change would outlast the restore of its home."""

import asyncio
from functools import partial

from skerry.directory.copy import STEP_TIMEOUT_S
from skerry.directory.nearby import first_answer
from skerry.directory.taking_back import POSITION
from skerry.mapper import Homes
from skerry.runtime.errands import time_left
from skerry.runtime.errors import OTHER_VERSION, OutcomeUnknown, SkerryError

ASK_EVERY_S = 0.1


async def await_copy(homes: Homes, region: str) -> None:
    """Return once a group that a restore would believe holds all that the region has logged."""
    topology, clock = homes.topology, homes.runtime.clock
    home = topology.group(region)
    housing = {member.site for member in home.members}
    keepers = [site.name for site in topology.enrolled_sites() if site.name in housing]
    keepers += [r.name for r in topology.regions() if r.is_enrolled and r.name != region]

    async def reached(group: str, sequence: int) -> int:
        """A group of an earlier release cannot say, and is not waited for."""
        while True:
            try:
                held = await homes.read(group, POSITION, home.number, STEP_TIMEOUT_S)
                if held.sequence >= sequence:
                    return held.sequence
            except SkerryError as error:
                if OTHER_VERSION in error.message:
                    return 0
            await asyncio.sleep(ASK_EVERY_S)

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
