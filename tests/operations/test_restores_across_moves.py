"""A group is restored from a backup that is older than a move of homes."""

from contextlib import ExitStack

import pytest

from simulation.fleet import Fleet
from simulation.fleet.desk import Desk
from simulation.fleet.fleet import PASSWORD
from simulation.scenarios.homes import GrownLayout
from simulation.world import World
from skerry.directory.placement import home_of
from skerry.directory.taking_back import Word
from skerry.operator.repair import backups, homes
from skerry.runtime.errors import Conflict
from tests.directory.test_moves import ONE, TWO, troubles
from tests.networks.neutron import Neutron
from tests.operations.simulated import Office, by_restore
from tests.operations.test_going_back import USERS, interrupt
from tests.quota.probes import fill
from tests.quota.test_restored_projects import tenant_homed_in


@pytest.fixture
def make_office():
    with ExitStack() as stack:

        def make(regions=2, **layout):
            fleet = Fleet(stack.enter_context(World(1)), GrownLayout(regions=regions, **layout))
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


def test_a_restore_that_could_not_get_a_move_back_is_refused(make_office):
    office = make_office(sites=2, founders=2)
    backup, word = office.back_up(TWO), Word(given_up=tuple(office.fleet.sites))
    office.run(homes.retire, ONE)
    with pytest.raises(Conflict, match="older than a move"):
        office.run(backups.restore, TWO, backup, even_if_serving=True, word=word)
    assert not office.fleet.leader(TWO).program.homes.local.restored_at
    office.run(backups.restore, TWO, office.back_up(TWO), even_if_serving=True, word=word)


@pytest.mark.usefixtures("no_archives")
def test_a_fleet_that_forgot_a_retirement_takes_those_slots_again(make_office, monkeypatch):
    office = make_office(sites=2, founders=2)
    fleet, tenant = office.fleet, tenant_homed_in(office.fleet, ONE, "web", instances=2)
    router = Neutron(tenant).make("router")
    fleet.world.run_for(3)
    losses = [by_restore(office, group) for group in (*fleet.sites, TWO)]
    office.run(homes.retire, ONE)
    office.stop(ONE)
    *of_sites, of_region = [lose() for lose in losses]
    for repair in of_sites:
        office.run(repair)
    interrupt(office, of_region, monkeypatch)
    fleet.world.run_for(15)
    assert ("rehoming", TWO) in troubles(fleet)
    office.run(of_region)
    fleet.world.run_for(40)
    assert ("rehoming", TWO) not in troubles(fleet)
    admin = fleet.anonymous.login("admin", PASSWORD, "admin")
    admin.set_limits(tenant.project_id, instances=3).expect(200)
    assert len(fill(tenant, "site-001")) == 3
    Neutron(tenant).get("router", router).expect(200)
