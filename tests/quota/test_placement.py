"""What a centre does with its picture, on a fleet too large to simulate whole."""

from collections import Counter
from random import Random
from types import SimpleNamespace

import pytest

from skerry.lab.bench.family import draw_geography
from skerry.mapper import replace
from skerry.models.quota import NOTHING
from skerry.models.size import Size
from skerry.net.topology import Group, Topology
from skerry.quota import placement
from skerry.quota.atlas import Atlas
from skerry.quota.centre import MAX_ROUTED_HOPS, NOTES_A_STEP, Centre
from skerry.quota.habits import Habits
from skerry.quota.hints import fresh_hints
from skerry.quota.notes import Ask, Count, Hints, Report, Verdict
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
    hubs = Counter(site.atlas.hub_of(region, f"project-{n}") for n in range(1000))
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
    assert len({note.site for note in sent if not isinstance(note, Hints)}) > 900


def test_site_is_not_told_again_of_holders_that_have_hardly_changed(site):
    picture = Picture(site, "steady")
    for name in ("site-0", "site-1", "site-500"):
        picture.hear(report(name, servers=5), 0.0)

    def hints_after_deal(spare):
        list(placement.deal(picture, spare, 0.0))
        return fresh_hints(picture, picture.entry("site-1"), launches=1)

    assert "site-0" in dict(hints_after_deal(SMALL * 4))
    assert not hints_after_deal(SMALL * 4 + Size(0, 1, 0))


def test_a_project_with_one_site_keeps_the_rest_of_its_spare_at_the_nearest(site):
    picture, atlas = Picture(site, "homely"), site.atlas
    picture.hear(report("site-70", servers=10), 0.0)
    list(placement.deal(picture, SMALL * 30, 0.0))
    others = sorted(atlas.sites(), key=lambda name: atlas.round_trip_ms("site-70", name))
    shares = {name: entry.share for name, entry in picture.entries.items()}
    assert shares.pop("site-70") == 0.5
    assert max(shares, key=shares.get) == others[1]


def test_a_hub_is_told_of_the_holders_before_any_site_in_its_region_has_launched(site):
    picture, atlas = Picture(site, "thrifty"), site.atlas
    hub = picture.hub_of(list(atlas.regions_near(atlas.region_of("site-70")))[-1])
    picture.hear(report("site-70", servers=50), 0.0)
    picture.hear(report(hub, servers=0), 0.0)
    list(placement.deal(picture, SMALL * 2, 0.0))
    assert "site-70" in dict(fresh_hints(picture, picture.entry(hub), launches=10))


def test_a_site_whose_new_leader_has_no_hints_is_told_them_again(site):
    centre = Centre(site, "forgetful")

    def hints_after(*reports, now):
        sent = []
        for each in reports:
            centre.hear(each.site, each, now, None)
        for step in range(150):
            centre.wake(now + step / 100, NOTHING, lambda to, note, _: sent.append((to, note)))
        return [n for to, n in sent if to == "site-70" and isinstance(n, Hints) and n.holders]

    assert hints_after(report("site-0", SMALL * 2, 20), report("site-70", servers=20), now=0.0)
    assert not hints_after(report("site-70", SMALL, 20), now=2.0)
    assert hints_after(replace(report("site-70", SMALL, 20), has_hints=False), now=4.0)


def test_a_short_site_asks_beyond_the_holder_that_should_just_have_enough(site):
    habits = Habits(hints=[(f"site-{n}", SMALL) for n in range(1, 9)])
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
