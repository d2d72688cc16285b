"""A site's part in moving a running guest."""

import pytest
from msgspec.structs import replace

from simulation.fleet.client import COMPUTE
from skerry.agent.driver import GuestFailure
from skerry.compute import claims
from skerry.compute.steps import live
from skerry.models import operations
from skerry.models.servers import Server
from tests.compute.sites import HOST_1, HOST_2, cores_used
from tests.compute.test_restore import back_up, restore

ANY_HOST = {"host": None, "block_migration": "auto"}
STAGES = (live.RECEIVING, live.DEPARTING, live.TAKING_OVER, live.ERASING)


@pytest.fixture
def server_id(site):
    """It notes each instruction that takes effect, and fails the test if the guest runs twice."""
    server_id, site.applied, site.most_running = site.admin.boot(2, f"{site.name}:{HOST_1}"), [], 1

    def note(host, guest):
        site.applied.append((host, guest.power))
        running = list(site.powers_of(server_id).values()).count("running")
        site.most_running = max(site.most_running, running)

    site.hypervisor.on_applied = note
    yield server_id
    assert site.most_running == 1


def migrate(site, server_id, **fields):
    return site.admin.act(server_id, "os-migrateLive", ANY_HOST | fields)


def run_until(site, server_id, stage, **fields):
    site.misbehave(boot_ms=500, change_ms=500, remove_ms=500)
    migrate(site, server_id, **fields).expect(202)
    while site.store.get(Server, server_id).move.stage != stage.name:
        site.world.run_for(0.05)


def fail(site, operation, takes_effect=False):
    apply = site.hypervisor.apply

    async def failing(host, wanted, *rest):
        if wanted.operation is not operation or wanted.power == "absent":
            return await apply(host, wanted, *rest)
        if takes_effect:
            await apply(host, replace(wanted, power="stopped"), *rest)
        raise GuestFailure("It broke.")

    site.hypervisor.apply = failing


def moves(site, query=""):
    rows = site.admin.get(f"{COMPUTE}/os-migrations?{query}").expect(200).json["migrations"]
    return [
        (m["migration_type"], m["status"], m["source_compute"], m["dest_compute"]) for m in rows
    ]


def test_the_target_runs_it_only_after_the_source_has_let_go(site, server_id):
    run_until(site, server_id, live.RECEIVING)
    shown = site.admin.show(server_id).server
    assert (shown["status"], shown["OS-EXT-STS:task_state"]) == ("MIGRATING", "migrating")
    assert moves(site) == [("live-migration", "running", HOST_1, HOST_2)]
    site.admin.act(server_id, "os-stop").expect(409)
    site.admin.wait_for(server_id, "ACTIVE")
    assert site.applied == [
        (HOST_2, "paused"),
        (HOST_1, "paused"),
        (HOST_2, "running"),
        (HOST_1, "absent"),
    ]
    assert (site.host_of(server_id), cores_used(site.admin)) == (HOST_2, 2)
    site.assert_books_balance()


def test_moves_of_every_kind_are_listed_with_their_outcomes(site, server_id):
    for action, argument, status in (
        ("os-migrateLive", ANY_HOST, "ACTIVE"),
        ("migrate", None, "VERIFY_RESIZE"),
        ("revertResize", None, "ACTIVE"),
        ("migrate", None, "VERIFY_RESIZE"),
    ):
        site.admin.act(server_id, action, argument).expect(202)
        site.admin.wait_for(server_id, status)
    first = ("live-migration", "completed", HOST_1, HOST_2)
    later = [("migration", status, HOST_2, HOST_1) for status in ("finished", "reverted")]
    assert moves(site) == moves(site, f"instance_uuid={server_id}") == [*later, first]
    assert moves(site, f"source_compute={HOST_1}") == moves(site, "status=completed") == [first]
    assert moves(site, "migration_type=migration&limit=1") == later[:1]
    assert moves(site, "instance_uuid=nothing") == moves(site, "host=another") == []
    site.tenant.get(f"{COMPUTE}/os-migrations").expect(403)


@pytest.mark.parametrize("operation", [operations.RECEIVE, operations.DEPART, operations.TAKE_OVER])
def test_a_failure_before_it_has_run_there_leaves_it_running_where_it_was(
    site, server_id, operation
):
    fail(site, operation)
    migrate(site, server_id).expect(202)
    site.admin.wait_for(server_id, "ACTIVE")
    assert (site.host_of(server_id), site.powers_of(server_id)) == (HOST_1, {HOST_1: "running"})
    assert moves(site) == [("live-migration", "error", HOST_1, HOST_2)]
    site.assert_books_balance()


def test_a_copy_that_may_have_run_is_kept_beside_the_older_one(site, server_id):
    fail(site, operations.TAKE_OVER, takes_effect=True)
    migrate(site, server_id).expect(202)
    site.admin.wait_for(server_id, "VERIFY_RESIZE")
    site.world.run_for(5)
    assert site.powers_of(server_id) == {HOST_1: "stopped", HOST_2: "stopped"}
    site.admin.act(server_id, "revertResize").expect(202)
    site.admin.wait_for(server_id, "ACTIVE")
    assert site.powers_of(server_id) == {HOST_1: "running"}


@pytest.mark.parametrize(
    ("stage", "lost", "status", "host"),
    [
        (live.RECEIVING, HOST_2, "ACTIVE", HOST_1),
        (live.DEPARTING, HOST_1, "VERIFY_RESIZE", HOST_2),
        (live.TAKING_OVER, HOST_2, "VERIFY_RESIZE", HOST_2),
        (live.ERASING, HOST_1, "ACTIVE", HOST_2),
    ],
)
def test_a_fence_ends_each_stage_and_erases_nothing_in_doubt(
    site, server_id, stage, lost, status, host
):
    run_until(site, server_id, stage)
    site.switch_off(lost)
    site.change(lost, fenced=True)
    site.admin.wait_for(server_id, status)
    assert site.host_of(server_id) == host
    site.switch_on(lost)
    site.change(lost, fenced=False)
    site.world.run_for(10)
    assert len(site.guests_of(server_id)) == (1 if status == "ACTIVE" else 2)


@pytest.mark.parametrize("stage", [live.DEPARTING, live.STAYING])
@pytest.mark.parametrize(
    ("action", "status", "powers"),
    [
        ("confirmResize", "SHUTOFF", {HOST_2: "stopped"}),
        ("revertResize", "ACTIVE", {HOST_1: "running"}),
    ],
)
def test_memory_that_a_fenced_source_may_have_outrun_never_runs(
    site, server_id, stage, action, status, powers
):
    fail(site, operations.TAKE_OVER)
    run_until(site, server_id, stage)
    site.switch_off(HOST_1)
    site.change(HOST_1, fenced=True)
    site.admin.wait_for(server_id, "VERIFY_RESIZE")
    site.switch_on(HOST_1)
    site.change(HOST_1, fenced=False)
    site.world.run_for(10)
    assert site.powers_of(server_id) == {HOST_1: "stopped", HOST_2: "stopped"}
    assert site.admin.act(server_id, action).status < 300
    site.admin.wait_for(server_id, status)
    assert site.powers_of(server_id) == powers
    site.assert_books_balance()


@pytest.mark.parametrize("stage", STAGES)
def test_a_delete_ends_each_stage(site, server_id, stage):
    run_until(site, server_id, stage)
    site.admin.delete(f"{COMPUTE}/servers/{server_id}").expect(204)
    site.world.run_for(5)
    assert (site.guests_of(server_id), cores_used(site.admin)) == ({}, 0)
    site.assert_books_balance()


@pytest.mark.parametrize("stage", STAGES)
def test_it_outlives_its_leader_and_its_agent(site, server_id, stage):
    run_until(site, server_id, stage)
    site.fleet.leader(site.name).kill(), site.agent.kill(), site.agent.start()
    site.world.run_for(10)
    assert site.powers_of(server_id) == {HOST_2: "running"}
    site.assert_books_balance()


@pytest.mark.parametrize("stage", STAGES)
def test_it_goes_on_after_its_site_has_replayed_its_archive(site, server_id, stage):
    backup = back_up(site)
    run_until(site, server_id, stage)
    site.world.run_for(0.2)
    restore(site, backup)
    site.world.run_for(20)
    assert site.admin.show(server_id).server["status"] == "ACTIVE"
    assert site.powers_of(server_id) == {HOST_2: "running"}
    site.assert_books_balance()


@pytest.mark.usefixtures("no_archives")
def test_a_site_that_has_only_its_guests_to_go_by_keeps_the_copy_that_has_run(site, server_id):
    run_until(site, server_id, live.DEPARTING)
    site.agent.kill()
    backup = back_up(site)
    restore(site, backup)
    site.agent.start()
    site.world.run_for(15)
    site.admin.wait_for(server_id, "ACTIVE")
    assert (site.host_of(server_id), site.powers_of(server_id)[HOST_1]) == (HOST_1, "running")


@pytest.mark.usefixtures("no_archives")
@pytest.mark.parametrize("source", [HOST_1, HOST_2])
@pytest.mark.parametrize("backed_up", ["before its launch", "at its source", "at its target"])
def test_a_forgotten_moves_copy_never_replaces_its_running_source(site, source, backed_up):
    (target,), backup = {HOST_1, HOST_2} - {source}, back_up(site)
    first = target if backed_up == "at its target" else source
    server_id = site.admin.boot(2, f"{site.name}:{first}")
    if backed_up != "before its launch":
        backup = back_up(site)
    if first != source:
        migrate(site, server_id, host=source).expect(202)
        site.world.run_for(10)
    run_until(site, server_id, live.DEPARTING, host=target)
    for _ in range(2):
        site.agent.kill()
        restore(site, backup)
        site.agent.start()
        site.world.run_for(30)
        assert site.powers_of(server_id) == {source: "running", target: "stopped"}
        if backed_up != "before its launch":
            site.admin.wait_for(server_id, "ACTIVE")
            assert site.host_of(server_id) == source


def test_a_move_that_went_on_at_one_end_is_not_dropped_at_the_other(site, server_id, monkeypatch):
    """A third host can show, between the two, that the replayed archive was short."""
    run_until(site, server_id, live.ERASING)
    site.agent.kill()
    restore(site, back_up(site))
    monkeypatch.setattr(
        live, "has_lost_nothing_since", lambda reader, _: claims.is_unheard(reader, HOST_1)
    )
    site.agent.start()
    site.world.run_for(30)
    site.admin.wait_for(server_id, "ACTIVE")
    assert site.powers_of(server_id) == {site.host_of(server_id): "running"} == {HOST_2: "running"}


def test_a_manager_moves_its_projects_servers_but_names_no_host(site):
    manager = site.fleet.new_tenant("managed", role="manager")
    own, other = manager.boot(1, site.name), site.admin.boot(1, site.name)
    source = site.host_of(own)
    manager.act(other, "os-migrateLive", ANY_HOST).expect(404)
    manager.act(own, "os-migrateLive", ANY_HOST | {"host": HOST_2}).expect(403)
    manager.act(own, "os-resetState", {"state": "error"}).expect(403)
    manager.act(own, "os-migrateLive", ANY_HOST).expect(202)
    manager.wait_for(own, "ACTIVE")
    assert site.host_of(own) != source


def test_what_cannot_move_is_refused_with_the_reason(site, server_id):
    site.tenant.act(site.tenant.boot(1, site.name), "os-migrateLive", ANY_HOST).expect(403)
    assert b"already on" in migrate(site, server_id, host=HOST_1).expect(400).body
    migrate(site, server_id, block_migration="perhaps").expect(400)
    site.change(HOST_2, disabled=True)
    migrate(site, server_id).expect(409)
    site.change(HOST_2, disabled=False)
    site.admin.act(server_id, "os-stop").expect(202)
    site.admin.wait_for(server_id, "SHUTOFF")
    assert b"SHUTOFF" in migrate(site, server_id).expect(409).body


def test_a_live_drain_reboots_nobody(site, server_id):
    stopped, paused = (site.admin.boot(1, f"{site.name}:{HOST_1}") for _ in range(2))
    site.admin.act(stopped, "os-stop").expect(202), site.admin.act(paused, "pause").expect(202)
    site.world.run_for(2)
    emptied = site.run(site.hosts.drain_live(None, site.host(HOST_1)))
    assert (set(emptied.moving), list(emptied.staying)) == ({server_id, stopped}, [paused])
    site.world.run_for(5)
    assert site.powers_of(stopped) == {HOST_2: "stopped"}
    assert moves(site, f"instance_uuid={server_id}") == [
        ("live-migration", "completed", HOST_1, HOST_2)
    ]
    site.assert_books_balance()
