"""An idempotency key gives its first answer, binds one body, and outlasts any cut."""

import pytest

from simulation.fleet.client import COMPUTE
from skerry.compute import key_life
from skerry.compute.key_life import KEY_LIFE_S
from skerry.models.servers import KeyReminder, LaunchKey
from tests.compute.sites import listed
from tests.compute.test_siting import fill


def stored(fleet, kind):
    return sum(fleet.leader(g).program.homes.local.query(kind).count() for g in fleet.groups)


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


@pytest.mark.parametrize("first", ["site-001", "site-002", None])
@pytest.mark.parametrize("second", ["site-003", None])
def test_a_key_that_is_reused_through_a_third_site_is_refused(make_fleet, first, second):
    tenant = make_fleet(sites=6, regions=2).tenant
    server_id = tenant.launch(1, first, "k").expect(202).id
    tenant.at("site-003").launch(2, second, "k").expect(409)
    assert tenant.launch(1, first, "k").expect(202).id == server_id


def test_a_key_that_was_used_at_a_cut_site_binds_everywhere_after_the_heal(fleet):
    inside = fleet.tenant.at("site-002")
    earlier = inside.boot(1, "site-002")
    fleet.cut("site-002")
    inside.destroy(earlier)
    inside.wait_for(earlier, "DELETED")
    inside.launch(1, "site-002", "k").expect(202)
    fleet.heal()
    fleet.world.run_for(10)
    fleet.tenant.at("site-003").launch(1, "site-003", "k").expect(409)
    assert stored(fleet, KeyReminder) == 0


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


def test_a_repeat_that_a_short_cut_stopped_still_prolongs_its_key(fleet):
    server_id = fleet.tenant.launch(1, "site-002", "k").expect(202).id
    for _ in range(2):
        fleet.world.run_for(500)
        fleet.cut("site-001")
        fleet.tenant.launch(1, "site-002", "k").expect(503, 504)
        fleet.world.run_for(20)
        fleet.heal()
    fleet.world.run_for(500)
    assert fleet.tenant.launch(1, "site-002", "k").expect(202).id == server_id


def test_a_site_that_never_returns_does_not_make_the_others_keep_every_key(make_fleet, monkeypatch):
    monkeypatch.setattr(key_life, "KEY_LIFE_S", 20.0)
    monkeypatch.setattr(key_life, "MAX_KEYS", 3)
    fleet = make_fleet()
    keys_here = fleet.leader("site-001").program.homes.local.query(LaunchKey).count
    fleet.cut("site-003")
    for n in range(3):
        fleet.admin.launch(key=f"k{n}").expect(202)
    fleet.world.run_for(120)
    assert keys_here() == 3
    fleet.admin.launch(key="one more").expect(202)
    fleet.world.run_for(40)
    assert keys_here() <= 1
