"""Bugs in how a site resumes with no operator."""

from simulation.planted import Bugs
from simulation.planted.in_store import LOSS

BUGS = Bugs("resumption")
plant = BUGS.plant


@plant("store.leadership.Leadership._on_every_awaited_disk", *LOSS)
def acknowledge_without_an_awaited_replica(_wait, _leadership, on_a_majority, _now):
    return on_a_majority


@plant("store.recovery.proof_in", *LOSS)
def resume_with_a_replica_that_was_left_out(
    proof_in, config, witnessing, survivors, _out, has_mark
):
    return proof_in(config, witnessing, survivors, {}, has_mark)


@plant("store.recovery.Recovery._prove", *LOSS)
def trust_a_mark_that_was_withdrawn(prove, recovery, config, left_out):
    recovery._has_mark = recovery._stable.state.stopped_in is not None
    return prove(recovery, config, left_out)


@plant("store.recovery.proof_in", "a site resumes by itself")
def wait_for_an_operator_despite_the_proof(_proof_in, *_evidence):
    return None
