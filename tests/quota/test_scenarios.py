"""Races between notes, played one note at a time on the protocol alone."""

from collections import Counter
from functools import partial
from random import Random
from types import SimpleNamespace

import pytest

from simulation.fleet import Layout
from skerry.mapper import Postponed, replace
from skerry.models.quota import Band, Edge, Ledger, Loan
from skerry.models.size import Size
from skerry.net.topology import Topology
from skerry.quota import rights as held
from skerry.quota.holder import Holder
from skerry.quota.ledger import Ledgers
from skerry.quota.notes import Notice, Report, Want, is_well_formed
from skerry.quota.policy import Policy
from skerry.quota.pool import Pools
from skerry.quota.step import Step
from skerry.quota.tree import Tree

LEDGER, POOL, SITE, OTHER = "region-01", "site-001/pool", "site-002", "site-003"
TREE = Tree(Topology(Layout(sites=3).groups()), lambda _: LEDGER)


def cores(count):
    return Size(cores=count)


class Books:
    revision, restored_at, now_ms = 1, 0, 1000

    def __init__(self):
        self.rows = {}

    def get(self, kind, *key):
        return self.rows.get((kind, *key))

    def put(self, record):
        self.rows[type(record), *record.schema.primary.values(record)] = record
        return record

    def loans(self, _):
        return [row for row in self.rows.values() if isinstance(row, Loan)]


class Site:
    def __init__(self):
        clock = SimpleNamespace(monotonic=lambda: 0.0)
        runtime = SimpleNamespace(counts=Counter(), random=Random(1), clock=clock)
        self.served = []
        self.books, self.holder = Books(), Holder(SITE, TREE, Policy(), runtime, lambda *_: None)

    def hear(self, lender, stamp, granted, **fields):
        step = Step(self.books, 0.0)
        edge = Edge(granted=cores(granted), stamp=stamp)
        self.holder.receive(step, Notice("p", lender, SITE, edge, **fields))
        return step.notes

    def spend(self, count):
        self.holder.spend(self.books, "p", cores(count), 1, 1)

    def launch(self, *sizes):
        """Park launches that arrive together, and return the ask that follows."""
        for size in sizes:
            with pytest.raises(Postponed) as postponed:
                self.spend(size)
            retry = partial(self._run, size)
            postponed.value.hold(SimpleNamespace(done=False, patience_s=7.0, retry=retry))
        step = Step(self.books, 0.0)
        self.holder.wake(step, "p")
        return step.notes

    def _run(self, size):
        self.spend(size)
        self.served.append(size)

    @property
    def idle(self):
        return held.idle(held.read_rights(self.books, "p"), 0).cores


class Region:
    def __init__(self, limit):
        self.books, self.ledgers = Books(), Ledgers(LEDGER, TREE, Policy(uses_pools=False))
        self.books.put(Ledger(project_id="p", limit=cores(limit), enforced=cores(limit)))
        self.now, self.is_short_of_cpu = 0.0, False

    def hear(self, site, edge, **fields):
        step = Step(self.books, self.now, self.is_short_of_cpu)
        self.ledgers.receive(step, Report("p", site, LEDGER, edge, **fields))
        return {notice.receiver: notice for notice in step.notes}


def test_repeated_grant_counts_once():
    site = Site()
    site.hear(LEDGER, stamp=1, granted=4)
    site.hear(LEDGER, stamp=1, granted=4)
    assert site.idle == 4


def test_delayed_grant_cannot_slip_past_a_recall():
    site = Site()
    [answer] = site.hear(LEDGER, stamp=2, granted=4, is_recall=True)
    site.hear(LEDGER, stamp=1, granted=4)
    assert (answer.answers, answer.edge.returned) == (2, cores(4))
    with pytest.raises(Postponed):
        site.spend(1)


def test_overtaken_notice_does_not_end_a_drain():
    site = Site()
    site.hear(LEDGER, stamp=1, granted=4)
    site.spend(4)
    site.hear(LEDGER, stamp=3, granted=4, is_recall=True, is_draining=True)
    site.hear(LEDGER, stamp=2, granted=4)
    site.holder.release(site.books, "p", cores(4))
    assert site.idle == 0


def test_idle_rights_cannot_dodge_both_recalls_by_changing_edge():
    site = Site()
    site.hear(POOL, stamp=1, granted=1)
    site.spend(1)
    site.hear(POOL, stamp=2, granted=1, is_recall=True)
    site.hear(LEDGER, stamp=1, granted=1)
    # The pool has answered for itself already, so the ledger would not hear of a return to it.
    [to_pool] = site.hear(POOL, stamp=3, granted=1, is_trim=True)
    [to_ledger] = site.hear(LEDGER, stamp=2, granted=1, is_recall=True)
    assert (to_pool.edge.returned, to_ledger.edge.returned) == (cores(0), cores(1))


def ask_pool(reserve, report):
    pools, step = Pools(POOL, TREE, Policy()), Step(Books(), 0.0)
    pools.receive(step, Notice("p", LEDGER, POOL, Edge(cores(reserve), stamp=1)))
    pools.receive(step, report)
    return step.notes[-1]


def test_site_asks_its_pool_only_for_what_it_lacks():
    site = Site()
    site.hear(LEDGER, stamp=1, granted=14)
    [ask] = site.launch(16)
    notice = ask_pool(2, ask)
    assert (notice.edge.granted, notice.is_short) == (cores(2), False)


def test_rest_of_a_burst_needs_no_ask_of_its_own():
    site = Site()
    [ask] = site.launch(2, 1)
    assert site.launch(4, 8, 2) == []
    assert ask_pool(40, ask).edge.granted.covers(cores(17))


def test_pool_with_too_little_for_a_burst_serves_its_smallest_launches():
    site = Site()
    [ask] = site.launch(8, 2, 4, 1)
    granted = ask_pool(8, ask).edge.granted
    site.hear(POOL, stamp=1, granted=granted.cores, is_short=True)
    site.holder.resume("p", granted)
    assert site.served == [1, 2, 4]


def test_repeated_ask_is_granted_once():
    region, wants = Region(limit=10), (Want(7, cores(4)),)
    region.hear(SITE, Edge(stamp=1), wants=wants)
    assert region.hear(SITE, Edge(stamp=2), wants=wants)[SITE].edge.granted == cores(4)


def test_want_that_arrives_during_a_poll_is_not_refused_by_it():
    region = Region(limit=4)
    granted = region.hear(SITE, Edge(stamp=1), wants=(Want(1, cores(4)),))[SITE].edge.granted
    early, late = Want(2, cores(1)), Want(3, cores(1))
    recalls = region.hear(OTHER, Edge(stamp=1), wants=(early,))
    region.hear(OTHER, Edge(stamp=2), wants=(early, late), answers=recalls[OTHER].edge.stamp)
    notices = region.hear(SITE, Edge(granted, stamp=2), answers=recalls[SITE].edge.stamp)
    assert [verdict.ticket for verdict in notices[OTHER].verdicts] == [early.ticket]
    assert notices[SITE].is_recall


EARLY, LATE = Want(2, cores(1)), Want(3, cores(1))


def stalled_poll(other_answers=True, is_short_of_cpu=False):
    """The site that uses the whole quota has been silent for 0.9 s when a second launch comes."""
    region = Region(limit=4)
    region.hear(SITE, Edge(stamp=1), wants=(Want(1, cores(4)),))
    first = region.hear(OTHER, Edge(stamp=1), wants=(EARLY,))
    region.now, region.is_short_of_cpu = 0.9, is_short_of_cpu
    answers = first[OTHER].edge.stamp * other_answers
    return region, first, region.hear(OTHER, Edge(stamp=2), wants=(EARLY, LATE), answers=answers)


def refused(notices):
    return [verdict.ticket for notice in notices.values() for verdict in notice.verdicts]


def test_one_answer_from_a_stalled_holder_ends_both_overlapping_polls():
    region, _, second = stalled_poll()
    region.hear(OTHER, Edge(stamp=3), wants=(EARLY, LATE), answers=second[OTHER].edge.stamp)
    notices = region.hear(SITE, Edge(cores(4), stamp=2), answers=second[SITE].edge.stamp)
    assert refused(notices) == [EARLY.ticket, LATE.ticket]


def test_answer_to_the_earlier_of_two_polls_refuses_only_its_own_launches():
    region, first, second = stalled_poll()
    region.hear(OTHER, Edge(stamp=3), wants=(EARLY, LATE), answers=second[OTHER].edge.stamp)
    notices = region.hear(SITE, Edge(cores(4), stamp=2), answers=first[SITE].edge.stamp)
    assert refused(notices) == [EARLY.ticket]
    freed = Edge(cores(4), cores(4), stamp=3)
    assert region.hear(SITE, freed, answers=second[SITE].edge.stamp)[OTHER].edge.granted


def test_launch_that_joined_a_failing_poll_late_gets_one_of_its_own():
    region, _, second = stalled_poll()
    region.hear(OTHER, Edge(stamp=3), wants=(EARLY, LATE), answers=second[OTHER].edge.stamp)
    # As a pool answers once it has given up on one of its sites.
    answer = {"answers": second[SITE].edge.stamp, "silent": ("site-009",)}
    notices = region.hear(SITE, Edge(cores(4), stamp=2), **answer)
    assert refused(notices) == [EARLY.ticket]
    assert notices[SITE].is_recall


def test_no_poll_overlaps_one_that_most_holders_have_not_answered():
    _, _, second = stalled_poll(other_answers=False)
    assert second == {}


def test_no_polls_overlap_at_a_ledger_that_is_short_of_cpu():
    _, _, second = stalled_poll(is_short_of_cpu=True)
    assert second == {}


def test_pending_limit_takes_effect_when_a_site_that_had_answered_is_retired(monkeypatch):
    region = Region(limit=8)
    for ticket, site in enumerate((SITE, OTHER)):
        region.hear(site, Edge(stamp=1), wants=(Want(ticket, cores(4)),))
    region.books.put(replace(region.books.get(Ledger, "p"), limit=cores(4), epoch=1))
    recalls = region.hear(OTHER, Edge(cores(4), stamp=2))
    region.hear(OTHER, Edge(cores(4), stamp=3), answers=recalls[OTHER].edge.stamp)
    region.ledgers.wake(Step(region.books, 6.0), "p")
    assert region.books.get(Ledger, "p").blocked_by == (SITE,)
    monkeypatch.setattr(TREE, "is_retired", lambda party: party == OTHER)
    for now in (9.0, 10.0):
        region.ledgers.wake(Step(region.books, now), "p")
    assert region.books.get(Ledger, "p").enforced == cores(4)


def poll_of_a_full_quota(pooled):
    """The pool holds that many cores and the site one, and another site wants one more."""
    region = Region(limit=pooled + 1)
    region.hear(POOL, Edge(stamp=1), owed=cores(pooled))
    region.hear(SITE, Edge(stamp=1), owed=cores(1))
    wants = (Want(1, cores(1)),)
    recalls = region.hear(OTHER, Edge(stamp=1), wants=wants)

    def answer(holder, edge, **fields):
        recalls.update(region.hear(holder, edge, answers=recalls[holder].edge.stamp, **fields))

    answer(OTHER, Edge(stamp=2), wants=wants)
    return recalls, answer


def test_pool_is_polled_again_if_a_site_repaid_it_between_their_answers():
    recalls, answer = poll_of_a_full_quota(pooled=4)
    answer(POOL, Edge(cores(4), stamp=2), borrowers={SITE: (cores(0), cores(0))})
    # The site's 4-core server goes, it repays the pool, and a launch takes the ledger's core.
    site = Site()
    site.hear(POOL, stamp=1, granted=4)
    site.hear(POOL, stamp=2, granted=4, is_recall=True)
    site.hear(LEDGER, stamp=1, granted=1)
    site.spend(1)
    [told] = site.hear(LEDGER, stamp=2, granted=1, is_recall=True)
    answer(SITE, told.edge, repaid=told.repaid)
    assert not recalls[OTHER].verdicts
    answer(POOL, Edge(cores(4), cores(4), stamp=3))
    assert recalls[OTHER].edge.granted.covers(cores(1))


def test_site_is_polled_again_if_its_pool_knows_of_a_return_that_the_ledger_missed():
    recalls, answer = poll_of_a_full_quota(pooled=1)
    answer(SITE, Edge(cores(1), stamp=2))
    # Its server goes, its answer to a repeated recall is lost, and a launch takes the pool's core.
    answer(POOL, Edge(cores(1), stamp=2), borrowers={SITE: (cores(0), cores(1))})
    assert not recalls[OTHER].verdicts
    answer(SITE, Edge(cores(1), cores(1), stamp=4))
    assert recalls[OTHER].edge.granted == cores(1)


def test_part_of_a_launch_is_not_granted_behind_a_recall_of_the_other_part():
    region, wants = Region(limit=14), (Want(1, cores(8), copies=2),)
    region.hear(SITE, Edge(stamp=1), wants=(Want(7, cores(4)),))
    region.hear(OTHER, Edge(stamp=1), wants=(Want(8, cores(10)),))
    recalls = region.hear(SITE, Edge(cores(4), stamp=2), idle=cores(4), wants=wants)
    assert recalls[SITE].is_recall
    # The other site answers first. The asker will have returned its 4 before it hears more.
    answer = Edge(cores(10), cores(10), stamp=2)
    notices = region.hear(OTHER, answer, answers=recalls[OTHER].edge.stamp)
    assert notices[SITE].edge.granted - recalls[SITE].edge.granted == cores(8)


def test_balance_that_a_restored_site_remembers_is_not_granted_again():
    region = Region(limit=4)
    region.hear(SITE, Edge(stamp=1), wants=(Want(1, cores(4)),))
    region.hear(SITE, Edge(cores(4), cores(4), stamp=2))
    notice = region.hear(SITE, Edge(cores(4), stamp=2**32), is_unsure=True)[SITE]
    assert not notice.edge.balance


REPORT = Report("p", SITE, LEDGER, Edge())


@pytest.mark.parametrize(
    "note",
    [
        replace(REPORT, edge=Edge(cores(1), cores(2))),
        replace(REPORT, owed=cores(-1)),
        replace(REPORT, demand=float("nan")),
        replace(REPORT, wants=(Want(1, cores(-4)),)),
        replace(REPORT, wants=(Want(1, cores(1), least=3, most=2),)),
        replace(REPORT, edge=Edge(stamp=2**63)),
        Notice("p", LEDGER, SITE, Edge(), Band(target=cores(-1))),
    ],
)
def test_nonsense_is_dropped(note):
    assert is_well_formed(REPORT)
    assert not is_well_formed(note)


@pytest.mark.parametrize("lender", [OTHER, "region-02", "site-009/pool"])
def test_only_the_ledger_and_a_pool_in_the_region_may_grant(lender):
    assert TREE.has_edge_for(Notice("p", POOL, SITE, Edge()))
    assert not TREE.has_edge_for(Notice("p", lender, SITE, Edge()))
