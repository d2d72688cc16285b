"""Bugs in a site's choice of a volume's copies."""

from simulation.fleet.volumes import ALIKE, KEPT
from simulation.planted import Bugs
from simulation.scenarios.volumes import ERASED, WHOLE, WRITABLE
from skerry.mapper import replace

BUGS = Bugs("volumes")
plant = BUGS.plant


@plant("compute.attachments.volumes.hosts.take_report", KEPT, ALIKE)
def trust_a_copy_that_is_being_made(take, tx, report):
    take(tx, replace(report, has_joined=True))


@plant("compute.attachments.volumes.copies.torn", WRITABLE, WHOLE)
def keep_both_copies_of_a_torn_volume(_, reader, volume):
    return volume


@plant("compute.attachments.volumes.copies.without", KEPT, ALIKE)
def keep_the_copy_that_failed(_, volume, names):
    return replace(volume, current=tuple(n for n in volume.current if n in names) or volume.current)


@plant("compute.attachments.volumes.copies.erase", ERASED)
def forget_to_erase(_, tx, volume):
    tx.delete(volume)
