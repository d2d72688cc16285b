"""An endpoint loses its core while it puts a reply together."""

import pytest

from simulation.fleet import COMPUTE
from simulation.world.cores import Meter
from skerry.api.compute import ages, server_lists, server_rows, servers
from skerry.api.fleet import resources
from skerry.api.network import ports
from skerry.listing.endpoint import merge, site
from skerry.mapper.ages import BOUND_MS, held_up
from tests.compute.test_usage import ALWAYS, USAGE
from tests.listing.test_split_index import with_tenants

HERE, THERE = "site-001", "site-002"
PORTS = "/network/v2.0/ports"


def lose_time_in(fleet, monkeypatch, module, name, lost_s):
    meter, work = Meter(), getattr(module, name)
    fleet.leader(HERE).run_on(meter)

    def slowly(*given):
        monkeypatch.undo()
        meter.spent_s += lost_s
        return work(*given)

    monkeypatch.setattr(module, name, slowly)


@pytest.fixture
def fleet(make_fleet):
    fleet = make_fleet()
    fleet.server_id = fleet.tenant.at(THERE).boot(site=THERE, networks="auto")
    fleet.world.run_for(3)
    fleet.client = fleet.tenant.at(fleet.leader(HERE))
    return fleet


@pytest.mark.parametrize(
    "step", [(merge, "_winners"), (server_rows, "rows_of"), (server_rows, "body_of")]
)
def test_the_ages_count_back_from_the_finished_reply(fleet, monkeypatch, step):
    lose_time_in(fleet, monkeypatch, *step, lost_s=1.0)
    reply = fleet.client.list("freshness=true").expect(200)
    (row,), age_ms = reply.json["servers"], reply.json["freshness"]["age_ms"]
    assert int(reply.headers["skerry-age-ms"]) == age_ms >= row["skerry:age_ms"] > 1000


@pytest.mark.parametrize("step", [(merge, "_winners"), (site, "of_parts")])
def test_so_do_those_of_a_page_from_every_part_of_a_split_index(make_fleet, monkeypatch, step):
    fleet = with_tenants(make_fleet(sites=9, regions=3, splits_index=True))
    admin = fleet.admin.at(fleet.leader(HERE))
    admin.list("all_tenants=1").expect(200)
    lose_time_in(fleet, monkeypatch, *step, lost_s=2.0)
    rows = admin.list("all_tenants=1&freshness=true").expect(200).json["servers"]
    assert min(row["skerry:age_ms"] for row in rows) > 2000


def test_a_page_that_passes_its_bound_meanwhile_is_read_again(fleet, monkeypatch):
    def passed_once(page, moment):
        monkeypatch.undo()
        return held_up(page, moment + BOUND_MS / 1000)

    monkeypatch.setattr(server_lists, "held_up", passed_once)
    assert int(fleet.client.list().expect(200).headers["skerry-age-ms"]) <= BOUND_MS
    assert server_lists.held_up is held_up


def ages_in(value):
    if isinstance(value, dict):
        own = [age for name, age in value.items() if name.endswith("age_ms")]
        return own + ages_in(list(value.values()))
    return [age for each in value for age in ages_in(each)] if isinstance(value, list) else []


def path_of_a_port(fleet):
    return f"{PORTS}/{fleet.client.get(PORTS).json['ports'][0]['id']}?freshness=true"


def path_of_a_group(fleet):
    path, group = f"{COMPUTE}/os-server-groups", {"name": "g", "policy": "affinity"}
    made = fleet.client.post(path, {"server_group": group}).expect(200)
    return f"{path}/{made.json['server_group']['id']}?freshness=true"


def path_of_a_set(fleet):
    image = fleet.client.show(fleet.server_id).server["image"]["id"]
    server = {"flavorRef": "c1", "imageRef": image}
    wish = {"name": "s", "sites": [THERE], "per_site": 1, "server": server}
    made = fleet.client.post("/fleet/v1/server-sets", {"server_set": wish}).expect(201)
    return f"/fleet/v1/server-sets/{made.json['server_set']['id']}"


PATHS = {
    "ports": lambda _: f"{PORTS}?freshness=true",
    "usage": lambda fleet: f"{USAGE}/{fleet.client.project_id}?{ALWAYS}&freshness=true",
    "sites": lambda _: "/fleet/v1/sites?flavor=c1",
    "group": path_of_a_group,
    "set": path_of_a_set,
}


@pytest.mark.parametrize(
    ("kind", "step"),
    [(kind, (ages, "age_headers")) for kind in PATHS]
    + [(kind, (merge, "_winners")) for kind in ("ports", "group", "set")]
    + [("ports", (ports, "_shown"))],
)
def test_so_do_those_of_every_other_answer(fleet, monkeypatch, kind, step):
    path = PATHS[kind](fleet)
    fleet.world.run_for(5)
    lose_time_in(fleet, monkeypatch, *step, lost_s=2.0)
    reply = fleet.client.get(path).expect(200)
    assert min(int(reply.headers["skerry-age-ms"]), *ages_in(reply.json)) > 2000


@pytest.mark.parametrize(
    ("path_of", "module", "header"),
    [
        (lambda fleet: f"{COMPUTE}/servers/{fleet.server_id}", servers, "skerry-age-ms"),
        (path_of_a_port, ages, "skerry-age-ms"),
        (lambda _: f"{COMPUTE}/limits", ages, "skerry-last-known-age-ms"),
    ],
    ids=["server", "port", "limits"],
)
def test_so_do_those_of_what_was_last_known(fleet, monkeypatch, path_of, module, header):
    path, cut_at = path_of(fleet), fleet.world.now
    fleet.cut(THERE)
    fleet.world.run_for(8)
    lose_time_in(fleet, monkeypatch, module, "age_headers", lost_s=2.0)
    reply = fleet.client.get(path).expect(200)
    assert int(reply.headers[header]) > 1000 * (fleet.world.now - cut_at)


def test_so_do_those_of_the_fleets_overview(fleet, monkeypatch):
    lose_time_in(fleet, monkeypatch, resources, "_standing", lost_s=2.0)
    sites = fleet.admin.at(fleet.leader(HERE)).get("/fleet/v1").expect(200).json["sites"]
    assert min(site["report_age_ms"] for site in sites) > 2000
