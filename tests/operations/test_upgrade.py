"""A lab of the last release becomes one of this checkout by `skerry restart`, under load."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from importlib import metadata
from itertools import product

import pytest

from skerry.lab.chaos.history import History, Launch
from skerry.store.formats import LEFT_BEHIND_AFTER_S
from tests.lab.waiting import eventually
from tests.operations import last_release

SITES = [f"site-{number:03}" for number in range(1, 5)]
CORES = 24
FLAVORS = "/compute/v2.1/flavors"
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


@pytest.mark.parametrize("version", last_release.COMMITS)
def test_every_site_hears_every_region_while_they_run_different_releases(desk):
    admin = desk.fleet.admin

    def hears_all(node, flavor):
        reply = admin.at(desk.fleet.api(node)).get(FLAVORS).expect(200)
        is_listed = flavor in {each["name"] for each in reply.json["flavors"]}
        return is_listed and "Skerry-Unavailable-Regions" not in reply.headers

    desk.install_present()
    for groups in SOME_FIRST:
        desk.run("restart", *groups)
        flavor = {"name": f"after-{groups[0]}", "vcpus": 1, "ram": 128, "disk": 1}
        admin.send("POST", FLAVORS, {"flavor": flavor}).expect(200)
        for site, number in product(SITES, (1, 2, 3)):
            eventually(partial(hears_all, f"{site}/node-{number}", flavor["name"]))
