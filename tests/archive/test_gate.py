"""No order reaches an agent before two archives have it, and no one host holds a site up."""

import pytest

from simulation.checks.archives import check_archives, gated_orders, has_synced
from skerry.agent.archive import REST_S, HostArchive
from skerry.archive.gate import MOST_HOLDERS, PATIENCE_S
from skerry.models.ports import PortRow
from skerry.runtime.errors import Conflict
from tests.archive.racks import SITE
from tests.networks.neutron import Neutron, address_of, on
from tests.networks.test_blocks import SMALL


def test_a_guest_boots_once_two_of_six_archives_have_it(make_rack):
    site = make_rack(9)
    assert len(site.holders()) == MOST_HOLDERS
    for host in site.rack:
        wait_s, holders = site.wait_s_for(host, site.launch_on(host))
        assert wait_s < 0.05
        assert 2 <= len(holders) < MOST_HOLDERS
    check_archives(site.fleet, SITE)


def test_a_launch_is_accepted_while_its_order_waits(make_rack):
    site = make_rack(3)
    for host in site.rack[1:]:
        host.agent.drive.stalled_until = site.world.now + 0.8
    began, server_id = site.world.now, site.launch_on(site.rack[0])
    assert site.world.now - began < 0.05

    wait_s, holders = site.wait_s_for(site.rack[0], server_id)
    assert 0.7 < wait_s < 0.9
    assert len(holders) >= 2


@pytest.mark.parametrize("fault", ["off", "paused", "stalled", "full"])
def test_others_take_the_place_of_the_two_that_are_called(make_rack, fault):
    site = make_rack(8)
    faulty = site.holders()[:2]
    for host in faulty:
        host.agent.drive.full = fault == "full"
        host.agent.drive.stalled_until = site.world.now + 60 * (fault == "stalled")
        {"off": host.power_off, "paused": host.agent.pause}.get(fault, tuple)()
    target = next(host for host in site.rack if host not in faulty)

    wait_s, holders = site.wait_s_for(target, site.launch_on(target))
    assert wait_s < 0.15
    assert len(holders) >= 2
    site.world.run_for(25)
    assert len(site.holders()) == MOST_HOLDERS
    assert not set(faulty) & set(site.holders())


def test_a_site_that_reaches_one_host_goes_on_with_one_archive(make_rack):
    site = make_rack(3)
    last, *others = site.rack
    for host in others:
        host.power_off()

    wait_s, holders = site.wait_s_for(last, site.launch_on(last))
    assert (wait_s < 3, holders) == (True, [last])
    wait_s, holders = site.wait_s_for(last, site.launch_on(last))
    assert (wait_s < 0.02, holders) == (True, [last])

    others[0].start()
    site.fleet.wait_until_serving()
    assert len(site.wait_s_for(last, site.launch_on(last))[1]) == 2


@pytest.mark.parametrize("left", [1, 2])
def test_many_hosts_that_fall_silent_at_once_hold_the_rest_up_only_briefly(make_rack, left):
    site = make_rack(30)
    sound = [host for host in site.rack if host not in site.holders()][-left:]
    for host in site.rack:
        if host not in sound:
            host.agent.pause()
    wait_s, holders = site.wait_s_for(sound[0], site.launch_on(sound[0]))
    assert (wait_s < PATIENCE_S, holders) == (True, sound)


def test_slow_disks_do_not_take_turns_at_holding_orders_up(make_rack):
    site = make_rack(20)
    sound, *slow = site.rack
    for host in slow:
        host.agent.drive.sync_s = (1.5, 1.5)
    assert site.wait_s_for(sound, site.launch_on(sound))[0] < PATIENCE_S
    for _ in range(15):
        site.world.run_for(2)
        assert site.wait_s_for(sound, site.launch_on(sound))[0] < 0.05


@pytest.mark.slow
def test_the_first_wait_does_not_grow_with_the_number_of_slow_disks(make_rack):
    site = make_rack(100)
    sound, *slow = site.rack
    for host in slow:
        host.agent.drive.sync_s = (1.5, 1.5)
    assert site.wait_s_for(sound, site.launch_on(sound), within_s=120)[0] < 1.5


def test_a_lone_host_stores_an_order_before_it_obeys(make_rack):
    site = make_rack(1)
    (host,) = site.rack
    host.agent.drive.sync_s = (0.3, 0.3)
    wait_s, holders = site.wait_s_for(host, site.launch_on(host))
    assert (wait_s > 0.25, holders) == (True, [host])


def test_a_lone_host_with_a_full_disk_still_removes_its_guests(make_rack):
    site = make_rack(1)
    (host,) = site.rack
    server_id = site.tenant.boot()
    host.agent.drive.full = True
    site.tenant.destroy(server_id).expect(204)
    site.world.run_until(lambda: not host.running(), 2)

    host.agent.drive.full = False
    site.world.run_for(REST_S)
    check_archives(site.fleet, SITE)


def test_a_new_leader_goes_on_with_the_same_archives(make_rack):
    site = make_rack(9)
    before = {host: host.agent.program.archive.files.extents[0].name for host in site.holders()}
    target = next(host for host in site.rack if host not in before)
    with gated_orders(site.fleet, archives=2):
        for host in site.rack:
            host.agent.pause()
        server_id = site.launch_on(target)
        site.fleet.leader(SITE).kill()
        target.agent.resume()
        site.world.run_for(2)
        assert not target.running()
        for host in site.rack:
            host.agent.resume()
        site.world.run_until(lambda: server_id in target.running(), 3)

    check_archives(site.fleet, SITE)
    assert before == {h: h.agent.program.archive.files.extents[0].name for h in site.holders()}


def test_a_host_that_greets_but_never_attaches_holds_orders_up_only_once(make_rack):
    site = make_rack(2)
    sound, broken = site.rack

    async def refuse(*_):
        raise Conflict("A guest changed while the host was attaching.")

    broken.agent.program._attach = refuse
    site.fleet.leader(SITE).program.compute.sessions.reattach(broken.name)
    assert site.wait_s_for(sound, site.launch_on(sound))[0] < PATIENCE_S + 1
    site.world.run_for(3)
    assert site.wait_s_for(sound, site.launch_on(sound))[0] < 0.05


@pytest.mark.parametrize("leaves", ["port", "address"])
def test_nothing_leaves_a_site_before_its_archive_has_that(make_fleet, leaves):
    fleet, giver, heir = make_fleet(), "site-003", "site-002"
    neutron = Neutron(fleet.tenant)
    network = neutron.network(cidr=SMALL, site=giver)
    port = neutron.port(network)
    wanted = on(port)
    if leaves == "address":
        neutron.delete("port", port).expect(204)
        wanted = {"networks": [{"uuid": network["id"], "fixed_ip": address_of(port)}]}
    fleet.world.run_for(5)

    fleet.agent(giver).drive.sync_s = (0.9, 0.9)
    began, before = fleet.world.now, fleet.leader(giver).program.homes.local.revision
    fleet.tenant.launch(site=heir, **wanted).expect(202)
    if leaves == "port":
        fleet.world.run_until(
            lambda: fleet.leader(heir).program.homes.local.row(PortRow, port["id"])
        )
    assert fleet.world.now - began > 0.9
    assert has_synced(fleet.agent(giver), before + 1)


def test_agents_that_keep_no_archive_are_served_as_before(make_rack, monkeypatch):
    async def never_open(_):
        pass

    monkeypatch.setattr(HostArchive, "open", never_open)
    site = make_rack(3)
    wait_s, holders = site.wait_s_for(site.rack[0], site.launch_on(site.rack[0]))
    assert (wait_s < 0.02, holders) == (True, [])
