"""A lab of the last release becomes one of this checkout by `skerry restart`, under load."""

import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from importlib import metadata

import pytest

from skerry.directory.claims import parse
from skerry.directory.upgrade import ASK_EVERY_S
from skerry.lab.chaos.history import History, Launch
from skerry.lab.client import Client
from skerry.store.formats import LEFT_BEHIND_AFTER_S
from tests.lab.waiting import eventually
from tests.operations import last_release
from tests.operations.datagrams import every_site_takes_datagrams
from tests.operations.desk import free_address

SITES = [f"site-{number:03}" for number in range(1, 5)]
CORES = 24
# Old sites and an old region are left for later.
SOME_FIRST = ((SITES[0], SITES[2]), ("region-01",))

pytestmark = pytest.mark.slow


@pytest.fixture
def desk(make_old_desk, version):
    return make_old_desk(version, sites=len(SITES), regions=2, hosts=3)


def fill(tenant, site):
    launched = 0
    while (reply := tenant.launch(site)).status == 202:
        launched += 1
    reply.expect(403)
    return launched


def launches_by_status(desk):
    history = History(next(desk.folder.path.glob("chaos-*")))
    events = history.load_parts(list(range(history.load_run().parts))).events
    return Counter(event.status for event in events if isinstance(event, Launch))


@pytest.mark.parametrize(
    ("version", "first_steps"),
    [(last_release.VERSION, ()), (last_release.VERSION, SOME_FIRST)],
    ids=["in one go", "in steps"],
)
def test_the_last_release_is_upgraded_under_load_with_no_wrong_answer(desk, version, first_steps):
    tenants = {site: desk.fleet.new_tenant(f"at-{site}", cores=CORES) for site in SITES}
    for tenant in tenants.values():
        for site in SITES:
            eventually(lambda: tenant.launch(site).status == 202)  # noqa: B023
    assert set(desk.versions().values()) == {version}
    read = Counter()

    def read_limits():
        for site, tenant in tenants.items():
            reply = tenant.at(site).send("GET", "/compute/v2.1/limits").expect(200, 503)
            read[reply.status] += 1
            if reply.status == 200:
                absolute = reply.json["limits"]["absolute"]
                assert absolute["maxTotalCores"] == CORES
                if reply.headers.get("Skerry-Unavailable-Sites", "0") == "0":
                    assert absolute["totalCoresUsed"] == len(SITES)

    def upgrade():
        desk.install_present()
        for groups in (*first_steps, ()):
            desk.run("restart", *groups)
            read_limits()

    desk.under_load(upgrade)
    print("launches:", launches_by_status(desk), "GET /limits:", read)
    assert set(desk.versions().values()) == {metadata.version("skerry")}
    with ThreadPoolExecutor() as pool:
        launched = list(pool.map(fill, tenants.values(), tenants))
    assert launched == [CORES - len(SITES)] * len(SITES)
    assert desk.attempt("doctor").returncode == 0


@pytest.mark.parametrize("version", last_release.COMMITS)
def test_a_node_that_missed_the_upgrade_is_shut_out_until_a_restart_takes_it_along(
    make_old_desk, version
):
    desk, site = make_old_desk(version, sites=1, hosts=3), SITES[0]
    *others, behind = (f"{site}/node-{number}" for number in (1, 2, 3))

    def is_named():
        return "counts as down" in " ".join(desk.attempt("doctor").stdout.split())

    desk.lab.kill(behind)
    desk.install_present()
    for name in others:
        desk.lab.kill(name)
        desk.spawn("node", "run", desk.folder.config(name), log=desk.folder.logs / "by-hand.log")
    desk.run("restart", "region-01")
    time.sleep(LEFT_BEHIND_AFTER_S + 2)
    desk.lab.start(behind)  # On the code that the lab began with.
    eventually(is_named)
    assert "Its agent runs an older release" in " ".join(desk.attempt("doctor").stdout.split())
    assert "could not take over" in desk.refusal("group", "hand-over", site, "--to", behind)
    desk.run("restart")
    assert set(desk.versions().values()) == {metadata.version("skerry")}
    eventually(lambda: desk.attempt("doctor").returncode == 0)


def test_datagrams_begin_once_the_last_node_is_upgraded(make_old_desk):
    desk = make_old_desk(sites=2, regions=1, hosts=1)
    desk.install_present()
    desk.run("restart", "site-001", "region-01")
    desk.run("restart", "site-002")
    # The lab's own relay is still the last release's, which carries no datagrams.
    for word in ("down", "up"):
        subprocess.run([*last_release.SKERRY, "lab", word, "--dir", desk.folder.path], check=True)
    eventually(lambda: every_site_takes_datagrams(desk))


def test_the_last_releases_tokens_work_until_its_last_node_is_gone(make_old_desk):
    desk = make_old_desk(sites=2, hosts=1)
    fleet, sites = desk.fleet, SITES[:2]

    def log_in(site):
        return Client(fleet.api(site), fleet.admin.cacert).log_in(**fleet.lab.cluster["demo"])

    def statuses(client):
        return {client.at(fleet.api(site)).get("/compute/v2.1/flavors").status for site in sites}

    old = log_in(sites[0])
    desk.install_present()
    desk.run("restart", sites[0], "region-01")
    unsigned, signed = log_in(sites[1]), log_in(sites[0])
    assert parse(signed.token).claims.proof and not parse(unsigned.token).claims.proof
    time.sleep(3 * ASK_EVERY_S)
    assert statuses(old) == statuses(unsigned) == statuses(signed) == {200}
    assert statuses(log_in(sites[1])) == {200}, "A node of 0.6.0 still checks the password."
    desk.run("restart", sites[1])
    eventually(lambda: statuses(old) == statuses(unsigned) == {401})
    assert statuses(signed) == statuses(log_in(sites[1])) == {200}


def test_an_unbuilt_site_that_0_5_0_corrected_is_no_longer_waited_for(make_old_desk, tmp_path):
    corrector = last_release.build(tmp_path / "0.5.0", "c716ba0")
    desk = make_old_desk(sites=1, hosts=1)
    rows = [f"late,region-01,node,node-{n},{free_address()},http://{free_address()}" for n in "123"]
    (inventory := tmp_path / "late.csv").write_text(
        "\n".join(["site,region,kind,name,address,api", *rows])
    )
    addresses = ("--address", free_address(), "--api", f"http://{free_address()}")
    for words in (
        ("fleet", "import", inventory),
        ("group", "replace", "late/node-1", *addresses, "--yes"),
    ):
        command = desk.spawn(*words, log=(log := tmp_path / "log"), PYTHONPATH=str(corrector))
        assert command.wait() == 0, log.read_text()

    def is_named():
        reply = desk.fleet.admin.get("/compute/v2.1/os-hypervisors")
        return (reply.status, reply.headers.get("Skerry-Unavailable-Sites", "0")) != (200, "0")

    eventually(is_named)
    desk.install_present()
    desk.run("restart", SITES[0], "region-01")
    eventually(lambda: not is_named())
