"""`rotate token-keys --withdraw-old` on real processes, with a node that cannot take part."""

import pytest

from tests.lab.waiting import eventually

pytestmark = pytest.mark.slow
SITE, LOST, FLAVORS = "site-002", "site-002/node-1", "/compute/v2.1/flavors"


def test_it_voids_the_tokens_of_a_node_that_was_replaced_and_has_no_successor_yet(desk):
    client = desk.fleet.admin.at(desk.fleet.api(SITE)).log_in(**desk.lab.cluster["demo"])
    client = client.at(desk.fleet.api("site-001"))
    desk.lab.kill(LOST)
    desk.run("group", "replace", LOST, "--yes")
    client.get(FLAVORS).expect(200)
    desk.run("rotate", "token-keys", SITE, "--withdraw-old")
    eventually(lambda: client.get(FLAVORS).status == 401)
