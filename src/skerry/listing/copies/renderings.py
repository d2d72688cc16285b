"""Rows as the API shows them, kept from one first page of a project to the next.

An index node, and an endpoint while it is busy, sees the same first pages again and again, with few
rows changed. A rendering is looked up by the row's own bytes, so it cannot be stale.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from itertools import filterfalse, repeat
from operator import attrgetter

from msgspec.structs import replace

from skerry.listing import rows
from skerry.listing.query import ListQuery, Rendered
from skerry.models.servers import Server
from skerry.native import Memo
from skerry.net.channel import encode

MAX_KEPT_BYTES = 64 << 20
# What a kept row takes beside its text. A larger row counts whole, as it may outlive the index's.
ROW_OVERHEAD_BYTES = 400
# Rows that have left a page are dropped once they are this many to each row on it.
MAX_LEFT_SHARE = 0.5

Render = Callable[[Server], bytes]
# By name. A style whose output changes takes a new name, as nodes are upgraded one by one.
Styles = Mapping[str, Render]

_ID_IN_TEXT = slice(len('{"id":"'), len('{"id":"') + 36)
_id_of, _text_of = attrgetter("id"), attrgetter("text")


@dataclass(slots=True)
class _Kept:
    query_bytes: int
    by_row: dict[rows.Row, Rendered] = field(default_factory=dict)
    size_bytes: int = 0


class Renderings:
    def __init__(self, styles: Styles, shared: Memo | None = None) -> None:
        """The processes that have the same `shared` render each row once between them."""
        self.styles, self._shared = styles, shared
        self.size_bytes = self.rendered_rows = 0
        # Least recently read first.
        self._pages: dict[tuple[str, ListQuery], _Kept] = {}

    def count_kept(self, page: list[rows.Row], style: str, query: ListQuery) -> int:
        kept = self._pages.get((style, _timeless(query)))
        return sum(map(kept.by_row.__contains__, page)) if kept else 0

    def of(self, page: list[rows.Row], style: str, query: ListQuery) -> list[Rendered]:
        query = _timeless(query)
        kept = self._pages.pop((style, query), None) or _Kept(len(encode(query)))
        self.size_bytes -= kept.size_bytes
        kept.size_bytes = kept.size_bytes or kept.query_bytes
        by_row = kept.by_row
        if new := list(filterfalse(by_row.__contains__, page)):
            made = (
                self._recall(new, style, self._shared) if self._shared else self._render(new, style)
            )
            by_row.update(zip(new, made, strict=True))
            kept.size_bytes += sum(map(len, map(_text_of, made))) + _overhead(new)
        rendered = list(map(by_row.__getitem__, page))
        if len(by_row) > len(page) * (1 + MAX_LEFT_SHARE):
            kept.by_row = dict(zip(page, rendered, strict=True))
            kept.size_bytes = kept.query_bytes + sum(map(len, map(_text_of, rendered)))
            kept.size_bytes += _overhead(page)
        if page and query.marker is None:
            self._keep((style, query), kept)
        return rendered

    def _render(self, new: list[rows.Row], style: str) -> list[Rendered]:
        servers = rows.split_bodies(rows.join_bodies(new))
        self.rendered_rows += len(new)
        return list(map(Rendered, map(_id_of, servers), map(self.styles[style], servers)))

    def _recall(self, new: list[rows.Row], style: str, shared: Memo) -> list[Rendered]:
        prefix, made = f"list {style}:".encode(), []
        for row in new:
            if text := shared.get(prefix + row):
                made.append(Rendered(text[_ID_IN_TEXT].decode(), text))
            else:
                made += self._render([row], style)
                shared.put(prefix + row, made[-1].text)
        return made

    def _keep(self, key: tuple[str, ListQuery], kept: _Kept) -> None:
        self._pages[key] = kept
        self.size_bytes += kept.size_bytes
        while self.size_bytes > MAX_KEPT_BYTES:
            self.size_bytes -= self._pages.pop(next(iter(self._pages))).size_bytes


def _timeless(query: ListQuery) -> ListQuery:
    """One poll's rows are often the next one's."""
    return query if query.updated_at__gte is None else replace(query, updated_at__gte=0)


def _overhead(held: list[rows.Row]) -> int:
    return sum(map(max, map(len, held), repeat(ROW_OVERHEAD_BYTES)))
