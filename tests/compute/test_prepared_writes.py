"""A write that was rehearsed on a copy does just what the leader's own run would have done."""

import random
from collections import Counter

import pytest

from simulation.fleet.racks import add_rack
from skerry.agent.fake import Faults
from skerry.compute.agents import reports
from skerry.compute.launching.placement import Scheduler
from skerry.compute.prepared.preparer import Preparer
from skerry.compute.prepared.reports import NEXT_JOB, REHEARSE
from skerry.compute.site.standing import MOST_BOOTS
from skerry.compute.steps import engine
from skerry.mapper import Transaction
from skerry.mapper.rehearsing import Rehearser
from skerry.mapper.schema import decode_record
from skerry.models.hosts import Claim, Host
from skerry.models.servers import Server
from skerry.runtime.errors import Forbidden
from skerry.store import tables
from skerry.store.prepared import rehearsal
from skerry.store.requests import FORWARD_BATCH
from skerry.store.routing import RoutingStore
from tests.compute.sites import HOST_1
from tests.compute.test_real_hosts import SOUND, real_image, set_drivers

TOKENS = "/identity/v3/auth/tokens"


@pytest.fixture(autouse=True)
def every_report_is_rehearsed(monkeypatch):
    monkeypatch.setattr(reports, "UNREHEARSED_BURST", 0)


@pytest.fixture
def site(make_site):
    site = make_site(workers=1)
    site.tenant.wait_for(deleted(site.tenant, site.tenant.boot(16)), "DELETED")
    return site


def deleted(tenant, server_id):
    tenant.destroy(server_id).expect(204)
    return server_id


def leader_of(site):
    return site.fleet.leader(site.name)


def at_a_worker(site, client=None):
    (worker,) = site.fleet.workers(site.fleet.followers(site.name)[0])
    return (client or site.tenant).through(worker)


def counts(site):
    found = leader_of(site).runtime.counts
    kinds = ("prepared_writes", "doubted_writes", "prepared_reports", "doubted_reports")
    return Counter({kind: found[f"store_{kind}"] for kind in kinds})


@pytest.fixture
def overtaken(site, monkeypatch):
    """Begins a call at a worker, and does something else between its rehearsal and its replay."""

    def run(begin, meanwhile, needs_script=True):
        scripts, usual = [], Preparer._rehearse

        def rehearse(*arguments):
            scripts.append(usual(*arguments))
            return scripts[-1]

        monkeypatch.setattr(Preparer, "_rehearse", rehearse)
        call, node = begin(at_a_worker(site)), site.fleet.followers(site.name)[0]
        site.world.run_until(lambda: scripts)
        assert scripts[0] or not needs_script
        node.pause()
        meanwhile(site.tenant.through(leader_of(site)))
        assert not call.done
        node.resume()
        return call.result()

    return run


def tried(writes, body):
    """What it returns and writes, in a transaction like that one which is then dropped."""
    trial = tables.Transaction(writes.layers, writes.revision)
    trial.restored_at, trial.now_ms = writes.restored_at, writes.now_ms
    try:
        return body(trial), dict(trial.writes)
    finally:
        trial.abort()


@pytest.fixture
def compared(monkeypatch):
    """Runs each script and its own transaction, with the same host and the same luck."""
    seen, reported = Counter(), {}
    rehearse, finish_or_run = Preparer._rehearse, RoutingStore._finish_or_run
    prepare_report, finish_report = Preparer.report, reports.finish_report

    def rehearse_with_luck(preparer, body, peer, argument):
        def with_luck(tx, argument):
            tx._writes.random = random.Random(argument)
            return body(tx, argument)

        return rehearse(preparer, with_luck, peer, argument)

    def compare_write(store, request, caller, script, writes):
        run, argument = store._writes[request.name].run, request.argument

        def directly(trial):
            trial.random = random.Random(argument)
            rows = (row for key, row in replayed[1].items() if key.startswith(b"claim\0"))
            with monkeypatch.context() as patch:
                choose = lambda _, tx, __: tx.get(Host, decode_record(Claim, next(rows)).host)  # noqa: E731
                patch.setattr(Scheduler, "choose", choose)
                return run(trial, caller, argument)

        if script and not writes.was_postponed:
            finish = store._finishers[request.name]
            replayed = tried(writes, lambda trial: finish(trial, caller, script))
            if replayed[0] is not None:
                seen["same" if tried(writes, directly) == replayed else "different"] += 1
        return finish_or_run(store, request, caller, script, writes)

    def note_report(preparer, report):
        reported[script := prepare_report(preparer, report)] = report
        return script

    def compare_report(books, tx, script):
        def run(body):
            return tried(tx._writes, lambda trial: body(Transaction(trial, tx.peer, "site")))

        is_taken, replayed = run(lambda trial: finish_report(books, trial, script))
        _, direct = run(lambda trial: engine.take_report(trial, books, reported[script]))
        if is_taken:
            seen["same" if replayed == direct else "different"] += 1
        return finish_report(books, tx, script)

    monkeypatch.setattr(Preparer, "_rehearse", rehearse_with_luck)
    monkeypatch.setattr(Preparer, "report", note_report)
    monkeypatch.setattr(RoutingStore, "_finish_or_run", compare_write)
    monkeypatch.setattr(reports, "finish_report", compare_report)
    return seen


@pytest.mark.parametrize(
    "fields",
    [
        {},
        {"networks": "auto", "key": "once"},
        {"networks": "auto", "metadata": {"a": "b"}, "user_data": "aGk=", "config_drive": True},
    ],
)
def test_each_step_of_a_life_writes_the_very_bytes_of_a_direct_run(compared, site, fields):
    compared.clear()
    tenant = at_a_worker(site)
    tenant.wait_for(deleted(tenant, tenant.boot(2, site.name, **fields)), "DELETED")
    assert compared == {"same": 4}


def test_lives_that_share_hosts_and_rights_do_not_put_each_other_in_doubt(compared, site):
    tenant, before = at_a_worker(site), counts(site)
    calls = [tenant.begin_launch(1, site.name, f"key-{n}") for n in range(8)]
    ids = [call.result().expect(202).id for call in calls]
    site.world.run_for(1)
    for call in [tenant.begin_destroy(each) for each in ids]:
        call.result().expect(204)
    site.world.run_for(1)
    assert counts(site) - before == {"prepared_writes": 16, "prepared_reports": 16}
    assert not compared["different"] and not any(host.guests for host in site.store.query(Host))


def test_a_quiet_site_rehearses_nothing(make_site, monkeypatch):
    monkeypatch.undo()
    monkeypatch.delattr(Preparer, "_rehearse")
    tenant = make_site().tenant
    tenant.wait_for(deleted(tenant, tenant.boot()), "DELETED")


def test_a_host_that_has_filled_meanwhile_is_not_overfilled(site, overtaken):
    def fill(tenant):
        tenant.launch(4, site.name, min_count=3).expect(202)

    overtaken(lambda tenant: tenant.begin_launch(16, site.name), fill).expect(409)


def test_a_key_that_was_used_meanwhile_gives_its_first_server(site, overtaken):
    first = []
    reply = overtaken(
        lambda tenant: tenant.begin_launch(1, site.name, "once"),
        lambda tenant: first.append(tenant.launch(1, site.name, "once").expect(202).id),
    )
    assert [reply.expect(202).id] == first == [server.id for server in site.store.query(Server)]


def test_a_server_that_was_locked_meanwhile_is_not_deleted(site, overtaken):
    server_id = site.tenant.boot()
    overtaken(
        lambda tenant: tenant.begin_destroy(server_id),
        lambda tenant: tenant.act(server_id, "lock").expect(202),
    ).expect(409)


def test_a_token_that_was_revoked_meanwhile_launches_nothing(site, overtaken):
    def revoke(tenant):
        tenant.delete(TOKENS, {"X-Subject-Token": tenant.token}).expect(204)

    overtaken(lambda tenant: tenant.begin_launch(1, site.name), revoke).expect(401)
    assert not site.store.query(Server).all()


def test_the_time_and_the_id_are_the_leaders(site, overtaken):
    def wait(_):
        site.world.run_for(0.3)
        earlier.append(site.tenant.through(leader_of(site)).launch(1, site.name).id)
        site.world.run_for(0.01)

    earlier, before = [], counts(site)
    later = overtaken(lambda tenant: tenant.begin_launch(1, site.name), wait).expect(202).id
    assert (counts(site) - before)["prepared_writes"] == 1
    first, second = (site.store.get(Server, each) for each in (*earlier, later))
    assert first.id < second.id and first.created_at < second.created_at


def test_a_name_that_looks_like_a_blank_stays_as_it_is(site, monkeypatch):
    marks = rehearsal.Marks(bytes(range(rehearsal.MARK_SECRET_BYTES)))
    monkeypatch.setattr(Rehearser, "_marks", property(lambda _: marks))
    tenant, name = at_a_worker(site), marks.id.decode()
    assert tenant.show(tenant.boot(name=name)).server["name"] == name


def test_a_host_whose_agent_has_just_died_gets_no_launch(site):
    (doomed,) = add_rack(site.fleet, site.name, 1, vcpus=200)
    doomed.agent.kill()
    site.world.run_for(0.5)
    tenant, before = at_a_worker(site), counts(site)
    for _ in range(4):
        tenant.boot()
    assert (counts(site) - before)["doubted_writes"]
    assert {server.generation for server in site.store.query(Server)} == {1}


def test_a_broken_host_is_rested_as_usual(site):
    site.misbehave(boot_fails_on=(HOST_1,))
    for _ in range(9):
        at_a_worker(site).boot()
    assert site.host(HOST_1).failed_boots == 3


def test_a_script_of_another_release_is_not_believed(site, monkeypatch):
    monkeypatch.setattr(rehearsal, "RELEASE", b"0.1")
    tenant, before = at_a_worker(site), counts(site)
    tenant.wait_for(deleted(tenant, tenant.boot()), "DELETED")
    assert counts(site) - before == {"doubted_writes": 2, "doubted_reports": 2}


@pytest.mark.parametrize("workers", [0, 1])
def test_reports_go_on_while_a_process_that_rehearses_them_is_frozen(
    make_site, workers, monkeypatch
):
    # Or the frozen worker's wait for a job may end first, and no report would go to it.
    monkeypatch.setattr("skerry.compute.prepared.reports.HOLD_S", 30.0)
    site = make_site(workers=workers)
    rehearsers = site.fleet.workers(leader_of(site)) or site.fleet.followers(site.name)
    rehearsers[0].pause()
    tenant = site.tenant.through(leader_of(site))
    for _ in range(4):
        tenant.wait_for(tenant.launch(1, site.name).expect(202).id, "ACTIVE", within_s=0.5)
    assert counts(site)["prepared_reports"] == 3


@pytest.mark.parametrize(
    ("method", "sent"), [(FORWARD_BATCH, []), (REHEARSE, (0, [])), (NEXT_JOB, (1, []))]
)
def test_an_agent_can_neither_send_a_script_nor_ask_for_one(site, method, sent):
    agent, leader = site.fleet.agent(site.name), leader_of(site).name
    with pytest.raises(Forbidden):
        agent.run(agent.program._rpc.call(leader, method, sent, 1.0))


def launch_steadily(site, count):
    tenant, calls = (
        at_a_worker(site, site.fleet.new_tenant("many", instances=-1, cores=-1, ram=-1)),
        [],
    )
    for _ in range(count):
        calls.append(tenant.begin_launch(1, site.name))
        site.world.run_for(0.01)
    assert {call.result().status for call in calls} == {202}


def test_a_host_that_is_slow_to_boot_gets_no_more_than_its_cap(make_site):
    site = make_site(workers=1, host_vcpus=64)
    (slow,) = add_rack(site.fleet, site.name, 1, vcpus=400)
    slow.hypervisor.faults = Faults(boot_ms=3_600_000)
    launch_steadily(site, 60)
    assert site.host(slow.name).guests == MOST_BOOTS


def test_scripts_are_still_taken_when_every_host_is_past_that_cap(make_site):
    site = make_site(workers=1, hosts=4, host_vcpus=64, boot_ms=60_000)
    launch_steadily(site, 200)
    assert counts(site)["prepared_writes"] > 160


def test_the_life_of_a_real_guest_writes_the_same_too(compared, site):
    set_drivers(site, SOUND, SOUND)
    tenant, image = at_a_worker(site), real_image(site)
    compared.clear()
    server_id = tenant.boot(2, site.name, imageRef=image, networks="auto")
    tenant.wait_for(deleted(tenant, server_id), "DELETED")
    assert compared == {"same": 4}


def test_an_attempt_is_not_declined_for_a_lack_of_room_that_only_a_copy_saw(site, overtaken):
    def make_room(tenant):
        tenant.wait_for(deleted(tenant, full[0]), "DELETED")

    full = [site.tenant.boot(16) for _ in range(2)]
    overtaken(lambda tenant: tenant.begin_launch(16, key="once"), make_room, False).expect(202)
