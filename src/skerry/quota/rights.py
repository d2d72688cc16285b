"""A site's rights to one project's quota.

A launch commits only if `used` stays within the balances that the site is sure of, and the site
returns only what lies beyond `used`.
"""

from skerry.mapper import replace
from skerry.models.quota import NOTHING, Band, Rights, Source
from skerry.models.size import Size
from skerry.quota import edges
from skerry.quota.step import Books

_NO_SOURCE = Source()


def read_rights(books: Books, project_id: str) -> Rights:
    return books.get(Rights, project_id) or Rights(project_id=project_id)


def source_of(rights: Rights, lender: str) -> Source:
    return rights.sources.get(lender, _NO_SOURCE)


def with_source(rights: Rights, lender: str, source: Source) -> Rights:
    return replace(rights, sources={**rights.sources, lender: source})


def idle(rights: Rights, restored_at: int) -> Size:
    return edges.beyond(_held(rights, restored_at), rights.used)


def is_sure(rights: Rights, restored_at: int) -> bool:
    """Whether it is sure of every edge over which it remembers a grant."""
    granting = (source.edge for source in rights.sources.values() if source.edge.granted)
    return all(edges.is_sure(edge, restored_at) for edge in granting)


def owed(rights: Rights, restored_at: int) -> Size:
    if not is_sure(rights, restored_at):
        return NOTHING
    return edges.beyond(rights.used, _held(rights, restored_at))


def band(rights: Rights) -> Band:
    """The ledger's, or until it has given one, the pool's standing share."""
    bands = (source.band for source in rights.sources.values())
    return max(bands, key=lambda band: band.target.cores, default=_NO_SOURCE.band)


def spare_for(rights: Rights, idle: Size, pool: str) -> Size:
    """What the site has borrowed beyond its share, and no longer needs."""
    source = rights.sources[pool]
    borrowed = edges.beyond(source.edge.balance, source.band.target)
    return borrowed and borrowed.at_most(edges.beyond(idle, band(rights).target))


def give_back(rights: Rights, restored_at: int, lender: str, most: Size | None = None) -> Rights:
    """Return idle rights to one lender, as far as they came from it."""
    source = source_of(rights, lender)
    amount = idle(rights, restored_at).at_most(source.edge.balance)
    if most is not None:
        amount = amount.at_most(most)
    if not amount or not edges.is_sure(source.edge, restored_at):
        return rights
    return with_source(rights, lender, replace(source, edge=edges.returning(source.edge, amount)))


def _held(rights: Rights, restored_at: int) -> Size:
    total = NOTHING
    for source in rights.sources.values():
        if edges.is_sure(source.edge, restored_at):
            total += source.edge.balance
    return total
