"""Going through a group's quota books, a page at a time, for the doctor."""

from functools import partial

from msgspec import Struct

from skerry.directory.log import is_restoring
from skerry.directory.taking_back import search_of
from skerry.mapper import Homes, Procedure, Reader
from skerry.models.quota import NOTHING, Account, Ledger, Pair, Rights
from skerry.models.size import Size
from skerry.monitoring.troubles import Trouble
from skerry.net.rpc import operators
from skerry.quota.ledger import read_ledger, uncounted_sites

# A page holds up the group's event loop for a few milliseconds.
ROWS_A_PAGE = 2000


class Inspection(Struct, frozen=True):
    silent_sites: frozenset[str]
    after_project: str = ""


class Stranded(Struct, frozen=True):
    """Rights that went to a silent site, less those that came back. No other site can use them."""

    site: str
    project_id: str
    held: Size


class Inspected(Struct):
    troubles: list[Trouble]
    stranded: list[Stranded]
    next_after: str | None = None


INSPECT = Procedure[Inspection, Inspected]("monitoring.books", Inspection, Inspected)


def serve_books(homes: Homes) -> None:
    is_region, group = homes.rpc.identity.role == "region", homes.topology.group(homes.group)
    inspect = partial(_inspect_ledgers, group.name) if is_region else _inspect_pairs
    homes.serve_read(INSPECT, inspect, operators)


def _inspect_ledgers(region: str, reader: Reader, asked: Inspection) -> Inspected:
    page, rows = Inspected([], []), 0
    if is_restoring(reader) and not asked.after_project:
        message = f"Its directory and quotas answer 503. {search_of(reader).obstacle}"
        page.troubles.append(Trouble("critical", "restoring", region, message))
    for ledger in reader.query(Ledger).where(project_id__gt=asked.after_project):
        project_id = ledger.project_id
        accounts = reader.query(Account).where(project_id=project_id).all()
        counted = sum((account.balance for account in accounts), NOTHING)
        if counted != ledger.out and not (ledger.is_counting or ledger.asks_everybody):
            message = f"Its ledger has {ledger.out} out, in accounts of {counted}."
            page.troubles.append(Trouble("critical", "quota_books", project_id, message))
        if (ledger := read_ledger(reader, project_id)).enforced != ledger.limit:
            waits_for = ", ".join(uncounted_sites(reader, ledger)) or "its holders"
            which = "restored" if ledger.incarnation < reader.restored_at else "lowered"
            message = f"A {which} limit is not enforced yet: it waits for {waits_for}."
            page.troubles.append(Trouble("warning", "pending_limit", project_id, message))
        page.stranded += [
            Stranded(account.site, project_id, account.balance)
            for account in accounts
            if account.site in asked.silent_sites
        ]
        if (rows := rows + 1 + len(accounts)) >= ROWS_A_PAGE:
            page.next_after = project_id
            break
    return page


def _inspect_pairs(reader: Reader, asked: Inspection) -> Inspected:
    page, rows = Inspected([], []), 0
    for rights in reader.query(Rights).where(project_id__gt=asked.after_project):
        for site in sorted(asked.silent_sites):
            if pair := reader.get(Pair, rights.project_id, rights.era.number, site):
                page.stranded.append(Stranded(site, rights.project_id, pair.paid - pair.received))
        if (rows := rows + 1 + len(asked.silent_sites)) >= ROWS_A_PAGE:
            page.next_after = rights.project_id
            break
    return page
