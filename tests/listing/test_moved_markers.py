"""A server's id as a marker skips no row, although that server may have moved in the order."""

from urllib.parse import urlsplit

import pytest

from skerry.listing import page_ends, search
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
@pytest.mark.parametrize("lose_the_place", [ask_elsewhere, list_again, restart_the_site])
def test_it_is_refused_if_its_place_is_not_known(
    fleet, tenant, servers, rename, order, lose_the_place
):
    first = tenant.list(f"{order}&limit=1")
    assert names(first) == "a"
    rename("a", "z")
    tenant = lose_the_place(fleet, tenant, order)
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


def test_a_row_within_a_page_is_a_marker_until_it_moves(tenant, servers, rename):
    after_b = f"{BY_CHANGE}&marker={servers['b']}"
    assert names(tenant.list(BY_CHANGE)) == "abc"
    assert names(tenant.list(after_b)) == "c"
    rename("b", "z")
    tenant.list(after_b).expect(400)


def test_a_walk_that_has_ended_stands_in_the_way_only_for_a_while(
    fleet, tenant, rename, monkeypatch
):
    monkeypatch.setattr(page_ends, "GIVEN_UP_AFTER_S", 5)
    for limit in (1, 2, 3, 3):
        assert by_ids(tenant, f"{BY_CHANGE}&limit={limit}") == "abc"
        assert by_ids(tenant, f"{BY_CHANGE}&limit={limit}") == "abc"
        for name in "abc":
            rename(name, name)


def test_openstacksdks_walk_ends_though_it_meets_a_server_twice(tenant, rename):
    assert as_the_sdk(tenant, f"{BY_CHANGE}&limit=2", lambda: rename("a", "z")) == "abcz"


def test_one_walk_does_not_take_away_the_place_of_another(tenant, servers, rename):
    after_a = f"{BY_CHANGE}&marker={servers['a']}"
    assert [names(tenant.list(f"{BY_CHANGE}&limit=1")) for _ in range(2)] == ["a", "a"]
    rename("a", "z")
    assert names(tenant.list(after_a)) == "bc"
    assert names(tenant.list(BY_CHANGE)) == "bcz"
    tenant.list(after_a).expect(400)


def test_a_page_can_be_asked_for_again(tenant, servers, rename):
    assert names(tenant.list(f"{BY_CHANGE}&limit=1")) == "a"
    rename("a", "z")
    for _ in range(3):
        assert names(tenant.list(f"{BY_CHANGE}&marker={servers['a']}")) == "bc"


def test_a_walk_that_was_given_up_stands_in_the_way_only_for_a_while(
    fleet, tenant, rename, monkeypatch
):
    monkeypatch.setattr(page_ends, "GIVEN_UP_AFTER_S", 10)
    assert names(tenant.list(f"{BY_CHANGE}&limit=1")) == "a"
    rename("a", "z")
    fleet.world.run_for(10)
    assert by_ids(tenant, BY_CHANGE) == "bcz"


def test_many_later_pages_do_not_push_the_place_out(tenant, servers, rename, monkeypatch):
    monkeypatch.setattr(page_ends, "MAX_PLACES", 2)
    assert names(tenant.list(f"{BY_CHANGE}&limit=1")) == "a"
    for name in "wxyz":
        rename("a", name)
        assert names(tenant.list(BY_CHANGE)) == f"bc{name}"
        rename("c", "c")
        assert names(tenant.list(f"{BY_CHANGE}&limit=2")) == f"b{name}"
    tenant.list(f"{BY_CHANGE}&marker={servers['a']}").expect(400)


def test_a_page_with_room_for_only_its_marker_is_not_left_empty(
    tenant, servers, rename, monkeypatch
):
    monkeypatch.setattr(search, "MAX_PAGE_BYTES", 1)
    order = f"{BY_NAME}&availability_zone={HERE}"
    assert names(tenant.list(order)) == "a"
    rename("a", "aa")
    assert names(tenant.list(f"{order}&marker={servers['a']}")) == "b"


@pytest.mark.parametrize("limit", [1, 2, 9])
@pytest.mark.parametrize("filters", ["", "&status=ACTIVE&status=SHUTOFF", "&name=."])
def test_an_earlier_listing_does_not_stand_in_openstacksdks_way(tenant, rename, limit, filters):
    assert names(tenant.list(BY_CHANGE)) == "abc"
    for name in "ac":
        rename(name, name)
    assert as_the_sdk(tenant, f"{BY_CHANGE}&limit={limit}{filters}") == "bac"


@pytest.mark.parametrize("first_walk", ["has ended", "was given up", "may go on"])
def test_an_old_end_does_not_outrank_a_row_within_a_later_page(
    fleet, tenant, servers, rename, monkeypatch, first_walk
):
    monkeypatch.setattr(page_ends, "GIVEN_UP_AFTER_S", 10)
    first = tenant.list(f"{BY_NAME}&limit=1")
    if first_walk == "has ended":
        rest_by_link(tenant, first)
    rename("a", "bb")
    fleet.world.run_for(10 * (first_walk == "was given up"))
    assert names(tenant.list(BY_NAME)) == "bbbc"
    reply = tenant.list(f"{BY_NAME}&marker={servers['a']}")
    assert names(reply) == "c" if first_walk == "was given up" else reply.status == 400


def test_a_place_from_long_before_its_page_is_not_held_against_a_marker(
    fleet, tenant, servers, rename, monkeypatch
):
    monkeypatch.setattr(page_ends, "GIVEN_UP_AFTER_S", 10)
    rename("a", "bb")
    assert names(tenant.list(BY_NAME)) == "bbbc"
    fleet.world.run_for(10)
    rename("a", "a")
    assert names(tenant.list(f"{BY_NAME}&limit=1")) == "a"
    rename("a", "bb")
    assert names(tenant.list(f"{BY_NAME}&marker={servers['a']}")) == "bc"


def test_a_row_within_a_page_is_no_marker_for_a_while_once_it_is_listed_elsewhere(
    fleet, tenant, servers, rename, monkeypatch
):
    monkeypatch.setattr(page_ends, "GIVEN_UP_AFTER_S", 10)
    assert names(tenant.list(f"{BY_NAME}&limit=2")) == "ab"
    rename("a", "bb")
    assert names(tenant.list(BY_NAME)) == "bbbc"
    tenant.list(f"{BY_NAME}&marker={servers['a']}").expect(400)
    fleet.world.run_for(10)
    tenant.list(f"{BY_NAME}&marker={servers['a']}").expect(400)
    assert names(tenant.list(BY_NAME)) == "bbbc"
    assert names(tenant.list(f"{BY_NAME}&marker={servers['a']}")) == "c"


def test_a_pages_end_stays_a_marker_though_another_page_had_it_there(tenant, servers, rename):
    assert names(tenant.list(f"{BY_NAME}&limit=1")) == "a"
    assert names(tenant.list(BY_NAME)) == "abc"
    rename("a", "z")
    assert names(tenant.list(f"{BY_NAME}&marker={servers['a']}")) == "bc"


@pytest.mark.parametrize("order", [BY_CHANGE, BY_NAME])
@pytest.mark.parametrize("marker_was", ["within its page", "sent already", "sent twice by another"])
def test_a_later_listing_takes_away_no_place(fleet, tenant, servers, rename, order, marker_was):
    after_a = f"{order}&limit=1&marker={servers['a']}"
    if marker_was == "within its page":
        assert names(tenant.list(f"{order}&limit=2")) == "ab"
    else:
        walks = range(1 if marker_was == "sent already" else 2)
        assert {names(tenant.list(f"{order}&limit=1")) for _ in walks} == {"a"}
        assert {names(tenant.list(after_a)) for _ in walks} == {"b"}
    rename("a", "z")
    list_again(fleet, tenant, order)
    tenant.list(after_a).expect(400)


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
