"""The guide moves a floating address at a cut site with the stock client."""

import pytest

from tests.networks.neutron import ROOT, Neutron


def found_as_by_the_sdk(neutron, given):
    reply = neutron.get("floatingip", {"id": given})
    if reply.status != 404:
        return reply.expect(200).json["floatingip"]
    return next(row for row in neutron.listed("floatingip") if row["floating_ip_address"] == given)


@pytest.mark.parametrize("field", ["id", "floating_ip_address"])
def test_a_cut_site_finds_its_own_floating_address(fleet, neutron, field):
    there = neutron.at("site-004")
    floating = there.floating().expect(201).json["floatingip"]
    fleet.world.run_for(5)
    fleet.cut("site-004")
    fleet.world.run_for(10)
    assert found_as_by_the_sdk(there, floating[field])["id"] == floating["id"]


def test_a_cut_site_finds_no_other_address_and_gives_no_list(fleet, neutron):
    there = neutron.at("site-004")
    there.floating().expect(201)
    far = neutron.at("site-002").floating().expect(201).json["floatingip"]
    foreign = Neutron(fleet.admin).at("site-004").floating().expect(201).json["floatingip"]
    fleet.world.run_for(5)
    fleet.cut("site-004")
    fleet.world.run_for(10)
    for other in (far, foreign):
        there.get("floatingip", {"id": other["floating_ip_address"]}).expect(404)
    there.client.get(f"{ROOT}/floatingips").expect(503)


def test_an_address_serves_as_an_id_only_while_a_site_keeps_the_list_from_working(fleet, neutron):
    there = neutron.at("site-004")
    floating = there.floating().expect(201).json["floatingip"]
    neutron.at("site-002").floating().expect(201)
    by_address = {"id": floating["floating_ip_address"]}
    there.get("floatingip", by_address).expect(404)
    fleet.cut("site-002")
    assert there.get("floatingip", by_address).expect(200).json["floatingip"] == floating
