"""A node that was down for its site's upgrade still makes a majority with any other."""

import json

import pytest

from tests.lab.waiting import eventually

SITE = "site-001"
FIRST, BEHIND, OLD = (f"{SITE}/node-{number}" for number in (1, 2, 3))
AGENT = f"{SITE}/agent"

pytestmark = pytest.mark.slow


def test_a_site_serves_when_only_a_node_of_the_last_release_has_its_latest_writes(make_old_desk):
    desk = make_old_desk(sites=1, hosts=2)
    lab, tenant = desk.lab, desk.fleet.new_tenant("web")

    def start_upgraded(name, role="node"):
        """The lab itself starts only the last release."""
        return desk.spawn(role, "run", desk.folder.config(name), log=desk.folder.logs / "new.log")

    def in_sync():
        done = desk.attempt("group", "status", SITE, "--json")
        return {row["name"] for row in json.loads(done.stdout or "[]") if row["in_sync"]}

    lab.kill(FIRST, BEHIND, OLD, AGENT)
    first, behind = start_upgraded(FIRST), start_upgraded(BEHIND)
    start_upgraded(AGENT, "agent")
    eventually(lambda: in_sync() == {FIRST, BEHIND})

    behind.kill()
    lab.start(OLD)
    eventually(lambda: tenant.launch(FIRST).status == 202)
    server = tenant.boot(FIRST)

    first.kill()
    start_upgraded(BEHIND)
    eventually(lambda: tenant.show(BEHIND, server).status == 200)
    tenant.boot(BEHIND)
