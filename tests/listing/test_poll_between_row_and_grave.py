"""A poll from before a server's launch lists it, either living or as DELETED."""

from datetime import UTC, datetime

import pytest

from simulation.fleet.client import COMPUTE

HOME = "site-004"


@pytest.mark.parametrize("lists_at_home", [True, False])
def test_a_poll_has_every_server_while_the_index_pulls_its_site(make_fleet, lists_at_home):
    fleet = make_fleet(sites=4, hosts=8)
    tenant, world, nodes = fleet.tenant, fleet.world, fleet.nodes(HOME)
    since = datetime.fromtimestamp(nodes[0].runtime.clock.wall() - 5, UTC)
    poll = f"{COMPUTE}/servers?changes-since={since:%Y-%m-%dT%H:%M:%SZ}"
    zone = f"availability_zone={HOME}"
    tenant.at(HOME).launch(1, HOME, min_count=120).expect(202)
    world.run_for(10)
    ids = [row["id"] for row in tenant.at(HOME).list(zone).json["servers"]]
    nodes[0].kill()
    polls = []
    for number, server_id in enumerate(ids):
        tenant.at(nodes[1]).destroy(server_id).expect(204)
        for _ in range(4):
            world.run_for(0.005)
            for node in nodes[1:] if lists_at_home else ():
                tenant.at(node).list(f"{zone}&limit=1").expect(200)
        if number % 5 == 0:
            polls += [tenant.at(site).begin("GET", poll) for site in fleet.sites[:2]]
    assert {len(each.result().expect(200).json["servers"]) for each in polls} == {len(ids)}
