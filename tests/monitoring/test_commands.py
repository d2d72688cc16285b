"""`skerry doctor` and `skerry audit` against real processes."""

import json
import os
import signal

import pytest
from click.testing import CliRunner

from skerry.cli import main
from tests.lab.waiting import eventually

pytestmark = pytest.mark.slow


@pytest.fixture
def skerry(real):
    environment = {"SKERRY_FLEET": str(real.lab.folder.path / "fleet")}
    return lambda *words: CliRunner().invoke(main, words, env=environment, catch_exceptions=False)


def test_the_doctor_exits_with_0_only_while_all_is_well(real, skerry):
    real.new_tenant("patient").boot("site-004")
    assert "Problems: none" in eventually(
        lambda: (r := skerry("doctor")).exit_code == 0 and r.stdout
    )

    real.lab.cut("site-004")
    eventually(lambda: "stranded_rights" in skerry("doctor", "--quick").stdout)
    result = skerry("doctor", "--json", "site-004")
    assert result.exit_code == 3
    assert json.loads(result.stdout)["troubles"][0]["kind"] == "cut_off"

    real.lab.heal()
    eventually(lambda: skerry("doctor").exit_code == 0)
    assert "no site or region 'oslo'" in skerry("doctor", "oslo").stderr


def test_the_trail_outlives_a_stop_and_shows_no_control_codes(real, skerry):
    node = "site-002/node-2"
    tenant = real.new_tenant("audited")
    tenant.at(node).send(
        "POST", "/compute/v2.1/servers", {"server": {"name": "last \x1b[2J words"}}
    )
    os.kill(real.node(node)["pid"], signal.SIGTERM)
    eventually(lambda: real.health(node) != "ok")
    missing = eventually(lambda: (r := skerry("audit", "words")).exit_code == 3 and r)
    assert node in missing.stderr

    eventually(lambda: real.lab.start(node) or real.health(node) == "ok")
    shown = eventually(lambda: (r := skerry("audit", "words")).exit_code == 0 and r.stdout)
    assert all(part in shown for part in (node, "demo", "400", r"last \u001b[2J words"))
    assert skerry("audit", "--before", "yesterday").exit_code == 2
