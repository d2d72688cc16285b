"""Real processes: hubs lose their parent, are given another, and then lose their disks."""

import json
import shutil

import pytest

from skerry.lab.catalog import IMAGES
from skerry.lab.client import SERVERS
from tests.lab.waiting import eventually

pytestmark = pytest.mark.slow


def test_hubs_outlive_their_parent_and_their_disks(make_desk):
    desk = make_desk(sites=6, large_sites=4, hub_sizes=(1, 2))
    lab, tenant = desk.lab, desk.fleet.new_tenant("edge")
    one, two = hubs = [site for site in lab.cluster["sites"] if site["parent"]]
    names, parent = [hub["name"] for hub in hubs], one["parent"]
    desk.run("site", "set-parent", two["name"], "--to", parent)
    desk.until_well(two["name"])
    nodes_of_parent = [f"{parent}/node-{number}" for number in (1, 2, 3)]
    lab.kill(*nodes_of_parent)
    servers = {name: tenant.boot(name) for name in names}

    def warned():
        troubles = json.loads(desk.attempt("doctor", *names, "--json").stdout)["troubles"]
        return {each["subject"] for each in troubles if each["kind"] == "parent"}

    eventually(lambda: warned() == set(names))
    assert "bug" not in desk.attempt("doctor", *names).stdout
    moved = desk.run("site", "set-parent", "--from", parent)["parents"]
    assert moved.keys() == set(names) and parent not in moved.values()
    for hub in hubs:
        desk.until_well(hub["name"])
        lab.kill(*(nodes := [node["name"] for node in hub["nodes"]]))
        for node in nodes:
            shutil.rmtree(desk.folder.data_dir(node))
        lab.start(*nodes, rebooted=True)
        assert "--from-parent" in desk.attempt("group", "status", hub["name"]).stdout
        desk.run("group", "restore", hub["name"], "--from-parent", "--yes")
        tenant.wait_for(hub["name"], servers[hub["name"]], "ACTIVE")

    # A rebuild needs the recount, and so every site.
    lab.start(*nodes_of_parent)
    rebuild = {"rebuild": {"imageRef": IMAGES["cirros"]}}
    for name, server_id in servers.items():
        client, path = tenant.at(name), f"{SERVERS}/{server_id}/action"
        eventually(
            lambda client=client, path=path: client.send("POST", path, rebuild).status == 202
        )
