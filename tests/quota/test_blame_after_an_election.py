"""A new leader takes up a launch that has little time left. It blames nobody on a guess."""

import re

import pytest

from skerry.quota.runner import Runner

HOLDER, HOME, ENTRY = "site-004", "site-003", "site-002"


@pytest.mark.parametrize("killed_after_s", [5.5, 6.0, 6.25, 6.5, 6.75])
def test_a_refusal_just_after_an_election_names_no_healthy_group(
    make_fleet, monkeypatch, killed_after_s
):
    def unless_holder(runner, *note, hear=Runner._hear):
        """It stays in reach, so the launch waits for it until its deadline."""
        return None if runner._homes.group == HOLDER else hear(runner, *note)

    fleet = make_fleet(sites=4)
    tenant = fleet.tenant
    fleet.admin.set_limits(tenant.project_id, instances=2).expect(200)
    tenant.boot(site="site-001")
    tenant.boot(site=HOLDER)
    fleet.world.run_for(10)
    monkeypatch.setattr(Runner, "_hear", unless_holder)
    pending = tenant.at(ENTRY).begin_launch(1, HOME)
    fleet.world.run_for(killed_after_s)
    fleet.leader(HOME).kill()
    reply = pending.result().expect(503, 504)
    assert set(re.findall(r"(?:site|region)-\d+", reply.body.decode())) <= {HOLDER, HOME}
