"""A busy endpoint reuses an index's answers, and keeps every promise of a quiet one."""

import asyncio

import pytest

from skerry.listing.endpoint import reuse
from skerry.listing.endpoint.asking import Indexes
from skerry.listing.protocol import PAGE
from skerry.models.servers import Server
from skerry.net.rpc import Rpc

NODE = "site-001/node-2"


@pytest.fixture
def tenant(fleet):
    tenant = fleet.tenant.at(NODE)
    fleet.tenant.at("site-002").boot(name="far")
    tenant.boot(name="near")
    fleet.world.run_for(2)
    pages = [
        tenant.begin("GET", "/compute/v2.1/servers") for _ in range(2 * reuse.BUSY_PAGES_PER_S)
    ]
    for page in pages:
        page.result().expect(200)
    return tenant


def names(tenant, query=""):
    return [server["name"] for server in tenant.list(query).expect(200).json["servers"]]


def served(fleet):
    return sum(node.runtime.counts["listing_pages_served"] for node in fleet.nodes("region-01"))


def stop_feeding(fleet, site):
    for node in fleet.nodes(site):
        node.program.listing._publisher.publish = lambda *_: None


def test_a_stream_of_pages_asks_an_index_a_few_times_a_second(fleet, tenant):
    before, ages, until = served(fleet), [], fleet.world.now + 3
    while fleet.world.now < until:
        reply = tenant.list().expect(200)
        assert [server["name"] for server in reply.json["servers"]] == ["near", "far"]
        ages.append(int(reply.headers["skerry-age-ms"]))
        fleet.world.run_for(0.005)
    assert len(ages) > 200 and served(fleet) - before < 15
    assert max(ages) <= reuse.REUSE_UNTIL_MS + 10


def test_a_reused_answer_states_its_true_age(fleet, tenant):
    far, reused = fleet.tenant.at("site-002"), fleet[NODE].runtime.counts["listing_answers_reused"]
    far.launch(name="unseen").expect(202)
    launched_at, missed = fleet.world.now, 0
    while "unseen" not in (reply := tenant.list().expect(200)).body.decode():
        assert int(reply.headers["skerry-age-ms"]) >= (fleet.world.now - launched_at) * 1000 - 2
        missed += 1
        fleet.world.run_for(0.01)
    assert fleet[NODE].runtime.counts["listing_answers_reused"] - reused > missed / 2 > 5


@pytest.mark.parametrize("site", ["site-001", "site-002", "site-003"])
def test_client_of_a_busy_endpoint_lists_at_once_what_it_did(fleet, tenant, monkeypatch, site):
    monkeypatch.setattr(reuse, "REUSE_AT_LEAST_S", 60)
    monkeypatch.setattr(reuse, "BUSY_PAGES_PER_S", 0)
    stop_feeding(fleet, site)
    assert names(tenant) == ["near", "far"]
    server_id = tenant.launch(site=site, name="new").expect(202).id
    assert names(tenant) == ["new", "near", "far"]
    tenant.wait_for(server_id, "ACTIVE")
    tenant.put(f"/compute/v2.1/servers/{server_id}", {"server": {"name": "renamed"}}).expect(200)
    assert names(tenant) == ["renamed", "near", "far"]
    assert names(tenant, f"availability_zone={site}")[0] == "renamed"
    tenant.destroy(server_id).expect(204)
    tenant.wait_for(server_id, "DELETED")
    assert names(tenant) == ["near", "far"]


def test_one_tenants_answer_is_not_anothers(fleet, tenant, monkeypatch):
    monkeypatch.setattr(reuse, "REUSE_AT_LEAST_S", 60)
    monkeypatch.setattr(reuse, "BUSY_PAGES_PER_S", 0)
    assert names(tenant) == ["near", "far"]
    assert names(fleet.new_tenant("stranger").at(NODE)) == []
    assert names(tenant, "name=far") == ["far"]


def test_busy_endpoint_that_is_cut_off_names_the_other_sites(fleet, tenant, monkeypatch):
    monkeypatch.setattr(reuse, "BUSY_PAGES_PER_S", 0)
    names(tenant)
    fleet.cut("site-001")
    fleet.world.run_for(6)
    page = tenant.list("freshness=true").expect(200).json
    assert page["freshness"]["unavailable_sites"] == ["site-002", "site-003"]
    assert [server["status"] for server in page["servers"]] == ["ACTIVE", "UNKNOWN"]


def test_rows_are_the_same_when_the_endpoint_is_quiet_again_and_keeps_nothing(fleet, tenant):
    kept, busy = fleet[NODE].program.listing._sources.reuse, tenant.list().expect(200).json
    assert kept._renderings.size_bytes > 0 and kept._answers
    fleet.world.run_for(3)
    assert tenant.list().expect(200).json == busy
    assert (kept._renderings, kept._answers) == (None, {})


def test_late_reply_does_not_hide_a_newer_row_of_a_reused_answer(fleet, tenant, monkeypatch):
    monkeypatch.setattr(reuse, "REUSE_AT_LEAST_S", 60)
    monkeypatch.setattr(reuse, "BUSY_PAGES_PER_S", 0)
    (old,) = fleet.leader("site-002").program.homes.local.query(Server).all()
    renamed = {"server": {"name": "renamed"}}
    fleet.tenant.at("site-002").put(f"/compute/v2.1/servers/{old.id}", renamed).expect(200)
    fleet.world.run_for(2)
    assert names(tenant) == ["near", "renamed"]
    fleet[NODE].call(fleet[NODE].program.listing.note_write, old)
    assert names(tenant) == ["near", "renamed"]


def test_page_stays_full_when_a_reused_answers_rows_are_deleted(fleet, tenant, monkeypatch):
    monkeypatch.setattr(reuse, "REUSE_AT_LEAST_S", 60)
    monkeypatch.setattr(reuse, "BUSY_PAGES_PER_S", 0)
    monkeypatch.setattr(reuse, "SPARE_ROWS", 0)
    doomed = [fleet.tenant.at("site-002").boot(name="doomed") for _ in range(4)]
    fleet.world.run_for(2)
    stop_feeding(fleet, "site-002")
    for server_id in reversed(doomed):
        assert names(tenant, "limit=1") == ["doomed"]
        tenant.destroy(server_id).expect(204)
        tenant.wait_for(server_id, "DELETED")
    assert names(tenant, "limit=1") == ["near"]


def test_rows_cross_the_wan_again_only_when_they_have_changed(fleet, tenant, monkeypatch):
    monkeypatch.setattr(reuse, "BUSY_PAGES_PER_S", 0)
    sizes, ask = [], Indexes.ask

    async def measured(*arguments):
        answered = await ask(*arguments)
        sizes.append(len(answered.answer.servers))
        return answered

    monkeypatch.setattr(Indexes, "ask", measured)
    for name in ("far", "far", "far", "renamed", "renamed"):
        (far,) = fleet.tenant.at("site-002").list("availability_zone=site-002").json["servers"]
        if far["name"] != name:
            path = f"/compute/v2.1/servers/{far['id']}"
            fleet.tenant.at("site-002").put(path, {"server": {"name": name}}).expect(200)
        fleet.world.run_for(1.5)
        reply = tenant.list().expect(200)
        assert [server["name"] for server in reply.json["servers"]] == ["near", name]
        assert int(reply.headers["skerry-age-ms"]) < 1000
    assert [size > 0 for size in sizes] == [True, False, False, True, False]


def test_kept_answers_stay_bounded(fleet, tenant, monkeypatch):
    monkeypatch.setattr(reuse, "BUSY_PAGES_PER_S", 0)
    monkeypatch.setattr(reuse, "MAX_ANSWER_BYTES", 20_000)
    for number in range(50):
        assert names(tenant, f"tags={number}," + ",".join(["t" * 50] * 40)) == []
    assert 1 <= len(fleet[NODE].program.listing._sources.reuse._answers) <= 10


@pytest.mark.parametrize("spent_s", [0, 2.5, 7])
@pytest.mark.parametrize("is_busy", [False, True], ids=["quiet", "busy"])
def test_page_with_little_time_left_lists_its_own_site_though_no_index_answers(
    fleet, tenant, monkeypatch, is_busy, spent_s
):
    listing = fleet[NODE].program.listing
    start, call_group = listing._markers.start, Rpc.call_group

    async def late(*arguments):
        await asyncio.sleep(spent_s)
        return await start(*arguments)

    async def slow(rpc, group, method, *arguments, **options):
        await asyncio.sleep(60 if method is PAGE else 0)
        return await call_group(rpc, group, method, *arguments, **options)

    monkeypatch.setattr(reuse, "BUSY_PAGES_PER_S", 0 if is_busy else reuse.BUSY_PAGES_PER_S)
    fleet.world.run_for(3)
    assert listing._sources.reuse.is_busy == is_busy
    monkeypatch.setattr(listing._markers, "start", late)
    monkeypatch.setattr(Rpc, "call_group", slow)
    assert "near" in names(tenant)
