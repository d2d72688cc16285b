"""Bugs that lose a disk or pass a quota, though the site's own books balance."""

from unittest.mock import patch

from simulation.checks.silence import POWER_UNKNOWN
from simulation.planted import Bugs
from skerry.compute import claims
from skerry.compute.steps import found
from skerry.mapper import replace
from skerry.models.servers import Server

BUGS = Bugs("guests")
plant = BUGS.plant


@plant("compute.servers.left_copies.keep", "no live disk is erased", "a disk is erased last")
def erase_the_old_disk_before_a_new_one_is_built(_keep, tx, tombstone, found):
    claims.instruct(tx, tombstone, claims.removal_of(tx, found))


@plant("compute.restores.reconcile._needs_its_guest", "no blank disk replaces a lost one")
def let_a_waiting_step_make_a_blank_disk(*_):
    return False


@plant("compute.restores.reconcile.Reconciler.reconcile", "no quota is exceeded")
def charge_a_guest_only_for_its_flavor(reconcile, *arguments):
    """Where hosts keep no archive. With one, a guest gets its true flavor back."""

    def note_carelessly(tx, books, server, guest):
        flavor = server.flavor
        shape = replace(guest.shape, vcpus=flavor.vcpus, ram_mb=flavor.ram_mb)
        noted = note(tx, books, server, replace(guest, shape=shape))
        claims.cover(tx, claims.claim_on(tx, server.host, server.id), guest.shape)
        return noted

    note = found.note
    with patch.object(found, "note", note_carelessly):
        return reconcile(*arguments)


@plant("compute.site.silence.put_host", POWER_UNKNOWN)
def take_a_host_down_without_its_servers(put_host, tx, host):
    return put_host(tx, host) if host.up else tx.put(host)


@plant("compute.agents.sessions.to_compare", "every guest has its claim")
def overlook_the_guests_that_a_backup_does_not_know(to_compare, reader, host, guests):
    known = [guest for guest in guests if reader.row(Server, guest.server_id)]
    return to_compare(reader, host, known)
