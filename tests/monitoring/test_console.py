"""The console in a real browser (Debian's packages `chromium` and `chromium-driver`)."""

import os
import shutil

import pytest
from selenium import webdriver
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

from skerry.lab.catalog import IMAGES
from skerry.lab.client import SERVERS
from tests.lab.waiting import eventually

MARKUP = "<img src=x onerror=document.title=1> (a+"
FLAGS = (
    "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking "
    "--disable-component-update --disable-sync --window-size=1400,1000"
)


class Console:
    def __init__(self, browser, real):
        self.browser, self._real = browser, real

    def log_in(self, site, username, password, project):
        self.browser.get(f"{self._real.api(site)}/console")
        self.type(user=username, project=project, password=password + "\n")

    def type(self, **fields):
        for name, text in fields.items():
            self.browser.find_element(By.NAME, name).clear()
            self.browser.find_element(By.NAME, name).send_keys(text)

    def click(self, selector):
        self.find(selector).click()

    def find(self, selector):
        eventually(lambda: self.texts(selector))
        return self.browser.find_element(By.CSS_SELECTOR, selector)

    def go(self, page):
        self.browser.execute_script("location.hash = arguments[0]", page)

    def search(self, text):
        """The ids that are found."""
        before = self.find(".live")
        self.type(text=text + "\n")
        eventually(lambda: self.find(".live") != before and self.texts(".live h2"))
        return set(self.texts("td code"))

    def texts(self, selector):
        script = "return [...document.querySelectorAll(arguments[0])].map((e) => e.innerText)"
        return self.browser.execute_script(script, selector)

    def wait_for(self, selector, *parts):
        return eventually(
            lambda: next((t for t in self.texts(selector) if all(p in t for p in parts)), None)
        )


@pytest.fixture
def console(real):
    program, driver = shutil.which("chromium"), shutil.which("chromedriver")
    assert program and driver, "Install chromium and chromium-driver."
    options = webdriver.ChromeOptions()
    options.binary_location = program
    for flag in FLAGS.split() + ["--no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(flag)
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    with webdriver.Chrome(options, webdriver.ChromeService(driver)) as browser:
        browser.implicitly_wait(20)
        yield Console(browser, real)
        # A broken script and a breach of the policy end up here. A refused request is no fault.
        assert [line for line in browser.get_log("browser") if line["source"] != "network"] == []
    were_cut = real.lab.cuts
    real.lab.heal()
    real.wait_until_rejoined(were_cut)


@pytest.mark.slow
def test_an_admin_goes_from_the_fleet_to_a_site_its_servers_and_their_quota(real, console):
    real.new_tenant("shop", cores=500).boot("site-002", "c8")
    console.log_in("site-001", **real.lab.cluster["admin"])
    console.wait_for(".figure", "4 of 4")
    console.click('.tile[href$="site-002"]')
    console.wait_for("tr", "site-002/node-", "leader")
    console.wait_for("tr", "site-002-host-", "8 / 144")
    console.wait_for("tr", "demo", "POST /compute/v2.1/servers", "202")
    console.click(".title a")
    console.wait_for("tr", "ACTIVE", "shop", "current")
    console.click('td a[href^="#quota"]')
    console.wait_for(".units .panel", "Cores", "limit 500", "in use\n8")

    loaded = console.browser.execute_script("return performance.getEntries().map((e) => e.name)")
    assert all(url.startswith(real.api("site-001")) for url in loaded if "://" in url)


@pytest.mark.slow
def test_users_text_stays_text(real, console):
    tenant = real.new_tenant(MARKUP)
    tenant.at("site-002").launch(MARKUP, "c1", IMAGES["cirros"], "site-002").expect(202)
    console.log_in("site-001", **real.lab.cluster["admin"])
    console.click('nav a[href="#servers"]')
    console.type(text=MARKUP.upper() + "\n")
    eventually(lambda: console.texts("td").count(MARKUP) == 2 and len(console.texts("tr")) == 2)
    assert console.texts("main img") == []

    console.browser.execute_script("location.hash = 'group?name=' + arguments[0]", MARKUP[:20])
    console.wait_for("#failure", "There is no site", "<img")
    assert (console.texts("body > :not(header) img"), console.browser.title) == ([], "Skerry")


@pytest.mark.slow
def test_a_cut_shows_from_both_sides(real, console):
    real.new_tenant("island").boot("site-004", "c4")
    console.log_in("site-001", **real.lab.cluster["admin"])
    console.click('nav a[href="#servers"]')
    console.wait_for("tr", "island", "ACTIVE")
    real.lab.cut("site-004")
    console.wait_for("tr", "island", "UNKNOWN")
    console.wait_for(".banner", "site-004")
    console.click('nav a[href="#fleet"]')
    console.wait_for(".tile.critical", "site-004", "cut off")

    console.log_in("site-004", **real.lab.cluster["admin"])
    console.wait_for(".banner", "site-004 hears from no other site")
    console.click(".tile.here")
    console.wait_for("tr", "site-004-host-", "4 / 144")
    console.click('nav a[href="#servers"]')
    console.wait_for("tr", "island", "ACTIVE")
    console.click('td a[href^="#quota"]')
    console.wait_for(".banner", "Only this site's rights")


@pytest.mark.slow
def test_the_quota_at_a_cut_site_is_shown_as_perhaps_used_and_the_parts_make_the_limit(
    real, console
):
    real.wait_until_healthy()
    tenant = real.new_tenant("split", cores=100)
    tenant.boot("site-001", "c4")
    tenant.boot("site-002", "c8")
    eventually(lambda: len(tenant.statuses("site-001")) == 2)
    real.lab.cut("site-002")
    console.log_in("site-001", **tenant.account)
    console.click('nav a[href="#quota"]')
    console.wait_for(".live .banner", "The use at site-002 is not known")
    console.wait_for("tr", "site-002", "as of", "1 server, 8 cores")
    used, idle, silent, free = map(int, console.texts(".units .panel:first-child strong"))
    assert (used, used + idle + silent + free) == (12, 100)


@pytest.mark.slow
def test_a_cut_sites_console_says_what_it_can_launch(real, console):
    real.wait_until_healthy()
    tenant = real.new_tenant("remote", cores=24)
    (project,) = real.admin.get("/identity/v3/projects?name=remote").json["projects"]
    body = {"reserve": {"instances": 8, "cores": 24, "ram": 98_304}}
    real.admin.send("PUT", f"/fleet/v1/quotas/{project['id']}/reserves/site-004", body).expect(200)
    tenant.boot("site-004", "c8")
    console.log_in("site-004", **real.lab.cluster["admin"])
    console.wait_for(".figure", "4 of 4")
    real.lab.cut("site-004")
    console.go("#group?name=site-004")
    console.wait_for("tr", "remote", "16 cores", "1 server, 8 cores", "8 servers, 24 cores")
    console.wait_for("tr", "remote", "7 of m1.nano with ", "its servers")
    console.click('td a[href="#quota?project=remote"]')
    console.wait_for(".live .banner", "The limit was last known to be 24 cores")
    console.wait_for("tr", "site-004", "16 cores", "8 servers, 24 cores")


@pytest.mark.slow
def test_a_tenant_sees_its_own_project_and_logging_out_revokes_the_token(real, console):
    account = real.new_tenant("modest").account
    console.log_in("site-003", **account | {"password": "wrong"})
    console.wait_for("#failure", "credentials are wrong")
    console.log_in("site-003", **account)
    console.wait_for("main", "No server matches")
    assert console.texts("nav a") == ["Servers", "Sets", "Quota"]

    token = console.browser.execute_script(
        "return JSON.parse(sessionStorage['skerry-session']).token"
    )
    client = real.admin.at(real.api("site-003"))._replace(token=token)
    console.click("#account button")
    console.wait_for("h1", "Log in")
    eventually(lambda: client.get("/compute/v2.1/servers").status == 401)


@pytest.mark.slow
def test_a_refresh_keeps_the_selection_the_focus_the_scroll_and_a_click_under_way(real, console):
    tenant = real.new_tenant("steady")
    first = tenant.boot("site-002")
    console.browser.set_window_size(600, 700)
    console.log_in("site-001", **tenant.account)
    console.wait_for("tr", first)
    browser, link = console.browser, console.find('td a[href^="#quota"]')
    browser.execute_script(
        """arguments[0].focus();
        getSelection().selectAllChildren(document.querySelector("td code"));
        document.querySelector(".scroll").scrollLeft = 40;""",
        link,
    )
    second = tenant.boot("site-002")
    console.wait_for("tr", second, "ACTIVE")
    kept = 'return [`${getSelection()}`, document.querySelector(".scroll").scrollLeft]'
    assert browser.execute_script(kept) == [first, 40]
    assert browser.switch_to.active_element == link

    ActionChains(browser).click_and_hold(link).perform()
    stop = f"{SERVERS}/{second}/action"
    tenant.at("site-002").send("POST", stop, {"os-stop": None}).expect(202)
    console.wait_for("tr", second, "SHUTOFF")
    ActionChains(browser).release().perform()
    console.wait_for(".units .panel", "Cores")


@pytest.mark.slow
def test_a_page_that_cannot_refresh_says_how_old_it_is(real, console):
    console.log_in("site-003", **real.lab.cluster["admin"])
    console.wait_for("#fetched", "Fetched")
    real.lab.pause("site-003/node-1")
    try:
        assert float(console.wait_for(".stale #fetched", "ago").split()[1]) >= 6
    finally:
        real.lab.resume("site-003/node-1")
    eventually(lambda: not console.texts(".stale"))
    real.wait_until_healthy()


@pytest.mark.slow
def test_a_login_made_in_a_cut_survives_its_region_and_learns_of_the_heal(real, console):
    """site-003 holds a node of the region, which refuses the token at once."""
    assert "site-003" in [node["site"] for node in real.lab.cluster["regions"][0]["nodes"]]
    admin = real.lab.cluster["admin"]
    real.lab.cut("site-003")
    console.log_in("site-003", **admin)
    console.wait_for("#local-login:not([hidden])", "good only at site-003")
    console.wait_for(".live .banner", "site-003 hears from no other site")
    console.click('h2 a[href$="region-01"]')
    console.wait_for("#failure", "good only at site-003")
    console.click('nav a[href="#fleet"]')
    console.wait_for(".live .banner", "site-003 hears from no other site")

    real.lab.heal()
    console.wait_for("#local-login", "site-003 reaches the fleet again")
    eventually(lambda: not console.texts(".live .banner, .tile.critical"))
    stranded = console.browser.current_window_handle
    console.browser.switch_to.new_window("window")
    real.wait_until_healthy()
    console.log_in("site-003", **admin)
    eventually(lambda: len(console.texts(".tile.good")) == 4)

    console.browser.switch_to.window(stranded)
    console.click("#local-login button")
    console.type(user=admin["username"], password=admin["password"] + "\n")
    console.wait_for(".figure", "4 of 4")
    assert console.texts("#local-login:not([hidden])") == []


@pytest.mark.slow
def test_a_site_whose_hosts_are_fenced_is_not_shown_as_well(real, console):
    services = "/compute/v2.1/os-services"

    def fence(is_fenced):
        for service in real.admin.get(f"{services}?binary=nova-compute").json["services"]:
            if service["zone"] == "site-003":
                change = {"forced_down": is_fenced}
                real.admin.send("PUT", f"{services}/{service['id']}", change).expect(200)

    console.log_in("site-001", **real.lab.cluster["admin"])
    fence(True)
    try:
        console.wait_for(".figure", "Servers", "2 fenced")
        console.click('.tile.critical[href$="site-003"]')
        console.wait_for(".figure.critical", "Hosts up", "0 of 2")
        console.wait_for("tr", "None of its hosts takes new servers")
    finally:
        fence(False)
    console.wait_for(".figure", "Hosts up", "2 of 2")


@pytest.mark.slow
def test_a_site_is_as_full_as_its_scarcest_unit(real, console):
    flavor = {"id": "wide", "name": "wide", "vcpus": 3, "ram": 578_000, "disk": 1}
    real.admin.send("POST", "/compute/v2.1/flavors", {"flavor": flavor}).expect(200)
    # It needs both hosts whole, and the module's other tests leave servers behind.
    admin, left = real.admin.at(real.api("site-001")), "all_tenants=1&availability_zone=site-001"
    for server in admin.get(f"{SERVERS}?{left}").expect(200).json["servers"]:
        admin.send("DELETE", f"{SERVERS}/{server['id']}").expect(204)
    eventually(lambda: not admin.get(f"{SERVERS}?{left}").json["servers"])
    tenant = real.new_tenant("hungry", ram=-1)
    servers = [tenant.boot("site-001", "wide") for _ in range(2)]
    console.log_in("site-001", **real.lab.cluster["admin"])
    console.wait_for(".tile", "site-001", "98% full")
    assert "by its memory" in console.find(".tile.here").get_attribute("title")
    for server in servers:
        tenant.delete("site-001", server)


@pytest.mark.slow
def test_a_search_finds_an_id_in_capitals_and_a_name_that_looks_like_something_else(real, console):
    tenant = real.new_tenant("seeker")
    client = tenant.at("site-002")

    def launch(name, networks):
        server = {"name": name, "flavorRef": "c1", "imageRef": IMAGES["cirros"]}
        server |= {"availability_zone": "site-002", "networks": networks}
        return client.send("POST", SERVERS, {"server": server}).expect(202).json["server"]["id"]

    plain = launch("plain", "auto")
    address = tenant.show("site-002", plain).json["server"]["addresses"]["site-002"][0]["addr"]
    like_address, like_id = launch(address, "none"), launch(plain, "none")
    console.log_in("site-002", **tenant.account)
    assert console.search(plain.upper()) == {plain, like_id}
    assert console.search(like_id.upper()) == {like_id}
    assert console.search(address) == {plain, like_address}
    assert console.search(address.rpartition(".")[0]) == {plain, like_address}
    assert console.search("10.255.0.1") == set()


@pytest.mark.slow
@pytest.mark.parametrize("name", ["n" * 254 + "a", "(å+" * 84 + "(åa"])
def test_a_search_finds_the_longest_name(real, console, name):
    tenant = real.new_tenant(f"long-{ord(name[0])}")
    wanted, _ = (
        tenant.at("site-002").launch(each, "c1", IMAGES["cirros"], "site-002").expect(202)
        for each in (name, name[:-1] + "b")
    )
    console.log_in("site-002", **tenant.account)
    assert console.search(name) == {wanted.json["server"]["id"]}


@pytest.mark.slow
def test_a_silent_site_keeps_its_last_figures_and_calls_no_region_down(real, console):
    """site-003 holds a node of the region."""
    real.wait_until_healthy()
    for site in ("site-003", "site-001"):
        console.log_in(site, **real.lab.cluster["admin"])
        console.wait_for(".figure", "4 of 4")
    real.lab.cut("site-003")
    console.wait_for(".tile.critical", "site-003", "cut off")
    console.go("#group?name=site-003")
    console.wait_for(".live .banner", "These are its figures of")
    console.wait_for(".figure", "Hosts up", "2 of 2")

    console.browser.get(f"{real.api('site-003')}/console")
    console.wait_for(".live .banner", "site-003 hears from no other site")
    console.wait_for("h2", "region-01", "unseen")
    console.go("#group?name=region-01")
    console.wait_for("tr", "may be cut off")


@pytest.mark.slow
def test_a_dead_node_is_described_in_plain_words(real, console):
    real.wait_until_healthy()
    console.log_in("site-001", **real.lab.cluster["admin"])
    console.find("nav a")
    real.lab.kill("site-002/node-3")
    try:
        console.go("#group?name=site-002")
        assert "Errno" not in console.wait_for("tr", "site-002/node-3", "Connection refused")
    finally:
        real.lab.start("site-002/node-3")
    real.wait_until_healthy()


@pytest.mark.slow
def test_the_forecast_knows_the_hosts_hides_no_project_and_marks_doubtful_reserves(real, console):
    real.wait_until_healthy()
    for number in range(21):
        real.new_tenant(f"many-{number:02}").boot("site-002")
    tenant = real.new_tenant("short", cores=16)
    (project,) = real.admin.get("/identity/v3/projects?name=short").json["projects"]
    tenant.boot("site-001", "c8")
    body = {"reserve": {"instances": 8, "cores": 8, "ram": 32_768}}
    real.admin.send("PUT", f"/fleet/v1/quotas/{project['id']}/reserves/site-002", body).expect(200)
    lower = {"quota_set": {"cores": 8}}
    real.admin.send("PUT", f"/compute/v2.1/os-quota-sets/{project['id']}", lower).expect(200)

    console.log_in("site-002", **real.lab.cluster["admin"])
    console.find("nav a")
    console.go("#group?name=site-002")
    console.wait_for("tr", "short", "nothing", "not filled")
    console.click('a[href$="all=1"]')
    eventually(lambda: sum("many-" in row for row in console.texts("tr td:first-child")) == 21)

    real.lab.cut("site-002")
    console.go("#quota?project=short")
    console.wait_for(".live .banner", "Only this site's rights")
    console.wait_for("tr", "site-002", "not filled")


def test_its_files_come_with_a_strict_policy_and_no_other_file_is_served(make_fleet):
    client = make_fleet(sites=1).anonymous
    page = client.get("/console/").expect(200)
    assert "default-src 'none'" in page.headers["content-security-policy"]
    assert "unsafe" not in page.headers["content-security-policy"]
    assert client.get("/console", {"If-None-Match": page.headers["etag"]}).expect(304).body == b""
    for name in ("__init__.py", "..%2F__init__.py", "%2Fmain.js", "static", "%00"):
        client.get(f"/console/{name}").expect(404)
