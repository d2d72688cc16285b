"""Bugs in server sets."""

from simulation.checks.sets import ROLLS_TOO_FAST, TOO_MANY
from simulation.planted import Bugs
from skerry.mapper import replace

BUGS = Bugs("sets")
plant = BUGS.plant


@plant("compute.sets.members.note", TOO_MANY)
def count_no_member_that_a_host_brings_back(note, tx, server):
    return note(tx, server) if server.created_at == tx.now_ms else None


@plant("compute.sets.planning.SetAtSite._roll", ROLLS_TOO_FAST)
def roll_one_more_at_a_time(roll, self, wish, *rest):
    return roll(self, replace(wish, max_unavailable=wish.max_unavailable + 1), *rest)
