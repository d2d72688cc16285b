"""How a region stores a plan: one row for each piece, and a StoredPlan that names them.

Only that last row says what the plan is, so it changes at once. Rows that are copied or cleared in
several transactions keep one rule: pieces come before the row that names them, and go after it. One
that no row names does no harm, and goes with the plan's next change.
"""

from collections.abc import Callable, Iterator
from functools import partial

from skerry.mapper import Reader, Transaction, replace
from skerry.models.plans import PlanPiece, StoredPlan
from skerry.networks.pieces import Pieces, each_name, head_of, unpacked
from skerry.recovery import Deposits, Found, Taking


def load(reader: Reader, project_id: str) -> StoredPlan:
    """With its plan whole."""
    row = reader.get(StoredPlan, project_id) or StoredPlan(project_id=project_id)
    return _whole(row, partial(reader.get, PlanPiece))


def save(tx: Transaction, whole: StoredPlan) -> int:
    """Gives the bytes of its new pieces."""
    owner, pieces = whole.project_id, Pieces(whole.plan)
    new = dict.fromkeys(each_name(pieces.names))
    for row in tx.query(PlanPiece).where(project_id=owner).all():
        if row.name in new:
            del new[row.name]
        else:
            tx.delete(row)
    rows = [tx.put(PlanPiece(project_id=owner, name=n, packed=pieces.packed(n))) for n in new]
    tx.put(whole, plan=head_of(whole.plan), pieces=pieces.names)
    return sum(len(row.packed) for row in rows)


def deposited_in(found: Found) -> Iterator[StoredPlan]:
    rows = {(row.project_id, row.name): row for row in found.records(PlanPiece)}
    return (_whole(row, lambda *key: rows.get(key)) for row in found.records(StoredPlan))


def deposit_pieces(deposits: Deposits) -> None:
    """Before StoredPlan is added, as tables are taken back and inherited in that order."""

    def put(row: PlanPiece, tx: Transaction) -> None:
        tx.put(row)

    def add_lacking(reader: Reader, found: Found) -> Iterator[Taking]:
        """It deletes none, since the region's own StoredPlan may be the one that stays."""
        for row in found.records(PlanPiece):
            yield None if reader.row(PlanPiece, row.project_id, row.name) else partial(put, row)

    deposits.add(PlanPiece, merge=add_lacking)


def _whole(row: StoredPlan, find: Callable[[str, bytes], PlanPiece | None]) -> StoredPlan:
    def packed(name: bytes) -> bytes:
        piece = find(row.project_id, name)
        assert piece is not None, f"the plan of {row.project_id} lacks a piece"
        return piece.packed

    return replace(row, plan=unpacked(row.plan, row.pieces, packed)) if row.pieces else row
