"""`skerry group spare`, and what a site then does with no operator."""

import pytest

from simulation.fleet.layout import member
from skerry.operator.install.inventory import Machine
from skerry.operator.repair import replicas
from skerry.runtime.errors import Conflict, Invalid
from tests.monitoring.test_doctor import troubles
from tests.store.test_spares import ENOUGH_S

SITE = "site-002"
SPARE = f"{SITE}/spare"


def test_a_spare_serves_clients_and_takes_the_place_of_a_dead_node(make_office):
    office = make_office()
    fleet, dead = office.fleet, office.fleet.leader(SITE)
    office.run(replicas.add, Machine(SPARE, "site", SITE, member(SPARE, SITE).lan))
    with pytest.raises(Conflict, match="has not enrolled"):
        office.run(replicas.keep_as_spare, SPARE)
    office.desk.enrol(office.crew, SPARE).start()
    office.world.run_for(1)
    office.run(lambda crew: crew.publish())
    office.run(replicas.keep_as_spare, SPARE)
    office.world.run_for(5)
    assert troubles(fleet, SITE) == set()
    server_id = fleet.tenant.at(SPARE).boot(site=SITE)

    dead.power_off()
    office.world.run_for(ENOUGH_S)
    assert troubles(fleet, SITE) == {("replica", dead.name), ("replaced", dead.name)}
    leader = office.run(replicas.remove, dead.name)
    assert (SPARE in leader.voters, leader.learners, leader.replaced) == (True, (), None)
    fleet.tenant.at(SPARE).show(server_id).expect(200)


def test_neither_a_voter_nor_a_regions_node_can_be_a_spare(make_office):
    office = make_office()
    with pytest.raises(Conflict, match="has a vote"):
        office.run(replicas.keep_as_spare, f"{SITE}/node-1")
    with pytest.raises(Invalid, match="Only a site"):
        office.run(replicas.keep_as_spare, "region-01/node-1")
