"""Bugs that discard what a guest wrote, when a step fails."""

from simulation.checks.writes import KEPT
from simulation.planted import Bugs
from skerry.compute import claims, left_copies
from skerry.compute.stages import REVERTING, restart_at_source
from skerry.mapper import replace

BUGS = Bugs("disks")
plant = BUGS.plant


@plant("compute.progress.Progress._not_reverted", KEPT)
def give_up_a_fenced_copy_before_the_older_starts(not_reverted, progress, tx, server, claim, *rest):
    move = server.move
    if claim.host != move.source or not claims.host_named(tx, claim.host).fenced:
        return not_reverted(progress, tx, server, claim, *rest)
    server = replace(left_copies.leave(tx, server, claim), move=move.reversed(), task=REVERTING)
    return restart_at_source(tx, server, move.reversed())


@plant("agent.libvirt.hypervisor.LibvirtHypervisor._is_repeated_growth", KEPT)
async def undo_a_repeated_resize_that_fails(*_):
    return False


@plant("agent.libvirt.hypervisor.LibvirtHypervisor._has_arrived", KEPT)
def go_back_from_an_arrival_that_has_run(*_):
    return False
