"""A worker makes graves for one project at a time, and its polls still miss no deletion."""

import pytest

from skerry.listing import deletions
from tests.listing.test_changes import Poller, come_and_go


@pytest.mark.parametrize("others_deletes", [0, 2, 5, 12])
@pytest.mark.parametrize("other_polls", [True, False])
def test_a_poll_lists_a_deletion_whatever_another_project_did_since(
    make_fleet, monkeypatch, others_deletes, other_polls
):
    monkeypatch.setattr(deletions, "MAX_KEPT", 4)
    fleet = make_fleet(workers=1)
    (worker,), other = fleet.workers(fleet["site-001/node-1"]), fleet.new_tenant("other")
    own, theirs = (Poller(fleet, each.through(worker)) for each in (fleet.tenant, other))
    everybodys = Poller(fleet, fleet.admin.through(worker), "all_tenants=1")
    own.poll().expect(200)
    gone, others_gone = come_and_go(fleet.tenant, "site-001"), []
    for _ in range(others_deletes):
        fleet.world.run_for(0.5)  # So that the index hears of each before the site forgets it.
        others_gone.append(come_and_go(other, "site-001"))
        if other_polls:
            theirs.poll(0).expect(200)
            assert theirs.seen == dict.fromkeys(others_gone, "DELETED")
    own.poll().expect(200)
    assert own.seen == {gone: "DELETED"}
    everybodys.poll().expect(200)
    assert everybodys.seen == dict.fromkeys([gone, *others_gone], "DELETED")
