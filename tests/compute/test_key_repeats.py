"""A keyed launch has one effect and one answer, whatever has happened before its repeat."""

import pytest

from simulation.fleet.client import COMPUTE
from skerry.models.servers import KeyClaim, UntoldKey
from tests.compute.sites import Site, listed
from tests.compute.test_keys import stored
from tests.compute.test_siting import fill, site_of
from tests.quota.test_restored_projects import by_restore


def affinity_group(tenant):
    body = {"server_group": {"name": "together", "policy": "affinity"}}
    return tenant.post(f"{COMPUTE}/os-server-groups", body).expect(200).json["server_group"]["id"]


def launch_and_delete(tenant, site, **fields):
    server_id = tenant.boot(1, site, **fields)
    tenant.destroy(server_id).expect(204)
    tenant.wait_for(server_id, "DELETED")
    return server_id


def test_a_repeat_through_another_site_makes_no_second_server(fleet):
    first = fleet.tenant.at("site-001").launch(key="order-1").expect(202).id
    fleet.tenant.at("site-002").launch(key="order-1").expect(202, 409)
    fleet.world.run_for(5)
    assert [server["id"] for server in fleet.tenant.list().json["servers"]] == [first]


@pytest.fixture
def wide(make_fleet):
    """Its fourth and fifth sites have no node of the region, and each has rights in hand."""
    fleet = make_fleet(sites=5)
    reserve = {"reserve": {"instances": 2, "cores": 2, "ram": 2048}}
    for site in ("site-004", "site-005"):
        path = f"/fleet/v1/quotas/{fleet.tenant.project_id}/reserves/{site}"
        fleet.admin.put(path, reserve).expect(200)
    fleet.world.run_for(5)
    return fleet


def through(fleet, number):
    return fleet.tenant.at(f"site-00{number}")


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(2, 80))
def test_copies_that_follow_different_pins_let_each_other_land(make_fleet, seed):
    test_copies_that_race_through_every_site_all_get_one_server(
        make_fleet(seed), ["site-001"], True
    )


@pytest.mark.parametrize("grouped", [False, True])
@pytest.mark.parametrize("full", [(), ("site-001",), ("site-001", "site-002")])
def test_copies_that_race_through_every_site_all_get_one_server(fleet, full, grouped):
    for site in full:
        fill(fleet, site)
    for n in range(4):
        order = {"key": f"k{n}", "group": affinity_group(fleet.tenant) if grouped else None}
        copies = [fleet.tenant.at(site).begin_launch(**order) for site in fleet.sites * 2]
        assert len({copy.result().expect(202).id for copy in copies}) == 1
    assert len(listed(fleet.tenant)) == 4


def test_the_same_key_with_another_body_is_another_request_through_another_site(fleet):
    first = through(fleet, 1).launch(1, key="k").expect(202).id
    assert through(fleet, 2).launch(2, key="k").expect(202).id != first
    assert through(fleet, 3).launch(1, key="k").expect(202).id == first


@pytest.mark.parametrize("named", [None, "site-002"])
def test_a_repeat_gets_its_first_answer_where_another_request_has_used_its_key(fleet, named):
    first = through(fleet, 1).launch(1, key="k").expect(202).id
    second = through(fleet, 2).launch(2, named, key="k").expect(202).id
    for site in (1, 2, 3, 3):
        assert through(fleet, site).launch(1, key="k").expect(202).id == first
        assert through(fleet, site).launch(2, named, key="k").expect(202).id == second
        through(fleet, site).launch(4, key="k").expect(409)


def test_a_repeat_through_another_site_outlives_its_flavor(fleet):
    first = through(fleet, 1).launch(2, key="k").expect(202).id
    fleet.admin.delete(f"{COMPUTE}/flavors/c2").expect(202)
    fleet.world.run_for(5)
    assert through(fleet, 2).launch(2, key="k").expect(202).id == first


def test_a_repeat_through_another_site_is_refused_while_the_first_is_cut(wide):
    first = through(wide, 4).launch(key="k").expect(202).id
    wide.cut("site-004")
    through(wide, 5).launch(key="k").expect(503)
    through(wide, 5).launch(key="other").expect(202)
    assert through(wide, 4).launch(key="k").expect(202).id == first
    wide.heal()
    wide.world.run_for(10)
    assert through(wide, 5).launch(key="k").expect(202).id == first


def test_a_cut_site_refuses_a_repeat_that_it_once_answered_for_another(wide):
    first = through(wide, 4).launch(key="k").expect(202).id
    assert through(wide, 5).launch(key="k").expect(202).id == first
    wide.cut("site-005")
    through(wide, 5).launch(key="k").expect(503)


def test_a_cut_site_refuses_a_new_key_with_no_site_and_says_to_name_one(wide):
    wide.cut("site-004")
    assert "availability_zone" in str(through(wide, 4).launch(key="k").expect(503).json)
    through(wide, 4).launch(1, "site-004", key="named").expect(202)
    wide.heal()
    wide.world.run_for(10)
    first = through(wide, 5).launch(key="k").expect(202).id
    assert through(wide, 4).launch(key="k").expect(202).id == first
    assert len(listed(wide.tenant)) == 2


def test_a_key_that_the_last_release_left_unclaimed_is_claimed_after_the_heal(wide):
    first = through(wide, 4).launch(key="k").expect(202).id
    untold = UntoldKey(project_id=wide.tenant.project_id, key="k", entry="site-004", attempt=0)

    def write(group, transaction):
        async def commit():
            await wide.current_leader(group).program.homes.write_now(transaction)

        wide.leader(group).run(commit())

    wide.cut("site-004")
    write("region-01", lambda tx: tx.delete(tx.query(KeyClaim).first()))
    write("site-004", lambda tx: tx.put(untold))
    wide.leader("site-004").kill()
    wide.world.run_for(30)
    wide.heal()
    wide.world.run_for(10)
    assert through(wide, 5).launch(key="k").expect(202).id == first
    assert wide.leader("site-004").program.homes.local.query(UntoldKey).all() == []


def test_a_silent_region_stops_only_keys_with_no_site_that_this_site_has_not_answered(wide):
    first = through(wide, 4).launch(key="k").expect(202).id
    launch_and_delete(wide.tenant, "site-001")
    for node in wide.nodes(wide.groups["site-004"].region):
        node.kill()
    through(wide, 1).launch(1, "site-001", key="named").expect(202)
    through(wide, 5).launch().expect(202)
    assert through(wide, 4).launch(key="k").expect(202).id == first
    for number in (1, 5):
        through(wide, number).launch(key="k").expect(503)
        through(wide, number).launch(key="new").expect(503)


def test_a_region_that_stands_at_one_cut_site_stops_no_launch_that_names_a_site(make_fleet):
    fleet = make_fleet(sites=3, region_replicas=1)
    launch_and_delete(through(fleet, 3), "site-003")
    fleet.cut("site-001")
    through(fleet, 3).launch(key="k").expect(503)
    through(fleet, 3).launch(1, "site-003", key="k").expect(202)


def test_a_refusal_leaves_no_claim_for_a_cut_to_hold_up(wide):
    through(wide, 4).launch(16, key="k", min_count=3).expect(409)
    tight = wide.new_tenant("tight", instances=0)
    tight.at("site-004").launch(key="k").expect(403)
    assert stored(wide, KeyClaim) == 0
    wide.admin.set_limits(tight.project_id, instances=1).expect(200)
    server_id = tight.at("site-004").launch(key="k").expect(202).id
    assert site_of(tight, server_id) == "site-004"


def test_a_claim_whose_sender_died_gives_way(wide):
    sender = wide.followers("site-004")[0]
    wide.tenant.at(sender).begin_launch(key="k")
    wide.world.run_until(lambda: stored(wide, KeyClaim))
    sender.kill()
    first = through(wide, 5).launch(key="k").expect(202).id
    assert through(wide, 4).launch(key="k").expect(202).id == first
    assert [site_of(wide.tenant, row["id"]) for row in listed(wide.tenant)] == ["site-005"]


@pytest.mark.parametrize("order", [(4, 5), (5, 4)])
def test_a_copy_on_each_side_of_a_cut_makes_one_server(wide, order):
    wide.cut("site-004")
    replies = {number: through(wide, number).launch(key="k") for number in order}
    assert (replies[4].status, replies[5].status) == (503, 202)
    wide.heal()
    wide.world.run_for(10)
    assert through(wide, 4).launch(key="k").expect(202).id == replies[5].id
    assert len(listed(wide.tenant)) == 1


def test_a_repeat_gets_its_first_answer_after_its_group_has_moved(fleet):
    tenant = fleet.tenant
    order = {"key": "db-1", "group": affinity_group(tenant)}
    first = launch_and_delete(tenant, "site-001", **order)
    tenant.boot(1, "site-002", group=order["group"])
    assert tenant.launch(1, "site-001", **order).expect(202).id == first


@pytest.mark.parametrize("group_is", ["empty", "deleted"])
def test_a_cut_home_answers_a_repeat_without_asking_about_its_group(fleet, group_is):
    tenant = fleet.tenant.at("site-002")
    order = {"key": "db-1", "group": affinity_group(tenant)}
    first = launch_and_delete(tenant, "site-002", **order)
    if group_is == "deleted":
        tenant.delete(f"{COMPUTE}/os-server-groups/{order['group']}").expect(204)
    fleet.world.run_for(5)
    fleet.cut("site-002")
    assert tenant.launch(1, "site-002", **order).expect(202).id == first


def test_a_repeat_does_not_take_an_empty_group_back_to_its_first_site(fleet):
    tenant = fleet.tenant
    order = {"key": "db-1", "group": affinity_group(tenant)}
    first = launch_and_delete(tenant, "site-001", **order)
    launch_and_delete(tenant, "site-002", group=order["group"])
    fleet.cut("site-002")
    assert tenant.launch(1, "site-001", **order).expect(202).id == first


def test_a_launch_that_named_a_host_and_no_site_is_repeated_after_the_hosts_removal(fleet):
    admin, order = fleet.admin, {"key": "key", "host": "site-002-host-01"}
    first = launch_and_delete(admin, None, **order)
    (service,) = admin.get(f"{COMPUTE}/os-services?host={order['host']}").json["services"]
    path = f"{COMPUTE}/os-services/{service['id']}"
    admin.put(path, {"forced_down": True}).expect(200)
    admin.delete(path).expect(204)
    assert admin.launch(**order).expect(202).id == first
    admin.launch(1, "site-001", key="key").expect(202)
    assert admin.at("site-003").launch(**order).expect(202).id == first
    admin.launch(2, **order).expect(400)
    admin.launch(**order | {"key": "new"}).expect(400)


@pytest.mark.parametrize("trouble", [None, "refused in a cut", "region restored", "cut now"])
def test_a_launch_that_named_a_host_and_no_site_is_repeated_after_the_host_has_moved(
    fleet, trouble
):
    old, new = Site(fleet, "site-002"), Site(fleet, "site-003")
    admin, host = fleet.admin.at(old.name), "site-002-host-01"
    order, reserve = {"key": "k", "host": host}, {"instances": 2, "cores": 2, "ram": 2048}
    for site in (old, new):
        path = f"/fleet/v1/quotas/{admin.project_id}/reserves/{site.name}"
        admin.put(path, {"reserve": reserve}).expect(200)
    go_back = by_restore(fleet, "region-01")
    if trouble == "refused in a cut":
        fleet.cut(old.name)
        admin.launch(**order).expect(503)
        fleet.heal()
        fleet.world.run_for(10)
    first = admin.boot(**order)
    if trouble == "region restored":
        go_back()
    fleet.world.run_for(15)

    old.run(old.hosts.drain(None, old.host(host)))
    fleet.world.run_for(5)
    new.take_host(host, old)
    admin = admin.at(new.name)
    if trouble == "cut now":
        fleet.cut(old.name)
        admin.launch(**order).expect(503)
        fleet.heal()
        fleet.world.run_for(10)
    assert admin.launch(**order).expect(202).id == first
    assert new.host_of(admin.launch(**order | {"key": "new"}).expect(202).id) == host
