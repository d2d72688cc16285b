"""Bugs that only the largest records, or an operator's repair, can bring out."""

from simulation.planted import Bugs
from skerry.compute.server_groups.pin_recovery import PINS

BUGS = Bugs("fleet")
plant = BUGS.plant


@plant("mapper.transaction.Transaction.while_room", "progress: every task ends", "crash (TooLarge)")
def bound_a_batch_only_by_its_count(_while_room, _tx, items):
    return items


@plant("recovery.resources.Resource.is_pending", "server groups hold")
def trust_the_pins_of_a_restored_region(is_pending, resource, reader):
    return resource != PINS and is_pending(resource, reader)
