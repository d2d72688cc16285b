"""Bugs that only the largest records, or an operator's repair, can bring out."""

from simulation.planted import Bugs

BUGS = Bugs("fleet")
plant = BUGS.plant


@plant("mapper.transaction.Transaction.while_room", "progress: every task ends", "crash (TooLarge)")
def bound_a_batch_only_by_its_count(_while_room, _tx, items):
    return items


@plant("compute.pin_recovery._are_in_doubt", "server groups hold")
def trust_the_pins_of_a_restored_region(_are_in_doubt, _reader):
    return False


@plant("compute.reconcile.Reconciler._adopt", "every guest has its claim")
def overlook_the_guests_that_a_backup_does_not_know(*_):
    pass
