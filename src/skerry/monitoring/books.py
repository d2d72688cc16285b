"""Going through a lender's quota books, a page at a time, for the doctor."""

from msgspec import Struct

from skerry.mapper import Homes, Procedure, Reader
from skerry.models.quota import NOTHING, Ledger, Loan, Pool
from skerry.models.size import Size
from skerry.monitoring.troubles import Trouble
from skerry.net.rpc import operators
from skerry.net.topology import group_of
from skerry.quota.tree import is_pool

# A page holds up the lender's event loop for a few milliseconds.
ROWS_A_PAGE = 2000


class Inspection(Struct, frozen=True):
    silent_sites: frozenset[str]
    after_project: str = ""


class Stranded(Struct, frozen=True):
    """Rights at a silent site, which no other site can use. `idle` is its lender's estimate."""

    site: str
    project_id: str
    held: Size
    idle: Size
    is_in_pool: bool


class Inspected(Struct, frozen=True):
    troubles: list[Trouble]
    stranded: list[Stranded]
    next_after: str | None


INSPECT = Procedure[Inspection, Inspected]("monitoring.books", Inspection, Inspected)


def serve_books(homes: Homes) -> None:
    kind = Ledger if homes.rpc.identity.role == "region" else Pool
    homes.serve_read(INSPECT, lambda reader, asked: _inspect(reader, kind, asked), operators)


def _inspect(reader: Reader, kind: type[Ledger] | type[Pool], asked: Inspection) -> Inspected:
    troubles, stranded, rows = [], [], 0
    for lender in reader.query(kind).where(project_id__gt=asked.after_project):
        assert isinstance(lender, Ledger | Pool)
        project_id = lender.project_id
        loans = reader.query(Loan).where(project_id=project_id).all()
        if (lent := sum((loan.edge.balance for loan in loans), NOTHING)) != lender.out:
            message = f"Its {kind.__name__.lower()} has {lender.out} out, in loans of {lent}."
            troubles.append(Trouble("critical", "quota_books", project_id, message))
        if isinstance(lender, Ledger) and lender.pending:
            waits_for = ", ".join(lender.blocked_by) or "its holders"
            message = f"A lowered limit is not enforced yet: it waits for {waits_for}."
            troubles.append(Trouble("warning", "pending_limit", project_id, message))
        for loan in loans:
            site, held = group_of(loan.holder), loan.edge.balance
            if site in asked.silent_sites and held:
                idle, in_pool = loan.idle.at_most(held), is_pool(loan.holder)
                # What a pool has lent on is not stranded with it.
                stranded.append(
                    Stranded(site, project_id, idle if in_pool else held, idle, in_pool)
                )
        if (rows := rows + 1 + len(loans)) >= ROWS_A_PAGE:
            return Inspected(troubles, stranded, project_id)
    return Inspected(troubles, stranded, None)
