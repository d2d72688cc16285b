"""What must hold between the sites of a tenant's network."""

from collections import Counter
from collections.abc import Iterator

from simulation.checks import Violation
from simulation.fleet import Fleet
from skerry.mapper import Reader
from skerry.models.far_ports import FarPage, FarSite, ports_in
from skerry.models.plans import Blocks, ChangedItem, Join, Share
from skerry.models.ports import PortRow, Trail
from skerry.networks import shares
from skerry.recovery import DEPOSITS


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


def unknown_far_ports(fleet: Fleet) -> list[str]:
    """Where a site's copies differ from the servers' ports that its networks reach elsewhere."""
    stores, found = _stores(fleet), []
    rows = [(site, r) for site in stores for r in stores[site].query(PortRow) if r.server_id]
    for site, store in stores.items():
        plans = ((share, shares.copy_of(store, share.project_id)) for share in store.query(Share))
        reached = {
            n.id for s, plan in plans if plan for key in s.blocks for n in plan.networks_with(key)
        }
        true = {
            (at, r.network_id, r.port.address, r.port.groups)
            for at, r in rows
            if at != site and r.network_id in reached
        }
        found += [f"{site}: {each}" for each in sorted(true ^ _far_ports(store))]
    return found


def count_far_ports(fleet: Fleet) -> int:
    return sum(len(_far_ports(store)) for store in _stores(fleet).values())


def _far_ports(store: Reader) -> set[tuple[str, str, str, tuple[str, ...]]]:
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
