"""A restore undoes no delete that a host remembers, and erases nothing that is wanted again."""

import pytest

from simulation.fleet.client import IMAGE_ID
from simulation.fleet.racks import RackHost
from skerry.agent import deletes
from skerry.agent.deletes import DeleteLog
from skerry.agent.keepsakes import Keepsakes
from skerry.compute.agents.protocol import Deleted, Keepsake
from skerry.compute.usage import lapses
from skerry.models.servers import Shape
from skerry.models.usage import UsedSpan
from tests.compute.sites import HOST_1, HOST_2, cores_used
from tests.compute.test_adoption import go_back, shown
from tests.compute.test_restore import back_up, kinds
from tests.compute.test_restored_guests import do, migrate, running


@pytest.fixture
def site(make_site):
    site = make_site(hosts=3)
    site.configure(network="192.0.2.0/29")
    return site


def boot(site, **more):
    return site.admin.boot(1, f"{site.name}:{HOST_1}", **more)


def delete(site, server_id):
    site.admin.destroy(server_id).expect(204)
    site.world.run_for(1)
    site.admin.show(server_id).expect(404)


def fence(site, host):
    site.switch_off(host)
    site.change(host, fenced=True)
    site.world.run_for(10)


def test_a_server_that_moved_before_it_was_deleted_stays_gone(site):
    server_id = boot(site)
    backup = back_up(site)
    migrate(site, server_id, HOST_2)
    do(site, server_id, "confirmResize")
    delete(site, server_id)

    for _ in range(2):
        go_back(site, backup)
        site.admin.show(server_id).expect(404)
        assert (cores_used(site.admin), kinds(site)) == (0, {})
        site.assert_books_balance()


def test_the_server_that_got_a_deleted_ones_address_keeps_it(site):
    old = site.admin.boot(1, f"{site.name}:{HOST_2}", networks="auto")
    while site.admin.launch(1, site.name, networks="auto").expect(202, 409).status == 202:
        pass
    backup = back_up(site)
    delete(site, old)
    before = shown(site, new := boot(site, networks="auto"))

    go_back(site, backup)
    site.admin.show(old).expect(404)
    assert shown(site, new) == before


@pytest.mark.parametrize("is_in_the_backup", [True, False])
@pytest.mark.parametrize("is_evacuated", [True, False])
def test_a_fenced_host_does_not_bring_back_a_server_that_was_deleted_meanwhile(
    site, is_in_the_backup, is_evacuated
):
    backup = back_up(site)
    server_id = boot(site)
    backup = back_up(site) if is_in_the_backup else backup
    fence(site, HOST_1)
    if is_evacuated:
        do(site, server_id, "evacuate", {})
    delete(site, server_id)

    go_back(site, backup)
    site.switch_on(HOST_1)
    site.world.run_for(10)
    site.admin.show(server_id).expect(404)
    assert site.host(HOST_1).fenced
    site.change(HOST_1, fenced=False)
    site.world.run_for(10)
    site.admin.show(server_id).expect(404)
    assert kinds(site) == ({} if is_in_the_backup else {server_id: "unknown_guest"})
    assert not (is_in_the_backup and running(site))


@pytest.mark.parametrize("use", ["rebuilt", "done without", None])
def test_a_late_host_erases_no_guest_that_may_hold_new_data(site, monkeypatch, use):
    server_id = boot(site)
    backup = back_up(site)
    fence(site, HOST_1)
    delete(site, server_id)
    site.switch_off(HOST_2)
    with monkeypatch.context() as only_host_2_knows:
        only_host_2_knows.setattr(DeleteLog, "after", lambda *_: ())
        go_back(site, backup)
        site.switch_on(HOST_1, is_wiped=use != "done without")
        site.change(HOST_2, fenced=True)
        site.world.run_for(30)
        if use == "rebuilt":
            do(site, server_id, "rebuild", {"imageRef": IMAGE_ID})

    site.switch_on(HOST_2)
    site.world.run_for(10)
    site.admin.show(server_id).expect(200 if use else 404)
    assert site.powers_of(server_id) == ({HOST_1: "running"} if use else {})


def test_a_guest_that_is_missing_does_not_pass_for_deleted(site):
    server_id = boot(site)
    backup = back_up(site)
    migrate(site, server_id, HOST_2)
    do(site, server_id, "confirmResize")
    site.switch_off(HOST_2)

    go_back(site, backup)
    site.change(HOST_2, fenced=True)
    site.world.run_for(30)
    site.admin.show(server_id).expect(503)
    site.run(site.hosts.remove(None, site.host(HOST_2)))
    assert shown(site, server_id)["status"] == "ERROR"


def test_deletes_outlive_their_process_a_torn_line_and_a_full_file(tmp_path, monkeypatch):
    monkeypatch.setattr(deletes, "FILE_BYTES", 78)
    path, told = tmp_path / "deletes", [Deleted(f"server-{n}", n) for n in range(1, 5)]
    DeleteLog(path).add(told[:2])
    path.write_bytes(path.read_bytes() + b'["torn \xe5')
    for each in told[2:]:
        DeleteLog(path).add([each])
    assert [each for batch in DeleteLog(path).after(1) for each in batch] == told[1:]
    assert len(list(tmp_path.iterdir())) == 2


def test_a_host_knows_how_far_a_torn_line_or_a_dropped_file_may_reach(tmp_path):
    log = DeleteLog(path := tmp_path / "deletes")

    def lacks_to():
        list(log.after(0))
        return log.lacks_to

    log.add([Deleted("a", 3)])
    assert lacks_to() == 0
    path.replace(log.paths[0])
    assert lacks_to() == 3
    path.write_bytes(b'["torn')
    assert lacks_to() == float("inf")
    log.add([Deleted("b", 7)])
    assert lacks_to() == 7


def test_deletes_that_a_disk_refused_are_saved_with_the_next(tmp_path):
    path, told = tmp_path / "later" / "deletes", [Deleted("a", 1), Deleted("b", 2)]
    (log := DeleteLog(path)).add(told[:1])
    assert list(log.after(0)) == [told[:1]]
    path.parent.mkdir()
    log.add(told[1:])
    assert list(DeleteLog(path).after(0)) == [told]


def test_long_deletes_do_not_shorten_what_a_host_remembers(tmp_path, monkeypatch):
    monkeypatch.setattr(deletes, "FILE_BYTES", 10 * deletes.BYTES_A_DELETE)
    log = DeleteLog(tmp_path / "deletes")
    names = dict.fromkeys(("project_id", "server_id", "name", "flavor"), "a" * 32)
    span = UsedSpan(**names, started_at=1, ended_at=2, shape=Shape(), was_deleted=True)
    for count in range(1, 50):
        log.add([Deleted("a" * 36, count, used=(span,) * 3)])
        assert min(count, 10) <= sum(map(len, log.after(0))) <= 25


@pytest.mark.parametrize("is_a_month_later", [False, True])
def test_a_moves_old_copy_does_not_bring_a_deleted_server_back(site, monkeypatch, is_a_month_later):
    backup = back_up(site)
    migrate(site, server_id := boot(site), HOST_2)
    fence(site, HOST_1)
    do(site, server_id, "confirmResize")
    delete(site, server_id)

    go_back(site, backup)
    if is_a_month_later:
        monkeypatch.setattr(lapses, "OPEN_FOR_MS", 0)
        leader = site.fleet.leader(site.name)
        leader.run(lapses.close_old(leader.program.homes))
    site.switch_on(HOST_1)
    site.world.run_for(10)
    site.admin.show(server_id).expect(404)


@pytest.mark.parametrize("fault", ["off", "full disk", "new leader"])
def test_other_hosts_keep_a_delete_that_its_own_did_not_save(site, tmp_path, fault):
    rack = RackHost(site.fleet, site.name, 1, 16)
    if fault == "full disk":
        rack._keepsakes = Keepsakes(tmp_path / "missing" / "kept")
    rack.agent.start()
    site.world.run_for(5)
    server_id = site.admin.boot(1, f"{site.name}:{rack.name}")
    backup = back_up(site)
    if fault != "full disk":
        rack.power_off()
    site.admin.destroy(server_id).expect(204)
    if fault == "new leader":
        (leader := site.fleet.leader(site.name)).kill()
        site.world.run_for(5)
        leader.start()
    site.world.run_for(2)
    rack.power_off()
    rack._keepsakes.deletes = DeleteLog(None)

    go_back(site, backup)
    rack.is_on = True
    rack.agent.start()
    site.world.run_for(10)
    site.admin.show(server_id).expect(404)
    assert not rack.running()


def test_refused_saves_are_tried_again_and_a_lost_one_shows(tmp_path, monkeypatch):
    def refuse(*_):
        raise OSError("No space left on device")

    def keep_on_a_full_disk(keepsakes, name, revision):
        with monkeypatch.context() as full:
            for module in "deletes", "keepsakes":
                full.setattr(f"skerry.agent.{module}.private_opener", refuse)
            keepsakes.keep([Keepsake("h", name, revision, b"body", Deleted(name, revision))])
        assert keepsakes.has_unsaved

    def read():
        log = Keepsakes(path).deletes
        return [each.server_id for batch in log.after(0) for each in batch], log.lacks_to

    keep_on_a_full_disk(first := Keepsakes(path := tmp_path / "kept"), "a", 1)
    first.save_again()
    assert read() == (["a"], 0)
    assert Keepsakes(path).on("h") == first.on("h")

    keep_on_a_full_disk(first, "b", 2)
    assert read() == (["a"], float("inf"))
    Keepsakes(path).deletes.add([Deleted("c", 3)])
    assert read() == (["a", "c"], 3)
