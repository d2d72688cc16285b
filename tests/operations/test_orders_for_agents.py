"""An order reaches a running agent, whatever became of the poll that it last had open."""

from types import SimpleNamespace

import pytest

from simulation.fleet import Fleet, Layout
from skerry.node.care.agents import FOR_AGENT, AgentMailbox, take_orders
from skerry.node.care.orders import Inspect, Report
from skerry.operator.repair.crew import ORDER_TIMEOUT_S

SITE = "site-001"
REPORT = Report(version="", life=7, generation=0, expires_at=0, issuer="", trusts=[], map_version=0)


@pytest.fixture
def fleet(world):
    async def obey(_):
        return REPORT

    fleet = Fleet(world, Layout(sites=1)).start()
    for node in fleet.nodes(SITE):
        node.call(AgentMailbox, node.program.homes)
    agent = fleet.agent(SITE)
    agent.begin(take_orders(agent.program._rpc, SimpleNamespace(obey=obey)))
    world.run_for(1)
    assert inspect(fleet) == REPORT
    world.run_for(1)
    return fleet


def inspect(fleet):
    request = fleet.agent(SITE).name, Inspect()
    rpc = fleet.operator.program.rpc
    return fleet.operator.run(rpc.call_group(SITE, FOR_AGENT, request, ORDER_TIMEOUT_S))


def test_after_its_connection_broke_and_another_node_took_the_lead(fleet, world):
    leader = fleet.leader(SITE)
    assert leader.run(leader.program.homes.replica.hand_over())
    world.internet.reset_links(fleet.agent(SITE).name)
    world.run_for(5)
    assert inspect(fleet) == REPORT


def test_when_the_order_is_lost_with_its_connection(fleet, world):
    agent = fleet.agent(SITE).name
    world.internet.swallow_links(agent)
    world.after(1, world.internet.reset_links, agent)
    assert inspect(fleet) == REPORT
