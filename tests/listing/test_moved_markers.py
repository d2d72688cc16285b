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


def test_a_walk_that_has_ended_does_not_stand_in_the_way_of_the_next(tenant, rename):
    for limit in (1, 2, 3, 3):
        assert by_ids(tenant, f"{BY_CHANGE}&limit={limit}") == "abc"
        for name in "abc":
            rename(name, name)


def test_a_walk_by_links_can_end_with_the_id_of_a_server_that_it_met_twice(tenant, servers, rename):
    """As openstacksdk's does."""
    first = tenant.list(f"{BY_CHANGE}&limit=1")
    rename("a", "z")
    assert rest_by_link(tenant, first) == "bcz"
    assert names(tenant.list(f"{BY_CHANGE}&marker={servers['a']}")) == ""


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
def test_a_listing_that_had_no_link_does_not_stand_in_the_way_of_the_next(tenant, rename, limit):
    assert names(tenant.list(BY_CHANGE)) == "abc"
    for name in "ac":
        rename(name, name)
    assert by_ids(tenant, f"{BY_CHANGE}&limit={limit}") == "bac"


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
    assert reply.status == 400 if first_walk == "may go on" else names(reply) == "c"


def test_a_place_from_before_its_page_is_not_held_against_a_marker(tenant, servers, rename):
    rename("a", "bb")
    assert names(tenant.list(BY_NAME)) == "bbbc"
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
    assert names(tenant.list(f"{BY_NAME}&marker={servers['a']}")) == "c"


def test_a_pages_end_stays_a_marker_though_another_page_had_it_there(tenant, servers, rename):
    assert names(tenant.list(f"{BY_NAME}&limit=1")) == "a"
    assert names(tenant.list(BY_NAME)) == "abc"
    rename("a", "z")
    assert names(tenant.list(f"{BY_NAME}&marker={servers['a']}")) == "bc"
