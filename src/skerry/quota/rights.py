"""A site's rights to one project's quota.

A launch commits only if `used` stays within the balances that the site is sure of. Each right in
use counts against one edge, and an edge gets back only its own idle rights, except at the ledger's
recall. Otherwise a site would repay its pool with the ledger's rights, and ask for those again.
"""

from skerry.mapper import replace
from skerry.models.quota import NOTHING, Rights, Source
from skerry.models.size import Size
from skerry.quota import edges
from skerry.quota.step import Books
from skerry.quota.tree import is_pool

_NO_SOURCE = Source()


def read_rights(books: Books, project_id: str) -> Rights:
    return books.get(Rights, project_id) or Rights(project_id=project_id)


def source_of(rights: Rights, lender: str) -> Source:
    return rights.sources.get(lender, _NO_SOURCE)


def with_source(rights: Rights, lender: str, source: Source) -> Rights:
    return replace(rights, sources={**rights.sources, lender: source})


def idle(rights: Rights, restored_at: int) -> Size:
    return edges.beyond(_held(rights, restored_at), rights.used)


def idle_by_lender(rights: Rights, restored_at: int) -> dict[str, Size]:
    """Pinned use stays on the pool's edge; the rest takes the ledger's rights first."""
    found, unplaced = {}, rights.used
    for lender, source in rights.sources.items():
        free = _balance(source, restored_at)
        if source.pinned:
            pinned = source.pinned.at_most(free).at_most(unplaced)
            free, unplaced = free - pinned, unplaced - pinned
        found[lender] = free
    for lender in sorted(found, key=is_pool):
        placed = unplaced.at_most(found[lender])
        found[lender], unplaced = found[lender] - placed, unplaced - placed
    return found


def pinned(rights: Rights, restored_at: int) -> Rights:
    """Record which use is on the pool's edge, before a change of balances could move it."""
    for lender, free in idle_by_lender(rights, restored_at).items():
        if is_pool(lender):
            source = rights.sources[lender]
            in_use = _balance(source, restored_at) - free
            rights = with_source(rights, lender, replace(source, pinned=in_use))
    return rights


def is_sure(rights: Rights, restored_at: int) -> bool:
    """Whether it is sure of every edge over which it remembers a grant."""
    granting = (source.edge for source in rights.sources.values() if source.edge.granted)
    return all(edges.is_sure(edge, restored_at) for edge in granting)


def owed(rights: Rights, restored_at: int) -> Size:
    if not is_sure(rights, restored_at):
        return NOTHING
    return edges.beyond(rights.used, _held(rights, restored_at))


def give_back(rights: Rights, restored_at: int, lender: str, keep: Size = NOTHING) -> Rights:
    amount = edges.beyond(idle_by_lender(rights, restored_at)[lender], keep)
    return _returning(rights, lender, amount)


def give_back_all(rights: Rights, restored_at: int, lender: str) -> Rights:
    """Return as much as is idle on any edge, by moving use onto the others.

    A site answers its pool and the ledger at different moments. What a delete frees on the pool's
    edge between the two would otherwise count as used, and a launch could get a false 403.
    """
    balance = _balance(rights.sources[lender], restored_at)
    return _returning(rights, lender, idle(rights, restored_at).at_most(balance))


def _returning(rights: Rights, lender: str, amount: Size) -> Rights:
    if not amount:
        return rights
    source = rights.sources[lender]
    return with_source(rights, lender, replace(source, edge=edges.returning(source.edge, amount)))


def _balance(source: Source, restored_at: int) -> Size:
    return source.edge.balance if edges.is_sure(source.edge, restored_at) else NOTHING


def _held(rights: Rights, restored_at: int) -> Size:
    total = NOTHING
    for source in rights.sources.values():
        total += _balance(source, restored_at)
    return total
