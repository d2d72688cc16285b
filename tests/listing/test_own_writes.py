"""An endpoint shows its own writes, and answers for its own zone."""

from types import SimpleNamespace
from urllib.parse import quote

import pytest

from simulation.fleet import COMPUTE
from skerry.compute import launch, service
from skerry.compute.launching.resolving import launch_of
from skerry.compute.orders import Launched
from skerry.listing import deletions
from skerry.listing.endpoint import forwarded
from skerry.listing.streams.publisher import Publisher
from skerry.mapper import replace
from tests.compute.test_restore import back_up, restore
from tests.listing.test_changes import Poller, come_and_go, restart

HERE, THERE = "site-004/node-1", "site-002"


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=4)


def ids(reply):
    return [row["id"] for row in reply.expect(200).json["servers"]]


@pytest.mark.parametrize("limit", ["MAX_NOTES", "MAX_NOTES_PER_PROJECT"])
@pytest.mark.parametrize("query", ["", "changes-since=2000-01-01", "all_tenants=1"])
def test_it_lists_more_launches_than_it_can_remember(fleet, monkeypatch, limit, query):
    monkeypatch.setattr(forwarded, limit, 2)
    tenant = fleet.tenant.at(HERE)
    reader = fleet.admin.at(HERE) if "all" in query else tenant
    for made in (4, 8, 12):
        tenant.launch(site=THERE, min_count=4, max_count=4).expect(202)
        assert len(ids(reader.list(query))) == made


def test_a_poll_shows_a_deletion_that_this_endpoint_has_seen(fleet):
    tenant = fleet.tenant.at(HERE)
    servers = [tenant.boot(site=THERE) for _ in range(5)]
    poller = Poller(fleet, tenant)
    for server_id in servers:
        tenant.destroy(server_id).expect(204)
        while tenant.show(server_id).status != 404:
            pass
        poller.poll(after_s=0).expect(200)
        assert poller.latest[server_id] == "DELETED"


def test_a_poll_shows_a_deletion_that_this_endpoint_only_read_of(fleet):
    tenant, there = fleet.tenant.at(HERE), fleet.tenant.at(THERE)
    for _ in range(5):
        poller, server_id = Poller(fleet, tenant), there.boot(site=THERE)
        fleet.world.run_for(2)
        there.destroy(server_id).expect(204)
        while tenant.show(server_id).status != 404:
            pass
        poller.poll(after_s=0).expect(200)
        assert poller.seen.get(server_id) == "DELETED"


def test_a_404_takes_no_earlier_deletion_out_of_a_poll(fleet):
    tenant, poller = fleet.tenant.at(HERE), Poller(fleet, fleet.tenant.at(HERE))
    gone = come_and_go(fleet.tenant, THERE)
    fleet.world.run_for(20)
    fleet.tenant.at(THERE).launch(site=THERE).expect(202)
    tenant.show(gone).expect(404)
    poller.poll(after_s=0).expect(200)
    assert poller.seen[gone] == "DELETED"


def test_a_poll_that_a_restore_refused_costs_no_other_poll_its_own_writes(fleet):
    site, tenant = SimpleNamespace(fleet=fleet, name="site-004"), fleet.tenant.at(HERE)
    poller = Poller(fleet, tenant)
    restore(site, back_up(site))
    fleet.world.run_for(15)
    later = Poller(fleet, tenant)
    for _ in range(3):
        poller.poll().expect(400)
        server_id = tenant.launch(site=site.name).expect(202).id
        later.poll(after_s=0).expect(200)
        assert server_id in later.latest


@pytest.mark.parametrize("long_ago", ["it was restored", "it deleted more than it keeps"])
def test_a_restarted_node_of_a_cut_site_answers_a_poll_of_its_zone(fleet, monkeypatch, long_ago):
    site = SimpleNamespace(fleet=fleet, name="site-004")
    monkeypatch.setattr(deletions, "MAX_KEPT", 3)
    if long_ago == "it was restored":
        restore(site, back_up(site))
        fleet.world.run_for(5)  # Until its agent has attached again.
    for _ in range(1 if long_ago == "it was restored" else 5):
        come_and_go(fleet.tenant, site.name)
    fleet.world.run_for(20)
    poller = Poller(fleet, fleet.tenant.at(HERE), f"availability_zone={site.name}")
    fleet.cut(site.name)
    gone = come_and_go(fleet.tenant, site.name)
    restart(fleet[HERE])
    poller.poll(after_s=10).expect(200)
    assert poller.seen == {gone: "DELETED"}


@pytest.mark.parametrize("skew_s", [-60, 60])
def test_a_node_of_a_cut_site_answers_no_poll_by_a_wrong_clock(fleet, skew_s):
    fleet.world.run_for(100)
    fleet.cut("site-004")
    fleet[HERE].wall_skew_s = skew_s
    poller = Poller(fleet, fleet.tenant.at(HERE), "availability_zone=site-004")
    assert b"clock" in poller.poll(after_s=10).expect(503).body


def test_a_cut_site_whose_clocks_are_all_set_back_hides_no_change(fleet):
    come_and_go(fleet.tenant, "site-004")  # Which leaves rights there for another.
    fleet.world.run_for(20)
    fleet.cut("site-004")
    poller = Poller(fleet, fleet.tenant.at(HERE), "availability_zone=site-004")
    poller.poll(after_s=10).expect(200)
    for node in fleet.nodes("site-004"):
        node.wall_skew_s -= 60
    gone = come_and_go(fleet.tenant, "site-004")
    poller.poll().expect(200)
    assert poller.seen == {gone: "DELETED"}


def test_a_poll_from_the_endpoints_future_shows_no_old_row_of_its_own_site(fleet):
    tenant = fleet.tenant.at(HERE)
    fleet.world.run_for(10)
    poller, server_id = Poller(fleet, tenant), tenant.boot(site="site-004", name="old")
    fleet.world.run_for(3)
    for process in fleet.world.processes.values():
        process.wall_skew_s -= 120
    tenant.put(f"/compute/v2.1/servers/{server_id}", {"server": {"name": "new"}}).expect(200)
    assert b'"old"' not in poller.poll(after_s=0).expect(200).body


@pytest.mark.parametrize("order", ["", "sort_key=availability_zone&"])
def test_a_batch_is_listed_in_the_order_of_its_creation(fleet, order):
    tenant = fleet.tenant.at(HERE)
    tenant.launch(name="web", min_count=9, max_count=9).expect(202)
    rows = tenant.list(f"{order}sort_dir=asc").expect(200).json["servers"]
    assert [row["name"] for row in rows] == [f"web-{number}" for number in range(1, 10)]


@pytest.mark.parametrize("key", ["updated_at", "vm_state", "display_name"])
def test_a_deleted_marker_skips_nothing(fleet, key):
    tenant, order = fleet.tenant.at(HERE), f"sort_key={key}&sort_dir=asc"
    servers = [tenant.boot(site=THERE, name=name) for name in "abc"]
    fleet.world.run_for(2)
    (marker,) = ids(tenant.list(f"{order}&limit=1"))
    tenant.destroy(marker).expect(204)
    fleet.world.run_for(5)
    reply = tenant.list(f"{order}&marker={marker}")
    if key == "display_name":
        assert ids(reply) == servers[1:]
    else:
        assert b"has been deleted" in reply.expect(400).body


def test_a_worker_of_a_cut_site_answers_a_poll_of_its_zone(make_fleet):
    fleet = make_fleet(sites=4, workers=1)
    gone = come_and_go(fleet.tenant, "site-004")
    fleet.cut("site-004")
    fleet.world.run_for(10)
    (worker,) = fleet.workers(fleet[HERE])
    reply = fleet.tenant.through(worker).list("availability_zone=site-004&changes-since=2000-01-01")
    assert ids(reply) == [gone]


def test_a_new_worker_lists_more_launches_than_its_node_could_remember(make_fleet, monkeypatch):
    monkeypatch.setattr(forwarded, "MAX_NOTES_PER_PROJECT", 2)
    fleet = make_fleet(sites=4, workers=1)
    node = fleet[HERE]
    (old,) = fleet.workers(node)
    fleet.tenant.at(THERE).boot(site=THERE)
    monkeypatch.setattr(Publisher, "publish", lambda *_: None)
    fleet.tenant.through(node).launch(site=THERE, min_count=4, max_count=4).expect(202)
    old.kill()
    fleet.world.run_for(0.1)
    (new,) = fleet.workers(node)
    reply = fleet.tenant.through(new).list("freshness=true")
    assert len(ids(reply)) == 5 or reply.headers["skerry-unavailable-sites"] != "0"


def test_it_lists_all_of_a_batch_whose_first_answer_it_repeats_in_part(fleet, monkeypatch):
    monkeypatch.setattr(launch, "until_full", lambda servers, _size: [next(servers)])
    for at in ("site-002", HERE):
        tenant = fleet.tenant.at(at)
        tenant.launch(site=THERE, key="once", min_count=4, max_count=4).expect(202)
    assert len(ids(tenant.list())) == 4


@pytest.mark.slow
def test_an_endpoint_that_asks_and_reads_as_the_last_release_did_lists_its_batch(
    make_fleet, monkeypatch
):
    monkeypatch.setattr(
        service, "launch_of", lambda *parts: replace(launch_of(*parts), reads_compact=False)
    )
    monkeypatch.setattr(Launched, "rows", lambda launched: iter(launched.servers))
    monkeypatch.setattr(forwarded.Forwarded, "add_lost", lambda *_: None)
    fleet = make_fleet(sites=2, replicas=1, hosts=16, host_vcpus=128)
    tenant = fleet.new_tenant("web", instances=-1, cores=-1, ram=-1).at("site-001")
    metadata = {f"{number:03}": "v" * 250 for number in range(32)}
    tenant.launch(1, "site-002", min_count=300, metadata=metadata).expect(202)
    assert len(ids(tenant.list())) == 300


@pytest.mark.parametrize("asked_at", [HERE, THERE])
def test_it_lists_the_end_of_a_stop_that_it_has_shown(fleet, asked_at):
    tenant = fleet.tenant.at(HERE)
    for _ in range(5):
        server_id = fleet.tenant.at(THERE).boot(site=THERE)
        fleet.world.run_for(2)
        fleet.tenant.at(asked_at).act(server_id, "os-stop").expect(202)
        while tenant.show(server_id).json["server"]["status"] != "SHUTOFF":
            pass
        assert server_id in ids(tenant.list("status=SHUTOFF"))


@pytest.mark.parametrize("limit", ["MAX_NOTES", "MAX_READS_PER_PROJECT"])
def test_it_lists_no_older_status_than_it_has_shown_of_more_servers_than_it_remembers(
    fleet, monkeypatch, limit
):
    monkeypatch.setattr(forwarded, limit, 1)
    tenant, there = fleet.tenant.at(HERE), fleet.tenant.at(THERE)
    servers = [there.boot(site=THERE) for _ in range(3)]
    for action, query in [("lock", "locked=true"), ("unlock", "locked=false")] * 2:
        fleet.world.run_for(2)
        for server_id in servers:
            there.act(server_id, action).expect(202)
        for server_id in servers:
            tenant.show(server_id).expect(200)
        assert ids(tenant.list(query)) == servers[::-1]


def test_reads_do_not_push_out_a_launch_that_no_index_has(fleet, monkeypatch):
    monkeypatch.setattr(forwarded, "MAX_NOTES", 1)
    tenant, others = fleet.tenant.at(HERE), [fleet.tenant.at(THERE).boot() for _ in range(2)]
    fleet.world.run_for(2)
    monkeypatch.setattr(Publisher, "publish", lambda *_: None)
    launched = tenant.launch(site=THERE).expect(202).id
    for server_id in others:
        tenant.show(server_id).expect(200)
    assert launched in ids(tenant.list("freshness=true"))


def test_a_worker_lists_what_its_node_has_shown(make_fleet, monkeypatch):
    fleet = make_fleet(sites=4, workers=1)
    node, there = fleet[HERE], fleet.tenant.at(THERE)
    monkeypatch.setattr(Publisher, "publish", lambda *_: None)
    server_id = there.launch(site=THERE).expect(202).id
    fleet.tenant.through(node).show(server_id).expect(200)
    assert ids(fleet.tenant.through(*fleet.workers(node)).list()) == [server_id]


def test_ansible_cannot_take_invalid_tags_for_set(fleet):
    tenant, sdk = fleet.tenant.at(HERE), {"User-Agent": "openstacksdk/4.13.0"}
    path = f"/compute/v2.1/servers/{tenant.boot(site=THERE)}/tags"
    for tags in (["a/b"], ["x" * 61], [str(number) for number in range(51)]):
        tenant.put(path, {"tags": tags}).expect(400)
        reply = tenant.request("PUT", path, {"tags": tags}, headers=sdk).expect(303)
        assert reply.headers["location"].startswith("skerry:400")


def test_ansible_cannot_take_tags_that_a_cut_refused_for_set(fleet):
    tenant, sdk = fleet.tenant.at(HERE), {"User-Agent": "openstacksdk/4.13.0"}
    path = f"/compute/v2.1/servers/{tenant.boot(site=THERE)}/tags"
    tenant.request("PUT", path, {"tags": None}, headers=sdk).expect(400)
    fleet.cut(THERE)
    fleet.world.run_for(10)
    tenant.request("PUT", path, {"tags": ["a"]}, headers=sdk).expect(303)
    tenant.request("PUT", path, {"tags": None}, headers=sdk).expect(400)


@pytest.mark.parametrize("name", ["." * 255, "(" + "\U0001f600" * 254], ids=["dots", "wide"])
def test_a_longest_name_that_is_no_pattern_can_be_sought(fleet, name):
    tenant = fleet.tenant.at(HERE)
    server_id = tenant.boot(site=THERE, name=name)
    tenant.boot(site=THERE, name=name[:-1] + "x")
    assert ids(tenant.list(f"name={quote(name)}")) == [server_id]
    fleet.world.run_for(2)
    assert ids(tenant.at("site-001").list(f"name={quote(name)}")) == [server_id]
    tenant.list(f"name={quote(name)}x").expect(400)


@pytest.mark.parametrize("can_read", [True, False])
@pytest.mark.parametrize(("method", "status"), [("PUT", 204), ("DELETE", 404)])
def test_it_lists_a_tag_as_a_repeated_change_has_found_it(
    fleet, monkeypatch, method, status, can_read
):
    first, second = fleet.tenant.at(THERE), fleet.tenant.at(HERE)
    server_id = first.boot(site=THERE)
    path = f"{COMPUTE}/servers/{server_id}/tags/blue"
    if method == "DELETE":
        first.request("PUT", path).expect(201)
    fleet.world.run_for(3)
    if not can_read:
        monkeypatch.setattr(service, "SHOW_TIMEOUT_S", 0.001)
    assert first.request(method, path).status < 300
    second.request(method, path).expect(status)
    assert ids(second.list("tags=blue")) == [server_id] * (method == "PUT")


def test_it_lists_no_server_that_a_repeated_delete_has_found_gone(fleet):
    first, second = fleet.tenant.at(THERE), fleet.tenant.at(HERE)
    server_id = first.boot(site=THERE)
    fleet.world.run_for(3)
    first.delete(path := f"{COMPUTE}/servers/{server_id}").expect(204)
    while first.show(server_id).status != 404:
        fleet.world.run_for(0.01)
    second.delete(path).expect(404)
    assert ids(second.list()) == []


@pytest.mark.parametrize("scope", ["", "&project_id={}"], ids=["every project", "its project"])
@pytest.mark.parametrize("call", ["destroy", "show"])
def test_an_admin_lists_no_server_that_it_has_found_gone(fleet, call, scope):
    owner, admin = fleet.tenant.at(THERE), fleet.admin.at(HERE)
    query = "all_tenants=true" + scope.format(owner.project_id)
    server_id = owner.boot(site=THERE)
    fleet.world.run_for(3)
    assert ids(admin.list(query)) == [server_id]
    owner.destroy(server_id).expect(204)
    while owner.show(server_id).status != 404:
        fleet.world.run_for(0.01)
    getattr(admin, call)(server_id).expect(404)
    assert ids(admin.list(query)) == []
