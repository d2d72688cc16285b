"""A node that missed the upgrade makes a majority until it is shut out, and again once upgraded."""

import json
import time

import pytest

from skerry.store.formats import LEFT_BEHIND_AFTER_S
from tests.lab.waiting import eventually

SITE = "site-001"
FIRST, BEHIND, OLD = (f"{SITE}/node-{number}" for number in (1, 2, 3))
AGENT = f"{SITE}/agent"

pytestmark = pytest.mark.slow


def start_upgraded(desk, name, role="node"):
    """The lab itself starts only the last release."""
    return desk.spawn(role, "run", desk.folder.config(name), log=desk.folder.logs / "new.log")


def write_and_swap_first_for_behind(desk, tenant, first):
    """Of the two that then run, only OLD has the write."""
    eventually(lambda: tenant.launch(FIRST).status == 202)
    server = tenant.boot(FIRST)
    first.kill()
    start_upgraded(desk, BEHIND)
    eventually(lambda: tenant.show(BEHIND, server).status == 200)
    tenant.boot(BEHIND)


def test_a_site_serves_when_only_a_node_of_the_last_release_has_its_latest_writes(make_old_desk):
    desk = make_old_desk(sites=1, hosts=4)
    tenant = desk.fleet.new_tenant("web")
    desk.lab.kill(FIRST, BEHIND, AGENT)
    first = start_upgraded(desk, FIRST)
    start_upgraded(desk, AGENT, "agent")
    write_and_swap_first_for_behind(desk, tenant, first)


def test_a_node_that_was_shut_out_makes_a_majority_only_once_it_is_upgraded(make_old_desk):
    desk = make_old_desk(sites=1, hosts=4)
    lab, tenant = desk.lab, desk.fleet.new_tenant("web")
    server = tenant.boot(FIRST)

    def in_sync():
        done = desk.attempt("group", "status", SITE, "--json")
        return {row["name"] for row in json.loads(done.stdout or "[]") if row["in_sync"]}

    lab.kill(FIRST, BEHIND, OLD, AGENT)
    first, behind = start_upgraded(desk, FIRST), start_upgraded(desk, BEHIND)
    start_upgraded(desk, AGENT, "agent")
    eventually(lambda: in_sync() == {FIRST, BEHIND})
    time.sleep(LEFT_BEHIND_AFTER_S + 5)
    lab.start(OLD)
    eventually(lambda: "counts as down" in " ".join(desk.attempt("doctor").stdout.split()))

    behind.kill()
    behind.wait()
    until = time.monotonic() + 8  # One refusal could be that of an election.
    while time.monotonic() < until:
        tenant.show(FIRST, server).expect(503)
        time.sleep(0.2)
    lab.kill(OLD)
    start_upgraded(desk, OLD)
    write_and_swap_first_for_behind(desk, tenant, first)
