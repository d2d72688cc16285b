"""The guide moves a floating address at a cut site with the stock client."""

import pytest

OPEN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/cut-site-needs-a-floating-id.md"
)


def found_as_by_the_sdk(neutron, given):
    reply = neutron.get("floatingip", {"id": given})
    if reply.status != 404:
        return reply.expect(200).json["floatingip"]
    return next(row for row in neutron.listed("floatingip") if row["floating_ip_address"] == given)


@pytest.mark.parametrize("field", ["id", pytest.param("floating_ip_address", marks=OPEN)])
def test_a_cut_site_finds_its_own_floating_address(fleet, neutron, field):
    there = neutron.at("site-004")
    floating = there.floating().expect(201).json["floatingip"]
    fleet.world.run_for(5)
    fleet.cut("site-004")
    fleet.world.run_for(10)
    assert found_as_by_the_sdk(there, floating[field])["id"] == floating["id"]
