"""An image that is uploaded at a hub ends up at two large sites, and is readable on the way."""

import pytest

from tests.images.owner import DATA, download, holding_sites, uploaded

FIRST, SECOND = "site-005", "site-006"


@pytest.fixture
def fleet(make_office):
    return make_office(sites=4, hubs=(2, 3)).fleet


def keepers(fleet, image_id):
    sites = fleet.tenant.get(f"/fleet/v1/images/{image_id}/sites").expect(200).json["sites"]
    return {each["site"] for each in sites if each["is_keeper"]}


@pytest.mark.parametrize("is_second_a_hub", [False, True])
def test_a_hub_keeps_it_until_two_large_sites_have_it(fleet, monkeypatch, is_second_a_hub):
    large = fleet.sites[:4]
    with monkeypatch.context() as full:
        for site in large if is_second_a_hub else [*large[1:], SECOND]:
            for node in fleet.nodes(site):
                full.setattr(node.program.shelf, "room_bytes", lambda: 0)
        image_id = uploaded(fleet.tenant.at(FIRST))
        fleet.world.run_for(30)
        held = holding_sites(fleet, image_id)
        assert held == {FIRST, SECOND if is_second_a_hub else large[0]} <= keepers(fleet, image_id)
        assert download(fleet.tenant.at(large[1]), image_id).expect(200).body == DATA
    fleet.world.run_for(60)
    held = holding_sites(fleet, image_id)
    assert len(held) == 2 and held == keepers(fleet, image_id) <= set(large)
