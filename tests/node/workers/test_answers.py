"""A client cannot tell which of a node's processes it has reached."""

import inspect
from collections import Counter

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.fleet import PASSWORD
from skerry.listing.endpoint import reuse
from skerry.net.rpc import Rpc
from skerry.node.workers.relay import RelayedRpc
from skerry.runtime import door
from tests.monitoring.test_audit import search
from tests.monitoring.test_metrics import scrape
from tests.quota.test_timing import timed_launch

TOKENS = "/identity/v3/auth/tokens"


@pytest.fixture
def fleet(crewed_fleet):
    return crewed_fleet


def processes_of(fleet, node):
    return [node, *fleet.workers(node)]


def test_every_process_gives_the_same_bytes(fleet):
    server_id = fleet.tenant.boot(site="site-001")
    fleet.world.run_for(6)
    paths = [f"{COMPUTE}/servers/{server_id}", f"{COMPUTE}/servers/detail", f"{COMPUTE}/flavors"]
    paths += [f"{COMPUTE}/limits", "/image/v2/images", "/network/v2.0/ports", "/healthz", "/none"]
    for path in paths:
        replies = [
            fleet.admin.through(process).get(path)
            for process in processes_of(fleet, fleet["site-001/node-2"])
        ]
        assert len({(r.status, r.body, tuple(sorted(r.headers))) for r in replies}) == 1, path


def test_a_worker_that_slept_through_a_change_shows_it_to_the_first_who_asks(fleet):
    tenant, (worker, _) = fleet.tenant, fleet.workers(fleet.followers("site-001")[0])
    server_id = tenant.boot(site="site-001")
    worker.pause()
    renamed = {"server": {"name": "new"}}
    tenant.through(fleet.leader("site-001")).put(f"{COMPUTE}/servers/{server_id}", renamed)
    asked = tenant.through(worker).begin("GET", f"{COMPUTE}/servers/{server_id}")
    worker.resume()
    assert asked.result().server["name"] == "new"


def test_a_worker_calls_a_server_gone_with_no_turn_but_only_to_a_token_that_is_still_good(fleet):
    node = fleet.followers("site-001")[0]
    worker, _ = fleet.workers(node)
    user = fleet.anonymous.through(node).login("demo", PASSWORD, "demo")
    server_id = user.boot(site="site-001")
    user.destroy(server_id).expect(204)
    fleet.world.run_for(6)
    refusal = user.show(server_id).expect(404)
    usual_way, worker.program.api.usual_way = worker.program.api.usual_way, None
    assert user.through(worker).show(server_id).expect(404).body == refusal.body
    worker.program.api.usual_way = usual_way
    worker.pause()
    user.delete(TOKENS, {"X-Subject-Token": user.token}).expect(204)
    asked = user.through(worker).begin("GET", f"{COMPUTE}/servers/{server_id}")
    worker.resume()
    asked.result().expect(401)


def test_a_deposed_leaders_worker_gives_no_old_answer(fleet):
    tenant, old = fleet.tenant, fleet.leader("site-001")
    server_id, (worker, _) = tenant.boot(site="site-001"), fleet.workers(old)
    others = fleet.followers("site-001")
    fleet.world.internet.blocked.update(
        pair for node in others for pair in ((old.name, node.name), (node.name, old.name))
    )
    old.pause()
    fleet.world.run_until(lambda: any(node.program.homes.is_leader for node in others))
    tenant.through(fleet.leader("site-001")).destroy(server_id).expect(204)
    asked = tenant.through(worker).begin("GET", f"{COMPUTE}/servers/{server_id}")
    old.resume()
    asked.result().expect(503)


def test_a_token_that_is_revoked_through_one_process_is_refused_by_the_next(fleet):
    node = fleet["site-002/node-1"]
    first, second = fleet.workers(node)
    for revoker, next_one in ((first, second), (node, first), (second, node)):
        user = fleet.anonymous.through(revoker).login("demo", PASSWORD, "demo")
        user.through(next_one).get(f"{COMPUTE}/flavors").expect(200)
        user.delete(TOKENS, {"X-Subject-Token": user.token}).expect(204)
        user.through(next_one).get(f"{COMPUTE}/flavors").expect(401)


def test_a_status_read_is_refused_if_its_token_was_revoked_while_the_worker_lagged(fleet):
    node = fleet["site-002/node-1"]
    worker, server_id = fleet.workers(node)[0], fleet.tenant.boot(site="site-002")
    user = fleet.anonymous.through(node).login("demo", PASSWORD, "demo")
    user.through(worker).show(server_id).expect(200)
    worker.pause()
    user.delete(TOKENS, {"X-Subject-Token": user.token}).expect(204)
    read = user.through(worker).begin("GET", f"{COMPUTE}/servers/{server_id}")
    worker.resume()
    read.result().expect(401)


def test_a_launch_that_one_process_forwarded_is_listed_by_every_other(fleet):
    node = fleet["site-002/node-1"]
    everybody = processes_of(fleet, node)
    fleet.tenant.boot(site="site-003")
    # The index never hears of these servers, so only the endpoint's own notes can list them.
    indexes = [index.name for index in fleet.nodes("region-01")]
    fleet.world.internet.blocked.update(
        (home.name, index) for home in fleet.nodes("site-003") for index in indexes
    )
    fleet.workers(node)[0].delay_s = 0.1
    for launcher in everybody:
        server_id = fleet.tenant.through(launcher).launch(site="site-003").expect(202).id
        for lister in everybody:
            rows = fleet.tenant.through(lister).list().expect(200).json["servers"]
            assert server_id in [row["id"] for row in rows]
    node.call(fleet.crews[node.name].pool.want, 3)
    rows = fleet.tenant.through(fleet.workers(node)[-1]).list().json["servers"]
    assert server_id in [row["id"] for row in rows]


def test_a_scrape_and_a_search_at_once_find_what_every_process_answered(fleet):
    node = fleet["site-002/node-1"]
    made = []
    for process in processes_of(fleet, node):
        made.append(fleet.tenant.through(process).launch(site="site-002").expect(202).id)
    figures = scrape(fleet.admin.through(node))
    assert figures["requests_total", "POST", f"{COMPUTE}/servers", "202"] == 3
    assert figures["api_workers",] == 2
    entries = [entry for entry in search(fleet).entries if entry.created in made]
    assert [(entry.node, entry.created) for entry in entries] == [
        (node.name, server_id) for server_id in reversed(made)
    ]


def test_a_tenant_gains_no_turns_at_the_leader_by_using_every_worker(fleet, monkeypatch):
    node, writing = fleet.leader("site-001"), Counter()
    fleet.tenant.boot(site="site-001")
    write = node.program.store.write

    async def counted(*arguments):
        writing["now"] += 1
        writing["most"] = max(writing["most"], writing["now"])
        try:
            return await write(*arguments)
        finally:
            writing["now"] -= 1

    server_id = fleet.tenant.boot(site="site-001")
    monkeypatch.setattr(node.program.store, "write", counted)
    path, body = f"{COMPUTE}/servers/{server_id}", {"server": {"name": "again"}}
    calls = [
        fleet.tenant.through(process).begin("PUT", path, body)
        for process in processes_of(fleet, node)
        for _ in range(door.MAX_TURNS_A_PROJECT)
    ]
    assert {call.result().status for call in calls} == {200}
    assert writing["most"] == door.MAX_TURNS_A_PROJECT


def test_a_worker_has_its_own_way_for_all_that_the_api_asks_of_the_network():
    for name in ("call", "call_group", "serve", "serve_promptly", "receive"):
        assert name in vars(RelayedRpc)
    for name in ("call", "call_group"):
        ours, theirs = (inspect.signature(getattr(kind, name)) for kind in (RelayedRpc, Rpc))
        assert list(ours.parameters) == list(theirs.parameters)


def test_a_launch_through_a_worker_says_where_its_time_went(fleet):
    worker, _ = fleet.workers(fleet.followers("site-001")[0])
    tenant = fleet.new_tenant("web", cores=12).through(worker)
    reply, parts, _ = timed_launch(tenant, "site-001")
    assert parts["commit"] > 0
    assert reply.headers["skerry-waited-for-rights"] and parts["rights"] > 0


def test_a_status_that_one_worker_rendered_is_shown_to_no_other_project_and_no_longer(fleet):
    (first, second), tenant = fleet.workers(fleet["site-001/node-1"]), fleet.tenant
    body = {"server_group": {"name": "web", "policy": "soft-affinity"}}
    group_id = tenant.post(f"{COMPUTE}/os-server-groups", body).json["server_group"]["id"]
    plain = tenant.boot(site="site-001")
    member = tenant.boot(site="site-001", group=group_id)
    for server_id in (plain, member):
        shown = tenant.through(first).show(server_id).expect(200)
        assert tenant.through(second).show(server_id).body == shown.body
    fleet.new_tenant("other").through(second).show(plain).expect(404)
    tenant.put(f"{COMPUTE}/servers/{plain}", {"server": {"name": "new"}}).expect(200)
    assert tenant.through(second).show(plain).server["name"] == "new"
    tenant.delete(f"{COMPUTE}/os-server-groups/{group_id}").expect(204)
    fleet.world.run_for(6)
    assert tenant.through(second).show(member).server["server_groups"] == []


def test_busy_workers_ask_an_index_once_between_them_and_list_the_same(fleet, monkeypatch):
    monkeypatch.setattr(reuse, "BUSY_PAGES_PER_S", 0)
    (first, second), tenant = fleet.workers(fleet["site-001/node-1"]), fleet.tenant
    for site in ("site-001", "site-002"):
        tenant.boot(site=site)
    # The second time, the index answers only that the rows are the same.
    for asker, other in ((first, second), (first, second), (second, first)):
        fleet.world.run_for(3)
        page = tenant.through(asker).list().expect(200)
        monkeypatch.setattr(other.program.services.homes.rpc, "call_group", None)
        again = tenant.through(other).list().expect(200)
        monkeypatch.delattr(other.program.services.homes.rpc, "call_group")
        assert again.body == page.body and len(page.json["servers"]) == 2
        assert int(again.headers["skerry-age-ms"]) >= int(page.headers["skerry-age-ms"]) > 0
