"""Adding up each project's use across sites, which shows rights that a stolen site made up.

Rights move while the sites are asked in turn. So a sum counts only the rows that two whole passes
found unchanged, as those all held at one moment.
"""

from collections import defaultdict
from collections.abc import Awaitable, Callable

from msgspec import Struct

from skerry.mapper import Homes, Procedure, Reader
from skerry.models.quota import NOTHING, Ledger, Rights
from skerry.models.size import Size
from skerry.monitoring.books import ROWS_A_PAGE
from skerry.monitoring.troubles import Trouble
from skerry.net.rpc import operators
from skerry.net.topology import Group
from skerry.quota.ledger import read_ledger
from skerry.quota.rights import read_rights

TIMEOUT_S = 5.0


class Amount(Struct, frozen=True, array_like=True):
    """What a region has given out of a project's quota, or what a site has spent of that."""

    project_id: str
    revision: int
    size: Size | None
    """None for a ledger that is being counted afresh."""


Found = set[tuple[str, Amount]]
"""With the name of each site, or with none for a region."""
ForEach = Callable[[Callable[[Group], Awaitable[None]]], Awaitable[None]]

_AMOUNTS = Procedure[str, list[Amount]]("monitoring.amounts", str, list[Amount])


def serve_amounts(homes: Homes) -> None:
    homes.serve_read(_AMOUNTS, _given if homes.rpc.identity.role == "region" else _spent, operators)


async def find_overspending(homes: Homes, for_each_group: ForEach) -> list[Trouble]:
    async def one_pass() -> Found:
        found: Found = set()

        async def read(group: Group) -> None:
            site, after = group.name if group.kind == "site" else "", ""
            while True:
                page = await homes.read(group.name, _AMOUNTS, after, TIMEOUT_S)
                found.update((site, amount) for amount in page)
                if len(page) < ROWS_A_PAGE:
                    return
                after = page[-1].project_id

        await for_each_group(read)
        return found

    first = await one_pass()
    return _overspent(first & await one_pass()) if _overspent(first) else []


def _overspent(found: Found) -> list[Trouble]:
    spent: dict[str, Size] = defaultdict(lambda: NOTHING)
    for site, amount in found:
        if site and amount.size:
            spent[amount.project_id] += amount.size
    return [
        Trouble(
            "critical",
            "overspent",
            given.project_id,
            f"Its sites use {spent[given.project_id]}, and its region gave out {given.size}.",
        )
        for site, given in found
        if not site and given.size is not None and not given.size.covers(spent[given.project_id])
    ]


def _given(reader: Reader, after: str) -> list[Amount]:
    def amount(stored: Ledger) -> Amount:
        ledger = read_ledger(reader, stored.project_id)
        is_true = not (ledger.is_counting or ledger.asks_everybody)
        is_true &= ledger.incarnation >= reader.restored_at
        return Amount(ledger.project_id, stored.revision, ledger.out if is_true else None)

    return [*map(amount, reader.query(Ledger).where(project_id__gt=after).limit(ROWS_A_PAGE))]


def _spent(reader: Reader, after: str) -> list[Amount]:
    def amount(stored: Rights) -> Amount:
        rights = read_rights(reader, stored.project_id)
        return Amount(rights.project_id, stored.revision, rights.used.beyond(rights.inherited))

    return [*map(amount, reader.query(Rights).where(project_id__gt=after).limit(ROWS_A_PAGE))]
