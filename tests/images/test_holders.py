"""Every node that could take or give an image is asked."""

from unittest.mock import AsyncMock

import pytest

from simulation.fleet.images import staging_url
from skerry.images.sources import Sources
from skerry.runtime.errors import Unavailable
from tests.images.owner import download, holders, holding_sites, settled, uploaded


def test_a_site_whose_leader_is_full_stages_an_image_on_its_other_nodes(fleet):
    site = settled(fleet, image_id := uploaded(fleet.tenant, b"an image"))
    fleet.leader(site).program.shelf.room_bytes = lambda: 0
    fleet.tenant.put(staging_url(image_id, site)).expect(202)
    fleet.world.run_for(30)
    assert site in holding_sites(fleet, image_id)


def test_a_site_whose_leader_cannot_write_stages_an_image_across_the_wan_once(fleet, monkeypatch):
    site = settled(fleet, image_id := uploaded(fleet.tenant))
    failing = AsyncMock(side_effect=Unavailable("Its disk failed."))
    fleet.leader(site).program.shelf.write, fetch_from, far_readers = (
        failing,
        Sources._fetch_from,
        set(),
    )

    def noting(self, node, wanted):
        if not node.startswith(site):
            far_readers.add(self._rpc.name)
        return fetch_from(self, node, wanted)

    monkeypatch.setattr(Sources, "_fetch_from", noting)
    fleet.tenant.put(staging_url(image_id, site)).expect(202)
    fleet.world.run_until(lambda: len(holders(fleet, image_id)) == 8)
    assert len(far_readers - {fleet.leader(site).name}) == 1


@pytest.mark.parametrize("with_room", range(3))
def test_any_node_with_room_makes_its_site_the_second(make_fleet, with_room):
    fleet = make_fleet(sites=2)
    for index, node in enumerate(fleet.nodes("site-002")):
        if index != with_room:
            node.program.shelf.room_bytes = lambda: 0
    assert "site-002" in holding_sites(fleet, uploaded(fleet.tenant, b"an image"))


@pytest.mark.parametrize("also_silent", [(), ("site-004", "site-005")])
def test_a_far_staged_copy_is_read_while_both_keepers_are_cut(make_fleet, also_silent):
    fleet, far = make_fleet(sites=6, regions=2), "site-006"
    image_id = uploaded(fleet.tenant, b"an image")
    for site in (far, *also_silent):
        fleet.tenant.put(staging_url(image_id, site)).expect(202)
    fleet.world.run_until(lambda: len(holders(fleet, image_id)) == 9 + 3 * len(also_silent))
    keepers = holding_sites(fleet, image_id) - {far}
    (third,) = set(fleet.sites[:3]) - keepers
    fleet.world.run_for(3)
    fleet.cut(*keepers, *also_silent)
    fleet.world.run_for(8)
    assert download(fleet.tenant.at(third), image_id).expect(200).body == b"an image"
