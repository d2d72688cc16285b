"""While a project's region is silent, a site gets its latest plan from a trustee or another site.

No site takes another's word. The directory has the plan's digest, which comes from the region, and
only a plan with that digest is taken.
"""

from functools import partial

import msgspec
import zstandard

from skerry.directory import project_region
from skerry.directory.nearby import LOOK_TIMEOUT_S, first_answer
from skerry.directory.procedures import POSITION
from skerry.mapper import Homes, replace
from skerry.models.plans import NetworkNames, Plan
from skerry.net.channel import PATIENCE_S
from skerry.net.topology import Identity
from skerry.networks import protocol, shares, storage
from skerry.networks.asking import STEP_S
from skerry.networks.pieces import Parcel, Pieces, head_of
from skerry.networks.recovery import digest_of
from skerry.recovery.deposits.quorums import MOST_TRUSTEES
from skerry.recovery.deposits.service import likely_trustees
from skerry.recovery.deposits.trustee import deposited
from skerry.runtime.errors import NotFound, SkerryError, Unavailable

# Each try draws others, as only the region knows which sites have a copy.
SITES_A_TRY = 16
NEXT_AFTER_S = 0.5
TRY_S = 60.0
# Of what one site may make another unpack.
MAX_UNPACKED_BYTES = 32 << 20


class Lending:
    def __init__(self, homes: Homes) -> None:
        self._homes = homes
        homes.rpc.serve(protocol.LEND, self._lend, lambda peer: peer.role == "site")

    async def borrow(self, project_id: str) -> Plan | None:
        """A later plan than the site has, which no restore could undo. None if none is due."""
        homes = self._homes
        names = homes.local.get(NetworkNames, project_id)
        held = shares.stored_plan(homes.local, project_id) or Plan()
        if not names or names.edited_at <= held.version or await self._has_region(project_id):
            return None
        others = [site.name for site in homes.topology.served_sites() if site.name != homes.site]
        drawn = homes.runtime.random.sample(others, min(len(others), SITES_A_TRY))
        trustees = likely_trustees(homes.topology, project_region(homes.topology, project_id))
        sites = dict.fromkeys([*trustees[:MOST_TRUSTEES], *drawn, *trustees])
        asks = [partial(self._ask, site, names, held) for site in sites]
        return await first_answer(asks, TRY_S, NEXT_AFTER_S)

    async def _has_region(self, project_id: str) -> bool:
        region = project_region(self._homes.topology, project_id)
        try:
            await self._homes.read(region, POSITION, 0, LOOK_TIMEOUT_S)
        except SkerryError:
            return False
        return True

    async def _ask(self, site: str, names: NetworkNames, held: Plan) -> Plan:
        call, pieces, plan, size = self._homes.rpc.call_group, Pieces(held), None, 0
        wrong = Unavailable(f"{site} sent a plan that the directory does not vouch for.")
        while plan is None:
            asked = names.project_id, names.sequence, pieces.names
            head, parcel = await call(site, protocol.LEND, asked, STEP_S, PATIENCE_S)
            try:
                size += sum(map(zstandard.frame_content_size, parcel.packed))
                if size > MAX_UNPACKED_BYTES:
                    raise wrong
                plan = pieces.take(head, parcel)
            except (zstandard.ZstdError, msgspec.DecodeError, ValueError):
                raise wrong from None
            if plan is None and pieces.names == asked[2]:
                raise wrong
        if digest_of(plan) != names.digest:
            raise wrong
        return replace(plan, version=names.sequence)

    async def _lend(self, _: Identity, asked: tuple[str, int, bytes]) -> tuple[Plan, Parcel]:
        project_id, version, held = asked
        local, region = self._homes.local, project_region(self._homes.topology, project_id)
        plan = shares.stored_plan(local, project_id)
        if plan is None or plan.version != version:
            plan = storage.load(deposited(local, region), project_id).plan
        if plan.version != version:
            raise NotFound(f"{self._homes.site} lacks that version of the plan.")
        return head_of(plan), Pieces(plan).parcel_for(held)
