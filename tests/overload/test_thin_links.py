"""A link that is asked for twice the pages that it carries serves about half, and all else."""

import pytest

from simulation.fleet import COMPUTE
from tests.overload.loads import is_whole, refused, share, since, steadily, took_s, troubles

THIN, FAR, PAGE = "site-004", "site-001", f"{COMPUTE}/servers/detail"
BYTES_PER_S = 250e3


@pytest.fixture
def fleet(make_fleet):
    return with_a_large_page(make_fleet(sites=4))


def with_a_large_page(fleet):
    text = fleet.world.random_for("metadata").randbytes
    fleet.tenant.boot(site=FAR, metadata={str(n): text(100).hex() for n in range(72)})
    fleet.watched = f"{COMPUTE}/servers/{fleet.tenant.boot(site=THIN)}"
    fleet.world.run_for(10)
    sizes = []
    fleet.world.internet.tap = lambda _sender, _receiver, frame: sizes.append(len(frame))
    fleet.tenant.at(THIN).get(PAGE)
    fleet.world.internet.tap, fleet.pages_per_s = None, BYTES_PER_S / max(sizes)
    return fleet


def pages_at(fleet, site, per_s, seconds=25):
    clients = [fleet.tenant.at(node) for node in fleet.nodes(site)]
    return steadily(fleet.world, per_s, seconds, lambda c: c.choice(clients).begin("GET", PAGE))


def test_the_excess_is_refused_quickly_and_other_sites_see_nothing(fleet):
    world, far = fleet.world, fleet.tenant.at(FAR)
    world.internet.thin_sites[THIN], settled_at = BYTES_PER_S, world.now + 8
    pages = pages_at(fleet, THIN, 2 * fleet.pages_per_s)
    elsewhere = pages_at(fleet, FAR, 3)
    across = steadily(world, 4, 25, lambda _: far.begin("GET", fleet.watched))
    world.run_for(36)
    assert all(map(is_whole, elsewhere))
    assert {call.result().server["status"] for call in across} == {"ACTIVE"}
    assert took_s(since(across, settled_at), 99) < 1
    pages = since(pages, settled_at)
    assert sum(map(is_whole, pages)) + len(refused(pages)) == len(pages)
    assert 0.4 < share(pages, 200) < 0.6
    assert took_s(refused(pages), 99) < 1.5
    assert {(t.kind, THIN in t.message) for t in troubles(fleet)} == {("full_link", True)}

    world.internet.widen(THIN)
    pages = pages_at(fleet, THIN, 2 * fleet.pages_per_s, seconds=5)
    world.run_for(8)
    assert all(map(is_whole, pages))


def test_an_index_node_behind_a_thin_link_is_gone_around(fleet):
    world = fleet.world
    indexes = [node for node in fleet.nodes("region-01") if node.program.listing]
    near = min(indexes, key=lambda node: world.internet.round_trip_s(THIN, node.identity.site))
    world.internet.thin_sites[near.identity.site] = BYTES_PER_S / 4
    pages = pages_at(fleet, THIN, 60)
    world.run_for(36)
    assert all(map(is_whole, pages))


def test_a_burst_that_the_link_can_carry_in_time_is_served_whole(fleet):
    fleet.world.internet.thin_sites[THIN] = BYTES_PER_S
    assert all(map(is_whole, [fleet.tenant.at(THIN).begin("GET", PAGE) for _ in range(40)]))
