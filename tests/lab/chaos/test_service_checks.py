import pytest

from skerry.lab.bench.client import BROKEN
from skerry.lab.chaos.checks.findings import Findings
from skerry.lab.chaos.checks.service import check_resumption
from skerry.lab.chaos.history import Episode
from tests.lab.chaos.stories import row


def test_a_cut_site_may_lack_rights_but_has_to_serve_its_own_vms(story):
    story.launch(1, "a")
    story.out("site-0", "cut", 2, 50)
    story.out("site-0/node-1", "kill", 3, 50)
    story.launch(4, "b", 503)
    story.miss(4, "a", 503, site=1)
    assert not story.broken
    story.change(5, "a", "delete", 503)
    assert story.broken == {"service"}


def test_a_cut_site_may_refuse_a_listing_only_if_it_has_nothing_to_list(story):
    story.out("site-0", "cut", 2, 50)
    story.listing(3, site=0, status=503)
    assert not story.broken
    story.launch(4, "a")
    story.listing(5, site=0, status=503)
    assert story.broken == {"service"}


def test_a_cut_site_may_refuse_a_search_only_for_a_name_that_it_lacks(story):
    story.out("site-0", "cut", 2, 50)
    story.launch(3, "a")
    story.listing(4, site=0, status=503, label="b")
    assert not story.broken
    story.listing(5, site=0, status=503, label="a")
    assert story.broken == {"service"}


def test_only_the_loss_of_every_index_excuses_refusing_an_empty_listing(story):
    story.run.regions["region"] += ["region/node-3", "region/node-4"]
    story.run.index_nodes = ["region/node-3", "region/node-4"]
    story.launch(1, "a")
    story.out("region/node-3", "kill", 2, 50)
    story.listing(3, site=1, status=503)
    assert story.broken == {"service"}
    story.out("region/node-4", "kill", 2, 50)
    assert not story.broken
    story.listing(4, site=0, status=503)
    assert story.broken == {"service"}


def test_a_site_that_restarts_has_a_few_seconds_to_serve_again(story):
    story.launch(1, "a")
    story.out("site-0/node-1", "kill", 2, 10)
    story.out("site-0/node-2", "kill", 2, 10)
    story.miss(14, "a", 503)
    assert not story.broken
    story.miss(16, "a", 503)
    assert story.broken == {"service"}


def test_a_workers_death_excuses_a_broken_connection_and_no_refusal(story):
    story.launch(1, "a")
    story.out("workers of site-0/node-0", "kill", 2, 3)
    story.miss(2.5, "a", BROKEN)
    assert not story.broken
    story.miss(2.6, "a", 503)
    assert story.broken == {"service"}


def test_a_leaders_death_excuses_no_error_at_the_other_nodes(story):
    story.out("site-0/node-1", "kill", 2, 10)
    story.launch(2, "a", BROKEN, node=1)
    assert not story.broken
    story.launch(2, "b", 504)
    assert story.broken == {"service"}


def test_sites_are_named_unavailable_only_around_a_fault(story):
    story.out("site-2", "cut", 2, 10)
    story.listing(19, unavailable=[2])
    assert not story.broken
    story.listing(21, unavailable=[2])
    assert story.broken == {"service"}


@pytest.mark.parametrize("status", [500, 401, 400, BROKEN])
def test_a_healthy_node_gives_a_proper_answer(story, status):
    story.launch(1, "a", status)
    assert story.broken == {"answers"}


def test_only_a_frozen_node_may_take_over_ten_seconds(story):
    story.launch(1, "a")
    story.show(2, row("a"), answered=12.1)
    assert story.broken == {"answers"}
    story.out("site-0/node-0", "pause", 1.5, 12)
    assert not story.broken


@pytest.mark.parametrize(("resumed_s", "broken"), [(0.9, set()), (1.1, {"resumption"})])
def test_writes_resume_within_a_second(story, resumed_s, broken):
    story.run.episodes.append(Episode("kill_leader", "site-0", 1, 9, resumed_s))
    check_resumption(story.run, findings := Findings())
    assert set(findings.broken) == broken
