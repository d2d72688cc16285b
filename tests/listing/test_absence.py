"""A cut site never says that a server is absent unless it knew so when it was cut."""

import asyncio

import pytest

from skerry.listing import SiteListing
from skerry.listing.endpoint import keeper
from skerry.listing.indexing import archive, provisions
from skerry.net.topology import Group, Member
from tests.listing.test_faults import reboot_every_index_node
from tests.quota.test_reserves import reserve
from tests.quota.test_unbuilt_sites import NEW, add_site, start_site

CUT = "site-003"
NODES = [f"{CUT}/node-{number}" for number in (1, 2, 3)]
SPELLINGS = ("name=shop", "name=^shop$", "name=ho", "tags=front")


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=4)


def open_shop(fleet, **fields):
    return fleet.tenant.at("site-001").boot(site="site-001", name="shop", tags=["front"], **fields)


def open_till(fleet, name="till"):
    return fleet.tenant.at(CUT).boot(site=CUT, name=name)


def cut(fleet):
    fleet.world.run_for(5)
    fleet.cut(CUT)
    fleet.world.run_for(6)


def found(reply):
    return {row["name"]: row["status"] for row in reply.expect(200).json["servers"]}


@pytest.mark.parametrize("openings", [(open_shop, open_till), (open_till, open_shop)])
def test_every_node_of_a_cut_site_lists_its_projects_other_servers_as_unknown(fleet, openings):
    for opening in openings:
        opening(fleet)
        fleet.world.run_for(20)
    cut(fleet)
    for node in NODES:
        tenant = fleet.tenant.at(node)
        assert found(tenant.list()) == {"shop": "UNKNOWN", "till": "ACTIVE"}
        for spelling in SPELLINGS:
            assert found(tenant.list(spelling)) == {"shop": "UNKNOWN"}


def test_a_kept_row_has_its_true_age_and_can_be_shown_and_paged(fleet):
    shop, till = open_shop(fleet), open_till(fleet)
    cut(fleet)
    fleet.world.run_for(600)
    tenant = fleet.tenant.at(CUT)
    (row,) = tenant.list("name=shop&freshness=true").json["servers"]
    assert 606_000 < row["skerry:age_ms"] < 630_000
    assert tenant.show(shop).server["status"] == "UNKNOWN"
    assert found(tenant.list("limit=1")) == {"till": "ACTIVE"}
    assert found(tenant.list(f"limit=1&marker={till}")) == {"shop": "UNKNOWN"}
    assert found(tenant.list(f"limit=1&marker={shop}")) == {}


def test_a_cut_site_lists_its_kept_rows_by_their_zone_and_by_their_id(fleet):
    shop, _ = open_shop(fleet), open_till(fleet)
    stranger = fleet.new_tenant("stranger").at(CUT)
    cut(fleet)
    tenant = fleet.tenant.at(CUT)
    for query in ("availability_zone=site-001", f"uuid={shop}"):
        assert found(tenant.list(query)) == {"shop": "UNKNOWN"}
        tenant.list(f"{query}&changes-since=2020-01-01T00:00:00Z").expect(503)
        stranger.list(query).expect(503)
    assert found(tenant.list("availability_zone=site-002")) == {}


def test_a_cut_site_still_creates_a_server_whose_name_it_knew_to_be_free(fleet):
    shop = open_shop(fleet)
    open_till(fleet)
    fleet.world.run_for(5)
    fleet.tenant.at("site-001").destroy(shop).expect(204)
    cut(fleet)
    tenant = fleet.tenant.at(CUT)
    assert found(tenant.list("name=shop")) == {}
    tenant.launch(name="shop").expect(202)


@pytest.mark.parametrize("has_shop", [False, True])
def test_a_cut_site_answers_the_searches_of_a_project_that_has_only_a_reserve_there(
    fleet, has_shop
):
    tenant = fleet.new_tenant("chain", cores=20)
    if has_shop:
        tenant.at("site-001").boot(site="site-001", name="shop")
    fleet.world.run_for(20)
    reserve(tenant, CUT, 4, via="site-001").expect(200)
    fleet.world.run_for(1)
    fleet.cut(CUT)
    fleet.world.run_for(6)
    for node in NODES:
        assert found(tenant.at(node).list("name=shop")) == ({"shop": "UNKNOWN"} if has_shop else {})
        assert found(tenant.at(node).list("name=till")) == {}
    tenant.at(CUT).boot(site=CUT, name="till")


def test_a_search_that_finds_nothing_is_refused_where_nothing_is_kept(fleet):
    open_shop(fleet)
    cut(fleet)
    for node in NODES:
        for query in (*SPELLINGS, ""):
            assert b"site-001" in fleet.tenant.at(node).list(query).expect(503).body
    tenant = fleet.tenant.at(CUT)
    fleet.admin.at(CUT).list("all_tenants=1&name=shop").expect(503)
    assert found(tenant.list(f"name=shop&availability_zone={CUT}")) == {}
    tenant.show("shop").expect(404)
    tenant.get("/compute/v2.1/os-availability-zone").expect(200)


@pytest.fixture
def rare_saves(monkeypatch):
    """As of a large site."""
    monkeypatch.setattr(archive, "SAVED_ROWS_PER_S", 1 / archive.REFRESH_S)


@pytest.mark.usefixtures("rare_saves")
@pytest.mark.parametrize("lost_file", ["listing-3", "none"])
def test_a_search_is_refused_while_every_index_has_forgotten_a_cut_sites_rows(fleet, lost_file):
    open_shop(fleet)
    fleet.world.run_for(10)
    open_till(fleet)
    fleet.world.run_for(2)
    fleet.cut(CUT)
    reboot_every_index_node(fleet, lambda node: node.drive.files.pop(lost_file, None))
    tenant = fleet.tenant.at("site-002")
    assert found(tenant.list("name=shop&freshness=true")) == {"shop": "ACTIVE"}
    for query in ("", "name=shop", "name=till", "name=till&freshness=true"):
        assert CUT.encode() in tenant.list(query).expect(503).body


@pytest.mark.usefixtures("rare_saves")
def test_a_page_ages_while_later_pages_are_searched_for_its_name(fleet, monkeypatch):
    for name in ("db", "db-2"):
        fleet.tenant.at("site-001").boot(site="site-001", name=name)
    open_till(fleet)
    fleet.world.run_for(1)
    fleet.cut(CUT)
    reboot_every_index_node(fleet)
    read = SiteListing._page

    async def read_slowly(listing, caller, query, *rest):
        await asyncio.sleep(2 if query.marker else 0)
        return await read(listing, caller, query, *rest)

    monkeypatch.setattr(SiteListing, "_page", read_slowly)
    body = fleet.tenant.at("site-002").list("name=db&limit=1&freshness=true").expect(200).json
    assert body["freshness"]["age_ms"] >= body["servers"][0]["skerry:age_ms"] > 2000


def test_a_site_that_has_yet_to_enrol_holds_up_no_search_and_no_poll(fleet):
    member = Member("site-005/node-1", "site-005", "site-005:1", "site-005:1")
    planned = Group("site-005", "site", 5, "region-01", (member,), position=(0.0, 0.0))
    for node in fleet.nodes("site-001"):
        node.call(node.program.homes.topology.put, planned)
    tenant = fleet.tenant.at("site-001")
    assert found(tenant.list("name=shop")) == found(tenant.list("changes-since=2000-01-01")) == {}
    for query in ("", "availability_zone=site-005", "changes-since=2000-01-01"):
        assert tenant.list(f"complete=true&{query}").headers["skerry-unavailable-sites"] == "0"


def outgrow_the_bound(fleet, monkeypatch):
    monkeypatch.setattr(provisions, "MAX_PROJECT_BYTES", 2000)
    fleet.tenant.at("site-001").boot(metadata={f"{n}": "x" * 255 for n in range(8)})
    cut(fleet)


def outrun_the_allowance(fleet, monkeypatch):
    monkeypatch.setattr(keeper, "BYTES_PER_S", 0.1)
    for _ in range(2):
        fleet.tenant.at("site-001").boot()
        fleet.world.run_for(5)
    cut(fleet)


@pytest.mark.parametrize("lose_track", [outgrow_the_bound, outrun_the_allowance])
def test_a_site_that_lost_track_serves_its_own_servers_and_denies_no_other(
    fleet, monkeypatch, lose_track
):
    open_till(fleet, "web-2")
    fleet.world.run_for(5)
    lose_track(fleet, monkeypatch)
    tenant = fleet.tenant.at(NODES[0])
    for query in ("", "name=web-2", "limit=1"):
        assert f"availability_zone={CUT}".encode() in tenant.list(query).expect(503).body
    tenant.get("/network/v2.0/ports").expect(503)
    tenant.list("availability_zone=site-001").expect(503)
    for query in ("freshness=true", f"availability_zone={CUT}"):
        assert found(tenant.list(query))["web-2"] == "ACTIVE"
    for name in ("web-2", "^web-2$"):
        assert found(tenant.list(f"freshness=true&name={name}")) == {"web-2": "ACTIVE"}
    tenant.list("freshness=true&name=web").expect(503)
    # A search changes the answer to no later call.
    tenant.launch(name="web").expect(202)


@pytest.mark.parametrize("limit", [1, 2, 3])
def test_no_page_of_a_search_is_a_guess_whatever_its_limit(fleet, monkeypatch, limit):
    names = ["db", "db-2", "db-3", "web-2", "web-3"]
    newest = [open_till(fleet, name) for name in names][-1]
    outgrow_the_bound(fleet, monkeypatch)
    fleet.tenant.at("site-001").boot(site="site-001", name="web")
    tenant = fleet.tenant.at(NODES[0])
    for marker in ("&freshness=true", f"&freshness=true&marker={newest}"):
        tenant.list(f"name=web&limit={limit}{marker}").expect(503)
        assert list(found(tenant.list(f"name=db&limit={limit}{marker}"))) == names[2::-1][:limit]


@pytest.mark.usefixtures("rare_saves")
def test_rows_that_were_saved_during_a_cut_settle_a_search_after_every_index_reboots(fleet):
    open_till(fleet)
    cut(fleet)
    fleet.world.run_for(5)
    for _ in range(2):
        reboot_every_index_node(fleet)
        assert found(fleet.tenant.at("site-002").list("name=scales")) == {}
    fleet.heal()
    fleet.world.run_for(10)
    open_till(fleet, "scales")
    fleet.world.run_for(1)
    fleet.cut(CUT)
    reboot_every_index_node(fleet)
    fleet.tenant.at("site-002").list("name=scales").expect(503)


def test_a_busy_project_does_not_make_a_quiet_ones_rows_doubtful(fleet, monkeypatch):
    quiet = fleet.new_tenant("quiet")
    quiet.at(CUT).boot(site=CUT)
    open_till(fleet)
    fleet.world.run_for(5)
    outrun_the_allowance(fleet, monkeypatch)
    fleet.tenant.at(CUT).list("name=free").expect(503)
    assert found(quiet.at(CUT).list("name=free")) == {}


def test_a_site_is_sent_rows_only_when_its_projects_change_elsewhere(fleet):
    def sent_bytes():
        return sum(fleet[name].runtime.counts["listing_kept_bytes"] for name in NODES)

    open_shop(fleet)
    open_till(fleet)
    stranger = fleet.new_tenant("stranger").at("site-001")
    fleet.world.run_for(5)
    before = sent_bytes()
    open_till(fleet, "scales")
    stranger.boot(site="site-001")
    fleet.world.run_for(120)
    assert sent_bytes() == before
    open_shop(fleet)
    fleet.world.run_for(2)
    assert sent_bytes() > before


def test_kept_rows_stay_current_when_the_index_that_gave_them_is_lost(fleet):
    open_till(fleet)
    for index in fleet.nodes("region-01")[:2]:
        index.power_off()
        fleet.world.run_for(15)
        name = index.name.replace("/", "-")
        fleet.tenant.at("site-001").boot(site="site-001", name=name)
        cut(fleet)
        assert found(fleet.tenant.at(CUT).list(f"name={name}")) == {name: "UNKNOWN"}
        fleet.heal()
        index.start()
        fleet.world.run_for(40)


def test_one_cut_site_holds_up_no_search_and_no_create_at_the_others(fleet):
    open_till(fleet)
    cut(fleet)
    elsewhere = fleet.tenant.at("site-002")
    search = elsewhere.list("name=scales")
    assert found(search) == {}
    assert search.headers["skerry-unavailable-sites"] == "1"
    elsewhere.launch(name="scales").expect(202)


@pytest.mark.parametrize("query", ["", "&changes-since=2000-01-01"], ids=["listing", "poll"])
def test_a_cut_site_does_not_call_a_zone_empty_that_may_have_opened_since(make_fleet, query):
    fleet = make_fleet(sites=10, regions=1, replicas=1, hosts=2)
    away, asked = fleet.tenant.at("site-009"), f"availability_zone={NEW}{query}"
    add_site(fleet)
    assert found(away.list(asked)) == {}
    fleet.cut("site-009")
    start_site(fleet)
    fleet.tenant.at(NEW).boot(site=NEW, name="shop")
    fleet.world.run_for(6)
    away.list(asked).expect(503)
    fleet.heal()
    fleet.world.run_for(10)
    assert len(found(away.list(asked))) == 1
