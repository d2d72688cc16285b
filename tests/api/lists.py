"""What holds of every list, judged only by what its own rows show."""

from collections.abc import Callable
from dataclasses import dataclass
from itertools import pairwise
from operator import itemgetter
from typing import Any
from urllib.parse import quote, urlsplit

from simulation.fleet.client import Client

Row = dict[str, Any]


@dataclass(frozen=True)
class Listing:
    client: Client
    # With a query string, which may be empty.
    url: str
    member: str
    marker_of: Callable[[Row], Any] = itemgetter("id")

    def narrowed(self, query: str) -> "Listing":
        return Listing(self.client, f"{self.url}&{query}", self.member, self.marker_of)

    def rows(self) -> list[Row]:
        return self.client.get(self.url).expect(200).json[self.member]

    def markers(self) -> list[Any]:
        return list(map(self.marker_of, self.rows()))

    def check_markers(self, may_move: bool = False) -> None:
        """Each row is a marker for the rows after it, and the links visit each row once.

        In an order in which rows may move, a marker can be refused instead.
        """
        markers = self.markers()
        assert len(markers) >= 3, self.url
        for at, marker in enumerate(markers):
            rest = self.narrowed(f"marker={quote(str(marker))}")
            if may_move and (reply := self.client.get(rest.url)).status == 400:
                assert b"may have moved" in reply.body, rest.url
                continue
            assert rest.markers() == markers[at + 1 :], rest.url
        seen, url = [], self.narrowed("limit=2").url
        while url:
            page = self.client.get(url).expect(200).json
            assert len(page[self.member]) <= 2 and len(seen) <= len(markers), url
            seen += map(self.marker_of, page[self.member])
            # With no link, openstacksdk asks again after the last row, until a page is empty.
            last = page[self.member] and f"{self.url}&limit=2&marker={quote(str(seen[-1]))}"
            url = self._next(page) or last
        assert seen == markers, self.url

    def check_order(self, value_of: Callable[[Row], Any], is_descending: bool) -> None:
        """A null sorts first, as in SQL."""
        values = [(value is not None, value) for value in map(value_of, self.rows())]
        assert len(set(values)) > 1, f"the rows of {self.url} could not show a wrong order"
        assert all(a >= b if is_descending else a <= b for a, b in pairwise(values)), self.url

    def check_filter(self, query: str, is_wanted: Callable[[Row], Any]) -> bool:
        """Returns whether it both kept and dropped a row."""
        rows = self.rows()
        wanted = [self.marker_of(row) for row in rows if is_wanted(row)]
        assert self.narrowed(query).markers() == wanted, f"{self.url}&{query}"
        return 0 < len(wanted) < len(rows)

    def check_equality(self, name: str, value_of: Callable[[Row], Any]) -> None:
        """With each value that a row shows."""
        values = {value_of(row) for row in self.rows()} - {None}
        told_apart = [
            self.check_filter(f"{name}={quote(str(v))}", lambda row, v=v: value_of(row) == v)
            for v in sorted(values)
        ]
        assert any(told_apart), f"the rows of {self.url} could not show that {name} is ignored"

    def _next(self, page: Row) -> str | None:
        """Nova's, Keystone's or Glance's link."""
        links = page.get(f"{self.member}_links") or page.get("links") or page
        link = links[0]["href"] if isinstance(links, list) else links.get("next")
        if not link:
            return None
        return f"{urlsplit(self.url).path}?{urlsplit(link).query}"
