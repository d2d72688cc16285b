"""A node paces a project by the new bytes that other sites must be sent."""

import pytest

from tests.overload.loads import refused, share, took_s

SITE, SERVERS = "site-001", 120


@pytest.fixture
def fleet(make_fleet):
    fleet = make_fleet(hosts=10)
    fleet.heavy = fleet.new_tenant("heavy", instances=-1, cores=-1, ram=-1)
    fleet.heavy.boot(site=SITE)
    return fleet


def metadata(fleet, kind):
    text = fleet.world.random_for(f"metadata {kind}").randbytes
    return {str(n): text(127).hex() for n in range(100)}


def test_what_cannot_wait_its_turn_is_refused_and_delays_nobody_else(fleet):
    heavy = fleet.heavy
    launches = [heavy.begin_launch(1, SITE, metadata=metadata(fleet, n)) for n in range(SERVERS)]
    fleet.world.run_for(1)
    others = [heavy.begin_launch(1, SITE), fleet.tenant.begin_launch(metadata=metadata(fleet, 0))]
    assert share(others, 202) == 1 and took_s(others, 100) < 0.5
    assert 0.4 < share(launches, 202) < share(launches, 202, 429) == 1
    listed = heavy.get(f"/compute/v2.1/servers?availability_zone={SITE}").json["servers"]
    assert len(listed) == SERVERS - len(refused(launches)) + 2


def test_servers_with_the_same_metadata_are_not_paced(fleet):
    alike = metadata(fleet, "alike")
    launches = [fleet.heavy.begin_launch(1, SITE, metadata=alike) for _ in range(SERVERS)]
    assert share(launches, 202) == 1 and took_s(launches, 100) < 1
