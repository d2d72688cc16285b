"""Neutron's filters, paging and choice of fields, over rows that are already in memory."""

from typing import Any
from urllib.parse import quote, unquote

from skerry.api.messages import Request
from skerry.listing.query import MAX_PAGE_ROWS
from skerry.runtime.errors import Invalid

Row = dict[str, Any]
_NOT_FILTERS = ("fields", "limit", "marker", "freshness", "complete")


def values_of(request: Request, name: str) -> list[str]:
    return [value for key, value in request.query_pairs if key == name]


def page_size(request: Request) -> int:
    text = request.args.get("limit", "0")
    if not (text.isascii() and text.isdigit() and len(text) < 10):
        raise Invalid("limit must be a whole number.")
    return min(int(text) or MAX_PAGE_ROWS, MAX_PAGE_ROWS)


def next_link(request: Request, marker: str) -> list[Row]:
    kept = [part for part in request.query.split("&") if unquote(part.split("=")[0]) != "marker"]
    fields = "&".join([*filter(None, kept), f"marker={quote(marker)}"])
    return [{"rel": "next", "href": f"{request.base_url}{request.path}?{fields}"}]


def filters_of(request: Request) -> dict[str, list[str]]:
    return {name: values_of(request, name) for name in request.args if name not in _NOT_FILTERS}


def passes(value: object, wanted: list[str]) -> bool:
    """A repeated filter matches any of its values."""
    return any(_equals(value, text) for text in wanted)


def select(request: Request, rows: list[Row]) -> list[Row]:
    """The rows that match every filter."""
    for name, wanted in filters_of(request).items():
        if rows and not isinstance(rows[0].get(name, ()), str | int | None):
            raise Invalid(f"Skerry cannot filter this list by {name[:60]!r}.")
        rows = [row for row in rows if passes(row[name], wanted)]
    return rows


def trim(request: Request, row: Row) -> Row:
    fields = values_of(request, "fields")
    return {name: row[name] for name in fields if name in row} if fields else row


def _equals(value: object, text: str) -> bool:
    return str(value).lower() == text.lower() if isinstance(value, bool) else str(value) == text
