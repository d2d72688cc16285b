"""A restore brings back no host that was removed since the backup, nor its deleted servers."""

import pytest

from simulation.fleet import Fleet, Layout
from simulation.fleet.desk import Desk
from simulation.fleet.racks import add_rack
from skerry.compute.servers.lifecycle import NO_GUEST
from skerry.compute.site import rosters
from skerry.listing import deletions
from skerry.mapper import replace
from skerry.models.hosts import Host
from skerry.operator.install.inventory import Machine
from skerry.operator.repair import backups
from skerry.runtime.errors import Unavailable
from tests.compute.sites import HOST_1, Site
from tests.compute.test_recalled_deletes import delete
from tests.compute.test_restore import back_up, restore
from tests.compute.test_restored_guests import do, migrate


class AttendedSite(Site):
    def __init__(self, fleet, desk):
        super().__init__(fleet.start())
        self.desk, self._crew = desk, desk.crew(print)

    def restore_by_hand(self, backup):
        """As the operator does, who also names the site's hosts."""
        self.run(backups.restore(self._crew, self.name, backup, even_if_serving=True))


@pytest.fixture
def attended(world):
    fleet = Fleet(world, Layout(sites=1))
    with Desk.opened(fleet, lambda *_: None) as desk:
        yield AttendedSite(fleet, desk)


@pytest.mark.parametrize("is_removed", [False, True])
def test_a_server_stays_deleted_whatever_became_of_its_host(attended, is_removed):
    site = attended
    host, *_ = add_rack(site.fleet, site.name, 3)
    server_id, backup = site.admin.boot(1, f"{site.name}:{host.name}"), back_up(site)
    delete(site, server_id)
    site.world.run_for(5)
    if is_removed:
        site.run(site.hosts.remove(None, site.host(host.name)))
        host.power_off()
    site.world.run_for(5)
    site.restore_by_hand(backup)
    site.world.run_for(30)
    if is_removed and site.store.get(Host, host.name):
        site.change(host.name, fenced=True)
        site.world.run_for(15)
        site.run(site.hosts.evacuate(None, site.host(host.name)))
        site.world.run_for(15)
    assert site.admin.show(server_id).status == 404


def remove(site, host):
    site.run(site.hosts.remove(None, site.host(host.name)))
    host.power_off()
    site.world.run_for(5)


@pytest.mark.parametrize("was", ["at rest", "leaving", "arriving", "evacuated"])
def test_the_host_goes_again_and_its_moved_server_stays_where_it_went(attended, was):
    site = attended
    (host,) = add_rack(site.fleet, site.name, 1)
    first = HOST_1 if was == "arriving" else host.name
    server_id = site.admin.boot(1, f"{site.name}:{first}")
    if was in ("leaving", "arriving"):
        migrate(site, server_id, HOST_1 if was == "leaving" else host.name)
    backup = back_up(site)
    if was == "evacuated":
        host.power_off()
        site.change(host.name, fenced=True)
        do(site, server_id, "evacuate", {"host": HOST_1})
    else:
        if was == "at rest":
            migrate(site, server_id, HOST_1)
        do(site, server_id, "revertResize" if was == "arriving" else "confirmResize")
    site.world.run_for(2)
    remove(site, host)
    site.restore_by_hand(backup)
    site.world.run_for(30)
    assert site.store.get(Host, host.name) is None
    assert site.admin.show(server_id).server["status"] == "ACTIVE"
    assert site.powers_of(server_id) == {HOST_1: "running"} and site.host_of(server_id) == HOST_1
    site.admin.boot()
    assert site.findings() == []


@pytest.mark.parametrize("is_restored_twice", [False, True])
def test_a_server_whose_delete_the_site_had_forgotten_stays_deleted(
    attended, monkeypatch, is_restored_twice
):
    """And one that moved away stays, though its new host has lost its guest."""
    site = attended
    monkeypatch.setattr(deletions, "MAX_KEPT", 1)
    (host,) = add_rack(site.fleet, site.name, 1)
    deleted, moved = (site.admin.boot(1, f"{site.name}:{host.name}") for _ in range(2))
    backup = back_up(site)
    delete(site, deleted)
    migrate(site, moved, HOST_1)
    do(site, moved, "confirmResize")
    delete(site, site.admin.boot(1, f"{site.name}:{HOST_1}"))
    site.world.run_for(15)
    remove(site, host)
    (guest,) = site.guests_of(moved).values()
    site.agent.kill()
    site.hypervisor._place(HOST_1, replace(guest, power="absent"))
    for _ in range(1 + is_restored_twice):
        site.agent.kill()
        site.restore_by_hand(backup)
        site.agent.start()
        site.world.run_for(30)
        site.admin.show(deleted).expect(404)
        assert site.admin.show(moved).server["fault"]["message"] == NO_GUEST
        assert site.store.get(Host, host.name) is None
    delete(site, moved)
    assert site.findings() == []


@pytest.mark.parametrize("is_forgotten", [False, True])
@pytest.mark.parametrize("awaited_as", ["another host is dead", "no command was given"])
def test_evacuating_a_removed_host_that_is_awaited_starts_no_deleted_server(
    attended, monkeypatch, awaited_as, is_forgotten
):
    site = attended
    if is_forgotten:
        monkeypatch.setattr(deletions, "MAX_KEPT", 1)
    host, other, *_ = add_rack(site.fleet, site.name, 3)
    deleted, backup = site.admin.boot(1, f"{site.name}:{host.name}"), back_up(site)
    delete(site, deleted)
    delete(site, site.admin.boot(1, f"{site.name}:{HOST_1}"))
    site.world.run_for(15)
    remove(site, host)
    if awaited_as == "another host is dead":
        other.power_off()
        site.restore_by_hand(backup)
        dead = host, other
    else:
        restore(site, backup)
        dead = (host,)
    site.world.run_for(30)
    for each in dead:
        if site.store.get(Host, each.name):
            site.change(each.name, fenced=True)
    site.world.run_for(15)
    site.admin.act(deleted, "evacuate", {}).expect(404)
    for each in dead:
        if site.store.get(Host, each.name):
            site.run(site.hosts.remove(None, site.host(each.name)))
    site.admin.show(deleted).expect(404)
    assert site.findings() == []


def test_a_server_that_outlived_a_removed_host_is_evacuated(attended, monkeypatch):
    """It had moved to another host, which is dead."""
    site = attended
    monkeypatch.setattr(deletions, "MAX_KEPT", 1)
    host, other, *_ = add_rack(site.fleet, site.name, 3)
    moved, backup = site.admin.boot(1, f"{site.name}:{host.name}"), back_up(site)
    migrate(site, moved, other.name)
    do(site, moved, "confirmResize")
    for _ in range(2):
        delete(site, site.admin.boot(1, f"{site.name}:{HOST_1}"))
    remove(site, host)
    other.power_off()
    site.restore_by_hand(backup)
    site.world.run_for(30)
    site.change(other.name, fenced=True)
    site.world.run_for(15)
    site.run(site.hosts.evacuate(None, site.host(other.name)))
    site.world.run_for(15)
    assert site.admin.show(moved).server["status"] == "ACTIVE"


@pytest.mark.parametrize("in_a_restore", [False, True])
def test_a_host_that_rejoined_under_its_name_is_awaited(attended, in_a_restore):
    site = attended
    (host,) = add_rack(site.fleet, site.name, 1)
    backup = back_up(site)
    remove(site, host)
    if in_a_restore:
        site.agent.kill()
        site.restore_by_hand(backup)
    host.start()
    site.world.run_for(10)
    if in_a_restore:
        site.agent.start()
        site.world.run_for(20)
    server_id = site.admin.boot(1, f"{site.name}:{host.name}")
    host.power_off()
    site.world.run_for(5)
    site.restore_by_hand(backup)
    site.world.run_for(30)
    site.admin.launch().expect(503)
    host.start()
    site.world.run_for(10)
    assert site.host_of(server_id) == host.name


def test_a_host_that_the_operator_names_is_awaited_whatever_the_notes_say(attended):
    site = attended
    (host,) = add_rack(site.fleet, site.name, 1)
    backup = back_up(site)
    remove(site, host)
    site.agent.kill()
    site.desk.enrolled(
        Machine(host.name, "agent", site.name, "", hosts=tuple(host.hypervisor.hosts))
    )
    host.start()
    site.world.run_for(30)
    server_id = site.admin.boot(1, f"{site.name}:{host.name}")
    host.power_off()
    site.restore_by_hand(backup)
    site.agent.start()
    site.world.run_for(30)
    site.admin.show(server_id).expect(503)


@pytest.mark.parametrize("is_cut", [False, True])
def test_a_host_is_awaited_though_no_other_was_told_that_it_rejoined(site, monkeypatch, is_cut):
    async def never(*_):
        raise Unavailable("The region is out of reach.")

    (host,) = add_rack(site.fleet, site.name, 1)
    backup = back_up(site)
    remove(site, host)
    site.agent.kill()
    host.start()
    site.world.run_for(30)
    server_id = site.admin.boot(1, f"{site.name}:{host.name}")
    site.world.run_for(5)
    host.power_off()
    if is_cut:
        monkeypatch.setattr(rosters, "_take_back_hosts", never)
    restore(site, backup)
    site.agent.start()
    site.world.run_for(30)
    site.admin.show(server_id).expect(503)
    host.start()
    site.world.run_for(10)
    assert site.host_of(server_id) == host.name


@pytest.mark.parametrize("has_rejoined", [False, True])
def test_a_site_that_goes_back_by_itself_removes_no_host(site, monkeypatch, has_rejoined):
    """Its region and its other hosts have heard of the removal, and of nothing since."""
    (host,) = add_rack(site.fleet, site.name, 1)
    moved, backup = site.admin.boot(1, f"{site.name}:{host.name}"), back_up(site)
    migrate(site, moved, HOST_1)
    do(site, moved, "confirmResize")
    remove(site, host)
    site.world.run_for(30)
    site.agent.kill()
    if has_rejoined:
        with monkeypatch.context() as cut:
            cut.setattr(rosters, "region_doubt", lambda *_: 1)
            host.start()
            site.world.run_for(30)
            server_id = site.admin.boot(1, f"{site.name}:{host.name}")
            host.power_off()
            restore(site, backup)
    else:
        restore(site, backup)
    site.agent.start()
    site.world.run_for(30)
    if has_rejoined:
        site.admin.show(server_id).expect(503)
        host.start()
        site.world.run_for(10)
        assert site.host_of(server_id) == host.name
    else:
        site.admin.launch().expect(503)
        site.change(host.name, fenced=True)
        site.world.run_for(5)
        site.run(site.hosts.remove(None, site.host(host.name)))
    site.admin.boot(key="new")
    assert site.powers_of(moved) == {HOST_1: "running"}
