"""Two tenants' real guests on two hosts, which keep trying to reach each other."""

import base64
import re
import subprocess
import sys
from contextlib import ExitStack
from ipaddress import IPv4Network

import psutil
import pytest

from skerry.lab.catalog import BOOTABLE_IMAGE
from skerry.lab.client import SERVERS
from tests.agent.machines import need_networks, need_real_guests, qemus
from tests.lab.guests import SITE
from tests.lab.waiting import eventually
from tests.operations.desk import Desk

pytestmark = pytest.mark.slow

HOSTS = {1: f"{SITE}-host-01", 2: f"{SITE}-host-02"}
AGENTS = {1: f"{SITE}/agent", 2: f"{SITE}/agent-2"}
MACHINES = {1: f"{SITE}/libvirt", 2: f"{SITE}/libvirt-2"}
NUMBERS = {"gateway": 1, "red1": 11, "red2": 12, "blue1": 21, "blue2": 22, "forged": 99}
# Each round prints the ports that answered. It also pings the gateway as itself and as another.
PROBER = """#!/bin/sh
mkdir /www; echo here > /www/index.html; httpd -p 22 -h /www; httpd -p 80 -h /www
try() {{ timeout 3 wget -qO /dev/null http://$2:$3/ 2>/dev/null && touch /found/$1:$3; }}
round=0
while :; do
    round=$((round + 1)); rm -rf /found; mkdir /found
    for port in 22 80; do {tries} done; wait
    ping -c 1 -W 1 {gateway} > /dev/null
    ip address add {forged}/32 dev eth0
    ping -c 1 -W 1 -I {forged} {gateway} > /dev/null
    ip address del {forged}/32 dev eth0
    echo "round $round:" $(ls /found) .
done 2> /dev/null
"""
PRINTS_PINGERS = """
import socket
with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP) as pings:
    while True:
        print(pings.recvfrom(999)[1][0], flush=True)
"""


def ports(*names):
    return {f"{name}:{port}" for name in names for port in (22, 80)}


class Site:
    def __init__(self, fleet, stack, scratch):
        self.lab, self.desk = fleet.lab, Desk(fleet, stack)
        self.tenants = {name: fleet.new_tenant(name) for name in ("red", "blue")}
        found = self.tenants["red"].at(SITE).get(f"/network/v2.0/subnets?name={SITE}")
        (subnet,) = found.json["subnets"]
        self._network_id = subnet["network_id"]
        self.addresses = {name: str(IPv4Network(subnet["cidr"])[n]) for name, n in NUMBERS.items()}
        self.servers, self._pingers = {}, scratch / "pingers"
        listener = [*self.inside(f"{SITE}/switch"), sys.executable, "-c", PRINTS_PINGERS]
        output = stack.enter_context(self._pingers.open("w"))
        stack.callback(stack.enter_context(subprocess.Popen(listener, stdout=output)).kill)

    def process(self, name):
        return psutil.Process(self.lab.processes(name)[0].pid)

    def inside(self, name):
        return ["nsenter", "--net", "--target", str(self.process(name).pid)]

    def flush(self, host):
        subprocess.run([*self.inside(MACHINES[host]), "nft", "flush", "ruleset"], check=True)

    def kill_guard(self, host):
        (guard,) = (p for p in self.process(MACHINES[host]).children() if "guard" in p.cmdline())
        guard.kill()

    def launch(self, name, tenant, *groups):
        others = [each for each in NUMBERS if each not in (name, "gateway", "forged")]
        tries = " ".join(f"try {each} {self.addresses[each]} $port &" for each in others)
        script = PROBER.format(tries=tries, **self.addresses).encode()
        server = {"name": name, "flavorRef": "42", "imageRef": BOOTABLE_IMAGE}
        server |= {
            "networks": [{"uuid": self._network_id, "fixed_ip": self.addresses[name]}],
            "security_groups": [{"name": group} for group in groups],
            "user_data": base64.b64encode(script).decode(),
        }
        reply = self.tenants[tenant].at(SITE).send("POST", SERVERS, {"server": server})
        self.servers[name] = self.tenants[tenant], reply.expect(202).json["server"]["id"]
        self.tenants[tenant].wait_for(SITE, self.servers[name][1], "ACTIVE")

    def act(self, name, action, argument=None):
        tenant, server_id = self.servers[name]
        return tenant.at(SITE).send("POST", f"{SERVERS}/{server_id}/action", {action: argument})

    def directory(self, name):
        (found,) = self.lab.folder.machines.glob(f"*/*/data/guests/*/{self.servers[name][1]}")
        return found

    def rounds(self, name):
        """From the file, as its agent may be dead."""
        log = (self.directory(name) / "console.log").read_text(errors="replace")
        return [set(found.split()) for found in re.findall(r"round \d+:(.*) \.", log)]

    def expect(self, **reached):
        """Each guest comes to reach just those, in a round that begins after now."""
        began = {name: len(self.rounds(name)) + 1 for name in reached}
        for name, wanted in reached.items():
            eventually(lambda name=name, wanted=wanted: wanted in self.rounds(name)[began[name] :])

    def expect_nothing_ever_beyond(self, **reached):
        for name, allowed in reached.items():
            assert set().union(*self.rounds(name)) == allowed, name
        honest = {self.addresses[name] for name in reached}
        assert set(self._pingers.read_text().split()) == honest


# Only blue2 has opened a port to others.
APART = {
    "red1": ports("red2") | {"blue2:22"},
    "red2": ports("red1") | {"blue2:22"},
    "blue1": ports("blue2"),
    "blue2": ports("blue1"),
}


@pytest.fixture
def site(make_real_fleet, tmp_path):
    need_real_guests(), need_networks()
    with ExitStack() as stack:
        site = Site(make_real_fleet(sites=3, hosts=2, driver="libvirt"), stack, tmp_path)
        for host, other in ((1, 2), (2, 1)):
            site.desk.run("host", "disable", HOSTS[other])
            site.launch(f"red{host}", "red")
            site.launch(f"blue{host}", "blue", *("default", "skerry-ssh")[:host])
            site.desk.run("host", "enable", HOSTS[other])
        site.expect(**APART)
        yield site


def test_tenants_stay_apart_through_a_cut_restarts_and_a_flush(site):
    site.lab.cut(SITE)
    site.expect(**APART)
    site.lab.kill(*AGENTS.values())
    site.flush(1), site.kill_guard(2)
    site.expect(**APART)

    # With nobody to mend the rules, the host passes nothing.
    site.lab.pause(MACHINES[1])
    site.kill_guard(1), site.flush(1)
    site.expect(red1=set(), blue1=set(), red2={"blue2:22"}, blue2=set())
    site.lab.resume(MACHINES[1])
    site.lab.start(*AGENTS.values())
    site.expect(**APART)
    site.expect_nothing_ever_beyond(**APART)

    eventually(lambda: site.act("red2", "removeSecurityGroup", {"name": "default"}).status == 202)
    site.act("blue1", "addSecurityGroup", {"name": "skerry-open"}).expect(202)
    site.expect(red1=ports("blue1") | {"blue2:22"}, red2=set())


def test_a_host_that_hears_nothing_admits_no_stranger_at_a_members_old_address(site):
    site.lab.kill(AGENTS[2])
    site.desk.run("host", "disable", HOSTS[2])
    site.tenants["red"].delete(SITE, site.servers["red1"][1])
    site.launch("red1", "blue")
    site.expect(red1=ports("blue1") | {"blue2:22"})
    assert not ports("red2") & set().union(*site.rounds("red1"))


def test_each_qemu_has_a_user_who_can_open_no_other_guests_files(site):
    def can_read(emulator, path):
        user = str(emulator.uids().real)
        as_user = ["nsenter", "--mount", "--target", str(emulator.pid), "-S", user, "-G", user]
        return subprocess.run([*as_user, "head", "-c1", path], capture_output=True).returncode == 0

    machine = site.process(MACHINES[1]).pid
    (red,), (blue,) = (qemus(machine, site.servers[name][1]) for name in ("red1", "blue1"))
    assert len({0, *red.uids(), *blue.uids()}) == 3
    assert can_read(red, site.directory("red1") / "disk.qcow2")
    data = site.lab.folder.data_dir(AGENTS[1])
    others = [path for path in data.rglob("*") if path.is_file()]
    readable = {path.parent for path in others if can_read(red, path)}
    assert readable == {site.directory("red1")}
    assert not can_read(red, site.directory("red1") / "guest.json")


def test_a_host_with_no_guard_is_named_and_boots_no_guest_with_a_nic(site):
    site.lab.pause(MACHINES[2])
    site.kill_guard(2)
    eventually(lambda: "guard does not answer" in site.desk.attempt("doctor", "--json").stdout)
    site.act("red2", "addSecurityGroup", {"name": "skerry-ssh"}).expect(409)
    site.desk.run("host", "disable", HOSTS[1])
    server = {"name": "vm", "flavorRef": "42", "imageRef": BOOTABLE_IMAGE}
    server["availability_zone"] = SITE
    site.tenants["red"].at(SITE).send("POST", SERVERS, {"server": server}).expect(409)

    # A guest that it could not start again keeps running.
    (emulator,) = qemus(site.process(MACHINES[2]).pid, site.servers["red2"][1])
    site.act("red2", "reboot", {"type": "HARD"}).expect(202)
    eventually(lambda: "cannot filter" in site.lab.folder.log(AGENTS[2]).read_text())
    assert emulator.is_running()
    site.expect(**APART)
