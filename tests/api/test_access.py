"""Every route against every role, and across projects, from the table in route_table.py."""

from collections.abc import Iterator
from itertools import count

import pytest

from simulation.fleet import Fleet, Layout
from simulation.fleet.client import Client
from simulation.fleet.fleet import PASSWORD
from simulation.world import World
from skerry.api.compute.actions import ACTIONS
from tests.api.route_table import CASES, Case
from tests.api.things import Things

RANKS = {"anyone": 0, "reader": 1, "member": 2, "admin": 3}
LABELS = count()


@pytest.fixture(scope="module")
def fleet() -> Iterator[Fleet]:
    with World(seed=1) as world:
        yield Fleet(world, Layout(sites=1, hosts=3, host_vcpus=256)).start()


@pytest.fixture(scope="module")
def callers(fleet: Fleet) -> dict[str, Client]:
    """The reader and the member share a project. The admin and the stranger have their own."""
    admin, project_id = fleet.admin, fleet.tenant.project_id
    user = admin.post("/identity/v3/users", {"user": {"name": "reader", "password": PASSWORD}})
    user_id = user.json["user"]["id"]
    admin.put(f"/identity/v3/projects/{project_id}/users/{user_id}/roles/reader").expect(204)
    return {
        "anyone": fleet.anonymous,
        "reader": fleet.anonymous.login("reader", PASSWORD, "demo"),
        "member": fleet.tenant,
        "admin": admin,
        "stranger": fleet.new_tenant("stranger"),
    }


def expected_status(case: Case, who: str) -> int:
    if who == "stranger" and case.stranger:
        return case.stranger
    if RANKS["member" if who == "stranger" else who] < RANKS[case.role]:
        return 401 if who == "anyone" else 403
    return case.admin if who == "admin" and case.admin else case.status


@pytest.mark.parametrize("case", CASES, ids=str)
def test_each_caller_gets_what_its_role_and_project_allow(fleet, callers, case):
    things = Things(fleet, fleet.tenant, str(next(LABELS)))
    for who in ("anyone", "reader", "stranger", "member", "admin"):
        caller = callers[who].using(case.microversion)
        reply = caller.request(case.method, *things.fill([case.path, case.body, case.headers]))
        assert reply.status == expected_status(case, who), f"{who}: {reply}"
        if case.method != "GET" and reply.status < 300:
            things = Things(fleet, fleet.tenant, str(next(LABELS)))


def test_the_table_covers_every_route_and_action(fleet):
    routes = fleet.leader("site-001").program.api.routes
    assert set(routes.all) == {routes.match(c.method, c.path.partition("?")[0])[0] for c in CASES}
    assert set(ACTIONS) <= {name for c in CASES if c.path.endswith("/action") for name in c.body}


def test_listings_hold_nothing_of_another_project(fleet, callers):
    things = Things(fleet, fleet.tenant, "hidden")
    secrets = [things.server, things.flavor, things.key_pair, things.group, things.project]
    secrets += [things.own_image, things.user]
    for case in CASES:
        if case.method == "GET" and "{" not in case.path:
            for query in ("", f"?project_id={things.project}", f"?device_id={things.server}"):
                body = callers["stranger"].get(case.path.partition("?")[0] + query).body.decode()
                assert not [
                    secret for secret in secrets if secret in body and secret not in query
                ], case


@pytest.mark.parametrize(
    "case", [c for c in CASES if c.method == "POST" and c.role != "anyone"], ids=str
)
def test_an_idempotency_key_is_honoured_or_refused_and_never_ignored(fleet, callers, case):
    things = Things(fleet, fleet.tenant, str(next(LABELS)))
    path, body, headers = things.fill([case.path, case.body, case.headers])
    caller = callers[case.role].using(case.microversion)
    keyed = (headers or {}) | {"idempotency-key": f"key-{next(LABELS)}"}
    first = caller.request("POST", path, body, keyed)
    if case.path.endswith("/servers"):
        assert caller.request("POST", path, body, keyed).id == first.expect(202).id
    else:
        assert b"Idempotency-Key" in first.expect(400).body
        caller.request("POST", path, body, headers).expect(expected_status(case, case.role))
