import pytest

from skerry.lab.bench.client import BROKEN
from tests.lab.chaos.stories import row


def test_a_listing_may_miss_only_what_is_younger_than_its_age(story):
    story.launch(1, "a")
    story.listing(1.5)
    assert not story.broken
    story.listing(1.7)
    assert story.broken == {"listings"}


def test_a_search_must_find_the_vm_of_that_name_unless_it_was_renamed(story):
    story.launch(1, "a")
    story.listing(3, label="b")
    assert not story.broken
    story.listing(3, label="a")
    assert story.broken == {"listings"}
    story.change(2, "a", "rename", 200, text="new")
    assert not story.broken


def test_a_site_lists_its_own_vms_at_once(story):
    story.launch(1, "a")
    story.listing(1.2, site=0, node=1)
    assert story.broken == {"listings"}


def test_a_node_lists_what_it_forwarded_at_once_unless_it_restarted(story):
    story.launch(1, "a", site=1)
    story.listing(1.4, node=1)
    assert not story.broken
    story.listing(1.4)
    assert story.broken == {"listings"}
    story.out("site-1/node-0", "kill", 1.2, 1.3)
    assert not story.broken


def test_a_row_may_be_only_as_old_as_its_age(story):
    story.launch(1, "a")
    story.change(2, "a", "rename", 200, text="new")
    story.listing(2.5, row("a"))
    assert not story.broken
    story.listing(2.7, row("a"))
    assert story.broken == {"linearizability"}


def test_a_deleted_vm_leaves_the_listings(story):
    story.launch(1, "a")
    story.change(2, "a", "delete", 204)
    story.miss(3, "a")
    story.listing(3.5, row("a", task="deleting"))
    assert not story.broken
    story.listing(3.7, row("a", task="deleting"))
    assert story.broken == {"linearizability"}


def test_a_page_answers_only_for_its_own_range(story):
    for id in "abcd":
        story.launch(1, id)
    story.listing(3, row("d"), row("c"), has_more=True)
    story.listing(3, row("b"), row("a"), after="c")
    assert not story.broken
    story.listing(3, row("d"), row("b"), has_more=True)
    assert story.broken == {"listings"}


@pytest.mark.parametrize(
    ("rows", "fields"),
    [
        ([row("a")], {"age_ms": 5001}),
        ([row("a")], {"age_ms": 5001, "bound_ms": 6000}),
        ([row("a"), row("a")], {}),
        ([row("a")], {"tenant": 1}),
        ([row("a")], {"home": 2}),
        ([row("a")], {"unavailable": [0]}),
        ([row("a", "UNKNOWN")], {}),
        ([row("a", "UNKNOWN")], {"unavailable": [0], "wants_complete": True}),
    ],
)
def test_a_listing_keeps_its_bound_and_its_form(story, rows, fields):
    story.out("site-0", "cut", 2, 99)
    story.launch(1, "a")
    story.listing(9, row("a", "UNKNOWN"), unavailable=[0], row_ages_ms=[7000])
    assert not story.broken
    story.listing(10, *rows, **fields)
    assert story.broken == {"listings"}


def test_an_unknown_row_has_to_state_its_true_age(story):
    story.out("site-0", "cut", 2, 99)
    story.launch(1, "a")
    story.change(3, "a", "rename", 200, text="new")
    story.listing(20, row("a", "UNKNOWN"), unavailable=[0], row_ages_ms=[18_000])
    assert not story.broken
    story.listing(21, row("a", "UNKNOWN"), unavailable=[0], row_ages_ms=[6000])
    assert story.broken == {"linearizability"}


def test_a_cut_sites_vms_stay_listed_wherever_an_index_is_reached(story):
    story.out("site-0", "cut", 50, 99)
    story.out("site-2", "cut", 50, 99)
    story.launch(1, "a")
    story.listing(2, row("a"))
    story.listing(60, unavailable=[0, 2])
    assert not story.broken
    story.listing(60, unavailable=[0])
    assert story.broken == {"listings"}


@pytest.mark.parametrize("lister", [1, 0])
def test_a_row_that_only_its_forwarder_or_its_home_has_listed_may_be_in_no_index(story, lister):
    story.out("site-0", "cut", 1.5, 99)
    story.out("site-0/node-1", "kill", 1.5, 99)
    story.out("site-0/node-2", "kill", 1.5, 99)
    story.launch(1, "a", site=1)
    unknown = {"unavailable": [0], "row_ages_ms": [9000]}
    story.listing(8, row("a", "UNKNOWN"), site=lister, **unknown)
    story.listing(60, site=2, unavailable=[0])
    assert not story.broken
    story.listing(8, row("a", "UNKNOWN"), node=1, **unknown)
    assert story.broken == {"listings"}


def is_missed_after_one_page(story, as_of: float) -> bool:
    """The first node of site 1 lists "a" at 20 s, while its home is cut off. Later it is gone."""
    story.out("site-0", "cut", 14, 99)
    age_ms = round((20 - as_of) * 1000)
    story.listing(20, row("a", "UNKNOWN"), unavailable=[0], row_ages_ms=[age_ms])
    assert not story.broken
    story.listing(60, site=2, unavailable=[0])
    return "listings" in story.broken


@pytest.mark.parametrize(
    ("outage", "is_due"),
    [
        (("site-1/node-0", "kill", 12, 13), True),
        (("site-1/node-0", "kill", 8, 9), False),
        (("site-1/node-0", "kill", 22, 23), False),
        (("site-1/node-0", "pause", 12, 13), False),
        (("site-1/node-1", "kill", 12, 13), False),
    ],
)
def test_a_forwarder_that_has_restarted_lists_only_an_indexs_rows(story, outage, is_due):
    story.launch(10, "a", site=1)
    story.out(*outage)
    assert is_missed_after_one_page(story, as_of=9) == is_due


@pytest.mark.parametrize(
    ("action", "status", "is_due"),
    [("mark", 504, True), ("mark", 503, True), ("mark", 200, False), ("rebuild", 504, False)],
)
def test_a_write_that_failed_leaves_no_row_at_its_forwarder(story, action, status, is_due):
    story.launch(10, "a")
    story.change(14, "a", action, status, site=1)
    assert is_missed_after_one_page(story, as_of=9) == is_due


@pytest.mark.parametrize(("as_of", "is_due"), [(10.2, True), (10.05, False)])
def test_a_forwarders_row_is_an_indexs_if_its_age_is_past_the_write(story, as_of, is_due):
    story.launch(10, "a", site=1)
    assert is_missed_after_one_page(story, as_of) == is_due


def test_a_write_with_no_answer_may_reach_its_forwarder_at_any_later_time(story):
    story.launch(1, "a")
    story.out("site-1/node-0", "pause", 2, 13)
    story.change(2, "a", "mark", BROKEN, site=1)
    assert not is_missed_after_one_page(story, as_of=3)


def test_a_forwarded_change_does_not_hide_that_a_fresh_index_had_the_launch(story):
    story.out("site-0", "cut", 14, 99)
    story.launch(1, "a")
    story.change(10, "a", "mark", 200, site=1)
    story.listing(10.2, row("a"))
    assert not story.broken
    story.listing(60, site=2, unavailable=[0])
    assert story.broken == {"listings"}


@pytest.mark.parametrize(("node", "is_due"), [(0, False), (1, True)])
def test_a_node_that_forwarded_a_keyed_repeat_is_no_index(story, node, is_due):
    story.launch(10, "a", key="key")
    story.launch(11, "a", key="key", site=1, node=node)
    assert is_missed_after_one_page(story, as_of=9) == is_due
