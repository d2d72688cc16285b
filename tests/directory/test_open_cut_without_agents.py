"""A cut site takes changes to its own servers, though its agents are dead."""

import pytest

from simulation.fleet import COMPUTE

SITE = "site-004"


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="journal/bugs/cut-site-without-agents-takes-no-write.md",
)
def test_a_server_is_renamed_there(make_fleet):
    fleet = make_fleet(sites=4)
    tenant = fleet.tenant.at(SITE)
    server_id = tenant.boot(site=SITE)
    fleet.cut(SITE)
    fleet.agent(SITE).kill()
    fleet.world.run_for(20)
    tenant.put(f"{COMPUTE}/servers/{server_id}", {"server": {"name": "other"}}).expect(200)
