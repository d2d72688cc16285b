"""Bugs in server sets."""

from simulation.checks.sets import ROLLS_TOO_FAST, TOO_MANY
from simulation.planted import Bugs
from skerry.mapper import replace
from skerry.models.server_sets import SetMember

BUGS = Bugs("sets")
plant = BUGS.plant


@plant("archive.hearing.replay_in_steps", TOO_MANY)
def count_no_member_that_a_host_brings_back(replay, opener, files):
    for step in replay(opener, files):
        values = step[1].values if step else {}
        for key in [key for key in values if key.startswith(SetMember.schema.primary.prefix)]:
            del values[key]
        yield step


@plant("compute.sets.planning.SetAtSite._roll", ROLLS_TOO_FAST)
def roll_one_more_at_a_time(roll, self, wish, *rest):
    return roll(self, replace(wish, max_unavailable=wish.max_unavailable + 1), *rest)
