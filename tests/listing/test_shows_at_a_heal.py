"""A tool that sees a server listed after a heal goes on to ask for it by its id."""

import pytest

from simulation.fleet import COMPUTE

HERE, CUT, INDEX = "site-001/node-1", "site-002", "region-01/node-1"


@pytest.fixture
def path(fleet):
    """Of a server at a site that only the index has reached again, as each node dials by itself."""
    here, world = fleet.tenant.at(HERE), fleet.world
    server_id = here.launch(site=CUT).expect(202).id
    world.run_for(10)
    fleet.cut(CUT)
    world.run_for(20)
    assert here.list().json["servers"][0]["status"] == "UNKNOWN"
    there = [name for name, each in world.processes.items() if each.identity.site == CUT]
    world.internet.partition(there, sorted(world.processes.keys() - {INDEX, *there}))
    world.internet.isolated_sites.clear()
    world.run_for(10)
    assert here.list().json["servers"][0]["status"] == "ACTIVE"
    path = f"{COMPUTE}/servers/{server_id}?freshness=true"
    # Until every way there has failed, and the next call is refused at once.
    for _ in range(4):
        here.get(path)
    return path


def test_a_server_that_is_listed_again_is_not_shown_as_unknown(fleet, path):
    showing = fleet.tenant.at(HERE).begin("GET", path)
    fleet.world.run_for(1)
    fleet.heal()
    assert showing.result().json["server"]["status"] == "ACTIVE"


def test_a_wait_in_vain_counts_toward_the_age(fleet, path):
    began = fleet.world.now
    shown = fleet.tenant.at(HERE).get(path).expect(200).json
    assert shown["server"]["status"] == "UNKNOWN"
    assert 1 < fleet.world.now - began < shown["freshness"]["age_ms"] / 1000 < 5
