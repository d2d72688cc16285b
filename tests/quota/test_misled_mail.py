"""One faulty node of a site does not keep the site's rights from the others."""

import pytest

from skerry.net.datagrams import Datagrams
from skerry.store.operations import CHANGE_MEMBERS, MemberChange
from skerry.store.spares import Spares
from tests.quota.probes import SETTLE_S, fill, remove

HOLDER, OTHERS = "site-004", ["site-005", "site-001", "site-002"]


def tenants_with_rights_at_the_holder(fleet, count):
    tenants = [fleet.new_tenant(f"web-{number}", cores=6) for number in range(count)]
    for tenant in tenants:
        remove(tenant, fill(tenant, HOLDER)[1:])
    fleet.world.run_for(SETTLE_S)
    return tenants


def launch_elsewhere(fleet, tenants):
    launches = []
    for number, tenant in enumerate(tenants):
        site = OTHERS[number % len(OTHERS)]
        launches.append(tenant.at(site).begin_launch(4, site))
        fleet.world.run_for(0.4)
    return [launch.result().status for launch in launches]


@pytest.mark.slow
def test_a_leader_that_hears_nothing_from_the_wan(make_fleet):
    fleet = make_fleet(seed=2, sites=5, hosts=1, host_vcpus=128)
    tenants = tenants_with_rights_at_the_holder(fleet, 24)
    far = [p.name for p in fleet.world.processes.values() if p.identity.site != HOLDER]
    fleet.world.internet.block(far, [fleet.leader(HOLDER).name])
    assert launch_elsewhere(fleet, tenants) == [202] * len(tenants)


@pytest.mark.parametrize("number", [1, 2, 3])
def test_a_replacement_that_is_not_yet_promoted(make_fleet, monkeypatch, number):
    async def none_found(_):
        return []

    # It knows of no leader only until the leader finds it, which would be within seconds.
    monkeypatch.setattr(Spares, "_running_outsiders", none_found)
    # They go to two members at once, and would hide a post that was signed for and dropped.
    monkeypatch.setattr(Datagrams, "send", lambda *_: None)
    fleet = make_fleet(sites=5, hosts=1, host_vcpus=128)
    tenants = tenants_with_rights_at_the_holder(fleet, 6)
    node, operator = fleet[f"{HOLDER}/node-{number}"], fleet.operator
    node.kill()
    fleet.world.run_for(SETTLE_S)
    removal = MemberChange("remove", node.name)
    operator.run(operator.program.rpc.call_group(HOLDER, CHANGE_MEMBERS, removal, 5.0))
    node.drive.wipe()
    node.start()
    fleet.world.run_for(10)
    assert node.program.homes.leader is None
    assert launch_elsewhere(fleet, tenants) == [202] * len(tenants)
