"""Bugs that let the leader believe too much of a rehearsal."""

from simulation.planted import Bugs

BUGS = Bugs("fleet")


@BUGS.plant(
    "store.prepared.rehearsal.Rehearsal.script",
    "one key has one effect",
    "the books balance",
    "every guest has its claim",
)
def replay_a_script_without_its_reads(script, rehearsal, argument, tallies, *more):
    rehearsal.reads = {tally.key: None for tally in tallies}
    return script(rehearsal, argument, tallies, *more)
