"""Searches agree with sorting and filtering a plain list, however many turns they take."""

import random
import re

import pytest

from skerry.listing import ListQuery, rows
from skerry.listing.access import check_query
from skerry.listing.copies import search, shelf, views
from skerry.listing.copies.index import Index
from skerry.listing.copies.search import MAX_LONG_SEARCHES_PER_PROJECT, Searcher, Sought
from skerry.listing.copies.site_copy import SiteCopy
from skerry.mapper import replace
from skerry.net.topology import Identity
from skerry.runtime import long_work
from skerry.runtime.errors import Invalid, Overloaded

NAMES = ["web-1", "web-10", "db", "a+b", "ünï-1", "WEB", "two\nlines", ""]
FILTERS = [
    ({}, lambda s: True),
    ({"name__matches": "web-1"}, lambda s: "web-1" in s.name),
    ({"name__matches": "^web-1$"}, lambda s: s.name == "web-1"),
    ({"name__matches": r"\Adb\z"}, lambda s: s.name == "db"),
    ({"name__matches": "(?i)^web$"}, lambda s: s.name == "WEB"),
    ({"name__matches": "a+b"}, lambda s: s.name == "a+b"),
    ({"name__matches": "^.n.-"}, lambda s: s.name == "ünï-1"),
    ({"name__matches": "^lines"}, lambda s: False),
    ({"name__matches": "ACTIVE"}, lambda s: False),
    ({"addresses__any_matches": r"\.1$"}, lambda s: bool(re.search(r"\.1$", s.address or ""))),
    ({"status__in": ("ERROR", "BUILD")}, lambda s: s.status != "ACTIVE"),
    ({"host": "h1"}, lambda s: s.host == "h1"),
    ({"host": "h1", "tags__has_all": ("x",)}, lambda s: s.host == "h1" and "x" in s.tags),
    ({"tags__has_all": ("x", "y")}, lambda s: s.tags == ("x", "y")),
    ({"tags__has_any": ("x", "y")}, lambda s: s.tags != ()),
    ({"tags__lacks_any": ("x", "y")}, lambda s: s.tags != ("x", "y")),
    ({"tags__lacks_all": ("x", "y")}, lambda s: s.tags == ()),
    ({"locked": False}, lambda s: s.locked_by is None),
    ({"updated_at__lte": 40}, lambda s: s.updated_at <= 40),
]


class Library:
    def __init__(self, world):
        self.process = world.add(Identity("region", "site-001", "region-01/node-1")).start()
        self.index, self.servers = Index(self.process.runtime.clock), {}
        self.copy = SiteCopy(1)
        self.index.hold(self.copy, 0)
        self.searcher = Searcher(self.process.runtime, self.index)

    def put(self, server):
        self.servers[server.id] = server
        self.index.change(self.copy, (rows.pack(server),), ())

    def remove(self, server):
        del self.servers[server.id]
        self.index.change(self.copy, (), (rows.id_bytes(server.id),))

    async def page(self, query):
        after = query.position_at(query.marker) if query.marker else None
        found = await self.searcher.find(Sought(query, check_query(query), after, query.limit))
        return list(map(rows.unpack, found.rows)), found.is_all

    def every_page(self, query):
        listed, is_all = self.process.run(self.page(query))
        while not is_all:
            marker = query.cursor_at(query.position(listed[-1]))
            servers, is_all = self.process.run(self.page(replace(query, marker=marker)))
            listed += servers
        return listed

    def expected(self, query, test):
        servers = [s for s in self.servers.values() if query.project_id in (None, s.project_id)]

        def key(server):
            value = getattr(server, query.sort)
            return "" if value is None else value, server.id

        return sorted(filter(test, servers), key=key, reverse=query.descending)


@pytest.fixture
def library(world, make_server, monkeypatch):
    monkeypatch.setattr(shelf, "MAX_BLOCK_ROWS", 8)
    monkeypatch.setattr(long_work, "SLICE_ITEMS", 5)
    library, chance = Library(world), random.Random(1)
    for _ in range(150):
        library.put(
            make_server(
                project_id=chance.choice("ppppq"),
                name=chance.choice(NAMES),
                status=chance.choice(["ACTIVE"] * 8 + ["ERROR", "BUILD"]),
                host=chance.choice([None, "h1", "h10"]),
                address=chance.choice([None, "10.0.0.1", "10.0.0.11"]),
                tags=chance.choice([(), ("x",), ("y",), ("x", "y")]),
                locked_by=chance.choice([None, "owner"]),
                updated_at=chance.randrange(60),
            )
        )
    return library


@pytest.mark.parametrize(("filters", "test"), FILTERS, ids=[str(f) for f, _ in FILTERS])
def test_pages_hold_each_matching_server_once_and_in_order(library, filters, test):
    for project_id in ("p", "q", None):
        for sort, descending in [("created_at", True), ("id", False), ("name", False)]:
            query = ListQuery(
                project_id=project_id, sort=sort, descending=descending, limit=17, **filters
            )
            assert library.every_page(query) == library.expected(query, test)


@pytest.mark.parametrize("sort", ["updated_at", "name", "host", "status"])
def test_sorted_view_follows_changes_without_being_built_again(library, make_server, sort):
    query, chance = ListQuery(project_id="p", sort=sort, limit=40), random.Random(2)
    for _ in range(5):
        assert library.every_page(query) == library.expected(query, lambda _: True)
        for server in chance.sample(list(library.servers.values()), 10):
            library.remove(server)
        for server in chance.sample(list(library.servers.values()), 10):
            library.put(replace(server, name="z", host="h0", status="PAUSED", updated_at=99))
        library.put(make_server())
    assert library.process.runtime.counts["listing_views_built"] == 1


def test_server_renamed_during_a_long_search_is_listed_once_as_it_was(library, world):
    query = ListQuery(project_id="p", sort="name", descending=False, locked=False)
    expected, began = library.every_page(query), world.now

    def rename_across_the_search(turn):
        library.put(replace(expected[-1 - turn], name=""))
        library.put(replace(expected[turn], name="zzz"))

    for turn in range(len(expected) // 2):
        world.after((turn + 1) * long_work.SLICE_S / 2, rename_across_the_search, turn)
    assert library.every_page(query) == expected
    assert world.now - began > len(expected) * long_work.SLICE_S / 4
    assert library.every_page(query) != expected


def test_many_orders_cost_a_change_nothing_until_one_is_read(library, make_server, monkeypatch):
    keys = ("name", "host", "status", "updated_at")
    queries = [ListQuery(project_id="p", sort=f"{a},{b}") for a in keys for b in keys if a != b]
    for query in queries:
        library.every_page(query)
    decoded = []
    monkeypatch.setattr(views, "unpack", lambda row: decoded.append(row) or rows.unpack(row))
    for _ in range(20):
        library.put(make_server())
    assert decoded == []
    assert len(library.index._watchers[b"p"]) == views.MAX_VIEWS_OF_A_PROJECT
    assert len(library.every_page(queries[-1])) == library.index.shelves[b"p"].count
    assert len(decoded) == 20


def test_one_project_cannot_take_every_long_search(library):
    query = ListQuery(project_id="p", updated_at__lte=-1)
    flood = [
        library.process.begin(library.page(query)) for _ in range(MAX_LONG_SEARCHES_PER_PROJECT + 1)
    ]
    assert library.every_page(replace(query, project_id="q")) == []
    with pytest.raises(Overloaded):
        flood[-1].result()
    assert flood[0].result() == ([], True)


def test_page_of_huge_rows_is_cut_short_and_continues(library, monkeypatch):
    monkeypatch.setattr(search, "MAX_PAGE_BYTES", 2000)
    query = ListQuery(project_id="p")
    servers, is_all = library.process.run(library.page(query))
    assert 0 < len(servers) < 20 and not is_all
    assert library.every_page(query) == library.expected(query, lambda _: True)


def test_pattern_that_would_backtrack_for_ever_is_answered(library, make_server):
    library.put(make_server(name="a" * 254 + "!"))
    assert library.every_page(ListQuery(project_id="p", name__matches="^(a+)+$")) == []


@pytest.mark.parametrize(
    "fields",
    [
        {"name__matches": "("},
        {"name__matches": r"(a)\1"},
        {"name__matches": "(.{100}){10}"},
        {"name__matches": "a" * 256},
        {"name__matches": "\ud800"},
        {"addresses__any_matches": "[9-0]"},
        {"tags__has_all": ("t",) * 65},
        {"host": "h" * 40_000},
        {"updated_at__gte": 2**70},
        {"sort": "name,name"},
        {"sort": "-name"},
        {"sort": "metadata"},
        {"limit": 0},
        {"limit": 1001},
    ],
    ids=lambda fields: ascii(fields)[:30],
)
def test_bad_query_is_refused(fields):
    with pytest.raises(Invalid):
        check_query(ListQuery(project_id="p", **fields))
