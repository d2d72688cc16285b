"""A poll is answered by a farther region while both index nodes of its own are silent."""

from datetime import UTC, datetime

import pytest

from simulation.fleet.client import COMPUTE
from skerry.listing.indexing.region import RegionListing

HERE = "site-003"


def poll_path(fleet):
    since = datetime.fromtimestamp(fleet.leader(HERE).runtime.clock.wall() - 5, UTC)
    return f"{COMPUTE}/servers?changes-since={since:%Y-%m-%dT%H:%M:%SZ}"


def silence_near_indexes(fleet):
    """Freezes one, and then cuts the other's site. Returns the path of a poll from before that."""
    fleet.world.run_for(30)
    members = fleet.leader(HERE).program.homes.topology.group("region-01").members
    cut, frozen = (member for member in members if member.keeps_index)
    assert cut.site != HERE
    path = poll_path(fleet)
    fleet[frozen.name].pause()
    fleet.world.run_for(0.7)
    fleet.cut(cut.site)
    return path


def test_no_poll_is_refused_while_the_far_indexes_give_notice_of_the_cut_site(make_fleet):
    fleet, polls = make_fleet(sites=6, regions=2), []
    path = silence_near_indexes(fleet)
    for _ in range(40):
        polls.append(fleet.tenant.at(HERE).begin("GET", path))
        fleet.world.run_for(0.125)
    assert [poll.result().status for poll in polls] == [200] * len(polls)


def test_the_wait_for_the_silent_region_does_not_make_the_poll_begin_again(make_fleet, monkeypatch):
    async def counted(index, peer, request, serve=RegionListing._serve_poll):
        served.append(index)
        return await serve(index, peer, request)

    monkeypatch.setattr(RegionListing, "_serve_poll", counted)
    fleet, served = make_fleet(sites=6, regions=2), []
    # A search waits longer for its own region than any index looks back unasked.
    fleet.tenant.at(HERE).begin("GET", silence_near_indexes(fleet) + "&name=.b").result().expect(
        200
    )
    assert served and len(served) == len(set(served))


@pytest.mark.parametrize("after_s", [3.8, 4.2])
def test_no_poll_is_refused_if_a_region_freezes_as_notice_of_a_cut_is_given(make_fleet, after_s):
    fleet, polls = make_fleet(sites=6, regions=2), []
    fleet.world.run_for(20)
    path = poll_path(fleet)
    fleet.cut("site-006")
    fleet.world.run_for(after_s)
    for node in fleet.nodes("region-01"):
        node.pause()
    for _ in range(10):
        polls += [fleet.tenant.at(site).begin("GET", path) for site in ("site-001", "site-004")]
        fleet.world.run_for(0.2)
    assert [poll.result().status for poll in polls] == [200] * len(polls)
