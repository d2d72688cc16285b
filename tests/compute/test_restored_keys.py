"""A keyed launch has one effect, whichever site is restored before its repeat."""

from skerry.compute.idempotency.key_life import KEY_LIFE_S
from tests.compute.test_adoption import go_back
from tests.compute.test_recalled_deletes import boot, delete
from tests.compute.test_restore import back_up


def test_a_live_servers_key_outlasts_one_that_came_back_with_it(make_site):
    backup = back_up(site := make_site())
    gone, live = boot(site, key="a"), boot(site, key="b")
    go_back(site, backup)
    delete(site, gone)
    site.world.run_for(1.5 * KEY_LIFE_S)
    assert boot(site, key="b") == live
