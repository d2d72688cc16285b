"""Plans and joins are deposited. If those copies are lost too, a restored region asks every site.

A copy is taken whole only if the directory has its digest, so no site can forge a rule.
"""

import hashlib
from collections.abc import AsyncIterator, Callable, Iterator
from functools import partial
from itertools import takewhile

import msgspec

from skerry.directory import log, project_region
from skerry.directory.home import require_restored
from skerry.mapper import Homes, Procedure, Reader, Record, Transaction, replace
from skerry.models.plans import (
    Blocks,
    FoundPlan,
    Join,
    NetworkNames,
    Plan,
    PlanCopy,
    PlanLoss,
    Share,
    StoredPlan,
)
from skerry.net.rpc import regions
from skerry.networks import remains
from skerry.networks.allowances import highest
from skerry.networks.blocks import holding
from skerry.networks.blocks.grants import apart_from, with_blocks
from skerry.networks.shares import as_join
from skerry.recovery import DEPOSITS, Deposits, Found, Resource, Taking, recover
from skerry.runtime.batches import until_full

PLANS = Resource(
    "networks and security groups",
    "The project's region was restored, and has yet to hear from every site which networks and "
    "security groups it uses. Nothing was done. Try again.",
)

# With the addresses of frozen ports, which are not in that share.
_Held = tuple[Share, Plan | None, Blocks]
# It takes the project after which to go on.
_SHARES = Procedure[str, list[_Held]]("networks.shares", str, list[_Held])
SHARES_AT_ONCE = 100


def digest_of(plan: Plan) -> bytes:
    return hashlib.sha256(msgspec.msgpack.encode(replace(plan, version=0))).digest()[:16]


def digests_in(names: NetworkNames | None) -> tuple[bytes, ...]:
    """The latest first."""
    return (names.digest, *names.earlier_digests) if names else ()


def plan_in(reader: Reader, region: str, project_id: str) -> Plan:
    """As its region has it, once every holder of a copy has answered."""
    plan, names = _stored(reader, project_id), reader.get(NetworkNames, project_id)
    if names and reader.row(PlanLoss, region):
        found = reader.get(FoundPlan, project_id)
        plan = found.plan if found and _is_later(found.plan, plan, names) else plan
        plan = plan if digest_of(plan) == names.digest else remains.trimmed(plan, names)
    return replace(plan, version=names.sequence if names else 0)


def serve_shares(homes: Homes, require_all_known: Callable[[Reader], None]) -> None:
    """For site nodes."""

    def vouched(reader: Reader, share: Share) -> Share:
        """A site that has gone back too may have given away the blocks that it remembers."""
        if share.confirmed >= max(reader.restored_at, 1):
            return replace(share, blocks=holding.surely_held(reader, share))
        return replace(share, confirmed=0, blocks=holding.in_use(reader, share.project_id))

    def shares(reader: Reader, after: str) -> list[_Held]:
        require_all_known(reader)
        region = reader.peer.name.partition("/")[0]
        later = reader.query(Share).where(project_id__gt=after).limit(SHARES_AT_ONCE)
        its_own = later.keep(lambda s: project_region(homes.topology, s.project_id) == region)
        copies = ((share, reader.get(PlanCopy, share.project_id)) for share in its_own)
        held = (
            (vouched(reader, share), copy.plan if copy else None, holding.frozen(reader, share))
            for share, copy in copies
        )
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
        if not reader.row(PlanLoss, homes.group):
            return []
        own = (project_region(homes.topology, n.project_id) for n in reader.query(NetworkNames))
        may_have_any = log.is_restoring(reader) or homes.group in own
        return [site.name for site in homes.topology.served_sites() if may_have_any]

    def salvage(reader: Reader, found: Found) -> Iterator[Taking]:
        yield partial(_put, PlanLoss(region=homes.group))
        for row in found.records(StoredPlan):
            is_news = row.plan != _stored(reader, row.project_id)
            kept = FoundPlan(project_id=row.project_id, plan=row.plan)
            yield partial(_put, kept) if is_news else None

    deposits.add(StoredPlan, Join, PlanLoss, salvage=salvage)
    recover(homes, PLANS, every_site, collect, _merge, after=DEPOSITS)


def _merge(tx: Transaction, site: str, held: _Held) -> None:
    require_restored(tx)
    (share, plan, frozen), project_id = held, held[0].project_id
    said = replace(as_join(share, site), granted=share.granted)
    known = tx.get(Join, project_id, site) or said
    later, earlier = (said, known) if said.turn >= known.turn else (known, said)
    moved = plan.moved.values() if plan and share.confirmed else ()
    tx.put(
        with_blocks(later, _make_way(tx, said, is_sure=bool(share.confirmed)), after=earlier),
        granted=highest(known.granted, said.granted),
        returned=highest(known.returned, said.returned),
        frozen=frozen,
        arrived=tuple(m for m in moved if m.site == site and m.port.id not in share.leaving),
    )
    own, names = _stored(tx, project_id), tx.get(NetworkNames, project_id)
    if plan and names and _is_later(plan, own, names):
        since = min(plan.closing.values(), default=None)
        tx.put(StoredPlan(project_id=project_id, plan=plan, closes_since=since))
    elif plan and names and digest_of(own) not in digests_in(names):
        plan = remains.with_items_of(plan, own, names)
        tx.put(StoredPlan(project_id=project_id, plan=plan))


def _make_way(tx: Transaction, said: Join, is_sure: bool) -> Blocks:
    """A site's word beats the region's old records, and that of a site that is not sure."""
    joins = tx.query(Join).where(project_id=said.project_id)
    others = [join for join in joins if join.site != said.site]
    blocks = apart_from(
        said.blocks, (j for j in others if j.revision > tx.restored_at and not is_sure)
    )
    for join in others:
        if (left := apart_from(join.blocks, [replace(said, blocks=blocks)])) != join.blocks:
            tx.put(with_blocks(join, left, after=join))
    return blocks


def _is_later(copy: Plan, own: Plan, names: NetworkNames) -> bool:
    return digest_of(copy) in takewhile(digest_of(own).__ne__, digests_in(names))


def _stored(reader: Reader, project_id: str) -> Plan:
    stored = reader.get(StoredPlan, project_id)
    return stored.plan if stored else Plan()


def _put(row: Record, tx: Transaction) -> None:
    tx.put(row)
