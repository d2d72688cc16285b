"""At a cut site, none of the reads in route_table.py passes an old copy off as the truth."""

import pytest

from simulation.fleet import Fleet, Layout
from simulation.fleet.client import COMPUTE
from simulation.world import World
from tests.api.route_table import CASES
from tests.api.things import IDENTITY, NETWORK, Things

FAR, CHANGED_S_AGO = "site-004", 6
READS = [case for case in CASES if case.method == "GET"]
# Like those that take no token, these tell only what the endpoint itself offers.
OF_THE_ENDPOINT = ("/fleet/v1/login", "/metrics", "/fleet/v1/scrape-targets")
# These name what is silent in their bodies.
IN_THE_BODY = {"/fleet/v1": b"unreachable", "/fleet/v1/groups/site-001/audit": b'["site-001"]'}


def urls_for(things):
    return {str(case): things.fill([case.path, None, case.headers]) for case in READS}


def change_what_was_copied(fleet, things):
    admin, project = fleet.admin, things.project
    for reply in (
        admin.put(f"{COMPUTE}/os-quota-sets/{project}", {"quota_set": {"cores": 4321}}),
        admin.put(f"{COMPUTE}/os-quota-class-sets/default", {"quota_class_set": {"cores": 77}}),
        admin.put(f"{NETWORK}/quotas/{project}", {"quota": {"router": 7}}),
        admin.put(f"{COMPUTE}/flavors/{things.flavor}", {"flavor": {"description": "new"}}),
        admin.put(f"{COMPUTE}/servers/{things.server}/tags/new"),
        admin.put(f"{IDENTITY}/projects/{project}/tags/new"),
        admin.put(f"/image/v2/images/{things.own_image}/tags/new"),
        admin.put(f"{NETWORK}/networks/{things.own_network}/tags/new"),
        admin.put(f"{NETWORK}/subnets/{things.own_subnet}/tags/new"),
        admin.put(f"{NETWORK}/routers/{things.own_router}/tags/new"),
        admin.put(f"{NETWORK}/security-groups/{things.own_security_group}/tags/new"),
    ):
        assert reply.status < 300, reply


@pytest.fixture(scope="module", params=["first made", "changed"])
def replies(request):
    """Each read's answer at the cut site, of records that were made or changed during the cut."""
    with World(seed=1) as world:
        fleet = Fleet(world, Layout(sites=4)).start()
        things = Things(fleet, fleet.tenant, "a")
        fleet.tenant.boot(site=FAR)

        def read_all(urls):
            found = {}
            for first in range(0, len(READS), 20):
                sent = {}
                for case in READS[first : first + 20]:
                    who = fleet.admin if case.role == "admin" else fleet.tenant
                    sent[str(case)] = (
                        who.at(FAR).using(case.microversion).begin("GET", *urls[str(case)])
                    )
                found |= {name: pending.result() for name, pending in sent.items()}
            return found

        if request.param == "changed":
            read_all(urls_for(things))
        world.run_for(3)
        fleet.cut(FAR)
        urls = urls_for(things)
        change_what_was_copied(fleet, things)
        world.run_for(CHANGED_S_AGO)
        found = read_all(urls)
        routes = fleet.leader(FAR).program.api.routes
        tried = {routes.match("GET", url.partition("?")[0])[0] for url, _, _ in urls.values()}
        return found, {r.pattern for r in routes.all if r.method == "GET" and r not in tried}


def test_every_route_that_reads_is_tried(replies):
    assert replies[1] == set()


def test_each_read_is_refused_or_says_that_it_may_be_old(replies):
    def is_honest(case):
        reply = replies[0][str(case)]
        headers = {name.lower(): value for name, value in reply.headers.items()}
        if case.path in IN_THE_BODY:
            return IN_THE_BODY[case.path] in reply.body
        if case.path == "/fleet/v1/sites":  # With no flavor, it asks no site.
            return headers.get("skerry-unavailable-regions") == "region-01"
        if case.role == "anyone" or case.path in OF_THE_ENDPOINT or reply.status >= 300:
            return reply.status in (case.status, 503)
        is_named = int(headers.get("skerry-unavailable-sites", 0)) > 0
        return is_named or int(headers.get("skerry-age-ms", 0)) >= CHANGED_S_AGO * 1000

    wrong = [f"{case}: {replies[0][str(case)]}" for case in READS if not is_honest(case)]
    assert not wrong, "\n".join(wrong)
