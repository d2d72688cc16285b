"""Once its client has the 504, a call never takes effect after a change that is sent later."""

import pytest

from simulation.fleet import COMPUTE, IMAGE_ID

HOME, ENTRY = "site-002", "site-001"
SETTLE_S = 20


def rename(client, server_id, name):
    return client.put(f"{COMPUTE}/servers/{server_id}", {"server": {"name": name}})


def two_sites(fleet, region):
    """A site that the region can spare, and the site of its leader."""
    site = next(s for s in fleet.sites if s != fleet.leader(region).identity.site)
    return site, fleet.leader(region).identity.site


def heal_and_settle(fleet):
    fleet.heal()
    fleet.world.run_for(SETTLE_S)


@pytest.fixture
def server_id(fleet):
    return fleet.tenant.at(ENTRY).boot(site=HOME)


@pytest.mark.parametrize("idle_s", [0, 250])
def test_a_rename_held_in_a_cut_does_not_undo_a_later_one(fleet, server_id, idle_s):
    fleet.world.run_for(idle_s)
    fleet.cut(HOME)
    rename(fleet.tenant.at(ENTRY), server_id, "abandoned").expect(504)
    rename(fleet.tenant.at(HOME), server_id, "later").expect(200)
    heal_and_settle(fleet)
    assert fleet.tenant.show(server_id).server["name"] == "later"


@pytest.mark.parametrize(
    ("action", "argument"), [("os-stop", None), ("rebuild", {"imageRef": IMAGE_ID})]
)
def test_an_action_held_in_a_cut_does_not_follow_a_later_one(fleet, server_id, action, argument):
    fleet.cut(HOME)
    fleet.tenant.at(ENTRY).act(server_id, action, argument).expect(504)
    at_home = fleet.tenant.at(HOME)
    at_home.act(server_id, "reboot", {"type": "HARD"}).expect(202)
    at_home.wait_for(server_id, "ACTIVE")
    heal_and_settle(fleet)
    history = at_home.get(f"{COMPUTE}/servers/{server_id}/os-instance-actions").json
    assert [past["action"] for past in history["instanceActions"]] == ["reboot", "create"]


def test_a_rename_held_by_a_frozen_neighbour_does_not_undo_a_later_one(fleet, server_id):
    entry, *carriers = fleet.nodes(ENTRY)
    fleet.world.run_for(5)
    far = [name for name in fleet.world.processes if not name.startswith(ENTRY)]
    fleet.world.internet.partition([entry.name], far)
    fleet.world.internet.reset_links(entry.name)
    fleet.world.run_for(3)
    for carrier in carriers:
        carrier.pause()
    rename(fleet.tenant.at(entry), server_id, "abandoned").expect(504)
    rename(fleet.tenant.at(HOME), server_id, "later").expect(200)
    for carrier in carriers:
        carrier.resume()
    heal_and_settle(fleet)
    assert any(carrier.runtime.counts["calls_expired"] for carrier in carriers)
    assert fleet.tenant.show(server_id).server["name"] == "later"


def test_a_rename_held_beyond_a_relay_does_not_undo_a_later_one(make_fleet, monkeypatch):
    monkeypatch.setattr("skerry.net.mesh.Mesh.doors_to", lambda *_: ("", ""))
    fleet = make_fleet()
    server_id = fleet.tenant.at(ENTRY).boot(site=HOME)
    hubs = fleet.nodes(fleet.regions[0])
    assert sum(hub.runtime.counts["calls_relayed"] for hub in hubs)
    senders = [node.name for node in hubs + fleet.nodes(ENTRY)]
    fleet.world.internet.block(senders, [node.name for node in fleet.nodes(HOME)])
    rename(fleet.tenant.at(ENTRY), server_id, "abandoned").expect(504)
    rename(fleet.tenant.at(HOME), server_id, "later").expect(200)
    heal_and_settle(fleet)
    assert fleet.tenant.show(server_id).server["name"] == "later"


@pytest.mark.parametrize("seed", range(3))
def test_a_limit_held_in_a_cut_does_not_undo_a_later_one(make_fleet, seed):
    """After a heal, the held call races the new connection that would drop it."""
    fleet = make_fleet(seed)
    project_id = fleet.tenant.project_id
    cut, connected = two_sites(fleet, fleet.regions[0])
    fleet.admin.at(cut).set_limits(project_id, instances=5000).expect(200)
    fleet.cut(cut)
    fleet.admin.at(cut).set_limits(project_id, instances=6000).expect(504)
    fleet.admin.at(connected).set_limits(project_id, instances=7000).expect(200)
    heal_and_settle(fleet)
    limits = fleet.admin.get(f"{COMPUTE}/os-quota-sets/{project_id}").json
    assert limits["quota_set"]["instances"] == 7000


def test_a_create_held_in_a_cut_does_not_bring_back_what_was_deleted_later(fleet):
    key_pairs = f"{COMPUTE}/os-keypairs"
    cut, connected = map(fleet.tenant.at, two_sites(fleet, fleet.regions[0]))
    cut.post(key_pairs, {"keypair": {"name": "warm"}}).expect(201)
    fleet.cut(cut.endpoint)
    cut.post(key_pairs, {"keypair": {"name": "mine"}}).expect(504)
    connected.post(key_pairs, {"keypair": {"name": "mine"}}).expect(201)
    connected.delete(f"{key_pairs}/mine").expect(204)
    heal_and_settle(fleet)
    assert connected.get(f"{key_pairs}/mine").status == 404


def test_a_new_password_held_in_a_cut_does_not_follow_later_changes(make_fleet):
    fleet = make_fleet(sites=4)
    users = "/identity/v3/users"
    made = fleet.admin.post(users, {"user": {"name": "ann", "password": "the first one"}})
    user = f"{users}/{made.expect(201).json['user']['id']}"
    # A region's node at the cut site would refuse the call before it reached the WAN.
    hosts = {node.identity.site for node in fleet.nodes(fleet.regions[0])}
    (cut,), connected = set(fleet.sites) - hosts, min(hosts)
    fleet.world.run_for(5)

    def change(site, original, new):
        body = {"user": {"original_password": original, "password": new}}
        return fleet.tenant.at(site).post(f"{user}/password", body)

    change(cut, "the first one", "the first one").expect(204)
    fleet.cut(cut)
    change(cut, "the first one", "the abandoned one").expect(504)
    change(connected, "the first one", "the first one").expect(204)
    heal_and_settle(fleet)
    change(connected, "the first one", "the last one").expect(204)


def test_the_first_call_over_a_long_idle_link_takes_one_round_trip(fleet, server_id):
    def took_s(name):
        began = fleet.world.now
        rename(fleet.tenant.at(ENTRY), server_id, name).expect(200)
        return fleet.world.now - began

    warm_s = took_s("warm")
    fleet.world.run_for(280)
    assert took_s("idle") < 1.5 * warm_s
