"""An index that is split by project keeps every promise, also while it is being split."""

import msgspec
import pytest
from msgspec.structs import replace

from simulation.fleet.desk import Desk
from simulation.fleet.layout import member
from skerry.directory.membership import Memberships
from skerry.listing.parts import part_of
from skerry.listing.protocol import PULL, Pull
from skerry.net.topology import Group
from tests.listing.test_absence import found
from tests.listing.test_changes import Poller, come_and_go
from tests.listing.test_faults import index_nodes, reboot_every_index_node

# No index node stands at these.
HERE, THERE, FAR = "site-003", "site-006", "site-009"
REGION_OF = {1: "region-01", 2: "region-02", 0: "region-03"}


def with_tenants(fleet):
    """One in each part, with a server at each of two sites."""
    fleet.tenants, names = {}, map("t{}".format, range(99))
    while len(fleet.tenants) < 3:
        tenant = fleet.new_tenant(next(names)).at(HERE)
        fleet.tenants.setdefault(part_of(tenant.project_id.encode()), tenant)
    fleet.ids = {
        (part, site): tenant.at(site).boot(site=site, name=f"{site}-{part}")
        for site in (HERE, THERE)
        for part, tenant in fleet.tenants.items()
    }
    fleet.world.run_for(25)
    return fleet


@pytest.fixture
def fleet(make_fleet):
    return with_tenants(make_fleet(sites=9, regions=3, splits_index=True))


@pytest.fixture
def whole(make_fleet):
    return with_tenants(make_fleet(sites=9, regions=3))


def split(fleet):
    """By importing a region, which has yet to be built."""
    nodes = tuple(replace(member(f"region-04/node-{n}", FAR), token_keys=()) for n in (1, 2, 3))
    parts = tuple((name, part) for part, name in REGION_OF.items())
    region = Group("region-04", "region", 4, "region-04", nodes, index_parts=parts)
    fleet.operator.run(Memberships(fleet.operator.program).put(None, region))


def held(fleet):
    nodes = (node for name in REGION_OF.values() for node in index_nodes(fleet, name))
    return [len(node.program.listing.index) for node in nodes]


def both(part, there="ACTIVE"):
    return {f"{HERE}-{part}": "ACTIVE", f"{THERE}-{part}": there}


def walk(client, query):
    names = []
    while query:
        body = client.list(query).expect(200).json
        names += [row["name"] for row in body["servers"]]
        query = body.get("servers_links", [{"href": ""}])[0]["href"].partition("?")[2]
    return names


def test_each_node_holds_its_part_and_an_admin_pages_through_all(fleet):
    assert held(fleet) == [2] * 6
    for part, tenant in fleet.tenants.items():
        assert found(tenant.list()) == found(tenant.at(FAR).list()) == both(part)
    by_age = [f"{site}-{part}" for part, site in reversed(fleet.ids)]
    for admin in (fleet.admin.at(HERE), fleet.admin.at(FAR)):
        for limit in (1, 2, 4, 100):
            query = f"all_tenants=1&limit={limit}"
            assert walk(admin, query) == by_age
            assert walk(admin, f"{query}&sort_key=display_name&sort_dir=asc") == sorted(by_age)
    node = fleet.endpoint(FAR)
    caller = node.run(node.program.tokens.authenticate(fleet.admin.token))
    counts = {s.site: s.servers for s in node.run(node.program.listing.summaries(caller))}
    assert (counts[HERE], counts[THERE], counts[FAR]) == (3, 3, 0)


def test_a_lost_part_stops_only_the_lists_that_need_it(fleet):
    for node in index_nodes(fleet, REGION_OF[2]):
        node.kill()
    fleet.world.run_for(15)
    fleet.admin.at(FAR).list("all_tenants=1").expect(503)
    fleet.tenants[2].at(FAR).list().expect(503)
    assert found(fleet.tenants[2].list()) == both(2, "UNKNOWN")
    assert found(fleet.tenants[1].at(FAR).list()) == both(1)
    Poller(fleet, fleet.tenants[1]).poll().expect(200)
    Poller(fleet, fleet.admin.at(FAR), "all_tenants=1").poll().expect(503)


def test_both_sides_of_a_cut_know_every_parts_last_rows(fleet):
    fleet.cut(HERE)
    fleet.world.run_for(10)
    for part, tenant in fleet.tenants.items():
        assert found(tenant.list()) == both(part, "UNKNOWN")
        for client in (tenant, fleet.admin):
            assert client.at(FAR).show(fleet.ids[part, HERE]).server["status"] == "UNKNOWN"


@pytest.mark.parametrize("is_cut", [False, True])
def test_polls_miss_nothing_and_lists_stay_whole_while_the_index_is_split(whole, is_cut):
    fleet, expected = whole, {part: {} for part in range(3)}
    pollers = {part: Poller(fleet, tenant) for part, tenant in fleet.tenants.items()}
    admin = Poller(fleet, fleet.admin.at(HERE), "all_tenants=1&limit=4")
    if is_cut:
        fleet.cut(FAR)
    for turn in range(8):
        if turn == 3:
            split(fleet)
        for part, tenant in fleet.tenants.items():
            expected[part][come_and_go(tenant, FAR)] = "DELETED"
            assert pollers[part].poll(after_s=0.5).status == 200 or is_cut
            assert found(tenant.list()).items() >= both(part).items()
        assert admin.poll(after_s=0).status == 200 or is_cut
    fleet.heal()
    fleet.world.run_for(15)
    for part, poller in pollers.items():
        poller.poll().expect(200)
        assert poller.seen.items() >= expected[part].items()
    admin.poll().expect(200)
    assert all(admin.seen.items() >= each.items() for each in expected.values())
    assert held(fleet) == [2] * 6
    fleet.cut(HERE)
    fleet.world.run_for(10)
    for part, tenant in fleet.tenants.items():
        assert found(tenant.list()) == both(part, "UNKNOWN")


def test_rows_that_were_saved_whole_serve_a_part(whole):
    whole.cut(THERE)
    whole.world.run_for(15)
    split(whole)
    whole.world.run_for(10)
    reboot_every_index_node(whole)
    assert held(whole) == [2] * 6
    for part, tenant in whole.tenants.items():
        assert found(tenant.at(FAR).list()) == both(part, "UNKNOWN")


def test_a_site_and_its_index_node_that_missed_the_split_give_no_partial_list(whole):
    admin = whole.admin.at("site-004")
    whole.cut("site-004")
    split(whole)
    whole.world.run_for(20)
    whole.heal()
    for _ in range(75):
        reply = admin.list("all_tenants=1")
        assert reply.status == 503 or len(found(reply)) == 6
        whole.world.run_for(0.2)
    assert set(found(reply).values()) == {"ACTIVE"} and held(whole) == [2] * 6


def test_a_second_opinion_does_not_blame_the_sound_link_of_a_parts_other_node(fleet):
    node, peer = index_nodes(fleet, REGION_OF[1])
    collection = node.program.listing.collection
    collection.lateness.stalled = lambda: {(6, b""): peer.name}
    fleet.world.run_for(5)
    assert not collection.lateness.failed_others_at


def test_lists_go_on_until_a_parts_only_region_has_started(whole):
    nodes = tuple(replace(member(f"region-04/node-{n}", FAR), keeps_index=True) for n in (1, 2, 3))
    parts = ("region-01", 0), ("region-02", 1), ("region-03", 1), ("region-04", 2)
    region = Group("region-04", "region", 4, "region-04", nodes, index_parts=parts)
    with Desk.opened(whole, on_restore=None) as desk:
        desk.register.put_group(region)
        whole.operator.run(desk.crew(print).publish())
    whole.world.run_for(10)
    assert found(whole.tenants[2].at(FAR).list()) == both(2)


def test_a_pull_of_the_last_release_asks_for_no_part():
    sent = [7, None, 0, 0, b"", [], 1, True]
    assert PULL.decode_request(msgspec.msgpack.encode(sent)).part is None
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(Pull(7, None)))[: len(sent)] == sent
