"""A poller loses nothing while index nodes of the last release and of this one take turns."""

import time
from datetime import UTC, datetime

import pytest

from skerry.lab.client import SERVERS
from tests.lab.waiting import eventually
from tests.operations import last_release

pytestmark = pytest.mark.slow


class Poller:
    def __init__(self, tenant):
        self._tenant, self._since, self.seen = tenant, time.time(), {}

    def poll(self, where, naming):
        """Until one is answered that names so many sites."""

        def once():
            began, since = time.time(), datetime.fromtimestamp(self._since - 5, UTC)
            url = f"{SERVERS}/detail?changes-since={since:%Y-%m-%dT%H:%M:%SZ}"
            reply = self._tenant.at(where).send("GET", url).expect(200, 503)
            if reply.status == 200:
                self._since = began
                self.seen |= {row["id"]: row["status"] for row in reply.json["servers"]}
                return reply.headers["Skerry-Unavailable-Sites"] == str(naming)

        eventually(once)


def test_an_index_of_either_release_makes_up_for_what_the_other_left_out(make_old_desk):
    desk = make_old_desk(sites=4, regions=2, hosts=2)
    tenant, cluster = desk.fleet.new_tenant("poller"), desk.lab.cluster
    indexes = [node for region in cluster["regions"] for node in region["nodes"][-2:]]
    new, old = indexes[0], indexes[2]
    poller = Poller(tenant)

    def miss_a_deletion_at(node, region):
        """That region's indexes name the node's site, and then only that node can answer."""
        site, peers = node["site"], [each["name"] for each in indexes if each is not node]
        near = next(
            s["name"] for s in cluster["sites"] if s["region"] == region and s["name"] != site
        )
        doomed, idle = tenant.boot(site), tenant.boot(site)
        desk.lab.cut(site)
        tenant.delete(site, doomed)
        poller.poll(near, naming=1)
        time.sleep(7)
        poller.poll(near, naming=1)
        desk.lab.heal()
        eventually(lambda: not tenant.listing(site)["freshness"]["unavailable_sites"])
        time.sleep(8)  # The last release hears of omissions at its next subscription.
        desk.lab.pause(*peers)
        poller.poll(site, naming=0)
        desk.lab.resume(*peers)
        assert (poller.seen[doomed], poller.seen[idle]) == ("DELETED", "ACTIVE")
        desk.fleet.wait_until_healthy()

    desk.install_present()
    desk.run("restart", "site-001", "region-01")
    versions = desk.versions()
    assert versions[new["name"]] != versions[old["name"]] == last_release.VERSION
    time.sleep(10)  # Until then, polls at either release would list everything anyway.
    poller.poll("site-001", naming=0)
    miss_a_deletion_at(old, "region-01")
    miss_a_deletion_at(new, "region-02")
