"""The example configuration and rules, with the real Prometheus (Debian's package `prometheus`)."""

import json
import re
import shutil
import subprocess
from pathlib import Path
from urllib.parse import quote
from urllib.request import Request, urlopen

import pytest

from skerry.lab.reservations import held_port
from skerry.monitoring.access import SCRAPE_PROJECT
from tests.lab.waiting import eventually

pytestmark = pytest.mark.slow
EXAMPLES = Path(__file__).parents[2] / "examples"


def promtool(*words, stdin=None):
    done = subprocess.run(["promtool", *words], input=stdin, capture_output=True, check=False)
    assert done.returncode == 0, (done.stdout + done.stderr).decode()


def test_each_alert_fires_on_its_fault_and_on_no_sound_node():
    promtool("check", "rules", EXAMPLES / "alerts.yml")
    promtool("test", "rules", Path(__file__).with_name("alerts_test.yml"))


@pytest.mark.parametrize("node", ["site-001/node-1", "region-01/node-2"])
def test_a_page_of_metrics_keeps_to_prometheuss_conventions(real, node):
    headers = {"Authorization": f"Bearer {real.admin.token}"}
    with urlopen(Request(f"{real.api('site-001')}/metrics?node={node}", None, headers)) as page:
        promtool("check", "metrics", stdin=page.read())


@pytest.fixture
def query(real, tmp_path):
    """Asks a Prometheus that runs the example's configuration against the lab."""
    account = real.new_tenant(SCRAPE_PROJECT).account
    (tmp_path / "skerry-password").write_text(account["password"])
    shutil.copy(EXAMPLES / "alerts.yml", tmp_path)
    config = (EXAMPLES / "prometheus.yml").read_text()
    for example, ours in {
        "https://oslo.example.net:8774": real.api("site-001"),
        "scheme: https": "scheme: http",
        "ca_file: api-authority.crt": "",
        "username: prometheus": f"username: {account['username']}",
        "30s": "2s",
    }.items():
        assert example in config
        config = config.replace(example, ours)
    (tmp_path / "prometheus.yml").write_text(config)
    address = f"127.0.0.1:{held_port()}"

    def ask(expression):
        try:
            with urlopen(f"http://{address}/api/v1/query?query={quote(expression)}") as reply:
                return json.load(reply)["data"]["result"]
        except OSError:
            return []

    command = ["prometheus", "--config.file=prometheus.yml", f"--web.listen-address={address}"]
    with subprocess.Popen(
        [*command, f"--storage.tsdb.path={tmp_path}/data"], cwd=tmp_path
    ) as server:
        try:
            yield ask
        finally:
            server.terminate()


def test_prometheus_finds_every_node_and_every_figure_that_a_rule_uses(real, query):
    groups = real.lab.cluster["sites"] + real.lab.cluster["regions"]
    nodes = {node["name"] for group in groups for node in group["nodes"]}
    eventually(lambda: {row["metric"]["instance"] for row in query("up == 1")} == nodes)
    used = set(re.findall(r"skerry_\w+", (EXAMPLES / "alerts.yml").read_text()))
    eventually(lambda: all(query(name) for name in used))
    assert query('skerry_launch_seconds_bucket{le="0.6", group="site-004", region="region-01"}')

    real.lab.cut("site-004")
    down = eventually(lambda: query("max by (group) (up) == 0"))
    assert [row["metric"]["group"] for row in down] == ["site-004"]
