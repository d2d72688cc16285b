"""Open bugs in which a node that could take or give an image is never asked."""

import pytest

from simulation.fleet.images import staging_url
from tests.images.owner import download, holders, holding_sites, settled, uploaded


def open_bug(name):
    return pytest.mark.xfail(raises=AssertionError, strict=True, reason=f"journal/bugs/{name}.md")


@open_bug("one-full-node-speaks-for-its-site")
def test_a_site_whose_leader_is_full_stages_an_image_on_its_other_nodes(fleet):
    site = settled(fleet, image_id := uploaded(fleet.tenant, b"an image"))
    fleet.leader(site).program.shelf.room_bytes = lambda: 0
    fleet.tenant.put(staging_url(image_id, site)).expect(202)
    fleet.world.run_for(30)
    assert site in holding_sites(fleet, image_id)


@open_bug("staged-copy-is-never-asked")
def test_a_far_staged_copy_is_read_while_both_keepers_are_cut(make_fleet):
    fleet, far = make_fleet(sites=6, regions=2), "site-006"
    image_id = uploaded(fleet.tenant, b"an image")
    fleet.tenant.put(staging_url(image_id, far)).expect(202)
    fleet.world.run_until(lambda: len(holders(fleet, image_id)) == 9)
    keepers = holding_sites(fleet, image_id) - {far}
    (third,) = set(fleet.sites[:3]) - keepers
    fleet.world.run_for(3)
    fleet.cut(*keepers)
    fleet.world.run_for(8)
    assert download(fleet.tenant.at(third), image_id).expect(200).body == b"an image"
