"""A poll gets 400 only once nobody can save it. Until then it is answered, or gets 503."""

import asyncio

import pytest

from skerry.listing import deletions
from skerry.listing.copies import index
from skerry.listing.indexing.region import RegionListing
from skerry.listing.polling.voters import Electorate
from skerry.listing.protocol import NO_AGES, Answer
from skerry.mapper import replace
from skerry.net.topology import Topology
from skerry.runtime.errors import Unavailable
from tests.listing.test_changes import Poller, come_and_go, restart
from tests.listing.test_faults import index_nodes, reboot_every_index_node
from tests.listing.test_undated_losses import LOSSES, SITE, delete_more_than_is_kept

DOUBT_S = 120


@pytest.fixture(autouse=True)
def few_deletions_kept(monkeypatch):
    monkeypatch.setattr(deletions, "MAX_KEPT", 3)
    monkeypatch.setattr(index, "KEEP_GRAVES_S", 0)


@pytest.fixture
def fleet(make_fleet):
    fleet = make_fleet(sites=7, region_replicas=5)
    fleet.world.run_for(10)
    return fleet


def poller_that_is_owed_a_deletion(fleet, lose=delete_more_than_is_kept):
    lose(fleet)
    poller = Poller(fleet, fleet.tenant.at("site-007"))
    poller.poll().expect(200)
    gone = come_and_go(fleet.tenant, SITE)
    fleet.world.run_for(2)
    return poller, gone


@pytest.mark.parametrize("is_split", [False, True])
def test_a_large_fleets_votes_outlast_a_restart_of_every_index_node(make_fleet, is_split):
    fleet = make_fleet(sites=12, regions=4, replicas=1, splits_index=is_split)
    poller, gone = poller_that_is_owed_a_deletion(fleet)
    reboot_every_index_node(fleet)
    poller.poll().expect(200)
    assert poller.seen[gone] == "DELETED"


def test_an_index_whose_voters_have_all_restarted_hides_no_deletion(make_fleet):
    fleet = make_fleet(sites=12, regions=4, replicas=1, splits_index=True)
    poller, gone = poller_that_is_owed_a_deletion(fleet)
    for node in voters(fleet):
        restart(node)
    reboot_every_index_node(fleet)
    assert poller.poll().expect(200, 400).status == 400 or poller.seen[gone] == "DELETED"


def voters(fleet):
    return [fleet[name] for name in Electorate.of(Topology(fleet.groups.values())).names]


@pytest.mark.parametrize("fate", ["wakes", "restarts", "stays away"])
def test_a_poll_is_put_off_while_a_voter_that_could_save_it_is_silent(fleet, fate):
    poller, gone = poller_that_is_owed_a_deletion(fleet)
    everyone = voters(fleet)
    keeper, *others = (node for node in everyone if not node.name.startswith((SITE, "region")))
    keeper.pause()
    for node in everyone:
        if node is not keeper and node not in others[: len(everyone) // 2]:
            restart(node)
    poller.poll(after_s=60).expect(503)
    if fate == "wakes":
        keeper.resume()
        poller.poll(after_s=10).expect(200)
        assert poller.seen[gone] == "DELETED"
    elif fate == "restarts":
        restart(keeper)
        poller.poll(after_s=10).expect(400)
    else:
        poller.poll(after_s=DOUBT_S - 40).expect(400)


@LOSSES
def test_a_peer_dates_a_loss_that_a_silent_site_cannot(fleet, lose):
    slept, peer = index_nodes(fleet, "region-01")
    slept.pause()
    poller, gone = poller_that_is_owed_a_deletion(fleet, lose)
    slept.resume()
    fleet.world.run_for(40)
    fleet.cut(SITE)
    fleet.world.run_for(10)
    peer.program.listing._admit = refuse_for_now
    poller.poll().expect(200)
    assert poller.seen[gone] == "DELETED"


async def refuse_for_now(_request):
    raise Unavailable("It is behind.")


@LOSSES
@pytest.mark.parametrize("returns", [True, False])
def test_a_poll_is_put_off_while_only_a_silent_site_can_date_its_loss(fleet, lose, returns):
    poller, gone = poller_that_is_owed_a_deletion(fleet, lose)
    reboot_every_index_node(fleet)
    fleet.cut(SITE)
    later = Poller(fleet, poller.client)
    poller.poll(after_s=10).expect(503)
    later.poll().expect(200)
    if returns:
        fleet.heal()
        poller.poll(after_s=10).expect(200)
        assert poller.seen[gone] == "DELETED"
    else:
        poller.poll(after_s=DOUBT_S).expect(400)


def test_one_regions_refusal_does_not_speak_for_a_slow_one(make_fleet, monkeypatch):
    async def serve(listing, peer, request, serve_poll=RegionListing._serve_poll):
        if (name := listing._rpc.name).startswith("region-01"):
            return Answer(name, True, NO_AGES, b"", True, refusal="It lacks some deletions.")
        await asyncio.sleep(ready_at - fleet.world.now)
        return await serve_poll(listing, peer, request)

    monkeypatch.setattr(RegionListing, "_serve_poll", serve)
    fleet = make_fleet(sites=6, regions=2, replicas=1)
    ready_at = fleet.world.now + 25
    Poller(fleet, fleet.tenant.at("site-003")).poll(after_s=20).expect(200)


@pytest.mark.xfail(
    strict=True, reason="Only the index keeps a busy site's last two minutes of deletions."
)
def test_a_busy_sites_deletions_outlast_a_restart_of_every_index_node(fleet, monkeypatch):
    monkeypatch.setattr(index, "KEEP_GRAVES_S", 120)
    poller = Poller(fleet, fleet.tenant.at("site-007"))
    delete_more_than_is_kept(fleet)
    reboot_every_index_node(fleet)
    poller.poll().expect(200)


def test_an_old_retirement_refuses_no_poll_after_a_restart_of_every_index_node(fleet):
    before = Poller(fleet, fleet.tenant.at("site-007"))
    retired = replace(fleet.groups[SITE], retired=True)
    for node in (node for name in fleet.groups if name != SITE for node in fleet.nodes(name)):
        node.call(node.program.homes.topology.put, retired)
    fleet.groups[SITE] = retired
    fleet.world.run_for(30)
    poller = Poller(fleet, before.client)
    poller.poll().expect(200)
    reboot_every_index_node(fleet)
    poller.poll().expect(200)
    assert b"retired" in before.poll().expect(400).body


def test_a_node_with_no_copy_of_a_site_makes_no_other_refuse_its_polls(fleet):
    poller, gone = poller_that_is_owed_a_deletion(fleet)
    new, peer = index_nodes(fleet, "region-01")
    fleet.cut(SITE)
    peer.pause()
    new.power_off()
    new.drive.wipe()
    new.start()
    fleet.world.run_for(25)
    peer.resume()
    poller.poll(after_s=30).expect(200)
    assert poller.seen[gone] == "DELETED"
