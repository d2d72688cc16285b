"""Nova's rules have no ethertype, so their `cidr` gives it."""

from simulation.fleet.client import COMPUTE
from tests.networks.neutron import Neutron


def test_novas_proxy_takes_a_rule_for_either_kind_of_network(fleet):
    group = Neutron(fleet.tenant).make("security_group", name="web")
    rule = {"parent_group_id": group["id"], "ip_protocol": "tcp", "from_port": 80, "to_port": 80}
    version = {"openstack-api-version": "compute 2.1"}
    for cidr, ethertype in ("::/0", "IPv6"), ("2001:db8::/32", "IPv6"), ("0.0.0.0/0", "IPv4"):
        body = {"security_group_rule": rule | {"cidr": cidr}}
        reply = fleet.tenant.post(f"{COMPUTE}/os-security-group-rules", body, version).expect(200)
        made = reply.json["security_group_rule"]
        assert made["ip_range"] == {"cidr": cidr}
        stored = fleet.tenant.get(f"/network/v2.0/security-group-rules/{made['id']}").json
        assert stored["security_group_rule"]["ethertype"] == ethertype
