"""Glance's filters, sorting and paging, over the images that a caller can see."""

import csv
from collections.abc import Callable
from itertools import cycle
from typing import get_args
from urllib.parse import urlencode

from skerry.api.image.document import Json, member, view
from skerry.api.page_rows import page_rows
from skerry.directory import Caller
from skerry.directory.catalog import Images
from skerry.models.directory import Image, Visibility
from skerry.runtime.errors import Invalid
from skerry.runtime.long_work import LongWork

DEFAULT_PAGE = 200
MAX_PAGE = 1000
_TAKES_IN = ("id", "name", "status", "container_format", "disk_format")
_SORT_KEYS = (*_TAKES_IN, "size", "created_at", "updated_at")
_NOT_FILTERS = ("limit", "marker", "sort", "sort_key", "sort_dir", "member_status", "deleted")
_NUMBERS = ("virtual_size", "min_ram", "min_disk")
_UNSUPPORTED = (
    *("created_at", "updated_at", "changes-since", "tags"),
    *(name + end for name in _NUMBERS for end in ("_min", "_max")),
)
_CHOICES = {
    "visibility": (*get_args(Visibility), "all"),
    "member_status": ("accepted", "pending", "rejected", "all"),
    "protected": ("true", "false"),
    "os_hidden": ("true", "false"),
}

Pairs = list[tuple[str, str]]


class Descending(str):
    """Text that sorts backwards."""

    __slots__ = ()
    __lt__, __gt__ = str.__gt__, str.__lt__


async def page(
    images: Images, long_work: LongWork, caller: Caller, query: Pairs, own: Pairs
) -> Json:
    """`own` has Skerry's own parameters, which `query` lacks."""
    args, terms = dict(query), _sort_terms(query)
    filters = [_unambiguous(name) for name, _ in own]
    for name in _CHOICES.keys() & args.keys():
        args[name] = args[name].lower()
    # As in Glance, only tags add up. Of any other filter that is repeated, the last counts.
    tags = [(name, value) for name, value in query if name == "tag"]
    for name, value in [*({"os_hidden": "false"} | args).items(), *tags]:
        if name in _UNSUPPORTED:
            raise Invalid(f"Skerry cannot filter images by {name}.")
        if name in _CHOICES and value not in _CHOICES[name]:
            raise Invalid(f"{name} is one of {', '.join(_CHOICES[name])}.")
        if name not in _NOT_FILTERS and (name, value) != ("visibility", "all"):
            filters.append(_filter(name, value))
    limit = min(_number("limit", args.get("limit", str(DEFAULT_PAGE))), MAX_PAGE)
    found = await images.page(
        caller,
        lambda image: all(passes(image) for passes in filters),
        lambda image: tuple(_place(image, key, is_rising) for key, is_rising in terms),
        args.get("marker"),
        limit + 1,
        with_community=args.get("visibility") in ("community", "all"),
    )
    first = [(name, value) for name, value in query if name != "marker"]
    rows = await long_work.collect(caller.project_id, page_rows(map(view, found[:limit])))
    body = {"images": rows, "first": _link(first), "schema": "/v2/schemas/images"}
    if len(found) > len(rows) > 0:
        body["next"] = _link([*first, ("marker", found[len(rows) - 1].id), *own])
    return body


def _place(image: Image, key: str, is_rising: bool) -> int | str:
    if key == "size" or key.endswith("_at"):
        # Times are shown in whole seconds.
        number: int = _size(image) if key == "size" else getattr(image, key) // 1000
        return number if is_rising else -number
    value: str = member(image, key) or ""
    return value if is_rising else Descending(value)


def _size(image: Image) -> int:
    return image.file.size if image.file else 0


def _filter(name: str, value: str) -> Callable[[Image], bool]:
    if name in ("size_min", "size_max"):
        bound, sign = _number(name, value), 1 if name == "size_min" else -1
        return lambda image: image.file is not None and sign * (image.file.size - bound) >= 0
    if name == "tag":
        return lambda image: value in image.tags
    if name in _TAKES_IN and value.startswith("in:"):
        choices = set(_choices(value[3:]))
        return lambda image: member(image, name) in choices
    wanted = value.removeprefix("eq:") if name in _TAKES_IN else value
    return lambda image: _equals(member(image, name), wanted)


def _unambiguous(name: str) -> Callable[[Image], bool]:
    """An older release let an image have a property of that name."""

    def passes(image: Image) -> bool:
        if name in image.properties:
            raise Invalid(
                f"Image {image.id} has a property named {name}, which is also Skerry's own "
                "parameter, so it is not known which is meant. Give the property another name."
            )
        return True

    return passes


def _equals(held: object, value: str) -> bool:
    if isinstance(held, bool):
        return str(held).lower() == value
    return held is not None and str(held) == value


def _choices(text: str) -> list[str]:
    """A choice that holds a comma is in quotes."""
    try:
        return next(csv.reader([text], escapechar="\\", strict=True))
    except csv.Error:
        raise Invalid("After in:, separate values by commas, and quote any that has one.") from None


def _sort_terms(query: Pairs) -> list[tuple[str, bool]]:
    """Each key, and whether it rises. As in Glance, ties go by creation and then by id."""
    args = dict(query)
    if "sort" in args:
        if "sort_key" in args or "sort_dir" in args:
            raise Invalid("Give either sort, or sort_key and sort_dir.")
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
    rising = [(key, direction == "asc") for key, direction in terms]
    return rising + [(key, all(rises for _, rises in rising)) for key in ("created_at", "id")]


def _number(name: str, text: str) -> int:
    if not (text.isascii() and text.isdigit() and len(text) < 20):
        raise Invalid(f"{name} must be a whole number, 0 or more.")
    return int(text)


def _link(query: Pairs) -> str:
    return f"/v2/images?{urlencode(query)}" if query else "/v2/images"
