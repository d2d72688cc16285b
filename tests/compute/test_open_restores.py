"""What a site's restore still gets wrong."""

import pytest

from simulation.fleet.client import COMPUTE
from tests.compute.sites import HOST_1
from tests.compute.test_recalled_deletes import boot, fence
from tests.compute.test_restore import back_up, restore


def still_open(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


@still_open("fence-made-old-rows-current")
def test_a_listing_has_a_fenced_hosts_newer_server_or_names_its_site(site):
    backup = back_up(site)
    boot(site)
    site.switch_off(HOST_1)
    restore(site, backup)
    fence(site, HOST_1)
    reply = site.admin.get(f"{COMPUTE}/servers")
    is_named = reply.headers.get("skerry-unavailable-sites", "0") != "0"
    assert reply.status == 503 or is_named or reply.json["servers"]
