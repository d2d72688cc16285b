"""A host or an aggregate that exists is never called missing."""

import asyncio

import pytest

from simulation.fleet import COMPUTE, Fleet, Layout
from simulation.fleet.layout import member
from skerry.compute.orders import HostSpec
from skerry.compute.site.aggregates import Aggregates
from skerry.compute.site.host_admin import HostAdmin
from skerry.directory.feed import FeedReader
from skerry.directory.membership import Memberships
from skerry.mapper import replace
from skerry.net.topology import Group

AGGREGATES, HYPERVISORS = f"{COMPUTE}/os-aggregates", f"{COMPUTE}/os-hypervisors"
SERVICES = f"{COMPUTE}/os-services"


def new_aggregate(admin, **fields):
    made = admin.post(AGGREGATES, {"aggregate": {"name": "rack", **fields}}).expect(200)
    return f"{AGGREGATES}/{made.json['aggregate']['id']}"


def add_host(admin, aggregate, host):
    return admin.post(f"{aggregate}/action", {"add_host": {"host": host}})


def register(fleet, site, name):
    hosts = HostAdmin(fleet.operator.program)
    return fleet.operator.run(hosts.register(None, site, [HostSpec(name, 1, 1024, 10)]))[0]


def before_2_53(admin, method, url, body=None):
    return admin.request(method, url, body, headers={"OpenStack-API-Version": "compute 2.52"})


# Each asks for one host, as an admin at site-001.
LOOK_UPS = {
    "name": lambda admin, host: admin.get(f"{HYPERVISORS}/{host.name}"),
    "id": lambda admin, host: admin.get(f"{HYPERVISORS}/{host.id}"),
    "number": lambda admin, host: admin.get(f"{HYPERVISORS}/{host.number}"),
    "pattern": lambda admin, host: admin.get(
        f"{HYPERVISORS}?hypervisor_hostname_pattern={host.name}"
    ),
    "marker": lambda admin, host: admin.get(f"{HYPERVISORS}?marker={host.id}"),
    "search": lambda admin, host: before_2_53(admin, "GET", f"{HYPERVISORS}/{host.name}/search"),
    "servers": lambda admin, host: before_2_53(admin, "GET", f"{HYPERVISORS}/{host.name}/servers"),
    "services": lambda admin, host: admin.get(f"{SERVICES}?host={host.name}"),
    "enable": lambda admin, host: admin.put(f"{SERVICES}/{host.id}", {"status": "enabled"}),
    "old enable": lambda admin, host: before_2_53(
        admin, "PUT", f"{SERVICES}/enable", {"host": host.name, "binary": "nova-compute"}
    ),
}


def statuses(admin, host):
    return {name: look_up(admin, host).status for name, look_up in LOOK_UPS.items()}


@pytest.fixture
def unheard_of_site(fleet, monkeypatch):
    """A running site that has joined, while the news has yet to reach site-001."""
    monkeypatch.setattr(FeedReader, "_pull", lambda *_, **__: asyncio.sleep(1))
    monkeypatch.setattr("skerry.directory.marks.is_genuine", lambda *_: False)  # Nor by trustees.
    fleet.world.run_for(5)
    name, position = "site-009", fleet.groups["site-003"].position
    site = Group(name, "site", 9, "region-01", (member(f"{name}/node-1", name),), False, position)
    fleet.add_group(site)
    fleet.operator.run(Memberships(fleet.operator.program).put(None, site))
    fleet.operator.program.topology.put(site)
    for process in (*fleet.nodes(name), fleet.agent(name)):
        process.start()
    fleet.wait_until_serving()
    fleet.world.run_for(5)
    assert fleet.endpoint("site-001").program.homes.topology.find(name) is None
    return name


def test_an_aggregate_refuses_another_sites_host_and_says_where_it_is(fleet):
    aggregate = new_aggregate(fleet.admin)
    refusal = add_host(fleet.admin, aggregate, "site-003-host-01").expect(409)
    assert b"availability_zone site-003" in refusal.body
    add_host(fleet.admin, aggregate, "site-003-host-99").expect(404)
    add_host(fleet.admin, f"{AGGREGATES}/199999", "site-003-host-01").expect(404)
    fleet.cut("site-003")
    add_host(fleet.admin, aggregate, "site-003-host-01").expect(503)
    assert fleet.admin.get(aggregate).json["aggregate"]["hosts"] == []


def test_a_host_joins_and_leaves_an_aggregate_by_its_id(fleet):
    host, aggregate = register(fleet, "site-001", "rack7"), new_aggregate(fleet.admin)
    assert add_host(fleet.admin, aggregate, host.id).json["aggregate"]["hosts"] == ["rack7"]
    removal = {"remove_host": {"host": host.id}}
    assert fleet.admin.post(f"{aggregate}/action", removal).json["aggregate"]["hosts"] == []
    fleet.admin.post(f"{aggregate}/action", removal).expect(404)


def test_hosts_are_listed_by_their_sites_names_whichever_site_is_numbered_first(world):
    class ThirdSiteIsTheHub(Layout):
        def groups(self):
            return [
                replace(group, number=4 - group.number) if group.kind == "site" else group
                for group in super().groups()
            ]

    fleet = Fleet(world, ThirdSiteIsTheHub()).start()
    names = [f"{site}-host-0{n}" for site in sorted(fleet.sites) for n in (1, 2)]
    for site in fleet.sites:
        admin = fleet.admin.at(site)
        hypervisors = admin.get(HYPERVISORS).json["hypervisors"]
        assert [each["hypervisor_hostname"] for each in hypervisors] == names
        assert [each["host"] for each in admin.get(SERVICES).json["services"]] == names
    add_host(fleet.admin, new_aggregate(fleet.admin), names[0]).expect(200)


# The last two look as if they belonged to site-002.
@pytest.mark.parametrize("name", ["site-003-host-03", "rack7", "site-002-spare", "200099"])
def test_a_host_at_a_cut_site_is_unavailable_and_not_missing(fleet, name):
    host = register(fleet, "site-003", name)
    assert statuses(fleet.admin, host) == dict.fromkeys(LOOK_UPS, 200)
    fleet.world.run_for(2)
    fleet.cut("site-003")
    assert statuses(fleet.admin, host) == dict.fromkeys(LOOK_UPS, 503) | {"marker": 200}
    fleet.admin.delete(f"{SERVICES}/{name}").expect(503)
    fleet.admin.launch(availability_zone=f":{name}").expect(503)


def test_a_cut_site_finds_its_own_hosts(fleet):
    host = register(fleet, "site-001", "rack7")
    aggregate = new_aggregate(fleet.admin, availability_zone="site-001")
    fleet.cut("site-001")
    assert statuses(fleet.admin, host) == dict.fromkeys(LOOK_UPS, 200) | {"marker": 503}
    add_host(fleet.admin, aggregate, "rack7").expect(200)


def test_hosts_are_found_without_a_listing_index(fleet):
    host = register(fleet, "site-003", "rack7")
    for node in fleet.nodes("region-01"):
        node.kill()
    assert statuses(fleet.admin, host) == dict.fromkeys(LOOK_UPS, 200)


@pytest.mark.parametrize("site", ["site-001", "site-003"])
def test_a_host_is_not_missing_just_after_a_restart(fleet, site):
    host = register(fleet, "site-003", "rack7")
    for name, look_up in LOOK_UPS.items():
        for node in fleet.nodes(site):
            node.kill()
            node.start()
        fleet.world.run_until(lambda: fleet.nodes(site)[0].program, what="the node to start")
        assert look_up(fleet.admin, host).status in (200, 503), name


def test_a_host_is_missing_once_every_site_has_said_so(fleet):
    host = register(fleet, "site-003", "rack7")
    fleet.admin.delete(f"{SERVICES}/{host.id}").expect(204)
    expected = dict.fromkeys(LOOK_UPS, 404) | {"marker": 400, "services": 200}
    assert statuses(fleet.admin, host) == expected


@pytest.mark.parametrize("look_up", ["name", "id", "number", "pattern", "marker", "services"])
def test_a_host_is_found_at_a_site_that_has_just_joined(fleet, unheard_of_site, look_up):
    host = register(fleet, unheard_of_site, "rack7")
    reply = LOOK_UPS[look_up](fleet.admin, host).expect(200)
    assert look_up == "marker" or b"rack7" in reply.body


def test_an_aggregate_is_found_at_a_site_that_has_just_joined(fleet, unheard_of_site):
    made = fleet.operator.run(Aggregates(fleet.operator.program).create(None, "a", unheard_of_site))
    fleet.admin.get(f"{AGGREGATES}/{made.id}").expect(200)
    fleet.admin.get(f"{AGGREGATES}/1000001").expect(404)
    fleet.cut("site-001")
    fleet.admin.get(f"{AGGREGATES}/1000001").expect(503)


def test_a_launch_finds_a_site_that_has_just_joined(fleet, unheard_of_site):
    fleet.tenant.at("site-001").launch(site=unheard_of_site).expect(202)
    fleet.tenant.at("site-001").launch(site="nowhere").expect(400)
    fleet.cut("site-001")
    fleet.tenant.at("site-001").launch(site="nowhere").expect(503)
