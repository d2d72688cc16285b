"""What must hold between the sites of a tenant's network."""

from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from random import Random

from simulation.checks import Violation
from simulation.fleet import Fleet
from simulation.world import Process
from skerry.compute.far_ports.protocol import WANT, Wants
from skerry.compute.filters.project import tunnel_block, vni_of
from skerry.mapper import Reader
from skerry.models.far_ports import FarPage, FarSite, ports_in
from skerry.models.plans import Blocks, ChangedItem, Join, Network, Plan, Share
from skerry.models.ports import PortRow, Trail
from skerry.models.servers import Server
from skerry.networks import shares
from skerry.recovery import DEPOSITS
from skerry.runtime.errors import SkerryError

# Its site, network, address and groups.
_Port = tuple[str, str, str, tuple[str, ...]]


def check_blocks(fleet: Fleet) -> None:
    """No two sites may use one address. A restored one uses none until its region has answered."""
    holders: dict[tuple[str, int], str] = {}
    for site, store in _stores(fleet).items():
        for share in (each for each in store.query(Share) if shares.is_confirmed(store, each)):
            for address in _usable(store, share):
                if (other := holders.setdefault(address, site)) != site:
                    raise Violation("an address is at one site", f"{other}, {site}: {address}")
    for leader in filter(None, map(fleet.current_leader, fleet.regions)):
        if not DEPOSITS.is_pending(books := leader.program.homes.local):
            _check_grants(books)


def _check_grants(books: Reader) -> None:
    """A frozen port's address counts at no site, so only its region can show that it has two."""
    holders: dict[tuple[str, int], str] = {}
    for join in books.query(Join):
        for address in _addresses(join.blocks):
            if (other := holders.setdefault(address, join.site)) != join.site:
                said = f"granted to {other} and {join.site}: {address}"
                raise Violation("an address is at one site", said)


def check_port_quota(fleet: Fleet, limit: int) -> None:
    """While no site has gone back. A frozen port counts at the site that has it next."""
    owners = (
        row.project_id
        for store in _stores(fleet).values()
        for row in store.query(PortRow)
        if row.port.is_lasting and row.id not in shares.share_of(store, row.project_id).leaving
    )
    for project_id, count in Counter(owners).items():
        if count > limit:
            raise Violation("networks: quota", f"{project_id} has {count} ports")


def count_moved_ports(fleet: Fleet) -> int:
    return sum(trail.is_here for store in _stores(fleet).values() for trail in store.query(Trail))


def send_packets(fleet: Fleet, chance: Random | None = None) -> None:
    """Each guest sends to every far one that it can reach, or with `chance`, to one of them."""
    stores = _stores(fleet)
    for site, store in stores.items():
        far, agent = sorted(_reachable(stores, site)), fleet.agent(site)
        for row in store.query(PortRow) if far and agent.running else ():
            server, plan = store.get(Server, row.server_id), shares.copy_of(store, row.project_id)
            block = tunnel_block(store, row.project_id, [row.port])
            network = plan and plan.find(Network, row.network_id)
            if server and server.host and plan and network and block is not None:
                reached = plan.reached_from([network.id])
                found = [(vni_of(block, network), each[2]) for each in far if each[1] in reached]
                found = [chance.choice(found)] if chance and found else found
                agent.begin(_want(agent, site, Wants(frozenset([server.host]), found)))


async def _want(agent: Process, site: str, wants: Wants) -> None:
    with suppress(SkerryError):
        await agent.program._rpc.call_group(site, WANT, wants, 3)


def stale_far_ports(fleet: Fleet) -> list[str]:
    """What a site knows of far ports that is no longer so."""
    stores = _stores(fleet)
    wrong = ((site, _far_ports(stores[site]) - _reachable(stores, site)) for site in stores)
    return [f"{site}: {each}" for site, found in wrong for each in sorted(found)]


def unknown_far_ports(fleet: Fleet) -> list[str]:
    """Those that a site's guests can reach, and of which it knows nothing. They then send."""
    stores = _stores(fleet)
    lacked = ((site, _reachable(stores, site, True) - _far_ports(stores[site])) for site in stores)
    if found := [f"{site}: {each}" for site, ports in lacked for each in sorted(ports)]:
        send_packets(fleet)
    return found


def _reachable(stores: dict[str, Reader], site: str, by_a_guest: bool = False) -> set[_Port]:
    """`by_a_guest`, only those that a packet can get to: no router leads to an unrouted subnet."""
    store, networks, routed = stores[site], set[str](), set[str]()
    for share in store.query(Share):
        plan = shares.copy_of(store, share.project_id) or Plan()
        if not by_a_guest:
            networks |= plan.reached_from(share.blocks)
            continue
        rows = store.query(PortRow).where(project_id=share.project_id)
        networks |= (own := {row.network_id for row in rows if row.server_id} & plan.items.keys())
        routers = filter(None, map(plan.router_of, own))
        routed |= {subnet.id for router in routers for subnet in plan.subnets_behind(router.id)}
    rows_at = (
        (at, r) for at in stores if at != site for r in stores[at].query(PortRow) if r.server_id
    )
    found = ((at, r) for at, r in rows_at if r.network_id in networks or r.port.subnet_id in routed)
    return {(at, r.network_id, r.port.address, r.port.groups) for at, r in found}


def count_far_ports(fleet: Fleet) -> int:
    return sum(len(_far_ports(store)) for store in _stores(fleet).values())


def _far_ports(store: Reader) -> set[_Port]:
    return {
        (far.site, page.network_id, port.way.nic.address, port.groups if far.is_heard else ())
        for far in store.query(FarSite)
        for page in store.query(FarPage).where(project_id=far.project_id, site=far.site)
        for port in ports_in(page.ports)
    }


def _usable(store: Reader, share: Share) -> Iterator[tuple[str, int]]:
    """A frozen port's address is not among them, so no server may have such a port."""
    frozen = list(filter(None, (store.get(PortRow, port_id) for port_id in share.leaving)))
    for row in (row for row in frozen if row.server_id or row.port.floating):
        raise Violation("an address is at one site", f"{row.id} is in use, and yet may have left")
    yield from sorted({*_held(store, share)} - {(row.network_id, row.number) for row in frozen})


def _addresses(blocks: Blocks) -> Iterator[tuple[str, int]]:
    for network_id, runs in blocks.items():
        yield from ((network_id, number) for run in runs for number in range(*run))


def _held(store: Reader, share: Share) -> Iterator[tuple[str, int]]:
    yield from _addresses(share.blocks)
    if not store.query(ChangedItem).where(project_id=share.project_id).first():
        rows = store.query(PortRow).where(project_id=share.project_id)
        yield from ((row.network_id, row.number) for row in rows if row.number)


def _stores(fleet: Fleet) -> dict[str, Reader]:
    leaders = {site: fleet.current_leader(site) for site in fleet.sites}
    return {site: leader.program.homes.local for site, leader in leaders.items() if leader}
