"""Lists of ports and floating addresses while a site that stores some of them is silent."""

import pytest

from simulation.fleet.client import COMPUTE
from skerry.compute.attachments.ports import told
from skerry.models.ports import ToldRow
from tests.networks.neutron import on, path_of

NEAR, FAR = "site-002", "site-004"


@pytest.fixture
def network(neutron):
    neutron.router(network := neutron.network())
    return network


def statuses(neutron, kind, query=""):
    return {row["id"]: row["status"] for row in neutron.listed(kind, query)}


def silence(fleet, site=FAR):
    fleet.cut(site)
    fleet.world.run_for(6)


def test_every_list_keeps_a_silent_sites_rows(fleet, neutron, stranger, network):
    there = neutron.at(FAR)
    free, used, gone = (there.port(network, name=name) for name in ("free", "used", "gone"))
    server_id = fleet.tenant.boot(site=FAR, **on(used, network))
    loose = there.floating().expect(201).json["floatingip"]
    own = next(port for port in there.ports_of(server_id) if port["id"] != used["id"])
    bound = there.floating(port_id=own["id"]).expect(201).json["floatingip"]
    there.delete("port", gone).expect(204)
    near = neutron.at(NEAR).port(network)
    foreign = stranger.at(FAR).port(stranger.network())
    fleet.world.run_for(4)
    ports, addresses = neutron.listed("port"), neutron.listed("floatingip")
    silence(fleet)

    at_far = {free["id"], *(port["id"] for port in ports if port["device_id"] == server_id)}
    expected = [port | {"status": "UNKNOWN"} if port["id"] in at_far else port for port in ports]
    assert len(at_far) == 3
    assert neutron.listed("port") == neutron.listed("port", "limit=2") == expected
    assert statuses(neutron, "port", "name=free") == {free["id"]: "UNKNOWN"}
    assert statuses(neutron, "floatingip") == dict.fromkeys([loose["id"], bound["id"]], "UNKNOWN")
    for row in addresses:
        details = row["port_details"] and row["port_details"] | {"status": "UNKNOWN"}
        assert row | {"status": "UNKNOWN", "port_details": details} in neutron.listed("floatingip")
    nova = fleet.tenant.using("2.35").get(f"{COMPUTE}/os-floating-ips").expect(200).json
    assert {row["instance_id"] for row in nova["floating_ips"]} == {None, server_id}
    every = fleet.admin.get(path_of("port")).expect(200)
    assert {near["id"], free["id"], foreign["id"]} <= {port["id"] for port in every.json["ports"]}
    assert every.headers["skerry-unavailable-sites"] == "1"
    assert stranger.ids("port") == [foreign["id"]]


def test_nothing_is_called_missing_on_a_regions_word(fleet, neutron, network):
    there = neutron.at(FAR)
    there.port(network), there.floating().expect(201)
    fleet.world.run_for(4)
    silence(fleet)
    unseen, address = there.port(network, name="new"), there.floating(description="new")
    neutron.get("port", unseen).expect(503)
    neutron.get("floatingip", address.expect(201).json["floatingip"]).expect(503)
    for query in ("name=new", f"id={unseen['id']}", "complete=true", "status=DOWN"):
        fleet.tenant.get(f"{path_of('port')}?{query}").expect(503)
    fleet.tenant.get(f"{path_of('floatingip')}?description=new").expect(503)


def test_a_site_that_never_had_a_floating_address_is_not_asked_for_any(fleet, neutron, network):
    fleet.tenant.boot(site=FAR, **on(network))
    silence(fleet)
    assert neutron.listed("floatingip") == []


def test_a_port_is_listed_though_its_site_falls_silent_just_after_its_answer(
    fleet, neutron, network
):
    port = neutron.port(network, availability_zone_hints=[FAR])
    silence(fleet)
    assert statuses(neutron, "port")[port["id"]] == "UNKNOWN"


def test_a_port_that_has_moved_to_a_silent_site_is_never_left_out(
    fleet, neutron, network, monkeypatch
):
    port = neutron.at(NEAR).port(network)
    neutron.at(FAR).port(network)
    fleet.world.run_for(4)
    monkeypatch.setattr(told, "GATHER_S", 30.0)
    fleet.tenant.boot(site=FAR, **on(port))
    silence(fleet)
    fleet.tenant.get(path_of("port")).expect(503)
    fleet.heal()
    fleet.world.run_for(65)
    silence(fleet)
    assert statuses(neutron, "port")[port["id"]] == "UNKNOWN"


def test_a_new_leader_tells_what_the_last_did_not(fleet, neutron, network, monkeypatch):
    monkeypatch.setattr(told, "BATCH_BYTES", 500)
    there = neutron.at(FAR)
    ports = [there.port(network) for _ in range(6)]
    fleet.world.run_for(4)
    fleet.cut(FAR)
    for port in (ports.pop(0), ports.pop(2), ports.pop()):
        there.delete("port", port).expect(204)
    ports.append(there.port(network))
    fleet.world.run_for(1)
    (leader := fleet.leader(FAR)).kill()
    fleet.heal()
    fleet.world.run_for(20)
    leader.start()
    silence(fleet)
    unknown = {key for key, status in statuses(neutron, "port").items() if status == "UNKNOWN"}
    assert unknown == {port["id"] for port in ports}
    assert (
        fleet.leader(fleet.regions[0]).program.homes.local.query(ToldRow).count() == len(ports) + 1
    )


def test_a_port_is_told_within_5_s_though_its_leader_dies_first(fleet, neutron, network):
    there = neutron.at(FAR)
    there.port(network)
    fleet.world.run_for(7)
    port = there.port(network)
    fleet.world.run_for(told.GATHER_S - 0.2)
    (leader := fleet.leader(FAR)).kill()
    fleet.world.run_for(5 - told.GATHER_S)
    silence(fleet)
    leader.start()
    assert statuses(neutron, "port")[port["id"]] == "UNKNOWN"
