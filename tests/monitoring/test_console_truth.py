"""What the console says is so, also in a cut, at a full site and after a slip of the hand."""

import pytest

from skerry.lab.catalog import IMAGES
from skerry.lab.client import SERVERS
from tests.lab.waiting import eventually
from tests.monitoring import test_console

pytestmark = pytest.mark.slow
console = test_console.console

OVERLAY = """
const [path, members] = arguments;
const usual = window.fetch;
window.fetch = async (url, options) => {
  const response = await usual(url, options);
  if (!(response.ok && url.includes(path))) return response;
  return Response.json({ ...(await response.json()), ...members });
};
"""


def launch(tenant, site, name, flavor="c1", **fields):
    server = {"name": name, "flavorRef": flavor, "imageRef": IMAGES["cirros"], "networks": "none"}
    body = {"server": server | {"availability_zone": site, **fields}}
    return tenant.at(site).send("POST", SERVERS, body).expect(202).json["server"]["id"]


def page(console, address, awaited):
    console.go(address)
    console.wait_for("main", awaited)
    return console.texts("main")[0]


def test_a_search_finds_a_whole_name_among_many_that_begin_alike(real, console):
    tenant, start = real.new_tenant("alike"), "n" * 40
    wanted = launch(tenant, "site-002", f"{start}-wanted")
    launch(tenant, "site-002", start, min_count=101)
    console.log_in("site-002", **tenant.account)
    assert console.search(f"{start}-wanted") == {wanted}


def test_two_dots_are_an_unknown_project(real, console):
    console.log_in("site-001", **real.lab.cluster["admin"])
    console.wait_for(".figure", "4 of 4")
    console.go("#quota?project=..")
    assert "project" in console.wait_for("#failure").lower()


def test_a_full_site_is_not_open_to_more(real, console):
    flavor = {"id": "whole", "name": "whole", "vcpus": 144, "ram": 1024, "disk": 1}
    real.admin.send("POST", "/compute/v2.1/flavors", {"flavor": flavor}).expect(200)
    launch(real.new_tenant("filler"), "site-003", "vm", "whole", min_count=2)
    console.log_in("site-003", **real.lab.cluster["admin"])
    console.wait_for(".figure", "4 of 4")
    assert "2 guests, 2 hosts in service" in page(console, "#group?name=site-003", "144 / 144")


def test_a_cut_site_finds_its_own_server_by_part_of_its_name(real, console):
    wanted = launch(real.new_tenant("web"), "site-004", "web-22")
    real.lab.cut("site-004")
    console.log_in("site-004", **real.lab.cluster["admin"])
    console.wait_for(".live .banner", "site-004 hears from no other site")
    console.go("#servers?text=web-2")
    eventually(lambda: any(console.texts("#failure")) or console.texts("td code"))
    assert console.texts("td code") == [wanted]
    console.wait_for(".live .banner", "some may be missing")
    console.go("#servers?text=web-3")
    console.wait_for("#failure", "may exist there")


def log_in_with_answers(console, tenant, path, **members):
    """The node's answers at that path get those members, as they would in a fault."""
    console.log_in("site-004", **tenant.account)
    console.wait_for("#fetched", "Fetched")
    console.browser.execute_script(OVERLAY, path, members)


def size(instances, cores):
    return {"instances": instances, "cores": cores, "ram_mb": -1}


def test_a_quota_without_its_ledger_gives_every_limit_and_dates_the_others_rows(real, console):
    holding = {"holder": "site-001", "age_ms": 2000, "is_unavailable": False}
    holding |= dict.fromkeys(("used", "idle", "reserve"), size(1, 1))
    quota = {"fault": "No region answers.", "limit": size(5, -1), "holdings": [holding]}
    log_in_with_answers(console, real.new_tenant("few"), "/quotas/", **quota)
    text = page(console, "#quota", "last known")
    assert "Any other site's use is as it was last heard" in text
    assert "to be 5 servers." in text
    assert "site-001 as of 2.0 s ago" in text


def test_a_quota_without_its_ledger_calls_no_site_unreachable_as_it_asked_none(real, console):
    holding = {"holder": "site-003", "age_ms": 25_000, "is_unavailable": True}
    holding |= dict.fromkeys(("used", "idle", "reserve"), size(1, 1))
    quota = {"fault": "No region answers.", "limit": size(5, -1), "holdings": [holding]}
    log_in_with_answers(console, real.new_tenant("unasked"), "/quotas/", **quota)
    page(console, "#quota", "site-003")
    assert console.texts("td .badge") == ["unseen"]


def test_a_pending_limit_is_shown_beside_the_one_in_force(real, console):
    quota = {"limit": size(9, 5), "enforced": size(9, 97)}
    log_in_with_answers(console, real.new_tenant("lowered"), "/quotas/", **quota)
    page(console, "#quota", "A lowered limit")
    assert "limit 97, limit 5 pending" in console.texts(".units .panel h2")[0]


def test_a_listings_age_is_not_claimed_for_the_silent_sites(real, console):
    freshness = {"age_ms": 0, "unavailable_sites": ["site-001"]}
    log_in_with_answers(console, real.new_tenant("aged"), "/servers/", freshness=freshness)
    assert "old at the sites that are heard from" in page(console, "#servers?text=vm", "site-001")
