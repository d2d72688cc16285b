"""Each site's hosts, as its region last heard of them, so that a list has those of a cut site."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from skerry.compute.orders import HostSpec
from skerry.compute.site.admin_calls import AdminGate, Signed, admin_procedure, read_at_regions
from skerry.compute.site.hosts import expect
from skerry.compute.site.settings import region_doubt
from skerry.directory import Caller
from skerry.mapper import Homes, Procedure, Reader, Transaction, replace
from skerry.models.hosts import Host, SiteSettings
from skerry.models.restores import Briefed, HeardRestore
from skerry.models.rosters import Roster
from skerry.runtime.errors import Forbidden, Refused, SkerryError

# A new host is told of after the first gap at most, and any other change after the second.
LEAST_GAP_S, GAP_S = 1.0, 30.0
# In case the region lost it in some way that it does not know of.
REPEAT_S = 600.0
# In `Host.refusal`, of a host that comes from a roster. No site stores it.
_UNHEARD = "Its site is unreachable"

_TELL = Procedure[list[Host], None]("rosters.tell", list[Host], None)
_OWN = Procedure[None, list[Roster]]("rosters.own", None, list[Roster])
_READ: Procedure[Signed[list[str]], list[Roster]] = admin_procedure(
    "rosters.read", list[str], list[Roster]
)


def serve_rosters(homes: Homes, gate: AdminGate) -> None:
    """For region nodes."""
    homes.serve_write(_TELL, _store, lambda peer: peer.role == "site")
    homes.serve_read(_OWN, _own_roster, lambda peer: peer.role == "site")
    gate.read(_READ, _rosters)


def _store(tx: Transaction, hosts: list[Host]) -> None:
    if any(host.site != tx.peer.site for host in hosts):
        raise Forbidden("A site may tell only of its own hosts.")
    tx.put(Roster(site=tx.peer.site, hosts=tuple(hosts)))


def _rosters(reader: Reader, sites: list[str]) -> list[Roster]:
    return [roster for site in sites if (roster := reader.get(Roster, site))]


def _own_roster(reader: Reader, _: None) -> list[Roster]:
    return _rosters(reader, [reader.peer.site])


async def _take_back_hosts(homes: Homes, region: str) -> None:
    """After a loss that the site noticed by itself, so that no operator has named its hosts."""

    def store(tx: Transaction) -> None:
        tx.put(Briefed(restored_at=restored_at, is_from_region=True))
        for host in (host for roster in rosters for host in roster.hosts):
            spec = HostSpec(
                host.name, host.physical.vcpus, host.physical.ram_mb, host.physical.disk_gb
            )
            with suppress(Refused):
                expect(tx, homes.topology.group(homes.site), [spec])

    restored_at = (local := homes.local).restored_at
    if restored_at and not local.row(Briefed, restored_at):
        rosters = await homes.read(region, _OWN, None)
        await homes.write_now(store)


def on_new_region(homes: Homes, notify: Callable[[], None]) -> None:
    """A site joins another region when its own retires."""
    known = homes.topology.group(homes.site).region

    def compare(_changed: object) -> None:
        nonlocal known
        if known != (known := homes.topology.group(homes.site).region):
            notify()

    homes.topology.watch(compare)


def keep_roster_told(homes: Homes) -> None:
    """For site nodes. Every launch changes a host, so they watch for a new serial instead,
    and for an operator's change, which may be a removal."""
    changed, clock = asyncio.Event(), homes.runtime.clock

    async def tell() -> None:
        told = None
        while True:
            changed.clear()
            region = homes.topology.group(homes.site).region
            hosts = [_outline(host) for host in homes.local.query(Host)]
            heard = homes.local.get(HeardRestore, region)
            state = hosts, region, heard, clock.monotonic() // REPEAT_S
            if state != told:
                told = None
                with suppress(SkerryError):
                    await _take_back_hosts(homes, region)
                    # Until a loss is ruled out and made good, the region may know of more hosts.
                    is_whole = len(hosts) == homes.local.query(Host).count()
                    if is_whole and not region_doubt(homes.local, homes.site):
                        await homes.write(region, _TELL, hosts)
                        told = state
                await asyncio.sleep(LEAST_GAP_S)
            if told:
                with suppress(TimeoutError):
                    async with asyncio.timeout(GAP_S):
                        await changed.wait()

    homes.while_leading(tell)
    if not homes.is_worker:
        homes.watch(SiteSettings, lambda _: changed.set())
        homes.watch(HeardRestore, lambda _: changed.set())
        on_new_region(homes, changed.set)


def _outline(host: Host) -> Host:
    """Only what a list shows."""
    return Host(
        name=host.name,
        site=host.site,
        number=host.number,
        physical=host.physical,
        capacity=host.capacity,
        used=host.used,
        guests=host.guests,
        disabled=host.disabled,
        fenced=host.fenced,
        ip=host.ip,
    )


async def last_known_hosts(
    homes: Homes, caller: Caller, sites: list[str]
) -> tuple[list[Host], list[str]]:
    """Of those sites. It also returns the sites of which nothing is known."""
    rosters, _ = await read_at_regions(homes, caller, _READ, sites)
    hosts = [replace(host, refusal=_UNHEARD) for roster in rosters for host in roster.hosts]
    return hosts, sorted({*sites} - {roster.site for roster in rosters})


def is_last_known(host: Host) -> bool:
    return host.refusal == _UNHEARD
