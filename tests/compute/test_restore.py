"""A site that has forgotten what its hosts still run."""

import pytest

from simulation.checks.archives import agents_of
from skerry.mapper import replace
from skerry.models.archives import ArchiveHold
from skerry.runtime.errors import NotFound
from skerry.store import restore_replica, restored_revision
from skerry.store.operations import download_backup
from tests.compute.sites import cores_used, listed


def address_of(site, server_id):
    (guest,) = site.guests_of(server_id).values()
    return guest.address


def back_up(site):
    operator = site.fleet.operator
    return operator.run(download_backup(operator.runtime, operator.program.rpc, site.name))


def restore(site, backup):
    nodes = site.fleet.nodes(site.name)
    voters = [node.name for node in nodes]
    revision = restored_revision(backup, nodes[0].runtime.clock.wall())
    for node in nodes:
        node.power_off()
        node.drive.wipe()
    for node in nodes:

        async def main(process, run_node=node.main):
            disk, memory, runtime = process.disk, process.boot_memory, process.runtime
            await restore_replica(disk, memory, site.name, voters, runtime, backup, revision)
            process.main = run_node
            return await run_node(process)

        node.main = main
        node.start()
    wait_until_settled(site)


def wait_until_settled(site):
    """Until it serves, or has heard every agent that runs and awaits another."""

    def awaits_others():
        leader = site.fleet.current_leader(site.name)
        hold = leader and leader.program.homes.local.get(ArchiveHold, site.name)
        if not (hold and hold.has_gone_back):
            return None
        agents = (each for each in agents_of(site.fleet, site.name) if each.program)
        present = {host.name for each in agents for host in each.program._driver.hosts}
        return bool(hold.awaited) and (present.isdisjoint(hold.awaited) or world.now > cut_off_by)

    def is_settled():
        is_waiting = awaits_others()
        return not site.fleet.not_serving() if is_waiting is None else is_waiting

    world, cut_off_by = site.fleet.world, site.fleet.world.now + 10
    world.run_until(is_settled, 60)


def kinds(site):
    return {finding.subject: finding.kind for finding in site.findings()}


@pytest.mark.usefixtures("no_archives")
def test_guests_that_a_backup_does_not_know_keep_their_room_address_and_quota(site):
    site.configure(network="192.0.2.0/29")
    known = site.tenant.boot(2, networks="auto")
    backup = back_up(site)
    unknown = [site.tenant.boot(4, networks="auto") for _ in range(3)]

    site.agent.kill()
    restore(site, backup)
    assert b"restored" in site.tenant.launch().expect(503).body
    site.agent.start()
    site.fleet.wait_until_serving()

    assert kinds(site) == dict.fromkeys(unknown, "unknown_guest")
    assert [server["id"] for server in listed(site.tenant)] == [known]
    assert cores_used(site.tenant) == 14
    last = site.tenant.boot(networks="auto")
    assert len({address_of(site, server_id) for server_id in (known, last, *unknown)}) == 5
    site.tenant.launch(networks="auto").expect(409)
    assert site.cores_that_fit() == 32 - 15


@pytest.mark.usefixtures("no_archives")
def test_an_address_that_passed_to_an_unknown_guest_is_not_freed_with_its_former_server(site):
    site.configure(network="192.0.2.0/29")
    former, *_ = (site.tenant.boot(networks="auto") for _ in range(5))
    backup = back_up(site)
    site.tenant.destroy(former)
    site.tenant.wait_for(former, "DELETED")
    unknown = site.tenant.boot(networks="auto")

    restore(site, backup)
    assert kinds(site) == {former: "missing_guest", unknown: "unknown_guest"}
    site.tenant.destroy(former)
    site.tenant.wait_for(former, "DELETED")
    site.tenant.launch(networks="auto").expect(409)


@pytest.mark.usefixtures("no_archives")
def test_an_unknown_guest_goes_only_when_the_operator_says_so(site):
    known, backup = site.tenant.boot(), back_up(site)
    unknown = site.tenant.boot(8, networks="auto")
    restore(site, backup)
    site.world.run_for(60)
    (host,) = site.guests_of(unknown)

    with pytest.raises(NotFound):
        site.run(site.hosts.remove_unknown_guest(None, site.host(site.host_of(known)), known))
    site.run(site.hosts.remove_unknown_guest(None, site.host(host), unknown))
    site.world.run_until(lambda: cores_used(site.tenant) == 1)
    assert site.guests_of(unknown) == {}
    site.assert_books_balance()


@pytest.mark.usefixtures("no_archives")
def test_a_restore_boots_stops_and_shrinks_nothing(site):
    tenant = site.tenant
    deleted, stopped, grown = tenant.boot(), tenant.boot(), tenant.boot()
    backup = back_up(site)
    tenant.destroy(deleted), tenant.act(stopped, "os-stop"), tenant.resize(grown, 8)
    tenant.wait_for(grown, "VERIFY_RESIZE")
    tenant.act(grown, "confirmResize").expect(204)
    before = [site.guests_of(server_id) for server_id in (deleted, stopped, grown)]

    restore(site, backup)
    assert kinds(site) == {deleted: "missing_guest"}
    assert [site.guests_of(server_id) for server_id in (deleted, stopped, grown)] == before
    statuses = [tenant.show(server_id).server["status"] for server_id in (deleted, stopped, grown)]
    assert statuses == ["ERROR", "SHUTOFF", "ERROR"]
    assert site.host(site.host_of(grown)).used.vcpus >= 8

    tenant.destroy(deleted), tenant.act(stopped, "os-start")
    tenant.act(grown, "reboot", {"type": "HARD"})
    tenant.wait_for(stopped, "ACTIVE"), tenant.wait_for(grown, "ACTIVE")
    site.assert_books_balance()


def test_an_instruction_in_the_backup_does_not_undo_later_ones(site):
    server_id = site.tenant.boot()
    site.misbehave(change_ms=2000)
    site.tenant.act(server_id, "os-stop")
    backup = back_up(site)
    site.tenant.wait_for(server_id, "SHUTOFF")
    site.tenant.act(server_id, "os-start")
    site.tenant.wait_for(server_id, "ACTIVE")
    before = site.guests_of(server_id)

    restore(site, backup)
    site.world.run_for(5)
    assert site.guests_of(server_id) == before
    site.tenant.wait_for(server_id, "ACTIVE")


@pytest.mark.usefixtures("no_archives")
def test_agents_notice_disks_that_were_all_rolled_back_unannounced(site):
    nodes = site.fleet.nodes(site.name)

    def power_cycle(between):
        for node in nodes:
            node.power_off()
        results = [between(node) for node in nodes]
        for node in nodes:
            node.start()
        site.fleet.wait_until_serving()
        return results

    site.tenant.boot()
    images = dict(zip(nodes, power_cycle(lambda node: node.drive.image()), strict=True))
    unknown = site.tenant.boot(8)
    power_cycle(lambda node: node.drive.restore(images[node]))
    assert kinds(site) == {unknown: "unknown_guest"}
    assert site.cores_that_fit() == 32 - 9


def test_a_cross_check_waits_until_the_comparison_of_guests_is_committed(site):
    server_id = site.tenant.boot()
    (host, guest), *_ = site.guests_of(server_id).items()
    site.hypervisor._place(host, replace(guest, power="absent"))
    for node in site.fleet.nodes(site.name):
        node.drive.sync_s = (0.2, 0.2)
    assert kinds(site) == {server_id: "missing_guest"}


@pytest.mark.usefixtures("no_archives")
def test_a_server_that_a_restore_brings_back_cannot_boot_into_room_that_was_sold_since(site):
    former, _ = site.tenant.boot(16), site.tenant.boot(16)
    backup = back_up(site)
    site.tenant.destroy(former)
    site.tenant.wait_for(former, "DELETED")
    site.tenant.boot(16)

    restore(site, backup)
    site.tenant.wait_for(former, "ERROR")
    site.tenant.act(former, "reboot", {"type": "HARD"}).expect(409)
    site.world.run_for(5)
    assert site.hypervisor.overcommit_attempts == []
    site.tenant.destroy(former).expect(204)


@pytest.mark.usefixtures("no_archives")
def test_a_server_that_was_booting_in_the_backup_and_deleted_since_is_not_booted_again(site):
    site.misbehave(boot_ms=2000)
    server_id = site.tenant.launch().expect(202).id
    backup = back_up(site)
    site.tenant.wait_for(server_id, "ACTIVE")
    site.tenant.destroy(server_id)
    site.tenant.wait_for(server_id, "DELETED")

    restore(site, backup)
    site.world.run_for(10)
    assert site.guests_of(server_id) == {}
    assert site.tenant.show(server_id).server["status"] == "ERROR"


def backed_up_in_mid_move(site, action, argument):
    server_id = site.tenant.boot()
    site.admin.act(server_id, action, argument).expect(202)
    site.tenant.wait_for(server_id, "VERIFY_RESIZE")
    return server_id, back_up(site)


MOVES = [("resize", {"flavorRef": "c2"}), ("migrate", None)]


@pytest.mark.parametrize("move", MOVES)
@pytest.mark.usefixtures("no_archives")
def test_a_server_deleted_after_a_backup_in_mid_move_does_not_come_back_active(site, move):
    server_id, backup = backed_up_in_mid_move(site, *move)
    site.tenant.destroy(server_id)
    site.tenant.wait_for(server_id, "DELETED")

    restore(site, backup)
    assert b"no longer has its guest" in site.tenant.wait_for(server_id, "ERROR").body


@pytest.mark.parametrize("move", MOVES)
def test_a_move_that_was_reverted_after_the_backup_cannot_confirm_its_only_guest_away(site, move):
    site.configure(confirm_resize_after_s=30)
    server_id, backup = backed_up_in_mid_move(site, *move)
    site.tenant.act(server_id, "revertResize").expect(202)
    site.tenant.wait_for(server_id, "ACTIVE")
    guests = site.guests_of(server_id)

    restore(site, backup)
    site.world.run_for(60)
    assert site.guests_of(server_id) == guests
    assert site.tenant.show(server_id).server["status"] == "ACTIVE"
    assert cores_used(site.tenant) == 1


def test_a_restored_site_keeps_the_rights_of_guests_that_its_agent_has_yet_to_report(make_site):
    site = make_site(sites=3)
    tenant = site.fleet.new_tenant("haunted", cores=8)
    backup = back_up(site)
    tenant.boot(8, site.name)
    site.agent.kill()
    restore(site, backup)
    site.world.run_for(10)
    assert tenant.at("site-002").launch(8, "site-002").status in (403, 503)
