"""A home says that a record does not exist only while no heir can have made it."""

import pytest
from msgspec.structs import replace

from simulation.scenarios.homes import KEY_PAIRS, PUBLIC_KEY, GrownLayout
from skerry.models.recovery import Trustees
from skerry.operator.repair import homes
from tests.directory.test_moves import THREE, run
from tests.directory.test_moves import make_fleet as make_fleet
from tests.quota.test_restored_projects import tenant_homed_in
from tests.recovery.test_deposits import each_node, store_of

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


def test_one_trustee_is_not_enough(fleet, tenant):
    trustees = {*store_of(fleet, THREE).get(Trustees, THREE).sites}
    keepers = fleet.operator.program.topology.group(THREE).housing
    cut_off(fleet, *[max(trustees.difference(keepers))] * (ASKER not in trustees))
    run(fleet, homes.rehome, [THREE], None, ())
    tenant.post(KEY_PAIRS, {"keypair": {"name": "new", "public_key": PUBLIC_KEY}}).expect(201)
    tenant.at(ASKER).get(f"{KEY_PAIRS}/new").expect(503)


def test_a_region_answers_while_its_keepers_and_another_region_are_dead(fleet, tenant):
    each_node(fleet, ["site-007", "site-008", "region-02"], "kill")
    for _ in range(5):
        fleet.world.run_for(4)
        tenant.at(ASKER).get(f"{KEY_PAIRS}/none").expect(404)


@pytest.mark.parametrize("regions", [2, 3])
def test_a_region_with_no_keeper_answers_while_another_is_dead(make_fleet, monkeypatch, regions):
    """Its nodes stand where no site has been built."""

    def groups(layout, as_usual=GrownLayout.groups):
        *others, last = as_usual(layout)
        return [*others, replace(last, members=tuple(replace(m, site="") for m in last.members))]

    monkeypatch.setattr(GrownLayout, "groups", groups)
    fleet = make_fleet(regions=regions, founders=regions)
    tenant = tenant_homed_in(fleet, fleet.regions[-1], "web")
    fleet.world.run_for(10)
    each_node(fleet, ["region-01"], "kill")
    for site in fleet.sites:
        fleet.world.run_for(4)
        tenant.at(site).get(f"{KEY_PAIRS}/none").expect(404)
