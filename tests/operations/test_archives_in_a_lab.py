"""Real processes, certificates and disks: a site comes back from its hosts with no backup."""

import json
import shutil
import ssl
from urllib.request import Request, urlopen

import pytest

from skerry.lab.catalog import IMAGES
from skerry.lab.client import MICROVERSION, SERVERS
from tests.lab.waiting import eventually

pytestmark = pytest.mark.slow
SITE = "site-002"
NODES = [f"{SITE}/node-{number}" for number in (1, 2, 3)]
PORTS = "/network/v2.0/ports"


def lose_everything_but_the_archives(desk):
    agents = [agent["name"] for agent in desk.lab.cluster["agents"] if agent["site"] == SITE]
    desk.lab.kill(*NODES, *agents)
    for name in NODES:
        shutil.rmtree(desk.folder.data_dir(name))
    desk.lab.start(*NODES, rebooted=True)
    desk.lab.start(*agents)


def launch_with_a_key(client):
    server = {"name": "keyed", "flavorRef": "c1", "imageRef": IMAGES["cirros"], "networks": "none"}
    body = {"server": server | {"availability_zone": SITE}}
    headers = {"Content-Type": "application/json", "X-Auth-Token": client.token}
    headers |= {"OpenStack-API-Version": f"compute {MICROVERSION}", "Idempotency-Key": "once"}
    request = Request(client.url + SERVERS, json.dumps(body).encode(), headers)
    with urlopen(request, context=ssl.create_default_context(cafile=client.cacert)) as reply:
        return json.load(reply)["server"]["id"]


def test_a_move_a_port_and_a_key_survive_the_loss_of_all_three_disks(desk):
    tenant = desk.fleet.new_tenant("archived")
    client, moved = tenant.at(SITE), tenant.boot(SITE)
    desk.run("rotate", "authority", "--yes")
    (network,) = client.get(f"/network/v2.0/networks?name={SITE}").json["networks"]
    port = client.send("POST", PORTS, {"port": {"network_id": network["id"]}}).expect(201).json
    keyed = launch_with_a_key(client)
    tenant.wait_for(SITE, keyed, "ACTIVE")
    action = f"{SERVERS}/{moved}/action"
    client.send("POST", action, {"resize": {"flavorRef": "c2"}}).expect(202)
    tenant.wait_for(SITE, moved, "VERIFY_RESIZE")
    tenant.boot(SITE)  # Its order took all before it through the gate.
    assert "is serving" in desk.refusal("group", "restore", SITE, "--yes")
    assert "FILE" in desk.refusal("group", "restore", SITE, "--yes", "--discard-current")

    lose_everything_but_the_archives(desk)
    assert desk.run("group", "restore", SITE, "--yes")["restored"] == SITE

    eventually(lambda: desk.attempt("doctor").returncode == 0)
    assert launch_with_a_key(client) == keyed
    assert client.get(f"{PORTS}/{port['port']['id']}").expect(200).json == port
    client.send("POST", action, {"revertResize": None}).expect(202)
    tenant.wait_for(SITE, moved, "ACTIVE")
    assert tenant.show(SITE, moved).json["server"]["flavor"]["vcpus"] == 1
    assert list(tenant.statuses(SITE).values()) == ["ACTIVE"] * 3
