"""What was built from permitted parts can still be listed, changed and kept."""

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.largest import largest_labels
from tests.compute.sites import new_flavor

pytestmark = pytest.mark.slow

HOSTS = 110


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=2, replicas=1, region_replicas=1, index_nodes=1, hosts=HOSTS)


def label_hosts(fleet, numbers):
    admin, hosts = fleet.admin, fleet.layout.host_specs("site-001")
    made = admin.post(f"{COMPUTE}/os-aggregates", {"aggregate": {"name": str(numbers.start)}})
    path = f"{COMPUTE}/os-aggregates/{made.json['aggregate']['id']}/action"
    for number in numbers:
        admin.post(path, {"add_host": {"host": hosts[number].name}}).expect(200)
    return admin.post(path, {"set_metadata": {"metadata": largest_labels("key")}})


def test_hosts_with_large_aggregates_are_listed_at_another_site(fleet):
    for first in range(3):
        label_hosts(fleet, range(first, HOSTS, 3)).expect(200)
    listed = fleet.admin.at("site-002").get(f"{COMPUTE}/os-hypervisors").expect(200)
    count = len(listed.json["hypervisors"])
    assert count == 2 * HOSTS


def test_a_large_aggregate_can_be_changed(fleet):
    label_hosts(fleet, range(HOSTS)).expect(200)


def test_a_flavor_finds_its_hosts_by_a_large_aggregate(fleet):
    label_hosts(fleet, range(7, 8)).expect(200)
    key, value = min(largest_labels("key").items(), key=lambda item: len(item[0]))
    label_hosts(fleet, range(8, 9)).expect(200)
    made = fleet.admin.get(f"{COMPUTE}/os-aggregates").json["aggregates"][0]
    change = {"set_metadata": {"metadata": {key: None, "gpu": value}}}
    fleet.admin.post(f"{COMPUTE}/os-aggregates/{made['id']}/action", change).expect(200)
    flavor = new_flavor(fleet, "gpu")
    specs = {"extra_specs": {"aggregate_instance_extra_specs:gpu": value}}
    fleet.admin.post(f"{COMPUTE}/flavors/{flavor}/os-extra_specs", specs).expect(200)
    server = fleet.admin.show(fleet.admin.boot(flavorRef=flavor)).server
    assert [server["OS-EXT-SRV-ATTR:host"]] == made["hosts"]


def test_a_site_takes_no_more_aggregates_than_it_can_list(fleet):
    statuses = [label_hosts(fleet, range(n, n)).status for n in range(HOSTS)]
    assert set(statuses) == {200, 400}
    listed = fleet.admin.at("site-002").get(f"{COMPUTE}/os-aggregates").expect(200)
    assert len(listed.json["aggregates"]) == HOSTS


def test_the_changes_that_a_node_remembers_are_bounded_in_bytes(fleet):
    server_id = fleet.tenant.boot()
    for number in range(300):
        body = {"metadata": largest_labels(str(number))}
        fleet.tenant.put(f"{COMPUTE}/servers/{server_id}/metadata", body).expect(200)
    fleet.world.run_for(60)
    feeds = fleet.leader("site-001").program.store.replica.machine.feeds._feeds.values()
    held = sum(len(change.after or b"") for feed in feeds for change in feed.changes)
    assert held < 32 << 20
