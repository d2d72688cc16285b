"""A search that could see no other site must not lead to a second server of that name."""

import pytest

from skerry.listing import blind_searches

CUT = "site-003/node-1"


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=4)


@pytest.fixture
def tenant(fleet):
    """At a cut site that holds some of its rights, after it has missed its server elsewhere."""
    fleet.tenant.at("site-001").boot(name="shop")
    tenant = fleet.tenant.at(CUT)
    tenant.boot(name="till")
    fleet.world.run_for(5)
    fleet.cut("site-003")
    assert tenant.list("name=shop").expect(200).json["servers"] == []
    return tenant


def test_a_create_with_no_zone_is_refused_even_after_the_heal(fleet, tenant):
    assert b"availability zone" in tenant.launch(name="shop").expect(503).body
    fleet.heal()
    fleet.world.run_for(10)
    tenant.launch(name="shop").expect(503)
    assert len(tenant.list("name=shop").json["servers"]) == 1
    tenant.launch(name="shop").expect(202)


def test_a_create_that_names_its_zone_or_another_name_is_served(tenant):
    tenant.launch(site="site-003", name="shop").expect(202)
    tenant.launch(name="scales").expect(202)


def test_a_keyed_create_is_repeated_after_a_search_for_it(tenant):
    first = tenant.launch(name="scales", key="once").expect(202)
    tenant.list("name=scales").expect(200)
    assert tenant.launch(name="scales", key="once").expect(202).id == first.id


def test_a_search_of_one_zone_is_not_blind(tenant):
    tenant.list("name=scales&availability_zone=site-003").expect(200)
    tenant.launch(name="scales").expect(202)


def test_a_search_is_forgotten(fleet, tenant, monkeypatch):
    monkeypatch.setattr(blind_searches, "MAX_SEARCHES", 1)
    tenant.list("name=scales").expect(200)
    tenant.launch(name="shop").expect(202)
    tenant.launch(name="scales").expect(503)
    monkeypatch.setattr(blind_searches, "KEEP_S", 5)
    fleet.world.run_for(5)
    tenant.launch(name="scales").expect(202)


def test_one_cut_site_holds_up_no_create_at_the_others(fleet, tenant):
    fleet.world.run_for(10)
    elsewhere = tenant.at("site-002/node-1")
    assert elsewhere.list("name=scales").headers["skerry-unavailable-sites"] == "1"
    elsewhere.launch(name="scales").expect(202)
