"""A port goes where its launch finds room, and a refused request leaves it where it was."""

from unittest.mock import patch

import pytest

from simulation.fleet.client import COMPUTE
from skerry.compute.attachments.ports.late import LateNics
from skerry.models.ports import PortRow
from skerry.quota import SiteQuota
from skerry.runtime.errors import Unavailable
from tests.networks.neutron import Neutron, on
from tests.quota.test_reserves import reserve

FAR, OTHER = "site-004", "site-002"


@pytest.fixture
def port(neutron):
    return neutron.at(FAR).port(neutron.network())


def fill(fleet, site):
    for _ in range(2):
        fleet.admin.boot(16, site)


def sites_with(fleet, port):
    stores = {site: fleet.leader(site).program.homes.local for site in fleet.sites}
    return [site for site, store in stores.items() if store.row(PortRow, port["id"])]


def test_a_launch_with_no_zone_takes_its_port_to_a_site_with_room(fleet, neutron, port):
    fill(fleet, FAR)
    server_id = fleet.tenant.launch(**on(port)).expect(202).id
    shown = neutron.show("port", port)
    assert (shown["device_id"], shown["fixed_ips"]) == (server_id, port["fixed_ips"])


def test_it_is_refused_if_no_site_has_room(fleet, port):
    for site in fleet.sites:
        fill(fleet, site)
    fleet.tenant.launch(**on(port)).expect(409)
    assert sites_with(fleet, port) == [FAR]


def test_it_is_refused_if_its_port_cannot_move(fleet, neutron):
    port = neutron.port(neutron.network(), availability_zone_hints=[FAR])
    fill(fleet, FAR)
    assert b"No valid host" in fleet.tenant.launch(**on(port)).expect(409).body


def test_a_launch_that_names_the_full_site_stays_there(fleet, port):
    fill(fleet, FAR)
    fleet.tenant.launch(site=FAR, **on(port)).expect(409)


@pytest.mark.parametrize("is_full", [True, False])
def test_a_keyed_launch_takes_its_port_to_a_site_with_room_once(fleet, neutron, port, is_full):
    def repeats():
        sent = (fleet.tenant.at(site).launch(key="once", **on(port)) for site in fleet.sites)
        return {each.expect(202).id for each in sent}

    others = [fleet.admin.boot(16, FAR) for _ in range(1 + is_full)]
    (server_id,) = repeats()
    fleet.admin.destroy(others[0]).expect(204)
    neutron.destroy(server_id)
    assert repeats() == {server_id}
    neutron.destroy(fleet.tenant.boot(site=OTHER, **on(port)))
    assert repeats() == {server_id}
    neutron.delete("port", port).expect(204)
    assert repeats() == {server_id}


@pytest.mark.parametrize("has_keys", [False, True])
def test_racing_launches_with_ports_fill_every_host(make_fleet, has_keys):
    fleet = make_fleet(sites=4)
    neutron = Neutron(fleet.tenant)
    network = neutron.network()
    ports = [neutron.port(network) for _ in range(8)]
    keys = [port["id"] if has_keys else None for port in ports]
    sent = [fleet.tenant.begin_launch(16, key=k, **on(p)) for p, k in zip(ports, keys, strict=True)]
    assert [each.result().status for each in sent] == [202] * 8


@pytest.mark.parametrize("key", [None, "once"])
def test_an_affinity_group_and_its_ports_go_to_a_site_with_room(fleet, neutron, port, key):
    wish = {"server_group": {"name": "together", "policy": "affinity"}}
    made = fleet.tenant.using("2.64").post(f"{COMPUTE}/os-server-groups", wish).expect(200)
    group, tenant = made.json["server_group"]["id"], fleet.tenant.at(FAR)
    second = neutron.at(FAR).port({"id": port["network_id"]})
    fill(fleet, FAR)
    tenant.boot(group=group, key=key, **on(port))
    tenant.boot(group=group, **on(second))
    assert sites_with(fleet, port) == sites_with(fleet, second) != [FAR]


@pytest.mark.parametrize("is_full", [True, False])
def test_a_launch_takes_its_port_to_the_site_of_its_reserve(fleet, is_full):
    tenant = fleet.new_tenant("web", cores=4)
    neutron = Neutron(tenant.at("site-001"))
    reserve(tenant, FAR, 4, via=FAR).expect(200)
    port = neutron.at(OTHER).port(neutron.network())
    if is_full:
        fill(fleet, OTHER)
    fill(fleet, "site-001")
    neutron.client.boot(**on(port))
    assert sites_with(fleet, port) == [FAR]


def test_a_refused_launch_leaves_its_port_where_it_was(fleet, port):
    far = fleet.tenant.at(FAR)
    far.boot(site=FAR)
    fill(fleet, OTHER)
    fleet.tenant.launch(site=OTHER, **on(port)).expect(409)
    fleet.cut(OTHER)
    far.launch(site=FAR, **on(port)).expect(202)


def test_so_does_one_that_gets_503(fleet, port):
    tenant = fleet.tenant.at(FAR)
    tenant.boot(site=FAR)
    with patch.object(SiteQuota, "spend", side_effect=Unavailable("No rights came.")):
        tenant.launch(site=OTHER, **on(port)).expect(503)
    fleet.world.run_for(10)
    assert sites_with(fleet, port) == [FAR]
    fleet.cut(OTHER)
    tenant.launch(site=FAR, **on(port)).expect(202)


def test_a_far_port_costs_a_round_trip_and_keeps_its_place(fleet, neutron, port):
    network, tenant = {"id": port["network_id"]}, fleet.tenant.at(FAR)
    near = neutron.at(OTHER).port(network, availability_zone_hints=[OTHER])
    tenant.boot(site=OTHER, **on(network))
    fleet.world.internet.round_trip_s = lambda *_: 0.2
    began_at = fleet.world.now
    server_id = tenant.launch(site=OTHER, **on(network, port, near)).expect(202).id
    assert fleet.world.now - began_at < 0.3
    assert neutron.show("port", port)["device_id"] == server_id
    tenant.wait_for(server_id, "ACTIVE")
    nics = tenant.get(f"{COMPUTE}/servers/{server_id}/os-interface").json["interfaceAttachments"]
    assert [nic["port_id"] for nic in nics][1:] == [port["id"], near["id"]]


def test_no_list_shows_a_port_as_free_between_its_coming_and_its_attachment(fleet, neutron, port):
    fleet.tenant.boot(site=OTHER, **on({"id": port["network_id"]}))
    with patch.object(LateNics, "_finish", side_effect=Unavailable("It is slow.")):
        server_id = fleet.tenant.launch(site=OTHER, **on(port)).expect(202).id
        listed = {each["id"]: each["device_id"] for each in neutron.listed("port")}
        assert listed[port["id"]] == server_id
    fleet.tenant.wait_for(server_id, "ACTIVE")


def test_a_site_that_is_cut_before_a_port_comes_keeps_it_only_briefly(fleet, neutron, port):
    with patch.object(LateNics, "_try", side_effect=Unavailable("It is slow.")):
        waiting = fleet.tenant.launch(site=OTHER, **on(port)).expect(202).id
        fleet.cut(OTHER)
    fleet.world.run_for(10)
    server_id = fleet.tenant.at(FAR).boot(site=FAR, **on(port))
    fleet.heal()
    assert "in use" in fleet.tenant.wait_for(waiting, "ERROR").server["fault"]["message"]
    assert neutron.show("port", port)["device_id"] == server_id


def test_so_does_a_refused_attachment(fleet, port):
    server_id = fleet.tenant.boot(site=OTHER)
    fleet.admin.act(server_id, "lock", None).expect(202)
    body = {"interfaceAttachment": {"port_id": port["id"]}}
    fleet.tenant.post(f"{COMPUTE}/servers/{server_id}/os-interface", body).expect(409)
    assert sites_with(fleet, port) == [FAR]


def test_of_two_launches_that_race_for_a_port_the_one_with_room_keeps_it(fleet, neutron, port):
    fill(fleet, OTHER)
    refused = fleet.tenant.begin_launch(site=OTHER, **on(port))
    reply = fleet.tenant.launch(site="site-003", **on(port)).expect(202, 503)
    refused.result().expect(409, 503)
    fleet.world.run_for(5)
    assert len(sites_with(fleet, port)) == 1
    assert neutron.show("port", port)["device_id"] == (reply.id if reply.status == 202 else "")


def test_every_port_of_a_refused_launch_goes_back_over_slow_links(fleet, neutron):
    network = neutron.network()
    ports = [neutron.at(FAR).port(network) for _ in range(8)]
    fill(fleet, OTHER)
    fleet.world.internet.round_trip_s = lambda *_: 0.2
    fleet.tenant.launch(site=OTHER, networks=[{"port": each["id"]} for each in ports]).expect(409)
    fleet.world.run_for(5)
    assert [sites_with(fleet, each) for each in ports] == [[FAR]] * len(ports)
