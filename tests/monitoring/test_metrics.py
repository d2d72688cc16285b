import base64

import pytest
from prometheus_client.parser import text_string_to_metric_families

from simulation.fleet import Fleet, Layout
from simulation.fleet.fleet import PASSWORD
from simulation.world import World
from skerry.monitoring.access import SCRAPE_PROJECT


def scrape(client, node=None, headers=None):
    reply = client.get(f"/metrics?node={node}" if node else "/metrics", headers).expect(200)
    families = text_string_to_metric_families(reply.body.decode())
    return {
        (s.name.removeprefix("skerry_"), *(v for _, v in sorted(s.labels.items()))): s.value
        for family in families
        for s in family.samples
    }


def basic(user, password):
    return {"Authorization": "Basic " + base64.b64encode(f"{user}:{password}".encode()).decode()}


def test_requests_are_counted_by_route_and_status_and_never_by_a_clients_text(fleet):
    tenant = fleet.tenant.at("site-002")
    for name in ("one", "two"):
        tenant.show(name).expect(404)
        tenant.get(f"/invented/{name}").expect(404)
    figures = scrape(fleet.admin.at("site-002"))
    assert {key[1:]: n for key, n in figures.items() if key[0] == "requests_total"} == {
        ("GET", "/compute/v2.1/servers/{id}", "404"): 2,
        ("other", "none", "404"): 2,
    }


def test_launches_that_waited_for_rights_are_timed_apart(fleet):
    tenant = fleet.new_tenant("tight", cores=16).at("site-002")
    replies = [tenant.launch(cores, "site-002").expect(202) for cores in (8, 4, 1, 1)]
    tenant.launch(16, "site-002").expect(403, 409)
    waited = sum("skerry-waited-for-rights" in reply.headers for reply in replies)
    figures = scrape(fleet.admin.at("site-002"))
    assert figures["launch_seconds_count", "true"] == waited > 0
    assert figures["launch_seconds_bucket", "+Inf", "false"] == 4 - waited
    assert figures["launch_seconds_bucket", "0.01", "true"] == 0
    assert figures["launch_seconds_sum", "true"] > 0.02 * waited


def test_any_node_is_scraped_through_any_endpoint(fleet):
    fleet.tenant.boot(cores=4, site="site-003")
    fleet.world.run_for(2)
    targets = fleet.admin.get("/fleet/v1/scrape-targets").expect(200).json
    pages = {
        t["labels"]["instance"]: scrape(fleet.admin, t["labels"]["__param_node"]) for t in targets
    }

    def total(name):
        return sum(page.get((name,), 0) for page in pages.values())

    assert (len(pages), total("store_is_leader")) == (12, 4)
    assert (total("hosts"), total("used_vcpus"), total("listing_index_servers")) == (6, 4, 2)
    assert 0 < max(page.get(("listing_age_seconds",), 0) for page in pages.values()) < 5
    fleet.cut("site-003")
    fleet.admin.get("/metrics?node=site-003/node-1").expect(503)
    fleet.admin.get("/metrics?node=site-003").expect(404)


def test_a_scrape_credential_reads_metrics_and_nothing_else_until_it_is_withdrawn(fleet):
    scraper = fleet.new_tenant(SCRAPE_PROJECT, role="reader")
    credential = basic(SCRAPE_PROJECT, PASSWORD)
    fleet.world.run_for(5)
    issued = scrape(fleet.anonymous, None, credential)["tokens_issued_total",]
    assert scrape(fleet.anonymous, None, credential)["tokens_issued_total",] == issued
    assert scrape(fleet.anonymous, "region-01/node-2", credential)["store_can_serve",] == 1
    for path in ("/fleet/v1", "/fleet/v1/groups/site-001/audit"):
        scraper.get(path).expect(403)
        fleet.anonymous.get(path, credential).expect(401)

    fleet.cut("site-002")
    assert scrape(fleet.anonymous.at("site-002"), None, credential)
    fleet.admin.delete(f"/identity/v3/users/{scraper.user_id}").expect(204)
    fleet.anonymous.get("/metrics", credential).expect(401)


def test_nodes_that_wait_on_empty_disks_are_scraped_by_the_scraper_alone(fleet):
    fleet.new_tenant(SCRAPE_PROJECT, role="reader")
    nodes = fleet.nodes("site-002")
    for node in nodes:
        node.power_off()
    for node in nodes:
        node.drive.wipe()
        node.start()
    fleet.world.run_for(10)
    for node in nodes:
        figures = scrape(fleet.anonymous, node.name, basic(SCRAPE_PROJECT, PASSWORD))
        assert (figures["store_can_serve",], figures["store_recovering",]) == (0, 1)
        fleet.tenant.get(f"/metrics?node={node.name}").expect(403)
        fleet.tenant.at("site-002").get(f"/metrics?node={node.name}").expect(503)


@pytest.mark.parametrize(
    "header",
    ["", "Basic", "Basic !", "Basic /w==", "Basic é", "Bearer", "Bearer x", "Digest x"]
    + [
        basic(*pair)["Authorization"] for pair in [("demo", PASSWORD), ("", ""), ("\0", "x" * 9999)]
    ],
    ids=lambda header: header[:20],
)
def test_anything_else_in_the_authorization_header_is_refused(shared_fleet, header):
    shared_fleet.anonymous.get("/metrics", {"Authorization": header}).expect(401)


@pytest.fixture(scope="module")
def shared_fleet():
    with World(seed=1) as world:
        fleet = Fleet(world, Layout(sites=1)).start()
        fleet.new_tenant(SCRAPE_PROJECT, role="reader")
        yield fleet
