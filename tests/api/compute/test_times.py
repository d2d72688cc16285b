import re
from urllib.parse import quote

import pytest

from simulation.fleet.client import COMPUTE, IMAGE_ID
from skerry.api.compute.fields import parse_time_ms, show_exact_time

WITH_ZONE = re.compile(r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\dZ")
EXACT = re.compile(r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{6}")


def times_in(value, name=""):
    if isinstance(value, dict):
        return [pair for key, member in value.items() for pair in times_in(member, key)]
    if isinstance(value, list):
        return [pair for item in value for pair in times_in(item, name)]
    return [(name, value)] if re.match(r"\d{4}-\d\d-\d\dT", str(value)) else []


def test_every_time_is_spelled_as_nova_spells_it(fleet):
    admin, server = fleet.admin, f"/servers/{fleet.tenant.boot()}"
    admin.post(f"{COMPUTE}/os-keypairs", {"keypair": {"name": "key"}}).expect(201)
    admin.post(f"{COMPUTE}/os-aggregates", {"aggregate": {"name": "ssd"}}).expect(200)
    fleet.world.run_for(5)
    paths = (server, "/servers/detail?all_tenants=1", f"{server}/os-instance-actions")
    paths += ("/os-keypairs/key", "/os-aggregates")
    replies = [admin.get(COMPUTE + path) for path in paths]
    replies.append(admin.using("2.35").get(f"{COMPUTE}/images/{IMAGE_ID}"))
    for reply in replies:
        times = times_in(reply.expect(200).json)
        assert times
        for name, text in times:
            assert (WITH_ZONE if name in ("created", "updated") else EXACT).fullmatch(text), name


def test_a_server_is_found_by_the_time_that_it_shows(fleet):
    tenant = fleet.tenant
    server_id = tenant.boot()
    fleet.world.run_for(5)
    shown = tenant.show(server_id).server["updated"]
    rows = tenant.list(f"changes-since={shown}&changes-before={shown}").expect(200).json["servers"]
    assert [row["id"] for row in rows] == [server_id]
    earlier = show_exact_time(parse_time_ms(shown, "") - 1)
    assert tenant.list(f"changes-before={earlier}").expect(200).json["servers"] == []


def test_an_action_is_found_by_its_own_time_and_a_backward_window_is_refused(fleet):
    tenant = fleet.tenant
    url = f"{COMPUTE}/servers/{tenant.boot()}/os-instance-actions"
    (action,) = tenant.get(url).json["instanceActions"]
    at = action["start_time"]
    found = tenant.get(f"{url}?changes-since={at}&changes-before={at}").expect(200)
    assert found.json["instanceActions"] == [action]
    tenant.get(f"{url}?changes-since=2999-01-01&changes-before={at}").expect(400)
    first, last = quote("0001-01-01T00:00:00+14:00"), "9999-12-31T23:59:59-12:00"
    found = tenant.get(f"{url}?changes-since={first}&changes-before={last}").expect(200)
    assert found.json["instanceActions"] == [action]


@pytest.mark.parametrize("second_ms", [0, 1_799_168_400_000, 2**31 * 1000])
def test_every_millisecond_reads_back_as_it_was_shown(second_ms):
    for ms in range(second_ms, second_ms + 2000):
        assert parse_time_ms(show_exact_time(ms), "") == ms


@pytest.mark.parametrize(
    ("ms", "shown"),
    [
        (-62_135_596_800_000, "0001-01-01T00:00:00.000000"),
        (-1, "1969-12-31T23:59:59.999000"),
        (1_799_168_465_007, "2027-01-05T17:01:05.007000"),
        (253_402_300_799_999, "9999-12-31T23:59:59.999000"),
    ],
)
def test_an_exact_time_is_spelled_as_nova_does(ms, shown):
    assert show_exact_time(ms) == shown
