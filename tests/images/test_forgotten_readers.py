"""A region that goes back to its backup forgets which sites it let read a private image since."""

import pytest

from skerry.images import vouchers
from skerry.images.readers import is_admitted
from skerry.models.directory import Image
from tests.compute.sites import Site
from tests.images.test_stolen_site import Stranger
from tests.quota.test_repair import back_up, give_up_sites, restore


class Unreadable(AssertionError):
    pass


@pytest.fixture
def forgotten(fleet):
    """The site, and the server that it launched since."""
    stranger, (region,) = Stranger(fleet), fleet.regions
    backup = back_up(fleet, region)
    server_id = fleet.tenant.boot(site=stranger.site, imageRef=stranger.image_id)
    fleet.world.run_for(vouchers.KEPT_FOR_S + 20)
    give_up_sites(fleet)
    restore(fleet, region, backup)
    stranger.restart_keepers()
    homes = stranger.homes
    number = homes.topology.group(stranger.site).number
    assert not is_admitted(homes.local.get(Image, stranger.image_id), number)
    return stranger, server_id


def test_an_admins_evacuation_lets_the_site_read_it_again(fleet, forgotten):
    stranger, server_id = forgotten
    site = Site(fleet, stranger.site)
    host = fleet.admin.show(server_id).server["OS-EXT-SRV-ATTR:host"]
    site.switch_off(host)
    site.change(host, fenced=True)
    fleet.admin.act(server_id, "evacuate", {}).expect(200)
    fleet.admin.wait_for(server_id, "ACTIVE", 90)
    assert stranger.reads()


@pytest.mark.xfail(
    strict=True,
    raises=Unreadable,
    reason="journal/bugs/restored-region-forgets-an-images-readers.md",
)
def test_the_site_reads_it_for_an_evacuation_that_has_no_token(forgotten):
    if not forgotten[0].reads():
        raise Unreadable
