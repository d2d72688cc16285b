"""Quota as versions up to 0.3.0 stored it, and its passage to the present records.

A group takes no part in the protocol until all of its replicas run this version, since an older
leader would know nothing of the rights that it had paid. Until then a site spends the rights that
it had, in the old record. After that, an old record counts only while there is no new one.
"""

import asyncio

import msgspec

from skerry.mapper import Homes, Reader, Record, Transaction, model, replace
from skerry.models.directory import Project
from skerry.models.quota import DEFAULT_LIMIT, NOTHING, Account, Era, Keeps, Ledger, Rights
from skerry.models.size import Size
from skerry.net.rpc import Method
from skerry.net.topology import Identity, group_of
from skerry.runtime.errors import SkerryError, Unavailable

ASK_EVERY_S = 0.5
ROWS_A_STEP = 200
IS_CURRENT: Method[None, None] = Method("quota.is_current", None, None)


class _Edge(msgspec.Struct, frozen=True, array_like=True):
    granted: Size = NOTHING
    returned: Size = NOTHING
    stamp: int = 0
    heard: int = 0
    echoed: int = 0

    def balance(self, restored_at: int) -> Size:
        return self.granted - self.returned if self.echoed >= restored_at else NOTHING


class _Band(msgspec.Struct, frozen=True, array_like=True):
    alarm: Size = NOTHING
    low: Size = NOTHING
    target: Size = NOTHING


class _Source(msgspec.Struct, frozen=True, array_like=True):
    edge: _Edge = _Edge()
    band: _Band = _Band()
    is_draining: bool = False
    pinned: Size = NOTHING


@model("quota_rights", home="site", key=("project_id",))
class FormerRights(Record, kw_only=True, frozen=True):
    project_id: str
    used: Size = NOTHING
    sources: dict[str, _Source] = {}  # noqa: RUF012
    told_idle: Size = NOTHING
    told_demand: float = 0.0
    launches: float = 0.0
    launched_at_ms: int = 0
    released_at_ms: int = 0


@model("quota_pool", home="site", key=("project_id",))
class _Pool(Record, kw_only=True, frozen=True):
    project_id: str
    source: _Source = _Source()
    out: Size = NOTHING
    dealt: Size = NOTHING
    told_idle: Size = NOTHING
    counted_at: int = 0


@model("quota_ledger", home="region", key=("project_id",), indexes=[("pending",)])
class _Ledger(Record, kw_only=True, frozen=True):
    project_id: str
    limit: Size = DEFAULT_LIMIT
    enforced: Size = DEFAULT_LIMIT
    pending: bool | None = None
    blocked_by: tuple[str, ...] = ()
    epoch: int = 0
    out: Size = NOTHING
    counted_at: int = 0
    is_draining: bool = False
    share: Size = NOTHING


@model("quota_loan", home="any", key=("project_id", "holder"))
class _Loan(Record, kw_only=True, frozen=True):
    project_id: str
    holder: str
    edge: _Edge = _Edge()
    idle: Size = NOTHING
    demand: float = 0.0
    band: _Band = _Band()
    is_draining: bool = False


@model("quota_upgraded", home="any", key=("format",))
class Upgraded(Record, kw_only=True, frozen=True):
    format: int = 2


def is_upgraded(reader: Reader) -> bool:
    return reader.row(Upgraded, Upgraded().format) is not None


def not_upgraded(group: str) -> Unavailable:
    return Unavailable(
        f"{group} moves no quota until all of its nodes run this version of Skerry. Nothing was "
        "done. Try again when `skerry restart` has finished."
    )


def former_rights(reader: Reader, project_id: str) -> Rights:
    """What the site and its pool held. With no old record either, that is nothing."""
    old, restored_at = reader.get(FormerRights, project_id), reader.restored_at
    pool = reader.get(_Pool, project_id)
    if old is None and pool is None:
        return Rights(project_id=project_id, incarnation=restored_at)
    used, sources = (old.used, list(old.sources.values())) if old else (NOTHING, [])
    held = sum((source.edge.balance(restored_at) for source in sources), NOTHING)
    if any(source.is_draining for source in [*sources, *([pool.source] if pool else [])]):
        held, era = held.at_most(used), Era(keeps=Keeps.NOTHING)
    else:
        era = Era()
        if pool and pool.counted_at >= restored_at and is_upgraded(reader):
            held += pool.source.edge.balance(restored_at).beyond(pool.out)
    return Rights(
        project_id=project_id,
        used=used,
        traded=held,
        inherited=used.beyond(held),
        era=era,
        has_seen_project=True,
        incarnation=restored_at,
    )


def former_ledger(reader: Reader, project_id: str) -> Ledger | None:
    old = reader.get(_Ledger, project_id)
    if old is None:
        return None
    return Ledger(
        project_id=project_id,
        limit=old.limit,
        enforced=old.enforced,
        out=old.out,
        asks_everybody=bool(old.out),
        incarnation=old.counted_at,
    )


def change_former_use(tx: Transaction, project_id: str, change: Size) -> None:
    """As an older leader would, so that it can lead again."""
    old = tx.get(FormerRights, project_id) or FormerRights(project_id=project_id)
    used, sources = (old.used + change).at_least(NOTHING), dict(old.sources)
    held = sum((source.edge.balance(tx.restored_at) for source in sources.values()), NOTHING)
    for lender, source in old.sources.items():
        if source.is_draining:
            freed = held.beyond(used).at_most(source.edge.balance(tx.restored_at))
            edge, held = replace(source.edge, returned=source.edge.returned + freed), held - freed
            sources[lender] = replace(source, edge=edge)
    tx.put(replace(old, used=used, sources=sources))


def serve_version(homes: Homes) -> None:
    async def answer(_peer: Identity, _request: None) -> None:
        """An older version does not serve this."""

    homes.rpc.serve(IS_CURRENT, answer, homes.rpc.own_group)


async def run(homes: Homes) -> None:
    """At a leader: return once the group is upgraded, and holds no old record."""
    while not is_upgraded(homes.local):
        try:
            # A group that has never held a project is new, so its nodes were installed together.
            if homes.local.query(Project).first():
                status = homes.replica.status()
                for member in (*status.voters, *status.learners):
                    await homes.rpc.call(member, IS_CURRENT, None, 4 * ASK_EVERY_S)
            await homes.write_now(lambda tx: tx.put(Upgraded()))
        except SkerryError:
            await asyncio.sleep(ASK_EVERY_S)
    kinds: tuple[type[Record], ...] = (FormerRights, _Pool, _Ledger, _Loan)
    while any(homes.local.query(kind).first() for kind in kinds):
        try:
            await homes.write_now(lambda tx: _convert_some(tx, homes.rpc.identity.role))
        except SkerryError:
            await asyncio.sleep(ASK_EVERY_S)


def _convert_some(tx: Transaction, role: str) -> None:
    held: list[FormerRights | _Pool] = [
        *tx.query(FormerRights).limit(ROWS_A_STEP),
        *tx.query(_Pool).limit(ROWS_A_STEP),
    ]
    for old in held:
        tx.put(tx.get(Rights, old.project_id) or former_rights(tx, old.project_id))
    ledgers = tx.query(_Ledger).limit(ROWS_A_STEP).all()
    for project_id in (old.project_id for old in ledgers):
        if ledger := tx.get(Ledger, project_id) or former_ledger(tx, project_id):
            tx.put(ledger)
    loans = tx.query(_Loan).limit(ROWS_A_STEP).all()
    for loan in loans if role == "region" else ():
        # So that the project's centre knows where to look.
        site = group_of(loan.holder)
        ledger = tx.get(Ledger, loan.project_id)
        if not (tx.get(Account, loan.project_id, site) or (ledger and ledger.era.number)):
            tx.put(Account(project_id=loan.project_id, site=site))
    for record in (*held, *ledgers, *loans):
        tx.delete(record)
