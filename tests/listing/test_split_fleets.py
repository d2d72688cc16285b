"""An index on the other side of a split does not deny a server that an endpoint has listed."""

import pytest

from tests.listing.test_absence import found


def names_at(fleet, sites):
    members = (member for group in fleet.groups.values() for member in group.members)
    return [member.name for member in members if member.site in sites]


@pytest.fixture
def split(make_fleet):
    """Each side has one index node of each region. The endpoint's site has none."""
    fleet = make_fleet(sites=6, regions=2)
    first, second = (fleet.groups[name].members for name in ("region-01", "region-02"))
    door = next(member.site for member in first if not member.keeps_index)
    topology = fleet.endpoint(door).program.homes.topology
    near, other = sorted(
        (member.site for member in first if member.keeps_index),
        key=lambda site: topology.distance_ms(door, site),
    )
    island = [near, next(member.site for member in second if member.keeps_index)]
    rest = [site.name for site in topology.sites() if site.name not in (*island, door)]
    fleet.world.run_for(20)
    fleet.world.internet.partition(names_at(fleet, island), names_at(fleet, [*rest, door]))
    fleet.world.run_for(10)
    tenant = fleet.tenant.at(door)
    tenant.boot(site=other, name="db")
    fleet.world.run_for(20)
    assert "db" in found(tenant.list())
    return fleet, tenant, island, rest


@pytest.mark.parametrize("heals_for", ["everybody", "the endpoint's site"])
def test_a_listed_server_stays_listed_when_the_other_side_comes_into_reach(split, heals_for):
    fleet, tenant, island, rest = split
    fleet.heal()
    if heals_for != "everybody":
        fleet.world.internet.partition(names_at(fleet, island), names_at(fleet, rest))
    for _ in range(150):
        reply = tenant.list()
        assert reply.status == 503 or "db" in found(reply)
        fleet.world.run_for(0.2)
    assert "db" in found(reply)


def test_a_site_that_changes_sides_is_refused_while_the_heal_may_be_under_way(split):
    fleet, tenant, _, rest = split
    fleet.heal()
    others = [name for name, group in fleet.groups.items() if name not in rest]
    fleet.world.internet.partition(names_at(fleet, others), names_at(fleet, rest))
    ends_at = fleet.world.now + 4
    while fleet.world.now < ends_at:
        reply = tenant.list()
        assert reply.status == 503 or "db" in found(reply)
        fleet.world.run_for(0.2)
