"""The sites and regions that an inventory adds to a fleet, once it is found to be sound."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from ipaddress import IPv4Network
from itertools import count
from statistics import fmean
from urllib.parse import urlsplit

from msgspec.structs import replace

from skerry.compute.attachments.addresses.network import default_network
from skerry.net.topology import Group, Member
from skerry.operator.install.index_places import choose_index_regions, with_parts
from skerry.operator.install.inventory import (
    GROUP_SIZES,
    HUB_SIZES,
    Inventory,
    Machine,
    Site,
    check_hosts,
    endpoint,
)
from skerry.runtime.errors import Conflict, Invalid

INDEX_NODES = 2
_KINDS = ("site", "region")


def plan_additions(
    groups: list[Group], machines: list[Machine], inventory: Inventory, networks: Iterable[str] = ()
) -> tuple[list[Group], list[Machine]]:
    """A longer inventory can be imported whole. Of its old rows, only hosts' sizes may differ."""
    known = {group.name: group for group in groups}
    new_machines = _new_machines(machines, inventory)
    new_sites = [site for site in inventory.sites if site.name not in known]
    for site in inventory.sites:
        if (old := known.get(site.name)) and (old.kind, old.region) != ("site", site.region):
            raise Conflict(f"{site.name} is already a {old.kind} in {old.region}.")
        if old and site.position not in ((), old.position):
            raise Conflict(
                f"The fleet already has {site.name}, with another position. Nothing was imported. "
                "A position cannot be changed, so leave its `x_ms` and `y_ms` empty."
            )
        if old and site.parent not in ("", old.parent):
            raise Conflict(
                f"The fleet already has {site.name}, and its parent is not {site.parent}. Nothing "
                "was imported. Leave its `parent` empty, or see `skerry site set-parent`."
            )
    parents = {g.name: g.parent for g in groups if g.kind == "site" and not g.retired}
    parents |= {site.name: site.parent for site in new_sites}
    site_names = parents.keys()
    for site in new_sites:
        if site.parent and parents.get(site.parent) != "":
            what = "a hub itself" if site.parent in parents else "not a site of the fleet"
            raise Invalid(f"The parent of {site.name} is {site.parent}, which is {what}.")
    nodes: defaultdict[str, list[Machine]] = defaultdict(list)
    for machine in new_machines:
        if machine.site not in site_names:
            raise Invalid(f"{machine.name} is at {machine.site}, which is not a site of the fleet.")
        if machine.role == "region" and parents[machine.site]:
            raise Invalid(at_a_hub(machine))
        if machine.group in known:
            raise Conflict(
                f"{machine.name} would join {machine.group}, which exists. An import does not "
                "change a group's replicas: see the repair commands."
            )
        nodes[machine.group].append(machine)
    check_addresses(machines, new_machines)

    added: list[Group] = []
    numbers = {
        kind: max((g.number for g in groups if g.kind == kind), default=0) for kind in _KINDS
    }
    for region in dict.fromkeys(site.region for site in new_sites):
        if region in site_names or (region in known and known[region].kind != "region"):
            raise Invalid(f"{region} is the name of both a site and a region.")
        if region in known and known[region].retired:
            raise Conflict(
                f"{region} is retired, so no site can join it. Nothing was imported. "
                "Name a region from `skerry region list`."
            )
        if region not in known:
            numbers["region"] += 1
            members = _members(region, nodes[region], GROUP_SIZES, is_region=True)
            sites = [site for site in new_sites if site.region == region]
            large = [site for site in sites if not site.parent]
            _check_spread(region, members, len(large) or 1)
            # A region's first site keeps its pool of quota rights, which the others wait for.
            depot, centre = most_central(large or sites), _centre(sites)
            first, central = new_sites.index(sites[0]), new_sites.index(depot)
            new_sites[first], new_sites[central] = depot, sites[0]
            added.append(
                Group(region, "region", numbers["region"], region, members, not groups, centre)
            )
    added = _with_indexes(groups, added)
    # The first numbers have the larger default networks.
    new_sites.sort(key=lambda site: bool(site.parent))
    for number, site in zip(_site_numbers(numbers["site"], networks), new_sites, strict=False):
        sizes = HUB_SIZES if site.parent else GROUP_SIZES
        members = _members(site.name, nodes[site.name], sizes, is_region=False)
        group = Group(site.name, "site", number, site.region, members, False, site.position)
        added.append(replace(group, parent=site.parent))
    if not groups and not added:
        raise Invalid("A fleet needs at least one site.")
    return added, new_machines


def at_a_hub(node: Machine) -> str:
    return f"{node.name} is at {node.site}, which is a hub. A region's node needs a large site."


def _site_numbers(last: int, networks: Iterable[str]) -> Iterator[int]:
    """It passes over those whose default networks overlap these."""
    taken = list(map(IPv4Network, networks))
    for number in count(last + 1):
        default = IPv4Network(default_network(number))
        if not any(map(default.overlaps, taken)):
            yield number


def resized_hosts(machines: list[Machine], inventory: Inventory) -> list[Machine]:
    """Those of the inventory that differ from the fleet's only in size."""

    def unsized(machine: Machine) -> tuple[Machine, tuple[str, ...]]:
        return replace(machine, hosts=()), tuple(host.name for host in machine.hosts)

    known = {unsized(machine): machine for machine in machines}
    return [each for each in inventory.machines if known.get(unsized(each), each) != each]


def _new_machines(machines: list[Machine], inventory: Inventory) -> list[Machine]:
    known = {machine.name: machine for machine in machines + resized_hosts(machines, inventory)}
    for machine in inventory.machines:
        if known.get(machine.name, machine) != machine:
            raise Conflict(
                f"The fleet already has {machine.name}, with other details. Nothing was imported."
            )
    return [machine for machine in inventory.machines if machine.name not in known]


def check_addresses(machines: list[Machine], new_machines: list[Machine]) -> None:
    """Two sites may use the same private addresses, but not the same ones on the WAN."""
    users = {use: machine.name for machine in machines for use in _uses(machine)}
    for machine in new_machines:
        try:
            check_hosts(machine)
        except ValueError as fault:
            raise Invalid(f"{machine.name}: {fault}.") from None
        for use in _uses(machine):
            if use in users:
                network, host, port = use
                raise Invalid(
                    f"2 nodes have the address {host}:{port} on {network}: {users[use]} and "
                    f"{machine.name}."
                )
            users[use] = machine.name


def _uses(node: Machine) -> list[tuple[str, str, int]]:
    if node.role == "agent":
        return []
    uses = [("the WAN", node.wan_address or node.address), (node.site, node.address)]
    uses += [(node.site, urlsplit(node.api).netloc)] if node.api else []
    return [(network, *endpoint(address)) for network, address in uses]


def _check_spread(region: str, members: tuple[Member, ...], sites: int) -> None:
    """Losing a site must leave a majority, where the region has enough sites for that."""
    most = max(len(members) // 2, math.ceil(len(members) / sites))
    ((site, count),) = Counter(member.site for member in members).most_common(1)
    if count > most:
        raise Invalid(
            f"{count} of the {len(members)} nodes of {region} are at {site}, so the region would "
            f"stop with that site. Put at most {most} at each of its {sites} sites."
        )


def _members(
    group: str, nodes: list[Machine], sizes: tuple[int, ...], *, is_region: bool
) -> tuple[Member, ...]:
    if len(nodes) not in sizes:
        kind, needed = "region nodes" if is_region else "nodes", ", ".join(map(str, sizes[:-1]))
        advice = " To make it a hub, give it a `parent`." * (
            len(nodes) in HUB_SIZES and not is_region
        )
        raise Invalid(
            f"{group} has {len(nodes)} {kind}, and needs {needed} or {sizes[-1]}.{advice}"
        )
    return tuple(
        Member(n.name, n.site, n.address, n.wan_address or n.address, is_region and n.keeps_index)
        for n in nodes
    )


def _with_indexes(groups: list[Group], regions: list[Group]) -> list[Group]:
    """A new region that names no index node may be chosen to keep the index on its last nodes."""
    keepers = [
        g for g in groups + regions if not g.retired and any(m.keeps_index for m in g.members)
    ]
    others = {region.name: region.position for region in regions if region not in keepers}
    is_split = any(group.index_parts for group in groups)
    chosen = choose_index_regions([keeper.position for keeper in keepers], others, is_split)

    def with_index(region: Group) -> Group:
        last = (replace(member, keeps_index=True) for member in region.members[-INDEX_NODES:])
        return replace(region, members=(*region.members[:-INDEX_NODES], *last))

    regions = [with_index(region) if region.name in chosen else region for region in regions]
    return with_parts([group for group in groups if group.kind == "region"], regions)


def most_central(sites: list[Site]) -> Site:
    """The one whose farthest neighbour is nearest; the first, unless all have a position."""
    if len({len(site.position) for site in sites}) > 1:
        return sites[0]
    return min(sites, key=lambda one: max(math.dist(one.position, s.position) for s in sites))


def _centre(sites: list[Site]) -> tuple[float, ...]:
    positions = [site.position for site in sites if site.position]
    return tuple(round(fmean(axis), 2) for axis in zip(*positions, strict=True))
