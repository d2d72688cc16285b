"""What a project's listed servers take of its quota, added up where the rows are."""

from collections.abc import Generator, Iterable

import msgspec

from skerry.listing import rows
from skerry.listing.copies.shelf import Block, Shelf
from skerry.listing.query import Rendered
from skerry.models.servers import Server
from skerry.models.size import Size
from skerry.runtime.budget import Budget


class _Total(msgspec.Struct):
    id: str
    size: Size


def by_site(shelf: Shelf) -> Generator[None, None, list[Rendered]]:
    """Long work. A site's total goes by the id of one of its servers, and is dated like a row."""
    totals: dict[str, tuple[rows.Row, Size]] = {}
    # A block that is joined or split meanwhile keeps the rows that it had, so none counts twice.
    for block in list(shelf.blocks_from(None, descending=False)):
        for (site, size), alike in (yield from block.rows_by(_site_and_charge)).items():
            row, total = totals.get(site, (alike[0], Size()))
            totals[site] = row, total + size * len(alike)
            yield None
    named = [_Total(rows.unpack(row).id, total) for row, total in totals.values()]
    return [Rendered(total.id, msgspec.json.encode(total)) for total in named]


def elsewhere(block: Block, site: int, budget: Budget) -> Size | None:
    """At all sites but one. None if that would decode more rows than the budget has left."""
    if (_charge,) not in block.known and not budget.take(permits=len(block.rows)):
        return None
    return block.summary(_charge) - block.summary(_charge_at, site)


def _charge(held: Iterable[rows.Row]) -> Size:
    return sum((rows.unpack(row).charge for row in held), Size())


def _charge_at(held: list[rows.Row], site: int) -> Size:
    return _charge(row for row in held if rows.site_of(row) == site)


def size_of(listed: Server | Rendered) -> Size:
    if isinstance(listed, Server):
        return listed.charge
    return msgspec.json.decode(listed.text, type=_Total).size


def _site_and_charge(server: Server) -> tuple[str, Size]:
    return server.site, server.charge
