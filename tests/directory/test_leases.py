"""A home says that a record does not exist only while no heir can have made it."""

import pytest

from simulation.scenarios.homes import KEY_PAIRS, PUBLIC_KEY
from skerry.node.repair import homes
from tests.directory.test_moves import THREE, run
from tests.directory.test_moves import make_fleet as make_fleet
from tests.quota.test_restored_projects import tenant_homed_in

ASKER = "site-009"


def cut_off(fleet, *groups):
    """With only those groups' own machines, and not the others at the same sites."""
    processes = fleet.world.processes
    island = {each for each in processes if each.startswith((THREE, ASKER, *groups))}
    pairs = [(a, b) for a in island for b in processes.keys() - island]
    fleet.world.internet.blocked.update(pairs + [(b, a) for a, b in pairs])


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=9)


@pytest.fixture
def tenant(fleet):
    tenant = tenant_homed_in(fleet, THREE, "web")
    fleet.world.run_for(3)
    return tenant


@pytest.mark.parametrize("grantors", ["keepers", "regions"])
def test_half_of_its_keepers_or_all_other_regions_are_enough(fleet, tenant, grantors):
    keepers = set(fleet.operator.program.topology.group(THREE).housing)
    assert len(keepers) == 3
    cut_off(fleet, *(keepers if grantors == "keepers" else ("region-01", "region-02")))
    fleet.world.run_for(20)
    tenant.at(ASKER).get(f"{KEY_PAIRS}/none").expect(404)


def test_a_region_that_is_cut_off_with_another_denies_nothing(fleet, tenant):
    cut_off(fleet, "region-02")
    run(fleet, homes.rehome, [THREE, "region-02"], None, ())
    tenant.post(KEY_PAIRS, {"keypair": {"name": "new", "public_key": PUBLIC_KEY}}).expect(201)
    tenant.at(ASKER).get(f"{KEY_PAIRS}/new").expect(503)
