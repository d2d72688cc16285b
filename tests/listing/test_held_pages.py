"""A page's age is true when it leaves the endpoint, whichever of its processes has held it."""

import pytest

from simulation.fleet import COMPUTE
from skerry.api.gateway import Gateway
from skerry.node.workers import worker as worker_module


def test_a_frozen_worker_does_not_pass_on_its_nodes_page_with_the_old_age(make_fleet, monkeypatch):
    fleet = make_fleet(sites=4, workers=1)
    server_id = fleet.tenant.at("site-001").boot(site="site-001", name="old")
    fleet.world.run_for(3)
    (worker,) = fleet.workers(fleet["site-004/node-1"])
    # As while its node may not answer from its own copy of the directory.
    monkeypatch.setattr(worker_module, "WORKERS_PATHS", ())
    served, serve = [], Gateway.serve
    monkeypatch.setattr(Gateway, "serve", lambda *args: (served.append(args), serve(*args)))
    call = fleet.tenant.through(worker).begin("GET", f"{COMPUTE}/servers")
    fleet.world.run_until(lambda: served)
    worker.pause()
    fleet.world.run_for(0.3)
    renamed = {"server": {"name": "new"}}
    fleet.tenant.at("site-001").put(f"{COMPUTE}/servers/{server_id}", renamed).expect(200)
    renamed_at = fleet.world.now
    fleet.world.run_for(1.2)
    worker.resume()
    reply = call.result().expect(200)
    as_of = fleet.world.now - int(reply.headers["skerry-age-ms"]) / 1000
    assert reply.json["servers"][0]["name"] == "new" or as_of < renamed_at


@pytest.mark.parametrize("path", ["servers/detail?freshness=true", "limits"])
def test_nor_the_ages_of_a_cut_site_in_a_reply_that_is_otherwise_exact(
    make_fleet, monkeypatch, path
):
    fleet = make_fleet(sites=2, workers=1)
    for site in fleet.sites:
        fleet.tenant.at(site).boot(site=site)
    fleet.world.run_for(3)
    fleet.cut("site-002")
    cut_at = fleet.world.now
    fleet.world.run_for(10)
    (worker,) = fleet.workers(fleet["site-002/node-1"])
    monkeypatch.setattr(worker_module, "WORKERS_PATHS", ())
    answered, finish = [], Gateway._finish
    monkeypatch.setattr(Gateway, "_finish", lambda *args: (answered.append(args), finish(*args)))
    call = fleet.tenant.through(worker).begin("GET", f"{COMPUTE}/{path}")
    fleet.world.run_until(lambda: answered)
    worker.pause()
    fleet.world.run_for(2)
    worker.resume()
    reply = call.result().expect(200)
    assert reply.headers["skerry-age-ms"] == "0"
    ages_ms = [row["skerry:age_ms"] for row in reply.json.get("servers", ())]
    age_ms = max(ages_ms) if ages_ms else int(reply.headers["skerry-last-known-age-ms"])
    assert reply.sent_at - age_ms / 1000 <= cut_at
