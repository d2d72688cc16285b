"""Every sort key, filter and marker of a list of servers, against what the rows show."""

from operator import itemgetter

import msgspec
import pytest

from simulation.fleet import Fleet, Layout
from simulation.fleet.client import COMPUTE
from simulation.world import World
from skerry.api.compute import server_lists
from tests.api.lists import Listing
from tests.api.things import PUBLIC_KEY

LONG_AGO = "changes-since=2001-01-01T00:00:00Z"
HOST, NODE = (itemgetter(f"OS-EXT-SRV-ATTR:{name}") for name in ("host", "hypervisor_hostname"))
ZONE = itemgetter("OS-EXT-AZ:availability_zone")

SORT_KEYS = {
    "created_at": itemgetter("created"),
    "updated_at": itemgetter("updated"),
    "display_name": itemgetter("name"),
    "uuid": itemgetter("id"),
    "availability_zone": ZONE,
    "host": HOST,
    "node": NODE,
    "vm_state": itemgetter("OS-EXT-STS:vm_state"),
}
EQUALITIES = {
    "uuid": itemgetter("id"),
    "project_id": itemgetter("tenant_id"),
    "tenant_id": itemgetter("tenant_id"),
    "user_id": itemgetter("user_id"),
    "availability_zone": ZONE,
    "host": HOST,
    "node": NODE,
    "status": itemgetter("status"),
    "image": lambda row: row["image"]["id"],
    "flavor": lambda row: row["flavor"]["original_name"],
    "key_name": itemgetter("key_name"),
    "locked": itemgetter("locked"),
    "reservation_id": itemgetter("OS-EXT-SRV-ATTR:reservation_id"),
}
OTHER_FILTERS = {
    "name=web": lambda row: "web" in row["name"],
    "tags=a,b": lambda row: {"a", "b"} <= set(row["tags"]),
    "tags=a&tags=": lambda row: "a" in row["tags"],
    "tags-any=a,b": lambda row: {"a", "b"} & set(row["tags"]),
    "not-tags=a,b": lambda row: not {"a", "b"} <= set(row["tags"]),
    "not-tags-any=a,b": lambda row: not {"a", "b"} & set(row["tags"]),
    "status=paused&status=SHUTOFF&status=": lambda row: row["status"] in ("PAUSED", "SHUTOFF"),
}
TESTED_APART = {"all_tenants", "deleted", "changes-since", "changes-before", "ip"}
NOT_FILTERS = {"limit", "marker", "sort_key", "sort_dir", "explain", "freshness", "complete"}


@pytest.fixture(scope="module")
def crowd():
    """Servers that differ in every field, and in another order for each."""
    with World(seed=1) as world:
        fleet = Fleet(world, Layout()).start()
        tenant, other = fleet.tenant, fleet.new_tenant("other")
        key_pair = {"keypair": {"name": "key", "public_key": PUBLIC_KEY}}
        tenant.post(f"{COMPUTE}/os-keypairs", key_pair).expect(201)
        image = {"name": "second"}
        image_id = other.post("/image/v2/images", image).expect(201).json["id"]
        steps = []
        for owner, cores, site, fields, *step in [
            (tenant, 1, 2, {"name": "web-2", "tags": ["a"]}, "resize", "VERIFY_RESIZE"),
            (tenant, 2, 3, {"name": "db", "tags": ["b", "a"]}, "os-stop", "SHUTOFF"),
            (other, 1, 1, {"name": "web-1", "imageRef": image_id}, "pause", "PAUSED"),
            (tenant, 1, 1, {"name": "Mail", "key_name": "key"}, "lock", "ACTIVE"),
            (tenant, 2, 2, {"name": "gone"}, "forceDelete", "DELETED"),
            (tenant, 1, 1, {"name": "lost"}, "forceDelete", "DELETED"),
            (tenant, 1, 2, {"name": "cache", "tags": ["b"]}, "suspend", "SUSPENDED"),
        ]:
            steps.append(
                (owner, owner.boot(cores, f"site-00{site}", networks="auto", **fields), *step)
            )
            world.run_for(1)
        for owner, server_id, action, status in reversed(steps):
            argument = {"flavorRef": "c2"} if action == "resize" else None
            owner.act(server_id, action, argument).expect(202)
            owner.wait_for(server_id, status)
            world.run_for(1)
        world.run_for(5)
        yield fleet


def everybodys(fleet):
    return Listing(fleet.admin, f"{COMPUTE}/servers/detail?all_tenants=1", "servers")


def test_no_sort_key_or_filter_is_left_out_here():
    assert SORT_KEYS.keys() == server_lists._SORT_KEYS.keys()
    tested = {*EQUALITIES, *(query.split("=")[0] for query in OTHER_FILTERS), *TESTED_APART}
    taken = {field.encode_name for field in msgspec.structs.fields(server_lists._Filters)}
    assert tested == taken - NOT_FILTERS


@pytest.mark.parametrize("scope", ["", LONG_AGO])
@pytest.mark.parametrize("way", ["asc", "desc"])
@pytest.mark.parametrize("key", SORT_KEYS)
def test_each_key_sorts_by_its_field_and_each_row_is_a_marker(crowd, key, way, scope):
    listing = everybodys(crowd).narrowed(f"sort_key={key}&sort_dir={way}&{scope}")
    listing.check_order(SORT_KEYS[key], way == "desc")
    listing.check_markers(may_move=key in ("host", "node", "updated_at", "vm_state"))


def test_a_tenants_deleted_rows_are_markers_for_it_alone(crowd):
    url = f"{COMPUTE}/servers/detail?{LONG_AGO}&sort_key=display_name"
    listing = Listing(crowd.tenant, url, "servers")
    listing.check_markers()
    stranger = crowd.new_tenant("stranger")
    for marker in listing.markers():
        stranger.get(f"{url}&marker={marker}").expect(400)


@pytest.mark.parametrize("name", EQUALITIES)
def test_a_filter_keeps_the_rows_that_show_its_value(crowd, name):
    everybodys(crowd).check_equality(name, EQUALITIES[name])


@pytest.mark.parametrize("query", OTHER_FILTERS)
def test_a_filter_keeps_the_rows_that_match(crowd, query):
    assert everybodys(crowd).check_filter(query, OTHER_FILTERS[query])


def test_the_filter_of_addresses_is_a_pattern(crowd):
    """Addresses are drawn at random, so no one pattern is sure to tell them apart."""

    def ends_in(digits):
        return lambda row: any(a[0]["addr"][-1] in digits for a in row["addresses"].values())

    classes = ["02468", "2367", "4567", "89"]  # Some class parts any two digits.
    told_apart = [everybodys(crowd).check_filter(f"ip=[{c}]$", ends_in(c)) for c in classes]
    assert any(told_apart)


def test_filters_narrow_each_other(crowd):
    listing = everybodys(crowd)
    one, *_, another = sorted(map(HOST, listing.rows()))
    assert listing.check_filter(f"host={one}&node={one}", lambda row: HOST(row) == one)
    assert listing.narrowed(f"host={one}&node={another}").rows() == []


def test_changes_before_keeps_the_rows_that_show_no_later_time(crowd):
    listing = everybodys(crowd).narrowed(LONG_AGO)
    middle = sorted(row["updated"] for row in listing.rows())[3]
    assert listing.check_filter(f"changes-before={middle}", lambda row: row["updated"] <= middle)


def test_a_project_that_is_named_without_all_tenants_is_ignored(crowd):
    own = Listing(crowd.tenant, f"{COMPUTE}/servers?", "servers")
    for name in ("project_id", "tenant_id"):
        assert own.narrowed(f"{name}={crowd.admin.project_id}").markers() == own.markers() != []
        assert crowd.admin.list(f"{name}={crowd.tenant.project_id}").json["servers"] == []


def test_each_row_can_be_fetched_unless_it_says_when_it_ended(crowd):
    for row in everybodys(crowd).narrowed(LONG_AGO).rows():
        shown, ended = crowd.admin.show(row["id"]), row["OS-SRV-USG:terminated_at"]
        if row["status"] == "DELETED":
            assert (shown.status, ended[:19] + "Z", row["host_status"]) == (404, row["updated"], "")
        else:
            assert ended is None and shown.server == row | {"server_groups": []}


def test_a_row_is_a_marker_before_any_index_has_it(fleet):
    far = fleet.tenant.at("site-003")
    for name in "abc":
        far.boot(name=name)
    by_name = "availability_zone=site-003&sort_key=display_name&sort_dir=asc"
    near = fleet.tenant.at("site-001")
    new = far.launch(name="b0").expect(202).id
    assert len(near.list(f"{by_name}&marker={new}").expect(200).json["servers"]) == 1


def test_a_marker_that_only_a_cut_site_could_place_gets_503(fleet):
    fleet.cut("site-003")
    fleet.world.run_for(10)
    never_made = "01900000-0000-7000-{:04x}-000000000000"
    topology = fleet.leader("site-001").program.homes.topology
    for site, status in (("site-002", 400), ("site-003", 503)):
        marker = never_made.format(0x8000 + topology.group(site).number)
        fleet.tenant.list(f"sort_key=display_name&marker={marker}").expect(status)


@pytest.mark.parametrize("admin_is_first", [False, True])
def test_one_callers_query_does_not_change_anothers_answer(fleet, admin_is_first):
    for client in (fleet.tenant, fleet.admin):
        server_id = client.boot()
        client.destroy(server_id).expect(204)
        client.wait_for(server_id, "DELETED")
    # Each case has its own string, as the cache outlives a fleet.
    short = f"changes-since=2001-01-0{1 + admin_is_first}&deleted=false"
    assert len(short) <= server_lists.MAX_UNDERSTOOD_CHARS
    turns = [(fleet.tenant, 1, 403), (fleet.admin, 0, 200)]
    for client, deleted_rows, status in 2 * (turns[::-1] if admin_is_first else turns):
        assert len(client.list(short).json["servers"]) == deleted_rows
        for query in ("all_tenants=1", "host=any", "sort_key=node"):
            client.list(query).expect(status)
