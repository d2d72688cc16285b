"""A lab's index splits as the lab gains the region that its last part needs."""

import time

import pytest

from skerry.lab import launch
from skerry.listing.parts import part_of
from skerry.net.topology import INDEX_PARTS, Topology
from skerry.operator.install import index_places
from skerry.operator.install.register import Register
from tests.lab.waiting import eventually

pytestmark = pytest.mark.slow


def test_every_part_is_listed_once_a_grown_lab_has_split_its_index(make_desk, monkeypatch):
    desk = make_desk(sites=2, regions=2)
    owners = {}
    names = (f"project-{number}" for number in range(100))
    while len(owners) < INDEX_PARTS:
        tenant = desk.fleet.new_tenant(next(names))
        server = tenant.show("site-001", tenant.boot("site-001")).json["server"]
        owners[part_of(server["tenant_id"].encode())] = tenant, server["id"]

    def is_each_listed(where):
        return all(tenant.statuses(where) == {own: "ACTIVE"} for tenant, own in owners.values())

    eventually(lambda: is_each_listed("site-002"))
    monkeypatch.setattr(index_places, "MOST_SITES_UNSPLIT", 2)
    monkeypatch.setattr(index_places, "FEWEST_REGIONS_A_PART", 1)
    launch.grow(desk.lab, 1, new_region=True)
    with Register(desk.folder.fleet) as register:
        assert len(Topology(register.groups()).index_parts()) == INDEX_PARTS
        assert not register.groups(unpublished=True)
    for _ in range(20):
        assert is_each_listed("site-002")
        assert is_each_listed("site-003")
        time.sleep(0.5)
