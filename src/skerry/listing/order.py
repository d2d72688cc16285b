"""Positions in a sort order, and the markers that carry them from one page to the next.

A marker is a position, not a reference to a row or to any node's state, so it outlives its server
and works at every endpoint. Ids begin with the time of creation, so in the default order a
server's id is its position.
"""

import base64
from collections.abc import Iterable

from skerry.listing import rows
from skerry.listing.query import ListQuery, Rendered, SortKey
from skerry.models.servers import Server, site_number_of
from skerry.runtime.errors import Invalid

# A name of 255 four-byte characters and an id, in base64, with room to spare.
MAX_MARKER_CHARS = 2048


def is_by_id(sort: SortKey) -> bool:
    return sort in ("created_at", "id")


def position_of(server: Server | Rendered, sort: SortKey) -> bytes:
    """Bytes that compare as the servers do. The id breaks ties, and is all that a Rendered has."""
    server_id = rows.id_bytes(server.id)
    if is_by_id(sort):
        return server_id
    value = getattr(server, sort)
    if isinstance(value, int):
        return (value + 2**64).to_bytes(9) + server_id
    return (value or "").encode() + b"\0" + server_id


def position_of_row(row: rows.Row, sort: SortKey) -> bytes:
    return row[: rows.ID_BYTES] if is_by_id(sort) else position_of(rows.unpack(row), sort)


def arranged(found: Iterable[rows.Row], query: ListQuery) -> list[rows.Row]:
    return sorted(found, key=lambda row: position_of_row(row, query.sort), reverse=query.descending)


def is_past(position: bytes, other: bytes | None, descending: bool) -> bool:
    """Whether `position` comes after `other` in a listing. Everything comes after None."""
    return other is None or (position < other if descending else position > other)


def marker_of(server: Server | Rendered, sort: SortKey) -> str:
    if is_by_id(sort):
        return server.id
    return f"{sort}.{base64.urlsafe_b64encode(position_of(server, sort)).decode().rstrip('=')}"


def parse_marker(marker: str, sort: SortKey) -> bytes | None:
    """The position that a marker names, or None for an id whose server must be looked up."""
    if site_number_of(marker) is not None:
        return rows.id_bytes(marker) if is_by_id(sort) else None
    prefix, _, text = marker.partition(".")
    if prefix == sort and not is_by_id(sort) and len(marker) <= MAX_MARKER_CHARS:
        try:
            position = base64.b64decode(text + "=" * (-len(text) % 4), b"-_", validate=True)
        except ValueError:
            position = b""
        if len(position) > rows.ID_BYTES:
            return position
    raise Invalid(
        f"The marker {marker[:100]!r} is neither a server's id nor a position in a listing sorted "
        f"by {sort}. Use the link to the next page, or start again without a marker."
    )
