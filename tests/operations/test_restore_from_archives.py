"""`skerry group restore SITE` with no file, on a simulated site."""

import pytest

from simulation.checks.archives import check_archives
from simulation.fleet.client import COMPUTE
from simulation.fleet.racks import add_rack
from skerry.archive import hearing, offers
from skerry.archive.files import MAGIC, pieces_in
from skerry.archive.pieces import Opener
from skerry.mapper import replace
from skerry.node.care.orders import Restore
from skerry.operator.install.inventory import Machine
from skerry.operator.repair import backups
from skerry.operator.repair.backups import restore_from_archives
from skerry.runtime.errors import Conflict, Invalid, OutcomeUnknown, Unavailable
from skerry.store.frames import FrameWriter
from tests.archive.racks import SITE, RackSite
from tests.compute.sites import cores_used
from tests.compute.test_adoption import shown
from tests.networks.neutron import Neutron


@pytest.fixture
def office(make_office, monkeypatch):
    monkeypatch.setattr(offers, "READ_BYTES", 5000)
    return make_office(sites=3, hosts=1)


@pytest.fixture
def site(office):
    site = RackSite(office.fleet, add_rack(office.fleet, SITE, 8))
    for name, hypervisor in {
        site.agent.name: site.hypervisor,
        **{host.name: host.hypervisor for host in site.rack},
    }.items():
        office.desk.enrolled(Machine(name, "agent", SITE, hosts=tuple(hypervisor.hosts)))
    site.agent.drive.full = True  # So that only the rack's hosts keep archives.
    site.tenant.destroy(site.tenant.boot(site=SITE)).expect(204)
    site.world.run_for(5)
    return site


def lose_disks(site, but=None):
    nodes = site.fleet.nodes(SITE)
    for node in nodes:
        node.kill()
        node.boot_memory.content = None
    for node in nodes:
        if node is not but:
            node.drive.wipe()
        node.start()
    site.world.run_for(1)


def restore(office, *given_up):
    done = office.run(restore_from_archives, SITE, given_up)
    office.world.run_for(10)
    return done


def boot_alone(site):
    """Returns a server, and the only two hosts whose archives have it."""
    holders = site.holders()
    host = next(host for host in site.rack if host not in holders)
    server_id = site.launch_on(host)
    _, knowing = site.wait_s_for(host, server_id)
    lose_disks(site)
    assert len(knowing) == 2
    return server_id, knowing


def test_all_that_the_site_did_survives_the_loss_of_every_nodes_disk(office, site):
    tenant, admin, neutron = site.tenant, site.admin, Neutron(site.tenant)
    first, second = site.rack[:2]
    doomed, moved = tenant.boot(site=SITE), admin.boot(1, f"{SITE}:{first.name}")
    keyed = tenant.boot(site=SITE, key="once", networks="auto")
    tenant.put(f"{COMPUTE}/servers/{keyed}", {"server": {"name": "renamed"}}).expect(200)
    tenant.act(keyed, "lock").expect(202)
    tenant.destroy(doomed).expect(204)
    admin.act(moved, "migrate", {"host": second.name}).expect(202)
    admin.wait_for(moved, "VERIFY_RESIZE")
    port = neutron.port(neutron.named("network", SITE))
    admin.post(f"{COMPUTE}/os-aggregates", {"aggregate": {"name": "ssd"}}).expect(200)
    before = shown(site, keyed)
    site.world.run_for(2.1)

    lose_disks(site)
    assert not restore(office).was_resumed

    assert shown(site, keyed) == before
    assert tenant.launch(site=SITE, key="once", networks="auto").expect(202).id == keyed
    tenant.show(doomed).expect(404)
    assert neutron.show("port", port) == port
    assert [a["name"] for a in admin.get(f"{COMPUTE}/os-aggregates").json["aggregates"]] == ["ssd"]
    admin.act(moved, "revertResize").expect(202)
    admin.wait_for(moved, "ACTIVE")
    site.world.run_for(2)
    assert (moved in first.running(), moved in second.running()) == (True, False)
    assert (site.findings(), cores_used(tenant)) == ([], 1)
    check_archives(site.fleet, SITE)


def test_a_guest_that_has_only_just_started_has_its_record_without_any_one_host(office, site):
    server_id, (lost, _) = boot_alone(site)
    lost.power_off()
    with pytest.raises(OutcomeUnknown, match=f"{lost.name} may hold the newest"):
        restore(office)
    with pytest.raises(Invalid, match="no enrolled host"):
        restore(office, "no-such-host")

    restore(office, lost.name)
    site.change(lost.name, fenced=True)
    site.admin.wait_for(server_id, "ACTIVE")


def test_a_second_restore_does_not_take_what_the_first_gave_up(office, site):
    server_id, knowing = boot_alone(site)
    for host in knowing:
        host.agent.kill()
    restore(office, *(host.name for host in knowing))
    later = site.store.restored_at

    lose_disks(site)
    for host in knowing:
        host.start()
    restore(office)
    assert site.store.restored_at > later
    assert [(each.kind, each.subject) for each in site.findings()] == [("unknown_guest", server_id)]


def overstate_an_archive(site):
    agent = next(h.agent for h in site.rack if h.agent.program.archive.files.extents)
    name = agent.program.archive.files.extents[-1].name
    agent.kill()
    *pieces, last = pieces_in(bytes(agent.drive.files[name]))
    pieces.append(replace(last, label=replace(last.label, revision=10**6)))
    writer = FrameWriter(bytes(8))
    agent.drive.files[name] = bytearray(writer.header(MAGIC) + b"".join(map(writer.frame, pieces)))
    agent.start()
    return agent


def test_an_archive_that_claims_more_than_it_has_is_not_passed_over_in_silence(office, site):
    server_id, _ = boot_alone(site)
    agent = overstate_an_archive(site)

    with pytest.raises(Conflict, match=f"{agent.name} has the newest archive.*altered"):
        restore(office)
    restore(office, agent.name)
    site.admin.wait_for(server_id, "ACTIVE")


def test_a_surviving_replica_adds_the_writes_that_no_host_had_yet(office, site):
    server_id = site.tenant.boot(site=SITE)
    for agent in (site.agent, *(host.agent for host in site.rack)):
        agent.pause()
    site.world.run_for(2.1)
    site.tenant.put(f"{COMPUTE}/servers/{server_id}", {"server": {"name": "last"}}).expect(200)
    lose_disks(site, but=site.fleet.leader(SITE))
    for agent in (site.agent, *(host.agent for host in site.rack)):
        agent.resume()

    restore(office)
    assert site.tenant.show(server_id).server["name"] == "last"


def test_an_interrupted_restore_is_finished_by_the_same_command(office, site, monkeypatch):
    server_id, _ = boot_alone(site)
    order = office.crew.order

    async def miss_one(machine, given):
        if isinstance(given, Restore) and machine.name.endswith("3"):
            raise Unavailable("It does not answer.")
        return await order(machine, given)

    with monkeypatch.context() as patches:
        patches.setattr(office.crew, "order", miss_one)
        with pytest.raises(OutcomeUnknown, match="Run the command again"):
            restore(office)
    assert restore(office).was_resumed
    site.admin.wait_for(server_id, "ACTIVE")


def test_it_changes_nothing_unless_the_site_is_lost_and_has_an_archive(office, site):
    with pytest.raises(Conflict, match="is serving"):
        restore(office)
    with pytest.raises(Invalid, match="is a region"):
        office.run(restore_from_archives, "region-01")

    lose_disks(site)
    (node := site.fleet.nodes(SITE)[0]).kill()
    with pytest.raises(Unavailable, match="every replica running"):
        restore(office)
    node.start()
    site.world.run_for(3)
    for agent in (site.agent, *(host.agent for host in site.rack)):
        agent.kill()
        agent.drive.wipe()
        agent.start()
    with pytest.raises(Conflict, match="has an archive"):
        restore(office)


def test_the_command_opens_a_newer_archive_for_nodes_that_lack_its_keys(office, site, monkeypatch):
    backup = office.back_up(SITE)
    server_id, _ = boot_alone(site)
    monkeypatch.setattr(hearing, "Opener", lambda rpc, group, _keys: Opener(rpc, group, []))
    office.run(backups.restore, SITE, backup, even_if_serving=False)
    site.admin.wait_for(server_id, "ACTIVE")


def test_a_site_passes_over_no_damaged_archive_until_its_host_is_fenced(office, site):
    backup = office.back_up(SITE)
    server_id, _ = boot_alone(site)
    agent = overstate_an_archive(site)
    with pytest.raises(Conflict, match=f"{agent.name} has the newest archive"):
        office.run(backups.restore, SITE, backup, even_if_serving=False)
    assert agent.name.encode() in site.admin.show(server_id).expect(503).body
    site.change(agent.name, fenced=True)
    site.world.run_for(10)
    site.admin.show(server_id).expect(200)
