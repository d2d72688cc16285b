"""How long a group with slow disks has no leader, under each rule that was tried.

python -m experiments.slow_votes.compare --seeds 20
"""

import argparse
import os
from functools import partial
from statistics import median
from unittest.mock import patch

from simulation.forks import in_forks
from simulation.world import World
from skerry.store.election import MAX_BACKOFF_DOUBLINGS, ElectionTimer
from skerry.store.raft import Raft
from tests.store.group import SimulatedGroup
from tests.store.test_slow_disks import leaders, slow_down

# Voters, how many of them are slow, the seconds of a sync, and the kind of group.
CASES = (
    (5, 2, 0.7, "site"),
    (5, 2, 2.0, "site"),
    (3, 1, 7.0, "site"),
    (5, 2, 3.0, "region"),
    (3, 3, 1.5, "site"),
    (3, 0, 0.0, "site"),
)
REGION_ROUND_TRIP_S = 0.2
GIVE_UP_S = 90.0


def grant_pre_votes_while_voting():
    patch.object(Raft, "_is_voting", lambda *_: False).start()


def grant_pre_votes_just_after_voting():
    patch.object(ElectionTimer, "has_just_voted", lambda *_: False).start()


def drop_votes_at_a_pre_vote():
    campaign = Raft._campaign

    def drop(raft, now, is_pre_vote):
        if is_pre_vote:
            raft.campaign = None
        campaign(raft, now, is_pre_vote)

    patch.object(Raft, "_campaign", drop).start()


def ignore_its_own_disk():
    patch.object(ElectionTimer, "_awaits_slow_disks", lambda *_: False).start()


def double_the_wait_with_each_barren_term():
    note_term, awaits = ElectionTimer.note_term, ElectionTimer._awaits_slow_disks

    def count(timer, now):
        timer.barren = 1 + (timer.barren if timer._term_at > timer._heard_at else 0)
        note_term(timer, now)

    def wait(timer, now):
        doublings = min(getattr(timer, "barren", 0) - 2, MAX_BACKOFF_DOUBLINGS)
        is_waiting = doublings > 0 and now < timer._term_at + timer._timeout_s * 2**doublings
        return is_waiting or awaits(timer, now)

    patch.multiple(ElectionTimer, note_term=count, _awaits_slow_disks=wait).start()


FORMER = grant_pre_votes_while_voting, drop_votes_at_a_pre_vote
RULES = {
    "0.8.0": FORMER,
    "0.8.0, and waits that double": (*FORMER, double_the_wait_with_each_barren_term),
    "The product": (),
    "Without withheld pre-votes": (grant_pre_votes_while_voting,),
    "Without the pause after a vote": (grant_pre_votes_just_after_voting,),
    "Without lasting campaigns": (drop_votes_at_a_pre_vote,),
    "Without patience for its own disk": (ignore_its_own_disk,),
}


def leaderless_s(seed, voters, slow, sync_s, kind):
    with World(seed) as world:
        world.internet.round_trip_s = lambda *_: REGION_ROUND_TRIP_S
        group = SimulatedGroup(world, voters, kind)
        slow_down(group, group.roles()[::-1][:slow], sync_s)
        world.run_for(10 + 2 * sync_s + world.random_for("kill").random())
        if not world.try_until(lambda: leaders(group), GIVE_UP_S):
            return GIVE_UP_S
        group.leader().kill()
        killed_at = world.now
        world.try_until(lambda: leaders(group), GIVE_UP_S)
        return world.now - killed_at


def row(seeds, rule):
    for change in RULES[rule]:
        change()
    times = ([leaderless_s(seed, *case) for seed in range(seeds)] for case in CASES)
    return " | ".join(f"{median(each):.2f}; {max(each):.2f}" for each in times)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--seeds", type=int, default=20)
    work = partial(row, parser.parse_args().seeds)
    rows = dict(in_forks(work, RULES, len(os.sched_getaffinity(0))))
    print("| Median; worst, s |", *(f"{m} of {n} at {s:g} s, {kind} |" for n, m, s, kind in CASES))
    for rule in RULES:
        assert isinstance(rows[rule], str), rows[rule]
        print(f"| {rule} | {rows[rule]} |")
