"""An admin's list of hosts has every site's, or is refused."""

import pytest

from tests.api.compute.test_host_look_ups import AGGREGATES, HYPERVISORS, SERVICES, register

PROVIDERS = "/placement/resource_providers"
LISTS = [HYPERVISORS, f"{HYPERVISORS}/detail", SERVICES, PROVIDERS]


def rows(admin, path):
    return next(iter(admin.get(path).expect(200).json.values()))


def ids(admin, path):
    return [row.get("id") or row["uuid"] for row in rows(admin, path)]


@pytest.fixture
def far(fleet):
    host = register(fleet, "site-003", "far-away")
    fleet.world.run_for(5)
    return host


@pytest.mark.parametrize("path", LISTS)
def test_a_list_of_hosts_has_those_of_a_silent_site(fleet, far, path):
    admin = fleet.admin.at("site-001")
    before = ids(admin, path)
    fleet.cut("site-003")
    assert far.name.encode() in admin.get(path).body
    assert ids(admin, path) == before


@pytest.mark.parametrize("path", [HYPERVISORS, SERVICES, f"{HYPERVISORS}?with_servers=true"])
def test_only_a_silent_sites_hosts_read_as_unknown(fleet, far, path):
    admin = fleet.admin.at("site-001")
    there = {row["id"] for row in rows(admin, SERVICES) if row["zone"] == far.site}
    fleet.cut("site-003")
    for field in ("state", "status"):
        assert {row["id"] for row in rows(admin, path) if row[field] == "UNKNOWN"} == there


def test_a_silent_sites_host_is_a_marker_but_never_reads_as_empty(fleet, far):
    admin = fleet.admin.at("site-001")
    fleet.cut("site-003")
    listed = ids(admin, HYPERVISORS)
    assert ids(admin, f"{HYPERVISORS}?marker={far.id}") == listed[listed.index(far.id) + 1 :]
    search = f"{HYPERVISORS}?hypervisor_hostname_pattern=-"
    assert ids(admin, search) == listed
    admin.get(f"{search}&with_servers=true").expect(503)


def test_a_host_that_was_removed_before_the_cut_is_not_listed(fleet, far):
    admin = fleet.admin.at("site-001")
    admin.delete(f"{SERVICES}/{far.id}").expect(204)
    fleet.world.run_for(35)
    fleet.cut("site-003")
    assert far.id not in ids(admin, SERVICES)


@pytest.mark.parametrize("path", [*LISTS, AGGREGATES])
def test_a_cut_site_lists_only_its_own_when_that_is_asked_for(fleet, path):
    admin = fleet.admin.at("site-003")
    fleet.cut("site-003")
    assert b"partial=true" in admin.get(path).expect(503).body
    assert b"site-001" not in admin.get(f"{path}?partial=true").expect(200).body
    admin.get(f"{path}?partial=perhaps").expect(400)


@pytest.mark.parametrize(
    "path", [f"{HYPERVISORS}?hypervisor_hostname_pattern", f"{SERVICES}?host", f"{PROVIDERS}?name"]
)
def test_a_cut_site_finds_its_own_host_by_name(fleet, far, path):
    admin = fleet.admin.at("site-003")
    fleet.cut("site-003")
    assert ids(admin, f"{path}={far.name}") == [far.id]
