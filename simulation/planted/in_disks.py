"""Bugs that discard what a guest wrote, when a step fails."""

from simulation.checks.writes import KEPT
from simulation.planted import Bugs
from skerry.compute import claims
from skerry.compute.servers import left_copies
from skerry.compute.steps import revert
from skerry.mapper import replace

BUGS = Bugs("disks")
plant = BUGS.plant


@plant("compute.steps.engine.advance", KEPT)
def give_up_a_fenced_copy_before_the_older_starts(advance, tx, books, server, event, answer):
    move, claim = server.move, answer.claim
    is_going_back = move and move.goes_back and move.stage != revert.RESUMING.name
    is_at_newer = is_going_back and event == "failed" and claim.host == move.source
    if not (is_at_newer and claims.host_named(tx, claim.host).fenced):
        return advance(tx, books, server, event, answer)
    server = replace(left_copies.leave(tx, server, claim), move=move.reversed())
    return revert.restart_at_source(tx, server)


@plant("agent.libvirt.hypervisor.LibvirtHypervisor._is_repeated_growth", KEPT)
async def undo_a_repeated_resize_that_fails(*_):
    return False


@plant("agent.libvirt.hypervisor.LibvirtHypervisor._has_arrived", KEPT)
def go_back_from_an_arrival_that_has_run(*_):
    return False
