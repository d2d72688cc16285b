"""A tenant sees where a flavor fits, and launches near a site."""

import pytest

from simulation.fleet import Layout
from simulation.fleet.client import COMPUTE
from simulation.fleet.sets import template
from skerry.compute.launching.nearness import sites_near
from skerry.lab.geography import round_trip_ms
from skerry.mapper import replace
from skerry.models.servers import Server
from skerry.net.topology import Topology
from tests.compute.sites import Site
from tests.compute.test_placement import new_group

SITES, CENTRE = "/fleet/v1/sites", "site-007"


@pytest.fixture
def fleet(make_fleet):
    """More sites than are asked directly. Each has room for one c16."""
    fleet = make_fleet(sites=10, regions=3, hosts=1)
    fleet.admin.set_limits(fleet.tenant.project_id, instances=-1, cores=-1, ram=-1).expect(200)
    return fleet


def by_distance(fleet):
    centre = fleet.groups[CENTRE].position
    others = (name for name in fleet.sites if name != CENTRE)
    away = sorted((round(round_trip_ms(centre, fleet.groups[n].position), 1), n) for n in others)
    return {CENTRE: 0} | {name: ms for ms, name in away}


def begin_near(client, key=None, server=(), **hints):
    body = {"server": template(16, name="near", **dict(server)), "os:scheduler_hints": hints}
    return client.begin("POST", f"{COMPUTE}/servers", body, key and {"idempotency-key": key})


def site_of(fleet, pending):
    return fleet.tenant.show(pending.result().expect(202).id).server["OS-EXT-AZ:availability_zone"]


def test_sites_are_listed_nearest_first_with_what_fits(fleet):
    fleet.tenant.boot(4, "site-002")
    rows = fleet.tenant.get(f"{SITES}?flavor=c2&near={CENTRE}").expect(200).json["sites"]
    assert [(row["name"], row["round_trip_ms"]) for row in rows] == list(by_distance(fleet).items())
    for row in rows:
        assert row["fits"] == (6 if row["name"] == "site-002" else 8) and row["age_ms"] < 2000
        assert row["region"] == fleet.groups[row["name"]].region
    for query in ("limit=3", f"within_ms={rows[2]['round_trip_ms']}"):
        few = fleet.tenant.get(f"{SITES}?near={CENTRE}&{query}").json["sites"]
        assert few == [row | {"fits": None, "age_ms": None} for row in rows[:3]]
    for query in ("flavor=none", "near=region-01", "within_ms=-1", "within_ms=nan", "limit=0"):
        fleet.tenant.get(f"{SITES}?{query}").expect(400)


def test_a_survey_counts_past_what_a_search_needs(site):
    assert site.tenant.get(f"{SITES}?flavor=c1").json["sites"][0]["fits"] == 32


def test_a_cut_sites_room_is_unknown_except_to_itself(fleet):
    fleet.cut("site-004")
    outside = fleet.tenant.get(f"{SITES}?flavor=c16").expect(200)
    assert [row["name"] for row in outside.json["sites"] if row["fits"] != 1] == ["site-004"]
    assert outside.headers["skerry-unavailable-sites"] == "1"
    inside = fleet.tenant.at("site-004").get(f"{SITES}?flavor=c16").expect(200).json["sites"]
    assert [row["fits"] for row in inside] == [1] + [None] * 9


@pytest.mark.parametrize("is_keyed", [False, True])
@pytest.mark.parametrize("entry", ["site-001", CENTRE])
def test_launches_fill_the_sites_from_the_nearest_outwards(fleet, entry, is_keyed):
    client, away = fleet.tenant.at(entry), by_distance(fleet)
    for name, ms in away.items():
        key = name if is_keyed else None
        if ms:
            too_far = begin_near(client, key, near=CENTRE, within_ms=ms - 0.05).result().expect(409)
            assert f"ms of {CENTRE}".encode() in too_far.body
        assert site_of(fleet, begin_near(client, key, near=CENTRE, within_ms="300")) == name
    begin_near(client, near=CENTRE).result().expect(409)


def test_copies_of_a_keyed_launch_through_every_site_make_one_server(fleet):
    fleet.tenant.boot(16, CENTRE)
    copies = [begin_near(fleet.tenant.at(site), "key", near=CENTRE) for site in fleet.sites * 2]
    ids = {reply.id for copy in copies if (reply := copy.result().expect(202, 503)).status == 202}
    for site in fleet.sites:
        ids.add(begin_near(fleet.tenant.at(site), "key", near=CENTRE).result().expect(202).id)
    made = [s for site in fleet.sites for s in Site(fleet, site).store.query(Server)]
    assert [(s.id, s.site) for s in made if s.name == "near"] == [(*ids, [*by_distance(fleet)][1])]


def test_a_cut_site_is_passed_over_but_never_called_full(fleet):
    fleet.cut(CENTRE)
    assert site_of(fleet, begin_near(fleet.tenant, near=CENTRE)) == list(by_distance(fleet))[1]
    refusal = begin_near(fleet.tenant, near=CENTRE, within_ms=0).result().expect(503)
    assert CENTRE.encode() in refusal.body


def test_hints_that_cannot_be_met_are_refused(fleet):
    tenant, zone = fleet.tenant, {"availability_zone": "site-001"}
    for hints in (
        {"within_ms": 5},
        {"near": "nowhere"},
        {"near": CENTRE, "within_ms": "soon"},
        {"near": CENTRE, "group": new_group(tenant, "affinity")},
    ):
        begin_near(tenant, **hints).result().expect(400)
    begin_near(tenant, server=zone, near=CENTRE, within_ms=1).result().expect(409)
    assert site_of(fleet, begin_near(tenant, server=zone, near=CENTRE, within_ms=300)) == "site-001"


def test_a_site_with_no_position_is_within_no_bound():
    groups = [replace(g, position=()) if g.name == "site-002" else g for g in Layout().groups()]
    assert sites_near(Topology(groups), "site-001", 1000) == ["site-001", "site-003"]
    assert len(sites_near(Topology(groups), "site-001", None)) == 3
