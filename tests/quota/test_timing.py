import re

import pytest

from tests.quota.probes import FAR, NEAR, fill, settle_at


def timed_launch(tenant, site):
    """The reply, its parts in milliseconds, and how long the client waited."""
    world = tenant.fleet.world
    began = world.now
    reply = tenant.launch(1, site)
    parts = re.findall(r"(\w+);dur=([\d.]+)", reply.headers["server-timing"])
    return reply, {name: float(ms) for name, ms in parts}, (world.now - began) * 1000


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=10, regions=2, index_nodes=1)


def test_a_launch_says_where_its_time_went_and_its_audit_entry_agrees(fleet):
    tenant = fleet.new_tenant("web", cores=12)
    first, parts, took_ms = timed_launch(tenant.at(NEAR), NEAR)
    assert first.headers["skerry-waited-for-rights"]
    assert parts["rights"] > 20 > parts["commit"] > 0
    assert sum(parts.values()) == pytest.approx(took_ms, abs=1)

    settle_at(tenant, NEAR)
    _, parts, took_ms = timed_launch(tenant.at(FAR), NEAR)
    assert parts["forward"] > 20 > parts["commit"] > parts["rights"] == 0
    assert sum(parts.values()) == pytest.approx(took_ms, abs=1)

    fleet.world.run_for(3)
    url = f"/fleet/v1/groups/{NEAR}/audit?text={first.headers['x-openstack-request-id']}"
    (entry,) = fleet.admin.get(url).expect(200).json["entries"]
    assert entry["timing"] == first.headers["server-timing"]


def test_a_refused_launch_says_how_long_it_waited_for_rights(fleet):
    tenant = fleet.new_tenant("web", cores=2)
    fill(tenant, NEAR)
    reply, parts, took_ms = timed_launch(tenant.at(FAR), FAR)
    assert reply.status == 403
    assert parts["rights"] > 0.8 * took_ms
