"""A launch finds room, and its repeat finds its first answer, whichever way it is sent."""

import pytest

from skerry.api.compute import launches
from tests.compute.test_nearness import COMPUTE, SITES, begin_near, site_of
from tests.images.owner import uploaded
from tests.networks.neutron import Neutron, on


@pytest.fixture
def fleet(make_fleet):
    """Each site has room for one c16."""
    return make_fleet(hosts=1)


def test_a_launch_that_took_the_last_room_nearby_is_repeated_through_another_site(fleet):
    order = {"key": "once", "near": "site-003", "within_ms": 1}
    server_id = begin_near(fleet.tenant, **order).result().expect(202).id
    fleet.tenant.wait_for(server_id, "ACTIVE")
    assert begin_near(fleet.tenant.at("site-002"), **order).result().expect(202).id == server_id


@pytest.mark.parametrize("hint", ["site-001", "site-002"])
@pytest.mark.parametrize("is_from_0_7_0", [False, True])
def test_a_launch_is_repeated_after_its_hinted_network_is_deleted(
    fleet, monkeypatch, is_from_0_7_0, hint
):
    tenant, neutron = fleet.tenant, Neutron(fleet.tenant)
    network = neutron.network(site=hint)
    with monkeypatch.context() as before:
        before.setattr(launches, "fleet_uses", lambda *_: not is_from_0_7_0)
        server_id = tenant.boot(key="once", **on(network))
    neutron.detach(server_id, *neutron.ports_of(server_id)).expect(202)
    fleet.world.run_for(5)
    neutron.delete("network", network).expect(204)
    fleet.world.run_for(5)
    assert tenant.launch(key="once", **on(network)).expect(202).id == server_id


def test_a_keyed_launch_near_a_full_site_goes_on_to_its_reserve(fleet):
    tenant = fleet.new_tenant("shop", instances=1)
    full, entry, reserved = (row["name"] for row in tenant.get(SITES).expect(200).json["sites"])
    url = f"/fleet/v1/quotas/{tenant.project_id}/reserves/{reserved}"
    fleet.admin.put(url, {"reserve": {"instances": 1, "cores": 16, "ram": 16_384}}).expect(200)
    fleet.admin.boot(16, full)
    begin_near(tenant.at(entry), key="once", near=full).result().expect(202)


def test_a_launch_goes_on_to_the_second_site_that_its_network_hints(fleet):
    network = Neutron(fleet.tenant).network(availability_zone_hints=fleet.sites[:2])
    fleet.admin.boot(16, "site-001")
    fleet.tenant.launch(**on(network)).expect(202)


def test_a_launch_of_an_uploaded_image_goes_on_from_a_full_site(fleet):
    image_id = uploaded(fleet.tenant, b"an image")
    fleet.admin.boot(16, "site-001")
    fleet.tenant.boot(site="site-002", imageRef=image_id)
    fleet.tenant.launch(imageRef=image_id).expect(202)


@pytest.mark.parametrize("key", [None, "once"])
@pytest.mark.parametrize("way", ["plain", "near", "hinted", "hinted near", "hinted group", "image"])
def test_every_way_finds_the_last_room_and_then_its_first_answer(fleet, way, key):
    tenant, server, hints = fleet.tenant, {}, {}
    if "hinted" in way:
        server |= on(Neutron(tenant).network(site="site-002"))
    if "image" in way:
        server["imageRef"] = uploaded(tenant, b"an image")
    if "near" in way:
        hints["near"] = "site-002"
    if "group" in way:
        hints["group"] = affinity_group(tenant)
    fleet.admin.boot(16, "site-001"), fleet.admin.boot(16, "site-002")
    first = begin_near(tenant, key, server, **hints)
    assert site_of(fleet, first) == "site-003"
    for entry in fleet.sites:
        again = begin_near(tenant.at(entry), key, server, **hints).result()
        again.expect(202 if key else 409)
        assert not key or again.id == first.result().id


def affinity_group(tenant):
    body = {"server_group": {"name": "together", "policy": "affinity"}}
    return tenant.post(f"{COMPUTE}/os-server-groups", body).expect(200).json["server_group"]["id"]


@pytest.mark.parametrize("key", [None, "once"])
def test_an_empty_affinity_group_goes_to_the_hinted_site(fleet, key):
    server = on(Neutron(fleet.tenant).network(site="site-002"))
    launch = begin_near(fleet.tenant, key, server, group=affinity_group(fleet.tenant))
    assert site_of(fleet, launch) == "site-002"


def test_a_hinted_launch_from_before_the_upgrade_is_repeated_after_it(fleet, monkeypatch):
    server = on(Neutron(fleet.tenant).network(site="site-002"))
    with monkeypatch.context() as before:
        before.setattr(launches, "fleet_uses", lambda *_: False)
        server_id = begin_near(fleet.tenant, "once", server).result().expect(202).id
    for entry in fleet.sites * 2:
        again = begin_near(fleet.tenant.at(entry), "once", server).result()
        assert again.expect(202).id == server_id


def test_a_repeat_is_not_called_invalid_while_its_claim_cannot_be_read(fleet):
    fleet.tenant.boot(16, key="once")
    fleet.admin.delete(f"{COMPUTE}/flavors/c16").expect(202)
    fleet.world.run_for(5)
    fleet.cut("site-003")
    fleet.tenant.at("site-003").launch(16, key="once").expect(503)
