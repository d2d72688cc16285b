"""Real guests of two tenants on two hosts, whose own networks have the same addresses."""

import base64
import re
import subprocess
from contextlib import ExitStack

import pytest

from skerry.agent.guard.protocol import TAP_PREFIX
from skerry.lab.catalog import BOOTABLE_IMAGE
from skerry.lab.client import SERVERS
from skerry.networks.ids import EXTERNAL_NETWORK
from tests.agent.machines import need_networks, need_real_guests
from tests.lab.guests import SITE
from tests.lab.test_isolation import AGENTS, HOSTS, MACHINES, Site
from tests.lab.waiting import eventually

pytestmark = pytest.mark.slow

NETWORK = "/network/v2.0"
# Each guest serves its name. Each round prints the names that it was given, and "out" if the site's
# gateway answers. "forged" is an answer to a ping from an address that is not its own.
PROBER = """#!/bin/sh
mkdir /www; echo {name} > /www/index.html; httpd -p 22 -h /www; httpd -p 80 -h /www
try() {{ touch /found/$(timeout 3 wget -qO - http://192.168.1.$1:$2/ || echo ../):$2; }}
pings() {{ ping -c 1 -W 2 "$@" > /dev/null; }}
printf '#!/bin/sh\\n[ $1 != bound ] || echo "lease: $interface $ip $router $dns $mtu ."' > /tell
chmod +x /tell
while :; do
    round=$((round + 1)); rm -rf /found; mkdir /found
    try {other} 22 & try {other} 80 & pings {gateway} && touch /found/out; wait
    ip address add 192.168.1.1{other}/32 dev eth0
    pings -I 192.168.1.1{other} 192.168.1.{other} && touch /found/forged
    ip address del 192.168.1.1{other}/32 dev eth0
    if [ -e /sys/class/net/eth1 ]; then
        touch /found/eth1; ip link set eth1 up; udhcpc -qn -O mtu -i eth1 -s /tell
    fi
    echo "round $round:" $(ls /found) .
done 2> /dev/null
"""
# Only red has a router, and only blue has opened port 22.
APART = {
    "red1": {"red2:80", "out"},
    "red2": {"red1:80", "out"},
    "blue1": {"blue2:80", "blue2:22"},
    "blue2": {"blue1:80", "blue1:22"},
}


class TenantSite(Site):
    def send(self, tenant, method, path, body=None):
        return self.tenants[tenant].at(SITE).send(method, path, body)

    def make(self, tenant, kind, **fields):
        path = f"{NETWORK}/{kind.replace('_', '-')}s"
        return self.send(tenant, "POST", path, {kind: fields}).expect(201).json[kind]

    def subnet(self, tenant, cidr, **fields):
        network = self.make(tenant, "network", name=cidr, **fields)
        return self.make(
            tenant,
            "subnet",
            network_id=network["id"],
            cidr=cidr,
            ip_version=4,
            dns_nameservers=["192.0.2.53"],
        )

    def web_of(self, tenant):
        found = self.send(tenant, "GET", f"{NETWORK}/security-groups?name=web").json
        return found["security_groups"][0]["id"]

    def allow(self, tenant, port=None, **rule):
        rule |= {"security_group_id": self.web_of(tenant), "direction": "ingress"}
        rule |= {
            "protocol": "tcp" if port else "icmp",
            "port_range_min": port,
            "port_range_max": port,
        }
        return self.make(tenant, "security_group_rule", **rule)

    def launch_on(self, tenant, number, subnet, zone=SITE, port_first=False):
        name, gateway = f"{tenant}{number}", self.addresses["gateway"]
        script = PROBER.format(name=name, other=13 - number, gateway=gateway).encode()
        server = {"name": name, "flavorRef": "42", "imageRef": BOOTABLE_IMAGE}
        server |= {
            "networks": [{"uuid": subnet["network_id"], "fixed_ip": f"192.168.1.{10 + number}"}],
            "security_groups": [{"name": "web"}],
            "availability_zone": zone,
            "user_data": base64.b64encode(script).decode(),
        }
        if port_first:
            fixed_ips = [{"ip_address": server["networks"][0]["fixed_ip"]}]
            port = self.make(
                tenant,
                "port",
                network_id=subnet["network_id"],
                fixed_ips=fixed_ips,
                security_groups=[self.web_of(tenant)],
            )
            server["networks"] = [{"port": port["id"]}]
        made = self.send(tenant, "POST", SERVERS, {"server": server}).expect(202).json["server"]
        self.servers[name] = self.tenants[tenant], made["id"]
        self.tenants[tenant].wait_for(SITE, made["id"], "ACTIVE")

    def port_of(self, name):
        path = f"{NETWORK}/ports?device_id={self.servers[name][1]}"
        return self.send(name[:-1], "GET", path).json["ports"][0]["id"]

    def from_outside(self, address, port):
        """What the site's gateway is served there."""
        fetch = "timeout", "3", "busybox", "wget", "-qY", "off", "-O-", f"http://{address}:{port}/"
        command = [*self.inside(f"{SITE}/switch"), *fetch]
        return subprocess.run(command, capture_output=True, text=True).stdout.strip()


@pytest.fixture
def site(make_real_fleet, tmp_path):
    need_real_guests(), need_networks()
    with ExitStack() as stack:
        site = TenantSite(make_real_fleet(sites=3, hosts=2, driver="libvirt"), stack, tmp_path)
        subnets = {tenant: site.subnet(tenant, "192.168.1.0/24") for tenant in site.tenants}
        for tenant in site.tenants:
            site.make(tenant, "security_group", name="web")
            site.allow(tenant, 80), site.allow(tenant)
        site.blue_ssh = site.allow("blue", 22)
        router = site.make("red", "router", external_gateway_info={"network_id": EXTERNAL_NETWORK})
        path = f"{NETWORK}/routers/{router['id']}/add_router_interface"
        site.send("red", "PUT", path, {"subnet_id": subnets["red"]["id"]}).expect(200)
        for host, other in ((1, 2), (2, 1)):
            site.desk.run("host", "disable", HOSTS[other])
            for tenant, subnet in subnets.items():
                site.launch_on(tenant, host, subnet)
            site.desk.run("host", "enable", HOSTS[other])
        yield site


def test_networks_groups_and_floating_addresses_hold_through_a_cut_and_restarts(site):
    fields = {"floating_network_id": EXTERNAL_NETWORK, "port_id": site.port_of("red1")}
    floating = site.make("red", "floatingip", **fields)
    address = floating["floating_ip_address"]

    def expect_all_well(behind_it):
        eventually(lambda: site.from_outside(address, 80) == behind_it)
        assert not site.from_outside(address, 22)
        site.expect(**APART)

    expect_all_well("red1")
    site.lab.cut(SITE)
    moved = {"floatingip": {"port_id": site.port_of("red2")}}
    site.send("red", "PUT", f"{NETWORK}/floatingips/{floating['id']}", moved).expect(200)
    expect_all_well("red2")
    site.lab.kill(*AGENTS.values())
    site.flush(1), site.kill_guard(2)
    expect_all_well("red2")
    site.lab.start(*AGENTS.values())
    expect_all_well("red2")
    assert {name: set().union(*site.rounds(name)) for name in APART} == APART

    site.lab.heal()
    rule = f"{NETWORK}/security-group-rules/{site.blue_ssh['id']}"
    eventually(lambda: site.send("blue", "DELETE", rule).status in (204, 404))
    pairs = {"port": {"allowed_address_pairs": [{"ip_address": "192.168.1.111"}]}}
    site.send("red", "PUT", f"{NETWORK}/ports/{site.port_of('red2')}", pairs).expect(200)
    second = site.subnet("red", "192.168.2.0/30", mtu=1400)
    nics = f"{SERVERS}/{site.servers['red1'][1]}/os-interface"
    made = site.send("red", "POST", nics, {"interfaceAttachment": {"net_id": second["network_id"]}})
    site.expect(red1=APART["red1"] | {"eth1"}, red2=APART["red2"] | {"forged"}, blue1={"blue2:80"})
    log = (site.directory("red1") / "console.log").read_text(errors="replace")
    assert set(re.findall(r"lease: (eth.*) \.", log)) == {
        "eth1 192.168.2.2 192.168.2.1 192.0.2.53 1400"
    }
    site.send("red", "DELETE", f"{nics}/{made.json['interfaceAttachment']['port_id']}").expect(202)
    site.expect(red1=APART["red1"])


def test_guests_at_two_sites_reach_their_groups_members(make_real_fleet, tmp_path):
    need_real_guests(), need_networks()
    with ExitStack() as stack:
        site = TenantSite(make_real_fleet(sites=3, hosts=1, driver="libvirt"), stack, tmp_path)
        for tenant in site.tenants:
            web = site.make(tenant, "security_group", name="web")
            site.allow(tenant, 80, remote_group_id=web["id"])
            subnet = site.subnet(tenant, "192.168.1.0/24")
            site.launch_on(tenant, 1, subnet)
            site.launch_on(tenant, 2, subnet, "site-003", port_first=tenant == "red")
        reached = {f"{t}{n}": {f"{t}{3 - n}:80"} for t in site.tenants for n in (1, 2)}
        site.expect(**reached)
        for name in (SITE, "site-003"):
            asked = [*site.inside(f"{name}/libvirt"), "nft", "list", "set", "ip", "skerry"]
            sets = [subprocess.check_output([*asked, each]) for each in ("far_peers", "keyless")]
            assert [b"elements" in each for each in sets] == [True, False]
        site.lab.cut("site-003")
        site.expect(red1=set())
        site.lab.heal()
        site.expect(red1=reached["red1"])
        assert {name: set().union(*site.rounds(name)) for name in reached} == reached


def test_a_guest_that_was_saved_before_it_let_go_of_a_nic_resumes(make_real_fleet, tmp_path):
    need_real_guests(), need_networks()
    with ExitStack() as stack:
        site = TenantSite(make_real_fleet(sites=1, hosts=2, driver="libvirt"), stack, tmp_path)
        site.make("red", "security_group", name="web")
        site.launch_on("red", 1, site.subnet("red", "192.168.1.0/24"))
        tenant, server_id = site.servers["red1"]
        path = f"{SERVERS}/{server_id}"
        # It is still booting, and so does not hear that its NIC is to go.
        site.send("red", "DELETE", f"{path}/os-interface/{site.port_of('red1')}").expect(202)
        site.send("red", "POST", f"{path}/action", {"suspend": None}).expect(202)
        tenant.wait_for(SITE, server_id, "SUSPENDED")
        lists = [[*site.inside(each), "ip", "link"] for each in MACHINES.values()]
        eventually(lambda: not any(TAP_PREFIX in str(subprocess.check_output(c)) for c in lists))
        site.send("red", "POST", f"{path}/action", {"resume": None}).expect(202)
        tenant.wait_for(SITE, server_id, "ACTIVE")
