"""A search finds every change, whatever its kind, and whatever else the trail holds."""

import asyncio
from itertools import pairwise

from simulation.fleet.client import COMPUTE
from simulation.fleet.fleet import PASSWORD
from skerry.monitoring.audit.search import Search, search_groups
from skerry.monitoring.audit.shelves import MemoryShelf
from tests.images.owner import uploaded
from tests.monitoring.test_audit import search

NODE = "site-001/node-1"


def page(fleet, before, limit):
    wanted = Search("", before, limit=limit)
    return fleet.operator.run(search_groups(fleet.operator.program, None, fleet.groups, wanted))


def test_paging_skips_nothing_behind_a_burst_of_forwarded_changes(fleet):
    near, far = fleet.tenant.at("site-002/node-1"), fleet.tenant.at(NODE)
    tags = f"{COMPUTE}/servers/{near.boot(site='site-002')}/tags"
    for n in range(5):
        near.request("PUT", f"{tags}/near-{n}").expect(201)
    for each in [far.begin("PUT", f"{tags}/far-{n}") for n in range(20)]:
        each.result().expect(201)
    paged, before = [], ""
    while entries := page(fleet, before, 10).entries:
        paged += entries
        before = entries[-1].time
    assert [entry.action for entry in search(fleet).entries if entry not in paged] == []


def test_an_upload_is_found_after_its_nodes_trail_is_lost(fleet):
    image_id = uploaded(fleet.tenant.at(NODE))
    fleet[NODE].program.monitoring.trail.shelf = MemoryShelf()
    assert [entry.user for entry in search(fleet, f"{image_id}/file").entries] == ["demo"]


def test_a_node_is_searched_whatever_a_tenant_has_sent_it(fleet):
    names = [f"{n:03}" + "\N{GRINNING FACE}" * 252 for n in range(24)]
    inner = ",".join(f'"{name}":1' for name in names)
    body = "{" + ",".join(f'"{name}":{{{inner}}}' for name in names) + "}"
    for _ in range(35):
        fleet.tenant.at(NODE).request("POST", f"{COMPUTE}/servers", body.encode()).expect(400)
    unavailable = page(fleet, "", 50).unavailable
    assert unavailable == []


def test_an_admins_change_of_its_password_is_among_the_admins_entries(fleet):
    path = f"/identity/v3/users/{fleet.admin.user_id}/password"
    body = {"user": {"original_password": PASSWORD, "password": "new"}}
    fleet.admin.request("POST", path, body).expect(204)
    assert [entry.user for entry in search(fleet, path, only_admins=True).entries] == ["admin"]


def test_each_server_of_a_batch_is_found_by_its_id(fleet):
    tenant = fleet.tenant.at(NODE)
    tenant.launch(site="site-001", min_count=3, max_count=3).expect(202)
    ids = [server["id"] for server in tenant.list().expect(200).json["servers"]]
    assert [bool(search(fleet, each).entries) for each in ids] == [True] * 3


def test_a_snapshot_and_each_network_of_a_bulk_request_are_found_by_their_ids(fleet):
    tenant = fleet.tenant.at(NODE)
    action = f"{COMPUTE}/servers/{tenant.boot(site='site-001')}/action"
    image_id = tenant.post(action, {"createImage": {"name": "copy"}}).expect(202).json["image_id"]
    assert f"POST {action}" in [entry.action for entry in search(fleet, image_id).entries]
    bulk = {"networks": [{"name": "one"}, {"name": "two"}]}
    made = tenant.post("/network/v2.0/networks", bulk).expect(201).json["networks"]
    assert [len(search(fleet, each["id"]).entries) for each in made] == [1, 1]


def test_padding_a_body_neither_swells_its_entry_nor_hides_its_name(fleet):
    padding = {f"{n:0255}": 1 for n in range(20)}
    body = {"server": {"name": "padded"} | padding} | dict.fromkeys(padding, padding)
    fleet.tenant.at(NODE).post(f"{COMPUTE}/servers", body).expect(400)
    assert [entry.detail for entry in search(fleet, "padded").entries] == [{"name": "padded"}]


def test_searches_leave_a_node_most_of_its_time(fleet, monkeypatch):
    runtime, scans = fleet[NODE].runtime, []

    async def slowly(work, *arguments):
        scans.append(fleet.world.now)
        await asyncio.sleep(0.05)
        return work(*arguments)

    monkeypatch.setattr(runtime, "offload", slowly)
    admin = fleet.admin.at(NODE)
    for each in [admin.begin("GET", "/fleet/v1/groups/site-001/audit") for _ in range(4)]:
        assert each.result().expect(200).json["unavailable"] == []
    assert len(scans) == 4
    assert all(later - earlier > 0.2 for earlier, later in pairwise(scans))
