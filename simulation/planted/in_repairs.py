"""Bugs that only the largest records, or an operator's repair, can bring out."""

from simulation.planted import Bugs
from skerry.compute.server_groups.pin_recovery import PINS
from skerry.models.servers import Server

BUGS = Bugs("fleet")
plant = BUGS.plant


@plant("mapper.transaction.Transaction.while_room", "progress: every task ends", "crash (TooLarge)")
def bound_a_batch_only_by_its_count(_while_room, _tx, items):
    return items


@plant("recovery.resources.Resource.is_pending", "server groups hold")
def trust_the_pins_of_a_restored_region(is_pending, resource, reader):
    return resource != PINS and is_pending(resource, reader)


@plant("compute.agents.sessions.to_compare", "every guest has its claim")
def overlook_the_guests_that_a_backup_does_not_know(to_compare, reader, host, guests):
    known = [guest for guest in guests if reader.row(Server, guest.server_id)]
    return to_compare(reader, host, known)
