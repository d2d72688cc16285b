"""Answers on which a stock client would act wrongly."""

import pytest

from simulation.fleet.client import COMPUTE

NETWORK = "/network/v2.0"


@pytest.mark.parametrize("part", ["", "/os-extra_specs"])
def test_a_deleted_flavor_is_not_found(fleet, part):
    fleet.admin.delete(f"{COMPUTE}/flavors/c2").expect(202)
    fleet.tenant.get(f"{COMPUTE}/flavors/c2{part}").expect(404)


@pytest.mark.xfail(strict=True, reason="A cut site's aggregate reads as absent, and gets a twin")
def test_making_sure_of_an_aggregate_during_a_cut_leaves_one(make_fleet):
    fleet = make_fleet(sites=4, replicas=1)

    def listed(admin):
        return admin.get(f"{COMPUTE}/os-aggregates").expect(200).json["aggregates"]

    def make_sure(admin):
        if not listed(admin):
            admin.post(f"{COMPUTE}/os-aggregates", {"aggregate": {"name": "gpu"}})

    make_sure(fleet.admin.at("site-004"))
    assert len(listed(fleet.admin)) == 1
    fleet.cut("site-004")
    make_sure(fleet.admin)
    fleet.heal()
    fleet.world.run_for(15)
    assert len(listed(fleet.admin)) == 1


@pytest.mark.xfail(strict=True, reason="A security group is still there after its delete's 204")
def test_a_security_group_is_gone_if_its_delete_succeeds(fleet):
    (group,) = fleet.tenant.get(f"{NETWORK}/security-groups").json["security_groups"]
    path = f"{NETWORK}/security-groups/{group['id']}"
    assert fleet.admin.delete(path).status >= 400 or fleet.admin.get(path).status == 404


@pytest.mark.xfail(strict=True, reason="The list of subnets has only the endpoint's own")
def test_every_listed_network_has_its_subnet_listed(fleet):
    networks = fleet.tenant.get(f"{NETWORK}/networks").json["networks"]
    subnets = fleet.tenant.get(f"{NETWORK}/subnets").expect(200).json["subnets"]
    assert {each["network_id"] for each in subnets} == {each["id"] for each in networks}


def test_a_name_that_is_no_valid_pattern_finds_its_server(fleet):
    server_id = fleet.tenant.boot(name="c++-builder")
    found = fleet.tenant.list("name=c%2B%2B-builder").expect(200).json["servers"]
    assert [server["id"] for server in found] == [server_id]


@pytest.mark.parametrize("control", ["\x7f", "\x9b"])
def test_a_name_holds_no_control_character(fleet, control):
    fleet.tenant.launch(name=f"vm{control}").expect(400)
