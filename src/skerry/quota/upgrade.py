"""Quota as versions up to 0.3.0 stored it. A leader converts all of it before it serves."""

import msgspec

from skerry.mapper import Reader, Record, Transaction, model
from skerry.models.quota import DEFAULT_LIMIT, NOTHING, Account, Era, Keeps, Ledger, Rights
from skerry.models.size import Size
from skerry.net.topology import group_of
from skerry.runtime.errors import Unavailable

ROWS_A_STEP = 200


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
class _Rights(Record, kw_only=True, frozen=True):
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
class _Upgraded(Record, kw_only=True, frozen=True):
    """Data that 0.4.0 stored has this row, which nothing reads."""

    format: int = 2


def require_converted(reader: Reader) -> None:
    """For a read, which a replica may answer while its first leader is still converting."""
    if reader.query(_Rights).first() or reader.query(_Ledger).first():
        raise Unavailable("The stored quota is being converted. Try again in a moment.")


def convert_site(tx: Transaction) -> None:
    """A step. It writes nothing once all is converted."""
    held: list[_Rights | _Pool] = [
        *tx.query(_Rights).limit(ROWS_A_STEP),
        *tx.query(_Pool).limit(ROWS_A_STEP),
    ]
    for old in held:
        tx.put(tx.get(Rights, old.project_id) or _rights(tx, old.project_id))
    for record in (*held, *tx.query(_Loan).limit(ROWS_A_STEP)):
        tx.delete(record)


def convert_region(tx: Transaction) -> None:
    for old in tx.query(_Ledger).limit(ROWS_A_STEP).all():
        tx.put(tx.get(Ledger, old.project_id) or _ledger(old))
        tx.delete(old)
    for loan in tx.query(_Loan).limit(ROWS_A_STEP).all():
        # So that the project's centre knows where to look.
        site, ledger = group_of(loan.holder), tx.get(Ledger, loan.project_id)
        if not (tx.get(Account, loan.project_id, site) or (ledger and ledger.era.number)):
            tx.put(Account(project_id=loan.project_id, site=site))
        tx.delete(loan)


def _rights(reader: Reader, project_id: str) -> Rights:
    """What the site and its pool held."""
    old, pool = reader.get(_Rights, project_id), reader.get(_Pool, project_id)
    restored_at = reader.restored_at
    used, sources = (old.used, list(old.sources.values())) if old else (NOTHING, [])
    held = sum((source.edge.balance(restored_at) for source in sources), NOTHING)
    if any(source.is_draining for source in [*sources, *([pool.source] if pool else [])]):
        held, era = held.at_most(used), Era(keeps=Keeps.NOTHING)
    else:
        era = Era()
        if pool and pool.counted_at >= restored_at:
            held += pool.source.edge.balance(restored_at).beyond(pool.out)
    return Rights(
        project_id=project_id,
        used=used,
        traded=held,
        inherited=used.beyond(held),
        era=era,
        incarnation=restored_at,
    )


def _ledger(old: _Ledger) -> Ledger:
    return Ledger(
        project_id=old.project_id,
        limit=old.limit,
        enforced=old.enforced,
        out=old.out,
        asks_everybody=bool(old.out),
        incarnation=old.counted_at,
    )
