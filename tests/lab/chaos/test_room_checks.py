"""A 409 is caught only where the history proves that there was room. Each site holds 8 cores."""

import pytest

from skerry.lab.chaos.checks.findings import Findings
from skerry.lab.chaos.checks.room import check_room
from skerry.lab.chaos.checks.verdict import check_part
from skerry.lab.chaos.history import NO_SITE, Episode, Host, Part
from tests.lab.chaos.stories import Story, row


@pytest.fixture
def story():
    story = Story()
    for site in story.run.sites:
        site.hosts = [Host(f"{site.name}-{n}", 4, 65536, 1000) for n in range(2)]
    for home in (0, 1):
        story.launch(1, f"full-{home}", cores=8, home=home)
    return story


def is_caught(story, shared=(), **launch):
    story.launch(5, "refused", 409, **{"home": NO_SITE, "cores": 4, **launch})
    reads = sorted(story._reads, key=lambda read: read.answered)
    held = check_part(story.run, Part(story.events, story._rows, reads)).occupancy
    check_room(story.run, held, shared, findings := Findings())
    return "no room" in findings.broken


@pytest.mark.parametrize(("home", "caught"), [(NO_SITE, True), (2, True), (0, False)])
def test_a_409_is_false_if_a_site_that_the_launch_could_go_to_was_empty(story, home, caught):
    assert is_caught(story, home=home) == caught


@pytest.mark.parametrize(
    ("small", "count", "caught"), [(0, 2, True), (0, 3, False), (1, 1, True), (2, 1, False)]
)
def test_small_vms_count_as_spoiling_all_the_slots_that_they_can(story, small, count, caught):
    for n in range(small):
        story.launch(2, f"small-{n}", home=2)
    assert is_caught(story, min_count=count, max_count=count) == caught


@pytest.mark.parametrize(("gone_at", "caught"), [(4, True), (5, False)])
def test_room_is_free_once_its_vm_has_been_seen_to_be_gone(story, gone_at, caught):
    story.change(2, "full-0", "delete", 204)
    story.miss(gone_at, "full-0")
    assert is_caught(story, home=0) == caught


def test_a_resize_holds_both_sizes(story):
    story.launch(2, "a", home=2)
    story.change(3, "a", "resize", cores=2, home=2)
    assert not is_caught(story)


@pytest.mark.parametrize(
    ("name", "how", "caught"), [("site-2", "cut", True), ("site-2/agent", "kill", False)]
)
def test_a_cut_is_no_excuse_but_a_dead_agent_is(story, name, how, caught):
    story.out(name, how, 0, 9)
    assert is_caught(story) == caught


def test_a_site_with_guests_from_before_the_run_is_not_judged(story):
    assert not is_caught(story, shared={"site-2"})


@pytest.mark.parametrize(("count", "caught"), [(1, True), (2, False)])
def test_a_lone_hosts_death_excuses_only_its_own_room(story, count, caught):
    story.out("site-2/agent-2", "kill", 4, 6)
    assert is_caught(story, min_count=count, max_count=count) == caught


@pytest.mark.parametrize(("cores", "caught"), [(1, True), (4, False)])
def test_a_launch_may_fail_only_if_no_host_but_a_broken_one_had_room(story, cores, caught):
    story.launch(2, "failed", cores=cores, home=2)
    story.show(3, row("failed", "ERROR", cores=cores, site=2), site=2, home=2)
    assert "linearizability" in story.broken
    story.run.episodes.append(Episode("broken_host", "site-2", 1, 4))
    assert "linearizability" not in story.broken
    assert is_caught(story, home=0) == caught


@pytest.mark.parametrize(("size", "caught"), [(16, True), (4, False)])
def test_a_resize_may_fail_only_if_no_host_but_a_broken_one_had_room(story, size, caught):
    story.run.sites[2].hosts = [Host(f"host-{n}", size, 1 << 20, 10_000) for n in range(2)]
    story.run.episodes.append(Episode("broken_host", "site-2", 1, 4))
    story.launch(1, "vm", home=2)
    story.change(2, "vm", "resize", cores=4, home=2)
    story.show(3, row("vm", site=2), site=2, home=2)
    assert is_caught(story, home=0) == caught


@pytest.mark.parametrize(("failures", "caught"), [(4, False), (5, True)])
def test_a_host_that_has_failed_three_boots_excuses_only_its_trials(story, failures, caught):
    story.run.episodes.append(Episode("broken_host", "site-2", 1, 10))
    for at in range(2, 2 + failures):
        story.launch(at, f"vm-{at}", cores=4, home=2)
        story.show(at + 0.5, row(f"vm-{at}", "ERROR", cores=4, site=2), site=2, home=2)
    assert is_caught(story, home=0) == caught
