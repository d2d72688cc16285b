"""While 0.8.0 may read a plan, moved ports stay in it. They then pass to the region's table."""

from unittest.mock import patch

import pytest

from skerry.networks import storage
from tests.compute.test_restore import back_up
from tests.networks.neutron import on
from tests.networks.test_blocks import region_of
from tests.networks.test_moving_ports import (
    FIRST,
    NEXT,
    THIRD,
    assert_counts_once,
    assert_has_it,
    moves_at,
)
from tests.networks.test_moving_ports import network as network
from tests.networks.test_restores import lose_every_deposit as lose_every_deposit


@pytest.mark.parametrize("loses_deposits", ["never", "before", "after"])
def test_they_stay_where_they_are(fleet, neutron, network, lose_every_deposit, loses_deposits):
    def plan():
        region = fleet.leader(fleet.regions[0]).program.homes.local
        return storage.load(region, fleet.tenant.project_id).plan

    neutron.set_limits(port=3).expect(200)
    used, free, gone = (neutron.port(network) for _ in range(3))
    backup = back_up(region_of(fleet))
    with (
        patch("skerry.networks.home.fleet_uses", return_value=False),
        patch("skerry.api.network.whereabouts.fleet_uses", return_value=False),
    ):
        server_id = fleet.tenant.boot(site=NEXT, **on(used))
        neutron.destroy(fleet.tenant.boot(site=NEXT, **on(free, gone)))
        neutron.delete("port", gone).expect(204)
        fleet.world.run_for(5)
        if loses_deposits == "before":
            lose_every_deposit(backup)
        assert plan().moved.keys() == {used["id"], free["id"]} and plan().deleted
    other_id = fleet.tenant.boot(site=THIRD, **on(free))
    fleet.world.run_for(5)
    if loses_deposits == "after":
        lose_every_deposit(backup)
    assert not (plan().moved or plan().deleted)
    assert moves_at(fleet, fleet.leader(fleet.regions[0])).keys() == {used["id"], free["id"]}
    assert_has_it(fleet, neutron, server_id, used)
    assert_has_it(fleet, neutron, other_id, free)
    neutron.at(FIRST).get("port", gone).expect(404)
    assert_counts_once(neutron, network, 3)
