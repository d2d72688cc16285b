"""Of two copies of a disk, one is erased only once the other is known to be there."""

import asyncio

import pytest

from simulation.fleet.client import COMPUTE, IMAGE_ID
from skerry.agent.driver import GuestFailure
from skerry.compute import claims
from skerry.compute.servers import left_copies
from skerry.mapper import replace
from skerry.models.servers import Server
from skerry.upgrades import moves
from tests.compute.sites import HOST_1, HOST_2, HOST_3, cores_used
from tests.compute.test_restore import back_up, restore

# A dead host reads as up for the first of these, and as down after the second.
DEAD_FOR = pytest.mark.parametrize("dead_for_s", [1, 25])


@pytest.fixture
def site(make_site):
    return make_site(hosts=3)


@pytest.fixture
def server_id(site):
    return site.admin.boot(2, f"{site.name}:{HOST_1}", networks="auto")


def migrate(site, server_id):
    site.admin.act(server_id, "migrate", {"host": HOST_2}).expect(202)
    site.admin.wait_for(server_id, "VERIFY_RESIZE")


def fail_to_evacuate(site, server_id):
    site.change(HOST_1, fenced=True)
    site.misbehave(boot_fails_on=("*",))
    site.admin.act(server_id, "evacuate", {}).expect(200)
    site.admin.wait_for(server_id, "ERROR")


@DEAD_FOR
def test_a_revert_to_a_dead_host_keeps_the_guest(site, server_id, dead_for_s):
    migrate(site, server_id)
    site.switch_off(HOST_1)
    site.world.run_for(dead_for_s)
    site.admin.act(server_id, "revertResize").expect(202 if dead_for_s == 1 else 409)
    site.world.run_for(5)
    site.change(HOST_1, fenced=True)
    site.world.run_for(5)
    assert (site.powers_of(server_id), site.host_of(server_id)) == ({HOST_2: "running"}, HOST_2)


def test_a_revert_that_an_older_leader_has_rewritten_is_still_one(site, server_id):
    def rewrite_as_0_5_0(tx):
        server = tx.get(Server, server_id)
        stored = replace(server, move=replace(server.move, goes_back=False, stage=""))
        tx.put(moves.with_stage(tx, stored))

    async def write():
        await leader.program.homes.write_now(rewrite_as_0_5_0)

    leader = site.fleet.leader(site.name)
    migrate(site, server_id)
    site.misbehave(change_ms=1000, change_fails_on=(HOST_1,))
    site.admin.act(server_id, "revertResize").expect(202)
    leader.run(write())
    site.world.run_for(10)
    assert site.powers_of(server_id) == {HOST_1: "stopped", HOST_2: "running"}
    assert site.admin.show(server_id).server["status"] == "VERIFY_RESIZE"


def lose_disk_on(site, lossy):
    async def check_disk(host, _wanted):
        if host == lossy:
            raise GuestFailure("The disk is gone.")

    site.hypervisor.check_disk = check_disk


@pytest.mark.parametrize(
    ("lossy", "refused", "other", "kept"),
    [
        (HOST_2, "confirmResize", "revertResize", HOST_1),
        (HOST_1, "revertResize", "confirmResize", HOST_2),
    ],
)
def test_no_copy_is_erased_for_one_that_has_lost_its_disk(
    site, server_id, lossy, refused, other, kept
):
    site.admin.act(server_id, "os-stop").expect(202)
    site.admin.wait_for(server_id, "SHUTOFF")
    migrate(site, server_id)
    lose_disk_on(site, lossy)
    site.misbehave(change_fails_on=(HOST_2,) if lossy == HOST_2 else ())
    for _ in range(2):
        site.admin.act(server_id, refused).expect(202, 204)
        site.world.run_for(5)
        assert site.guests_of(server_id).keys() == {HOST_1, HOST_2}
        assert site.admin.show(server_id).server["status"] == "VERIFY_RESIZE"
    site.admin.act(server_id, other).expect(202, 204)
    site.world.run_for(5)
    assert site.powers_of(server_id) == {kept: "stopped"}
    site.assert_books_balance()


@pytest.mark.parametrize(
    ("then", "left"),
    [("confirmResize", {HOST_2: "stopped"}), ("revertResize", {HOST_1: "running"})],
)
def test_a_failed_revert_whose_guest_cannot_be_stopped_keeps_both_copies(
    site, server_id, then, left
):
    async def check_disk(host, _wanted):
        """An earlier try has started the guest, and its power cannot be cut."""
        site.hypervisor._place(host, replace(site.guests_of(server_id)[host], power="running"))
        raise GuestFailure("The disk is gone.")

    migrate(site, server_id)
    site.hypervisor.check_disk = check_disk
    site.misbehave(change_fails_on=(HOST_1,))
    site.admin.act(server_id, "revertResize").expect(202)
    site.world.run_for(10)
    assert site.powers_of(server_id) == {HOST_1: "running", HOST_2: "stopped"}
    shown = site.admin.show(server_id).server
    assert (shown["status"], shown["OS-EXT-STS:power_state"]) == ("VERIFY_RESIZE", 4)

    del site.hypervisor.check_disk
    site.misbehave()
    site.world.run_for(10)
    assert site.powers_of(server_id) == {HOST_1: "stopped", HOST_2: "stopped"}
    site.admin.act(server_id, then).expect(202, 204)
    site.world.run_for(5)
    assert site.powers_of(server_id) == left
    site.assert_books_balance()


def test_a_drain_keeps_both_copies_if_an_unreported_arrival_has_lost_its_disk(site, server_id):
    async def arrive_unreported(host, wanted, *rest):
        await apply(host, wanted, *rest)
        if host != HOST_1:
            lose_disk_on(site, host)
            await asyncio.Event().wait()

    apply, site.hypervisor.apply = site.hypervisor.apply, arrive_unreported
    site.run(site.hosts.drain(None, site.host(HOST_1)))
    site.world.run_for(2)
    site.agent.kill()
    site.hypervisor.apply = apply
    site.agent.start()
    site.world.run_for(5)
    assert len(site.guests_of(server_id)) == 2
    assert site.admin.show(server_id).server["status"] == "VERIFY_RESIZE"


def test_a_revert_on_one_host_that_has_taken_effect_and_failed_shows_the_old_flavor(
    site, server_id
):
    async def revert_and_fail(host, wanted, *rest):
        await apply(host, replace(wanted, power="stopped"), *rest)
        raise GuestFailure("It does not start.")

    site.admin.act(server_id, "resize", {"flavorRef": "c4"}).expect(202)
    site.admin.wait_for(server_id, "VERIFY_RESIZE")
    apply, site.hypervisor.apply = site.hypervisor.apply, revert_and_fail
    site.admin.act(server_id, "revertResize").expect(202)
    site.admin.wait_for(server_id, "ERROR")
    assert (site.admin.show(server_id).server["flavor"]["vcpus"], cores_used(site.admin)) == (2, 2)
    site.assert_books_balance()


@pytest.mark.parametrize("start", [("resize", {"flavorRef": "c4"}), ("migrate", None)])
@pytest.mark.parametrize(("end", "status"), [("confirm", "SHUTOFF"), ("revert", "ACTIVE")])
def test_a_guest_that_stops_before_its_move_is_confirmed_shows_that(
    site, server_id, start, end, status
):
    site.admin.act(server_id, *start).expect(202)
    site.admin.wait_for(server_id, "VERIFY_RESIZE")
    host = site.host_of(server_id)
    site.hypervisor._place(host, replace(site.guests_of(server_id)[host], power="stopped"))
    site.findings()  # Every agent says hello again.
    assert site.admin.show(server_id).server["OS-EXT-STS:power_state"] == 4
    site.admin.act(server_id, f"{end}Resize").expect(202, 204)
    site.world.run_for(1)
    assert site.admin.show(server_id).server["status"] == status
    assert list(site.powers_of(server_id).values()) == ["running" if end == "revert" else "stopped"]


def test_a_drained_guest_that_has_arrived_and_stopped_keeps_both_copies(site, server_id):
    async def arrive_stopped(host, wanted, *rest):
        await apply(host, replace(wanted, power="stopped") if wanted.is_on else wanted, *rest)

    apply, site.hypervisor.apply = site.hypervisor.apply, arrive_stopped
    site.run(site.hosts.drain(None, site.host(HOST_1)))
    site.world.run_for(5)
    shown = site.admin.show(server_id).server
    assert (shown["status"], shown["OS-EXT-STS:power_state"]) == ("VERIFY_RESIZE", 4)
    assert list(site.powers_of(server_id).values()) == ["stopped", "stopped"]

    site.hypervisor.apply = apply
    site.admin.act(server_id, "revertResize").expect(202)
    site.world.run_for(5)
    assert site.powers_of(server_id) == {HOST_1: "running"}


def test_a_revert_whose_guest_does_not_start_keeps_both_copies(site, server_id):
    migrate(site, server_id)
    site.misbehave(change_fails_on=(HOST_1,))
    site.admin.act(server_id, "revertResize").expect(202)
    site.world.run_for(5)
    assert site.admin.show(server_id).server["status"] == "VERIFY_RESIZE"
    assert site.powers_of(server_id) == {HOST_1: "stopped", HOST_2: "running"}

    site.misbehave()
    site.admin.act(server_id, "revertResize").expect(202)
    site.admin.wait_for(server_id, "ACTIVE")
    assert site.powers_of(server_id) == {HOST_1: "running"}
    site.assert_books_balance()


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_revert_from_a_fenced_host_keeps_that_copy_stopped_until_the_other_runs(
    site, server_id, is_lost
):
    migrate(site, server_id)
    site.switch_off(HOST_2)
    site.change(HOST_2, fenced=True)
    site.switch_off(HOST_1)
    site.admin.act(server_id, "evacuate", {}).expect(200)
    site.change(HOST_2, fenced=False)
    site.switch_on(HOST_2)
    site.world.run_for(5)
    assert site.powers_of(server_id) == {HOST_2: "stopped"}

    site.switch_on(HOST_1, is_wiped=is_lost)
    site.world.run_for(20)
    assert site.powers_of(server_id) == {HOST_2 if is_lost else HOST_1: "running"}
    site.assert_books_balance()


@pytest.mark.parametrize("action", [("reboot", {"type": "HARD"}), ("os-stop", None)])
@pytest.mark.parametrize("fails_by", ["hypervisor", "fence"])
def test_a_revert_from_a_fenced_host_keeps_that_copy_if_the_other_never_starts(
    site, server_id, fails_by, action
):
    migrate(site, server_id)
    site.switch_off(HOST_2)
    site.change(HOST_2, fenced=True)
    site.misbehave(change_fails_on=(HOST_1,))
    if fails_by == "fence":
        site.switch_off(HOST_1)
    site.admin.act(server_id, "evacuate", {}).expect(200)
    if fails_by == "fence":
        site.change(HOST_1, fenced=True)
        site.switch_on(HOST_1)
        site.change(HOST_1, fenced=False)
    site.world.run_for(5)
    site.switch_on(HOST_2)
    site.change(HOST_2, fenced=False)
    site.world.run_for(30)
    site.admin.act(server_id, "os-resetState", {"state": "active"}).expect(409)
    site.world.run_for(30)
    assert site.powers_of(server_id) == {HOST_1: "stopped", HOST_2: "running"}

    site.misbehave()
    site.admin.act(server_id, *action).expect(409)
    site.admin.act(server_id, "confirmResize").expect(204)
    site.admin.wait_for(server_id, "ACTIVE")
    site.admin.act(server_id, *action).expect(202)
    site.world.run_for(10)
    assert (list(site.powers_of(server_id)), site.host_of(server_id)) == ([HOST_2], HOST_2)
    site.assert_books_balance()


@pytest.mark.parametrize("fails_by", ["hypervisor", "fence"])
def test_a_failed_revert_from_a_fenced_host_can_be_tried_again(site, server_id, fails_by):
    migrate(site, server_id)
    site.switch_off(HOST_2)
    site.change(HOST_2, fenced=True)
    site.misbehave(change_fails_on=(HOST_1,))
    if fails_by == "fence":
        site.switch_off(HOST_1)
    site.admin.act(server_id, "evacuate", {}).expect(200)
    if fails_by == "fence":
        site.change(HOST_1, fenced=True)
        site.switch_on(HOST_1)
        site.change(HOST_1, fenced=False)
    site.world.run_for(5)
    site.misbehave()
    site.admin.act(server_id, "evacuate", {}).expect(200)
    site.admin.wait_for(server_id, "ACTIVE")
    site.switch_on(HOST_2)
    site.change(HOST_2, fenced=False)
    site.world.run_for(10)
    assert site.powers_of(server_id) == {HOST_1: "running"}
    site.assert_books_balance()


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_copy_that_a_revert_started_just_before_its_fence_is_stopped_and_kept(
    site, server_id, is_restored
):
    migrate(site, server_id)
    site.switch_off(HOST_1)
    site.admin.act(server_id, "revertResize").expect(202)
    site.world.run_for(3)
    started = claims.claim_on(site.store, HOST_1, server_id).guest
    assert started.is_on
    site.hypervisor._place(HOST_1, started)
    site.misbehave(change_ms=3000)
    site.change(HOST_1, fenced=True)
    backup = back_up(site)
    site.world.run_for(10)
    if is_restored:
        restore(site, backup)
    site.switch_on(HOST_1)
    site.change(HOST_1, fenced=False)
    site.world.run_for(30)
    assert site.powers_of(server_id) == {HOST_1: "stopped", HOST_2: "running"}
    assert site.admin.show(server_id).server["status"] == "VERIFY_RESIZE"


def test_a_revert_that_starts_neither_copy_goes_on_awaiting_confirmation(site):
    server_id = site.admin.boot(2, f"{site.name}:{HOST_3}")
    migrate(site, server_id)
    site.misbehave(change_ms=1000)
    site.admin.act(server_id, "revertResize").expect(202)
    site.world.run_for(0.5)
    site.misbehave(change_fails_on=("*",))
    site.world.run_for(5)
    assert site.findings() == []
    assert site.admin.show(server_id).server["status"] == "VERIFY_RESIZE"
    assert site.powers_of(server_id) == {HOST_2: "stopped", HOST_3: "stopped"}


def test_a_revert_shows_one_task_and_never_runs_both_copies(site, server_id):
    migrate(site, server_id)
    site.misbehave(change_ms=1000, remove_ms=1000)
    site.admin.act(server_id, "revertResize").expect(202)
    stages = []
    while (shown := site.admin.show(server_id).server)["status"] != "ACTIVE":
        assert (shown["status"], shown["OS-EXT-STS:task_state"]) == (
            "REVERT_RESIZE",
            "resize_reverting",
        )
        if (powers := tuple(site.powers_of(server_id).values())) not in stages:
            stages.append(powers)
        site.world.run_for(0.3)
    assert stages[:3] == [("stopped", "running"), ("stopped", "stopped"), ("running", "stopped")]


@DEAD_FOR
@pytest.mark.parametrize("by_timer", [False, True])
def test_a_confirmation_onto_a_dead_host_keeps_the_old_disk(site, server_id, dead_for_s, by_timer):
    migrate(site, server_id)
    site.world.run_for(11)
    site.switch_off(HOST_2)
    site.world.run_for(dead_for_s)
    if by_timer:
        site.configure(confirm_resize_after_s=1)
    else:
        site.admin.act(server_id, "confirmResize").expect(204 if dead_for_s == 1 else 409)
    site.world.run_for(30)
    disk = site.guests_of(server_id)[HOST_1]

    site.change(HOST_2, fenced=True)
    site.admin.act(server_id, "evacuate", {}).expect(200)
    site.admin.wait_for(server_id, "ACTIVE")
    assert (disk.power, site.powers_of(server_id)) == ("stopped", {HOST_1: "running"})


@pytest.mark.parametrize(
    ("action", "lost", "kept"),
    [("confirmResize", HOST_2, HOST_1), ("revertResize", HOST_1, HOST_2)],
)
def test_a_copy_is_kept_if_the_other_is_lost_while_the_step_waits(
    site, server_id, action, lost, kept
):
    migrate(site, server_id)
    site.switch_off(lost)
    site.admin.act(server_id, action).expect(202, 204)
    site.world.run_for(5)
    site.switch_on(lost, is_wiped=True)
    site.world.run_for(10)
    assert (list(site.guests_of(server_id)), site.host_of(server_id)) == ([kept], kept)
    status = site.admin.show(server_id).server["status"]
    assert status == ("ERROR" if action == "confirmResize" else "ACTIVE")


@pytest.mark.parametrize("is_off", [False, True])
@pytest.mark.parametrize("status", ["ACTIVE", "SHUTOFF"])
def test_a_server_whose_evacuation_built_nothing_returns_to_its_disk(
    site, server_id, is_off, status
):
    if status == "SHUTOFF":
        site.admin.act(server_id, "os-stop").expect(202)
        site.admin.wait_for(server_id, status)
    if is_off:
        site.switch_off(HOST_1)
    fail_to_evacuate(site, server_id)
    site.switch_on(HOST_1)
    site.world.run_for(30)
    assert site.powers_of(server_id) == {HOST_1: "stopped"}

    site.change(HOST_1, fenced=False)
    site.admin.wait_for(server_id, status)
    assert (list(site.guests_of(server_id)), site.host_of(server_id)) == ([HOST_1], HOST_1)
    site.assert_books_balance()


def test_the_disk_of_an_evacuation_that_failed_under_the_last_release_is_kept(
    site, server_id, monkeypatch
):
    def give_up_at_once(tx, server, claim):
        claims.release(tx, claim)
        return server

    site.switch_off(HOST_1)
    with monkeypatch.context() as as_it_was:
        as_it_was.setattr(left_copies, "leave", give_up_at_once)
        fail_to_evacuate(site, server_id)
    site.switch_on(HOST_1)
    site.change(HOST_1, fenced=False)
    site.admin.wait_for(server_id, "ACTIVE")
    assert site.powers_of(server_id) == {HOST_1: "running"}


def test_a_hard_reboot_after_a_failed_evacuation_prefers_the_old_disk(site, server_id):
    fail_to_evacuate(site, server_id)
    site.change(HOST_1, fenced=False)
    site.world.run_until(lambda: site.host(HOST_1).up)
    site.admin.act(server_id, "reboot", {"type": "HARD"}).expect(202)
    site.admin.wait_for(server_id, "ACTIVE")
    assert site.powers_of(server_id) == {HOST_1: "running"}


@pytest.mark.parametrize("is_built", [False, True])
def test_a_host_that_returns_during_an_evacuation_keeps_its_copy_stopped(site, server_id, is_built):
    site.switch_off(HOST_1)
    site.change(HOST_1, fenced=True)
    site.misbehave(boot_ms=10_000, boot_fails_on=() if is_built else ("*",))
    site.admin.act(server_id, "evacuate", {"host": HOST_3}).expect(200)
    site.switch_on(HOST_1)
    site.change(HOST_1, fenced=False)
    site.world.run_for(5)
    assert site.powers_of(server_id) == {HOST_1: "stopped"}
    site.world.run_for(30)
    assert site.powers_of(server_id) == {HOST_3 if is_built else HOST_1: "running"}
    site.assert_books_balance()


def test_a_kept_copy_goes_when_its_server_is_deleted(site, server_id):
    fail_to_evacuate(site, server_id)
    site.admin.destroy(server_id).expect(204)
    site.change(HOST_1, fenced=False)
    site.world.run_for(5)
    assert (site.guests_of(server_id), cores_used(site.admin)) == ({}, 0)
    site.assert_books_balance()


def test_an_affinity_member_keeps_its_disk_but_stays_off_while_its_group_is_elsewhere(site):
    group = {"server_group": {"name": "together", "policy": "affinity"}}
    group_id = site.admin.post(f"{COMPUTE}/os-server-groups", group).json["server_group"]["id"]
    moved, stranded = (site.admin.boot(1, f"{site.name}:{HOST_1}", group=group_id) for _ in "ab")
    fail_to_evacuate(site, stranded)
    site.misbehave()
    site.admin.act(moved, "evacuate", {}).expect(200)
    site.change(HOST_1, fenced=False)
    site.world.run_for(30)
    assert site.powers_of(stranded) == {HOST_1: "stopped"}
    assert site.admin.show(stranded).server["status"] == "ERROR"


@pytest.mark.parametrize(
    "action",
    [
        ("reboot", {"type": "SOFT"}),
        ("reboot", {"type": "HARD"}),
        ("os-stop", None),
        ("migrate", None),
        ("resize", {"flavorRef": "c4"}),
    ],
)
def test_a_step_that_waited_makes_no_blank_disk_in_place_of_a_lost_one(site, server_id, action):
    site.switch_off(HOST_1)
    site.admin.act(server_id, *action).expect(202)
    site.switch_on(HOST_1, is_wiped=True)
    assert b"no longer has its guest" in site.admin.wait_for(server_id, "ERROR").body
    site.world.run_for(5)
    assert (site.guests_of(server_id), cores_used(site.admin)) == ({}, 2)

    site.admin.act(server_id, "rebuild", {"imageRef": IMAGE_ID}).expect(202)
    site.admin.wait_for(server_id, "ACTIVE")
    site.assert_books_balance()
