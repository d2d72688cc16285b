"""With no fault, a request for an address gets one, or is told that none is free."""

import asyncio
import random

import pytest

from skerry.networks.copier import Copier
from tests.networks.neutron import path_of
from tests.networks.test_blocks import ALL_OF_SMALL, SMALL, ask


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=6, regions=2)


def race(fleet, neutron, answers, seed):
    """Clients overfill a subnet, and sometimes make room. It yields each status."""
    network, choose, held = neutron.network(cidr=SMALL), random.Random(seed).choice, []

    def another():
        return ask(neutron, network, choose(fleet.sites), choose([None, choose(ALL_OF_SMALL)]))

    calls = [another() for _ in range(24)]
    for _ in range(answers):
        fleet.world.run_until(lambda: any(call.done for call in calls))
        calls.remove(call := next(call for call in calls if call.done))
        yield (reply := call.result().expect(201, 204, 409, 503)).status
        if reply.status == 201:
            held.append(path_of("port", reply.json["port"]))
        makes_room = reply.status == 409 and held and choose([True, False, False])
        calls.append(neutron.client.begin("DELETE", held.pop(0)) if makes_room else another())


def test_few_requests_run_out_of_time_while_sites_race_for_the_last_addresses(fleet, neutron):
    assert list(race(fleet, neutron, 500, seed=1)).count(503) <= 10


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/overfilled-subnet.md")
def test_no_request_runs_out_of_time_while_sites_race_for_the_last_addresses(fleet, neutron):
    assert 503 not in race(fleet, neutron, 20_000, seed=9)


def test_an_address_that_is_freed_before_the_search_begins_ends_it(fleet, neutron, monkeypatch):
    network, site = neutron.network(cidr=SMALL), fleet.sites[0]
    ports = [ask(neutron, network, site).result().expect(201).json["port"] for _ in ALL_OF_SMALL]
    fleet.world.run_for(10)
    run_rounds, searches = Copier._run_rounds, []

    async def begin_late(*search):
        searches.append(search)
        await asyncio.sleep(1)
        await run_rounds(*search)

    monkeypatch.setattr(Copier, "_run_rounds", begin_late)
    waiting = ask(neutron, network, site)
    fleet.world.run_until(lambda: searches)
    neutron.delete("port", ports[0]).expect(204)
    assert waiting.result().expect(201).json["port"]["fixed_ips"] == ports[0]["fixed_ips"]
    fleet.world.run_for(5)
    ask(neutron, network, site).result().expect(409)
