"""A tenant launches, changes and watches servers in the console."""

import pytest
from selenium.webdriver import ActionChains
from selenium.webdriver.support.select import Select

from skerry.lab.catalog import IMAGES
from skerry.lab.client import SERVERS
from tests.lab.waiting import eventually
from tests.monitoring import test_console
from tests.monitoring.test_console import MARKUP
from tests.monitoring.test_console_truth import launch

pytestmark = pytest.mark.slow
console = test_console.console

SITE, SETS = "site-002", "/fleet/v1/server-sets"
REPLACE_NEXT_ANSWER = """
const [status, body] = arguments;
const usual = window.fetch;
window.fetch = async (url, options) => {
  const response = await usual(url, options);
  if (options.method === "GET") return response;
  window.fetch = usual;
  if (!status) throw new DOMException("", "TimeoutError");
  return Response.json(body, { status });
};
"""
REVOKE_THE_TOKEN = """
const { token } = JSON.parse(sessionStorage["skerry-session"]);
const headers = { "X-Auth-Token": token, "X-Subject-Token": token };
return fetch("/identity/v3/auth/tokens", { method: "DELETE", headers }).then(() => token);
"""
# The page's own polls have a query, and go on.
FAIL_EXACT_READS = """
const [serverId] = arguments, fetch = window.fetch;
window.fetch = (url, options) =>
  url.endsWith(`${serverId}?`) ? Promise.reject(new TypeError()) : fetch(url, options);
"""


def replace_next_answer(console, status=None, body=None):
    """The next write takes effect, but the page gets this answer, or none."""
    console.browser.execute_script(REPLACE_NEXT_ANSWER, status, body)


def press(console, text):
    console.browser.find_element("xpath", f"//button[.='{text}' and not(@disabled)]").click()


def open_launch(console, tenant, site=SITE):
    console.log_in(site, **tenant.account)
    console.click('a[href="#launch"]')
    console.find("form.launch")


def servers_of(tenant, site=SITE):
    return tenant.at(site).get(f"{SERVERS}/detail?availability_zone={site}").json["servers"]


def test_a_server_is_launched_once_as_chosen_and_then_stopped_started_and_deleted(real, console):
    tenant = real.new_tenant("life")

    def make(path, kind, **fields):
        return tenant.at(SITE).send("POST", path, {kind: fields}).expect(200, 201).json[kind]

    network = make("/network/v2.0/networks", "network", name="inside")["id"]
    make("/network/v2.0/subnets", "subnet", network_id=network, cidr="192.168.9.0/24", ip_version=4)
    group = make("/network/v2.0/security-groups", "security_group", name="web")["id"]
    make("/compute/v2.1/os-keypairs", "keypair", name="laptop")
    open_launch(console, tenant)
    chosen = {"site": "site-003", "flavor": "c2", "image": IMAGES["debian-12"], "key": "laptop"}
    for name, value in (chosen | {"network": network}).items():
        Select(console.find(f"[name={name}]")).select_by_value(value)
    console.click(f'[value="{group}"]')
    console.type(name="front")
    ActionChains(console.browser).double_click(console.find(".launch button")).perform()
    shown = "ACTIVE", "site-003", "c2: 2 cores", "debian-12", "192.168.9.", "laptop", "default"
    console.wait_for(".live .panel", *shown, "web")
    assert [server["name"] for server in servers_of(tenant, "site-003")] == ["front"]

    for button, status in ("Stop", "SHUTOFF"), ("Start", "ACTIVE"):
        press(console, button)
        console.wait_for(".badge", status)
    press(console, "Delete")
    press(console, "Keep it")
    assert [server["status"] for server in servers_of(tenant, "site-003")] == ["ACTIVE"]
    press(console, "Delete")
    press(console, "Delete it")
    console.wait_for("h2", "has been deleted")
    assert servers_of(tenant, "site-003") == []


def test_a_refusal_gives_its_cause_and_a_lost_answer_is_unknown(real, console):
    tenant = real.new_tenant("unsure", cores=4)
    open_launch(console, tenant)
    Select(console.find("[name=flavor]")).select_by_value("c8")
    console.type(name="db\n")
    console.wait_for("#outcome .critical", "was refused", "cores")

    Select(console.find("[name=flavor]")).select_by_value("c1")
    replace_next_answer(console)
    press(console, "Launch")
    console.wait_for("#outcome .warning", "not known whether db was launched")
    console.browser.refresh()
    console.wait_for("#outcome .warning", "not known whether db was launched")
    replace_next_answer(console, 503, {"serviceUnavailable": {"message": "No leader."}})
    press(console, "Try again")
    console.wait_for("#outcome .warning", "not known whether db was launched", "No leader.")
    press(console, "Try again")
    console.wait_for(".badge", "ACTIVE")
    (server,) = servers_of(tenant)

    replace_next_answer(console, 504, {"computeFault": {"message": "Too late."}})
    press(console, "Stop")
    console.wait_for("#outcome .warning", "not known whether the stop", "Too late.")
    console.wait_for(".badge", "SHUTOFF")
    tenant.at(SITE).send("POST", f"{SERVERS}/{server['id']}/action", {"lock": None}).expect(202)
    press(console, "Start")
    console.wait_for("#outcome .critical", "The start was refused", "locked")


@pytest.mark.parametrize("status", [429, 503])
def test_a_refusal_that_may_be_of_the_browsers_own_repeat_keeps_the_key(real, console, status):
    tenant = real.new_tenant(f"repeated-{status}")
    open_launch(console, tenant)
    replace_next_answer(console, status, {})
    console.type(name="db\n")
    assert "not known whether db was launched" in console.wait_for("#outcome .banner")
    press(console, "Try again")
    console.wait_for(".badge", "ACTIVE")
    assert len(servers_of(tenant)) == 1

    replace_next_answer(console, status, {})
    press(console, "Stop")
    assert "not known whether the stop" in console.wait_for("#outcome .banner")


def test_a_conflict_with_the_state_that_was_asked_for_is_no_refusal(real, console):
    tenant = real.new_tenant("twice")
    server_id = launch(tenant, SITE, "db")
    console.log_in(SITE, **tenant.account)
    console.find(".filters")
    console.go(f"#server?id={server_id}")
    for button, status in ("Stop", "SHUTOFF"), ("Start", "ACTIVE"):
        replace_next_answer(console, 409, {})
        press(console, button)
        assert "already" in console.wait_for("#outcome .banner", f"The {button.lower()}")
        console.wait_for(".badge", status)


def test_a_conflict_is_a_refusal_only_once_the_server_has_been_read(real, console):
    tenant = real.new_tenant("locked")
    server_id = launch(tenant, SITE, "db")
    console.log_in(SITE, **tenant.account)
    console.find(".filters")
    console.go(f"#server?id={server_id}")
    console.wait_for(".badge", "ACTIVE")
    tenant.at(SITE).send("POST", f"{SERVERS}/{server_id}/action", {"lock": None}).expect(202)
    press(console, "Stop")
    console.wait_for("#outcome .banner", "The stop was refused")
    console.browser.execute_script(FAIL_EXACT_READS, server_id)
    press(console, "Stop")
    console.wait_for("#outcome .banner", "not known whether the stop")


def test_a_name_metadata_and_a_log_stay_text(real, console):
    tenant = real.new_tenant("marked")
    launch(tenant, SITE, MARKUP, metadata={"motto": MARKUP})
    console.log_in(SITE, **tenant.account)
    console.click('td a[href^="#server?"]')
    console.wait_for("tr", "motto", MARKUP)
    press(console, "Read the log")
    console.wait_for(".log", "cannot be read", "fake driver")
    replace_next_answer(console, 200, {"output": MARKUP})
    press(console, "Read the log")
    assert console.wait_for("pre") == console.wait_for("h1") == MARKUP
    assert console.texts("main img") == []


def test_the_next_user_gets_neither_the_page_nor_the_launch_of_the_last(real, console):
    first, second = real.new_tenant("first"), real.new_tenant("second")
    open_launch(console, first)
    expire = "sessionStorage.removeItem('skerry-session'); location.reload()"
    for leave, comer in (
        (lambda: press(console, "Log out"), second),
        (lambda: console.browser.execute_script(expire), first),
    ):
        replace_next_answer(console)
        console.type(name="secret\n")
        console.click("#outcome a")
        console.wait_for("tr", "secret")
        leave()
        account = comer.account
        console.find(".login")
        console.type(user="demo", project=account["project"], password=account["password"] + "\n")
        console.find("nav a")
        assert "secret" not in console.browser.current_url
        console.click('a[href="#launch"]')
        assert console.wait_for(".launch button") == "Launch"


def test_a_search_says_that_a_site_or_a_project_does_not_exist(real, console):
    console.log_in(SITE, **real.lab.cluster["admin"])
    console.find("nav a")
    for kind in "site", "project":
        console.go(f"#servers?{kind}=nowhere")
        console.wait_for("main .banner", f"There is no {kind} 'nowhere'.")


def test_a_set_rolls_out_on_the_map_and_a_cut_site_is_unknown_but_launches(real, console):
    tenant, template = real.new_tenant("chain"), {"flavorRef": "c1", "imageRef": IMAGES["cirros"]}
    wish = {"name": MARKUP, "sites": [SITE, "site-004"], "per_site": 2, "server": template}
    made = tenant.at(SITE).send("POST", SETS, {"server_set": wish}).expect(201).json["server_set"]
    reserve = f"/fleet/v1/quotas/{made['project_id']}/reserves/{SITE}"
    held = {"instances": 4, "cores": 8, "ram": 32_768}
    real.admin.send("PUT", reserve, {"reserve": held}).expect(200)
    console.log_in("site-001", **tenant.account)
    console.click('nav a[href="#sets"]')
    console.click("td a")
    console.wait_for(".figure", "Sites whole", "2 of 2")
    assert console.texts("h1") == [MARKUP]

    def change(**fields):
        body = {"server_set": fields}
        tenant.at("site-001").send("PUT", f"{SETS}/{made['id']}", body).expect(200)

    change(server=template | {"flavorRef": "c2"}, min_ready_s=3600)
    console.wait_for(".tile.warning", SITE, "1 of 2")
    console.wait_for("tr", SITE, "waits for its new servers")
    change(min_ready_s=0)
    eventually(lambda: len(console.texts(".tile.good")) == 2)
    real.lab.cut(SITE)
    console.wait_for(".tile.plain", SITE, "unknown")
    console.wait_for(".figure", "Up to date", "2 of 2", "without 1 site")

    open_launch(console, tenant)
    console.type(name="local\n")
    console.wait_for(".live .panel", "ACTIVE", SITE)


def test_going_back_after_a_logout_does_not_bring_back_the_page(real, console):
    tenant = real.new_tenant("leaver")
    launch(tenant, SITE, "secret")
    console.log_in(SITE, **tenant.account)
    console.click('td a[href^="#server?"]')
    console.wait_for("h1", "secret")
    console.browser.get(f"{real.api(SITE)}/console?again")
    press(console, "Log out")
    console.find(".login")
    console.browser.back()
    (shown,) = console.texts("body")
    assert "secret" not in shown and "leaver" not in shown


def test_a_login_that_ends_at_the_launch_form_is_asked_for_and_the_launch_is_kept(real, console):
    tenant = real.new_tenant("lapsed")
    open_launch(console, tenant)
    replace_next_answer(console)
    console.type(name="db\n")
    console.wait_for("#outcome .warning", "not known whether db was launched")
    token = console.browser.execute_script(REVOKE_THE_TOKEN)
    eventually(lambda: tenant.at(SITE)._replace(token=token).get(SERVERS).status == 401)
    press(console, "Try again")
    console.find(".login")
    console.type(user="demo", project="lapsed", password=tenant.account["password"] + "\n")
    press(console, "Try again")
    console.wait_for(".badge", "ACTIVE")
    assert len(servers_of(tenant)) == 1
