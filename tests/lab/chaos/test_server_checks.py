"""Each story is shown to pass, and then to fail once one wrong answer is added."""

import pytest

from skerry.lab.bench.client import BROKEN
from tests.lab.chaos.stories import row

WRONG_STATE = "Cannot do that while it is in vm_state stopped."


def test_an_acknowledged_launch_may_not_vanish(story):
    story.launch(1, "a")
    story.show(2, row("a"))
    assert not story.broken
    story.miss(3, "a")
    assert story.broken == {"durability"}


def test_an_acknowledged_delete_may_not_be_undone(story):
    story.launch(1, "a")
    story.change(2, "a", "delete", 204)
    story.show(3, row("a", task="deleting"))
    story.miss(4, "a")
    assert not story.broken
    story.show(5, row("a", task="deleting"))
    assert story.broken == {"linearizability"}


def test_an_acknowledged_resize_may_not_be_forgotten(story):
    story.launch(1, "a")
    story.change(2, "a", "resize", cores=4)
    story.show(3, row("a", "RESIZE", "resize_migrating"))
    assert not story.broken
    story.show(4, row("a"))
    assert story.broken == {"linearizability"}


def test_half_of_a_multiple_create_may_not_be_lost(story):
    story.launch(1, "a", min_count=2, max_count=3)
    assert story.broken == {"durability"}
    story.show(2, row("b", label="a"))
    assert not story.broken


@pytest.mark.parametrize(("status", "broken"), [(504, set()), (409, {"refusals"})])
def test_only_a_launch_with_an_unknown_outcome_may_appear_later(story, status, broken):
    story.run.knows_faults = False
    story.launch(1, "a", status)
    story.show(60, row("a"))
    assert story.broken == broken


@pytest.mark.parametrize(("status", "broken"), [(504, set()), (503, {"linearizability"})])
def test_only_a_change_with_an_unknown_outcome_may_land_later(story, status, broken):
    story.run.knows_faults = False
    story.launch(1, "a")
    story.change(2, "a", "rename", status, text="new")
    story.show(3, row("a"))
    story.show(60, row("a", name="new"))
    assert story.broken == broken


@pytest.mark.parametrize(
    ("status", "later_at", "broken"),
    [(504, 11, {"linearizability"}), (504, 9, set()), (BROKEN, 11, set())],
    ids=["sent after the 504", "sent before the 504", "sent after a broken connection"],
)
def test_a_change_may_not_land_after_one_that_followed_its_504(story, status, later_at, broken):
    story.run.knows_faults = False
    story.launch(1, "a")
    story.change(2, "a", "stop", status, answered=10)
    story.change(later_at, "a", "rename", 200, text="later")
    story.show(12, row("a", name="later"))
    assert not story.broken
    story.show(13, row("a", "SHUTOFF", name="later"))
    assert story.broken == broken


def test_a_delete_that_is_repeated_after_a_later_change_may_still_land(story):
    story.run.knows_faults = False
    story.launch(1, "a")
    story.change(2, "a", "delete", 504)
    story.change(3, "a", "rename", 200, text="later")
    story.show(4, row("a", name="later"))
    for at in range(5, 35):
        story.change(at, "a", "delete", 504)
    story.miss(40, "a")
    assert not story.broken


def test_an_unknown_change_lands_at_most_once(story):
    story.run.knows_faults = False
    story.launch(1, "a")
    story.change(2, "a", "rename", 504, text="one")
    story.show(3, row("a", name="one"))
    story.change(4, "a", "rename", 200, text="two")
    story.show(5, row("a", name="two"))
    assert not story.broken
    story.show(6, row("a", name="one"))
    assert story.broken == {"linearizability"}


def test_a_read_may_not_go_back_even_while_the_write_is_open(story):
    story.launch(1, "a")
    story.change(2, "a", "mark", 200, text="new", answered=9)
    story.show(3, row("a"))
    story.show(4, row("a", mark="new"))
    assert not story.broken
    story.show(5, row("a"))
    assert story.broken == {"linearizability"}


def test_racing_writes_may_take_either_order_but_only_one(story):
    story.launch(1, "a")
    story.change(2, "a", "rename", 200, text="one")
    story.change(2.05, "a", "rename", 200, text="two")
    story.show(3, row("a", name="one"))
    assert not story.broken
    story.show(4, row("a", name="two"))
    assert story.broken == {"linearizability"}


def test_a_stale_read_is_found_among_right_reads_of_the_same_row(story):
    story.launch(1, "a")
    story.show(2, row("a"))
    story.change(3, "a", "stop")
    story.change(5, "a", "start")
    story.show(7, row("a"))
    assert not story.broken
    story.show(4, row("a"))
    assert story.broken == {"linearizability"}


@pytest.mark.parametrize(("status", "broken"), [(409, set()), (202, {"linearizability"})])
def test_one_of_a_racing_confirm_and_revert_wins(story, status, broken):
    story.launch(1, "a")
    story.change(2, "a", "resize", cores=4)
    story.change(3, "a", "confirm", 204)
    story.change(3, "a", "revert", status, message=WRONG_STATE)
    assert story.broken == broken


def test_a_refusal_for_the_wrong_state_is_a_read_too(story):
    story.launch(1, "a")
    story.change(1.5, "a", "stop", 409, message=WRONG_STATE)
    story.show(2, row("a"))
    assert not story.broken
    story.change(3, "a", "stop", 409, message=WRONG_STATE)
    assert story.broken == {"linearizability"}


def test_the_home_may_not_answer_with_an_age(story):
    story.launch(1, "a")
    story.show(2, row("a"), age_ms=40)
    assert story.broken == {"home reads"}


def test_an_admins_move_is_allowed_only_if_announced_and_keeps_the_name(story):
    story.launch(1, "a")
    story.change(2, "a", "rename", 200, text="new")
    story.show(3, row("a", "RESIZE", "resize_migrating", name="new"))
    assert story.broken == {"linearizability"}
    story.run.admin_moves = True
    story.show(4, row("a", name="new"))
    assert not story.broken
    story.show(5, row("a"))
    assert story.broken == {"linearizability"}


@pytest.mark.parametrize(
    "repeat",
    [
        {"server": "twin"},
        {"server": "", "status": 403, "cores": 9},
        {"label": "another body", "server": "twin"},
    ],
)
def test_a_key_has_one_effect(story, repeat):
    story.launch(1, "a", key="k")
    story.launch(2, "a", key="k")
    story.launch(3, "b", 409, key="k")
    assert not story.broken
    story.launch(4, "a", key="k", **repeat)
    assert story.broken == {"keys"}


def test_a_key_binds_nothing_at_another_site(story):
    story.launch(1, "a", key="k", home=0)
    story.launch(2, "b", key="k", home=1)
    assert not story.broken
    story.launch(3, "c", 409, key="k", home=2, message="That idempotency key was used")
    assert story.broken == {"keys"}


def test_one_launch_without_a_key_makes_one_vm(story):
    story.launch(1, "a")
    story.show(2, row("twin", label="a"))
    assert story.broken == {"keys"}
