"""A poller loses nothing while index nodes of the last release and of this one take turns."""

import time
from datetime import UTC, datetime

import pytest

from skerry.lab.client import SERVERS
from tests.lab.waiting import eventually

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
    desk = make_old_desk(sites=4, regions=1, hosts=2)
    tenant, nodes = desk.fleet.new_tenant("poller"), desk.lab.cluster["regions"][0]["nodes"]
    other, new, old = nodes
    sites = [site["name"] for site in desk.lab.cluster["sites"]]
    (plain,) = set(sites) - {node["site"] for node in nodes}
    poller = Poller(tenant)

    def miss_a_deletion_at(node, peer):
        """Only the index at that node's site has it all along."""
        site = node["site"]
        doomed, idle = tenant.boot(site), tenant.boot(site)
        desk.lab.cut(site)
        tenant.delete(site, doomed)
        poller.poll(plain, naming=1)
        time.sleep(7)
        poller.poll(plain, naming=1)
        desk.lab.heal()
        eventually(lambda: not tenant.listing(site)["freshness"]["unavailable_sites"])
        time.sleep(6)  # The last release hears of omissions at its next subscription.
        desk.lab.pause(peer["name"])
        poller.poll(site, naming=0)
        desk.lab.resume(peer["name"])
        desk.until_well("region-01")
        assert (poller.seen[doomed], poller.seen[idle]) == ("DELETED", "ACTIVE")

    desk.install_present()
    desk.run("restart", plain)
    poller.poll(plain, naming=0)
    for node in (new, other):
        desk.lab.kill(node["name"])
        desk.lab.start(node["name"])
        desk.until_well("region-01")
        poller.poll(new["site"], naming=0)
    miss_a_deletion_at(old, new)
    miss_a_deletion_at(new, old)
    assert len(set(desk.versions().values())) == 2
