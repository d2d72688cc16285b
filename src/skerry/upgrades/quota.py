"""Converts the quota that versions up to 0.3.0 stored."""

from skerry.mapper import Reader, Transaction
from skerry.models.former_quota import FormerLedger, FormerLoan, FormerPool, FormerRights
from skerry.models.quota import NOTHING, Account, Era, Keeps, Ledger, Rights
from skerry.net.topology import group_of

ROWS_A_STEP = 200


def convert_site(tx: Transaction) -> None:
    """A step. It writes nothing once all is converted."""
    held: list[FormerRights | FormerPool] = [
        *tx.query(FormerRights).limit(ROWS_A_STEP),
        *tx.query(FormerPool).limit(ROWS_A_STEP),
    ]
    for old in held:
        tx.put(tx.get(Rights, old.project_id) or _rights(tx, old.project_id))
    for record in (*held, *tx.query(FormerLoan).limit(ROWS_A_STEP)):
        tx.delete(record)


def convert_region(tx: Transaction) -> None:
    for old in tx.query(FormerLedger).limit(ROWS_A_STEP).all():
        tx.put(tx.get(Ledger, old.project_id) or _ledger(old))
        tx.delete(old)
    for loan in tx.query(FormerLoan).limit(ROWS_A_STEP).all():
        # So that the project's centre knows where to look.
        site, ledger = group_of(loan.holder), tx.get(Ledger, loan.project_id)
        if not (tx.get(Account, loan.project_id, site) or (ledger and ledger.era.number)):
            tx.put(Account(project_id=loan.project_id, site=site))
        tx.delete(loan)


def _rights(reader: Reader, project_id: str) -> Rights:
    """What the site and its pool held."""
    old, pool = reader.get(FormerRights, project_id), reader.get(FormerPool, project_id)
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


def _ledger(old: FormerLedger) -> Ledger:
    return Ledger(
        project_id=old.project_id,
        limit=old.limit,
        enforced=old.enforced,
        out=old.out,
        asks_everybody=bool(old.out),
        incarnation=old.counted_at,
    )
