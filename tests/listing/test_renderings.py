"""A row that an index rendered is the row that the server's own site would show."""

import pytest

from skerry.listing import ListQuery, rows
from skerry.listing.copies import renderings
from skerry.listing.copies.renderings import Renderings
from skerry.listing.indexing import region
from skerry.mapper import replace
from skerry.net.channel import encode

AWKWARD = {"href": "/\x01", "status": '"},{"id":', "\\": "%b ü\n"}


def index_nodes(fleet):
    return [node.program.listing for node in fleet.nodes("region-01")[:2]]


@pytest.mark.parametrize("path", ["servers", "servers/detail"])
def test_rows_are_the_same_whoever_renders_them(fleet, path):
    fleet.tenant.at("site-002").boot(name='a "b" \\ ü', metadata=AWKWARD)
    fleet.tenant.at("site-001").boot()
    fleet.world.run_for(2)
    everyone = f"all_tenants=1&project_id={fleet.tenant.project_id}"
    readers = [
        (client.at(site).using(version), f"/compute/v2.1/{path}?{query}")
        for client, query in ((fleet.tenant, ""), (fleet.admin, everyone))
        for site in ("site-001/node-1", "site-003/node-2")
        for version in ("2.1", "2.47", "2.79")
    ]
    by_index = [client.get(url).expect(200).json for client, url in readers]
    assert sum(index._renderings.rendered_rows for index in index_nodes(fleet)) > 0
    for index in index_nodes(fleet):
        index._renderings.styles = {}
    assert by_index == [client.get(url).expect(200).json for client, url in readers]


def test_listed_row_is_what_a_show_gives(fleet):
    server_id = fleet.tenant.at("site-002").boot(metadata=AWKWARD)
    fleet.world.run_for(2)
    tenant = fleet.tenant.at("site-001/node-1").using("2.70")
    (row,) = tenant.list().json["servers"]
    assert row == tenant.show(server_id).server and row["metadata"] == AWKWARD


def test_only_changed_rows_are_rendered_again(make_server):
    kept, query = Renderings({"name": lambda s: s.name.encode()}), ListQuery(project_id="p")
    servers = [make_server(name="old") for _ in range(5)]
    kept.of(list(map(rows.pack, servers)), "name", query)
    servers[2] = replace(servers[2], name="new")
    page = kept.of(list(map(rows.pack, servers)), "name", query)
    assert [(row.id, row.text.decode()) for row in page] == [(s.id, s.name) for s in servers]
    assert kept.rendered_rows == 6


def test_kept_rows_stay_bounded(make_server, monkeypatch):
    monkeypatch.setattr(renderings, "MAX_KEPT_BYTES", 20_000)
    kept = Renderings({"wide": lambda _: bytes(600)})
    for number in range(200):
        query = ListQuery(project_id=f"p{number // 10}")
        kept.of([rows.pack(make_server()) for _ in range(4)], "wide", query)
        held = sum(len(page.by_row) for page in kept._pages.values())
        keys = sum(len(encode(query)) for _, query in kept._pages)
        assert 4 <= held <= 20 and kept.size_bytes == held * 1000 + keys


@pytest.mark.parametrize("large", ["query", "row"])
def test_what_a_short_rendering_holds_on_to_counts_too(make_server, monkeypatch, large):
    monkeypatch.setattr(renderings, "MAX_KEPT_BYTES", 100_000)
    kept, bulk = Renderings({"brief": lambda _: b"{}"}), "x" * 10_000
    for number in range(200):
        query = ListQuery(project_id="p", user_id=f"{number}{bulk if large == 'query' else ''}")
        server = make_server(metadata={"bulk": bulk} if large == "row" else {})
        kept.of([rows.pack(server)], "brief", query)
    assert 1 <= len(kept._pages) <= 10


def test_an_index_renders_past_its_allowance_only_what_it_mostly_keeps(make_fleet, monkeypatch):
    monkeypatch.setattr(region, "RENDERED_AT_ONCE", 8)
    monkeypatch.setattr(region, "RENDERED_PER_S", 0.001)
    fleet = make_fleet()
    tenant = fleet.tenant.at("site-001/node-1")

    def listed(query):
        fleet.world.run_for(2)
        ids = [row["id"] for row in tenant.list(query).expect(200).json["servers"]]
        return ids, sum(index._renderings.rendered_rows for index in index_nodes(fleet))

    ids = [fleet.tenant.at("site-002").boot(site="site-002") for _ in range(8)][::-1]
    assert listed("limit=50") == (ids, 8)
    assert listed("limit=51") == (ids, 8)
    ids.insert(0, fleet.tenant.at("site-002").boot(site="site-002"))
    assert listed("limit=50") == (ids, 9)
