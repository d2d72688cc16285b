"""Rows that one cut left behind do not show that a name is free in the next."""

import pytest

from tests.listing.test_absence import CUT, NODES, cut, found, open_till, outgrow_the_bound


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=4)


@pytest.mark.parametrize("cut_for_s", [10, 11, 12, 13])
def test_a_node_does_not_deny_a_server_that_it_listed_between_two_cuts(fleet, cut_for_s):
    open_till(fleet)
    cut(fleet)
    fleet.tenant.at("site-001").boot(site="site-001", name="db")
    fleet.world.run_for(cut_for_s)
    fleet.heal()
    tenant = fleet.tenant.at(NODES[0])
    while "db" not in found(tenant.list()):
        fleet.world.run_for(0.05)
    fleet.cut(CUT)
    fleet.world.run_for(10)
    reply = tenant.list("name=db")
    assert reply.status == 503 or found(reply) == {"db": "UNKNOWN"}


@pytest.mark.parametrize("cut_for_s", [10, 10.4, 10.8])
def test_a_node_does_not_deny_a_server_that_its_worker_listed(make_fleet, cut_for_s):
    fleet = make_fleet(sites=4, workers=1)
    open_till(fleet)
    cut(fleet)
    fleet.tenant.at("site-001").boot(site="site-001", name="db")
    fleet.world.run_for(cut_for_s)
    fleet.heal()
    (worker,) = fleet.workers(node := fleet[NODES[0]])
    while "db" not in found(fleet.tenant.through(worker).list()):
        fleet.world.run_for(0.05)
    fleet.cut(CUT)
    fleet.world.run_for(10)
    reply = fleet.tenant.through(node).list("name=db")
    assert reply.status == 503 or found(reply) == {"db": "UNKNOWN"}


@pytest.mark.parametrize("spelling", ["db.prod", "^db.prod$", "^db%5C.prod$"])
def test_only_the_very_name_settles_a_search(fleet, monkeypatch, spelling):
    for name in ("db-prod", "web.prod"):
        open_till(fleet, name)
    outgrow_the_bound(fleet, monkeypatch)
    tenant = fleet.tenant.at(NODES[0])
    spelling += "&freshness=true"
    tenant.list(f"name={spelling}").expect(503)
    assert found(tenant.list(f"name={spelling.replace('db', 'web')}")) == {"web.prod": "ACTIVE"}


def test_rows_that_were_confirmed_between_two_cuts_settle_a_search(fleet):
    open_till(fleet)
    for _ in range(2):
        cut(fleet)
        fleet.world.run_for(10)
        assert found(fleet.tenant.at(NODES[0]).list("name=db")) == {}
        fleet.heal()
        fleet.world.run_for(5)
        fleet.tenant.at(NODES[0]).list().expect(200)


@pytest.mark.parametrize("site", [CUT, "site-002"], ids=["plain", "with the other index node"])
def test_an_index_does_not_trust_rows_that_it_saved_in_an_earlier_cut(fleet, site):
    first, second, _ = fleet.nodes("region-01")
    tenant = fleet.tenant.at(site)
    tenant.boot(site=site)
    fleet.cut(site)
    fleet.world.run_for(15)
    first.power_off()
    fleet.heal()
    fleet.world.run_for(10)
    tenant.boot(site=site, name="db")
    fleet.world.run_for(5)
    second.power_off()
    if site == CUT:
        fleet.world.internet.partition(
            [node.name for node in fleet.nodes(site)], [first.name, "site-004/node-1"]
        )
    else:
        fleet.cut(site)
    first.start()
    fleet.world.run_for(25)
    fleet.tenant.at("site-004").list("name=db").expect(503)
