"""Names and tokens go on working after moves of homes."""

from functools import partial
from zlib import crc32

import pytest

from simulation.fleet import COMPUTE, PASSWORD
from skerry.directory.moves import giving
from skerry.directory.taking_back import Word
from skerry.mapper import replace
from skerry.monitoring.homes import home_troubles
from skerry.operator.repair import homes
from skerry.runtime.errors import SkerryError
from tests.directory.test_login_keys import (
    as_the_last_release_stored,
    credential_login,
    home_of_user,
)
from tests.directory.test_moves import ONE, TWO
from tests.operations import test_restores_across_moves
from tests.operations.simulated import by_restore

make_office = test_restores_across_moves.make_office
# The first region keeps the lower half of the slots.
STAYING = next(
    name for name in map("shop-{}".format, range(99)) if crc32(name.encode()) % 1024 < 512
)


def make_project(office):
    admin = office.fleet.anonymous.login("admin", PASSWORD, "admin")
    return admin.post("/identity/v3/projects", {"project": {"name": STAYING}})


@pytest.mark.parametrize("is_rehomed", [False, True])
def test_new_names_are_taken_once_an_heir_that_was_given_up_is_back(make_office, is_rehomed):
    office = make_office(sites=4, founders=1)
    lose = by_restore(office, ONE)
    office.run(homes.balance)
    office.world.run_for(3)
    office.stop(TWO)
    office.run(lose(), word=Word(given_up=(TWO,)))
    make_project(office).expect(503)
    if is_rehomed:
        office.run(homes.rehome, [TWO], None, [])
    else:
        office.start(TWO)
    office.world.run_for(40)
    make_project(office).expect(201)


def cut_off_as_its_move_ends(office, monkeypatch):
    """Only the operator can then reach the second region."""

    def log_and_cut(node, tx, move, log_move=giving.log_move):
        if move.is_done and move.heir == TWO:
            fleet = office.fleet
            others = (each.name for name in (ONE, *fleet.sites) for each in fleet.nodes(name))
            office.world.internet.partition((each.name for each in fleet.nodes(TWO)), others)
        log_move(node, tx, move)

    monkeypatch.setattr(giving, "log_move", log_and_cut)


def make_projects_in_many_slots(office):
    office.world.run_for(10)
    for number in range(8):
        body = {"project": {"name": f"p{number}"}}
        office.fleet.admin.post("/identity/v3/projects", body).expect(201)


@pytest.mark.parametrize("is_alive", [False, True])
def test_an_heir_is_rehomed_though_only_the_operator_saw_its_move_end(
    make_office, monkeypatch, is_alive
):
    office = make_office(sites=4, founders=1)
    fleet = office.fleet
    cut_off_as_its_move_ends(office, monkeypatch)
    balancing = office.begin(homes.balance)
    office.world.run_until(lambda: balancing.done, 1000)
    assert any(move.is_done for move in office.crew.register.moves())
    office.stop(TWO)
    if is_alive:  # It returns once it has been shut out, and shows the operator that move again.
        rehoming = office.begin(homes.rehome, [TWO], None, [])
        office.world.run_until(lambda: fleet.leader(ONE).program.homes.topology.slots.lost, 100)
        office.start(TWO)
        office.world.run_until(lambda: rehoming.done, 1000)
        rehoming.result()
    else:
        office.run(homes.rehome, [TWO], None, [])
    make_projects_in_many_slots(office)


def test_so_is_the_heir_of_a_lost_region_and_then_that_region(make_office, monkeypatch):
    office, first = make_office(regions=3, sites=6, founders=3), "region-03"
    cut_off_as_its_move_ends(office, monkeypatch)
    office.stop(first)
    rehoming = office.begin(homes.rehome, [first], TWO, [])
    office.world.run_until(lambda: rehoming.done, 1000)
    assert any(move.lost for move in office.crew.register.moves())
    office.stop(TWO)
    with pytest.raises(SkerryError, match=f"{first} is unavailable"):
        office.run(homes.rehome, [TWO], None, [])
    office.run(homes.rehome, [first], None, [])
    make_projects_in_many_slots(office)


@pytest.mark.parametrize("region", [ONE, TWO])
def test_a_members_first_tokens_since_an_upgrade_outlive_a_region(make_office, region):
    office = make_office(sites=2, founders=2)
    fleet = office.fleet
    with_credential = credential_login(fleet.tenant)
    as_the_last_release_stored(fleet, fleet.tenant.user_id)
    clients = [fleet.anonymous.login("demo", PASSWORD, "demo"), with_credential(fleet.anonymous)]
    office.run(homes.retire, region)
    office.world.run_for(6)
    for client in clients:
        assert {client.at(site).get(f"{COMPUTE}/flavors").status for site in fleet.sites} == {200}


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="journal/bugs/region-retire-ends-members-tokens.md"
)
def test_so_does_one_from_a_first_login_while_the_users_home_is_down(make_office):
    office = make_office(sites=2, founders=2)
    fleet = office.fleet
    as_the_last_release_stored(fleet, fleet.tenant.user_id)
    office.stop(home := home_of_user(fleet, fleet.tenant.user_id))
    client = fleet.anonymous.login("demo", PASSWORD, "demo")
    office.start(home)
    office.world.run_for(15)
    office.run(homes.retire, TWO if home == ONE else ONE)
    office.world.run_for(6)
    client.get(f"{COMPUTE}/flavors").expect(200)


def test_the_doctor_names_a_site_in_a_retired_region_and_retiring_again_moves_it(make_office):
    async def strand(crew):
        """As an import of 0.7.0 could."""
        crew.save(replace(crew.group("site-001"), region=ONE))
        await crew.publish()

    office = make_office(sites=2, founders=2)
    office.run(homes.retire, ONE)
    office.run(strand)
    found = partial(home_troubles, office.fleet.operator.program.topology, {}, ())
    assert [(each.kind, each.subject) for each in found()] == [("no_region", "site-001")]
    office.run(homes.retire, ONE)
    assert not list(found())
