"""Placement shows the same hosts as Nova does, with their room and use."""

from simulation.fleet.client import COMPUTE

PROVIDERS = "/placement/resource_providers"


def at_version(text):
    return {"openstack-api-version": f"placement {text}"}


def test_each_host_is_a_provider_with_its_size_and_use(fleet):
    admin = fleet.admin
    fleet.tenant.boot(2, "site-002")
    hosts = admin.get(f"{COMPUTE}/os-hypervisors/detail").json["hypervisors"]
    providers = admin.get(PROVIDERS, at_version("1.14")).expect(200).json["resource_providers"]
    assert sum(host["vcpus_used"] for host in hosts) == 2
    for host, provider in zip(hosts, providers, strict=True):
        assert (provider["uuid"], provider["name"]) == (host["id"], host["hypervisor_hostname"])
        assert provider["parent_provider_uuid"] is None
        links = {
            link["rel"]: admin.get(link["href"]).expect(200).json for link in provider["links"]
        }
        assert links["self"]["uuid"] == host["id"] and "root_provider_uuid" not in links["self"]
        for name, field in (("VCPU", "vcpus"), ("MEMORY_MB", "memory_mb"), ("DISK_GB", "local_gb")):
            assert links["inventories"]["inventories"][name]["total"] == host[field]
            assert links["usages"]["usages"][name] == host[f"{field}_used"]


def test_what_it_does_not_serve_is_refused_in_placements_shape(fleet):
    admin = fleet.admin
    (error,) = admin.get(PROVIDERS, at_version("1.15")).expect(406).json["errors"]
    assert "1.14" in error["detail"]
    admin.get(f"{PROVIDERS}?resources=VCPU:1").expect(400)
    admin.get(f"{PROVIDERS}/site-001-host-01/inventories").expect(404)


def test_a_search_finds_a_provider_or_is_refused_while_its_site_is_cut(make_fleet):
    fleet = make_fleet(sites=4)
    admin, url = fleet.admin, f"{PROVIDERS}?name=site-004-host-01"
    (provider,) = admin.get(url).json["resource_providers"]
    assert admin.get(f"{PROVIDERS}?uuid={provider['uuid']}").json == admin.get(url).json
    assert admin.get(f"{PROVIDERS}?name=other").json == {"resource_providers": []}
    fleet.cut("site-004")
    admin.get(url).expect(503)
    admin.get(f"{PROVIDERS}/{provider['uuid']}/usages").expect(503)
    assert admin.get(PROVIDERS).expect(200).headers["skerry-unavailable-sites"] == "1"
