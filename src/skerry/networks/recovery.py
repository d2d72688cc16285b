"""Plans and joins are deposited. If those copies are lost too, a restored region asks every site.

A copy is taken whole only if the directory has its digest, so no site can forge a rule.
"""

import hashlib
from collections.abc import AsyncIterator, Callable, Iterator
from functools import partial
from itertools import chain, repeat, takewhile

import msgspec

from skerry.directory import log, project_region
from skerry.directory.home import require_restored
from skerry.mapper import Homes, Procedure, Reader, Transaction, replace
from skerry.models.plans import (
    Blocks,
    FoundPlan,
    Join,
    MovedPort,
    NetworkNames,
    PackedId,
    Plan,
    PlanCopy,
    PlanLoss,
    PortNews,
    Share,
    StoredPlan,
)
from skerry.models.ports import PortRow, Trail
from skerry.net.rpc import regions
from skerry.networks import lost_moves, moves, places, remains, storage
from skerry.networks.allowances import highest, highest_of_each
from skerry.networks.blocks import holding
from skerry.networks.blocks.grants import apart_from, with_blocks
from skerry.networks.names import find_names
from skerry.networks.pieces import PARCEL_BYTES, Parcel, Pieces, head_of
from skerry.networks.shares import as_join, deleted_at
from skerry.recovery import DEPOSITS, Deposits, Found, Resource, Taking, recover
from skerry.runtime.batches import until_full
from skerry.runtime.errors import Unavailable

PLANS = Resource(
    "networks and security groups",
    "The project's region was restored, and has yet to hear from every site which networks and "
    "security groups it uses. Nothing was done. Try again.",
)


class _Held(msgspec.Struct, frozen=True, array_like=True):
    """All that a site knows of a project."""

    join: Join
    # If its join has heard of moves, the site's trails stand in for the plan's moved ports.
    copy: Plan | None
    # False if it has gone back, and has not heard from the region since.
    is_sure: bool
    # The moved ports that it has deleted since it got that copy.
    deleted: tuple[PackedId, ...]


# Each copy is only a head. The last may need more parcels.
_Page = list[tuple[_Held, Parcel]]

# It takes the project after which to go on, and the pieces that the region has of the next one.
_PARCELS = Procedure[tuple[str, bytes], _Page]("networks.share_parcels", tuple[str, bytes], _Page)
SHARES_AT_ONCE = 100


def digest_of(plan: Plan) -> bytes:
    content = replace(plan, version=0, is_cut_evenly=False)
    return hashlib.sha256(msgspec.msgpack.encode(content)).digest()[:16]


def digests_in(names: NetworkNames | None) -> tuple[bytes, ...]:
    """The latest first."""
    return (names.digest, *names.earlier_digests) if names else ()


def plan_in(reader: Reader, region: str, project_id: str) -> Plan:
    """As its region has it, once every holder of a copy has answered."""
    stored = storage.load(reader, project_id)
    if _found_moves(reader, region, stored):
        raise Unavailable(PLANS.refusal)
    return _vouched(reader, region, stored)


def with_ports_placed(
    homes: Homes, tx: Transaction, project_id: str, joins: list[Join], version: int
) -> Plan | None:
    """The last step of a project's recovery, if that is due. Its caller must store the plan."""
    stored = storage.load(tx, project_id)
    if (found := _found_moves(tx, homes.group, stored)) is None:
        return None
    found = lost_moves.latest(found, Plan(moved=places.every_move(tx, project_id)))
    plan = replace(_vouched(tx, homes.group, stored), moved=found.moved, deleted=found.deleted)
    by_site = {join.site: join for join in joins}
    plan = lost_moves.placed(homes.topology, project_id, plan, by_site, version)
    for join in by_site.values():
        tx.put(join)
    return plan


def _vouched(reader: Reader, region: str, stored: StoredPlan) -> Plan:
    plan, names = stored.plan, find_names(reader, stored.project_id)
    if names and reader.row(PlanLoss, region):
        found = reader.get(FoundPlan, stored.project_id)
        plan = found.plan if found and _is_later(found.plan, plan, names, is_sealed=True) else plan
        plan = plan if digest_of(plan) == names.digest else remains.trimmed(plan, names)
    return replace(plan, version=names.sequence if names else 0)


def _found_moves(reader: Reader, region: str, stored: StoredPlan) -> Plan | None:
    """None unless the project's ports have yet to be placed."""
    is_placed = stored.found is None and stored.revision > reader.restored_at
    if is_placed or not reader.row(PlanLoss, region):
        return stored.found
    left = reader.get(FoundPlan, stored.project_id)
    found = lost_moves.latest(stored.found or stored.plan, left.plan if left else Plan())
    return found if stored.found or found.moved or found.deleted else None


def serve_shares(homes: Homes, require_all_known: Callable[[Reader], None]) -> None:
    """For site nodes."""

    def held_in(reader: Reader, share: Share) -> _Held:
        stored, site = reader.get(PlanCopy, share.project_id), homes.site
        copy, is_sure = (
            stored.plan if stored else None,
            share.confirmed >= max(reader.restored_at, 1),
        )
        join, newest = replace(as_join(share, site), granted=share.granted), ""
        if is_sure:
            blocks, doubted = holding.surely_held(reader, share), holding.frozen(reader, share)
        else:
            # It may have given away whatever its backup has, but not what its hosts have told it.
            rows = reader.query(PortRow).where(project_id=share.project_id).all()
            told = [row for row in rows if row.server_id and row.revision > reader.restored_at]
            doubted = holding.addresses_of(rows)
            blocks = dict.fromkeys(doubted, ()) | holding.addresses_of(told)
            others = (row for row in told if moves.first_site(homes.topology, row.id) != site)
            join = replace(join, arrived=tuple(MovedPort(row.port, site) for row in others))
            newest = max((row.id for row in rows if row.revision <= reader.restored_at), default="")
        rank = (stored.stated_at if stored else 0, is_sure, newest)
        deleted = tuple(map(moves.packed, deleted_at(reader, share)))
        if share.moved_at:
            trails = reader.query(Trail).where(project_id=share.project_id)
            moved = {t.id: MovedPort(t.port, t.site, t.version) for t in trails if t.port}
            copy = replace(copy or Plan(), moved=moved)
        join = replace(join, blocks=blocks, doubted=doubted, rank=rank)
        return _Held(join, copy, is_sure, deleted)

    def held_after(reader: Reader, after: str) -> Iterator[_Held]:
        require_all_known(reader)
        region = reader.peer.name.partition("/")[0]
        later = reader.query(Share).where(project_id__gt=after).limit(SHARES_AT_ONCE)
        its_own = later.keep(lambda s: project_region(homes.topology, s.project_id) == region)
        return (held_in(reader, share) for share in its_own)

    def parcels(reader: Reader, asked: tuple[str, bytes]) -> _Page:
        after, names = asked
        cut = map(_in_a_parcel, held_after(reader, after), chain([names], repeat(b"")))
        return list(until_full(cut, _size_of, PARCEL_BYTES))

    homes.serve_read(_PARCELS, parcels, regions)


def _size_of(message: object) -> int:
    return len(msgspec.msgpack.encode(message))


def _in_a_parcel(held: _Held, names: bytes) -> tuple[_Held, Parcel]:
    return replace(held, copy=held.copy and head_of(held.copy)), Pieces(held.copy).parcel_for(names)


async def _shares_at(homes: Homes, site: str) -> AsyncIterator[list[_Held]]:
    """An answer that its link could not carry in time would be asked for again without end."""
    after, pieces = "", Pieces()
    while page := await homes.read(site, _PARCELS, (after, pieces.names)):
        whole = []
        for held, parcel in page:
            if (copy := pieces.take(held.copy or Plan(), parcel)) is None:
                break
            whole.append(replace(held, copy=held.copy and copy))
            after, pieces = held.join.project_id, Pieces()
        yield whole


def recover_plans(homes: Homes, deposits: Deposits) -> None:
    """For region nodes."""

    async def collect(site: str) -> AsyncIterator[list[_Held]]:
        async for page in _shares_at(homes, site):
            yield [
                h for h in page if project_region(homes.topology, h.join.project_id) == homes.group
            ]

    def every_site(reader: Reader) -> list[str]:
        """But none if no project of this region has ever had a plan."""
        if not reader.row(PlanLoss, homes.group):
            return []
        own = (project_region(homes.topology, n.project_id) for n in reader.query(NetworkNames))
        may_have_any = log.is_restoring(reader) or homes.group in own
        return [site.name for site in homes.topology.served_sites() if may_have_any]

    storage.deposit_pieces(deposits)
    deposits.add(StoredPlan, Join, PortNews, PlanLoss, salvage=_salvage)
    recover(homes, PLANS, every_site, collect, _merge, after=DEPOSITS)


def _salvage(_: Reader, found: Found) -> Iterator[Taking]:
    """By now the directory has been taken back, so it can judge each plan."""

    def take(row: StoredPlan, tx: Transaction) -> None:
        own = storage.load(tx, row.project_id)
        if (row.plan, row.found) != (own.plan, own.found):
            _take_copy(tx, row.project_id, row.plan, row.found or row.plan, is_sealed=True)

    return (partial(take, row) for row in storage.deposited_in(found))


def _merge(tx: Transaction, site: str, held: _Held) -> None:
    require_restored(tx)
    said, project_id = replace(held.join, site=site), held.join.project_id
    copy = held.copy or Plan()
    moved = moves.with_deleted(copy, held.deleted)
    as_sent = replace(copy, moved={}) if said.moved_at else copy
    _take_copy(tx, project_id, as_sent, moved, is_sealed=False)
    known = tx.get(Join, project_id, site) or said
    later, earlier = (said, known) if said.turn >= known.turn else (known, said)
    tx.put(
        with_blocks(later, _make_way(tx, said, held.is_sure), after=earlier),
        granted=highest(known.granted, said.granted),
        passed_on=highest_of_each(known.passed_on, said.passed_on),
        returned=highest(known.returned, said.returned),
        doubted=said.doubted,
        arrived=(*said.arrived, *(each for each in moved.moved.values() if each.site == site)),
        moved_at=max(said.moved_at, said.rank[0]),
        rank=said.rank,
    )


def _forget_blocks(tx: Transaction, project_id: str) -> None:
    """Before the first site's word. Every site is asked, and one that says nothing holds none."""
    for join in tx.query(Join).where(project_id=project_id).all():
        tx.put(with_blocks(join, {}, after=join), doubted={}, arrived=(), moved_at=0)


def _take_copy(tx: Transaction, project_id: str, copy: Plan, moved: Plan, is_sealed: bool) -> None:
    """Into the stored plan, which is deposited. So a second loss does not undo this."""
    row, names = storage.load(tx, project_id), find_names(tx, project_id)
    if not names:
        return
    if not (row.found and row.revision > tx.restored_at):
        _forget_blocks(tx, project_id)
    is_later = _is_later(copy, row.plan, names, is_sealed)
    plan, other = (copy, row.plan) if is_later else (row.plan, copy)
    if digest_of(plan) != names.digest:
        fuller = remains.with_items_of(other, plan, names)
        if fuller.items.keys() - plan.items.keys():
            plan = replace(fuller, version=plan.version)
    storage.save(tx, replace(row, plan=plan, found=lost_moves.latest(moved, row.found or row.plan)))


def _make_way(tx: Transaction, said: Join, is_sure: bool) -> Blocks:
    """A site's word beats that of a site that is not sure."""
    joins = tx.query(Join).where(project_id=said.project_id)
    others = [join for join in joins if join.site != said.site]
    if not is_sure:
        return apart_from(said.blocks, others)
    for join in others:
        if (left := apart_from(join.blocks, [said])) != join.blocks:
            tx.put(with_blocks(join, left, after=join))
    return said.blocks


def _is_later(copy: Plan, own: Plan, names: NetworkNames, is_sealed: bool) -> bool:
    """A plan that no digest names is far behind, or ahead by a change that was never confirmed."""
    known, theirs, ours = digests_in(names), digest_of(copy), digest_of(own)
    if names.digest in (theirs, ours) or (theirs in known and ours in known):
        return theirs in takewhile(ours.__ne__, known)
    return (is_sealed or theirs in known) and copy.version > own.version
