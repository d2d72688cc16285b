"""Answers on which a stock client would act wrongly."""

from urllib.parse import quote

import pytest

from simulation.fleet.client import COMPUTE
from tests.compute.sites import Site

NETWORK = "/network/v2.0"


@pytest.mark.parametrize("part", ["", "/os-extra_specs"])
def test_a_deleted_flavor_is_not_found(fleet, part):
    fleet.admin.delete(f"{COMPUTE}/flavors/c2").expect(202)
    fleet.tenant.get(f"{COMPUTE}/flavors/c2{part}").expect(404)


@pytest.mark.parametrize("who", ["tenant", "admin"])
def test_a_deleted_flavor_is_shown_only_while_a_server_names_it_by_id_alone(make_fleet, who):
    fleet, path = make_fleet(sites=4, replicas=1), f"{COMPUTE}/flavors/c2"
    owner, other = (fleet.tenant, fleet.admin)[:: 1 if who == "tenant" else -1]
    owner, other = owner.using("2.46"), other.using("2.46")
    server_id = owner.boot(2, "site-004")
    owner.boot(1)
    fleet.admin.delete(path).expect(202)
    fleet.world.run_for(5)
    assert owner.get(path).expect(200).json["flavor"]["vcpus"] == 2
    owner.using("2.47").get(path).expect(404)
    other.get(path).expect(404)
    owner.launch(2).expect(400)

    fleet.cut("site-004")
    fleet.world.run_for(20)
    for site in ("site-001", "site-004"):
        owner.at(site).get(path).expect(200)
    fleet.heal()
    fleet.world.run_for(10)
    owner.destroy(server_id).expect(204)
    fleet.world.run_for(10)
    owner.get(path).expect(404)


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


def test_a_security_group_is_gone_if_its_delete_succeeds(fleet):
    (group,) = fleet.tenant.get(f"{NETWORK}/security-groups?name=default").json["security_groups"]
    path = f"{NETWORK}/security-groups/{group['id']}"
    assert fleet.admin.delete(path).status >= 400 or fleet.admin.get(path).status == 404


def test_a_deleted_security_group_has_a_successor_that_its_servers_are_in(fleet):
    tenant, url = fleet.tenant, f"{NETWORK}/security-groups"
    server_id, seen = tenant.boot(networks="auto"), []
    for _ in range(2):
        (group,) = tenant.get(f"{url}?name=default").json["security_groups"]
        (port,) = tenant.get(f"{NETWORK}/ports?device_id={server_id}").json["ports"]
        assert port["security_groups"] == [group["id"]] and group["id"] not in seen
        tenant.launch(security_groups=[{"name": group["id"]}]).expect(202)
        fleet.admin.delete(f"{url}/{group['id']}").expect(204)
        fleet.admin.at("site-002").delete(f"{url}/{group['id']}").expect(404)
        tenant.launch(security_groups=[{"name": group["id"]}]).expect(400)
        seen.append(group["id"])


@pytest.mark.parametrize("site", [None, "site-002"])
def test_a_keyed_launch_is_repeated_after_its_security_group_is_deleted(fleet, site):
    tenant, url = fleet.tenant, f"{NETWORK}/security-groups"
    (group,) = tenant.get(f"{url}?name=default").json["security_groups"]
    named = [{"name": group["id"]}]
    first = tenant.launch(1, site, "key", name="vm", security_groups=named).expect(202)
    fleet.admin.delete(f"{url}/{group['id']}").expect(204)
    again = tenant.launch(1, site, "key", name="vm", security_groups=named).expect(202)
    assert again.id == first.id
    tenant.launch(1, site, "other", name="vm", security_groups=named).expect(400)
    tenant.launch(1, site, "key", name="vm", security_groups=[{"name": "web"}]).expect(409)


def test_every_network_that_takes_servers_has_its_subnet_listed(fleet):
    networks = fleet.tenant.get(f"{NETWORK}/networks?router:external=false").json["networks"]
    subnets = fleet.tenant.get(f"{NETWORK}/subnets").expect(200).json["subnets"]
    assert {each["network_id"] for each in subnets} == {each["id"] for each in networks}


def test_a_cut_sites_subnet_is_listed_as_it_last_was(make_fleet):
    fleet = make_fleet(sites=4, replicas=1)
    Site(fleet, "site-004").configure(network="192.0.2.0/24")
    fleet.world.run_for(2)
    fleet.cut("site-004")

    def cidrs(site):
        listed = fleet.tenant.at(site).get(f"{NETWORK}/subnets").expect(200)
        return [subnet["cidr"] for subnet in listed.json["subnets"]]

    assert cidrs("site-001") == ["10.0.64.0/18", "10.0.128.0/18", "10.0.192.0/18", "192.0.2.0/24"]
    assert cidrs("site-004") == [None, None, None, "192.0.2.0/24"]


def test_a_cut_sites_aggregates_are_listed_as_they_last_were(make_fleet):
    fleet = make_fleet(sites=4, replicas=1)
    inside, url = fleet.admin.at("site-004"), f"{COMPUTE}/os-aggregates"
    kept, gone = (inside.post(url, {"aggregate": {"name": n}}).json["aggregate"] for n in "ab")
    fleet.world.run_for(2)
    inside.post(f"{url}/{kept['id']}/action", {"add_host": {"host": "site-004-host-01"}})
    inside.delete(f"{url}/{gone['id']}").expect(200)
    fleet.world.run_for(2)
    before = fleet.admin.get(url).json
    assert [each["hosts"] for each in before["aggregates"]] == [["site-004-host-01"]]
    fleet.cut("site-004")
    assert fleet.admin.get(url).expect(200).json == before
    fleet.admin.delete(f"{url}/{kept['id']}").expect(503, 504)
    fleet.admin.post(url, {"aggregate": {"name": "new"}}).expect(200)


def test_a_cut_site_creates_no_aggregate(make_fleet):
    fleet = make_fleet(sites=4, replicas=1)
    inside, url = fleet.admin.at("site-004"), f"{COMPUTE}/os-aggregates"
    fleet.cut("site-004")
    inside.post(url, {"aggregate": {"name": "gpu"}}).expect(503)
    inside.post(url, {"aggregate": {"name": "gpu", "availability_zone": "site-004"}}).expect(503)


def test_a_name_that_is_no_valid_pattern_finds_its_server(fleet):
    server_id = fleet.tenant.boot(name="c++-builder")
    found = fleet.tenant.list("name=c%2B%2B-builder").expect(200).json["servers"]
    assert [server["id"] for server in found] == [server_id]


@pytest.mark.parametrize("name", ["*.example.com", "web[prod-1]", "DOM\\user", "build (é old"])
def test_an_invalid_pattern_finds_the_servers_so_named_or_is_refused(fleet, name):
    fleet.tenant.boot(name="other")
    fleet.tenant.list(f"name={quote(name)}").expect(400)
    wanted = {fleet.tenant.boot(name=name) for _ in range(2)}
    found, marker = [], ""
    while page := fleet.tenant.list(f"name={quote(name)}&limit=1{marker}").json["servers"]:
        found.append(page[0]["id"])
        marker = f"&marker={found[-1]}"
    assert sorted(found) == sorted(wanted)


@pytest.mark.parametrize("control", ["\x7f", "\x9b"])
def test_a_name_holds_no_control_character(fleet, control):
    fleet.tenant.launch(name=f"vm{control}").expect(400)


@pytest.mark.parametrize("version", ["2.1", "2.69"])
def test_the_services_after_the_last_are_none(fleet, version):
    """openstacksdk asks for them whenever it has a limit, which this list ignores."""

    def services(query):
        headers = {"OpenStack-API-Version": f"compute {version}"}
        return fleet.admin.request("GET", f"{COMPUTE}/os-services?{query}", headers=headers)

    first, *rest = services("limit=1").expect(200).json["services"]
    assert services(f"limit=1&marker={first['id']}").json["services"] == rest != []
    assert services(f"limit=1&marker={rest[-1]['id']}").json["services"] == []
    services("marker=none").expect(400)
    fleet.cut(rest[-1]["zone"])
    assert services(f"marker={rest[-1]['id']}").expect(200).json["services"] == []
    services("marker=none").expect(503)
    services(f"marker={first['id']}").expect(200)
