"""A server's id as a marker skips no row, although that server may have moved in the order."""

from urllib.parse import urlsplit

import pytest

from skerry.listing.copies import search
from tests.listing.test_absence import found

HERE, THERE = "site-001", "site-002"
BY_CHANGE, BY_NAME = (f"sort_key={key}&sort_dir=asc" for key in ("updated_at", "display_name"))


@pytest.fixture
def tenant(fleet):
    return fleet.tenant.at(HERE)


@pytest.fixture
def servers(fleet, tenant):
    made = {name: tenant.boot(site=HERE, name=name) for name in "abc"}
    fleet.world.run_for(2)
    return made


@pytest.fixture
def rename(fleet, tenant, servers):
    def rename(first_name, name):
        path = f"/compute/v2.1/servers/{servers[first_name]}"
        tenant.put(path, {"server": {"name": name}}).expect(200)
        fleet.world.run_for(2)

    return rename


def names(reply):
    return "".join(found(reply))


def rest_by_link(tenant, first):
    query = urlsplit(first.json["servers_links"][0]["href"]).query
    return names(tenant.list(query.replace("limit=1", "limit=9")))


def by_ids(tenant, query):
    seen, marker = "", ""
    while rows := tenant.list(query + marker).expect(200).json["servers"]:
        seen, marker = seen + "".join(row["name"] for row in rows), f"&marker={rows[-1]['id']}"
        assert len(seen) < 10
    return seen


def as_the_sdk(tenant, query, meanwhile=lambda: None):
    """Given a limit, it follows each link, or else sends the last id, until a page is empty."""
    seen, reply = "", tenant.list(query)
    meanwhile()
    while rows := reply.expect(200).json["servers"]:
        links = reply.json.get("servers_links")
        asked = urlsplit(links[0]["href"]).query if links else f"{query}&marker={rows[-1]['id']}"
        seen, reply = seen + names(reply), tenant.list(asked)
        assert len(seen) < 10
    return seen


def ask_elsewhere(_fleet, tenant, _order):
    return tenant.at(THERE)


def ask_again(_fleet, tenant, _order):
    return tenant


def list_elsewhere(fleet, tenant, order):
    return list_again(fleet, tenant.at(THERE), order)


def list_again(_fleet, tenant, order):
    assert names(tenant.list(order)) == "bcz"
    return tenant


def restart_the_site(fleet, tenant, _order):
    for node in fleet.nodes(HERE):
        node.kill()
    for node in fleet.nodes(HERE):
        node.start()
    fleet.world.run_for(10)
    return tenant


@pytest.mark.parametrize("order", [BY_CHANGE, BY_NAME])
@pytest.mark.parametrize(
    "meanwhile", [ask_again, ask_elsewhere, list_again, list_elsewhere, restart_the_site]
)
def test_it_is_refused_if_it_may_have_passed_a_row(
    fleet, tenant, servers, rename, order, meanwhile
):
    first = tenant.list(f"{order}&limit=1")
    assert names(first) == "a"
    rename("a", "z")
    tenant = meanwhile(fleet, tenant, order)
    assert b"may have moved" in tenant.list(f"{order}&marker={servers['a']}").expect(400).body
    assert rest_by_link(tenant, first) == "bcz"


@pytest.mark.parametrize(
    ("order", "rest"),
    [
        (BY_NAME, "c"),
        ("sort_key=updated_at&sort_dir=desc", "a"),
        ("sort_key=availability_zone&sort_dir=asc", "c"),
        ("sort_key=created_at&sort_key=vm_state&sort_dir=desc", "a"),
    ],
)
def test_it_needs_no_page_if_it_cannot_have_passed_a_row(tenant, servers, order, rest):
    assert names(tenant.at(THERE).list(f"{order}&marker={servers['b']}")) == rest


def test_openstacksdks_walk_ends_though_it_meets_a_server_twice(tenant, rename):
    assert as_the_sdk(tenant, f"{BY_CHANGE}&limit=2", lambda: rename("a", "z")) == "abcz"


def test_a_page_with_room_for_only_its_marker_is_not_left_empty(
    tenant, servers, rename, monkeypatch
):
    monkeypatch.setattr(search, "MAX_PAGE_BYTES", 1)
    order = f"{BY_NAME}&availability_zone={HERE}"
    assert names(tenant.list(order)) == "a"
    rename("a", "aa")
    tenant.list(f"{order}&marker={servers['a']}").expect(400)
    assert names(tenant.list(f"{order}&marker={servers['b']}")) == "c"


@pytest.mark.parametrize("limit", [1, 2, 9])
@pytest.mark.parametrize("filters", ["", "&status=ACTIVE&status=SHUTOFF", "&name=."])
def test_an_earlier_listing_does_not_stand_in_openstacksdks_way(tenant, rename, limit, filters):
    assert names(tenant.list(BY_CHANGE)) == "abc"
    for name in "ac":
        rename(name, name)
    assert as_the_sdk(tenant, f"{BY_CHANGE}&limit={limit}{filters}") == "bac"


def test_a_walk_that_edits_what_it_lists_does_not_go_back_to_the_top(tenant, servers, rename):
    first = tenant.list("sort_key=updated_at&limit=2")
    assert names(first) == "cb"
    rename("c", "c"), rename("b", "b")
    for site in (HERE, THERE):
        tenant.at(site).list(f"sort_key=updated_at&marker={servers['b']}").expect(400)
    assert rest_by_link(tenant, first) == "a"


def test_a_marker_that_has_moved_up_skips_nothing_where_it_was_listed_before(
    tenant, servers, rename
):
    assert names(tenant.at(THERE).list("sort_key=updated_at")) == "cba"
    rename("a", "a")
    assert names(tenant.list("sort_key=updated_at&limit=1")) == "a"
    tenant.at(THERE).list(f"sort_key=updated_at&marker={servers['a']}").expect(400)


@pytest.mark.parametrize(("way", "listed"), [("asc", "abc"), ("desc", "cba")])
@pytest.mark.parametrize("key", ["updated_at", "display_name"])
def test_a_last_page_with_a_limit_links_to_one_that_stays_empty(tenant, rename, key, way, listed):
    """Or openstacksdk would send its last row's id."""
    order = f"sort_key={key}&sort_dir={way}"
    assert "servers_links" not in tenant.list(order).json
    last = tenant.list(f"{order}&limit=9")
    assert names(last) == listed
    rename("a", "z"), rename("c", "0")
    query = urlsplit(last.json["servers_links"][0]["href"]).query
    assert tenant.at(THERE).list(query).expect(200).json == {"servers": []}


@pytest.mark.parametrize("way", ["asc", "desc"])
@pytest.mark.parametrize("key", ["updated_at", "display_name", "vm_state"])
@pytest.mark.parametrize("changed", "abc")
def test_no_change_makes_a_marker_skip_a_row(tenant, servers, rename, key, way, changed):
    order = f"sort_key={key}&sort_dir={way}"
    listed = names(tenant.list(order))
    tenant.act(servers[changed], "os-stop").expect(202)
    rename(changed, "bb")
    for at, name in enumerate(listed):
        reply = tenant.at(THERE).list(f"{order}&marker={servers[name]}").expect(200, 400)
        assert reply.status == 400 or set(listed[at + 1 :]) - {changed} <= set(found(reply))


@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_clock_that_is_set_back_makes_no_marker_skip_a_row(
    fleet, tenant, servers, rename, is_deleted
):
    def set_clocks(skew_s):
        for node in fleet.nodes(HERE):
            node.wall_skew_s = skew_s

    order = "sort_key=updated_at&changes-before=2999-01-01T00:00:00Z"
    set_clocks(60)
    rename("b", "b"), rename("c", "c")
    assert names(tenant.list(f"{order}&limit=1")) == "c"
    set_clocks(0)
    if is_deleted:
        tenant.destroy(servers["c"]).expect(204)
        tenant.wait_for(servers["c"], "DELETED")
    else:
        rename("c", "c"), rename("c", "c")
    assert b"may have moved" in tenant.list(f"{order}&marker={servers['c']}").expect(400).body


def test_a_marker_is_placed_by_its_home_and_not_by_an_index_that_lags(fleet, tenant, servers):
    tenant.put(f"/compute/v2.1/servers/{servers['c']}", {"server": {"name": "0"}}).expect(200)
    assert names(tenant.list(f"{BY_NAME}&limit=1")) == "0"
    tenant.at(THERE).list(f"{BY_NAME}&marker={servers['c']}").expect(400)


def test_a_walk_by_ids_is_answered_while_no_server_has_been_renamed(tenant, servers):
    tenant.act(servers["a"], "lock").expect(202)
    assert by_ids(tenant, f"{BY_NAME}&limit=1") == "abc"


def test_a_changed_marker_that_was_the_only_row_ends_the_listing(tenant):
    only = tenant.boot(site=HERE)
    tenant.act(only, "lock").expect(202)
    assert tenant.list(f"{BY_CHANGE}&marker={only}").expect(200).json == {"servers": []}
