import pytest

from skerry.lab.bench.client import BROKEN
from skerry.lab.chaos.checks.findings import Findings
from skerry.lab.chaos.checks.service import check_resumption
from skerry.lab.chaos.history import Episode, Login
from tests.lab.chaos.stories import row

LACKS_RIGHTS = "Cannot check the quota: this site holds too few of its rights, and"


def test_a_cut_site_may_lack_rights_but_has_to_serve_its_own_vms(story):
    story.launch(1, "a")
    story.out("site-0", "cut", 2, 50)
    story.out("site-0/node-1", "kill", 3, 50)
    story.launch(4, "b", 503)
    story.miss(4, "a", 503, site=1)
    assert not story.broken
    story.change(5, "a", "delete", 503)
    assert story.broken == {"service"}


@pytest.mark.parametrize(
    ("status", "message", "broken"),
    [
        (503, f"{LACKS_RIGHTS} site-2 did not answer.", set()),
        (503, f"{LACKS_RIGHTS} the rest were not gathered in time.", set()),
        (503, f"{LACKS_RIGHTS} site-1 did not answer.", {"service"}),
        (503, f"{LACKS_RIGHTS} site-2, region did not answer.", {"service"}),
        (503, "site-0/node-0 cannot reach a working majority of site-0.", {"service"}),
        (504, f"{LACKS_RIGHTS} site-2 did not answer.", {"service"}),
    ],
)
def test_a_cut_elsewhere_excuses_a_launch_only_if_it_blames_the_silent(
    story, status, message, broken
):
    story.out("site-2", "cut", 2, 50)
    story.launch(3, "a", status, message=message)
    assert story.broken == broken
    story.launch(61, "b", status, message=message)
    assert story.broken == {"service"}


@pytest.mark.parametrize(("refuser", "broken"), [("site-2", set()), ("site-1", {"service"})])
def test_the_site_chosen_for_a_launch_may_blame_the_healthy_only_if_it_is_cut(
    story, refuser, broken
):
    cause = f"{LACKS_RIGHTS} site-0, region did not answer."
    message = f"{refuser} was chosen, but could not take the launch: {cause}"
    story.out("site-2", "cut", 2, 50)
    story.launch(3, "a", 503, home=-1, message=message)
    assert story.broken == broken
    story.launch(61, "b", 503, home=-1, message=message)
    assert story.broken == {"service"}


@pytest.mark.parametrize(("status", "blamed"), [(503, "site-2"), (504, "site-0"), (429, "site-0")])
def test_that_cut_site_may_only_refuse_and_may_not_blame_itself(story, status, blamed):
    cause = f"{LACKS_RIGHTS} {blamed}, region did not answer."
    message = f"site-2 was chosen, but could not take the launch: {cause}"
    story.out("site-2", "cut", 2, 50)
    story.launch(3, "a", status, home=-1, message=message)
    assert story.broken == {"service"}


def test_a_cut_site_knows_what_became_of_its_own_launch(story):
    story.out("site-0", "cut", 2, 50)
    story.launch(3, "a", 504)
    assert story.broken == {"service"}


def test_a_cut_site_logs_users_in(story):
    story.out("site-0", "cut", 2, 50)
    story.events.append(Login(tenant=0, site=0, sent=3, answered=4, status=503))
    assert story.broken == {"service"}


def test_only_the_loss_of_most_sites_and_a_region_node_excuses_a_poll_and_nothing_else(story):
    story.run.index_nodes = ["region/node-0"]
    story.out("region/node-1", "kill", 2, 50)
    story.poll(3, 1, status=503)
    assert story.broken == {"service"}
    story.out("site-0", "cut", 2, 50)
    assert story.broken == {"service"}
    story.out("site-2", "cut", 2, 50)
    assert not story.broken
    story.listing(4, status=503)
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


@pytest.mark.parametrize("asked", [{"label": "b"}, {"poller": "poller"}, {}])
def test_a_cut_excuses_a_refused_search_or_poll_only_at_the_cut_site(story, asked):
    story.out("site-2", "cut", 2, 50)
    story.listing(3, site=2, status=503, **asked)
    assert not story.broken
    story.listing(4, site=1, status=503, **asked)
    assert story.broken == {"service"}


def test_an_index_at_a_cut_site_is_lost_to_the_others(story):
    story.run.index_nodes, story.run.site_of = ["region/node-2"], {"region/node-2": "site-2"}
    story.out("site-2", "cut", 2, 50)
    story.listing(3, site=1, status=503)
    assert not story.broken


@pytest.mark.parametrize("status", [429, 503, 504])
def test_a_cut_excuses_a_forwarded_call_only_at_one_of_its_ends(story, status):
    story.launch(1, "a")
    story.out("site-2", "cut", 2, 50)
    story.miss(3, "a", status, site=2)
    assert not story.broken
    story.miss(4, "a", status, site=1)
    assert story.broken == {"service"}


@pytest.mark.parametrize(
    "excuse",
    [
        lambda story: story.run.crowds.update({"site-0/node-2": [(2, 4)]}),
        lambda story: story.run.idle_percents.append(3),
        lambda story: setattr(story.run, "paced", (5, 50)),
    ],
    ids=["a crowd", "no idle core", "the fill"],
)
def test_a_429_needs_an_excuse_at_its_own_site_and_time(story, excuse):
    story.launch(1, "a")
    story.out("site-0/node-1", "pause", 2, 4)
    story.run.crowds["site-1/node-1"] = [(2, 4)]
    story.miss(3, "a", 429)
    assert story.broken == {"service"}
    excuse(story)
    assert not story.broken
    story.miss(30, "a", 429)
    assert story.broken == {"service"}


@pytest.mark.parametrize(
    "needless",
    [
        lambda story: story.launch(3, "b", 503),
        lambda story: story.launch(3, "b", 503, message=f"{LACKS_RIGHTS} spare did not answer."),
        lambda story: story.launch(3, "b", 504, home=-1),
        lambda story: story.launch(3, "b", 503, home=-1, message="but site-unbuilt might"),
        lambda story: story.limit(3, 503, cores=8),
        lambda story: story.listing(3, status=503, label="b"),
        lambda story: story.listing(3, status=503, home=0, wants_complete=True),
        lambda story: story.poll(3, 1, status=503),
    ],
)
def test_a_site_that_stays_cut_excuses_only_what_needs_it(story, needless):
    story.run.cut_throughout = "spare"
    story.listing(1, status=503, wants_complete=True)
    story.launch(2, "a", 503, home=-1, message="No site that answered has room, but spare might.")
    assert not story.broken
    needless(story)
    assert story.broken == {"service"}


def test_every_listing_names_the_site_that_stays_cut(story):
    story.run.cut_throughout = "spare"
    story.listing(1, others_named=["spare"])
    assert not story.broken
    story.listing(2)
    assert story.broken == {"listings"}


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


@pytest.mark.parametrize(
    "needless",
    [
        lambda story: story.listing(3, unavailable=[0]),
        lambda story: story.listing(3, unavailable=[0, 2]),
        lambda story: story.listing(3, unavailable=[1]),
        lambda story: story.listing(3, status=503, home=0, wants_complete=True),
        lambda story: story.listing(30, status=503, wants_complete=True),
    ],
)
def test_a_site_that_has_only_lost_a_node_is_not_unavailable(story, needless):
    story.out("site-0/node-1", "kill", 2, 50)
    story.out("site-1/node-1", "kill", 2, 50)
    story.out("site-2", "cut", 2, 10)
    story.listing(3, unavailable=[2])
    story.listing(3, site=2, unavailable=[0, 1])
    story.listing(3, status=503, wants_complete=True)
    assert not story.broken
    needless(story)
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
