import asyncio
from typing import NamedTuple

import pytest

from skerry.net.topology import Identity
from skerry.runtime import charges
from skerry.runtime import door as limits
from skerry.runtime.charges import Ticket
from skerry.runtime.door import Door
from skerry.runtime.errors import Overloaded, Unavailable
from skerry.runtime.lanes import CHANGE, POLL, URGENT

WORK_S = 0.001
HEAVY = 30
QUICK_S, STANDING_S = 0.15, 1.0
KINDS = {"delete": URGENT, "poll": POLL}


class Fate(NamedTuple):
    kind: str
    sent: float
    took_s: float
    is_served: bool


class Site:
    """A node whose leader does one piece of work at a time, in order of arrival."""

    def __init__(self, world):
        self.world, self.free_at, self.longest_queue_s, self.leaderless_until = world, 0.0, 0.0, 0.0
        self.process = world.add(Identity("operator", "", "node")).start()
        self.door = Door(self.process.runtime)
        self.door.mark, self.charges = self.mark, self.process.runtime.charges

    def serve(self, requests):
        """Each is (seconds from now, project, kind), and perhaps how long it then lay unread."""

        async def everyone():
            return await asyncio.gather(*(self.request(*request) for request in requests))

        return self.process.run(everyone())

    async def request(self, delay_s, project_id, kind, unread_s=0.0):
        await asyncio.sleep(delay_s)
        sent = self.world.now
        since = self.process.runtime.clock.monotonic() - unread_s
        turn = Ticket(project_id, kind == "delete", since)
        try:
            if not self.door.gives_turn(turn):
                await self.door.wait_for_turn(turn, KINDS.get(kind, CHANGE))
        except Overloaded:
            return Fate(kind, delay_s, self.world.now - sent, False)
        if kind == "far":
            await asyncio.sleep(5)
        else:
            await self.work(cost_s := WORK_S * (HEAVY if kind == "heavy" else 1))
            self.charges.charge(turn, cost_s)
        self.door.leave(turn)
        return Fate(kind, delay_s, self.world.now - sent, True)

    async def work(self, cost_s):
        await asyncio.sleep(max(0, self.leaderless_until - self.world.now))
        self.free_at = max(self.free_at, self.world.now) + cost_s
        self.longest_queue_s = max(self.longest_queue_s, self.free_at - self.world.now)
        await asyncio.sleep(self.free_at - self.world.now)

    async def mark(self, timeout_s):
        if self.leaderless_until > self.world.now + timeout_s:
            await asyncio.sleep(timeout_s)
            raise Unavailable("No leader.")
        await self.work(0)


def steady(per_s, seconds, kind, projects=("one",)):
    return [(n / per_s, projects[n % len(projects)], kind) for n in range(per_s * seconds)]


def test_at_twice_its_capacity_a_site_stays_busy_and_refuses_the_rest_quickly(world):
    site = Site(world)
    fates = site.serve(steady(2000, 3, "launch", "abcdefghij"))
    settled = [fate for fate in fates if fate.sent >= 2]
    assert sum(fate.is_served for fate in settled) > 0.95 / WORK_S
    assert max(fate.took_s for fate in settled) < QUICK_S
    assert site.longest_queue_s <= (limits.MAX_TURNS + 1) * WORK_S


def test_a_moment_with_no_queue_does_not_end_an_overload(world):
    load = [request for request in steady(2000, 3, "launch", "abcd") if not 1.5 < request[0] < 1.7]
    fates = Site(world).serve(load)
    assert max(fate.took_s for fate in fates if fate.sent > 1.7) < QUICK_S


def test_a_flood_is_shed_and_hardly_delays_another_project(world):
    fates = Site(world).serve(steady(2000, 3, "flood") + steady(50, 3, "launch", ["other"]))
    others = [fate for fate in fates if fate.kind == "launch"]
    assert all(fate.is_served for fate in others)
    assert not all(fate.is_served for fate in fates)
    worst_s = max(fate.took_s for fate in others if fate.sent > 1.1 * STANDING_S)
    assert worst_s <= 3 * WORK_S + 1e-6


def test_a_flood_whose_clients_ask_again_at_once_is_refused_at_a_bounded_rate(world):
    site, ends_at, fates = Site(world), world.now + 3, []

    async def client():
        while world.now < ends_at:
            fates.append(await site.request(0, "one", "flood"))

    async def everyone():
        await asyncio.gather(*(client() for _ in range(1000)))

    site.process.run(everyone())
    assert 0 < sum(not fate.is_served for fate in fates) < 4 * limits.REFUSALS_A_SECOND


def test_dear_refusals_of_a_flood_do_not_get_a_modest_project_paced(world):
    site, ends_at, others = Site(world), world.now + 6, []

    async def client():
        while world.now < ends_at:
            if not (await site.request(0, "one", "flood")).is_served:
                site.charges.charge(None, 0.0003)

    async def everyone():
        modest = (site.request(*each) for each in steady(150, 6, "launch", ["other"]))
        others.extend(await asyncio.gather(*modest, *(client() for _ in range(1000))))

    site.process.run(everyone())
    assert all(fate.is_served for fate in others if fate)


def test_a_few_heavy_requests_are_a_flood_too_and_another_project_waits_for_one_at_most(world):
    fates = Site(world).serve(steady(40, 4, "heavy") + steady(100, 4, "launch", ["other"]))
    others = [fate for fate in fates if fate.kind == "launch"]
    assert all(fate.is_served for fate in others)
    assert max(fate.took_s for fate in others if fate.sent > 1) < 1.2 * HEAVY * WORK_S


def test_a_project_gets_all_its_turns_back_once_its_requests_are_light_again(world):
    site = Site(world)
    site.serve(steady(40, 2, "heavy"))
    assert "one" in site.charges.paced
    site.serve(steady(100, 2, "launch"))
    turns = site.process.run(entered(site.door, limits.MAX_TURNS_A_PROJECT))
    assert len(turns) == limits.MAX_TURNS_A_PROJECT


async def entered(door, count):
    turns = [Ticket("one", False, 0.0) for _ in range(count)]
    return [turn for turn in turns if door.gives_turn(turn)]


@pytest.mark.parametrize(("per_s", "others_per_s"), [(600, 50), (900, 0), (300, 600)])
def test_a_large_project_is_not_slowed_while_the_node_has_room_or_within_its_fair_share(
    world, per_s, others_per_s
):
    others = steady(others_per_s, 5, "other", "abcdef")
    fates = Site(world).serve(steady(per_s, 5, "launch") + others)
    assert all(fate.is_served and fate.took_s < 5 * WORK_S for fate in fates)


@pytest.mark.parametrize(("others_per_s", "least_per_s"), [(0, 900), (100, 550), (500, 300)])
def test_a_flood_gets_the_room_that_others_leave(world, others_per_s, least_per_s):
    others = steady(others_per_s, 4, "other", "abcdef")
    fates = Site(world).serve(steady(2000, 4, "flood") + others)
    assert all(fate.is_served for fate in fates if fate.kind == "other")
    settled = [fate for fate in fates if fate.kind == "flood" and 2 <= fate.sent < 3]
    assert sum(fate.is_served for fate in settled) > least_per_s
    assert max(fate.took_s for fate in settled) < QUICK_S


def test_a_burst_beside_another_projects_flood_is_served_in_full(world):
    fates = Site(world).serve(steady(2000, 4, "flood") + [(2.5, "other", "launch")] * 300)
    assert all(fate.is_served for fate in fates if fate.kind == "launch")


def test_a_project_that_floods_further_on_keeps_few_turns_for_a_while(world):
    site = Site(world)
    first, second = site.process.run(entered(site.door, 2))
    site.process.call(site.door.leave, first, Overloaded("Everybody is refused."))
    assert all(fate.is_served for fate in site.serve([(0, "one", "far")] * 100))
    site.process.call(site.door.leave, second, Overloaded("Slow down.", is_flood=True))
    fates = site.serve([(0, "one", "far")] * 20 + [(1, "other", "far")] * 100)
    assert sum(fate.is_served for fate in fates[:20]) == limits.MAX_TURNS_REINED
    assert all(fate.is_served and fate.took_s < 5.5 for fate in fates[20:])
    assert all(fate.is_served for fate in site.serve([(0, "one", "far")] * 100))


def test_work_under_a_ticket_that_is_long_over_is_nobodys(world):
    site = Site(world)
    stale = Ticket("one", False, site.process.runtime.clock.monotonic() - charges.TICKET_LIFE_S)
    for _ in range(200):
        world.run_for(0.005)
        site.charges.charge(stale, 0.005)
    assert not site.charges.paced


def test_an_overloaded_site_sheds_launches_and_not_the_deletes_that_make_room(world):
    fates = Site(world).serve(steady(1500, 2, "launch") + steady(500, 2, "delete"))
    assert {fate.kind for fate in fates if not fate.is_served} == {"launch"}


def test_a_project_that_overruns_the_site_has_none_of_its_polls_refused(world):
    fates = Site(world).serve(steady(3000, 4, "launch") + steady(300, 4, "poll"))
    assert {fate.kind for fate in fates if not fate.is_served} == {"launch"}
    assert max(fate.took_s for fate in fates if fate.kind == "poll") < QUICK_S


def test_a_thousand_modest_projects_that_together_overload_the_site_are_refused_quickly(world):
    fates = Site(world).serve(steady(2000, 4, "launch", [f"p{n}" for n in range(1000)]))
    settled = [fate for fate in fates if 2 <= fate.sent < 3]
    assert sum(fate.is_served for fate in settled) > 0.95 / WORK_S
    assert max(fate.took_s for fate in settled) < 2 * limits.UNSERVED_S


def test_nothing_is_refused_half_a_second_after_an_overload(world):
    later = [(3.5 + delay_s, "a", "later") for delay_s in (0, 0.1) for _ in range(100)]
    fates = Site(world).serve(steady(3000, 3, "launch", "abcd") + later)
    assert {fate.kind for fate in fates if not fate.is_served} == {"launch"}


def test_a_burst_waits_and_is_not_refused(world):
    assert all(fate.is_served for fate in Site(world).serve([(0, "one", "launch")] * 500))


def test_a_full_queue_refuses_at_once_and_leaves_places_for_others(world):
    *flood, other = Site(world).serve([(0, "flood", "far")] * 3000 + [(0, "other", "launch")])
    at_once = [fate for fate in flood if not fate.is_served and fate.took_s == 0]
    assert len(flood) - len(at_once) == limits.MAX_WAITING // 2 + limits.MAX_TURNS_A_PROJECT
    assert other.is_served


def test_requests_that_wait_on_something_far_away_give_up_their_turns(world):
    fates = Site(world).serve([(0, "one", "far")] * 500)
    assert all(fate.is_served and fate.took_s < 5.5 for fate in fates)


def test_a_change_of_leader_is_a_pause_and_refuses_nothing(world):
    site = Site(world)
    site.leaderless_until = world.now + 1.5
    assert all(fate.is_served for fate in site.serve(steady(300, 3, "launch")))


@pytest.mark.parametrize(("per_s", "election_s"), [(700, 0.6), (800, 0.4), (900, 0.4), (800, 1.5)])
def test_a_busy_site_works_off_what_an_election_held_up(world, per_s, election_s):
    site = Site(world)
    site.leaderless_until = world.now + election_s
    assert all(fate.is_served for fate in site.serve(steady(per_s, 9, "launch", "abcd")))


def test_an_overload_that_follows_an_election_is_still_refused_quickly(world):
    site = Site(world)
    site.leaderless_until = world.now + 0.4
    fates = site.serve(steady(2000, 5, "launch", "abcdefghij"))
    assert max(fate.took_s for fate in fates if fate.sent >= 3) < QUICK_S


def elect(world, site, election_s):
    site.charges.note_leader("old")
    site.leaderless_until = world.now + election_s
    world.after(election_s, lambda: site.charges.note_leader("new"))


@pytest.mark.parametrize(("per_s", "election_s"), [(500, 0.8), (600, 0.4), (600, 0.9)])
def test_a_sites_largest_tenant_is_not_paced_for_what_an_election_held_up(world, per_s, election_s):
    site, load = Site(world), steady(per_s, 9, "launch", "aaabc")
    assert all(fate.is_served for fate in site.serve(load))
    elect(world, site, election_s)
    assert all(fate.is_served for fate in site.serve(load))


def test_an_election_too_quick_for_a_marker_is_a_burst_at_a_full_site(world):
    site = Site(world)
    elect(world, site, 0.22)
    assert all(fate.is_served for fate in site.serve(steady(1100, 2, "launch", "abcd")))


def test_a_flood_that_follows_an_election_is_paced_soon_after(world):
    site = Site(world)
    elect(world, site, 0.4)
    fates = site.serve(steady(100, 7, "heavy", ["flood"]) + steady(20, 7, "launch"))
    late = [fate for fate in fates if fate.kind == "launch" and fate.sent > 5]
    assert max(fate.took_s for fate in late) < 3 * HEAVY * WORK_S


def count_refused(fates):
    return sum(not fate.is_served for fate in fates if fate.kind == "launch")


def test_what_grew_too_old_in_a_freeze_takes_no_other_request_with_it(world):
    expired = [(0, "abcd"[n % 4], "expired", 6 - n / 100) for n in range(300)]
    younger = [(0, "abcd"[n % 4], "launch", 2 - n / 100) for n in range(200)]
    fates = Site(world).serve(expired + younger + steady(100, 2, "launch", "abcd"))
    assert not all(fate.is_served for fate in fates)
    assert count_refused(fates) == 0


def test_no_request_is_refused_just_as_its_turn_comes(world):
    site = Site(world)
    site.serve(steady(2000, 2, "flood", "abcdefghij"))
    site.free_at = world.now + 0.3
    turns = range(limits.MAX_TURNS)
    fates = site.serve([(0, "abcd"[n % 4], kind) for kind in ("far", "launch") for n in turns])
    assert count_refused(fates) == 0


@pytest.mark.parametrize("behind_s", [1.6, 2.0])
def test_a_short_queue_outlasts_a_slow_spell(world, behind_s):
    site = Site(world)
    site.free_at = world.now + behind_s
    assert count_refused(site.serve(steady(120, 5, "launch", "abcd"))) == 0


def test_a_slight_overload_is_still_refused_quickly_in_the_end(world):
    fates = Site(world).serve(steady(1040, 6, "launch", "abcdefghij"))
    first = min(fate.sent + fate.took_s for fate in fates if not fate.is_served)
    assert first < 2 * STANDING_S + CHANGE.longest_wait_s
    assert max(fate.took_s for fate in fates) < 0.25
