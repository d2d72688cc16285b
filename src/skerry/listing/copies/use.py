"""What a project's listed servers take of its quota, added up where the rows are."""

from collections.abc import Generator

import msgspec

from skerry.listing import rows
from skerry.listing.copies.shelf import rows_by, summary
from skerry.listing.query import Rendered
from skerry.models.servers import Server
from skerry.models.size import Size
from skerry.native import Block, Shelf
from skerry.runtime.budget import Budget


class _Total(msgspec.Struct):
    id: str
    size: Size


def by_site(shelf: Shelf) -> Generator[None, None, list[Rendered]]:
    """Long work. A site's total goes by the id of one of its servers, and is dated like a row."""
    totals: dict[str, tuple[rows.Row, Size]] = {}
    for block in shelf.blocks():
        for (site, size), alike in (yield from rows_by(block, _site_and_charge)).items():
            row, total = totals.get(site, (alike[0], Size()))
            totals[site] = row, total + size * len(alike)
            yield None
    named = [_Total(rows.unpack(row).id, total) for row, total in totals.values()]
    return [Rendered(total.id, msgspec.json.encode(total)) for total in named]


def elsewhere(block: Block, site: int, budget: Budget) -> Size | None:
    """At all sites but one. None if that would decode more rows than the budget has left."""
    if _charges not in block.known and not budget.take(permits=block.count):
        return None
    total, by_site = summary(block, _charges)
    return total - by_site[site] if site in by_site else total


def _charges(held: list[rows.Row]) -> tuple[Size, dict[int, Size]]:
    by_site: dict[int, Size] = {}
    for row, server in zip(held, rows.split_bodies(rows.join_bodies(held)), strict=True):
        site = rows.site_of(row)
        by_site[site] = by_site[site] + server.charge if site in by_site else server.charge
    return sum(by_site.values(), Size()), by_site


def size_of(listed: Server | Rendered) -> Size:
    if isinstance(listed, Server):
        return listed.charge
    return msgspec.json.decode(listed.text, type=_Total).size


def _site_and_charge(server: Server) -> tuple[str, Size]:
    return server.site, server.charge
