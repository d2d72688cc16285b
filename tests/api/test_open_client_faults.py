"""Open bugs that stock clients meet. Each reason names its entry in the journal."""

import pytest

from simulation.fleet.client import COMPUTE
from tests.networks.neutron import Neutron


def open_bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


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
