"""A group is restored from a backup that is older than a move of homes."""

from contextlib import ExitStack

import pytest

from simulation.fleet import Fleet
from simulation.fleet.desk import Desk
from simulation.fleet.fleet import PASSWORD
from simulation.scenarios.homes import GrownLayout
from simulation.world import World
from skerry.directory.placement import home_of
from skerry.node.repair import homes
from tests.directory.test_moves import ONE, TWO
from tests.operations.simulated import Office, by_restore
from tests.operations.test_going_back import USERS


@pytest.fixture
def make_office():
    with ExitStack() as stack:

        def make(**layout):
            fleet = Fleet(stack.enter_context(World(1)), GrownLayout(regions=2, **layout))
            office = Office(fleet, stack.enter_context(Desk.opened(fleet, lambda *_: None)))
            fleet.world.run_for(2)
            return office

        yield make


@pytest.mark.parametrize("is_heir_silent", [True, False])
def test_a_cut_site_lets_in_nobody_whom_the_new_home_has_deleted(make_office, is_heir_silent):
    office, site = make_office(sites=8, founders=1), "site-004"
    fleet = office.fleet
    tenants = {name: fleet.new_tenant(name) for name in map(str, range(1000, 9000, 777))}
    fleet.world.run_for(3)
    lose = by_restore(office, site)
    office.run(homes.balance)
    fleet.world.run_for(3)
    topology = fleet.operator.program.topology
    homed = {
        tuple({home_of(topology, each).name for each in (t.user_id, t.project_id)}): name
        for name, t in tenants.items()
    }
    stayed, moved = homed[ONE,], homed[TWO,]
    fleet.admin.delete(f"{USERS}/{tenants[moved].user_id}").expect(204)
    others = [name for name in fleet.world.processes if not name.startswith((site, "operator"))]
    pairs = [(node.name, other) for node in fleet.nodes(site) for other in others]
    fleet.world.internet.blocked.update(pairs + [(b, a) for a, b in pairs])
    office.stop(*[TWO] * is_heir_silent)
    office.run(lose())
    fleet.world.run_for(10)
    fleet.anonymous.at(site).try_login(moved, PASSWORD, moved).expect(401, 503)
    tenants[moved].at(site).list().expect(401, 503)
    fleet.anonymous.at(site).try_login(stayed, PASSWORD, stayed).expect(201)
