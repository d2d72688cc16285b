"""A lab of the last release becomes one of this checkout by `skerry restart`, under load."""

import io
import os
import subprocess
import tarfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

import skerry
from skerry.lab.chaos.history import History, Launch
from skerry.lab.control import Lab
from tests.lab.real_fleet import RealFleet
from tests.lab.waiting import eventually
from tests.operations.desk import SKERRY, Desk

RELEASE = "f9e2a47"
PRESENT = Path(skerry.__file__).parents[1]
SITES = [f"site-{number:03}" for number in range(1, 5)]
CORES = 24

pytestmark = pytest.mark.slow


@pytest.fixture
def installed(tmp_path):
    """A link to the release's code. Pointing it elsewhere is like installing another wheel."""
    export = ["git", "-C", PRESENT.parent, "archive", RELEASE, "src"]
    with tarfile.open(fileobj=io.BytesIO(subprocess.check_output(export))) as archive:
        archive.extractall(tmp_path / RELEASE, filter="data")
    (link := tmp_path / "installed").symlink_to(tmp_path / RELEASE / "src")
    return link


@pytest.fixture
def desk(installed, tmp_path):
    def lab(*words):
        command = [*SKERRY, "lab", *words, "--dir", tmp_path / "lab"]
        subprocess.run(command, env=os.environ | {"PYTHONPATH": str(installed)}, check=True)

    with ExitStack() as stack:
        stack.callback(lab, "down")
        lab("up", "--sites", str(len(SITES)), "--regions", "2", "--hosts", "3")
        yield Desk(RealFleet(Lab(tmp_path / "lab")), stack)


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
    "first_steps",
    [(), ((SITES[0], SITES[2]), ("region-01",))],
    ids=["in one go", "with old sites and an old region left for later"],
)
def test_the_last_release_is_upgraded_under_load_with_no_wrong_answer(desk, installed, first_steps):
    tenants = {site: desk.fleet.new_tenant(f"at-{site}", cores=CORES) for site in SITES}
    for tenant in tenants.values():
        for site in SITES:
            eventually(lambda: tenant.launch(site).status == 202)  # noqa: B023
    first = desk.fleet.admin.at(desk.fleet.api(SITES[0]))

    def is_upgraded():
        forecast = first.send("GET", f"/fleet/v1/groups/{SITES[0]}/if-cut").expect(200).json
        return forecast["projects"][0].get("could_launch") is not None

    assert not is_upgraded()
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
        installed.unlink()
        installed.symlink_to(PRESENT)
        for groups in (*first_steps, ()):
            desk.run("restart", *groups)
            read_limits()

    desk.under_load(upgrade, shares_keys=False)
    print("launches:", launches_by_status(desk), "GET /limits:", read)
    assert is_upgraded()
    with ThreadPoolExecutor() as pool:
        launched = list(pool.map(fill, tenants.values(), tenants))
    assert launched == [CORES - len(SITES)] * len(SITES)
    assert desk.attempt("doctor").returncode == 0
