"""Open bugs that stock clients meet. Each reason names its entry in the journal."""

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.sets import template
from tests.compute.sets.owner import OwnedSet
from tests.compute.sets.test_requests import IDENTITY, PASSWORD
from tests.networks.neutron import Neutron


def open_bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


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
