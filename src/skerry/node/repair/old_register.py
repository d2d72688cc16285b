"""Notices an old copy of the operator's directory.

Whatever is published from the register wins, so an old one would bring back revoked machines and
withdrawn keys. The fleet's word is never adopted instead: a stolen node could then change the map.
"""

import asyncio

from skerry.directory.membership import Memberships
from skerry.net.topology import Group
from skerry.node.repair.crew import Crew, listed
from skerry.runtime.errors import Conflict, SkerryError

# Of sites, and of regions. Each has a copy of the whole map.
ASKED_OF_A_KIND = 3
TIMEOUT_S = 4.0


async def refuse_old_register(crew: Crew) -> None:
    memberships = Memberships(crew.operator.homes)

    async def map_at(group: Group) -> list[Group]:
        try:
            return await memberships.everything(group.name, TIMEOUT_S)
        except SkerryError:
            return []

    asked: list[Group] = []
    for kind in ("region", "site"):
        asked += [group for group in crew.groups() if group.kind == kind][:ASKED_OF_A_KIND]
    maps = await asyncio.gather(*map(map_at, asked))
    # Read last, as another program may be publishing from this register.
    known = {group.name: group.version for group in crew.register.groups()}
    if newer := {g.name for groups in maps for g in groups if g.version > known.get(g.name, -1)}:
        raise Conflict(
            f"{crew.register.path} is an old copy of the operator's directory: the fleet has later "
            f"changes to {listed(newer)}. Publishing from it could undo revocations and new keys. "
            "Nothing was changed. Use the latest copy, or if that is lost give --even-if-old."
        )
