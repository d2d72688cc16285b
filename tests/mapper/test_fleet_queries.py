"""Queries across a simulated fleet, against SQLite's answers on the same rows."""

import random
import sqlite3
from urllib.parse import urlsplit

import msgspec
import pytest

from skerry.listing import ListQuery
from skerry.mapper import UnindexedQuery
from skerry.mapper import fleet as fleet_queries
from skerry.models.directory import Flavor
from skerry.models.servers import Server
from skerry.runtime.errors import Invalid

NODE = "site-001/node-1"
COLUMNS = {"display_name": "name", "availability_zone": "site", "vm_state": "status", "uuid": "id"}


@pytest.fixture
def table(fleet):
    chance, db = random.Random(1), sqlite3.connect(":memory:")
    db.execute("create table server (id, name, site, status)")
    for _ in range(30):
        name, site = chance.choice(["a", "ab", "b", "é"]), chance.choice(fleet.sites)
        server_id, status = fleet.tenant.boot(name=name, site=site), "ACTIVE"
        if chance.random() < 0.4:
            fleet.tenant.act(server_id, "os-stop").expect(202)
            status = "SHUTOFF"
        db.execute("insert into server values (?, ?, ?, ?)", (server_id, name, site, status))
    fleet.world.run_for(3)
    return db


def servers_of(fleet):
    node = fleet[NODE]
    reader = node.program.listing.fleet(node.call(node.program.tokens.check, fleet.tenant.token))
    return reader.query(Server).where(project_id=fleet.tenant.project_id)


def test_servers_sort_by_several_keys_as_in_nova(fleet, table):
    chance = random.Random(2)
    for _ in range(25):
        keys = chance.sample(list(COLUMNS), chance.randint(2, 4))
        ways = [chance.choice(["asc", "desc"]) for _ in keys][: chance.randint(0, len(keys))]
        first = ways[0] if ways else "desc"
        terms = [f"{COLUMNS[key]} {(ways + [first] * 4)[at]}" for at, key in enumerate(keys)]
        expected = table.execute(f"select id from server order by {', '.join(terms)}, id {first}")
        query = "&".join([f"sort_key={key}" for key in keys] + [f"sort_dir={way}" for way in ways])
        listed, query = [], f"limit=5&{query}"
        while query:
            page = fleet.tenant.at(chance.choice(fleet.sites)).list(query).expect(200).json
            listed += [(server["id"],) for server in page["servers"]]
            query = "servers_links" in page and urlsplit(page["servers_links"][0]["href"]).query
        assert listed == expected.fetchall(), (keys, ways)


@pytest.mark.parametrize("size", [1, 3, 50])
def test_sites_conditions_tests_and_order_all_come_before_paging(fleet, table, size):
    query = servers_of(fleet).where(site__in=["site-001", "site-003"], name__matches="^[ab]")
    query = query.keep(lambda server: server.name != "ab").order_by("-status", "name")
    expected = table.execute(
        "select id from server where site != 'site-002' and name in ('a', 'b')"
        " order by status desc, name, id desc"
    ).fetchall()
    listed, cursor = [], None
    while True:
        page = fleet[NODE].run(query.page(size, cursor))
        assert len(page.rows) == min(size, len(expected) - len(listed))
        listed += [(server.id,) for server in page.rows]
        if (cursor := page.cursor) is None:
            break
    assert listed == expected and len(expected) > 3


def test_a_test_at_the_endpoint_that_passes_too_few_rows_is_refused(fleet, monkeypatch):
    monkeypatch.setattr(fleet_queries, "MAX_PAGE_ROWS", 2)
    monkeypatch.setattr(fleet_queries, "MAX_PAGES_READ", 2)
    for _ in range(5):
        fleet.tenant.at(NODE).boot()
    with pytest.raises(Invalid, match="Narrow the search"):
        fleet[NODE].run(servers_of(fleet).keep(lambda _: False).page(1))


def test_explain_shows_the_index_and_the_hops(fleet):
    project = f"[project_id = '{fleet.tenant.project_id}']"
    assert fleet.tenant.at(NODE).list("explain=true&status=error&sort_key=display_name").json == {
        "plan": "at the nearest index node, 1 hop, merged with site-001's own rows: "
        f"scan server.project_id.name {project} backwards; test status in ('ERROR',) there"
    }
    query = servers_of(fleet).where(site__in=fleet.sites[:2]).keep(bool).order_by("id")
    assert query.explain() == (
        f"at site-001, 0 hops: scan server.project_id {project}; test site = 'site-001' there; "
        f"at site-002, 1 hop: scan server.project_id {project}; test site = 'site-002' there; "
        "merge 2 pages; test each row here"
    )


def test_explain_shows_what_is_looked_up_and_that_a_poll_of_a_zone_asks_the_index(fleet):
    query = servers_of(fleet).where(site="site-002", group_id="g", updated_at__gte=5)
    assert query.with_deleted().explain() == (
        "at the nearest index node, 1 hop: scan server.project_id "
        f"[project_id = '{fleet.tenant.project_id}'] backwards; "
        "look up group_id = 'g' and updated_at >= 5 or arrived since there; "
        "test site = 'site-002' there; the same among the deleted"
    )


def test_a_query_that_no_index_answers_fails(fleet):
    with pytest.raises(UnindexedQuery):
        servers_of(fleet).where(launch_index__gt=3)
    with pytest.raises(UnindexedQuery):
        servers_of(fleet)._reader.query(Flavor)


def test_a_query_travels_as_nodes_of_the_last_release_read_it():
    sent = {"project_id": "p", "name": "a", "ip": "1", "flavor_id": "f", "server_group_id": "g"}
    sent |= {name: [name] for name in ("statuses", "tags", "tags_any", "not_tags", "not_tags_any")}
    sent |= {"changes_since_ms": 1, "changes_before_ms": 2, "sort": "name", "with_deleted": True}
    query = msgspec.convert(sent, ListQuery)
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(query)) == sent
    assert list(map(str, query.conditions()))[4:] == [
        "status in ('statuses',)",
        "tags has all of ('tags',)",
        "tags has any of ('tags_any',)",
        "tags lacks any of ('not_tags',)",
        "tags lacks all of ('not_tags_any',)",
        "updated_at >= 1",
        "updated_at <= 2",
    ]


def test_use_is_exact_and_says_so_as_a_list_does(fleet):
    fleet.tenant.at("site-002").launch(cores=2).expect(202)
    limits = fleet.tenant.get("/compute/v2.1/limits").expect(200)
    detail = fleet.tenant.get(f"/compute/v2.1/os-quota-sets/{fleet.tenant.project_id}/detail")
    assert limits.json["limits"]["absolute"]["totalCoresUsed"] == 2
    for reply in (limits, detail):
        assert reply.headers["skerry-age-ms"] == reply.headers["skerry-unavailable-sites"] == "0"
