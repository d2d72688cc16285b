"""The console misleads nobody who has odd names, leaves a form, shares a tab or meets a fault."""

import re

import pytest
from selenium.webdriver.support.select import Select

from skerry.lab.catalog import IMAGES
from skerry.lab.client import SERVERS
from tests.lab.waiting import eventually
from tests.monitoring import test_console
from tests.monitoring.test_console_tenant import (
    REVOKE_THE_TOKEN,
    SETS,
    SITE,
    open_launch,
    press,
    replace_next_answer,
    servers_of,
)
from tests.monitoring.test_console_truth import launch

pytestmark = pytest.mark.slow
console = test_console.console

# The page needs no further task to take the answer, so it has done so before the next command.
HOLD_NEXT_ANSWER = """
const usual = window.fetch;
window.fetch = async (url, options) => {
  const response = await usual(url, options);
  if (options.method === "GET") return response;
  window.fetch = usual;
  const [{ ok, status, headers }, body] = [response, await response.text()];
  await new Promise((resolve) => (window.release = resolve));
  window.release = null;
  return { ok, status, headers, text: async () => body, json: async () => JSON.parse(body) };
};
"""


def make_set(tenant, name, per_site):
    template = {"flavorRef": "c1", "imageRef": IMAGES["cirros"]}
    wish = {"name": name, "sites": [SITE], "per_site": per_site, "server": template}
    made = tenant.at(SITE).send("POST", SETS, {"server_set": wish}).expect(201)
    return made.json["server_set"]["id"]


def visit(console, account, address):
    console.log_in(SITE, **account)
    console.find("nav a")
    console.go(address)


def value_of(console, name):
    return console.find(f"[name={name}]").get_property("value")


def test_a_tile_leads_to_just_the_sets_servers(real, console):
    tenant = real.new_tenant("canary")
    web = make_set(tenant, "web", 3)
    launch(tenant, SITE, "web-canary")
    visit(console, tenant.account, f"#set?id={web}")
    console.wait_for(".tile", "3 of 3")
    ids = tenant.at(SITE).get(f"{SETS}/{web}").json["server_set"]["status"][0]["servers"]
    tenant.at(SITE).send("PUT", f"{SERVERS}/{ids[0]}", {"server": {"name": "odd"}}).expect(200)
    console.click(".tile")
    assert set(eventually(lambda: console.texts("td code"))) == set(ids)


def test_a_sets_title_is_whole_on_a_phone(real, console):
    tenant = real.new_tenant("phone")
    screen = {"width": 360, "height": 700, "deviceScaleFactor": 1, "mobile": False}
    console.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
    visit(console, tenant.account, f"#set?id={make_set(tenant, 'web', 1)}")
    console.wait_for("h1", "web")
    lines = "const r = new Range(); r.selectNodeContents(arguments[0]); return r.getClientRects()"
    assert console.browser.execute_script(f"{lines}.length", console.find("h1")) == 1


def test_names_are_found_as_they_appear_and_a_blank_one_can_be_clicked(real, console):
    tenant = real.new_tenant("spelt")
    spellings = {
        "two  spaces": ("two spaces", "two  spaces"),
        "cafe\u0301 1": ("caf\xe9 1",),
        "th\xe9": ("THE\u0301",),
        "İstanbul": ("İstanbul", "istanbul", "i\u0307stanbul"),
    } | {costly * 25: (costly * 25,) for costly in ("ii", "θθ", "ᾷ", "k k", "한")}
    ids = {name: launch(tenant, SITE, name) for name in (*spellings, "   ")}
    console.log_in(SITE, **tenant.account)
    eventually(lambda: len(console.texts("td code")) == len(ids))
    for name, texts in spellings.items():
        for text in texts:
            assert console.search(text) == {ids[name]}, text
    console.search(ids["   "])
    console.click('td a[href^="#server?"]')
    console.wait_for("h1", "(blank name)")


def test_going_back_shows_nothing_of_the_last_user(real, console):
    first, second = real.new_tenant("earlier"), real.new_tenant("later")
    console.log_in(SITE, **first.account)
    console.search("secret")
    console.click('a[href="#launch"]')
    console.find("form.launch")
    press(console, "Log out")
    console.find(".login")
    console.type(user="demo", project="later", password=second.account["password"] + "\n")
    before = console.find(".filters")
    console.browser.back()
    eventually(lambda: console.find(".filters") != before)
    assert "secret" not in console.browser.current_url + value_of(console, "text")


def test_an_admin_is_told_whose_server_it_is_and_how_a_pause_ends(real, console):
    tenant = real.new_tenant("bakery")
    server_id = launch(tenant, SITE, "till")
    visit(console, real.lab.cluster["admin"], f"#server?id={server_id}")
    console.wait_for(".live .panel", "ACTIVE", "bakery")
    press(console, "Delete")
    console.wait_for("#outcome", "till of the project bakery")
    tenant.at(SITE).send("POST", f"{SERVERS}/{server_id}/action", {"pause": None}).expect(202)
    console.wait_for(".live .note", f"openstack server unpause {server_id}")


@pytest.mark.parametrize(("flavor", "name"), [("c1", ""), ("c8", "db")])
def test_an_answer_settles_a_launch_after_its_form_was_left(real, console, flavor, name):
    open_launch(console, real.new_tenant(f"hasty-{flavor}", cores=4))
    Select(console.find("[name=flavor]")).select_by_value(flavor)
    console.browser.execute_script(HOLD_NEXT_ANSWER)
    console.type(name="db\n")
    console.go("#servers")
    console.find(".filters")
    eventually(lambda: console.browser.execute_script("return Boolean(window.release)"))
    console.browser.execute_script("release()")
    console.click('a[href="#launch"]')
    assert console.wait_for(".launch button") == "Launch"
    assert value_of(console, "name") == name
    assert ("was refused" in console.texts("#outcome")[0]) == bool(name)


def test_a_lost_launch_ends_with_its_servers_deletion(real, console):
    tenant = real.new_tenant("finder")
    open_launch(console, tenant)
    replace_next_answer(console)
    console.type(name="db\n")
    console.click("#outcome a")
    console.click('td a[href^="#server?"]')
    console.wait_for("h2 .badge", "ACTIVE")
    press(console, "Delete")
    press(console, "Delete it")
    eventually(lambda: "was accepted" in console.find("#outcome").get_property("textContent"))
    console.wait_for("h2", "has been deleted")
    console.go("#launch")
    assert console.wait_for(".launch button") == "Launch"

    replace_next_answer(console)
    console.type(name="db\n")
    console.find("#outcome .warning")
    (server,) = servers_of(tenant)
    tenant.at(SITE).send("DELETE", f"{SERVERS}/{server['id']}").expect(204)
    eventually(lambda: not servers_of(tenant))
    press(console, "Try again")
    console.wait_for("h2", "has been deleted")


def test_the_form_refuses_a_long_name_plainly_and_outlasts_its_login(real, console):
    tenant = real.new_tenant("typist")
    open_launch(console, tenant)
    console.type(name="n" * 256 + "\n")
    console.wait_for("#outcome", "A name has at most 255 characters.")
    token = console.browser.execute_script(REVOKE_THE_TOKEN)
    eventually(lambda: tenant.at(SITE)._replace(token=token).get(SERVERS).status == 401)
    Select(console.find("[name=flavor]")).select_by_value("c2")
    console.type(name="db\n")
    console.find(".login")
    console.type(user="demo", project="typist", password=tenant.account["password"] + "\n")
    assert (value_of(console, "name"), value_of(console, "flavor")) == ("db", "c2")


def test_a_cut_shows_in_sets_and_in_the_launch_form(real, console):
    tenant = real.new_tenant("apart")
    visit(console, tenant.account, f"#set?id={make_set(tenant, 'web', 1)}")
    console.wait_for(".tile", "1 of 1")
    eventually(lambda: not console.texts(".live .banner"))
    real.lab.cut(SITE)
    console.wait_for(".live", "as this site last heard", "Sites whole")
    console.go("#sets")
    console.wait_for(".live", "as this site last heard", "1 server set")
    console.go("#launch")
    console.wait_for("option", "site-003, out of reach")
    assert console.wait_for("option", SITE) == SITE
    Select(console.find("[name=site]")).select_by_value("")
    console.type(name="db\n")
    said = console.wait_for("#outcome .banner")
    assert "choose a site" in said and "zone" not in said and "key" not in said


def test_a_listed_server_of_a_silent_host_has_a_caution(real, console):
    tenant = real.new_tenant("unheard")
    launch(tenant, "site-004", "vm")
    console.log_in(SITE, **tenant.account)
    assert "silent" not in console.wait_for("tr", "ACTIVE")
    agent = real.lab.cluster["sites"][3]["agent"]["name"]
    real.lab.kill(agent)
    try:
        console.wait_for("tr", "ACTIVE", "its host is silent")
    finally:
        real.lab.start(agent)


def test_a_search_among_a_sets_servers_stays_in_the_set(real, console):
    tenant = real.new_tenant("searcher")
    web = make_set(tenant, "web", 2)
    launch(tenant, SITE, "web-other")
    visit(console, tenant.account, f"#set?id={web}")
    console.wait_for(".tile", "2 of 2")
    console.click(".tile")
    ids = set(eventually(lambda: console.texts("td code")))
    assert console.search("web") == ids and len(ids) == 2
    assert console.search(min(ids)) == {min(ids)}
    assert console.search("other") == set()


def test_a_refusal_for_quota_settles_a_launch_and_no_doubt_says_nothing_was_done(real, console):
    tenant = real.new_tenant("penniless", cores=4)
    open_launch(console, tenant)
    Select(console.find("[name=flavor]")).select_by_value("c8")
    replace_next_answer(console, 429, {"overLimit": {"message": "Busy. Nothing was done."}})
    console.type(name="db\n")
    assert "Nothing was" not in console.wait_for("#outcome .warning", "not known", "Busy.")
    press(console, "Try again")
    console.wait_for("#outcome .critical", "was refused", "Quota exceeded")

    real.lab.cut(SITE)
    press(console, "Launch")
    assert "not known" not in console.wait_for("#outcome .banner", "Cannot check the quota")


@pytest.mark.parametrize(("flavor", "then"), [("c1", "h2 .badge"), ("c8", "#outcome .critical")])
def test_a_form_that_is_reopened_takes_its_launchs_answer(real, console, flavor, then):
    open_launch(console, real.new_tenant(f"restless-{flavor}", cores=4))
    Select(console.find("[name=flavor]")).select_by_value(flavor)
    console.browser.execute_script(HOLD_NEXT_ANSWER)
    console.type(name="db\n")
    console.go("#servers")
    console.click('a[href="#launch"]')
    assert console.wait_for("#outcome") == "Launching…"
    eventually(lambda: console.browser.execute_script("return Boolean(window.release)"))
    console.browser.execute_script("release()")
    console.find(then)


def test_an_admin_lists_a_projects_sets_however_its_name_is_typed(real, console):
    make_set(real.new_tenant("Harbour"), "web", 1)
    visit(console, real.lab.cluster["admin"], "#sets")
    console.wait_for("h2", "0 server sets in admin")
    console.type(project=" harbour \n")
    console.wait_for("h2", "1 server set in Harbour")
    console.type(project="harbor\n")
    console.wait_for(".banner", "There is no project")
    console.go("#servers?project=HARBOUR+")
    console.wait_for("tr", "Harbour")


def test_a_cut_sites_fleet_page_counts_the_same_sites_in_each_figure(real, console):
    console.log_in(SITE, **real.lab.cluster["admin"])
    console.wait_for(".figure", "4 of 4")
    hosts = int(re.search(r"on (\d+) hosts", console.wait_for(".figure", "Servers"))[1])
    real.lab.cut(SITE)
    console.wait_for(".live .banner", "hears from no other site")
    press(console, "Log out")
    console.log_in(SITE, **real.lab.cluster["admin"])
    console.wait_for(".figure", "Servers", f"on {hosts // 4} hosts, without 3 sites")
    console.wait_for(".figure", "Cores claimed", "without 3 sites")
    assert console.wait_for(".tile", "site-003", "unseen").endswith(" s")


def test_a_degraded_sites_tile_says_how_full_it_is(real, console):
    console.log_in(SITE, **real.lab.cluster["admin"])
    real.lab.kill(node := "site-004/node-2")
    try:
        console.wait_for(".tile", "site-004", "degraded", "% full")
    finally:
        real.lab.start(node)
