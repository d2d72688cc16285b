"""A background job that fails costs no node and no other item, and the doctor names it."""

import asyncio
from collections import Counter

import pytest

from skerry.compute.idempotency import key_life
from skerry.compute.sets.keeper import SetKeeper
from skerry.compute.upkeep import ROUND_S, Upkeep
from skerry.directory import rules
from skerry.directory.cascades import Cascades
from skerry.directory.feed import FeedReader
from skerry.listing.endpoint.keeper import Keeper as RowKeeper
from skerry.listing.indexing.archive import Archive
from skerry.listing.indexing.collection import Collection
from skerry.listing.indexing.tenant_file import TenantFile
from skerry.models.directory import Grant
from skerry.models.servers import LaunchKey
from skerry.recovery.deposits.sender import Sender
from skerry.runtime import failed_jobs
from skerry.runtime.errors import TooLarge
from skerry.store.compaction import Compaction
from tests.compute.sets.owner import OwnedSet
from tests.monitoring.test_doctor import examine

SITE = "site-001"
ERRORS = pytest.mark.parametrize("kind", [OSError, KeyError, TooLarge])


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=1)


def as_in_production(node, monkeypatch):
    """The simulator stops at any bug. Returns the list that they go to instead."""
    bugs = []
    monkeypatch.setattr(node.runtime, "report_bug", lambda error, _: bugs.append(error))
    return bugs


def named(fleet):
    return [(t.subject, t.message) for t in examine(fleet).troubles if t.kind == "failed_job"]


async def fail(*_):
    raise KeyError("planted")


@ERRORS
def test_a_duty_begins_again_ever_more_slowly_until_it_works(fleet, monkeypatch, kind):
    monkeypatch.setattr(failed_jobs, "SHOWN_FOR_S", 60)
    node, faults, done = fleet.leader(SITE), [kind("planted")], []
    bugs = as_in_production(node, monkeypatch)

    async def duty():
        if faults:
            raise faults[0]
        done.append(True)

    node.call(node.program.homes.while_leading, duty)
    fleet.world.run_for(20)
    fleet.tenant.boot(site=SITE)
    assert fleet.leader(SITE) is node
    assert 4 <= len(bugs) <= 7
    ((subject, message),) = named(fleet)
    assert subject == node.name
    assert f'duty" failed with {kind.__name__}, and is tried again' in message
    faults.clear()
    fleet.world.run_for(61)
    assert (done, named(fleet)) == ([True], [])


@ERRORS
def test_one_chore_holds_up_no_later_one(fleet, monkeypatch, kind):
    node, rounds = fleet.leader(SITE), []
    as_in_production(node, monkeypatch)

    async def first(_):
        raise kind("planted")

    async def last(_):
        rounds.append(True)

    monkeypatch.setattr(Upkeep, "_finish_fences", first)
    monkeypatch.setattr(Upkeep, "_confirm_resizes", last)
    fleet.world.run_for(3 * ROUND_S)
    assert len(rounds) == 3
    assert [subject for subject, message in named(fleet) if "upkeep" in message] == [node.name]


def test_one_row_holds_up_no_later_one_in_a_sweep(make_fleet, monkeypatch):
    monkeypatch.setattr(key_life, "KEY_LIFE_S", 6.0)
    fleet = make_fleet(sites=1)
    as_in_production(node := fleet.leader(SITE), monkeypatch)
    for key in "a", "b":
        fleet.tenant.boot(1, SITE, key=key)
    monkeypatch.setattr(key_life, "_has_servers", lambda _, row: {"b": False}[row.key])
    fleet.world.run_for(60)
    assert [row.key for row in node.program.homes.local.query(LaunchKey)] == ["a"]


def failing_once(make_fleet, monkeypatch, owner, loop):
    """A fleet in which that loop fails as it first begins, and how often each owner began it."""
    work, starts = getattr(owner, loop), Counter()

    async def planted(self, *arguments):
        starts[self] += 1
        await (work if starts[self] > 1 else fail)(self, *arguments)

    fleet = make_fleet(sites=3)
    OwnedSet(fleet.tenant).whole()
    monkeypatch.setattr(owner, loop, planted)
    monkeypatch.setattr(type(fleet.leader(SITE).runtime), "report_bug", lambda *_: None)
    for node in [node for group in fleet.groups for node in fleet.nodes(group)]:
        node.kill()
        node.start()
    fleet.world.run_for(10)
    return fleet, starts


@pytest.mark.parametrize(
    ("owner", "loop"),
    [
        (FeedReader, "_follow_all"),
        (SetKeeper, "_keep"),
        (Sender, "run"),
        (TenantFile, "_keep"),
        (Collection, "_rebuild"),
        (Archive, "recall"),
        (Archive, "keep"),
    ],
)
def test_a_loop_begins_again_with_no_restart_or_election(make_fleet, monkeypatch, owner, loop):
    _, starts = failing_once(make_fleet, monkeypatch, owner, loop)
    assert min(starts.values()) > 1


def test_a_duty_that_begins_again_leaves_no_half_of_itself_running(make_fleet, monkeypatch):
    """Each attempt makes a new keeper, so each fails."""
    fleet, starts = failing_once(make_fleet, monkeypatch, RowKeeper, "_follow")
    running = [task.get_coro().__name__ for task in asyncio.all_tasks(fleet.leader(SITE).loop)]
    assert len(starts) > len(fleet.sites) and "_watch_contact" not in running


def test_jobs_that_are_tried_again_do_not_hide_one_that_has_stopped():
    jobs = failed_jobs.FailedJobs(lambda: 0)
    for number in range(2 * failed_jobs.MOST_SHOWN):
        jobs.note(f"job {number}", KeyError(), is_tried_again=number > 0)
    assert len(jobs.messages()) == failed_jobs.MOST_SHOWN
    assert "has stopped" in jobs.messages()[0]


def test_a_job_that_cannot_begin_again_is_named_as_stopped(fleet, monkeypatch):
    monkeypatch.setattr(failed_jobs, "SHOWN_FOR_S", 1)
    as_in_production(node := fleet.leader(SITE), monkeypatch)
    node.call(node.runtime.spawn, fail(), "once")
    fleet.world.run_for(2)
    assert named(fleet) == [(node.name, 'The job "once" failed with KeyError, and has stopped.')]


def test_a_job_that_fails_as_it_is_cancelled_does_not_begin_again(fleet, monkeypatch):
    as_in_production(node := fleet.leader(SITE), monkeypatch)

    async def job():
        try:
            await asyncio.Event().wait()
        finally:
            await fail()

    task = node.call(node.runtime.keep, "job", job)
    fleet.world.run_for(0.1)
    node.call(task.cancel)
    fleet.world.run_for(0.1)
    assert task.cancelled()


def test_the_stores_own_failure_still_ends_its_node(fleet, monkeypatch):
    as_in_production(node := fleet.leader(SITE), monkeypatch)
    fleet.world.on_crash = lambda *_: None
    compaction = node.program.homes.replica.compaction
    node.call(node.loop.call_later, 0.1, Compaction._start, compaction, fail)
    fleet.world.run_for(1)
    assert not node.running


@pytest.mark.parametrize("way", ["spawn", "keep", "isolated"])
def test_the_simulator_stops_at_any_such_failure(fleet, way):
    node, crashes = fleet.leader(SITE), []
    fleet.world.on_crash = lambda _, error: crashes.append(type(error))

    async def item():
        with node.runtime.isolated("job"):
            await fail()

    def begin():
        if way == "keep":
            node.runtime.keep("job", fail)
        else:
            node.runtime.spawn(fail() if way == "spawn" else item(), "job")

    node.call(node.loop.call_later, 0.1, begin)
    fleet.world.run_for(1)
    assert crashes == [KeyError]


def test_one_row_holds_up_no_other_users_cascade(make_fleet, monkeypatch):
    def is_ended_unless_bad(cascades, reader, due, record):
        if record.user_id == bad:
            raise KeyError("planted")
        return is_ended(cascades, reader, due, record)

    fleet, is_ended = make_fleet(sites=1), Cascades._is_ended
    bad, other = (fleet.new_tenant(name).user_id for name in ("bad", "other"))
    as_in_production(node := fleet.leader("region-01"), monkeypatch)
    monkeypatch.setattr(rules, "MAX_CASUALTIES", 0)  # Or the deletions themselves erase the roles.
    monkeypatch.setattr(Cascades, "_is_ended", is_ended_unless_bad)
    for user_id in bad, other:
        fleet.admin.delete(f"/identity/v3/users/{user_id}").expect(204)
        fleet.world.run_for(2)
    fleet.world.run_for(60)
    assert other not in [grant.user_id for grant in node.program.homes.local.query(Grant)]
    assert bad in [grant.user_id for grant in node.program.homes.local.query(Grant)]
    monkeypatch.setattr(Cascades, "_is_ended", is_ended)
    fleet.world.run_for(2)
    assert bad not in [grant.user_id for grant in node.program.homes.local.query(Grant)]
