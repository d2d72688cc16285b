"""A site's own rows are current in its listings, although most of them come from an index."""

from types import SimpleNamespace

import pytest

from skerry.listing.copies.index import Fit
from skerry.listing.endpoint import own_changes
from skerry.listing.endpoint.sources import SPARE_ROWS
from skerry.listing.streams import feed

NODE = "site-001/node-2"


@pytest.fixture
def settled(fleet):
    fleet.world.run_for(own_changes.REST_S + 1)
    fleet.tenant.at(NODE).list().expect(200)
    fleet.world.run_for(own_changes.REST_S + 1)
    return fleet


def names(tenant, query=""):
    return [server["name"] for server in tenant.list(query).expect(200).json["servers"]]


def stop_feeding(fleet):
    fleet.world.run_for(2)
    for node in fleet.nodes("site-001"):
        node.program.listing._publisher.publish = lambda *_: None


def asked_twice(fleet):
    return fleet[NODE].runtime.counts["listing_pages_asked_twice"]


@pytest.mark.parametrize("sort", ["", "sort_key=display_name"])
def test_changes_through_another_node_are_listed_before_the_index_has_them(settled, sort):
    writer, reader = settled.tenant.at("site-001/node-3"), settled.tenant.at(NODE)
    doomed, renamed = writer.boot(name="a"), writer.boot(name="b")
    settled.tenant.at("site-002").boot(name="d")
    stranger = settled.new_tenant("stranger").at("site-001")
    stop_feeding(settled)
    before = asked_twice(settled)
    writer.destroy(doomed).expect(204)
    writer.wait_for(doomed, "DELETED")
    writer.put(f"/compute/v2.1/servers/{renamed}", {"server": {"name": "c"}}).expect(200)
    stranger.launch(name=settled.tenant.project_id).expect(202)
    writer.launch(name="e").expect(202)
    assert names(reader, sort) == ["e", "d", "c"]
    assert names(reader, f"name=b&{sort}") == []
    assert asked_twice(settled) == before


def test_page_stays_full_when_many_of_its_rows_were_just_deleted(settled):
    tenant = settled.tenant.at(NODE)
    made = [tenant.boot(name=str(number)) for number in range(SPARE_ROWS + 4)]
    stop_feeding(settled)
    for server_id in made[3:]:
        tenant.destroy(server_id).expect(204)
        tenant.wait_for(server_id, "DELETED")
    assert names(tenant, "limit=2") == ["2", "1"]


def test_index_that_lags_far_is_asked_twice_only_once(settled, monkeypatch):
    monkeypatch.setattr(own_changes, "MAX_REVISIONS", 1)
    tenant = settled.tenant.at(NODE)
    stop_feeding(settled)
    before = asked_twice(settled)
    for number in range(3):
        tenant.boot(name=str(number))
        assert len(names(tenant)) == number + 1
    assert asked_twice(settled) == before + 1


def test_site_on_an_old_disk_does_not_list_its_lost_history(make_fleet, monkeypatch):
    """With no sign of a reboot, so that the site itself never notices."""
    monkeypatch.setattr("skerry.store.raft.Raft.announce_blackout", lambda _: None)
    fleet = make_fleet(sites=3, replicas=1)
    node, tenant = fleet["site-003/node-1"], fleet.tenant.at("site-003")
    tenant.boot(name="kept")
    old_disk = node.drive.image()
    tenant.boot(name="lost")
    fleet.world.run_for(2)
    fleet.agent("site-003").kill()
    node.power_off()
    node.drive.restore(old_disk)
    node.start()
    while node.program is None:
        fleet.world.run_for(0.01)
    node.program.listing._publisher.publish = lambda *_: None
    fleet.world.run_for(own_changes.REST_S + 1)
    assert names(tenant) == ["kept"]


def test_page_that_falls_back_on_its_first_answer_reads_its_own_rows_again(make_fleet):
    fleet = make_fleet(sites=4)
    fleet.tenant.at("site-001").boot(name="far")
    tenant = fleet.tenant.at(fleet.leader("site-004").name)
    own = tenant.boot(name="old")
    fleet.world.run_for(3)
    # The index's first answer passes the bound for site-001 while site-004 waits for its quorum.
    for node in fleet.nodes("site-001"):
        node.pause()
    fleet.world.run_for(3)
    followers = fleet.followers("site-004")
    for node in followers:
        node.pause()
    page = tenant.begin("GET", "/compute/v2.1/servers/detail?freshness=true")
    fleet.world.run_for(2.2)
    fleet.cut("site-004")
    for node in followers:
        node.resume()
    fleet.world.run_for(0.5)
    tenant.put(f"/compute/v2.1/servers/{own}", {"server": {"name": "new"}}).expect(200)
    renamed_at = fleet.world.now
    ages = {row["name"]: row["skerry:age_ms"] for row in page.result().json["servers"]}
    assert page.ended_at > renamed_at + 0.2
    assert (ages.keys(), ages.get("new")) == ({"far", "new"}, 0)


def test_page_that_waited_for_an_index_shares_no_read_from_before_the_wait(make_fleet):
    fleet = make_fleet(sites=4)
    follower, leader = fleet.followers("site-004")[0], fleet.leader("site-004")
    reader, writer = fleet.tenant.at(follower.name), fleet.tenant.at(leader.name)
    own = writer.boot(name="old")
    names(reader)
    indexes = fleet.nodes("region-01")[:2]
    for node in indexes:
        node.pause()
    page = reader.begin("GET", "/compute/v2.1/servers")
    fleet.world.run_for(0.1)
    reader.show(own).expect(200)
    fleet.world.internet.partition([follower.name], [leader.name])
    writer.put(f"/compute/v2.1/servers/{own}", {"server": {"name": "new"}}).expect(200)
    fleet.world.run_for(0.2)
    for node in indexes:
        node.resume()
    fleet.world.run_for(0.1)
    fleet.world.internet.heal()
    assert [row["name"] for row in page.result().json["servers"]] == ["new"]


def test_a_pull_between_two_pushes_hides_no_change_from_the_patch(settled, monkeypatch):
    """Another project's listing moves the feeding replica on, and shelves only its own changes."""
    tenant, stranger = settled.tenant.at(NODE), settled.new_tenant("stranger")
    doomed = tenant.boot(name="doomed")
    stop_feeding(settled)
    settled.world.run_for(0.5)
    monkeypatch.setattr(feed, "rounds", SimpleNamespace(until_next=lambda *_: 3600, ROUND_S=3600))
    settled.world.run_for(0.5)
    tenant.destroy(doomed).expect(204)
    tenant.wait_for(doomed, "DELETED")
    feeder = next(
        node.program.listing
        for node in settled.nodes("site-001")
        if node.program.listing._publisher.has_subscribers(None)
    )
    stranger.at(feeder._rpc.name).list("availability_zone=site-001").expect(200)
    for node in settled.nodes("region-01"):
        if listing := node.program.listing:
            index, pulled = listing.index, feeder._mirror.copy.whole()
            pulled.as_of = index.copies[pulled.site].as_of + 0.001
            assert index.apply(pulled) is Fit.APPLIED
    before = asked_twice(settled)
    assert names(tenant) == []
    assert asked_twice(settled) == before
