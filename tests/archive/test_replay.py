"""A site that has gone back replays its newest archive by itself, and drops no change for that."""

import pytest

from simulation.checks.archives import check_archives
from simulation.fleet.client import COMPUTE
from skerry.archive import staging
from skerry.compute.restores import region_witness
from skerry.models.archives import ArchiveHold
from skerry.monitoring.reports import Ask, ask_group
from skerry.monitoring.troubles import group_troubles
from skerry.store.tables import STAGED, STAGED_WHOLE
from tests.archive.racks import SITE
from tests.compute.test_restore import back_up, kinds, restore
from tests.compute.test_restored_guests import as_if_cut
from tests.compute.test_usage import ALWAYS
from tests.networks.neutron import Neutron


@pytest.fixture
def make_site(make_rack):
    def make(hosts, seed=1):
        site = make_rack(hosts, seed)
        site.run(site.hosts.remove(None, site.host(f"{SITE}-host-01")))
        site.world.run_for(35)  # For its region's list of hosts to lose that one.
        return site

    return make


def images_of(site):
    return {node: node.drive.image() for node in site.fleet.nodes(SITE)}


def roll_back(site, images):
    for node, image in images.items():
        node.power_off()
        node.drive.restore(image)
    for node in images:
        node.start()


def boot_on(site, host, **fields):
    return site.admin.boot(1, f"{SITE}:{host.name}", **fields)


def rename(site, server_id, name):
    return site.admin.put(f"{COMPUTE}/servers/{server_id}", {"server": {"name": name}})


def fence(site, host, gives_up_disks=False):
    site.change(host.name, fenced=True, gives_up_disks=gives_up_disks)
    site.world.run_for(10)


@pytest.mark.parametrize("leader_dies_at", [None, STAGED, STAGED_WHOLE])
@pytest.mark.parametrize("is_cut", [False, True])
def test_all_survives_disks_that_go_back_unannounced(
    make_site, monkeypatch, is_cut, leader_dies_at
):
    monkeypatch.setattr(staging, "ENTRY_BYTES", 2000)
    site = make_site(8)
    tenant, admin, neutron = site.tenant, site.admin, Neutron(site.tenant)
    doomed, moved, images = tenant.boot(), boot_on(site, site.rack[0]), images_of(site)
    keyed = tenant.boot(key="once", networks="auto")
    rename(site, keyed, "renamed").expect(200)
    tenant.destroy(doomed).expect(204)
    admin.act(moved, "migrate", {"host": site.rack[1].name}).expect(202)
    admin.wait_for(moved, "VERIFY_RESIZE")
    port = neutron.port(neutron.named("network", SITE))
    site.world.run_for(0.1)
    if is_cut:
        monkeypatch.setattr(region_witness, "_ask", as_if_cut)

    roll_back(site, images)
    if leader_dies_at:
        swap = staging.Staging.swap
        monkeypatch.setattr(staging.Staging, "swap", lambda _: None)

        def has_staged():
            leader = site.fleet.current_leader(SITE)
            view = leader and leader.program.homes.replica.view
            return view and next(view.scan(leader_dies_at, leader_dies_at + b"\xff"), None)

        site.world.run_until(has_staged, 20)
        (leader := site.fleet.current_leader(SITE)).kill()
        monkeypatch.setattr(staging.Staging, "swap", swap)
        leader.start()
    site.world.run_for(20)

    assert tenant.show(keyed).expect(200).server["name"] == "renamed"
    assert tenant.launch(key="once", networks="auto").expect(202).id == keyed
    tenant.show(doomed).expect(404)
    assert neutron.show("port", port) == port
    admin.act(moved, "revertResize").expect(202)
    admin.wait_for(moved, "ACTIVE")
    assert kinds(site) == {}
    assert not list(site.fleet.leader(SITE).program.homes.replica.view.scan(STAGED, b"\0t"))
    check_archives(site.fleet, SITE)


def test_no_change_is_taken_between_a_power_cut_and_the_replay(make_site, monkeypatch):
    site = make_site(3)
    old, images = boot_on(site, site.rack[0]), images_of(site)
    new = boot_on(site, site.rack[1])
    monkeypatch.setattr(region_witness, "_ask", as_if_cut)
    for host in site.rack:
        host.agent.kill()
    roll_back(site, images)
    site.world.run_for(8)
    rename(site, old, "blind").expect(503)
    site.admin.destroy(old).expect(503)
    for host in site.rack:
        host.agent.start()
    site.world.run_for(10)
    assert [site.admin.show(each).expect(200).server["name"] for each in (old, new)] == ["vm"] * 2


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_no_read_that_waits_for_the_leader_gets_404_from_disks_that_went_back(make_site, seed):
    site = make_site(2, seed)
    images = images_of(site)
    server_id = boot_on(site, site.rack[0])
    roll_back(site, images)
    path, replies = f"{COMPUTE}/servers/{server_id}/os-instance-actions", []
    for _ in range(100):
        site.world.run_for(0.02)
        replies += (site.admin.at(node.name).begin("GET", path) for node in images if node.program)
    assert {reply.result().status for reply in replies} <= {200, 503}


def test_a_host_that_is_given_up_is_done_without_and_stays_fenced(make_site):
    site = make_site(4)
    backup, server_id = back_up(site), boot_on(site, lost := site.rack[0])
    site.world.run_for(2.1)
    lost.power_off()
    restore(site, backup)
    assert lost.name.encode() in site.admin.show(server_id).expect(503).body
    fence(site, lost, gives_up_disks=True)
    assert site.host_of(server_id) == lost.name
    site.admin.act(server_id, "evacuate", {}).expect(200)
    site.admin.wait_for(server_id, "ACTIVE")


@pytest.mark.parametrize("hosts", [3, 4])
@pytest.mark.parametrize("fate", ["returns", "given up"])
def test_a_fence_gives_up_no_archive_that_may_be_the_only_one(make_site, fate, hosts):
    site = make_site(hosts)
    away, knowing, backup = site.rack[:2], site.rack[2:], back_up(site)
    for host in away:
        host.agent.kill()
    site.world.run_for(30)
    server_id = boot_on(site, knowing[0])
    for host in knowing:
        host.agent.kill()
    restore(site, backup)
    for host in away:
        host.agent.start()
    for host in knowing:
        fence(site, host)
    site.admin.show(server_id).expect(503)
    site.admin.launch().expect(503)

    for host in knowing if fate == "given up" else knowing[1:]:
        fence(site, host, gives_up_disks=True)
    site.admin.launch().expect(202 if fate == "given up" else 503)
    knowing[0].agent.start()
    site.world.run_for(10)
    site.admin.show(server_id).expect(200 if fate == "returns" else 404)
    assert server_id in knowing[0].running()


@pytest.fixture
def forked(make_site, monkeypatch):
    """A cut site has gone on after its disks went back, without the only host that knew more."""
    site = make_site(2)
    first, late = site.rack
    old, images = boot_on(site, first), images_of(site)
    first.agent.kill()
    site.world.run_for(30)
    lost = [boot_on(site, late) for _ in range(12)]
    late.agent.kill()
    monkeypatch.setattr(region_witness, "_ask", as_if_cut)
    roll_back(site, images)
    first.agent.start()
    site.world.run_for(10)
    rename(site, old, "later").expect(200)
    site.world.run_for(10)
    return site, old, lost


def test_a_late_host_undoes_no_later_change_and_loses_no_guest(forked):
    site, old, lost = forked
    site.rack[1].agent.start()
    site.world.run_for(15)
    assert site.admin.show(old).expect(200).server["name"] == "later"
    assert kinds(site) == dict.fromkeys(lost, "unknown_guest")
    assert set(site.rack[1].running()) == set(lost)
    assert b"may lack usage" in site.admin.get(f"{COMPUTE}/os-simple-tenant-usage?{ALWAYS}").body


def test_a_later_restore_does_not_take_the_longer_history_that_was_abandoned(forked):
    site, old, _ = forked
    backup = back_up(site)
    rename(site, old, "last").expect(200)
    site.world.run_for(1)
    restore(site, backup)
    site.rack[1].agent.start()
    site.world.run_for(15)
    assert site.admin.show(old).expect(200).server["name"] == "last"


def test_a_site_in_doubt_replaces_no_archive_while_nothing_needs_it(make_site, monkeypatch):
    site = make_site(2)
    first, late = site.rack
    images = images_of(site)
    first.agent.kill()
    site.world.run_for(30)
    server_id = boot_on(site, late)
    late.agent.kill()
    monkeypatch.setattr(region_witness, "_ask", as_if_cut)
    roll_back(site, images)
    first.agent.start()
    site.world.run_for(60)
    assert site.store.get(ArchiveHold, SITE)
    late.agent.start()
    site.world.run_for(10)
    assert site.admin.show(server_id).expect(200).server["status"] == "ACTIVE"


def test_the_doctor_names_a_site_with_too_few_archives(make_site):
    def troubles():
        report = site.run(ask_group(site.fleet.operator.program, SITE, Ask(None), 2.0))
        return [each.kind for each in group_troubles(SITE, report)]

    site = make_site(3)
    assert troubles() == []
    for host in site.rack[1:]:
        host.agent.drive.full = True
    boot_on(site, site.rack[0])
    site.world.run_for(40)
    assert troubles() == ["archives"]
    site.rack[1].agent.drive.full = False
    site.world.run_for(20)
    assert troubles() == []
