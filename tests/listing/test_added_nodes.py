"""Polls go on while a region is being enlarged."""

import pytest

from simulation.fleet.desk import Desk
from simulation.fleet.fleet import Fleet
from simulation.fleet.layout import Layout, member
from skerry.operator.install.inventory import Machine
from skerry.operator.repair import replicas
from tests.listing.test_changes import Poller, come_and_go

SITE, ADDED = "site-004", ["region-01/node-4", "region-01/node-5"]


@pytest.fixture
def fleet(world):
    fleet = Fleet(world, Layout(sites=4))
    with Desk.opened(fleet, on_restore=None) as fleet.desk:
        fleet.start()
        fleet.crew = fleet.desk.crew(print)
        yield fleet


def machine(name):
    return Machine(name, "region", SITE, member(name, "").lan)


def enrol_two_more(fleet):
    for name in ADDED:
        fleet.operator.run(replicas.add(fleet.crew, machine(name)))
        fleet.desk.enrol(fleet.crew, name)
    fleet.operator.run(fleet.crew.publish())
    fleet.world.run_for(8)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_region_nodes_that_have_enrolled_and_not_started_hold_up_no_poll(fleet, is_replaced):
    enrol_two_more(fleet)
    for name in ADDED * is_replaced:
        fleet.operator.run(replicas.replace_machine(fleet.crew, machine(name)))
        fleet.desk.enrol(fleet.crew, name)
        fleet.operator.run(fleet.crew.publish())
    fleet["region-01/node-3"].kill()
    assert Poller(fleet, fleet.tenant.at(SITE)).poll(after_s=12).status == 200


def test_once_they_are_promoted_polls_outlast_the_loss_of_two_nodes(fleet):
    poller = Poller(fleet, fleet.tenant.at(SITE))
    enrol_two_more(fleet)
    gone = come_and_go(fleet.tenant, "site-003")
    for name in ADDED:
        fleet[name].start()
        fleet.operator.run(replicas.promote(fleet.crew, name))
    fleet.world.run_for(8)
    for node in ("region-01/node-2", "region-01/node-3"):
        fleet[node].kill()
    poller.poll(after_s=12).expect(200)
    assert poller.seen == {gone: "DELETED"}
