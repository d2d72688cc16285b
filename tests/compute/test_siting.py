"""Launches that name no site, and idempotency keys."""

import pytest

from simulation.fleet.client import IMAGE_ID
from skerry.compute.idempotency.key_life import KEY_LIFE_S
from skerry.compute.launch import LAUNCH, Launch
from skerry.compute.launching.siting import Siting
from skerry.compute.orders import LaunchOrder
from skerry.models.servers import LaunchKey, LaunchRoute, ServerFlavor
from tests.compute.sites import Site, cores_used, listed


def fill(fleet, site):
    return [fleet.admin.boot(16, site) for _ in range(2)]


def site_of(client, server_id):
    return client.show(server_id).server["OS-EXT-AZ:availability_zone"]


@pytest.mark.parametrize("keyed", [False, True])
def test_launches_spill_to_other_sites_until_the_fleet_is_full(fleet, keyed):
    tenant = fleet.tenant
    ids = [tenant.launch(16, key=f"k{n}" if keyed else None).expect(202).id for n in range(6)]
    sites = [site_of(tenant, server_id) for server_id in ids]
    assert sites[:2] == ["site-001"] * 2
    assert sorted(sites[2:]) == ["site-002"] * 2 + ["site-003"] * 2
    tenant.launch(16, key="one more" if keyed else None).expect(409)
    for name in fleet.sites:
        Site(fleet, name).assert_books_balance()


def test_a_launch_spills_past_a_cut_neighbour(make_fleet):
    fleet = make_fleet(sites=4)
    fill(fleet, "site-001"), fill(fleet, "site-002")
    fleet.cut("site-004")
    assert site_of(fleet.tenant, fleet.tenant.launch().expect(202).id) == "site-003"


def test_a_launch_does_not_move_on_after_an_unknown_outcome(make_fleet, monkeypatch):
    fleet = make_fleet(sites=4)
    fill(fleet, "site-001"), fill(fleet, "site-002"), fill(fleet, "site-003")
    fleet.tenant.boot(1)
    local_room = fleet.admin.list("availability_zone=site-001").json["servers"][0]["id"]

    def cut_the_site_that_was_chosen(siting, site, *rest):
        if site == "site-004":
            fleet.cut(site)
        return launch_at(siting, site, *rest)

    launch_at = Siting.launch_at
    monkeypatch.setattr(Siting, "launch_at", cut_the_site_that_was_chosen)
    launch = fleet.tenant.begin_launch(1)
    fleet.world.run_until(lambda: fleet.world.internet.isolated_sites)
    fleet.admin.destroy(local_room).expect(204)
    launch.result().expect(504)
    assert fleet.tenant.list("availability_zone=site-001").json["servers"] == []


def test_a_keyed_launch_at_a_named_site_has_one_effect_through_any_endpoint(fleet):
    tenant = fleet.tenant
    repeats = [tenant.at(site).begin_launch(2, "site-002", key="k") for site in fleet.sites * 2]
    (server_id,) = {repeat.result().expect(202).id for repeat in repeats}
    assert cores_used(tenant) == 2
    tenant.launch(4, "site-002", key="k").expect(409)
    assert fleet.new_tenant("other").launch(2, "site-002", key="k").expect(202).id != server_id

    tenant.destroy(server_id)
    tenant.wait_for(server_id, "DELETED")
    assert tenant.launch(2, "site-002", key="k").expect(202).id == server_id
    assert cores_used(tenant) == 0


def test_a_keyed_launch_with_no_site_is_repeated_through_other_nodes(fleet):
    tenant, blockers = fleet.tenant, fill(fleet, "site-001")
    repeats = [tenant.at(node).begin_launch(key="k") for node in fleet.nodes("site-001") * 2]
    (server_id,) = {repeat.result().expect(202).id for repeat in repeats}

    fleet.admin.destroy(blockers[0])
    fleet.admin.wait_for(blockers[0], "DELETED")
    assert tenant.launch(key="k").expect(202).id == server_id
    assert [server["id"] for server in listed(tenant)] == [server_id]

    assert tenant.launch().id != tenant.launch().id
    assert len(listed(tenant)) == 3


def test_a_keyed_launch_whose_answer_was_lost_is_found_again(fleet):
    tenant = fleet.tenant
    fill(fleet, "site-001")
    sender = fleet.followers("site-001")[0]
    tenant.at(sender).begin_launch(key="k")
    away = [fleet.hypervisors[name] for name in ("site-002", "site-003")]
    fleet.world.run_until(lambda: any(h.guests(s.name) for h in away for s in h.hosts))
    sender.kill()
    server_id = tenant.launch(key="k").expect(202).id
    assert [server["id"] for server in listed(tenant)] == [server_id]


def test_an_attempt_that_was_declined_cannot_land_late(site):
    node, blockers = site.fleet.leader(site.name), fill(site.fleet, site.name)
    order = LaunchOrder(name="vm", flavor_id="c1", image_id=IMAGE_ID, idempotency_key="k")
    flavor = ServerFlavor("c1", "c1", 1, 1024, 10)

    def send(attempt):
        launch = Launch(site.tenant.token, "req-1", order, flavor, None, b"same", attempt)
        return node.run(node.program.homes.write(site.name, LAUNCH, launch))

    assert "No valid host" in send(1)
    site.admin.destroy(blockers[0])
    site.admin.wait_for(blockers[0], "DELETED")
    assert "No valid host" in send(1)
    assert len(send(2).server_ids) == 1


def test_a_key_that_found_no_room_works_once_there_is_some(fleet):
    blockers = [server_id for site in fleet.sites for server_id in fill(fleet, site)]
    fleet.tenant.launch(key="k").expect(409)
    fleet.admin.destroy(blockers[0])
    fleet.admin.wait_for(blockers[0], "DELETED")
    server_id = fleet.tenant.launch(key="k").expect(202).id
    assert fleet.tenant.launch(key="k").id == server_id


def test_keys_last_ten_minutes_from_each_repeat_whatever_the_wall_clock_does_and_then_go(site):
    site.world.run_for(20)
    server_id = site.tenant.launch(key="k").id
    site.tenant.destroy(server_id).expect(204)
    for node in site.fleet.nodes(site.name):
        node.wall_skew_s = 1800
    for _ in range(3):
        site.world.run_for(599)
        assert site.tenant.launch(key="k").expect(202).id == server_id

    site.world.run_for(2 * KEY_LIFE_S + 20)
    assert site.store.query(LaunchKey).count() == site.store.query(LaunchRoute).count() == 0


def test_a_refusal_at_another_site_does_not_use_the_key_up(fleet):
    fill(fleet, "site-002")
    fleet.tenant.launch(1, "site-002", key="k").expect(409)
    fleet.tenant.launch(1, "site-003", key="k").expect(202)


def test_a_refused_repeat_does_not_free_its_key(fleet):
    fleet.tenant.launch(1, "site-002", key="k").expect(202)
    for node in fleet.nodes("site-002"):
        node.kill()
    fleet.world.run_for(10)
    fleet.tenant.launch(1, "site-002", key="k").expect(503)
    for node in fleet.nodes("site-002"):
        node.start()
    fleet.wait_until_serving()
    fleet.world.run_for(10)
    fleet.tenant.launch(2, "site-002", key="k").expect(409)


def test_an_entry_site_with_no_majority_still_forwards_a_keyed_launch(fleet):
    for node in fleet.nodes("site-001")[1:]:
        node.kill()
    fleet.tenant.launch(1, "site-002", key="k").expect(202)
