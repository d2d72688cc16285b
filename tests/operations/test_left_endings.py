"""Access ends while a region is giving every slot to an heir that fails, and stays ended."""

import pytest

from simulation.fleet import COMPUTE, PASSWORD
from skerry.directory.moves.heir import INHERIT, Order
from skerry.models.endings import Ending
from skerry.models.moves import Closure, Inheritance
from skerry.operator.repair import homes
from tests.api.identity.test_trusts import TOKENS
from tests.directory.test_late_changes import V3, tenants_of
from tests.directory.test_moves import ONE, TWO
from tests.operations import test_restores_across_moves

make_office = test_restores_across_moves.make_office
GIVER, HEIR = TWO, ONE


def local(fleet, group):
    return fleet.leader(group).program.homes.local


def statuses(fleet, clients):
    return {c.at(site).get(f"{COMPUTE}/flavors").status for c in clients for site in fleet.sites}


@pytest.mark.parametrize("is_lost", [False, True], ids=["heir returns", "heir is lost"])
@pytest.mark.parametrize("has_taken", [False, True], ids=["as slots close", "as it takes them"])
def test_access_ends_for_good_while_every_slot_is_closed(make_office, has_taken, is_lost):
    office = make_office(sites=4, founders=2)
    fleet, operator = office.fleet, office.fleet.operator.program
    revoked, disabled, spared = tenants_of(fleet, GIVER, 3)
    office.world.run_for(3)

    def is_time():
        coming = local(fleet, HEIR).get(Inheritance, HEIR)
        return coming and coming.is_logged if has_taken else local(fleet, GIVER).row(Closure, GIVER)

    order = Order(tuple(operator.topology.slots.of(GIVER)))
    fleet.operator.run(operator.write(HEIR, INHERIT, order))
    office.world.run_until(is_time)
    office.stop(HEIR)
    office.world.run_for(10)
    assert GIVER in fleet.leader(GIVER).program.homes.topology.slots.homes()

    revoked.delete(TOKENS, {"x-subject-token": revoked.token}).expect(204)
    admin = fleet.anonymous.login("admin", PASSWORD, "admin")
    change = {"user": {"enabled": False}}
    admin.request("PATCH", f"{V3}/users/{disabled.user_id}", change).expect(200)
    office.world.run_for(5)
    assert statuses(fleet, [revoked, disabled]) == {401}

    if is_lost:
        office.run(homes.rehome, [HEIR], None, [])
    else:
        office.start(HEIR)
        office.world.run_for(15)
        office.run(homes.retire, GIVER)
    office.world.run_for(15)
    assert (statuses(fleet, [revoked, disabled]), statuses(fleet, [spared])) == ({401}, {200})
    # A site that opens later reads only the log of the region that is left.
    assert [e.origin for e in local(fleet, GIVER if is_lost else HEIR).query(Ending)] == [0, 0]
