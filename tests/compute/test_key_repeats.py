"""A keyed launch has one effect and one answer, whatever has happened before its repeat."""

import pytest

from simulation.fleet.client import COMPUTE


def affinity_group(tenant):
    body = {"server_group": {"name": "together", "policy": "affinity"}}
    return tenant.post(f"{COMPUTE}/os-server-groups", body).expect(200).json["server_group"]["id"]


def launch_and_delete(tenant, site, **fields):
    server_id = tenant.boot(1, site, **fields)
    tenant.destroy(server_id).expect(204)
    tenant.wait_for(server_id, "DELETED")
    return server_id


@pytest.mark.xfail(
    strict=True, reason="A keyed launch that names no site makes a twin through another site"
)
def test_a_repeat_through_another_site_makes_no_second_server(fleet):
    first = fleet.tenant.at("site-001").launch(key="order-1").expect(202).id
    fleet.tenant.at("site-002").launch(key="order-1").expect(202, 409)
    fleet.world.run_for(5)
    assert [server["id"] for server in fleet.tenant.list().json["servers"]] == [first]


def test_a_repeat_gets_its_first_answer_after_its_group_has_moved(fleet):
    tenant = fleet.tenant
    order = {"key": "db-1", "group": affinity_group(tenant)}
    first = launch_and_delete(tenant, "site-001", **order)
    tenant.boot(1, "site-002", group=order["group"])
    assert tenant.launch(1, "site-001", **order).expect(202).id == first


@pytest.mark.parametrize("group_is", ["empty", "deleted"])
def test_a_cut_home_answers_a_repeat_without_asking_about_its_group(fleet, group_is):
    tenant = fleet.tenant.at("site-002")
    order = {"key": "db-1", "group": affinity_group(tenant)}
    first = launch_and_delete(tenant, "site-002", **order)
    if group_is == "deleted":
        tenant.delete(f"{COMPUTE}/os-server-groups/{order['group']}").expect(204)
    fleet.world.run_for(5)
    fleet.cut("site-002")
    assert tenant.launch(1, "site-002", **order).expect(202).id == first


def test_a_repeat_does_not_take_an_empty_group_back_to_its_first_site(fleet):
    tenant = fleet.tenant
    order = {"key": "db-1", "group": affinity_group(tenant)}
    first = launch_and_delete(tenant, "site-001", **order)
    launch_and_delete(tenant, "site-002", group=order["group"])
    fleet.cut("site-002")
    assert tenant.launch(1, "site-001", **order).expect(202).id == first
