"""Nobody waits for a site that has never served, and everybody waits for one that has."""

import pytest

from simulation.fleet.layout import member
from skerry.directory import opening
from skerry.directory.membership import Memberships
from skerry.mapper import replace
from skerry.net.topology import Group
from tests.quota.probes import FAR, NEAR, fill, ledger_of, remove, settle_at
from tests.quota.test_repair import back_up, restore, retire

NEW = "site-011"


def add_site(fleet, enrolled=3):
    """Imported, with so many of its three nodes enrolled, and none started."""
    members = [member(f"{NEW}/node-{n}", NEW) for n in (1, 2, 3)]
    members[enrolled:] = [replace(each, token_keys=()) for each in members[enrolled:]]
    position = fleet.groups[NEAR].position
    site = Group(NEW, "site", 11, "region-01", tuple(members), False, position)
    site = replace(site, must_open=enrolled > 0)
    fleet.add_group(site)
    fleet.operator.run(Memberships(fleet.operator.program).put(None, site))
    fleet.operator.program.topology.put(site)
    fleet.world.run_for(5)


def start_site(fleet):
    for process in (*fleet.nodes(NEW), fleet.agent(NEW)):
        process.start()
    fleet.leader(NEW)
    fleet.world.run_for(5)


@pytest.mark.parametrize("enrolled", [0, 1, 3])
@pytest.mark.parametrize("repair", ["retire", "restore"])
def test_no_recount_waits_for_a_site_that_never_started(fleet, enrolled, repair):
    tenant = fleet.new_tenant("web", cores=10)
    add_site(fleet, enrolled)
    backup = back_up(fleet, NEAR)
    remove(tenant, fill(tenant, NEAR))
    retire(fleet, NEAR) if repair == "retire" else restore(fleet, NEAR, backup)
    assert len(fill(tenant, FAR)) == 10


@pytest.mark.parametrize("enrolled", [0, 1])
def test_a_restored_region_does_not_wait_for_a_site_that_cannot_have_started(fleet, enrolled):
    tenant = fleet.new_tenant("web", cores=10)
    add_site(fleet, enrolled)
    restore(fleet, ledger_of(tenant), back_up(fleet, ledger_of(tenant)))
    assert len(fill(tenant, FAR)) == 10


def test_a_new_site_takes_no_server_until_every_founding_region_knows_of_it(fleet, monkeypatch):
    tenant = fleet.new_tenant("web", cores=10)
    add_site(fleet)
    settle_at(tenant, NEAR)
    with monkeypatch.context() as patch:
        patch.setattr(opening, "_has_opened", lambda *_: False)
        start_site(fleet)
        assert b"is new" in tenant.at(NEW).launch(1, NEW).expect(503).body
    fleet.world.run_for(6)
    assert len(fill(tenant, NEW)) == 8


@pytest.mark.parametrize("restored", ["payer", "region"])
@pytest.mark.parametrize("regions", [1, 2])
def test_a_recount_waits_for_a_site_that_opened_after_the_backup(make_fleet, regions, restored):
    fleet = make_fleet(sites=10, regions=regions, replicas=1, hosts=2, host_vcpus=32)
    tenant = fleet.new_tenant("web", cores=10)
    add_site(fleet)
    settle_at(tenant, NEAR)
    group = NEAR if restored == "payer" else ledger_of(tenant)
    backup = back_up(fleet, group)
    start_site(fleet)
    assert len(fill(tenant, NEW)) == 8
    fleet.cut(NEW)
    restore(fleet, group, backup)
    fleet.world.run_for(10)
    assert NEW.encode() in tenant.at(FAR).launch(1, FAR).expect(503).body
    topology = fleet.leader(FAR).program.homes.topology
    assert topology.may_have_served(topology.group(NEW))
    fleet.heal()
    fleet.world.run_for(10)
    tenant.at(FAR).launch(1, FAR).expect(403)
