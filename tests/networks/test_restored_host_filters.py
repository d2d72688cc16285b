"""What real hosts keep through their site's restore."""

import pytest

from skerry.agent.guard.protocol import Order
from skerry.agent.guard.service import _after
from skerry.compute.filters import FILTERS, FilterPoll
from skerry.compute.filters.protocol import HeldFilters
from skerry.models.filters import Filters
from skerry.models.hosts import Address
from skerry.models.ports import SHARED_OUTLET, Outlet
from tests.compute.test_adoption import go_back
from tests.compute.test_filters import asking, told
from tests.compute.test_restore import back_up
from tests.networks.neutron import SSH, in_groups, path_of
from tests.networks.test_far_ports import EAST, NORTH, WEST
from tests.networks.test_far_ports import boot as boot


@pytest.mark.parametrize("is_in_backup", [True, False])
def test_a_restored_site_holds_the_outlet_that_its_host_keeps(fleet, boot, neutron, is_in_backup):
    network = neutron.network()
    guest = boot(WEST, network)
    backups = [back_up(site := guest.site)]
    router_id = neutron.router(network)["id"]
    for _ in range(2):  # The first poll sets off the outlet's claim.
        fleet.world.run_for(3)
        (router,) = guest.filters.routers.values()
    backups.append(back_up(site))
    fleet.cut(WEST)
    go_back(site, backups[is_in_backup])
    outlet = router.outside.outlet
    poll = FilterPoll(frozenset([guest.host]), b"", {router.mac: outlet})
    site.agent.run(site.agent.program._rpc.call_group(WEST, FILTERS, poll, 5))
    assert site.store.get(Address, outlet)
    fleet.heal()
    for _ in range(2):
        fleet.world.run_for(15)
        routers = list(guest.filters.routers.values())
    assert routers == [router]
    held = (o for o in site.store.query(Outlet) if o.router_id != SHARED_OUTLET)
    assert [(o.router_id, o.address) for o in held] == [(router_id, outlet)]


@pytest.mark.parametrize("is_in_backup", [True, False])
def test_a_restore_takes_no_way_to_a_silent_site_from_a_host(fleet, boot, neutron, is_in_backup):
    west = boot(WEST, network := neutron.network())
    backups = [back_up(west.site)]
    east, north = boot(EAST, network), boot(NORTH, network)
    backups.append(back_up(west.site))
    way, held = east.way, west.filters

    def ways_of_the_host():
        nonlocal held
        fleet.world.run_for(20)
        held = _after(held, Order("site0", west.filters, frozenset([west.id])))
        return {each for segment in held.networks.values() for each in segment.far}

    fleet.cut(EAST)
    neutron.destroy(north.id)
    go_back(west.site, backups[is_in_backup])
    assert ways_of_the_host() == ways_of_the_host() == {way}
    fleet.heal()
    fleet.world.run_for(15)
    neutron.destroy(east.id)
    assert ways_of_the_host() == set()


@pytest.mark.parametrize("is_restored", [False, True])
def test_far_members_outlast_a_restore_while_the_region_is_down(
    fleet, boot, neutron, monkeypatch, is_restored
):
    network, web = neutron.network(), neutron.make("security_group", name="web")
    neutron.allow(web, remote_group_id=web["id"]).expect(201)
    east, west = (boot(site, network, **in_groups("web")) for site in (EAST, WEST))
    backup, (region,) = back_up(west.site), fleet.regions
    for node in fleet.nodes(region):
        node.power_off()
    with monkeypatch.context() as impatient:
        impatient.setattr(fleet, "wait_until_serving", lambda: fleet.world.run_for(10))
        if is_restored:
            go_back(west.site, backup)
    fleet.world.run_for(40)
    admitted = east.admits(west), west.admits(east)
    for node in fleet.nodes(region):
        node.start()
    fleet.world.run_for(60)
    assert admitted == (True, True) and east.admits(west)


def test_no_restore_gives_a_host_back_a_rule_that_it_has_dropped(fleet, boot, neutron):
    """Its site is cut, and loses its nodes' disks, as soon as that host has heard."""
    web = neutron.make("security_group", name="web")
    rule = neutron.allow(web, **SSH).expect(201).json["security_group_rule"]
    west = boot(WEST, neutron.network(), **in_groups("web"))

    def ports_in(filters):
        return [each.ports for group in filters.groups.values() for each in group.rules]

    backup = back_up(west.site)
    west.site.agent.drive.sync_s = (0.3, 0.3)
    poll = west.site.agent.begin(asking(west.site, west.host, told(west.site, west.host).digest))
    fleet.tenant.begin("DELETE", path_of("security_group_rule", rule))
    assert (22, 22) not in ports_in(poll.result().filters)
    west.site.agent.power_off()
    fleet.cut(WEST)
    go_back(west.site, backup)
    after = west.filters
    assert after.groups and (22, 22) not in ports_in(after)


def test_nor_does_one_from_archives_that_had_stalled(fleet, boot, neutron):
    web = neutron.make("security_group", name="web")
    rule = neutron.allow(web, **SSH).expect(201).json["security_group_rule"]
    west, held = boot(WEST, neutron.network(), **in_groups("web")), HeldFilters()
    agent, backup, enforced = west.site.agent, back_up(west.site), Filters()

    def renewed_ports():
        nonlocal enforced
        agent.run(held.renew(agent.program._rpc, frozenset([west.host]), {}))
        enforced = _after(enforced, Order("site0", held.news.filters, frozenset([west.id])))
        return [each.ports for group in enforced.groups.values() for each in group.rules]

    assert (22, 22) in renewed_ports()
    prompt, agent.drive.sync_s = agent.drive.sync_s, (20.0, 20.0)
    neutron.delete("security_group_rule", rule).expect(204)
    assert (22, 22) not in renewed_ports()
    agent.power_off()
    agent.drive.sync_s = prompt
    fleet.cut(WEST)
    go_back(west.site, backup)
    for _ in range(3):
        assert (ports := renewed_ports()) and (22, 22) not in ports
    fleet.heal()
    fleet.world.run_for(15)
    assert (22, 22) not in renewed_ports() and held.news.plans_at > west.site.store.restored_at
