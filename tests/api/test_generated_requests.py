"""Whatever arrives at whichever route, the answer is not a 500.

The simulated world also fails a test at any exception that the gateway had to catch.
"""

import random
import re
from collections.abc import Iterator
from typing import Any
from urllib.parse import quote, urlencode

import pytest

from simulation.fleet import Fleet
from skerry.api.routing import Route
from tests.api.route_table import CASES
from tests.api.things import Things

ODD_TEXT = [
    *("", " ", "0", "-1", "1.5", "1e400", "nan", "None", "true", "²", "٣", "9" * 30, "9" * 5000),
    *(
        "a" * 256,
        "\0",
        "\n",
        "a\r\nb: c",
        "名前🙂",
        "%",
        "a/b",
        "a:b:c:d",
        "..",
        ",",
        "(a+)+$",
        "[",
    ),
    *("0001-01-01T00:00:00+23:59", "9999-12-31T23:59:59Z", "::1%a", "ssh-rsa", "ssh-rsa AAAA"),
    *("00000000-0000-7000-8001-000000000000", "ffffffff-ffff-7fff-bfff-ffffffffffff"),
    *("site-001", "site-001:", "site-001::nobody", "region-01", "100001", "c1", "admin"),
]
ODD_VALUES: list[Any] = [
    *ODD_TEXT,
    *(None, True, 0, -1, -2, 1.5, 1e300, 2**31, 2**63, 2**64, -(2**63) - 1, 10**40),
    *([], {}, [None], [[]], [{}], {"": ""}, {"a": None}, {"a": {"b": []}}, ["a"] * 300),
]
ODD_BODIES = [
    *(b"", b"{", b"null", b"[]", b'"a"', b"\xff\xfe", b'{"a": "\\ud800"}', b'{"a": NaN}'),
    *(b"[" * 100_000, b'{"rebuild":' + b'{"a":' * 50_000, b'{"lock": {"locked_reason": "\xff"}}'),
]
QUERY_NAMES = [
    "limit",
    "marker",
    "offset",
    "sort_key",
    "sort_dir",
    "name",
    "ip",
    "status",
    "flavor",
    "image",
    "host",
    "node",
    "tags",
    "not-tags",
    "changes-since",
    "changes-before",
    "all_tenants",
    "all_projects",
    "project_id",
    "tenant_id",
    "user_id",
    "deleted",
    "availability_zone",
    "freshness",
    "complete",
    "locked",
    "is_public",
    "minRam",
    "with_servers",
    "binary",
    "fields",
    "id",
    "hypervisor_hostname_pattern",
    "device_id",
    "network_id",
    "reservation_id",
    "key_name",
    "nocatalog",
    "sort",
]
FIELD_NAMES = [
    "id",
    "name",
    "host",
    "description",
    "key_name",
    "fixed_ip",
    "user_id",
    "policies",
    "availability_zone",
    "forced_down",
    "disabled_reason",
    "block_device_mapping_v2",
    "os:scheduler_hints",
    "return_reservation_id",
    "add_host",
    "hypervisor_hostname",
    "OS-DCF:diskConfig",
    "instances",
    "ram",
    "password",
    "enabled",
]
MICROVERSIONS = ["2.1", "2.10", "2.36", "2.52", "2.64", "2.79", "2.79", "2.79", "latest"]


def mutated(value: Any, source: random.Random) -> Any:
    """The value with one part, at any depth, replaced, dropped or added."""
    if isinstance(value, dict) and value and source.random() < 0.95:
        key, roll = source.choice(list(value)), source.random()
        if roll < 0.75:
            return value | {key: mutated(value[key], source)}
        if roll < 0.8:
            return {name: part for name, part in value.items() if name != key}
        return value | {source.choice(FIELD_NAMES + ODD_TEXT[:14]): source.choice(ODD_VALUES)}
    if isinstance(value, list) and value and source.random() < 0.8:
        return [mutated(value[0], source)]
    return source.choice(ODD_VALUES)


def odd_query(source: random.Random) -> str:
    if source.random() < 0.05:
        return source.choice(["%ff=%ff", "&" * 500, "a=b;c", "=", "limit=1&" * 300])
    count = source.randint(1, 2)
    return urlencode([(source.choice(QUERY_NAMES), source.choice(ODD_TEXT)) for _ in range(count)])


def odd_segment(source: random.Random) -> str:
    return source.choice([*(quote(text, safe="") for text in ODD_TEXT[1:]), "%ff", "%"])


def near_misses(things: Things, source: random.Random, each: int) -> Iterator[tuple[Any, ...]]:
    """Working requests with one thing wrong, so that they get past the first checks."""
    for case in CASES:
        if case.status == 501:
            continue
        template = re.sub("{(stopped|paused|suspended|resized)}", "{server}", case.path)
        path, body = things.fill(template), things.fill(case.body)
        is_list = case.method == "GET" and "{" not in template
        for _ in range(each * (4 if body or is_list else 1)):
            roll = source.random()
            if body is not None and roll < 0.85:
                yield case.method, path, mutated(body, source)
            elif body is not None and roll < 0.9:
                yield case.method, path, source.choice(ODD_BODIES)
            elif case.method == "GET" and (is_list or roll < 0.5):
                yield "GET", f"{path.partition('?')[0]}?{odd_query(source)}", None
            else:
                yield case.method, f"{path.rpartition('/')[0]}/{odd_segment(source)}", body


def shots_in_the_dark(route: Route, source: random.Random, each: int) -> Iterator[tuple[Any, ...]]:
    for _ in range(each):
        path = re.sub(r"{\w+}", lambda _: odd_segment(source), route.pattern)
        query = odd_query(source) if source.random() < 0.5 else ""
        wrapper = route.pattern.rpartition("/")[2].removesuffix("s")
        guess = mutated({wrapper: {"name": "name"}}, source)
        yield route.method, f"{path}?{query}", source.choice([guess, source.choice(ODD_BODIES)])


def bombard(fleet: Fleet, seed: int, each: int) -> None:
    source = random.Random(seed)
    requests = list(near_misses(Things(fleet, fleet.tenant, "target"), source, each))
    for route in fleet.leader("site-001").program.api.routes.all:
        requests += shots_in_the_dark(route, source, each)
    statuses = set()
    for method, url, body in requests:
        caller = source.choice([fleet.admin, fleet.admin, fleet.tenant])
        version = source.choice(MICROVERSIONS if source.random() < 0.98 else ODD_TEXT)
        reply = caller.using(version).request(method, url, body)
        assert reply.status != 500, (method, url, body, version)
        statuses.add(reply.status)
    assert statuses >= {200, 202, 400, 403, 404, 501}
    fleet.admin.list().expect(200)


def test_generated_requests_never_give_500(make_fleet):
    bombard(make_fleet(sites=2, host_vcpus=256), seed=1, each=5)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(2, 6))
def test_many_more_generated_requests_never_give_500(make_fleet, seed):
    bombard(make_fleet(sites=2, host_vcpus=256), seed, each=30)
