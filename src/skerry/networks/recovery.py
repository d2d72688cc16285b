"""Plans and joins are deposited. If those copies are lost too, a restored region asks every site.

A site's plan is taken only if the directory has its digest, so none can forge a rule.
"""

import hashlib
from collections.abc import AsyncIterator
from itertools import takewhile

import msgspec

from skerry.directory import log, project_region
from skerry.directory.home import require_restored
from skerry.mapper import Homes, Procedure, Reader, Transaction, replace
from skerry.models.plans import Join, NetworkNames, Plan, PlanCopy, Share, StoredPlan
from skerry.net.rpc import regions
from skerry.networks.allowances import highest
from skerry.networks.shares import as_join
from skerry.recovery import DEPOSITS, Deposits, Resource, recover
from skerry.runtime.batches import until_full

PLANS = Resource(
    "networks and security groups",
    "The project's region was restored, and has yet to hear from every site which networks and "
    "security groups it uses. Nothing was done. Try again.",
)

_Held = tuple[Share, Plan | None]
# It takes the project after which to go on.
_SHARES = Procedure[str, list[_Held]]("networks.shares", str, list[_Held])
SHARES_AT_ONCE = 100


def digest_of(plan: Plan) -> bytes:
    return hashlib.sha256(msgspec.msgpack.encode(replace(plan, version=0))).digest()[:16]


def digests_in(names: NetworkNames | None) -> tuple[bytes, ...]:
    """The latest first."""
    return (names.digest, *names.earlier_digests) if names else ()


def serve_shares(homes: Homes) -> None:
    """For site nodes."""

    def shares(reader: Reader, after: str) -> list[_Held]:
        region = reader.peer.name.partition("/")[0]
        later = reader.query(Share).where(project_id__gt=after).limit(SHARES_AT_ONCE)
        its_own = later.keep(lambda s: project_region(homes.topology, s.project_id) == region)
        copies = ((share, reader.get(PlanCopy, share.project_id)) for share in its_own)
        held = ((share, copy.plan if copy else None) for share, copy in copies)
        return list(until_full(held, lambda each: len(msgspec.msgpack.encode(each))))

    homes.serve_read(_SHARES, shares, regions)


def recover_plans(homes: Homes, deposits: Deposits) -> None:
    """For region nodes."""

    async def collect(site: str) -> AsyncIterator[list[_Held]]:
        after = ""
        while page := await homes.read(site, _SHARES, after):
            after = page[-1][0].project_id
            yield [
                h for h in page if project_region(homes.topology, h[0].project_id) == homes.group
            ]

    def every_site(reader: Reader) -> list[str]:
        """But none if no project of this region has ever had a plan."""
        own = (project_region(homes.topology, n.project_id) for n in reader.query(NetworkNames))
        may_have_any = log.is_restoring(reader) or homes.group in own
        return [site.name for site in homes.topology.served_sites() if may_have_any]

    deposits.add(StoredPlan, Join, settles=PLANS)
    recover(homes, PLANS, every_site, collect, _merge, after=DEPOSITS)


def _merge(tx: Transaction, site: str, held: _Held) -> None:
    require_restored(tx)
    (share, plan), project_id = held, held[0].project_id
    said = replace(as_join(share, site), granted=share.granted)
    known = tx.get(Join, project_id, site) or said
    tx.put(
        said if said.turn >= known.turn else known,
        granted=highest(known.granted, said.granted),
        returned=highest(known.returned, said.returned),
    )
    own = digest_of((tx.get(StoredPlan, project_id) or StoredPlan(project_id=project_id)).plan)
    later = takewhile(lambda digest: digest != own, digests_in(tx.get(NetworkNames, project_id)))
    if plan and digest_of(plan) in later:
        since = min(plan.closing.values(), default=None)
        tx.put(StoredPlan(project_id=project_id, plan=plan, closes_since=since))
