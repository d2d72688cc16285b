"""Servers moved, or hosts were fenced, between a backup and its restore."""

import pytest

from simulation.fleet.client import COMPUTE, IMAGE_ID
from skerry.compute import claims
from skerry.compute.restores import region_witness
from skerry.compute.site.settings import region_doubt, unheard_hosts
from skerry.mapper import replace
from skerry.models.hosts import Host
from skerry.models.servers import Server, Shape
from skerry.runtime.errors import Conflict, Unavailable
from skerry.store.operations import VOUCH, Vouch
from tests.compute.sites import HOST_1, HOST_2, HOST_3, Site, new_flavor
from tests.compute.test_real_hosts import SOUND, real_image, set_drivers
from tests.compute.test_restore import back_up, kinds, restore


@pytest.fixture
def site(make_site):
    site = make_site(hosts=3)
    site.configure(network="192.0.2.0/29")
    return site


@pytest.fixture
def server_id(site):
    return site.admin.boot(1, f"{site.name}:{HOST_1}", networks="auto")


def do(site, server_id, action, argument=None, status="ACTIVE"):
    site.admin.act(server_id, action, argument).expect(200, 202, 204)
    site.admin.wait_for(server_id, status)


def migrate(site, server_id, host):
    do(site, server_id, "migrate", {"host": host}, "VERIFY_RESIZE")


def evacuate_from(site, server_id, host):
    site.switch_off(host)
    site.change(host, fenced=True)
    do(site, server_id, "evacuate", {})


def running(site):
    guests = (
        guest for host in site.hypervisor.hosts for guest in site.hypervisor.guests(host.name)
    )
    return [guest for guest in guests if guest.power == "running"]


def test_a_move_in_the_backup_does_not_confirm_itself_over_the_live_disk(site, server_id):
    site.configure(confirm_resize_after_s=40)
    migrate(site, server_id, HOST_2)
    backup = back_up(site)
    evacuate_from(site, server_id, HOST_2)
    live = site.guests_of(server_id)

    restore(site, backup)
    site.world.run_for(70)
    assert site.guests_of(server_id) == live
    assert (site.admin.show(server_id).server["status"], site.host_of(server_id)) == (
        "ACTIVE",
        HOST_1,
    )


@pytest.mark.usefixtures("no_archives")
def test_a_move_whose_ends_have_swapped_keeps_the_newer_copy(site, server_id):
    migrate(site, server_id, HOST_2)
    backup = back_up(site)
    do(site, server_id, "confirmResize")
    migrate(site, server_id, HOST_1)

    restore(site, backup)
    for _ in range(10):
        site.admin.act(server_id, "confirmResize").expect(409, 503)
        site.world.run_for(0.5)
    assert site.powers_of(server_id) == {HOST_1: "running", HOST_2: "stopped"}
    assert (site.host_of(server_id), kinds(site)) == (HOST_1, {server_id: "unknown_guest"})


@pytest.mark.usefixtures("no_archives")
def test_a_revert_in_the_backup_ends_on_the_copy_that_was_started(site, server_id):
    migrate(site, server_id, HOST_2)
    site.misbehave(change_ms=2000, remove_ms=60_000)
    site.admin.act(server_id, "revertResize").expect(202)
    site.world.run_for(3)
    backup = back_up(site)
    site.world.run_for(3)

    restore(site, backup)
    site.admin.wait_for(server_id, "ACTIVE")
    assert (site.powers_of(server_id)[HOST_1], site.host_of(server_id)) == ("running", HOST_1)


def test_a_server_follows_the_guest_that_a_drain_moved(site, server_id):
    backup = back_up(site)
    site.run(site.hosts.drain(None, site.host(HOST_1)))
    site.world.run_for(5)
    ((host, guest),) = site.guests_of(server_id).items()

    restore(site, backup)
    site.world.run_until(
        lambda: not unheard_hosts(site.fleet.leader(site.name).program.homes.local), 5
    )
    site.admin.wait_for(server_id, "ACTIVE")
    assert (site.host_of(server_id), site.guests_of(server_id)) == (host, {host: guest})
    site.assert_books_balance()


@pytest.mark.parametrize("is_in_the_backup", [True, False])
@pytest.mark.usefixtures("no_archives")
def test_the_copy_that_an_evacuation_left_is_stopped_and_kept(site, is_in_the_backup):
    backup = back_up(site)
    server_id = site.admin.boot(1, f"{site.name}:{HOST_1}", networks="auto")
    backup = back_up(site) if is_in_the_backup else backup
    evacuate_from(site, server_id, HOST_1)
    (new_host,) = site.guests_of(server_id)

    restore(site, backup)
    site.switch_on(HOST_1)
    site.world.run_for(10)
    assert site.powers_of(server_id) == {HOST_1: "stopped", new_host: "running"}


@pytest.mark.parametrize("returns_late", [False, True])
@pytest.mark.usefixtures("no_archives")
def test_a_guest_that_was_deleted_under_a_fence_does_not_share_its_address(
    site, server_id, returns_late
):
    backup = back_up(site)
    site.switch_off(HOST_1)
    site.change(HOST_1, fenced=True)
    site.admin.destroy(server_id).expect(204)
    later = [site.admin.boot(networks="auto") for _ in range(5)]

    site.agent.kill()
    restore(site, backup)
    if returns_late:
        site.agent.start()
        site.world.run_for(5)
    site.switch_on(HOST_1)
    site.world.run_for(10)
    assert sorted(guest.server_id for guest in running(site)) == sorted(later)
    assert site.powers_of(server_id) == {HOST_1: "stopped"}


@pytest.mark.usefixtures("no_archives")
def test_a_guest_that_is_evacuated_after_a_restore_is_erased_when_its_host_returns(site, server_id):
    backup = back_up(site)
    do(site, server_id, "os-stop", status="SHUTOFF"), do(site, server_id, "os-start")
    site.switch_off(HOST_1)
    restore(site, backup)
    site.change(HOST_1, fenced=True)
    site.world.run_for(10)
    do(site, server_id, "evacuate", {})

    site.switch_on(HOST_1)
    site.world.run_for(10)
    assert site.powers_of(server_id) == {site.host_of(server_id): "running"}


def test_no_step_starts_on_a_guest_whose_host_has_yet_to_be_heard(site, server_id):
    backup = back_up(site)
    do(site, server_id, "reboot", {"type": "HARD"})
    forgotten = site.guests_of(server_id)[HOST_1].generation
    site.switch_off(HOST_1)
    restore(site, backup)
    site.change(HOST_1, fenced=True)
    site.world.run_for(10)
    site.admin.boot()
    site.change(HOST_1, fenced=False)
    site.admin.act(server_id, "rebuild", {"imageRef": IMAGE_ID}).expect(503)

    site.switch_on(HOST_1)
    site.world.run_for(5)
    do(site, server_id, "rebuild", {"imageRef": IMAGE_ID})
    assert site.guests_of(server_id)[HOST_1].generation > forgotten


def test_a_fence_in_the_backup_proves_nothing(site, server_id):
    site.change(HOST_1, fenced=True)
    backup = back_up(site)
    site.change(HOST_1, fenced=False)
    site.switch_off(HOST_1)

    restore(site, backup)
    site.world.run_for(10)
    site.admin.launch(networks="auto").expect(503)
    with pytest.raises(Conflict, match="since its site was restored"):
        site.run(site.hosts.evacuate(None, site.host(HOST_1)))
    site.change(HOST_1, fenced=True)
    site.world.run_for(10)
    do(site, server_id, "evacuate", {"host": HOST_3})


def test_a_fence_in_the_backup_frees_nothing_and_gives_up_no_disk(site, server_id):
    deleted = site.admin.boot(1, f"{site.name}:{HOST_1}")
    migrate(site, server_id, HOST_2)
    site.change(HOST_1, fenced=True)
    backup = back_up(site)

    site.misbehave(remove_ms=5000)
    restore(site, backup)
    site.world.run_for(10)
    site.admin.destroy(deleted).expect(204)
    site.admin.show(deleted).expect(200)
    site.misbehave()
    site.change(HOST_2, fenced=True)
    site.admin.act(server_id, "evacuate", {}).expect(409)
    site.change(HOST_1, fenced=False)
    site.world.run_for(10)
    do(site, server_id, "evacuate", {})
    assert site.powers_of(server_id) == {HOST_1: "running"}


def test_a_fence_in_the_backup_does_not_give_up_the_new_end_of_a_move(site, server_id):
    migrate(site, server_id, HOST_2)
    site.change(HOST_2, fenced=True)
    backup = back_up(site)
    site.change(HOST_2, fenced=False)
    site.world.run_for(10)
    do(site, server_id, "confirmResize")

    site.switch_off(HOST_1), restore(site, backup), site.change(HOST_1, fenced=True)
    site.world.run_for(10)
    site.run(site.hosts.evacuate(None, site.host(HOST_1)))
    site.world.run_for(10)
    assert site.powers_of(server_id) == {HOST_2: "running"}
    assert site.host_of(server_id) == HOST_2


@pytest.mark.usefixtures("no_archives")
def test_a_fence_in_the_backup_frees_no_unknown_guest(site):
    site.change(HOST_1, fenced=True)
    backup = back_up(site)
    site.change(HOST_1, fenced=False)
    site.world.run_for(10)
    unknown = site.admin.boot(1, f"{site.name}:{HOST_1}")

    restore(site, backup)
    site.world.run_for(10)
    site.misbehave(remove_ms=5000)
    site.run(site.hosts.remove_unknown_guest(None, site.host(HOST_1), unknown))
    assert site.host(HOST_1).used == site.hypervisor.used(HOST_1) != Shape()
    site.world.run_for(10)
    site.assert_books_balance()


def test_a_fence_in_the_backup_lets_no_affinity_group_part(site):
    body = {"server_group": {"name": "together", "policy": "affinity"}}
    group = site.admin.post(f"{COMPUTE}/os-server-groups", body).json["server_group"]["id"]
    member = site.admin.boot(1, f"{site.name}:{HOST_1}", group=group)
    site.admin.boot(1, site.name, group=group)
    site.change(HOST_1, fenced=True)
    do(site, member, "evacuate", {"host": HOST_2})
    site.change(HOST_2, fenced=True)
    backup = back_up(site)

    restore(site, backup), site.change(HOST_1, fenced=True)
    site.world.run_for(30)
    assert site.run(site.hosts.evacuate(None, site.host(HOST_1))).moving == ()


@pytest.mark.usefixtures("no_archives")
def test_a_real_disk_that_grew_after_the_backup_stays_counted_and_shown(site):
    set_drivers(site, SOUND, SOUND, SOUND)
    server_id = site.admin.boot(1, f"{site.name}:{HOST_1}", imageRef=real_image(site))
    backup = back_up(site)
    do(site, server_id, "resize", {"flavorRef": "c2"}, "VERIFY_RESIZE")
    do(site, server_id, "confirmResize")

    restore(site, backup)
    site.world.run_for(10)
    do(site, server_id, "reboot", {"type": "HARD"})
    flavor = site.admin.show(server_id).server["flavor"]
    assert (flavor["vcpus"], flavor["disk"], site.host(HOST_1).used.disk_gb) == (1, 20, 20)
    migrate(site, server_id, HOST_2)
    assert site.guests_of(server_id)[HOST_2].shape.disk_gb == 20


def restore_without(site, backup, *silent):
    """They are fenced, as the restored site asks."""
    for host in silent:
        site.switch_off(host)
    restore(site, backup)
    for host in silent:
        site.change(host, fenced=True)
    site.world.run_for(10)


def bring_back(site, host):
    site.switch_on(host)
    site.change(host, fenced=False)
    site.world.run_for(10)


@pytest.mark.parametrize("confirmed_by", ["timer", "tenant"])
@pytest.mark.usefixtures("no_archives")
def test_no_confirmation_erases_the_live_disk_on_an_unheard_host(site, server_id, confirmed_by):
    migrate(site, server_id, HOST_2)
    backup = back_up(site)
    evacuate_from(site, server_id, HOST_2)
    live = site.guests_of(server_id)[HOST_1]

    site.switch_off(HOST_1)
    restore(site, backup)
    site.change(HOST_1, fenced=True)
    bring_back(site, HOST_2)
    if confirmed_by == "tenant":
        do(site, server_id, "confirmResize")
    else:
        site.configure(confirm_resize_after_s=5)
        site.world.run_for(40)
        assert site.store.get(Server, server_id).status == "VERIFY_RESIZE"
    bring_back(site, HOST_1)
    assert (site.host_of(server_id), site.guests_of(server_id)[HOST_1]) == (HOST_1, live)
    assert site.powers_of(server_id) == {HOST_1: "running", HOST_2: "stopped"}


@pytest.mark.parametrize("restores_again", [False, True])
@pytest.mark.parametrize("is_fenced", [False, True])
@pytest.mark.usefixtures("no_archives")
def test_removing_a_copy_on_an_unheard_host_does_not_erase_a_newer_one(
    site, server_id, is_fenced, restores_again
):
    backup = back_up(site)
    migrate(site, server_id, HOST_2), do(site, server_id, "confirmResize")
    migrate(site, server_id, HOST_1)

    restore_without(site, backup, HOST_1)
    (finding,) = (each for each in site.findings() if each.subject == server_id)
    assert "may hold the newest copy" in finding.message
    site.change(HOST_1, fenced=is_fenced)
    site.run(site.hosts.remove_unknown_guest(None, site.host(HOST_1), server_id))
    if restores_again:
        restore(site, back_up(site))
    bring_back(site, HOST_1)
    assert site.powers_of(server_id) == {HOST_1: "running", HOST_2: "stopped"}
    assert site.host_of(server_id) == HOST_1


@pytest.mark.usefixtures("no_archives")
def test_a_revert_after_a_restore_keeps_the_disk_on_an_unheard_host(site, server_id):
    migrate(site, server_id, HOST_2)
    backup = back_up(site)
    site.switch_off(HOST_1), site.change(HOST_1, fenced=True)
    do(site, server_id, "confirmResize"), do(site, server_id, "reboot", {"type": "HARD"})

    site.switch_off(HOST_2), restore(site, backup), site.switch_on(HOST_1)
    site.change(HOST_2, fenced=True)
    site.world.run_for(10)
    do(site, server_id, "revertResize")
    bring_back(site, HOST_2)
    assert site.powers_of(server_id) == {HOST_1: "running", HOST_2: "stopped"}


@pytest.mark.parametrize("goes_back_by", ["restore", "old fence", "rollback"])
@pytest.mark.usefixtures("no_archives")
def test_a_host_that_may_have_forgotten_guests_is_removed_only_once_it_is_fenced(
    site, goes_back_by
):
    site.change(HOST_1, fenced=goes_back_by == "old fence")
    backup, images = back_up(site), power_cycle(site, lambda node: node.drive.image())
    site.change(HOST_1, fenced=False)
    site.world.run_for(5)
    site.admin.boot(1, f"{site.name}:{HOST_1}", networks="auto")
    site.switch_off(HOST_1)
    if goes_back_by == "rollback":
        site.agent.kill()
        power_cycle(site, lambda node: node.drive.restore(images[node]))
        site.agent.start()
        site.world.run_for(10)
    else:
        restore(site, backup)

    with pytest.raises(Conflict, match="fence"):
        site.run(site.hosts.remove(None, site.host(HOST_1)))
    site.admin.launch(networks="auto").expect(503)
    site.change(HOST_1, fenced=True)
    site.run(site.hosts.remove(None, site.host(HOST_1)))


def test_a_server_is_followed_to_a_host_that_was_removed_and_added_again(site, server_id):
    evacuate_from(site, server_id, HOST_1)
    site.run(site.hosts.remove(None, site.host(HOST_1)))
    backup = back_up(site)
    site.switch_on(HOST_1, is_wiped=True)
    site.world.run_for(5)
    migrate(site, server_id, HOST_1), do(site, server_id, "confirmResize")

    restore(site, backup)
    site.world.run_for(10)
    assert (site.host_of(server_id), site.powers_of(server_id)) == (HOST_1, {HOST_1: "running"})


@pytest.mark.usefixtures("no_archives")
def test_a_step_that_built_nothing_does_not_disown_the_only_disk(site, server_id):
    backup = back_up(site)
    migrate(site, server_id, HOST_2), do(site, server_id, "confirmResize")

    restore_without(site, backup, HOST_2)
    site.admin.act(server_id, "os-stop").expect(202)
    site.world.run_for(2)
    bring_back(site, HOST_2)
    assert (site.host_of(server_id), site.powers_of(server_id)) == (HOST_2, {HOST_2: "running"})
    site.assert_books_balance()


@pytest.mark.usefixtures("no_archives")
def test_a_disk_that_0_5_0_evacuated_after_a_restore_is_not_followed(site, server_id, monkeypatch):
    backup = back_up(site)
    for _ in range(3):
        do(site, server_id, "reboot", {"type": "HARD"})
    restore_without(site, backup, HOST_1)
    with monkeypatch.context() as old:
        old.setattr(claims, "next_generation", lambda reader, last: last + 1)
        do(site, server_id, "evacuate", {"host": HOST_2})

    site.switch_on(HOST_1)
    for _ in range(2):
        site.world.run_for(10)
        site.findings()
        assert site.powers_of(server_id) == {HOST_1: "stopped", HOST_2: "running"}


@pytest.mark.parametrize("action", ["migrate", "resize"])
def test_a_move_of_0_5_0_with_no_disk_can_be_reverted_once_its_guest_is_measured(site, action):
    small, large = (new_flavor(site.fleet, f"r{ram}", 1, ram, 0) for ram in (512, 1024))
    server_id = site.admin.boot(1, f"{site.name}:{HOST_1}", flavorRef=small)
    argument = {"flavorRef": large} if action == "resize" else {"host": HOST_2}
    do(site, server_id, action, argument, "VERIFY_RESIZE")
    for host, guest in site.guests_of(server_id).items():
        site.hypervisor._place(host, replace(guest, shape=replace(guest.shape, disk_gb=1)))
    set_drivers(site, SOUND, SOUND, SOUND)
    site.world.run_for(5)

    do(site, server_id, "revertResize")
    assert site.guests_of(server_id)[HOST_1].shape == Shape(1, 512, 1)
    site.assert_books_balance()


def power_cycle(site, between=lambda node: None):
    nodes = site.fleet.nodes(site.name)
    for node in nodes:
        node.power_off()
    results = {node: between(node) for node in nodes}
    for node in nodes:
        node.start()
    site.fleet.wait_until_serving()
    return results


def test_disks_that_all_went_back_unannounced_give_no_address_out_twice(site):
    images = power_cycle(site, lambda node: node.drive.image())
    forgotten = [site.admin.boot(networks="auto") for _ in range(5)]
    site.agent.kill()
    power_cycle(site, lambda node: node.drive.restore(images[node]))
    site.admin.launch(networks="auto").expect(503)

    site.agent.start()
    site.world.run_for(5)
    site.admin.launch(networks="auto").expect(409)
    assert sorted(guest.server_id for guest in running(site)) == sorted(forgotten)


def test_a_power_cut_waits_for_a_dead_host_only_until_it_is_down(site):
    site.switch_off(HOST_1)
    power_cycle(site)
    site.admin.launch().expect(503)
    site.world.run_for(20)
    site.admin.boot()


def test_every_power_cut_is_noticed_whichever_replica_recovers_first(site):
    site.agent.kill()
    for _ in range(20):
        power_cycle(site)
        assert all(host.is_awaited for host in site.store.query(Host))
        site.agent.start()
        site.world.run_until(lambda: not any(host.is_awaited for host in site.store.query(Host)))
        site.agent.kill()


def test_a_reboot_of_the_leader_alone_waits_for_no_host(site):
    site.switch_off(HOST_1)
    for _ in range(3):
        leader = site.fleet.leader(site.name)
        leader.power_off()
        leader.start()
        site.fleet.wait_until_serving()
        site.admin.launch().expect(202)


def test_disks_that_all_went_back_unannounced_wait_for_a_host_that_stays_silent(site):
    images = power_cycle(site, lambda node: node.drive.image())
    for _ in range(5):
        site.admin.boot(1, f"{site.name}:{HOST_1}", networks="auto")
    site.switch_off(HOST_1)
    power_cycle(site, lambda node: node.drive.restore(images[node]))
    site.world.run_for(25)
    site.admin.launch(networks="auto").expect(409, 503)


def test_a_host_that_returns_late_after_a_true_power_cut_starts_no_restore(site):
    site.admin.boot(1, f"{site.name}:{HOST_1}", networks="auto")
    site.switch_off(HOST_1)
    for _ in range(2):
        power_cycle(site)
        site.world.run_for(25)
        site.admin.boot(networks="auto")
    site.switch_on(HOST_1)
    site.world.run_for(5)
    site.admin.boot(1, f"{site.name}:{HOST_1}")
    assert site.store.restored_at == 0


def test_disks_that_all_went_back_unannounced_spend_no_quota_twice(make_site):
    site = make_site(sites=2)
    tenant = site.fleet.new_tenant("tight", instances=4)
    tenant.boot(1, site.name)
    site.world.run_for(10)
    images = power_cycle(site, lambda node: node.drive.image())
    for _ in range(3):
        tenant.boot(1, "site-002")
    site.world.run_for(5)
    site.agent.power_off()
    power_cycle(site, lambda node: node.drive.restore(images[node]))
    site.agent.start()
    site.world.run_for(25)
    tenant.launch(1, site.name).expect(403)


def test_a_host_shows_that_a_vouch_was_mistaken_while_the_other_replica_stays_away(site):
    fleet = site.fleet
    absent, (forgetful, behind) = fleet.leader(site.name), fleet.followers(site.name)
    forgetful.power_off()
    image = forgetful.drive.image()
    forgetful.start()
    site.world.run_for(5)
    behind.kill()
    for _ in range(5):
        site.admin.at(absent).boot(1, f"{site.name}:{HOST_1}", networks="auto")
    site.world.run_for(5)
    absent.kill(), forgetful.power_off(), site.switch_off(HOST_1)
    forgetful.drive.restore(image)
    forgetful.start(), behind.start()
    site.world.run_for(3)
    site.run(fleet.operator.program.rpc.call(forgetful.name, VOUCH, Vouch(False), 3.0))
    site.world.run_for(30)
    site.admin.at(behind).launch(networks="auto").expect(503)

    site.switch_on(HOST_1)
    site.world.run_for(10)
    site.admin.at(behind).launch(networks="auto").expect(409)


def roll_back_all_but_a_silent_host(site):
    images = power_cycle(site, lambda node: node.drive.image())
    site.agent.power_off()
    memory = site.agent.drive.image()
    site.agent.start()
    site.world.run_for(5)
    for _ in range(5):
        site.admin.boot(1, f"{site.name}:{HOST_1}", networks="auto")
    site.switch_off(HOST_1)
    site.agent.power_off()
    site.agent.drive.restore(memory)
    power_cycle(site, lambda node: node.drive.restore(images[node]))
    site.agent.start()
    site.world.run_for(25)


def test_disks_that_all_went_back_unannounced_are_noticed_with_no_host_that_saw_more(site):
    roll_back_all_but_a_silent_host(site)
    site.admin.launch(networks="auto").expect(409, 503)


def test_the_region_shows_a_loss_though_every_host_is_marked_from_an_earlier_power_cut(site):
    site.agent.power_off()
    power_cycle(site)
    site.world.run_for(30)
    images = power_cycle(site, lambda node: node.drive.image())
    site.agent.start()
    site.world.run_for(15)
    for _ in range(5):
        site.admin.boot(networks="auto")
    site.world.run_for(5)
    site.agent.power_off()
    assert not site.store.restored_at
    power_cycle(site, lambda node: node.drive.restore(images[node]))
    site.world.run_for(15)
    assert site.store.restored_at


@pytest.mark.parametrize("killed", ["its first leader", "every node"])
def test_a_loss_is_noticed_though_the_site_is_interrupted_before_it_serves(site, killed):
    nodes = site.fleet.nodes(site.name)
    images = power_cycle(site, lambda node: node.drive.image())
    for _ in range(5):
        site.admin.boot()
    site.world.run_for(5)
    for node in nodes:
        node.power_off()
        node.drive.restore(images[node])
    for node in nodes:
        node.start()

    def leaders():
        return {node.program and node.program.homes.replica.leader for node in nodes}

    site.world.run_until(lambda: None not in leaders())
    victims = [site.fleet[leaders().pop()]] if killed == "its first leader" else nodes
    for node in victims:
        node.kill()
    site.world.run_for(3)
    for node in victims:
        node.start()
    site.world.run_for(20)
    assert site.store.restored_at


def test_the_region_shows_a_loss_of_one_transaction(site):
    site.agent.power_off()
    site.world.run_for(30)
    images = {node: node.drive.image() for node in site.fleet.nodes(site.name)}
    site.configure(cpu_ratio=2.0)
    site.world.run_for(5)
    power_cycle(site, lambda node: node.drive.restore(images[node]))
    site.world.run_for(15)
    assert site.store.restored_at


@pytest.mark.parametrize("witness", ["region", "host"])
def test_disks_that_went_back_to_when_their_site_had_no_host_are_noticed(
    site, monkeypatch, witness
):
    for host in (hosts := (HOST_1, HOST_2, HOST_3)):
        site.switch_off(host)
    site.agent.power_off()
    site.world.run_for(30)
    for host in hosts:
        site.run(site.hosts.remove(None, site.host(host)))
    site.world.run_for(5)
    images = {node: node.drive.image() for node in site.fleet.nodes(site.name)}
    site.switch_on(HOST_1)
    site.world.run_for(5)
    for _ in range(5):
        site.admin.boot()
    site.world.run_for(5)
    assert not site.store.restored_at
    if witness == "region":
        site.agent.power_off()
    else:
        monkeypatch.setattr(region_witness, "_ask", as_if_cut)
    power_cycle(site, lambda node: node.drive.restore(images[node]))
    site.world.run_for(15)
    assert site.store.restored_at


async def as_if_cut(*_):
    raise Unavailable("The region is out of reach.")


def test_a_cut_site_launches_after_a_power_cut_and_starts_no_restore_when_it_heals(make_site):
    fleet = make_site(sites=2, hosts=3, region_replicas=1).fleet
    site = Site(fleet, "site-002")
    site.admin = fleet.admin.at(site.name)
    site.admin.boot(1, site.name)
    fleet.world.run_for(5)
    site.fleet.cut(site.name)
    for node in (nodes := site.fleet.nodes(site.name)):
        node.power_off()
    for node in nodes:
        node.start()
    site.world.run_for(3)
    site.admin.boot(1, site.name)
    site.fleet.heal()
    site.world.run_for(20)
    assert (site.store.restored_at, region_doubt(site.store, site.name)) == (0, 0)


def test_disks_that_all_went_back_unannounced_are_noticed_with_no_region_either(site, monkeypatch):
    monkeypatch.setattr(region_witness, "_ask", as_if_cut)
    roll_back_all_but_a_silent_host(site)
    site.admin.launch(networks="auto").expect(409, 503)
