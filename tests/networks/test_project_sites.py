"""An admin names a project's sites, and whatever names no site goes to them."""

import pytest

from simulation.fleet.client import COMPUTE, IMAGE_ID, flavor_id
from skerry.models.servers import site_number_of
from tests.networks.neutron import on
from tests.networks.test_blocks import zone_of

OWN = ["site-003", "site-002"]


def name_sites(fleet, sites, client=None):
    path = f"/fleet/v1/projects/{fleet.tenant.project_id}/sites"
    return (client or fleet.admin).put(path, {"project_sites": {"sites": sites}})


def zones(client):
    listed = client.get(f"{COMPUTE}/os-availability-zone").expect(200).json
    return [zone["zoneName"] for zone in listed["availabilityZoneInfo"]]


def test_it_sees_only_those_zones_until_the_list_is_emptied(fleet, stranger):
    name_sites(fleet, OWN, fleet.tenant).expect(403)
    name_sites(fleet, ["nowhere"]).expect(400)
    name_sites(fleet, OWN * 51).expect(400)
    name_sites(fleet, OWN * 2).expect(200)
    shown = fleet.tenant.get(f"/fleet/v1/projects/{fleet.tenant.project_id}/sites").expect(200)
    assert shown.json == {"project_sites": {"sites": OWN}}
    assert (zones(fleet.tenant), zones(stranger.client)) == (sorted(OWN), fleet.sites)
    name_sites(fleet, []).expect(200)
    assert zones(fleet.tenant) == fleet.sites


@pytest.mark.parametrize("has_keys", [False, True])
def test_launches_fill_those_sites_in_order_and_no_other(fleet, has_keys):
    name_sites(fleet, OWN).expect(200)
    fleet.admin.set_limits(fleet.tenant.project_id, instances=-1, cores=-1, ram=-1).expect(200)
    landed = []
    while True:
        reply = fleet.tenant.launch(8, key=f"k{len(landed)}" if has_keys else None)
        if reply.expect(202, 409).status == 409:
            break
        landed.append(zone_of(fleet, reply.id))
    assert landed == sorted(landed, key=OWN.index) and set(landed) == set(OWN)
    assert b"of the project's" in reply.body


def test_a_floating_address_that_names_no_site_binds_to_a_server_there(fleet, neutron):
    """As kubespray and Cluster API make it, through another site's endpoint."""
    name_sites(fleet, OWN).expect(200)
    neutron.router(network := neutron.network(site="site-004"))
    floating, port = neutron.floating().expect(201).json["floatingip"], neutron.port(network)
    assert site_number_of(port["id"]) == fleet.groups[OWN[0]].number
    assert zone_of(fleet, fleet.tenant.boot(**on(network))) == OWN[0]
    fleet.tenant.boot(site=OWN[0], **on(port))
    neutron.put("floatingip", floating, port_id=port["id"]).expect(200)


@pytest.mark.parametrize("hint", ["near", "group"])
def test_a_hint_leads_to_no_other_site(fleet, hint):
    name_sites(fleet, OWN).expect(200)
    body = {"server_group": {"name": "together", "policy": "affinity"}}
    group = fleet.tenant.post(f"{COMPUTE}/os-server-groups", body).json["server_group"]["id"]
    hints = {"os:scheduler_hints": {hint: group if hint == "group" else "site-001"}}
    server = {"name": "vm", "flavorRef": flavor_id(1), "imageRef": IMAGE_ID, "networks": "none"}
    launched = fleet.tenant.post(f"{COMPUTE}/servers", {"server": server} | hints).expect(202)
    assert zone_of(fleet, launched.id) in OWN
