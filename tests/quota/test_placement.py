"""What a centre does with its picture, on a fleet too large to simulate whole."""

from collections import Counter
from dataclasses import replace
from random import Random
from types import SimpleNamespace

import pytest

from simulation.fleet import Layout
from skerry.lab.bench.family import draw_geography
from skerry.models.quota import NOTHING
from skerry.models.size import Size
from skerry.net.topology import Group, Topology
from skerry.quota import placement
from skerry.quota.atlas import Atlas
from skerry.quota.centre import MAX_ROUTED_HOPS, NOTES_A_STEP, Centre
from skerry.quota.habits import Habits
from skerry.quota.notes import Ask, Count, Greeting, Report, Standing, Verdict
from skerry.quota.picture import Picture
from skerry.quota.policy import Policy
from skerry.quota.step import Site
from skerry.runtime.strain import Strain

SMALL = Size(1, 2, 4096)


def fail(error, _doing):
    raise error


@pytest.fixture(scope="module")
def site():
    world = draw_geography(1000, seed=1)
    groups = [
        Group(f"site-{n}", "site", n, f"region-{region}", (), position=at)
        for n, (region, at) in enumerate(zip(world.regions, world.positions, strict=True))
    ]
    groups.append(Group("region-0", "region", 0, "region-0", (), True, world.positions[0]))
    runtime = SimpleNamespace(counts=Counter(), random=Random(1), strain=Strain(), report_bug=fail)
    return Site("site-0", Atlas(Topology(groups), lambda _: "region-0"), Policy(), runtime, bool)


def report(name, spare=NOTHING, servers=1):
    return Report(name, 0, spare, SMALL * servers, float(servers), [SMALL], [])


def test_no_site_is_the_hub_for_most_of_a_regions_projects(site):
    region = site.atlas.region_of("site-70")
    hubs = Counter(site.atlas.depot_of(region, f"project-{n}") for n in range(1000))
    assert max(hubs.values()) < 3 * 1000 / len(site.atlas.regions[region])


def test_centre_of_a_project_on_1000_sites_sends_few_notes_a_step_and_then_falls_silent(site):
    centre, sent, now = Centre(site, "wide"), [], 0.0
    for name in site.atlas.sites():
        centre.hear(name, report(name, SMALL * 5000 if name == "site-7" else NOTHING), now, None)
    for _ in range(1000):
        if centre.due == float("inf"):
            break
        now, before = max(now, centre.due), len(sent)
        centre.wake(now, NOTHING, lambda _to, note, _is_urgent: sent.append(note))
        assert len(sent) - before <= 3 * NOTES_A_STEP
    assert centre.due == float("inf")
    assert len({note.site for note in sent if not isinstance(note, Greeting)}) > 900


def test_a_project_with_one_site_keeps_the_rest_of_its_spare_at_the_nearest(site):
    picture, atlas = Picture(site, "homely"), site.atlas
    picture.hear(report("site-70", servers=10), 0.0)
    list(placement.deal(picture, SMALL * 30, 0.0))
    others = sorted(atlas.sites(), key=lambda name: atlas.round_trip_ms("site-70", name))
    shares = {name: entry.share for name, entry in picture.entries.items()}
    assert shares.pop("site-70") == 0.5
    assert max(shares, key=shares.get) == others[1]


def test_a_short_site_asks_beyond_the_holder_that_should_just_have_enough(site):
    habits = Habits(holders=[(f"site-{n}", SMALL) for n in range(1, 9)])
    asks = [ask for _, ask, _ in habits.choose_holders(Ask("site-0", 0, SMALL, SMALL), site, 0.0)]
    assert [(ask.amount, ask.need) for ask in asks] == [(SMALL, SMALL), *[(SMALL, NOTHING)] * 2]


def test_census_recalls_nothing_from_the_only_site_that_it_gathers_for(site):
    centre, sent = Centre(site, "tight"), {}
    for name in ("site-1", "site-2"):
        centre.hear(name, report(name, SMALL), 0.0, None)
    centre.hear("site-1", Ask("site-1", 0, SMALL, SMALL, ticket=1, is_stuck=True), 0.0, None)
    centre.wake(0.0, NOTHING, lambda to, note, _is_urgent: sent.update({(to, type(note)): note}))
    assert [sent[name, Count].recall for name in ("site-1", "site-2")] == [NOTHING, SMALL]


def test_an_ask_that_keeps_bouncing_is_put_to_its_site_before_any_census(site):
    centre, sent = Centre(site, "bouncy"), []
    centre.hear("site-2", report("site-2", SMALL * 3), 0.0, None)
    ask = Ask("site-1", 0, SMALL, SMALL, ticket=1, hops=MAX_ROUTED_HOPS + 1)
    centre.hear("site-2", ask, 0.0, lambda to, note, _: sent.append((to, note)))
    centre.wake(0.0, NOTHING, lambda to, note, _: sent.append((to, note)))
    assert sent == [("site-1", Verdict(1, None, NOTHING, [], []))]


def test_ask_is_not_routed_to_rights_that_are_still_on_their_way(site):
    centre, payers = Centre(site, "hasty"), []
    for name, spare in (("site-1", NOTHING), ("site-2", NOTHING), ("site-500", SMALL * 100)):
        centre.hear(name, report(name, spare), 0.0, None)
    for name in ("site-1", "site-2"):
        ask = Ask(name, 0, SMALL, SMALL, ticket=1)
        centre.hear(name, ask, 0.0, lambda to, *_: payers.append(to))
    assert payers == ["site-500", "site-500"]


def test_what_others_have_no_use_for_does_not_go_to_an_only_site_that_is_also_a_hub(site):
    atlas = Atlas(Topology(Layout(sites=10, regions=2).groups()), lambda _: "region-01")
    picture = Picture(replace(site, name="site-001", atlas=atlas), "central")
    hub = picture.depot_of("region-02")
    picture.hear(report(hub), 0.0)
    list(placement.deal(picture, SMALL * 200, 0.0))
    assert picture.entry(hub).target.instances <= 120


def test_the_ledgers_answer_to_one_order_does_not_undo_the_booking_of_the_next(site):
    picture, ask = Picture(site, "eager"), Ask("site-1", 0, SMALL * 4)
    first, _ = (picture.book(picture.ledger, ask, 0.0).order for _ in range(2))
    picture.hear_ledger(Standing(0, SMALL * 10, SMALL * 6, {}, [], order=first), 0.1)
    assert picture.entry(picture.ledger).spare == SMALL * 2
