"""One index node that takes every token for expired does not speak for the others."""

import pytest


@pytest.mark.parametrize("fault", ["a day ahead", "dead"])
def test_the_other_index_node_answers(make_fleet, fault):
    fleet = make_fleet(sites=4)
    fleet.tenant.boot(1, "site-002")
    index = fleet["region-01/node-1"]
    if fault == "dead":
        index.kill()
    else:
        index.wall_skew_s = 86_400
    fleet.world.run_for(20)
    for site in fleet.sites:
        fleet.tenant.at(site).list("complete=true").expect(200)
