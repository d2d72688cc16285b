"""Several hosts are emptied as one job, and an affinity group moves as one."""

import pytest

from simulation.fleet import Fleet, Layout
from simulation.fleet.desk import Desk
from skerry.agent.driver import GuestFailure
from skerry.mapper import Transaction
from skerry.models.group_moves import GroupMove
from skerry.models.servers import Server
from skerry.operator.repair import emptying
from skerry.runtime import batches
from skerry.runtime.errors import Conflict
from tests.compute.sites import HOST_1, HOST_2, HOST_3, HOST_4, Site, new_flavor
from tests.compute.test_adoption import go_back
from tests.compute.test_placement import begin_member, new_group
from tests.compute.test_restore import back_up
from tests.operations.simulated import Office


@pytest.fixture
def office(world):
    fleet = Fleet(world, Layout(sites=1, hosts=4))
    with Desk.opened(fleet, lambda *_: None) as desk:
        yield Office(fleet, desk)


@pytest.fixture
def site(office):
    return Site(office.fleet)


def boot_on(site, host, cores=1, **fields):
    return site.admin.boot(cores, f"{site.name}:{host}", **fields)


def group_on(site, host, *flavors):
    group, zone = new_group(site.admin, "affinity"), f"{site.name}:{host}"
    ids = [begin_member(site.admin, group, f, availability_zone=zone).result().id for f in flavors]
    site.world.run_for(1)
    return ids


def running_on(site, ids):
    return {
        host for each in ids for host, power in site.powers_of(each).items() if power == "running"
    }


def drain_unparted(office, site, ids):
    """The members never run on two hosts."""
    job = office.begin(emptying.drain, (HOST_1,))
    site.world.run_until(lambda: job.done or len(running_on(site, ids)) > 1)
    assert job.done
    assert site.store.query(GroupMove).count() == 0
    return job.result()


def fail_arrivals(site, server_id, hosts):
    apply = site.hypervisor.apply

    async def unless_it_is_that(host, wanted, *rest):
        if wanted.server_id == server_id and host in hosts and wanted.power != "absent":
            raise GuestFailure("Its disk cannot be written.")
        await apply(host, wanted, *rest)

    site.hypervisor.apply = unless_it_is_that


def test_no_server_of_a_rack_moves_twice(office, site):
    ids = [boot_on(site, host) for host in (HOST_1, HOST_2, HOST_3) for _ in range(3)]
    emptied = office.run(emptying.drain, (HOST_1, HOST_2, HOST_3))
    assert (sorted(emptied.moving), emptied.staying) == (sorted(ids), {})
    assert running_on(site, ids) == {HOST_4}
    assert len({site.store.get(Server, each).generation for each in ids}) == 1


def test_drains_that_overlap_end_with_every_host_empty(office, site):
    ids = [boot_on(site, host) for host in (HOST_1, HOST_2, HOST_3) for _ in range(3)]
    site.misbehave(boot_ms=2000, change_ms=1000)
    jobs = []
    for host in (HOST_1, HOST_2, HOST_3):
        jobs.append(office.begin(emptying.drain, (host,)))
        site.world.run_for(0.7)
    assert [job.result().staying for job in jobs] == [{}] * 3
    assert running_on(site, ids) == {HOST_4}
    site.assert_books_balance()


def test_a_job_with_one_host_that_cannot_be_emptied_does_nothing(office, site):
    server_id = boot_on(site, HOST_1)
    site.change(HOST_2, fenced=True)
    for command, hosts in (
        (emptying.drain, (HOST_1, HOST_2)),
        (emptying.evacuate, (HOST_2, HOST_1)),
    ):
        with pytest.raises(Conflict, match="fenced"):
            office.run(command, hosts)
    assert not site.host(HOST_1).disabled and running_on(site, [server_id]) == {HOST_1}


def test_the_server_with_most_of_the_scarcest_resource_leaves_first(office, site):
    site.change(HOST_4, disabled=True)
    flavors = {
        gb: new_flavor(site.fleet, f"m{gb}", 4 if gb == 20 else 1, gb << 10) for gb in (20, 40)
    }
    boot_on(site, HOST_2, flavorRef=flavors[20])
    boot_on(site, HOST_3, flavorRef=flavors[40])
    for flavor in flavors.values():
        boot_on(site, HOST_1, flavorRef=flavor)
    assert office.run(emptying.drain, (HOST_1,)).staying == {}


@pytest.mark.parametrize("batch_bytes", [batches.BATCH_BYTES, 1])
def test_a_group_moves_to_a_host_with_room_for_it_all(office, site, monkeypatch, batch_bytes):
    ids = group_on(site, HOST_1, "c1", "c4", "c8")
    site.admin.act(ids[0], "os-stop").expect(202)
    boot_on(site, HOST_2, 4), boot_on(site, HOST_4, 4)
    monkeypatch.setattr(batches, "BATCH_BYTES", batch_bytes)
    assert drain_unparted(office, site, ids).staying == {}
    powers = [site.powers_of(each) for each in ids]
    assert powers == [{HOST_3: "stopped"}, {HOST_3: "running"}, {HOST_3: "running"}]
    site.assert_books_balance()


def test_a_group_that_fits_nowhere_is_left_running(office, site):
    ids = group_on(site, HOST_1, "c8", "c8")
    for host in (HOST_2, HOST_3, HOST_4):
        boot_on(site, host)
    staying = drain_unparted(office, site, ids).staying
    assert all("2 servers of its affinity group" in staying[each] for each in ids)
    assert [site.guests_of(each)[HOST_1].generation for each in ids] == [1, 1]


@pytest.mark.parametrize(
    ("failing", "ends_on"), [((HOST_2, HOST_3), HOST_4), ((HOST_2, HOST_3, HOST_4), HOST_1)]
)
def test_a_group_turns_back_whole_if_one_member_cannot_arrive(office, site, failing, ends_on):
    ids = group_on(site, HOST_1, "c1", "c2", "c4")
    fail_arrivals(site, ids[1], failing)
    assert bool(drain_unparted(office, site, ids).staying) == (ends_on == HOST_1)
    assert [site.powers_of(each) for each in ids] == [{ends_on: "running"}] * 3
    site.assert_books_balance()


@pytest.mark.parametrize("after_s", [0.5, 1.5, 2.5])
@pytest.mark.parametrize("upset", ["election", "delete", "agent"])
def test_a_groups_move_outlasts_an_upset(office, site, upset, after_s):
    ids = group_on(site, HOST_1, "c1", "c2", "c4")
    site.misbehave(boot_ms=1000, change_ms=1000)
    site.run(site.hosts.drain(None, site.host(HOST_1)))
    site.world.run_for(after_s)
    if upset == "delete":
        site.admin.destroy(ids.pop()).expect(204)
    else:
        process = site.agent if upset == "agent" else site.fleet.leader(site.name)
        process.kill()
        process.start()
    site.world.run_for(15)
    assert [site.powers_of(each) for each in ids] == [{HOST_2: "running"}] * len(ids)
    site.assert_books_balance()


def unconfirmed_group(site):
    """Its new host was fenced as it started there, and has returned."""
    ids = group_on(site, HOST_1, "c1", "c2")
    site.misbehave(boot_ms=1000, change_ms=1000)
    site.run(site.hosts.drain(None, site.host(HOST_1)))
    site.world.run_until(lambda: site.store.get(Server, ids[0]).move.stage == "checking")
    for is_fenced in (True, False):
        site.change(HOST_2, fenced=is_fenced)
        site.world.run_for(10)
    return ids


def test_reverting_one_members_move_does_not_split_its_group(site):
    ids = unconfirmed_group(site)
    site.admin.act(ids[0], "confirmResize"), site.admin.act(ids[1], "revertResize")
    site.world.run_for(10)
    assert len(running_on(site, ids)) == 1


def test_no_member_goes_back_while_the_others_await_confirmation(site):
    ids = unconfirmed_group(site)
    assert b"Confirm its move" in site.admin.act(ids[0], "revertResize").expect(409).body
    site.admin.destroy(ids[1]).expect(204)
    site.admin.act(ids[0], "revertResize").expect(202)
    site.world.run_for(10)
    assert running_on(site, ids) == {HOST_1}


def test_an_unconfirmed_group_goes_back_whole_from_a_fenced_host(site):
    ids = unconfirmed_group(site)
    site.change(HOST_2, fenced=True)
    for each in ids:
        site.admin.act(each, "revertResize").expect(202)
        site.world.run_for(10)
        if each == ids[0]:
            with pytest.raises(Conflict, match="affinity"):
                site.change(HOST_2, fenced=False)
    assert running_on(site, ids) == {HOST_1}


@pytest.mark.parametrize("stage", ["leaving_together", "arriving_together", "checking"])
@pytest.mark.parametrize("goes_on_s", [0, 1.2])
@pytest.mark.parametrize("first", [0, 1])
def test_no_choice_splits_a_group_whose_move_a_restore_interrupted(site, stage, goes_on_s, first):
    ids = group_on(site, HOST_1, "c1", "c2")
    site.misbehave(boot_ms=1000, change_ms=1000)
    site.run(site.hosts.drain(None, site.host(HOST_1)))
    site.world.run_until(lambda: site.store.get(Server, ids[0]).move.stage == stage)
    backup = back_up(site)
    site.world.run_for(goes_on_s)
    go_back(site, backup)
    for each, action in (ids[first], "revertResize"), (ids[1 - first], "confirmResize"):
        site.admin.act(each, action).expect(202, 204, 409)
        site.world.run_for(10)
        assert len({site.host_of(each) for each in ids}) == 1


def test_a_group_keeps_its_new_disks_if_their_host_is_fenced_as_it_starts_there(site):
    ids = unconfirmed_group(site)
    for each in ids:
        site.admin.act(each, "confirmResize").expect(204)
    site.world.run_for(10)
    assert [site.powers_of(each).keys() for each in ids] == [{HOST_2}] * 2
    site.assert_books_balance()


def test_a_host_that_a_group_has_yet_to_reach_can_be_unfenced(office, site):
    ids = group_on(site, HOST_1, "c1", "c2")
    site.misbehave(change_ms=5000)
    site.run(site.hosts.drain(None, site.host(HOST_1)))
    site.world.run_for(0.5)
    move = site.store.get(Server, ids[0]).move
    assert move.stage == "leaving_together"
    for is_fenced in (True, False):
        site.change(move.target, fenced=is_fenced)
    site.world.run_for(60)
    assert len({tuple(site.powers_of(each).items()) for each in ids}) == 1
    site.assert_books_balance()


def test_an_evacuated_group_finds_memory_for_all_its_members(office, site):
    ids = group_on(site, HOST_1, "c4", new_flavor(site.fleet, "large", 1, 40 << 10))
    other = boot_on(site, HOST_4)
    boot_on(site, HOST_2, flavorRef="large"), boot_on(site, HOST_3, 8)
    for host in (HOST_1, HOST_4):
        site.change(host, fenced=True)
    site.admin.act(ids[0], "evacuate", {}).expect(200)
    assert office.run(emptying.evacuate, (HOST_1, HOST_4)).staying == {}
    assert running_on(site, ids) == {HOST_3} and site.host_of(other) != HOST_4


def test_a_fenced_host_that_returns_at_once_is_given_no_step(site, monkeypatch):
    ids = [boot_on(site, HOST_1) for _ in range(4)]
    for each in ids:
        site.admin.act(each, "os-stop").expect(202)
    site.world.run_for(2)
    site.switch_off(HOST_1)
    for each in ids:
        site.admin.act(each, "os-start").expect(202)
    monkeypatch.setattr(batches, "BATCH_BYTES", 1)
    site.change(HOST_1, fenced=True)
    site.switch_on(HOST_1)
    for _ in range(150):
        site.world.run_for(0.1)
        assert [site.powers_of(each) for each in ids] == [{HOST_1: "stopped"}] * 4


def test_a_members_report_does_not_decode_all_the_others(office, site, monkeypatch):
    flavor = new_flavor(site.fleet, "least")
    ids, reads = group_on(site, HOST_1, *[flavor] * 16), []
    get = Transaction.get
    monkeypatch.setattr(Transaction, "get", lambda tx, *key: reads.append(key[0]) or get(tx, *key))
    drain_unparted(office, site, ids)
    assert HOST_1 not in running_on(site, ids)
    assert len(ids) < reads.count(Server) < 16 * len(ids)
