"""Bugs that lose a disk or pass a quota, though the site's own books balance."""

from simulation.planted import Bugs
from skerry.compute import claims
from skerry.mapper import replace

BUGS = Bugs("guests")
plant = BUGS.plant


@plant("compute.left_copies.keep", "no live disk is erased", "a disk is erased last")
def erase_the_old_disk_before_a_new_one_is_built(_keep, tx, tombstone, found):
    claims.instruct(tx, tombstone, claims.removal_of(tx, found))


@plant("compute.reconcile._needs_its_guest", "no blank disk replaces a lost one")
def let_a_waiting_step_make_a_blank_disk(*_):
    return False


@plant("compute.steps.found.note", "no quota is exceeded")
def charge_a_guest_only_for_its_flavor(note_found, tx, books, server, guest):
    flavor = server.flavor
    shape = replace(guest.shape, vcpus=flavor.vcpus, ram_mb=flavor.ram_mb)
    noted = note_found(tx, books, server, replace(guest, shape=shape))
    claims.cover(tx, claims.claim_on(tx, server.host, server.id), guest.shape)
    return noted
