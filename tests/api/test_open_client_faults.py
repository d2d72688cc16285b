"""Open bugs that stock clients meet. Each reason names its entry in the journal."""

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.images import IMAGES
from simulation.fleet.sets import template
from tests.compute.sets.owner import OwnedSet
from tests.compute.sets.test_requests import IDENTITY, PASSWORD
from tests.images.owner import DATA, new_image, settled, show, uploaded
from tests.networks.neutron import Neutron

SDK = {"user-agent": "openstacksdk/4.13.0"}


def open_bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


@open_bug("upload-repeated-after-a-503")
def test_an_upload_that_the_sdk_repeats_makes_no_image_without_its_data(make_fleet):
    fleet, headers = make_fleet(sites=4), SDK | {"content-type": "application/octet-stream"}
    tenant = fleet.tenant.at("site-004")
    file = f"{IMAGES}/{(image_id := new_image(tenant))}/file"
    fleet.cut("site-004")
    status = tenant.put(file, DATA, headers).status
    fleet.heal()
    fleet.world.run_for(10)
    if status == 503:  # The client sends what it has yet to read.
        tenant.put(file, b"", headers)
    image = show(tenant, image_id)
    assert image["status"] != "active" or image["size"] == len(DATA)


@open_bug("sdk-takes-a-refused-download-for-data")
def test_a_refused_download_makes_the_sdk_fail(fleet):
    site = settled(fleet, image_id := uploaded(fleet.tenant))
    fleet.world.run_for(5)
    fleet.cut(site)
    fleet.world.run_for(10)
    assert fleet.tenant.at(site).get(f"{IMAGES}/{image_id}/file", SDK).status == 303


@open_bug("sdk-takes-a-refused-download-for-data")
def test_a_refused_import_makes_the_sdk_fail(fleet):
    path, body = f"{IMAGES}/{new_image(fleet.tenant)}/import", {"method": {"name": "glance-direct"}}
    assert fleet.tenant.post(path, body, SDK).status == 303


@open_bug("colleagues-put-rolls-a-set")
def test_a_template_that_is_sent_as_it_was_shown_replaces_no_server(fleet):
    tenant, pairs, pair = fleet.tenant, f"{COMPUTE}/os-keypairs", {"keypair": {"name": "deploy"}}
    tenant.post(pairs, pair).expect(200, 201)
    web = OwnedSet(tenant, server=template(2) | {"key_name": "deploy"}, min_ready_s=0).whole()
    before = web.ids()
    user = f"{IDENTITY}/projects/{tenant.project_id}/users/{fleet.new_tenant('bo').user_id}"
    fleet.admin.put(f"{user}/roles/member").expect(204)
    web.client = fleet.anonymous.login("bo", PASSWORD, "demo")
    web.client.post(pairs, pair).expect(200, 201)
    body = {"server_set": {"server": web.show()["server"]}}
    web.client.put(web.url, body).expect(200, 400, 409)
    fleet.world.run_for(15)
    assert web.ids() == before


@open_bug("resized-member-reads-as-up-to-date")
def test_a_set_is_not_whole_with_a_server_of_another_flavor(fleet):
    web = OwnedSet(fleet.tenant, server=template(2), per_site=1).whole()
    (server_id,) = web.ids()
    for action in ({"resize": {"flavorRef": "c4"}}, {"confirmResize": None}):
        fleet.tenant.post(f"{COMPUTE}/servers/{server_id}/action", action)
        fleet.world.run_for(6)
    assert not web.show()["is_whole"] or [s.flavor.id for s in web.members()] == ["c2"]


@open_bug("metadata-key-cannot-be-removed")
def test_a_key_with_a_slash_is_refused_or_can_be_removed(fleet):
    tenant = fleet.tenant
    path = f"{COMPUTE}/servers/{tenant.boot(2)}/metadata"
    tenant.post(path, {"metadata": {"k8s.io/role": "web"}}).expect(200, 400)
    tenant.delete(f"{path}/k8s.io/role")
    assert tenant.get(path).json == {"metadata": {}}


@open_bug("novas-proxy-refuses-an-ipv6-rule")
def test_novas_proxy_takes_a_rule_for_an_ipv6_network(fleet):
    group = Neutron(fleet.tenant).make("security_group", name="web")
    ports = {"ip_protocol": "tcp", "from_port": 80, "to_port": 80}
    body = {"security_group_rule": {"parent_group_id": group["id"], "cidr": "::/0", **ports}}
    version = {"openstack-api-version": "compute 2.1"}
    assert fleet.tenant.post(f"{COMPUTE}/os-security-group-rules", body, version).status == 200
