"""How a site learns that another has joined or left one of its networks.

The region tells only the site that joins or leaves, so the rest of the fleet does no work for it.
That site then disagrees with its peers about what they share. No site takes another's word for
this. Each asks the region, in one reading for all its doubts.
"""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from itertools import islice

from skerry.directory import project_region
from skerry.mapper import Homes, Reader, Transaction
from skerry.models.far_ports import FarPage, FarSite
from skerry.models.plans import Join, NetworkNames, Plan
from skerry.networks import protocol, shares
from skerry.networks.asking import STEP_S
from skerry.runtime.errors import SkerryError

# Between two readings of one region.
LEAST_GAP_S = 0.5


def are_peers(plan: Plan, one: Join | None, other: Join | None) -> bool:
    return bool(one and other and not plan.reached_from(one.blocks).isdisjoint(other.blocks))


def set_peer(tx: Transaction, project_id: str, site: str, is_peer: bool) -> None:
    known = tx.get(FarSite, project_id, site)
    if is_peer and not known:
        tx.add(FarSite(project_id=project_id, site=site))
    elif known and not is_peer:
        tx.delete(known)
        for page in tx.query(FarPage).where(project_id=project_id, site=site).all():
            tx.delete(page)


class Doubts:
    """At a site's leader. One that is lost comes again, as the two sites still disagree."""

    def __init__(self, homes: Homes) -> None:
        self._homes = homes
        # By region: each project and other site, oldest first.
        self._due: dict[str, dict[tuple[str, str], None]] = {}

    def add(self, site: str, project_ids: Iterable[str]) -> None:
        homes = self._homes
        for project_id in project_ids:
            if site != homes.site and homes.local.row(NetworkNames, project_id):
                if (region := project_region(homes.topology, project_id)) not in self._due:
                    self._due[region] = {}
                    homes.runtime.keep("ask who shares a network", self._settle, region)
                self._due[region][project_id, site] = None

    async def _settle(self, region: str) -> None:
        homes, due = self._homes, self._due[region]
        while homes.is_leader and due:
            asked: dict[str, list[str]] = {}
            for project_id, site in list(islice(due, protocol.MAX_DOUBTS)):
                asked.setdefault(project_id, []).append(site)
                del due[project_id, site]
            versions = {key: _versions(homes.local, key) for key in asked}
            with suppress(SkerryError):
                peers = await homes.read(region, protocol.PEERS, asked, STEP_S)
                wrong = [
                    (key, site, site in peers[key])
                    for key in asked
                    for site in asked[key]
                    if key in peers
                    and (site in peers[key]) != bool(homes.local.row(FarSite, key, site))
                ]
                if wrong:
                    await homes.write_now(partial(_correct, wrong, versions))
            await asyncio.sleep(LEAST_GAP_S)
        del self._due[region]


def _versions(reader: Reader, project_id: str) -> tuple[int, ...]:
    """An exchange that changes these also sets the peers, and may be later than the reading."""
    share, copy = shares.share_of(reader, project_id), shares.copy_of(reader, project_id)
    return share.joined_at, share.blocks_version, copy.version if copy else 0


def _correct(
    wrong: list[tuple[str, str, bool]], versions: dict[str, tuple[int, ...]], tx: Transaction
) -> None:
    for project_id, site, is_peer in wrong:
        if _versions(tx, project_id) != versions[project_id]:
            continue
        if (share := shares.share_of(tx, project_id)).blocks or not is_peer:
            set_peer(tx, project_id, site, is_peer)
        elif share.confirmed >= share.turn:
            # It missed the answer that granted it blocks, or a restore has made it forget them.
            tx.put(shares.join(tx, project_id, for_ports=True), turn=tx.revision)
