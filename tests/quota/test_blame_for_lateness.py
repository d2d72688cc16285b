"""A refusal names the site that is silent, and none that was only late for one census."""

import asyncio
import re

import pytest

from skerry.quota.mail import Mail

HOLDER, HOME = "site-004", "site-003"
LATE_S = 1.5


@pytest.mark.parametrize("late_after_s", [5.0, 5.5, 6.0, 6.5])
def test_a_site_that_is_late_just_before_a_refusal_is_not_named(
    make_fleet, monkeypatch, late_after_s
):
    def accept(mail, *post, usual=Mail._accept):
        """The holder stays in reach, so the launch waits for it until its deadline."""
        if (group := mail._homes.group) == HOLDER:
            return
        is_late = group in ("site-001", "site-002") and fleet.world.now > began + late_after_s
        asyncio.get_running_loop().call_later(LATE_S * is_late, usual, mail, *post)

    fleet = make_fleet(sites=4)
    tenant = fleet.tenant
    fleet.admin.set_limits(tenant.project_id, instances=4).expect(200)
    for site in (HOME, "site-001", "site-002", HOLDER):
        tenant.boot(site=site)
    fleet.world.run_for(10)
    began = fleet.world.now
    monkeypatch.setattr(Mail, "_accept", accept)
    reply = tenant.at(HOME).launch(1, HOME).expect(503)
    assert set(re.findall(r"(?:site|region)-\d+", reply.body.decode())) == {HOLDER}
