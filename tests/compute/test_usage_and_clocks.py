"""A report goes by the clock that began its spans."""

import pytest

from tests.compute.test_usage import between, core_seconds, now_ms

SITE = "site-002"


@pytest.mark.parametrize("behind_s", [0, 3600])
def test_a_past_period_is_billed_whatever_a_followers_clock_shows(fleet, behind_s):
    fleet.tenant.boot(site=SITE)
    fleet.world.run_for(20)
    period, billed = between(now_ms(fleet) - 15_000, now_ms(fleet) - 5000), []
    for follower in fleet.followers(SITE):
        follower.wall_skew_s = -behind_s
        billed += [core_seconds(fleet.tenant.at(f"site-001/node-{n}"), period) for n in (1, 2, 3)]
        follower.wall_skew_s = 0
    assert billed == pytest.approx([10] * len(billed))
