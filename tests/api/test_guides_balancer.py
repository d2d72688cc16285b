"""Operators copy the guide's HAProxy settings, which must suit what the API does."""

import re
from pathlib import Path

import pytest

from skerry.api import unread_refusals
from skerry.api.server import SWEEP_EVERY_S
from skerry.api.websocket import SILENCE_S

GUIDE = Path(__file__).parents[2] / "docs/guide/install-a-site.md"
UNITS = {"s": 1, "m": 60, "h": 3600, "d": 86_400}


def setting(pattern):
    (settings,) = re.findall(r"(?s)```haproxy\n(.*?)```", GUIDE.read_text())
    found = re.search(rf"(?m)^ +{pattern}$", settings)
    assert found, f"The guide has no {pattern}"
    return found.groups()


def test_a_client_stays_on_the_node_that_shows_its_own_writes():
    assert setting(r"balance (\w+)") == ("source",)


def test_the_node_ends_a_silent_console_before_the_balancer_does():
    count, unit = setting(r"timeout tunnel (\d+)(\w)")
    assert int(count) * UNITS[unit] > SILENCE_S + SWEEP_EVERY_S


def test_only_an_images_data_may_take_days():
    count, unit, paths = setting(r"http-request set-timeout server (\d+)(\w) if { path_reg (.*) }")
    assert int(count) * UNITS[unit] > UNITS["d"]
    assert re.search(paths, "/image/v2/images/665c0659-76cf-4fc2-a55e-b94098c73ae7/file")
    assert not re.search(paths, "/compute/v2.1/servers")


def test_no_upload_waits_days_for_a_node_that_has_lost_its_power():
    setting("option srvtcpka")
    idle_s, gap_s, probes = (
        int(*setting(rf"srvtcpka-{name} (\d+)s?")) for name in ("idle", "intvl", "cnt")
    )
    assert idle_s + gap_s * probes <= 120


@pytest.mark.parametrize("call", unread_refusals._UNREAD)
def test_its_own_errors_are_redirected_wherever_a_nodes_are(call):
    (paths,) = setting("acl unread path_reg (.*)")
    path = re.sub(r"\.[+*]|\[.*?\](\+|\{32\})", "x", call.split()[1]).replace(
        "(users|groups)", "users"
    )
    assert any(re.search(pattern, path) for pattern in paths.split())
    setting("http-after-response set-status 303 .* !from_node")
