"""No transaction or read scans more rows as the directory grows."""

import random

import pytest

from benchmarks import large_directory as large
from skerry.compute.agents.images import STAGE
from skerry.compute.site.admin_calls import Signed
from skerry.directory import log, marks, sweeping, trimming
from skerry.mapper import homes
from skerry.models.directory import KeyPair, Project
from skerry.monitoring.headroom import headroom_at
from skerry.recovery.deposits import trustee
from skerry.runtime.errors import NotFound

BOUND = 200


@pytest.fixture
def filled(make_fleet, monkeypatch):
    """With several times as many records as the bound."""
    monkeypatch.setattr(homes, "MAX_ROWS_SCANNED", BOUND)
    monkeypatch.setattr(trimming, "ROUND_S", 10.0)
    monkeypatch.setattr(sweeping, "PAGE_RECORDS", 40)
    monkeypatch.setattr(marks, "ENTRIES_A_STEP", 20)
    monkeypatch.setattr(log, "MAX_BATCH_ENTRIES", 40)
    monkeypatch.setattr(log, "MAX_PREVIEW_SCAN", 40)
    monkeypatch.setattr(trustee, "PAGE_BYTES", 4000)
    monkeypatch.setattr(trustee, "ROWS_CLEARED_AT_ONCE", 40)

    def fill(regions):
        fleet, chance = make_fleet(sites=4, regions=regions, replicas=1, hosts=1), random.Random(1)
        records = [each for n in range(BOUND + 1) for each in large.records_of(n, chance)]
        large.write(fleet, records)
        large.until_level(fleet)
        return fleet, [each for each in records if isinstance(each, KeyPair)]

    return fill


@pytest.mark.parametrize("regions", [1, 2])
@pytest.mark.parametrize("fault", ["a long cut", "a region's restore"])
def test_a_copy_drops_many_records_in_small_steps(filled, regions, fault):
    fleet, key_pairs = filled(regions)
    kept, *doomed = key_pairs
    if fault == "a long cut":
        large.long_cut(fleet, doomed)
    else:
        large.go_back(large.REGION, fleet, doomed)
    large.until_level(fleet)
    for store in (large.store_of(fleet, group) for group in fleet.groups):
        assert [each.user_id for each in store.query(KeyPair)] == [kept.user_id]
        assert store.query(Project).count() == len(key_pairs) + 2


def test_an_operators_calls_read_no_other_tenants_images(filled):
    fleet, _ = filled(1)
    operator, site = fleet.operator, "site-001"
    operator.run(headroom_at(operator.program, None, site))
    assert operator.run(operator.program.write(site, STAGE, Signed(None, "i7"))) is None
    with pytest.raises(NotFound):
        operator.run(operator.program.write(site, STAGE, Signed(None, "new")))
    fleet.tenant.at(site).post("/image/v2/images", {"name": "new"}).expect(201)
    assert operator.run(operator.program.write(site, STAGE, Signed(None, "new"))) is None


def test_a_transaction_that_passes_the_bound_is_reported_and_stands(filled, monkeypatch):
    fleet, _ = filled(1)
    node, reports = fleet.leader("site-001"), []
    monkeypatch.setattr(node.runtime, "report_bug", lambda error, _: reports.append(str(error)))

    async def count_projects():
        return await node.program.homes.write_now(lambda tx: tx.query(Project).count())

    count = node.run(count_projects())
    assert reports == [f"It scanned {count} rows at once, and the bound is {BOUND}."]
