"""A site has heard of a plan's version, and its region dies before the site has got that plan."""

import asyncio

import pytest
from msgspec.structs import replace

from skerry.models.plans import SeenPlan
from skerry.networks import lending
from skerry.networks.copier import Copier
from skerry.networks.fetching import HeldPlans
from skerry.networks.pieces import Pieces, head_of
from skerry.runtime.errors import Unavailable
from tests.networks import test_far_ports
from tests.networks.neutron import SSH, in_groups, path_of
from tests.networks.test_copies import FAR, GROUP, cut, kill_region

RULE, NEAR = "security_group_rule", "site-002"
boot = test_far_ports.boot


@pytest.fixture
def miss_at_far(fleet, monkeypatch):
    def unless_far(method):
        async def lose(self, *arguments):
            if self._homes.site == FAR:
                raise Unavailable("It was lost.")
            return await method(self, *arguments)

        return lose

    def miss(edit, fault=kill_region):
        fleet.world.run_for(3)
        with monkeypatch.context() as patch:
            patch.setattr(Copier, "_exchange_in_turn", unless_far(Copier._exchange_in_turn))
            patch.setattr(HeldPlans, "fetch", unless_far(HeldPlans.fetch))
            made = edit()
            fault(fleet)
        fleet.world.run_for(5)
        return made

    return miss


@pytest.mark.parametrize("has_joined", [False, True])
def test_it_comes_from_another_site(fleet, neutron, miss_at_far, has_joined):
    far = neutron.at(FAR)
    neutron.network(site=NEAR)
    neutron.network(site=FAR) if has_joined else far.client.boot(site=FAR)

    def edit():
        group = neutron.make(GROUP, name="made")
        fleet.world.run_for(2)
        return group

    made = miss_at_far(edit)
    assert made["id"] in far.ids(GROUP)
    for node in fleet.nodes("region-01"):
        node.start()
    fleet.world.run_for(15)
    seen = fleet.leader(FAR).program.homes.local.get(SeenPlan, fleet.tenant.project_id)
    assert (seen is None) == has_joined


@pytest.mark.parametrize("is_garbage", [False, True])
def test_no_site_can_forge_it(fleet, neutron, miss_at_far, monkeypatch, is_garbage):
    def lie_as_the_region_dies(fleet):
        fleet.world.run_for(2)
        if is_garbage:
            monkeypatch.setattr(Pieces, "packed", lambda *_: b"garbage")
        else:
            monkeypatch.setattr(lending, "head_of", lambda p: replace(head_of(p), limits={"a": 1}))
        kill_region(fleet)

    for site in (NEAR, FAR):
        neutron.network(site=site)
    miss_at_far(lambda: neutron.make(GROUP, name="made"), lie_as_the_region_dies)
    fleet.tenant.at(FAR).get(path_of(GROUP)).expect(503)


@pytest.mark.usefixtures("no_trustee_lends")
def test_a_new_leader_knows_that_the_last_plan_was_empty(fleet, neutron, monkeypatch):
    async def hang(*_):
        await asyncio.Event().wait()

    far = neutron.at(FAR)
    far.client.boot(site=FAR)
    fleet.world.run_for(3)
    before, leader = far.ids(GROUP), fleet.leader(FAR)
    monkeypatch.setattr(HeldPlans, "fetch", hang)
    neutron.make(GROUP, name="first")
    cut(fleet, after_s=2, for_s=0)
    leader.kill()
    monkeypatch.undo()
    fleet.world.run_for(15)
    leader.start()
    fleet.world.run_for(10)
    assert far.ids(GROUP) == before


@pytest.mark.parametrize("has_lender", [False, True])
@pytest.mark.usefixtures("no_trustee_lends")
def test_hosts_drop_a_deleted_rule_even_if_no_site_has_it(
    fleet, neutron, boot, miss_at_far, has_lender
):
    def open_ports():
        return [
            rule.ports for rule in guest.filters.groups[guest.port.groups[0]].rules if rule.ports
        ]

    def edit():
        neutron.allow(group, **SSH | {"port_range_min": 80, "port_range_max": 80}).expect(201)
        neutron.delete(RULE, ssh).expect(204)
        fleet.world.run_for(2)

    group = neutron.make(GROUP, name="web")
    ssh = neutron.allow(group, **SSH).expect(201).json[RULE]
    neutron.allow(group, **SSH | {"port_range_min": 25, "port_range_max": 25}).expect(201)
    guest = boot(FAR, neutron.network(site=NEAR if has_lender else FAR), **in_groups("web"))
    assert sorted(open_ports()) == [(22, 22), (25, 25)]
    miss_at_far(edit)
    assert sorted(open_ports()) == [(25, 25), *[(80, 80)] * has_lender]


@pytest.mark.parametrize("all_restart", [False, True])
@pytest.mark.usefixtures("no_trustee_lends")
def test_a_site_that_is_cut_during_a_first_edit_lists_the_former_groups(
    fleet, neutron, monkeypatch, all_restart
):
    async def hang(*_):
        await asyncio.Event().wait()

    far = neutron.at(FAR)
    far.client.boot(site=FAR)
    fleet.world.run_for(3)
    before = far.ids(GROUP)
    monkeypatch.setattr(HeldPlans, "fetch", hang)
    neutron.make(GROUP, name="first")
    cut(fleet, after_s=2, for_s=0)
    for node in (nodes := fleet.nodes(FAR) if all_restart else [fleet.leader(FAR)]):
        node.kill()
    monkeypatch.undo()
    fleet.world.run_for(15)
    for node in nodes:
        node.start()
    fleet.world.run_for(20)
    assert far.ids(GROUP) == before
