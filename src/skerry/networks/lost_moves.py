"""Where moved ports are, once a region has lost its deposits. Nothing here does any I/O.

A site keeps the last move of each port that it has had, and versions only rise. So the latest that
any site tells is the last that took effect. A later one can be forgotten, as its port is still
frozen where it was. If the port's new site has heard of that move and lacks it, it was deleted.

A site that has gone back too may have lost the latest move. So a port stays with its address if a
site surely has that, and only otherwise does the address go to where the known one leads.
"""

from functools import partial

from msgspec.structs import replace

from skerry.models.plans import Join, MovedPort, Plan
from skerry.net.topology import Topology
from skerry.networks import moves
from skerry.networks.blocks.grants import apart_from


def latest(*copies: Plan) -> Plan:
    """The latest move of each port, without those that any knows to be deleted."""
    told = sorted((m for each in copies for m in each.moved.values()), key=lambda m: m.version)
    last = Plan(moved={move.port.id: move for move in told})
    return moves.with_deleted(last, (port for each in copies for port in each.deleted))


def placed(
    topology: Topology, project_id: str, plan: Plan, joins: dict[str, Join], version: int
) -> Plan:
    """Each moved port is then at the one site that has its address. It changes `joins`."""
    is_served = partial(moves.is_served, topology)
    told = {each.port.id: each for join in joins.values() for each in join.arrived}
    kept = {(site, each.port.id) for site, join in joins.items() for each in join.arrived}
    heard = {site: join.moved_at for site, join in joins.items()}
    moved, deleted = dict[str, MovedPort](), set(plan.deleted)
    # The youngest first, as it got its address after any other port with that address had gone.
    for key, move in sorted((told | plan.moved).items(), reverse=True):
        is_lacked = heard.get(move.site, -1) >= move.version and (move.site, key) not in kept
        is_gone = is_lacked or moves.packed(key) in deleted
        if is_gone or move.port.network_id not in plan.items or not is_served(move.site):
            continue
        holder = next((site for site in joins if moves.has_address(joins[site], move.port)), None)
        if holder:
            is_known = holder == move.site and key in plan.moved
            moved[key] = move if is_known else replace(move, site=holder, version=version)
        elif key in plan.moved:
            moves.give(project_id, joins, move)
            moved[key] = move
    for site in sorted(joins, key=lambda site: joins[site].rank, reverse=True):
        for key, free in apart_from(joins[site].doubted, joins.values()).items():
            if free and key in plan.items:
                joins[site] = moves.with_addresses(joins[site], key, free)
        joins[site] = replace(joins[site], doubted={}, arrived=(), rank=(0, False, ""))
    gone = (moves.packed(key) for key in plan.moved if key not in moved)
    return moves.with_deleted(replace(plan, moved=moved), gone)
