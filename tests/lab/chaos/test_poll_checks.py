import pytest

from tests.lab.chaos.stories import row

GONE = row("a", "DELETED", label="")


def test_a_launch_must_be_in_some_poll_by_the_time_that_it_is_due(story):
    story.launch(9.8, "a")
    story.poll(10, 5)
    assert not story.broken
    story.poll(11, 5)
    assert story.broken == {"polls"}


def test_a_row_that_an_earlier_poll_gave_need_not_come_again(story):
    story.launch(8, "a")
    story.poll(10, 5, row("a"))
    story.poll(20, 5)
    story.poll(30, 15)
    assert not story.broken


def test_only_the_last_page_settles_a_poll(story):
    story.launch(7, "a")
    story.launch(8, "b")
    story.poll(10, 5, row("b"), has_more=True)
    story.poll(11, 5, row("a"), after="b")
    assert not story.broken


@pytest.mark.parametrize(("rows", "broken"), [([GONE], set()), ([], {"polls"})])
def test_a_vm_that_came_and_went_between_polls_is_reported(story, rows, broken):
    story.poll(10, 5)
    story.launch(11, "a")
    story.change(12, "a", "delete", 204)
    story.miss(13, "a")
    story.poll(20, 5, *rows)
    assert story.broken == broken


@pytest.mark.parametrize(
    ("action", "fields", "changed"),
    [("rename", {"text": "web"}, row("a", name="web")), ("delete", {}, GONE)],
)
@pytest.mark.parametrize("is_lost", [False, True])
def test_a_change_of_a_vm_that_the_client_has_must_reach_it(
    story, action, fields, changed, is_lost
):
    story.launch(8, "a")
    story.poll(10, 5, row("a"))
    story.change(11, "a", action, 200, **fields)
    story.poll(20, 5, *([] if is_lost else [changed]))
    assert story.broken == ({"linearizability"} if is_lost else set())


def test_a_deletion_that_nobody_asked_for_is_noticed(story):
    story.launch(8, "a")
    story.poll(10, 5, GONE)
    assert story.broken == {"durability"}


@pytest.mark.parametrize("during", [[], [row("a", "UNKNOWN")]], ids=["unseen", "as UNKNOWN"])
@pytest.mark.parametrize(("after", "broken"), [([row("a")], set()), ([], {"polls"})])
def test_a_cut_sites_changes_are_due_once_it_is_no_longer_named(story, during, after, broken):
    story.launch(8, "a")
    story.out("site-0", "cut", 8.2, 50)
    story.poll(14, 5, *during, unavailable=[0])
    story.poll(40, 9, unavailable=[0])
    assert not story.broken
    story.poll(60, 35, *after)
    assert story.broken == broken


def test_only_an_old_time_may_be_refused(story):
    story.poll(100, 30, status=400)
    assert not story.broken
    story.poll(101, 90, status=400)
    assert story.broken == {"answers"}
