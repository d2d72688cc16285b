"""A copy of a site is always a state that the site really had."""

import math
import random
from types import SimpleNamespace

import pytest

from skerry.listing import deletions, rows
from skerry.listing.copies import index as index_module
from skerry.listing.copies.index import Fit, Index
from skerry.listing.copies.shelf import rows_of
from skerry.listing.copies.site_copy import Quiet, SiteCopy, Update
from skerry.listing.deletions import Grave
from skerry.mapper import replace


class Site:
    """The source of a stream, on a clock that it shares with its readers."""

    def __init__(self, clock):
        self.clock, self.index, self.copy = clock, Index(clock), SiteCopy(1)

    def write(self, put=(), remove=()):
        self.clock.now += 1
        revision = self.copy.revision + 1
        packed = tuple(rows.pack(replace(server, revision=revision)) for server in put)
        gone = tuple(rows.id_bytes(server.id) for server in remove)
        remains = [rows.pack(deletions.remains(server, revision, 0)) for server in remove]
        graves = [Grave(row[: rows.ID_BYTES], revision, 0, row) for row in remains]
        self.index.change(self.copy, packed, gone, graves)
        self.copy.revision, self.copy.as_of = revision, self.clock.now
        return self.copy.since(revision - 1)


@pytest.fixture
def clock():
    clock = SimpleNamespace(now=0.0)
    clock.monotonic = lambda: clock.now
    return clock


def shelved(index):
    return sorted(row for shelf in index.shelves.values() for row in rows_of(shelf))


def graves(index):
    return sorted(row for shelf in index.graves.values() for row in rows_of(shelf))


def test_update_after_a_lost_one_changes_nothing(clock, make_server):
    site, index = Site(clock), Index(clock)
    index.apply(site.write([make_server()]))
    before = shelved(index), index.copies[1].as_of
    site.write([make_server()])
    assert index.apply(site.write([make_server()])) is Fit.GAP
    assert (shelved(index), index.copies[1].as_of) == before
    assert index.apply(site.copy.since(index.copies[1].revision)) is Fit.APPLIED
    assert shelved(index) == shelved(site.index)


def test_late_update_does_not_bring_a_server_back(clock, make_server):
    site, index, server = Site(clock), Index(clock), make_server()
    created = site.write([server])
    index.apply(created)
    index.apply(site.write(remove=[server]))
    assert index.apply(created) is Fit.OUTDATED
    assert shelved(index) == []


@pytest.mark.parametrize("later_deletes", [1, 2, 3])
def test_reader_at_the_edge_of_the_graves_never_keeps_a_deleted_server(
    clock, make_server, monkeypatch, later_deletes
):
    monkeypatch.setattr(index_module, "KEEP_GRAVES_S", -1)
    monkeypatch.setattr(deletions, "MAX_KEPT", 3)
    site, index, doomed = Site(clock), Index(clock), make_server()
    index.apply(site.write([doomed]))
    site.write(remove=[doomed])
    for _ in range(later_deletes):
        site.write(remove=[make_server()])
    fit = index.apply(site.copy.since(index.copies[1].revision))
    assert fit is Fit.APPLIED or index.apply(site.copy.whole()) is Fit.APPLIED
    assert shelved(index) == []


def test_graves_stay_bounded(clock, make_server, monkeypatch):
    monkeypatch.setattr(index_module, "KEEP_GRAVES_S", -1)
    monkeypatch.setattr(deletions, "MAX_KEPT", 10)
    site, index = Site(clock), Index(clock)
    for _ in range(100):
        server = make_server(project_id=f"project-{clock.now}")
        index.apply(site.write([server]))
        index.apply(site.write(remove=[server]))
    assert index.copies[1].grave_count == len(index.graves) == 10
    assert index.shelves == {}


def test_the_oldest_graves_of_any_site_go_first_and_only_their_projects_lose(
    clock, make_server, monkeypatch
):
    site, index = Site(clock), Index(clock)
    for project_id in "abc":
        index.apply(site.write(remove=[make_server(project_id=project_id)]))
    monkeypatch.setattr(index_module, "MAX_GRAVE_BYTES", index.grave_bytes - 1)
    monkeypatch.setattr(index_module, "RELIC_BYTES_SHARE", 0)
    for _ in range(3):
        index.trim_graves()
    assert (set(index.graves), index.copies[1].losses) == ({b"b", b"c"}, {b"a": 1})


def test_a_small_projects_graves_outlast_a_busy_ones(clock, make_server, monkeypatch):
    monkeypatch.setattr(index_module, "KEEP_GRAVES_S", -1)
    monkeypatch.setattr(deletions, "MAX_KEPT", 100)
    site, index, rare = Site(clock), Index(clock), make_server(project_id="small")
    index.apply(site.write(remove=[rare]))
    for _ in range(300):
        index.apply(site.write(remove=[make_server(project_id="busy")]))
    copy = index.copies[1]
    assert (index.graves[b"small"].count, index.graves[b"busy"].count) == (1, 102)
    assert copy.losses == {b"busy": 199}
    assert copy.since(0).forgotten == 201
    index.apply(site.write([rare]))
    assert b"small" not in index.graves
    index.drop(1)
    assert index.graves == {}


def test_a_quiet_site_is_dated_only_in_a_copy_of_the_same_state(clock, make_server):
    site, level, behind = Site(clock), Index(clock), Index(clock)
    first, brief = site.write([make_server()]), make_server()
    behind.apply(first)
    for update in (first, site.write([brief]), site.write(remove=[brief])):
        level.apply(update)
    quiet = Quiet(9.0, (1,), (site.copy.revision,), (site.copy.digest,))
    assert (level.date(quiet), level.watermarks) == ([], {1: 9.0})
    assert [behind.apply(update) for update in behind.date(quiet)] == [Fit.GAP]
    assert behind.watermarks == {1: first.as_of}


def test_update_that_hides_a_server_which_came_and_went_does_not_fit(clock, make_server):
    site, index, brief = Site(clock), Index(clock), make_server()
    index.apply(site.write([make_server()]))
    site.write([brief])
    assert index.apply(site.write(remove=[brief])) is Fit.GAP
    assert index.apply(site.write([make_server()])) is Fit.GAP
    assert index.apply(site.copy.since(index.copies[1].revision)) is Fit.APPLIED
    assert graves(index) == graves(site.index) != []


def test_a_grave_travels_without_its_row_to_whoever_has_the_living_one(clock, make_server):
    site, index, server = Site(clock), Index(clock), make_server()
    index.apply(site.write([server]))
    update = site.write(remove=[server])
    assert [grave.row for grave in update.graves] == [b""]
    assert index.apply(update) is Fit.APPLIED
    assert graves(index) == graves(site.index) != []


@pytest.mark.parametrize("writes_after_restore", [1, 3, 6])
def test_restored_site_replaces_its_old_history_and_a_cut_peer_cannot_undo_it(
    clock, make_server, writes_after_restore
):
    old, restored, index = Site(clock), Site(clock), Index(clock)
    for _ in range(3):
        index.apply(old.write([make_server()]))
    clock.now += 60
    for _ in range(writes_after_restore):
        update = restored.write([make_server()])
    assert index.apply(update) is Fit.GAP
    assert index.apply(restored.copy.whole()) is Fit.APPLIED
    assert index.apply(old.copy.whole()) is Fit.OUTDATED
    assert shelved(index) == shelved(restored.index)


@pytest.mark.parametrize("seed", range(5))
def test_any_mix_of_lost_repeated_and_late_updates_leaves_a_state_that_the_site_had(
    clock, make_server, seed
):
    chance, site, index = random.Random(seed), Site(clock), Index(clock)
    live, updates, state_at = [], list[Update](), {0: []}
    for _ in range(150):
        if live and chance.random() < 0.4:
            site.write(remove=[live.pop(chance.randrange(len(live)))])
        elif live and chance.random() < 0.4:
            site.write([replace(chance.choice(live), name=f"renamed-{clock.now}")])
        else:
            live.append(make_server(project_id=chance.choice("ab")))
            site.write(live[-1:])
        state_at[clock.now] = shelved(site.index)
        updates.append(site.copy.since(max(site.copy.revision - chance.randint(1, 4), 0)))
        if index.apply(chance.choice(updates[-4:])) is Fit.GAP and chance.random() < 0.3:
            index.apply(site.copy.whole())
        if copy := index.copies.get(1):
            assert shelved(index) == sorted(copy.rows()) == state_at[copy.as_of]
    assert index.copies[1].as_of > 100


def test_node_that_has_just_loaded_a_site_can_serve_one_that_is_a_little_behind(clock, make_server):
    site, behind, restarted, doomed = Site(clock), Index(clock), Index(clock), make_server()
    behind.apply(site.write([doomed, make_server()]))
    site.write(remove=[doomed])
    restarted.apply(site.copy.whole())
    assert behind.apply(restarted.copies[1].since(behind.copies[1].revision)) is Fit.APPLIED
    assert shelved(behind) == shelved(site.index)


@pytest.mark.parametrize("seed", range(20))
def test_projects_that_travel_apart_each_hold_what_they_had_at_their_own_watermark(
    clock, make_server, seed
):
    chance, site, collector, peer = random.Random(seed), Site(clock), Index(clock), Index(clock)
    live, state_at, buried_by, on_the_way, late_checks = [], {}, {}, [], 0

    def of(project, copy):
        return {row for row in copy.rows() if rows.project_of(row) == project}

    def send(copy, index):
        project = chance.choice([b"", b"", b"a", b"b"])
        held = index.version(1, project)
        if held is None or chance.random() < 0.05:
            return on_the_way.append((index, copy.whole(project)))
        apart = [each for each in (b"a", b"b") if chance.random() < 0.7]
        on_the_way.append((index, copy.since(held.revision, project, apart)))

    for _ in range(300):
        if live and chance.random() < 0.3:
            site.write(remove=[live.pop(chance.randrange(len(live)))])
        elif live and chance.random() < 0.4:
            site.write([replace(chance.choice(live), name=f"renamed-{clock.now}")])
        else:
            live.append(make_server(project_id=chance.choice("abc")))
            site.write(live[-1:])
        state_at[clock.now] = {project: of(project, site.copy) for project in (b"a", b"b", b"c")}
        buried_by[clock.now] = graves(site.index)
        send(site.copy, collector)
        if collector.copies:
            send(collector.copies[1], peer)
        while len(on_the_way) > 2:
            index, update = on_the_way.pop(chance.randrange(len(on_the_way)))
            index.apply(update)
        for index in (collector, peer):
            for copy in index.copies.values():
                revisions = [row[rows.REVISION] for row in copy.rows()]
                assert revisions == sorted(revisions)
                assert shelved(index) == sorted(copy.rows())
                late_checks += len(copy.late)
                for project in (b"a", b"b", b"c"):
                    as_of = copy.late.get(project, copy).as_of
                    later = [state[project] for at, state in state_at.items() if at >= as_of]
                    assert of(project, copy) in later
                    due = {row for row in buried_by[as_of] if rows.project_of(row) == project}
                    assert due <= set(graves(index))
    assert late_checks > 100
    assert peer.copies[1].oldest().as_of > 200


def test_the_oldest_watermark_is_exact_whatever_was_asked_before():
    chance, index = random.Random(1), Index(SimpleNamespace(monotonic=lambda: 0.0))
    for now in range(2000):
        site, as_of, draw = chance.randrange(8), now - chance.randrange(20), chance.random()
        if draw < 0.1:
            index.drop(site)
        elif draw < 0.5:
            index.hold(index.copies.get(site) or SiteCopy(site), as_of)
        else:
            index.advance([Update(site, 0, 0, as_of, forgotten=0)])
        since, held = now - chance.randrange(30), index.watermarks.values()
        if chance.random() < 0.5:
            oldest = min((at for at in held if at >= since), default=math.inf)
            assert index.oldest_since(since) == oldest
        for time in chance.sample([since, since - 9, now], chance.randrange(4)):
            old = sorted((at, site) for site, at in index.watermarks.items() if at < time)
            assert list(index.older_than(time).items()) == [(site, at) for at, site in old]
