"""An idempotency key gives its first answer, binds one body at one site, and outlasts any cut."""

import pytest

from simulation.fleet.client import COMPUTE
from skerry.compute.idempotency import key_life
from skerry.compute.idempotency.key_life import KEY_LIFE_S
from skerry.models.servers import KeyClaim, LaunchKey, LaunchRoute
from tests.compute.sites import listed
from tests.compute.test_siting import fill, site_of

# A key is dropped by the first sweep that finds it to have been idle for its life.
LONGEST_LIFE_S = 1.4 * KEY_LIFE_S


def stored(fleet, kind, *groups):
    leaders = map(fleet.leader, groups or fleet.groups)
    return sum(leader.program.homes.local.query(kind).count() for leader in leaders)


def remove(client, server_id):
    client.destroy(server_id).expect(204)
    client.wait_for(server_id, "DELETED")


def new_group(tenant, policy):
    body = {"server_group": {"name": "g", "policy": policy}}
    return tenant.post(f"{COMPUTE}/os-server-groups", body).expect(200).json["server_group"]["id"]


@pytest.mark.parametrize(
    ("site", "is_entry_full"), [("site-002", False), (None, False), (None, True)]
)
@pytest.mark.parametrize("gone", ["key pair", "flavor", "group"])
def test_a_repeat_gets_its_first_answer_after_what_it_names_was_deleted(
    fleet, gone, site, is_entry_full
):
    tenant = fleet.tenant
    if is_entry_full:
        fill(fleet, "site-001")
    tenant.post(f"{COMPUTE}/os-keypairs", {"keypair": {"name": "mine"}}).expect(200, 201)
    group = new_group(tenant, "affinity") if gone == "group" else None
    first = tenant.launch(2, site, "k", key_name="mine", group=group).expect(202).id

    client, path = {
        "key pair": (tenant, "os-keypairs/mine"),
        "flavor": (fleet.admin, "flavors/c2"),
        "group": (tenant, f"os-server-groups/{group}"),
    }[gone]
    client.delete(f"{COMPUTE}/{path}").expect(202, 204)
    assert tenant.launch(2, site, "k", key_name="mine", group=group).expect(202).id == first
    tenant.launch(2, site, "another", key_name="mine", group=group).expect(400)
    tenant.launch(1, site, "another").expect(202)


def test_a_repeat_whose_flavor_is_gone_and_whose_home_is_cut_off_gets_503(fleet):
    fleet.tenant.launch(2, "site-002", "k").expect(202)
    fleet.admin.delete(f"{COMPUTE}/flavors/c2").expect(202)
    fleet.cut("site-002")
    fleet.tenant.launch(2, "site-002", "k").expect(503)


@pytest.mark.parametrize("entry", ["site-001", "site-003"])
@pytest.mark.parametrize("site", [None, "site-001", "site-002"])
def test_a_refused_launch_with_no_site_leaves_its_key_free(fleet, site, entry):
    for name in fleet.sites:
        fleet.admin.launch(1, name, min_count=2).expect(202)
    fleet.tenant.launch(16, key="k", min_count=2).expect(409)
    tenant = fleet.tenant.at(entry)
    server_id = tenant.launch(1, site, "k").expect(202).id
    assert tenant.launch(1, site, "k").expect(202).id == server_id
    fleet.tenant.launch(16, key="k", min_count=2).expect(409)


def test_a_keyed_launch_at_a_named_site_with_rights_in_hand_needs_no_other_site(fleet):
    inside = fleet.tenant.at("site-002")
    earlier = inside.boot(1, "site-002")
    fleet.cut("site-002")
    remove(inside, earlier)
    began = fleet.world.now
    inside.launch(1, "site-002", "k").expect(202)
    assert fleet.world.now - began < 0.02
    fleet.heal()
    fleet.world.run_for(10)
    assert stored(fleet, LaunchKey) == stored(fleet, LaunchKey, "site-002") == 1


@pytest.mark.parametrize("entry", ["site-001", "site-002", "site-003"])
def test_a_key_binds_one_body_at_its_site_and_is_another_request_elsewhere(fleet, entry):
    first, tenant = fleet.tenant.launch(1, "site-002", "k").expect(202).id, fleet.tenant.at(entry)
    tenant.launch(2, "site-002", "k").expect(409)
    second = tenant.launch(2, "site-003", "k").expect(202).id
    assert tenant.launch(1, "site-002", "k").expect(202).id == first
    assert tenant.launch(2, "site-003", "k").expect(202).id == second != first


def test_a_key_whose_launch_a_cut_stopped_is_free_at_every_site(fleet):
    fleet.cut("site-002")
    fleet.tenant.launch(1, "site-002", "k").expect(503, 504)
    fleet.tenant.launch(2, "site-003", "k").expect(202)
    fleet.heal()
    fleet.world.run_for(15)
    fleet.tenant.launch(4, "site-002", "k").expect(202)


@pytest.mark.parametrize("grouped", [False, True])
def test_a_route_holds_when_its_key_is_used_again_at_the_entry_site(fleet, grouped):
    tenant, blockers = fleet.tenant, fill(fleet, "site-001")
    group = new_group(tenant, "affinity") if grouped else None
    first = tenant.launch(1, None, "k", group=group).expect(202).id
    remove(fleet.admin, blockers[0])
    tenant.launch(2, None, "k").expect(409)
    assert tenant.launch(2, "site-001", "k").expect(202).id != first
    assert tenant.launch(1, None, "k", group=group).expect(202).id == first


@pytest.mark.parametrize("site", ["site-002", None])
def test_a_key_lasts_as_long_as_one_of_its_servers_and_ten_minutes_more(fleet, site):
    tenant, blockers = fleet.tenant, fill(fleet, "site-001")
    first = tenant.launch(1, site, "k", min_count=2).expect(202).id
    (second,) = {row["id"] for row in listed(tenant)} - {first}
    remove(tenant, first), remove(fleet.admin, blockers[0])
    fleet.world.run_for(2 * LONGEST_LIFE_S)
    remove(tenant, second)
    fleet.world.run_for(599)
    assert tenant.launch(1, site, "k", min_count=2).expect(202).id == first
    assert listed(tenant) == []
    fleet.world.run_for(LONGEST_LIFE_S + KEY_LIFE_S / 2)
    assert stored(fleet, LaunchKey) == stored(fleet, LaunchRoute) == stored(fleet, KeyClaim) == 0


@pytest.mark.parametrize(
    ("site", "cut"), [("site-002", "site-001"), ("site-002", "site-002"), (None, "site-002")]
)
def test_a_client_that_repeats_through_a_long_cut_gets_its_one_server(fleet, site, cut):
    fill(fleet, "site-001"), fill(fleet, "site-003")
    server_id = fleet.tenant.launch(1, site, "k").expect(202).id
    fleet.cut(cut)
    healed_at = fleet.world.now + 2 * KEY_LIFE_S + 60
    while fleet.world.now < healed_at:
        fleet.tenant.launch(1, site, "k").expect(503, 504)
        fleet.world.run_for(60)
    fleet.heal()
    fleet.world.run_for(15)
    assert fleet.tenant.launch(1, site, "k").expect(202).id == server_id
    assert [server["id"] for server in listed(fleet.tenant)] == [server_id]


def test_a_site_that_never_returns_holds_up_only_the_routes_that_lead_to_it(fleet, monkeypatch):
    monkeypatch.setattr(key_life, "ROWS_A_STEP", 1)
    admin, blockers = fleet.admin, fill(fleet, "site-001")
    away = [admin.launch(16, key=f"away-{n}").expect(202).id for n in range(3)]
    sites = [site_of(admin, server_id) for server_id in away]
    for server_id in (*away, blockers[0]):
        remove(admin, server_id)
    remove(admin, admin.launch(key="here").expect(202).id)
    fleet.cut("site-003")
    fleet.world.run_for(LONGEST_LIFE_S + KEY_LIFE_S / 2)
    assert stored(fleet, LaunchKey, "site-001", "site-002") == 0
    assert stored(fleet, LaunchRoute) == sites.count("site-003") > 0
