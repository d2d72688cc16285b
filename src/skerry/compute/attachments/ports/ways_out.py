"""Claiming a router's outlet on a host together with the first guest there that needs it."""

from collections.abc import Iterable, Sequence

from skerry.compute import claims
from skerry.compute.attachments.addresses.network import find_free, network_of
from skerry.compute.attachments.interface import SiteFacts
from skerry.compute.restores.kept_outlets import claim
from skerry.compute.site.settings import settings_of
from skerry.mapper import Reader, Transaction
from skerry.models.filters import router_mac
from skerry.models.hosts import Host
from skerry.models.ports import Outlet, Port
from skerry.models.servers import Server, site_number_of
from skerry.networks import shares
from skerry.runtime.errors import NoCapacity

# The address of each new outlet on one host, by its router's id.
Outlets = dict[str, str]


def routers_for(reader: Reader, project_id: str, ports: Iterable[Port]) -> set[str]:
    """Those whose outlets the ports send from."""
    behind = {port.network_id for port in ports if not (port.floating or port.is_on_site_network)}
    plan = shares.stored_plan(reader, project_id) if behind else None
    routers = filter(None, map(plan.router_of, behind)) if plan else ()
    return {each.id for each in routers if each.is_up and each.has_gateway and each.has_snat}


def needed_on(reader: Reader, host: str) -> set[str]:
    servers = claims.servers_on(reader, host)
    return {key for each in servers for key in routers_for(reader, each.project_id, each.ports)}


def lacking(reader: Reader, project_id: str, host: str, ports: Iterable[Port]) -> list[str]:
    """The routers that would need a new outlet for those ports."""
    if not ((found := reader.get(Host, host)) and found.real_guests):
        return []
    return [
        key
        for key in sorted(routers_for(reader, project_id, ports))
        if not has_outlet(reader, host, key)
    ]


def hosts_without(reader: Reader, refusal: NoCapacity) -> tuple[str, ...]:
    """If it is for want of an outlet, the hosts where that guest would need a new one."""
    routers = refusal.details.get("needs_outlets_of", ())
    real = (host.name for host in reader.query(Host) if host.real_guests) if routers else ()
    return tuple(host for host in real if not all(has_outlet(reader, host, k) for k in routers))


def has_outlet(reader: Reader, host: str, key: str) -> bool:
    return bool(reader.row(Outlet, host, key) or reader.row(Outlet, host, router_mac(key, host)))


def offer(
    tx: Transaction,
    site: SiteFacts,
    project_id: str,
    guests: Sequence[tuple[str, Sequence[Port]]],
    least: int = 1,
) -> list[Outlets]:
    """For as many of those hosts' new guests as can have a way out. It writes nothing."""
    first: dict[tuple[str, str], int] = {}
    for index, (host, ports) in enumerate(guests):
        for router_id in lacking(tx, project_id, host, ports):
            first.setdefault((host, router_id), index)
    offers: list[Outlets] = [{} for _ in guests]
    if not first:
        return offers
    network = network_of(site.settings, site.number).cidr
    drafted = {port.address for _, ports in guests for port in ports if port.is_on_site_network}
    free = (a for a in find_free(tx, network, len(first) + len(drafted)) if a not in drafted)
    for (_, router_id), index in first.items():
        if (address := next(free, None)) is not None:
            offers[index][router_id] = address
        elif index >= least:
            return offers[:index]
        else:
            raise NoCapacity(
                f"The network {network} has no free address for router {router_id} to send from "
                "on that server's host. Nothing was done.",
                needs_outlets_of=sorted(routers_for(tx, project_id, guests[index][1])),
            )
    return offers


def reserve(tx: Transaction, server: Server, host: str, offered: Outlets) -> None:
    for router_id, address in offered.items():
        claim(tx, site_number_of(server.id) or 0, host, router_id, address)


def secure(tx: Transaction, server: Server, host: str, ports: Sequence[Port]) -> None:
    """For ports that are about to be on that host. It refuses before it writes."""
    reserve(tx, server, host, offer_on(tx, server, host, ports))


def offer_on(tx: Transaction, server: Server, host: str, ports: Sequence[Port]) -> Outlets:
    if not lacking(tx, server.project_id, host, ports):
        return {}
    site = SiteFacts(site_number_of(server.id) or 0, settings_of(tx, server.site))
    (offered,) = offer(tx, site, server.project_id, [(host, ports)])
    return offered
