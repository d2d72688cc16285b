"""What an endpoint was told by another site yields to anything later that an index knows."""

from types import SimpleNamespace

import pytest

from skerry.listing import BOUND_MS
from skerry.listing.copies.filters import Filters
from skerry.listing.copies.search import Sought
from skerry.listing.endpoint.forwarded import Note
from skerry.listing.endpoint.merge import LONGEST_CALL_S, Copy, merge
from skerry.listing.protocol import Ages
from skerry.listing.query import ListQuery
from skerry.mapper import replace
from tests.compute.test_restore import back_up, restore


@pytest.mark.parametrize("workers", [0, 2])
@pytest.mark.usefixtures("no_archives")
def test_a_server_that_a_restore_brings_back_is_listed_where_it_was_seen_gone(make_fleet, workers):
    fleet = make_fleet(workers=workers)
    site, tenant = SimpleNamespace(fleet=fleet, name="site-003"), fleet.tenant.at("site-001/node-2")
    server_id = tenant.boot(site=site.name)
    backup = back_up(site)
    tenant.destroy(server_id).expect(204)
    deadline = fleet.world.now + 0.5
    while tenant.show(server_id).expect(200, 404).status != 404:
        assert fleet.world.now < deadline
        fleet.world.run_for(0.01)
    seen_gone_at = fleet.world.now
    assert tenant.list().expect(200).json["servers"] == []

    restore(site, backup)
    restored_at, judged = fleet.world.now, 0
    while (sent_at := fleet.world.now) < seen_gone_at + BOUND_MS / 1000:
        listing = tenant.list("freshness=true").expect(200).json
        age_s = listing["freshness"]["age_ms"] / 1000
        if sent_at - age_s > restored_at and not listing["freshness"]["unavailable_sites"]:
            assert [server["id"] for server in listing["servers"]] == [server_id]
            judged += 1
        fleet.world.run_for(0.1)
    assert judged


def page_after_a_late_answer(fleet, answer, kept):
    """The rows were kept 2 s ago, and the answer to a slow call came a second later."""
    query, now = ListQuery(project_id=answer.project_id), 100.0
    copy = Copy(kept, True, 1 << 1, Ages(b"\x02", {}, 0, {}), now - 2, slack_s=0)
    note = Note(answer.id, 1, answer.project_id, answer, answer.revision, now - 1)
    topology = fleet["site-001/node-1"].program.homes.topology
    return merge(
        Sought(query, Filters(query), None, query.limit), 1 << 1, [copy], [note], topology, now
    )


@pytest.mark.parametrize(("revision", "status"), [(4, "ACTIVE"), (6, "RESIZE")])
def test_the_later_of_a_late_answer_and_a_kept_row_is_listed(
    make_fleet, make_server, revision, status
):
    kept = make_server(revision=5)
    answer = replace(kept, status="RESIZE", revision=revision)
    page = page_after_a_late_answer(make_fleet(), answer, [kept])
    assert [server.status for server in page.rows] == [status]
    assert page.freshness.unavailable_sites == ()


def test_a_late_answer_that_the_kept_rows_lack_does_not_pass_for_recent(make_fleet, make_server):
    page = page_after_a_late_answer(make_fleet(), answer := make_server(), [])
    assert page.rows == [answer]
    assert page.age_of(answer.id)[0] >= LONGEST_CALL_S * 1000
    assert page.freshness.unavailable_sites == ("site-001",)
