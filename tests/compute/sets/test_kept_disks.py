"""A set deletes no server whose disk nobody gave up."""

import pytest

from simulation.fleet.sets import template
from skerry.models.server_sets import Template
from tests.compute.sets.owner import OwnedSet

FIRST_SENT = {"tags": ["web", "edge"], "user_data": "YWJjZGVm"}
SAME = [
    {"tags": ["edge", "web"]},
    {"description": ""},
    {"user_data": "YWJj\nZGVm\n"},
    {"security_groups": [{"name": "default"}]},
]


@pytest.mark.parametrize("spelling", SAME)
def test_a_template_that_means_the_same_replaces_nothing(site, spelling):
    web = OwnedSet(site.tenant, server=template(**FIRST_SENT), min_ready_s=0).whole()
    before = web.ids()
    web.change(server=template(**FIRST_SENT | spelling))
    assert web.whole().ids() == before


def test_going_back_keeps_servers_whatever_the_order_of_the_tags(site):
    web = OwnedSet(site.tenant, server=template(**FIRST_SENT), min_ready_s=600).whole()
    before = web.ids()
    web.change(server=template(2))
    site.world.run_for(5)
    (left,) = web.ids() & before
    web.change(server=template(**FIRST_SENT | SAME[0]), min_ready_s=0)
    assert left in web.whole().ids()


def test_a_template_keeps_the_digest_that_earlier_releases_gave_its_servers():
    stored = Template(flavor_id="c1", tags=("web", "edge"), description="", user_data="YWJj\n")
    assert stored.digest().hex() == "d6bfb5937f25b87f"
