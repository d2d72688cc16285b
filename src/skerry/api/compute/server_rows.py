"""A listing's rows as JSON text, which an index node can render for any endpoint to join."""

import re
from itertools import compress, count, repeat
from operator import not_

import msgspec

from skerry.api.compute.calls import NEWEST, OLDEST
from skerry.api.compute.server_view import ANY_ENDPOINT, ServerView, in_json
from skerry.listing.copies.renderings import Render, Styles
from skerry.listing.copies.search import MAX_PAGE_BYTES
from skerry.listing.query import Rendered
from skerry.mapper.ages import AgedPage
from skerry.models.servers import Server
from skerry.runtime.batches import until_full

# Raise it with any change to a row's JSON, so that nodes of two versions do not mix their rows.
LAYOUT = 7

_AFTER_ID = len('{"id":"00000000-0000-0000-0000-000000000000",')
# No tenant's text can match, as its quotes are escaped and a value of metadata is no number.
_POWER = re.compile(rb'("OS-EXT-STS:power_state":)\d+')
_STATUS = b'"status":'
_PLACEHOLDER = ANY_ENDPOINT.encode()
_encode = msgspec.json.Encoder().encode


def style_name(is_detailed: bool, version: int, is_admin: bool) -> str:
    return f"{LAYOUT} 2.{version} {'admin' if is_admin else 'user'}" if is_detailed else f"{LAYOUT}"


def _styles(is_for_wan: bool) -> Styles:
    return {
        style_name(is_detailed, version, is_admin): _renderer(
            is_detailed, ServerView(ANY_ENDPOINT, version, is_admin, is_for_wan)
        )
        for is_detailed in (False, True)
        for version in range(OLDEST, NEWEST + 1)
        for is_admin in (False, True)
    }


def _renderer(is_detailed: bool, view: ServerView) -> Render:
    shape = view.detail if is_detailed else view.brief
    return lambda server: _encode(shape(server))


STYLES, INDEX_STYLES = _styles(is_for_wan=False), _styles(is_for_wan=True)


def rows_of(
    page: AgedPage[Server | Rendered], style: str, host_statuses: list[str] | None = None
) -> tuple[list[bytes], str | None]:
    """And the next page's cursor. JSON can make a row six times its stored size, and end a page."""
    # Most come rendered, and cost no Python here.
    rows: list[bytes] = list(map(getattr, page.rows, repeat("text"), repeat(b"")))
    size, cursor = sum(map(len, rows)), page.cursor
    for at in compress(count(), map(not_, rows)):
        rows[at] = STYLES[style](page.rows[at])  # type: ignore[arg-type]
        size += len(rows[at])
        if size > MAX_PAGE_BYTES and sum(map(len, rows[: at + 1])) > MAX_PAGE_BYTES:
            break
    if size > MAX_PAGE_BYTES:
        rows = list(until_full(rows, len, MAX_PAGE_BYTES))
        if len(rows) < len(page.rows):
            cursor = page.cursor_after(page.rows[len(rows) - 1])
    for at, status in enumerate((host_statuses or ())[: len(rows)]):
        rows[at] = b'%b,"host_status":"%b"}' % (rows[at][:-1], status.encode())
    return rows, cursor


def with_ages(rows: list[bytes], page: AgedPage[Server], wants_ages: bool) -> list[bytes]:
    if wants_ages or page.has_unavailable_row():
        rows = rows.copy()
        for at, server in enumerate(page.rows[: len(rows)]):
            age_ms, is_unavailable = page.age_of(server.id)
            if is_unavailable:
                rows[at] = _as_unknown(rows[at])
            if wants_ages:
                rows[at] = b'%b,"skerry:age_ms":%d}' % (rows[at][:-1], age_ms)
    return rows


def body_of(rows: list[bytes], members: dict[str, object], base_url: str) -> bytes:
    """An object with these rows as its `servers`, and then the other members."""
    parts = list(rows) or [b""]
    parts[0] = b'{"servers":[' + parts[0]
    parts[-1] += b"]," + _encode(members)[1:] if members else b"]}"
    return b",".join(parts).replace(_PLACEHOLDER, in_json(base_url).encode())


def _as_unknown(row: bytes) -> bytes:
    """A brief row has no status until now. A deleted server stays so, whatever its site does."""
    if row.startswith(_STATUS + b'"DELETED"', _AFTER_ID):
        return row
    row = _POWER.sub(rb"\g<1>0", row)
    rest_at = row.index(b",", _AFTER_ID) + 1 if row.startswith(_STATUS, _AFTER_ID) else _AFTER_ID
    return b'%b"status":"UNKNOWN",%b' % (row[:_AFTER_ID], row[rest_at:])
