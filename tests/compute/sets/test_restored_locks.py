"""A restored site gives up no member on the word of its backup."""

import pytest

from simulation.fleet.sets import template
from tests.compute.sets.owner import OwnedSet
from tests.compute.test_restore import back_up, restore


@pytest.mark.parametrize("edit", [None, {"per_site": 0}, {"server": template(2)}])
def test_a_restored_site_deletes_no_member_that_a_fenced_host_may_have_locked(site, edit):
    web = OwnedSet(site.tenant).whole()
    backup, locked = back_up(site), web.members()[0]
    site.tenant.act(locked.id, "lock").expect(202)
    site.world.run_for(2)
    site.switch_off(locked.host)
    restore(site, backup)
    site.world.run_for(30)
    site.change(locked.host, fenced=True)
    if edit:
        web.change(**edit)
    site.world.run_for(90)
    assert edit or len(web.ids() - {locked.id}) == 2, "it has no stand-in"
    site.switch_on(locked.host)
    site.world.run_for(30)
    assert site.tenant.show(locked.id).expect(200).server["locked"]
    assert locked.host in site.powers_of(locked.id)
