"""Whether a site is cut off, or only lacks some other group."""

import asyncio

from skerry.compute.host_admin import SETTINGS
from skerry.mapper import Homes
from skerry.runtime.errors import SkerryError, Unavailable

SITES_ASKED = 4
TIMEOUT_S = 1.5


async def hears_another_site(homes: Homes) -> bool:
    async def answers(site: str) -> bool:
        try:
            await homes.read(site, SETTINGS, None, TIMEOUT_S)
        except SkerryError as error:
            return not isinstance(error, Unavailable)
        return True

    others = [site for site in homes.topology.served_sites() if site.name != homes.site]
    near = homes.topology.nearest(homes.site, others)[:SITES_ASKED]
    asked = [asyncio.ensure_future(answers(site.name)) for site in near]
    try:
        while asked and not any(task.done() and task.result() for task in asked):
            asked = [task for task in asked if not task.done()]
            if asked:
                await asyncio.wait(asked, return_when=asyncio.FIRST_COMPLETED)
        return bool(asked)
    finally:
        for task in asked:
            task.cancel()
