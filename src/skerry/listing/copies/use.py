"""What a project's listed servers take of its quota, added up where the rows are."""

import math
from collections import Counter
from collections.abc import Generator, Iterable
from functools import lru_cache
from itertools import repeat

import msgspec

from skerry.listing import rows
from skerry.listing.copies.shelf import LAST_NUMBER, NO_SITE, Sieve, summary
from skerry.listing.query import Rendered
from skerry.models.servers import Move, Server, ServerFlavor
from skerry.models.size import Size
from skerry.native import Block, Shelf, picked_fields, take_rows
from skerry.runtime.budget import Budget

KINDS_KEPT = 1024


class _Total(msgspec.Struct):
    id: str
    size: Size


class _Charged(msgspec.Struct, array_like=True):
    """The fields of a server that its charge follows from. Most servers are alike in these."""

    flavor: ServerFlavor
    move: Move | None = None
    found_size: Size | None = None

    charge = vars(Server)["charge"]


_PLACES = bytes(map(Server.__struct_fields__.index, _Charged.__struct_fields__))


def by_site(shelf: Shelf) -> Generator[None, None, list[Rendered]]:
    """Long work. A site's total goes by the id of one of its servers, and is dated like a row."""
    totals: dict[int, tuple[rows.Row, Size]] = {}
    for block in shelf.blocks():
        for site, (row, size) in summary(block, _by_site).items():
            totals[site] = (row, totals[site][1] + size if site in totals else size)
        yield None
    named = [_Total(rows.unpack(row).id, total) for row, total in totals.values()]
    return [Rendered(total.id, msgspec.json.encode(total)) for total in named]


def elsewhere(block: Block, site: int, budget: Budget) -> Size | None:
    """At all sites but one. None if that would read more rows than the budget has left."""
    if _charge not in block.known and not budget.take(permits=block.count):
        return None
    only_there = Sieve(NO_SITE, LAST_NUMBER, math.inf, {site: -1})
    own, total = take_rows(block, None, False, block.count, *only_there), summary(block, _charge)
    return total - _charge(own) if own else total


def size_of(listed: Server | Rendered) -> Size:
    if isinstance(listed, Server):
        return listed.charge
    return msgspec.json.decode(listed.text, type=_Total).size


def _by_site(held: list[rows.Row]) -> dict[int, tuple[rows.Row, Size]]:
    by_site: dict[int, list[rows.Row]] = {}
    for row in held:
        by_site.setdefault(rows.site_of(row), []).append(row)
    return {site: (own[0], _charge(own)) for site, own in by_site.items()}


def _charge(held: Iterable[rows.Row]) -> Size:
    kinds = Counter(map(picked_fields, held, repeat(_PLACES)))
    return sum((_charge_of(kind) * count for kind, count in kinds.items()), Size())


@lru_cache(KINDS_KEPT)
def _charge_of(kind: bytes) -> Size:
    charge: Size = msgspec.msgpack.decode(kind, type=_Charged).charge
    return charge
