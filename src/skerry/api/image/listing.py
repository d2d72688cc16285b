"""Glance's filters, sorting and paging, over the images that a caller can see."""

import csv
from itertools import cycle
from urllib.parse import urlencode

from skerry.api.image.document import Json
from skerry.runtime.errors import Invalid

DEFAULT_PAGE = 200
MAX_PAGE = 1000
_SORT_KEYS = ("name", "status", "container_format", "disk_format", "id", "created_at", "updated_at")
_TAKES_IN = ("id", "name", "status", "container_format", "disk_format")
_NOT_FILTERS = ("limit", "marker", "sort", "sort_key", "sort_dir", "member_status")
_UNSUPPORTED = ("size_min", "size_max", "created_at", "updated_at")

Pairs = list[tuple[str, str]]


def page(images: list[Json], query: Pairs, project_id: str | None) -> Json:
    """`project_id` is None for an admin."""
    args = dict(query)
    rows = _sorted(images, query)
    if "marker" in args:
        ids = [row["id"] for row in rows]
        if args["marker"] not in ids:
            raise Invalid("The marker is not an image that you can see.")
        rows = rows[ids.index(args["marker"]) + 1 :]
    if "visibility" not in args and project_id is not None:
        rows = [r for r in rows if r["visibility"] != "community" or r["owner"] == project_id]
    for name, value in query if "os_hidden" in args else [*query, ("os_hidden", "false")]:
        if name in _UNSUPPORTED:
            raise Invalid(f"Skerry cannot filter images by {name}.")
        if name not in _NOT_FILTERS and (name, value) != ("visibility", "all"):
            rows = [row for row in rows if _matches(row, name, value)]

    limit = _limit(args.get("limit", str(DEFAULT_PAGE)))
    first = [(name, value) for name, value in query if name != "marker"]
    body = {"images": rows[:limit], "first": _link(first), "schema": "/v2/schemas/images"}
    if len(rows) > limit > 0:
        body["next"] = _link([*first, ("marker", rows[limit - 1]["id"])])
    return body


def _matches(row: Json, name: str, value: str) -> bool:
    if name == "tag":
        return value in row["tags"]
    held = row.get(name)
    if isinstance(held, bool):
        return str(held).lower() == value.lower()
    if name in _TAKES_IN and value.startswith("in:"):
        return held in _choices(value[3:])
    return held is not None and str(held) == value


def _choices(text: str) -> list[str]:
    """A choice that holds a comma is in quotes."""
    try:
        return next(csv.reader([text], escapechar="\\", strict=True))
    except csv.Error:
        raise Invalid("After in:, separate values by commas, and quote any that has one.") from None


def _sorted(images: list[Json], query: Pairs) -> list[Json]:
    args = dict(query)
    if "sort" in args:
        terms = [term.strip().partition(":")[::2] for term in args["sort"].split(",")]
    else:
        keys = [value for name, value in query if name == "sort_key"] or ["created_at"]
        directions = [value for name, value in query if name == "sort_dir"] or ["desc"]
        if len(directions) not in (1, len(keys)):
            raise Invalid("Give one sort_dir, or one for each sort_key.")
        terms = list(zip(keys, cycle(directions)))
    if len(terms) > len(_SORT_KEYS) or any(
        key not in _SORT_KEYS or direction not in ("", "asc", "desc") for key, direction in terms
    ):
        raise Invalid(f"Images can be sorted, asc or desc, by {', '.join(_SORT_KEYS)}.")
    rows = list(images)
    for key, direction in reversed(terms):
        rows.sort(key=lambda row: row[key] or "", reverse=direction != "asc")
    return rows


def _limit(text: str) -> int:
    if not (text.isascii() and text.isdigit() and len(text) < 20):
        raise Invalid("limit must be a whole number, 0 or more.")
    return min(int(text), MAX_PAGE)


def _link(query: Pairs) -> str:
    return f"/v2/images?{urlencode(query)}" if query else "/v2/images"
