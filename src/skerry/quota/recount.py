"""Shows the operator whom a restored region's ledgers await. Each ledger asks for itself."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from skerry.directory.log import is_restoring
from skerry.mapper import Homes, Reader
from skerry.models.directory import Project
from skerry.quota.ledger import read_ledger, uncounted_sites
from skerry.recovery import Resource
from skerry.runtime.errors import SkerryError

RIGHTS = Resource("quota rights")
LOOK_EVERY_S, PROJECTS_A_STEP = 1.0, 500


async def show_recount(homes: Homes, is_homed_here: Callable[[str], bool]) -> None:
    """Every ledger asks every site, so the first that is not done speaks for the rest."""
    local, cursor = homes.local, None
    while RIGHTS.is_pending(local):
        if not is_restoring(local):
            projects, following = local.query(Project).page(PROJECTS_A_STEP, cursor)
            waits = (_awaited(local, each.id) for each in projects if is_homed_here(each.id))
            sites = next((each for each in waits if each is not None), None)
            if sites is None and following:
                cursor = following
                await asyncio.sleep(0)
                continue
            if sites != []:
                with suppress(SkerryError):
                    await homes.write_now(partial(RIGHTS.note, holders=sites or ()))
        await asyncio.sleep(LOOK_EVERY_S)


def _awaited(reader: Reader, project_id: str) -> list[str] | None:
    """None once its recount has ended, and empty until that has begun."""
    ledger = read_ledger(reader, project_id)
    return uncounted_sites(reader, ledger) if ledger.incarnation < reader.restored_at else None
