"""A site that awaits a slow region says so before its endpoint gives up."""

import asyncio

import pytest

from skerry.networks.copier import Copier

FAR = "site-004"


@pytest.mark.parametrize("late_s", [1, 2.5])
def test_a_port_that_awaits_a_slow_region_blames_no_healthy_site(
    fleet, neutron, monkeypatch, late_s
):
    """Another site has the project's only allowance, so the region is asked three times."""

    async def answer_late(*arguments):
        await asyncio.sleep(late_s)
        return await state(*arguments)

    neutron.set_limits(port=1).expect(200)
    neutron.delete("port", neutron.port(neutron.named("network", "site-001"))).expect(204)
    network, state = neutron.named("network", FAR), Copier._state
    fleet.world.run_for(3)
    monkeypatch.setattr(Copier, "_state", answer_late)
    reply = neutron.at(FAR).post("port", network_id=network["id"]).expect(201, 503)
    assert f"{FAR} did not answer" not in reply.body.decode()
