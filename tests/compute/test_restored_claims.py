"""A keyed launch with no site is repeated through another site after its region's restore."""

import pytest

from skerry.compute.idempotency import claim_recovery
from skerry.models.servers import LaunchKey
from tests.compute.sites import listed
from tests.quota.test_mistaken_vouch import vouch_after
from tests.quota.test_restored_projects import by_restore
from tests.recovery.lost_deposits import deposits, only_if_lost  # noqa: F401

pytestmark = pytest.mark.usefixtures("deposits")

REGION = "region-01"


@pytest.fixture
def fleet(make_fleet):
    """Its fourth and fifth sites have no node of the region, and each has rights in hand."""
    fleet = make_fleet(sites=5)
    for site in ("site-004", "site-005"):
        fleet.tenant.boot(1, site)
    fleet.world.run_for(10)
    return fleet


def test_a_repeat_is_refused_or_gets_its_first_answer(fleet, monkeypatch):
    monkeypatch.setattr(claim_recovery, "ROWS_A_STEP", 2)
    go_back = by_restore(fleet, REGION)
    first = {key: fleet.tenant.at("site-004").boot(key=key) for key in "abcde"}
    go_back()
    for _ in range(3):
        reply = fleet.tenant.at("site-005").launch(key="e").expect(202, 503)
        assert reply.status == 503 or reply.id == first["e"]
        fleet.world.run_for(3)
    for key, server_id in first.items():
        assert fleet.tenant.at("site-001").launch(key=key).expect(202).id == server_id
    assert len(listed(fleet.tenant)) == 7


@only_if_lost
def test_a_cut_site_holds_up_only_keys_with_no_site_and_gives_its_own_when_it_heals(fleet):
    go_back = by_restore(fleet, REGION)
    first = fleet.tenant.at("site-004").boot(key="k")
    fleet.cut("site-004")
    go_back()
    fleet.world.run_for(10)
    assert "site-004" in str(fleet.tenant.at("site-005").launch(key="new").expect(503).json)
    fleet.tenant.at("site-005").launch(1, "site-005", key="named").expect(202)
    fleet.leader(REGION).kill()
    fleet.heal()
    fleet.world.run_for(15)
    assert fleet.tenant.at("site-005").launch(key="k").expect(202).id == first
    fleet.tenant.at("site-005").launch(key="new").expect(202)


def test_a_site_gives_the_keys_that_0_5_0_stored(fleet):
    def store_as_0_5_0(tx):
        for row in tx.query(LaunchKey).all():
            tx.delete(row)
            known = {name: getattr(row, name) for name in ("project_id", "key", "fingerprint")}
            tx.put(LaunchKey(**known, server_ids=row.server_ids))

    async def write():
        await leader.program.homes.write_now(store_as_0_5_0)

    go_back, leader = by_restore(fleet, REGION), fleet.leader("site-004")
    first = fleet.tenant.at("site-004").boot(key="k")
    leader.run(write())
    go_back()
    fleet.world.run_for(15)
    assert fleet.tenant.at("site-005").launch(key="k").expect(202).id == first


def test_a_repeat_makes_no_second_server_while_that_site_is_still_cut(fleet):
    go_back = by_restore(fleet, REGION)
    fleet.tenant.at("site-004").boot(key="k")
    fleet.cut("site-004")
    go_back()
    fleet.world.run_for(10)
    fleet.tenant.at("site-005").launch(key="k").expect(503)


def test_an_attempt_that_never_landed_hides_no_server(fleet):
    go_back = by_restore(fleet, REGION)
    first = fleet.tenant.at("site-004").boot(key="k")
    assert fleet.tenant.at("site-005").launch(key="k").expect(202).id == first
    fleet.cut("site-004"), fleet.cut("site-005")
    go_back()
    fleet.world.run_for(15)
    fleet.heal()
    fleet.world.run_for(15)
    assert fleet.tenant.at("site-002").launch(key="k").expect(202).id == first


def test_a_mistaken_vouch_that_loses_only_a_claim_makes_no_second_server(fleet):
    first = []
    vouch_after(fleet, lambda: first.append(fleet.tenant.at("site-004").boot(key="k")))
    fleet.world.run_for(30)
    assert fleet.tenant.at("site-005").launch(key="k").expect(202).id == first[0]


@pytest.mark.parametrize("dead", ["site-001", "site-002", "site-003"])
def test_a_repeat_makes_no_second_server_while_another_site_is_silent_too(fleet, dead):
    go_back = by_restore(fleet, REGION)
    fleet.tenant.at("site-004").boot(key="k")
    fleet.world.run_for(2)
    fleet.cut("site-004")
    for node in fleet.nodes(dead):
        node.kill()
    go_back()
    fleet.world.run_for(15)
    fleet.tenant.at("site-005").launch(key="k").expect(503)
