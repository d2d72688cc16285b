"""Transactions on a site's hosts: register, disable, fence and remove."""

import ipaddress
import re
from collections.abc import Sequence
from functools import partial

from skerry.compute import claims
from skerry.compute.agents.protocol import Greeting
from skerry.compute.attachments.pins.books import note_layout
from skerry.compute.attachments.volumes import copies
from skerry.compute.orders import HostChange, HostDetail, HostSpec
from skerry.compute.server_groups import groups
from skerry.compute.site import silence
from skerry.compute.site.settings import may_hide_guests, next_serial, region_doubt, settings_of
from skerry.compute.steps import engine
from skerry.compute.steps.books import Books
from skerry.compute.steps.stage import is_awaited
from skerry.compute.usage import lapses
from skerry.mapper import Homes, Reader, Transaction, replace
from skerry.models.archives import NamedHost
from skerry.models.far_ports import TunnelKey, key_of
from skerry.models.fencing import Bmc
from skerry.models.filters import KEY_SIZES
from skerry.models.formats import group_uses
from skerry.models.hosts import (
    FAILING_AT,
    NUMBERS_PER_SITE,
    Aggregate,
    Claim,
    Host,
    HostImages,
    Leftover,
)
from skerry.models.layouts import HostLayout, Layout
from skerry.models.servers import Server, Shape
from skerry.net.topology import Group
from skerry.runtime.errors import Conflict, Invalid, NotFound
from skerry.runtime.release import V0_7, V0_9, VERSION

MAX_HOSTS = 2000
MAX_HOST_UNITS = 2**40

_HOST_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,252}")


def existing(reader: Reader, name: str) -> Host:
    host = reader.get(Host, name)
    if host is None:
        raise NotFound(f"Compute host {name[:255]} could not be found.")
    return host


def new_number(tx: Transaction, site: Group) -> int:
    serial = next_serial(tx, site.name)
    if serial >= NUMBERS_PER_SITE:
        raise Conflict(f"{site.name} has used all its numbers for hosts and aggregates.")
    return site.number * NUMBERS_PER_SITE + serial


def register(tx: Transaction, site: Group, specs: Sequence[HostSpec]) -> list[Host]:
    """Add hosts, or correct their sizes. A new one takes guests once its agent has attached."""
    ratios = settings_of(tx, site.name).ratios
    new_names = {spec.name for spec in specs if tx.row(Host, spec.name) is None}
    if new_names and len(new_names) + tx.count_starting(Host, "") > MAX_HOSTS:
        raise Invalid(f"A site has at most {MAX_HOSTS} hosts. Nothing was done.")
    registered = []
    for spec in specs:
        _check(spec)
        host = tx.get(Host, spec.name)
        if host is None:
            new = Host(
                name=spec.name,
                site=site.name,
                number=new_number(tx, site),
                physical=spec.shape,
                capacity=ratios.stretch(spec.shape),
                # It may be new only because the site's disks have gone back.
                doubted_at=tx.revision if region_doubt(tx, site.name) else 0,
            )
            host = tx.add(replace(new, tombstones=_revive_tombstones(tx, spec.name)))
        told = replace(host, real_guests=spec.real_guests, hypervisor=spec.hypervisor)
        told = replace(told, physical=spec.shape, ip=spec.ip or host.ip)
        if isinstance(spec, Greeting):
            _refuse_downgrade(tx, host, spec.format)
            told = replace(told, format=spec.format or (V0_7 if spec.has_serial else 0))
            told = replace(told, system_uuid=spec.system_uuid and str(spec.system_uuid))
        told = replace(told, capacity=told.capacity_at(ratios), up=host.up and not told.trouble)
        host = host if told == host else silence.put_host(tx, told)
        if spec.tunnel_key and key_of(tx, spec.name) != spec.tunnel_key:
            tx.put(TunnelKey(host=spec.name, key=spec.tunnel_key))
        registered.append(note_layout(tx, host, spec.layout))
    return registered


def _refuse_downgrade(reader: Reader, host: Host, agents_format: int) -> None:
    """An older agent would make a guest anew without whatever it does not know."""
    if host.guests and agents_format < V0_9 <= host.format and group_uses(reader, V0_9):
        raise Conflict(
            f"{host.name} has guests, and has run a later release than this agent's. Nothing was "
            f"changed. Install version {VERSION} there, and restart the agent."
        )


def note_restart(tx: Transaction, names: list[str]) -> None:
    """A failing host whose agent has restarted may have been mended, so its rest ends."""
    for name in names:
        if (host := existing(tx, name)).failed_boots >= FAILING_AT:
            tx.put(host, failed_boots=FAILING_AT - 1)


def expect(tx: Transaction, site: Group, enrolled: list[HostSpec]) -> None:
    """Add the hosts that a restored site has forgotten, so that it waits for them too."""
    register(tx, site, [spec for spec in enrolled if tx.row(Host, spec.name) is None])
    for spec in enrolled:
        tx.put(NamedHost(name=spec.name))


def _revive_tombstones(tx: Transaction, host: str) -> int:
    leftovers = tx.query(Leftover).where(host=host).all()
    for left in leftovers:
        tx.delete(left)
        tombstone = Claim(
            host=host, server_id=left.server_id, reserved=Shape(), guest=None, tombstone=True
        )
        tombstone = replace(tombstone, evacuated_at=left.evacuated_at, is_blind=left.is_blind)
        # It stays as old as it was, so that it is not taken for an order since a restore.
        ordered_at = left.instructed_at or left.revision
        tx.put(tombstone, guest=left.guest, instructed_at=ordered_at, instructed_ms=tx.now_ms)
    return len(leftovers)


def _check(spec: HostSpec) -> None:
    if not _HOST_NAME.fullmatch(spec.name):
        raise Invalid(f"{spec.name[:60]!r} is no host name: use letters, digits, '.', '_' and '-'.")
    if not all(0 < units < MAX_HOST_UNITS for units in (spec.vcpus, spec.ram_mb, spec.disk_gb)):
        raise Invalid(f"The vCPUs, RAM and disk of {spec.name} must each be a positive number.")
    if len(spec.tunnel_key) not in KEY_SIZES:
        raise Invalid(f"The tunnel key of {spec.name} is no WireGuard key.")
    try:
        if spec.ip is not None:
            ipaddress.ip_address(spec.ip)
    except ValueError:
        raise Invalid(f"The `ip` of {spec.name} is not an IP address.") from None


def detail(reader: Reader, wanted: str) -> HostDetail:
    """`wanted` is the host's name, its UUID or its number."""
    by_id = reader.query(Host).keep(lambda host: host.answers_to(wanted))
    host = reader.get(Host, wanted) or by_id.first() or existing(reader, wanted)
    return HostDetail(host, tuple((s.id, s.name) for s in claims.servers_on(reader, host.name)))


def change(tx: Transaction, books: Books, name: str, wanted: HostChange) -> Host:
    host = existing(tx, name)
    if wanted.disabled is not None:
        reason = wanted.disabled_reason if wanted.disabled else None
        host = replace(host, disabled=wanted.disabled, disabled_reason=reason)
    if wanted.disabled is False:
        host = replace(host, failed_boots=0, boot_error=None)
    if host.fenced and wanted.fenced is False:
        groups.check_may_unfence(tx, name)
        if host.bmc_state:
            # Or it would be switched off again while it boots.
            host = replace(host, bmc_state="unproven", bmc_note=None)
    if wanted.fenced is not None:
        # Tasks that the fence wrote off may have been carried out after all, so a host that
        # comes back takes no guests until its agent has said again what it holds.
        is_up = host.up and (wanted.fenced or not host.fenced)
        host = replace(host, fenced=wanted.fenced, up=is_up, fenced_restore=tx.restored_at)
        host = replace(host, gives_up_disks=wanted.fenced and wanted.gives_up_disks)
    silence.put_host(tx, host)
    if wanted.fenced:
        write_off_tasks(tx, books, name)
    return existing(tx, name)


def require_not_working(host: Host) -> None:
    """Before an evacuation, which would have a working host erase the disks of live guests.

    Those also run on while their host's daemon hangs, or its data directory is not mounted.
    """
    if (host.up or host.trouble) and not host.gives_up_disks:
        trouble = f"{host.trouble.rstrip('.')}, so mend that first. " if host.trouble else ""
        raise Conflict(
            f"{host.name} is fenced, but its agent answers, so an evacuation would erase disks "
            "that are in use. Nothing was done. To keep them, lift the fence and run `skerry host "
            f"drain`. {trouble}If the host has only just been switched off, fence it again."
        )


def awaiting_fenced(reader: Reader, name: str) -> list[Server]:
    """The servers that wait for a report from that host, if it is fenced."""
    if not claims.is_declared_off(reader, existing(reader, name)):
        return []
    servers = claims.servers_on(reader, name)
    return [s for s in servers if is_awaited(s, claims.claim_on(reader, name, s.id))]


def write_off_tasks(tx: Transaction, books: Books, name: str) -> None:
    """One batch of them. The leader's upkeep sees to any that are left."""
    for server in tx.while_room(awaiting_fenced(tx, name)):
        engine.save(tx, books, server)


async def finish_fence(homes: Homes, books: Books, name: str) -> None:
    while awaiting_fenced(homes.local, name):
        await homes.write_now(partial(write_off_tasks, books=books, name=name))


def remove(tx: Transaction, name: str) -> None:
    host = existing(tx, name)
    if host.guests:
        raise Conflict(f"{name} still holds {host.guests} guests. Drain or evacuate it first.")
    if may_hide_guests(tx, host):
        raise Conflict(
            f"{name} has not listed its guests since its site was restored or lost power, so it "
            "may not be empty. Nothing was done. Start its agent, or make sure that it is off and "
            "fence it."
        )
    copies.forget_host(tx, name)
    for tombstone in tx.query(Claim).where(host=name).all():
        assert tombstone.guest is not None
        tx.delete(tombstone)
        guest = replace(tombstone.guest, options=None)
        left = Leftover(host=name, server_id=tombstone.server_id, guest=guest)
        left = replace(left, instructed_at=tombstone.instructed_at)
        tx.put(replace(left, evacuated_at=tombstone.evacuated_at, is_blind=tombstone.is_blind))
    for aggregate in tx.query(Aggregate).keep(lambda found: name in found.hosts).all():
        tx.put(replace(aggregate, hosts=tuple(h for h in aggregate.hosts if h != name)))
    if bmc := tx.get(Bmc, name):
        tx.delete(bmc)
    tx.delete(HostImages(host=name))
    tx.delete(NamedHost(name=name))
    tx.delete(TunnelKey(host=name, key=b""))
    tx.delete(HostLayout(host=name, layout=Layout(())))
    lapses.note_short(tx, host)
    tx.delete(host)


def remove_unknown_guest(tx: Transaction, books: Books, name: str, server_id: str) -> None:
    claim = tx.get(Claim, name, server_id)
    if claim is None or claim.guest is None or not claim.unknown:
        raise NotFound(f"{name} has no unknown guest {server_id[:255]}.")
    if claims.is_declared_off(tx, existing(tx, name)):
        books.strays.release(tx, claim)
    else:
        claims.instruct(tx, claim, claims.removal_of(tx, claim.guest))
