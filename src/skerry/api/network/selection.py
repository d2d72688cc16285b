"""Neutron's filters, sorting, paging and choice of fields, over rows that are already in memory."""

from collections.abc import Callable, Collection
from datetime import datetime
from typing import Any
from urllib.parse import quote, unquote

from skerry.api.messages import Request
from skerry.api.network.spellings import meaning_of
from skerry.listing.query import MAX_PAGE_ROWS
from skerry.runtime.errors import Invalid

Row = dict[str, Any]
_NOT_FILTERS = ("fields", "limit", "marker", "sort_key", "sort_dir", "freshness", "complete")
# Each is given the tags that are named, and those that a row has.
TAG_FILTERS: dict[str, Callable[[set[str], Collection[str]], bool]] = {
    "tags": set.issubset,
    "tags-any": lambda named, held: not named.isdisjoint(held),
    "not-tags": lambda named, held: not named.issubset(held),
    "not-tags-any": set.isdisjoint,
}


def owned_by(project_id: str) -> Row:
    return {"project_id": project_id, "tenant_id": project_id}


def values_of(request: Request, name: str) -> list[str]:
    return [value for key, value in request.query_pairs if key == name]


def page_size(request: Request) -> int:
    text = request.args.get("limit", "0")
    if not (text.isascii() and text.isdigit() and len(text) < 10):
        raise Invalid("limit must be a whole number.")
    return min(int(text) or MAX_PAGE_ROWS, MAX_PAGE_ROWS)


def page_in(request: Request, rows: list[Row]) -> tuple[list[Row], str | None]:
    """And the next page's marker."""
    ids, after = [row["id"] for row in rows], request.args.get("marker")
    if after is not None and after not in ids:
        raise Invalid(f"The marker {after[:255]} is not in this list.")
    start = 0 if after is None else ids.index(after) + 1
    end = start + page_size(request)
    return rows[start:end], ids[end - 1] if end < len(ids) else None


def next_link(request: Request, marker: str) -> list[Row]:
    kept = [part for part in request.query.split("&") if unquote(part.split("=")[0]) != "marker"]
    fields = "&".join([*filter(None, kept), f"marker={quote(marker)}"])
    return [{"rel": "next", "href": f"{request.base_url}{request.path}?{fields}"}]


def filters_of(request: Request) -> dict[str, list[str]]:
    """A bad value is refused even if there is no row to compare it with."""
    for name, text in request.query_pairs:
        meaning_of(name, text)
    return {name: values_of(request, name) for name in request.args if name not in _NOT_FILTERS}


def passes(name: str, value: object, wanted: list[str]) -> bool:
    """A repeated filter matches any of its values."""
    return meaning_of(name, value) in (meaning_of(name, text) for text in wanted)


def has_tags(held: Collection[str], filters: dict[str, list[str]]) -> bool:
    """Whether a row with these tags passes every filter on tags."""
    for name in filters.keys() & TAG_FILTERS.keys():
        named = {tag for value in filters[name] for tag in value.split(",") if tag}
        if named and not TAG_FILTERS[name](named, held):
            return False
    return True


def select(request: Request, rows: list[Row]) -> list[Row]:
    """The rows that match every filter."""
    filters = filters_of(request)
    for name in filters if rows else ():
        if name not in TAG_FILTERS and not _is_plain(rows[0], name):
            raise Invalid(f"Skerry cannot filter this list by {name[:60]!r}.")
    for name in filters.keys() - TAG_FILTERS.keys():
        rows = [row for row in rows if passes(name, row[name], filters[name])]
    return [row for row in rows if has_tags(row.get("tags", ()), filters)]


def order_of(request: Request) -> list[tuple[str, bool]]:
    """Each key, and whether it descends. As in Neutron, ties go by rising id."""
    keys, ways = (list(filter(None, values_of(request, n))) for n in ("sort_key", "sort_dir"))
    if len(keys) != len(ways) or not {"asc", "desc"}.issuperset(ways):
        raise Invalid("Give one sort_dir, asc or desc, for each sort_key.")
    order = [(key, way == "desc") for key, way in zip(keys, ways, strict=True)]
    return order and [*order, ("id", False)]


def in_order(request: Request, rows: list[Row]) -> list[Row]:
    """A null sorts first, as in SQL."""
    for key, is_descending in reversed(order_of(request)):
        if not all(_is_plain(row, key) for row in rows):
            raise Invalid(f"Skerry cannot sort this list by {key[:60]!r}.")
        rows = sorted(rows, key=lambda r: (r[key] is not None, r[key]), reverse=is_descending)
    return rows


def trim(request: Request, row: Row) -> Row:
    fields = values_of(request, "fields")
    return {name: row[name] for name in fields if name in row} if fields else row


def _is_plain(row: Row, name: str) -> bool:
    return isinstance(row.get(name, ()), str | int | datetime | None)
