"""A follower asks its leader for the time, and only then reads its servers."""

import asyncio

import pytest

from skerry.compute.usage import at_site
from tests.compute.test_usage import ALWAYS, USAGE, core_seconds

SITE = "site-002"


@pytest.mark.parametrize("delay_s", [0.5, 0])
def test_a_report_bills_no_time_after_a_delete(fleet, monkeypatch, delay_s):
    async def pass_late(*arguments):
        await asyncio.sleep(delay_s)
        return await pass_to_leader(*arguments)

    tenant, pass_to_leader = fleet.tenant, at_site.pass_to_leader
    monkeypatch.setattr(at_site, "pass_to_leader", pass_late)
    server_id = tenant.boot(site=SITE)
    fleet.world.run_for(10)
    path = f"{USAGE}/{tenant.project_id}?{ALWAYS}&availability_zone={SITE}"
    sent = [tenant.at(f"{SITE}/node-{n}").begin("GET", path) for n in (1, 2, 3)]
    fleet.world.run_for(0.1)
    tenant.at(SITE).destroy(server_id).expect(204)
    reports = [each.result().expect(200).json["tenant_usage"] for each in sent]
    fleet.world.run_for(5)
    assert 3600 * max(each["total_vcpus_usage"] for each in reports) <= core_seconds(tenant)
