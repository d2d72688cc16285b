"""Listings at other sites, while a restored site has a fenced host yet to hear."""

import pytest

from simulation.fleet.client import COMPUTE
from tests.compute.sites import HOST_1
from tests.compute.test_recalled_deletes import boot, fence
from tests.compute.test_restore import back_up, restore


@pytest.mark.parametrize("fate", ["returns", "is removed"])
def test_no_site_calls_a_listing_without_a_fenced_hosts_server_complete(make_site, fate):
    def statuses(query):
        lists = (site.admin.at(name).get(f"{COMPUTE}/servers?{query}") for name in site.fleet.sites)
        return {reply.status for reply in lists}

    backup = back_up(site := make_site(sites=2))
    boot(site)
    site.switch_off(HOST_1)
    restore(site, backup)
    fence(site, HOST_1)
    assert statuses("complete=true") == {503}
    assert statuses(f"complete=true&availability_zone={site.name}") == {503}
    assert statuses("complete=true&availability_zone=site-002") == statuses("") == {200}
    if fate == "returns":
        site.switch_on(HOST_1)
    else:
        site.run(site.hosts.remove(None, site.host(HOST_1)))
    site.world.run_for(10)
    assert statuses("complete=true") == {200}
