"""A list whose copy of the directory grows old while it waits for other sites."""

import asyncio

from skerry.api.network.canvass import Canvass
from tests.networks.neutron import path_of


def test_a_slow_complete_list_blames_no_healthy_region(fleet, neutron, monkeypatch):
    async def slow_at_first(canvass, *arguments):
        await asyncio.sleep(delays_s.pop() if delays_s else 0)
        return await scan(canvass, *arguments)

    port, scan, delays_s = neutron.port(neutron.network()), Canvass.scan, [5.5]
    monkeypatch.setattr(Canvass, "scan", slow_at_first)
    listing = neutron.client.begin("GET", f"{path_of('port')}?complete=true")
    fleet.world.run_for(0.3)
    edit = {"project": {"description": "changed"}}
    project = f"/identity/v3/projects/{fleet.tenant.project_id}"
    fleet.admin.begin("PATCH", project, edit).result().expect(200)
    assert port["id"] in [each["id"] for each in listing.result().expect(200).json["ports"]]
    assert not delays_s
