"""Bugs that lose a disk or pass a quota, though the site's own books balance."""

from simulation.planted import Bugs
from skerry.compute import claims
from skerry.mapper import replace

BUGS = Bugs("guests")
plant = BUGS.plant


@plant("compute.left_copies.leave", "a disk is erased last")
def erase_the_old_disk_as_an_evacuation_begins(_leave, tx, server, claim):
    claims.release(tx, claim)
    return server


@plant(
    "compute.claims.next_generation",
    "no other disk replaces the live one",
    "no guest runs twice",
    "guests match their servers",
)
def reuse_the_numbers_that_a_restore_forgot(_next_generation, _reader, last):
    return last + 1


@plant("compute.reconcile._needs_its_guest", "no blank disk replaces a lost one")
def let_a_waiting_step_make_a_blank_disk(*_):
    return False


@plant("compute.progress.Progress.note_found", "no quota is exceeded")
def charge_a_guest_only_for_its_flavor(note_found, progress, tx, server, guest):
    flavor = server.flavor
    shape = replace(guest.shape, vcpus=flavor.vcpus, ram_mb=flavor.ram_mb)
    noted = note_found(progress, tx, server, replace(guest, shape=shape))
    claims.cover(tx, claims.claim_on(tx, server.host, server.id), guest.shape)
    return noted
