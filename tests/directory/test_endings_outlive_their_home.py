"""A revocation holds everywhere within 5 s, though its region fails as soon as it has answered."""

import asyncio
import math

import pytest

from skerry.directory import feed
from skerry.directory.beat import FeedSource
from skerry.directory.ending_editor import HOME_PATIENCE_S, SPREADS_WITHIN_S
from skerry.directory.gate import EVERY_TRUSTEE_WITHIN_S
from skerry.directory.procedures import APPLY
from skerry.runtime.errors import Overloaded
from tests.directory.test_late_changes import BOUND_S, FLAVORS, V3, statuses, tenants_of

HOME, OTHER = "region-02", "region-01"
USUAL_S = 0.3
SILENCE_S, COPY_WITHIN_S = EVERY_TRUSTEE_WITHIN_S, 4.0


def revoke(client):
    client.delete(f"{V3}/auth/tokens", {"x-subject-token": client.token}).expect(204)


def revoke_unheard(fleet, home=HOME):
    """Just after another change, when the feed's readers have paused."""
    first, second = (t.at(fleet.groups[home].members[0].site) for t in tenants_of(fleet, home, 2))
    fleet.world.run_for(3 + feed.PACE_S)
    revoke(first)
    revoke(second)
    return second


@pytest.mark.parametrize("how", ["kill", "pause"])
def test_sites_read_a_surviving_replica_when_no_region_has_a_majority(make_fleet, how):
    fleet = make_fleet(sites=6, regions=2)
    leaver = revoke_unheard(fleet)
    for region in (HOME, OTHER):
        for node in (fleet.leader(region), fleet.followers(region)[0]):
            getattr(node, how)()
    fleet.world.run_for(BOUND_S)
    assert 200 not in statuses(fleet, leaver)


def test_a_revocation_reaches_other_regions_though_every_node_of_its_home_dies(make_fleet):
    fleet = make_fleet(sites=6, regions=2)
    leaver = revoke_unheard(fleet)
    for node in fleet.nodes(HOME):
        node.kill()
    fleet.world.run_for(BOUND_S)
    assert 200 not in statuses(fleet, leaver)


def test_a_revocation_reaches_every_site_though_the_only_region_dies(make_fleet):
    fleet = make_fleet(sites=6, regions=1)
    leaver = revoke_unheard(fleet, OTHER)
    for node in fleet.nodes(OTHER):
        node.kill()
    fleet.world.run_for(BOUND_S)
    assert 200 not in statuses(fleet, leaver)


def kill(fleet, group):
    for node in fleet.nodes(group):
        node.kill()


def test_a_revocation_reaches_the_sites_of_a_region_that_has_just_died(make_fleet):
    fleet = make_fleet(sites=6, regions=2)
    leaver = tenants_of(fleet, HOME, 1)[0].at(fleet.groups[HOME].members[0].site)
    fleet.world.run_for(5)
    kill(fleet, OTHER)
    revoke(leaver)
    kill(fleet, HOME)
    fleet.world.run_for(BOUND_S)
    assert 200 not in statuses(fleet, leaver)


def test_a_revocation_waits_for_a_site_that_is_electing(make_fleet):
    fleet = make_fleet(sites=6, regions=1)
    leaver = tenants_of(fleet, OTHER, 1)[0].at("site-001")
    fleet.world.run_for(5)
    (leader := fleet.leader("site-006")).kill()
    revoke(leaver)
    kill(fleet, OTHER)
    leader.start()
    fleet.world.run_for(BOUND_S)
    assert 200 not in statuses(fleet, leaver)


def test_a_silent_site_delays_one_revocation_and_is_awaited_again_once_back(make_fleet):
    fleet = make_fleet(sites=6, regions=1)
    usual, first, second, *later = (t.at("site-001") for t in tenants_of(fleet, OTHER, 5))
    most_s = seconds_to_revoke(fleet, usual) + USUAL_S
    for node in fleet.nodes("site-006"):
        node.pause()
    assert SILENCE_S < seconds_to_revoke(fleet, first) < SILENCE_S + most_s
    assert seconds_to_revoke(fleet, second) < most_s
    for node in fleet.nodes("site-006"):
        node.resume()
    fleet.world.run_for(3)
    for leaver in later:
        revoke(leaver)
    kill(fleet, OTHER)
    fleet.world.run_for(BOUND_S)
    assert 200 not in statuses(fleet, leaver)


@pytest.mark.parametrize("late_s", [0, HOME_PATIENCE_S - 0.6, HOME_PATIENCE_S + 0.5])
def test_a_frozen_region_costs_at_most_a_second_however_late_the_home_is(make_fleet, late_s):
    fleet = make_fleet(sites=6, regions=2)
    leaver = tenants_of(fleet, HOME, 1)[0].at(fleet.groups[HOME].members[0].site)
    fleet.world.run_for(5)
    for node in fleet.nodes(OTHER) + fleet.nodes(HOME):
        node.pause()
    for node in fleet.nodes(HOME):
        fleet.world.after(late_s, node.resume)
    began_at = fleet.world.now
    revoke(leaver)
    assert fleet.world.now - began_at < late_s + USUAL_S + 1


def test_a_revocation_waits_for_a_site_that_only_stalls(make_fleet):
    """Until it wakes, the home sees just what it would see of a site that is cut for good."""
    fleet = make_fleet(sites=6, regions=1)
    first, leaver = (tenant.at("site-001") for tenant in tenants_of(fleet, OTHER, 2))
    fleet.world.run_for(5)
    revoke(first)  # The feed pauses, or its answer to an open poll would arrive after the heal.
    fleet.cut("site-006")
    fleet.world.after(1.2, fleet.heal)
    revoke(leaver)
    kill(fleet, OTHER)
    fleet.world.run_for(BOUND_S)
    assert 200 not in statuses(fleet, leaver)


def refuse_copies(fleet, site, for_s):
    ends_at = fleet.world.now + for_s
    for homes in (node.program.homes for node in fleet.nodes(site)):

        async def write(group, procedure, *rest, write=homes.write):
            if procedure is APPLY and fleet.world.now < ends_at:
                raise Overloaded("It is busy.")
            return await write(group, procedure, *rest)

        homes.write = write


def test_a_revocation_waits_longer_for_a_site_that_answers_but_is_busy(make_fleet):
    fleet = make_fleet(sites=6, regions=1)
    leaver = tenants_of(fleet, OTHER, 1)[0].at("site-001")
    fleet.world.run_for(5)
    refuse_copies(fleet, "site-006", SILENCE_S + 0.5)
    revoke(leaver)
    kill(fleet, OTHER)
    fleet.world.run_for(BOUND_S)
    assert 200 not in statuses(fleet, leaver)


def seconds_to_revoke(fleet, leaver):
    began_at = fleet.world.now
    revoke(leaver)
    return fleet.world.now - began_at


def test_a_site_that_answers_and_never_copies_delays_one_revocation(make_fleet):
    fleet = make_fleet(sites=6, regions=1)
    usual, first, second = (t.at("site-001") for t in tenants_of(fleet, OTHER, 3))
    most_s = seconds_to_revoke(fleet, usual) + USUAL_S
    refuse_copies(fleet, "site-006", math.inf)
    assert seconds_to_revoke(fleet, first) < COPY_WITHIN_S + most_s
    fleet.world.run_for(10)
    assert seconds_to_revoke(fleet, second) < most_s


def test_an_ending_outlives_the_region_that_took_it_for_a_dead_home(make_fleet):
    fleet = make_fleet(sites=6, regions=2)
    leaver = tenants_of(fleet, HOME, 1)[0].at("site-001")
    fleet.world.run_for(20)
    kill(fleet, HOME)
    refuse_copies(fleet, "site-006", HOME_PATIENCE_S + SPREADS_WITHIN_S + 0.8)
    revoke(leaver)
    kill(fleet, OTHER)
    fleet.world.run_for(BOUND_S)
    assert 200 not in statuses(fleet, leaver)


def lose(fleet, *regions, and_keepers):
    for group in (*regions, *fleet.groups[regions[0]].housing * and_keepers):
        kill(fleet, group)


def honouring(fleet, leaver):
    """The running sites that still take the token."""
    sites = [site for site in fleet.sites if fleet.nodes(site)[0].running]
    asked = {site: leaver.at(site).begin("GET", FLAVORS) for site in sites}
    return [site for site, pending in asked.items() if pending.result().status != 401]


@pytest.mark.parametrize("and_keepers", [False, True])
@pytest.mark.parametrize("how", ["stalls", "is busy"])
def test_a_site_that_the_home_gave_up_on_learns_from_other_sites(make_fleet, how, and_keepers):
    fleet = make_fleet(sites=6, regions=1, replicas=1, hosts=1)
    first, leaver = (tenant.at("site-001") for tenant in tenants_of(fleet, OTHER, 2))
    fleet.world.run_for(5)
    revoke(first)
    if how == "stalls":
        fleet.cut("site-006")
    else:
        refuse_copies(fleet, "site-006", 1 + USUAL_S)  # Until a second after the answer.
    revoke(leaver)
    lose(fleet, OTHER, and_keepers=and_keepers)
    fleet.heal()
    fleet.world.run_for(BOUND_S)
    assert honouring(fleet, leaver) == []


@pytest.mark.parametrize("and_keepers", [False, True])
def test_a_revocation_outlives_every_region_though_no_feed_has_run(
    make_fleet, monkeypatch, and_keepers
):
    fleet = make_fleet(sites=12, regions=2, replicas=1, hosts=1)
    leaver = tenants_of(fleet, HOME, 1)[0].at(fleet.sites[-1])
    fleet.world.run_for(5)
    monkeypatch.setattr(FeedSource, "_read", lambda *_: asyncio.Event().wait())
    revoke(leaver)
    lose(fleet, HOME, OTHER, and_keepers=and_keepers)
    fleet.world.run_for(BOUND_S)
    assert honouring(fleet, leaver) == []


def test_a_revocation_outlives_the_only_region_at_sites_of_the_last_release(
    make_fleet, monkeypatch
):
    """They cannot read its deposit."""
    fleet = make_fleet(sites=6, regions=1)
    monkeypatch.setattr("skerry.directory.beside_0_8.fleet_uses", lambda *_: False)
    monkeypatch.setattr("skerry.directory.marks.is_genuine", lambda *_: False)
    monkeypatch.setattr(FeedSource, "_read", lambda *_: asyncio.Event().wait())
    leaver = revoke_unheard(fleet, OTHER)
    kill(fleet, OTHER)
    fleet.world.run_for(BOUND_S)
    assert 200 not in statuses(fleet, leaver)
