"""What the directory and far calls cost, in a fleet with all its regions, each of one small site.

Every node is real, so this sees what generated peers cannot: other regions' changes and questions,
lists that must be dated, and all that nodes do when others fall silent.
"""

from collections import Counter
from collections.abc import Callable
from typing import Any
from unittest.mock import patch

from simulation.fleet import COMPUTE, Fleet, Layout
from simulation.world import World
from skerry.net import mesh
from skerry.net.topology import Topology, group_of
from verification.scale.meter import metered
from verification.scale.trial import REGION_NODES, RELAY, SITE, SITES_PER_REGION, Costs

SETTLE_S, MEASURED_S, STALL_S = 10, 8, 4
BURSTS, BURST_SIZE = 8, 12
LINKS_ADDED = "links that bursts through far sites open, in all"


def directory_costs(world: World, sites: int) -> Costs:
    regions = sites // SITES_PER_REGION
    full = Topology(Layout(sites, regions, region_replicas=REGION_NODES).groups())
    is_large = mesh.Mesh(full.sites()[0].members[0].name, full).is_large
    with patch.object(mesh, "MAX_PEERS", 0 if is_large else mesh.MAX_PEERS):
        return _measure(Fleet(world, Layout(regions, regions, replicas=1, index_nodes=1)).start())


def _measure(fleet: Fleet) -> Costs:
    world, groups = fleet.world, fleet.groups.values()
    members = [(group, member) for group in groups for member in group.members]
    kinds = {m.name: SITE if g.kind == "site" else RELAY for g, m in members if not m.keeps_index}
    in_regions = [fleet[member.name] for group, member in members if group.kind == "region"]
    sites, nodes, calls = list(fleet.sites), Counter(kinds.values()), []

    def make_projects() -> None:
        for second in range(MEASURED_S):
            body = {"project": {"name": f"project-{second}"}}
            admin = fleet.admin.at(sites[second % len(sites)])
            calls.append(admin.begin("POST", "/identity/v3/projects", body))
            world.run_for(1)

    def stall() -> None:
        for node in in_regions:
            node.pause()
            world.after(STALL_S, node.resume)

    def read_lists() -> None:
        calls.extend(fleet.admin.at(site).begin("GET", f"{COMPUTE}/flavors") for site in sites)

    phases: dict[str, Callable[[], None]] = {
        "when quiet": lambda: None,
        "with a new project a second": make_projects,
        f"as all regions stall for {STALL_S} s": stall,
        "after a list at each site": read_lists,
    }
    costs: Costs = {}
    for when, begin in phases.items():
        world.run_for(SETTLE_S)
        ends_at = world.now + MEASURED_S
        # A region's nodes stand at its one site here, and would mostly be elsewhere.
        with metered(world, kinds, False, lambda each: group_of(each.name)) as counts:
            begin()
            world.run_for(max(ends_at - world.now, 0))
        for kind, count in nodes.items():
            per_s = counts[kind]["messages"] / count / MEASURED_S
            costs[kind, f"messages a second {when}"] = per_s
    for call in calls:
        call.result().expect(200, 201)
    return costs | {(SITE, LINKS_ADDED): _links_added_by_bursts(fleet)}


def _links_added_by_bursts(fleet: Fleet) -> int:
    """Each enters at one site and lands at another, which must find rights and tell the index."""
    world, sites = fleet.world, list(fleet.sites)
    tenant = fleet.new_tenant("bursts", instances=BURSTS * BURST_SIZE, cores=BURSTS * BURST_SIZE)
    nodes = [fleet[member.name] for group in fleet.groups.values() for member in group.members]
    world.run_for(SETTLE_S)
    before = sum(node.runtime.counts["connections_opened"] for node in nodes)
    # The earlier stall may have broken a link that the map keeps, which is then dialled again.
    kept = _kept_links(nodes)
    for number in range(BURSTS):
        entry = tenant.at(sites[-1 - number])
        for call in [entry.begin_launch(1, sites[number % 7]) for _ in range(BURST_SIZE)]:
            call.result().expect(202)
    world.run_for(MEASURED_S)
    # Both ends count a link.
    opened = (sum(node.runtime.counts["connections_opened"] for node in nodes) - before) // 2
    mended = (count - kept.get(pair, count) for pair, count in _kept_links(nodes).items())
    return opened - sum(count for count in mended if count > 0)


def _kept_links(nodes: list[Any]) -> dict[tuple[str, ...], int]:
    """By pair: how many are open of the two that the map keeps."""
    dialers = {node.name: node.program.homes.rpc._dialer for node in nodes}
    return {
        tuple(sorted((name, peer))): min(2, len(dialer.open.get(peer, ())))
        for name, dialer in dialers.items()
        for peer in dialer.kept()
    }
