"""Volumes on hosts that fail, leave or are forgotten."""

from copy import deepcopy

import pytest

from simulation.fleet.racks import add_rack
from simulation.fleet.volumes import Cinder, Storage
from skerry.compute.attachments.volumes.hosts import COPYING_AT_ONCE
from skerry.models.volumes import Volume
from skerry.runtime.errors import Conflict
from tests.compute.sites import Site
from tests.compute.test_restore import back_up, restore


class Rack:
    """Three hosts, and a server that writes to a volume."""

    def __init__(self, fleet, **fields):
        self.site, self.cinder, self.world = Site(fleet), Cinder(fleet.tenant), fleet.world
        self.site.change("site-001-host-01", disabled=True)
        self.storage = Storage(add_rack(fleet, "site-001", 3), fleet.world.random_for("copies"))
        fleet.wait_until_serving()
        self.server_id = fleet.tenant.boot()
        self.id = self.cinder.make(**fields)
        self.cinder.attach(self.id, self.server_id).expect(200)
        assert self.writes_after(3)

    @property
    def volume(self):
        return self.site.store.get(Volume, self.id)

    def writes_after(self, seconds):
        for _ in range(seconds):
            self.storage.let_guests_write()
            self.world.run_for(1)
        return self.id in self.storage.let_guests_write()

    def assert_whole(self):
        files = self.storage.files_of(self.id)
        assert sorted(files) == sorted(self.volume.current) and len(files) == 2
        assert all(file == self.storage.known[self.id] for file in files.values())

    def kinds_found(self):
        return [each.kind for each in self.site.findings() if each.subject == self.id]


@pytest.fixture
def rack(make_fleet):
    return Rack(make_fleet(sites=1, hosts=1))


def test_writes_wait_for_a_dead_copy_to_be_dropped_and_another_is_made(rack):
    first, second = rack.volume.current
    rack.storage.hosts[second].power_off()
    assert not rack.writes_after(0)
    assert rack.writes_after(10)
    assert rack.volume.current[0] == first and second not in rack.volume.current
    rack.storage.hosts[second].host.start()
    assert rack.writes_after(5)
    rack.assert_whole()


def test_a_site_with_no_majority_holds_writes_only_if_a_copy_fails(rack):
    nodes = rack.site.fleet.nodes("site-001")[:2]
    for node in nodes:
        node.kill()
    assert rack.writes_after(20)
    rack.storage.hosts[list(rack.storage.files_of(rack.id))[-1]].host.set_cut(True)
    assert not rack.writes_after(20)
    nodes[0].start()
    rack.site.fleet.heal()
    for copies in rack.storage.hosts.values():
        copies.host.set_cut(False)
    assert rack.writes_after(20)


def test_an_evacuation_takes_the_volume_along(rack):
    home = rack.volume.front
    rack.storage.hosts[home].power_off()
    rack.site.change(home, fenced=True)
    rack.site.admin.act(rack.server_id, "evacuate", {}).expect(200)
    assert rack.writes_after(20)
    assert rack.volume.front == rack.site.host_of(rack.server_id) != home
    assert rack.kinds_found() == []


@pytest.mark.parametrize(
    "action", [("os-migrateLive", {"host": None, "block_migration": "auto"}), ("migrate", None)]
)
def test_a_migration_takes_the_volume_along(rack, action):
    home = rack.volume.front
    rack.site.admin.act(rack.server_id, *action).expect(202)
    assert rack.writes_after(5)
    assert rack.volume.front == rack.site.host_of(rack.server_id) != home
    rack.assert_whole()


def test_copies_leave_a_disabled_host_before_it_can_be_removed(rack):
    _, second = rack.volume.current
    with pytest.raises(Conflict, match=rack.id):
        rack.site.run(rack.site.hosts.remove(None, rack.site.host(second)))
    rack.site.change(second, disabled=True)
    for _ in range(10):
        rack.writes_after(1)
        assert len(rack.volume.current) == 2
    rack.assert_whole()
    rack.site.run(rack.site.hosts.remove(None, rack.site.host(second)))


def test_a_last_copy_is_never_given_up(make_fleet):
    rack = Rack(make_fleet(sites=1, hosts=1), volume_type="single-copy")
    copies = rack.storage.hosts[home := rack.volume.front]
    copies.power_off()
    rack.site.change(home, fenced=True)
    assert b"no copy" in rack.site.admin.act(rack.server_id, "evacuate", {}).expect(409).body
    rack.world.run_for(20)
    assert rack.kinds_found() == ["short_volume"]
    copies.host.start()
    rack.site.change(home, fenced=False)
    file = copies.files.pop(rack.id)
    assert not rack.writes_after(5)
    assert (rack.cinder.show(rack.id)["status"], rack.kinds_found()) == ("error", ["failed_volume"])
    copies.files[rack.id] = file
    assert rack.writes_after(5) and rack.cinder.show(rack.id)["status"] == "in-use"


def test_a_restore_knows_which_copy_was_dropped_after_its_backup(rack):
    backup, (_, second) = back_up(rack.site), rack.volume.current
    rack.storage.hosts[second].power_off()
    assert rack.writes_after(10)
    restore(rack.site, backup)
    rack.storage.hosts[second].host.start()
    assert rack.writes_after(30)
    assert second not in rack.volume.current
    rack.assert_whole()


def test_a_host_makes_only_a_few_copies_at_a_time(rack):
    ids, most = [rack.cinder.make("site-001") for _ in range(20)], 0
    rack.site.change(leaving := rack.volume.current[1], disabled=True)
    for _ in range(120):
        rack.world.run_for(0.5)
        volumes = [rack.site.store.get(Volume, each) for each in ids]
        most = max(most, sum(bool(volume.joining) for volume in volumes))
    assert 0 < most <= 2 * COPYING_AT_ONCE
    assert not any(leaving in volume.current for volume in volumes)


def test_a_restore_with_no_archive_never_serves_a_copy_that_was_dropped(no_archives, make_fleet):
    rack = Rack(make_fleet(sites=1, hosts=1))
    backup, (first, second) = back_up(rack.site), rack.volume.current
    rack.site.admin.act(rack.server_id, "os-stop").expect(202)
    rack.writes_after(2)
    rack.storage.hosts[second].power_off()
    rack.site.admin.act(rack.server_id, "os-start").expect(202)
    assert rack.writes_after(15)
    restore(rack.site, backup)
    rack.storage.hosts[second].host.start()
    rack.writes_after(30)
    assert (rack.cinder.show(rack.id)["status"], rack.kinds_found()) == ("error", ["failed_volume"])
    rack.site.change(first, fenced=True)
    rack.site.admin.act(rack.server_id, "evacuate", {}).expect(409)
    rack.writes_after(30)
    assert rack.storage.known[rack.id] <= rack.storage.files_of(rack.id)[first]


def test_either_host_is_enough_if_both_die_once_the_other_is_fenced(rack):
    first, second = rack.volume.current
    for name in (first, second):
        rack.storage.hosts[name].power_off()
    rack.site.change(first, fenced=True)
    rack.world.run_for(30)
    rack.storage.hosts[first].host.start()
    rack.site.change(first, fenced=False)
    assert not rack.writes_after(30)
    assert rack.kinds_found() == ["short_volume"]
    rack.site.change(second, fenced=True)
    assert rack.writes_after(10)


def test_a_fence_that_was_lifted_is_in_no_order(make_fleet):
    rack = Rack(make_fleet(sites=1, hosts=1), volume_type="single-copy")
    (copies := rack.storage.hosts[home := rack.volume.front]).power_off()
    rack.site.change(home, fenced=True)
    rack.world.run_for(5)
    copies.host.start()
    rack.world.run_for(5)
    assert copies.orders[rack.id].fenced == (home,)
    rack.site.change(home, fenced=False)
    rack.world.run_for(5)
    assert copies.orders[rack.id].fenced == ()


def test_a_host_with_an_old_disk_is_refused_and_then_its_copy_is_made_again(rack):
    copies = rack.storage.hosts[second := rack.volume.current[1]]
    agent = copies.host.agent
    rack.writes_after(10)
    old = deepcopy((agent.drive.files, copies.orders, copies.files))
    rack.cinder.extend(rack.id, 2).expect(202)
    assert rack.writes_after(15)
    agent.kill()
    agent.drive.files, copies.orders, copies.files = old
    agent.start()
    rack.world.run_for(1)
    assert rack.site.host(second).refusal == "incomplete_disk"
    rack.site.run(rack.site.hosts.accept_disk(None, rack.site.host(second)))
    assert second not in rack.volume.current
    assert rack.writes_after(30)
    rack.assert_whole()


def test_a_volume_that_is_detached_from_two_dead_hosts_needs_only_one_of_them(rack):
    first, second = rack.volume.current
    for name in (first, second):
        rack.storage.hosts[name].power_off()
        rack.site.change(name, fenced=True)
    rack.cinder.detach(rack.id, rack.server_id).expect(202)
    rack.storage.hosts[second].host.start()
    rack.site.change(second, fenced=False)
    rack.world.run_for(5)
    rack.cinder.attach(rack.id, rack.site.tenant.boot()).expect(200)
    assert rack.writes_after(10)


def test_a_drain_waits_for_copies_to_leave_and_fails_for_a_last_one_that_cannot(rack):
    site, (_, second) = rack.site, rack.volume.current

    def outcome(host):
        return site.run(site.hosts.outcome(None, site.host(host), ()))

    site.run(site.hosts.drain(None, site.host(second)))
    assert list(outcome(second).waiting) == [rack.id]
    rack.writes_after(10)
    assert second not in rack.volume.current
    assert not (outcome(second).waiting or outcome(second).failed)
    first, last = rack.volume.current
    site.change(first, disabled=True)
    assert not (outcome(first).waiting or outcome(first).failed)
    site.change(last, disabled=True)
    assert list(outcome(last).failed) == [rack.id]
