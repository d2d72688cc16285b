"""Open bugs around moves of homes. Each test's last line is the promise."""

from zlib import crc32

import pytest

from simulation.fleet import COMPUTE, PASSWORD
from skerry.directory.taking_back import Word
from skerry.node.repair import homes
from tests.directory.test_login_keys import as_the_last_release_stored
from tests.directory.test_moves import ONE, TWO
from tests.operations import test_restores_across_moves
from tests.operations.simulated import by_restore

make_office = test_restores_across_moves.make_office
# The first region keeps the lower half of the slots.
STAYING = next(
    name for name in map("shop-{}".format, range(99)) if crc32(name.encode()) % 1024 < 512
)


def open_bug(name):
    return pytest.mark.xfail(raises=AssertionError, strict=True, reason=f"journal/bugs/{name}.md")


@open_bug("names-stay-closed-after-given-up-heir-returns")
def test_new_names_are_taken_once_an_heir_that_was_given_up_is_back(make_office):
    office = make_office(sites=4, founders=1)
    lose = by_restore(office, ONE)
    office.run(homes.balance)
    office.world.run_for(3)
    office.stop(TWO)
    office.run(lose(), word=Word(given_up=(TWO,)))
    office.start(TWO)
    office.world.run_for(40)
    admin = office.fleet.anonymous.login("admin", PASSWORD, "admin")
    admin.post("/identity/v3/projects", {"project": {"name": STAYING}}).expect(201)


@open_bug("region-retire-ends-members-tokens")
def test_a_members_first_token_since_an_upgrade_outlives_a_region(make_office):
    office = make_office(sites=2, founders=2)
    fleet = office.fleet
    as_the_last_release_stored(fleet, fleet.tenant.user_id)
    tenant = fleet.anonymous.login("demo", PASSWORD, "demo")
    office.run(homes.retire, ONE)
    office.world.run_for(6)
    tenant.get(f"{COMPUTE}/flavors").expect(200)
