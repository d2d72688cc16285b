"""Keystone's lists of projects, users and role assignments, which grow with the fleet.

Stock clients expect a whole list unless they give a limit, so each is made in slices.
"""

import math
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from msgspec.json import encode

from skerry.api.identity.views import Json, paging_links
from skerry.api.messages import Request, Response
from skerry.api.network.selection import next_link, page_size
from skerry.listing.query import MAX_PAGE_ROWS
from skerry.runtime import Runtime

PAGING = ("limit", "marker")


class Row(NamedTuple):
    # Lists are in this order, which never changes.
    marker: str
    text: bytes

    @classmethod
    def of(cls, marker: str, view: Json) -> "Row":
        return cls(marker, encode(view))


async def answer(
    runtime: Runtime, request: Request, name: str, rows: Iterable[Row | None]
) -> Response:
    """`rows` come in the order of their markers, and None stands for one that is filtered out."""
    is_whole, next_url = request.args.get("limit", "None") == "None", None
    limit = math.inf if is_whole else page_size(request)
    first = _first(rows, marker_of(request), limit + 1)
    found = await runtime.long_work.collect(request.caller.project_id, first)
    if len(found) > limit:
        del found[-1]
        next_url = next_link(request, found[-1].marker)[0]["href"]
    parts = [row.text for row in found] or [b""]
    parts[0] = b'{"%b":[%b' % (name.encode(), parts[0])
    parts[-1] += b'],"links":%b}' % encode(paging_links(request, next_url))
    if len(parts) > MAX_PAGE_ROWS:
        # CPython lets other threads run while it joins megabytes.
        return Response(200, await runtime.offload(b",".join, parts))
    return Response(200, b",".join(parts))


def marker_of(request: Request) -> str:
    marker = request.args.get("marker", "")
    return "" if marker == "None" else marker


def _first(rows: Iterable[Row | None], after: str, count: float) -> Iterator[Row | None]:
    for row in rows:
        if row is None or row.marker <= after:
            yield None
        else:
            yield row
            if not (count := count - 1):
                return
