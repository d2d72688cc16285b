"""Nova's `limit`, `marker` and `next` link."""

from collections.abc import Callable, Sequence
from operator import attrgetter
from typing import TypeVar

from skerry.api.compute.fields import Count, Fields, Key
from skerry.api.messages import Request, Response, json_response
from skerry.api.network.selection import next_link
from skerry.api.page_rows import page_rows
from skerry.listing.query import MAX_PAGE_ROWS
from skerry.runtime.errors import Invalid

T = TypeVar("T")


class Paged(Fields):
    limit: Count = MAX_PAGE_ROWS
    marker: Key | None = None


def page_of(
    request: Request,
    paged: Paged,
    rows: Sequence[T],
    marker_of: Callable[[T], str],
    links_name: str,
) -> tuple[Sequence[T], dict[str, object]]:
    """One page of a collection that is already in memory, and the members that link onward."""
    start = 0
    if paged.marker is not None:
        markers = [marker_of(row) for row in rows]
        if paged.marker not in markers:
            raise Invalid(f"The marker {paged.marker} is not in this list.")
        start = markers.index(paged.marker) + 1
    end = start + min(paged.limit, MAX_PAGE_ROWS)
    if start < end < len(rows):
        return rows[start:end], {links_name: next_link(request, marker_of(rows[end - 1]))}
    return rows[start:end], {}


def rendered_page(
    request: Request, paged: Paged, rows: Sequence[T], render: Callable[[T], object], name: str
) -> Response:
    """For rows that go by their `id`, and may be so large that their bytes end the page."""
    marker_of, links_name = attrgetter("id"), f"{name}_links"
    page, links = page_of(request, paged, rows, marker_of, links_name)
    shown = list(page_rows(map(render, page)))
    if len(shown) < len(page):
        links = {links_name: next_link(request, marker_of(page[len(shown) - 1]))}
    return json_response({name: shown} | links)
