"""A move goes through the stages of its tables, whichever release stored it last."""

import pytest

from skerry.compute.steps import engine, power
from skerry.mapper import replace
from skerry.models.operations import Operation
from skerry.models.servers import Server
from skerry.upgrades import moves
from tests.compute.sites import HOST_1, HOST_2
from tests.compute.test_restore import back_up, restore

MIGRATE, RESIZE = ("migrate", {"host": HOST_2}), ("resize", {"flavorRef": "c2"})
CONFIRM, REVERT = ("confirmResize", None), ("revertResize", None)
MOVED = "leaving done, arriving done"
# What is asked, what fails in the last of that, the stages and their events, and where it runs.
JOURNEYS = [
    ([RESIZE, CONFIRM], {}, "resizing done", HOST_1),
    ([RESIZE, REVERT], {}, "resizing done, staying done", HOST_1),
    ([MIGRATE, CONFIRM], {}, f"{MOVED}, checking done, erasing removed", HOST_2),
    ([MIGRATE, REVERT], {}, f"{MOVED}, turning done, returning done, erasing removed", HOST_1),
    ([MIGRATE], {"change_fails_on": (HOST_1,)}, "leaving failed", HOST_1),
    (
        [MIGRATE],
        {"boot_fails_on": (HOST_2,)},
        "leaving done, arriving failed, staying done",
        HOST_1,
    ),
    ([MIGRATE, REVERT], {"change_fails_on": (HOST_2,)}, f"{MOVED}, turning failed", HOST_2),
    (
        [MIGRATE, REVERT],
        {"change_fails_on": (HOST_1,)},
        f"{MOVED}, turning done, returning failed, resuming_newer done",
        HOST_2,
    ),
]


@pytest.fixture
def server_id(site):
    return site.admin.boot(1, f"{site.name}:{HOST_1}")


@pytest.fixture
def events(server_id, monkeypatch):
    seen = []

    def noting(key, follow):
        return lambda *arguments: seen.append(" ".join(key)) or follow(*arguments)

    monkeypatch.setattr(engine, "NEXT", {key: noting(key, f) for key, f in engine.NEXT.items()})
    return seen


def store_no_stage(monkeypatch):
    """As 0.6.0, which also leaves `goes_back` set until a revert between hosts has ended.

    It is converted at once, as if the upgrade came at each stage.
    """
    save = engine.save

    def save_as_0_6_0(tx, books, server):
        server = save(tx, books, server)
        if move := server.move:
            goes_back = server.status == "REVERT_RESIZE" and move.source != move.target
            stored = replace(server, move=replace(move, stage="", goes_back=goes_back))
            return tx.put(moves.with_stage(tx, stored))
        return server

    monkeypatch.setattr(engine, "save", save_as_0_6_0)


@pytest.mark.parametrize("is_stored", [True, False])
@pytest.mark.parametrize(("actions", "faults", "expected", "host"), JOURNEYS)
def test_a_move_takes_the_same_stages_if_an_older_leader_stored_none(
    site, server_id, events, monkeypatch, actions, faults, expected, host, is_stored
):
    if not is_stored:
        store_no_stage(monkeypatch)
    for action in actions:
        site.misbehave(**(faults if action == actions[-1] else {}))
        site.admin.act(server_id, *action).expect(202, 204)
        site.world.run_for(5)
    assert ", ".join(events) == expected
    running = [name for name, power in site.powers_of(server_id).items() if power == "running"]
    assert running == [site.host_of(server_id)] == [host]


@pytest.mark.parametrize("is_stored", [True, False])
def test_a_backup_of_a_revert_that_found_the_older_disk_gone_is_restored(
    site, server_id, monkeypatch, is_stored
):
    if not is_stored:
        store_no_stage(monkeypatch)
    site.admin.act(server_id, *MIGRATE).expect(202)
    site.admin.wait_for(server_id, "VERIFY_RESIZE")
    site.misbehave(change_ms=2000)
    site.admin.act(server_id, *REVERT).expect(202)
    site.hypervisor._place(HOST_1, replace(site.guests_of(server_id)[HOST_1], power="absent"))
    site.world.run_until(lambda: site.store.get(Server, server_id).task == "resize_reverting")
    site.agent.kill()
    backup = back_up(site)

    restore(site, backup)
    site.agent.start()
    site.admin.wait_for(server_id, "SHUTOFF")
    assert (site.powers_of(server_id), site.host_of(server_id)) == ({HOST_2: "stopped"}, HOST_2)
    site.assert_books_balance()


def test_a_fence_can_answer_for_every_stage_that_awaits_a_host():
    for name, stage in engine.STAGES.items():
        events = {event for each, event in engine.NEXT if each == name} - {"forgotten"}
        assert stage.task is None or events >= {"done", "failed"} or events == {"removed"}, name


def test_an_agent_refuses_an_operation_of_a_later_release(site, server_id, monkeypatch):
    later = power._STAGES["stop"]._replace(operation=Operation("freezing"))
    monkeypatch.setitem(power._STAGES, "stop", later)
    site.admin.act(server_id, "os-stop").expect(202)
    fault = site.admin.wait_for(server_id, "ERROR").server["fault"]
    assert fault["message"] == "The host's agent is too old for freezing. Upgrade it."
    assert site.powers_of(server_id) == {HOST_1: "running"}
