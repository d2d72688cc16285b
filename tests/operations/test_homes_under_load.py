"""Homes move on real processes, while clients are recorded and their history is checked."""

import pytest

pytestmark = pytest.mark.slow


def test_a_lost_region_is_rehomed_and_the_rest_share_its_projects(make_desk):
    desk = make_desk(sites=6, regions=3)

    def repair():
        assert "is not lost" in desk.refusal("region", "rehome", "region-03", "--yes")
        desk.lab.kill("region-03")
        desk.run("region", "rehome", "region-03", "--yes")
        assert desk.run("region", "balance")["moved"] == 171

    desk.under_load(repair)
    shares = {row["name"]: row["slots"] for row in desk.run("region", "list")}
    assert shares == {"region-01": 513, "region-02": 513}
