"""Listings at other sites, while a restored site has a fenced host yet to hear."""

from simulation.fleet.client import COMPUTE
from tests.compute.sites import HOST_1
from tests.compute.test_recalled_deletes import boot, fence
from tests.compute.test_restore import back_up, restore


def test_every_site_lists_a_fenced_hosts_newer_server(make_site):
    backup = back_up(site := make_site(sites=2))
    server_id = boot(site)
    site.switch_off(HOST_1)
    restore(site, backup)
    fence(site, HOST_1)
    for name in site.fleet.sites:
        listed = site.admin.at(name).get(f"{COMPUTE}/servers?complete=true").expect(200)
        assert [server["id"] for server in listed.json["servers"]] == [server_id]
