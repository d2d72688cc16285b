"""What Skerry lacks is read as empty, and asking for it is refused with its true cause."""

import re

import pytest
from click.testing import CliRunner

from simulation.fleet.client import COMPUTE, IMAGE_ID
from skerry.api.messages import MAX_BODY_BYTES
from skerry.api.request_reader import RequestReader
from skerry.cli import main
from tests.api.things import IDENTITY, NETWORK

ROOT_DISK = {"uuid": IMAGE_ID, "source_type": "image", "destination_type": "local", "boot_index": 0}


def test_lists_of_what_cannot_be_made_are_empty_even_at_a_cut_site(fleet):
    tenant = fleet.tenant.at("site-003").using("2.35")
    fleet.world.run_for(5)
    fleet.cut("site-003")
    for url, member in (
        (f"{COMPUTE}/os-floating-ips", "floating_ips"),
        (f"{NETWORK}/service-providers?service_type=VPN", "service_providers"),
        (f"{NETWORK}/subnetpools?project_id={tenant.project_id}", "subnetpools"),
        (f"{NETWORK}/agents", "agents"),
        (f"{IDENTITY}/groups?domain_id=default", "groups"),
        (f"{IDENTITY}/users/{tenant.user_id}/groups", "groups"),
    ):
        assert tenant.get(url).expect(200).json[member] == []
    tenant.using("2.36").get(f"{COMPUTE}/os-floating-ips").expect(404)


def test_only_the_domain_has_a_subtree(fleet):
    def assignments(query):
        return fleet.admin.get(f"{IDENTITY}/role_assignments?{query}")

    def rows(query):
        return assignments(query).expect(200).json["role_assignments"]

    own = f"scope.project.id={fleet.tenant.project_id}"
    assert [] != rows(own) == rows(f"{own}&include_subtree=True") != rows("")
    assert rows("scope.project.id=default&include_subtree") == rows("")
    assignments("include_subtree=True").expect(400)


def test_a_public_flavor_takes_access_only_before_2_7(fleet):
    url, body = f"{COMPUTE}/flavors/c1/action", {"tenant": fleet.tenant.project_id}
    fleet.admin.using("2.7").post(url, {"addTenantAccess": body}).expect(409)
    reply = fleet.admin.using("2.6").post(url, {"addTenantAccess": body}).expect(200)
    assert reply.json == {"flavor_access": [{"flavor_id": "c1", "tenant_id": body["tenant"]}]}
    fleet.new_tenant("other").launch().expect(202)


@pytest.mark.parametrize(
    ("disk", "cause"),
    [
        ({"destination_type": "volume", "volume_size": 1, "disk_bus": "scsi"}, "virtio"),
        ({"source_type": "blank", "guest_format": "swap", "volume_size": 1}, "swap or ephemeral"),
        ({"disk_bus": "scsi"}, "root disk's disk_bus"),
    ],
)
def test_a_launch_with_another_disk_is_told_what_is_missing(fleet, disk, cause):
    reply = fleet.tenant.launch(block_device_mapping_v2=[ROOT_DISK | disk]).expect(400)
    assert cause in reply.body.decode()


def test_a_hint_and_a_write_to_the_network_are_told_what_is_missing(fleet):
    server = {"name": "web", "flavorRef": "c1", "imageRef": IMAGE_ID}
    hinted = {"server": server, "os:scheduler_hints": {"different_host": ["any"]}}
    reply = fleet.tenant.post(f"{COMPUTE}/servers", hinted).expect(400)
    assert b"scheduler hint 'different_host'" in reply.body
    assert b"subnet pools" in fleet.tenant.post(f"{NETWORK}/subnetpools", {}).expect(501).body


def test_a_large_import_is_not_told_that_a_smaller_one_would_do():
    reader = RequestReader("http://api", {})
    head = b"PUT /image/v2/images/any/stage HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n"
    reader.feed(head % (MAX_BODY_BYTES + 1))
    refusal = reader.arrivals[0].refusal
    assert refusal.status == 400 and b"no import" in refusal.body


@pytest.mark.parametrize(
    ("kind", "fields", "cause"),
    [
        ("subnet", {"ip_version": 6, "ipv6_ra_mode": "slaac"}, "no IPv6"),
        ("subnet", {"subnetpool_id": "a"}, "no subnet pools"),
        ("network", {"provider:segmentation_id": 100}, "no provider networks"),
        ("port", {"qos_policy_id": "a"}, "no QoS"),
    ],
)
def test_a_field_of_a_missing_network_feature_names_that(fleet, kind, fields, cause):
    for body in {kind: fields}, {f"{kind}s": [fields]}:
        if kind != "port" or kind in body:
            assert cause in str(fleet.admin.post(f"{NETWORK}/{kind}s", body).expect(400).json)


def test_a_change_to_a_sites_subnet_names_a_command_that_exists(fleet):
    (subnet,) = fleet.admin.get(f"{NETWORK}/subnets?name=site-001").json["subnets"]
    change = {"subnet": {"dns_nameservers": ["192.0.2.53"]}}
    refusal = fleet.admin.put(f"{NETWORK}/subnets/{subnet['id']}", change).expect(403)
    *words, option = re.findall("`skerry (.*?)`", str(refusal.json))[0].split()
    assert option in CliRunner().invoke(main, [*words, "--help"]).output


def test_text_that_breaks_a_pattern_is_told_the_rule_in_words(fleet):
    tenant, flavor = fleet.tenant, {"id": "a/b", "name": "a", "vcpus": 1, "ram": 1, "disk": 1}
    for refusal, rule in (
        (tenant.launch(name="a\tb"), "such as a tab"),
        (tenant.launch(tags=["a,b"]), "comma"),
        (tenant.post(f"{COMPUTE}/os-keypairs", {"keypair": {"name": "a/b"}}), "only letters"),
        (fleet.admin.post(f"{COMPUTE}/flavors", {"flavor": flavor}), "only a to z"),
    ):
        assert rule in str(refusal.expect(400).json) and b"regex" not in refusal.body
