"""A site's own settings, and its refusal to sell room that it cannot yet vouch for."""

import asyncio
from functools import partial

from msgspec.structs import asdict

from skerry.compute import claims
from skerry.compute.attachments.addresses.network import change_network, network_of
from skerry.compute.attachments.pins import books as pins
from skerry.compute.orders import SettingsChange
from skerry.mapper import Lagging, Reader, Transaction, leap, replace
from skerry.models.archives import ArchiveHold, runs_of
from skerry.models.formats import V0_9, fleet_uses
from skerry.models.hosts import Host, SiteSettings
from skerry.models.servers import Server
from skerry.net.topology import Group
from skerry.networks.subnets import parse_address
from skerry.recovery import Resource
from skerry.runtime import Clock
from skerry.runtime.errors import Conflict, Invalid, Unavailable

MIN_RATIO = 0.1
MAX_RATIO = 64.0
MAX_NAME_SERVERS = 5
MAX_CONFIRM_AFTER_S = 365 * 86_400
# After a power cut or a restore, changes wait this long, in which an agent that runs reconnects.
AGENTS_RETURN_MS = 5000
_ITS_REGION, _ITS_ARCHIVE = "its region", "its newest archive"
RETRY_S = 0.2
SERVERS = Resource("servers")


def settings_of(reader: Reader, site: str) -> SiteSettings:
    return reader.get(SiteSettings, site) or SiteSettings(site=site)


def unheard_hosts(reader: Reader) -> list[str]:
    """Those that may run guests that a restored backup does not know, and have not said so yet."""
    if not SERVERS.is_pending(reader):
        return []
    if (hold := reader.last(ArchiveHold)) and hold.has_gone_back:
        return [*hold.awaited] or [f"{_ITS_ARCHIVE}{hold.holder and f', at {hold.holder}'}"]
    silent = (host for host in reader.query(Host) if claims.is_unheard(reader, host.name))
    return [host.name for host in silent if not claims.is_declared_off(reader, host)]


def unheard_host(reader: Reader, site: str) -> str | None:
    return next(iter(unheard_hosts(reader)), None)


def doubted_hosts(reader: Reader, site: str) -> list[str]:
    """After a blackout: those that may yet show that the site's disks have gone back.

    A silent host is done without once the site's region has said that it has seen no more. That it
    is stored as down is not enough, as its return may be among the writes that were lost. No other
    host can speak for it, as an agent that kept running may have missed those very writes.
    """
    if not settings_of(reader, site).awaits_hosts_since_ms:
        return []
    is_alone = bool(region_doubt(reader, site))
    return [
        host.name
        for host in reader.query(Host)
        if not host.fenced
        and ((host.is_awaited and host.up) or (is_alone and _is_doubted(reader, host)))
    ]


def require_all_known(reader: Reader, site: str) -> None:
    """Before an answer that the site has no such server, key or member: a host may have it."""
    if hosts := unheard_hosts(reader):
        raise _not_heard(site, hosts[0])
    if hosts := doubted_hosts(reader, site):
        raise _not_back(site, hosts[0])


def reconciled_settings(tx: Transaction, site: str, takes_more: bool = True) -> SiteSettings:
    """The settings, unless guests that the site has forgotten may still be unreported.

    A step that takes no more quota and no address need not wait for a host that is down.
    """
    if tx.restored_at and SERVERS.is_pending(tx):
        if hosts := unheard_hosts(tx):
            raise _unless_soon(tx, site, _not_heard(site, hosts[0]))
        SERVERS.note(tx, ())
    settings = settings_of(tx, site)
    if not settings.awaits_hosts_since_ms:
        return settings
    if (host := awaited_host(tx, site, takes_more)) is None:
        return settings_of(tx, site)
    raise _unless_soon(tx, site, _not_back(site, host))


def awaited_host(tx: Transaction, site: str, even_if_down: bool = True) -> str | None:
    """One that may yet show that the site's disks have gone back. With none, the wait ends."""
    if (settings := settings_of(tx, site)).awaits_hosts_since_ms:
        doubted = doubted_hosts(tx, site)
        for name in doubted:
            if even_if_down or claims.host_named(tx, name).up:
                return name
        # No longer than that, as a cut site must serve.
        if region_doubt(tx, site) and _has_just_returned(tx.now_ms, settings):
            return _ITS_REGION
        if not doubted:
            tx.put(replace(settings, awaits_hosts_since_ms=0))
    return None


def _has_just_returned(now_ms: float, settings: SiteSettings) -> bool:
    return 0 <= now_ms - settings.awaits_hosts_since_ms < AGENTS_RETURN_MS


def expects_its_hosts(reader: Reader, site: str, clock: Clock) -> bool:
    """Whether it came back so lately that a read, like a change, should wait for its agents."""
    return _has_just_returned(clock.wall() * 1000, settings_of(reader, site))


def region_doubt(reader: Reader, site: str) -> int:
    """The revision that the site's region must not have seen, or 0 once that is settled."""
    doubted_at = settings_of(reader, site).doubted_at
    return doubted_at if doubted_at > reader.restored_at else 0


def require_heard(tx: Transaction, server: Server, takes_more: bool = False) -> None:
    """Before any step but a delete. A newer copy of its guest may be on any host."""
    _require_own_hosts_heard(tx, server)
    reconciled_settings(tx, server.site, takes_more)


def require_current(reader: Reader, server: Server) -> None:
    """Before its record is shown, edited or given as a reason. An archive may have a later one.

    One whose guest does not run where it is recorded may have moved to any host.
    """
    if reader.restored_at:
        _require_own_hosts_heard(reader, server)
        if (server.power != "running" or has_gone_back(reader)) and (
            hosts := unheard_hosts(reader)
        ):
            raise _unless_soon(reader, server.site, _not_heard(server.site, hosts[0]))


def has_gone_back(reader: Reader) -> bool:
    """And has yet to compare its hosts' archives."""
    return (hold := reader.last(ArchiveHold)) is not None and hold.has_gone_back


def any_unheard(reader: Reader) -> str | None:
    """A host, even a fenced one, that may have guests which the restored site does not know."""
    names = (host.name for host in reader.query(Host)) if reader.restored_at else ()
    return next(filter(partial(claims.is_unheard, reader), names), None)


def has_heard_a_host(reader: Reader) -> bool:
    """Since its last power cut."""
    return any(not (host.fenced or _is_doubted(reader, host)) for host in reader.query(Host))


def go_on(tx: Transaction, site: str) -> None:
    """Before a change that a replay would drop. From then on, no earlier archive is replayed."""
    if (hold := tx.get(ArchiveHold, site)) is None:
        return
    if hold.has_gone_back:
        raise _unless_soon(tx, site, _not_heard(site, unheard_hosts(tx)[0]))
    if doubted := doubted_hosts(tx, site):
        is_alone = region_doubt(tx, site) and not has_heard_a_host(tx)
        if is_alone or _has_just_returned(tx.now_ms, settings_of(tx, site)):
            raise _unless_soon(tx, site, _not_back(site, doubted[0]))
    tx.delete(hold)
    tx.put(runs_of(tx, site), went_on_at=leap(tx.now_ms / 1000, max(hold.rank[0], tx.revision)))


def stays_current(reader: Reader, server: Server) -> bool:
    """Whether `require_current` would pass even if every fence were lifted."""
    return not reader.restored_at or (
        server.power == "running"
        and not any(claims.is_unheard(reader, name) for name in claims.hosts_of(server))
    )


def _require_own_hosts_heard(reader: Reader, server: Server) -> None:
    if reader.restored_at and not has_gone_back(reader):
        for name in filter(partial(claims.is_unheard, reader), claims.hosts_of(server)):
            if not claims.is_declared_off(reader, claims.host_named(reader, name)):
                raise _unless_soon(reader, server.site, _not_heard(server.site, name))


def await_hosts(tx: Transaction, site: str, last_written: int) -> None:
    """After a blackout or a vouch. Its disks may have gone back, which only others can show."""

    def lacks_mark(host: Host) -> bool:
        return not _is_doubted(tx, host) or (host.up and not host.is_awaited)

    unmarked = tx.query(Host).keep(lacks_mark).all()
    for host in tx.while_room(unmarked):
        doubted_at = host.doubted_at if _is_doubted(tx, host) else last_written + 1
        tx.put(replace(host, is_awaited=host.up, doubted_at=doubted_at))
    if unmarked or not region_doubt(tx, site):
        settings = replace(settings_of(tx, site), awaits_hosts_since_ms=tx.now_ms)
        doubted_at = region_doubt(tx, site) or last_written + 1
        tx.put(settings, doubted_at=doubted_at)


def has_forgotten(reader: Reader, host_name: str, seen: int) -> bool:
    """Whether the host was shown a revision that the site reached only after it last heard it."""
    host = reader.get(Host, host_name)
    return host is not None and _is_doubted(reader, host) and seen >= host.doubted_at


def may_hide_guests(reader: Reader, host: Host) -> bool:
    """Whether it may run guests that its site has forgotten."""
    is_unknown = claims.is_unheard(reader, host.name) or _is_doubted(reader, host)
    return is_unknown and not claims.is_declared_off(reader, host)


def _is_doubted(reader: Reader, host: Host) -> bool:
    """A later restore has dealt with whatever was lost before it."""
    return host.doubted_at > reader.restored_at


def _unless_soon(reader: Reader, site: str, refusal: Unavailable) -> Unavailable:
    """No change is refused for a host's silence before its agent could find the leader."""
    if isinstance(reader, Transaction) and _has_just_returned(
        reader.now_ms, settings_of(reader, site)
    ):
        return Lagging(refusal.message, partial(asyncio.sleep, RETRY_S), **refusal.details)
    return refusal


def _not_heard(site: str, host: str) -> Unavailable:
    return Unavailable(
        f"{site} was restored from a backup and has yet to hear which guests one of its hosts "
        "runs. Nothing was done.",
        for_admins=_advice(site, host),
    )


def _advice(site: str, awaited: str) -> str:
    give_up = "fence the host with --give-up-disks"
    if awaited == _ITS_ARCHIVE:
        return "It is replaying its archive."
    if awaited.startswith(_ITS_ARCHIVE):
        return f"It cannot use {awaited}. Run `skerry group restore {site}`, or {give_up}."
    return f"Start the agent of {awaited}, or {give_up}."


def _not_back(site: str, host: str) -> Unavailable:
    is_host = host != _ITS_REGION
    awaited = "which guests one of its hosts runs" if is_host else f"from {_ITS_REGION}"
    return Unavailable(
        f"{site} has just come back, and has yet to hear {awaited}. Nothing was done. "
        "Try again in a few seconds.",
        for_admins=f"Fence {host} if it is off." if is_host else "",
    )


def next_serial(tx: Transaction, site: str) -> int:
    settings = settings_of(tx, site)
    return tx.put(replace(settings, last_serial=settings.last_serial + 1)).last_serial


def _changed(before: SiteSettings, change: SettingsChange) -> SiteSettings:
    given = {name: value for name, value in asdict(change).items() if value is not None}
    after = replace(before, **given)
    if change.confirm_resize_after_s is not None:
        after = replace(after, is_timer_chosen=True)
    ratios = (after.cpu_ratio, after.ram_ratio, after.disk_ratio)
    if not all(MIN_RATIO <= ratio <= MAX_RATIO for ratio in ratios):
        raise Invalid(f"An overcommit ratio is from {MIN_RATIO} to {MAX_RATIO}.")
    if not 0 <= after.confirm_resize_after_s <= MAX_CONFIRM_AFTER_S:
        raise Invalid(f"confirm_resize_after_s is from 0 (never) to {MAX_CONFIRM_AFTER_S}.")
    return after


def _checked(reader: Reader, name_servers: tuple[str, ...]) -> tuple[str, ...]:
    if not fleet_uses(reader, V0_9):
        raise Conflict("A site has no name servers until the fleet's upgrade has ended.")
    if len(name_servers) > MAX_NAME_SERVERS:
        raise Invalid(f"A site has at most {MAX_NAME_SERVERS} name servers. Nothing was done.")
    return tuple(dict.fromkeys(str(parse_address(each)) for each in name_servers))


def configure(tx: Transaction, site: Group, change: SettingsChange) -> SiteSettings:
    before = settings_of(tx, site.name)
    after = _changed(before, change)
    if after.network is not None and after.network != before.network:
        old = network_of(before, site.number)
        after = replace(
            after, gateway=change_network(tx, old, after.network), network_at=tx.revision
        )
    if after.name_servers != before.name_servers:
        after = replace(
            after, name_servers=_checked(tx, after.name_servers), network_at=tx.revision
        )
    if after.ratios != before.ratios:
        for host in tx.query(Host).all():
            capacity = host.capacity_at(after.ratios)
            is_tighter = after.cpu_ratio < before.cpu_ratio
            is_crowded = is_tighter and pins.crowded_nodes(tx, host.name, after.cpu_ratio)
            if is_crowded or not capacity.covers(host.used):
                raise Conflict(f"{host.name} holds more than those ratios allow. Drain it first.")
            tx.put(replace(host, capacity=capacity))
    return tx.put(after)
