import pytest

from skerry.node.workers.pool import REVIEW_EVERY_S


def begin_posting(fleet, *nodes):
    """As if their workers were very busy."""
    for node in nodes:
        fleet.crews[node.name].pool.posting_waits_per_s = 0
    fleet.world.run_for(REVIEW_EVERY_S + 0.1)


@pytest.fixture(params=["asked", "posted"])
def crewed_fleet(make_fleet, request):
    fleet = make_fleet(workers=2)
    if request.param == "posted":
        nodes = fleet.leader("site-001"), fleet.followers("site-001")[0], fleet["site-002/node-1"]
        begin_posting(fleet, *nodes)
    return fleet
