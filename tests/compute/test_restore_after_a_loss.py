"""A site that has noticed a loss by itself is later restored."""

from tests.compute.sites import HOST_1
from tests.compute.test_restore import back_up, restore
from tests.compute.test_restored_guests import power_cycle


def test_a_restore_begins_past_a_loss_that_was_noticed_while_the_clocks_were_fast(site):
    images = power_cycle(site, lambda node: node.drive.image())
    for _ in range(5):
        site.admin.boot()
    site.world.run_for(5)

    def go_back(node):
        node.drive.restore(images[node])
        node.wall_skew_s = 86_400

    power_cycle(site, go_back)
    site.world.run_for(20)
    for node in site.fleet.nodes(site.name):
        node.wall_skew_s = 0
    site.world.run_for(20)
    assert (lost_at := site.store.restored_at)

    backup = back_up(site)
    site.switch_off(HOST_1)
    restore(site, backup)
    site.world.run_for(25)
    assert site.store.restored_at > lost_at
    assert HOST_1 in site.admin.launch().expect(503).body.decode()
