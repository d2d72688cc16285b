"""The console in a real browser (Debian's packages `chromium` and `chromium-driver`)."""

import os
import shutil

import pytest
from selenium import webdriver
from selenium.webdriver.common.by import By

from skerry.lab.catalog import IMAGES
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
        """In one step inside the page, as a redraw may replace the element at any time."""
        eventually(lambda: self.texts(selector))
        self.browser.execute_script("document.querySelector(arguments[0]).click()", selector)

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
    real.lab.heal()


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
def test_a_tenant_sees_its_own_project_and_logging_out_revokes_the_token(real, console):
    account = real.new_tenant("modest").account
    console.log_in("site-003", **account | {"password": "wrong"})
    console.wait_for("#failure", "credentials are wrong")
    console.log_in("site-003", **account)
    console.wait_for("main", "No server matches")
    assert console.texts("nav a") == ["Servers", "Quota"]

    token = console.browser.execute_script(
        "return JSON.parse(sessionStorage['skerry-session']).token"
    )
    client = real.admin.at(real.api("site-003"))._replace(token=token)
    console.click("#account button")
    console.wait_for("h1", "Log in")
    eventually(lambda: client.get("/compute/v2.1/servers").status == 401)


def test_its_files_come_with_a_strict_policy_and_no_other_file_is_served(make_fleet):
    client = make_fleet(sites=1).anonymous
    page = client.get("/console/").expect(200)
    assert "default-src 'none'" in page.headers["content-security-policy"]
    assert "unsafe" not in page.headers["content-security-policy"]
    assert client.get("/console", {"If-None-Match": page.headers["etag"]}).expect(304).body == b""
    for name in ("__init__.py", "..%2F__init__.py", "%2Fmain.js", "static", "%00"):
        client.get(f"/console/{name}").expect(404)
